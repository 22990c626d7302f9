//! The one executor of all plans.

use std::ops::Range;
use std::sync::Arc;

use causeway_datatype::Buffer;
use causeway_wire::MemberId;
use smallvec::{SmallVec, smallvec};

use crate::plan::{Area, Plan, Span, Step};

/// Names a send or receive that finishes later, through [`Run::finish`].
pub type StepId = u32;

/// Messages between two members on one strand must arrive in order.
pub trait Transport {
    type Error;

    /// Each returns its outcome, the length of the message, if it finishes at once.
    fn send(
        &mut self,
        step: StepId,
        to: MemberId,
        strand: u32,
        data: Buffer,
    ) -> Option<Result<usize, Self::Error>>;
    fn receive(
        &mut self,
        step: StepId,
        from: MemberId,
        strand: u32,
        into: Buffer,
    ) -> Option<Result<usize, Self::Error>>;

    /// Sets `right = left op right`, or returns false to have the same asked again at the next
    /// [`Run::advance`].
    fn combine(&mut self, left: &Buffer, right: &Buffer) -> bool;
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
    pub fn new(plan: Arc<Plan>, given: impl IntoIterator<Item = Buffer>) -> Self {
        let run = Run {
            given: given.into_iter().collect(),
            scratch: Buffer::zeroed(plan.scratch_bytes),
            strands: plan.strands().collect(),
            arrived: smallvec![0; plan.steps.len().div_ceil(64)],
            unfinished: 0,
            posted: false,
            fault: None,
            plan,
        };
        run.plan
            .saved
            .iter()
            .for_each(|&(from, into)| run.buffer(into).copy_from(&run.buffer(from)));
        run
    }

    /// Takes every step that can be taken. Gives the outcome once nothing is left in the transport.
    pub fn advance(
        &mut self,
        transport: &mut impl Transport<Error = E>,
    ) -> Option<Result<(), Fault<E>>> {
        if !self.posted {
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
        match (outcome, self.plan.steps[step as usize]) {
            (Err(error), _) => self.fail(Fault::Transport(error)),
            (Ok(0), Step::Receive { from, .. }) => self.fail(Fault::Upstream(from)),
            (Ok(actual), Step::Receive { into, exact, .. })
                if actual > into.length || exact && actual < into.length =>
            {
                self.fail(Fault::Length { expected: into.length, actual });
            }
            _ => {}
        }
    }

    fn fail(&mut self, fault: Fault<E>) {
        self.fault.get_or_insert(fault);
    }

    fn buffer(&self, span: Span) -> Buffer {
        match span.area {
            Area::Scratch => self.scratch.slice(span.start, span.length),
            Area::Given(index) => self.given[index as usize].slice(span.start, span.length),
        }
    }

    fn began(&mut self, step: usize, outcome: Option<Result<usize, E>>) {
        self.unfinished += 1;
        if let Some(outcome) = outcome {
            self.finish(step as StepId, outcome);
        }
    }

    fn post_receives(&mut self, transport: &mut impl Transport<Error = E>) {
        self.posted = true;
        for strand in 0..self.strands.len() {
            for step in self.strands[strand].clone() {
                if let Step::Receive { from, into, .. } = self.plan.steps[step] {
                    let outcome =
                        transport.receive(step as StepId, from, strand as u32, self.buffer(into));
                    self.began(step, outcome);
                }
            }
        }
    }

    fn take_steps(&mut self, transport: &mut impl Transport<Error = E>) {
        for strand in 0..self.strands.len() {
            while !self.strands[strand].is_empty()
                && self.take(self.strands[strand].start, strand as u32, transport)
            {
                self.strands[strand].start += 1;
            }
        }
    }

    /// Returns whether the step was taken.
    fn take(
        &mut self,
        step: usize,
        strand: u32,
        transport: &mut impl Transport<Error = E>,
    ) -> bool {
        let failed = self.fault.is_some();
        match self.plan.steps[step] {
            Step::Receive { .. } => return self.arrived[step / 64] >> (step % 64) & 1 == 1,
            Step::Send { to, from } => {
                let data = if failed { Buffer::default() } else { self.buffer(from) };
                let outcome = transport.send(step as StepId, to, strand, data);
                self.began(step, outcome);
            }
            _ if failed => {}
            Step::Copy { from, into } if from.length > into.length => {
                self.fail(Fault::Length { expected: into.length, actual: from.length });
            }
            Step::Copy { from, into } => self.buffer(into).copy_from(&self.buffer(from)),
            Step::Combine { left, right } => {
                return transport.combine(&self.buffer(left), &self.buffer(right));
            }
        }
        true
    }
}
