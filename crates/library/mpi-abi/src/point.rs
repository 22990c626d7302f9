//! Point-to-point calls.

use causeway_mpi::engine::Outcome;
use causeway_mpi::point::{self, Peer, SendMode};
use causeway_mpi::returned::Bearer;
use causeway_mpi::{Buffer, Result, Status, buffered, request};

use crate::argument::{Address, Comm, Out, StatusOut, Type, items};
use crate::table::carry_late_error;

/// The blocking, non-blocking and persistent calls of one send mode.
macro_rules! sends {
    ($($blocking:ident $immediate:ident $persistent:ident: $mode:expr;)*) => {$(calls! {
        fn $blocking[c](buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm) on comm {
            let (to, buffer) = (Peer::destination(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
            point::send(to, buffer, $mode)?;
            carry_late_error(Bearer::Send, comm.0)
        }

        fn $immediate[c](
            buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm, request: Out<RequestHandle>,
        ) on comm {
            let (to, buffer) = (Peer::destination(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
            request.checked()?.set(request::post_transfer(|engine| point::post_send(engine, to, buffer, $mode))?)
        }

        fn $persistent[c](
            buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm, request: Out<RequestHandle>,
        ) on comm {
            let (to, buffer) = (Peer::destination(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
            request.checked()?.set(point::persistent_send(to, buffer, $mode)?)
        }
    })*};
}

sends! {
    MPI_Send MPI_Isend MPI_Send_init: SendMode::Standard;
    MPI_Rsend MPI_Irsend MPI_Rsend_init: SendMode::Standard;
    MPI_Ssend MPI_Issend MPI_Ssend_init: SendMode::Synchronous;
    MPI_Bsend MPI_Ibsend MPI_Bsend_init: SendMode::Buffered;
}

/// Stores the status even if there is an error, as for a truncated message.
pub fn deliver(outcome: Outcome, status: StatusOut) -> Result<()> {
    status.set(outcome.status)?;
    outcome.into_result().map(drop)
}

type Half = (Peer, Buffer);

/// The two halves of a send-receive. With no `outgoing`, a copy of `incoming` is sent.
fn halves(
    comm: Comm,
    [destination, send_tag, source, receive_tag]: [i32; 4],
    outgoing: Option<Buffer>,
    incoming: Buffer,
) -> Result<(Half, Half)> {
    let comm = comm.get()?;
    let to = Peer::destination(comm.clone(), destination, send_tag)?;
    let outgoing = outgoing.unwrap_or_else(|| Buffer::from_vec(incoming.to_vec()));
    Ok(((to, outgoing), (Peer::source(comm, source, receive_tag)?, incoming)))
}

fn found(flag: Option<Out<i32>>, status: StatusOut, result: Option<Status>) -> Result<()> {
    flag.map_or(Ok(()), |flag| flag.set(result.is_some().into()))?;
    result.map_or(Ok(()), |result| status.set(result))
}

fn matched_probe(
    from: Peer,
    flag: Option<Out<i32>>,
    message: Out<i32>,
    status: StatusOut,
) -> Result<()> {
    message.set(point::MESSAGE_NULL)?;
    flag.map(Out::checked).transpose()?;
    let result = point::matched_probe(&from, flag.is_none())?;
    result.map_or(Ok(()), |(handle, _)| message.set(handle))?;
    found(flag, status, result.map(|(_, status)| status))
}

pub fn detach<T: Copy + From<i16> + TryFrom<usize>>(
    owner: i32,
    address: Out<isize>,
    size: Out<T>,
) -> Result<()> {
    let (address, size) = (address.checked()?, size.checked()?);
    let attached = buffered::detach(owner)?;
    address.set(attached.0)?;
    size.set_number(attached.1)
}

/// Buffered messages are copied to the heap, so the attached buffer is free at once.
pub fn start_flush(request: Out<i32>) -> Result<()> {
    request.checked()?.set(request::post(|engine| Ok(engine.requests.finished(Outcome::EMPTY)))?)
}

calls! {
    fn MPI_Recv[c](
        buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm, status: StatusOut,
    ) on comm {
        let (from, buffer) = (Peer::source(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
        deliver(point::receive(from, buffer)?, status)
    }

    fn MPI_Irecv[c](
        buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm, request: Out<RequestHandle>,
    ) on comm {
        let (from, buffer) = (Peer::source(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
        request.checked()?.set(request::post_transfer(|engine| point::post_receive(engine, from, buffer))?)
    }

    fn MPI_Recv_init[c](
        buffer: Address, count: Count, datatype: Type, rank: Rank, tag: Tag, comm: Comm, request: Out<RequestHandle>,
    ) on comm {
        let (from, buffer) = (Peer::source(comm.get()?, rank, tag)?, buffer.buffer(count, datatype)?);
        request.checked()?.set(point::persistent_receive(from, buffer)?)
    }

    fn MPI_Sendrecv[c](
        outgoing: Address, send_count: Count, send_type: Type, destination: Rank, send_tag: Tag,
        incoming: Address, count: Count, datatype: Type, source: Rank, tag: Tag,
        comm: Comm, status: StatusOut,
    ) on comm {
        let (outgoing, incoming) = (outgoing.buffer(send_count, send_type)?, incoming.buffer(count, datatype)?);
        let (send, receive) = halves(comm, [destination, send_tag, source, tag], Some(outgoing), incoming)?;
        deliver(point::exchange(send, receive)?, status)
    }

    fn MPI_Isendrecv[c](
        outgoing: Address, send_count: Count, send_type: Type, destination: Rank, send_tag: Tag,
        incoming: Address, count: Count, datatype: Type, source: Rank, tag: Tag,
        comm: Comm, request: Out<RequestHandle>,
    ) on comm {
        let (outgoing, incoming) = (outgoing.buffer(send_count, send_type)?, incoming.buffer(count, datatype)?);
        let (send, receive) = halves(comm, [destination, send_tag, source, tag], Some(outgoing), incoming)?;
        request.checked()?.set(request::post(|engine| point::post_exchange(engine, send, receive))?)
    }

    fn MPI_Sendrecv_replace[c](
        buffer: Address, count: Count, datatype: Type, destination: Rank, send_tag: Tag, source: Rank, tag: Tag,
        comm: Comm, status: StatusOut,
    ) on comm {
        let buffer = buffer.buffer(count, datatype)?;
        let (send, receive) = halves(comm, [destination, send_tag, source, tag], None, buffer)?;
        deliver(point::exchange(send, receive)?, status)
    }

    fn MPI_Isendrecv_replace[c](
        buffer: Address, count: Count, datatype: Type, destination: Rank, send_tag: Tag, source: Rank, tag: Tag,
        comm: Comm, request: Out<RequestHandle>,
    ) on comm {
        let buffer = buffer.buffer(count, datatype)?;
        let (send, receive) = halves(comm, [destination, send_tag, source, tag], None, buffer)?;
        request.checked()?.set(request::post(|engine| point::post_exchange(engine, send, receive))?)
    }

    fn MPI_Probe(rank: Rank, tag: Tag, comm: Comm, status: StatusOut) on comm {
        found(None, status, point::probe(comm.0, rank, tag, true)?)
    }

    fn MPI_Iprobe(rank: Rank, tag: Tag, comm: Comm, flag: Out<Logical>, status: StatusOut) on comm {
        found(Some(flag), status, point::probe(comm.0, rank, tag, false)?)
    }

    fn MPI_Mprobe(rank: Rank, tag: Tag, comm: Comm, message: Out<MessageHandle>, status: StatusOut) on comm {
        matched_probe(Peer::source(comm.get()?, rank, tag)?, None, message, status)
    }

    fn MPI_Improbe(rank: Rank, tag: Tag, comm: Comm, flag: Out<Logical>, message: Out<MessageHandle>, status: StatusOut) on comm {
        matched_probe(Peer::source(comm.get()?, rank, tag)?, Some(flag), message, status)
    }

    fn MPI_Mrecv[c](buffer: Address, count: Count, datatype: Type, message: InOut<MessageHandle>, status: StatusOut) {
        let (buffer, handle) = (buffer.buffer(count, datatype)?, message.get()?);
        let outcome = point::blocking(|engine| point::post_matched_receive(engine, handle, buffer))?;
        message.set(point::MESSAGE_NULL)?;
        deliver(outcome, status)
    }

    fn MPI_Imrecv[c](buffer: Address, count: Count, datatype: Type, message: InOut<MessageHandle>, request: Out<RequestHandle>) {
        let (buffer, handle) = (buffer.buffer(count, datatype)?, message.get()?);
        request.checked()?.set(request::post(|engine| point::post_matched_receive(engine, handle, buffer))?)?;
        message.set(point::MESSAGE_NULL)
    }

    fn MPI_Buffer_attach[c](address: Attached, size: Count) {
        buffered::attach(buffered::PROCESS, address, items(size)?)
    }

    fn MPI_Buffer_detach[c](address: Detached, size: Out<Count>) {
        detach(buffered::PROCESS, address, size)
    }

    fn MPI_Buffer_flush() {
        buffered::flush(buffered::PROCESS)
    }

    fn MPI_Comm_attach_buffer[c](comm: Comm, address: Attached, size: Count) on comm {
        buffered::attach(comm.get()?.handle(), address, items(size)?)
    }

    fn MPI_Comm_detach_buffer[c](comm: Comm, address: Detached, size: Out<Count>) on comm {
        detach(comm.get()?.handle(), address, size)
    }

    fn MPI_Buffer_iflush(request: Out<RequestHandle>) {
        start_flush(request)
    }

    fn MPI_Comm_iflush_buffer(comm: Comm, request: Out<RequestHandle>) on comm {
        comm.get().and_then(|_| start_flush(request))
    }

    fn MPI_Comm_flush_buffer(comm: Comm) on comm {
        buffered::flush(comm.get()?.handle())
    }
}
