//! Carries what a pipe holds, with the bounds of the packets that were written under `O_DIRECT`.

use std::os::fd::{AsFd, OwnedFd, RawFd};

use rustix::fs::{self, OFlags};
use rustix::io;
use rustix::pipe::{self, PipeFlags, SpliceFlags};

use super::{reopen, write_all};
use crate::list::List;
use crate::shared::image::Record;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, failure};

#[derive(Clone, Copy)]
pub struct Pipe {
    capacity: usize,
    /// Where the store has its pieces.
    start: usize,
    end: usize,
}

/// In the store, its bytes follow it.
#[derive(Clone, Copy)]
#[repr(C)]
struct Piece {
    length: u32,
    /// Those that it was written with.
    flags: u32,
}

// SAFETY: two integers, and no padding.
unsafe impl Record for Piece {}

impl Pipe {
    /// The pipe keeps its content.
    pub fn save(number: RawFd, store: &mut List<u8>) -> Result<Pipe, Failure> {
        let ((capacity, copy, mut left), start) = (duplicate(number)?, store.len());
        let mut buffer = List::new();
        buffer.grow(left)?;
        while left > 0 {
            let is_packet = begins_with_packet(&copy).or_cannot("read a pipe")?;
            // A read goes on from plain bytes into a packet, and drops the rest of that. The byte left over shows it.
            let wanted = if is_packet { left } else { (left - 1).max(1) };
            let length = io::read(&copy, &mut buffer[..wanted]).or_cannot("read a pipe")?;
            left -= length;
            if !is_packet && (length < wanted || io::ioctl_fionread(&copy) != Ok(left as u64)) {
                return Err(failure!(
                    "descriptor {number} is a pipe with packets behind plain bytes"
                ));
            }
            let flags = if is_packet { OFlags::DIRECT.bits() } else { 0 };
            store.extend(Piece { length: length as u32, flags }.bytes())?;
            store.extend(&buffer[..length])?;
        }
        Ok(Pipe { capacity, start, end: store.len() })
    }

    /// Gives the reading end of a pipe like it.
    pub fn make(&self, store: &[u8]) -> Result<OwnedFd, Failure> {
        let (reader, writer) = small_pipe().or_cannot("make a pipe")?;
        resize(&writer, self.capacity)?;
        let mut rest = &store[self.start..self.end];
        while let Some((head, after)) = rest.split_at_checked(size_of::<Piece>()) {
            let piece = Piece::from_bytes(head);
            let (bytes, later) = after.split_at(piece.length as usize);
            let flags = OFlags::from_bits_retain(piece.flags) | OFlags::NONBLOCK;
            fs::fcntl_setfl(&writer, flags).or_cannot("fill a pipe")?;
            write_all(writer.as_fd(), bytes).or_cannot("fill a pipe")?;
            rest = later;
        }
        Ok(reader)
    }
}

fn small_pipe() -> Result<(OwnedFd, OwnedFd), Errno> {
    Ok(pipe::pipe_with(PipeFlags::NONBLOCK)?)
}

fn resize(pipe: &OwnedFd, capacity: usize) -> Result<(), Failure> {
    pipe::fcntl_setpipe_size(pipe, capacity).map(drop).or_cannot(format_args!(
        "make a pipe of {capacity} bytes (see fs.pipe-user-pages-soft and fs.pipe-max-size)"
    ))
}

/// A pipe's capacity, a copy of what it holds, and the length of that.
fn duplicate(number: RawFd) -> Result<(usize, OwnedFd, usize), Failure> {
    let original = reopen(number, OFlags::RDONLY | OFlags::NONBLOCK).or_cannot("read a pipe")?;
    let capacity = pipe::fcntl_getpipe_size(&original).or_cannot("measure a pipe")?;
    let held = io::ioctl_fionread(&original).or_cannot("measure a pipe")? as usize;
    let (reader, writer) = small_pipe().or_cannot("make a pipe")?;
    // The node's other ranks may be lending their pages through all the room that the user has for pipes.
    let resized = resize(&writer, capacity);
    let length = match pipe::tee(&original, &writer, capacity, SpliceFlags::NONBLOCK) {
        Err(io::Errno::AGAIN) => 0,
        length => length.or_cannot("read a pipe")?,
    };
    if length < held {
        resized?;
    }
    Ok((capacity, reader, length))
}

/// A copy of a packet's first byte is a packet too, and no read goes past its end.
fn begins_with_packet(pipe: &OwnedFd) -> Result<bool, Errno> {
    let (reader, writer) = small_pipe()?;
    pipe::tee(pipe, &writer, 1, SpliceFlags::NONBLOCK)?;
    io::write(&writer, &[0])?;
    Ok(io::read(&reader, &mut [0; 2])? == 1)
}
