//! The device and inode numbers that a process has seen for its files, which a new node's kernel does not give.
//!
//! Fortran's and HDF5's libraries keep those of each open file, to notice when it is opened again. So a
//! new copy compares what it knew with what it finds, and whoever reads such numbers translates them.
//! One rule covers all files of a file system that both nodes reach. An open file that was copied, such
//! as a scratch file or a pipe, gets a rule of its own. So does a file that a mount made without waiting
//! for home, and therefore gave a *provisional* number.

use std::ffi::{CStr, CString};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{CWD, FileType, Mode, OFlags, getxattr};

use crate::birth::{self, Inode};
use crate::list::List;
use crate::procfs;
use crate::shared::sys::{each_line_in, syscall};
use crate::shared::text::{Failure, PathText, Text, number, words};
use crate::temporary::TemporaryFiles;

/// Names the job's directories, as `PATH` does. Files there keep their numbers even if none is open.
pub const DIRECTORIES_VARIABLE: &str = "CAUSEWAY_DIRECTORIES";

/// Set in a device's number that would otherwise be taken for another's.
const OTHER_BIT: u64 = 1 << 62;

/// Set in a provisional number.
pub(crate) const PROVISIONAL_BIT: u64 = 1 << 63;

/// Far above the numbers that a disk gives out.
const NEXT_NUMBER_STEP: u64 = 1 << 52;

static DIRECTORIES: OnceLock<Vec<CString>> = OnceLock::new();

/// Null while nothing needs translating. Rules are never freed, since a thread may be parked while it reads them.
static RULES: AtomicPtr<Rules> = AtomicPtr::new(std::ptr::null_mut());

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    let named = std::env::var_os(DIRECTORIES_VARIABLE).unwrap_or_default();
    let paths = std::env::split_paths(&named).filter(|path| path.is_absolute());
    let texts = paths.filter_map(|path| CString::new(path.into_os_string().into_vec()).ok());
    if !DIRECTORIES.get_or_init(|| texts.collect()).is_empty() {
        // Without memory for this, only closed files can change their device at a move.
        let _ = join_mounts();
    }
}

/// Shows all mounts of home's files as one device. Their inode numbers differ anyway, and once two of them
/// have become one device at home, no rule could tell their files apart.
fn join_mounts() -> Result<(), Failure> {
    let mut rules = Rules::new();
    let mounts = mounted_devices()?;
    for &real in mounts.iter() {
        rules.devices.push(DeviceRule { real, shown: mounts[0], inode_difference: 0 })?;
    }
    if rules.devices.len() > 1 { rules.install() } else { Ok(()) }
}

/// The devices of the mounts of home's files, which include the view.
fn mounted_devices() -> Result<List<u64>, Failure> {
    /// A line has a path, in which a byte may take four, and some short fields.
    const LINE_BYTES_MAX: usize = 5 * libc::PATH_MAX as usize;
    let (mut buffer, mut devices) = (List::new(), List::new());
    buffer.grow(LINE_BYTES_MAX)?;
    each_line_in(&mut buffer[..], format_args!("/proc/self/mountinfo"), |line| {
        let kind = words(line).skip_while(|word| *word != b"-").nth(1);
        let mut numbers = words(line).nth(2).unwrap_or_default().split(|&byte| byte == b':');
        let mut next = || number(numbers.next()?, 10);
        match next().zip(next()).filter(|_| kind == Some(b"fuse.causeway")) {
            Some((major, minor)) => devices.push(rustix::fs::makedev(major as u32, minor as u32)),
            None => Ok(()),
        }
    })?;
    Ok(devices)
}

/// When a file was made, if its file system says.
type Birth = Option<(i64, u32)>;

/// A file as `statx` takes it: a directory, a path and flags.
#[derive(Clone, Copy)]
pub struct Place(pub RawFd, pub *const libc::c_char, pub libc::c_int);

