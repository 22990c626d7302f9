//! Collectives that give everyone the same bytes: broadcast and allgather.

use std::ops::Range;

use causeway_wire::MemberId;

use crate::hierarchy::{Hierarchy, Role, Turn};
use crate::plan::{self, Plan, Span};

/// Up to this total, an allgather passes through the leaders in one piece.
const GATHERED_WHOLE_BYTES_MAX: usize = 64 * 1024;

impl Plan {
    /// Copies `data` from rank `root` to all.
    pub fn broadcast(&mut self, hierarchy: &Hierarchy, root: usize, data: Span) {
        let root = hierarchy.position(root);
        // Slicing adds a hop, and pays only when the root would otherwise send many long copies.
        let slices = if hierarchy.size() > 2 { hierarchy.slices(data.length / 4) } else { 1 };
        for turn in Turn::all(slices) {
            self.begin_strand();
            let slice = data.part(turn.share(&(0..data.length)));
            let deputy = hierarchy.deputy(root, turn);
            let mut role = hierarchy.role(Some(deputy), turn);
            if deputy != root {
                role.below.retain(|link| link.member != hierarchy.member(root));
                if hierarchy.me == root {
                    role.above = None;
                    self.send(hierarchy.member(deputy), slice);
                } else if hierarchy.me == deputy {
                    self.receive(hierarchy.member(root), slice);
                }
            }
            self.pass_down(&role, slice);
        }
    }

    /// Gives all ranks each rank's `input`. `blocks` says where each goes, by rank.
    pub fn allgather(&mut self, hierarchy: &Hierarchy, input: Span, blocks: &[Span]) {
        let block = |position| blocks[hierarchy.rank(position)];
        let offsets = plan::offsets((0..hierarchy.size()).map(|position| block(position).length));
        let total = offsets[hierarchy.size()];
        // Blocks are gathered in the order of positions, so that a group's lie together.
        let in_order = Span::joined((0..hierarchy.size()).map(block));
        let all = in_order.unwrap_or_else(|| self.scratch(total));
        let of =
            |positions: &Range<usize>| all.part(offsets[positions.start]..offsets[positions.end]);
        let own = of(&(hierarchy.me..hierarchy.me + 1));
        let deliver = |plan: &mut Plan, positions: Range<usize>| {
            if in_order.is_none() {
                positions.for_each(|at| plan.copy(of(&(at..at + 1)), block(at)));
            }
        };

        if total <= GATHERED_WHOLE_BYTES_MAX {
            self.begin_strand();
            self.copy(input, own);
            let role = hierarchy.role_for_all(Turn::ONLY);
            role.below.iter().for_each(|link| self.receive(link.member, of(&link.group.positions)));
            role.above.inspect(|link| self.send(link.member, of(&link.group.positions)));
            for exchange in &role.exchanges {
                exchange.to.iter().for_each(|&to| self.send(to, of(&exchange.known.positions)));
                exchange
                    .from
                    .iter()
                    .for_each(|link| self.receive(link.member, of(&link.group.positions)));
            }
            self.pass_down(&role, all);
            return deliver(self, 0..hierarchy.size());
        }

        let chunks = hierarchy.chunks(hierarchy.slices(total));
        for (turn, chunk) in Turn::all(chunks.len()).zip(chunks) {
            self.begin_strand();
            if chunk.contains(&hierarchy.me) {
                self.copy(input, own);
            }
            if chunk.start == hierarchy.me {
                chunk
                    .clone()
                    .skip(1)
                    .for_each(|at| self.receive(hierarchy.member(at), of(&(at..at + 1))));
            } else if chunk.contains(&hierarchy.me) {
                self.send(hierarchy.member(chunk.start), own);
            }
            self.pass_down(&hierarchy.role(Some(chunk.start), turn), of(&chunk));
            deliver(self, chunk);
        }
    }

    /// An allgather between two sides, neither of which knows its own members' lengths. `input` goes
    /// to `leaders`, the first member of the other side in each domain. `neighbours` is this side's
    /// part of this domain, whose first member receives `blocks` and passes them on.
    pub fn allgather_across(
        &mut self,
        neighbours: &Hierarchy,
        leaders: &[MemberId],
        input: Span,
        blocks: &[(MemberId, Span)],
    ) {
        self.begin_strand();
        leaders.iter().for_each(|&leader| self.send(leader, input));
        let offsets = plan::offsets(blocks.iter().map(|(_, block)| block.length));
        let all = self.scratch(offsets[blocks.len()]);
        let gathered = offsets.windows(2).map(|bounds| all.part(bounds[0]..bounds[1])).zip(blocks);
        if neighbours.me == 0 {
            gathered.clone().for_each(|(piece, &(from, _))| self.receive(from, piece));
        }
        self.pass_down(&neighbours.role(Some(0), Turn::ONLY), all);
        gathered.for_each(|(piece, &(_, block))| self.copy(piece, block));
    }

    /// Takes `data` from above, and sends it to the groups below, the farthest first.
    pub(crate) fn pass_down(&mut self, role: &Role, data: Span) {
        if let Some(above) = role.above {
            self.receive(above.member, data);
        }
        role.below.iter().rev().for_each(|link| self.send(link.member, data));
    }
}
