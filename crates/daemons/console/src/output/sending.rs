//! The last step of a stream: the bytes that its destination has yet to take, and how many it has.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

/// Hears how many bytes the destination has taken in all.
pub type Tally = Box<dyn Fn(u64) + Send>;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Sender<W> {
    /// There is none once it has failed, nor in a stream that was read from a record.
    #[serde(skip, default = "Option::default")]
    pub(super) writer: Option<W>,
    #[serde(skip)]
    pub tally: Option<Tally>,
    given: u64,
    pub owed: Vec<u8>,
}

impl<W: Write> Sender<W> {
    pub fn new(writer: W) -> Self {
        Self { writer: Some(writer), tally: None, given: 0, owed: Vec::new() }
    }

    /// How many of the owed bytes were taken, if the tally last heard this.
    pub fn taken_by(&self, tally: u64) -> usize {
        tally.saturating_sub(self.given).min(self.owed.len() as u64) as usize
    }

    /// After a failure all stays owed, so that the stream has no hole.
    pub fn send(&mut self, bytes: &[u8], is_pipe: bool) -> io::Result<()> {
        self.owed.extend(bytes);
        let Some(mut writer) = self.writer.take() else { return Ok(()) };
        let owed = std::mem::take(&mut self.owed);
        let mut rest = &owed[..];
        while !rest.is_empty() {
            let piece = if is_pipe && self.tally.is_some() { atomic_piece(rest) } else { rest };
            let length = match writer.write(piece) {
                Ok(length @ 1..) => length,
                failure => {
                    self.owed = rest.into();
                    return failure.and(Err(io::ErrorKind::WriteZero.into()));
                }
            };
            (rest, self.given) = (&rest[length..], self.given + length as u64);
            self.tally.iter().for_each(|tally| tally(self.given));
        }
        self.writer = Some(writer);
        Ok(())
    }
}

/// Whole lines if possible, of which a pipe takes all or nothing even if its writer is killed.
fn atomic_piece(bytes: &[u8]) -> &[u8] {
    let piece = &bytes[..bytes.len().min(libc::PIPE_BUF)];
    piece.iter().rposition(|&byte| byte == b'\n').map_or(piece, |at| &piece[..=at])
}
