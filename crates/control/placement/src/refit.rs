//! Mends moves that were dealt by count alone, where a target lacks the memory or the processor, or tied ranks
//! would be parted.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use causeway_wire::{MemberId, NodeId};
use rustc_hash::FxHashMap;

use crate::pool::loads;
use crate::{Node, ResizePlanner};

impl ResizePlanner<'_> {
    /// The bytes of arriving ranks that each node has room for. A mover's old copy holds its memory
    /// until the move is decided, so those that leave make no room.
    pub(crate) fn rooms(&self) -> FxHashMap<NodeId, f64> {
        let nodes = self.pool.nodes().iter();
        let mut rooms: FxHashMap<_, _> = nodes.map(|node| (node.id, node.room_bytes())).collect();
        for (seat, needs) in self.map.seats().iter().zip(self.needs) {
            rooms.entry(seat.node).and_modify(|room| *room -= needs.bytes as f64);
        }
        for (&node, room) in &mut rooms {
            *room = room.min((self.free_bytes)(node) as f64);
        }
        rooms
    }

    /// Keeps each move that fits, and sends the other ranks to the emptiest of their `alternatives`
    /// that can take them, in the same domain if possible. Tied ranks that go to one domain get one node.
    /// `None` means that one fits nowhere.
    pub fn refit<'a>(
        &self,
        moves: &[(MemberId, NodeId)],
        alternatives: impl Fn(MemberId) -> &'a [&'a Node],
    ) -> Option<Vec<(MemberId, NodeId)>> {
        let mut rooms = self.rooms();
        let seats = self.map.seats();
        let mut nodes: Vec<_> = seats.iter().map(|seat| seat.node).collect();
        let mut groups: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for &(member, to) in moves {
            let rank = self.position(member);
            nodes[rank] = to;
            groups
                .entry((self.needs[rank].tie.unwrap_or(rank), to.domain()))
                .or_default()
                .push(rank);
        }
        let mut loads = loads(nodes.iter().copied());
        let arrivals = |group: &[usize], node| {
            Vec::from_iter(group.iter().copied().filter(|&rank| seats[rank].node != node))
        };
        let bytes = |ranks: &[usize]| ranks.iter().map(|&rank| self.needs[rank].bytes).sum::<u64>();
        let fits = |rooms: &FxHashMap<NodeId, f64>, group: &[usize], node| {
            let arrivals = arrivals(group, node);
            let has_room = rooms.get(&node).is_some_and(|&room| room >= bytes(&arrivals) as f64);
            arrivals.is_empty()
                || has_room && arrivals.iter().all(|&rank| (self.runs_on)(rank, node))
        };
        let charge = |rooms: &mut FxHashMap<NodeId, f64>, group: &[usize], node| {
            rooms.entry(node).and_modify(|room| *room -= bytes(&arrivals(group, node)) as f64);
        };

        // The largest are the hardest to place.
        let mut groups = Vec::from_iter(groups.into_values());
        groups.sort_by_cached_key(|group| Reverse(bytes(group)));
        let mut misfits = Vec::new();
        for group in groups {
            let target = nodes[group[0]];
            if group.iter().all(|&rank| nodes[rank] == target) && fits(&rooms, &group, target) {
                charge(&mut rooms, &group, target);
            } else {
                group.iter().for_each(|&rank| *loads.entry(nodes[rank]).or_default() -= 1);
                misfits.push(group);
            }
        }
        for group in misfits {
            let order = |node: &&&Node| {
                let load = u64::from(loads.get(&node.id).copied().unwrap_or(0));
                let is_elsewhere = node.id.domain() != nodes[group[0]].domain();
                (is_elsewhere, (load << 20) / u64::from(node.cores.max(1)))
            };
            let choices = alternatives(seats[group[0]].member).iter();
            let target = choices.filter(|node| fits(&rooms, &group, node.id)).min_by_key(order)?.id;
            charge(&mut rooms, &group, target);
            *loads.entry(target).or_default() += group.len() as u32;
            group.iter().for_each(|&rank| nodes[rank] = target);
        }
        Some(self.moves_to(&nodes))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use causeway_wire::Change;

    use crate::testing::{layout, pool, start, words};
    use crate::{LinkEstimate, LinkModel, RankNeeds, ResizePlanner};

    /// Where four ranks go from one cloud node. `home-0` is short of memory, and `home-1` of features.
    fn refit(roomy_bytes: u64, ties: [Option<usize>; 4]) -> Option<String> {
        let pool = pool(&[4, 1], 1);
        let map = start(&pool, "east", 4);
        let released = pool.released(&map, &words("east")).unwrap();
        let (usable, dealt) = (pool.usable(&map, &[], &released), pool.evacuate(&map, &released));
        let name = |node| pool.node(node).unwrap().name.as_str();
        let planner = ResizePlanner {
            burst: crate::BURST_USUAL,
            pool: &pool,
            map: &map,
            links: &LinkModel::new(LinkEstimate {
                round_trip: Duration::ZERO,
                bytes_per_second: 1.0,
            }),
            needs: &ties.map(|tie| RankNeeds { bytes: 100, coded_bytes: 100, movable: true, tie }),
            runs_on: &|_, node| name(node) != "home-1",
            free_bytes: &|node| if name(node) == "home-0" { 99 } else { roomy_bytes },
        };
        let moves = planner.refit(&dealt.unwrap(), |_| &usable)?;
        Some(layout(&pool, &map.apply(&Change::Move(moves)).unwrap()))
    }

    #[test]
    fn tied_ranks_get_one_node_with_room_for_all() {
        let ties = [None, Some(1), Some(1), Some(1)];
        assert_eq!(refit(300, ties).unwrap(), "home-2 1-3, home-3 0");
        assert_eq!(refit(299, ties), None);
    }

    #[test]
    fn ranks_pass_over_a_full_node_and_a_lesser_processor() {
        assert_eq!(refit(200, [None; 4]).unwrap(), "home-2 0,2, home-3 1,3");
        assert_eq!(refit(199, [None; 4]), None);
    }
}
