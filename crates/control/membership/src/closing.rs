//! A job closes when every rank is *settled*, or is named as lost. A rank is settled when its processes are gone
//! and its writes and output are home, whatever its status. See `journal/closing-a-job.md`.

use std::collections::BTreeSet;

use causeway_wire::{Epoch, NodeId, WorldId};
use serde::{Deserialize, Serialize};

use crate::ending::DEATHS_NAMED_MAX;
use crate::{Cause, Ending, Exit, Job, READER};

/// What the log knows of a job's last steps. A rollback takes all of it back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Closing {
    /// The nodes with a rank that will never be settled, where no death says so.
    pub incomplete: BTreeSet<NodeId>,
    /// The worlds with a resting rank, in which all have called `MPI_Finalize`.
    pub finalized: BTreeSet<WorldId>,
    /// The console was given up when the job was doomed already.
    pub is_console_lost: bool,
}

impl Job {
    /// Until this holds, nodes keep the writes and output that are not home yet.
    pub fn has_lost_console(&self) -> bool {
        self.closing.is_console_lost || self.ending() == Some(Ending::ConsoleLost)
    }

    /// Names the nodes that were not seen to settle their ranks as the job ended, if there are any.
    pub fn incomplete_nodes(&self) -> Option<String> {
        let nodes = &self.closing.incomplete;
        let names =
            Vec::from_iter(nodes.iter().take(DEATHS_NAMED_MAX).map(|&it| self.node_name(it)));
        match nodes.len() - names.len() {
            _ if nodes.is_empty() => None,
            0 => Some(names.join(", ")),
            more => Some(format!("{} and {more} more nodes", names.join(", "))),
        }
    }

    /// Whether something that a rank did may be missing. That outranks a status of the program's own, which
    /// often means "saved, start me again".
    pub(crate) fn has_lost_work(&self) -> bool {
        let is_loss =
            |cause: &Cause| matches!(cause, Cause::NodeLost | Cause::Exited(Exit::Vanished));
        let has_lost = self.fault.is_some()
            || !self.closing.incomplete.is_empty()
            || self.deaths().any(|death| !death.forgiven && is_loss(&death.cause));
        has_lost && self.format.fails_for_lost_work()
    }

    /// Whether the rank with the job's input has died or left. One whose whole world has finished wanted no more.
    pub fn goes_on_without_reader(&self) -> bool {
        let map = self.map();
        match self.deaths().find(|death| death.member == READER) {
            Some(death) => death.forgiven,
            None => map.seat(READER).is_none() && map.world(WorldId(0)).next().is_some(),
        }
    }

    /// Whether only the first world can make up for this epoch's dead. No spawned rank stands in for one of that.
    pub(crate) fn needs_first_world(&self) -> bool {
        let left = || self.map().world(WorldId(0)).count();
        // An older map is costly, and matters only beside a spawned world.
        self.epochs.is_in_failure_epoch()
            && (left() == self.map().seats().len()
                || (self.map_in(Epoch(self.epoch().0 - 1)))
                    .is_some_and(|before| before.world(WorldId(0)).count() > left()))
    }

    /// For nodes that are being given up. A rank dies once at most, and none dies in a doomed job.
    pub(crate) fn note_unsettled_ranks(&mut self, lost: &BTreeSet<NodeId>) {
        if !self.format.fails_for_lost_work() {
            return;
        }
        let seats = self.map().seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        let seated = BTreeSet::from_iter(seats.map(|seat| seat.node));
        // An elastic job keeps a dead rank's node only until it has cleared, unless it has others there.
        let failed = self.deaths().filter(|death| {
            !death.forgiven && (self.seat(death.member).is_some() || !seated.contains(&death.node))
        });
        let doomed = seated.iter().copied().filter(|_| self.is_doomed());
        let unsettled =
            Vec::from_iter(failed.map(|death| death.node).chain(doomed).filter(|node| {
                lost.contains(node)
                    && self.nodes.hosts.contains(node)
                    && !self.nodes.finished.contains(node)
            }));
        self.closing.incomplete.extend(unsettled);
    }
}
