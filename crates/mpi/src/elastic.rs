//! The world, and how its members change as a barrier on it returns.
//!
//! **Join and leave.** Each world barrier of an elastic job is a vote: every rank names the offer
//! that it sees, if the joiners wait at this call site. When all name the same one, all are inside
//! this barrier, so each tells its agent and stays until the attempt is decided.
//!
//! **Failure.** A death can interrupt a barrier that some ranks have already passed. So on each
//! failure epoch the survivors find out, in the background, how far the furthest of them got. A rank
//! that is behind passes its barrier too. The next barrier runs among the survivors, who become the world.

use std::sync::Arc;

use causeway_endpoint::Adopted;
use causeway_wire::local::{CallSite, Offer, Origin, Stage};
use causeway_wire::{AttemptId, Change, DomainId, MemberId, NodeId, RankMap, Seat, WorldId};

use crate::communicator::{self, Context, Properties};
use crate::engine::{Endpoint, Engine, RequestId};
use crate::runtime::{self, Library};
use crate::sites::Sites;
use crate::{Buffer, Communicator, Group, Result, collective, names};

/// Only the world that `run` started is joined and left.
const FIRST_WORLD: WorldId = WorldId(0);

pub(crate) struct Membership {
    pub world: Arc<Communicator>,
    pub names: names::Server,
    world_id: WorldId,
    /// In the newest epoch. Ranks of spawned worlds follow it too, as their parents may leave.
    first_world_size: usize,
    elastic: bool,
    /// The world barriers that have returned since the last join or leave.
    barriers: u64,
    /// The latest epoch that changed the first world by a join or a leave.
    resized: Option<Arc<RankMap>>,
    /// The world without its dead, after each failure since the last complete barrier.
    survivors: Vec<Arc<Communicator>>,
    census: Option<Census>,
    /// Failure epochs that came while this rank waited for a decision.
    failures: Vec<Arc<RankMap>>,
    /// The program hands its state over, so a plain barrier must not change the world under it.
    hands_over: bool,
    /// The offer that all ranks were shown, until they adopt it.
    shown: Option<Offer>,
    stage: Stage,
    sites: Sites,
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
    world.point_context = Context::of(&("world", id));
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
            let seat = Seat { member, node, world: FIRST_WORLD, program: Default::default() };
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
            world_id,
            first_world_size: endpoint.map().map_or(0, |map| map.world(FIRST_WORLD).count()),
            elastic: welcome.settings.elastic && world_id == FIRST_WORLD,
            barriers: 0,
            resized: None,
            survivors: Vec::new(),
            census: None,
            failures: Vec::new(),
            hands_over: false,
            shown: None,
            stage: Stage::Running,
            sites: Sites::default(),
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
                for broken in communicator::lose(&leavers, false) {
                    collective::discard_messages(engine, &broken);
                }
                self.resized = Some(map);
            }
            Some(Change::Failure(dead)) => {
                for broken in communicator::lose(&dead, true) {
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
        let furthest = Buffer::from_vec(position.0.to_ne_bytes().into());
        let request = collective::start_maximum(engine, &survivors, furthest.clone());
        let request = request.unwrap_or_else(|error| engine.requests.finished(Err(error)));
        if let Some(old) = self.census.replace(Census { request, furthest }) {
            engine.requests.abandon(old.request);
        }
        self.survivors.push(survivors);
    }

    fn set_world(&mut self, world: Arc<Communicator>) {
        self.survivors.retain(|survivors| survivors.size() < world.size());
        communicator::install(world.clone());
        self.world = world;
    }

    fn set_stage(&mut self, endpoint: &mut Endpoint, stage: Stage) {
        self.stage = stage;
        endpoint.set_stage(stage);
    }

    /// The census's result, once it has one. A census that failed is replaced at the next epoch.
    fn furthest(&mut self, engine: &mut Engine) -> Option<Position> {
        let Some(census) = &self.census else { return Some(Position(0)) };
        let succeeded = engine.requests.is_done(census.request)
            && engine.requests.peek(census.request).error.is_none();
        succeeded.then(|| Position(words(&census.furthest).next().unwrap_or_default()))
    }

    pub fn describe(&self) -> Option<String> {
        match self.stage {
            Stage::Waiting(_) => Some("admission, in its first MPI_Barrier".into()),
            Stage::Gathered(attempt) => Some(format!("the decision on attempt {attempt}")),
            _ => None,
        }
    }
}

