//! Processes outside the job that have one of its files open for writing, and may not have written yet.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use causeway_watch::Users;

use crate::disk::in_parallel;
use crate::ledger::Trust;
use crate::past::{OldFile, Past};
use crate::present::Present;
use crate::store::Store;

/// A rank that has been killed may not have closed its files yet.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(20);

/// Fails if a rollback would take a new file from such a process, or change an older one under its `flock`.
pub fn check(
    store: &Store,
    past: &Past,
    present: &Present,
    is_fed: impl Fn(&Path) -> bool + Sync,
) -> io::Result<()> {
    // The kernel does not say who has a file open. But each of the job's writers that lives has the notice open.
    let has_job_gone = Users::of(&store.notice_path()) == Users::Nobody;
    if !has_job_gone || past.account.trust < Trust::Local || past.is_half_undone {
        return Ok(());
    }
    let deadline = Instant::now() + CLOSING_TIME_MAX;
    let outwait = |name: &Path, is_in_use: &dyn Fn() -> bool| {
        while is_in_use() && !is_fed(name) {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!(
                    "another process has {} open for writing; let it close the file",
                    name.display()
                )));
            }
            std::thread::sleep(PAUSE);
        }
        Ok(())
    };
    let new = present.0.iter().filter(|(_, it)| {
        it.found.kind().is_file() && it.found.stat.stx_nlink == 1 && !past.strays.contains(&it.id)
    });
    in_parallel(&Vec::from_iter(new), |(name, _)| {
        outwait(name, &|| Users::of(name) == Users::Writers)
    })?;
    let in_older = |&(&id, old): &(_, &OldFile)| {
        let whereabouts = past.locate(id)?;
        let Some(file) = whereabouts.regular()?.filter(|it| old.differs_from(it)) else {
            return Ok(());
        };
        // A record lock may be on bytes that the job never touches.
        let is_locked = || File::open(&file.path).is_ok_and(|it| it.try_lock().is_err());
        outwait(&old.name, &|| Users::of(&file.path) == Users::Writers && is_locked())
    };
    in_parallel(&Vec::from_iter(&past.files), in_older).map(drop)
}
