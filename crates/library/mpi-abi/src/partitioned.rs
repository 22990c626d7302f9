//! Partitioned communication.

use causeway_mpi::point::Peer;
use causeway_mpi::{Result, partitioned};

use crate::argument::{Address, Comm, In, Out, Type, items, length};

fn create(
    buffer: Address,
    partitions: i32,
    count: i64,
    datatype: Type,
    peer: Peer,
    sending: bool,
) -> Result<i32> {
    let total = (length(count)? as i64).saturating_mul(items(partitions)? as i64);
    partitioned::create(peer, buffer.buffer(total, datatype)?, partitions as usize, sending)
}

calls! {
    fn MPI_Psend_init(
        buffer: Address, partitions: i32, count: i64, datatype: Type, rank: Rank, tag: Tag,
        comm: Comm, _info: InfoHandle, request: Out<RequestHandle>,
    ) on comm {
        let to = Peer::destination(comm.get()?, rank, tag)?;
        request.checked()?.set(create(buffer, partitions, count, datatype, to, true)?)
    }

    fn MPI_Precv_init(
        buffer: Address, partitions: i32, count: i64, datatype: Type, rank: Rank, tag: Tag,
        comm: Comm, _info: InfoHandle, request: Out<RequestHandle>,
    ) on comm {
        let from = Peer::source(comm.get()?, rank, tag)?;
        request.checked()?.set(create(buffer, partitions, count, datatype, from, false)?)
    }

    fn MPI_Pready(partition: i32, request: RequestHandle) {
        partitioned::mark_ready(request, [partition])
    }

    fn MPI_Pready_range(first: i32, last: i32, request: RequestHandle) {
        partitioned::mark_ready(request, first..=last)
    }

    fn MPI_Pready_list(count: i32, partitions: In<i32>, request: RequestHandle) {
        partitioned::mark_ready(request, partitions.slice(items(count)?)?.iter().copied())
    }

    fn MPI_Parrived(request: RequestHandle, partition: i32, flag: Out<Logical>) {
        flag.set(partitioned::has_arrived(request, partition)?.into())
    }
}
