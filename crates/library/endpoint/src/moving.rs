//! The rank's side of a move: answering a survey, and freezing.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixDatagram;
use std::sync::{LazyLock, Weak};

use causeway_checkpoint::{Outcome, Review};
use causeway_shared_memory::Port;
use causeway_wire::local::{TICKET_VARIABLE, Ticket};
use causeway_wire::{AttemptId, MemberId, codec};
use parking_lot::Mutex;

use crate::Endpoint;
use crate::paths::fenced::Fenced;

/// Members that must be on one node for as long as something lasts.
struct Tie {
    reason: Weak<dyn Any + Send + Sync>,
    members: Vec<MemberId>,
}

static TIES: Mutex<Vec<Tie>> = Mutex::new(Vec::new());

static PASSING_SOCKETS: Mutex<BTreeMap<u64, UnixDatagram>> = Mutex::new(BTreeMap::new());

/// It is locked during a stop, so that no thread of a new copy reads the old name.
static NODE_NAME: LazyLock<Mutex<String>> = LazyLock::new(|| {
    let ticket = std::env::var(TICKET_VARIABLE).ok().and_then(|text| Ticket::from_text(&text));
    Mutex::new(ticket.map_or_else(crate::runtime::host_name, |ticket| ticket.node_name))
});

/// The node that this rank runs on now. Call it once before the ticket leaves the environment.
pub fn node_name() -> String {
    NODE_NAME.lock().clone()
}

/// Gives `work` the sockets, by any keys, that the library has to neighbours for the length of a call. Each stop closes
/// them all, and none comes during `work`, which must not take the library's lock.
pub fn with_passing_sockets<T>(work: impl FnOnce(&mut BTreeMap<u64, UnixDatagram>) -> T) -> T {
    work(&mut PASSING_SOCKETS.lock())
}

/// Lets this rank move only together with `members`, until `reason` is dropped. They are about to share memory.
pub fn keep_together(members: Vec<MemberId>, reason: Weak<dyn Any + Send + Sync>) {
    if !members.is_empty() {
        causeway_checkpoint::note_shared_memory();
    }
    let mut ties = TIES.lock();
    ties.retain(|tie| tie.reason.strong_count() > 0 && !tie.reason.ptr_eq(&reason));
    ties.push(Tie { reason, members });
}

impl<B> Endpoint<B> {
    /// The descriptors and mapped ranges that tie this rank to its node.
    pub fn footprint(&self) -> (Vec<RawFd>, Vec<Range<usize>>) {
        let (mut descriptors, mut ranges) =
            self.paths.port.as_ref().map(Port::footprint).unwrap_or_default();
        ranges.extend(self.paths.fenced.as_ref().map(Fenced::range));
        let bells = self.threads.bells.iter().flat_map(|bells| [&bells.waiter, &bells.background]);
        descriptors.extend(bells.map(|bell| bell.as_fd().as_raw_fd()));
        if let Some(carriers) = &self.paths.direct.carriers {
            carriers.add_footprint(&mut descriptors, &mut ranges);
        }
        descriptors.extend(self.membership.agent.as_ref().map(|socket| socket.as_raw_fd()));
        (descriptors, ranges)
    }
}

/// The answer to `Question::Survey`. The descriptors and mapped ranges are those that tie this rank
/// to its node, which the caller drops before it calls [`freeze`].
pub(crate) fn survey(review: Review, descriptors: &[RawFd], ranges: &[Range<usize>]) -> Vec<u8> {
    let mut survey = with_passing_sockets(|sockets| {
        let ours = Vec::from_iter(
            sockets.values().map(AsRawFd::as_raw_fd).chain(descriptors.iter().copied()),
        );
        causeway_checkpoint::survey(review, &ours, ranges)
    });
    for tie in TIES.lock().iter().filter(|tie| tie.reason.strong_count() > 0) {
        survey.companions.extend(tie.members.iter().map(|member| member.0));
    }
    codec::encode(&survey)
}

/// The answer to `Question::Watch`.
pub(crate) fn watch(watcher: u64) -> Vec<u8> {
    causeway_watch::shield_from_signals();
    let submit = || causeway_watch::submit(watcher, causeway_checkpoint::note_own_filter);
    let verdict = submit().or_else(|_| {
        // The second verdict names any that is left.
        causeway_checkpoint::watch_relatives(|pid, install| {
            _ = causeway_watch::Watcher::submit_other(watcher, pid, install)
        });
        submit()
    });
    codec::encode(&verdict.map_err(|error| error.to_string()))
}

/// Obeys `ToRank::Freeze`, and returns once the attempt is decided or has failed: with a ticket in
/// the new copy, and without one in a rank that stayed. Either must then say hello again.
pub(crate) fn freeze(attempt: AttemptId, image: OwnedFd) -> Option<Ticket> {
    let (mut node_name, mut sockets) = (NODE_NAME.lock(), PASSING_SOCKETS.lock());
    sockets.clear();
    match causeway_checkpoint::freeze(attempt.0, image) {
        Outcome::Stayed => None,
        Outcome::Moved { greeting } => {
            // Every new copy is watched.
            causeway_watch::shield_from_signals();
            let ticket = Ticket::from_text(&greeting).expect("each copy starts with a ticket");
            node_name.clone_from(&ticket.node_name);
            Some(ticket)
        }
    }
}
