//! Who is near whom, and who therefore passes data to whom.
//!
//! Members are sorted by domain, node and rank. In that order, a *group* is a range of positions:
//! everyone, a domain, some nodes, a node, some ranks or one rank. A *team* is a group divided into
//! smaller ones. One member leads each group, and speaks for it in its team.

use std::ops::Range;
use std::sync::OnceLock;

use causeway_wire::{MemberId, NodeId};
use rustc_hash::FxHashMap;

use crate::tree::{self, Subtree};

/// A leader sends to its team one by one, and each send to another node costs most of a hop.
const NODES_IN_TEAM_MAX: usize = 8;
const RANKS_IN_TEAM_MAX: usize = 16;

/// Long vectors are cut into slices with different leaders, so that no member carries them all.
pub(crate) const SLICE_BYTES_MIN: usize = 8 * 1024;
const SLICE_BYTES_PREFERRED: usize = 256 * 1024;
const SLICES_MAX: usize = 64;
/// The wait between two segments is then under a few percent of the time that one takes.
const SEGMENT_SLICES_A_MEMBER: usize = 4;
const SEGMENT_SLICES_MIN: usize = 16;
/// Below this length, a few whole copies in recursive doubling cost less than many slices.
const DOUBLED_BYTES_MAX: usize = 32 * 1024;
/// Above this one, the bytes cost more than the messages, and slices overlap better than rounds do.
const HALVED_BYTES_MAX: usize = 128 * 1024;

/// One member's view of a communicator. It keeps twelve bytes a member, and the teams that this
/// member is in.
#[derive(Debug)]
pub struct Hierarchy {
    /// Rank and member, by position.
    seats: Vec<(u32, MemberId)>,
    /// Position, by rank.
    positions: Vec<u32>,
    domains: Vec<Range<usize>>,
    /// From the top down.
    teams: Vec<Team>,
    /// For members that all share a domain: the first of `teams` that lies inside the unit, a node
    /// or else a rank, whose leader takes part in `doublings`.
    unit_team: usize,
    doublings: Vec<Doubling>,
    /// The members are a power of two, in one domain, and each on a node of its own.
    pairs_off: bool,
    pub(crate) me: usize,
    /// The first so many ranks give values to a reduction.
    pub(crate) contributors: u32,
}

#[derive(Debug)]
struct Team {
    groups: Vec<Group>,
    mine: usize,
}

/// One round of recursive doubling: two runs of units swap what they have.
#[derive(Debug)]
struct Doubling {
    own: Group,
    sibling: Group,
    /// Positions. Where the runs differ in length, a leader sends to none or to several.
    to: Vec<usize>,
    from: usize,
}

#[derive(Debug)]
pub(crate) struct Group {
    pub positions: Range<usize>,
    forest: OnceLock<Vec<Subtree>>,
}

/// Which of several strands this is. Leaders take turns from one strand to the next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    pub index: usize,
    pub of: usize,
}

impl Turn {
    pub const ONLY: Turn = Turn { index: 0, of: 1 };

    pub fn all(of: usize) -> impl Iterator<Item = Turn> {
        (0..of).map(move |index| Turn { index, of })
    }

    /// This turn's share of a range.
    pub fn share(self, range: &Range<usize>) -> Range<usize> {
        let at = |index| range.start + index * range.len() / self.of;
        at(self.index)..at(self.index + 1)
    }
}

/// A member that data passes to or from, and the group whose data goes up that way.
#[derive(Clone, Copy)]
pub(crate) struct Edge<'a> {
    pub member: MemberId,
    pub group: &'a Group,
}

/// This member's part in one strand.
#[derive(Default)]
pub(crate) struct Role<'a> {
    /// The leaders of the groups under this member, nearest first.
    pub below: Vec<Edge<'a>>,
    /// The leader of the team above, and the largest group that this member leads.
    pub above: Option<Edge<'a>>,
    /// Where no one leads everyone: the rounds in which the top leaders inform each other.
    pub exchanges: Vec<Exchange<'a>>,
}

pub(crate) struct Exchange<'a> {
    /// Whose data this member has by then, and sends.
    pub known: &'a Group,
    pub to: Vec<MemberId>,
    pub from: Vec<Edge<'a>>,
}

