//! Stops every other thread in a signal handler, and starts them again here or in a new copy.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicUsize};
use std::time::Duration;

use rustix::thread::futex;

use crate::shared::image::{ABANDONED, Handoff, STREAM_DESCRIPTOR, Span};
use crate::shared::sys::{self, Attempt, SignalInfo, syscall};
use crate::shared::text::{Failure, failure};
use crate::signals::{self, Action, Pending};
use crate::thread::{self, Rseq, Stopped, Thread};
use crate::usage::{self, Account, Spent};
use crate::vectors::{self, Area, Layout};
use crate::{clock, context, interrupted, procfs, stacks};

/// glibc's own signal for `setuid`. No program can block, await or catch it through the C library,
/// so it reaches the threads that block "every" signal too.
pub const STOP_SIGNAL: i32 = 33;

/// A thread may be deep in a slow file operation.
const PATIENCE: Duration = Duration::from_secs(10);

const OPEN: u32 = 0;
const CLOSED: u32 = 1;
/// Closed, and each thread is to note its pending signals and its processor time.
const SEALED: u32 = 2;

static GATE: AtomicU32 = AtomicU32::new(OPEN);
/// Threads in the handler. Their records are valid until this is zero.
static INSIDE: AtomicU32 = AtomicU32::new(0);
/// Threads that have saved their registers, that have noted their signals, and that have settled
/// in a new copy.
static PARKED: AtomicU32 = AtomicU32::new(0);
static NOTED: AtomicU32 = AtomicU32::new(0);
static SETTLED: AtomicU32 = AtomicU32::new(0);
static LAST: AtomicPtr<Link> = AtomicPtr::new(ptr::null_mut());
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

struct Link {
    thread: Thread,
    previous: AtomicPtr<Link>,
}

/// Holds the other threads still until it is dropped. The caller must block every signal.
pub struct Parking(());

impl Parking {
    pub fn stop_all(vdso: Span) -> Result<Parking, Failure> {
        let (rseq, source) = (Rseq::find(), Layout::detect());
        let pid = std::process::id() as i32;
        *FACTS.lock().unwrap() = Facts { vdso, rseq, pid, source, target: source, handoff: None };
        stacks::check()?;
        install_handler()?;
        GATE.store(CLOSED, SeqCst);
        let parking = Parking(());

        let own = rustix::thread::gettid().as_raw_nonzero().get();
        let deadline = clock::now() + PATIENCE;
        let mut pause = Duration::from_micros(200);
        loop {
            // A parked thread starts no other, so this order cannot miss one.
            let parked = PARKED.load(SeqCst);
            if procfs::status("Threads:", 10) == Some(u64::from(parked) + 1) {
                // SAFETY: the count shows that every other thread is parked.
                unsafe { stacks::free_used() };
                return Ok(parking);
            }
            let mut awaited = 0;
            for &id in procfs::threads()?.iter() {
                if id == own || parking.threads().any(|thread| thread.id == id) {
                    continue;
                }
                if clock::now() > deadline {
                    return Err(failure!("thread {id} did not stop within {PATIENCE:?}"));
                }
                let info = SignalInfo::ours(STOP_SIGNAL, interrupted::hint(id));
                // SAFETY: `info` is a whole siginfo. The thread may have ended, which is fine.
                let _ = unsafe {
                    syscall!(libc::SYS_rt_tgsigqueueinfo, pid, id, STOP_SIGNAL, &raw const info)
                };
                awaited += 1;
            }
            wait_until(&PARKED, Some(pause), |count| count >= parked + awaited);
            pause = (pause + pause / 4).min(Duration::from_millis(10));
        }
    }

    pub fn threads(&self) -> impl Iterator<Item = &Thread> {
        threads()
    }

    /// Runs `work`, which may copy the process. Returns the restorer's handoff in such a copy, once
    /// every thread is there and parked again.
    pub fn checkpoint(&self, mut work: impl FnMut()) -> Option<Handoff> {
        GATE.store(SEALED, SeqCst);
        wake(&GATE);
        wait_until(&NOTED, None, |count| count == PARKED.load(SeqCst));
        let link = Link {
            thread: Thread::current(Stopped::default()),
            previous: AtomicPtr::new(LAST.load(SeqCst)),
        };
        LAST.store((&raw const link).cast_mut(), SeqCst);
        let moved = context::save(&link.thread.stack, &mut work);
        if moved {
            arrive(&link.thread);
            FACTS.lock().unwrap().target = Layout::detect();
            wait_until(&SETTLED, None, |count| count == PARKED.load(SeqCst));
        }
        LAST.store(link.previous.load(SeqCst), SeqCst);
        facts().handoff
    }
}