fn words(buffer: &Buffer) -> impl Iterator<Item = u64> {
    let bytes = buffer.to_vec();
    (0..bytes.len() / 8)
        .map(move |at| u64::from_ne_bytes(std::array::from_fn(|byte| bytes[at * 8 + byte])))
}

/// `MPI_Barrier`. `site` walks the stack, so it is asked only when it matters.
pub fn barrier(communicator: &Arc<Communicator>, site: impl Fn() -> CallSite) -> Result<()> {
    if communicator.handle() != communicator::WORLD {
        return collective::barrier(communicator);
    }
    following_changes(|| world_barrier(communicator, site))
}

/// Runs a call that may change the world. If it does, what the program has cached on it goes.
fn following_changes<T>(call: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = communicator::get(communicator::WORLD)?;
    let result = call()?;
    if communicator::get(communicator::WORLD)?.context != before.context && before.admitted {
        before.properties.attributes.drop_caches(communicator::WORLD)?;
    }
    Ok(result)
}

fn world_barrier(world: &Arc<Communicator>, site: impl Fn() -> CallSite) -> Result<()> {
    let mut library = runtime::lock()?;
    if !library.parts().0.elastic {
        drop(library);
        return collective::barrier(world);
    }
    let (membership, engine) = library.parts();
    let wanted = engine.endpoint.notice().offer.as_ref().and_then(|offer| offer.site);
    if !membership.hands_over && (wanted.is_some() || membership.sites.are_watched()) {
        let here = library.unlocked(site);
        let membership = library.parts().0;
        membership.sites.visit(here);
        if !membership.world.admitted {
            return await_admission(library, here);
        }
    }
    let membership = library.parts().0;
    membership.world.check_admitted()?;
    let (open, admitted) =
        (!membership.hands_over, wanted.filter(|&site| membership.sites.admit(site)));
    match vote(&mut library, |offer| open && offer.site.is_none_or(|site| Some(site) == admitted))?
    {
        Some(offer) => gather(library, offer.attempt).map(drop),
        None => Ok(()),
    }
}

/// A barrier on the world, which gives the offer that every rank sees and finds acceptable.
fn vote(library: &mut Library, acceptable: impl Fn(&Offer) -> bool) -> Result<Option<Offer>> {
    loop {
        let furthest = library.wait_on_membership(Membership::furthest);
        let (membership, mut engine) = library.parts();
        if furthest.barriers() > membership.barriers {
            let theirs =
                membership.survivors.iter().find(|world| world.size() == furthest.world_size());
            if let Some(world) = theirs.cloned() {
                membership.set_world(world);
            }
            membership.barriers += 1;
            return Ok(None);
        }

        let voters = membership.survivors.last().unwrap_or(&membership.world).clone();
        let offer = engine.endpoint.notice().offer.clone().filter(&acceptable);
        let attempt = offer.as_ref().map_or(0, |offer| u64::from(offer.attempt.0));
        // The greatest of the complements is the complement of the least.
        let ballot = Buffer::from_vec([attempt, !attempt].map(u64::to_ne_bytes).concat());
        let result = collective::start_maximum(&mut engine, &voters, ballot.clone())
            .and_then(|request| library.wait(request).into_result());

        let (membership, engine) = library.parts();
        let latest = membership.survivors.last().unwrap_or(&membership.world);
        // Once a rank has reported its position to a census, only that census may advance it.
        if !Arc::ptr_eq(latest, &voters) {
            continue;
        }
        result?;
        if let Some(census) = membership.census.take() {
            engine.requests.abandon(census.request);
            membership.set_world(voters);
        }
        membership.barriers += 1;
        return Ok(offer.filter(|_| words(&ballot).eq([attempt, !attempt])));
    }
}

