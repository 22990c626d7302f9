//! Requests that take many messages, such as collective calls, and services that never end.

use std::collections::VecDeque;

use causeway_endpoint::{Completion, Envelope, Failure, Label, Mode, Pattern};
use causeway_wire::MemberId;

use crate::callback::{Callback, Callbacks};
use crate::collective::OpenCall;
use crate::engine::{Endpoint, Engine, Payload, RequestId, Unseen, Work};
use crate::{Buffer, Result, Status, runtime};

/// A state machine that runs under the library's lock, on any thread.
pub trait Task: Send {
    /// Runs at the start, when a transfer has ended, when the placement or the set of cut-off
    /// domains has changed, and after [`Engine::wake`]. Once it gives a result, its unmatched receives are
    /// withdrawn, and if that is an error its unmatched sends too. Its request completes when the other
    /// transfers have ended.
    ///
    /// An error should name its handler with [`Error::on`](crate::Error::on).
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>>;

    /// What `causeway status` shows while this is open.
    fn describe(&self) -> Option<String> {
        None
    }

    fn collective(&self) -> Option<OpenCall<'_>> {
        None
    }

    /// What it has received for the program, once it has succeeded.
    fn received(&self) -> Option<(Envelope, Buffer)> {
        None
    }
}

/// A send or receive of a task that has ended.
pub struct Transfer {
    /// The number that the task gave it.
    pub step: u32,
    pub buffer: Buffer,
    pub outcome: Result<Envelope, Failure>,
}

#[derive(Default)]
struct Transfers {
    /// Callbacks count too.
    open: usize,
    returned: Vec<u32>,
    ended: VecDeque<Transfer>,
    matched: Option<(u32, MemberId)>,
}

pub(crate) struct Running {
    task: Box<dyn Task>,
    transfers: Transfers,
    queued: bool,
    result: Option<Result<Status>>,
}

impl Running {
    pub fn complete(&mut self, step: u32, buffer: Buffer, outcome: Result<Envelope, Failure>) {
        self.transfers.open -= 1;
        self.transfers.ended.push_back(Transfer { step, buffer, outcome });
    }

    pub fn note_return(&mut self, step: u32) {
        self.transfers.open -= 1;
        self.transfers.returned.push(step);
    }

    pub fn note_match(&mut self, step: u32, from: MemberId) {
        self.transfers.matched = Some((step, from));
    }

    pub fn describe(&self) -> Option<String> {
        self.task.describe()
    }
}

/// A task's access to the network.
pub struct Io<'a> {
    pub endpoint: &'a mut Endpoint,
    pub(crate) scratch: &'a mut Buffer,
    id: RequestId,
    transfers: &'a mut Transfers,
    callbacks: &'a mut Callbacks,
    woken: Vec<RequestId>,
    looking: &'a mut Vec<RequestId>,
}

impl Io<'_> {
    pub fn send(&mut self, step: u32, to: MemberId, label: Label, buffer: Buffer, mode: Mode) {
        let completion = self.endpoint.send(to, label, Payload(buffer), mode, self.id.token(step));
        self.posted(step, completion);
    }

    /// Ends once `to` has confirmed it. No receive sees it.
    pub fn ping(&mut self, step: u32, to: MemberId) {
        let completion = self.endpoint.ping(to, Payload(Buffer::default()), self.id.token(step));
        self.posted(step, completion);
    }

    pub fn receive(&mut self, step: u32, pattern: Pattern, buffer: Buffer) {
        let completion = self.endpoint.receive(pattern, Payload(buffer), self.id.token(step));
        self.posted(step, completion);
    }

    /// As [`Self::receive`], and [`Self::matched`] tells of a message whose payload is slow to come. Only
    /// one of these may be unmatched at a time.
    pub(crate) fn listen(&mut self, step: u32, pattern: Pattern, buffer: Buffer) {
        let completion = self.endpoint.listen(pattern, Payload(buffer), self.id.token(step));
        self.posted(step, completion);
    }

    pub(crate) fn matched(&mut self) -> Option<(u32, MemberId)> {
        self.transfers.matched.take()
    }

    /// Ends the transfers that have not matched, since their peers may never come to them.
    pub(crate) fn withdraw(&mut self) {
        self.endpoint.withdraw(|token| RequestId::of(token) == self.id);
    }

    /// The next transfer that has ended, which may be one that was posted just now.
    pub fn ended(&mut self) -> Option<Transfer> {
        self.transfers.ended.pop_front()
    }

    /// Has one of the program's threads run `code`, without the library's lock. If `is_private`, that is
    /// the one in [`Library::wait`](runtime::Library::wait) for this task.
    pub(crate) fn call_back(
        &mut self,
        step: u32,
        is_private: bool,
        code: impl FnOnce() + Send + 'static,
    ) {
        self.callbacks.push(Callback { task: self.id, step, is_private, code: Box::new(code) });
        self.transfers.open += 1;
    }

    /// The step of a callback that has returned.
    pub(crate) fn returned(&mut self) -> Option<u32> {
        self.transfers.returned.pop()
    }

    /// This task's request, by which another can [`Io::wake`] it.
    pub(crate) fn id(&self) -> RequestId {
        self.id
    }

    /// Has other tasks advanced, since this one has changed something that they wait for.
    pub(crate) fn wake(&mut self, others: Vec<RequestId>) {
        self.woken.extend(others);
    }

    /// Has this task advanced at the next progress, which may bring a message that no receive is posted for.
    pub(crate) fn look_again(&mut self) {
        self.looking.push(self.id);
    }

    fn posted(&mut self, step: u32, completion: Option<Completion<Payload>>) {
        match completion {
            Some(Completion { buffer: Payload(buffer), outcome, .. }) => {
                self.transfers.ended.push_back(Transfer { step, buffer, outcome });
            }
            None => self.transfers.open += 1,
        }
    }
}

