//! Standard input for rank 0, read only as it is asked for, and kept until no move or rollback can ask for it again.

pub mod backlog;
mod source;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use causeway_keeper::{INPUT_BYTES_IN_FLIGHT_MAX, Input};
use causeway_program_store::Content;
use causeway_wire::{SnapshotId, stored};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use self::backlog::Backlog;
pub use self::source::Source;
use self::source::{InputFile, Named, or_empty};

const PIECE_BYTES_MAX: usize = 256 << 10;

const POLL_PERIOD: Duration = Duration::from_millis(50);

/// A read of a stream that was ready takes longer only if another process has taken the bytes.
const READ_TIME_MAX: Duration = Duration::from_secs(5);

/// What a kept job's directory has of its input.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedInput {
    pub start: u64,
    end: u64,
    /// Otherwise more may follow.
    pub is_whole: bool,
    /// Present if the bytes went with a lost console, so that only the user can give them again.
    #[serde(deserialize_with = "stored::since_8")]
    pub lost: Option<Trace>,
}

/// Tells whether another stream has the same bytes as one that a console has read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trace {
    start: u64,
    bytes: Content,
}

impl Trace {
    fn of(hasher: &blake3::Hasher, end: u64) -> Self {
        let bytes = Content { size: hasher.count(), hash: hasher.finalize().into() };
        Self { start: end - bytes.size, bytes }
    }

    /// Reads a stream from its first byte to the end of the trace, and copies what it has from `offset` on.
    pub fn matches(&self, mut stream: impl Read, offset: u64, copy: &File) -> io::Result<bool> {
        let (mut hasher, end) = (blake3::Hasher::new(), self.start + self.bytes.size);
        // All that is known then is that the input was not empty.
        if end == 0 {
            return Ok(io::copy(&mut stream.take(1), &mut &*copy)? == 1);
        }
        let passed = io::copy(&mut stream.by_ref().take(self.start), &mut io::sink())?;
        hasher.update_reader(stream.by_ref().take(offset - self.start))?;
        io::copy(&mut stream.take(end - offset), &mut &*copy)?;
        (&*copy).rewind()?;
        hasher.update_reader(copy)?;
        Ok(passed == self.start && hasher.finalize() == self.bytes.hash)
    }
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
    /// Some had come, of which nothing is known.
    Partial,
    /// It is the user's file.
    Named(Named),
    /// Some had come, of which this has a [`Trace`].
    Traced(SavedInput),
}

impl InputSummary {
    pub fn save(&self, has_been_read: bool, file: &mut File) -> anyhow::Result<SavedInput> {
        let (start, length) = match self {
            Self::Ended(start, bytes) => (*start, io::copy(&mut &bytes[..], file)?),
            Self::Stored(path) => (0, io::copy(&mut File::open(path)?, file)?),
            Self::Named(named) => (0, io::copy(&mut named.open()?, file)?),
            Self::Awaited if !has_been_read => return Ok(SavedInput::default()),
            Self::Awaited | Self::Partial => {
                let lost = Some(Trace::of(&blake3::Hasher::new(), 0));
                return Ok(SavedInput { end: u64::MAX, lost, ..SavedInput::default() });
            }
            &Self::Traced(saved) => return Ok(saved),
        };
        Ok(SavedInput { start, end: start + length, is_whole: true, lost: None })
    }
}

pub struct Feeder {
    /// Whether `file` has all that there is.
    is_finite: bool,
    file: Option<Arc<InputFile>>,
    on_failure: Arc<dyn Fn(io::Error) + Send + Sync>,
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
    /// Of all that this console has added to it.
    hasher: blake3::Hasher,
    finished: bool,
    /// The input is being saved, so what a stream still has is left there for `resume`.
    is_paused: bool,
    is_reading: bool,
    /// The rank has read at least this far.
    consumed_min: u64,
    /// The same, at each snapshot that is needed.
    marks: BTreeMap<SnapshotId, u64>,
}

