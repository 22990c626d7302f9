//! `MPI_Init`, `MPI_Finalize` and sessions, and the attributes that describe the environment.
//!
//! A process joins its job once and finishes once. A session may follow another, so a process that
//! has used sessions finishes only as it exits. Between `MPI_Finalize` and its next session it *rests*, and may end in any way.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use causeway_wire::local::Origin;

use crate::attribute::{Form, Value};
use crate::communicator::Context;
use crate::handle::Table;
use crate::handler::{self, Kind};
use crate::info::Info;
use crate::{
    ANY_SOURCE, Class, Group, PROC_NULL, Result, TAG_MAX, collective, communicator, dynamic,
    ending, returned, runtime,
};

static INITIALISED: AtomicBool = AtomicBool::new(false);
static FINALISED: AtomicBool = AtomicBool::new(false);
static THREAD_LEVEL: AtomicI32 = AtomicI32::new(THREAD_MULTIPLE);
static OPEN_SESSIONS: AtomicUsize = AtomicUsize::new(0);
static USED_SESSIONS: AtomicBool = AtomicBool::new(false);
thread_local!(static MAIN_THREAD: Cell<bool> = const { Cell::new(false) });
thread_local!(static TELLS_LIBRARIES: Cell<bool> = const { Cell::new(false) });

pub const THREAD_SINGLE: i32 = 0;
pub const THREAD_MULTIPLE: i32 = 3;

/// Also ends any rest. After this, nothing reads the ticket from the environment.
fn join_job() -> Result<()> {
    LazyLock::force(&dynamic::JOB);
    runtime::start()?;
    runtime::lock()?.endpoint().wake();
    Ok(())
}

/// Gives the thread level that is provided, which is whichever was asked for.
pub fn initialise(level: i32) -> Result<i32> {
    ensure!(!INITIALISED.load(SeqCst), Other, "MPI_Init has been called already");
    join_job()?;
    THREAD_LEVEL.store(level.clamp(THREAD_SINGLE, THREAD_MULTIPLE), SeqCst);
    MAIN_THREAD.set(true);
    INITIALISED.store(true, SeqCst);
    dynamic::meet_parents()?;
    Ok(thread_level())
}

/// As in MPICH, a process's first `MPI_Init` or `MPI_Session_init` returns only once every rank has called
/// either. Scripts prepare input before that.
pub fn meet_founders() -> Result<()> {
    static MEETING: LazyLock<Result<()>> = LazyLock::new(await_founders);
    MEETING.clone()
}

fn await_founders() -> Result<()> {
    let world = communicator::get(communicator::WORLD)?;
    if runtime::lock()?.endpoint().welcome().origin != Origin::Founder || world.size() == 1 {
        return Ok(());
    }
    let founders = world.child(Context::of(&(world.context, "founders")), world.local.clone());
    match founders.open().and_then(|founders| collective::barrier(&founders)) {
        // No handler can be set yet. An elastic program learns of the death in its own first call.
        Err(error) if matches!(error.class(), Class::ProcFailed | Class::ProcAborted) => Ok(()),
        outcome => outcome,
    }
}

pub fn finalise() -> Result<()> {
    ensure!(is_initialised(), Other, "MPI_Init has not been called");
    if runtime::has_ended() && !FINALISED.swap(true, SeqCst) {
        // An exit handler of a rank that has aborted.
        return Ok(());
    }
    ensure!(!is_finalised(), Other, "MPI_Finalize has been called already");
    for handle in [communicator::SELF, communicator::WORLD] {
        communicator::get(handle)?.properties.attributes.clear(handle)?;
    }
    if !USED_SESSIONS.load(SeqCst) {
        ending::finish()?;
    } else if OPEN_SESSIONS.load(SeqCst) == 0 {
        rest()?;
    }
    FINALISED.store(true, SeqCst);
    Ok(())
}

/// Returns once all that this process sent is confirmed, and every rank of its world has called `MPI_Finalize`.
fn rest() -> Result<()> {
    let mut library = runtime::lock()?;
    if !ending::is_leaver() {
        library.endpoint().rest();
        library.wait_on_membership(|_, engine| engine.endpoint.has_rested().then_some(()));
    }
    Ok(())
}

/// Runs the delete functions by which libraries learn of `MPI_Finalize`, which a leaver never reaches.
pub fn tell_libraries() -> Result<()> {
    let alone = communicator::get(communicator::SELF)?;
    TELLS_LIBRARIES.set(true);
    let told = alone.properties.attributes.clear(communicator::SELF);
    TELLS_LIBRARIES.set(false);
    told
}

