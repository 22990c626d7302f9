//! Carries descriptors in the process's own memory.

mod restoring;

use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd, RawFd};

use causeway_watch::Role;
use rustix::fs::{self, Access, FallocateFlags, FileType, OFlags, SeekFrom};
use rustix::io;

use super::locks::{Lock, Locks, is_served};
use super::objects::{Object, settle_timers};
use super::pipes::Pipe;
use super::probing::{are_duplicates, is_open_elsewhere, lists_more};
use super::reopening::{Metadata, read_at, reopen};
use super::room::Room;
use super::settings::Settings;
use super::{Descriptor, Kind, borrow, is_mounted};
use crate::birth::{self, Inode};
use crate::freeze::Purpose;
use crate::inventory::{Assumption, Inventory};
use crate::list::List;
use crate::segments::Segments;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::image::OPENINGS_MAX;
use crate::shared::sys::{self, Attempt, Errno, syscall};
use crate::shared::text::{Failure, Lossy, PathText, failure};
use crate::temporary::{TemporaryFiles, is_temporary};

/// A snapshot holds the open inputs up to this size, such as namelists, since the user may edit or remove them.
/// It reads them while the job stands still.
pub const SPARE_BYTES_MAX: u64 = 1 << 20;
pub const SPARES_BYTES_MAX: usize = 16 << 20;

/// A path, and what opening it gave.
type Found<'a> = (&'a [u8], Result<OwnedFd, Errno>);

/// A part of the byte store.
#[derive(Clone, Copy, Default)]
struct Stored(usize, usize);

impl From<Range<usize>> for Stored {
    fn from(range: Range<usize>) -> Self {
        Stored(range.start, range.end)
    }
}

/// How to get a descriptor back.
#[derive(Clone, Copy)]
enum Recipe {
    Standard(usize),
    /// It shares its offset and flags with an earlier one.
    Duplicate(RawFd),
    /// It is another opening of an earlier one's stream, pipe or deleted file.
    Sibling(RawFd),
    Named {
        path: Stored,
        /// No copy of the file will do.
        is_unique: bool,
        /// It comes from the job's file service, or from the image.
        opens_late: bool,
        /// What it held, for a rollback that finds another file under its name.
        spare: Option<(Metadata, Stored)>,
    },
    Deleted {
        metadata: Metadata,
        path: Stored,
        content: Stored,
    },
    Segment,
    Pipe(Pipe),
    Object(Object),
}

#[derive(Clone, Copy)]
enum Position {
    Offset(u64),
    /// A directory's offsets mean nothing to another file system.
    EndOfListing,
}

#[derive(Clone, Copy)]
struct Saved {
    number: RawFd,
    inode: Inode,
    /// What another node will find.
    lasting_inode: u64,
    is_directory: bool,
    flags: OFlags,
    settings: Settings,
    position: Position,
    recipe: Recipe,
}

pub struct Descriptors {
    saved: List<Saved>,
    bytes: List<u8>,
    pub locks: Locks,
}

