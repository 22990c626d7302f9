//! Looks through the job's directories for the other names of files that ranks map, and whose first names have gone.
//!
//! A walk may take minutes, so it runs beside the sessions, whose mounts ask again. One serves all who are waiting.

use std::collections::HashSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use causeway_undo::names_of;
use causeway_watch::nfs;

use crate::protocol::Stat;

/// The names of one file, once a walk has ended that began after the question.
pub type Names = Arc<OnceLock<Vec<PathBuf>>>;

/// Each with its file's [number](Stat::number).
type Questions = Vec<(u64, Names)>;

/// The questions for the next walk. Nothing, while no thread walks.
#[derive(Default)]
pub struct Searches(Arc<Mutex<Option<Questions>>>);

impl Searches {
    pub fn begin(&self, number: u64, roots: Vec<PathBuf>) -> std::io::Result<Names> {
        let (names, mut waiting) = (Names::default(), self.0.lock().unwrap());
        if waiting.is_none() {
            let shared = self.0.clone();
            std::thread::Builder::new().name("search".into()).spawn(move || {
                while let Some(questions) = take(&shared) {
                    answer(questions, &roots);
                }
            })?;
        }
        waiting.get_or_insert_default().push((number, names.clone()));
        Ok(names)
    }
}

fn take(waiting: &Mutex<Option<Questions>>) -> Option<Questions> {
    let mut waiting = waiting.lock().unwrap();
    waiting.take_if(|questions| questions.is_empty());
    waiting.as_mut().map(std::mem::take)
}

pub fn number_at(path: &Path) -> Option<u64> {
    Some(Stat::from(&path.symlink_metadata().ok()?).number())
}

fn answer(questions: Questions, roots: &[PathBuf]) {
    // A listing gives no device, on which the upper half of a number depends.
    let sought = HashSet::<_>::from_iter(questions.iter().map(|(number, _)| *number as u32));
    let mut found = names_of(|inode| sought.contains(&(inode as u32)), roots);
    found.retain(|path| !nfs::is_hidden_name(path.as_os_str().as_bytes()));
    found.sort();
    let found = Vec::from_iter(found.into_iter().map(|path| (number_at(&path), path)));
    for (number, names) in questions {
        let own = found.iter().filter(|it| it.0 == Some(number));
        let _ = names.set(own.map(|it| it.1.clone()).collect());
    }
}