impl Engine<'_> {
    /// Opens a request for `task`, and runs it as far as it goes.
    pub fn start(&mut self, task: impl Task + 'static) -> RequestId {
        let (task, transfers) = (Box::new(task), Transfers::default());
        let running = Running { task, transfers, queued: false, result: None };
        let id = self.requests.insert(Work::Task(Box::new(running)));
        self.run_task(id);
        id
    }

    /// Advances a task whose shared state has changed, without waiting for the next progress.
    pub fn nudge(&mut self, id: RequestId) {
        self.wake(id);
        self.advance();
    }

    /// Advances a task at the next progress. Any other request is left alone.
    pub fn wake(&mut self, id: RequestId) {
        let work = self.requests.table.get_mut(id.0).map(|request| &mut request.work);
        if let Some(Work::Task(running)) = work
            && !std::mem::replace(&mut running.queued, true)
        {
            self.requests.runnable.push(id);
        }
    }

    pub(crate) fn open_collectives(&self) -> impl Iterator<Item = OpenCall<'_>> {
        self.requests.table.iter().filter_map(|(_, request)| match &request.work {
            Work::Task(running) => running.task.collective(),
            _ => None,
        })
    }

    pub(crate) fn wake_all(&mut self) {
        let all: Vec<_> = self.requests.table.iter().map(|(index, _)| RequestId(index)).collect();
        all.into_iter().for_each(|id| self.wake(id));
    }

    pub(crate) fn run_task(&mut self, id: RequestId) {
        let Work::Task(running) = &mut self.requests.table[id.0].work else { return };
        running.queued = false;
        let mut woken = Vec::new();
        if running.result.is_none() {
            let (transfers, callbacks) = (&mut running.transfers, &mut self.requests.callbacks);
            let (endpoint, scratch) = (&mut *self.endpoint, &mut self.requests.scratch);
            let looking = &mut self.requests.looking;
            let mut io = Io { endpoint, scratch, id, transfers, callbacks, woken, looking };
            running.result = running.task.advance(&mut io);
            woken = io.woken;
            let is_own = |token| RequestId::of(token) == id;
            match running.result.as_ref().filter(|_| running.transfers.open > 0) {
                Some(Ok(_)) => self.endpoint.fail_receives(Failure::Cancelled, |it, _| is_own(it)),
                Some(Err(_)) => self.endpoint.withdraw(is_own),
                None => {}
            }
        }
        if let Some(result) = running.result.take_if(|_| running.transfers.open == 0) {
            let received = running.task.received().filter(|_| self.endpoint.settings().elastic);
            let unseen = |(message, buffer)| Box::new(Unseen { message, buffer, recorded: None });
            self.requests.table[id.0].unseen = received.map(unseen);
            self.requests.finish(id, result.into());
        }
        woken.into_iter().for_each(|other| self.wake(other));
    }
}

/// Runs a task to its end.
pub fn run(task: impl Task + 'static) -> Result<Status> {
    let mut library = runtime::lock()?;
    let id = library.engine().start(task);
    library.wait(id).into_result()
}
