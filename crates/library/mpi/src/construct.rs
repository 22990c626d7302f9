//! The making of communicators. Contexts need no agreement, so a call sends messages only to learn
//! who its members are, and that takes one wide-area crossing.

use std::sync::Arc;

use causeway_endpoint::Label;
use causeway_wire::{MemberId, RankMap, codec};
use serde::{Deserialize, Serialize};

use crate::communicator::{self, Channel, Context, Fate};
use crate::topology::{Edges, Graph, Grid, Topology};
use crate::{
    Class, Communicator, Error, Group, PROC_NULL, Result, UNDEFINED, collective, letter, runtime,
};

/// `None` for a process that is not in the new communicator.
pub type Made = Result<Option<Arc<Communicator>>>;

/// `MPI_Comm_dup`: the handle of a duplicate with the attributes that their keys copy.
pub fn duplicate(parent: &Communicator) -> Result<i32> {
    let twin = parent.duplicate()?;
    let handle = communicator::register(twin.clone());
    if let Err(error) =
        parent.properties.attributes.copy_to(parent.handle(), &twin.properties.attributes)
    {
        return communicator::free(handle).and(Err(error));
    }
    Ok(handle)
}

/// Every member's `value`, looked up by member. An intercommunicator's two groups both take part.
fn gather_all<const N: usize>(
    communicator: &Arc<Communicator>,
    value: [i32; N],
) -> Result<impl Fn(MemberId) -> [i32; N] + use<N>> {
    let values = collective::allgather_words(communicator, value.map(|number| number as u64))?;
    let everyone = collective::members(communicator);
    Ok(move |member| {
        values[everyone.position(member).expect("the groups make up the whole")]
            .map(|word| word as i32)
    })
}

pub fn split(parent: &Arc<Communicator>, colour: i32, key: i32) -> Made {
    ensure!(colour >= 0 || colour == UNDEFINED, Arg, "colour {colour} is negative");
    let context = Context::of(&(parent.derive_context(&()), colour));
    let choice = gather_all(parent, [colour, key])?;
    let select = |group: &Group| {
        let mut members: Vec<_> =
            group.iter().filter(|&member| choice(member)[0] == colour).collect();
        members.sort_by_cached_key(|&member| choice(member)[1]);
        Group::from_iter(members)
    };
    let remote = parent.remote.as_ref().map(select);
    if colour == UNDEFINED || remote.as_ref().is_some_and(|remote| remote.size() == 0) {
        return Ok(None);
    }
    let mut child = parent.child(context, select(&parent.local));
    child.remote = remote;
    child.open().map(Some)
}

/// `MPI_Comm_split_type`. It goes by hosts, so that the answer is the same wherever ranks have moved.
///
/// `resource` names what is to be shared, on the ranks that take part. They must all name the same.
pub fn split_by_host(parent: &Arc<Communicator>, resource: Option<&[u8]>, key: i32) -> Made {
    if parent.remote.is_some() {
        return split(parent, resource.map_or(UNDEFINED, |_| parent.own_host() as i32), key);
    }
    let mark = resource.map_or(0, |name| Context::of(&name).channel(Channel::Library) as i32);
    let own = [mark, parent.own_host() as i32, key];
    let choice = gather_all(parent, own)?;
    let agreed =
        mark != 0 && parent.local.iter().all(|member| [0, mark].contains(&choice(member)[0]));
    let mut members: Vec<_> =
        parent.local.iter().filter(|&member| agreed && choice(member)[..2] == own[..2]).collect();
    members.sort_by_key(|&member| choice(member)[2]);
    subset(parent, Group::from_iter(members), None)
}

fn check_subset(parent: &Communicator, group: &Group) -> Result<()> {
    let inside = group.iter().all(|member| parent.local.contains(member));
    ensure!(inside, Group, "the group has members that the communicator lacks");
    Ok(())
}

/// For a call of all the parent's members, in which each knows its own group.
fn subset(parent: &Communicator, group: Group, topology: Option<Topology>) -> Made {
    parent.check_intra()?;
    parent.check_collective()?;
    let context = parent.derive_context(&());
    if !group.contains(parent.member()) {
        return Ok(None);
    }
    let mut child = parent.child(Context::of(&(context, group.members()[0])), group);
    child.topology = topology.map(Arc::new);
    child.open().map(Some)
}

pub fn create(parent: &Arc<Communicator>, group: Group) -> Made {
    check_subset(parent, &group)?;
    match (&parent.remote, group.rank(parent.member())) {
        (None, _) => subset(parent, group, None),
        (Some(_), UNDEFINED) => split(parent, UNDEFINED, 0),
        (Some(_), rank) => split(parent, 0, rank),
    }
}

