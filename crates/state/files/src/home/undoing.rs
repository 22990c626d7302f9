//! The file server's part in rollbacks: it records what each request changes or reads, and serves one timeline.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, Weak};

use causeway_undo::{
    Caller, LockProblem, LockRecorder, Question, Recorder, Refusal, Seen, UndoScope,
};
use causeway_watch::{Call, Edit, Found, Stores, WholeListing, is_unwritable};
use causeway_wire::{MemberId, Timeline};
use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::sync::{SetOnce, watch};

use super::session::Session;
use super::{Home, Server, Trouble};
use crate::descriptors::path_of;
use crate::protocol::{Lock, Reply, Request, Target, WritePosition};
use crate::sight::Query;

/// The undo stores of every job that this process has served. Their names are unique.
static STORES: RwLock<Stores> = RwLock::new(Stores(Vec::new()));

/// The link count that a file would have with no journal.
pub fn own_links(file: &File) -> Option<u32> {
    let found = Found::at(path_of(file)).ok()?;
    Some(STORES.read().unwrap().own_links(&found).unwrap_or(found.stat.stx_nlink))
}

/// Nothing, unless a rollback has changed the order of this directory's names.
pub fn list_in_order(directory: &File) -> std::io::Result<Option<WholeListing>> {
    STORES.read().unwrap().list_in_order(&path_of(directory))
}

/// What lets one call of a session run.
pub struct Admission<'a> {
    recorders: RwLockReadGuard<'a, Recorders>,
    session: u64,
}

/// Sessions share this many recorders. One may be busy for seconds, saving a file that is to be emptied.
const RECORDERS: usize = 16;

#[derive(Default)]
pub struct Undo {
    /// Each call holds this from its check of the timeline until it has run.
    recorders: RwLock<Recorders>,
    /// The timeline whose files are in place. Sessions of a later one wait.
    opened: watch::Sender<Timeline>,
    is_job_doomed: SetOnce<()>,
    retired: Mutex<Vec<Weak<Mutex<Session>>>>,
}

struct Recorders {
    /// No other's calls run. A rollback that is in progress has none.
    timeline: Option<Timeline>,
    each: Vec<Recorder>,
    /// The console holds remote ranks' locks, and may be paused too.
    locks: Option<LockRecorder>,
}

impl Default for Recorders {
    fn default() -> Self {
        Self { timeline: Some(Timeline::default()), each: Vec::new(), locks: None }
    }
}

impl Undo {
    pub async fn wait_for(&self, timeline: Timeline) {
        let mut opened = self.opened.subscribe();
        tokio::select! {
            _ = opened.wait_for(|&opened| opened >= timeline) => {}
            _ = self.is_job_doomed.wait() => {}
        }
    }

    /// The reply to a call that was not admitted. An error would make its rank fail, and so end a job
    /// that is about to roll back. But a rank cannot be killed while it waits for a file.
    pub async fn refuse(&self, number: u64) -> Reply {
        self.is_job_doomed.wait().await;
        Reply { number, outcome: Err(libc::ESTALE) }
    }

    /// Has the next rollback close a session's files, if they are still open then.
    pub fn retire(&self, session: Arc<Mutex<Session>>) {
        let mut retired = self.retired.lock().unwrap();
        retired.retain(|session| session.strong_count() > 0);
        retired.push(Arc::downgrade(&session));
    }

    pub fn is_open(&self, timeline: Timeline) -> bool {
        *self.opened.borrow() == timeline
    }

    /// Nothing, if this timeline is over.
    pub fn admit(&self, timeline: Timeline, session: u64) -> Option<Admission<'_>> {
        let recorders = self.recorders.read().unwrap();
        (recorders.timeline == Some(timeline)).then_some(Admission { recorders, session })
    }
}

impl Server {
    /// Serves a timeline whose files are in place, and records its changes.
    pub fn open_timeline(&self, timeline: Timeline, scope: &UndoScope) {
        let mut known = STORES.write().unwrap();
        known.0.extend(scope.stores().0);
        known.0.sort();
        known.0.dedup();
        drop(known);
        let recorder = |_| Recorder::new(scope.clone(), timeline);
        let each = (0..RECORDERS).map(recorder).collect();
        let locks = Some(LockRecorder::new(scope.clone(), timeline));
        *self.home.undo.recorders.write().unwrap() =
            Recorders { timeline: Some(timeline), each, locks };
        self.home.undo.opened.send_replace(timeline);
    }

