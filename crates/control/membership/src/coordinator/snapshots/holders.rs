//! Which nodes hold the images of a new snapshot, and of home's copy.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{DomainId, MemberId, NodeId};

use super::{HOME_HOLDERS, image_bytes};
use crate::coordinator::ClusterView;
use crate::coordinator::ballot::Ballot;
use crate::coordinator::parity_groups::ParityGroups;
use crate::{
    Finding, ImageSet, Job, NodeEntry, NodeInfo, Protect, Redundancy, Route, Snapshot, Token,
};

/// An image is on its owner and two neighbours, so that it outlives any two nodes.
const HOLDERS: usize = 3;
/// A smaller parity group would only hold replicas. With two checks, a larger one would save little more,
/// and would be likelier to lose three nodes at once. Clouds have [`ParityGroups`] instead.
const GROUP_SIZES: RangeInclusive<usize> = 4..=6;
/// Home gives more nodes to a job that has fewer than one there for this many in the clouds.
const SETS_PER_HOME_NODE: usize = 4;
/// Home's copy passes over a node for so long after it had no room. A failed refresh shows whether it still has none.
const FULL_DISK_MEMORY: Duration = Duration::from_secs(3600);

impl ClusterView {
    /// Begins a snapshot, if every rank runs in the current epoch and every node answers.
    pub(in crate::coordinator) fn freeze(
        &self,
        job: &Job,
        ballot: &Ballot,
        token: Option<Token>,
        route: Route,
    ) -> Option<Protect> {
        let is_ready = job.can_freeze()
            && ballot.is_clear(|finding| *finding == Finding::Unsettled)
            && self.domains.cut(&job.domains(), &self.clock).is_none();
        if !is_ready {
            return None;
        }
        let mut owners: BTreeMap<DomainId, BTreeMap<NodeId, Vec<MemberId>>> = BTreeMap::new();
        for seat in job.map().seats() {
            let nodes = owners.entry(seat.node.domain()).or_default();
            nodes.entry(seat.node).or_default().push(seat.member);
        }
        let (mut sets, mut spares) = (Vec::new(), Vec::new());
        for (domain, owners) in owners {
            let ring: Vec<_> = owners.keys().copied().collect();
            // Home makes up for a domain with too few nodes. A cloud's is never rented for images alone.
            let lacking = HOLDERS.saturating_sub(ring.len());
            let lacking =
                if lacking > 0 && domain != DomainId::HOME { HOME_HOLDERS } else { lacking };
            let others =
                (lacking > 0).then(|| self.usable(job, DomainId::HOME)).into_iter().flatten();
            let mut others = Vec::from_iter(others.filter(|node| !owners.contains_key(&node.id)));
            // These few holders may leave no margin for a strike, so a full one would drop every snapshot.
            others.sort_by_key(|node| self.lacked_room.get(&node.id));
            others.truncate(lacking);
            spares.extend(others.iter().copied().map(NodeEntry::from));
            let is_parity = self.settings.redundancy != Redundancy::Replicas
                && ring.len() >= *GROUP_SIZES.start();
            let is_wide = is_parity
                && route != Route::Memory
                && domain != DomainId::HOME
                && self.settings.redundancy == Redundancy::Parity;
            let wide = image_bytes(ballot).filter(|_| is_wide);
            let wide = wide.map(|bytes| ParityGroups::choose(ring.len(), bytes));
            for (at, (owner, members)) in owners.into_iter().enumerate() {
                let incarnation = self.domains.node(owner, self.clock.now())?.incarnation;
                let narrow = if is_parity { *GROUP_SIZES.end() } else { HOLDERS };
                let mut holders =
                    wide.map_or_else(|| following(&ring, at, narrow), |it| it.around(&ring, at));
                let extra_checks = wide.map_or(0, |it| holders.len() - 2 - it.data_shards) as u8;
                holders.extend(others.iter().map(|node| node.id));
                sets.push(ImageSet {
                    members,
                    owner,
                    incarnation,
                    group: if is_parity { holders.clone() } else { Vec::new() },
                    extra_checks,
                    holders,
                    home_holders: Vec::new(),
                });
            }
        }
        Some(Protect::Begin { token, sets: Arc::new(sets.into()), spares, route })
    }

    pub(super) fn send_home(&self, job: &Job, snapshot: &Snapshot) -> Option<Protect> {
        let away = snapshot.sets.iter().filter(|set| !set.is_at_home()).count();
        let wanted = away.div_ceil(SETS_PER_HOME_NODE).max(HOME_HOLDERS);
        let is_host = |node: &NodeInfo| job.hosts().contains(&node.id);
        let may_have_room = |node: &&NodeInfo| {
            let lacked = self.lacked_room.get(&node.id);
            lacked.is_none_or(|&at| self.clock.now() >= at + FULL_DISK_MEMORY)
        };
        let mut nodes = Vec::from_iter(self.usable(job, DomainId::HOME));
        if nodes.iter().copied().filter(may_have_room).count() >= HOME_HOLDERS {
            nodes.retain(may_have_room);
        }
        let nodes = nodes.into_iter().enumerate();
        let nodes: Vec<_> =
            nodes.take_while(|&(at, node)| at < wanted || is_host(node)).map(|at| at.1).collect();
        let ring: Vec<_> = nodes.iter().map(|node| node.id).collect();
        let holders =
            snapshot.sets.iter().enumerate().map(|(at, set)| {
                following(&ring, at, if set.is_at_home() { 0 } else { HOME_HOLDERS })
            });
        let spares = nodes.into_iter().filter(|node| !is_host(node)).map(NodeEntry::from).collect();
        (!ring.is_empty()).then(|| Protect::SendHome { holders: holders.collect(), spares })
    }
}

/// Up to `count` different nodes of a ring, from position `at` on.
fn following(ring: &[NodeId], at: usize, count: usize) -> Vec<NodeId> {
    (0..count.min(ring.len())).map(|step| ring[(at + step) % ring.len()]).collect()
}
