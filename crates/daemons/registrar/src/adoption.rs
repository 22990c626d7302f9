//! Stores the log with which a registrar has caught up.

use std::io::ErrorKind;

use causeway_wire::codec;
use raft::Storage;

use crate::log::{Log, LogWrite, TermState};
use crate::member::RaftMember;
use crate::{Disk, format};

/// Gives the log as the disk now has it. A full disk has no room for a new file, but the old one has its reserve.
pub fn store(log: Log, disk: &mut impl Disk) -> anyhow::Result<Log> {
    let Err(error) = disk.replace(&format::whole(&log)) else { return Ok(log) };
    if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        && let Some(file) = disk.read()?.filter(|file| format::is_current(file))
        && let (mut stored, unread) = format::parse(&file)?
        && let Some(write) = difference(&stored, &log)
    {
        disk.reopen(file.len() - unread)?;
        disk.append(&format::frame(&write))?;
        stored.amend(write);
        return Ok(stored);
    }
    Err(error.into())
}

/// The write that turns one log into the other, if they agree in all that either has compacted.
fn difference(old: &Log, new: &Log) -> Option<LogWrite> {
    let base = old.base.index.max(new.base.index);
    let state = |log: &Log| {
        Some((log.term(base).ok()?, codec::encode(&RaftMember::replay_to(log, base).ok()?)))
    };
    if old.voters != new.voters || state(old)? != state(new)? {
        return None;
    }
    let [had, wanted] = [old, new].map(|log| &log.entries[(base - log.base.index) as usize..]);
    let shared = had.iter().zip(wanted).take_while(|(had, wanted)| had == wanted).count();
    Some(LogWrite {
        term_state: TermState { commit: new.term_state.commit.max(base), ..new.term_state },
        from: base + shared as u64 + 1,
        entries: wanted[shared..].to_vec(),
    })
}

#[cfg(test)]
mod tests {
    use causeway_membership::Record;

    use super::*;
    use crate::log::Entry;

    fn log(lineage: u64, terms: &[u64], compacted: u64) -> Log {
        let entry = |&term| Entry { term, record: codec::encode(&Record::Found { lineage }) };
        let mut log = Log { entries: terms.iter().map(entry).collect(), ..Log::default() };
        log.compact(compacted, codec::encode(&RaftMember::replay_to(&log, compacted).unwrap()));
        log
    }

    #[test]
    fn a_log_is_amended_however_far_each_is_compacted() {
        for (own, other) in [(0, 0), (2, 0), (0, 2), (1, 2)] {
            let (mut old, new) = (log(7, &[1, 1, 2], own), log(7, &[1, 1, 3, 3], other));
            assert!(old.amend(difference(&old, &new).unwrap()) && old.is_sound());
            assert_eq!(old.entries, log(7, &[1, 1, 3, 3], own).entries);
        }
    }

    #[test]
    fn no_amendment_spans_a_gap_or_joins_two_histories() {
        assert_eq!(difference(&log(7, &[1], 0), &log(7, &[1, 1, 1], 2)), None);
        assert_eq!(difference(&log(8, &[1, 1], 0), &log(7, &[1, 1, 1], 2)), None);
    }
}
