//! What a communicator remembers from one collective call to the next.
//!
//! All members make the same calls in the same order, so this changes in step on all of them.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use causeway_collective::{Hierarchy, Order, Plan};
use causeway_wire::{Epoch, HostId, MemberId, NodeId, RankMap};
use rustc_hash::FxHashMap;

use super::epoch_poll::{EpochChoice, EpochPoller};
use super::flow::Spread;
use super::{Call, Reach, Root};
use crate::Communicator;
use crate::handle::locked;

/// After so many blocking calls with no ballot, one is held in a barrier of its own. That bounds
/// how long a plan outlives a move, and how far a sender can run ahead of a receiver.
const CALLS_WITHOUT_BALLOT_MAX: u32 = 256;
/// A full cache starts afresh.
const PLANS_MAX: usize = 128;
/// A plan that names more is not kept.
const PEERS_MAX: usize = 128;

pub struct State(Mutex<Agreed>);

pub(super) struct Agreed {
    /// For the epoch that the last unanimous ballot named.
    planner: Planner,
    /// For the last other epoch that a non-blocking or persistent call has planned from.
    other: Option<Box<Planner>>,
    poller: EpochPoller,
    /// The calls made so far in each manner.
    pub sequences: [u64; 3],
    /// How often persistent requests have been started.
    pub starts: u64,
    pub calls_without_ballot: u32,
    /// For an intercommunicator, both its sides as one intracommunicator.
    pub joined: Option<Arc<Communicator>>,
    /// Unlike the rest, this follows what this rank alone knows.
    pub spread: Option<Arc<Spread>>,
}

/// What has been worked out from one epoch.
pub(super) struct Planner {
    pub map: Arc<RankMap>,
    hierarchy: Option<Hierarchy>,
    plans: FxHashMap<Shape, Arc<Plan>>,
}

/// All that a plan depends on, besides the members and the epoch.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Shape {
    Barrier,
    Broadcast {
        root: Root,
        bytes: usize,
    },
    Reduce {
        reach: Reach,
        bytes: usize,
        item_bytes: usize,
        order: Order,
        in_place: bool,
        balloted: bool,
    },
    Allgather {
        input_bytes: Option<usize>,
        blocks: Vec<Range<usize>>,
    },
    /// The rank and the bytes of each send, and then of each receive.
    Exchange {
        pieces: Vec<(i32, usize)>,
        sends: usize,
        in_place: bool,
    },
}

impl Shape {
    /// Some shapes are as long as the communicator, and their plans longer.
    fn is_small(&self) -> bool {
        match self {
            Shape::Reduce { reach: Reach::Scatter(lengths), .. } => lengths.len() <= PEERS_MAX,
            Shape::Allgather { blocks, .. } => blocks.len() <= PEERS_MAX,
            Shape::Exchange { pieces, .. } => pieces.len() <= PEERS_MAX,
            _ => true,
        }
    }
}

impl State {
    pub fn new(map: Arc<RankMap>) -> Self {
        Self(Mutex::new(Agreed {
            planner: Planner::new(map.clone()),
            other: None,
            poller: EpochPoller::new(map),
            sequences: [0; 3],
            starts: 0,
            calls_without_ballot: 0,
            joined: None,
            spread: None,
        }))
    }

    pub fn inherit(parent: &State) -> Self {
        Self::new(parent.map())
    }

    pub(super) fn map(&self) -> Arc<RankMap> {
        self.lock().planner.map.clone()
    }

    pub fn epoch(&self) -> Epoch {
        self.map().epoch()
    }

    /// Plans from `map` from now on. Every member must do so at the same call.
    pub(super) fn adopt(&self, map: &Arc<RankMap>) {
        let mut agreed = self.lock();
        if map.epoch() > agreed.planner.map.epoch() {
            (agreed.planner, agreed.other) = (Planner::new(map.clone()), None);
        }
    }

    /// Counts a non-blocking call.
    pub(super) fn pass(&self, call: &Call) -> EpochChoice {
        self.lock().poller.pass(call)
    }

    /// Counts the start of a persistent request, and gives its number.
    pub(super) fn count_start(&self) -> u64 {
        let mut agreed = self.lock();
        agreed.starts += 1;
        agreed.starts
    }

    /// Counts a blocking call, and says whether a barrier must come before it.
    pub(super) fn is_due_to_agree(&self, call: &Call) -> bool {
        // Neighbourhood calls plan nothing from the epoch, and are meant to wait for neighbours alone.
        if matches!(call, Call::Barrier | Call::Exchange { name: "neighbour", .. }) {
            return false;
        }
        let mut agreed = self.lock();
        agreed.calls_without_ballot += 1;
        agreed.calls_without_ballot > CALLS_WITHOUT_BALLOT_MAX
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Agreed> {
        locked(&self.0)
    }
}

impl Agreed {
    /// The planner for `map`, or else for the agreed epoch.
    #[inline]
    pub fn planner(&mut self, map: Option<&Arc<RankMap>>) -> &mut Planner {
        let Some(map) = map.filter(|map| map.epoch() != self.planner.map.epoch()) else {
            return &mut self.planner;
        };
        self.other.take_if(|other| other.map.epoch() != map.epoch());
        self.other.get_or_insert_with(|| Box::new(Planner::new(map.clone())))
    }
}

impl Planner {
    fn new(map: Arc<RankMap>) -> Self {
        Self { map, hierarchy: None, plans: FxHashMap::default() }
    }

    pub fn plan(&mut self, shape: &Shape, build: impl FnOnce(&mut Self) -> Plan) -> Arc<Plan> {
        if let Some(plan) = self.plans.get(shape) {
            return plan.clone();
        }
        if self.plans.len() == PLANS_MAX {
            self.plans.clear();
        }
        let plan = Arc::new(build(self));
        if shape.is_small() {
            self.plans.insert(shape.clone(), plan.clone());
        }
        plan
    }

    /// The hierarchy of [`everyone`].
    pub fn hierarchy(&mut self, communicator: &Communicator) -> &Hierarchy {
        let map = &self.map;
        self.hierarchy
            .get_or_insert_with(|| hierarchy_of(map, everyone(communicator), communicator.member()))
    }
}

/// The members in rank order; on an intercommunicator, both sides in an order that both know.
pub(super) fn everyone(communicator: &Communicator) -> impl Iterator<Item = MemberId> {
    let mut sides = [
        communicator.local.members(),
        communicator.remote.as_ref().map_or(&[], |side| side.members()),
    ];
    sides.sort_by_key(|side| side.first());
    sides.into_iter().flatten().copied()
}

/// A member with no seat has gone. The plan fails where it needs that member, wherever it is put.
pub(super) fn node_of(map: &RankMap, member: MemberId) -> NodeId {
    map.seat(member).map_or(NodeId(HostId(0)), |seat| seat.node)
}

pub(super) fn hierarchy_of(
    map: &RankMap,
    members: impl Iterator<Item = MemberId>,
    me: MemberId,
) -> Hierarchy {
    let ranks: Vec<_> = members.map(|member| (member, node_of(map, member))).collect();
    let me = ranks
        .iter()
        .position(|&(member, _)| member == me)
        .expect("a rank plans only its own calls");
    Hierarchy::new(&ranks, me)
}
