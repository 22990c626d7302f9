//! Errors that arrive when their request is gone: messages that a leaver never received, or that the
//! dead may not have.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use causeway_endpoint::{Envelope, Failure, Returned};
use causeway_wire::MemberId;

use crate::carrier::{self, Carrier};
use crate::communicator::{self, Channel, Fate};
use crate::handle::locked;
use crate::handler::Scope;
use crate::{Class, Error, Result, ending, runtime};

/// A returned message, for a program that collects them.
pub struct Message {
    /// The handle of the communicator that carried it, or the null handle if that has been freed.
    pub communicator: i32,
    pub tag: i32,
    pub payload: Vec<u8>,
}

struct Late {
    errors: VecDeque<Error>,
    /// Present once the program has asked to collect messages.
    messages: Option<VecDeque<Message>>,
}

static LATE: Mutex<Late> = Mutex::new(Late { errors: VecDeque::new(), messages: None });

/// How often a leaver's witnesses will print each line if its receiver dies.
static WITNESSED: Mutex<BTreeMap<String, usize>> = Mutex::new(BTreeMap::new());

/// Whether there are errors, so that each call can check without a lock.
static WAITING: AtomicBool = AtomicBool::new(false);

/// Keeps the error of a request that was freed, for the next call to report.
pub(crate) fn defer(mut error: Error) {
    // The class must not let the program take the later call for the one that failed.
    let earlier = match error.class() {
        Class::Returned => Some(Class::ReturnedEarlier),
        Class::ProcFailed | Class::TimedOut => Some(Class::UnknownEarlier),
        _ => None,
    };
    if let Some(class) = earlier {
        let scope = error.scope().cloned().unwrap_or(Scope::Fatal);
        error = Error::new(class, error.message()).on(scope);
    }
    locked(&LATE).errors.push_back(error);
    WAITING.store(true, Ordering::Relaxed);
}

/// Runs `wait` for a program that has entered `MPI_Finalize`. The errors that come meanwhile are only printed.
pub(crate) fn print_during(member: MemberId, wait: impl FnOnce()) {
    let earlier = std::mem::take(&mut locked(&LATE).errors);
    wait();
    let errors = std::mem::replace(&mut locked(&LATE).errors, earlier);
    for error in errors {
        runtime::report(&format!("for member {member}, which has finalised: {}", error.message()));
    }
}

fn describe(bytes: usize, tag: i32) -> String {
    format!("a message of {bytes} bytes with tag {tag}")
}

/// The error of a send, which names its message where that helps to send it again.
pub(crate) fn explain(failure: Failure, bytes: usize, tag: i32) -> Error {
    match failure {
        Failure::Returned(to) => not_received(to, bytes, tag),
        Failure::Unknown(to) => maybe_not_received(to, bytes, tag),
        failure => failure.into(),
    }
}

fn not_received(to: MemberId, bytes: usize, tag: i32) -> Error {
    error!(Returned, "member {to} left the job without receiving {}", describe(bytes, tag))
}

fn maybe_not_received(to: MemberId, bytes: usize, tag: i32) -> Error {
    let what = describe(bytes, tag);
    error!(ProcFailed, "member {to} died, so it is unknown whether it received {what}")
}

/// Its payload has gone with its receiver, so it is an error even for a program that collects messages.
pub(crate) fn keep_lost(Envelope { peer, label, length, .. }: Envelope) {
    if let Some(carrier) = carrier::of(label.context) {
        defer(maybe_not_received(peer, length, label.tag).on(carrier.scope));
    }
}

/// Takes a message of this process's that has come back.
pub(crate) fn keep(Returned { to, label, payload, .. }: Returned) {
    let Some(Carrier { handle, scope }) = carrier::of(label.context) else { return };
    if let Some(messages) = &mut locked(&LATE).messages {
        return messages.push_back(Message { communicator: handle, tag: label.tag, payload });
    }
    defer(not_received(to, payload.len(), label.tag).on(scope));
}

/// Names a message that this leaver cannot give back.
pub(crate) fn report_senderless(Returned { from, to, label, payload }: Returned) {
    if Channel::is_internal(label.context) {
        return;
    }
    let what = describe(payload.len(), label.tag);
    runtime::report(&match communicator::fate(from) {
        Some(Fate::Died) => {
            format!("member {to} left the job without receiving {what} from {from}, which had died")
        }
        _ => format!(
            "members {from} and {to} both left, and {what} from the first to the second was never received"
        ),
    });
}