/// Runs after the program's exit handlers. It finishes a leaver, and a process that has used sessions and
/// has finalised MPI or else all of those.
pub fn at_exit() {
    let closed = if is_initialised() { is_finalised() } else { OPEN_SESSIONS.load(SeqCst) == 0 };
    if ending::is_leaver() || USED_SESSIONS.load(SeqCst) && closed {
        ending::begin_exiting();
        if ending::finish().is_ok() {
            returned::report_unclaimed();
        }
    }
}

/// `exec` runs no exit handler. A process that has used only sessions, and has closed them, rests first.
/// One that must fail cannot leave its status to another program.
pub fn before_exec() {
    let has_only_sessions = USED_SESSIONS.load(SeqCst) && !is_initialised();
    if has_only_sessions
        && OPEN_SESSIONS.load(SeqCst) == 0
        && !runtime::has_ended()
        && rest().is_ok()
    {
        returned::report_unclaimed();
    }
    if ending::must_fail() {
        causeway_endpoint::abort::exit(1);
    }
}

pub fn is_initialised() -> bool {
    INITIALISED.load(SeqCst)
}

fn is_finalised() -> bool {
    FINALISED.load(SeqCst) || runtime::has_ended()
}

/// `MPI_Finalized`. Clean-up code asks it whether it may communicate, which a leaver may not. The delete
/// functions on `MPI_COMM_SELF` are promised that it is false.
pub fn appears_finalised() -> bool {
    is_finalised() || ending::is_leaver() && !TELLS_LIBRARIES.get()
}

pub fn thread_level() -> i32 {
    THREAD_LEVEL.load(SeqCst)
}

pub fn is_main_thread() -> bool {
    MAIN_THREAD.get()
}

/// The value of one of the keys that MPI predefines for communicators. `None` if `key` is not one.
pub fn environment_attribute(key: i32) -> Option<Result<Option<Value>>> {
    const FIRST_KEY: i32 = 0x6440_0001;
    static VALUES: LazyLock<[Value; 7]> =
        LazyLock::new(|| std::array::from_fn(|_| Value::new(Form::Integer, 0)));
    // Each key has a twin for Fortran, one higher.
    let position = usize::try_from(key.checked_sub(FIRST_KEY)?).ok()? / 2;
    let value = VALUES.get(position)?;
    let number = match position {
        0 => Ok(TAG_MAX),
        1 => Ok(PROC_NULL),
        2 => Ok(ANY_SOURCE),
        // `MPI_WTIME_IS_GLOBAL`.
        3 => Ok(0),
        // `MPI_UNIVERSE_SIZE`: a cluster can grow, so it has none.
        4 => return Some(Ok(None)),
        5 => Ok(crate::error::last_class()),
        _ => runtime::lock().map(|mut library| library.endpoint().welcome().program_number as i32),
    };
    Some(number.map(|number| {
        value.update(number as isize);
        Some(value.clone())
    }))
}

pub const SESSION_NULL: i32 = 0x3800_0000;

/// The names of the process sets, and the communicators that have their members.
pub const PROCESS_SETS: [(&str, i32); 2] =
    [("mpi://WORLD", communicator::WORLD), ("mpi://SELF", communicator::SELF)];

pub struct Session {
    pub handler: handler::Slot,
    pub hints: Info,
}

static SESSIONS: Table<Arc<Session>> = Table::new(SESSION_NULL, Class::Session);

/// Its errors go to `handler`.
pub fn open_session(hints: i32, handler: i32) -> Result<i32> {
    let mut session =
        Session { handler: handler::Slot::with(Kind::Session, handler)?, hints: Info::default() };
    for key in ["thread_level", "mpi_thread_support_level"] {
        session.hints.set(key, "MPI_THREAD_MULTIPLE")?;
    }
    let started = crate::info::hints(hints).and_then(|_| join_job());
    started.map_err(|error| error.on(session.handler.scope(SESSION_NULL as isize)))?;
    USED_SESSIONS.store(true, SeqCst);
    OPEN_SESSIONS.fetch_add(1, SeqCst);
    Ok(SESSIONS.insert(Arc::new(session)))
}

pub fn session(handle: i32) -> Result<Arc<Session>> {
    SESSIONS.get(handle)
}

pub fn close_session(handle: i32) -> Result<()> {
    SESSIONS.get(handle).and_then(|_| crate::buffered::detach(handle))?;
    SESSIONS.release(handle)?;
    if OPEN_SESSIONS.fetch_sub(1, SeqCst) == 1 && FINALISED.load(SeqCst) && !runtime::has_ended() {
        rest()?;
    }
    Ok(())
}

pub fn process_set(name: &[u8]) -> Result<Group> {
    let set = PROCESS_SETS.iter().find(|set| name.eq_ignore_ascii_case(set.0.as_bytes()));
    let set =
        set.ok_or_else(|| error!(Arg, "there is no process set \"{}\"", name.escape_ascii()))?;
    Ok(communicator::get(set.1)?.local.clone())
}
