//! Placing ranks on nodes that the user names, as `mpiexec` does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use causeway_membership::Job;
use causeway_placement::{Node, PlacementError, Pool, RANKS_MAX};
use causeway_wire::{DomainId, MemberId, NodeId, ProgramId, Seat, WorldId};
use serde::{Deserialize, Serialize};

use crate::options::Placement;

/// A node, and how many ranks it gets in each round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    name: String,
    slots: Option<u32>,
    /// The most ranks that it may start with.
    slots_max: Option<u32>,
    /// A host file lists home's nodes, and a cloud's agent could take the name of one that is down.
    must_be_home: bool,
}

impl Host {
    /// Its name, unless it cannot be a cloud's machine.
    pub(crate) fn rentable(&self) -> Option<&str> {
        (!self.must_be_home).then_some(&self.name)
    }
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = |word: &str| {
            format!("expected NODE, NODE:N or NODE slots=N with N above zero, not {word:?}")
        };
        let count = |word: &str| {
            word.parse().ok().filter(|&count: &u32| count > 0).ok_or_else(|| wrong(text))
        };
        let tight = |text: &str, sign| Vec::from_iter(text.split(sign).map(str::trim)).join(sign);
        let entry = tight(&tight(text, ":"), "=");
        let mut words = entry.split_whitespace();
        let first = words.next().unwrap_or_default();
        let (name, mut slots) = match first.split_once(':') {
            Some((name, slots)) => (name, Some(count(slots)?)),
            None => (first, None),
        };
        let mut slots_max = None;
        for word in words {
            let (key, value) = word.split_once('=').ok_or_else(|| wrong(text))?;
            match key.to_ascii_lowercase().as_str() {
                "slots" | "cpu" | "count" => slots = Some(count(value)?),
                "max_slots" | "max-slots" => slots_max = Some(count(value)?),
                // These say how a launcher reaches the node, and its agent is already there.
                "ifhn" | "user" | "username" | "port" => {}
                _ => return Err(wrong(word)),
            }
        }
        let name = name.rsplit('@').next().filter(|name| !name.is_empty() && !name.contains('='));
        if slots.zip(slots_max).is_some_and(|(slots, most)| slots > most) {
            return Err(format!("{text:?} has more slots than max_slots"));
        }
        Ok(Self {
            name: name.ok_or_else(|| wrong(text))?.into(),
            slots: slots.or(slots_max),
            slots_max,
            must_be_home: false,
        })
    }
}

pub fn read(file: &Path) -> anyhow::Result<Vec<Host>> {
    let text = std::fs::read_to_string(file).map_err(anyhow::Error::from);
    let mut hosts = (text.and_then(|text| parse(&text)))
        .with_context(|| format!("cannot use the host file {}", file.display()))?;
    hosts.iter_mut().for_each(|host| host.must_be_home = !host.name.contains('/'));
    Ok(hosts)
}

fn parse(text: &str) -> anyhow::Result<Vec<Host>> {
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    let lines = (1..).zip(lines);
    let entries =
        lines.map(|(number, line)| (number, line.split('#').next().unwrap_or_default().trim()));
    let hosts = entries.filter(|(_, entry)| !entry.is_empty());
    let hosts = hosts
        .map(|(number, entry)| entry.parse().map_err(|cause| anyhow!("line {number}: {cause}")));
    let hosts = hosts.collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!hosts.is_empty(), "it names no node");
    Ok(hosts)
}

fn node<'a>(pool: &'a Pool, host: &Host) -> anyhow::Result<&'a Node> {
    let node = pool.node_named(&host.name).map_err(|error| match error {
        PlacementError::UnknownPlace { name, .. } => {
            anyhow!("no live node is named {name:?}; see `causeway status`")
        }
        error => error.into(),
    })?;
    let (name, domain) = (&host.name, node.id.domain());
    ensure!(
        !host.must_be_home || domain == DomainId::HOME,
        "no live node at home is named {name:?}; if the host file means a cloud's, write {}/{name}",
        pool.domain_name(domain)
    );
    Ok(node)
}

/// The nodes at home among `hosts`, whether or not they get a rank.
pub fn allocation(pool: &Pool, hosts: &[Host]) -> BTreeSet<NodeId> {
    let nodes = hosts.iter().filter_map(|host| node(pool, host).ok());
    nodes.map(|node| node.id).filter(|node| node.domain() == DomainId::HOME).collect()
}

/// How many ranks one round of [`deal`] gives the hosts. With none, MPICH counts one host.
pub fn slots(hosts: &[Host], each: Option<u32>) -> anyhow::Result<u32> {
    let slots = hosts.iter().map(|host| each.or(host.slots).unwrap_or(1));
    let slots = slots.reduce(u32::saturating_add).or(each).unwrap_or(1);
    ensure!(slots <= RANKS_MAX, "the hosts have over {RANKS_MAX} slots; give a count with -n");
    Ok(slots)
}

/// Deals the programs' ranks to the hosts in turn. With no hosts, all of home's nodes take part.
pub fn deal(
    pool: &Pool,
    hosts: &[Host],
    each: Option<u32>,
    sizes: &[u32],
) -> anyhow::Result<Vec<Seat>> {
    let mut turns: Vec<(NodeId, Option<u32>)> = Vec::new();
    for host in hosts {
        turns.push((node(pool, host)?.undrained()?.id, host.slots));
    }
    if hosts.is_empty() {
        let home = pool.targets(&pool.domain_name(DomainId::HOME))?;
        turns.extend(home.iter().map(|node| (node.id, None)));
    }
    let nodes = turns
        .iter()
        .flat_map(|&(node, slots)| std::iter::repeat_n(node, each.or(slots).unwrap_or(1) as usize));
    let seats = seat_on(nodes.cycle(), sizes);
    require_within_limits(pool, hosts, &seats)?;
    Ok(seats)
}

