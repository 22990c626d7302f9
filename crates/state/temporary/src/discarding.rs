//! Clears a job's stores once it is over, but for the files that no other place is known to have.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::SystemTime;

use causeway_checkpoint::temporary::{RECORDS, Unsealed};

use crate::answers::{ANSWERS, LISTINGS};
use crate::aside::UNDONE;
use crate::layout::TemporaryLayout;
use crate::suspension::mark_kept;
use crate::{Instances, Journal, scratch, store};

/// How a job has ended on a node.
pub struct Closing {
    /// When it last did anything here, if it may resume. It then leaves its records, and its notes of what it has found.
    pub kept_since: Option<SystemTime>,
    pub timeline: u32,
    /// The hosts whose first nodes have confirmed all that their instances hold.
    pub delivered: Vec<u32>,
    /// The members that have ended on other nodes, in order.
    pub elsewhere: Vec<u32>,
}

impl Journal {
    pub fn discard(&self, closing: &Closing) {
        if closing.kept_since.is_none() {
            store::note_discarded(&self.layout.directories.store);
        }
        // The named ones come first, since the store of a common one may hold them.
        for root in self.layout.directories.roots() {
            let series = store::series(&self.layout.reach(root), &self.layout.directories.store);
            series.iter().flatten().for_each(|store| self.clear(root, store, closing));
        }
    }

    fn clear(&self, root: &Path, store: &Path, closing: &Closing) {
        let is_filled =
            |folder| store.join(folder).read_dir().is_ok_and(|mut it| it.next().is_some());
        // A job that has only read here must still find the same when it resumes.
        let is_needed = [RECORDS, ANSWERS, LISTINGS].into_iter().any(is_filled);
        let kept_since = closing.kept_since.filter(|_| is_needed);
        for entry in Vec::from_iter(store.read_dir().into_iter().flatten().flatten()) {
            let (name, path) = (entry.file_name(), entry.path());
            let stays = match Instances::parse(&name) {
                Some((timeline, host)) => {
                    timeline >= closing.timeline
                        && !closing.delivered.contains(&host)
                        && self.has_leftovers(root, &path, closing)
                }
                None if name.as_bytes().starts_with(scratch::ENTRY_PREFIX.as_bytes()) => {
                    !path.is_symlink() && holds_files(&path, &|_| true)
                }
                None if name == UNDONE => holds_files(&path, &|_| true),
                None => kept_since.is_some(),
            };
            if !stays {
                remove_tree(&path);
            }
        }
        let _ = kept_since.map_or_else(|| fs::remove_dir(store), |time| mark_kept(store, time));
    }

    /// In doubt it has. An empty file may be a mount's place.
    fn has_leftovers(&self, root: &Path, instance: &Path, closing: &Closing) -> bool {
        let places = vec![(root.into(), instance.into())];
        let (directories, instances) = (self.layout.directories.clone(), Instances::default());
        let journal = Self { layout: TemporaryLayout { directories, places, instances } };
        let found = journal
            .delivery()
            .leftovers_in(root, |it| closing.elsewhere.binary_search(&it).is_ok());
        !found.is_ok_and(|all| all.iter().all(|(_, status)| status.is_dir() || status.len() == 0))
    }

    /// The scratch directories that were made for the job and hold its files, each with its place on this node.
    pub fn filled_stand_ins(&self) -> Vec<(&Path, &Path)> {
        let is_filled = |place: &Path| {
            let is_visible =
                |path: &Path| !store::is_hidden(path.strip_prefix(place).unwrap_or(path));
            store::is_hidden(place) && holds_files(place, &is_visible)
        };
        let all = self.layout.places.iter().map(|(root, place)| (root.as_path(), place.as_path()));
        all.filter(|(_, place)| is_filled(place)).collect()
    }
}

/// Whether an instance has a file that is neither empty nor one of the job's records. In doubt it has.
pub fn holds_data(instance: &Path) -> bool {
    let counts = |path: &Path| {
        !store::is_hidden(path.strip_prefix(instance).unwrap_or(path))
            && !path.symlink_metadata().is_ok_and(|it| !it.is_dir() && it.len() == 0)
    };
    instance.try_exists().unwrap_or(true) && holds_files(instance, &counts)
}

/// In doubt it does.
fn holds_files(directory: &Path, counts: &dyn Fn(&Path) -> bool) -> bool {
    let is_bare = |entry: fs::DirEntry| {
        let path = entry.path();
        !counts(&path)
            || entry.file_type().is_ok_and(|it| it.is_dir()) && !holds_files(&path, counts)
    };
    !directory.read_dir().is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(is_bare)))
}

/// Read-only directories go too.
fn remove_tree(path: &Path) {
    if fs::remove_file(path).is_err() && path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        let _open = Unsealed::new(path.as_os_str().as_bytes());
        path.read_dir().into_iter().flatten().flatten().for_each(|it| remove_tree(&it.path()));
        let _ = fs::remove_dir(path);
    }
}