impl Feeder {
    /// After a failure the input never ends, so that a rank cannot take a part of it for the whole.
    /// `on_loss` hears that input which a rollback could need was not saved.
    ///
    /// The source begins with what was `saved`.
    pub fn start(
        mut source: Source,
        saved: SavedInput,
        on_failure: impl Fn(io::Error) + Send + Sync + 'static,
        on_loss: impl Fn(io::Error) + Send + 'static,
    ) -> Self {
        let (is_finite, file) = (source.stream.is_none(), source.file.clone());
        let mut backlog = Backlog::starting_at(saved.start);
        backlog.source.clone_from(&file);
        let kept =
            watch::Sender::new(Kept { backlog, consumed_min: saved.start, ..Kept::default() });
        let ((wanted, requests), on_failure) = (mpsc::channel(), Arc::new(on_failure));
        let (sender, fail) = (kept.clone(), on_failure.clone());
        std::thread::spawn(move || {
            for offset in requests {
                while offset >= sender.borrow().backlog.end() && !sender.borrow().finished {
                    let piece = match next_piece(&mut source, &sender) {
                        Ok(piece) => piece,
                        Err(error) => return fail(error),
                    };
                    let mut saved = Ok(());
                    sender.send_modify(|kept| saved = kept.add(&piece));
                    saved.unwrap_or_else(&on_loss);
                }
            }
        });
        Self { is_finite, file, on_failure, saved_end: saved.end, stored: None, kept, wanted }
    }

    pub fn of_file(file: File, on_failure: impl Fn(io::Error) + Send + Sync + 'static) -> Self {
        let (kept, wanted) = (watch::Sender::default(), mpsc::channel().0);
        let (stored, on_failure) = (Some(file), Arc::new(on_failure));
        Self { is_finite: true, file: None, on_failure, saved_end: 0, stored, kept, wanted }
    }

