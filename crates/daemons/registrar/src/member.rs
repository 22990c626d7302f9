//! A registrar's place in Raft: raft-rs, its durable log, and the registry that the log adds up to.

use anyhow::{Context, ensure};
use causeway_membership::{Record, Registry};
use causeway_wire::{HostId, codec};
use protobuf::Message as _;
use raft::eraftpb::{self, Message, MessageType};
use raft::{RawNode, Ready, SnapshotStatus, StateRole};

use crate::log::{Base, Entry, Log, LogWrite, TermState};
use crate::{Config, Disk, Output, PeerMessage, format};

/// In Raft ticks. Each registrar waits a little longer than the one before it in the cluster file,
/// which avoids split votes as a random wait would, and replays.
const ELECTION_TICKS: usize = 8;
const ELECTION_STAGGER_TICKS: usize = 2;

const MESSAGE_BYTES_MAX: u64 = 1 << 20;

/// The log is also compacted when its entries hold this much.
const ENTRY_BYTES_MAX: usize = 8 << 20;

pub struct RaftMember {
    node: RawNode<Log>,
    registry: Registry,
    /// The index and term of the last entry that `registry` holds.
    applied: (u64, u64),
    entries_max: usize,
    /// The first registrar campaigns at once when it finds no leader, so a cluster starts quickly.
    eager_ticks: usize,
}

impl RaftMember {
    pub fn new(config: &Config, log: Log) -> anyhow::Result<Self> {
        let position = config.registrars.iter().position(|&id| id == config.own).unwrap_or(0);
        let patience = ELECTION_TICKS + position * ELECTION_STAGGER_TICKS;
        let raft = raft::Config {
            id: config.own.0,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS,
            min_election_tick: patience,
            max_election_tick: patience + 1,
            applied: log.base.index,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES_MAX,
            ..raft::Config::default()
        };
        let (registry, applied) = (decode_base(&log.base)?, (log.base.index, log.base.term));

        Ok(Self {
            node: RawNode::new(&raft, log, &slog::Logger::root(slog::Discard, slog::o!()))?,
            registry,
            applied,
            entries_max: config.entries_max,
            eager_ticks: if position == 0 { ELECTION_TICKS } else { 0 },
        })
    }

    /// What a log would add up to if all of it were committed.
    pub fn replay(log: &Log) -> anyhow::Result<Registry> {
        Self::replay_to(log, log.last_index())
    }

    /// What a log adds up to at `index`, which is not before its base.
    pub fn replay_to(log: &Log, index: u64) -> anyhow::Result<Registry> {
        let mut registry = decode_base(&log.base)?;
        let entries = log.entries.iter().take((index - log.base.index) as usize);
        for entry in entries.filter(|entry| !entry.record.is_empty()) {
            registry.apply(&codec::decode(&entry.record).context("it holds an unreadable record")?);
        }
        Ok(registry)
    }

    pub fn log(&self) -> &Log {
        self.node.store()
    }

    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// This registrar's term, if it leads and has applied every entry of earlier terms.
    pub fn leading_term(&self) -> Option<u64> {
        let raft = &self.node.raft;
        (raft.state == StateRole::Leader && self.applied.1 == raft.term).then_some(raft.term)
    }

    pub fn tick(&mut self) {
        self.node.tick();
        let raft = &self.node.raft;
        self.eager_ticks = if raft.leader_id == raft::INVALID_ID { self.eager_ticks } else { 0 };
        if self.eager_ticks > 0 && raft.state != StateRole::Candidate {
            self.eager_ticks -= 1;
            self.node.campaign().ok();
        }
    }

    /// After a pause, the votes that it holds may have been forgotten by those who gave them.
    pub fn end_candidacy(&mut self) {
        if self.node.raft.state == StateRole::Candidate {
            self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
        }
    }

    /// Stops leading or campaigning. It still votes.
    pub fn abstain(&mut self) {
        if self.node.raft.state != StateRole::Follower {
            self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
        }
    }

    /// Stops leading, and has a peer stand at once if it has the whole log. An open election goes to the
    /// first in the cluster file. Raft takes no proposal during a transfer, so its end is not awaited.
    pub fn hand_over(&mut self, peer: HostId) {
        self.node.transfer_leader(peer.0);
        self.abstain();
    }

    pub fn step(&mut self, from: HostId, bytes: &[u8]) -> anyhow::Result<()> {
        let Ok(message) = Message::parse_from_bytes(bytes) else { return Ok(()) };
        let raft = &self.node.raft;
        let is_heartbeat =
            message.msg_type == MessageType::MsgHeartbeat && message.term >= raft.term;
        ensure!(
            !is_heartbeat || message.commit <= raft.raft_log.last_index(),
            "the leader counts on entries that this registrar does not hold"
        );
        if message.from == from.0 {
            // Raft rejects only what it may ignore.
            self.node.step(message).ok();
        }
        Ok(())
    }

