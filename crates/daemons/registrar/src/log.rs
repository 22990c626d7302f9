//! Raft's durable state, held in memory.

use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    /// The registrars, in ascending order. A majority of any other set would not overlap theirs.
    pub voters: Vec<u64>,
    pub term_state: TermState,
    pub base: Base,
    /// The first follows the base.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermState {
    pub term: u64,
    pub vote: u64,
    /// The commit index may lag on disk: a leader tells it again.
    pub commit: u64,
}

/// Stands for every entry up to `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub index: u64,
    pub term: u64,
    /// An encoded registry. It is empty at index zero.
    pub registry: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    /// An encoded record, or nothing for the entry that opens a term.
    pub record: Vec<u8>,
}

/// One write: it replaces every entry from index `from` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogWrite {
    pub term_state: TermState,
    pub from: u64,
    pub entries: Vec<Entry>,
}

impl Log {
    pub fn last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    /// Of two logs, the one that is greater by this holds every committed entry of the other.
    pub fn recency(&self) -> (u64, u64) {
        (self.entries.last().map_or(self.base.term, |entry| entry.term), self.last_index())
    }

    /// Whether this log holds what `other` has committed, as far as neither has compacted that.
    pub fn extends(&self, other: &Self) -> bool {
        use raft::Storage;
        let mut shared = self.base.index.max(other.base.index)..=other.term_state.commit;
        shared.all(|index| match (self.entry(index), other.entry(index)) {
            (Ok(own), Ok(other)) => own == other,
            _ => self.term(index).ok() == other.term(index).ok(),
        })
    }

    pub fn is_sound(&self) -> bool {
        self.base.index.checked_add(self.entries.len() as u64).is_some()
            && (self.base.index..=self.last_index()).contains(&self.term_state.commit)
    }

    /// False, with nothing changed, if it would leave a gap or reach into the base.
    pub fn amend(&mut self, write: LogWrite) -> bool {
        let fits = (self.base.index + 1..=self.last_index() + 1).contains(&write.from);
        if fits {
            self.entries.truncate((write.from - self.base.index - 1) as usize);
            self.entries.extend(write.entries);
            self.term_state = write.term_state;
        }
        fits
    }

    /// Replaces the entries up to `index`, which are committed, with what they add up to.
    pub fn compact(&mut self, index: u64, registry: Vec<u8>) {
        let last = self.entries.drain(..(index - self.base.index) as usize).next_back();
        self.base = Base { index, term: last.map_or(self.base.term, |entry| entry.term), registry };
        self.term_state.commit = self.term_state.commit.max(index);
    }

    fn configuration(&self) -> ConfState {
        ConfState { voters: self.voters.clone(), ..ConfState::default() }
    }

    fn entry(&self, index: u64) -> Result<&Entry, StorageError> {
        let at = index.checked_sub(self.base.index + 1).ok_or(StorageError::Compacted)?;
        self.entries.get(at as usize).ok_or(StorageError::Unavailable)
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let TermState { term, vote, commit } = self.term_state;
        Ok(RaftState::new(
            HardState { term, vote, commit, ..HardState::default() },
            self.configuration(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let mut entries = Vec::new();
        for index in low..high {
            let Entry { term, record } = self.entry(index)?.clone();
            entries.push(eraftpb::Entry { index, term, data: record.into(), ..Default::default() });
        }
        raft::util::limit_size(&mut entries, bytes_max.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == self.base.index {
            return Ok(self.base.term);
        }
        Ok(self.entry(index)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index())
    }

    fn snapshot(&self, wanted: u64, _: u64) -> raft::Result<Snapshot> {
        let base = &self.base;
        if base.index < wanted.max(1) {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut snapshot = Snapshot { data: base.registry.clone().into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (base.index, base.term);
        metadata.set_conf_state(self.configuration());
        Ok(snapshot)
    }
}
