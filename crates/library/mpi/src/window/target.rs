//! The service that carries out requests on this rank's memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use causeway_datatype::Reduction;
use causeway_endpoint::{Mode, Pattern};
use causeway_wire::MemberId;

use super::Shared;
use super::request::{HEAD_BYTES, Lock, Request, Tag, Update};
use crate::handle::locked;
use crate::task::{Io, Task, Transfer};
use crate::{Buffer, Datatype, Result, Status};

/// Step numbers. Those of tails are all the others.
const HEAD: u32 = 0;
const REPLY: u32 = 1;

pub(super) struct Service {
    context: u64,
    unit: usize,
    shared: Arc<Mutex<Shared>>,
    listening: bool,
    last_step: u32,
    origins: BTreeMap<MemberId, Origin>,
    holders: Vec<(MemberId, Lock)>,
    waiters: VecDeque<(MemberId, Lock)>,
}

#[derive(Default)]
struct Origin {
    /// Each request, and the step of its tail until that has come.
    queue: VecDeque<(Buffer, Option<u32>)>,
    awaits_lock: bool,
    strayed: bool,
}

impl Task for Service {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        if locked(&self.shared).closed {
            return Some(Ok(Status::EMPTY));
        }
        loop {
            if !std::mem::replace(&mut self.listening, true) {
                let pattern =
                    Pattern { source: None, context: self.context, tag: Some(Tag::Head as i32) };
                io.receive(HEAD, pattern, Buffer::zeroed(HEAD_BYTES));
            }
            let Transfer { step, buffer, outcome } = io.ended()?;
            let from = match (step, outcome) {
                (HEAD, Ok(message)) => {
                    self.listening = false;
                    self.take_head(
                        io,
                        message.peer,
                        buffer.slice(0, message.length.min(HEAD_BYTES)),
                    );
                    message.peer
                }
                (REPLY, _) | (_, Err(_)) => continue,
                (tail, Ok(message)) => {
                    let queue = &mut self.origins.entry(message.peer).or_default().queue;
                    queue
                        .iter_mut()
                        .filter(|entry| entry.1 == Some(tail))
                        .for_each(|entry| entry.1 = None);
                    message.peer
                }
            };
            let mut ready = Some(from);
            while let Some(origin) = ready {
                if let Err(error) = self.serve(io, origin) {
                    locked(&self.shared).error.get_or_insert(error);
                }
                ready = self.grant();
            }
        }
    }
}

impl Service {
    pub fn new(context: u64, unit: usize, shared: Arc<Mutex<Shared>>) -> Self {
        let (origins, holders, waiters) = Default::default();
        Service {
            context,
            unit,
            shared,
            listening: false,
            last_step: REPLY,
            origins,
            holders,
            waiters,
        }
    }

    fn take_head(&mut self, io: &mut Io, from: MemberId, head: Buffer) {
        let length = Request::length(&head.bytes());
        let entry = if length > HEAD_BYTES {
            let whole = Buffer::zeroed(length);
            whole.copy_from(&head);
            self.last_step = self.last_step.checked_add(1).unwrap_or(REPLY + 1);
            let pattern = Pattern::exact(from, Tag::Tail.on(self.context));
            io.receive(self.last_step, pattern, whole.slice(HEAD_BYTES, length - HEAD_BYTES));
            (whole, Some(self.last_step))
        } else {
            (head, None)
        };
        self.origins.entry(from).or_default().queue.push_back(entry);
    }

    /// Grants the next lock that can be granted, and says to whom.
    fn grant(&mut self) -> Option<MemberId> {
        let free = |wanted: Lock| {
            let shared = |lock| lock != Lock::Exclusive;
            self.holders.first().is_none_or(|&(_, held)| shared(held) && shared(wanted))
        };
        let mut waiters = self.waiters.iter().enumerate();
        let at = waiters
            .position(|(at, &(_, lock))| (at == 0 || lock == Lock::Assumed) && free(lock))?;
        let (member, lock) = self.waiters.remove(at)?;
        self.holders.push((member, lock));
        self.origins.get_mut(&member)?.awaits_lock = false;
        Some(member)
    }