/// For a call of the group's members alone. `tag` tells concurrent calls apart.
pub fn create_for_group(parent: &Communicator, group: Group, tag: &impl Serialize) -> Made {
    parent.check_intra()?;
    parent.check_admitted()?;
    check_subset(parent, &group)?;
    if !group.contains(parent.member()) {
        return Ok(None);
    }
    let context = parent.derive_context(&(tag, group.members()));
    if parent.has_lost_a_member() {
        check_present(&group)?;
    }
    // The parent's collectives may be changing epoch on another thread, so start from its first.
    parent.relative(context, group, parent.founding_map.clone()).open().map(Some)
}

/// `MPI_Comm_create_from_group`.
pub fn create_from_group(group: Group, tag: &[u8]) -> Made {
    let world = communicator::get(communicator::WORLD)?;
    if check_subset(&world, &group).is_ok() {
        return create_for_group(&world, group, &tag);
    }
    if !group.contains(world.member()) {
        return Ok(None);
    }
    check_present(&group)?;
    // Members of several worlds know of no epoch that all of them have. They plan as if they shared a
    // node, which is slow but right, until their first barrier or allreduce agrees on one.
    let (alone, stem) =
        (communicator::get(communicator::SELF)?, Context::of(&(tag, group.members())));
    let nowhere = Arc::new(RankMap::first(Vec::new()).expect("no seats are in order"));
    world.relative(Context::of(&(stem, alone.count(stem))), group, nowhere).open().map(Some)
}

/// A member that has finished has done its part in this call, and its messages are still there.
fn check_present(group: &Group) -> Result<()> {
    match group.iter().find(|&member| communicator::fate(member).is_some()) {
        Some(gone) => Err(error!(ProcAborted, "member {gone} is no longer in the job")),
        None => Ok(()),
    }
}

fn first_ranks(parent: &Communicator, count: usize) -> Group {
    parent.local.iter().take(count).collect()
}

pub fn cartesian(parent: &Communicator, grid: Grid) -> Made {
    subset(parent, first_ranks(parent, grid.size()), Some(Topology::Cartesian(grid)))
}

pub fn cartesian_slice(parent: &Communicator, grid: &Grid, kept: &[bool]) -> Made {
    let (slice, ranks) = grid.slice(parent.rank, kept)?;
    subset(parent, parent.local.include(&ranks)?, Some(Topology::Cartesian(slice)))
}

pub fn graph(parent: &Communicator, graph: Graph) -> Made {
    subset(parent, first_ranks(parent, graph.index.len()), Some(Topology::Graph(graph)))
}

/// It synchronises as MPICH's does, since programs find their neighbours with probes that must not overlap.
pub fn adjacent_graph(
    parent: &Arc<Communicator>,
    sources: Edges,
    destinations: Edges,
    weighted: bool,
) -> Made {
    // MPICH lets programs name `MPI_PROC_NULL` for a missing neighbour, as a grid does.
    for &rank in sources.ranks.iter().chain(&destinations.ranks).filter(|&&rank| rank != PROC_NULL)
    {
        parent.local.member(rank)?;
    }
    parent.check_intra()?;
    collective::barrier(parent)?;
    subset(
        parent,
        parent.local.clone(),
        Some(Topology::Distributed { sources, destinations, weighted }),
    )
}

/// A graph whose edges, each a source, a destination and a weight, may be given by any rank.
pub fn scattered_graph(parent: &Arc<Communicator>, edges: &[[i32; 3]], weighted: bool) -> Made {
    parent.check_intra()?;
    let mut lists = vec![Vec::new(); parent.size()];
    for &[source, destination, weight] in edges {
        parent.local.member(source).and(parent.local.member(destination))?;
        lists[source as usize].push((true, destination, weight));
        lists[destination as usize].push((false, source, weight));
    }
    let encode = |list: &Vec<_>| if list.is_empty() { Vec::new() } else { codec::encode(list) };
    let (mut sources, mut destinations) = (Edges::default(), Edges::default());
    for list in collective::alltoall(parent, lists.iter().map(encode).collect())? {
        let list: Vec<(bool, i32, i32)> =
            if list.is_empty() { Vec::new() } else { letter::decode(&list)? };
        for (outgoing, rank, weight) in list {
            let side = if outgoing { &mut destinations } else { &mut sources };
            side.ranks.push(rank);
            side.weights.push(weight);
        }
    }
    adjacent_graph(parent, sources, destinations, weighted)
}

pub fn merge(parent: &Arc<Communicator>, high: bool) -> Made {
    let remote = parent.remote()?;
    let context = parent.derive_context(&());
    let choice = gather_all(parent, [high.into()])?;
    let mut groups = [&parent.local, remote];
    groups.sort_by_key(|group| (choice(group.members()[0]), group.members()[0]));
    parent.child(context, groups[0].iter().chain(groups[1].iter()).collect()).open().map(Some)
}

