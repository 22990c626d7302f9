//! Communicators, and the contexts that keep their messages apart.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use causeway_endpoint::{Failure, Label};
use causeway_wire::{MemberId, RankMap, codec};
use serde::Serialize;

use crate::attribute::Attributes;
use crate::handle::{Table, locked};
use crate::handler::{self, Kind, Scope};
use crate::info::Info;
use crate::topology::Topology;
use crate::{Class, Group, Name, Result, buffered, carrier, collective, runtime};

pub const NULL: i32 = 0x0400_0000;
pub const WORLD: i32 = 0x4400_0000;
pub const SELF: i32 = 0x4400_0001;

/// Names a communicator on the wire. It is a hash of how the communicator was made, so all members
/// arrive at the same one without a message. The low bits are zero, and select a [`Channel`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize)]
pub struct Context(u64);

/// The separate matching spaces of one communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Point = 0,
    /// The making of other communicators.
    Library = 1,
    Partitioned = 2,
    Window = 3,
    /// This one and the two after it.
    Collective = 4,
}

impl Channel {
    pub(crate) fn is_of(self, context: u64) -> bool {
        context & Context::CHANNEL_MASK == self as u64
    }

    /// Whether a label's context is on a channel that the program has no sends of its own on.
    pub(crate) fn is_internal(context: u64) -> bool {
        ![Self::Point as u64, Self::Partitioned as u64].contains(&(context & Context::CHANNEL_MASK))
    }
}

impl Context {
    const CHANNEL_MASK: u64 = 7;
    /// Its point-to-point messages carry no context, which saves eight bytes.
    pub(crate) const SHORTEST: Self = Self(0);

    pub fn of(origin: &impl Serialize) -> Self {
        let hash = blake3::hash(&codec::encode(origin));
        let bits = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        Self(bits & !Self::CHANNEL_MASK)
    }

    pub fn channel(self, channel: Channel) -> u64 {
        self.0 | channel as u64
    }

    /// The context that has this collective channel, and which of them it is.
    pub(crate) fn of_collective_channel(channel: u64) -> Option<(Self, usize)> {
        let which = (channel & Self::CHANNEL_MASK).checked_sub(Channel::Collective as u64)?;
        Some((Self(channel & !Self::CHANNEL_MASK), which as usize))
    }

    /// The context whose [`Channel::Point`] this is, if it is one.
    pub(crate) fn of_point_channel(channel: u64) -> Option<Self> {
        (channel & Self::CHANNEL_MASK == 0).then_some(Self(channel))
    }
}

/// What a program attaches to a handle. The world keeps it when its members change.
pub struct Properties {
    pub name: Name,
    hints: Mutex<Info>,
    pub handler: handler::Slot,
    pub attributes: Attributes,
    handle: OnceLock<i32>,
}

impl Properties {
    pub fn new(handler: handler::Slot) -> Arc<Self> {
        Arc::new(Self {
            name: Name::default(),
            hints: Mutex::default(),
            handler,
            attributes: Attributes::new(Kind::Communicator),
            handle: OnceLock::new(),
        })
    }

    pub fn handle(&self) -> i32 {
        self.handle.get().copied().unwrap_or(NULL)
    }

    /// The null handle once the program has freed its own, which may name another communicator by now.
    pub(crate) fn live_handle(self: &Arc<Self>) -> i32 {
        let is_held = get(self.handle()).is_ok_and(|it| Arc::ptr_eq(&it.properties, self));
        if is_held { self.handle() } else { NULL }
    }

    pub(crate) fn predefined(handle: i32, name: &str) -> Arc<Self> {
        let properties = Self::new(handler::Slot::new(Kind::Communicator, handler::FATAL));
        properties.name.set(name);
        properties.handle.get_or_init(|| handle);
        properties
    }
}

/// A communicator's members never change. When the world's do, its handle gets a new
/// `Communicator`, and operations that were posted on the old one keep their numbering.
pub struct Communicator {
    /// For point-to-point messages. Unlike `context`, it is the same in all the world's epochs.
    pub point_context: Context,
    pub context: Context,
    pub local: Group,
    /// The other side of an intercommunicator.
    pub remote: Option<Group>,
    pub rank: usize,
    pub topology: Option<Arc<Topology>>,
    /// An epoch that holds all members, the same for each of them.
    pub founding_map: Arc<RankMap>,
    pub collective: collective::State,
    pub properties: Arc<Properties>,
    /// False only for a joiner's world, before its first barrier.
    pub(crate) admitted: bool,
    lost: OnceLock<MemberId>,
    /// For a world, the earliest one from which only joins have led to it.
    origin: OnceLock<Arc<Communicator>>,
    /// It is a world that lacks members of the one before.
    has_shrunk: OnceLock<()>,
    owes_failure: AtomicBool,
    /// How many contexts have been derived from this one, for each purpose.
    derived: Mutex<BTreeMap<Context, u64>>,
}