impl Descriptors {
    /// Adds to the `inventory` the files that the target must have.
    pub fn save(
        stream: RawFd,
        purpose: Purpose,
        (temporary, segments): (&TemporaryFiles, &Segments),
        inventory: &mut Inventory,
    ) -> Result<Descriptors, Failure> {
        let (locks, mut spared_bytes) = (Locks::new(purpose), 0);
        let mut this = Descriptors { saved: List::new(), bytes: List::new(), locks };
        let room = Room::widen()?;
        let all = super::list(&[stream])?;
        room.require(all.len())?;
        let classify = |descriptor: &Descriptor| {
            let number = descriptor.number;
            let path =
                descriptor.path().ok_or_else(|| failure!("descriptor {number} has no name"))?;
            Ok((descriptor.classify(&path, &all)?, path))
        };
        // Saving closes copies of descriptors, which would drop a record lock on the same file.
        for descriptor in all.iter() {
            if let (Kind::Named | Kind::Deleted | Kind::Segment, path) = classify(descriptor)?
                && let Some(lock) = Lock::of(descriptor.number, &path)?
            {
                this.locks.add(descriptor.number, lock)?;
            }
        }
        for descriptor in all.iter() {
            let (number, (kind, path)) = (descriptor.number, classify(descriptor)?);
            let is_common = segments.is_common_file(descriptor.inode);
            if kind == Kind::Deleted && is_open_elsewhere(descriptor, &path, &all, is_common) {
                return Err(failure!(
                    "descriptor {number} is {path}, which another process has open"
                ));
            }
            let kind = if segments.has_file(descriptor.inode) { Kind::Segment } else { kind };
            let lasting_inode = lasting_inode(number, descriptor.inode.1);
            descriptor.port().map_or(Ok(()), |address| inventory.add_port(address))?;
            let mut recipe = this.recipe(descriptor, kind, &path, &all)?;
            if kind == Kind::Deleted && descriptor.writes() && !is_temporary(path.bytes()) {
                announce_write(number, &path)?;
            }
            // Each machine makes its own devices at boot, so there is nothing to compare.
            if let Recipe::Named { is_unique, opens_late, spare, .. } = &mut recipe
                && kind != Kind::Device
            {
                if temporary.carries(path.bytes()) {
                    (*is_unique, *opens_late) = (false, true);
                } else {
                    check_rights(descriptor, &path)?;
                    if purpose != Purpose::Move && spared_bytes < SPARES_BYTES_MAX {
                        *spare = this.spare(descriptor, &path, purpose, inventory)?;
                    }
                    if purpose == Purpose::Snapshot && is_mounted(number) {
                        inventory
                            .add_assumption(path.bytes(), Assumption::Inode(descriptor.inode.1))?;
                    }
                    spared_bytes += spare.map_or(0, |(_, content)| this.stored(content).len());
                    // A move is refused, where a rollback would make do with a spare that takes no writes.
                    if spare.is_none() || purpose == Purpose::MoveBySnapshot && descriptor.writes()
                    {
                        descriptor.add_to(inventory, &path, this.locks.of(number))?;
                    }
                    if purpose != Purpose::Move && descriptor.reads() {
                        inventory.add_readable(path.bytes())?;
                    }
                    let has_no_data = || {
                        descriptor.file_type == FileType::Directory
                            || causeway_watch::fstat_unwatched(borrow(number))
                                .is_ok_and(|it| it.st_size == 0)
                    };
                    if purpose != Purpose::Move
                        && this.locks.of(number) == Some(Lock::Shared)
                        && has_no_data()
                    {
                        inventory.add_named(
                            path.bytes(),
                            None,
                            causeway_watch::OpenFor::Guarding,
                        )?;
                    }
                    // This foresees what `choose` will need.
                    if purpose != Purpose::Move && (spare.is_none() || descriptor.writes()) {
                        let needs_itself = descriptor.file_type == FileType::RegularFile
                            && (spare.is_none() || descriptor.flags.contains(OFlags::APPEND));
                        let inode = needs_itself.then_some(lasting_inode);
                        inventory.add_named(path.bytes(), inode, descriptor.flags.into())?;
                    }
                    if spare.is_some() {
                        let usage = causeway_watch::OpenFor::ReadingWithSpare;
                        inventory.add_named(path.bytes(), Some(lasting_inode), usage)?;
                    }
                }
            }
            this.saved.push(Saved {
                number,
                inode: descriptor.inode,
                lasting_inode,
                is_directory: descriptor.file_type == FileType::Directory,
                flags: descriptor.flags,
                settings: Settings::of(descriptor, kind)?,
                position: Position::of(descriptor, &path)?,
                recipe,
            })?;
        }
        settle_timers(&mut this.saved, |saved| match &mut saved.recipe {
            Recipe::Object(Object::Timer(timer)) => Some(timer),
            _ => None,
        })?;
        this.saved.chunks(OPENINGS_MAX).try_for_each(|batch| this.flush_and_check_names(batch))?;
        Ok(this)
    }

