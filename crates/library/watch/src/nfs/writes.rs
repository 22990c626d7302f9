//! The watcher makes a rank's writes itself, so that just those bytes are on the server when the call returns.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

use super::{Bypass, Trust, size_on_server, uncached};
use crate::call::payload::Payload;
use crate::call::{Call, Edit};
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::decode::TRANSFER_BYTES_MAX;
use crate::listener::Observer;
use crate::thread::Thread;

/// Each costs a commit on the server.
const PIECE_BYTES_MAX: u64 = 16 << 20;

/// A file that a call reads or writes, and where.
struct Side {
    descriptor: u64,
    offset: Offset,
}

enum Offset {
    Given(u64),
    /// In the caller's memory, at this address.
    Pointed(u64),
    Position,
}

impl Side {
    fn of(descriptor: u64, pointer: u64) -> Self {
        let offset = if pointer == 0 { Offset::Position } else { Offset::Pointed(pointer) };
        Self { descriptor, offset }
    }

    fn start(&self, thread: Thread, file: &mut File) -> io::Result<u64> {
        match self.offset {
            Offset::Given(offset) => Ok(offset),
            Offset::Pointed(address) => Ok(thread.words(address, 1).map_err(|_| Errno::FAULT)?[0]),
            Offset::Position => file.stream_position(),
        }
    }

    /// Leaves the offset where the kernel would.
    fn finish(&self, thread: Thread, file: &mut File, end: u64) -> io::Result<()> {
        match self.offset {
            Offset::Given(_) => Ok(()),
            Offset::Pointed(address) if thread.write(address, &end.to_ne_bytes()) => Ok(()),
            Offset::Pointed(_) => Err(Errno::FAULT.into()),
            Offset::Position => file.seek(SeekFrom::Start(end)).map(drop),
        }
    }
}

impl Bypass {
    /// Nothing, if the call is left to the kernel.
    pub fn write(
        &mut self,
        observer: &mut impl Observer,
        caller: &Caller,
        calls: &[Call],
        data: &libc::seccomp_data,
    ) -> Option<Answer> {
        let [.., Call::Edit(found, edit), Call::Carry(payload)] = calls else { return None };
        let ([first, second, third, fourth, ..], thread) = (data.args, caller.thread);
        let given = |offset| Side { descriptor: first, offset: Offset::Given(offset) };
        let (target, source) = match data.nr.into() {
            libc::SYS_pwrite64 | libc::SYS_pwritev => (given(fourth), None),
            libc::SYS_pwritev2 if fourth != u64::MAX => (given(fourth), None),
            libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 => (Side::of(first, 0), None),
            // The kernel refuses to copy so.
            _ if matches!(edit, Edit::Append { .. }) => return None,
            libc::SYS_sendfile => (Side::of(first, 0), Some(Side::of(second, third))),
            libc::SYS_copy_file_range => (Side::of(third, fourth), Some(Side::of(first, second))),
            _ => return None,
        };
        if self.trust != Trust::Never || payload.length() == 0 || !self.holds(found) {
            return None;
        }
        let appends = matches!(edit, Edit::Append { .. });
        let _turn = appends.then(|| observer.turn_to_append(found.stat.stx_ino));
        caller.hold()?;
        let write = || {
            let mut file = File::from(thread.duplicate(target.descriptor)?);
            let start =
                if appends { size_on_server(&file)? } else { target.start(thread, &mut file)? };
            let written = write_through(&file, payload.clone(), start)?;
            target.finish(thread, &mut file, start + written)?;
            if let Some(source) = source {
                let mut file = File::from(thread.duplicate(source.descriptor)?);
                let start = source.start(thread, &mut file)?;
                source.finish(thread, &mut file, start + written)?;
            }
            Ok(written as usize)
        };
        Some(Answer::of(write()))
    }
}

/// An error after some bytes makes the write short.
fn write_through(file: &File, mut payload: Payload, offset: u64) -> io::Result<u64> {
    let (length, mut written) = (payload.length().min(TRANSFER_BYTES_MAX), 0);
    let mut buffer = vec![0; length.min(PIECE_BYTES_MAX) as usize];
    let outcome = uncached(file, || {
        while written < length {
            let piece = &mut buffer[..(length - written).min(PIECE_BYTES_MAX) as usize];
            payload.read_exact(piece).map_err(|_| Errno::FAULT)?;
            let step = file.write_at(piece, offset + written)?;
            written += step as u64;
            if step < piece.len() {
                break;
            }
        }
        Ok(())
    });
    if written > 0 { Ok(written) } else { outcome.map(|()| 0) }
}
