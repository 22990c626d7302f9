//! `epoll`. Each descriptor that it watches is added again, and so one that is ready shows an edge once more, as
//! Linux may at any time.

use std::os::fd::{OwnedFd, RawFd};

use rustix::event::epoll;

use super::Carried;
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::image::Record;
use crate::shared::sys::{Attempt, each_line, syscall};
use crate::shared::text::{Failure, failure, number, words};

#[derive(Clone, Copy)]
pub struct Poll {
    /// Where the store has its watches.
    watches: (usize, usize),
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Watch {
    descriptor: u64,
    events: u64,
    data: u64,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Watch {}

impl Carried for Poll {
    const NAME: &[u8] = b"anon_inode:[eventpoll]";

    fn check(&Descriptor { number, .. }: &Descriptor, _: &[Descriptor]) -> Result<(), Failure> {
        each_watch(number, |Watch { descriptor, events, .. }| {
            // Adding always turns this event on, and only the firing of a one-shot watch turns it off.
            if events & libc::EPOLLHUP as u64 == 0 {
                Err(failure!("descriptor {number} is an epoll whose watch has fired its one shot"))
            } else if !watches_what_has_the_number(number, descriptor) {
                Err(failure!("descriptor {number} is an epoll that watches a closed descriptor"))
            } else {
                Ok(())
            }
        })
    }

    fn save(it: &Descriptor, _: &[Descriptor], store: &mut List<u8>) -> Result<Self, Failure> {
        let start = store.len();
        each_watch(it.number, |watch| store.extend(watch.bytes()).map(drop))?;
        Ok(Poll { watches: (start, store.len()) })
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        epoll::create(epoll::CreateFlags::empty()).or_cannot("make an epoll")
    }

    fn connect(&self, number: RawFd, store: &[u8]) -> Result<(), Failure> {
        let (start, end) = self.watches;
        store[start..end].chunks_exact(size_of::<Watch>()).try_for_each(|bytes| {
            let Watch { descriptor, events, data } = Watch::from_bytes(bytes);
            let event = libc::epoll_event { events: events as u32, u64: data };
            // SAFETY: the call only reads the event.
            unsafe {
                syscall!(
                    libc::SYS_epoll_ctl,
                    number,
                    libc::EPOLL_CTL_ADD,
                    descriptor,
                    &raw const event
                )
            }
            .or_cannot(format_args!("watch descriptor {descriptor} on the target"))
            .map(drop)
        })
    }
}

fn each_watch(
    poll: RawFd,
    mut visit: impl FnMut(Watch) -> Result<(), Failure>,
) -> Result<(), Failure> {
    each_line(format_args!("/proc/self/fdinfo/{poll}"), |line| {
        let Some(rest) = line.strip_prefix(b"tfd:") else { return Ok(()) };
        let field = |at, radix| words(rest).nth(at).and_then(|word| number(word, radix));
        match (field(0, 10), field(2, 16), field(4, 16)) {
            (Some(descriptor), Some(events), Some(data)) => {
                visit(Watch { descriptor, events, data })
            }
            _ => Err(failure!("cannot examine descriptor {poll}")),
        }
    })
}

/// A watch outlives its descriptor's number for as long as a duplicate is open. Where `kcmp` is forbidden, each is taken to have.
fn watches_what_has_the_number(poll: RawFd, descriptor: u64) -> bool {
    const KCMP_EPOLL_TFD: usize = 7;
    let compare = |occurrence: u32| {
        let (pid, slot) = (std::process::id(), [poll as u32, descriptor as u32, occurrence]);
        // SAFETY: `slot` has the layout of a kcmp_epoll_slot.
        unsafe { syscall!(libc::SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, descriptor, slot.as_ptr()) }
    };
    compare(0) == Ok(0) && compare(1).is_err()
}