    /// Waits for the input at `offset`. There is none for an offset that no rank can still be at.
    pub async fn read(&self, offset: u64) -> Option<Input> {
        if self.stored.is_none() {
            let consumed_min = offset.saturating_sub(INPUT_BYTES_IN_FLIGHT_MAX as u64);
            self.kept.send_modify(|kept| kept.consumed_min = kept.consumed_min.max(consumed_min));
            let mut kept = self.kept.subscribe();
            let reach = kept.borrow().backlog.end().max(self.saved_end);
            self.wanted.send(Some(offset).filter(|&offset| offset <= reach)?).ok()?;
            kept.wait_for(|kept| offset < kept.backlog.end() || kept.finished).await.ok()?;
        }
        match block_in_place(|| self.peek(offset)) {
            Ok(bytes) => return Some(Input { offset, bytes }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => (self.on_failure)(error),
        }
        None
    }

    /// The input at `offset`, as far as it can be had with no wait. It takes nothing from a stream.
    fn peek(&self, offset: u64) -> io::Result<Vec<u8>> {
        if let Some(file) = &self.stored {
            let mut bytes = vec![0; PIECE_BYTES_MAX];
            let length = file.read_at(&mut bytes, offset)?;
            bytes.truncate(length);
            return Ok(bytes);
        }
        let backlog = &self.kept.borrow().backlog;
        match &self.file {
            _ if offset < backlog.end() => backlog.read(offset, PIECE_BYTES_MAX),
            Some(file) => file.read(offset, PIECE_BYTES_MAX),
            None => Ok(Vec::new()),
        }
    }

    /// Copies what needs no wait, until it has more than `bytes_max`.
    fn copy(&self, start: u64, bytes_max: u64, to: &mut impl Write) -> io::Result<SavedInput> {
        let (is_whole, mut end) = (self.is_finite || self.kept.borrow().finished, start);
        while end - start <= bytes_max {
            let bytes = self.peek(end)?;
            if bytes.is_empty() {
                return Ok(SavedInput { start, end, is_whole, lost: None });
            }
            to.write_all(&bytes)?;
            end += bytes.len() as u64;
        }
        Ok(SavedInput { start, end, is_whole: false, lost: None })
    }

    /// Writes all that a rollback to this snapshot could ask for and that needs no wait. No more is taken from a stream
    /// until [`Self::go_on`].
    pub async fn save(&self, snapshot: SnapshotId, file: &mut File) -> io::Result<SavedInput> {
        self.kept.send_modify(|kept| kept.is_paused = true);
        let mut kept = self.kept.subscribe();
        drop(tokio::time::timeout(READ_TIME_MAX, kept.wait_for(|kept| !kept.is_reading)).await);
        let start = kept.borrow().marks.get(&snapshot).copied().unwrap_or(0);
        block_in_place(|| self.copy(start, u64::MAX, file))
    }

    /// For a job that runs on though its input was saved.
    pub fn go_on(&self) {
        self.kept.send_modify(|kept| kept.is_paused = false);
    }

    pub fn summary(&self) -> InputSummary {
        if let Some(file) = &self.stored {
            let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
            return path.map_or(InputSummary::Partial, |path| InputSummary::Stored(path.into()));
        }
        let (start, mut bytes) = (self.kept.borrow().needed_from(), Vec::new());
        let name = self.file.as_ref().and_then(|file| file.name.clone());
        match self.copy(start, SUMMARY_BYTES_MAX, &mut bytes) {
            Ok(saved) if saved.is_whole => InputSummary::Ended(start, bytes),
            Ok(SavedInput { end: 0, .. }) => InputSummary::Awaited,
            _ => name.map_or_else(|| InputSummary::Traced(self.traced()), InputSummary::Named),
        }
    }

    fn traced(&self) -> SavedInput {
        let kept = self.kept.borrow();
        let end = kept.backlog.end();
        let trace = Trace::of(&kept.hasher, end);
        SavedInput {
            start: kept.needed_from().clamp(trace.start, end),
            end: end.max(self.saved_end),
            is_whole: false,
            lost: Some(trace),
        }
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

/// A stream is read only once it has something, so that no read is under way when the input is saved.
fn next_piece(source: &mut Source, kept: &watch::Sender<Kept>) -> io::Result<Vec<u8>> {
    let offset = kept.borrow().backlog.end();
    let from_file = source.file.as_ref().map(|file| file.consume(offset, PIECE_BYTES_MAX));
    let mut piece = from_file.transpose()?.unwrap_or_default();
    let Some(stream) = source.stream.as_mut().filter(|_| piece.is_empty()) else {
        return Ok(piece);
    };
    loop {
        stream.await_input();
        kept.send_modify(|kept| kept.is_reading = !kept.is_paused);
        if kept.borrow().is_reading {
            break;
        }
        std::thread::sleep(POLL_PERIOD);
    }
    piece.resize(PIECE_BYTES_MAX, 0);
    let length = or_empty(stream.read(&mut piece))?;
    piece.truncate(length);
    Ok(piece)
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
        (self.finished, self.is_reading) = (piece.is_empty(), false);
        self.hasher.update(piece);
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
            let ((reader, mut writer), sent) = (io::pipe().unwrap(), input.clone());
            std::thread::spawn(move || writer.write_all(&sent));
            let source = Source::of(reader).unwrap();
            let feeder = Feeder::start(source, SavedInput::default(), drop, on_loss);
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

    #[tokio::test(flavor = "multi_thread")]
    async fn a_file_takes_no_room_and_comes_again_only_while_it_is_the_same() {
        let input: Vec<_> = (0..MEMORY_BYTES_MAX as u32 / 2).flat_map(u32::to_le_bytes).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(&input, 0).unwrap();
        let (told, failures) = mpsc::channel();
        let fail = move |error| told.send(error).unwrap();
        let feeder = Feeder::start(Source::of(&file).unwrap(), SavedInput::default(), fail, drop);
        feeder.mark(SnapshotId(1), "/absent".into());
        for _course in 0..2 {
            assert!(read_all(&feeder).await == input);
            feeder.roll_back(SnapshotId(1));
        }
        let outlive_console = || feeder.summary().save(true, &mut tempfile::tempfile().unwrap());
        assert_eq!(outlive_console().unwrap().end, input.len() as u64);

        std::fs::write(&file, "edited").unwrap();
        assert!(feeder.read(0).await.is_none() && failures.try_recv().is_ok());
        assert!(outlive_console().is_err());
    }
}
