//! Frames for other nodes, held back until the files that were changed before them are home.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use causeway_delivery::Route;
use causeway_fence::{Fence, Horizon, Mark};
use causeway_wire::MemberId;
use causeway_wire::local::{Ticket, ToAgent};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use crate::connection;

/// How often a rank that has lost its fence looks for its agent, which is restarting.
const ASKING_PERIOD: Duration = Duration::from_millis(50);

/// How often a rank that holds frames looks at the fence. It is small beside a wide-area round trip.
pub const LOOK_PERIOD: Duration = Duration::from_micros(500);

/// Past this, delivery is pushed back. It is what a pair inside a domain may have unconfirmed.
const HELD_BYTES_MAX: usize = 4 << 20;

/// A rank has one while its node takes the job's files from home. Dropping it loses the frames, as any
/// path may, and they are sent again.
pub struct Fenced {
    fence: Fence,
    member: MemberId,
    acquired: Horizon,
    held: VecDeque<Held>,
    held_bytes: usize,
    /// The first waits for room and not for files. Further frames then wait in their pairs, which take turns.
    lacks_room: bool,
    /// The background thread has not been told that frames are held.
    unannounced: bool,
}

pub struct Held {
    mark: Mark,
    pub route: Route,
    pub frame: Vec<u8>,
}

/// Waits without limit, since the program must not run on before it has its fence.
fn ask_agent(ticket: &Ticket) -> io::Result<OwnedFd> {
    let ask = || {
        let stream =
            causeway_wire::socket::connect(ticket.socket.as_ref(), ticket.socket.as_ref()).ok()?;
        connection::write(&stream, &ToAgent::FenceWanted(ticket.job));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let into = &mut [IoSliceMut::new(&mut byte)];
        recvmsg(&stream, into, &mut control, RecvFlags::CMSG_CLOEXEC)
            .ok()
            .filter(|read| read.bytes > 0)?;
        Some(control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        }))
    };
    loop {
        match ask() {
            Some(fence) => {
                return fence
                    .ok_or_else(|| io::Error::other("its node no longer serves the job's files"));
            }
            None => std::thread::sleep(ASKING_PERIOD),
        }
    }
}

impl Fenced {
    fn new(fence: Fence, member: MemberId) -> Self {
        let (acquired, held) = (Horizon::default(), VecDeque::new());
        Self { fence, member, acquired, held, held_bytes: 0, lacks_room: false, unannounced: false }
    }

    /// The agent keeps the fence beside its socket. If that file was lost it leaves an empty one, and is asked.
    pub fn find(ticket: &Ticket) -> io::Result<Option<Self>> {
        let directory = Path::new(&ticket.socket).parent().unwrap_or(Path::new("/"));
        match Fence::open(&Fence::path(directory, ticket.job)) {
            Ok(fence) => Ok(Some(Self::new(fence, ticket.member))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Ok(Some(Self::new(Fence::map(ask_agent(ticket)?)?, ticket.member)))
            }
            Err(error) => Err(io::Error::other(format!("cannot open the node's fence: {error}"))),
        }
    }

    /// After a freeze. A rank that has stayed must find the fence that it `had`, or its writes would lose their order.
    /// If the state directory was emptied, its agent has that.
    pub fn find_again(ticket: &Ticket, had: Option<u64>) -> io::Result<Option<Self>> {
        let found = Self::find(ticket);
        let Some(had) = had else { return found };
        if let Some(found) = found.ok().flatten().filter(|found| found.inode() == had) {
            return Ok(Some(found));
        }
        match Fence::map(ask_agent(ticket)?)? {
            fence if fence.inode() == had => Ok(Some(Self::new(fence, ticket.member))),
            _ => Err(io::Error::other(
                "its node has another mount, so its writes can no longer be kept in order",
            )),
        }
    }

    pub fn inode(&self) -> u64 {
        self.fence.inode()
    }

    pub fn range(&self) -> Range<usize> {
        self.fence.range()
    }

    /// Frames have come from another node.
    #[inline]
    pub fn hear(&self) {
        self.fence.hear();
        self.fence.refresh_mappings();
    }

    /// The program is about to learn of the frames so far, its neighbours' too.
    #[inline]
    pub fn acquire(&mut self) {
        self.fence.acquire(self.member, &mut self.acquired);
    }

    /// The same, for a program that may learn of them with no call, as may its neighbours.
    pub fn share(&self) {
        self.fence.share(self.fence.horizon(None));
    }

    /// What a frame that is made now must wait for, if anything. One that overtakes may pass the held
    /// frames, but not the files.
    #[inline]
    pub fn obstacle(&self, route: Route) -> Option<Mark> {
        self.fence.refresh_mappings();
        let is_queued = self.is_holding() && !route.overtakes;
        Some(self.fence.raised()).filter(|&mark| is_queued || !self.fence.has_settled(mark))
    }

    /// As `Network::send`.
    #[cold]
    pub fn hold(
        &mut self,
        mark: Mark,
        route: Route,
        length: usize,
        write: impl FnOnce(&mut [u8]),
    ) -> bool {
        if self.held_bytes > HELD_BYTES_MAX || self.lacks_room && !route.overtakes {
            return false;
        }
        let mut frame = vec![0; length];
        write(&mut frame);
        self.fence.want(mark);
        self.unannounced |= self.held.is_empty();
        self.held_bytes += length;
        self.held.push_back(Held { mark, route, frame });
        true
    }

    #[inline]
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    #[inline]
    pub fn take_unannounced(&mut self) -> bool {
        std::mem::take(&mut self.unannounced)
    }

    /// Offers `send` the frames that may now leave, in order, until it pushes back.
    pub fn release(&mut self, mut send: impl FnMut(&Held) -> bool) {
        self.lacks_room = false;
        while let Some(first) = self.held.front().filter(|first| self.fence.has_settled(first.mark))
        {
            self.lacks_room = !send(first);
            if self.lacks_room {
                return;
            }
            self.held_bytes -= first.frame.len();
            self.held.pop_front();
        }
    }
}
