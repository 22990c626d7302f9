//! Reductions and scans.
//!
//! A leader never combines two values unless the fixed tree does. It passes on the values of the
//! largest subtrees that its group holds, and whoever has both halves of a larger one joins them.

use std::collections::BTreeMap;
use std::ops::Range;

use causeway_wire::MemberId;

use crate::hierarchy::{Edge, Exchange, Group, Hierarchy, Role, Turn};
use crate::plan::{self, Area, OWN_SLOT, Plan, Slot, Span, Step};
use crate::tree::Subtree;

/// Recursive halving swaps a piece of this length whole.
const UNHALVED_BYTES_MAX: usize = 16 * 1024;

/// The order in which values may be combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Order {
    /// That of the fixed tree.
    Fixed,
    /// Any, because all give the same bits. A group then sends one value wherever its ranks are.
    Any,
}

/// What this member gives to a reduction.
#[derive(Clone, Copy, Debug)]
pub struct Operands {
    /// It is the output itself, or does not overlap it. A member that gives nothing still gives its length.
    pub input: Span,
    /// The vector is cut only at multiples of this.
    pub item_bytes: usize,
    pub order: Order,
}

impl Operands {
    /// Each strand's turn, and its bytes of the vector.
    fn slices(self, count: usize) -> impl Iterator<Item = (Turn, Range<usize>)> {
        let items = self.input.length.checked_div(self.item_bytes).unwrap_or(0);
        Turn::all(count.min(items)).map(move |turn| {
            let share = turn.share(&(0..items));
            (turn, share.start * self.item_bytes..share.end * self.item_bytes)
        })
    }
}

impl Plan {
    /// The input, or a copy of it if the call is in place.
    fn apart(&mut self, input: Span, output: Span) -> Span {
        let is_in_place = input.area == output.area && input.area != Area::Scratch;
        if is_in_place { self.save(input) } else { input }
    }

    /// Leaves the reduction in every member's `output`.
    pub fn allreduce(&mut self, hierarchy: &Hierarchy, operands: Operands, output: Span) {
        if hierarchy.halves(operands.input.length) {
            let input = self.apart(operands.input, output);
            return Strand::begin(self, hierarchy).halve(Operands { input, ..operands }, output);
        }
        self.allreduce_part(hierarchy, operands, 0..operands.input.length, output);
    }

    /// As [`Plan::allreduce`], but this member's `output` gets only the bytes `kept`.
    pub fn allreduce_part(
        &mut self,
        hierarchy: &Hierarchy,
        operands: Operands,
        kept: Range<usize>,
        output: Span,
    ) {
        for (turn, bytes) in operands.slices(hierarchy.slices_for_all(operands.input.length)) {
            let role = hierarchy.role_for_all(turn);
            // A result that comes down from a leader shows that the input has been read. One that
            // this member works out in an exchange can be ready before its own send has ended.
            let mut input = operands.input.part(bytes.clone());
            if !role.exchanges.is_empty() {
                input = self.apart(input, output);
            }
            let total = Strand::begin(self, hierarchy).reduce(&role, input, operands.order);
            let wanted = bytes.start.max(kept.start)..bytes.end.min(kept.end);
            let within = |start| wanted.start - start..wanted.end - start;
            let total = total.unwrap_or_else(|| {
                if wanted == bytes {
                    output.part(within(kept.start))
                } else {
                    self.scratch(bytes.len())
                }
            });
            self.pass_down(&role, total);
            if !wanted.is_empty() {
                self.copy(total.part(within(bytes.start)), output.part(within(kept.start)));
            }
        }
    }

    /// Leaves the reduction in the `output` of rank `root`.
    pub fn reduce(&mut self, hierarchy: &Hierarchy, root: usize, operands: Operands, output: Span) {
        let root = hierarchy.position(root);
        for (turn, bytes) in operands.slices(hierarchy.slices(operands.input.length)) {
            let deputy = hierarchy.deputy(root, turn);
            let role = hierarchy.role(Some(deputy), turn);
            let mut strand = Strand::begin(self, hierarchy);
            match strand.reduce(&role, operands.input.part(bytes.clone()), operands.order) {
                Some(total) if hierarchy.me == root => self.copy(total, output.part(bytes)),
                Some(total) => self.send(hierarchy.member(root), total),
                None if hierarchy.me == root => {
                    self.receive(hierarchy.member(deputy), output.part(bytes))
                }
                None => {}
            }
        }
    }

