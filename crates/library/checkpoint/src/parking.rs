//! Stops every other thread in a signal handler, and starts them again here or in a new copy.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicUsize};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use rustix::thread::futex;

use crate::interrupted::Resumed;
use crate::list::List;
use crate::shared::image::{ABANDONED, COPIED_BYTES_MAX, Copied, Handoff, STREAM_DESCRIPTOR, Span};
use crate::shared::sys::{self, Attempt, SignalInfo};
use crate::shared::text::{Failure, Text, failure};
use crate::signals::{self, Action, Pending, Taken};
use crate::thread::{self, Rseq, Stopped, Thread};
use crate::usage::{self, Account, Spent};
use crate::vectors::{self, Area, Layout};
use crate::{birth, clock, context, procfs, stacks, steady_ids, tracer};

/// glibc's own signal for `setuid`. No program can block, await or catch it through the C library,
/// so it reaches the threads that block "every" signal too.
pub const STOP_SIGNAL: i32 = 33;

/// A thread may be deep in a slow file operation.
const PATIENCE: Duration = Duration::from_secs(10);

const OPEN: u32 = 0;
const CLOSED: u32 = 1;
/// Closed, and each thread is to note its pending signals and its processor time.
const SEALED: u32 = 2;
/// Closed, and each thread of a new copy is to queue its signals again.
const QUEUEING: u32 = 3;
/// Open to the leader, which opens it to the others. So it has the first pick of the process's signals, as it
/// has from the kernel.
const AJAR: u32 = 4;

static GATE: AtomicU32 = AtomicU32::new(OPEN);
/// Threads in the handler. Their records are valid until this is zero.
static INSIDE: AtomicU32 = AtomicU32::new(0);
/// Threads that have saved their registers.
static PARKED: AtomicU32 = AtomicU32::new(0);
/// Stop signals whose threads have parked or run on.
static ANSWERED: AtomicU32 = AtomicU32::new(0);
/// Parked threads that have done what was last asked of them.
static READY: AtomicU32 = AtomicU32::new(0);
/// What one of them could not do.
static FAILURE: Mutex<Option<Failure>> = Mutex::new(None);
static LAST: AtomicPtr<ParkedThread> = AtomicPtr::new(ptr::null_mut());
static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// Only threads that block every signal take this, and none holds it while an image is written.
static FACTS: Mutex<Facts> = Mutex::new(Facts {
    vdso: Span { start: 0, end: 0 },
    rseq: None,
    pid: 0,
    source: Layout::NONE,
    target: Layout::NONE,
    handoff: None,
});

#[derive(Clone, Copy)]
struct Facts {
    vdso: Span,
    rseq: Option<Rseq>,
    pid: i32,
    source: Layout,
    target: Layout,
    handoff: Option<Handoff>,
}

fn facts() -> Facts {
    *FACTS.lock().unwrap()
}

/// What [`Handoff::copied`] pointed to, since the restorer is unmapped before any file is opened.
static COPIED: Mutex<Text<COPIED_BYTES_MAX>> = Mutex::new(Text::EMPTY);

pub fn with_copied<T>(ask: impl FnOnce(Copied) -> T) -> T {
    ask(Copied(COPIED.lock().unwrap().bytes()))
}

struct ParkedThread {
    thread: Thread,
    pending: OnceLock<Pending>,
    previous: AtomicPtr<ParkedThread>,
}

impl ParkedThread {
    fn new(stopped: Stopped) -> ParkedThread {
        let previous = AtomicPtr::new(LAST.load(SeqCst));
        ParkedThread { thread: Thread::current(stopped), pending: OnceLock::new(), previous }
    }
}

/// Holds the other threads still until it is dropped. The caller must block every signal.
pub struct Parking(());

impl Parking {
    pub fn stop_all(vdso: Span) -> Result<Parking, Failure> {
        let _starts = steady_ids::IdWorkBar::begin(PATIENCE)?;
        let parking = Parking::begin(vdso)?;
        parking.stop_others(0).map(|()| parking)
    }

