//! Runs a prepared call as a task.

use std::sync::Arc;

use causeway_collective::{Area, Fault, Immediate, Plan, Run, Span, StepId, Transport};
use causeway_datatype::Rounding;
use causeway_endpoint::{Failure, Label, Mode, Pattern};
use causeway_history::{Operation, rank as history};
use causeway_wire::{MemberId, RankMap};

use super::call::Summary;
use super::flow::Flow;
use super::open::OpenCall;
use super::prepare::{BALLOT_BYTES, INPUT, Manner, OUTPUT, Prepared, ballot_spans};
use super::state::everyone;
use crate::engine::{Endpoint, Engine};
use crate::op::Reducer;
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Error, Result, Status};

/// The ballot once two members have named different epochs.
const DIVIDED: u64 = u64::MAX;
/// The scratch of one call is kept for the next, up to this size.
const SPARE_SCRATCH_BYTES_MAX: usize = 16 << 20;
/// The step of a call's pings, which is none of its plan's.
const PING: StepId = StepId::MAX;

pub(super) struct Execution {
    communicator: Arc<Communicator>,
    run: Run<Failure>,
    label: Label,
    reducer: Option<Reducer>,
    ballot: Option<Ballot>,
    manner: Manner,
    number: u64,
    summary: Summary,
    recorded: Operation,
    flow: Flow,
    /// How it sends, once it has got past its wait for cuts to heal and moves to be decided.
    mode: Option<Mode>,
    open_pings: usize,
    /// The plan has ended, and the pings have not.
    outcome: Option<Result<(), Fault<Failure>>>,
}

/// Each member names the newest epoch that it knows. If all name the same, all plan from it from
/// the next call on. Otherwise an epoch is still on its way, and the next ballot will take it up.
struct Ballot {
    /// Unless it is the epoch of this plan, or this is a non-blocking call, whose end falls between
    /// different calls on each member.
    named: Option<Arc<RankMap>>,
    /// Where in the scratch the reduced value and ballot end up.
    result: Span,
}

impl Execution {
    #[inline]
    pub fn new(
        endpoint: &mut Endpoint,
        spare: &mut Buffer,
        communicator: Arc<Communicator>,
        prepared: Prepared,
    ) -> Self {
        let Prepared {
            plan,
            buffers,
            reducer,
            rounding,
            balloted,
            manner,
            number,
            label,
            epoch,
            summary,
            flow,
        } = prepared;
        endpoint.profiler().collective(label.context, summary.bytes, causeway_endpoint::now);
        if communicator.size() > 1 {
            causeway_endpoint::file_trips::note_message();
        }
        let rounding = reducer.as_ref().is_some_and(Reducer::rounds).then_some(rounding);
        // Only blocking calls begin in the same order on all members. Each other has its own history.
        let series = if manner == Manner::Blocking { 0 } else { (label.tag as u64) << 3 };
        let members = std::iter::once_with(|| everyone(&communicator)).flatten();
        let recorded =
            history::collective(summary.name, label.context ^ series, epoch, members, || {
                summary.input(rounding)
            });
        let run = Run::new(plan, buffers, std::mem::take(spare), rounding);
        let ballot = balloted.then(|| {
            let newest = endpoint.map().filter(|_| manner == Manner::Blocking);
            let vote = newest.map_or(DIVIDED, |map| map.epoch().0.into());
            let (input, scratch) = (run.area(Area::Given(INPUT as u32)), run.area(Area::Scratch));
            scratch.copy_from(input);
            scratch.write(input.len(), &vote.to_ne_bytes());
            let [_, result] = ballot_spans(&mut Plan::default(), input.len() + BALLOT_BYTES);
            Ballot { named: newest.filter(|map| map.epoch() != epoch).cloned(), result }
        });
        Execution {
            communicator,
            run,
            label,
            reducer,
            ballot,
            manner,
            number,
            summary,
            recorded,
            flow,
            mode: None,
            open_pings: 0,
            outcome: None,
        }
    }

    /// Runs a blocking call with no request, if none of its steps has to wait for long.
    #[inline]
    pub fn hurry(&mut self, engine: &mut Engine) -> Option<Result<()>> {
        if self.communicator.has_lost_a_member() || !engine.endpoint.cut().is_empty() {
            return None;
        }
        let proof = self.flow.proof(&self.communicator, self.run.plan(), engine.endpoint);
        let steps = Steps {
            label: self.label,
            mode: proof.filter(|proof| proof.pings.is_empty())?.mode,
            reducer: self.reducer.as_ref(),
            balloted: self.ballot.is_some(),
        };
        let outcome = self.run.hurry(&mut Hurry { endpoint: engine.endpoint, steps });
        engine.endpoint.flush();
        let outcome = self.conclude(outcome?, &mut engine.requests.scratch);
        Some(self.record(outcome))
    }

