//! The world, and how its members change as a barrier on it returns.
//!
//! **Join and leave.** Each world barrier of an elastic job is a vote: every rank names the offer
//! that it sees, if the joiners wait at this call site. When all name the same one, all are inside
//! this barrier, so each tells its agent and stays until the attempt is decided.
//!
//! **Spawns.** A join or leave gives way to a spawn, and is asked for again. So that it gets a turn, a
//! rank that learns of this has the vote repeated at the head of its next step, until that resize is offered.
//!
//! **Failure.** A death can interrupt a barrier that some ranks have already passed. So on each
//! failure epoch the survivors find out, in the background, how far the furthest of them got. A rank
//! that is behind passes its barrier too, with their outcome. Later barriers run among the survivors,
//! who become the world at the first that none of them takes for the middle of a step.

mod barrier;
mod hand_over;
mod sites;
mod source;
mod stack;
mod stranded;
mod unfinished;
mod watch;
pub(crate) mod witness;

use std::sync::Arc;

use causeway_endpoint::Adopted;
use causeway_wire::local::{Offer, Origin, Stage};
use causeway_wire::{AttemptId, Change, DomainId, MemberId, NodeId, RankMap, Seat, WorldId};

pub use self::barrier::barrier;
pub use self::hand_over::{Pending, adopt_pending, pending};
pub use self::stack::{Frame, Stack};
pub(crate) use self::stranded::Recall;
pub(crate) use self::watch::note_error;
pub use self::watch::note_size;
use crate::communicator::{self, Context, Fate, Properties};
use crate::dynamic::names;
use crate::engine::{Endpoint, Engine, RequestId};
use crate::{Buffer, Communicator, Group, collective};

/// Only the world that `run` started is joined and left.
const FIRST_WORLD: WorldId = WorldId(0);

/// The outcome of a vote that does not end its barrier.
const VOTE_AGAIN: AttemptId = AttemptId(u32::MAX);
/// The outcome of a vote that keeps the dead only because the program has yet to hear of them.
const TELL_OF_DEATH: AttemptId = AttemptId(u32::MAX - 1);
/// The outcome of a vote that drops the dead, perhaps in mid-step, when only barriers have told some rank of them.
const DROPPED_IN_DOUBT: AttemptId = AttemptId(u32::MAX - 2);

pub(crate) struct Membership {
    pub world: Arc<Communicator>,
    pub names: names::Server,
    /// The last request for whose next try this rank has held the world.
    held_for: Option<u64>,
    /// Whether this rank has put a join off since the world last came to owe a failure.
    has_put_off_join: bool,
    world_id: WorldId,
    /// In the newest epoch. Ranks of spawned worlds follow it too, as their parents may leave.
    first_world_size: usize,
    elastic: bool,
    /// The votes that have ended since the last join or leave.
    barriers: u64,
    /// The attempt that all ranks named in the last of those, another outcome such as [`VOTE_AGAIN`], or zero.
    agreed: AttemptId,
    /// In that vote no rank had a collective call or a file open, or a thread that could open one.
    were_all_idle: bool,
    /// The latest epoch that changed the first world by a join or a leave.
    resized: Option<Arc<RankMap>>,
    /// The world without its dead, after each failure since the last complete barrier.
    survivors: Vec<Arc<Communicator>>,
    census: Option<Census>,
    /// A member that this barrier has dropped, though no survivor's program had heard of all the dead.
    dropped_unnoticed: Option<MemberId>,
    /// Failure epochs that came while this rank waited for a decision.
    failures: Vec<Arc<RankMap>>,
    /// The program hands its state over, so a plain barrier must not change the world under it.
    hands_over: bool,
    /// The offer that all ranks were shown, until they adopt it.
    shown: Option<Offer>,
    stage: Stage,
}

/// The survivors' search for the furthest of them.
struct Census {
    request: RequestId,
    furthest: Buffer,
}

/// How far a rank has got. A later position compares greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position(u64);

impl Position {
    const SIZE_BITS: u32 = 24;

    fn new(barriers: u64, world_size: usize) -> Self {
        Self(barriers << Self::SIZE_BITS | world_size as u64)
    }

    fn barriers(self) -> u64 {
        self.0 >> Self::SIZE_BITS
    }