/// What the leader of one group tells the leader of another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Introduction {
    members: Vec<MemberId>,
    proposal: Context,
    /// The sender's newest epoch. The newer of the two holds both groups.
    map: RankMap,
}

/// An introduction, or the class and text of the error that stands in its place.
type News = Result<Introduction, (i32, String)>;

fn as_news(outcome: Result<Introduction>) -> News {
    outcome.map_err(|error| (error.class() as i32, error.message().to_owned()))
}

fn from_news(news: News) -> Result<Introduction> {
    news.map_err(|(class, text)| {
        Error::new(Class::from_number(class).unwrap_or(Class::Other), text)
    })
}

impl Introduction {
    /// Swaps introductions with a leader that does the same. That leader cannot know of an error
    /// here, and would wait for ever, so it is told.
    pub fn swap(ours: Result<Self>, leader: MemberId, label: Label) -> Result<Self> {
        let ours = as_news(ours);
        letter::send(leader, label, &ours)?;
        if ours.is_err() {
            return letter::ignore(leader, label).and(from_news(ours));
        }
        from_news(letter::receive(leader, label)?)
    }
}

/// Joins `local` to another group in an intercommunicator. Its `leader` alone runs `meet`, which
/// takes a way to make this side's introduction and gives the other side's. If that fails, all fail.
/// A group that has lost a member has no introduction.
pub(crate) fn link(
    local: &Arc<Communicator>,
    leader: i32,
    meet: impl FnOnce(&dyn Fn() -> Result<Introduction>) -> Result<Introduction>,
) -> Result<Arc<Communicator>> {
    local.check_intra()?;
    local.check_admitted()?;
    ensure!(local.local.member(leader).is_ok(), Root, "there is no rank {leader} to lead");
    let proposal = local.derive_context(&());
    let mut news = Vec::new();
    if local.rank == leader as usize {
        let sent_map = std::cell::Cell::new(None::<Arc<RankMap>>);
        let introduce = || {
            local.check_whole()?;
            let map = runtime::lock()?.endpoint().map().cloned();
            let map = map.unwrap_or_else(|| local.founding_map.clone());
            sent_map.set(Some(map.clone()));
            Ok(Introduction {
                members: local.local.members().to_vec(),
                proposal,
                map: RankMap::clone(&map),
            })
        };
        let outcome = meet(&introduce).map(|mut theirs| {
            if let Some(ours) = sent_map.take().filter(|ours| ours.epoch() > theirs.map.epoch()) {
                theirs.map = RankMap::clone(&ours);
            }
            theirs
        });
        news = codec::encode(&as_news(outcome));
    }
    collective::broadcast(local, leader as usize, &mut news)?;
    let theirs = from_news(letter::decode(&news)?)?;

    let remote = Group::from_iter(theirs.members);
    ensure!(local.local.intersection(&remote).size() == 0, Comm, "the two groups overlap");
    // A message can go only to a member of an epoch that this process has seen.
    let epoch = theirs.map.epoch();
    runtime::lock()?.wait_until(|engine| (engine.endpoint.map()?.epoch() >= epoch).then_some(()));
    // A new process has seen no earlier epoch, and so none of the deaths in them.
    let is_news = |&member: &MemberId| {
        theirs.map.seat(member).is_none() && communicator::fate(member).is_none()
    };
    communicator::lose(&remote.iter().filter(is_news).collect::<Vec<_>>(), Fate::Died);
    let context = Context::of(&(proposal.min(theirs.proposal), proposal.max(theirs.proposal)));
    let mut both = local.relative(context, local.local.clone(), Arc::new(theirs.map));
    both.remote = Some(remote);
    both.open()
}

/// `MPI_Intercomm_create`. Only the leader looks at `bridge`.
pub fn intercommunicator(
    local: &Arc<Communicator>,
    leader: i32,
    bridge: i32,
    remote_leader: i32,
    tag: i32,
) -> Made {
    link(local, leader, |introduce| {
        let bridge = communicator::get(bridge)?;
        let other = bridge.peers().member(remote_leader)?;
        ensure!(!local.local.contains(other), Rank, "the remote leader is in the local group");
        Introduction::swap(introduce(), other, letter::label(bridge.context, tag))
    })
    .map(Some)
}

/// `MPI_Intercomm_create_from_groups`.
pub fn intercommunicator_of_groups(
    local: Group,
    leader: i32,
    remote: Group,
    remote_leader: i32,
    tag: &[u8],
) -> Made {
    let Some(local) = create_from_group(local, tag)? else { return Ok(None) };
    link(&local, leader, |introduce| {
        let label = letter::label(Context::of(&("groups", tag)), 0);
        Introduction::swap(introduce(), remote.member(remote_leader)?, label)
    })
    .map(Some)
}