impl Hierarchy {
    /// The view of rank `me`, given each member and its node in rank order.
    pub fn new(ranks: &[(MemberId, NodeId)], me: usize) -> Hierarchy {
        // Domains and nodes keep the order of their first ranks, so that positions equal ranks
        // wherever the placement allows.
        let (mut domains, mut nodes) = (FxHashMap::default(), FxHashMap::default());
        let mut sorted: Vec<(u32, u32, u32)> = Vec::with_capacity(ranks.len());
        for run in ranks.chunk_by(|one, next| one.1 == next.1) {
            let (first, node) = (sorted.len() as u32, run[0].1);
            let domain = *domains.entry(node.domain()).or_insert(first);
            let node = *nodes.entry(node).or_insert(first);
            sorted.extend((first..).take(run.len()).map(|rank| (domain, node, rank)));
        }
        // Founders and each join's ranks are in order already, and this sort merges such runs.
        sorted.sort();
        let mut positions = vec![0; ranks.len()];
        for (position, &(_, _, rank)) in (0..).zip(&sorted) {
            positions[rank as usize] = position;
        }
        let me = positions[me] as usize;

        let runs = |range: &Range<usize>, key: fn(&(u32, u32, u32)) -> u32| {
            let runs = sorted[range.clone()].chunk_by(|a, b| key(a) == key(b));
            runs.scan(range.start, |at, run| Some(std::mem::replace(at, *at + run.len())..*at))
                .collect::<Vec<_>>()
        };
        let mut range = 0..ranks.len();
        let domains = runs(&range, |seat| seat.0);
        let mut teams: Vec<Team> = Vec::new();
        let nodes = runs(&range, |seat| seat.1);
        let pairs_off =
            domains.len() == 1 && nodes.len() == ranks.len() && ranks.len().is_power_of_two();
        let units = if nodes.len() > 1 { nodes } else { runs(&range, |seat| seat.2) };
        let unit = units.partition_point(|unit| unit.end <= me);
        let doublings = if domains.len() == 1 && units[unit].start == me {
            Doubling::all(&units, unit)
        } else {
            Vec::new()
        };
        let mut unit_team = 0;
        while range.len() > 1 {
            let nodes = runs(&range, |seat| seat.1);
            let team = if teams.is_empty() && domains.len() > 1 {
                Team::new(&domains, domains.len(), me)
            } else if nodes.len() > 1 {
                Team::new(&nodes, NODES_IN_TEAM_MAX, me)
            } else {
                Team::new(&runs(&range, |seat| seat.2), RANKS_IN_TEAM_MAX, me)
            };
            unit_team += usize::from(range.len() > units[unit].len());
            range = team.groups[team.mine].positions.clone();
            teams.push(team);
        }
        let seats = sorted.iter().map(|&(_, _, rank)| (rank, ranks[rank as usize].0)).collect();
        let contributors = ranks.len() as u32;
        Hierarchy {
            seats,
            positions,
            domains,
            teams,
            unit_team,
            doublings,
            pairs_off,
            me,
            contributors,
        }
    }

    /// Lets only the first `count` ranks give values to reductions, as on an intercommunicator.
    pub fn with_contributors(self, count: usize) -> Hierarchy {
        Hierarchy { contributors: count as u32, ..self }
    }

    /// How many bytes of a long vector to reduce at a time, if not all. That bounds a leader's scratch,
    /// which then stays mapped and in the cache. Across domains each part would cost a crossing.
    pub fn segment_bytes(&self) -> Option<usize> {
        let slices =
            (SEGMENT_SLICES_A_MEMBER * self.size()).clamp(SEGMENT_SLICES_MIN, 4 * SLICES_MAX);
        (self.domains.len() == 1).then_some(slices * SLICE_BYTES_PREFERRED)
    }

    pub(crate) fn size(&self) -> usize {
        self.seats.len()
    }

    pub(crate) fn rank(&self, position: usize) -> usize {
        self.seats[position].0 as usize
    }

    pub(crate) fn member(&self, position: usize) -> MemberId {
        self.seats[position].1
    }

    pub(crate) fn position(&self, rank: usize) -> usize {
        self.positions[rank] as usize
    }

