//! The links that the user left in the job's directories, and the targets that they open to nodes.

mod foreign;
mod marks;

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

pub use foreign::{links_on_the_way, real_path};
use marks::is_foreign;
pub use marks::{hide_marks, make_marked, set_link_time};

use super::outside::Refusal;
use super::tree::is_public;
use super::{Home, Trouble};
use crate::descriptors::{link_contents, open_plain};
use crate::sight::{KERNEL, is_under, temporary_folder};

/// Linux follows no more.
const HOPS_MAX: usize = 40;

/// A search reads about a second's worth of names, nearest first. A link beyond them is still found
/// when a node follows it.
const SEARCHED_NAMES_MAX: usize = 500_000;

/// A search that took longer than this is not repeated until it has rested ten times as long.
const QUICK_SEARCH_TIME: Duration = Duration::from_millis(100);

/// More targets than this in one directory are counted, and not named.
const NAMED_TARGETS_MAX: usize = 3;

/// With the longest paths, this many still fit in one message.
const SAMPLED_TARGETS_MAX: usize = 1024;

#[derive(Default)]
pub struct Targets {
    /// Canonical paths. A target stays for the whole job, whatever becomes of its link. Each has
    /// the user whose link it was, if that is a stranger.
    pinned: RwLock<BTreeMap<PathBuf, Option<u32>>>,
    /// When the last search began, and how long it took.
    searched: Mutex<Option<(Instant, Duration)>>,
}

impl Targets {
    /// Whether this is a target, or lies in one.
    pub fn hold(&self, path: &Path) -> bool {
        let pinned = self.pinned.read().unwrap();
        path.ancestors().any(|top| {
            pinned
                .get(top)
                .is_some_and(|stranger| stranger.is_none_or(|it| may_read(it, top, path)))
        })
    }

    /// Says whether that opens anything new.
    fn add(&self, target: &Path, stranger: Option<u32>) -> bool {
        let (was_held, mut pinned) = (self.hold(target), self.pinned.write().unwrap());
        let covers = |top| pinned.get(top).is_some_and(|it| it.is_none() || *it == stranger);
        if !was_held || !target.ancestors().any(covers) {
            pinned.insert(target.into(), stranger);
        }
        !was_held
    }

    pub fn sample(&self) -> Vec<std::ffi::OsString> {
        let pinned = self.pinned.read().unwrap();
        let places: BTreeMap<_, _> =
            pinned.keys().map(|target| (target.parent(), target)).collect();
        // A node that lacks a file system lacks many places, so spread samples find it.
        let step = places.len().div_ceil(SAMPLED_TARGETS_MAX).max(1);
        places.into_values().step_by(step).map(Into::into).collect()
    }

    /// Whether a target lies in this directory, at any depth.
    pub fn lie_in(&self, directory: &Path) -> bool {
        let pinned = self.pinned.read().unwrap();
        let mut from_there = pinned.range(directory.to_owned()..);
        from_there.next().is_some_and(|(target, _)| target.starts_with(directory))
    }
}

impl Home {
    /// Pins the targets of all the user's links, unless that was done since `asked`.
    pub fn search_for_links(&self, asked: Instant) {
        let mut searched = self.targets.searched.lock().unwrap();
        if let Some((began, took)) = *searched {
            let is_resting = took > QUICK_SEARCH_TIME && began.elapsed() < 11 * took;
            if began >= asked || is_resting {
                return;
            }
        }
        let began = Instant::now();
        let mut directories: VecDeque<_> = self.tree.roots().cloned().collect();
        let mut seen: HashSet<_> = directories.iter().cloned().collect();
        let (mut names_left, mut new) = (SEARCHED_NAMES_MAX, Vec::new());
        while let Some(directory) = directories.pop_front().filter(|_| names_left > 0) {
            for entry in directory.read_dir().into_iter().flatten().flatten().take(names_left) {
                names_left -= 1;
                let Ok(kind) = entry.file_type() else { continue };
                let place = match entry.path() {
                    link if kind.is_symlink() => self.pin(&link, &mut new),
                    path => Some(path).filter(|path| kind.is_dir() && !self.tree.hides(path)),
                };
                directories
                    .extend(place.filter(|place| place.is_dir() && seen.insert(place.clone())));
            }
        }
        *searched = Some((began, began.elapsed()));
        self.announce(new);
    }

    /// Pins the target of a link that a node is about to follow, and returns it.
    pub fn follow(&self, link: &Path) -> Option<PathBuf> {
        let mut new = Vec::new();
        let target = self.pin(link, &mut new);
        self.announce(new);
        target
    }

    /// Follows a link in the job's directories. One to an input in home's `/tmp` fails here, since the
    /// node would go on into its own. If it leads into any other scratch directory, this gives the target.
    pub fn examine_served_link(&self, link: &Path) -> io::Result<Option<PathBuf>> {
        let is_input = |target: &Path| {
            target.is_file() || target.read_dir().is_ok_and(|mut names| names.next().is_some())
        };
        let target = self.resolve(link).map(|(target, _)| target);
        if let Some(target) = target.as_ref().filter(|it| self.is_temporary(it) && is_input(it)) {
            return Err(self.refuse(target, Refusal::Unserved));
        }
        self.follow(link);
        Ok(target.filter(|it| {
            !self.is_temporary(it) && self.tree.is_scratch(it) && !self.tree.hides(it)
        }))
    }

