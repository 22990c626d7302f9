//! Standard input for rank 0, read only as it is asked for, and kept until no move can ask for it again.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::sync::mpsc;

use causeway_keeper::{INPUT_BYTES_IN_FLIGHT_MAX, Input};
use tokio::sync::watch;

const PIECE_BYTES_MAX: usize = 256 << 10;

pub struct Feeder {
    kept: watch::Receiver<Kept>,
    wanted: mpsc::Sender<u64>,
}

#[derive(Default)]
struct Kept {
    /// The offset just past `bytes`.
    end: u64,
    bytes: VecDeque<u8>,
    finished: bool,
}

impl Feeder {
    /// After a failure the input never ends, so that a rank cannot take a part of it for the whole.
    pub fn start(
        mut source: impl Read + Send + 'static,
        on_failure: impl FnOnce(io::Error) + Send + 'static,
    ) -> Self {
        let ((sender, kept), (wanted, requests)) =
            (watch::channel(Kept::default()), mpsc::channel());
        std::thread::spawn(move || {
            let mut piece = vec![0; PIECE_BYTES_MAX];
            for offset in requests {
                while offset >= sender.borrow().end && !sender.borrow().finished {
                    match source.read(&mut piece) {
                        Ok(length) => sender.send_modify(|kept| kept.add(&piece[..length])),
                        // `nohup` leaves standard input open for writing only.
                        Err(error) if error.raw_os_error() == Some(libc::EBADF) => {
                            sender.send_modify(|kept| kept.add(&[]))
                        }
                        Err(error) => return on_failure(error),
                    }
                }
            }
        });
        Self { kept, wanted }
    }

    /// Waits for the input at `offset`. There is none for an offset that no rank can still be at.
    pub async fn read(&self, offset: u64) -> Option<Input> {
        let mut kept = self.kept.clone();
        self.wanted.send(Some(offset).filter(|&offset| offset <= kept.borrow().end)?).ok()?;
        let kept = kept.wait_for(|kept| offset < kept.end || kept.finished).await.ok()?;
        let start = kept.bytes.len().checked_sub((kept.end - offset) as usize)?;
        Some(Input {
            offset,
            bytes: kept.bytes.range(start..).take(PIECE_BYTES_MAX).copied().collect(),
        })
    }
}

impl Kept {
    fn add(&mut self, piece: &[u8]) {
        self.bytes.drain(..self.bytes.len().saturating_sub(INPUT_BYTES_IN_FLIGHT_MAX));
        self.bytes.extend(piece);
        self.end += piece.len() as u64;
        self.finished = piece.is_empty();
    }
}