/// Stays until `attempt` is decided, and says whether it changed the world. A leaver exits here.
fn gather(mut library: Library, attempt: AttemptId) -> Result<bool> {
    let (membership, engine) = library.parts();
    membership.resized = None;
    membership.set_stage(engine.endpoint, Stage::Gathered(attempt));
    library.wait_on_membership(|_, engine| {
        (engine.endpoint.notice().decided >= attempt).then_some(())
    });
    enter_next_world(library)
}

fn await_admission(mut library: Library, site: CallSite) -> Result<()> {
    let (membership, engine) = library.parts();
    membership.set_stage(engine.endpoint, Stage::Waiting(site));
    library.wait_on_membership(|membership, _| membership.resized.is_some().then_some(()));
    enter_next_world(library).map(drop)
}

fn enter_next_world(mut library: Library) -> Result<bool> {
    let (membership, mut engine) = library.parts();
    let resized = membership.resized.take();
    let changed = resized.is_some();
    if let Some(map) = resized {
        let (member, properties) = (membership.world.member(), membership.world.properties.clone());
        if map.seat(member).is_none() {
            runtime::leave(library);
        }
        let members = members_of(&map, FIRST_WORLD);
        membership.survivors.clear();
        if let Some(census) = membership.census.take() {
            engine.requests.abandon(census.request);
        }
        membership.set_world(make_world(FIRST_WORLD, member, members, map, properties).open()?);
        membership.barriers = 0;
        let epoch = membership.world.founding_map.epoch();
        membership.failures.retain(|failure| failure.epoch() > epoch);
    }
    membership.set_stage(engine.endpoint, Stage::Running);
    for map in std::mem::take(&mut membership.failures) {
        membership.count_survivors(&mut engine, map);
    }
    Ok(changed)
}

/// Where programs that hand state over admit their joiners, wherever in the code that is.
const HAND_OVER_SITE: CallSite = CallSite(0);

/// A join or leave that waits to be adopted.
pub struct Pending {
    /// For each present rank, its rank afterwards, if it stays. A joiner gets an empty list.
    pub new_ranks: Vec<Option<usize>>,
    pub new_size: usize,
}

/// A barrier on the world that shows all ranks the same pending change, and does not make it.
pub fn pending() -> Result<Option<Pending>> {
    following_changes(show_pending)
}

fn show_pending() -> Result<Option<Pending>> {
    let mut library = runtime::lock()?;
    let membership = library.parts().0;
    membership.hands_over = true;
    if !membership.world.admitted {
        return Ok(Some(Pending { new_ranks: Vec::new(), new_size: membership.world.size() }));
    }
    if !membership.elastic {
        return Ok(None);
    }
    let offer = vote(&mut library, |offer| offer.site.is_none_or(|site| site == HAND_OVER_SITE))?;
    let membership = library.parts().0;
    membership.shown = offer;
    let Some(offer) = &membership.shown else { return Ok(None) };
    let (joiners, leavers) = match &offer.change {
        Change::Join(seats) => (seats.len(), Group::from_iter([])),
        Change::Leave(members) => (0, members.iter().copied().collect()),
        Change::Move(_) | Change::Failure(_) => return Ok(None),
    };
    let stayers = membership.world.local.difference(&leavers);
    let new_ranks = membership.world.local.iter().map(|member| stayers.position(member)).collect();
    Ok(Some(Pending { new_ranks, new_size: stayers.size() + joiners }))
}

/// Makes the change that [`pending`] showed, unless it has been refused since.
pub fn adopt_pending() -> Result<bool> {
    let mut library = runtime::lock()?;
    let membership = library.parts().0;
    if !membership.world.admitted {
        membership.hands_over = true;
        return await_admission(library, HAND_OVER_SITE).map(|()| true);
    }
    let shown = membership.shown.take().ok_or_else(|| error!(Other, "no change is pending"))?;
    following_changes(|| gather(library, shown.attempt))
}
