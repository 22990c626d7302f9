//! The memory that a window exposes.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use memmap2::{MmapMut, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::{Communicator, Result, collective, runtime};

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

    /// One stretch that all ranks map, in the order of their ranks. While it exists they cannot move.
    pub fn share(communicator: &Arc<Communicator>, own: Segment) -> Result<Memory> {
        if communicator.size() == 1 {
            return Memory::allocate(Flavour::Shared, own);
        }
        // The file comes first: it pins rank 0 to the node that it is about to name.
        let file = (communicator.rank == 0)
            .then(|| memfd_create("causeway-window", MemfdFlags::CLOEXEC).map(File::from));
        let descriptor = file.iter().flatten().next().map_or(0, AsRawFd::as_raw_fd);
        let node = {
            let mut library = runtime::lock()?;
            library.endpoint().map().and_then(|map| Some(map.seat(communicator.member())?.node.0.0))
        };
        let words = [
            own.size as u64,
            own.unit as u64,
            node.unwrap_or(0),
            std::process::id().into(),
            descriptor as u64,
        ];
        let all = collective::allgather(communicator, words.map(u64::to_ne_bytes).as_flattened())?;
        let all: Vec<[u64; 5]> = all
            .as_chunks()
            .0
            .as_chunks()
            .0
            .iter()
            .map(|rank| rank.map(u64::from_ne_bytes))
            .collect();
        let [_, _, node, process, descriptor] = all[0];
        ensure!(
            all.iter().all(|rank| rank[2] == node),
            RmaShared,
            "the ranks are on several nodes; take the communicator from MPI_Comm_split_type"
        );

        let total = all.iter().fold(0u64, |total, rank| total.saturating_add(rank[0]));
        let map = || -> io::Result<MmapRaw> {
            let file = OpenOptions::new()
                .read(true)
                .write(true)
                .open(format!("/proc/{process}/fd/{descriptor}"))?;
            file.set_len(total.max(1))?;
            MmapRaw::map_raw(&file)
        };
        let mapping =
            map().map_err(|cause| error!(RmaShared, "cannot map {total} shared bytes: {cause}"));
        let mapping = collective::agree(communicator, mapping)?;
        let mut address = mapping.as_ptr() as usize;
        let place = |&[size, unit, ..]: &[u64; 5]| {
            address += size as usize;
            Segment { address: address - size as usize, size: size as usize, unit: unit as usize }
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
