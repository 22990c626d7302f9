//! A history in memory, with each operation's start and end brought together.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use causeway_wire::{DomainId, Epoch, MemberId, NodeId};
use rustc_hash::FxHashMap;

use crate::record::{EXTENSION, HEADER};
use crate::{Envelope, Event, Fingerprint, Operation, Record, ResizeOutcome, SendOutcome};

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{} is damaged at byte {offset}, or is from another version of Causeway", path.display())]
    Damaged { path: PathBuf, offset: usize },
    #[error("{} holds no rank's history; `causeway run --history DIR` records one", .0.display())]
    Empty(PathBuf),
}

/// All that was recorded about one job.
#[derive(Default)]
pub struct History {
    pub(crate) members: BTreeMap<MemberId, Member>,
    pub(crate) groups: FxHashMap<Fingerprint, Vec<MemberId>>,
    pub(crate) resizes: Vec<Resize>,
    /// Whether `run` reported success for a job that was not elastic.
    pub(crate) fixed_job_succeeded: bool,
    /// Members that two processes acted as.
    pub(crate) doubles: Vec<MemberId>,
}

#[derive(Default)]
pub(crate) struct Member {
    pub buffered_sends: bool,
    /// If not, the member died, and its last actions may be missing.
    pub finished: bool,
    pub adoptions: Vec<Adoption>,
    /// These three are in the order of posting.
    pub sends: Vec<Send>,
    pub receives: Vec<Receive>,
    pub calls: Vec<Call>,
    pub returns: Vec<Envelope>,
    /// The first of each run of operations that have no record: receives that were cancelled, failed
    /// or are still open. These ascend.
    pub unrecorded: Vec<Operation>,
}

pub(crate) struct Adoption {
    pub unix_ns: u64,
    pub epoch: Epoch,
    pub seats: Fingerprint,
    pub size: u32,
    pub node: Option<NodeId>,
    pub is_rollback: bool,
}

pub(crate) struct Send {
    pub operation: Operation,
    pub to: Envelope,
    pub payload: Fingerprint,
    pub outcome: Option<SendOutcome>,
    pub posted_unix_ns: u64,
    pub ended_unix_ns: u64,
}

pub(crate) struct Receive {
    pub operation: Operation,
    pub from: Envelope,
    pub any_tag: bool,
    pub payload: Option<Fingerprint>,
}

pub(crate) struct Call {
    pub operation: Operation,
    pub name: String,
    pub context: u64,
    pub epoch: Epoch,
    pub group: Fingerprint,
    pub input: Option<Fingerprint>,
    pub succeeded: bool,
    pub result: Option<Fingerprint>,
}

pub(crate) struct Resize {
    pub base: Epoch,
    pub seats: Fingerprint,
    pub domains: Vec<DomainId>,
    /// Present for a drain that may overlap others.
    pub drain_moves: Option<Vec<(MemberId, NodeId)>>,
    pub outcome: ResizeOutcome,
    pub asked_unix_ns: u64,
    pub ended_unix_ns: u64,
}

impl Member {
    /// The epoch in which it left in good order.
    pub fn left_in(&self) -> Option<Epoch> {
        self.adoptions.iter().find(|adoption| adoption.node.is_none()).map(|left| left.epoch)
    }
}

