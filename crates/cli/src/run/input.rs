//! Standard input for rank 0, read only as it is asked for, and kept until no move or rollback can ask for it again.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use causeway_keeper::{INPUT_BYTES_IN_FLIGHT_MAX, Input};
use causeway_wire::SnapshotId;
use tokio::sync::watch;

const PIECE_BYTES_MAX: usize = 256 << 10;

pub struct Feeder {
    /// A detached job's whole input. Nothing is kept in memory then.
    stored: Option<File>,
    kept: watch::Sender<Kept>,
    wanted: mpsc::Sender<u64>,
}

#[derive(Default)]
struct Kept {
    /// The offset just past `bytes`.
    end: u64,
    bytes: VecDeque<u8>,
    finished: bool,
    /// The rank has read at least this far.
    consumed_min: u64,
    /// The same, at each snapshot that is needed.
    marks: BTreeMap<SnapshotId, u64>,
}

impl Feeder {
    /// After a failure the input never ends, so that a rank cannot take a part of it for the whole.
    pub fn start(
        mut source: impl Read + Send + 'static,
        on_failure: impl FnOnce(io::Error) + Send + 'static,
    ) -> Self {
        let (kept, (wanted, requests)) = (watch::Sender::new(Kept::default()), mpsc::channel());
        let sender = kept.clone();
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
        Self { stored: None, kept, wanted }
    }

    pub fn of_file(file: File) -> Self {
        Self { stored: Some(file), kept: watch::Sender::default(), wanted: mpsc::channel().0 }
    }

    /// Waits for the input at `offset`. There is none for an offset that no rank can still be at.
    pub async fn read(&self, offset: u64) -> Option<Input> {
        if let Some(file) = &self.stored {
            let mut bytes = vec![0; PIECE_BYTES_MAX];
            let length = tokio::task::block_in_place(|| file.read_at(&mut bytes, offset)).ok()?;
            bytes.truncate(length);
            return Some(Input { offset, bytes });
        }
        let consumed_min = offset.saturating_sub(INPUT_BYTES_IN_FLIGHT_MAX as u64);
        self.kept.send_modify(|kept| kept.consumed_min = kept.consumed_min.max(consumed_min));
        let mut kept = self.kept.subscribe();
        self.wanted.send(Some(offset).filter(|&offset| offset <= kept.borrow().end)?).ok()?;
        let kept = kept.wait_for(|kept| offset < kept.end || kept.finished).await.ok()?;
        let start = kept.bytes.len().checked_sub((kept.end - offset) as usize)?;
        Some(Input {
            offset,
            bytes: kept.bytes.range(start..).take(PIECE_BYTES_MAX).copied().collect(),
        })
    }

    pub fn mark(&self, snapshot: SnapshotId) {
        self.kept.send_modify(|kept| _ = kept.marks.insert(snapshot, kept.consumed_min));
    }

    pub fn retain_marks(&self, needed: &[SnapshotId]) {
        self.kept.send_modify(|kept| kept.marks.retain(|snapshot, _| needed.contains(snapshot)));
    }

    pub fn roll_back(&self, snapshot: SnapshotId) {
        self.kept.send_modify(|kept| {
            kept.consumed_min = kept.marks.get(&snapshot).copied().unwrap_or(0)
        });
    }
}

impl Kept {
    fn add(&mut self, piece: &[u8]) {
        let needed_from =
            self.marks.values().fold(self.consumed_min, |least, &mark| least.min(mark));
        let needed = self.end.saturating_sub(needed_from) as usize;
        self.bytes.drain(..self.bytes.len().saturating_sub(needed));
        self.bytes.extend(piece);
        self.end += piece.len() as u64;
        self.finished = piece.is_empty();
    }
}
