//! Looks through the job's directories for the other names of files that ranks map, and whose first names have gone.
//!
//! A walk may take minutes, so it runs beside the sessions, whose mounts ask again. One serves all who are waiting.

use std::collections::{BTreeMap, HashSet};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use causeway_watch::{Passes, STORE_PREFIX, nfs};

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
    let sought = HashSet::from_iter(questions.iter().map(|(number, _)| *number as u32));
    let (mut passes, mut found) = (Passes::new(roots.iter().cloned()), BTreeMap::new());
    while let Some(directory) = passes.next_directory() {
        let names = list(&mut passes, &directory, &sought).into_iter();
        found.extend(names.map(|path| (path.clone(), number_at(&path))));
        let is_found = |(number, _): &(u64, Names)| found.values().any(|it| *it == Some(*number));
        if passes.is_between_passes() && questions.iter().all(is_found) {
            break;
        }
    }
    for (number, names) in questions {
        let own = found.iter().filter(|it| *it.1 == Some(number));
        let _ = names.set(own.map(|it| it.0.clone()).collect());
    }
}

/// The names in one directory that may be those of the `sought` files.
fn list(passes: &mut Passes, directory: &Path, sought: &HashSet<u32>) -> Vec<PathBuf> {
    let mut names = Vec::new();
    if directory.metadata().is_ok_and(|it| !passes.enter(it.dev(), it.ino())) {
        return names;
    }
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name());
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            if !name.as_bytes().starts_with(STORE_PREFIX.as_bytes()) {
                passes.add_subdirectory(path);
            }
        } else if sought.contains(&(entry.ino() as u32))
            && !nfs::is_hidden_name(path.as_os_str().as_bytes())
        {
            names.push(path);
        }
    }
    match directory.metadata() {
        Ok(status) => passes.note_listed(directory, (status.ctime(), status.ctime_nsec())),
        Err(error) if error.kind() == ErrorKind::NotFound => passes.note_absent(directory),
        Err(_) => {}
    }
    names
}