    /// Leaves consecutive pieces of the reduction in each rank's `output`. `lengths` are in bytes.
    pub fn reduce_scatter(
        &mut self,
        hierarchy: &Hierarchy,
        operands: Operands,
        lengths: &[usize],
        output: Span,
    ) {
        let operands = Operands { input: self.apart(operands.input, output), ..operands };
        let offsets = plan::offsets(lengths.iter().copied());
        let piece = |position| {
            let rank = hierarchy.rank(position);
            operands.input.part(offsets[rank]..offsets[rank + 1])
        };
        // Each chunk's pieces are reduced to a member of that chunk, so results never cross.
        let chunks = hierarchy.chunks(hierarchy.slices(operands.input.length));
        for (turn, chunk) in Turn::all(chunks.len()).zip(chunks) {
            let pieces: Vec<Span> = chunk.clone().map(piece).collect();
            let mut strand = Strand::begin(self, hierarchy);
            let input = strand.plan.concatenate(&pieces);
            if input.length == 0 {
                continue;
            }
            let Some(total) =
                strand.reduce(&hierarchy.role(Some(chunk.start), turn), input, operands.order)
            else {
                if chunk.contains(&hierarchy.me) {
                    self.receive(hierarchy.member(chunk.start), output);
                }
                continue;
            };
            let within = plan::offsets(pieces.iter().map(|piece| piece.length));
            for (position, bounds) in chunk.zip(within.windows(2)).rev() {
                let result = total.part(bounds[0]..bounds[1]);
                if position == hierarchy.me {
                    self.copy(result, output);
                } else {
                    self.send(hierarchy.member(position), result);
                }
            }
        }
    }

    /// Leaves in `output` the reduction of the ranks before this one, and of this one too if
    /// `inclusive`. The ranks before are the fixed tree's subtrees to the left, folded from the left.
    pub fn scan(
        &mut self,
        hierarchy: &Hierarchy,
        operands: Operands,
        inclusive: bool,
        output: Span,
    ) {
        let rank = hierarchy.rank(hierarchy.me) as u32;
        for (turn, bytes) in operands.slices(hierarchy.slices(operands.input.length)) {
            let input = self.apart(operands.input.part(bytes.clone()), output);
            let output = output.part(bytes);
            let role = hierarchy.role(hierarchy.summit(turn), turn);
            let mut strand = Strand { reuses: true, ..Strand::begin(self, hierarchy) };
            strand.values.insert(Subtree::leaf(rank), input.into());
            role.below.iter().for_each(|link| strand.receive_forest(link, input.length));
            strand.trade_prefixes(&role, input.length);
            for link in role.below.iter().rev() {
                let prefixes: Vec<Value> =
                    strand.starts(link.group).map(|start| strand.prefix(start)).collect();
                let message = strand.message(&prefixes);
                strand.send(link.member, &message);
            }
            let result = match ((rank > 0).then(|| strand.prefix(rank)), inclusive) {
                (Some(before), true) => strand.combine(before, input.into()).span,
                (Some(before), false) => before.span,
                (None, true) => input,
                (None, false) => continue,
            };
            self.copy(result, output);
        }
    }
}

#[derive(Clone, Copy)]
struct Value {
    span: Span,
    /// Whether a result may overwrite it: it is scratch, and no send or later step reads it.
    spare: bool,
    slot: Slot,
}

impl Value {
    fn kept(self) -> Value {
        Value { spare: false, ..self }
    }
}

/// This member's input, or a value that is exact in any order.
impl From<Span> for Value {
    fn from(span: Span) -> Value {
        Value { span, spare: false, slot: OWN_SLOT }
    }
}

