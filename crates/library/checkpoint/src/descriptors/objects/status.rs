//! A file at the top of /proc, or of the process's own directory there. Its text is made as it is read from the start,
//! so one that stands at the start is opened again.

use std::os::fd::OwnedFd;

use rustix::fs::{self, FileType, Mode, OFlags};

use super::Carried;
use crate::descriptors::{Descriptor, borrow};
use crate::list::List;
use crate::procfs;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, Lossy, PathText, Text, failure};

#[derive(Clone, Copy)]
pub struct Status {
    path: Text<64>,
    access: OFlags,
}

impl Carried for Status {
    const NAME: &[u8] = b"/proc/";

    fn check(descriptor: &Descriptor, _: &[Descriptor]) -> Result<(), Failure> {
        Self::of(descriptor).map(drop)
    }

    fn save(it: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        Self::of(it)
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        fs::open(self.path.as_c_str(), self.access, Mode::empty())
            .or_cannot(format_args!("open {} on the target", self.path))
    }
}

impl Status {
    fn of(descriptor: &Descriptor) -> Result<Self, Failure> {
        let (number, path) = (descriptor.number, descriptor.path().unwrap_or(PathText::EMPTY));
        let pid = procfs::link(format_args!("/proc/self")).or_cannot("read /proc/self")?;
        let inner = path.bytes().strip_prefix(Self::NAME).unwrap_or(b"/");
        let own = inner.strip_prefix(pid.bytes()).and_then(|rest| rest.strip_prefix(b"/"));
        let (directory, name) = own.map_or(("", inner), |name| ("self/", name));
        let can_be_opened_again = descriptor.file_type == FileType::RegularFile
            && !name.contains(&b'/')
            && (own == Some(b"mem") || !descriptor.writes() && fs::tell(borrow(number)) == Ok(0));
        if !can_be_opened_again {
            return Err(failure!("descriptor {number} is {path}, which belongs to its node"));
        }
        let path = Text::format(format_args!("/proc/{directory}{}", Lossy(name)));
        Ok(Self { path, access: descriptor.flags & OFlags::RWMODE })
    }
}
