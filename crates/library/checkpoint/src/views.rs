//! Mappings of files that travel in the image. They must show the file that the new copy makes, and so
//! are mapped once that is there.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

use rustix::fs::{Mode, OFlags};
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::birth::Inode;
use crate::descriptors::{Descriptors, reopen};
use crate::list::List;
use crate::mappings::{self, Kind, Region};
use crate::segments::Segments;
use crate::shared::image::{EXECUTE, Mapping, Span};
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::{Failure, PathText};
use crate::system_v;
use crate::temporary::TemporaryFiles;

struct View {
    span: Span,
    protection: usize,
    offset: usize,
    advice: u64,
    is_shared: bool,
    file: Source,
}

#[allow(clippy::large_enum_variant)]
enum Source {
    Temporary(PathText),
    Deleted(RawFd),
    Segment(Inode),
    SystemV(i32),
}

pub struct Views(List<View>);

impl Views {
    pub const NONE: Views = Views(List::new());

    pub fn save(
        descriptors: &Descriptors,
        temporary: &TemporaryFiles,
        segments: &Segments,
    ) -> Result<Views, Failure> {
        let mut code = List::new();
        mappings::each(|region| match region.protection & EXECUTE {
            0 => Ok(()),
            _ => code.push(region.inode),
        })?;
        let source = |region: &Region| match region.is_shared {
            // Their own pages are in the image, and a library stays one file.
            false
                if region.is_written
                    || !region.name.starts_with(b"/")
                    || code.contains(&region.inode) =>
            {
                None
            }
            true if system_v::is_attachment(region.name) => {
                Some(Source::SystemV(region.inode.1 as i32))
            }
            true if matches!(region.classify(), Ok(Kind::Segment)) => {
                Some(Source::Segment(region.inode))
            }
            _ if segments.has_file(region.inode) => Some(Source::Segment(region.inode)),
            _ if temporary.carries(region.name) => {
                Some(Source::Temporary(PathText::from_bytes(region.name)))
            }
            _ => descriptors.deleted(region.inode.1, region.name).map(Source::Deleted),
        };
        let mut views = List::new();
        let is_view = |region: &Region| source(region).is_some();
        mappings::each_chosen_with_advice(is_view, |region| {
            let Region { span, protection, offset, advice, is_shared, .. } = *region;
            source(region).map_or(Ok(()), |file| {
                views.push(View { span, protection, offset, advice, is_shared, file })
            })
        })?;
        Ok(Views(views))
    }

    /// The image keeps only the place of such a mapping.
    pub fn contains(&self, region: &Region) -> bool {
        self.0.iter().any(|view| view.span == region.span)
    }

    /// Maps a segment's new file wherever the old one was.
    pub fn show_segment(&self, segment: Inode, file: BorrowedFd) -> Result<(), Failure> {
        let is_its = |view: &&View| matches!(view.file, Source::Segment(it) if it == segment);
        let show = |view: &View| match view.access() {
            OFlags::RDWR => view.map(file),
            access => view.map(reopen(file.as_raw_fd(), access)?),
        };
        self.0.iter().filter(is_its).try_for_each(show).or_cannot("map its shared memory")
    }

    /// Maps all but the segments.
    pub fn restore(&self) -> Result<(), Failure> {
        self.0.iter().try_for_each(View::restore).or_cannot("map a temporary file on the target")
    }
}

impl View {
    fn access(&self) -> OFlags {
        if self.advice & Mapping::MAY_WRITE_FILE != 0 { OFlags::RDWR } else { OFlags::RDONLY }
    }

    fn restore(&self) -> Result<(), Errno> {
        let access = self.access();
        // SAFETY: the descriptor is in place, and no other thread runs.
        let own = |number| unsafe { BorrowedFd::borrow_raw(number) };
        let allows = |flags: OFlags| [access, OFlags::RDWR].contains(&(flags & OFlags::RWMODE));
        match self.file {
            // Another opening would look like another process's at the next stop.
            Source::Deleted(number) if rustix::fs::fcntl_getfl(own(number)).is_ok_and(allows) => {
                self.map(own(number))
            }
            Source::Deleted(number) => self.map(reopen(number, access)?),
            Source::Segment(_) => Ok(()),
            Source::SystemV(id) => self.attach(id),
            Source::Temporary(ref path) => {
                self.map(rustix::fs::open(path.as_c_str(), access, Mode::empty())?)
            }
        }
    }

    /// The program may have unmapped or protected a part of its attachment.
    fn attach(&self, id: i32) -> Result<(), Errno> {
        let flags = if self.access() == OFlags::RDWR { 0 } else { libc::SHM_RDONLY };
        let (whole, length) = (system_v::saved::attach(id, flags)?, self.span.length());
        let how = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: the restorer has kept this place free, no other thread runs, and the rest is this function's own.
        unsafe {
            syscall!(libc::SYS_mremap, whole.start + self.offset, 0, length, how, self.span.start)?;
            syscall!(libc::SYS_munmap, whole.start, whole.length())?;
            syscall!(libc::SYS_mprotect, self.span.start, length, self.protection)?;
        }
        Mapping::advise(self.span, self.advice);
        Ok(())
    }

    fn map(&self, file: impl AsFd) -> Result<(), Errno> {
        let (start, length) = (self.span.start as *mut _, self.span.length());
        let (protection, flags) = (
            ProtFlags::from_bits_retain(self.protection as u32),
            MapFlags::FIXED
                | if self.is_shared {
                    MapFlags::SHARED
                } else {
                    MapFlags::PRIVATE | MapFlags::NORESERVE
                },
        );
        // SAFETY: the restorer has kept this place free, and no other thread runs.
        unsafe { mm::mmap(start, length, protection, flags, file, self.offset as u64) }?;
        Mapping::advise(self.span, self.advice);
        Ok(())
    }
}
