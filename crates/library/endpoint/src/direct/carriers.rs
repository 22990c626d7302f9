//! What carries a rank's datagrams: its UDP socket, and an RDMA device if its node has one.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, LazyLock};

use causeway_shared_memory::Bell;
use causeway_verbs::{DEVICE_VARIABLE, Device};
use causeway_wire::direct::FABRIC_VARIABLE;
use rustix::event::epoll;

use super::datagram::{self, Socket, Stretch};
use crate::closed_streams::ClosedStreams;

/// Becomes readable when a datagram comes. A thread that sleeps on it keeps it open.
pub type Ear = Arc<dyn AsFd + Send + Sync>;

/// What a user who has asked for verbs has said.
pub struct Wish {
    is_required: bool,
    device: Option<String>,
}

/// The environment is read once, before the program can change it.
pub fn wish() -> Option<&'static Wish> {
    static WISH: LazyLock<Option<Wish>> = LazyLock::new(|| {
        let is_required = std::env::var_os(FABRIC_VARIABLE)? == "verbs";
        Some(Wish { is_required, device: std::env::var(DEVICE_VARIABLE).ok() })
    });
    WISH.as_ref()
}

/// Without a device the socket carries all, and `doctor` gives the cause.
pub fn open_device(node: IpAddr) -> io::Result<Device> {
    Device::open(wish().and_then(|wish| wish.device.as_deref()), node)
}

pub fn may_have_device() -> bool {
    wish().is_some() && causeway_verbs::is_present()
}

/// Fails under `--fabric verbs`, unless this node has a device that opens.
pub fn require_fabric() -> io::Result<()> {
    if !wish().is_some_and(|wish| wish.is_required) {
        return Ok(());
    }
    let _streams = ClosedStreams::hold();
    open_device(Ipv4Addr::UNSPECIFIED.into()).map(drop).map_err(|error| {
        let node = crate::node_name();
        io::Error::other(format!(
            "{node} cannot use verbs: {error}; with --fabric auto, such a node takes UDP"
        ))
    })
}

/// Where a rank takes datagrams.
#[derive(Clone, Copy)]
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
    /// Wakes the thread that has opened the device.
    opener: Option<Arc<Bell>>,
}

impl Carriers {
    pub fn open(address: IpAddr, device: Option<(Device, Arc<Bell>)>) -> io::Result<Self> {
        let (device, opener) = device.unzip();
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
        Ok(Self { ear, socket, device, opener })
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
                let had_deferred = device.has_deferred();
                pieces.chunks(way.piece_bytes()).for_each(|piece| device.send(path, piece));
                if device.has_deferred() && !had_deferred {
                    self.opener.iter().for_each(|bell| bell.ring());
                }
            }
        }
    }

    /// The thread that has opened the device calls this each time that it wakes.
    pub fn send_deferred(&mut self) {
        self.device.iter_mut().for_each(Device::send_deferred);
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
