//! The one executor of all plans.

use std::borrow::Cow;
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use causeway_datatype::{Buffer, Rounding};
use causeway_wire::MemberId;
use smallvec::SmallVec;

use crate::plan::{Area, OWN_SLOT, Plan, Slot, Span, Step};

/// A core keeps only so many cache misses in flight.
const FORESEEN_MAX: usize = 8;

/// Names a step that finishes later, through [`Run::finish`].
pub type StepId = u32;

/// What can be done for a run at once, with nothing left open. Each call may decline.
/// Messages between two members on one strand must arrive in order.
pub trait Immediate {
    fn try_send(&mut self, to: MemberId, strand: u32, bytes: &[u8]) -> bool;

    /// Gives the length of the message.
    fn try_receive(&mut self, from: MemberId, strand: u32, into: &mut [u8]) -> Option<usize>;

    /// Names each of several sends in a row before the first is tried, so that they can overlap.
    fn foresee_send(&self, _to: MemberId, _length: usize) {}

    /// The same for several receives in a row.
    fn foresee_receive(&self, _from: MemberId, _length: usize) {}

    /// Sets `right = left op right`.
    fn try_combine(&mut self, left: &[u8], right: &mut [u8], rounding: Rounding) -> bool;
}

/// Steps that stay open until [`Run::finish`].
pub trait Transport: Immediate {
    fn send(&mut self, step: StepId, to: MemberId, strand: u32, data: Buffer);
    fn receive(&mut self, step: StepId, from: MemberId, strand: u32, into: Buffer);
    fn combine(&mut self, step: StepId, left: Buffer, right: Buffer, rounding: Rounding);
}

/// Why a run gave no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault<E> {
    Transport(E),
    /// The members did not pass matching amounts of data.
    Length {
        expected: usize,
        actual: usize,
    },
    /// The call had already failed on this member, which passed that on.
    Upstream(MemberId),
}

/// One plan being carried out.
///
/// After a fault it still takes every step, but sends empty messages. Their receivers fail in turn,
/// so nobody waits for ever, and nobody takes a partial result for a whole one.
#[derive(Debug)]
pub struct Run<E> {
    plan: Arc<Plan>,
    given: SmallVec<[Buffer; 2]>,
    scratch: Buffer,
    /// The steps that each strand has still to take.
    strands: SmallVec<[Range<usize>; 1]>,
    /// The steps that the transport has finished.
    finished: StepSet,
    /// The combinations that it has been given.
    handed_over: StepSet,
    /// Whether the operation's result depends on a rounding direction.
    rounds: bool,
    /// By slot, up to the last that is not to nearest.
    roundings: Vec<Rounding>,
    unfinished: usize,
    posted: bool,
    fault: Option<Fault<E>>,
}

#[derive(Debug, Default)]
struct StepSet(SmallVec<[u64; 1]>);

impl StepSet {
    fn insert(&mut self, step: usize) {
        self.0.resize(self.0.len().max(step / 64 + 1), 0);
        self.0[step / 64] |= 1 << (step % 64);
    }

    #[inline]
    fn contains(&self, step: usize) -> bool {
        self.0.get(step / 64).is_some_and(|word| word >> (step % 64) & 1 == 1)
    }
}

impl<E> Run<E> {
    /// `scratch` may be that of a run that has ended. It is replaced if it is too short. `rounding` is this
    /// member's, for an operation that rounds.
    #[inline]
    pub fn new(
        plan: Arc<Plan>,
        given: SmallVec<[Buffer; 2]>,
        scratch: Buffer,
        rounding: Option<Rounding>,
    ) -> Self {
        let is_short = scratch.len() < plan.scratch_bytes;
        let mut run = Run {
            given,
            scratch: if is_short { Buffer::zeroed(plan.scratch_bytes) } else { scratch },
            strands: plan.strands().collect(),
            finished: StepSet::default(),
            handed_over: StepSet::default(),
            rounds: rounding.is_some(),
            roundings: Vec::new(),
            unfinished: 0,
            posted: false,
            fault: None,
            plan,
        };
        run.plan.saved.iter().for_each(|&(from, into)| run.copy(from, into));
        run.set_rounding(OWN_SLOT, rounding.unwrap_or_default());
        run
    }

    #[inline]
    pub fn area(&self, area: Area) -> &Buffer {
        match area {
            Area::Scratch => &self.scratch,
            Area::Given(index) => &self.given[index as usize],
        }
    }