/// Values that lie one after the other.
struct Message {
    span: Span,
    slots: Vec<Slot>,
}

/// The values that this member will have at the current point of one strand.
struct Strand<'a> {
    plan: &'a mut Plan,
    hierarchy: &'a Hierarchy,
    values: BTreeMap<Subtree, Value>,
    /// For a scan: by rank, the reduction of all ranks before it.
    prefixes: BTreeMap<u32, Value>,
    /// Whether a value is needed again after it has been combined.
    reuses: bool,
}

impl<'a> Strand<'a> {
    fn begin(plan: &'a mut Plan, hierarchy: &'a Hierarchy) -> Self {
        plan.begin_strand();
        Strand {
            plan,
            hierarchy,
            values: BTreeMap::new(),
            prefixes: BTreeMap::new(),
            reuses: false,
        }
    }

    /// Plans the way up. Those at the top get the total.
    fn reduce(&mut self, role: &Role, input: Span, order: Order) -> Option<Span> {
        let rank = self.hierarchy.rank(self.hierarchy.me) as u32;
        let own = (rank < self.hierarchy.contributors).then(|| Value::from(input));
        if order == Order::Any {
            let mut total = self.fold(own, &role.below, input.length).map(|value| value.span);
            role.above.zip(total).inspect(|(link, total)| self.plan.send(link.member, *total));
            for exchange in &role.exchanges {
                total
                    .inspect(|&known| exchange.to.iter().for_each(|&to| self.plan.send(to, known)));
                total = self
                    .fold(total.map(Value::from), &exchange.from, input.length)
                    .map(|value| value.span);
            }
            return total.filter(|_| role.above.is_none());
        }
        self.values.extend(own.map(|value| (Subtree::leaf(rank), value)));
        role.below.iter().for_each(|link| self.receive_forest(link, input.length));
        if let Some(above) = role.above {
            let message = self.forest_message(above.group);
            self.send(above.member, &message);
        }
        for exchange in &role.exchanges {
            let message = self.forest_message(exchange.known);
            exchange.to.iter().for_each(|&to| self.send(to, &message));
            exchange.from.iter().for_each(|link| self.receive_forest(link, input.length));
        }
        role.above
            .is_none()
            .then(|| self.value(Subtree { start: 0, end: self.hierarchy.contributors }).span)
    }

    /// Recursive halving, and then doubling. Round by round, ranks pair off as the fixed tree's subtrees do.
    /// Each keeps half of what the pair has, for as long as that saves more than one more message costs.
    fn halve(&mut self, operands: Operands, output: Span) {
        let (me, item_bytes) = (self.hierarchy.me, operands.item_bytes);
        let (mut value, mut kept, mut given) = (Value::from(operands.input), output, Vec::new());
        for level in 0..self.hierarchy.size().ilog2() {
            let (partner, is_left) =
                (self.hierarchy.member(me ^ (1 << level)), me >> level & 1 == 0);
            let length = value.span.length;
            if length > UNHALVED_BYTES_MAX {
                let middle = length / item_bytes / 2 * item_bytes;
                let (own, other) =
                    if is_left { (0..middle, middle..length) } else { (middle..length, 0..middle) };
                self.plan.send_values(partner, value.span.part(other.clone()), &[value.slot]);
                given.push((partner, kept.part(own.clone()), kept.part(other)));
                (value.span, kept) = (value.span.part(own.clone()), kept.part(own));
            } else {
                self.plan.send_values(partner, value.span, &[value.slot]);
                value.spare = false;
            }
            let theirs = self.receive(partner, 1, value.span.length).next().expect("one value");
            let (left, right) = if is_left { (value, theirs) } else { (theirs, value) };
            value = self.combine(left, right);
        }
        self.plan.copy(value.span, kept.part(0..value.span.length));
        for (partner, own, other) in given.into_iter().rev() {
            self.plan.send(partner, own);
            self.plan.receive(partner, other);
        }
    }

