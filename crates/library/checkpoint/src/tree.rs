//! A rank's *relatives*: the other processes below its keeper, such as a wrapper that waits, a `tee` or a helper.
//!
//! Each has this library loaded, and copies its own memory as the rank does. The rank leads them. It borrows their
//! descriptors, which are then saved and restored among its own, so that pipes and shared offsets need nothing more.
//! Their images follow its own in one stream. journal/process-trees.md has the design.

mod channel;
mod injection;
mod listing;
mod relative;

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use self::channel::{Channel, Order};
pub(crate) use self::injection::admit_tracers;
pub use self::injection::note_loaded;
pub use self::listing::PMI_DESCRIPTOR;
pub(crate) use self::listing::{Relative, check_parent_thread, relatives, root};
use self::listing::{State, walk};
use crate::descriptors::{Descriptor, are_duplicates};
use crate::freeze::Purpose;
use crate::list::List;
use crate::shared::image::{self, Handoff, Header, PROCESSES_MAX};
use crate::shared::sys;
use crate::shared::text::{Failure, failure};
use crate::usage::Spent;
use crate::{birth, clock, descriptors};

/// A relative may be in the middle of an `exec`, whose files come over the wide area.
const START_PATIENCE: Duration = Duration::from_secs(2);
const START_POLL: Duration = Duration::from_millis(1);

/// The descriptors of the channels while a tree is stopped, by the place of each process.
static CHANNELS: [AtomicI32; PROCESSES_MAX] = [const { AtomicI32::new(-1) }; _];

pub fn is_channel(number: RawFd) -> bool {
    CHANNELS.iter().any(|channel| channel.load(Relaxed) == number)
}

struct Process {
    record: image::Process,
    /// The rank has none, and nor has a child that has ended.
    channel: Option<Channel>,
    /// The rank's copies of its descriptors, in the order of its own numbers.
    borrowed: List<RawFd>,
    /// By itself and by the children that it has waited for.
    spent: Spent,
}

/// The rank and its relatives, each after its parent. The relatives stand still until this is dropped.
pub struct Tree(List<Process>);

impl Tree {
    /// The rank's own threads must be parked. A process is stopped before its children are listed, so none is missed.
    pub fn stop(purpose: Purpose) -> Result<Tree, Failure> {
        let (mut tree, deadline) = (Tree(List::new()), clock::now() + START_PATIENCE);
        walk(|pid| {
            let channel = match pid == std::process::id() {
                true => None,
                false => stop(Relative(pid), deadline, Relative::check)?,
            };
            if purpose == Purpose::Snapshot {
                channel.iter().try_for_each(|it| it.order(Order::Snapshot))?;
            }
            let (record, place) =
                (listing::describe(pid, |parent| tree.exit_status(parent, pid))?, tree.0.len());
            channel.iter().for_each(|it| CHANNELS[place].store(it.number(), Relaxed));
            let spent = channel
                .as_ref()
                .map_or_else(|| Spent::of_self_or_zombie(pid), |_| Spent::default());
            tree.0.push(Process { record, channel, borrowed: List::new(), spent })?;
            tree.0[place].borrow_descriptors()
        })?;
        Ok(tree)
    }

    fn exit_status(&self, parent: u32, child: u32) -> Result<i32, Failure> {
        let Some((_, channel)) = self.relatives().find(|(it, _)| it.record.pid == parent) else {
            return listing::exit_status(child);
        };
        channel.order(Order::Examine)?;
        channel.send(&u64::from(child))?;
        channel.outcome().and_then(|()| channel.receive::<u64>()).map(|status| status as i32)
    }

    fn relatives(&self) -> impl Iterator<Item = (&Process, &Channel)> {
        self.0.iter().filter_map(|process| Some((process, process.channel.as_ref()?)))
    }

    /// Whether this descriptor of the rank's is a copy of a relative's.
    pub fn has_borrowed(&self, number: RawFd) -> bool {
        self.0.iter().any(|process| process.borrowed.contains(&number))
    }

    pub fn each_relative(&self) -> impl Iterator<Item = Relative> {
        self.relatives().map(|(process, _)| process.relative())
    }

    /// Has each relative note its pending signals and timers, and every process what the others have spent so far.
    pub fn seal(&self) -> Result<(), Failure> {
        crate::usage::note_tree(self.due_to(std::process::id()));
        self.relatives().try_for_each(|(process, channel)| {
            channel.order(Order::Seal)?;
            channel.send(&(self.0.len() as u64))?;
            for (pid, spent) in self.due_to(process.record.pid) {
                channel.send(&u64::from(pid)).and(channel.send(&spent))?;
            }
            channel.outcome().map_err(|cause| process.relative().blame(cause))
        })
    }

    /// Each process, with what `parent` will count once it has waited for that one.
    fn due_to(&self, parent: u32) -> impl Iterator<Item = (u32, Spent)> {
        self.0.iter().map(move |it| match it.record.parent == parent {
            true => (it.record.pid, self.spent_below(it)),
            false => (it.record.pid, Spent::default()),
        })
    }

    fn spent_below(&self, top: &Process) -> Spent {
        let children = self.0.iter().filter(|it| it.record.parent == top.record.pid);
        children.fold(top.spent, |sum, child| sum.plus(self.spent_below(child)))
    }

