//! Carries descriptors in the process's own memory, and opens them again.

use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};

use rustix::event::EventfdFlags;
use rustix::fs::{self, FileType, MemfdFlags, Mode, OFlags, SeekFrom};
use rustix::io::{self, FdFlags};
use rustix::pipe::{self, PipeFlags, SpliceFlags};

use super::locks::{Lock, Locks, is_served};
use super::probing::{are_duplicates, examine_event, is_open_elsewhere, lists_more};
use super::{Descriptor, Kind, borrow};
use crate::birth;
use crate::birth::Inode;
use crate::list::List;
use crate::procfs::{DELETED, MEMFD};
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::image::OPENINGS_MAX;
use crate::shared::sys::{self, Attempt, Errno, syscall};
use crate::shared::text::{Failure, Lossy, PathText, Text, failure};
use crate::temporary::TemporaryFiles;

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
    /// It is another opening of an earlier one's pipe or deleted file.
    Sibling(RawFd),
    Named {
        path: Stored,
        /// No copy of the file will do.
        is_unique: bool,
        /// It comes from the job's file service, or from the image.
        opens_late: bool,
    },
    Deleted {
        mode: Mode,
        path: Stored,
        content: Stored,
    },
    Pipe {
        capacity: usize,
        content: Stored,
    },
    Event {
        count: u64,
        semaphore: bool,
    },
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
    on_exec: FdFlags,
    position: Position,
    recipe: Recipe,
}

pub struct Descriptors {
    saved: List<Saved>,
    bytes: List<u8>,
    pub locks: Locks,
}

