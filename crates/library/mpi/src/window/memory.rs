//! The memory that a window exposes.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;

use causeway_endpoint::with_passing_sockets;
use memmap2::{MmapMut, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

use super::reunion;
use crate::{Communicator, Result, collective};

/// How a window was made, with MPICH's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flavour {
    Created = 1,
    Allocated = 2,
    Dynamic = 3,
    Shared = 4,
}

/// One rank's memory in a window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Segment {
    pub address: usize,
    pub size: usize,
    /// The bytes in one unit of displacement.
    pub unit: usize,
}

pub struct Memory {
    pub flavour: Flavour,
    pub own: Segment,
    /// For a shared window of several ranks, each one's segment at its address in this process.
    pub(super) neighbours: Vec<Segment>,
    _mapping: Option<MmapRaw>,
}

impl Memory {
    /// Memory that the caller keeps.
    pub fn given(flavour: Flavour, own: Segment) -> Memory {
        Memory { flavour, own, neighbours: Vec::new(), _mapping: None }
    }

    /// Private memory, which moves with the rank.
    pub fn allocate(flavour: Flavour, mut own: Segment) -> Result<Memory> {
        let mapping =
            (own.size > 0).then(|| MmapMut::map_anon(own.size).map(MmapRaw::from)).transpose();
        let mapping = mapping
            .map_err(|cause| error!(NoMem, "cannot allocate {} bytes: {cause}", own.size))?;
        own.address = mapping.as_ref().map_or(0, |mapping| mapping.as_ptr() as usize);
        Ok(Memory { _mapping: mapping, ..Memory::given(flavour, own) })
    }

    /// One stretch that all ranks map, in the order of their ranks. While the communicator exists, they
    /// move only together. If all allow gaps, each segment starts on a page of its own.
    pub fn share(
        communicator: &Arc<Communicator>,
        own: Segment,
        allows_gaps: bool,
    ) -> Result<Memory> {
        if communicator.size() == 1 {
            return Memory::allocate(Flavour::Shared, own);
        }
        const PAGE_BYTES: u64 = 4096;
        let hosts = collective::allgather_words(
            communicator,
            [communicator.own_host().into(), allows_gaps.into()],
        )?;
        let alignment = if hosts.iter().all(|host| host[1] != 0) { PAGE_BYTES } else { 1 };
        ensure!(
            hosts.iter().all(|host| host[0] == hosts[0][0]),
            RmaShared,
            "the ranks are on several hosts; take the communicator from MPI_Comm_split_type"
        );
        let (mapping, all) = loop {
            let name = crate::dynamic::random();
            let shared = try_sharing(communicator, own, name, alignment);
            with_passing_sockets(|sockets| sockets.remove(&name).map(drop));
            if let Some(shared) = shared? {
                break shared;
            }
        };
        let mut address = mapping.as_ptr() as usize;
        let place = |&[size, unit, ..]: &[u64; 4]| {
            let start = address;
            address += size.next_multiple_of(alignment) as usize;
            Segment { address: start, size: size as usize, unit: unit as usize }
        };
        let neighbours: Vec<Segment> = all.iter().map(place).collect();
        Ok(Memory {
            flavour: Flavour::Shared,
            own: neighbours[communicator.rank],
            neighbours,
            _mapping: Some(mapping),
        })
    }
}

/// Gives the mapping, and each rank's size and unit. All get nothing if they were on several nodes, or if a move or a
/// snapshot has closed a socket meanwhile.
fn try_sharing(
    communicator: &Arc<Communicator>,
    own: Segment,
    name: u64,
    alignment: u64,
) -> Result<Option<(MmapRaw, Vec<[u64; 4]>)>> {
    let failure = |cause: io::Error| error!(RmaShared, "cannot share memory: {cause}");
    // The socket comes first, so that it is closed if this rank leaves the node that it is about to name.
    let bound = with_passing_sockets(|sockets| {
        UnixDatagram::bind_addr(&address_of(name)).map(|socket| _ = sockets.insert(name, socket))
    });
    collective::agree(communicator, bound.map_err(failure))?;
    let words = [own.size as u64, own.unit as u64, reunion::own_node(communicator)?, name];
    let all = collective::allgather_words(communicator, words)?;
    if all.iter().any(|rank| rank[2] != all[0][2]) {
        return reunion::await_one_node(communicator).map(|()| None);
    }
    // A program that has found its neighbours once goes on making windows with them.
    reunion::tie(communicator, communicator);

    let total = all
        .iter()
        .fold(0u64, |total, rank| total.saturating_add(rank[0].next_multiple_of(alignment)));
    let send = || with_passing_sockets(|_| hand_out(total.max(1), all.iter().map(|rank| rank[3])));
    let sent = match (communicator.rank == 0).then(send) {
        Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(0),
        sent => sent.unwrap_or(Ok(0)),
    };
    let inode = collective::agree(communicator, sent.map_err(failure))?;
    let inode = collective::maximum(communicator, inode)?;
    let mapping = with_passing_sockets(|sockets| {
        let socket = sockets.get(&name).filter(|_| inode != 0)?;
        Some(take(socket, inode).and_then(|file| MmapRaw::map_raw(&file)))
    });
    let mapping = collective::agree(communicator, mapping.transpose().map_err(failure))?;
    let is_lacking = collective::maximum(communicator, mapping.is_none().into())? > 0;
    Ok(mapping.filter(|_| !is_lacking).map(|mapping| (mapping, all)))
}

fn address_of(name: u64) -> SocketAddr {
    SocketAddr::from_abstract_name(format!("causeway-window-{name:x}")).expect("the name is short")
}

/// Sends each socket the same new memory, and gives its inode. Ranks cannot open each other's
/// descriptors instead, because one that has moved has process ids of its own.
fn hand_out(bytes: u64, names: impl Iterator<Item = u64>) -> io::Result<u64> {
    let file = File::from(memfd_create("causeway-window", MemfdFlags::CLOEXEC)?);
    file.set_len(bytes)?;
    for name in names {
        let socket = UnixDatagram::unbound()?;
        socket.connect_addr(&address_of(name))?;
        let (mut space, descriptors) =
            ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        rustix::net::sendmsg(&socket, &[], &mut control, SendFlags::DONTWAIT)?;
    }
    Ok(file.metadata()?.ino())
}

/// Any process on the node can write to the socket, so all but the memory with this inode is dropped.
fn take(socket: &UnixDatagram, inode: u64) -> io::Result<File> {
    let device =
        File::from(memfd_create("causeway-window", MemfdFlags::CLOEXEC)?).metadata()?.dev();
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [])], &mut control, flags)?;
        if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next()
            && let Some(file) = descriptors.next().map(File::from)
            && file.metadata().is_ok_and(|found| (found.dev(), found.ino()) == (device, inode))
        {
            return Ok(file);
        }
    }
}
