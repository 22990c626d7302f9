//! What one member does in one collective call.

use std::ops::Range;

use causeway_wire::MemberId;

/// A plan has fewer than two to this power of strands, even with 256 domains.
pub const STRAND_BITS: u32 = 10;

/// One of the buffers that a plan works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Area {
    /// The run's own memory.
    Scratch,
    /// The caller's buffer with this index.
    Given(u32),
}

/// Some packed bytes of an area.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub area: Area,
    pub start: usize,
    pub length: usize,
}

impl Span {
    /// The first `length` bytes of the caller's buffer number `index`.
    pub fn given(index: usize, length: usize) -> Span {
        Span { area: Area::Given(index as u32), start: 0, length }
    }

    pub fn part(self, range: Range<usize>) -> Span {
        Span { start: self.start + range.start, length: range.len(), ..self }
    }

    /// One span for all of `pieces`, if each starts where the one before ends.
    pub(crate) fn joined(pieces: impl IntoIterator<Item = Span>) -> Option<Span> {
        let mut pieces = pieces.into_iter().filter(|piece| piece.length > 0);
        let first = pieces.next()?;
        pieces.try_fold(first, |all, next| {
            let adjacent = all.area == next.area && all.start + all.length == next.start;
            adjacent.then_some(Span { length: all.length + next.length, ..all })
        })
    }
}

/// Where a run keeps the rounding direction of one value of a reduction: the one that all its ranks
/// gave, or else to nearest. So that too depends on the fixed tree alone.
///
/// A message of values ends in a byte for each one's direction, unless they are all to nearest.
pub(crate) type Slot = u32;

/// That of this member's input.
pub(crate) const OWN_SLOT: Slot = 0;

#[derive(Clone, Debug)]
pub(crate) enum Step {
    Send {
        to: MemberId,
        from: Span,
        slots: Box<[Slot]>,
    },
    /// Posted when the run first waits, and awaited here. So nothing may use `into` between the moment
    /// that the sender could send and this step.
    Receive {
        from: MemberId,
        into: Span,
        exact: bool,
        /// There is room for a byte each after `into`.
        slots: Range<Slot>,
    },
    Copy {
        from: Span,
        into: Span,
    },
    /// `right = left op right`.
    Combine {
        left: Span,
        right: Span,
        /// Of the left operand, the right one and the result.
        slots: [Slot; 3],
    },
}

/// Strands of steps. A strand's steps happen in order; strands do not wait for each other. A
/// message goes to the strand of the same number, so all members add the same algorithms in the
/// same order. Empty spans are never sent.
#[derive(Debug, Default)]
pub struct Plan {
    pub(crate) steps: Vec<Step>,
    /// The first step of each strand.
    starts: Vec<usize>,
    pub(crate) scratch_bytes: usize,
    last_slot: Slot,
    /// Copies, from and into, that are made before any step.
    pub(crate) saved: Vec<(Span, Span)>,
}

impl Plan {
    /// Sends each piece straight to the member that wants it, which is all that a gather, a scatter
    /// or an all-to-all needs to cross once. A message may be shorter than the room for it.
    /// Pieces for `me` pair up in order, and are copied.
    pub fn direct(
        &mut self,
        me: MemberId,
        sends: &[(MemberId, Span)],
        receives: &[(MemberId, Span)],
    ) {
        self.begin_strand();
        // Starting after itself, each member has a different first target.
        let first = sends.iter().position(|&(to, _)| to > me).unwrap_or(0);
        let first = if sends.is_sorted_by_key(|&(to, _)| to) { first } else { 0 };
        for &(to, from) in sends[first..].iter().chain(&sends[..first]).filter(|(to, _)| *to != me)
        {
            self.send(to, from);
        }
        let mut own = sends.iter().filter(|(to, _)| *to == me);
        for &(_, into) in receives.iter().filter(|(from, _)| *from == me) {
            if let Some(&(_, from)) = own.next() {
                self.copy(from, into);
            }
        }
        for &(from, into) in receives.iter().filter(|(from, into)| *from != me && into.length > 0) {
            self.steps.push(Step::Receive { from, into, exact: false, slots: 0..0 });
        }
    }