    /// Closes the files of the present timeline. None of its calls runs after this returns.
    pub fn fence(&self) {
        // A call may be waiting for the turn of a node that was lost.
        self.home.appends.end_turns(|_| true);
        *self.home.undo.recorders.write().unwrap() =
            Recorders { timeline: None, ..Recorders::default() };
        self.end_sessions(|_| true);
        for session in
            self.home.undo.retired.lock().unwrap().drain(..).flat_map(|session| session.upgrade())
        {
            session.lock().unwrap().end();
        }
    }

    /// For a job that is ending: calls that wait for their timeline fail instead.
    pub fn fail_other_timelines(&self) {
        let _ = self.home.undo.is_job_doomed.set(());
    }

    /// For when a snapshot has opened a new interval.
    pub fn pause_recording(&self) {
        let recorders = self.home.undo.recorders.read().unwrap();
        recorders.each.iter().for_each(Recorder::pause);
        recorders.locks.iter().for_each(LockRecorder::review);
    }
}

/// Notes what has come of a request, when it is dropped.
pub struct Recording<'a> {
    recorder: &'a Recorder,
    locks: Option<&'a LockRecorder>,
    caller: Caller,
    /// The request's calls name their file through this.
    _file: Option<Arc<File>>,
}

impl Drop for Recording<'_> {
    fn drop(&mut self) {
        self.recorder.after(self.caller);
        self.locks.iter().for_each(|locks| locks.after(self.caller));
    }
}

impl Admission<'_> {
    fn recorder(&self) -> Option<&Recorder> {
        self.recorders.each.get(self.session as usize % RECORDERS)
    }

    pub fn holds_back(&self, path: &Path) -> bool {
        self.recorder().is_some_and(|it| it.holds_back(path, Question::Status))
    }

    pub fn note_maker(&self, path: &Path, member: MemberId) {
        self.recorder().inspect(|it| it.note_maker(path, member));
    }

    pub fn note_seen(&self, home: &Home, path: &Path, question: Question, seen: Seen) {
        let recorder = self.recorder().filter(|_| path.is_absolute());
        if let Some(Err(Refusal::Irreversible(cause))) =
            recorder.map(|it| it.note_seen(path, question, seen))
        {
            (home.report)(Trouble::Irreversible(cause));
        }
    }

    /// Saves what a request is about to change. Fails if another console has rolled
    /// the job back. `find` gives the file of a target that the session may reach.
    pub fn before(
        &self,
        home: &Home,
        request: &Request,
        mut find: impl FnMut(&Target) -> io::Result<Arc<File>>,
    ) -> io::Result<Option<Recording<'_>>> {
        let Some(recorder) = self.recorder() else {
            return Ok(None);
        };
        let mut file = None;
        let found = |target: &Target| Found::at(path_of(&**file.insert(find(target)?)));
        let calls = match changes(home, request, found) {
            Ok(calls) if calls.is_empty() => return Ok(None),
            Ok(calls) => calls,
            // This may be over by the time that the request runs.
            Err(error) if is_shortage(&error) => {
                vec![Call::Hidden(format!("a change of a file could not be recorded: {error}"))]
            }
            // The request will fail for the same reason.
            Err(_) => return Ok(None),
        };
        let (locks, caller) = (self.recorders.locks.as_ref(), Caller::Own(self.session));
        let recording = Recording { recorder, locks, caller, _file: file };
        for call in calls {
            match recorder.before(recording.caller, &call) {
                Ok(()) => {}
                Err(Refusal::Irreversible(cause)) => (home.report)(Trouble::Irreversible(cause)),
                Err(Refusal::OwnDisk(directory)) => (home.report)(Trouble::Irreversible(format!(
                    "it changed a file in {}, on a disk of its server's own",
                    directory.display()
                ))),
                Err(Refusal::Fenced) => return Err(Errno::STALE.into()),
            }
            if let Some(Err(problem)) = locks.map(|locks| locks.before(caller, &call)) {
                (home.report)(match problem {
                    LockProblem::Unrecorded(cause) => Trouble::Irreversible(cause),
                    LockProblem::Waits(text) => Trouble::Warning(text),
                    LockProblem::Fails(cause) => Trouble::Refused(cause),
                });
            }
        }
        match request {
            Request::Write { position: WritePosition::Runs(_, stores), bytes, .. } => {
                let runs = stores.runs.iter().map(|run| run.start as usize..run.end as usize);
                recorder.carry_runs(caller, bytes, runs);
            }
            Request::Write { bytes, .. } => recorder.carry(caller, bytes),
            _ => {}
        }
        Ok(Some(recording))
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::EIO))
}

