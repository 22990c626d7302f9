//! Standard input for rank 0, read only as it is asked for, and kept until no move or rollback can ask for it again.

pub mod backlog;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc;

use causeway_keeper::{INPUT_BYTES_IN_FLIGHT_MAX, Input};
use causeway_wire::SnapshotId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::backlog::Backlog;

const PIECE_BYTES_MAX: usize = 256 << 10;

/// What a kept job's directory has of its input.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedInput {
    pub start: u64,
    end: u64,
    /// Otherwise more may follow.
    pub is_whole: bool,
}

/// The most input that goes into an [`InputSummary`].
const SUMMARY_BYTES_MAX: u64 = 1 << 20;

/// What can be had of the input once its console has gone.
#[derive(Serialize, Deserialize)]
pub enum InputSummary {
    /// It has ended, and these bytes from this offset on may be needed.
    Ended(u64, Vec<u8>),
    /// This file has all of it.
    Stored(OsString),
    /// None had come yet.
    Awaited,
    Partial,
}

impl InputSummary {
    pub fn save(&self, has_been_read: bool, file: &mut File) -> anyhow::Result<SavedInput> {
        let (start, length) = match self {
            Self::Ended(start, bytes) => (*start, io::copy(&mut &bytes[..], file)?),
            Self::Stored(path) => (0, io::copy(&mut File::open(path)?, file)?),
            Self::Awaited if !has_been_read => return Ok(SavedInput::default()),
            Self::Awaited | Self::Partial => anyhow::bail!(
                "the standard input that it was reading went with its `run`; a job that is started with --detach keeps that"
            ),
        };
        Ok(SavedInput { start, end: start + length, is_whole: true })
    }
}

pub struct Feeder {
    is_finite: bool,
    /// A resumed rank may ask for any offset up to this, though nothing has been read yet.
    saved_end: u64,
    /// A detached job's whole input. Nothing is kept in memory then.
    stored: Option<File>,
    kept: watch::Sender<Kept>,
    wanted: mpsc::Sender<u64>,
}

#[derive(Default)]
struct Kept {
    backlog: Backlog,
    finished: bool,
    /// The rank has read at least this far.
    consumed_min: u64,
    /// The same, at each snapshot that is needed.
    marks: BTreeMap<SnapshotId, u64>,
}

