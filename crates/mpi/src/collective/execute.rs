//! Runs a prepared call as a task.

use std::sync::Arc;

use causeway_collective::{Fault, Run, StepId, Transport};
use causeway_endpoint::{Failure, Label, Mode, Pattern};
use causeway_history::{Operation, rank as history};
use causeway_wire::{MemberId, RankMap};

use super::call::Summary;
use super::prepare::{BALLOT_BYTES, Manner, Prepared};
use super::state::everyone;
use crate::engine::{Endpoint, Engine, RequestId};
use crate::op::Reducer;
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Error, Result, Status};

/// The ballot once two members have named different epochs.
const DIVIDED: u64 = u64::MAX;

pub(super) struct Execution {
    communicator: Arc<Communicator>,
    run: Run<Failure>,
    label: Label,
    reducer: Option<Reducer>,
    ballot: Option<Ballot>,
    manner: Manner,
    summary: Summary,
    recorded: Operation,
    /// Whether the call has got past its wait for cuts to heal.
    began: bool,
}

/// Each member names the newest epoch that it knows. If all name the same, all plan from it from
/// the next call on. Otherwise an epoch is still on its way, and the next ballot will take it up.
struct Ballot {
    /// `None` in a non-blocking call, whose end falls between different calls on each member.
    named: Option<Arc<RankMap>>,
    /// The reduced value and ballot.
    result: Buffer,
    output: Buffer,
}

impl Execution {
    pub fn start(
        engine: &mut Engine,
        communicator: Arc<Communicator>,
        prepared: Prepared,
    ) -> RequestId {
        let Prepared { plan, mut buffers, reducer, balloted, manner, label, epoch, summary } =
            prepared;
        engine.endpoint.profiler().collective(label.context, summary.bytes, causeway_endpoint::now);
        // Members may start persistent requests in different orders, so each has its own history.
        let series = if manner == Manner::Persistent { (label.tag as u64) << 3 } else { 0 };
        let members = std::iter::once_with(|| everyone(&communicator)).flatten();
        let recorded =
            history::collective(summary.name, label.context ^ series, epoch, members, || {
                summary.input()
            });
        let ballot = balloted.then(|| {
            let named = engine.endpoint.map().filter(|_| manner == Manner::Blocking).cloned();
            let vote = named.as_ref().map_or(DIVIDED, |map| map.epoch().0.into());
            let length = buffers[0].len();
            let room = (length + BALLOT_BYTES).next_multiple_of(16);
            let both = Buffer::zeroed(2 * room);
            both.copy_from(&buffers[0]);
            both.write(length, &vote.to_ne_bytes());
            let result = both.slice(room, length + BALLOT_BYTES);
            let output = std::mem::replace(&mut buffers[1], result.clone());
            buffers[0] = both;
            Ballot { named, result, output }
        });
        let run = Run::new(plan, buffers);
        engine.start(Execution {
            communicator,
            run,
            label,
            reducer,
            ballot,
            manner,
            summary,
            recorded,
            began: false,
        })
    }

    fn proceed(&mut self, io: &mut Io) -> Option<Result<()>> {
        if let Err(error) = self.communicator.check_whole() {
            return Some(Err(error));
        }
        // Even a rank whose own steps stay on this side must not report success across a cut.
        self.began = self.began || !spans_a_cut(&self.communicator, io.endpoint);
        if !self.began {
            return None;
        }
        let balloted = self.ballot.is_some();
        let mut network =
            Network { io, label: self.label, reducer: self.reducer.as_ref(), balloted };
        let mut transfer = network.io.ended();
        let outcome = loop {
            while let Some(ended) = transfer {
                self.run.finish(ended.step, ended.outcome.map(|message| message.length));
                transfer = network.io.ended();
            }
            if let Some(outcome) = self.run.advance(&mut network) {
                break outcome;
            }
            transfer = Some(network.io.ended()?);
        };
        if let (Ok(()), Some(Ballot { named, result, output })) = (&outcome, &self.ballot) {
            let result = result.bytes();
            let (value, vote) = result.split_at(result.len() - BALLOT_BYTES);
            output.write(0, value);
            if let Some(map) = named.as_ref().filter(|_| vote != DIVIDED.to_ne_bytes()) {
                self.communicator.collective.adopt(map);
            }
        }
        Some(outcome.map_err(|fault| self.explain(fault)))
    }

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
        history::collective_ended(self.recorded, outcome.is_ok(), || {
            self.summary.result().filter(|_| outcome.is_ok())
        });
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

    fn describe(&self) -> Option<String> {
        let cut = if self.began { "" } else { ", across a cut" };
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

struct Network<'a, 'io> {
    io: &'a mut Io<'io>,
    label: Label,
    reducer: Option<&'a Reducer>,
    balloted: bool,
}

impl Network<'_, '_> {
    fn label(&self, strand: u32) -> Label {
        Label { tag: self.label.tag | strand as i32, ..self.label }
    }
}

impl Transport for Network<'_, '_> {
    type Error = Failure;

    fn send(
        &mut self,
        step: StepId,
        to: MemberId,
        strand: u32,
        data: Buffer,
    ) -> Option<Result<usize, Failure>> {
        let label = self.label(strand);
        if data
            .contiguous()
            .is_some_and(|bytes| self.io.endpoint.try_send(to, label, bytes, Mode::Collective))
        {
            return Some(Ok(data.len()));
        }
        self.io.send(step, to, label, data, Mode::Collective);
        None
    }

    fn receive(
        &mut self,
        step: StepId,
        from: MemberId,
        strand: u32,
        into: Buffer,
    ) -> Option<Result<usize, Failure>> {
        self.io.receive(step, Pattern::exact(from, self.label(strand)), into);
        None
    }

    fn combine(&mut self, left: &Buffer, right: &Buffer) -> bool {
        if self.reducer.is_some_and(Reducer::calls_program) && !self.io.on_program_thread() {
            return false;
        }
        let left = left.bytes();
        let length = left.len() - if self.balloted { BALLOT_BYTES } else { 0 };
        right.modify(|right| {
            let (value, vote) = right.split_at_mut(length);
            if self.balloted && *vote != left[length..] {
                vote.copy_from_slice(&DIVIDED.to_ne_bytes());
            }
            self.reducer.inspect(|reducer| reducer.combine(&left[..length], value));
        });
        true
    }
}
