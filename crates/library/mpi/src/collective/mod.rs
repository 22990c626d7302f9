//! Collective calls.
//!
//! The binding describes a [`Call`]. `prepare` turns it into a plan, from the epoch that the
//! communicator has agreed on, and `execute` runs any plan as a task.

mod call;
mod discard;
mod epoch_poll;
mod execute;
mod flow;
mod open;
mod prepare;
mod segments;
mod state;

use std::sync::Arc;

use causeway_datatype::{Reduction, Rounding};
use causeway_wire::DomainId;

pub use self::call::{Call, Reach, Root};
pub(crate) use self::discard::discard_messages;
use self::epoch_poll::EpochPoller;
use self::execute::Execution;
pub use self::open::OpenCall;
pub(crate) use self::open::started_by_all;
use self::prepare::{Manner, Prepared, Turn};
pub use self::state::State;
use crate::communicator::Context;
use crate::engine::{Engine, RequestId};
use crate::op::Reducer;
use crate::{Buffer, Class, Communicator, Error, Group, Result, request, runtime};

/// Makes a blocking call.
pub fn run(communicator: &Arc<Communicator>, call: Call) -> Result<()> {
    call.check(communicator)?;
    let Some(segments) = segments::of(communicator, &call) else {
        return run_whole(communicator, call);
    };
    // After an error the others still wait for this rank's part in the later segments.
    segments.into_iter().map(|segment| run_whole(communicator, segment)).fold(Ok(()), Result::and)
}

fn run_whole(communicator: &Arc<Communicator>, call: Call) -> Result<()> {
    if communicator.collective.is_due_to_agree(&call) {
        barrier(communicator)?;
    }
    let prepared = Prepared::new(communicator, call, Turn::next(communicator, Manner::Blocking))?;
    let mut library = runtime::lock()?;
    let mut engine = library.engine();
    let scratch = &mut engine.requests.scratch;
    let mut execution = Execution::new(engine.endpoint, scratch, communicator.clone(), prepared);
    if let Some(outcome) = execution.hurry(&mut engine) {
        return outcome;
    }
    let id = engine.start(execution);
    library.wait(id).into_result().map(drop)
}

/// Starts a non-blocking call.
pub fn start(
    engine: &mut Engine,
    communicator: &Arc<Communicator>,
    call: Call,
) -> Result<RequestId> {
    call.check(communicator)?;
    let turn = Turn::next(communicator, Manner::Immediate);
    let mut choice = communicator.collective.pass(&call);
    choice.open_poll(engine, communicator, turn)?;
    let Some(map) = choice.map() else {
        return Ok(choice.defer(engine, communicator.clone(), call, turn));
    };
    let prepared = Prepared::new(communicator, call, Turn { map: Some(map), ..turn })?;
    Ok(launch(engine, communicator, prepared))
}

/// Makes a persistent request, and gives its handle.
pub fn persistent(communicator: Arc<Communicator>, call: Call) -> Result<i32> {
    call.check(&communicator)?;
    let turn = Turn::next(&communicator, Manner::Persistent);
    let mut prepared = Prepared::new(&communicator, call.clone(), turn)?;
    let mut poller = EpochPoller::new(communicator.collective.map());
    request::persistent(move |engine| {
        communicator.check_current()?;
        let (number, rounding) = (communicator.collective.count_start(), Rounding::of_thread());
        let turn = Turn { number, rounding, ..turn };
        (prepared.number, prepared.rounding) = (number, rounding);
        let mut choice = poller.pass(&call);
        choice.open_poll(engine, &communicator, turn)?;
        let Some(map) = choice.map() else {
            return Ok(choice.defer(engine, communicator.clone(), call.clone(), turn));
        };
        if map.epoch() != prepared.epoch {
            prepared = Prepared::new(&communicator, call.clone(), Turn { map: Some(map), ..turn })?;
        }
        Ok(launch(engine, &communicator, prepared.clone()))
    })
}

fn launch(engine: &mut Engine, communicator: &Arc<Communicator>, prepared: Prepared) -> RequestId {
    let scratch = &mut engine.requests.scratch;
    let execution = Execution::new(engine.endpoint, scratch, communicator.clone(), prepared);
    engine.start(execution)
}

pub fn barrier(communicator: &Arc<Communicator>) -> Result<()> {
    run(communicator, Call::Barrier)
}

/// The ranks of [`broadcast`], [`allgather`] and [`alltoall`], for which the two sides of an
/// intercommunicator are one group.
pub fn members(communicator: &Communicator) -> Group {
    state::everyone(communicator).collect()
}

fn as_one_group(communicator: &Arc<Communicator>) -> Result<Arc<Communicator>> {
    if communicator.remote.is_none() {
        return Ok(communicator.clone());
    }
    if let Some(joined) = &communicator.collective.lock().joined {
        return Ok(joined.clone());
    }
    let context = Context::of(&(communicator.context, "joined"));
    let joined = communicator.child(context, members(communicator)).open()?;
    Ok(communicator.collective.lock().joined.insert(joined).clone())
}

/// Gives everyone the root's bytes, however many they are.
pub fn broadcast(communicator: &Arc<Communicator>, root: usize, bytes: &mut Vec<u8>) -> Result<()> {
    let communicator = &as_one_group(communicator)?;
    let root = Root::new(communicator, root as i32)?;
    let length = words(&[bytes.len() as u64]);
    run(communicator, Call::Broadcast { root, data: length.clone() })?;
    bytes.resize(first_word(&length) as usize, 0);
    let data = Buffer::from_vec(std::mem::take(bytes));
    run(communicator, Call::Broadcast { root, data: data.clone() })?;
    *bytes = data.to_vec();
    Ok(())
}