    /// Which word of a census holds the outcome of the last barrier. Ranks are at most one barrier apart.
    fn outcome_word(self) -> usize {
        1 + (self.barriers() % 2) as usize
    }

    fn world_size(self) -> usize {
        (self.0 & ((1 << Self::SIZE_BITS) - 1)) as usize
    }
}

fn make_world(
    id: WorldId,
    member: MemberId,
    members: Group,
    map: Arc<RankMap>,
    properties: Arc<Properties>,
) -> Communicator {
    let context = Context::of(&("world", id, map.epoch()));
    let mut world = Communicator::new(context, members, member, map, properties);
    world.point_context =
        if id == FIRST_WORLD { Context::SHORTEST } else { Context::of(&("world", id)) };
    world
}

fn members_of(map: &RankMap, id: WorldId) -> Group {
    map.world(id).map(|seat| seat.member).collect()
}

impl Membership {
    /// Makes the two predefined communicators.
    pub fn new(endpoint: &Endpoint) -> Self {
        let (member, welcome) = (endpoint.member(), endpoint.welcome());
        let map = endpoint.map().cloned().unwrap_or_else(|| {
            let node = NodeId::new(DomainId::HOME, &welcome.node_name);
            let seat = Seat::new(member, node, FIRST_WORLD, Default::default());
            Arc::new(RankMap::first(vec![seat]).expect("one seat is in order"))
        });
        let world_id = map.seat(member).map_or(FIRST_WORLD, |seat| seat.world);
        let members = match welcome.origin {
            // A joiner knows only its rank and the size. Nothing is ever sent to these stand-ins.
            Origin::Joiner { rank, size } => (0..size)
                .map(|at| if at == rank { member } else { MemberId(u32::MAX - at) })
                .collect(),
            _ => members_of(&map, world_id),
        };
        let properties = Properties::predefined(communicator::WORLD, "MPI_COMM_WORLD");
        let mut world = make_world(world_id, member, members, map.clone(), properties);
        world.admitted = !matches!(welcome.origin, Origin::Joiner { .. });

        let properties = Properties::predefined(communicator::SELF, "MPI_COMM_SELF");
        let context = Context::of(&("self", member));
        let alone = Communicator::new(context, Group::from_iter([member]), member, map, properties);
        let [world, alone] =
            [world, alone].map(|made| made.open().expect("the first contexts differ"));
        communicator::install(world.clone());
        communicator::install(alone);
        Self {
            world,
            names: names::Server::default(),
            held_for: None,
            has_put_off_join: false,
            world_id,
            first_world_size: endpoint.map().map_or(0, |map| map.world(FIRST_WORLD).count()),
            elastic: welcome.settings.elastic && world_id == FIRST_WORLD,
            barriers: 0,
            agreed: AttemptId(0),
            resized: None,
            survivors: Vec::new(),
            census: None,
            dropped_unnoticed: None,
            failures: Vec::new(),
            hands_over: false,
            shown: None,
            were_all_idle: false,
            stage: Stage::Running,
        }
    }

    /// Takes note of the next epoch, on whichever thread it arrives.
    pub fn adopt(&mut self, engine: &mut Engine, Adopted { map, change }: Adopted) {
        let first_world_size = map.world(FIRST_WORLD).count();
        let before = std::mem::replace(&mut self.first_world_size, first_world_size);
        let shrank = (1..before).contains(&first_world_size);
        match change {
            None => self.resized = Some(map),
            Some(Change::Join(seats)) if seats.iter().any(|seat| seat.world == FIRST_WORLD) => {
                self.resized = Some(map);
            }
            // Any other leave is a whole world that has finished, and with it its collective calls.
            Some(Change::Leave(leavers)) if shrank => {
                for broken in communicator::lose(&leavers, Fate::Left) {
                    collective::discard_messages(engine, &broken);
                }
                // Receives from the leavers may have ended already, and have lain dormant until now.
                engine.requests.finished += 1;
                self.resized = Some(map);
            }
            Some(Change::Failure(dead)) => {
                for broken in communicator::lose(&dead, Fate::Died) {
                    collective::discard_messages(engine, &broken);
                }
                dead.into_iter().for_each(|member| engine.fail_wildcard_receives(member));
                // A rank that waits for a decision counts the survivors once it knows its world.
                if self.stage == Stage::Running {
                    self.count_survivors(engine, map);
                } else {
                    self.failures.push(map);
                }
            }
            Some(_) => {}
        }
        engine.wake_all();
    }