    /// Combines `first` with one value from each link, in the order of their arrival steps.
    fn fold(&mut self, first: Option<Value>, links: &[Edge], length: usize) -> Option<Value> {
        let hierarchy = self.hierarchy;
        links.iter().filter(|link| !hierarchy.forest(link.group).is_empty()).fold(
            first,
            |total, link| {
                let next = Value { spare: true, ..self.plan.scratch(length).into() };
                self.plan.receive(link.member, next.span);
                Some(total.map_or(next, |total| self.combine(total, next)))
            },
        )
    }

    fn receive(
        &mut self,
        from: MemberId,
        count: usize,
        length: usize,
    ) -> impl Iterator<Item = Value> + use<> {
        let spare = !self.reuses;
        self.plan.receive_values(from, count, length).map(move |(span, slot)| Value {
            span,
            spare,
            slot,
        })
    }

    fn receive_forest(&mut self, link: &Edge, length: usize) {
        let forest = self.hierarchy.forest(link.group);
        let values = self.receive(link.member, forest.len(), length);
        self.values.extend(forest.iter().copied().zip(values));
    }

    fn message(&mut self, values: &[Value]) -> Message {
        let (spans, slots): (Vec<_>, _) = values.iter().map(|it| (it.span, it.slot)).unzip();
        Message { span: self.plan.concatenate(&spans), slots }
    }

    fn send(&mut self, to: MemberId, message: &Message) {
        self.plan.send_values(to, message.span, &message.slots);
    }

    fn forest_message(&mut self, group: &Group) -> Message {
        let forest = self.hierarchy.forest(group);
        let values: Vec<Value> = forest.iter().map(|&subtree| self.value(subtree).kept()).collect();
        self.values.extend(forest.iter().copied().zip(values.iter().copied()));
        self.message(&values)
    }

    fn value(&mut self, subtree: Subtree) -> Value {
        if let Some(&value) = self.values.get(&subtree) {
            return value;
        }
        let (left, right) = subtree.halves();
        let (left, right) = (self.value(left), self.value(right));
        let value = self.combine(left, right);
        self.values.insert(subtree, value);
        value
    }

    fn combine(&mut self, left: Value, right: Value) -> Value {
        let span = if right.spare { right.span } else { self.plan.scratch(left.span.length) };
        self.plan.copy(right.span, span);
        let slot = self.plan.new_slots(1).start;
        let slots = [left.slot, right.slot, slot];
        self.plan.steps.push(Step::Combine { left: left.span, right: span, slots });
        Value { span, spare: !self.reuses, slot }
    }

    /// The ranks at which a group needs a prefix from outside.
    fn starts<'g>(&self, group: &'g Group) -> impl Iterator<Item = u32> + use<'g> {
        self.hierarchy.forest(group).iter().map(|subtree| subtree.start).filter(|&start| start > 0)
    }

    /// Gives this group's values to those who need them, and gets what its own prefixes need.
    fn trade_prefixes(&mut self, role: &Role, length: usize) {
        if let Some(Edge { member, group }) = role.above {
            let message = self.forest_message(group);
            self.send(member, &message);
            let prefixes = self.receive(member, self.starts(group).count(), length);
            self.prefixes.extend(self.starts(group).zip(prefixes));
        }
        let hierarchy = self.hierarchy;
        let precedes = |a, b| hierarchy.forest(a).first() < hierarchy.forest(b).last();
        for Exchange { known, from: others, .. } in &role.exchanges {
            let message = self.forest_message(known);
            for link in others.iter().filter(|link| precedes(known, link.group)) {
                self.send(link.member, &message);
            }
            for link in others.iter().filter(|link| precedes(link.group, known)) {
                self.receive_forest(link, length);
            }
        }
    }

    fn prefix(&mut self, rank: u32) -> Value {
        if let Some(&known) = self.prefixes.get(&rank) {
            return known;
        }
        let last = Subtree::before(rank);
        let mut prefix = self.value(last);
        if last.start > 0 {
            let earlier = self.prefix(last.start);
            prefix = self.combine(earlier, prefix);
        }
        self.prefixes.insert(rank, prefix);
        prefix
    }
}
