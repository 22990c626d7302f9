//! Keeps a rank from leaving while it has work that only the code after its loop would finish.
//!
//! No list of libraries' buffers can be complete, so each file that is open for writing counts.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use causeway_wire::Change;
use causeway_wire::environment::LEAVE_UNCLOSED_VARIABLE;
use causeway_wire::local::Offer;

use crate::handle::locked;
use crate::{Communicator, returned, runtime};

/// Why this rank does not go along with `offer`, if it does not.
pub(super) fn objection(
    offer: &Offer,
    world: &Communicator,
    has_tasks: impl Fn() -> bool,
) -> Option<String> {
    is_leaver(offer, world)
        .then(|| obstacle(has_tasks))
        .flatten()
        .map(|cause| explain(world, &cause))
}

/// The same for messages that have come back. They may have done so since the program's last chance to claim them.
pub(super) fn unclaimed(offer: &Offer, world: &Communicator) -> Option<String> {
    if !is_leaver(offer, world) {
        return None;
    }
    runtime::lock().ok()?.poll();
    returned::are_unclaimed().then(|| {
        format!(
            "rank {} cannot leave until its program has learnt of all its undelivered messages",
            world.rank
        )
    })
}

fn is_leaver(offer: &Offer, world: &Communicator) -> bool {
    matches!(&offer.change, Change::Leave(all) if all.contains(&world.member()))
}

/// Tells the user of the option before any leave is asked for. The last rank speaks for all, and looks ever more rarely.
pub(super) fn forewarn(world: &Communicator, barrier: u64, is_at_head: impl FnOnce() -> bool) {
    static IS_WARNED: AtomicBool = AtomicBool::new(false);
    static NEXT_LOOK: Mutex<u64> = Mutex::new(1);
    if world.rank + 1 != world.size() || IS_WARNED.load(Relaxed) {
        return;
    }
    let mut next_look = locked(&NEXT_LOOK);
    if barrier >= *next_look && is_at_head() {
        *next_look = 2 * barrier;
        if let Some(cause) = obstacle(|| false) {
            IS_WARNED.store(true, Relaxed);
            runtime::report(&explain(world, &cause));
        }
    }
}

fn explain(world: &Communicator, cause: &str) -> String {
    format!(
        "rank {} cannot leave while {cause}, since no code after its barrier would run; if a \
        leaver's clean-up saves all that matters, run the job with --leave-unclosed",
        world.rank
    )
}

fn obstacle(has_tasks: impl Fn() -> bool) -> Option<String> {
    if std::env::var_os(LEAVE_UNCLOSED_VARIABLE).is_some() {
        return None;
    }
    match open_output() {
        Ok(Some(path)) => Some(format!("it has {} open for writing", path.display())),
        Ok(None) => has_tasks().then(|| "a Python pool has tasks".into()),
        Err(error) => Some(format!("its open files cannot be listed ({error})")),
    }
}

fn open_output() -> io::Result<Option<PathBuf>> {
    use std::os::unix::fs::MetadataExt;
    const OWNER_WRITES: u32 = 0o200;
    let link = |number: i32| PathBuf::from(format!("/proc/self/fd/{number}"));
    let identity = |file: &fs::Metadata| (file.dev(), file.ino());
    // These go by their files, since runtimes keep duplicates of the standard streams.
    let exempt = [1, 2].into_iter().chain(causeway_history::rank::descriptor());
    let exempt =
        Vec::from_iter(exempt.flat_map(|it| fs::metadata(link(it))).map(|it| identity(&it)));
    for entry in fs::read_dir("/proc/self/fd")? {
        let link = entry?.path();
        let look = || {
            // The link's own mode says how the file was opened.
            if fs::symlink_metadata(&link)?.mode() & OWNER_WRITES == 0 {
                return Ok(None);
            }
            let file = fs::metadata(&link)?;
            // A file with no name ends with the process in any case.
            let is_output =
                file.is_file() && file.nlink() > 0 && !exempt.contains(&identity(&file));
            is_output.then(|| fs::read_link(&link)).transpose()
        };
        match look() {
            Ok(None) => {}
            // Another thread has closed it.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => return found,
        }
    }
    Ok(None)
}