    fn is_temporary(&self, path: &Path) -> bool {
        let Some(folder) = temporary_folder(path) else { return false };
        !self.tree.roots().any(|root| root.starts_with(&folder) || folder.starts_with(root))
    }

    /// Gives the target outside the job's directories that a link opens, and adds it to `new` if it is.
    fn pin(&self, link: &Path, new: &mut Vec<PathBuf>) -> Option<PathBuf> {
        if self.tree.hides(link) {
            return None;
        }
        let (target, stranger) =
            self.resolve(link).filter(|(target, _)| target.parent().is_some())?;
        if self.tree.holds(&target) || self.tree.hides(&target) || self.is_temporary(&target) {
            return None;
        }
        if self.leads_through_scratch(link) {
            return None;
        }
        if self.targets.add(&target, stranger) {
            new.push(target.clone());
        }
        Some(target)
    }

    fn announce(&self, targets: Vec<PathBuf>) {
        let mut by_directory: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for target in &targets {
            by_directory.entry(target.parent().unwrap_or(target)).or_default().insert(target);
        }
        for (directory, targets) in by_directory {
            let named = targets.iter().take(NAMED_TARGETS_MAX);
            let mut text = named.map(|path| path.to_string_lossy()).collect::<Vec<_>>().join(", ");
            if let Some(more @ 1..) = targets.len().checked_sub(NAMED_TARGETS_MAX) {
                text += &format!(" and {more} more in {}", directory.display());
            }
            (self.report)(Trouble::Warning(format!(
                "serving read-only, behind your links: {text}"
            )));
        }
    }

    /// Where a link leads, if no node had a hand in that. Another user's link leads only to what is theirs
    /// or anybody's, so that they cannot open this user's files. That user is given too.
    fn resolve(&self, link: &Path) -> Option<(PathBuf, Option<u32>)> {
        let (mut walk, mut strangers) = (Walk::to(link), Vec::new());
        while let Some(place) = walk.step() {
            let found = open_plain(&place).ok().filter(|_| !is_under(&place, &KERNEL))?;
            let metadata = found.metadata().ok()?;
            if metadata.is_symlink() {
                // A node can rename any link into this place, and so choose where `..` leads.
                let is_steered = self.tree.holds(&place) && walk.ahead.contains(&"..".into());
                let contents = link_contents(&found).ok()?;
                if is_steered || is_foreign(&place, &metadata, &contents) {
                    return None;
                }
                let is_trusted = [0, rustix::process::geteuid().as_raw()].contains(&metadata.uid());
                strangers.extend((!is_trusted).then_some(metadata.uid()));
                walk.turn(&contents)?;
            }
        }
        let target = walk.at.symlink_metadata().ok()?;
        let is_theirs = strangers.iter().all(|&owner| owner == target.uid());
        (is_theirs || is_public_file(&walk.at)).then_some((walk.at, strangers.pop()))
    }
}

fn is_public_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_file() && is_public(path, &found))
}

/// Whether a user who reaches `top` could read a path in it. They are taken to be in the group of their own `top`.
fn may_read(user: u32, top: &Path, path: &Path) -> bool {
    let group = top.metadata().ok().filter(|top| top.uid() == user).map(|top| top.gid());
    path.ancestors().take_while(|place| place.starts_with(top)).all(|place| {
        let right = if place == path { libc::S_IROTH } else { libc::S_IXOTH };
        let allows = |found: Metadata| {
            let rights = if Some(found.gid()) == group { right | right << 3 } else { right };
            found.uid() == user || found.mode() & rights != 0
        };
        place.symlink_metadata().map_or_else(|it| it.kind() == io::ErrorKind::NotFound, allows)
    })
}

/// Steps along a path as the kernel would, and gives each place that it looks at. The caller says
/// where the links among them lead.
pub struct Walk {
    pub at: PathBuf,
    /// In reverse order.
    ahead: Vec<OsString>,
    hops: usize,
}

impl Walk {
    /// No link may come before the last part of `path`.
    pub fn to(path: &Path) -> Self {
        let at = path.parent().unwrap_or(path).to_owned();
        Self { at, ahead: vec![path.file_name().unwrap_or_default().into()], hops: 0 }
    }

    pub fn from_root(path: &Path) -> Self {
        Self { at: "/".into(), ahead: path.iter().rev().map(OsString::from).collect(), hops: 0 }
    }

    pub fn step(&mut self) -> Option<PathBuf> {
        loop {
            match self.ahead.pop()? {
                part if part == ".." => drop(self.at.pop()),
                part if part == "." => {}
                part if part == "/" => self.at = part.into(),
                part => {
                    self.at.push(part);
                    return Some(self.at.clone());
                }
            }
        }
    }

    /// The last step was onto a link with these contents. Gives nothing if there have been too many.
    pub fn turn(&mut self, contents: &OsStr) -> Option<()> {
        self.at.pop();
        self.ahead.extend(Path::new(contents).iter().rev().map(OsString::from));
        self.hops += 1;
        (self.hops <= HOPS_MAX).then_some(())
    }
}
