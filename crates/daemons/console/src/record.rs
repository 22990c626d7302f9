//! The console's [`Transcript`] in the undo journal, from which `resume` goes on as a rollback would have.
//! See `journal/the-consoles-record.md`.
//!
//! The file has a few [`Word`]s that are changed in place, and then [`Frame`]s: the whole transcript as it once was, and
//! all that has been entered since. It is written anew at each mark, and when it has grown. Zeros at its end hold room
//! for the job's effects, which a full disk must not keep out.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use causeway_process::own::OwnDirectory;
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::effects::Effects;
use crate::input::backlog::share_of_disk;
use crate::journal_lock::{JournalLock, unless_absent};
use crate::transcript::{Entry, Transcript};

pub const NAME: &str = "console-record";

const FORMAT: u64 = 1;

const RESERVE_BYTES: u64 = 64 << 10;

/// The file is written anew once its entries take this much, and more than what came before them.
const ENTRY_BYTES_MAX: u64 = 8 << 20;

const WORD_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy)]
enum Word {
    Format,
    /// The frames up to this offset have been synced, so none of them is torn.
    SyncedEnd,
    /// The kernel that has every frame, even if its disk has not. It is zero once an entry has been left out.
    Kernel,
    /// How many bytes standard output has taken.
    OutputGiven,
    ErrorGiven,
}

const WORDS: usize = Word::ErrorGiven as usize + 1;

#[derive(Serialize, Deserialize)]
enum Frame<T = Transcript, E = Entry, F = Effects> {
    Transcript(T),
    /// More of the output that the transcript holds.
    Held(Vec<u8>),
    Entry(E),
    LetGo,
    Effects(F),
}

type NewFrame<'a> = Frame<&'a Transcript, &'a Entry, &'a Effects>;

pub struct Record {
    file: Arc<File>,
    end: u64,
    length: u64,
    renewal_at: u64,
    is_behind: bool,
}

fn own_kernel() -> u64 {
    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id");
    boot_id.map_or_else(|_| rand::random(), |id| checksum(&id))
}

