//! Processes outside the job that have one of its files open for writing or locked, and may not have written yet.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use causeway_watch::{Users, is_local};

use crate::base::disk::{self, in_parallel};
use crate::base::intent_log::Trust;
use crate::base::locks::held::has_own_flock;
use crate::base::locks::probe::has_exclusive_flock;
use crate::base::old_file::OldFile;
use crate::base::store::Store;
use crate::validating::past::Past;
use crate::validating::present::Present;

/// A rank that has been killed may not have closed its files yet.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(20);

/// This host's descriptors, by the names of their files. A network's disk does not say who has a file open.
#[derive(Default)]
pub struct OpenHere(OnceLock<HashMap<PathBuf, Vec<PathBuf>>>);

impl OpenHere {
    fn descriptors(&self, name: &Path) -> impl Iterator<Item = &PathBuf> {
        let all = self.0.get_or_init(|| {
            let mut all = HashMap::<_, Vec<_>>::new();
            for link in disk::descriptors() {
                all.entry(link.read_link().unwrap_or_default()).or_default().push(link);
            }
            all
        });
        all.get(name)
            .into_iter()
            .flatten()
            .filter(move |link| link.read_link().is_ok_and(|it| it == name))
    }

    pub fn has_writer(&self, name: &Path) -> bool {
        let writes =
            |link: &PathBuf| link.symlink_metadata().is_ok_and(|it| !it.permissions().readonly());
        self.descriptors(name).any(writes)
    }
}

/// Fails if a rollback would take a new file from such a process, or change an older one under its `flock`.
pub fn check(
    store: &Store,
    past: &Past,
    present: &Present,
    is_fed: impl Fn(&Path) -> bool + Sync,
) -> io::Result<()> {
    let deadline = Instant::now() + CLOSING_TIME_MAX;
    let outwait = |name: &Path, is_in_use: &dyn Fn() -> bool| {
        while is_in_use() && !is_fed(name) {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!(
                    "another process has {} open for writing, or locked; let it close the file",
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
    // The kernel does not say who has a file open. But each of the job's writers that lives has the head file open.
    let (head, here) = (store.head_path(), OpenHere::default());
    if past.is_half_undone {
        return Ok(());
    } else if !is_local(&head) {
        // These go to copies, since a lost node may yet write to them.
        let copied = past.account.unflushed.iter().filter_map(|id| Some(&past.files.get(id)?.name));
        return new.map(|it| it.0).chain(copied).try_for_each(|name| {
            outwait(name, &|| here.has_writer(name) && here.descriptors(&head).next().is_none())
        });
    } else if Users::of(&head) != Users::Nobody || past.account.trust < Trust::Local {
        return Ok(());
    }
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
        outwait(&old.name, &|| {
            match has_exclusive_flock(&file) {
                // One around the whole job guards the job's own work, so the file goes back in place, under that lock.
                true => !has_own_flock(&file),
                false => Users::of(&file.path) == Users::Writers && is_locked(),
            }
        })
    };
    in_parallel(&Vec::from_iter(&past.files), in_older).map(drop)
}