/// Every member's `bytes`, which are equally many, in rank order.
pub fn allgather(communicator: &Arc<Communicator>, bytes: &[u8]) -> Result<Vec<u8>> {
    let communicator = &as_one_group(communicator)?;
    let ranks = communicator.size();
    let all = Buffer::zeroed(ranks * bytes.len());
    let blocks = (0..ranks).map(|rank| rank * bytes.len()..(rank + 1) * bytes.len()).collect();
    let input = Some(Buffer::from_vec(bytes.to_vec()));
    run(communicator, Call::Allgather { input, all: all.clone(), blocks })?;
    Ok(all.to_vec())
}

/// Every member's `words`, in rank order.
pub(crate) fn allgather_words<const N: usize>(
    communicator: &Arc<Communicator>,
    words: [u64; N],
) -> Result<Vec<[u64; N]>> {
    let bytes = allgather(communicator, words.map(u64::to_ne_bytes).as_flattened())?;
    Ok(bytes.as_chunks().0.as_chunks().0.iter().map(|rank| rank.map(u64::from_ne_bytes)).collect())
}

/// Sends each rank its list, and gives the list from each.
pub fn alltoall(communicator: &Arc<Communicator>, lists: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
    let communicator = &as_one_group(communicator)?;
    let everyone: Vec<_> = (0..lists.len()).collect();
    exchange(communicator, &everyone, lists, &everyone)
}

/// Sends each of the `targets` its list, and gives the list from each of the `sources`, which must name this rank.
pub(crate) fn exchange(
    communicator: &Arc<Communicator>,
    targets: &[usize],
    lists: Vec<Vec<u8>>,
    sources: &[usize],
) -> Result<Vec<Vec<u8>>> {
    let pieces = |ranks: &[usize], buffers: Vec<Buffer>| {
        ranks.iter().map(|&rank| rank as i32).zip(buffers).collect()
    };
    let exchange = |sends: Vec<Buffer>, receives: &[Buffer]| {
        let (sends, receives) = (pieces(targets, sends), pieces(sources, receives.to_vec()));
        run(communicator, Call::Exchange { name: "alltoall", sends, receives, in_place: false })
    };
    let lengths: Vec<Buffer> = sources.iter().map(|_| words(&[0])).collect();
    exchange(lists.iter().map(|list| words(&[list.len() as u64])).collect(), &lengths)?;
    let received: Vec<Buffer> =
        lengths.iter().map(|length| Buffer::zeroed(first_word(length) as usize)).collect();
    exchange(lists.into_iter().map(Buffer::from_vec).collect(), &received)?;
    Ok(received.iter().map(Buffer::to_vec).collect())
}

/// Each rank's domain, in the epoch that the ranks last agreed on.
pub(crate) fn domains(communicator: &Communicator) -> Vec<DomainId> {
    let map = communicator.collective.map();
    communicator.local.iter().map(|member| state::node_of(&map, member).domain()).collect()
}

/// The largest of all members' values.
pub fn maximum(communicator: &Arc<Communicator>, value: u64) -> Result<u64> {
    maxima(communicator, [value]).map(|[value]| value)
}

pub(crate) fn maxima<const N: usize>(
    communicator: &Arc<Communicator>,
    values: [u64; N],
) -> Result<[u64; N]> {
    let all = words(&values);
    run(communicator, maximum_call(all.clone()))?;
    Ok(std::array::from_fn(|word| first_word(&all.slice(8 * word, 8))))
}

/// A barrier that fails on all ranks if `result` is an error on any.
pub(crate) fn agree<T>(communicator: &Arc<Communicator>, result: Result<T>) -> Result<T> {
    let own = result
        .as_ref()
        .err()
        .map_or(0, |error| (communicator.rank as u64) << 8 | error.class() as u64);
    let worst = maximum(communicator, own)?;
    match Class::from_number(worst as u8 as i32) {
        Some(class) if result.is_ok() => {
            Err(Error::new(class, format!("the call failed on rank {}", worst >> 8)))
        }
        _ => result,
    }
}

/// Starts an allreduce, in place, of the maximum of native `u64`s. It carries a ballot as a
/// blocking call does, so no member may make another call on `communicator` until it has ended.
pub fn start_maximum(
    engine: &mut Engine,
    communicator: &Arc<Communicator>,
    words: Buffer,
) -> Result<RequestId> {
    communicator.check_whole()?;
    let turn = Turn::next(communicator, Manner::Blocking);
    let prepared = Prepared::new(communicator, maximum_call(words), turn)?;
    Ok(launch(engine, communicator, prepared))
}

fn maximum_call(output: Buffer) -> Call {
    Call::Reduce {
        reach: Reach::All,
        input: None,
        output,
        reducer: Reducer::of_words(Reduction::Max),
    }
}

pub(crate) fn words(words: &[u64]) -> Buffer {
    Buffer::from_vec(words.iter().flat_map(|word| word.to_ne_bytes()).collect())
}

pub(crate) fn first_word(buffer: &Buffer) -> u64 {
    let mut bytes = [0; 8];
    buffer.read(0, &mut bytes);
    u64::from_ne_bytes(bytes)
}