    #[inline]
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// For the next run, once this one has given its outcome.
    #[inline]
    pub fn take_scratch(&mut self) -> Buffer {
        std::mem::take(&mut self.scratch)
    }

    /// Starts a plan of one strand, and takes steps for as long as each ends at once. Gives the
    /// outcome if all did. Otherwise [`Run::advance`] goes on from there.
    #[inline]
    pub fn hurry(&mut self, means: &mut impl Immediate) -> Option<Result<(), Fault<E>>> {
        let [strand] = self.strands.as_slice() else { return None };
        let mut foreseen = 0;
        for step in strand.clone() {
            if step >= foreseen {
                foreseen = step + foresee(&self.plan.steps[step..], means);
            }
            if !self.take_at_once(step, 0, means) {
                self.strands[0].start = step;
                return None;
            }
        }
        Some(self.fault.take().map_or(Ok(()), Err))
    }

    /// Takes every step that can be taken. Gives the outcome once nothing is left in the transport.
    pub fn advance(&mut self, transport: &mut impl Transport) -> Option<Result<(), Fault<E>>> {
        if !self.posted {
            // What can leave at once does so first; others are waiting for it.
            self.take_steps(transport);
            self.post_receives(transport);
        }
        self.take_steps(transport);
        let done = self.unfinished == 0 && self.strands.iter().all(Range::is_empty);
        done.then(|| self.fault.take().map_or(Ok(()), Err))
    }

    /// Records the end of a step, with the length of its message.
    pub fn finish(&mut self, step: StepId, outcome: Result<usize, E>) {
        self.unfinished -= 1;
        self.finished.insert(step as usize);
        match outcome {
            Ok(length) => self.check_length(step as usize, length),
            Err(error) => self.fail(Fault::Transport(error)),
        }
    }

    #[inline]
    fn check_length(&mut self, step: usize, actual: usize) {
        let Step::Receive { from, into, exact, ref slots } = self.plan.steps[step] else { return };
        if actual == 0 {
            self.fail(Fault::Upstream(from));
        } else if self.rounds && !slots.is_empty() && actual == into.length + slots.len() {
            let (slots, bytes) =
                (slots.clone(), self.buffer(into.part(into.length..actual)).to_vec());
            slots
                .zip(bytes)
                .for_each(|(slot, bits)| self.set_rounding(slot, Rounding::from_bits(bits)));
        } else if actual > into.length || exact && actual < into.length {
            self.fail(Fault::Length { expected: into.length, actual });
        }
    }

    #[cold]
    fn fail(&mut self, fault: Fault<E>) {
        self.fault.get_or_insert(fault);
    }

    #[inline]
    fn rounding(&self, slot: Slot) -> Rounding {
        self.roundings.get(slot as usize).copied().unwrap_or_default()
    }

    /// Each slot has only one value in a run.
    #[inline]
    fn set_rounding(&mut self, slot: Slot, rounding: Rounding) {
        if rounding != Rounding::Nearest {
            self.roundings.resize(self.roundings.len().max(slot as usize + 1), Rounding::Nearest);
            self.roundings[slot as usize] = rounding;
        }
    }

    /// Gives the direction of a combination, which is also that of its result.
    #[inline]
    fn share_rounding(&mut self, [left, right, result]: [Slot; 3]) -> Rounding {
        let shared = self.rounding(left).shared(self.rounding(right));
        self.set_rounding(result, shared);
        shared
    }

    /// Whether a message of these values must say how they round.
    #[inline]
    fn is_directed(&self, slots: &[Slot]) -> bool {
        slots.iter().any(|&slot| self.rounding(slot) != Rounding::Nearest)
    }

    fn message(&self, from: Span, slots: &[Slot]) -> Buffer {
        if self.fault.is_some() {
            return Buffer::default();
        } else if !self.is_directed(slots) {
            return self.buffer(from);
        }
        let directions: Vec<u8> = slots.iter().map(|&slot| self.rounding(slot) as u8).collect();
        Buffer::from_vec([&*self.buffer(from).bytes(), &directions].concat())
    }

    fn buffer(&self, span: Span) -> Buffer {
        self.area(span.area).slice(span.start, span.length)
    }

    #[inline]
    fn contiguous(&self, span: Span) -> Option<&[u8]> {
        self.area(span.area).contiguous_part(span.start, span.length)
    }