    /// A snapshot takes a mount's cached bytes of a file that is older than the process, and fails if they were out of
    /// date. A newer file may change at every step, so home is asked.
    fn spare(
        &mut self,
        descriptor: &Descriptor,
        path: &PathText,
        purpose: Purpose,
        inventory: &mut Inventory,
    ) -> Result<Option<(Metadata, Stored)>, Failure> {
        let spare = self.read_spare(descriptor, path)?;
        let is_cached = |_: &_| purpose == Purpose::Snapshot && is_mounted(descriptor.number);
        let Some((metadata, content)) = spare.filter(is_cached) else { return Ok(spare) };
        if metadata.is_newer_than_process() {
            Role::Frozen.assume();
            let spare = self.read_spare(descriptor, path);
            Role::Saving.assume();
            return spare;
        }
        let size = Assumption::Size(self.stored(content).len() as u64);
        for assumption in [size, metadata.assumed_time()] {
            inventory.add_assumption(path.bytes(), assumption)?;
        }
        Ok(spare)
    }

    /// Fortran opens its inputs for writing too, so a file that is older than the process counts as one.
    fn read_spare(
        &mut self,
        descriptor: &Descriptor,
        path: &PathText,
    ) -> Result<Option<(Metadata, Stored)>, Failure> {
        let file = borrow(descriptor.number);
        if descriptor.file_type != FileType::RegularFile || !descriptor.reads() {
            return Ok(None);
        }
        let status =
            causeway_watch::fstat_unwatched(file).or_cannot(format_args!("examine {path}"))?;
        let is_input =
            !descriptor.writes() || birth::is_after(status.st_mtime, status.st_mtime_nsec as i64);
        if !is_input || status.st_size as u64 > SPARE_BYTES_MAX {
            return Ok(None);
        }
        let metadata =
            Metadata::of(file, path.bytes()).or_cannot(format_args!("examine {path}"))?;
        let content = self.bytes.grow(status.st_size as usize)?;
        // `O_PATH` and `O_DIRECT` allow no such read. The file is then needed under its name, as a large one is.
        Ok(read_at(file, &mut self.bytes[content.clone()], 0).then(|| (metadata, content.into())))
    }

    /// Those that hold a lock on a file with a name, each with its inode's number on this node.
    pub fn locked(&self) -> impl Iterator<Item = (RawFd, u64)> {
        let has_name = |it: &&Saved| !matches!(it.recipe, Recipe::Deleted { .. } | Recipe::Segment);
        let locked = self.saved.iter().filter(|saved| self.locks.of(saved.number).is_some());
        locked.filter(has_name).map(|saved| (saved.number, saved.inode.1))
    }

    /// The descriptor of a deleted file that travels as its content.
    pub fn deleted(&self, inode: u64, name: &[u8]) -> Option<RawFd> {
        let is_it = |saved: &&Saved| matches!(saved.recipe, Recipe::Deleted { path, .. } if self.path(path).to_bytes() == name);
        self.saved
            .iter()
            .filter(|saved| saved.inode.1 == inode)
            .find(is_it)
            .map(|saved| saved.number)
    }

