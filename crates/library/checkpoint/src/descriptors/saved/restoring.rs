//! Opens the saved descriptors again, in a new copy of the process.

use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};

use rustix::fs::{self, FileType, OFlags, SeekFrom};
use rustix::io;

use super::{Descriptors, Found, Position, Recipe, Saved, Stored, lasting_inode, replaced};
use crate::birth::{self};
use crate::descriptors::borrow;
use crate::descriptors::locks::is_served;
use crate::descriptors::probing::lists_more;
use crate::descriptors::reopening::{Metadata, has_content, open_as_owner, reopen};
use crate::descriptors::room::Room;
use crate::parking::with_copied;
use crate::segments::Opened;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::image::{Handoff, OPENINGS_MAX, STREAM_DESCRIPTOR};
use crate::shared::sys::{self, Attempt, Errno, syscall};
use crate::shared::text::{Failure, Lossy};
use crate::temporary::{expect_closing, is_temporary};

impl Descriptors {
    /// Moves a descriptor to a number that the program does not use.
    pub fn set_aside(&self, number: RawFd) -> Result<OwnedFd, Failure> {
        // The numbers below are the standard streams' and the image's, which are set aside in their turn.
        let (mut used, mut lowest) =
            (self.saved.iter().map(|saved| saved.number).peekable(), STREAM_DESCRIPTOR + 1);
        let copy = loop {
            while let Some(next) = used.next_if(|&next| next <= lowest) {
                lowest += RawFd::from(next == lowest);
            }
            let copy =
                io::fcntl_dupfd_cloexec(borrow(number), lowest).or_cannot("copy a descriptor")?;
            lowest = copy.as_raw_fd();
            if self.saved.binary_search_by_key(&lowest, |saved| saved.number).is_err() {
                break copy;
            }
        };
        drop(sys::File(number));
        Ok(copy)
    }

    /// `opened` is what the restorer made of [`Descriptors::openings`].
    pub fn restore(
        &self,
        handoff: &Handoff,
        segments: &Opened,
        is_rollback: bool,
    ) -> Result<(), Failure> {
        if is_rollback {
            self.locks.forget_old_copy();
        }
        let mut opened = handoff.opened;
        birth::note_launcher();
        let _room = Room::widen()?;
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
                let file = match (file, self.name(&batch[at])) {
                    (Err(Errno(libc::EACCES)), Some(name)) => {
                        open_as_owner(name, batch[at].opening_flags())
                    }
                    (file, _) => file,
                };
                let file = file.or_cannot(format_args!("open {} on the target", Lossy(path)));
                Some(file.and_then(|file| self.set_aside(file.into_raw_fd())))
            });
            for (saved, named) in batch.iter().zip(named) {
                saved.install(match named {
                    Some(found) => self.choose(saved, found, is_rollback)?,
                    None => self.rebuild(saved, &streams, segments)?,
                })?;
                // The restore may have opened and closed files of its own under this number.
                if self.name(saved).is_some_and(|name| is_temporary(name.to_bytes())) {
                    expect_closing(saved.number);
                }
            }
        }
        self.saved.iter().try_for_each(|saved| match saved.recipe {
            Recipe::Object(object) => object.connect(saved.number, &self.bytes),
            _ => Ok(()),
        })
    }

    /// The name may have gone to another file since the stop. Devices differ between nodes, and the
    /// file service keeps only the low half of an inode's number. A rollback has put every name back, but
    /// makes a removed directory anew, and gives some files' names to copies.
    fn choose(
        &self,
        saved: &Saved,
        found: Result<OwnedFd, Failure>,
        is_rollback: bool,
    ) -> Result<OwnedFd, Failure> {
        let Recipe::Named { path, is_unique, spare, .. } = saved.recipe else { return found };
        let (may_be_copy, is_copy) =
            with_copied(|it| (it.may_have(saved.lasting_inode), it.lists(saved.lasting_inode)));
        let will_do = |file: &OwnedFd| {
            let Some(((_, inode), kind)) = birth::identify(file.as_fd()) else { return false };
            lasting_inode(file.as_raw_fd(), inode) as u32 == saved.lasting_inode as u32
                || is_rollback && saved.is_directory && kind == FileType::Directory
                || is_copy
                || match spare {
                    // Another rank may have written on after the spare was read.
                    Some((metadata, _)) if may_be_copy && metadata.is_newer_than_process() => true,
                    Some((_, content)) => {
                        (may_be_copy || !is_unique)
                            && has_content(file.as_fd(), self.stored(content))
                    }
                    None if is_unique => may_be_copy,
                    // The agents have compared them.
                    None => !is_served(file.as_raw_fd()),
                }
        };
        // A file that could be written may be an output that the user has moved, and no spare would take
        // its writes there. It passes for an input only if it was replaced, as by an editor.
        let flags = saved.opening_flags();
        let is_input = !flags.intersects(OFlags::WRONLY | OFlags::RDWR)
            || found.is_ok() && !flags.contains(OFlags::APPEND);
        match (found, spare.filter(|_| is_input)) {
            (Ok(file), _) if will_do(&file) => Ok(file),
            // The process would have gone on with a file that has lost its name. A write to this one fails.
            (_, Some((metadata, content))) => {
                self.unnamed(path, metadata, content, flags - OFlags::WRONLY - OFlags::RDWR)
            }
            (found, None) => found.and(Err(replaced(self.path(path).to_bytes()))),
        }
    }

    fn unnamed(
        &self,
        path: Stored,
        metadata: Metadata,
        content: Stored,
        flags: OFlags,
    ) -> Result<OwnedFd, Failure> {
        let path = self.path(path).to_bytes();
        let file = metadata.rebuild(path, self.stored(content), flags);
        file.or_cannot(format_args!("write {} on the target", Lossy(path)))
    }

    /// Opens those of a batch that go by their paths, and for whose place there are `flags`.
    pub(super) fn open_named(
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

    fn rebuild(
        &self,
        saved: &Saved,
        streams: &[OwnedFd; 3],
        segments: &Opened,
    ) -> Result<OwnedFd, Failure> {
        let flags = saved.opening_flags();
        let like = |file: OwnedFd| reopen(file.as_raw_fd(), flags);
        match saved.recipe {
            Recipe::Standard(stream) => io::dup(&streams[stream])
                .and_then(|copy| fs::fcntl_setfl(&copy, flags).map(|()| copy))
                .or_cannot("copy a stream"),
            Recipe::Duplicate(twin) => io::dup(borrow(twin)).or_cannot("copy a descriptor"),
            Recipe::Sibling(sibling) => reopen(sibling, flags).or_cannot("open a file again"),
            Recipe::Named { .. } => unreachable!("named files are opened together"),
            Recipe::Deleted { path, metadata, content } => {
                self.unnamed(path, metadata, content, flags)
            }
            Recipe::Segment => reopen(segments.file(saved.inode).as_raw_fd(), flags)
                .or_cannot("open its shared memory"),
            Recipe::Pipe(pipe) => like(pipe.make(&self.bytes)?).or_cannot("open a pipe"),
            Recipe::Object(object) => {
                let made = object.make(&self.bytes)?;
                fs::fcntl_setfl(&made, flags).map(|()| made).or_cannot("set a descriptor's flags")
            }
        }
    }
}

impl Saved {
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
        self.settings.apply(number)
    }
}
