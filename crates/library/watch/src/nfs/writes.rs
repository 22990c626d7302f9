//! The watcher makes a rank's writes itself, so that just those bytes are on the server when the call returns.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

use super::{Bypass, Trust, size_on_server, uncached};
use crate::call::payload::Payload;
use crate::call::{Call, Edit};
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::decode::TRANSFER_BYTES_MAX;
use crate::listener::Observer;

/// Each costs a commit on the server.
const PIECE_BYTES_MAX: u64 = 16 << 20;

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
        let [descriptor, _, _, fourth, ..] = data.args;
        let offset = match data.nr.into() {
            libc::SYS_write | libc::SYS_writev => None,
            libc::SYS_pwrite64 | libc::SYS_pwritev => Some(fourth),
            libc::SYS_pwritev2 => Some(fourth).filter(|&offset| offset != u64::MAX),
            _ => return None,
        };
        if self.trust != Trust::Never || payload.length() == 0 || !self.holds(found) {
            return None;
        }
        let appends = matches!(edit, Edit::Append { .. });
        let _turn = appends.then(|| observer.turn_to_append(found.stat.stx_ino));
        caller.hold()?;
        let write = || {
            let mut file = File::from(caller.thread.duplicate(descriptor)?);
            if !appends {
                return write_through(&file, payload.clone(), offset);
            }
            let end = size_on_server(&file)?;
            let written = write_through(&file, payload.clone(), Some(end))?;
            if offset.is_none() {
                file.seek(SeekFrom::Start(end + written as u64))?;
            }
            Ok(written)
        };
        Some(Answer::of(write()))
    }
}

/// With no offset, it writes at the descriptor's position. An error after some bytes makes the write short.
fn write_through(file: &File, mut payload: Payload, offset: Option<u64>) -> io::Result<usize> {
    let (length, mut written) = (payload.length().min(TRANSFER_BYTES_MAX), 0);
    let mut buffer = vec![0; length.min(PIECE_BYTES_MAX) as usize];
    let outcome = uncached(file, || {
        while written < length {
            let piece = &mut buffer[..(length - written).min(PIECE_BYTES_MAX) as usize];
            payload.read_exact(piece).map_err(|_| Errno::FAULT)?;
            let step = match offset {
                Some(offset) => file.write_at(piece, offset + written),
                None => { file }.write(piece),
            }?;
            written += step as u64;
            if step < piece.len() {
                break;
            }
        }
        Ok(())
    });
    if written > 0 { Ok(written as usize) } else { outcome.map(|()| 0) }
}
