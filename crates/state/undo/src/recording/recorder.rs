//! A writer's side: saving the old state before each change, and noting afterwards what came of it.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use causeway_access::{Question, may_vary};
use causeway_watch::Call;
use causeway_wire::{MemberId, Timeline};

use crate::base::looks::Seen;
use crate::base::scope::UndoScope;
use crate::recording::calls::{Caller, Refusal, TICK};
use crate::recording::relay::Relay;
use crate::recording::writer::Writer;

/// Drop it only when none of its callers can change a file any more.
pub struct Recorder {
    writer: Arc<Mutex<Writer>>,
    /// Present on a host that has no store.
    relay: Option<Mutex<Relay>>,
    /// A thread runs while some call's outcome is open. This changes only under the writer's lock.
    has_ticker: Arc<AtomicBool>,
}

impl Recorder {
    pub fn new(scope: UndoScope, timeline: Timeline) -> Self {
        Self::beside(None, scope, timeline)
    }

    /// For a keeper, whose rank may have one of the job's directories as a `mount`.
    pub fn beside(mount: Option<&Path>, scope: UndoScope, timeline: Timeline) -> Self {
        let mount = mount.filter(|_| scope.stores().0.is_empty());
        Self {
            relay: mount.map(|it| Relay::new(it.into(), scope.clone()).into()),
            writer: Arc::new(Mutex::new(Writer::new(scope, timeline))),
            has_ticker: Arc::default(),
        }
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().unwrap()
    }

    /// Whether the job is still on this writer's timeline. A writer that has once found the journal takes
    /// its absence for the job's end, so it must ask after each snapshot, even if it changes nothing.
    pub fn check(&self) -> Result<(), Refusal> {
        self.writer().read_heads()
    }

    /// Saves whatever is needed to undo a call, and notes what it is about to be told.
    pub fn before(&self, caller: Caller, call: &Call) -> Result<(), Refusal> {
        self.relay.iter().try_for_each(|it| it.lock().unwrap().before(call)).map_err(|error| {
            Refusal::Irreversible(format!("its look at a file could not be noted: {error}"))
        })?;
        let mut writer = self.writer();
        let verdict = writer.before(caller, call);
        if matches!(caller, Caller::Thread(_)) {
            self.tick_while_unsettled(&writer);
        }
        verdict
    }

    /// Gives the bytes of the write that has just been shown to [`Self::before`].
    pub fn carry(&self, caller: Caller, bytes: &[u8]) {
        self.carry_runs(caller, bytes, std::iter::once(0..bytes.len()));
    }

    /// As [`Self::carry`], for a write that takes only these runs of the bytes.
    pub fn carry_runs(
        &self,
        caller: Caller,
        bytes: &[u8],
        runs: impl Iterator<Item = Range<usize>>,
    ) {
        let part = |run: Range<usize>| Some((run.start as u64..run.end as u64, bytes.get(run)?));
        let (runs, parts): (Vec<_>, Vec<_>) = runs.filter_map(part).unzip();
        match parts[..] {
            [mut part] => self.writer().carry(caller, &mut part, &runs),
            _ => self.writer().carry(caller, &mut &parts.concat()[..], &runs),
        }
    }

    /// Notes what a mount has told a rank about a name.
    pub fn note_seen(&self, name: &Path, question: Question, seen: Seen) -> Result<(), Refusal> {
        self.writer().note_seen(name, question, seen)
    }

    /// Notes which rank puts something under a name.
    pub fn note_maker(&self, name: &Path, member: MemberId) {
        if may_vary(name) {
            self.writer().note_maker(name, member);
        }
    }

    /// Whether a mount should wait before it tells a rank about a name, since the console may yet find that the replay
    /// has caught up.
    pub fn holds_back(&self, name: &Path, question: Question) -> bool {
        self.writer().holds_back(name, question)
    }

    /// Takes the place of a `mkdir` that has been shown to [`Self::before`], if a rollback has parked a directory
    /// of that name. `make` does that call at any path.
    pub fn return_directory(&self, name: &Path, make: &dyn Fn(&Path) -> io::Result<()>) -> bool {
        self.writer().parking(name).is_some_and(|parking| parking.return_whole(name, make))
    }

    /// The caller's last call has returned.
    pub fn after(&self, caller: Caller) {
        let mut writer = self.writer();
        writer.interval_writers().for_each(|interval_writer| interval_writer.settle(caller));
        self.tick_while_unsettled(&writer);
    }

    /// Ends this writer's part in the open interval. A snapshot may begin another before its next call.
    pub fn pause(&self) {
        self.relay.iter().for_each(|it| it.lock().unwrap().forget());
        self.writer().pause();
    }

    fn tick_while_unsettled(&self, writer: &Writer) {
        if !writer.is_unsettled() || self.has_ticker.load(Relaxed) {
            return;
        }
        let (writer, has_ticker) = (Arc::downgrade(&self.writer), self.has_ticker.clone());
        let tick = move || {
            thread::sleep(TICK);
            let shared = writer.upgrade()?;
            let mut writer = shared.lock().unwrap();
            writer.interval_writers().for_each(|interval_writer| interval_writer.tick());
            let is_unsettled = writer.is_unsettled();
            has_ticker.store(is_unsettled, Relaxed);
            is_unsettled.then_some(())
        };
        // Without it, a call is settled by its thread's next, or at the next snapshot.
        let ticker = thread::Builder::new().spawn(move || while tick().is_some() {});
        self.has_ticker.store(ticker.is_ok(), Relaxed);
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.writer.lock().iter_mut().for_each(|writer| writer.finish());
    }
}
