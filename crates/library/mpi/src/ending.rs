//! How a process ends: it finalises, leaves or aborts.
//!
//! A leaver first settles its messages and waits to be dismissed, since its clean-up may free the buffers
//! of open requests. Its exit handlers then run with all of MPI that needs no message. Last, it reports
//! what the program can no longer learn, as a rank that finalises does.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use causeway_endpoint::abort;
use causeway_history::rank as history;

use crate::runtime::{self, Library, report};
use crate::{Class, Result, elastic, partitioned, returned};

static IS_LEAVER: AtomicBool = AtomicBool::new(false);
/// The program's exit handlers have all run.
static IS_EXITING: AtomicBool = AtomicBool::new(false);
static IS_ABORTING: AtomicBool = AtomicBool::new(false);
/// The process that must not exit with 0. Its children may.
static FAILING: AtomicU32 = AtomicU32::new(0);
/// Runs what is left of a leaver's exit.
static GO_ON_EXITING: OnceLock<fn() -> !> = OnceLock::new();

thread_local! {
    /// This thread runs the exit of a leaver.
    static LEAVES: Cell<bool> = const { Cell::new(false) };
    /// It has yet to begin that.
    static MUST_EXIT: Cell<bool> = const { Cell::new(false) };
    static ABORTS: Cell<bool> = const { Cell::new(false) };
}

/// The world has gone on without this rank. It hands back what its program never received, and its call
/// must not return to the program.
pub(crate) fn leave(library: &mut Library) {
    IS_LEAVER.store(true, SeqCst);
    LEAVES.set(true);
    MUST_EXIT.set(true);
    library.wait_on_membership(|_, engine| engine.endpoint.is_due_to_seal().then_some(()));
    let mut engine = library.engine();
    elastic::witness::testify(&mut engine);
    // Sending may have taken in frames.
    engine.advance();
    engine.put_back_unseen();
    engine.endpoint.leave();
    await_dismissal(library);
}

fn await_dismissal(library: &mut Library) {
    library.wait_on_membership(|_, engine| engine.endpoint.notice().dismissed.then_some(()));
}

/// Runs `exit` if this thread's last call has made the rank a leaver. It is called anew, from inside itself,
/// whenever a part of the program's clean-up is cut short, and must then go on with the next.
#[inline]
pub fn exit_if_left(exit: fn() -> !) {
    if is_leaver() && MUST_EXIT.take() {
        GO_ON_EXITING.get_or_init(|| exit)();
    }
}

#[inline]
pub fn is_leaver() -> bool {
    IS_LEAVER.load(SeqCst)
}

/// Whether another thread runs a leaver's exit.
pub(crate) fn is_bystander() -> bool {
    is_leaver() && !LEAVES.get()
}

pub(crate) fn begin_exiting() {
    IS_EXITING.store(true, SeqCst);
}

/// Keeps the job from succeeding. An abort would cost the other ranks what they write after `MPI_Finalize`.
pub(crate) fn fail_at_exit(cause: &str) {
    if FAILING.swap(std::process::id(), SeqCst) == 0 {
        let member = runtime::member().unwrap_or_default();
        report(&format!("member {member} fails the job, because {cause}"));
        causeway_endpoint::tell_of_failure();
    }
}

pub fn must_fail() -> bool {
    FAILING.load(SeqCst) == std::process::id()
}

/// Returns once all that this process sent is confirmed or returned, and nobody needs it.
pub(crate) fn finish() -> Result<()> {
    let mut library = runtime::lock()?;
    if !is_leaver() {
        elastic::witness::testify_if_spawned(&mut library);
        let engine = library.engine();
        engine.requests.table.iter_mut().for_each(|(_, request)| request.note_seen());
        engine.endpoint.finalize();
        await_dismissal(&mut library);
        if let Some(dead) = library.parts().0.unnoticed_death() {
            fail_at_exit(&format!(
                "no call has reported the death of {dead}, whose work may be missing"
            ));
        }
    }
    let mut engine = library.engine();
    if engine.endpoint.settings().elastic {
        partitioned::report_unreceived(&mut engine);
    }
    for error in engine.requests.uncollected_failures() {
        returned::report_unheard(engine.endpoint.member(), error);
        if !is_leaver() {
            fail_at_exit("its program never completed a send that had failed");
        }
    }
    runtime::disown();
    history::finished();
    drop(library);
    if !IS_EXITING.load(SeqCst) {
        runtime::stop();
    }
    Ok(())
}

/// Whether a leaver gets errors of this class by leaving.
fn is_of_leaving(class: Class) -> bool {
    matches!(class, Class::ProcAborted | Class::Returned | Class::InStatus)
}

/// A leaver's other threads end at an error of leaving, before any handler can take it for a failure.
pub(crate) fn end_if_bystander(class: Class) {
    if is_bystander() && (is_of_leaving(class) || runtime::has_ended()) {
        abort::exit_unless_main_thread();
        park();
    }
}

/// Whether this thread runs a leaver's clean-up, and has such an error only for that reason.
pub(crate) fn cuts_clean_up_short(class: Class) -> bool {
    GO_ON_EXITING.get().is_some() && !is_bystander() && is_of_leaving(class)
}

/// An error that has reached the fatal handler. One that a leaver has by leaving is no reason to end the
/// job: it ends only the part of the clean-up that met it.
pub(crate) fn fail(class: i32, text: &str) -> ! {
    if let Some(go_on) = GO_ON_EXITING.get()
        && Class::from_number(class).is_some_and(cuts_clean_up_short)
    {
        let member = runtime::member().unwrap_or_default();
        report(&format!("member {member} has left, so part of its clean-up was cut short: {text}"));
        go_on();
    }
    abort(if (1..256).contains(&class) { class } else { 1 }, format_args!("{text}"))
}

/// Ends the job with `status`. A signal handler may call this with any lock held.
pub fn abort(status: i32, cause: std::fmt::Arguments) -> ! {
    if ABORTS.replace(true) {
        abort::finish();
    } else if IS_ABORTING.swap(true, SeqCst) {
        park();
    }
    abort::begin(status, !runtime::has_ended());
    abort::flush_output();
    let mut library = runtime::lock_within(Duration::from_secs(1));
    match (&mut library, runtime::member()) {
        (Some(library), _) => {
            let (membership, engine) = library.parts();
            let node = &engine.endpoint.welcome().node_name;
            report(&format!("rank {} on {node}: {cause}", membership.world.rank));
            history::flush();
        }
        (None, Ok(member)) if !runtime::has_ended() => report(&format!("member {member}: {cause}")),
        (None, _) => report(&cause.to_string()),
    }
    runtime::disown();
    drop(library);
    abort::finish()
}

/// Once another thread has begun an abort, this one's call must not return an error that no death has caused.
pub(crate) fn yield_to_abort() {
    if IS_ABORTING.load(SeqCst) && !ABORTS.get() {
        park();
    }
}

fn park() -> ! {
    loop {
        std::thread::sleep(Duration::MAX);
    }
}
