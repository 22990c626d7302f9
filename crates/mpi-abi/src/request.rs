//! Completing, starting and cancelling requests, and reading statuses.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use causeway_mpi::request::{self, Choice, Completed, Manner};
use causeway_mpi::{Class, Error, Result, Status, UNDEFINED};

use crate::argument::{In, Out, StatusOut, length};
use crate::point::deliver;

fn complete(
    count: i32,
    requests: Out<i32>,
    choice: Choice,
    manner: Manner,
    flag: Option<Out<i32>>,
) -> Result<Option<Completed>> {
    flag.map(Out::checked).transpose()?;
    let completed =
        requests.with(length(count)?, |handles| request::complete(handles, choice, manner))?;
    flag.map_or(Ok(()), |flag| flag.set(completed.is_some().into()))?;
    Ok(completed)
}

fn one(completed: Option<Completed>, index: Option<Out<i32>>, status: StatusOut) -> Result<()> {
    let first = completed.as_ref().and_then(|completed| completed.first());
    index.map_or(Ok(()), |index| index.set(first.map_or(UNDEFINED, |first| first.0 as i32)))?;
    match completed.map(|completed| completed.into_iter().next()) {
        Some(Some((_, outcome))) => deliver(outcome, status),
        Some(None) => status.set_at(0, Status::EMPTY, Some(0)),
        None => Ok(()),
    }
}

/// Stores the statuses in turn. If any request failed, each status has its own error field set.
fn many(completed: Option<Completed>, statuses: StatusOut) -> Result<()> {
    let completed = completed.unwrap_or_default();
    let failure =
        completed.iter().find_map(|(position, outcome)| Some((position, outcome.error.as_ref()?)));
    for (at, (position, outcome)) in completed.iter().enumerate() {
        let code = |error: &Error| error.code(&format!("request {position}"));
        statuses.set_at(
            at,
            outcome.status,
            failure.map(|_| outcome.error.as_ref().map_or(0, code)),
        )?;
    }
    let Some((position, cause)) = failure else { return Ok(()) };
    let error = Error::new(Class::InStatus, format!("request {position}: {cause}"));
    Err(match cause.scope() {
        Some(scope) => error.on(scope.clone()),
        None => error,
    })
}

fn some(
    count: i32,
    requests: Out<i32>,
    manner: Manner,
    done: Out<i32>,
    indices: Out<i32>,
    statuses: StatusOut,
) -> Result<()> {
    done.checked()?;
    let completed = complete(count, requests, Choice::Some, manner, None)?;
    done.set(match &completed {
        Some(completed) if completed.is_empty() => UNDEFINED,
        Some(completed) => completed.len() as i32,
        None => 0,
    })?;
    indices.fill(completed.iter().flatten().map(|entry| entry.0 as i32))?;
    many(completed, statuses)
}

/// A generalized request's functions. Fortran's take their arguments by reference, and the code last.
struct Callbacks {
    query: unsafe extern "C" fn(usize, *mut Status, *mut i32) -> i32,
    free: unsafe extern "C" fn(usize, *mut i32) -> i32,
    cancel: unsafe extern "C" fn(usize, usize, *mut i32) -> i32,
    state: usize,
    fortran: AtomicBool,
}

impl Callbacks {
    /// C's functions ignore the extra argument, and Fortran's result is ignored.
    fn code(&self, call: impl FnOnce(*mut i32) -> i32) -> i32 {
        let mut stored = 0;
        let returned = call(&mut stored);
        if self.fortran.load(Relaxed) { stored } else { returned }
    }
}

impl request::Callbacks for Callbacks {
    fn query(&self, status: &mut Status) -> i32 {
        // SAFETY: the program gave this function for this purpose.
        self.code(|code| unsafe { (self.query)(self.state, status, code) })
    }

    fn free(&self) -> i32 {
        // SAFETY: as above.
        self.code(|code| unsafe { (self.free)(self.state, code) })
    }

    fn cancel(&self, complete: bool) -> i32 {
        let complete = i32::from(complete);
        let argument = if self.fortran.load(Relaxed) {
            &raw const complete as usize
        } else {
            complete as usize
        };
        // SAFETY: as above.
        self.code(|code| unsafe { (self.cancel)(self.state, argument, code) })
    }

    fn as_any(&self) -> &dyn Any {
        self
    }
}

#[unsafe(no_mangle)]
extern "C" fn MPII_Grequest_set_lang_f77(handle: i32) {
    let callbacks = request::generalized_callbacks(handle);
    if let Some(callbacks) =
        callbacks.iter().find_map(|found| found.as_any().downcast_ref::<Callbacks>())
    {
        callbacks.fortran.store(true, Relaxed);
    }
}

fn change(status: Out<Status>, change: impl FnOnce(&mut Status)) -> Result<()> {
    let mut changed = status.status()?;
    change(&mut changed);
    status.set(changed)
}

