//! Orders a search through directories in which names may be moved meanwhile.
//!
//! A pass finds every name that existed as it began, unless a directory has changed between then and its listing. So
//! such a directory becomes *busy*, and another pass follows, which lists the busy ones in its first moments. The search
//! ends with a pass that finds no new one. See `journal/the-name-of-a-mapped-file.md`.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A file's time may lag the clock by a tick, or by a second on a file system that keeps no fractions.
const TICK_MAX: Duration = Duration::from_millis(10);
const COARSE_TICK_MAX: Duration = Duration::from_millis(1010);

pub struct Passes {
    roots: VecDeque<PathBuf>,
    busy: BTreeSet<PathBuf>,
    pending: VecDeque<PathBuf>,
    /// The devices and inode numbers of the directories that this pass has entered.
    entered: BTreeSet<(u64, u64)>,
    /// When this pass began, after the epoch.
    began: Duration,
    needs_another: bool,
}

impl Passes {
    pub fn new(roots: impl Iterator<Item = PathBuf>) -> Self {
        let (busy, pending, entered, began) = Default::default();
        Self { roots: roots.collect(), busy, pending, entered, began, needs_another: true }
    }

    /// Adds a root that comes first, before the search begins.
    pub fn prefer(&mut self, root: PathBuf) {
        self.roots.push_front(root);
    }

    pub fn has_ended(&self) -> bool {
        self.pending.is_empty() && !self.needs_another
    }

    pub fn is_between_passes(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn next_directory(&mut self) -> Option<PathBuf> {
        if self.pending.is_empty() && std::mem::take(&mut self.needs_another) {
            self.began = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            self.entered.clear();
            self.pending.extend(self.busy.iter().chain(&self.roots).cloned());
        }
        self.pending.pop_front()
    }

    /// Whether this pass has yet to list the directory.
    pub fn enter(&mut self, device: u64, inode: u64) -> bool {
        self.entered.insert((device, inode))
    }

    pub fn add_subdirectory(&mut self, path: PathBuf) {
        self.pending.push_back(path);
    }

    /// `changed` is the directory's `ctime`, as it is after the listing.
    pub fn note_listed(&mut self, path: &Path, (seconds, nanoseconds): (i64, i64)) {
        let lag = if nanoseconds == 0 { COARSE_TICK_MAX } else { TICK_MAX };
        if Duration::new(seconds.max(0) as u64, nanoseconds as u32) + lag >= self.began {
            self.needs_another |= self.busy.insert(path.into());
        }
    }

    /// It may have been renamed, with all that is in it.
    pub fn note_absent(&mut self, path: &Path) {
        let is_root = self.roots.iter().any(|root| root == path);
        if let Some(parent) = path.parent().filter(|_| !is_root && !self.busy.contains(path)) {
            self.needs_another |= self.busy.insert(parent.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_AGO: (i64, i64) = (1, 1);
    const JUST_NOW: (i64, i64) = (i32::MAX as i64 * 2, 1);

    /// The listings of a search of `/top`, which holds `/top/a` and `/top/b`.
    fn listings(changed: impl Fn(&str) -> Option<(i64, i64)>) -> Vec<String> {
        let (mut passes, mut listed) = (Passes::new(["/top".into()].into_iter()), Vec::new());
        while let Some(path) = passes.next_directory() {
            let name = path.file_name().unwrap().to_str().unwrap();
            let Some(time) = changed(name) else {
                passes.note_absent(&path);
                continue;
            };
            if passes.enter(0, name.as_bytes()[0].into()) {
                if name == "top" {
                    ["a", "b"].into_iter().for_each(|it| passes.add_subdirectory(path.join(it)));
                }
                passes.note_listed(&path, time);
                listed.push(name.into());
            }
        }
        assert!(passes.has_ended());
        listed
    }

    #[test]
    fn a_quiet_tree_takes_one_pass() {
        assert_eq!(listings(|_| Some(LONG_AGO)), ["top", "a", "b"]);
    }

    #[test]
    fn a_directory_that_never_rests_comes_first_in_one_more_pass() {
        let changed = |name: &str| Some(if name == "b" { JUST_NOW } else { LONG_AGO });
        assert_eq!(listings(changed), ["top", "a", "b", "b", "top", "a"]);
    }

    #[test]
    fn a_directory_that_has_gone_makes_another_pass() {
        assert_eq!(listings(|name| (name != "a").then_some(LONG_AGO)), ["top", "b", "top", "b"]);
    }
}
