//! Who is near whom, and who therefore passes data to whom.
//!
//! Members are sorted by domain, node and rank. In that order, a *group* is a range of positions:
//! everyone, a domain, some nodes, a node, some ranks or one rank. A *team* is a group divided into
//! smaller ones. One member leads each group, and speaks for it in its team.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use causeway_wire::{MemberId, NodeId};

use crate::tree::{self, Subtree};

/// A hop between nodes costs far more than a message, so teams of nodes are wide.
const NODES_IN_TEAM_MAX: usize = 32;
const RANKS_IN_TEAM_MAX: usize = 16;
/// In a top team this small, all leaders send to all, which saves the hop back down.
const NODES_EXCHANGING_MAX: usize = 8;
const RANKS_EXCHANGING_MAX: usize = 4;

/// Long vectors are cut into slices with different leaders, so that no member carries them all.
pub(crate) const SLICE_BYTES_MIN: usize = 8 * 1024;
const SLICE_BYTES_PREFERRED: usize = 256 * 1024;
const SLICES_MAX: usize = 64;

/// One member's view of a communicator. It keeps twelve bytes a member, and the teams that this
/// member is in.
#[derive(Debug)]
pub struct Hierarchy {
    /// Rank and member, by position.
    seats: Vec<(u32, MemberId)>,
    /// Position, by rank.
    positions: Vec<u32>,
    domains: Vec<Range<usize>>,
    /// Whether all members share a node, in which case positions are ranks.
    pub(crate) one_node: bool,
    /// From the top down.
    teams: Vec<Team>,
    pub(crate) me: usize,
    /// The first so many ranks give values to a reduction.
    pub(crate) contributors: u32,
}

#[derive(Debug)]
struct Team {
    groups: Vec<Group>,
    mine: usize,
    exchanges: bool,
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
pub(crate) struct Link<'a> {
    pub member: MemberId,
    pub group: &'a Group,
}

/// This member's part in one strand.
#[derive(Default)]
pub(crate) struct Role<'a> {
    /// The leaders of the groups under this member, nearest first.
    pub below: Vec<Link<'a>>,
    /// The largest group that this member leads, unless that is everyone.
    pub led: Option<&'a Group>,
    /// The leader of the team that `led` is in.
    pub above: Option<MemberId>,
    /// The other leaders in a top team that exchanges, and so has no leader.
    pub beside: Vec<Link<'a>>,
}

impl Hierarchy {
    /// The view of rank `me`, given each member and its node in rank order.
    pub fn new(ranks: &[(MemberId, NodeId)], me: usize) -> Hierarchy {
        // Domains and nodes keep the order of their first ranks, so that positions equal ranks
        // wherever the placement allows.
        let (mut domains, mut nodes) = (BTreeMap::new(), BTreeMap::new());
        let mut sorted: Vec<(u32, u32, u32)> = (0..)
            .zip(ranks)
            .map(|(rank, &(_, node))| {
                (
                    *domains.entry(node.domain()).or_insert(rank),
                    *nodes.entry(node).or_insert(rank),
                    rank,
                )
            })
            .collect();
        sorted.sort_unstable();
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
        while range.len() > 1 {
            let top = teams.is_empty();
            let nodes = runs(&range, |seat| seat.1);
            let team = if top && domains.len() > 1 {
                Team::new(&domains, usize::MAX, usize::MAX, me)
            } else if nodes.len() > 1 {
                Team::new(&nodes, NODES_IN_TEAM_MAX, if top { NODES_EXCHANGING_MAX } else { 0 }, me)
            } else {
                let ranks = runs(&range, |seat| seat.2);
                Team::new(&ranks, RANKS_IN_TEAM_MAX, if top { RANKS_EXCHANGING_MAX } else { 0 }, me)
            };
            range = team.groups[team.mine].positions.clone();
            teams.push(team);
        }
        let seats = sorted.iter().map(|&(_, _, rank)| (rank, ranks[rank as usize].0)).collect();
        let one_node = nodes.len() == 1;
        Hierarchy {
            seats,
            positions,
            domains,
            one_node,
            teams,
            me,
            contributors: ranks.len() as u32,
        }
    }

    /// Lets only the first `count` ranks give values to reductions, as on an intercommunicator.
    pub fn with_contributors(self, count: usize) -> Hierarchy {
        Hierarchy { contributors: count as u32, ..self }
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

    /// The top leader of a strand whose result everyone needs, or `None` for an exchange.
    pub(crate) fn summit(&self, turn: Turn) -> Option<usize> {
        let short = turn.of == 1 && self.teams.first().is_some_and(|team| team.exchanges);
        (!short && self.domains.len() == 1).then(|| turn.share(&(0..self.size())).start)
    }

    /// This member's part when `top` leads every group that it is in.
    pub(crate) fn role(&self, top: Option<usize>, turn: Turn) -> Role<'_> {
        let mut role = Role::default();
        let mut leader = top;
        for team in &self.teams {
            let leads = |group: &Group| {
                leader
                    .filter(|at| group.positions.contains(at))
                    .unwrap_or(turn.share(&group.positions).start)
            };
            let mine = &team.groups[team.mine];
            // Each leader starts with a different partner, so that no one is everybody's first.
            let others = team.groups[team.mine + 1..].iter().chain(&team.groups[..team.mine]);
            let others = others.map(|group| Link { member: self.member(leads(group)), group });
            if leader == Some(self.me) {
                role.below.splice(0..0, others);
            } else if leads(mine) == self.me {
                role.led = Some(mine);
                match leader {
                    Some(leader) => role.above = Some(self.member(leader)),
                    None => role.beside.extend(others),
                }
            }
            leader = Some(leads(mine));
        }
        role
    }
}

impl Team {
    /// A team of at most `width` groups, each of which is a power of two of `units`, so that it is
    /// a whole subtree whenever ranks are placed in blocks.
    fn new(units: &[Range<usize>], width: usize, exchanging_max: usize, me: usize) -> Team {
        let count = units.len();
        let narrow = count > width && count <= width * exchanging_max;
        let each = count.div_ceil(if narrow { exchanging_max } else { width }).next_power_of_two();
        let groups: Vec<Group> = units
            .chunks(each)
            .map(|units| Group {
                positions: units[0].start..units[units.len() - 1].end,
                forest: OnceLock::new(),
            })
            .collect();
        let mine = groups.partition_point(|group| group.positions.end <= me);
        Team { exchanges: groups.len() <= exchanging_max, groups, mine }
    }
}
