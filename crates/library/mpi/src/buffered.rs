//! Buffered sends, and the room that a program attaches for them.
//!
//! Stock MPICH frees a small message's room at once, and programs size their buffers by that. Here a
//! message is held until it is confirmed, so the copies live on the heap, and all buffers make one allowance.

use std::sync::{Arc, Mutex};

use causeway_endpoint::{Failure, Label, Mode, Whereabouts};
use causeway_wire::{MemberId, SendMode};

use crate::engine::{Engine, Outcome, RequestId, Work};
use crate::handle::locked;
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Result, Status, runtime};

/// The least `MPI_BSEND_OVERHEAD` that a program may have allowed for: Intel MPI's. MPICH's is 96.
const OVERHEAD_BYTES: usize = 88;

/// How far all copies together may pass what is attached.
const SPARE_BYTES: usize = 64 << 20;

/// `MPI_BUFFER_AUTOMATIC`, for which the library finds the room.
const AUTOMATIC: isize = -2;
const AUTOMATIC_BYTES: usize = 1 << 32;

/// The owner of the process's own buffer. Any other is a communicator's or a session's handle.
pub const PROCESS: i32 = 0;

struct Attached {
    owner: i32,
    address: isize,
    size: usize,
}

static ATTACHED: Mutex<Vec<Attached>> = Mutex::new(Vec::new());

/// The room in all buffers but `owner`'s.
fn room_except(owner: Option<i32>) -> usize {
    let room =
        |buffer: &Attached| if buffer.address == AUTOMATIC { AUTOMATIC_BYTES } else { buffer.size };
    locked(&ATTACHED).iter().filter(|buffer| Some(buffer.owner) != owner).map(room).sum()
}

/// What a message of `length` bytes takes of the allowance, if it fits.
fn cost(engine: &Engine, length: usize) -> Result<usize> {
    let (room, bytes) = (room_except(None), length + OVERHEAD_BYTES);
    let mut used = engine.requests.buffered_bytes;
    if used + bytes > room + SPARE_BYTES {
        // These may have been received, and the program may know that before their confirmations come.
        let share = |token| engine.requests.table[RequestId::of(token).0].buffered_bytes;
        used -= engine.endpoint.sends_in_transit().map(share).sum::<usize>();
    }
    ensure!(
        length <= room && room > 0 && used + bytes <= room + SPARE_BYTES,
        Buffer,
        "the message needs {bytes} bytes; {room} are attached and {used} in use"
    );
    Ok(bytes)
}

/// Sends a copy of `buffer`. The request never waits for the receiver's program, but nothing may succeed
/// across a cut, so to another domain it waits until the receiver's library has the envelope.
pub(crate) fn send(
    engine: &mut Engine,
    communicator: &Arc<Communicator>,
    (to, label): (MemberId, Label),
    buffer: &Buffer,
) -> Result<RequestId> {
    let bytes = cost(engine, buffer.len())?;
    let id =
        engine.send(communicator, (to, label), Buffer::from_vec(buffer.to_vec()), Mode::Untimed);
    if engine.requests.is_done(id) {
        return Ok(id);
    }
    engine.requests.table[id.0].buffered_bytes = bytes;
    engine.requests.buffered_bytes += bytes;
    engine.requests.detach(id);
    let is_near = to == communicator.member()
        || engine.endpoint.placement().whereabouts(to) == Some(Whereabouts::Near);
    if is_near || engine.endpoint.settings().sends == SendMode::Buffered {
        return Ok(engine.requests.finished(Outcome::EMPTY));
    }
    let confirmation = engine.start(Confirmation { to, is_asked: false });
    engine.requests.table[id.0].twin = Some(confirmation);
    engine.requests.table[confirmation.0].twin = Some(id);
    Ok(confirmation)
}

/// If `id` is a buffered send whose message has not left, takes that back.
pub(crate) fn cancel(engine: &mut Engine, id: RequestId) {
    let Some(message) = engine.requests.table[id.0].twin else { return };
    let twin = engine.requests.table.get(message.0).filter(|it| it.twin == Some(id));
    let Some(&Work::Send { to, .. }) = twin.map(|it| &it.work) else { return };
    engine.requests.table[message.0].detached = false;
    engine.endpoint.cancel_unsent(to, message.token(0));
    engine.take_completions();
    if matches!(&engine.requests.table[message.0].work, Work::Done(it) if it.status.cancelled()) {
        engine.endpoint.cancel_send(to, id.token(PING));
    }
    engine.requests.detach(message);
    engine.advance();
}

const PING: u32 = 0;

/// Ends once `to` has all the envelopes that were sent to it before.
struct Confirmation {
    to: MemberId,
    is_asked: bool,
}

impl Task for Confirmation {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        if !std::mem::replace(&mut self.is_asked, true) {
            io.ping(PING, self.to);
        }
        // If the receiver has gone, the message itself reports its fate.
        let is_cancelled = io.ended()?.outcome == Err(Failure::Cancelled);
        Some(Ok(if is_cancelled { Outcome::cancelled().status } else { Status::EMPTY }))
    }

    fn describe(&self) -> Option<String> {
        Some(format!("the confirmation of a buffered send to member {}", self.to))
    }
}

pub fn attach(owner: i32, address: isize, size: usize) -> Result<()> {
    let mut attached = locked(&ATTACHED);
    ensure!(
        attached.iter().all(|buffer| buffer.owner != owner),
        Buffer,
        "a buffer is attached already"
    );
    attached.push(Attached { owner, address, size });
    Ok(())
}

/// Waits until `owner`'s room is free. What fits the other buffers may be theirs, and its receiver
/// may be waiting for this call to return.
pub fn flush(owner: i32) -> Result<()> {
    let others = room_except(Some(owner));
    runtime::lock()?.wait_until(|engine| (engine.requests.buffered_bytes <= others).then_some(()));
    Ok(())
}

/// Gives back the address and size that were attached, or zeros.
pub fn detach(owner: i32) -> Result<(isize, usize)> {
    if locked(&ATTACHED).iter().any(|buffer| buffer.owner == owner) {
        flush(owner)?;
    }
    let found = locked(&ATTACHED).extract_if(.., |buffer| buffer.owner == owner).next();
    Ok(found.map_or((0, 0), |buffer| (buffer.address, buffer.size)))
}
