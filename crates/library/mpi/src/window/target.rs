//! The service that carries out requests on this rank's memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use causeway_datatype::{Reduction, Rounding};
use causeway_endpoint::{Mode, Pattern};
use causeway_wire::MemberId;

use super::Shared;
use super::request::{HEAD_BYTES, Lock, Request, Tag, Update};
use crate::communicator::{self, Fate};
use crate::handle::locked;
use crate::listener::{FIRST_STEP, Heard, Listener};
use crate::task::{Io, Task, Transfer};
use crate::{Buffer, Datatype, Result, Status, runtime};

/// The step of replies. Those of tails lie between it and the listener's.
const REPLY: u32 = 0;

pub(super) struct Service {
    context: u64,
    unit: usize,
    shared: Arc<Mutex<Shared>>,
    listener: Listener,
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
        // An epoch may have taken a lock's holder.
        let granted = self.grant();
        self.serve_in_turn(io, granted);
        loop {
            let from = match self.listener.next(io, Tag::Head.on(self.context), HEAD_BYTES)? {
                Heard::Message(from, head) => {
                    self.take_head(io, from, head);
                    from
                }
                Heard::End => return Some(Ok(Status::EMPTY)),
                Heard::Own(Transfer { step: REPLY, .. } | Transfer { outcome: Err(_), .. }) => {
                    continue;
                }
                Heard::Own(Transfer { step: tail, outcome: Ok(message), .. }) => {
                    let queue = &mut self.origins.entry(message.peer).or_default().queue;
                    queue
                        .iter_mut()
                        .filter(|entry| entry.1 == Some(tail))
                        .for_each(|entry| entry.1 = None);
                    message.peer
                }
            };
            self.serve_in_turn(io, Some(from));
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
            listener: Listener::default(),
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
            self.last_step = self.last_step % (FIRST_STEP - 1) + 1;
            let pattern = Pattern::exact(from, Tag::Tail.on(self.context));
            io.receive(self.last_step, pattern, whole.slice(HEAD_BYTES, length - HEAD_BYTES));
            (whole, Some(self.last_step))
        } else {
            (head, None)
        };
        self.origins.entry(from).or_default().queue.push_back(entry);
    }

    /// Serves `ready`, and then each origin that gets its lock.
    fn serve_in_turn(&mut self, io: &mut Io, mut ready: Option<MemberId>) {
        while let Some(origin) = ready {
            if let Err(error) = self.serve(io, origin) {
                locked(&self.shared).error.get_or_insert(error);
            }
            ready = self.grant();
        }
    }

    /// Grants the next lock that can be granted, and says to whom.
    fn grant(&mut self) -> Option<MemberId> {
        self.waiters.front()?;
        self.holders.retain(|&(holder, _)| match communicator::fate(holder) {
            Some(Fate::Died) => !locked(&self.shared).is_internal,
            // A leaver's own lock shuts out those who have yet to learn that it has left.
            Some(Fate::Left) => runtime::member().is_ok_and(|own| own == holder),
            None => true,
        });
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
        io.endpoint.share_news();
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
                    let before = displacement
                        .checked_mul(self.unit as i64)
                        .and_then(|base| locate(&shared.regions, base, &runs))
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

/// The region, offset and length of each piece of the runs, or `None` if any is outside the window.
fn locate<'a>(
    regions: &'a [(usize, Buffer)],
    base: i64,
    runs: &[(i64, usize, usize, i64)],
) -> Option<Vec<(&'a Buffer, usize, usize)>> {
    let mut pieces = Vec::new();
    for &(offset, length, count, stride) in runs {
        for run in 0..count as i64 {
            let start = base.checked_add(offset)?.checked_add(run.checked_mul(stride)?)?;
            let mut at = usize::try_from(start).ok()?;
            let end = at.checked_add(length)?;
            // A datatype joins blocks that touch, and each may lie in a region of its own.
            while at < end {
                let before = &regions[..regions.partition_point(|region| region.0 <= at)];
                let (first, bytes) = before.iter().rfind(|(first, it)| at - first < it.len())?;
                let length = (end - at).min(bytes.len() - (at - first));
                pieces.push((bytes, at - first, length));
                at += length;
            }
        }
    }
    Some(pieces)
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
        Update::Reduce { op, datatype, rounding } => {
            let kernel =
                Reduction::predefined(op)?.kernel(Datatype::predefined(datatype)?.uniform()?)?;
            reduced = if fetch { before.clone() } else { std::mem::take(&mut before) };
            kernel.apply(data, &mut reduced, Rounding::from_bits(rounding));
            &reduced
        }
    };
    for &(region, offset, length) in pieces {
        region.write(offset, after.split_off(..length)?);
    }
    Some(before)
}
