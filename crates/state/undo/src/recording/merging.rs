//! Merges an interval that no snapshot needs into the one before it.

use std::collections::HashSet;
use std::io;

use causeway_access::Records;

use crate::base::account::Account;
use crate::base::disk::tolerate;
use crate::base::notes::{self, Notes};
use crate::base::old_file::{read_file, read_files, read_names};
use crate::base::record::{Key, NameId, Was};
use crate::base::store::interval::{Interval, is_synced};
use crate::base::store::keeping::Annexes;

/// Drops an interval's records of the files whose numbers other files have in the next.
fn forget_dead_files(earlier: &Interval, later: &Interval) -> io::Result<()> {
    let (ours, mut shared, mut dead) = (earlier.keys()?, later.keys()?, HashSet::new());
    shared.retain(|key| ours.binary_search(key).is_ok());
    for (id, new) in read_files(later, &shared)? {
        let old = read_file(earlier, id)?;
        if old.shape.is_of_other_file(&new.shape) {
            let name = Key::Name(NameId::of(&old.name));
            // No rollback to here could bring it back.
            if !(old.is_nameless() || earlier.has(name)? || later.has(name)?) {
                return earlier.mark_damaged();
            }
            dead.insert(id);
        }
    }
    let mut account = Account::default();
    if dead.is_empty() || !account.read(earlier, &ours)? {
        return Ok(());
    }
    let (gone, staying): (Vec<_>, Vec<_>) =
        ours.iter().partition(|key| key.file().is_some_and(|id| dead.contains(&id)));
    account.save(earlier, &staying)?;
    // A shape goes last, so that a merge which stops here finds the rest again.
    let (shapes, others): (Vec<_>, Vec<_>) =
        gone.iter().partition(|key| matches!(key, Key::Shape(_)));
    others.into_iter().chain(shapes).try_for_each(|&key| std::fs::remove_file(earlier.path(key)))
}

/// Moves into an interval what only the next one knows. Until that is discarded, both together still
/// say the same at every step.
pub fn merge(earlier: &Interval, later: &Interval, annexes: &Annexes) -> io::Result<()> {
    debug_assert!(
        earlier.snapshot < later.snapshot,
        "a merge would let later records hold over earlier ones"
    );
    forget_dead_files(earlier, later)?;
    let (ours, theirs) = (earlier.keys()?, later.keys()?);
    let knows = |key: &Key| ours.binary_search(key).is_ok();
    let mut account = Account::default();
    let is_whole = account.read(earlier, &ours)?;
    // Of several intent logs, some might outlast the others that made up for their lines.
    if ours.iter().filter(|key| matches!(key, Key::IntentLog(_))).count() == 1 {
        account.compact(earlier);
    }
    if !(account.read(later, &theirs)? && is_whole) {
        return earlier.mark_damaged();
    }
    let take = |&key: &Key| {
        match key {
            Key::IntentLog(_) => return Ok(()),
            Key::Block(id, _) if knows(&Key::Whole(id)) => return Ok(()),
            Key::Name(_) => {
                if let (Was::File { id, .. }, _) = later.read(key)? {
                    annexes.hand_over(later, earlier, id)?;
                }
            }
            _ => {}
        }
        let linked = std::fs::hard_link(later.path(key), earlier.path(key));
        tolerate(io::ErrorKind::AlreadyExists, linked)
    };
    let (mut notes, mut reads) = (Notes::new(earlier.clone()), notes::read(later, &theirs)?);
    if !is_synced(later) {
        reads.allow_for_late_calls(&mut notes)?;
    }
    let named = read_names(later, &theirs)?;
    reads.originals.extend(named.into_iter().map(|(was, name)| (name, was.into())));
    notes.absorb(&reads, |_| {
        theirs.iter().filter(|key| !knows(key) && !key.is_note()).try_for_each(take)
    })?;
    account.save(earlier, &earlier.keys()?)
}