impl Descriptors {
    pub fn save(stream: RawFd, temporary: &TemporaryFiles) -> Result<Descriptors, Failure> {
        let mut this = Descriptors { saved: List::new(), bytes: List::new(), locks: Locks::new() };
        let all = super::list(&[stream])?;
        let classify = |descriptor: &Descriptor| {
            let number = descriptor.number;
            let path =
                descriptor.path().ok_or_else(|| failure!("descriptor {number} has no name"))?;
            Ok((descriptor.classify(&path, &all)?, path))
        };
        // Saving closes copies of descriptors, which would drop a record lock on the same file.
        for descriptor in all.iter() {
            if let (Kind::Named, path) = classify(descriptor)?
                && let Some(lock) = Lock::of(descriptor.number, &path)?
            {
                this.locks.add(descriptor.number, lock)?;
            }
        }
        for (at, descriptor) in all.iter().enumerate() {
            let (number, (kind, path)) = (descriptor.number, classify(descriptor)?);
            if kind == Kind::Deleted && is_open_elsewhere(descriptor, &path, &all) {
                return Err(failure!(
                    "descriptor {number} is {path}, which another process has open"
                ));
            }
            let mut recipe = this.recipe(descriptor, kind, &path, &all[..at])?;
            if let Recipe::Named { is_unique, opens_late, .. } = &mut recipe
                && temporary.carries(path.bytes())
            {
                (*is_unique, *opens_late) = (false, true);
            }
            this.saved.push(Saved {
                number,
                inode: descriptor.inode,
                lasting_inode: lasting_inode(number, descriptor.inode.1),
                is_directory: descriptor.file_type == FileType::Directory,
                flags: descriptor.flags,
                on_exec: io::fcntl_getfd(borrow(number)).or_cannot("read a descriptor's flags")?,
                position: Position::of(descriptor, &path)?,
                recipe,
            })?;
        }
        this.saved.chunks(OPENINGS_MAX).try_for_each(|batch| this.flush_and_check_names(batch))?;
        Ok(this)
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
            let inode = found.ok().and_then(|file| birth::identify(file.as_fd()));
            if inode.is_none_or(|(inode, _)| inode != saved.inode) {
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
        earlier: &[Descriptor],
    ) -> Result<Recipe, Failure> {
        let number = descriptor.number;
        let mut same = earlier.iter().filter(|other| other.inode == descriptor.inode);
        if let Kind::Standard(stream) = kind {
            return Ok(Recipe::Standard(stream));
        }
        if let Some(twin) = same.clone().find(|other| are_duplicates(descriptor, other)) {
            return Ok(Recipe::Duplicate(twin.number));
        }
        Ok(match (kind, same.next()) {
            (Kind::Deleted | Kind::Pipe, Some(sibling)) => Recipe::Sibling(sibling.number),
            (Kind::Deleted, None) => {
                let content = self.bytes.grow(descriptor.size()? as usize)?;
                reopen(number, OFlags::RDONLY)
                    .and_then(|file| sys::fill(file.as_raw_fd(), &mut self.bytes[content.clone()]))
                    .or_cannot(format_args!("read {path}"))?;
                let mode = fs::fstat(borrow(number)).or_cannot("read a file's mode")?.st_mode;
                let (path, mode) = (self.store(path.bytes())?, Mode::from_raw_mode(mode));
                Recipe::Deleted { path, mode, content: content.into() }
            }
            (Kind::Pipe, None) => {
                let (capacity, copy, length) = peek(number).or_cannot("read a pipe")?;
                let content = self.bytes.grow(length)?;
                sys::fill(copy.as_raw_fd(), &mut self.bytes[content.clone()])
                    .or_cannot("read a pipe")?;
                Recipe::Pipe { capacity, content: content.into() }
            }
            (Kind::Event, _) => {
                let (count, semaphore) = examine_event(number).or_cannot("read an eventfd")?;
                Recipe::Event { count, semaphore }
            }
            _ => {
                let is_served = is_served(number);
                let is_unique = descriptor.file_type == FileType::RegularFile
                    && (descriptor.writes() || is_served);
                Recipe::Named { path: self.store(path.bytes())?, is_unique, opens_late: is_served }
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

    /// Moves a descriptor above all the numbers that the program uses.
    pub fn set_aside(&self, number: RawFd) -> Result<OwnedFd, Failure> {
        let free = self.saved.last().map_or(0, |last| last.number).max(3) + 1;
        let copy = io::fcntl_dupfd_cloexec(borrow(number), free).or_cannot("copy a descriptor")?;
        drop(sys::File(number));
        Ok(copy)
    }

    /// `opened` is what the restorer made of [`Descriptors::openings`].
    pub fn restore(
        &self,
        mut opened: [RawFd; OPENINGS_MAX],
        is_rollback: bool,
    ) -> Result<(), Failure> {
        birth::note_launcher();
        let streams = [self.set_aside(0)?, self.set_aside(1)?, self.set_aside(2)?];
        for batch in self.saved.chunks(OPENINGS_MAX) {
            let early = std::mem::replace(&mut opened, [-1; OPENINGS_MAX]);
            let mut late =
                self.open_named(batch, |at| (early[at] < 0).then(|| batch[at].opening_flags()));
            // Each has some free number, which may be the one that another descriptor needs.
            let named: [_; OPENINGS_MAX] = std::array::from_fn(|at| {
                let Some((path, file)) = late[at].take() else {
                    return (early[at] >= 0).then(|| self.set_aside(early[at]));
                };
                let file = file.or_cannot(format_args!("open {} on the target", Lossy(path)));
                Some(file.and_then(|file| self.set_aside(file.into_raw_fd())))
            });
            for (saved, named) in batch.iter().zip(named) {
                saved.install(named.unwrap_or_else(|| self.rebuild(saved, &streams))?)?;
                self.check_identity(saved, is_rollback)?;
            }
        }
        self.locks.claim()
    }

    /// The name may have gone to another file since the stop. Devices differ between nodes, and the
    /// file service keeps only the low half of an inode's number. A rollback has put every name back, but
    /// makes a removed directory anew.
    fn check_identity(&self, saved: &Saved, is_rollback: bool) -> Result<(), Failure> {
        let Recipe::Named { path, is_unique, .. } = saved.recipe else { return Ok(()) };
        let found = birth::identify(borrow(saved.number));
        if is_rollback && saved.is_directory && matches!(found, Some((_, FileType::Directory))) {
            return Ok(());
        }
        let found = found.map(|((_, inode), _)| lasting_inode(saved.number, inode));
        let is_same = found.is_some_and(|inode| inode as u32 == saved.lasting_inode as u32);
        if !is_same && (is_unique || is_served(saved.number)) {
            return Err(replaced(self.path(path).to_bytes()));
        }
        Ok(())
    }

    /// Opens those of a batch that go by their paths, and for whose place there are `flags`.
    fn open_named(
        &self,
        batch: &[Saved],
        flags: impl Fn(usize) -> Option<OFlags>,
    ) -> [Option<Found<'_>>; OPENINGS_MAX] {
        let wanted = |at: usize| Some((self.name(batch.get(at)?)?, flags(at)?));
        let openings: [AsyncSyscall; OPENINGS_MAX] = Default::default();
        for (at, opening) in openings.iter().enumerate() {
            let Some((path, flags)) = wanted(at) else { continue };
            let arguments = [path.as_ptr() as usize, flags.bits() as usize, 0];
            // SAFETY: signals are blocked during a move, and each is finished below.
            unsafe { opening.start(libc::SYS_open, arguments) };
        }
        // SAFETY: the descriptor was opened just now.
        let own = |number| unsafe { OwnedFd::from_raw_fd(number as RawFd) };
        std::array::from_fn(|at| Some((wanted(at)?.0.to_bytes(), openings[at].finish().map(own))))
    }

    fn rebuild(&self, saved: &Saved, streams: &[OwnedFd; 3]) -> Result<OwnedFd, Failure> {
        let flags = saved.opening_flags();
        let like = |file: OwnedFd| reopen(file.as_raw_fd(), flags);
        match saved.recipe {
            Recipe::Standard(stream) => io::dup(&streams[stream]).or_cannot("copy a stream"),
            Recipe::Duplicate(twin) => io::dup(borrow(twin)).or_cannot("copy a descriptor"),
            Recipe::Sibling(sibling) => reopen(sibling, flags).or_cannot("open a file again"),
            Recipe::Named { .. } => unreachable!("named files are opened together"),
            Recipe::Deleted { path, mode, content } => {
                let path = self.path(path).to_bytes();
                unnamed_file(path)
                    .and_then(|file| write_all(file.as_fd(), self.stored(content)).and(like(file)))
                    // A file that was made with `O_TMPFILE` may yet be given a name.
                    .and_then(|file| Ok(fs::fchmod(&file, mode).map(|()| file)?))
                    .or_cannot(format_args!("write {} on the target", Lossy(path)))
            }
            Recipe::Pipe { capacity, content } => {
                let (reader, writer) = new_pipe(capacity).or_cannot("make a pipe")?;
                write_all(writer.as_fd(), self.stored(content))
                    .and(like(reader))
                    .or_cannot("fill a pipe")
            }
            Recipe::Event { count, semaphore } => {
                let mut kind = EventfdFlags::empty();
                kind.set(EventfdFlags::SEMAPHORE, semaphore);
                kind.set(EventfdFlags::NONBLOCK, flags.contains(OFlags::NONBLOCK));
                let event = rustix::event::eventfd(0, kind).or_cannot("make an eventfd")?;
                write_all(event.as_fd(), &count.to_ne_bytes()).or_cannot("set an eventfd")?;
                Ok(event)
            }
        }
    }
}

impl Position {
    fn of(descriptor: &Descriptor, path: &PathText) -> Result<Position, Failure> {
        let offset = fs::tell(borrow(descriptor.number)).unwrap_or(0);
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

    /// Gives `opened` this descriptor's number and offset.
    fn install(&self, opened: OwnedFd) -> Result<(), Failure> {
        let number = self.number;
        match (self.recipe, self.position) {
            (Recipe::Standard(_), _) | (_, Position::Offset(0)) => {}
            (_, Position::Offset(offset)) => {
                fs::seek(&opened, SeekFrom::Start(offset)).or_cannot("seek in a file")?;
            }
            (_, Position::EndOfListing) => {
                while lists_more(opened.as_raw_fd()).or_cannot("list a directory")? {}
            }
        }
        if opened.as_raw_fd() == number {
            let _ = opened.into_raw_fd();
        } else {
            // SAFETY: nothing has this number yet.
            unsafe { syscall!(libc::SYS_dup2, opened.as_raw_fd(), number) }
                .or_cannot(format_args!("open descriptor {number}"))?;
        }
        io::fcntl_setfd(borrow(number), self.on_exec).or_cannot("set a descriptor's flags")
    }
}

/// A mount gives a new file a number of its own, with the top bit set, and can tell home's.
fn lasting_inode(number: RawFd, mut inode: u64) -> u64 {
    const NUMBER_AT_HOME: usize = 0x8008_4302;
    if inode & crate::identity::PROVISIONAL_BIT != 0 {
        // SAFETY: the request's size is that of `inode`. Another file system refuses it, and writes nothing.
        let _ = unsafe { syscall!(libc::SYS_ioctl, number, NUMBER_AT_HOME, &raw mut inode) };
    }
    inode
}

fn replaced(path: &[u8]) -> Failure {
    failure!("its open file {} has been renamed or replaced", Lossy(path))
}

fn reopen(number: RawFd, flags: OFlags) -> Result<OwnedFd, Errno> {
    let path = Text::<32>::format(format_args!("/proc/self/fd/{number}"));
    Ok(fs::open(path.as_c_str(), flags - OFlags::NOFOLLOW, Mode::empty())?)
}

fn new_pipe(capacity: usize) -> Result<(OwnedFd, OwnedFd), Errno> {
    let (reader, writer) = pipe::pipe_with(PipeFlags::NONBLOCK)?;
    pipe::fcntl_setpipe_size(&writer, capacity)?;
    Ok((reader, writer))
}

/// A pipe's capacity, a copy of what it holds, and the length of that. The pipe keeps its content.
fn peek(number: RawFd) -> Result<(usize, OwnedFd, usize), Errno> {
    let original = reopen(number, OFlags::RDONLY | OFlags::NONBLOCK)?;
    let capacity = pipe::fcntl_getpipe_size(&original)?;
    let (reader, writer) = new_pipe(capacity)?;
    match pipe::tee(&original, &writer, capacity, SpliceFlags::NONBLOCK) {
        Err(io::Errno::AGAIN) => Ok((capacity, reader, 0)),
        length => Ok((capacity, reader, length?)),
    }
}

/// A file without a name: beside the old one if that is possible, or else in /tmp or in memory.
fn unnamed_file(old_path: &[u8]) -> Result<OwnedFd, Errno> {
    let create = |directory: &CStr| {
        fs::open(directory, OFlags::TMPFILE | OFlags::RDWR, Mode::RUSR | Mode::WUSR)
    };
    let in_memory =
        |name| fs::memfd_create(Text::<250>::from_bytes(name).as_c_str(), MemfdFlags::empty());
    if let Some(name) = old_path.strip_prefix(MEMFD) {
        return Ok(in_memory(name.strip_suffix(DELETED).unwrap_or(name))?);
    }
    let parent = old_path.iter().rposition(|&byte| byte == b'/').unwrap_or(0);
    let beside = create(PathText::from_bytes(&old_path[..parent]).as_c_str());
    Ok(beside.or_else(|_| create(c"/tmp")).or_else(|_| in_memory(b"moved"))?)
}

pub fn write_all(file: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
    while !bytes.is_empty() {
        bytes = &bytes[io::write(file, bytes)?..];
    }
    Ok(())
}