    /// Carries out all of one origin's requests that can be.
    fn serve(&mut self, io: &mut Io, from: MemberId) -> Result<()> {
        let origin = self.origins.entry(from).or_default();
        let mut reply = |bytes| {
            io.send(
                REPLY,
                from,
                Tag::Reply.on(self.context),
                Buffer::from_vec(bytes),
                Mode::Collective,
            )
        };
        while !origin.awaits_lock
            && let Some((message, _)) = origin.queue.pop_front_if(|entry| entry.1.is_none())
        {
            let message = message.bytes();
            let (request, data) = Request::decode(&message)?;
            let mut shared = locked(&self.shared);
            match request {
                Request::Access { displacement, runs, update, fetch } => {
                    let base = displacement.wrapping_mul(self.unit as i64);
                    let before = locate(&shared.regions, base, &runs)
                        .and_then(|pieces| apply(&pieces, update, data, fetch));
                    origin.strayed |= before.is_none() && !fetch;
                    if fetch {
                        reply(before.unwrap_or_default());
                    }
                }
                Request::Lock(lock) => {
                    origin.awaits_lock = true;
                    self.waiters.push_back((from, lock));
                }
                Request::Unlock => self.holders.retain(|&(holder, _)| holder != from),
                Request::Flush => reply(vec![std::mem::take(&mut origin.strayed).into()]),
                Request::Post => *shared.posts.entry(from).or_default() += 1,
                Request::Complete => {
                    *shared.completions.entry(from).or_default() += 1;
                    if std::mem::take(&mut origin.strayed) {
                        shared.error.get_or_insert(error!(
                            RmaRange,
                            "member {from} accessed bytes outside this window"
                        ));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Each run's region, offset and length, or `None` if any is outside the window.
fn locate<'a>(
    regions: &'a [(usize, Buffer)],
    base: i64,
    runs: &[(i64, usize, usize, i64)],
) -> Option<Vec<(&'a Buffer, usize, usize)>> {
    let starts = runs.iter().flat_map(|&(offset, length, count, stride)| {
        (0..count as i64).map(move |run| {
            (base.wrapping_add(offset).wrapping_add(run.wrapping_mul(stride)), length)
        })
    });
    let find = |(start, length): (i64, usize)| {
        let before = &regions[..regions.partition_point(|region| region.0 <= start as usize)];
        before.iter().rev().find_map(|(first, bytes)| {
            let offset = start as usize - first;
            (offset.checked_add(length)? <= bytes.len()).then_some((bytes, offset, length))
        })
    };
    starts.map(find).collect()
}

/// Updates the pieces, and gives what they held before if that is to be fetched.
fn apply(
    pieces: &[(&Buffer, usize, usize)],
    update: Update,
    data: &[u8],
    fetch: bool,
) -> Option<Vec<u8>> {
    let mut before = Vec::new();
    if fetch || update != Update::Replace {
        for &(region, offset, length) in pieces {
            before.extend_from_slice(region.contiguous()?.get(offset..offset + length)?);
        }
    }
    let mut reduced;
    let mut after = match update {
        Update::Leave => return Some(before),
        Update::Replace => data,
        Update::Swap => match data.strip_prefix(before.as_slice()) {
            Some(new) => new,
            None => return Some(before),
        },
        Update::Reduce { op, datatype } => {
            let kernel =
                Reduction::predefined(op)?.kernel(Datatype::predefined(datatype)?.uniform()?)?;
            reduced = if fetch { before.clone() } else { std::mem::take(&mut before) };
            kernel.apply(data, &mut reduced);
            &reduced
        }
    };
    for &(region, offset, length) in pieces {
        region.write(offset, after.split_off(..length)?);
    }
    Some(before)
}
