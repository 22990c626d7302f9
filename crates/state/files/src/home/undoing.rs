//! The file server's part in rollbacks: it records what each request changes, and serves one timeline.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard, Weak};

use causeway_undo::{Places, Recorder, Refusal};
use causeway_watch::{Call, Edit, Found, Stores};
use causeway_wire::Timeline;
use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::sync::{SetOnce, watch};

use super::session::Session;
use super::{Home, Server, Trouble};
use crate::descriptors::path_of;
use crate::protocol::{Place, Reply, Request, Target};

/// Those of every job that this process has served. Their names are unique.
static STORES: RwLock<Stores> = RwLock::new(Stores(Vec::new()));

/// The link count that a file would have with no journal, if the journal keeps it.
pub fn own_links(file: &File) -> Option<u32> {
    STORES.read().unwrap().own_links(&Found::at(path_of(file)).ok()?)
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
    each: Vec<Mutex<Recorder>>,
}

impl Default for Recorders {
    fn default() -> Self {
        Self { timeline: Some(Timeline::default()), each: Vec::new() }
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
    pub fn open_timeline(&self, timeline: Timeline, places: &Places) {
        let mut known = STORES.write().unwrap();
        known.0.extend(places.stores().0);
        known.0.sort();
        known.0.dedup();
        drop(known);
        let recorder = |_| Mutex::new(Recorder::new(places.clone(), Some(timeline)));
        let each = (0..RECORDERS).map(recorder).collect();
        *self.home.undo.recorders.write().unwrap() = Recorders { timeline: Some(timeline), each };
        self.home.undo.opened.send_replace(timeline);
    }

    /// Closes the files of the present timeline. None of its calls runs after this returns.
    pub fn fence(&self) {
        *self.home.undo.recorders.write().unwrap() = Recorders { timeline: None, each: Vec::new() };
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
        recorders.each.iter().for_each(|recorder| recorder.lock().unwrap().pause());
    }
}

impl Admission<'_> {
    /// Saves what a request is about to change. Fails if another console has rolled
    /// the job back. `find` gives the file of a target that the session may reach.
    pub fn before(
        &self,
        home: &Home,
        request: &Request,
        find: impl FnMut(&Target) -> Option<Arc<File>>,
    ) -> io::Result<()> {
        let Some(recorder) = self.recorders.each.get(self.session as usize % RECORDERS) else {
            return Ok(());
        };
        let Some((call, _file)) = change(home, request, find) else { return Ok(()) };
        match recorder.lock().unwrap().before(&call) {
            Ok(()) => {}
            Err(Refusal::Irreversible(cause)) => (home.report)(Trouble::Irreversible(cause)),
            Err(Refusal::Fenced) => return Err(Errno::STALE.into()),
        }
        Ok(())
    }
}

/// Also gives the descriptor through which the call names its file.
fn change(
    home: &Home,
    request: &Request,
    mut find: impl FnMut(&Target) -> Option<Arc<File>>,
) -> Option<(Call, Option<Arc<File>>)> {
    let name = |path: &OsStr| {
        home.tree.parent(path).ok().map(|_| Path::new(path).components().collect::<PathBuf>())
    };
    let truncates = |flags: &u32| OFlags::from_bits_retain(*flags).contains(OFlags::TRUNC);
    let by_name = |call| Some((call, None));
    let (target, edit) = match request {
        Request::Create { path, flags, .. } => match find(&Target::Path(path.clone())) {
            None => return by_name(Call::Create(name(path)?)),
            Some(_) => (Target::Path(path.clone()), truncates(flags).then_some(Edit::Resize(0))?),
        },
        Request::MakeDirectory { path, .. }
        | Request::MakeNode { path, .. }
        | Request::Symlink { path, .. } => {
            return by_name(Call::Create(name(path)?));
        }
        Request::Remove { path, .. } => return by_name(Call::Remove(name(path)?)),
        Request::Rename { from, to, .. } => {
            return by_name(Call::Rename { from: name(from)?, to: name(to)? });
        }
        Request::Link { from: Target::Path(from), to } => {
            return by_name(Call::Link { file: Found::named(name(from)?).ok()?, to: name(to)? });
        }
        Request::Link { from, to } => {
            let found = find(from)?;
            let file = Found::at(path_of(&*found)).ok()?;
            return Some((Call::Link { file, to: name(to)? }, Some(found)));
        }
        Request::SetAttribute { target, .. } => (target.clone(), Edit::Attributes),
        Request::Open { target, flags, .. } if truncates(flags) => {
            (target.clone(), Edit::Resize(0))
        }
        Request::Alter { target, size, .. } => {
            (target.clone(), size.map_or(Edit::Attributes, Edit::Resize))
        }
        Request::Write { handle, place, bytes, .. } => {
            let length = bytes.len() as u64;
            let edit = match *place {
                Place::At(offset) | Place::Runs(offset, _) => Edit::Write { offset, length },
                Place::End => Edit::Append { length },
            };
            (Target::Open(*handle), edit)
        }
        &Request::Allocate { handle, offset, length, flags } => {
            (Target::Open(handle), Edit::of_fallocate(flags, offset, length))
        }
        // A new request that changes files must be added above.
        _ => return None,
    };
    let file = find(&target)?;
    Some((Call::Edit(Found::at(path_of(&*file)).ok()?, edit), Some(file)))
}
