//! What carries a rank's datagrams: its UDP socket, and an RDMA device if its node has one.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, LazyLock};

use causeway_verbs::{DEVICE_VARIABLE, Device};
use rustix::event::epoll;
use serde::{Deserialize, Serialize};

use super::datagram::{self, Socket, Stretch};
use crate::closed_streams::ClosedStreams;

/// Becomes readable when a datagram comes. A thread that sleeps on it keeps it open.
pub type Ear = Arc<dyn AsFd + Send + Sync>;

/// The user's choice. It is read once, before the program can change its environment.
pub fn wanted_device() -> Option<&'static str> {
    static WANTED: LazyLock<Option<String>> = LazyLock::new(|| std::env::var(DEVICE_VARIABLE).ok());
    WANTED.as_deref()
}

/// Without a device the socket carries all, and `doctor` gives the cause.
pub fn open_device(node: IpAddr) -> Option<Device> {
    Device::open(wanted_device(), node).ok()
}

pub fn may_have_device() -> bool {
    wanted_device() != Some("off") && causeway_verbs::is_present()
}

/// Where a rank takes datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    pub socket: SocketAddr,
    /// The socket has room for chunks.
    pub is_roomy: bool,
    pub device: Option<causeway_verbs::Address>,
}

#[derive(Clone, Copy)]
pub enum Way {
    Udp(SocketAddr),
    Verbs(causeway_verbs::Path),
}

impl Way {
    pub fn piece_bytes(self) -> usize {
        match self {
            Self::Udp(_) => datagram::PIECE_BYTES,
            Self::Verbs(path) => datagram::piece_within(path.datagram_bytes_max),
        }
    }
}

pub struct Carriers {
    pub ear: Ear,
    socket: Socket,
    device: Option<Device>,
}

impl Carriers {
    pub fn open(address: IpAddr, device: Option<Device>) -> io::Result<Self> {
        let socket = Socket::bind(address)?;
        let mut ear: Ear = socket.udp.clone();
        if let Some(device) = &device {
            let _streams = ClosedStreams::hold();
            let both = epoll::create(epoll::CreateFlags::CLOEXEC)?;
            for source in [socket.udp.as_fd(), device.as_fd()] {
                epoll::add(&both, source, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
            }
            ear = Arc::new(both);
        }
        Ok(Self { ear, socket, device })
    }

    pub fn addresses(&self) -> io::Result<Addresses> {
        let (socket, is_roomy) = (self.socket.udp.local_addr()?, self.socket.is_roomy());
        Ok(Addresses { socket, is_roomy, device: self.device.as_ref().map(Device::address) })
    }

    pub fn add_footprint(&self, descriptors: &mut Vec<RawFd>, ranges: &mut Vec<Range<usize>>) {
        descriptors.push(self.socket.udp.as_raw_fd());
        if let Some((own, mappings)) = self.device.as_ref().map(Device::footprint) {
            descriptors.extend(own.into_iter().chain([self.ear.as_fd().as_raw_fd()]));
            ranges.extend_from_slice(mappings);
        }
    }

    /// By verbs, if both ends have them.
    pub fn way_to(&mut self, to: Addresses) -> Way {
        let path = self.device.as_mut().zip(to.device).and_then(|(own, far)| own.path_to(far).ok());
        let path = path.filter(|path| path.datagram_bytes_max >= datagram::DATAGRAM_BYTES_MIN);
        path.map_or(Way::Udp(to.socket), Way::Verbs)
    }

    pub fn send(&mut self, way: Way, pieces: &[u8]) {
        match way {
            Way::Udp(address) => self.socket.send(address, pieces),
            Way::Verbs(path) => {
                let device = self.device.as_mut().expect("it has made the path");
                pieces.chunks(way.piece_bytes()).for_each(|piece| device.send(path, piece));
            }
        }
    }

    /// Passes on what has come, and whether it came by verbs. Only the socket costs a system call.
    #[inline]
    pub fn receive(&mut self, reads_socket: bool, mut take: impl FnMut(Stretch<'_>, bool)) {
        const READS_MAX: usize = 2048;
        if let Some(device) = &mut self.device {
            device.receive(|piece| Stretch::all(piece.len(), piece).for_each(|it| take(it, true)));
        }
        for _ in (0..READS_MAX).take_while(|_| reads_socket) {
            let (stretches, more) = self.socket.receive();
            stretches.for_each(|stretch| take(stretch, false));
            if !more {
                break;
            }
        }
    }

    /// Returns `false` if a datagram has come for which the ear will not be readable.
    pub fn rest(&mut self) -> bool {
        self.device.as_mut().is_none_or(Device::rest)
    }
}
