//! Errors that arrive when their request is gone: messages that a leaver never received, or that the
//! dead may not have.
//!
//! Such an error never costs another call its result, and is never left unsaid. A handler gets it at the end
//! of the next call. Under `MPI_ERRORS_RETURN` it waits for a call that can [`carry`] it. That may never come,
//! and the rank may die meanwhile, so it is printed at once too. A rank that ends with one unclaimed fails the job.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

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

struct Held {
    error: Error,
    is_printed: bool,
}

impl Held {
    fn print_if_unhandled(&mut self) {
        if !self.is_printed
            && !ending::is_leaver()
            && matches!(handler_of(&self.error), Scope::Return)
        {
            self.is_printed = true;
            report_unheard(runtime::member().unwrap_or_default(), &self.error);
        }
    }
}

struct Late {
    errors: VecDeque<Held>,
    /// This rank, while errors are only printed.
    finalised: Option<MemberId>,
    /// Present once the program has asked to collect messages.
    messages: Option<VecDeque<Message>>,
    named_leavers: BTreeSet<MemberId>,
    /// A barrier has left errors waiting, and no send has taken one since.
    is_overdue: bool,
}

impl Late {
    fn first_unclaimed(&self) -> Option<&Error> {
        self.errors.iter().map(|held| &held.error).find(|error| is_of_a_message(error))
    }
}

static LATE: Mutex<Late> = Mutex::new(Late {
    errors: VecDeque::new(),
    finalised: None,
    messages: None,
    named_leavers: BTreeSet::new(),
    is_overdue: false,
});

/// How often a leaver's witnesses will print each line if its receiver dies.
static WITNESSED: Mutex<BTreeMap<String, usize>> = Mutex::new(BTreeMap::new());

/// Whether a handler may be owed an error, so that each call can check without a lock.
static WAITING: AtomicBool = AtomicBool::new(false);
/// Whether there may be any error at all.
static HELD: AtomicBool = AtomicBool::new(false);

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
    let mut late = locked(&LATE);
    if let Some(member) = late.finalised {
        let message = error.message();
        return runtime::report(&format!("for member {member}, which has finalised: {message}"));
    }
    let mut held = Held { error, is_printed: false };
    held.print_if_unhandled();
    late.errors.push_back(held);
    HELD.store(true, Ordering::Relaxed);
    WAITING.store(true, Ordering::Relaxed);
}