fn changes(
    home: &Home,
    request: &Request,
    mut find: impl FnMut(&Target) -> io::Result<Found>,
) -> io::Result<Vec<Call>> {
    let name = |path: &OsStr| {
        home.tree.parent(path).map(|_| Path::new(path).components().collect::<PathBuf>())
    };
    let truncates = |flags: &u32| OFlags::from_bits_retain(*flags).contains(OFlags::TRUNC);
    let emptying =
        |file: Found| (!is_unwritable(&file.path)).then_some(Call::Edit(file, Edit::Resize(0)));
    Ok(match request {
        Request::Create { path, flags, .. } => match find(&Target::Path(path.clone())) {
            Err(error) if is_shortage(&error) => return Err(error),
            Err(_) => vec![Call::Create(name(path)?)],
            Ok(file) => {
                let emptying = truncates(flags).then(|| emptying(file)).flatten();
                emptying.into_iter().chain(name(path).map(Call::Reopen)).collect()
            }
        },
        Request::MakeDirectory { path, .. }
        | Request::MakeNode { path, .. }
        | Request::Symlink { path, .. } => vec![Call::Create(name(path)?)],
        Request::Remove { path, .. } => vec![Call::Remove(name(path)?)],
        Request::Rename { from, to, flags, .. } => Call::of_rename(name(from)?, name(to)?, *flags),
        Request::Link { from: Target::Path(from), to } => {
            vec![Call::Link { file: Found::named(name(from)?)?, to: name(to)? }]
        }
        Request::Link { from, to } => vec![Call::Link { file: find(from)?, to: name(to)? }],
        Request::SetAttribute { target, .. } => vec![Call::Edit(find(target)?, Edit::Attributes)],
        Request::Open { target, flags, .. } if truncates(flags) => {
            Vec::from_iter(emptying(find(target)?))
        }
        Request::List { target, position: 0 } => vec![Call::List(find(target)?)],
        Request::Outside(Query::List { path, position: 0, .. }) => {
            vec![Call::List(Found::at(path.into())?)]
        }
        Request::Alter { target, mode, group, size, .. } => {
            let other =
                if mode.is_some() || group.is_some() { Edit::Attributes } else { Edit::Times };
            let file = find(target)?;
            let edits = size.map(Edit::Resize).into_iter().chain([other]);
            edits.map(|edit| Call::Edit(file.clone(), edit)).collect()
        }
        Request::Write { handle, position, bytes, .. } => {
            let length = bytes.len() as u64;
            let edit = match *position {
                WritePosition::At(offset) | WritePosition::Runs(offset, _) => {
                    Edit::Write { offset, length }
                }
                WritePosition::End => Edit::Append { length },
            };
            vec![Call::Edit(find(&Target::Open(*handle))?, edit)]
        }
        &Request::Allocate { handle, offset, length, flags } => {
            vec![Call::Edit(
                find(&Target::Open(handle))?,
                Edit::of_fallocate(flags, offset, length),
            )]
        }
        &Request::Lock { handle, lock, .. }
        | &Request::Queue { handle, lock }
        | &Request::AwaitRecords { handle, lock, .. }
            if !matches!(lock, Lock::None) =>
        {
            let records = match request {
                Request::Lock { records: Some(records), .. }
                | Request::AwaitRecords { records, .. } => Some(records.bytes.clone()),
                _ => None,
            };
            let is_exclusive = matches!(lock, Lock::Exclusive);
            let waits = !matches!(request, Request::Lock { .. });
            vec![Call::Lock { file: find(&Target::Open(handle))?, records, is_exclusive, waits }]
        }
        // A new request that changes files must be added above.
        _ => Vec::new(),
    })
}