    /// Network file systems send their buffered writes when any copy of a descriptor is closed. And
    /// this node is not told when another renames a file, whose old name may now be a new file's.
    fn flush_and_check_names(&self, batch: &[Saved]) -> Result<(), Failure> {
        let closings: [AsyncSyscall; OPENINGS_MAX] = Default::default();
        let mut copied = Ok(());
        for (saved, closing) in batch.iter().zip(&closings) {
            if self.name(saved).is_some() && saved.flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
                copied = copied.and(io::dup(borrow(saved.number)).map(|copy| {
                    // SAFETY: nothing else knows the copy, signals are blocked, and it is finished below.
                    unsafe { closing.start(libc::SYS_close, [copy.into_raw_fd() as usize, 0, 0]) }
                }));
            }
        }
        let found = self.open_named(batch, |_| Some(OFlags::PATH));
        let closed = closings.each_ref().map(AsyncSyscall::finish);
        copied.or_cannot("copy a descriptor")?;
        for ((saved, found), closed) in batch.iter().zip(found).zip(closed) {
            let Some((path, found)) = found else { continue };
            closed.or_cannot(format_args!("write {}", Lossy(path)))?;
            if let Err(error @ Errno(libc::EMFILE | libc::ENFILE | libc::EIO)) = found {
                return Err(error).or_cannot(format_args!("look {} up", Lossy(path)));
            }
            let inode = found.ok().and_then(|file| birth::identify(file.as_fd()));
            // A served file may have been renamed into another mount, where it has the same number.
            let is_same = |(device, inode)| {
                inode == saved.inode.1 && (device == saved.inode.0 || is_served(saved.number))
            };
            if !inode.is_some_and(|(inode, _)| is_same(inode)) {
                return Err(replaced(path));
            }
        }
        Ok(())
    }

    /// What the restorer is to open, for each of the first descriptors. A served file waits for the
    /// end of the image, since only then has home all that this node wrote to it.
    pub fn openings(&self) -> impl Iterator<Item = (OFlags, &[u8])> {
        (0..OPENINGS_MAX).map(|at| match self.saved.get(at) {
            Some(saved @ Saved { recipe: Recipe::Named { path, opens_late: false, .. }, .. }) => {
                (saved.opening_flags(), self.path(*path).to_bytes())
            }
            _ => (OFlags::empty(), &[][..]),
        })
    }

    fn recipe(
        &mut self,
        descriptor: &Descriptor,
        kind: Kind,
        path: &PathText,
        all: &[Descriptor],
    ) -> Result<Recipe, Failure> {
        let number = descriptor.number;
        let earlier = all.iter().take_while(|other| other.number < number);
        let mut same = earlier.filter(|other| other.inode == descriptor.inode);
        if let Some(twin) = same.clone().find(|other| are_duplicates(descriptor, other)) {
            return Ok(Recipe::Duplicate(twin.number));
        }
        Ok(match (kind, same.next()) {
            (Kind::Standard(_), Some(sibling)) if descriptor.file_type == FileType::Fifo => {
                Recipe::Sibling(sibling.number)
            }
            (Kind::Standard(stream), _) => Recipe::Standard(stream),
            (Kind::Deleted | Kind::Pipe, Some(sibling)) => Recipe::Sibling(sibling.number),
            (Kind::Segment, _) => Recipe::Segment,
            (Kind::Deleted, None) => {
                let content = self.bytes.grow(descriptor.size()? as usize)?;
                reopen(number, OFlags::RDONLY)
                    .and_then(|file| sys::fill(file.as_raw_fd(), &mut self.bytes[content.clone()]))
                    .or_cannot(format_args!("read {path}"))?;
                let metadata = Metadata::of(borrow(number), path.bytes());
                let metadata = metadata.or_cannot(format_args!("examine {path}"))?;
                Recipe::Deleted {
                    path: self.store(path.bytes())?,
                    metadata,
                    content: content.into(),
                }
            }
            (Kind::Pipe, None) => Recipe::Pipe(Pipe::save(number, &mut self.bytes)?),
            (Kind::Object(kind), _) => {
                Recipe::Object(kind.save(descriptor, all, &mut self.bytes)?)
            }
            _ => {
                let is_served = is_served(number);
                let is_unique = descriptor.file_type == FileType::RegularFile
                    && (descriptor.writes() || is_served);
                let path = self.store(path.bytes())?;
                Recipe::Named { path, is_unique, opens_late: is_served, spare: None }
            }
        })
    }

    /// Keeps a path, with a zero after it.
    fn store(&mut self, bytes: &[u8]) -> Result<Stored, Failure> {
        let place = self.bytes.grow(bytes.len() + 1)?;
        self.bytes[place.clone()][..bytes.len()].copy_from_slice(bytes);
        Ok(place.into())
    }

    fn stored(&self, stored: Stored) -> &[u8] {
        &self.bytes[stored.0..stored.1]
    }

    fn path(&self, stored: Stored) -> &CStr {
        CStr::from_bytes_until_nul(self.stored(stored)).unwrap_or_default()
    }

    fn name(&self, saved: &Saved) -> Option<&CStr> {
        let Recipe::Named { path, .. } = saved.recipe else { return None };
        Some(self.path(path))
    }
}