/// Gives each rank its last node, if that is open and at home, or the `first` command line offered it: what
/// `grow` offered has ended with the job. The others go to the job's nodes at home. If it `is_homebound`, none stays outside.
pub fn as_before(
    pool: &Pool,
    job: &Job,
    first: &Placement,
    is_homebound: bool,
    sizes: &[u32],
) -> anyhow::Result<Vec<Seat>> {
    let is_open = |id: &NodeId| pool.node(*id).is_some_and(|it| it.undrained().is_ok());
    let named =
        BTreeSet::from_iter(first.hosts.iter().filter_map(|it| Some(node(pool, it).ok()?.id)));
    let domains = first.on.iter().filter_map(|share| pool.domain(&share.domain).ok());
    let domains = BTreeSet::from_iter(domains.chain([DomainId::HOME]));
    let is_allowed = |id: &NodeId| !is_homebound || id.domain() == DomainId::HOME;
    let allocation = &job.spec().allocation;
    let mut home = Vec::from_iter(allocation.iter().copied().filter(is_open).filter(is_allowed));
    if allocation.is_empty() {
        home.extend(pool.first_seats(&[], sizes)?.iter().map(|seat| seat.node));
        home.dedup();
    }
    let is_awaited = first.wait.is_some()
        && job
            .map()
            .seats()
            .iter()
            .any(|it| allocation.contains(&it.node) && pool.node(it.node).is_none());
    ensure!(
        !home.is_empty() && !is_awaited,
        "the job's nodes at home are drained or do not answer"
    );

    let is_offered = |id: &NodeId| named.contains(id) || domains.contains(&id.domain());
    let stays = |id: &NodeId| is_open(id) && is_offered(id) && is_allowed(id);
    let last = Vec::from_iter(job.map().world(WorldId(0)).map(|it| Some(it.node).filter(stays)));
    let mut loads = BTreeMap::<NodeId, usize>::new();
    last.iter().flatten().for_each(|&id| *loads.entry(id).or_default() += 1);
    let mut emptiest = || {
        let id = *home.iter().min_by_key(|&id| loads.get(id)).expect("there is one");
        *loads.entry(id).or_default() += 1;
        id
    };
    let nodes = last.into_iter().chain(std::iter::repeat(None));
    Ok(seat_on(nodes.map(|node| node.unwrap_or_else(&mut emptiest)), sizes))
}

fn seat_on(nodes: impl Iterator<Item = NodeId>, sizes: &[u32]) -> Vec<Seat> {
    let programs = (0..)
        .zip(sizes)
        .flat_map(|(program, &size)| std::iter::repeat_n(ProgramId(program), size as usize));
    let seat = |((member, program), node)| Seat::new(MemberId(member), node, WorldId(0), program);
    (0..).zip(programs).zip(nodes).map(seat).collect()
}

fn require_within_limits(pool: &Pool, hosts: &[Host], seats: &[Seat]) -> anyhow::Result<()> {
    let mut room: BTreeMap<NodeId, (&str, u64)> = BTreeMap::new();
    for host in hosts {
        let most = host.slots_max.unwrap_or(u32::MAX);
        room.entry(node(pool, host)?.id).or_insert((&host.name, 0)).1 += u64::from(most);
    }
    for seat in seats {
        if let Some((name, room)) = room.get_mut(&seat.node) {
            *room = room
                .checked_sub(1)
                .with_context(|| format!("{name} would get more ranks than its max_slots"))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_saved_on_windows_reads_like_a_clean_one() {
        let clean = parse("a:2\nb\nc:4\n").unwrap();
        assert_eq!(
            parse("\u{feff}# nodes\r\n a : 2 \r\n\r\nb # spare\r\nc slots=4").unwrap(),
            clean
        );
        assert_eq!(parse("a:2 # first\rb\rc:4\r").unwrap(), clean);
        assert_eq!(
            clean[0],
            Host { name: "a".into(), slots: Some(2), slots_max: None, must_be_home: false }
        );
    }

    #[test]
    fn what_other_launchers_need_to_reach_a_node_is_passed_over() {
        let dressed = "a:2 ifhn=10.0.0.1\nme@b user=me port=22\nc\tSlots = 4\n";
        assert_eq!(parse(dressed).unwrap(), parse("a:2\nb\nc:4\n").unwrap());
        let limits = parse("a slots=2 max_slots=8\nb max-slots=3").unwrap();
        let limits = Vec::from_iter(limits.iter().map(|host| (host.slots, host.slots_max)));
        assert_eq!(limits, [(Some(2), Some(8)), (Some(3), Some(3))]);
    }

    #[test]
    fn a_bad_line_is_named() {
        for text in
            ["a\nb:0", "a\nb c", "a\n:3", "#\nb:two", "a\nb slot=2", "a\nb slots=4 max_slots=2"]
        {
            assert!(parse(text).unwrap_err().to_string().starts_with("line 2: "), "{text:?}");
        }
    }
}
