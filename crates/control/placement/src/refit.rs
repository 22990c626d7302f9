//! Mends moves that were dealt by count alone, where a target lacks the memory or the processor.

use std::cmp::Reverse;

use causeway_wire::{MemberId, NodeId};
use rustc_hash::FxHashMap;

use crate::pool::loads;
use crate::{Node, Situation};

impl Situation<'_> {
    /// The bytes of arriving ranks that each node has room for. A mover's old copy holds its memory
    /// until the move is decided, so those that leave make no room.
    pub(crate) fn rooms(&self) -> FxHashMap<NodeId, f64> {
        let nodes = self.pool.nodes().iter();
        let mut rooms: FxHashMap<_, _> = nodes.map(|node| (node.id, node.room_bytes())).collect();
        for (seat, cargo) in self.map.seats().iter().zip(self.cargo) {
            rooms.entry(seat.node).and_modify(|room| *room -= cargo.bytes as f64);
        }
        for (&node, room) in &mut rooms {
            *room = room.min((self.free_bytes)(node) as f64);
        }
        rooms
    }

    /// Keeps each move that fits, and sends the other ranks to the emptiest of their `alternatives`
    /// that can take them, in the same domain if possible. `None` means that one fits nowhere.
    pub fn refit<'a>(
        &self,
        moves: &[(MemberId, NodeId)],
        alternatives: impl Fn(MemberId) -> &'a [&'a Node],
    ) -> Option<Vec<(MemberId, NodeId)>> {
        let mut rooms = self.rooms();
        let mut nodes: Vec<_> = self.map.seats().iter().map(|seat| seat.node).collect();
        let mut moves: Vec<_> =
            moves.iter().map(|&(member, to)| (self.position(member), to)).collect();
        moves.iter().for_each(|&(rank, to)| nodes[rank] = to);
        let mut loads = loads(nodes.iter().copied());
        let bytes = |rank: usize| self.cargo[rank].bytes as f64;
        let fits = |rooms: &FxHashMap<NodeId, f64>, rank, node| {
            rooms.get(&node).is_some_and(|&room| room >= bytes(rank)) && (self.runs_on)(rank, node)
        };

        // The largest are the hardest to place.
        moves.sort_by_key(|&(rank, _)| Reverse(self.cargo[rank].bytes));
        let mut misfits = Vec::new();
        for (rank, target) in moves {
            if fits(&rooms, rank, target) {
                rooms.entry(target).and_modify(|room| *room -= bytes(rank));
            } else {
                loads.entry(target).and_modify(|load| *load -= 1);
                misfits.push(rank);
            }
        }
        for rank in misfits {
            let seat = self.map.seats()[rank];
            let order = |node: &&&Node| {
                let load = u64::from(loads.get(&node.id).copied().unwrap_or(0));
                let is_elsewhere = node.id.domain() != nodes[rank].domain();
                (is_elsewhere, (load << 20) / u64::from(node.cores.max(1)))
            };
            let can_take = |node: &&&Node| node.id == seat.node || fits(&rooms, rank, node.id);
            let target = alternatives(seat.member).iter().filter(can_take).min_by_key(order)?.id;
            if target != seat.node {
                rooms.entry(target).and_modify(|room| *room -= bytes(rank));
            }
            *loads.entry(target).or_default() += 1;
            nodes[rank] = target;
        }
        Some(self.moves_to(&nodes))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use causeway_wire::Change;

    use crate::testing::{layout, pool, start, words};
    use crate::{Cargo, Link, Links, Situation};

    #[test]
    fn ranks_pass_over_a_full_node_and_a_lesser_processor() {
        let pool = pool(&[4, 1], 1);
        let map = start(&pool, "east", 4);
        let released = pool.released(&map, &words("east")).unwrap();
        let (usable, dealt) = (pool.usable(&map, &[], &released), pool.evacuate(&map, &released));
        let name = |node| pool.node(node).unwrap().name.as_str();
        let refit = |roomy_bytes: u64| {
            let situation = Situation {
                burst: crate::BURST_USUAL,
                pool: &pool,
                map: &map,
                links: &Links::new(Link { round_trip: Duration::ZERO, bytes_per_second: 1.0 }),
                cargo: &[Cargo { bytes: 100, movable: true }; 4],
                runs_on: &|_, node| name(node) != "home-1",
                free_bytes: &|node| if name(node) == "home-0" { 99 } else { roomy_bytes },
            };
            let moves = situation.refit(dealt.as_ref().unwrap(), |_| &usable)?;
            Some(layout(&pool, &map.apply(&Change::Move(moves)).unwrap()))
        };
        assert_eq!(refit(200).unwrap(), "home-2 0,2, home-3 1,3");
        assert_eq!(refit(199), None);
    }
}