/// Says what `from` would have been told of its completed send, had it not left before `to` died.
pub(crate) fn report_for_leaver(from: MemberId, to: MemberId, bytes: usize, tag: i32) {
    let error = maybe_not_received(to, bytes, tag);
    runtime::report(&format!("for member {from}, which has left: {}", error.message()));
}

/// Notes that witnesses have this send, and so will name it if `to` dies.
pub(crate) fn leave_to_witnesses(to: MemberId, bytes: usize, tag: i32) {
    *locked(&WITNESSED).entry(maybe_not_received(to, bytes, tag).message().into()).or_default() +=
        1;
}

/// Prints an error that the program can no longer learn of, unless witnesses do.
pub(crate) fn report_unheard(member: MemberId, error: &Error) {
    match locked(&WITNESSED).get_mut(error.message()) {
        Some(count @ 1..) => *count -= 1,
        _ => runtime::report(&format!("member {member}: {error}")),
    }
}

pub(crate) fn report_unreceived(
    Envelope { peer: from, label, length, .. }: Envelope,
    to: MemberId,
) {
    let what = describe(length, label.tag);
    runtime::report(&format!(
        "member {to} finalised without receiving {what}, partitioned, from {from}"
    ));
}

pub(crate) fn report_orphan(Envelope { peer: from, label, length, .. }: Envelope, to: MemberId) {
    if !Channel::is_internal(label.context) {
        let what = describe(length, label.tag);
        runtime::report(&format!(
            "member {to} left without receiving {what} from {from}, which died; whether it had it back is unknown"
        ));
    }
}

#[inline]
pub fn are_waiting() -> bool {
    WAITING.load(Ordering::Relaxed)
}

/// Reports late errors at the end of `call`, which has itself succeeded. Each goes to its handler.
/// One whose handler is `MPI_ERRORS_RETURN` becomes this call's code if it
/// communicates, and the rest wait their turn. A leaver's go to the job's report instead.
pub fn report_at(call: &str) -> i32 {
    if crate::callback::is_running() || ending::is_leaver() {
        return 0;
    }
    loop {
        // A handler need not return, so all is in order before each one runs.
        let mut late = locked(&LATE);
        WAITING.store(late.errors.len() > 1, Ordering::Relaxed);
        let Some(error) = late.errors.pop_front() else { return 0 };
        drop(late);
        let code = || error.code(&format!("noticed in {call}, which itself succeeded"));
        match error.scope().cloned().unwrap_or_else(Scope::unattached) {
            Scope::Return => {
                // Nobody reads the code of `MPI_Comm_rank`, or of the `MPI_Error_class` with which
                // they examine the error before this one.
                let code = if may_carry(call, &error) { code() } else { 0 };
                if code == 0 {
                    locked(&LATE).errors.push_front(error);
                }
                WAITING.store(true, Ordering::Relaxed);
                return code;
            }
            scope => _ = scope.invoke(code()),
        }
    }
}

/// Survivors of a death rely on the barrier to succeed, so it never brings news of one.
fn may_carry(call: &str, error: &Error) -> bool {
    let is_spared =
        error.class() == Class::UnknownEarlier && call.eq_ignore_ascii_case("MPI_Barrier");
    communicates(call) && !is_spared
}

/// Whether a call sends, receives, probes, completes or is collective, as its name tells.
fn communicates(call: &str) -> bool {
    const LOCAL: &str = "_init _cancelled _local finalized";
    const OTHERS: &str = "send recv probe mpi_start mpi_wait mpi_test mpi_finalize \
        barrier bcast reduce gather scatter alltoall scan";
    let call = call.to_ascii_lowercase();
    let has = |stems: &str| stems.split(' ').any(|stem| call.contains(stem));
    !has(LOCAL) && has(OTHERS)
}

/// Puts what the program can no longer learn in the job's report.
pub fn report_unclaimed() {
    let mut late = locked(&LATE);
    let member = runtime::member().unwrap_or_default();
    late.errors.drain(..).for_each(|error| report_unheard(member, &error));
    for Message { tag, payload, .. } in late.messages.take().unwrap_or_default() {
        let bytes = payload.len();
        runtime::report(&format!(
            "member {member} never collected a returned message of {bytes} bytes with tag {tag}"
        ));
    }
}

/// Shows the oldest returned message to `take`, and removes it if that says so. From the first call
/// on, returned messages wait here and no longer go to error handlers.
pub fn collect(take: impl FnOnce(Option<&Message>) -> Result<bool>) -> Result<()> {
    let mut late = locked(&LATE);
    let messages = late.messages.get_or_insert_default();
    if take(messages.front())? {
        messages.pop_front();
    }
    Ok(())
}