    #[inline]
    fn modify<T>(&self, span: Span, change: impl FnOnce(&mut [u8]) -> T) -> Option<T> {
        self.area(span.area).modify_contiguous(span.start, span.length, change)
    }

    #[inline]
    fn copy(&self, from: Span, into: Span) {
        match self.contiguous(from) {
            Some(bytes) => self.area(into.area).write(into.start, bytes),
            None => self.buffer(into).copy_from(&self.buffer(from)),
        }
    }

    /// The right operand is always scratch, and so contiguous.
    #[inline]
    fn combine(
        &self,
        left: Span,
        right: Span,
        rounding: Rounding,
        means: &mut impl Immediate,
    ) -> bool {
        let packed = || Cow::Owned(self.buffer(left).to_vec());
        let left = self.contiguous(left).map_or_else(packed, Cow::Borrowed);
        self.modify(right, |right| means.try_combine(&left, right, rounding))
            .expect("scratch is contiguous")
    }

    fn post_receives(&mut self, transport: &mut impl Transport) {
        self.posted = true;
        for strand in 0..self.strands.len() {
            for step in self.strands[strand].clone() {
                if let Step::Receive { from, into, ref slots, .. } = self.plan.steps[step] {
                    let room = self.buffer(into.part(0..into.length + slots.len()));
                    transport.receive(step as StepId, from, strand as u32, room);
                    self.unfinished += 1;
                }
            }
        }
    }

    fn take_steps(&mut self, transport: &mut impl Transport) {
        for strand in 0..self.strands.len() {
            while !self.strands[strand].is_empty()
                && self.take(self.strands[strand].start, strand as u32, transport)
            {
                self.strands[strand].start += 1;
            }
        }
    }

    /// Returns whether the step was taken.
    fn take(&mut self, step: usize, strand: u32, transport: &mut impl Transport) -> bool {
        if self.handed_over.contains(step) {
            return self.finished.contains(step);
        } else if self.take_at_once(step, strand, transport) {
            return true;
        }
        match self.plan.steps[step] {
            Step::Send { to, from, ref slots } => {
                transport.send(step as StepId, to, strand, self.message(from, slots));
                self.unfinished += 1;
                true
            }
            Step::Combine { left, right, slots } => {
                let rounding = self.share_rounding(slots);
                transport.combine(step as StepId, self.buffer(left), self.buffer(right), rounding);
                self.handed_over.insert(step);
                self.unfinished += 1;
                false
            }
            Step::Receive { .. } | Step::Copy { .. } => false,
        }
    }

    #[inline(always)]
    fn take_at_once(&mut self, step: usize, strand: u32, means: &mut impl Immediate) -> bool {
        let failed = self.fault.is_some();
        match self.plan.steps[step] {
            Step::Receive { .. } if self.posted => return self.finished.contains(step),
            Step::Receive { from, into, ref slots, .. } => {
                let room = into.part(0..into.length + slots.len());
                match self.modify(room, |into| means.try_receive(from, strand, into)).flatten() {
                    Some(length) => self.check_length(step, length),
                    None => return false,
                }
            }
            Step::Send { ref slots, .. } if self.is_directed(slots) => return false,
            Step::Send { to, from, .. } => {
                let bytes = if failed { Some(&[][..]) } else { self.contiguous(from) };
                return bytes.is_some_and(|bytes| means.try_send(to, strand, bytes));
            }
            _ if failed => {}
            Step::Copy { from, into } if from.length > into.length => {
                self.fail(Fault::Length { expected: into.length, actual: from.length });
            }
            Step::Copy { from, into } => self.copy(from, into),
            Step::Combine { left, right, slots } => {
                let rounding = self.share_rounding(slots);
                return self.combine(left, right, rounding, means);
            }
        }
        true
    }
}

/// Tells `means` of the first steps if they are several sends or several receives, and counts them.
#[inline]
fn foresee(steps: &[Step], means: &impl Immediate) -> usize {
    let kind = steps.first().map(discriminant);
    let alike = steps
        .iter()
        .take_while(|&step| Some(discriminant(step)) == kind)
        .take(FORESEEN_MAX)
        .count();
    for step in steps[..alike].iter().filter(|_| alike > 1) {
        match *step {
            Step::Send { to, from, .. } => means.foresee_send(to, from.length),
            Step::Receive { from, into, .. } => means.foresee_receive(from, into.length),
            Step::Copy { .. } | Step::Combine { .. } => {}
        }
    }
    alike
}
