//! `inotify`, while it watches nothing. A watch would miss what other nodes do to its file.

use std::os::fd::OwnedFd;

use rustix::event::PollFlags;
use rustix::fs::inotify;

use super::Carried;
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::{Attempt, each_line};
use crate::shared::text::{Failure, failure};

#[derive(Clone, Copy)]
pub struct Notify;

impl Carried for Notify {
    const NAME: &[u8] = b"anon_inode:inotify";

    fn check(descriptor: &Descriptor, _: &[Descriptor]) -> Result<(), Failure> {
        let number = descriptor.number;
        let mut is_used = descriptor.events().contains(PollFlags::IN);
        each_line(format_args!("/proc/self/fdinfo/{number}"), |line| {
            is_used |= line.starts_with(b"inotify ");
            Ok(())
        })?;
        match is_used {
            true => {
                Err(failure!("descriptor {number} is an inotify that watches its node's files"))
            }
            false => Ok(()),
        }
    }

    fn save(_: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        Ok(Self)
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        inotify::init(inotify::CreateFlags::empty()).or_cannot("make an inotify")
    }
}
