//! The end of a rank that aborts, which must reach its agent whatever state the process is in.
//!
//! A signal handler may abort while its thread holds the heap's lock, and another thread may hold a
//! stream's for ever. So a timer is set first. When it rings, the agent is told and the process ends,
//! with no lock and no heap. It starts again while the process only waits for the reader of its output.

#![allow(unsafe_code)]

use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use causeway_wire::codec;
use causeway_wire::local::{RankState, Stage, ToAgent};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use parking_lot::Mutex;

use crate::connection;

/// How long the flushing of streams may take, and then how long exit handlers may.
const GRACE_SECONDS: u32 = 5;

/// An agent reads a second time only after it has given the first reading to the rank's keeper.
const READINGS: u32 = 2;
/// The agent may be restarting. A node is given up long before these have passed.
const TRIES_MAX: u32 = 12_000;
const TRY_GAP: Duration = Duration::from_millis(5);

/// The last connection on which an agent has welcomed this rank. It reads all that comes on that.
static WELCOMED: Mutex<Weak<UnixStream>> = Mutex::new(Weak::new());
static HAS_AGENT: AtomicBool = AtomicBool::new(false);
static STATUS: AtomicI32 = AtomicI32::new(0);
static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static IS_IN_JOB: AtomicBool = AtomicBool::new(false);
static TRIES: AtomicU32 = AtomicU32::new(0);
static IS_FLUSHED: AtomicBool = AtomicBool::new(false);
static SECONDS_LEFT: AtomicU32 = AtomicU32::new(GRACE_SECONDS);

/// Once this holds, no other stage may be told.
pub(crate) fn has_begun() -> bool {
    HAS_BEGUN.load(SeqCst)
}

pub(crate) fn note_welcome(stream: &Arc<UnixStream>) {
    *WELCOMED.lock() = Arc::downgrade(stream);
    HAS_AGENT.store(true, SeqCst);
}

/// Sets the timer. From here on the process ends with `status`, whether or not it reaches [`finish`].
pub fn begin(status: i32, is_in_job: bool) {
    STATUS.store(status, SeqCst);
    HAS_BEGUN.store(true, SeqCst);
    IS_IN_JOB.store(is_in_job && HAS_AGENT.load(SeqCst), SeqCst);
    let action = SigAction::new(SigHandler::Handler(tick), SaFlags::SA_RESTART, SigSet::empty());
    // SAFETY: the handler waits for no lock, and does not use the heap.
    unsafe {
        let _ = sigaction(Signal::SIGALRM, &action);
        libc::alarm(1);
    }
    let _ = SigSet::from(Signal::SIGALRM).thread_unblock();
}

/// Looks every second, since a pipe that is read slowly has room now and then.
extern "C" fn tick(_: i32) {
    const LOSS: &str = "causeway: an aborting rank could not flush all its streams, so some output may be missing\n";
    let is_flushed = IS_FLUSHED.load(SeqCst);
    if !is_flushed && [libc::STDOUT_FILENO, libc::STDERR_FILENO].into_iter().any(is_full) {
        SECONDS_LEFT.store(GRACE_SECONDS, SeqCst);
    } else if SECONDS_LEFT.fetch_sub(1, SeqCst) <= 1 {
        if !is_flushed {
            // SAFETY: the text is that long.
            unsafe { libc::write(libc::STDERR_FILENO, LOSS.as_ptr().cast(), LOSS.len()) };
        }
        make_sure();
        // SAFETY: a signal handler may call this.
        unsafe { libc::_exit(exit_status()) }
    }
    // SAFETY: this only sets the timer again.
    unsafe { libc::alarm(1) };
}

fn is_full(fd: i32) -> bool {
    !is_ready(fd, libc::POLLOUT)
}

fn is_ready(fd: i32, events: i16) -> bool {
    let mut entry = libc::pollfd { fd, events, revents: 0 };
    // SAFETY: there is one entry.
    unsafe { libc::poll(&mut entry, 1, 0) != 0 }
}