    /// Starts a census, if `map` lacks members of the world that the last census still had.
    fn count_survivors(&mut self, engine: &mut Engine, map: Arc<RankMap>) {
        let members: Group = self.world.local.iter().filter(|&m| map.seat(m).is_some()).collect();
        let before = self.survivors.last().unwrap_or(&self.world);
        let member = self.world.member();
        if !self.elastic
            || !self.world.admitted
            || members.size() == before.size()
            || !members.contains(member)
        {
            return;
        }
        let properties = self.world.properties.clone();
        let Ok(survivors) = make_world(self.world_id, member, members, map, properties).open()
        else {
            return;
        };
        let position = Position::new(self.barriers, self.world.size());
        let mut words = [position.0, 0, 0];
        words[position.outcome_word()] = self.agreed.0.into();
        let furthest = collective::words(&words);
        let request = collective::start_maximum(engine, &survivors, furthest.clone());
        let request = request.unwrap_or_else(|error| engine.requests.finished(Err(error)));
        if let Some(old) = self.census.replace(Census { request, furthest }) {
            engine.requests.abandon(old.request);
        }
        self.survivors.push(survivors);
        self.note_voting(engine, false);
    }

    /// A rank that has cast its ballot among the survivors cannot pass the barrier before all of them come.
    fn note_voting(&self, engine: &mut Engine, is_voting: bool) {
        let vote = (self.world.context, self.barriers);
        let has_dead = self.census.is_some();
        stranded::note_standing(engine, stranded::Standing { vote, is_voting, has_dead });
    }

    fn set_world(&mut self, world: Arc<Communicator>) {
        self.survivors.retain(|survivors| survivors.size() < world.size());
        world.follow(&self.world);
        watch::note_new_world();
        communicator::install(world.clone());
        self.world = world;
    }

    fn set_stage(&mut self, endpoint: &mut Endpoint, stage: Stage) {
        self.stage = stage;
        endpoint.set_stage(stage);
    }

    /// The census's result, once it has one, with the attempt that the furthest ranks agreed on. A census
    /// that failed is replaced at the next epoch.
    fn furthest(&mut self, engine: &mut Engine) -> Option<(Position, AttemptId)> {
        let Some(census) = &self.census else { return Some((Position(0), AttemptId(0))) };
        let succeeded = engine.requests.is_done(census.request)
            && engine.requests.peek(census.request).error.is_none();
        let word = |at: usize| collective::first_word(&census.furthest.slice(8 * at, 8));
        let position = succeeded.then(|| Position(word(0)))?;
        Some((position, AttemptId(word(position.outcome_word()) as u32)))
    }

    /// Counts a vote, which gives `offer` if that is its outcome.
    fn pass_vote(
        &mut self,
        engine: &mut Engine,
        offer: Option<Offer>,
        outcome: AttemptId,
    ) -> Option<Offer> {
        self.barriers += 1;
        self.agreed = outcome;
        if outcome == DROPPED_IN_DOUBT {
            self.world.fail_next_collective();
            self.has_put_off_join = false;
        }
        self.note_voting(engine, false);
        offer.filter(|offer| offer.attempt == outcome)
    }

    /// Joiners cannot owe the world's failure, so the survivors get a step in which to take it. They get no more, since
    /// a program may make no collective call but its barriers.
    fn puts_off(&mut self, offer: &Offer) -> bool {
        matches!(offer.change, Change::Join(_))
            && self.world.owes_failure()
            && !std::mem::replace(&mut self.has_put_off_join, true)
    }

    /// A dead member of the world that its first survivor's program would never hear of, if it finished now.
    pub fn unnoticed_death(&self) -> Option<MemberId> {
        let is_first = self.survivors.last()?.rank == 0;
        watch::unheard_death(&self.world).filter(|_| is_first)
    }

    pub fn describe(&self) -> Option<String> {
        match self.stage {
            Stage::Waiting(_) => Some("admission, in its first MPI_Barrier".into()),
            Stage::Gathered(attempt) => Some(format!("the decision on attempt {attempt}")),
            _ => None,
        }
    }
}