impl Communicator {
    /// An intracommunicator with no topology. Adjust its fields, then call [`Self::open`].
    pub fn new(
        context: Context,
        local: Group,
        member: MemberId,
        map: Arc<RankMap>,
        properties: Arc<Properties>,
    ) -> Self {
        Self {
            point_context: context,
            context,
            rank: local.position(member).expect("a process makes only its own communicators"),
            local,
            remote: None,
            topology: None,
            collective: collective::State::new(map.clone()),
            founding_map: map,
            properties,
            admitted: true,
            lost: OnceLock::new(),
            origin: OnceLock::new(),
            has_shrunk: OnceLock::new(),
            owes_failure: AtomicBool::new(false),
            derived: Mutex::default(),
        }
    }

    /// Enters the communicator among the live ones, which learn of lost members.
    pub fn open(self) -> Result<Arc<Self>> {
        let communicator = Arc::new(self);
        let mut live = locked(&LIVE);
        let taken =
            live.by_context.get(&communicator.context).is_some_and(|old| old.strong_count() > 0);
        ensure!(!taken, Intern, "two live communicators drew the same 61-bit context");
        live.by_context.insert(communicator.context, Arc::downgrade(&communicator));
        communicator.note_lost(&live.dead);
        Ok(communicator)
    }

    /// A context that no other communicator has. Processes that ask equally often with an equal
    /// `purpose` get the same one. Calls that all members make in the same order use `&()`.
    pub fn derive_context(&self, purpose: &impl Serialize) -> Context {
        let stem = Context::of(&(self.context, purpose));
        Context::of(&(stem, self.count(stem)))
    }

    /// How often this has been asked with `stem`.
    pub(crate) fn count(&self, stem: Context) -> u64 {
        *locked(&self.derived).entry(stem).and_modify(|count| *count += 1).or_insert(1)
    }

    /// A communicator that inherits nothing from this one but its error handler.
    pub(crate) fn relative(&self, context: Context, local: Group, map: Arc<RankMap>) -> Self {
        Self::new(
            context,
            local,
            self.member(),
            map,
            Properties::new(self.properties.handler.clone()),
        )
    }

    /// A communicator of some of this one's members, made by a call that is collective over this one.
    pub fn child(&self, context: Context, local: Group) -> Self {
        let mut child = self.relative(context, local, self.founding_map.clone());
        child.collective = collective::State::inherit(&self.collective);
        child
    }

    /// The same members and topology under a new context. It is collective, but sends nothing.
    pub fn duplicate(&self) -> Result<Arc<Self>> {
        self.check_collective()?;
        let mut twin = self.child(self.derive_context(&()), self.local.clone());
        twin.remote = self.remote.clone();
        twin.topology = self.topology.clone();
        twin.open()
    }

    pub fn size(&self) -> usize {
        self.local.size()
    }

    /// This process.
    pub fn member(&self) -> MemberId {
        self.local.members()[self.rank]
    }

    /// The group that sources and destinations are ranks of.
    pub fn peers(&self) -> &Group {
        self.remote.as_ref().unwrap_or(&self.local)
    }

    pub fn contains(&self, member: MemberId) -> bool {
        self.local.contains(member) || self.peers().contains(member)
    }

    /// What a point-to-point message with this tag is matched on.
    pub(crate) fn label(&self, tag: i32) -> Label {
        Label { context: self.point_context.channel(Channel::Point), tag }
    }

    pub fn handle(&self) -> i32 {
        self.properties.handle()
    }

    pub fn scope(&self) -> Scope {
        Scope::Of(self.properties.clone())
    }

    /// A name for messages.
    pub fn describe(&self) -> String {
        match self.properties.name.get().as_slice() {
            [] => format!("a communicator of {} ranks", self.size()),
            name => name.escape_ascii().to_string(),
        }
    }

    pub fn check_admitted(&self) -> Result<()> {
        ensure!(
            self.admitted,
            Comm,
            "this rank was started by `causeway join`, and must call MPI_Barrier(MPI_COMM_WORLD) \
             to be admitted before it communicates; move set-up that communicates after that barrier"
        );
        Ok(())
    }

    /// Fails unless a collective call can work: no member has died or left at a world barrier.
    /// Every task is advanced when that changes.
    pub fn check_whole(&self) -> Result<()> {
        self.check_admitted()?;
        let Some(&member) = self.lost.get() else { return Ok(()) };
        Err(if let Some(dead) = self.dead_member() {
            error!(ProcFailed, "{} lost member {dead}; the outcome is unknown", self.describe())
                .caused_by(dead)
        } else {
            error!(ProcAborted, "member {member} of {} has left the job", self.describe())
        })
    }

