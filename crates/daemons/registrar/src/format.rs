//! The log file's format.
//!
//! ```text
//! "causeway-log"  version: u32  frame(Log)  frame(LogWrite)...
//! frame = length: u32  postcard bytes  first 8 bytes of their BLAKE3 hash
//! ```
//!
//! Numbers are little-endian. Any change to a type inside a frame (records, events, jobs) needs a
//! new version and a way to read the old one ([`stored`]); `tests/samples` holds a log of each version.

use anyhow::{Context, ensure};
use causeway_membership::{Record, Registry};
use causeway_wire::{codec, stored};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::log::{Log, LogWrite};

const MAGIC: &[u8; 12] = b"causeway-log";
pub const VERSION: u32 = stored::FORMAT;
const CHECK_BYTES: usize = 8;
const SECTOR_BYTES: usize = 512;

pub fn whole(log: &Log) -> Vec<u8> {
    [MAGIC.as_slice(), &VERSION.to_le_bytes(), &frame(log)].concat()
}

pub fn frame(value: &impl Serialize) -> Vec<u8> {
    let mut frame = codec::frame(value);
    let check = blake3::hash(&frame[codec::LENGTH_BYTES..]);
    frame.extend(&check.as_bytes()[..CHECK_BYTES]);
    frame
}

/// Reads a file up to its first damaged frame. What is left is an old disk, which the restart rule
/// makes safe. Also gives the number of bytes that it passed over.
pub fn parse(bytes: &[u8]) -> anyhow::Result<(Log, usize)> {
    if bytes.is_empty() {
        return Ok((Log::default(), 0));
    }
    let header = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (version, mut rest) = header.context("it is not a registrar's log")?;
    let version = u32::from_le_bytes(*version);
    ensure!(
        (1..=VERSION).contains(&version),
        "its format is version {version}, and this causeway reads up to {VERSION}"
    );
    let mut log: Log = take(&mut rest).filter(Log::is_sound).context(
        "its first part is damaged. If the other registrars run, move it away and start again",
    )?;
    let mut unread = rest.len();
    while take::<LogWrite>(&mut rest).is_some_and(|write| log.amend(write)) {
        unread = rest.len();
    }
    ensure!(log.is_sound(), "it commits entries that it does not hold");
    if version < VERSION {
        upgrade(&mut log, version).context("it holds an unreadable record")?;
    }
    Ok((log, unread))
}

fn upgrade(log: &mut Log, version: u32) -> std::io::Result<()> {
    if log.base.index > 0 {
        log.base.registry = stored::upgrade::<Registry>(version, &log.base.registry)?;
    }
    for entry in log.entries.iter_mut().filter(|entry| !entry.record.is_empty()) {
        entry.record = stored::upgrade::<Record>(version, &entry.record)?;
    }
    Ok(())
}

/// Whether today's frames may follow in this file.
pub fn is_current(file: &[u8]) -> bool {
    file.strip_prefix(MAGIC).is_some_and(|rest| rest.starts_with(&VERSION.to_le_bytes()))
}

/// Whether what follows a file's `sound` bytes is what a crash leaves of one write: its start, and zeros in place of
/// any of the rest. A lone registrar's confirmed write has a second frame after it.
pub fn is_torn_end(file: &[u8], sound: usize) -> bool {
    let unread = &file[sound..];
    let Some(&length) = unread.first_chunk() else { return true };
    let is_one_write = if unread.iter().all(|&byte| byte == 0) {
        // A disk that loses sectors also leaves zeros, but not in a sector whose start is sound.
        (1..=SECTOR_BYTES - codec::LENGTH_BYTES).contains(&(sound % SECTOR_BYTES))
    } else {
        unread.len() <= codec::LENGTH_BYTES + u32::from_le_bytes(length) as usize + CHECK_BYTES
    };
    is_one_write && (0..unread.len()).all(|at| take::<LogWrite>(&mut &unread[at..]).is_none())
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest.strip_prefix(&blake3::hash(body).as_bytes()[..CHECK_BYTES])?;
    codec::decode(body).ok()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::log::{Entry, TermState};

    /// A file, and the log as it stood after each write.
    fn history() -> (Vec<u8>, Vec<Log>) {
        let mut log = Log::default();
        let (mut file, mut stages) = (whole(&log), vec![log.clone()]);
        for term in 1..6 {
            let write = LogWrite {
                term_state: TermState { term, vote: 7, commit: term - 1 },
                from: term,
                entries: vec![Entry { term, record: vec![term as u8; 9] }; 2],
            };
            file.extend(frame(&write));
            assert!(log.amend(write));
            stages.push(log.clone());
        }
        (file, stages)
    }

    #[test]
    fn a_torn_file_reads_as_an_earlier_one() {
        let (file, stages) = history();
        assert_eq!(parse(&file).unwrap(), (stages[5].clone(), 0));
        for length in whole(&stages[0]).len()..file.len() {
            assert!(stages[..5].contains(&parse(&file[..length]).unwrap().0));
        }
    }

    #[test]
    fn damage_gives_an_earlier_log_or_an_error() {
        let (file, stages) = history();
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut damaged = file.clone();
            damaged[random.random_range(0..file.len())] ^= random.random_range(1..=255);
            if let Ok((log, unread)) = parse(&damaged) {
                assert!(stages[..5].contains(&log) && unread > 0);
            }
        }
    }

    #[test]
    fn damage_before_the_last_write_is_told_from_a_torn_end() {
        let (file, stages) = history();
        let hides = |file: &[u8]| !is_torn_end(file, file.len() - parse(file).unwrap().1);
        let first = whole(&stages[0]).len();
        assert!((first..=file.len()).all(|length| !hides(&file[..length])));
        for at in first..file.len() - (file.len() - first) / 5 {
            let mut damaged = file.clone();
            damaged[at] ^= 0x55;
            assert!(hides(&damaged));
        }
    }

    #[test]
    fn zeros_are_a_torn_end_only_if_they_can_hide_no_confirmed_write() {
        let (file, stages) = history();
        let write_bytes = (file.len() - whole(&stages[0]).len()) / 5;
        let is_torn = |zeros: usize| {
            let zeroed = [&file[..file.len() - zeros], &vec![0; zeros]].concat();
            is_torn_end(&zeroed, zeroed.len() - parse(&zeroed).unwrap().1)
        };
        assert!((1..=write_bytes).all(is_torn));
        assert!(!(write_bytes + CHECK_BYTES..2 * write_bytes).any(is_torn));
        assert!(!is_torn_end(&[0; 2 * SECTOR_BYTES], SECTOR_BYTES));
    }

    #[test]
    fn another_version_is_named_in_the_error() {
        let (mut file, _) = history();
        let next = VERSION + 1;
        file[MAGIC.len()..][..4].copy_from_slice(&next.to_le_bytes());
        assert!(parse(&file).unwrap_err().to_string().contains(&format!("version {next},")));
    }
}