    /// The subtrees whose values a group can work out by itself.
    pub(crate) fn forest<'a>(&self, group: &'a Group) -> &'a [Subtree] {
        let ranks = self.seats[group.positions.clone()].iter().map(|&(rank, _)| rank);
        group.forest.get_or_init(|| tree::forest(ranks, self.contributors))
    }

    /// How many slices to cut `bytes` into.
    pub(crate) fn slices(&self, bytes: usize) -> usize {
        let widest = self.domains.iter().map(Range::len).max().unwrap_or(1);
        let shared = (bytes / SLICE_BYTES_MIN).min(widest);
        // More slices than leaders let the stages of a very long vector overlap.
        let rounds = (bytes / SLICE_BYTES_PREFERRED / widest).max(1);
        (shared * rounds).clamp(1, SLICES_MAX)
    }

    /// How many slices to cut an allreduce of `bytes` into.
    pub(crate) fn slices_for_all(&self, bytes: usize) -> usize {
        if self.domains.len() == 1 && bytes < DOUBLED_BYTES_MAX { 1 } else { self.slices(bytes) }
    }

    /// Whether an allreduce of `bytes` goes by recursive halving. Slices would move the same bytes,
    /// but in a message to every other node.
    pub(crate) fn halves(&self, bytes: usize) -> bool {
        let all_contribute = self.contributors as usize == self.size();
        self.pairs_off && all_contribute && (DOUBLED_BYTES_MAX..=HALVED_BYTES_MAX).contains(&bytes)
    }

    /// Divides the members into about `count` ranges, each inside one domain.
    pub(crate) fn chunks(&self, count: usize) -> Vec<Range<usize>> {
        let pieces =
            |domain: &Range<usize>| (count * domain.len()).div_ceil(self.size()).min(domain.len());
        self.domains
            .iter()
            .flat_map(|domain| Turn::all(pieces(domain)).map(|turn| turn.share(domain)))
            .collect()
    }

    /// The top leader of a strand that starts or ends at `root`: the root itself, unless there are
    /// several strands to share out among its domain.
    pub(crate) fn deputy(&self, root: usize, turn: Turn) -> usize {
        let domain = self.domains.iter().find(|domain| domain.contains(&root));
        domain.filter(|_| turn.of > 1).map_or(root, |domain| turn.share(domain).start)
    }

    /// The top leader of a strand that all take part in, or `None` if domains' leaders exchange.
    pub(crate) fn summit(&self, turn: Turn) -> Option<usize> {
        (self.domains.len() == 1).then(|| turn.share(&(0..self.size())).start)
    }

    /// This member's part in a strand whose result everyone needs. Inside a domain, short data takes
    /// recursive doubling, which spares one leader from sending to all and needs no way back down.
    pub(crate) fn role_for_all(&self, turn: Turn) -> Role<'_> {
        if self.domains.len() > 1 || turn.of > 1 {
            return self.role(self.summit(turn), turn);
        }
        let teams = &self.teams[self.unit_team..];
        let mut role =
            self.role_in(teams, teams.first().map(|team| team.groups[0].positions.start), turn);
        role.exchanges.extend(self.doublings.iter().map(|round| Exchange {
            known: &round.own,
            to: round.to.iter().map(|&at| self.member(at)).collect(),
            from: vec![Edge { member: self.member(round.from), group: &round.sibling }],
        }));
        role
    }

    /// This member's part when `top` leads every group that it is in.
    pub(crate) fn role(&self, top: Option<usize>, turn: Turn) -> Role<'_> {
        self.role_in(&self.teams, top, turn)
    }

    fn role_in<'a>(&self, teams: &'a [Team], mut leader: Option<usize>, turn: Turn) -> Role<'a> {
        let mut role = Role::default();
        for team in teams {
            let leads = |group: &Group| {
                leader
                    .filter(|at| group.positions.contains(at))
                    .unwrap_or(turn.share(&group.positions).start)
            };
            let mine = &team.groups[team.mine];
            // Each leader starts with a different partner, so that no one is everybody's first.
            let others = team.groups[team.mine + 1..].iter().chain(&team.groups[..team.mine]);
            let others = others.map(|group| Edge { member: self.member(leads(group)), group });
            match leader {
                Some(leader) if leader == self.me => drop(role.below.splice(0..0, others)),
                _ if leads(mine) != self.me => {}
                Some(leader) => {
                    role.above = Some(Edge { member: self.member(leader), group: mine })
                }
                None => {
                    let to = others.clone().map(|link| link.member).collect();
                    role.exchanges.push(Exchange { known: mine, to, from: others.collect() });
                }
            }
            leader = Some(leads(mine));
        }
        role
    }
}

impl Group {
    fn of(units: &[Range<usize>]) -> Group {
        Group { positions: units[0].start..units[units.len() - 1].end, forest: OnceLock::new() }
    }
}

impl Team {
    /// A team of at most `width` groups, each of which is a power of two of `units`, so that it is
    /// a whole subtree whenever ranks are placed in blocks.
    fn new(units: &[Range<usize>], width: usize, me: usize) -> Team {
        let groups: Vec<Group> =
            units.chunks(units.len().div_ceil(width).next_power_of_two()).map(Group::of).collect();
        Team { mine: groups.partition_point(|group| group.positions.end <= me), groups }
    }
}

impl Doubling {
    /// The rounds of the leader of `units[mine]`.
    fn all(units: &[Range<usize>], mine: usize) -> Vec<Doubling> {
        let round = |width: usize| {
            let [own, sibling] =
                [mine, mine ^ width].map(|unit| units.chunks(width).nth(unit / width));
            let (own, sibling, offset) = (own?, sibling?, mine % width);
            Some(Doubling {
                own: Group::of(own),
                sibling: Group::of(sibling),
                to: sibling.iter().skip(offset).step_by(own.len()).map(|unit| unit.start).collect(),
                from: sibling[offset % sibling.len()].start,
            })
        };
        (0..units.len().next_power_of_two().ilog2()).filter_map(|level| round(1 << level)).collect()
    }
}
