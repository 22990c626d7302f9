//! How a rollback takes a job's members back: worlds that were spawned since the snapshot go, and
//! those that have finished since return.
//!
//! A job keeps every epoch since its oldest snapshot, so a snapshot needs no copy of its rank map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{Epoch, MemberId, NodeId, Seat, Timeline};

use crate::planted::{Bug, planted};
use crate::{Incarnation, Job, Snapshot};

impl Job {
    /// Whether a node may deliver a frame. Those of an abandoned timeline have valid sequence numbers, and a
    /// node that the job has given up may run on.
    pub fn hears(&self, timeline: Timeline, source: NodeId) -> bool {
        (timeline == self.timeline() && self.nodes.hosts.contains(&source))
            || planted(Bug::HearOldFrames)
    }

    /// The one life of a node's agent that may restore ranks in the rollback. A later life may be reading a
    /// relay that lags, while those ranks have long run, and would start them a second time on one timeline.
    pub(crate) fn restorer(&self, node: NodeId) -> Option<Incarnation> {
        let rollback = self.rollback()?;
        let own = || self.snapshot(rollback.snapshot)?.sets.owned_by(node);
        rollback.agents.get(&node).copied().or_else(|| Some(own()?.incarnation))
    }

    /// The members of a snapshot, each on the node that it has now. One that has finished since is on the
    /// node that it had then, or with the ranks that it may be tied to.
    pub(crate) fn seats_of(&self, snapshot: &Snapshot) -> Vec<Seat> {
        let then = self.map_in(snapshot.epoch).expect("a job keeps its snapshots' epochs");
        let node_now = |member: MemberId| self.map().seat(member).map(|seat| seat.node);
        let tied_sets = snapshot.sets.iter().filter(|_| snapshot.is_tied);
        let companions: BTreeMap<NodeId, NodeId> = tied_sets
            .filter_map(|set| Some((set.owner, set.members.iter().copied().find_map(node_now)?)))
            .collect();
        let seat_now = |seat: &Seat| {
            let node = node_now(seat.member).or(companions.get(&seat.node).copied());
            Seat { node: node.unwrap_or(seat.node), ..*seat }
        };
        then.seats().iter().map(seat_now).collect()
    }

    /// The seats of the members that some snapshot has, with no regard to their nodes.
    pub(crate) fn seats_in_snapshots(&self) -> Vec<Seat> {
        let sets = self.snapshots().iter().flat_map(|snapshot| snapshot.sets.iter());
        let members: BTreeSet<_> = sets.flat_map(|set| &set.members).collect();
        let seats = self
            .epochs
            .first()
            .seats()
            .iter()
            .chain(self.epochs.joiners_since(self.epochs.first().epoch()));
        seats.filter(|seat| members.contains(&seat.member)).copied().collect()
    }

    /// Forgets the spawns since `epoch`, the one in progress included, and what became of any member
    /// of `seats`, which are that epoch's. An undecided attempt is aborted for `reason`.
    pub(crate) fn take_worlds_back(&mut self, epoch: Epoch, seats: &[Seat], reason: &str) {
        let first_joiner = self.epochs.joiners_since(epoch).chain(self.joiners()).next().copied();
        let joiners_nodes = Vec::from_iter(self.joiners().iter().map(|seat| seat.node));
        self.interrupt(reason);
        // The children may have begun to write, so the rollback must hear that they are gone.
        self.nodes.add_hosts(joiners_nodes);
        self.members.rewind(first_joiner.map(|seat| seat.member));
        let founding_programs = self.spec.programs.len();
        let mut freed =
            first_joiner.map_or(0, |seat| self.spawns.rewind_to(seat, founding_programs));
        // A rank is frozen only when it has every answer that the log has for it.
        if !planted(Bug::KeepSpawnAnswers) {
            freed += self.spawns.forget_answers();
        }
        let next_member = self.members.next();
        let runs_again = |member| {
            member >= next_member || seats.binary_search_by_key(&member, |at| at.member).is_ok()
        };
        freed += Arc::make_mut(&mut self.deaths).retain(|_, death| !runs_again(death.member));
        self.kept_bytes = self.kept_bytes.saturating_sub(freed);
    }
}