    /// For a world that may have lost its dead in mid-step, so that a sum would lack their share. All ranks do this alike.
    pub(crate) fn fail_next_collective(&self) {
        self.owes_failure.store(true, Ordering::Relaxed);
    }

    #[inline]
    pub(crate) fn owes_failure(&self) -> bool {
        self.owes_failure.load(Ordering::Relaxed)
    }

    /// Goes before each of the program's collective calls, also one that sends nothing. It takes the failure that is owed.
    #[inline]
    pub(crate) fn check_collective(&self) -> Result<()> {
        self.check_whole()?;
        if !self.owes_failure() {
            return Ok(());
        }
        self.owes_failure.store(false, Ordering::Relaxed);
        Err(error!(ProcFailed, "the world may have dropped a dead rank in the middle of this step"))
    }

    /// For a request that has fixed its members. On a world that has changed, it would reach other
    /// ranks than it names, and seem to succeed.
    pub(crate) fn check_current(&self) -> Result<()> {
        ensure!(
            self.handle() != WORLD || get(WORLD)?.context == self.context,
            Request,
            "MPI_COMM_WORLD has changed since this request was made; make it again"
        );
        Ok(())
    }

    /// As [`Self::check_current`], for a request between two ranks. A join renumbers nobody.
    pub(crate) fn check_numbering(&self) -> Result<()> {
        if self.handle() == WORLD && get(WORLD)?.origin().context == self.origin().context {
            return Ok(());
        }
        self.check_current()
    }

    /// The number of this rank's host.
    pub(crate) fn own_host(&self) -> u32 {
        let seat = self.founding_map.seat(self.member());
        seat.expect("the founding map holds all members").host.first.0
    }

    /// Itself, unless it is a world that has grown out of another.
    pub(crate) fn origin(&self) -> &Self {
        self.origin.get().map_or(self, |origin| origin)
    }

    /// The epoch of the world's last shrink, if this process and `peer` were both in it by then, or zero.
    pub(crate) fn generation(&self, peer: MemberId) -> u32 {
        let origin = self.origin();
        let has_both = origin.has_shrunk.get().is_some() && origin.local.contains(peer);
        if has_both { origin.founding_map.epoch().0 } else { 0 }
    }

    /// For a world that takes the place of `earlier`.
    pub(crate) fn follow(&self, earlier: &Arc<Self>) {
        if self.size() > earlier.size() && self.local.members().starts_with(earlier.local.members())
        {
            self.origin.get_or_init(|| earlier.origin.get().unwrap_or(earlier).clone());
        } else if earlier.admitted {
            self.has_shrunk.get_or_init(|| ());
        }
    }

    pub fn check_intra(&self) -> Result<()> {
        ensure!(self.remote.is_none(), Comm, "this call does not take an intercommunicator");
        Ok(())
    }

    pub fn remote(&self) -> Result<&Group> {
        self.remote.as_ref().ok_or_else(|| error!(Comm, "this call needs an intercommunicator"))
    }

    pub(crate) fn has_lost_a_member(&self) -> bool {
        self.lost.get().is_some()
    }

    /// What a transfer fails with if it cannot end for want of a member.
    pub(crate) fn loss(&self) -> Option<Failure> {
        let &lost = self.lost.get()?;
        Some(self.dead_member().map_or(Failure::Departed(lost), Failure::Unknown))
    }

    pub(crate) fn dead_member(&self) -> Option<MemberId> {
        self.dead_member_but(|_| false)
    }

    pub(crate) fn dead_member_but(&self, is_known: impl Fn(MemberId) -> bool) -> Option<MemberId> {
        self.lost.get()?;
        locked(&LIVE).dead.iter().copied().find(|&it| self.contains(it) && !is_known(it))
    }

    /// Where the messages come from that a wildcard receive matches: a world takes its joiners' too.
    pub(crate) fn senders(self: &Arc<Self>) -> [Arc<Self>; 2] {
        let present = (self.handle() == WORLD).then(|| get(WORLD).ok()).flatten();
        [self.clone(), present.unwrap_or_else(|| self.clone())]
    }

    fn note_lost(&self, members: &[MemberId]) {
        // A leaver keeps itself while it cleans up.
        if self.size() == 1 && self.remote.is_none() {
            return;
        }
        if let Some(&member) = members.iter().find(|&&member| self.contains(member)) {
            self.lost.get_or_init(|| member);
        }
    }
}

impl Drop for Communicator {
    fn drop(&mut self) {
        let mut live = locked(&LIVE);
        if live.by_context.get(&self.context).is_some_and(|entry| entry.strong_count() == 0) {
            live.by_context.remove(&self.context);
        }
    }
}

/// No communicator may be dropped under this lock.
struct Live {
    by_context: BTreeMap<Context, Weak<Communicator>>,
    dead: Vec<MemberId>,
    /// With the number of members that were lost in earlier epochs.
    fates: BTreeMap<MemberId, (Fate, usize)>,
}