    /// For a process whose main thread a tracer holds, and has made ready for the signal that this sends it.
    pub fn begin_with_leader(vdso: Span) -> Result<Parking, Failure> {
        let (parking, pid) = (Parking::begin(vdso)?, std::process::id());
        let info = SignalInfo::ours(STOP_SIGNAL, 0);
        // SAFETY: `info` is a whole siginfo.
        unsafe {
            sys::syscall!(libc::SYS_rt_tgsigqueueinfo, pid, pid, STOP_SIGNAL, &raw const info)
        }
        .or_cannot("signal a thread")
        .map(|_| parking)
    }

    fn begin(vdso: Span) -> Result<Parking, Failure> {
        // In a relative, the thread that served the last stop may not have ended yet. A child that was forked
        // meanwhile has that stop's records, and none of its threads.
        if facts().pid == std::process::id() as i32 {
            wait_until(&PARKED, None, |count| count == 0);
        } else {
            [&PARKED, &INSIDE].into_iter().for_each(|count| count.store(0, SeqCst));
            LAST.store(ptr::null_mut(), SeqCst);
        }
        let (rseq, source) = (birth::rseq(), Layout::detect());
        let pid = std::process::id() as i32;
        *FACTS.lock().unwrap() = Facts { vdso, rseq, pid, source, target: source, handoff: None };
        stacks::check()?;
        install_handler()?;
        ANSWERED.store(0, SeqCst);
        GATE.store(CLOSED, SeqCst);
        Ok(Parking(()))
    }

    /// Stops the threads that run, once those that have been `signalled` have answered.
    pub fn stop_others(&self, mut signalled: u32) -> Result<(), Failure> {
        let own = rustix::thread::gettid().as_raw_nonzero().get();
        let deadline = clock::now() + PATIENCE;
        let mut pause = Duration::ZERO;
        loop {
            wait_until(&ANSWERED, Some(PATIENCE), |count| count >= signalled);
            // A parked thread starts no other, so this order cannot miss one.
            let parked = PARKED.load(SeqCst);
            if procfs::status("Threads:", 10) == Some(u64::from(parked) + 1) {
                // SAFETY: the count shows that every other thread is parked.
                unsafe { stacks::free_used() };
                return Ok(());
            }
            let mut running = List::new();
            for &id in procfs::threads()?.iter() {
                if id != own && self.threads().all(|thread| thread.id != id) {
                    running.push(id)?;
                }
            }
            if let Some(id) = running.first().filter(|_| clock::now() > deadline) {
                return Err(failure!("thread {id} did not stop within {PATIENCE:?}"));
            }
            // A thread that has run on needs time to get somewhere else.
            std::thread::sleep(pause);
            pause = (pause + pause / 4).clamp(Duration::from_micros(50), Duration::from_millis(10));
            signalled += tracer::signal(&running, deadline)?;
        }
    }

    pub fn threads(&self) -> impl Iterator<Item = &Thread> {
        threads()
    }

    /// Has every thread note its pending signals, and gives them all.
    pub fn seal(&self) -> Result<impl Iterator<Item = &Taken>, Failure> {
        self.ask(SEALED)?;
        Ok(links().filter_map(|link| link.pending.get()).flat_map(Pending::iter))
    }

    /// In a new copy, once it has its limits and its handlers.
    pub fn queue_signals(&self) -> Result<(), Failure> {
        self.ask(QUEUEING)
    }

    fn ask(&self, step: u32) -> Result<(), Failure> {
        set_gate(step);
        await_ready();
        FAILURE.lock().unwrap().take().map_or(Ok(()), Err)
    }

    /// Runs `work`, which may copy the sealed process. Returns the restorer's handoff in such a copy, once
    /// every thread is there and parked again.
    pub fn checkpoint(&self, mut work: impl FnMut()) -> Option<Handoff> {
        let link = ParkedThread::new(Stopped::default());
        LAST.store((&raw const link).cast_mut(), SeqCst);
        let moved = context::save(&link.thread.stack, &mut work);
        if moved {
            arrive(&link.thread);
            FACTS.lock().unwrap().target = Layout::detect();
            await_ready();
        }
        LAST.store(link.previous.load(SeqCst), SeqCst);
        facts().handoff
    }
}