/// Runs `wait` for a program that has entered `MPI_Finalize`. The errors that come meanwhile are only printed.
pub(crate) fn print_during(member: MemberId, wait: impl FnOnce()) {
    locked(&LATE).finalised = Some(member);
    wait();
    locked(&LATE).finalised = None;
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

/// The error of a send whose receiver gave its step up after `loss`.
pub(crate) fn taken_back(loss: &Error, to: MemberId, bytes: usize, tag: i32) -> Error {
    let (what, cause) = (describe(bytes, tag), loss.message());
    Error::new(
        loss.class(),
        format!("member {to} went to the world barrier without {what}: {cause}"),
    )
}

fn not_received(to: MemberId, bytes: usize, tag: i32) -> Error {
    error!(Returned, "member {to} left the job without receiving {}", describe(bytes, tag))
}

fn maybe_not_received(to: MemberId, bytes: usize, tag: i32) -> Error {
    let what = describe(bytes, tag);
    error!(ProcFailed, "member {to} died, so it is unknown whether it received {what}")
        .of_dead_peer(to)
}

/// Its payload has gone with its receiver, so it is an error even for a program that collects messages.
pub(crate) fn keep_lost(Envelope { peer, label, length, .. }: Envelope) {
    if let Some(carrier) = carrier::of(label.context) {
        defer(maybe_not_received(peer, length, label.tag).on(carrier.scope));
    }
}

/// For a world barrier that has dropped `dead` before any survivor had heard of all the dead. That barrier reports this one.
pub(crate) fn keep_death(dead: MemberId, world: Scope) {
    let error = error!(
        UnknownEarlier,
        "MPI_COMM_WORLD lost member {dead}, so it is unknown whether it did its share"
    );
    let mut late = locked(&LATE);
    // The console has named the death.
    late.errors.push_front(Held { error: error.on(world), is_printed: true });
    late.is_overdue = true;
    HELD.store(true, Ordering::Relaxed);
    WAITING.store(true, Ordering::Relaxed);
}

/// Takes a message of this process's that has come back. Each leaver's first is named at once, since this rank
/// may die before its program hears of any.
pub(crate) fn keep(Returned { from, to, label, payload }: Returned) {
    let Some(Carrier { handle, scope }) = carrier::of(label.context) else { return };
    let error = not_received(to, payload.len(), label.tag).on(scope);
    let mut late = locked(&LATE);
    let is_printed = late.finalised.is_some() || matches!(handler_of(&error), Scope::Return);
    let is_quiet = (late.messages.is_some() || !is_printed) && !ending::is_leaver();
    if is_quiet && late.named_leavers.insert(to) {
        runtime::report(&format!(
            "member {to} has left, and gives messages back to {from}; the first one's tag is {}",
            label.tag
        ));
    }
    if let Some(messages) = &mut late.messages {
        return messages.push_back(Message { communicator: handle, tag: label.tag, payload });
    }
    drop(late);
    defer(error);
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

/// An error that waits to be a call's code may have a handler now.
pub(crate) fn note_new_handler() {
    WAITING.fetch_or(HELD.load(Ordering::Relaxed), Ordering::Relaxed);
}

fn handler_of(error: &Error) -> Scope {
    error.scope().map_or_else(Scope::unattached, Scope::resolved)
}

/// A leaver's errors go to the job's report instead.
fn can_be_heard() -> bool {
    !crate::callback::is_running() && !ending::is_leaver()
}

/// Gives late errors to their handlers, at the end of `call`, which has itself succeeded.
pub fn report_at(call: &str) {
    while can_be_heard() {
        // A handler need not return, so all is in order before each one runs.
        let mut late = locked(&LATE);
        let mut handlers = late.errors.iter().map(|held| handler_of(&held.error)).enumerate();
        let next = handlers.find(|(_, handler)| !matches!(handler, Scope::Return));
        let next = next.and_then(|(at, handler)| Some((late.errors.remove(at)?, handler)));
        let Some((Held { error, .. }, handler)) = next else {
            late.errors.iter_mut().for_each(Held::print_if_unhandled);
            return WAITING.store(false, Ordering::Relaxed);
        };
        drop(late);
        handler.invoke(late_code(&error, call));
    }
}

fn late_code(error: &Error, call: &str) -> i32 {
    error.code(&format!("noticed in {call}, which itself succeeded"))
}

/// The calls whose code may be an earlier message's. They have no results, which bindings would drop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bearer {
    /// A blocking send, or a wait for sends alone.
    Send,
    Barrier,
}

/// Whether its class says that it is an earlier message's. Any other would blame the call that returned it.
fn is_of_a_message(error: &Error) -> bool {
    matches!(error.class(), Class::ReturnedEarlier | Class::UnknownEarlier)
}

#[inline]
pub fn are_held() -> bool {
    HELD.load(Ordering::Relaxed)
}

/// Takes the late error that a successful call on `handle` is to return. It is one of that communicator's,
/// or any if that is the world: on a library's own communicator, a call may be one step of many.
#[cold]
pub fn carry(bearer: Bearer, handle: i32) -> Result<()> {
    let Ok(communicator) = communicator::get(handle) else { return Ok(()) };
    if !can_be_heard() || !matches!(communicator.scope().resolved(), Scope::Return) {
        return Ok(());
    }
    let is_own = |error: &Error| matches!(error.scope(), Some(Scope::Of(it)) if Arc::ptr_eq(it, &communicator.properties));
    let late = &mut *locked(&LATE);
    // Survivors of a death rely on their next barrier to succeed, so barriers report it only to a program that no send does.
    let bears_unknown = bearer == Bearer::Send || late.is_overdue;
    let is_due = |Held { error, .. }: &Held| {
        is_of_a_message(error)
            && (bears_unknown || error.class() != Class::UnknownEarlier)
            && (handle == communicator::WORLD || is_own(error))
            && matches!(handler_of(error), Scope::Return)
    };
    let due = late.errors.iter().position(is_due).and_then(|at| late.errors.remove(at));
    if bearer == Bearer::Barrier || due.is_some() {
        late.is_overdue = bearer == Bearer::Barrier && late.first_unclaimed().is_some();
    }
    HELD.store(!late.errors.is_empty(), Ordering::Relaxed);
    due.map_or(Ok(()), |held| Err(held.error))
}

/// The code of an `MPI_Finalize` that has succeeded. Its error stays unclaimed, since the program can no longer act on it.
pub fn last_code() -> i32 {
    let late = locked(&LATE);
    let first = late.first_unclaimed().filter(|_| can_be_heard());
    first.map_or(0, |error| late_code(error, "MPI_Finalize"))
}

/// Whether an error or a returned message waits for the program.
pub(crate) fn are_unclaimed() -> bool {
    let late = locked(&LATE);
    let has_messages = late.messages.as_ref().is_some_and(|messages| !messages.is_empty());
    has_messages || late.first_unclaimed().is_some()
}

pub(crate) fn fail_for_unclaimed() {
    ending::fail_at_exit("its program has not learnt of all its undelivered messages");
}

/// Puts what the program can no longer learn in the job's report.
pub fn report_unclaimed() {
    // What comes back to a rank that has left is only printed.
    if !ending::is_leaver() && are_unclaimed() {
        fail_for_unclaimed();
    }
    let mut late = locked(&LATE);
    let member = runtime::member().unwrap_or_default();
    let (printed, unsaid): (Vec<_>, _) = late.errors.drain(..).partition(|held| held.is_printed);
    if let count @ 1.. = printed.len() {
        runtime::report(&format!(
            "member {member} ends with {count} of its errors above unclaimed"
        ));
    }
    unsaid.iter().for_each(|held| report_unheard(member, &held.error));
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