/// How a member was lost. One whose world has finished is not: MPI keeps it connected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// At a world barrier.
    Left,
    Died,
}

static LIVE: Mutex<Live> =
    Mutex::new(Live { by_context: BTreeMap::new(), dead: Vec::new(), fates: BTreeMap::new() });
static COMMUNICATORS: Table<Arc<Communicator>> = Table::new(NULL, Class::Comm);
static PREDEFINED: [Mutex<Option<Arc<Communicator>>>; 2] = [const { Mutex::new(None) }; 2];

/// Marks every communicator that holds one of `members`, and gives those that were whole.
pub(crate) fn lose(members: &[MemberId], fate: Fate) -> Vec<Arc<Communicator>> {
    let all: Vec<_> = {
        let mut live = locked(&LIVE);
        let earlier = live.fates.len();
        for &member in members {
            // A leaver that dies has given up its rank all the same.
            live.fates.entry(member).or_insert((fate, earlier));
        }
        if fate == Fate::Died {
            live.dead.extend(members);
        }
        live.by_context.values().filter_map(Weak::upgrade).collect()
    };
    let whole = all.into_iter().filter(|communicator| !communicator.has_lost_a_member());
    let marked = whole.inspect(|communicator| communicator.note_lost(members));
    marked.filter(|communicator| communicator.has_lost_a_member()).collect()
}

/// As a member, or as a leaver.
pub(crate) fn has_died(member: MemberId) -> bool {
    locked(&LIVE).dead.contains(&member)
}

pub(crate) fn death_count() -> usize {
    locked(&LIVE).dead.len()
}

pub(crate) fn fate(member: MemberId) -> Option<Fate> {
    locked(&LIVE).fates.get(&member).map(|&(fate, _)| fate)
}

pub(crate) fn is_anyone_lost() -> bool {
    !locked(&LIVE).fates.is_empty()
}

/// Whether `member` was still in the job after the epoch that took `lost`.
pub(crate) fn has_outlasted(member: MemberId, lost: MemberId) -> bool {
    let live = locked(&LIVE);
    let [own, other] = [member, lost].map(|it| live.fates.get(&it).map_or(usize::MAX, |it| it.1));
    own > other
}

/// The live communicator whose point-to-point messages have this context.
pub(crate) fn find(context: Context) -> Option<Arc<Communicator>> {
    let world = get(WORLD).ok().filter(|world| world.point_context == context);
    world.or_else(|| locked(&LIVE).by_context.get(&context)?.upgrade())
}

/// Puts a communicator behind the predefined handle that its properties name.
pub(crate) fn install(communicator: Arc<Communicator>) {
    let at = (communicator.handle() - WORLD) as usize;
    let _old = locked(&PREDEFINED[at]).replace(communicator);
}

/// The hints that MPI defines for a communicator. They allow optimisations and demand none.
const HINTS: [&str; 4] = [
    "mpi_assert_no_any_tag",
    "mpi_assert_no_any_source",
    "mpi_assert_exact_length",
    "mpi_assert_allow_overtaking",
];

impl Properties {
    pub fn hints(&self) -> Result<Info> {
        let mut all = Info::default();
        let given = locked(&self.hints);
        HINTS.iter().try_for_each(|key| all.set(key, given.get(key).unwrap_or(b"false")))?;
        Ok(all)
    }

    pub fn add_hints(&self, given: &Info) -> Result<()> {
        given.entries().try_for_each(|(key, value)| locked(&self.hints).set(key, value))
    }
}

pub fn register(communicator: Arc<Communicator>) -> i32 {
    COMMUNICATORS.insert_with(|handle| {
        communicator.properties.handle.get_or_init(|| handle);
        communicator
    })
}

pub fn get(handle: i32) -> Result<Arc<Communicator>> {
    match handle {
        WORLD | SELF => locked(&PREDEFINED[(handle - WORLD) as usize])
            .clone()
            .ok_or_else(|| error!(Other, "MPI_Init has not been called")),
        _ => COMMUNICATORS.get(handle),
    }
}

/// Where errors on a handle go, if it is valid.
pub fn scope(handle: i32) -> Option<Scope> {
    get(handle).ok().map(|communicator| communicator.scope())
}

/// Ends a handle. Operations that are still open keep the communicator alive.
pub fn free(handle: i32) -> Result<()> {
    let communicator = COMMUNICATORS.get(handle)?;
    communicator.properties.attributes.clear(handle)?;
    buffered::detach(handle)?;
    if let Ok(mut library) = runtime::lock() {
        let context = communicator.label(0).context;
        carrier::note(&mut library.engine(), context, &communicator, &communicator);
    }
    COMMUNICATORS.release(handle).map(drop)
}
