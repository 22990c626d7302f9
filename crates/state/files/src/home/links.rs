//! The links that the user left in the job's directories, and the targets that they open to nodes.
//!
//! A link that a node makes or moves opens nothing. That must outlast the job, and a link can hold no
//! extended attribute, so it is marked by its time of modification, which nodes cannot set.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use super::outside::Refusal;
use super::tree::is_public;
use super::{Home, Trouble};
use crate::descriptors::{link_contents, open_plain, path_of};
use crate::sight::{KERNEL, is_under, temporary_folder};

/// A second in September 2001. Whole seconds survive Lustre, `tar` and `rsync`.
const MARK_SECONDS: i64 = 1_000_000_007;

/// A new link has this name until it is marked.
const UNMARKED_PREFIX: &str = ".causeway-link-";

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
    /// Canonical paths. A target stays for the whole job, whatever becomes of its link.
    pinned: RwLock<BTreeSet<PathBuf>>,
    /// When the last search began, and how long it took.
    searched: Mutex<Option<(Instant, Duration)>>,
}

impl Targets {
    /// Whether this is a target, or lies in one.
    pub fn hold(&self, path: &Path) -> bool {
        let pinned = self.pinned.read().unwrap();
        path.ancestors().any(|place| pinned.contains(place))
    }

    pub fn sample(&self) -> Vec<std::ffi::OsString> {
        let pinned = self.pinned.read().unwrap();
        let places: BTreeMap<_, _> =
            pinned.iter().map(|target| (target.parent(), target)).collect();
        // A node that lacks a file system lacks many places, so spread samples find it.
        let step = places.len().div_ceil(SAMPLED_TARGETS_MAX).max(1);
        places.into_values().step_by(step).map(Into::into).collect()
    }

    /// Whether a target lies in this directory, at any depth.
    pub fn lie_in(&self, directory: &Path) -> bool {
        let pinned = self.pinned.read().unwrap();
        let mut from_there = pinned.range(directory.to_owned()..);
        from_there.next().is_some_and(|target| target.starts_with(directory))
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
    /// node would go on into its own.
    pub fn examine_served_link(&self, link: &Path) -> io::Result<()> {
        let is_input = |target: &PathBuf| {
            target.is_file() || target.read_dir().is_ok_and(|mut names| names.next().is_some())
        };
        if let Some(target) =
            resolve(link).filter(|target| self.is_temporary(target)).filter(is_input)
        {
            return Err(self.refuse(&target, Refusal::Unserved));
        }
        self.follow(link);
        Ok(())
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
        let target = resolve(link).filter(|target| target.parent().is_some())?;
        if self.tree.holds(&target) || self.tree.hides(&target) || self.is_temporary(&target) {
            return None;
        }
        if !self.targets.hold(&target)
            && self.targets.pinned.write().unwrap().insert(target.clone())
        {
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

    /// Marks the link at a path that a node is about to move, or all links in the directory there.
    pub fn mark_links(&self, path: &Path) -> io::Result<()> {
        let (mut paths, mut links) = (vec![path.to_owned()], Vec::new());
        while let Some(path) = paths.pop() {
            let found = open_plain(&path)?;
            let metadata = found.metadata()?;
            if metadata.is_symlink() && !is_marked(&metadata) {
                self.follow(&path);
                links.push(path);
            } else if metadata.is_dir() {
                for entry in path_of(&found).read_dir()? {
                    let entry = entry?;
                    paths.extend(
                        (!entry.file_type()?.is_file()).then(|| path.join(entry.file_name())),
                    );
                }
            }
        }
        links.iter().try_for_each(|link| {
            let (parent, name) = self.tree.parent(link.as_os_str())?;
            mark(&parent, name)
        })
    }
}

/// Makes a node's link. It is never seen unmarked under its own name.
pub fn make_marked(contents: &OsStr, parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let first_name = OsString::from(format!("{UNMARKED_PREFIX}{:032x}", rand::random::<u128>()));
    rustix::fs::symlinkat(contents, parent, &first_name)?;
    // NFS cannot rename without replacing.
    let made = mark(parent, &first_name).and_then(|()| {
        Ok(rustix::fs::linkat(parent, &first_name, parent, name, AtFlags::empty())?)
    });
    rustix::fs::unlinkat(parent, &first_name, AtFlags::empty())?;
    made
}

fn mark(parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let time = Timespec { tv_sec: MARK_SECONDS, tv_nsec: 0 };
    let times = Timestamps { last_access: time, last_modification: time };
    rustix::fs::utimensat(parent, name, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    let link = rustix::fs::openat(parent, name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
    // Some file systems keep no times for links.
    is_marked(&File::from(link).metadata()?).then_some(()).ok_or(Errno::PERM.into())
}

fn is_marked(link: &Metadata) -> bool {
    link.mtime() == MARK_SECONDS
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

/// Where a link leads, if no node had a hand in that. Another user's link leads only to what is theirs
/// or anybody's, so that they cannot open this user's files.
fn resolve(link: &Path) -> Option<PathBuf> {
    let (mut walk, mut strangers) = (Walk::to(link), Vec::new());
    while let Some(place) = walk.step() {
        let is_unmarked = place.file_name()?.as_bytes().starts_with(UNMARKED_PREFIX.as_bytes());
        if is_unmarked || is_under(&place, &KERNEL) {
            return None;
        }
        let found = open_plain(&place).ok()?;
        let metadata = found.metadata().ok()?;
        if metadata.is_symlink() {
            let is_trusted = [0, rustix::process::geteuid().as_raw()].contains(&metadata.uid());
            strangers.extend((!is_trusted).then_some(metadata.uid()));
            walk.turn(&link_contents(&found).ok().filter(|_| !is_marked(&metadata))?)?;
        }
    }
    let target = walk.at.symlink_metadata().ok()?;
    let is_anybodys = target.is_file() && is_public(&walk.at, &target);
    (is_anybodys || strangers.iter().all(|&owner| owner == target.uid())).then_some(walk.at)
}