    fn proceed(&mut self, io: &mut Io) -> Option<Result<()>> {
        if let Err(error) = self.communicator.check_whole() {
            return Some(Err(error));
        }
        let steps = Steps {
            label: self.label,
            mode: self.mode.or_else(|| self.begin(io))?,
            reducer: self.reducer.as_ref(),
            balloted: self.ballot.is_some(),
        };
        while let Some(step) = io.returned() {
            self.run.finish(step, Ok(0));
        }
        let mut network = Network { io, steps, is_blocking: self.manner == Manner::Blocking };
        let mut transfer = network.io.ended();
        loop {
            while let Some(ended) = transfer {
                match ended.step {
                    // A member that has gone since it took its part has not failed the call.
                    PING => self.open_pings -= 1,
                    step => self.run.finish(step, ended.outcome.map(|message| message.length)),
                }
                transfer = network.io.ended();
            }
            if self.outcome.is_none() {
                self.outcome = self.run.advance(&mut network);
            }
            if let Some(outcome) = self.outcome.take_if(|_| self.open_pings == 0) {
                return Some(self.conclude(outcome, io.scratch));
            }
            transfer = Some(network.io.ended()?);
        }
    }

    fn begin(&mut self, io: &mut Io) -> Option<Mode> {
        if spans_a_cut(&self.communicator, io.endpoint) {
            return None;
        }
        let proof = self.flow.proof(&self.communicator, self.run.plan(), io.endpoint)?;
        proof.pings.iter().for_each(|&to| io.ping(PING, to));
        (self.mode, self.open_pings) = (Some(proof.mode), proof.pings.len());
        self.mode
    }

    /// Counts the ballot of a run that has ended, and leaves its scratch in `spare`.
    #[inline]
    fn conclude(&mut self, outcome: Result<(), Fault<Failure>>, spare: &mut Buffer) -> Result<()> {
        outcome.map_err(|fault| self.explain(fault))?;
        let scratch = self.run.take_scratch();
        if let Some(Ballot { named, result }) = &self.ballot {
            let result = scratch.contiguous_part(result.start, result.length).unwrap_or_default();
            let (value, vote) = result.split_at(result.len() - BALLOT_BYTES);
            self.run.area(Area::Given(OUTPUT as u32)).write(0, value);
            if let Some(map) = named.as_ref().filter(|_| vote != DIVIDED.to_ne_bytes()) {
                self.communicator.collective.adopt(map);
            }
        }
        if scratch.len() <= SPARE_SCRATCH_BYTES_MAX {
            *spare = scratch;
        }
        Ok(())
    }

    #[inline]
    fn record(&self, outcome: Result<()>) -> Result<()> {
        history::collective_ended(self.recorded, outcome.is_ok(), || {
            self.summary.result().filter(|_| outcome.is_ok())
        });
        outcome
    }

    #[cold]
    fn explain(&self, fault: Fault<Failure>) -> Error {
        let name = self.summary.name;
        match fault {
            Fault::Transport(failure) => failure.into(),
            Fault::Upstream(member) => {
                error!(Other, "this {name} had already failed on member {member}")
            }
            Fault::Length { expected, actual } if actual > expected => {
                error!(
                    Truncate,
                    "the ranks' counts in this {name} do not match: {actual} bytes came for {expected}"
                )
            }
            Fault::Length { expected, actual } => {
                error!(
                    Other,
                    "the ranks' counts in this {name} do not match: {actual} bytes came for {expected}"
                )
            }
        }
    }
}

impl Task for Execution {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let outcome = self.proceed(io)?;
        let outcome = self.record(outcome);
        // A blocking call's error goes to that call's handler, which may be a file's or a window's.
        let scoped = |error: Error| {
            if self.manner == Manner::Blocking {
                error
            } else {
                error.on(self.communicator.scope())
            }
        };
        Some(outcome.map(|()| Status::EMPTY).map_err(scoped))
    }

    fn collective(&self) -> Option<OpenCall<'_>> {
        Some(OpenCall {
            communicator: &self.communicator,
            manner: self.manner,
            number: self.number,
        })
    }

    fn describe(&self) -> Option<String> {
        let cut = if self.mode.is_some() { "" } else { ", across a cut or a move" };
        Some(format!("{} on {}{cut}", self.summary.name, self.communicator.describe()))
    }
}

