//! The room that a program attaches for buffered sends.
//!
//! Stock MPICH frees a small message's room at once, and programs size their buffers by that. Here a
//! message is held until it is confirmed, so the copies live on the heap, and all buffers make one allowance.

use std::sync::Mutex;

use crate::handle::locked;
use crate::{Result, runtime};

/// `MPI_BSEND_OVERHEAD`.
const OVERHEAD_BYTES: usize = 96;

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

/// What a message of `length` bytes takes of the allowance, if it fits beside the `used` bytes.
pub(crate) fn cost(length: usize, used: usize) -> Result<usize> {
    let (room, bytes) = (room_except(None), length + OVERHEAD_BYTES);
    ensure!(
        length <= room && room > 0 && used + bytes <= room + SPARE_BYTES,
        Buffer,
        "the message needs {bytes} bytes; {room} are attached and {used} in use"
    );
    Ok(bytes)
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