    pub fn propose(&mut self, record: &Record) -> anyhow::Result<()> {
        Ok(self.node.propose(Vec::new(), codec::encode(record))?)
    }

    /// Writes what Raft wants written, and only then queues its messages. Returns the records that
    /// have been committed. After an error the member must not be used again.
    pub fn advance(
        &mut self,
        disk: &mut impl Disk,
        output: &mut Output,
    ) -> anyhow::Result<Vec<Record>> {
        let (mut records, applied_before) = (Vec::new(), self.applied);
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            self.persist(&ready, disk).context("it cannot write its log")?;
            let mut messages = ready.take_messages();
            messages.extend(ready.take_persisted_messages());
            self.apply(ready.take_committed_entries(), &mut records, output)?;
            let mut rest = self.node.advance(ready);
            if let Some(commit) = rest.commit_index() {
                self.node.mut_store().term_state.commit = commit;
            }
            messages.extend(rest.take_messages());
            self.apply(rest.take_committed_entries(), &mut records, output)?;
            self.node.advance_apply();
            for message in messages {
                if message.msg_type == MessageType::MsgSnapshot {
                    // If it is lost, the follower rejects the next append and gets it again.
                    self.node.report_snapshot(message.to, SnapshotStatus::Finish);
                }
                output
                    .to_peers
                    .push((HostId(message.to), PeerMessage::Raft(message.write_to_bytes()?)));
            }
        }
        if self.applied != applied_before {
            self.compact(disk);
        }
        Ok(records)
    }

    fn persist(&mut self, ready: &Ready, disk: &mut impl Disk) -> anyhow::Result<()> {
        let log = self.node.mut_store();
        let is_restored = !ready.snapshot().is_empty();
        if is_restored {
            let eraftpb::SnapshotMetadata { index, term, .. } = *ready.snapshot().get_metadata();
            let base = Base { index, term, registry: ready.snapshot().data.to_vec() };
            (self.registry, self.applied) = (decode_base(&base)?, (index, term));
            (log.base, log.entries, log.term_state.commit) = (base, Vec::new(), index);
        }
        let entry =
            |entry: &eraftpb::Entry| Entry { term: entry.term, record: entry.data.to_vec() };
        let write = LogWrite {
            term_state: ready.hs().map_or(log.term_state, |hard| TermState {
                term: hard.term,
                vote: hard.vote,
                commit: hard.commit,
            }),
            from: ready.entries().first().map_or(log.last_index() + 1, |entry| entry.index),
            entries: ready.entries().iter().map(entry).collect(),
        };
        if ready.must_sync() && !is_restored {
            disk.append(&format::frame(&write))?;
            // A lone registrar has no other copy. With a frame after it, damage to this write cannot
            // pass for a torn end.
            if log.voters.len() == 1 {
                let from = write.from + write.entries.len() as u64;
                let seal = LogWrite { term_state: write.term_state, from, entries: Vec::new() };
                disk.append(&format::frame(&seal))?;
            }
        }
        ensure!(log.amend(write), "Raft's entries do not follow it");
        if is_restored {
            disk.replace(&format::whole(log))?;
        }
        Ok(())
    }

    fn apply(
        &mut self,
        entries: Vec<eraftpb::Entry>,
        records: &mut Vec<Record>,
        output: &mut Output,
    ) -> anyhow::Result<()> {
        for entry in entries {
            self.applied = (entry.index, entry.term);
            if !entry.data.is_empty() {
                let record =
                    codec::decode(&entry.data).context("the log holds an unreadable record")?;
                output.changed.extend(self.registry.apply(&record));
                records.push(record);
            }
        }
        Ok(())
    }

    /// If the shorter file does not fit, the longer one serves on: later writes follow either.
    fn compact(&mut self, disk: &mut impl Disk) {
        let log = self.node.mut_store();
        let bytes: usize = log.entries.iter().map(|entry| entry.record.len()).sum();
        if log.entries.len() >= self.entries_max || bytes >= ENTRY_BYTES_MAX {
            log.compact(self.applied.0, codec::encode(&self.registry));
            if let Err(error) = disk.replace(&format::whole(log)) {
                tracing::warn!("cannot compact the log: {error}");
            }
        }
    }
}

fn decode_base(base: &Base) -> anyhow::Result<Registry> {
    if base.index == 0 {
        return Ok(Registry::default());
    }
    codec::decode(&base.registry).context("it holds an unreadable snapshot")
}