impl Drop for Parking {
    fn drop(&mut self) {
        GATE.store(OPEN, SeqCst);
        wake(&GATE);
        wait_until(&INSIDE, None, |count| count == 0);
        LAST.store(ptr::null_mut(), SeqCst);
        [&PARKED, &NOTED, &SETTLED].iter().for_each(|counter| counter.store(0, SeqCst));
    }
}

fn threads<'a>() -> impl Iterator<Item = &'a Thread> {
    // SAFETY: a linked record stays on its thread's stack until the gate opens.
    let follow = |link: &AtomicPtr<Link>| unsafe { link.load(SeqCst).as_ref::<'a>() };
    std::iter::successors(follow(&LAST), move |link| follow(&link.previous))
        .map(|link| &link.thread)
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
    let Some(hint) = unsafe { &*info }.our_value() else {
        let handler = GLIBC_HANDLER.load(SeqCst);
        if handler > libc::SIG_IGN {
            // SAFETY: glibc installed this function for this signal, with SA_SIGINFO.
            let handler: signals::Handler = unsafe { std::mem::transmute(handler) };
            handler(signal, info, context);
        }
        return;
    };
    // SAFETY: the kernel passes a valid context, which only this thread uses.
    let context = unsafe { &mut *context.cast::<libc::ucontext_t>() };
    let restarted = interrupted::restart(context, hint);
    // Without a stack the thread runs on, and is signalled again.
    stacks::on_new(|| stop(context, restarted));
}

fn stop(context: &mut libc::ucontext_t, restarted: bool) {
    // SAFETY: the kernel's mask is the first word of the C library's.
    let mask = unsafe { (&raw const context.uc_sigmask).cast::<u64>().read() };

    INSIDE.fetch_add(1, SeqCst);
    let mut converted = Area::EMPTY;
    let address = context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    // The target's vdso may be other code, so a thread inside it waits for the next signal.
    if GATE.load(SeqCst) == CLOSED && !facts().vdso.range().contains(&address) {
        // SAFETY: this handler's context.
        let area = unsafe { vectors::area(context) };
        let stack = context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize;
        if park(Stopped { vector_state: facts().source.live_state(area), stack, mask }) {
            facts().source.convert(area, &facts().target, &mut converted);
            // The stack lasts until the next stop, by when sigreturn has read this.
            context.uc_mcontext.fpregs = std::hint::black_box(&raw mut converted).cast();
            let step = facts().handoff.map_or(0, |handoff| handoff.clock_step_nanoseconds);
            if restarted && step != 0 {
                interrupted::rebase_deadline(context, step);
            }
        }
    }
    if restarted && signals::is_handler_due(mask) {
        interrupted::cancel_restart(context);
    }
    if INSIDE.fetch_sub(1, SeqCst) == 1 {
        wake(&INSIDE);
    }
}

/// Waits for the gate to open, and says whether that happened in a new copy.
#[inline(never)]
fn park(stopped: Stopped) -> bool {
    let link = Link { thread: Thread::current(stopped), previous: AtomicPtr::default() };
    let (mut pending, mut spent) = (Pending::NONE, Spent::default());
    let moved = context::save(&link.thread.stack, || {
        let _ = LAST.fetch_update(SeqCst, SeqCst, |last| {
            link.previous.store(last, SeqCst);
            Some((&raw const link).cast_mut())
        });
        count(&PARKED);
        wait_until(&GATE, None, |gate| gate != CLOSED);
        if GATE.load(SeqCst) == SEALED {
            (pending, spent) = (Pending::peek(), Account::Thread(0).total());
            // The image must hold these, though this copy never reads them.
            std::hint::black_box((&pending, &spent));
            count(&NOTED);
        }
        wait_until(&GATE, None, |gate| gate == OPEN);
    });
    if moved {
        arrive(&link.thread);
        facts().handoff.iter().for_each(thread::return_capabilities);
        Account::Thread(0).resume(spent);
        count(&SETTLED);
        wait_until(&GATE, None, |gate| gate == OPEN);
        pending.raise();
    }
    moved
}

/// Where the restorer jumps to. Its thread becomes the old leader, whichever thread asked to move.
pub extern "C" fn entry(handoff: &Handoff) -> ! {
    FACTS.lock().unwrap().handoff = Some(*handoff);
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
    own.settle(rseq);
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