    pub fn add_to(&self, header: &mut Header) {
        header.processes.iter_mut().zip(self.0.iter()).for_each(|(place, it)| *place = it.record);
    }

    /// Appends the relatives' images to the rank's.
    pub fn write(&self, stream: BorrowedFd) -> Result<(), Failure> {
        self.relatives().try_for_each(|(process, channel)| {
            channel.order(Order::Write)?;
            channel.send_descriptor(stream)?;
            channel.outcome().map_err(|cause| process.relative().blame(cause))
        })
    }

    /// In a new copy, before any descriptor is restored. `set_aside` finds a number that the image does not use.
    pub fn reconnect(
        &self,
        handoff: &Handoff,
        set_aside: impl Fn(RawFd) -> Result<OwnedFd, Failure>,
    ) -> Result<(), Failure> {
        for (place, process) in self.0.iter().enumerate() {
            if let Some(channel) = &process.channel {
                channel.renew(set_aside(handoff.channels[place])?);
                CHANNELS[place].store(channel.number(), Relaxed);
            }
        }
        Ok(())
    }

    /// In a new copy that has its files. Returns once each relative is whole.
    pub fn restore(&self) -> Result<(), Failure> {
        self.relatives().try_for_each(|(process, channel)| {
            // SAFETY: the descriptor stays open until the tree is dropped.
            let give = |&number| channel.send_descriptor(unsafe { BorrowedFd::borrow_raw(number) });
            // One that has given up has said why.
            let _ = process.borrowed.iter().try_for_each(give).and(channel.order(Order::Finish));
            channel.outcome().map_err(|cause| process.relative().blame(cause))
        })
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        // A reader must find the end of a pipe as soon as the last writer closes it.
        self.0.iter().flat_map(|it| it.borrowed.iter()).for_each(|&it| drop(sys::File(it)));
        self.0.iter_mut().for_each(|process| process.channel = None);
        CHANNELS.iter().for_each(|channel| channel.store(-1, Relaxed));
    }
}

impl Process {
    fn relative(&self) -> Relative {
        Relative(self.record.pid)
    }

    fn borrow_descriptors(&mut self) -> Result<(), Failure> {
        let Some(channel) = &self.channel else { return Ok(()) };
        let own = descriptors::list(&[])?;
        channel.order(Order::Lend)?;
        channel.outcome().map_err(|cause| self.relative().blame(cause))?;
        let filters: u64 = channel.receive()?;
        self.spent = channel.receive()?;
        for _ in 0..channel.receive::<u64>()? {
            let [device, inode] = channel.receive()?;
            // To close the borrowed descriptor would end the rank's record locks on that file.
            let mut same = own.iter().filter(|descriptor| descriptor.inode == (device, inode));
            same.try_for_each(Descriptor::check_locks)?;
            channel.order(Order::Lend)?;
            let file = channel.receive_descriptor()?;
            self.borrowed.push(file.as_raw_fd())?;
            std::mem::forget(file);
        }
        if filters > birth::filters::count_others() {
            return Err(self.relative().blame(birth::filters::refuse_relative()));
        }
        // An epoll knows its descriptors by their numbers, which only the rank's own keep.
        for it in descriptors::list(&[])?.iter().filter(|it| self.borrowed.contains(&it.number)) {
            let is_epoll = it.path().is_some_and(|path| path.bytes() == b"anon_inode:[eventpoll]");
            let is_ranks = |own: &Descriptor| own.inode == it.inode && are_duplicates(own, it);
            if is_epoll && !own.iter().any(is_ranks) {
                return Err(self.relative().blame(failure!("it has an epoll of its own")));
            }
        }
        Ok(())
    }
}

/// Stops a relative once it passes the `check`. There is no channel to one that has ended.
fn stop(
    relative: Relative,
    deadline: Duration,
    check: fn(Relative) -> Result<(), Failure>,
) -> Result<Option<Channel>, Failure> {
    loop {
        match check(relative).and_then(|()| injection::stop(relative)) {
            Ok(channel) => return Ok(Some(channel)),
            Err(_) if relative.state() != State::Alive => return Ok(None),
            Err(cause) if clock::now() >= deadline => return Err(relative.blame(cause)),
            Err(_) => std::thread::sleep(START_POLL),
        }
    }
}

/// Calls `watch` with each relative's pid, parents first, and with a function that gives that process a seccomp program
/// and returns its listener. The rank runs on meanwhile.
pub fn watch_relatives(mut watch: impl FnMut(u32, &dyn Fn(&[u8]) -> std::io::Result<OwnedFd>)) {
    let (mask, deadline) = (sys::set_signal_mask(!0), clock::now() + START_PATIENCE);
    let install = |relative, program: &[u8]| {
        let channel = stop(relative, deadline, Relative::check_namespaces)?;
        let channel = channel.ok_or_else(|| failure!("it has ended"))?;
        channel.order(Order::Watch)?;
        channel.send_bytes(program)?;
        channel.outcome().and_then(|()| channel.receive_descriptor())
    };
    // The watcher finds out for itself who is left.
    let _ = walk(|pid| {
        if pid != std::process::id() {
            let explain = |cause: Failure| std::io::Error::other(cause.to_string());
            watch(pid, &|program| install(Relative(pid), program).map_err(explain));
        }
        Ok(())
    });
    sys::set_signal_mask(mask);
}