impl Place {
    fn birth(self) -> Birth {
        let status = self.status().filter(|status| status.stx_mask & libc::STATX_BTIME != 0)?;
        Some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec))
    }

    fn has_no_name(self) -> bool {
        self.status().is_some_and(|file| file.stx_nlink == 0)
    }

    fn status(self) -> Option<libc::statx> {
        let mut status = std::mem::MaybeUninit::<libc::statx>::zeroed();
        let flags = self.2 & !libc::AT_STATX_SYNC_TYPE | libc::AT_STATX_DONT_SYNC;
        // SAFETY: the kernel checks the path, and writes only in `status`, for which zeros are valid too.
        unsafe {
            let (path, into) = (self.1, status.as_mut_ptr());
            syscall!(
                libc::SYS_statx,
                self.0,
                path,
                flags,
                libc::STATX_BTIME | libc::STATX_NLINK,
                into
            )
            .ok()?;
            Some(status.assume_init())
        }
    }

    fn named(path: &CStr) -> Self {
        Self(libc::AT_FDCWD, path.as_ptr(), libc::AT_SYMLINK_NOFOLLOW)
    }
}

struct Rules {
    devices: List<DeviceRule>,
    /// Regular files that a device's rule would not show as before, in order of what it would show.
    renumbered: List<(Inode, Renumbering)>,
    /// Real and shown numbers, in order of the real. The birth tells a later file that has got the same number.
    files: List<(Inode, Inode, Birth)>,
    /// The shown numbers among `files`, in order.
    taken: List<Inode>,
    /// Those of all copies so far, in order. A file that got its original's number must go on avoiding it.
    retired: List<Inode>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Renumbering {
    shown: Inode,
    /// It is the number of a copy that has gone, and so is not to be avoided. A mount tells no time of birth,
    /// and the file that got the copy's place there was taken for it.
    is_inherited: bool,
}

impl Renumbering {
    fn to(shown: Inode) -> Self {
        Self { shown, is_inherited: false }
    }
}

#[derive(Clone, Copy)]
struct DeviceRule {
    real: u64,
    shown: u64,
    /// A mount of home's files marks each of home's devices in the upper half of the inode number.
    inode_difference: u64,
}

impl Rules {
    fn new() -> Self {
        Self {
            devices: List::new(),
            renumbered: List::new(),
            files: List::new(),
            taken: List::new(),
            retired: List::new(),
        }
    }

    fn install(mut self) -> Result<(), Failure> {
        self.files.sort_unstable();
        self.taken.sort_unstable();
        let mut place = List::new();
        place.push(self)?;
        RULES.store(std::mem::ManuallyDrop::new(place).as_mut_ptr(), SeqCst);
        Ok(())
    }

    /// Gives a served directory's rule to the view, which numbers the targets of links in the same way.
    fn cover_view(&mut self) -> Result<(), Failure> {
        let mounts = mounted_devices()?;
        let served = self.devices.iter().find(|rule| mounts.contains(&rule.real)).copied();
        let Some(served) = served else { return Ok(()) };
        for &real in mounts.iter() {
            if self.devices.iter().all(|rule| rule.real != real) {
                self.devices.push(DeviceRule { real, ..served })?;
            }
        }
        Ok(())
    }

    fn by_device(&self, (device, inode): Inode) -> Inode {
        match self.devices.iter().find(|rule| rule.real == device) {
            Some(rule) => (rule.shown, inode ^ rule.inode_difference),
            None if self.devices.iter().any(|rule| rule.shown == device) => {
                (device ^ OTHER_BIT, inode)
            }
            None => (device, inode),
        }
    }

    /// What is shown for a file that is not a copy.
    fn by_number(&self, real: Inode, is_regular: bool) -> Renumbering {
        let plain = self.by_device(real);
        // A removed file's number may have gone to a directory, which no mount renumbers.
        find(&self.renumbered, plain).filter(|_| is_regular).unwrap_or(Renumbering::to(plain))
    }

    fn show(&self, real: Inode, is_regular: bool, born: impl FnOnce() -> Birth) -> Inode {
        let rule = self.files.binary_search_by_key(&real, |rule| rule.0).map(|at| self.files[at]);
        let is_alive = |&(.., birth): &(_, _, Birth)| birth.zip(born()).is_none_or(|(a, b)| a == b);
        rule.ok().filter(is_alive).map_or_else(|| self.untaken(real, is_regular), |rule| rule.1)
    }

