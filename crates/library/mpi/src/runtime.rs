//! The library's life: its start, the state under its lock, and progress.

use std::io::Write;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use causeway_endpoint::{Guard, Layer, Locked, Pattern, Runtime};
use causeway_history::rank as history;
use causeway_wire::MemberId;

use crate::communicator::Context;
use crate::elastic::Membership;
use crate::engine::{Endpoint, Engine, Payload, RequestId, Requests};
use crate::handle::locked;
use crate::{Result, elastic};

/// All that the library's one lock protects, besides the endpoint.
pub struct State {
    pub(crate) requests: Requests,
    pub(crate) membership: Membership,
}

impl State {
    #[inline]
    fn parts<'a>(&'a mut self, endpoint: &'a mut Endpoint) -> (&'a mut Membership, Engine<'a>) {
        (&mut self.membership, Engine { requests: &mut self.requests, endpoint })
    }
}

/// Takes all that has happened.
fn advance(membership: &mut Membership, engine: &mut Engine) {
    while let Some(adopted) = engine.endpoint.next_epoch() {
        if let Some(causeway_wire::Change::Rollback { .. }) = adopted.change {
            history::rolled_back();
        }
        history::adopted(&adopted.map);
        membership.adopt(engine, adopted);
        membership.names.serve_if_first(engine);
    }
    engine.follow_placement();
    while let Some(id) = engine.requests.looking.pop() {
        engine.wake(id);
    }
    engine.advance();
}

impl Layer for State {
    type Buffer = Payload;

    fn progress(&mut self, endpoint: &mut Endpoint) {
        let (membership, mut engine) = self.parts(endpoint);
        advance(membership, &mut engine);
    }

    fn waits(&self) -> Option<String> {
        self.membership.describe().or_else(|| self.requests.describe())
    }

    fn is_standing(pattern: &Pattern) -> bool {
        pattern.source.is_none() && Context::of_point_channel(pattern.context).is_none()
    }
}

/// The library's lock, held by one of the program's threads.
pub struct Library(Guard<'static, State>);

impl Library {
    /// See [`Endpoint::footprint`].
    pub fn footprint(&self) -> (Vec<std::os::fd::RawFd>, Vec<std::ops::Range<usize>>) {
        self.0.endpoint.footprint()
    }

    pub fn engine(&mut self) -> Engine<'_> {
        self.parts().1
    }

    pub(crate) fn parts(&mut self) -> (&mut Membership, Engine<'_>) {
        let Locked { layer, endpoint } = &mut *self.0;
        layer.parts(endpoint)
    }

    pub fn endpoint(&mut self) -> &mut Endpoint {
        &mut self.0.endpoint
    }

    /// One round of progress.
    #[inline]
    pub fn poll(&mut self) {
        self.0.poll();
        self.engine().advance();
        while let Some(callback) = self.0.layer.requests.callbacks.take(None) {
            self.call_back(callback);
        }
    }

    /// Drives progress until `ready` gives a value. Other threads get the lock meanwhile.
    pub fn wait_until<T>(&mut self, mut ready: impl FnMut(&mut Engine) -> Option<T>) -> T {
        self.wait_for(None, |_, engine| {
            engine.advance();
            ready(engine)
        })
    }

    /// As [`Self::wait_until`]. `ready` sees no notice whose epochs and returns have not been taken.
    pub(crate) fn wait_on_membership<T>(
        &mut self,
        mut ready: impl FnMut(&mut Membership, &mut Engine) -> Option<T>,
    ) -> T {
        self.wait_for(None, |membership, engine| {
            advance(membership, engine);
            ready(membership, engine)
        })
    }

    /// Waits until `ready` gives a value, and meanwhile runs the callbacks that are anyone's or `awaited`'s.
    #[inline]
    pub(crate) fn wait_for<T>(
        &mut self,
        awaited: Option<RequestId>,
        mut ready: impl FnMut(&mut Membership, &mut Engine) -> Option<T>,
    ) -> T {
        loop {
            let next = self.0.wait_until(|state, endpoint| {
                let (membership, mut engine) = state.parts(endpoint);
                let value = ready(membership, &mut engine).map(Break);
                value.or_else(|| state.requests.callbacks.take(awaited).map(Continue))
            });
            match next {
                Break(value) => return value,
                Continue(callback) => self.call_back(callback),
            }
        }
    }

    /// For a call that has done nothing for other threads' requests.
    #[inline]
    pub(crate) fn release_quietly(self) {
        self.0.release_quietly();
    }

    /// Runs `call` without the lock.
    pub fn unlocked<T>(&mut self, call: impl FnOnce() -> T) -> T {
        self.0.unlocked(call)
    }
}