impl Feeder {
    /// After a failure the input never ends, so that a rank cannot take a part of it for the whole.
    /// `on_loss` hears that input which a rollback could need was not saved.
    ///
    /// The source begins with what was `saved`. One that `is_finite` has all its bytes already, as a file does.
    pub fn start(
        (mut source, is_finite): (impl Read + Send + 'static, bool),
        saved: SavedInput,
        on_failure: impl FnOnce(io::Error) + Send + 'static,
        on_loss: impl Fn(io::Error) + Send + 'static,
    ) -> Self {
        let backlog = Backlog::starting_at(saved.start);
        let kept =
            watch::Sender::new(Kept { backlog, consumed_min: saved.start, ..Kept::default() });
        let (wanted, requests) = mpsc::channel();
        let sender = kept.clone();
        std::thread::spawn(move || {
            let mut piece = vec![0; PIECE_BYTES_MAX];
            for offset in requests {
                while offset >= sender.borrow().backlog.end() && !sender.borrow().finished {
                    let length = match source.read(&mut piece) {
                        Ok(length) => length,
                        // `nohup` leaves standard input open for writing only.
                        Err(error) if error.raw_os_error() == Some(libc::EBADF) => 0,
                        Err(error) => return on_failure(error),
                    };
                    let mut saved = Ok(());
                    sender.send_modify(|kept| saved = kept.add(&piece[..length]));
                    saved.unwrap_or_else(&on_loss);
                }
            }
        });
        if saved.is_whole {
            // A rank that had met the end does not ask again, and a summary needs to know of it.
            wanted.send(saved.start + SUMMARY_BYTES_MAX).expect("the thread waits for it");
        }
        Self { is_finite, saved_end: saved.end, stored: None, kept, wanted }
    }

    pub fn of_file(file: File) -> Self {
        let (kept, wanted) = (watch::Sender::default(), mpsc::channel().0);
        Self { is_finite: true, saved_end: 0, stored: Some(file), kept, wanted }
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
        let reach = kept.borrow().backlog.end().max(self.saved_end);
        self.wanted.send(Some(offset).filter(|&offset| offset <= reach)?).ok()?;
        let kept = kept.wait_for(|kept| offset < kept.backlog.end() || kept.finished).await.ok()?;
        let bytes = tokio::task::block_in_place(|| kept.backlog.read(offset, PIECE_BYTES_MAX));
        Some(Input { offset, bytes: bytes.ok()? })
    }

    /// Writes all that a rollback to this snapshot could ask for and that needs no wait. No rank may be running.
    pub async fn save(&self, snapshot: SnapshotId, file: &mut File) -> io::Result<SavedInput> {
        let (start, consumed_min) = {
            let kept = self.kept.borrow();
            (
                kept.marks.get(&snapshot).copied().filter(|_| self.stored.is_none()),
                kept.consumed_min,
            )
        };
        let start = start.unwrap_or(0);
        let (mut saved, mut outcome) = (SavedInput { start, end: start, is_whole: false }, Ok(()));
        while outcome.is_ok()
            && !saved.is_whole
            && (self.is_finite || saved.end < self.saved_end || !self.lacks(saved.end))
        {
            outcome = match self.read(saved.end).await {
                Some(Input { bytes, .. }) => {
                    (saved.end, saved.is_whole) =
                        (saved.end + bytes.len() as u64, bytes.is_empty());
                    tokio::task::block_in_place(|| file.write_all(&bytes))
                }
                None => Err(io::Error::other("its standard input cannot be read")),
            };
        }
        // The ranks may yet run on, and have read none of this.
        self.kept.send_modify(|kept| kept.consumed_min = consumed_min);
        outcome.map(|()| saved)
    }

    pub fn summary(&self) -> InputSummary {
        if let Some(file) = &self.stored {
            let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
            return path.map_or(InputSummary::Partial, |path| InputSummary::Stored(path.into()));
        }
        let kept = self.kept.borrow();
        let (start, end) = (kept.needed_from(), kept.backlog.end());
        if !kept.finished {
            let is_awaited = !self.is_finite && end.max(self.saved_end) == 0;
            return if is_awaited { InputSummary::Awaited } else { InputSummary::Partial };
        }
        let bytes = kept.backlog.read(start, SUMMARY_BYTES_MAX as usize).ok();
        let whole = bytes.filter(|bytes| start + bytes.len() as u64 == end);
        whole.map_or(InputSummary::Partial, |bytes| InputSummary::Ended(start, bytes))
    }

    /// Whether the input has come this far and no further, and has not ended.
    pub fn lacks(&self, offset: u64) -> bool {
        let kept = self.kept.borrow();
        self.stored.is_none() && !kept.finished && offset == kept.backlog.end()
    }

    /// From now on, input that is too much for memory goes to `directory`.
    pub fn mark(&self, snapshot: SnapshotId, directory: PathBuf) {
        self.kept.send_modify(|kept| {
            kept.marks.insert(snapshot, kept.consumed_min);
            kept.backlog.directory = directory;
        });
    }

    pub fn retain_marks(&self, needed: &[SnapshotId]) {
        self.kept.send_modify(|kept| {
            kept.marks.retain(|snapshot, _| needed.contains(snapshot));
            kept.trim();
        });
    }

    /// Closes the files, which on NFS would keep their directory from being removed.
    pub fn close(&self) {
        self.kept.send_modify(|kept| {
            kept.marks.clear();
            kept.backlog.forget_before(u64::MAX);
        });
    }

    pub fn roll_back(&self, snapshot: SnapshotId) {
        self.kept.send_modify(|kept| {
            kept.consumed_min = kept.marks.get(&snapshot).copied().unwrap_or(0)
        });
    }
}

impl Kept {
    fn needed_from(&self) -> u64 {
        self.marks.values().fold(self.consumed_min, |least, &mark| least.min(mark))
    }

    fn trim(&mut self) {
        self.backlog.forget_before(self.needed_from());
    }

    fn add(&mut self, piece: &[u8]) -> io::Result<()> {
        self.trim();
        self.finished = piece.is_empty();
        self.backlog.push(piece)
    }
}

#[cfg(test)]
mod tests {
    use super::backlog::MEMORY_BYTES_MAX;
    use super::*;

    async fn read_all(feeder: &Feeder) -> Vec<u8> {
        let mut all = Vec::new();
        loop {
            let piece = feeder.read(all.len() as u64).await.unwrap().bytes;
            assert!(feeder.kept.borrow().backlog.memory_bytes() <= MEMORY_BYTES_MAX);
            if piece.is_empty() {
                return all;
            }
            all.extend(piece);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn input_since_a_snapshot_takes_bounded_memory_and_comes_again_unless_its_loss_was_told()
    {
        let input: Vec<_> = (0..MEMORY_BYTES_MAX as u32 / 2).flat_map(u32::to_le_bytes).collect();
        let directory = tempfile::tempdir().unwrap();
        for (place, is_usable) in [("", true), ("absent", false)] {
            let (told, losses) = mpsc::channel();
            let on_loss = move |error| told.send(error).unwrap();
            let feeder = Feeder::start(
                (io::Cursor::new(input.clone()), true),
                SavedInput::default(),
                drop,
                on_loss,
            );
            feeder.mark(SnapshotId(1), directory.path().join(place));
            assert!(read_all(&feeder).await == input);
            assert_eq!(losses.try_recv().is_err(), is_usable);
            if is_usable {
                feeder.roll_back(SnapshotId(1));
                assert!(read_all(&feeder).await == input);
                feeder.retain_marks(&[]);
            }
            assert!(feeder.read(0).await.is_none());
        }
    }
}
