//! What deaths and lost nodes do to a job, and how it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{Change, MemberId, NodeId};

use crate::{Cause, Death, Ending, Exit, Job, Life, Misfit, Verdict};

impl Job {
    pub(crate) fn lose(&mut self, nodes: &BTreeSet<NodeId>) -> Result<(), Misfit> {
        self.note_unsettled_ranks(nodes);
        let seats = self.map().seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        let lost = seats.filter(|seat| nodes.contains(&seat.node));
        self.bury(lost.map(|seat| (seat.member, Cause::NodeLost)).collect())?;
        if let Some(&node) = nodes.first().filter(|_| !self.transit_outlives(nodes)) {
            self.interrupt_for(nodes, &format!("{} stopped answering", self.node_name(node)));
        }
        self.drop_hosts(nodes);
        Ok(())
    }

    pub(crate) fn bury(&mut self, mut causes: BTreeMap<MemberId, Cause>) -> Result<(), Misfit> {
        for death in self.deaths() {
            causes.remove(&death.member);
        }
        causes.retain(|&member, _| self.seat(member).is_some());
        if causes.is_empty() || self.is_doomed() {
            return Ok(());
        }
        let needed: Vec<_> = causes.keys().copied().filter(|&at| !self.is_dismissed(at)).collect();
        let survivor = self.map().seats().iter().any(|seat| !causes.contains_key(&seat.member));
        let goes_on = self.spec.settings.elastic
            && self.life == Life::Running
            && survivor
            && !causes.values().any(|cause| matches!(cause, Cause::Aborted(_)));
        // The ranks may have saved their work because of the signal, and a rollback would undo that.
        let is_terminated = causes.values().any(|it| *it == Cause::Exited(Exit::Terminated));
        let deaths = causes.into_iter().filter_map(|(member, cause)| {
            let (rank, node) = (self.map().rank(member), self.seat(member)?.node);
            // A dismissed member's death makes no epoch, so no survivor could make up for it.
            let is_told = !self.is_dismissed(member) || !self.format.fails_for_lost_work();
            Some(Death {
                member,
                rank,
                node,
                forgiven: goes_on && is_told && cause.is_external(),
                cause,
            })
        });
        let mut deaths: Vec<_> = deaths.collect();
        // An abort's code is the job's, whatever else died in the same moment.
        deaths.sort_by_key(|death| !matches!(death.cause, Cause::Aborted(_)));
        let reason = self.describe(&deaths[0]);
        self.kept_bytes += Arc::make_mut(&mut self.deaths).extend(deaths);
        // Its nodes must hear of a shelf before the job closes.
        let is_cut_short = self.was_cut_short() && self.format.shelves_when_cut_short();
        if self.life != Life::Running && (is_terminated || is_cut_short) {
            self.put_snapshots_away();
        }
        if needed.is_empty() {
            if is_cut_short && self.life == Life::Running {
                self.end_protection(&reason);
            }
            return Ok(());
        }
        self.abort(&reason);
        if goes_on {
            needed.iter().for_each(|&member| self.members.forget(member));
            self.advance(Change::Failure(needed))?;
        } else {
            self.end(Ending::Failed);
        }
        Ok(())
    }

    pub(crate) fn end(&mut self, ending: Ending) {
        self.abort("the job ended");
        self.protection.spoil("the job ended");
        self.protection.stop_writing("the job ended");
        self.life = Life::Ending(ending);
        // A departing rank's death fails the job only now.
        if self.is_doomed() || self.was_cut_short() && self.format.shelves_when_cut_short() {
            self.put_snapshots_away();
        }
        if self.is_doomed() {
            self.attempts.conclude_committed(Verdict::Overtaken);
        }
    }

    pub(crate) fn close(&mut self) {
        self.attempts.conclude_committed(|epoch| Verdict::Done { epoch, stall: None });
        self.drop_snapshots("the job ended");
        self.life = Life::Closed(self.ending().unwrap_or(Ending::Finished));
        self.nodes.release_all();
    }
}
