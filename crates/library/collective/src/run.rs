//! The one executor of all plans.

use std::borrow::Cow;
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use causeway_datatype::Buffer;
use causeway_wire::MemberId;
use smallvec::{SmallVec, smallvec};

use crate::plan::{Area, Plan, Span, Step};

/// A core keeps only so many cache misses in flight.
const FORESEEN_MAX: usize = 8;

/// Names a send or receive that finishes later, through [`Run::finish`].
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

    /// Sets `right = left op right`. If it declines, it is asked again at the next [`Run::advance`].
    fn try_combine(&mut self, left: &[u8], right: &mut [u8]) -> bool;
}

/// Sends and receives that stay open until [`Run::finish`].
pub trait Transport: Immediate {
    fn send(&mut self, step: StepId, to: MemberId, strand: u32, data: Buffer);
    fn receive(&mut self, step: StepId, from: MemberId, strand: u32, into: Buffer);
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
    /// A bit for each step, set when its receive has finished.
    arrived: SmallVec<[u64; 1]>,
    unfinished: usize,
    posted: bool,
    fault: Option<Fault<E>>,
}

impl<E> Run<E> {
    /// `scratch` may be that of a run that has ended. It is replaced if it is too short.
    #[inline]
    pub fn new(plan: Arc<Plan>, given: SmallVec<[Buffer; 2]>, scratch: Buffer) -> Self {
        let is_short = scratch.len() < plan.scratch_bytes;
        let run = Run {
            given,
            scratch: if is_short { Buffer::zeroed(plan.scratch_bytes) } else { scratch },
            strands: plan.strands().collect(),
            arrived: SmallVec::new(),
            unfinished: 0,
            posted: false,
            fault: None,
            plan,
        };
        run.plan.saved.iter().for_each(|&(from, into)| run.copy(from, into));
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
            self.arrived = smallvec![0; self.plan.steps.len().div_ceil(64)];
            // What can leave at once does so first; others are waiting for it.
            self.take_steps(transport);
            self.post_receives(transport);
        }
        self.take_steps(transport);
        let done = self.unfinished == 0 && self.strands.iter().all(Range::is_empty);
        done.then(|| self.fault.take().map_or(Ok(()), Err))
    }

    /// Records the end of a send or receive.
    pub fn finish(&mut self, step: StepId, outcome: Result<usize, E>) {
        self.unfinished -= 1;
        self.arrived[step as usize / 64] |= 1 << (step % 64);
        match outcome {
            Ok(length) => self.check_length(step as usize, length),
            Err(error) => self.fail(Fault::Transport(error)),
        }
    }

    #[inline]
    fn check_length(&mut self, step: usize, actual: usize) {
        let Step::Receive { from, into, exact } = self.plan.steps[step] else { return };
        if actual == 0 {
            self.fail(Fault::Upstream(from));
        } else if actual > into.length || exact && actual < into.length {
            self.fail(Fault::Length { expected: into.length, actual });
        }
    }

    #[cold]
    fn fail(&mut self, fault: Fault<E>) {
        self.fault.get_or_insert(fault);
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
    fn combine(&self, left: Span, right: Span, means: &mut impl Immediate) -> bool {
        let packed = || Cow::Owned(self.buffer(left).to_vec());
        let left = self.contiguous(left).map_or_else(packed, Cow::Borrowed);
        self.modify(right, |right| means.try_combine(&left, right)).expect("scratch is contiguous")
    }

    fn post_receives(&mut self, transport: &mut impl Transport) {
        self.posted = true;
        for strand in 0..self.strands.len() {
            for step in self.strands[strand].clone() {
                if let Step::Receive { from, into, .. } = self.plan.steps[step] {
                    transport.receive(step as StepId, from, strand as u32, self.buffer(into));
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
        if self.take_at_once(step, strand, transport) {
            return true;
        }
        let Step::Send { to, from } = self.plan.steps[step] else { return false };
        let data = if self.fault.is_some() { Buffer::default() } else { self.buffer(from) };
        transport.send(step as StepId, to, strand, data);
        self.unfinished += 1;
        true
    }

    #[inline(always)]
    fn take_at_once(&mut self, step: usize, strand: u32, means: &mut impl Immediate) -> bool {
        let failed = self.fault.is_some();
        match self.plan.steps[step] {
            Step::Receive { .. } if self.posted => {
                return self.arrived[step / 64] >> (step % 64) & 1 == 1;
            }
            Step::Receive { from, into, .. } => {
                match self.modify(into, |into| means.try_receive(from, strand, into)).flatten() {
                    Some(length) => self.check_length(step, length),
                    None => return false,
                }
            }
            Step::Send { to, from } => {
                let bytes = if failed { Some(&[][..]) } else { self.contiguous(from) };
                return bytes.is_some_and(|bytes| means.try_send(to, strand, bytes));
            }
            _ if failed => {}
            Step::Copy { from, into } if from.length > into.length => {
                self.fail(Fault::Length { expected: into.length, actual: from.length });
            }
            Step::Copy { from, into } => self.copy(from, into),
            Step::Combine { left, right } => return self.combine(left, right, means),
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
            Step::Send { to, from } => means.foresee_send(to, from.length),
            Step::Receive { from, into, .. } => means.foresee_receive(from, into.length),
            Step::Copy { .. } | Step::Combine { .. } => {}
        }
    }
    alike
}