impl Out<Status> {
    /// A status that the call needs, and that so may not be `MPI_STATUS_IGNORE`.
    pub fn status(self) -> Result<Status> {
        ensure!(self.address() != 1, Arg, "this call cannot take MPI_STATUS_IGNORE");
        self.get()
    }
}

calls! {
    fn Wait(request: Out<i32>, status: StatusOut) {
        one(complete(1, request, Choice::Any, Manner::Wait, None)?, None, status)
    }

    fn Test(request: Out<i32>, flag: Out<i32>, status: StatusOut) {
        one(complete(1, request, Choice::Any, Manner::Test, Some(flag))?, None, status)
    }

    fn Request_get_status(request: i32, flag: Out<i32>, status: StatusOut) {
        let completed = request::complete(&mut [request], Choice::Any, Manner::Look)?;
        flag.set(completed.is_some().into())?;
        one(completed, None, status)
    }

    fn Waitany(count: i32, requests: Out<i32>, index: Out<i32>, status: StatusOut) {
        let index = index.checked()?;
        one(complete(count, requests, Choice::Any, Manner::Wait, None)?, Some(index), status)
    }

    fn Testany(count: i32, requests: Out<i32>, index: Out<i32>, flag: Out<i32>, status: StatusOut) {
        let index = index.checked()?;
        one(complete(count, requests, Choice::Any, Manner::Test, Some(flag))?, Some(index), status)
    }

    fn Request_get_status_any(count: i32, requests: Out<i32>, index: Out<i32>, flag: Out<i32>, status: StatusOut) {
        one(complete(count, requests, Choice::Any, Manner::Look, Some(flag))?, Some(index), status)
    }

    fn Waitall(count: i32, requests: Out<i32>, statuses: StatusOut) {
        many(complete(count, requests, Choice::All, Manner::Wait, None)?, statuses)
    }

    fn Testall(count: i32, requests: Out<i32>, flag: Out<i32>, statuses: StatusOut) {
        many(complete(count, requests, Choice::All, Manner::Test, Some(flag))?, statuses)
    }

    fn Request_get_status_all(count: i32, requests: Out<i32>, flag: Out<i32>, statuses: StatusOut) {
        many(complete(count, requests, Choice::All, Manner::Look, Some(flag))?, statuses)
    }

    fn Waitsome(count: i32, requests: Out<i32>, done: Out<i32>, indices: Out<i32>, statuses: StatusOut) {
        some(count, requests, Manner::Wait, done, indices, statuses)
    }

    fn Testsome(count: i32, requests: Out<i32>, done: Out<i32>, indices: Out<i32>, statuses: StatusOut) {
        some(count, requests, Manner::Test, done, indices, statuses)
    }

    fn Request_get_status_some(count: i32, requests: Out<i32>, done: Out<i32>, indices: Out<i32>, statuses: StatusOut) {
        some(count, requests, Manner::Look, done, indices, statuses)
    }

    fn Start(request: In<i32>) {
        request::start(request.slice(1)?)
    }

    fn Startall(count: i32, requests: In<i32>) {
        request::start(requests.slice(length(count)?)?)
    }

    fn Cancel(request: In<i32>) {
        request::cancel(request.get()?)
    }

    fn Request_free(request: Out<i32>) {
        request::free(request.get()?)?;
        request.set(request::NULL)
    }

    fn Grequest_start(
        query: Option<unsafe extern "C" fn(usize, *mut Status, *mut i32) -> i32>,
        free: Option<unsafe extern "C" fn(usize, *mut i32) -> i32>,
        cancel: Option<unsafe extern "C" fn(usize, usize, *mut i32) -> i32>,
        state: usize,
        request: Out<i32>,
    ) {
        let (Some(query), Some(free), Some(cancel)) = (query, free, cancel) else {
            return Err(error!(Arg, "a function is null"));
        };
        let callbacks = Callbacks { query, free, cancel, state, fortran: AtomicBool::new(false) };
        request.checked()?.set(request::start_generalized(Arc::new(callbacks))?)
    }

    fn Grequest_complete(request: i32) {
        request::complete_generalized(request)
    }

    fn Test_cancelled(status: Out<Status>, flag: Out<i32>) {
        flag.set(status.status()?.cancelled().into())
    }

    fn Status_set_cancelled(status: Out<Status>, flag: i32) {
        change(status, |status| status.set_cancelled(flag != 0))
    }

    fn Status_get_source(status: Out<Status>, source: Out<i32>) {
        source.set(status.status()?.source)
    }

    fn Status_get_tag(status: Out<Status>, tag: Out<i32>) {
        tag.set(status.status()?.tag)
    }

    fn Status_get_error(status: Out<Status>, error: Out<i32>) {
        error.set(status.status()?.error)
    }

    fn Status_set_source(status: Out<Status>, source: i32) {
        change(status, |status| status.source = source)
    }

    fn Status_set_tag(status: Out<Status>, tag: i32) {
        change(status, |status| status.tag = tag)
    }

    fn Status_set_error(status: Out<Status>, error: i32) {
        change(status, |status| status.error = error)
    }
}