/// Flushes the C library's streams, tells the agent and exits. In that order, since the agent kills the job.
pub fn finish() -> ! {
    // SAFETY: a null stream means all of them.
    unsafe { libc::fflush(std::ptr::null_mut()) };
    IS_FLUSHED.store(true, SeqCst);
    if IS_IN_JOB.load(SeqCst) {
        while tell_agent().is_none() && try_again() {}
    }
    SECONDS_LEFT.store(GRACE_SECONDS, SeqCst);
    exit(exit_status())
}

/// Writes out standard output, whose lock no reader holds.
pub fn flush_output() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: the C library keeps its standard streams, even closed.
    unsafe { libc::fflush(stdout) };
}

/// Unlike Rust's own, this may be called from an exit handler, and then runs the remaining ones.
pub fn exit(status: i32) -> ! {
    // SAFETY: the GNU C library allows that.
    unsafe { libc::exit(status) }
}

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(i32, usize), argument: usize) -> i32;
}

/// For a destructor. Gives the exit in progress the status 1 in place of 0, once the other libraries' destructors have run.
pub fn fail_this_exit() {
    extern "C" fn fail(status: i32, _: usize) {
        if status as u8 == 0 {
            exit(1);
        }
    }
    // SAFETY: the library is never unloaded.
    unsafe { on_exit(fail, 0) };
}

/// Ends this thread so that it can be joined. `pthread_exit` would unwind into the program's `catch (...)`.
/// The main thread stays, since `/proc/self` goes with it.
pub fn exit_unless_main_thread() {
    // SAFETY: the caller holds none of the library's locks, and a leaver's requests have all ended, so
    // nothing refers to this stack. The kernel wakes whoever joins the thread.
    unsafe {
        if libc::syscall(libc::SYS_gettid) != libc::getpid().into() {
            libc::syscall(libc::SYS_exit, 0);
        }
    }
}

/// Outside a job, and before `MPI_Init`, nothing else tells an abort from a success.
fn exit_status() -> i32 {
    (STATUS.load(SeqCst) as u8).max(1).into()
}

/// Has an aborting process end only once its abort can outlive the agent. This must be called while the
/// library loads, so that the wait comes after all exit handlers, which race with the job's end.
pub fn prepare() {
    extern "C" fn last(_: i32, _: usize) {
        make_sure();
    }
    // SAFETY: the library is never unloaded.
    unsafe { on_exit(last, 0) };
}

/// An agent that hangs, and is then restarted, never reads what it was told.
fn make_sure() {
    while IS_IN_JOB.load(SeqCst) {
        let is_known = (0..READINGS).all(|_| tell_agent().is_some_and(|stream| is_read(&stream)));
        if is_known || !try_again() {
            IS_IN_JOB.store(false, SeqCst);
        }
    }
}

pub(crate) fn try_again() -> bool {
    std::thread::sleep(TRY_GAP);
    TRIES.fetch_add(1, SeqCst) < TRIES_MAX
}

/// Gives the stream that took it. Dropping that might free it.
fn tell_agent() -> Option<ManuallyDrop<Arc<UnixStream>>> {
    let state = RankState { stage: Stage::Aborted(STATUS.load(SeqCst)), ..RankState::default() };
    let mut room = [0; 64];
    let frame = codec::frame_in(&ToAgent::State(state), &mut room)?;
    let stream = ManuallyDrop::new(WELCOMED.try_lock()?.upgrade()?);
    connection::write_frame(&stream, frame).then_some(stream)
}

/// Waits until the agent has read all that was written, or has gone.
fn is_read(stream: &UnixStream) -> bool {
    let has_unread = || {
        let mut bytes = 0;
        // SAFETY: this request writes one `int`.
        unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
    };
    while has_unread() && try_again() {}
    // An agent's end empties the queue too. A hang-up is reported without being asked for.
    !is_ready(stream.as_raw_fd(), 0)
}