/// Says why one of the descriptors, but for the image's `stream`, cannot move as it is now.
pub fn check(stream: RawFd) -> Result<(), Failure> {
    let all = super::list(&[stream])?;
    all.iter().try_for_each(|descriptor| {
        let Some(path) = descriptor.path() else { return Ok(()) };
        descriptor.classify(&path, &all).and_then(|_| Position::of(descriptor, &path)).map(drop)
    })
}

impl Position {
    fn of(descriptor: &Descriptor, path: &PathText) -> Result<Position, Failure> {
        let offset = match fs::tell(borrow(descriptor.number)) {
            // A pipe has none, and nor has a descriptor with `O_PATH`.
            Err(io::Errno::SPIPE | io::Errno::BADF) => 0,
            offset => offset.or_cannot(format_args!("find its place in {path}"))?,
        };
        if offset == 0 || descriptor.file_type != FileType::Directory {
            Ok(Position::Offset(offset))
        } else if lists_more(descriptor.number) == Ok(false) {
            Ok(Position::EndOfListing)
        } else {
            let _ = fs::seek(borrow(descriptor.number), SeekFrom::Start(offset));
            Err(failure!("it is in the middle of listing {path}"))
        }
    }
}

impl Saved {
    fn opening_flags(&self) -> OFlags {
        self.flags - (OFlags::CREATE | OFlags::EXCL | OFlags::TRUNC | OFlags::TMPFILE)
    }
}

/// Shows the undo journal a write to a deleted file, and changes no byte. An archiver may have taken the file from a
/// replay that has not finished it, and the writes to its copy would be to a file that has never had that name.
fn announce_write(number: RawFd, path: &PathText) -> Result<(), Failure> {
    let file = borrow(number);
    if !is_served(number) {
        return io::write(file, &[]).map(drop).or_cannot(format_args!("write {path}"));
    }
    // The kernel passes no empty write to a mount. Home notes this call before its disk can refuse it.
    let metadata = Metadata::of(file, path.bytes()).or_cannot(format_args!("examine {path}"))?;
    match fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, 1) {
        Ok(()) | Err(io::Errno::OPNOTSUPP | io::Errno::NOSPC | io::Errno::DQUOT) => {}
        failed => failed.or_cannot(format_args!("write {path}"))?,
    }
    // Only the owner can set the file's times back.
    let _ = metadata.apply(file);
    Ok(())
}

/// A new copy must be able to open the file for writing again. If it is the user's, it can allow itself.
fn check_rights(descriptor: &Descriptor, path: &PathText) -> Result<(), Failure> {
    let how = fs::AtFlags::EMPTY_PATH | fs::AtFlags::STATX_DONT_SYNC;
    let owner = || {
        fs::statx(borrow(descriptor.number), c"", how, fs::StatxFlags::UID).map(|file| file.stx_uid)
    };
    if descriptor.writes()
        && owner() != Ok(rustix::process::geteuid().as_raw())
        && fs::access(path.as_c_str(), Access::WRITE_OK) == Err(io::Errno::ACCESS)
    {
        return Err(failure!("it writes {path}, which it may not open again"));
    }
    Ok(())
}

/// A mount gives a new file a number of its own, and can tell home's.
pub fn lasting_inode(number: RawFd, mut inode: u64) -> u64 {
    const NUMBER_AT_HOME: usize = 0x8008_4302;
    if crate::shared::provisional::may_be_provisional(inode) {
        // SAFETY: the request's size is that of `inode`. Another file system refuses it, and writes nothing.
        let _ = unsafe { syscall!(libc::SYS_ioctl, number, NUMBER_AT_HOME, &raw mut inode) };
    }
    inode
}

fn replaced(path: &[u8]) -> Failure {
    failure!("its open file {} has been renamed or replaced", Lossy(path))
}