fn checksum(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

fn set(file: &File, word: Word, value: u64) -> io::Result<()> {
    file.write_all_at(&value.to_le_bytes(), (word as usize * WORD_BYTES) as u64)
}

fn encode(frame: &NewFrame) -> Vec<u8> {
    let body = codec::encode(frame);
    [[body.len() as u64, checksum(&body)].map(u64::to_le_bytes).as_flattened(), &body].concat()
}

impl Record {
    /// Takes the place of any earlier one. The transcript's printer must have been synced.
    pub fn write(journal_lock: &JournalLock, transcript: &mut Transcript) -> io::Result<Self> {
        let mut end = (WORDS * WORD_BYTES) as u64;
        let file = Arc::new(journal_lock.publish(NAME, |file| {
            let held = transcript.printer.held().map(|bytes| bytes.map(Frame::Held));
            for frame in [Ok(Frame::Transcript(&*transcript))].into_iter().chain(held) {
                let bytes = encode(&frame?);
                file.write_all_at(&bytes, end)?;
                end += bytes.len() as u64;
            }
            file.write_all_at(&[0; RESERVE_BYTES as usize], end)?;
            let words =
                [(Word::Format, FORMAT), (Word::SyncedEnd, end), (Word::Kernel, own_kernel())];
            words.into_iter().try_for_each(|(word, value)| set(file, word, value))
        })?);
        transcript.printer.tally([Word::OutputGiven, Word::ErrorGiven].map(|word| {
            let file = Arc::downgrade(&file);
            // A count that is too low only makes `resume` give those bytes again, which it says.
            Box::new(move |given| drop(file.upgrade().map(|file| set(&file, word, given)))) as _
        }));
        let renewal_at = end + end.max(ENTRY_BYTES_MAX.min(share_of_disk(&file) / 16));
        Ok(Self { file, end, length: end + RESERVE_BYTES, renewal_at, is_behind: false })
    }

    /// Whether it lacks entries, though no effect.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn is_long(&self) -> bool {
        self.end > self.renewal_at && !self.is_behind
    }

    /// Comes before the entry is applied.
    pub fn enter(&mut self, entry: &Entry) {
        self.follow(&Frame::Entry(entry));
    }

    /// Comes before held output is let go.
    pub fn let_go(&mut self) {
        self.follow(&Frame::LetGo);
    }

    fn follow(&mut self, frame: &NewFrame) {
        if !self.is_behind && self.append(frame, RESERVE_BYTES).is_err() {
            self.fall_behind();
        }
    }

    /// For when its entries no longer add up to the transcript.
    pub fn fall_behind(&mut self) {
        self.is_behind = true;
        // A disk that refuses even this is tried again with the whole record.
        let _ = set(&self.file, Word::Kernel, 0);
    }

    /// They are on the disk when it returns.
    pub fn save_effects(&mut self, effects: &Effects) -> io::Result<()> {
        self.append(&Frame::Effects(effects), 0)?;
        self.sync()
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().and_then(|()| set(&self.file, Word::SyncedEnd, self.end))
    }

    fn append(&mut self, frame: &NewFrame, reserve_bytes: u64) -> io::Result<()> {
        let bytes = encode(frame);
        let end = self.end + bytes.len() as u64;
        if end + reserve_bytes > self.length {
            let length = end + 2 * reserve_bytes;
            if reserve_bytes > 0 && length > share_of_disk(&self.file) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.file.write_all_at(&vec![0; (length - self.length) as usize], self.length)?;
            self.length = length;
        }
        self.file.write_all_at(&bytes, self.end).map(|()| self.end = end)
    }

    /// For a record that lacks an effect. `resume` refuses the job until there is a new one.
    pub fn void(journal: &Path) -> io::Result<()> {
        let file = OwnDirectory::open(journal)
            .and_then(|it| File::options().write(true).truncate(true).open(it.join(NAME)));
        unless_absent(file.and_then(|file| file.sync_all()))
    }

    /// The transcript, which prints nowhere. There is none if no console has left one.
    pub fn load(journal: &Path) -> io::Result<Option<Transcript>> {
        let mut file = match File::open(OwnDirectory::open(journal)?.join(NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => BufReader::new(file?),
        };
        let damaged = || io::Error::other("it is damaged, or its console could not write it");
        let words: [u64; WORDS] = read_words(&mut file)?.ok_or_else(damaged)?;
        let word = |word: Word| words[word as usize];
        if word(Word::Format) != FORMAT {
            return Err(io::Error::other("another release wrote it"));
        }
        let mut end = (WORDS * WORD_BYTES) as u64;
        let Some(Frame::Transcript(mut transcript)) = read_frame(&mut file, &mut end)? else {
            return Err(damaged());
        };
        transcript.printer.spill_to(journal);
        while let Some(frame) = read_frame(&mut file, &mut end)? {
            match frame {
                Frame::Transcript(_) => return Err(damaged()),
                Frame::Held(bytes) => transcript.printer.hold_again(&bytes)?,
                Frame::Entry(entry) => transcript.apply(&entry)?,
                Frame::LetGo => transcript.printer.let_go()?,
                Frame::Effects(effects) => transcript.effects = effects,
            }
        }
        if end < word(Word::SyncedEnd) {
            return Err(damaged());
        }
        let is_whole = transcript.is_closed || word(Word::Kernel) == own_kernel();
        transcript.printer.recall([Word::OutputGiven, Word::ErrorGiven].map(word), is_whole);
        Ok(Some(transcript))
    }
}

fn read_words<const COUNT: usize>(file: &mut impl Read) -> io::Result<Option<[u64; COUNT]>> {
    let mut words = [[0; WORD_BYTES]; COUNT];
    match file.read_exact(words.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(words.map(u64::from_le_bytes))),
    }
}

/// Gives nothing at the zeros after the last, or at one in which its writer died.
fn read_frame(file: &mut impl Read, end: &mut u64) -> io::Result<Option<Frame>> {
    let (Some([length, sum]), mut body) = (read_words(file)?, Vec::new()) else { return Ok(None) };
    file.take(length).read_to_end(&mut body)?;
    if checksum(&body) != sum {
        return Ok(None);
    }
    *end += 2 * WORD_BYTES as u64 + length;
    codec::decode(&body).map(Some)
}
