//! The history of this process, which is one member of a job.
//!
//! Until [`start`], each function here costs one load and does nothing. Payloads are passed as
//! closures, so they are hashed only when a history is kept.

use std::io;
use std::io::Write;
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use causeway_wire::{Epoch, MemberId, RankMap, SendMode, codec};
use rustc_hash::FxHashSet;

use crate::{Envelope, Event, Fingerprint, Operation, Recorder, SendOutcome};

static RECORDING: AtomicBool = AtomicBool::new(false);
static POSTED: AtomicU64 = AtomicU64::new(0);
static WRITER: Mutex<Option<Writer>> = Mutex::new(None);

struct Writer {
    member: MemberId,
    recorder: Recorder,
    groups: FxHashSet<Fingerprint>,
}

/// Starts to record in `directory`.
pub fn start(directory: &Path, member: MemberId, sends: SendMode) -> io::Result<()> {
    let mut recorder = Recorder::create(directory, &member.to_string())?;
    recorder.record_now(Event::Started { member, buffered_sends: sends == SendMode::Buffered })?;
    *WRITER.lock().unwrap_or_else(PoisonError::into_inner) =
        Some(Writer { member, recorder, groups: FxHashSet::default() });
    RECORDING.store(true, Ordering::Relaxed);
    Ok(())
}

/// The history's file, which is open and is not the program's.
pub fn descriptor() -> Option<RawFd> {
    let writer = WRITER.lock().unwrap_or_else(PoisonError::into_inner);
    writer.as_ref().map(|writer| writer.recorder.descriptor())
}

#[inline]
pub fn recording() -> bool {
    RECORDING.load(Ordering::Relaxed)
}

/// Numbers a receive as it is posted, or a matched probe as it matches.
#[inline]
pub fn post() -> Operation {
    if recording() { Operation(POSTED.fetch_add(1, Ordering::Relaxed)) } else { Operation(0) }
}

/// A send is posted.
#[inline]
pub fn sent(to: Envelope, payload: impl FnOnce() -> Fingerprint) -> Operation {
    let operation = post();
    write(|writer| writer.recorder.record(Event::Sent { operation, to, payload: payload() }));
    operation
}

/// A send's request ends, other than by [`returned`].
#[inline]
pub fn send_ended(operation: Operation, outcome: SendOutcome) {
    write(|writer| writer.recorder.record(Event::SendEnded { operation, outcome }));
}

/// A message is known never to have been received, whether or not its request is still open.
/// That includes a send that fails at once because its receiver has left.
#[inline]
pub fn returned(to: Envelope) {
    write(|writer| writer.recorder.record(Event::Returned { to }));
}

/// The receive that [`post`] numbered has its message. A truncated one gives no fingerprint.
#[inline]
pub fn received(
    operation: Operation,
    from: Envelope,
    any_tag: bool,
    payload: impl FnOnce() -> Option<Fingerprint>,
) {
    write(|writer| {
        writer.recorder.record(Event::Received { operation, from, any_tag, payload: payload() })
    });
}

/// A collective call starts.
///
/// Every participant must give the same `name`, `context` and `members`, which are in rank order.
/// A reduction's `input` covers all that its result may depend on here: the operator, the datatype
/// and this member's contribution. Other calls give none.
#[inline]
pub fn collective(
    name: &str,
    context: u64,
    epoch: Epoch,
    members: impl IntoIterator<Item = MemberId>,
    input: impl FnOnce() -> Option<Fingerprint>,
) -> Operation {
    let operation = post();
    write(|writer| {
        let members: Vec<_> = members.into_iter().collect();
        let group = Fingerprint::of(&codec::encode(&members));
        if writer.groups.insert(group) {
            writer.recorder.record(Event::Group { group, members })?;
        }
        let (name, input) = (name.to_owned(), input());
        writer.recorder.record(Event::Collective { operation, name, context, epoch, group, input })
    });
    operation
}

/// A collective call ends. It gives a `result` only if all who give one must give the same: an
/// allreduce, a broadcast, an allgather, or a reduce at its root.
#[inline]
pub fn collective_ended(
    operation: Operation,
    succeeded: bool,
    result: impl FnOnce() -> Option<Fingerprint>,
) {
    write(|writer| {
        writer.recorder.record(Event::CollectiveEnded { operation, succeeded, result: result() })
    });
}

/// This member takes up an epoch: its first, the one that it leaves in, and each between.
pub fn adopted(map: &RankMap) {
    write(|writer| {
        writer.recorder.record_now(Event::Adopted {
            epoch: map.epoch(),
            seats: Fingerprint::of_seats(map),
            size: map.seats().len() as u32,
            node: map.seat(writer.member).map(|seat| seat.node),
        })
    });
}

/// This member was restored from a snapshot, and is about to take up the rollback's epoch.
pub fn rolled_back() {
    write(|writer| writer.recorder.record(Event::RolledBack));
}

/// Writes out what is pending, as a process should before it aborts.
pub fn flush() {
    write(|writer| writer.recorder.flush());
}

/// This member has finalised or left, and records nothing more.
pub fn finished() {
    write(|writer| writer.recorder.record_now(Event::Finished));
    RECORDING.store(false, Ordering::Relaxed);
    // Closing the file waits until all of it is home.
    *WRITER.lock().unwrap_or_else(PoisonError::into_inner) = None;
}

/// A history with a hole would accuse the innocent, so the first failure ends it.
#[inline]
fn write(action: impl FnOnce(&mut Writer) -> io::Result<()>) {
    if !recording() {
        return;
    }
    let mut writer = WRITER.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(Err(error)) = writer.as_mut().map(action) {
        writeln!(std::io::stderr(), "causeway: {error}; this rank's history ends here").ok();
        *writer = None;
    }
}
