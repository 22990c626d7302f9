//! What keeps a collective call from succeeding across a cut.
//!
//! A call that takes in values from every domain that it gives to needs nothing more. Any other waits
//! for a confirmation from each domain that it only gives to. If its own steps go there, they are
//! confirmed. If a leader carries its data, it pings a member there itself: that takes the same round
//! trip, needs no agreement on who is where, and so holds for a plan that is older than a move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_collective::Plan;
use causeway_endpoint::{Mode, Placement, Whereabouts};
use causeway_wire::{DomainId, MemberId, SendMode};

use super::call::{Call, Reach, Root};
use crate::Communicator;
use crate::engine::Endpoint;

/// Where this rank's data goes, and whether anything comes back. Ranks are the communicator's peers.
#[derive(Clone)]
pub(super) enum Flow {
    /// Its result depends on everyone that it gives to.
    Mutual,
    /// It only passes on what it has received.
    Onward,
    ToAll,
    ToRank(usize),
    ToLaterRanks,
    /// To all, and back only from the ranks that are marked.
    ToAllFrom(Arc<[bool]>),
    /// Straight to the receivers in its plan, and back from the senders there.
    Direct,
}

/// The far peers of a communicator.
pub(super) struct Spread {
    placement_version: u64,
    is_undecided: bool,
    /// The ranks in each other domain, in order.
    far: BTreeMap<DomainId, Vec<usize>>,
}

/// How a call shows that its data can cross.
pub(super) struct Proof {
    pub mode: Mode,
    pub pings: Vec<MemberId>,
}

impl Flow {
    #[inline]
    pub fn of(call: &Call, own_rank: usize) -> Self {
        match call {
            Call::Barrier => Flow::Mutual,
            Call::Broadcast { root: Root::Here, data } if !data.is_empty() => Flow::ToAll,
            Call::Broadcast { .. } => Flow::Onward,
            Call::Allgather { blocks, .. } if blocks.iter().any(|block| block.is_empty()) => {
                Flow::ToAllFrom(blocks.iter().map(|block| !block.is_empty()).collect())
            }
            Call::Allgather { .. } => Flow::Mutual,
            Call::Reduce { input, output, .. } if input.as_ref().unwrap_or(output).is_empty() => {
                Flow::Mutual
            }
            Call::Reduce { reach, .. } => match reach {
                Reach::One(Root::There(root)) => Flow::ToRank(*root),
                Reach::Scan { .. } => Flow::ToLaterRanks,
                Reach::Scatter(lengths) if lengths[own_rank] == 0 => Flow::ToAll,
                Reach::All | Reach::One(_) | Reach::Scatter(_) => Flow::Mutual,
            },
            Call::Exchange { .. } => Flow::Direct,
        }
    }

    /// `None` while a move that is not decided leaves it open. The communicator's movers are frozen
    /// then, so the call could hardly end anyway.
    #[inline]
    pub fn proof(
        &self,
        communicator: &Communicator,
        plan: &Plan,
        endpoint: &Endpoint,
    ) -> Option<Proof> {
        if matches!(self, Flow::Mutual) {
            return Some(Proof { mode: Mode::Step, pings: Vec::new() });
        }
        if endpoint.settings().sends == SendMode::Buffered {
            return Some(Proof { mode: Mode::Collective, pings: Vec::new() });
        }
        let placement = endpoint.placement();
        if placement.is_all_near() {
            return Some(Proof { mode: self.mode(false), pings: Vec::new() });
        }
        self.proof_across(communicator, plan, placement)
    }

    /// A step may be taken long after its call began, when its receiver has moved away.
    fn mode(&self, is_unanswered: bool) -> Mode {
        let may_be_answered = matches!(self, Flow::Direct | Flow::ToAllFrom(_));
        if may_be_answered && !is_unanswered { Mode::Collective } else { Mode::Untimed }
    }

    fn proof_across(
        &self,
        communicator: &Communicator,
        plan: &Plan,
        placement: &Placement,
    ) -> Option<Proof> {
        let spread = Spread::of(communicator, placement);
        if spread.is_undecided {
            return None;
        }
        let reached = far_domains(plan.receivers(), placement);
        let own = communicator.rank;
        let is_unanswered = |ranks: &[usize]| match self {
            Flow::Mutual | Flow::Onward | Flow::Direct => false,
            Flow::ToAll => true,
            Flow::ToRank(root) => ranks.binary_search(root).is_ok(),
            Flow::ToLaterRanks => ranks.last().is_some_and(|&last| last > own),
            Flow::ToAllFrom(givers) => {
                let gives = communicator.remote.is_some() || givers[own];
                gives && !ranks.iter().any(|&rank| givers[rank])
            }
        };
        let unanswered: Vec<_> = spread.far.iter().filter(|(_, at)| is_unanswered(at)).collect();
        let any = match self {
            Flow::Direct => !reached.is_subset(&far_domains(plan.senders(), placement)),
            _ => !unanswered.is_empty(),
        };
        // Each rank picks another member, so that none has to answer them all.
        let members = communicator.peers().members();
        let unreached = unanswered.into_iter().filter(|(domain, _)| !reached.contains(domain));
        let pings = unreached.map(|(_, ranks)| members[ranks[own % ranks.len()]]).collect();
        Some(Proof { mode: self.mode(any), pings })
    }
}

fn far_domains(
    members: impl Iterator<Item = MemberId>,
    placement: &Placement,
) -> BTreeSet<DomainId> {
    let domain = |member| match placement.whereabouts(member)? {
        Whereabouts::Far(domain) => Some(domain),
        Whereabouts::Near | Whereabouts::Undecided => None,
    };
    members.filter_map(domain).collect()
}

impl Spread {
    /// It is worked out once for each placement.
    fn of(communicator: &Communicator, placement: &Placement) -> Arc<Self> {
        let (known, version) = (&mut communicator.collective.lock().spread, placement.version());
        known.take_if(|spread| spread.placement_version != version);
        let work_out = || {
            let is_undecided =
                placement.whereabouts(communicator.member()) == Some(Whereabouts::Undecided);
            let mut spread =
                Self { placement_version: version, is_undecided, far: BTreeMap::new() };
            for (rank, member) in communicator.peers().iter().enumerate() {
                match placement.whereabouts(member) {
                    Some(Whereabouts::Far(domain)) => {
                        spread.far.entry(domain).or_default().push(rank)
                    }
                    Some(Whereabouts::Undecided) => spread.is_undecided = true,
                    Some(Whereabouts::Near) | None => {}
                }
            }
            Arc::new(spread)
        };
        known.get_or_insert_with(work_out).clone()
    }
}
