//! Notes what the old copy showed for its files, and makes the new copy's rules from that.

use std::ffi::CStr;
use std::os::fd::{AsFd, BorrowedFd, RawFd};

use rustix::fs::{CWD, FileType, Mode, OFlags, getxattr};

use super::rules::{DeviceRule, Renumbering, Rules, find};
use super::{DIRECTORIES, DISKS, StatTarget, Translation, install, loader};
use crate::birth::{self, Inode};
use crate::list::List;
use crate::procfs;
use crate::shared::text::{Failure, PathText, Text};
use crate::temporary::TemporaryFiles;

/// Calls `note` with the provisional and the lasting identity of each file that the job's mounts have numbered.
fn each_provisional(
    mut note: impl FnMut(Inode, Inode) -> Result<(), Failure>,
) -> Result<(), Failure> {
    /// Linux allows no longer value of an extended attribute.
    const PAGE_BYTES: usize = 64 << 10;
    const PAIR_BYTES: usize = 2 * size_of::<u64>();
    let (mut page, mut devices) = (List::new(), List::new());
    page.grow(PAGE_BYTES)?;
    for path in DIRECTORIES.get().into_iter().flatten() {
        let Some(((device, _), _)) = identify_directory(path) else { continue };
        let mut next = (!devices.contains(&device)).then_some(0);
        devices.push(device)?;
        while let Some(first) = next.take() {
            let name = Text::<64>::format(format_args!("system.causeway.numbers.{first}"));
            // Any other file system has no such attribute.
            let length = getxattr(path.as_c_str(), name.as_c_str(), &mut page[..]).unwrap_or(0);
            for pair in page[..length].chunks_exact(PAIR_BYTES) {
                let word = |at: usize| u64::from_ne_bytes(std::array::from_fn(|n| pair[at + n]));
                let (at_home, provisional) = (word(0), word(size_of::<u64>()));
                note((device, provisional), (device, at_home))?;
                next = Some(at_home + 1).filter(|_| length == PAGE_BYTES);
            }
        }
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum Way {
    WorkingDirectory,
    Directory(&'static CStr),
    Descriptor(RawFd),
}

impl Way {
    fn place(self) -> StatTarget {
        match self {
            Way::WorkingDirectory => StatTarget::named(c"."),
            Way::Directory(path) => StatTarget(libc::AT_FDCWD, path.as_ptr(), 0),
            Way::Descriptor(number) => StatTarget(number, c"".as_ptr(), libc::AT_EMPTY_PATH),
        }
    }

    fn identify(self) -> Option<(Inode, FileType)> {
        match self {
            Way::WorkingDirectory => identify_directory(c"."),
            Way::Directory(path) => identify_directory(path),
            // SAFETY: no other thread runs, so the descriptor stays open.
            Way::Descriptor(number) => birth::identify(unsafe { BorrowedFd::borrow_raw(number) }),
        }
    }
}

fn identify_directory(path: &CStr) -> Option<(Inode, FileType)> {
    /// What the kernel calls the root of a mount until it has first asked about it.
    const UNASKED_ROOT: u64 = 1;
    let directory = rustix::fs::openat(CWD, path, OFlags::PATH, Mode::empty()).ok()?;
    let ((_, inode), _) = birth::identify(directory.as_fd())?;
    if inode == UNASKED_ROOT {
        rustix::fs::fstat(&directory).ok()?;
    }
    birth::identify(directory.as_fd())
}

/// What the old copy would have shown for each file that the new one can find again.
pub(crate) struct Identities {
    known: List<(Way, Inode)>,
    /// For each of [`TemporaryFiles::identities`].
    temporary: List<Inode>,
    /// As in [`Rules`], by home's numbers alone.
    renumbered: List<(Inode, Renumbering)>,
}

impl Identities {
    pub fn save(stream: RawFd, files: &TemporaryFiles) -> Result<Self, Failure> {
        let named = [&DIRECTORIES, &DISKS].into_iter().filter_map(|paths| paths.get()).flatten();
        let directories = named.map(|path| Way::Directory(path));
        let numbers = procfs::descriptors()?;
        let descriptors = numbers.iter().copied().filter(|&number| number != stream);
        let ways = [Way::WorkingDirectory].into_iter().chain(directories);
        let (mut known, mut copies) = (List::new(), List::new());
        let translation = Translation::current();
        for way in ways.chain(descriptors.map(Way::Descriptor)) {
            if let Some((real, kind)) = way.identify() {
                known.push((way, translation.show(real, kind.is_file(), way.place())))?;
                if way.place().has_no_name() {
                    copies.push(real)?;
                }
            }
        }
        let mut temporary = List::new();
        for (path, real, kind) in files.identities() {
            let path = PathText::from_bytes(path);
            temporary.push(translation.show(
                real,
                kind.is_file(),
                StatTarget::named(path.as_c_str()),
            ))?;
        }
        let no_rules = Rules::new();
        let rules = translation.rules().unwrap_or(&no_rules);
        let mut inherited = List::new();
        for &(real, shown, birth) in rules.files.iter() {
            let is_served = rules.devices.iter().any(|rule| rule.real == real.0);
            if birth.is_none() && is_served && !copies.contains(&real) {
                inherited
                    .push((rules.by_device(real), Renumbering { shown, is_inherited: true }))?;
            }
        }
        inherited.sort_unstable();
        let (mut renumbered, mut provisional) = (List::new(), List::new());
        each_provisional(|here, at_home| {
            provisional.push(rules.by_device(here))?;
            let shown =
                find(&inherited, rules.by_device(here)).unwrap_or(rules.by_number(here, true));
            renumbered.push((rules.by_device(at_home), shown))
        })?;
        renumbered.sort_unstable();
        provisional.sort_unstable();
        // A later file overrules an older one that had its number at home.
        for older in [&inherited, &rules.renumbered] {
            let count = renumbered.len();
            for &(plain, shown) in older.iter() {
                let is_homes = provisional.binary_search(&plain).is_err();
                if is_homes && find(&renumbered[..count], plain).is_none() {
                    renumbered.push((plain, shown))?;
                }
            }
            renumbered.sort_unstable();
        }
        Ok(Self { known, temporary, renumbered })
    }

    /// Call this in a new copy, once its directory and descriptors are in place.
    pub fn restore(&self, files: &TemporaryFiles) -> Result<(), Failure> {
        let mut rules = Rules::new();
        // The old copy's rules have come along in its memory.
        if let Some(old) = Translation::current().rules() {
            old.retired.iter().try_for_each(|&shown| rules.retired.push(shown))?;
        }
        let mut copies = List::new();
        let mut found = List::new();
        for &(way, shown) in self.known.iter() {
            let Some((real, kind)) = way.identify() else { continue };
            found.push((real, kind.is_file(), shown, way.place().birth()))?;
            if kind.is_file() && way.place().has_no_name() {
                copies.push(shown)?;
            }
            let inode_difference = real.1 ^ shown.1;
            // A copy's inode number may match by chance, but these are never copied.
            let is_original = kind == FileType::Directory || matches!(way, Way::Directory(_));
            if inode_difference as u32 == 0 && is_original {
                let (real, anchor) = real;
                let (shown, is_borrowed) = (shown.0, false);
                rules.add_device(DeviceRule {
                    real,
                    shown,
                    anchor,
                    inode_difference,
                    is_borrowed,
                })?;
            }
        }
        rules.cover_view()?;
        for ((path, _, kind), &shown) in files.identities().zip(self.temporary.iter()) {
            let path = PathText::from_bytes(path);
            if let Ok(copy) = causeway_watch::lstat_unwatched(path.as_c_str()) {
                copies.push(shown)?;
                let birth = StatTarget::named(path.as_c_str()).birth();
                found.push(((copy.st_dev, copy.st_ino), kind.is_file(), shown, birth))?;
            }
        }
        let mut renumbered = List::new();
        self.renumbered.iter().try_for_each(|&pair| renumbered.push(pair))?;
        each_provisional(|here, at_home| {
            let plain = rules.by_device(at_home);
            renumbered.push((
                rules.by_device(here),
                find(&self.renumbered, plain).unwrap_or(Renumbering::to(plain)),
            ))
        })?;
        renumbered.sort_unstable();
        rules.renumbered = renumbered;
        copies.iter().try_for_each(|&shown| rules.retired.push(shown))?;
        rules.retired.sort_unstable();
        rules.retired.dedup_by(PartialEq::eq);
        let mut taken = List::new();
        for &(real, is_regular, shown, birth) in found.iter() {
            if rules.untaken(real, is_regular) != shown {
                rules.files.push((real, shown, birth))?;
                taken.push(shown)?;
            }
        }
        rules.taken = taken;
        rules.files.sort_unstable();
        rules.taken.sort_unstable();
        rules.bequeath()?;
        install(rules)?;
        loader::renumber()
    }
}