/// The newest epoch decides: a domain that the ranks have moved out of may be switched off.
fn spans_a_cut(communicator: &Communicator, endpoint: &Endpoint) -> bool {
    let cut = endpoint.cut();
    let is_cut_off = |member| {
        let seat = endpoint.map().and_then(|map| map.seat(member));
        seat.is_some_and(|seat| cut.contains(&seat.node.domain()))
    };
    !cut.is_empty() && everyone(communicator).any(is_cut_off)
}

/// What a call's steps mean, however they are taken.
struct Steps<'a> {
    label: Label,
    mode: Mode,
    reducer: Option<&'a Reducer>,
    balloted: bool,
}

impl Steps<'_> {
    #[inline]
    fn label(&self, strand: u32) -> Label {
        Label { tag: self.label.tag | strand as i32, ..self.label }
    }

    /// Declines if that would call the program, since the library's lock is held.
    #[inline]
    fn try_combine(&self, left: &[u8], right: &mut [u8], rounding: Rounding) -> bool {
        let allowed = !self.reducer.is_some_and(Reducer::calls_program);
        if allowed {
            combine(self.reducer, self.balloted, left, right, rounding);
        }
        allowed
    }
}

#[inline]
fn combine(
    reducer: Option<&Reducer>,
    balloted: bool,
    left: &[u8],
    right: &mut [u8],
    rounding: Rounding,
) {
    let length = left.len() - if balloted { BALLOT_BYTES } else { 0 };
    let (value, vote) = right.split_at_mut(length);
    if let Some(vote) = vote.first_chunk_mut::<BALLOT_BYTES>()
        && Some(&*vote) != left.last_chunk()
    {
        *vote = DIVIDED.to_ne_bytes();
    }
    reducer.inspect(|reducer| reducer.combine(&left[..length], value, rounding));
}

/// The calling thread's own way through a blocking call.
struct Hurry<'a> {
    endpoint: &'a mut Endpoint,
    steps: Steps<'a>,
}

impl Immediate for Hurry<'_> {
    #[inline]
    fn try_send(&mut self, to: MemberId, strand: u32, bytes: &[u8]) -> bool {
        self.endpoint.try_send(to, self.steps.label(strand), bytes, self.steps.mode)
    }

    #[inline]
    fn try_receive(&mut self, from: MemberId, strand: u32, into: &mut [u8]) -> Option<usize> {
        let pattern = Pattern::exact(from, self.steps.label(strand));
        Some(self.endpoint.try_receive(pattern, into)?.length)
    }

    #[inline]
    fn foresee_send(&self, to: MemberId, length: usize) {
        self.endpoint.foresee_send(to, length);
    }

    #[inline]
    fn foresee_receive(&self, from: MemberId, length: usize) {
        self.endpoint.foresee_receive(from, length);
    }

    #[inline]
    fn try_combine(&mut self, left: &[u8], right: &mut [u8], rounding: Rounding) -> bool {
        self.steps.try_combine(left, right, rounding)
    }
}

struct Network<'a, 'io> {
    io: &'a mut Io<'io>,
    steps: Steps<'a>,
    is_blocking: bool,
}

impl Immediate for Network<'_, '_> {
    fn try_send(&mut self, to: MemberId, strand: u32, bytes: &[u8]) -> bool {
        let sent = self.io.endpoint.try_send(to, self.steps.label(strand), bytes, self.steps.mode);
        self.io.endpoint.flush();
        sent
    }

    /// A task must not hold up the others.
    fn try_receive(&mut self, _: MemberId, _: u32, _: &mut [u8]) -> Option<usize> {
        None
    }

    fn try_combine(&mut self, left: &[u8], right: &mut [u8], rounding: Rounding) -> bool {
        self.steps.try_combine(left, right, rounding)
    }
}

impl Transport for Network<'_, '_> {
    fn send(&mut self, step: StepId, to: MemberId, strand: u32, data: Buffer) {
        self.io.send(step, to, self.steps.label(strand), data, self.steps.mode);
    }

    fn receive(&mut self, step: StepId, from: MemberId, strand: u32, into: Buffer) {
        self.io.receive(step, Pattern::exact(from, self.steps.label(strand)), into);
    }

    fn combine(&mut self, step: StepId, left: Buffer, right: Buffer, rounding: Rounding) {
        let (reducer, balloted) = (self.steps.reducer.cloned(), self.steps.balloted);
        self.io.call_back(step, self.is_blocking, move || {
            right.modify(|right| {
                combine(reducer.as_ref(), balloted, &left.bytes(), right, rounding)
            });
        });
    }
}