fn await_ready() {
    wait_until(&READY, None, |count| count == PARKED.load(SeqCst));
    READY.store(0, SeqCst);
}

fn report(outcome: Result<(), Failure>) {
    if let Err(failure) = outcome {
        *FAILURE.lock().unwrap() = Some(failure);
    }
    count(&READY);
}

fn set_gate(state: u32) {
    GATE.store(state, SeqCst);
    wake(&GATE);
}

impl Drop for Parking {
    fn drop(&mut self) {
        let pid = facts().pid;
        set_gate(if threads().any(|thread| thread.id == pid) { AJAR } else { OPEN });
        wait_until(&INSIDE, None, |count| count == 0);
        LAST.store(ptr::null_mut(), SeqCst);
        PARKED.store(0, SeqCst);
        wake(&PARKED);
    }
}

fn threads<'a>() -> impl Iterator<Item = &'a Thread> {
    links().map(|link| &link.thread)
}

fn links<'a>() -> impl Iterator<Item = &'a ParkedThread> {
    // SAFETY: a linked record stays on its thread's stack until the gate opens.
    let follow = |link: &AtomicPtr<ParkedThread>| unsafe { link.load(SeqCst).as_ref::<'a>() };
    std::iter::successors(follow(&LAST), move |link| follow(&link.previous))
}

/// The handler stays for good, because a signal may still be on its way when a stop is given up.
fn install_handler() -> Result<(), Failure> {
    let old = Action::get(STOP_SIGNAL);
    let ours = Action::calling(on_stop_signal);
    if old.handler != ours.handler {
        GLIBC_HANDLER.store(old.handler, SeqCst);
    }
    ours.set(STOP_SIGNAL).or_cannot("install a signal handler")
}

extern "C" fn on_stop_signal(signal: c_int, info: *mut SignalInfo, context: *mut c_void) {
    // SAFETY: the kernel passes a valid siginfo.
    if unsafe { &*info }.our_value().is_none() {
        let handler = GLIBC_HANDLER.load(SeqCst);
        if handler > libc::SIG_IGN {
            // SAFETY: glibc installed this function for this signal, with SA_SIGINFO.
            let handler: signals::Handler = unsafe { std::mem::transmute(handler) };
            handler(signal, info, context);
        }
        return;
    }
    // SAFETY: the kernel passes a valid context, which only this thread uses.
    let context = unsafe { &mut *context.cast::<libc::ucontext_t>() };
    // Without a stack the thread runs on, and is signalled again.
    let mut has_parked = false;
    stacks::on_new(|| has_parked = stop(context));
    if !has_parked {
        count(&ANSWERED);
    }
}

/// Says whether the thread has been parked.
fn stop(context: &mut libc::ucontext_t) -> bool {
    // SAFETY: the kernel's mask is the first word of the C library's.
    let mask = unsafe { (&raw const context.uc_sigmask).cast::<u64>().read() };

    INSIDE.fetch_add(1, SeqCst);
    let mut converted = Area::EMPTY;
    let address = context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    // The target's vdso may be other code, so a thread inside it waits for the next signal.
    let parks = GATE.load(SeqCst) == CLOSED && !facts().vdso.range().contains(&address);
    if parks {
        // SAFETY: this handler's context.
        let area = unsafe { vectors::area(context) };
        let stack = context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize;
        if park(Stopped { vector_state: facts().source.live_state(area), stack, mask }) {
            facts().source.convert(area, &facts().target, &mut converted);
            // The stack lasts until the next stop, by when sigreturn has read this.
            context.uc_mcontext.fpregs = std::hint::black_box(&raw mut converted).cast();
            let step = facts().handoff.map_or(0, |handoff| handoff.clock_step_nanoseconds);
            if let Some(call) = Resumed::of(context).filter(|_| step != 0) {
                call.rebase_deadline(step);
            }
        }
    }
    // A signal that came meanwhile ends the wait of the thread that runs its handler.
    if let Some((restarts, call)) = signals::claim_due(mask).zip(Resumed::of(context)) {
        call.interrupt(restarts);
    }
    if parks && GATE.compare_exchange(AJAR, OPEN, SeqCst, SeqCst).is_ok() {
        wake(&GATE);
    }
    if INSIDE.fetch_sub(1, SeqCst) == 1 {
        wake(&INSIDE);
    }
    parks
}

/// Waits for the gate to open, and says whether that happened in a new copy.
#[inline(never)]
fn park(stopped: Stopped) -> bool {
    let (link, mut spent) = (ParkedThread::new(stopped), Spent::default());
    let is_leader = link.thread.id == facts().pid;
    let is_open = |gate| gate == OPEN || gate == AJAR && is_leader;
    let moved = context::save(&link.thread.stack, || {
        let _ = LAST.fetch_update(SeqCst, SeqCst, |last| {
            link.previous.store(last, SeqCst);
            Some((&raw const link).cast_mut())
        });
        count(&PARKED);
        count(&ANSWERED);
        wait_until(&GATE, None, |gate| gate != CLOSED);
        if GATE.load(SeqCst) == SEALED {
            spent = Account::Thread(0).total();
            // The image must hold it, though this copy never reads it.
            std::hint::black_box(&spent);
            report(Pending::peek().map(|pending| _ = link.pending.set(pending)));
        }
        wait_until(&GATE, None, is_open);
    });
    if moved {
        arrive(&link.thread);
        facts().handoff.iter().for_each(thread::return_capabilities);
        Account::Thread(0).resume(spent);
        count(&READY);
        wait_until(&GATE, None, |gate| gate == QUEUEING);
        report(link.pending.get().map_or(Ok(()), Pending::raise));
        wait_until(&GATE, None, is_open);
    }
    moved
}

/// Where the restorer jumps to. Its thread becomes the old leader, whichever thread asked to move.
pub extern "C" fn entry(handoff: &Handoff) -> ! {
    FACTS.lock().unwrap().handoff = Some(*handoff);
    let copied = handoff.copied;
    // SAFETY: the restorer is still mapped, and has these bytes there.
    let copied = unsafe { std::slice::from_raw_parts(copied.start as *const u8, copied.length()) };
    COPIED.lock().unwrap().set(copied);
    usage::clear();
    let pid = facts().pid;
    match threads().find(|thread| thread.id == pid) {
        // SAFETY: the restorer has one thread.
        Some(leader) => unsafe { leader.take_over() },
        None => abandon(STREAM_DESCRIPTOR, &failure!("the image has no main thread")),
    }
}

/// What each thread does first in a new copy. The leader starts the others.
fn arrive(own: &Thread) {
    let Facts { pid, rseq, handoff, .. } = facts();
    if own.id == pid {
        let keep_ids = handoff.is_some_and(|handoff| handoff.keeps_ids);
        for other in threads().filter(|other| other.id != pid) {
            // SAFETY: only the leader does this, once.
            if let Err(failure) = unsafe { other.recreate(keep_ids) } {
                abandon(STREAM_DESCRIPTOR, &failure);
            }
        }
    }
    own.settle(rseq).unwrap_or_else(|failure| abandon(STREAM_DESCRIPTOR, &failure));
}

/// Ends a new copy that cannot be finished, and tells its agent why.
pub fn abandon(stream: i32, failure: &Failure) -> ! {
    let _ = sys::send(stream, failure.bytes());
    sys::exit(ABANDONED)
}

fn count(counter: &AtomicU32) {
    counter.fetch_add(1, SeqCst);
    wake(counter);
}

fn wake(word: &AtomicU32) {
    let _ = futex::wake(word, futex::Flags::PRIVATE, i32::MAX as u32);
}

/// Gives up when `word` has not changed for `patience`.
fn wait_until(word: &AtomicU32, patience: Option<Duration>, done: impl Fn(u32) -> bool) {
    let timeout = patience.and_then(|patience| patience.try_into().ok());
    loop {
        let value = word.load(SeqCst);
        if done(value)
            || futex::wait(word, futex::Flags::PRIVATE, value, timeout.as_ref())
                == Err(rustix::io::Errno::TIMEDOUT)
        {
            return;
        }
    }
}
