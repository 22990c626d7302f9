//! Brings the disk to the [read set](causeway_access::ReadSet), which decides whether a replay would get the job's
//! answers again. Writers note each answer, and the console compares them with what a rollback would leave.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::system::is_software;
use causeway_watch::Found;
use rustix::fs::FileType;

use crate::base::scope::UndoScope;
use crate::validating::restored::Restored;
use crate::validating::retrieval::Pins;
use crate::validating::survey::StoreSurvey;
use crate::validating::{own_names, replay};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changes {
    /// All that rule a rollback out.
    All,
    /// The changes that the job may have met already.
    Met,
}

/// The names that other processes have changed, since the snapshot of these rollbacks.
pub fn changed(
    rollbacks: &[StoreSurvey],
    scope: &UndoScope,
    feeds: &[PathBuf],
    which: Changes,
) -> io::Result<BTreeSet<PathBuf>> {
    let feeds = Vec::from_iter(feeds.iter().flat_map(|feed| feed_names(feed)));
    let (roots, mut changed) =
        (Vec::from_iter(scope.roots.iter().map(PathBuf::from)), BTreeSet::new());
    for since @ StoreSurvey { past, store, .. } in rollbacks {
        let restored = Restored::survey(past, store, &Pins::of(scope), &roots)?;
        let names = past.reads.changed(&restored, &feeds).into_iter();
        let nodes_own = nodes_own(since)?;
        let names = names.filter(|name| !nodes_own.contains(name));
        changed.extend(past.reads.uneven.difference(&nodes_own).cloned());
        // This host cannot look at another's disk. The replay does, and its answer is held against the first.
        changed.extend(names.filter(|name| match past.is_out_of_reach(name) {
            true => past.reads.unsteady.contains(name),
            false => which == Changes::All || past.reads.may_have_seen_change(name, &restored),
        }));
        changed.extend(own_names::disturbed(since).cloned());
        if which == Changes::All {
            changed.extend(own_names::closed(since)?);
        } else {
            changed.extend(replay::taken_unfinished(since)?);
        }
    }
    changed.retain(|name| !feeds.iter().any(|feed| name.starts_with(feed)));
    // What the console prints is the job's doing too.
    let identity = |file: Found| (file.device(), file.stat.stx_ino);
    let logs = ["/proc/self/fd/1", "/proc/self/fd/2"].map(|path| Found::at(path.into()));
    let logs = logs.into_iter().flatten().filter(|log| log.kind() == FileType::RegularFile);
    let logs: HashSet<_> = logs.map(identity).collect();
    changed.retain(|name| !Found::at(name.clone()).is_ok_and(|it| logs.contains(&identity(it))));
    Ok(changed)
}

/// The system's files in which the job's nodes differ, though nobody has changed them. They are no inputs. But a replay
/// must find what all the nodes of its lost course have agreed on.
pub fn nodes_own(StoreSurvey { past, store, .. }: &StoreSurvey) -> io::Result<BTreeSet<PathBuf>> {
    let uneven = past.reads.uneven.difference(&past.reads.unsteady);
    let mut names = BTreeSet::from_iter(uneven.filter(|name| is_software(name)).cloned());
    if !names.is_empty() {
        for (_, course) in replay::Course::all(store)? {
            names.retain(|name| !course.has_asked_about(name));
        }
    }
    Ok(names)
}

/// Why a changed name rules a rollback out, and what the user can do.
pub fn explain(name: &Path) -> String {
    format!(
        "{} has been made, changed or removed by another process after the job looked for it; \
         if the result may depend on when the job sees that, give it or its directory to --feed",
        name.display()
    )
}

/// A feed covers the name at which its path ends, which need not exist, and that name's links.
pub fn feed_names(feed: &Path) -> Vec<PathBuf> {
    let resolved = |follows: bool| {
        feed.ancestors().skip(usize::from(!follows)).find_map(|top| {
            Some(top.canonicalize().ok()?.join(feed.strip_prefix(top).expect("it is an ancestor")))
        })
    };
    [false, true].into_iter().filter_map(resolved).collect()
}