impl History {
    /// Reads a directory. This takes about 150 bytes of memory for each message.
    pub fn read(directory: &Path) -> Result<Self, ReadError> {
        let unreadable =
            |path: &Path, cause| ReadError::Unreadable { path: path.to_owned(), cause };
        let mut history = Self::default();
        for entry in fs::read_dir(directory).map_err(|cause| unreadable(directory, cause))? {
            let path = entry.map_err(|cause| unreadable(directory, cause))?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                let bytes = fs::read(&path).map_err(|cause| unreadable(&path, cause))?;
                history.add_file(&bytes).map_err(|offset| ReadError::Damaged { path, offset })?;
            }
        }
        if history.members.is_empty() {
            return Err(ReadError::Empty(directory.to_owned()));
        }
        Ok(history)
    }

    /// A killed writer may leave part of a record at the end. Any other flaw gives its offset.
    pub(crate) fn add_file(&mut self, bytes: &[u8]) -> Result<(), usize> {
        if HEADER.starts_with(bytes) {
            return Ok(());
        }
        let mut rest = bytes.strip_prefix(HEADER).ok_or(0usize)?;
        let mut damaged = false;
        self.add_writer(std::iter::from_fn(|| match postcard::take_from_bytes(rest) {
            Ok((record, after)) => {
                rest = after;
                Some(record)
            }
            Err(error) => {
                damaged = error != postcard::Error::DeserializeUnexpectedEnd;
                None
            }
        }));
        if damaged { Err(bytes.len() - rest.len()) } else { Ok(()) }
    }

    /// Adds all the records of one writer, in their order.
    pub fn add_writer(&mut self, records: impl IntoIterator<Item = Record>) {
        let mut identity = None;
        let mut member = Member::default();
        let mut resize = None;
        let mut is_restored = false;
        for Record { unix_ns, event } in records {
            match event {
                Event::Started { member: id, buffered_sends } => {
                    (identity, member.buffered_sends) = (Some(id), buffered_sends);
                }
                Event::Adopted { epoch, seats, size, node } => {
                    let is_rollback = std::mem::take(&mut is_restored);
                    member.adoptions.push(Adoption {
                        unix_ns,
                        epoch,
                        seats,
                        size,
                        node,
                        is_rollback,
                    });
                }
                Event::RolledBack => is_restored = true,
                Event::Sent { operation, to, payload } => {
                    let (outcome, posted_unix_ns, ended_unix_ns) = (None, unix_ns, 0);
                    let send =
                        Send { operation, to, payload, outcome, posted_unix_ns, ended_unix_ns };
                    insert(&mut member.sends, send, |send| send.operation);
                }
                Event::SendEnded { operation, outcome } => {
                    if let Some(send) = find(&mut member.sends, operation, |send| send.operation) {
                        (send.outcome, send.ended_unix_ns) = (Some(outcome), unix_ns);
                    }
                }
                Event::Returned { to } => member.returns.push(to),
                Event::Received { operation, from, any_tag, payload } => {
                    member.receives.push(Receive { operation, from, any_tag, payload });
                }
                Event::Group { group, members } => {
                    self.groups.insert(group, members);
                }
                Event::Collective { operation, name, context, epoch, group, input } => {
                    let (succeeded, result) = (false, None);
                    let call =
                        Call { operation, name, context, epoch, group, input, succeeded, result };
                    insert(&mut member.calls, call, |call| call.operation);
                }
                Event::CollectiveEnded { operation, succeeded, result } => {
                    if let Some(call) = find(&mut member.calls, operation, |call| call.operation) {
                        (call.succeeded, call.result) = (succeeded, result.filter(|_| succeeded));
                    }
                }
                Event::Finished => member.finished = true,
                Event::ResizeAsked { base, seats, domains } => {
                    let (asked_unix_ns, drain_moves) = resize
                        .map_or((unix_ns, None), |it: Resize| (it.asked_unix_ns, it.drain_moves));
                    let (outcome, ended_unix_ns) = (ResizeOutcome::Pending, 0);
                    resize = Some(Resize {
                        base,
                        seats,
                        domains,
                        drain_moves,
                        outcome,
                        asked_unix_ns,
                        ended_unix_ns,
                    });
                }
                Event::DrainAsked { moves } => {
                    if let Some(resize) = &mut resize {
                        resize.drain_moves = Some(moves);
                    }
                }
                Event::ResizeEnded { outcome } => {
                    if let Some(resize) = &mut resize {
                        (resize.outcome, resize.ended_unix_ns) = (outcome, unix_ns);
                    }
                }
                Event::JobEnded { status, elastic } => {
                    self.fixed_job_succeeded = status == 0 && !elastic
                }
            }
        }
        self.resizes.extend(resize);
        // A joiner that was never admitted has no epoch, and was never a member.
        if let Some(id) = identity.filter(|_| !member.adoptions.is_empty()) {
            self.add_member(id, member);
        }
    }

    fn add_member(&mut self, id: MemberId, mut member: Member) {
        member.receives.sort_by_key(|receive| receive.operation);
        let mut operations: Vec<_> = (member.sends.iter().map(|send| send.operation))
            .chain(member.receives.iter().map(|receive| receive.operation))
            .chain(member.calls.iter().map(|call| call.operation))
            .collect();
        operations.sort();
        let due = operations.iter().map(|operation| Operation(operation.0.saturating_add(1)));
        let pairs = [Operation(0)].into_iter().chain(due).zip(&operations);
        member.unrecorded = pairs.filter(|(due, found)| due < found).map(|(due, _)| due).collect();
        // Two live copies of a moved process would number their operations alike, in one file.
        let repeats = operations.windows(2).any(|pair| pair[0] == pair[1]);
        if self.members.insert(id, member).is_some() || repeats {
            self.doubles.push(id);
        }
    }
}

/// Threads may write their records a little out of order.
fn insert<T>(items: &mut Vec<T>, item: T, key: impl Fn(&T) -> Operation) {
    let later = items.iter().rev().take_while(|other| key(other) > key(&item)).count();
    items.insert(items.len() - later, item);
}

fn find<T>(items: &mut [T], wanted: Operation, key: impl Fn(&T) -> Operation) -> Option<&mut T> {
    items.binary_search_by_key(&wanted, key).ok().map(|at| &mut items[at])
}
