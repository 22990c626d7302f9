//! Lists the names under which a rank has made or changed files, for `slurm.sbatch`.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use causeway_watch::Call;
use rustix::fs::FileType;

const NAMES_MAX: usize = 100_000;
/// With the longest names, a chunk has 64 KiB.
const CHUNK_NAMES_MAX: usize = 16;

/// The list is present while it is wanted, complete and untold.
#[derive(Default)]
pub struct Changes(Mutex<Option<BTreeSet<PathBuf>>>);

impl Changes {
    pub fn begin(&self) {
        *self.0.lock().unwrap() = Some(BTreeSet::new());
    }

    pub fn give_up(&self) {
        *self.0.lock().unwrap() = None;
    }

    pub fn note(&self, call: &Call) {
        if self.0.lock().unwrap().is_none() {
            return;
        }
        // The main thread must not wait for a file system, so this comes before the lock.
        let Some(names) = changed_by(call) else { return self.give_up() };
        self.0.lock().unwrap().take_if(|list| {
            list.extend(names);
            list.len() > NAMES_MAX
        });
    }

    /// For [`Channel::Changed`](crate::Channel::Changed).
    pub fn take_chunks(&self) -> Vec<Vec<u8>> {
        let Some(list) = self.0.lock().unwrap().take() else { return Vec::new() };
        let names = list.iter().map(|name| [name.as_os_str().as_bytes(), &[0]].concat());
        let names = Vec::from_iter(names.chain([vec![0]]));
        names.chunks(CHUNK_NAMES_MAX).map(<[_]>::concat).collect()
    }
}

/// Nothing, if the names cannot all be told.
fn changed_by(call: &Call) -> Option<Vec<PathBuf>> {
    let mut names = Vec::new();
    match call {
        Call::Create(name) | Call::Link { to: name, .. } => names.push(name.clone()),
        Call::Rename { from, to } => add_renamed(from, to, &mut names)?,
        Call::Edit(file, _) if file.kind() == FileType::RegularFile => {
            names.push(file.name().ok()?)
        }
        Call::Hidden(_) => return None,
        _ => {}
    }
    Some(names)
}

fn add_renamed(from: &Path, to: &Path, names: &mut Vec<PathBuf>) -> Option<()> {
    if from.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        for entry in from.read_dir().ok()? {
            let name = entry.ok()?.file_name();
            add_renamed(&from.join(&name), &to.join(&name), names)?;
        }
    }
    names.push(to.into());
    (names.len() <= NAMES_MAX).then_some(())
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_list_that_is_given_up_during_a_call_stays_so() {
        // The call never runs, so this directory is only listed.
        let call = Call::Rename { from: env!("CARGO_MANIFEST_DIR").into(), to: "/new".into() };
        for _ in 0..200 {
            let (changes, is_busy) = (Changes::default(), Barrier::new(2));
            changes.begin();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    is_busy.wait();
                    (0..10).for_each(|_| changes.note(&call));
                });
                is_busy.wait();
                changes.give_up();
            });
            assert!(changes.take_chunks().is_empty());
        }
    }
}