    /// The receiver of each of this member's sends.
    pub fn receivers(&self) -> impl Iterator<Item = MemberId> {
        self.steps.iter().filter_map(|step| match *step {
            Step::Send { to, .. } => Some(to),
            _ => None,
        })
    }

    /// The sender of each of this member's receives.
    pub fn senders(&self) -> impl Iterator<Item = MemberId> {
        self.steps.iter().filter_map(|step| match *step {
            Step::Receive { from, .. } => Some(from),
            _ => None,
        })
    }

    /// Reserves memory that lasts as long as a run.
    pub fn scratch(&mut self, length: usize) -> Span {
        let start = self.scratch_bytes;
        // A program's own reduction gets pointers into this memory.
        self.scratch_bytes += length.next_multiple_of(16);
        Span { area: Area::Scratch, start, length }
    }

    /// What `span` holds when a run starts, for a call that overwrites its own input.
    pub fn save(&mut self, span: Span) -> Span {
        let copy = self.scratch(span.length);
        self.saved.push((span, copy));
        copy
    }

    pub(crate) fn strands(&self) -> impl Iterator<Item = Range<usize>> {
        let ends = self.starts.iter().skip(1).copied().chain([self.steps.len()]);
        self.starts.iter().zip(ends).map(|(&start, end)| start..end)
    }

    pub(crate) fn begin_strand(&mut self) {
        self.starts.push(self.steps.len());
        assert!(self.starts.len() <= 1 << STRAND_BITS);
    }

    pub(crate) fn new_slots(&mut self, count: usize) -> Range<Slot> {
        let first = self.last_slot + 1;
        self.last_slot += count as Slot;
        first..self.last_slot + 1
    }

    pub(crate) fn send(&mut self, to: MemberId, from: Span) {
        self.send_values(to, from, &[]);
    }

    /// Sends values that are still to be combined, one for each of the `slots`.
    pub(crate) fn send_values(&mut self, to: MemberId, from: Span, slots: &[Slot]) {
        if from.length > 0 {
            self.steps.push(Step::Send { to, from, slots: slots.into() });
        }
    }

    pub(crate) fn receive(&mut self, from: MemberId, into: Span) {
        if into.length > 0 {
            self.steps.push(Step::Receive { from, into, exact: true, slots: 0..0 });
        }
    }

    /// Receives what [`Self::send_values`] sent: `count` values of `length` bytes each.
    pub(crate) fn receive_values(
        &mut self,
        from: MemberId,
        count: usize,
        length: usize,
    ) -> impl Iterator<Item = (Span, Slot)> + use<> {
        let into = self.scratch(count * (length + 1)).part(0..count * length);
        let slots = self.new_slots(count);
        if into.length > 0 {
            self.steps.push(Step::Receive { from, into, exact: true, slots: slots.clone() });
        }
        (0..count).map(move |index| into.part(index * length..(index + 1) * length)).zip(slots)
    }

    pub(crate) fn copy(&mut self, from: Span, into: Span) {
        if from.length > 0 && from != into {
            self.steps.push(Step::Copy { from, into });
        }
    }

    /// One span that holds `pieces` one after the other, copied only if they lie apart.
    pub(crate) fn concatenate(&mut self, pieces: &[Span]) -> Span {
        Span::joined(pieces.iter().copied()).unwrap_or_else(|| {
            let all = self.scratch(pieces.iter().map(|piece| piece.length).sum());
            let mut at = 0;
            for &piece in pieces {
                self.copy(piece, all.part(at..at + piece.length));
                at += piece.length;
            }
            all
        })
    }
}

/// The offset of each length when they are laid end to end, and then their sum.
pub(crate) fn offsets(lengths: impl Iterator<Item = usize>) -> Vec<usize> {
    let ends = lengths.scan(0, |at, length| {
        *at += length;
        Some(*at)
    });
    [0].into_iter().chain(ends).collect()
}