    /// As [`Self::by_number`], but never a number that a copy shows or has shown.
    fn untaken(&self, real: Inode, is_regular: bool) -> Inode {
        let Renumbering { shown: (device, mut inode), is_inherited } =
            self.by_number(real, is_regular);
        let is_in = |list: &[Inode], inode| list.binary_search(&(device, inode)).is_ok();
        while !is_inherited && (is_in(&self.taken, inode) || is_in(&self.retired, inode)) {
            inode = inode.wrapping_add(NEXT_NUMBER_STEP);
        }
        (device, inode)
    }
}

fn find(pairs: &[(Inode, Renumbering)], key: Inode) -> Option<Renumbering> {
    pairs.binary_search_by_key(&key, |pair| pair.0).ok().map(|at| pairs[at].1)
}

/// The rules of one stay on a node. They remain good for numbers that were read during that stay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Translation(*const Rules);

impl Translation {
    pub const NONE: Self = Self(std::ptr::null());

    pub fn current() -> Self {
        Self(RULES.load(SeqCst))
    }

    /// Runs `read` until no move falls inside it, and gives the translation for what it has read.
    pub fn around<T>(mut read: impl FnMut() -> T) -> (Self, T) {
        loop {
            let (translation, found) = (Self::current(), read());
            if translation == Self::current() {
                return (translation, found);
            }
        }
    }

    fn rules(self) -> Option<&'static Rules> {
        // SAFETY: rules are complete before they are stored, and never change or end.
        unsafe { self.0.as_ref() }
    }

    /// The device and inode numbers to show, for those that the kernel gave.
    pub fn show(self, real: (u64, u64), is_regular: bool, place: Place) -> (u64, u64) {
        self.rules().map_or(real, |rules| rules.show(real, is_regular, || place.birth()))
    }
}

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
    fn place(self) -> Place {
        match self {
            Way::WorkingDirectory => Place::named(c"."),
            Way::Directory(path) => Place(libc::AT_FDCWD, path.as_ptr(), 0),
            Way::Descriptor(number) => Place(number, c"".as_ptr(), libc::AT_EMPTY_PATH),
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
        let directories = DIRECTORIES.get().into_iter().flatten().map(|path| Way::Directory(path));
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
                Place::named(path.as_c_str()),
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
        let mut renumbered = List::new();
        each_provisional(|here, at_home| {
            let shown =
                find(&inherited, rules.by_device(here)).unwrap_or(rules.by_number(here, true));
            renumbered.push((rules.by_device(at_home), shown))
        })?;
        renumbered.sort_unstable();
        // A later file overrules an older one that had its number at home.
        for older in [&inherited, &rules.renumbered] {
            let count = renumbered.len();
            for &(plain, shown) in older.iter() {
                if plain.1 & PROVISIONAL_BIT == 0 && find(&renumbered[..count], plain).is_none() {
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
        let before = Translation::current().rules().into_iter().flat_map(|old| old.retired.iter());
        before.copied().try_for_each(|shown| rules.retired.push(shown))?;
        let mut copies = List::new();
        let mut found = List::new();
        for &(way, shown) in self.known.iter() {
            let Some((real, kind)) = way.identify() else { continue };
            found.push((real, kind.is_file(), shown, way.place().birth()))?;
            if kind.is_file() && way.place().has_no_name() {
                copies.push(shown)?;
            }
            let inode_difference = real.1 ^ shown.1;
            // A copy's inode number may match by chance, but a directory is never copied.
            let is_same_system = inode_difference as u32 == 0 && kind == FileType::Directory;
            if is_same_system && rules.devices.iter().all(|rule| rule.real != real.0) {
                rules.devices.push(DeviceRule {
                    real: real.0,
                    shown: shown.0,
                    inode_difference,
                })?;
            }
        }
        rules.cover_view()?;
        for ((path, _, kind), &shown) in files.identities().zip(self.temporary.iter()) {
            let path = PathText::from_bytes(path);
            if let Ok(copy) = causeway_watch::lstat_unwatched(path.as_c_str()) {
                copies.push(shown)?;
                let birth = Place::named(path.as_c_str()).birth();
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
        rules.install()
    }
}