static RUNTIME: OnceLock<(&Runtime<State>, MemberId)> = OnceLock::new();
static ENDED: AtomicBool = AtomicBool::new(false);

/// Joins the job, unless this process has already.
pub fn start() -> Result<()> {
    static STARTING: Mutex<()> = Mutex::new(());
    let _alone = locked(&STARTING);
    if RUNTIME.get().is_none() {
        let runtime = Runtime::start(|endpoint| {
            start_history(endpoint);
            State { requests: Requests::default(), membership: Membership::new(endpoint) }
        });
        let runtime = runtime.map_err(|cause| error!(Other, "{cause}"))?;
        let member = runtime.lock().endpoint.member();
        RUNTIME.get_or_init(|| (runtime, member));
        let mut library = lock()?;
        // Until the agent's first notice, even a send to a neighbour would wait for its confirmation.
        library.wait_on_membership(|_, engine| {
            (!engine.endpoint.placement().is_stale()).then_some(())
        });
        let (membership, mut engine) = library.parts();
        membership.names.serve_if_first(&mut engine);
        if engine.endpoint.settings().elastic {
            elastic::witness::serve(&mut engine);
        }
    }
    lock().map(drop)
}

fn start_history(endpoint: &Endpoint) {
    let settings = &endpoint.welcome().settings;
    let Some(directory) = &settings.history else { return };
    if let Err(cause) = history::start(directory, endpoint.member(), settings.sends) {
        report(&format!("member {} cannot record its history: {cause}", endpoint.member()));
    }
    endpoint.map().inspect(|map| history::adopted(map));
}

fn started() -> Result<&'static (&'static Runtime<State>, MemberId)> {
    RUNTIME.get().ok_or_else(|| error!(Other, "MPI_Init has not been called"))
}

#[inline(always)]
pub fn lock() -> Result<Library> {
    if has_ended() {
        return Err(refuse_call());
    }
    Ok(Library(started()?.0.lock()))
}

#[cold]
fn refuse_call() -> crate::Error {
    crate::ending::yield_to_abort();
    error!(Other, "MPI has been finalised, or this process is a fork of a rank")
}

/// This process's identity.
pub fn member() -> Result<MemberId> {
    Ok(started()?.1)
}

/// Whether this process has finalised, left or aborted.
pub fn has_ended() -> bool {
    ENDED.load(Ordering::Relaxed)
}

/// Refuses all later calls. The child of a `fork` must not speak for its parent.
pub fn disown() {
    ENDED.store(true, Ordering::Relaxed);
}

/// For a caller that may hold the lock already.
pub fn lock_within(patience: Duration) -> Option<Library> {
    RUNTIME.get().filter(|_| !has_ended())?.0.lock_within(patience).map(Library)
}

/// Leaves the process to the program, with no thread or descriptor of the library's.
pub(crate) fn stop() {
    RUNTIME.get().inspect(|(runtime, _)| runtime.stop());
}

/// Writes one whole line to the job's error stream, which may be closed.
pub fn report(line: &str) {
    let _ = std::io::stderr().write_all(format!("causeway: {line}\n").as_bytes());
}
