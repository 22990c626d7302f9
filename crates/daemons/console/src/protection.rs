//! The console's part in snapshots and rollbacks: the job's files and standard streams.

mod effects;
mod replay;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use causeway_files::Server;
use causeway_membership::messages::{ConsoleRequest, ProtectionRequest};
use causeway_membership::{Job, Origin, Outcome, RollbackStep, Snapshot, SnapshotStep};
use causeway_membership_driver::Client;
use causeway_mesh::Listener;
use causeway_resize::OBSTACLE_SERVICE;
use causeway_undo::{Bridge, Journal, Obstacle, Places};
use causeway_wire::{Change, Role, SnapshotId, Timeline};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::book::Book;
use super::input::Feeder;
use super::kept::Custodian;
use super::output::delays;
use super::tenure::Tenure;
use super::transcript::{Entry, Transcript};

const UNRECORDED: &str = "cannot write the console's record in the job's undo journal";

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// NFS 4 frees a dead client's locks within two minutes. NFS 3 keeps them until it has booted again.
const NFS_LOCK_WAIT_MAX: Duration = Duration::from_secs(135);

/// If the job has an older snapshot, and has not moved since, this many may fail in a row without a warning.
const FAILURES_UNTOLD_MAX: u32 = 3;

/// Snapshots that follow what cannot be undone take at most one part in this many of the job's time.
const PERIOD_PER_EXTRA_SNAPSHOT: u32 = 20;
const EXTRA_SNAPSHOT_DELAY_MAX: Duration = Duration::from_secs(300);

/// The journal is looked over at most this often, and for at most one part in so many of the time.
const AUDIT_PERIOD_MIN: Duration = Duration::from_secs(3);
const PERIOD_PER_AUDIT: u32 = 50;

pub struct Protector {
    book: Arc<Book>,
    feeder: Arc<Feeder>,
    files: Server,
    places: Places,
    /// The timeline on which this console began.
    first_timeline: Timeline,
    journal: Journal,
    /// Held while old records are merged or applied. It says whether the job has ended.
    is_closed: Mutex<bool>,
    /// The last snapshot that an effect of the job, or a change by another process, has made unfit for a rollback.
    obstructed: Mutex<Option<SnapshotId>>,
}

/// What has been done and said for the job as it was last seen.
#[derive(Default)]
struct Progress {
    marked: Option<SnapshotId>,
    covered: Option<SnapshotId>,
    undone: Timeline,
    kept: Vec<SnapshotId>,
    /// The ranks still record their changes, though no snapshot needs that.
    may_rest: bool,
    announced: Timeline,
    rolling_back_since: Option<Instant>,
    last_safe: Option<SnapshotId>,
    has_told_trouble: bool,
    is_stranded: bool,
    /// The last snapshot that was begun, and how many have been since one was safe.
    last_begun: Option<SnapshotId>,
    tries: u32,
    /// The safe snapshot that the user knows to have no successor.
    told_of: Option<SnapshotId>,
    /// It lasts as long as a rollback.
    bridge: Option<Bridge>,
}

impl Protector {
    pub fn new(tenure: &Tenure, files: Server, places: Places) -> Arc<Self> {
        let (book, feeder, journal) =
            (tenure.book.clone(), tenure.feeder.clone(), Journal::new(&places));
        let timeline = book.open().timeline;
        match tenure.inherited.as_ref().is_some_and(|job| has_lost_files(&book, job)) {
            true => files.fence(),
            false => files.open_timeline(timeline, &places),
        }
        if tenure
            .inherited
            .as_ref()
            .is_some_and(|job| !job.snapshots().iter().all(Snapshot::is_frozen))
        {
            // It is tried again, and no mark succeeds without it.
            let _ = journal.directories().next().map(|store| book.record_in(store));
        }
        Arc::new(Self {
            book,
            feeder,
            files,
            places,
            first_timeline: timeline,
            journal,
            is_closed: Mutex::new(false),
            obstructed: Mutex::default(),
        })
    }

    /// For a console that has taken another's place. The ranks' open files, locks and unanswered calls
    /// went with that one, and only a rollback is sure to mend all of those.
    pub async fn inherit(&self, client: &Client, job: &Job) {
        let request = ConsoleRequest::LeaveTimeline(
            self.first_timeline,
            "the console that served its files stopped answering".into(),
        );
        while has_lost_files(&self.book, job)
            && client.console(job.id(), request.clone()).await.is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Does what each version of the job asks of the console.
    pub async fn follow(
        self: Arc<Self>,
        client: Client,
        custodian: Arc<Custodian>,
        mut versions: watch::Receiver<Arc<Job>>,
    ) {
        tokio::spawn(self.clone().tidy(versions.clone()));
        tokio::spawn(
            self.clone().answer_inquiries(client.mesh().listen(OBSTACLE_SERVICE), versions.clone()),
        );
        tokio::spawn(self.clone().audit_safe_snapshot(versions.clone()));
        tokio::spawn(self.clone().watch_replays(client.clone(), versions.clone()));
        tokio::spawn(self.clone().audit_effects(versions.clone()));
        tokio::spawn(self.clone().audit_home_copy(client.clone(), versions.clone()));
        tokio::spawn(self.clone().renew_snapshot(client.clone(), versions.clone()));
        let (book, feeder) = (self.book.clone(), self.feeder.clone());
        tokio::spawn(delays::explain(book.clone(), versions.clone()));
        tokio::spawn(delays::answer_waiting_rank(book, feeder, client.clone(), versions.clone()));
        let mut progress = Progress { announced: self.first_timeline, ..Progress::default() };
        loop {
            let (this, job) = (self.clone(), versions.borrow_and_update().clone());
            let (id, custodian) = (job.id(), custodian.clone());
            let step = move || (this.step(&job, &custodian, &mut progress), progress);
            let Ok((mut report, after)) = spawn_blocking(step).await else { return };
            progress = after;
            if let Some(ProtectionRequest::Undone(timeline, outcome @ Ok(()))) = &mut report {
                *outcome = self.outwait_locks(*timeline, &versions).await;
            }
            while let Some(report) = &report
                && client.protect(id, report.clone()).await.is_err()
            {
                sleep(RETRY_DELAY).await;
            }
            if versions.changed().await.is_err() {
                return;
            }
        }
    }

    fn step(
        &self,
        job: &Arc<Job>,
        custodian: &Custodian,
        progress: &mut Progress,
    ) -> Option<ProtectionRequest> {
        let is_closed = || *self.is_closed.lock().unwrap();
        if job.is_doomed() {
            self.files.fail_other_timelines();
        }
        progress.bridge.take_if(|_| job.rollback().is_none());
        self.announce(job, progress);
        if let Some(safe) = job.safe_snapshot().map(|snapshot| snapshot.id)
            && progress.covered.replace(safe) != Some(safe)
        {
            self.book.enter(Entry::Safe(safe));
        }
        let needed = job.snapshots().iter().chain(job.shelved()).map(|snapshot| snapshot.id);
        let needed = Vec::from_iter(needed.chain(job.kept().map(|kept| kept.snapshot)));
        if progress.kept != needed {
            self.feeder.retain_marks(&needed);
            let for_resume = needed.iter().copied().chain(custodian.unused_origin(job));
            self.book.enter(Entry::Keep(for_resume.collect()));
            if needed.is_empty() && !is_closed() {
                self.check_replay(job);
            }
            progress.may_rest = needed.is_empty();
            progress.kept = needed;
        }
        if progress.may_rest && !is_closed() && !self.journal.is_replaying() {
            // If this fails, ranks only go on saving what nobody needs.
            progress.may_rest = self.journal.rest(job.timeline()).is_err();
        }
        if let Some(rollback) =
            job.rollback().filter(|rollback| rollback.step == RollbackStep::Undoing)
        {
            let is_new = std::mem::replace(&mut progress.undone, job.timeline()) < job.timeline();
            let open = |()| self.files.open_timeline(job.timeline(), &self.places);
            return is_new.then(|| {
                ProtectionRequest::Undone(
                    job.timeline(),
                    self.undo(job, rollback.snapshot, &mut progress.bridge).map(open),
                )
            });
        }
        let id =
            job.unsafe_snapshot().filter(|snapshot| snapshot.step == SnapshotStep::Marking)?.id;
        let is_new = progress.marked.replace(id) != Some(id);
        is_new.then(|| {
            // The log may not have heard of the failure yet, and `resume` must never start from after it.
            let has_failed = self.book.open().have_files_failed;
            let failure = has_failed.then(|| "a rank's use of a file has failed".into());
            ProtectionRequest::Marked(
                id,
                failure.map_or_else(|| self.mark(job, id, custodian), Err),
            )
        })
    }

    fn announce(&self, job: &Job, progress: &mut Progress) {
        let was_stranded =
            std::mem::replace(&mut progress.is_stranded, job.stranded_by().is_some());
        match job.stranded_by() {
            Some(cause) if !was_stranded => {
                self.book.say(format!("{cause}, so the job waits for them"))
            }
            None if was_stranded && !job.is_doomed() => {
                self.book.say("enough of its nodes are back".into())
            }
            _ => {}
        }
        for recovery in
            job.recoveries().iter().filter(|recovery| recovery.timeline > progress.announced)
        {
            let (cause, snapshot) = (&recovery.cause, recovery.snapshot.0);
            self.book.say(format!("{cause}, so the job rolls back to snapshot {snapshot}"));
            progress.rolling_back_since.get_or_insert_with(Instant::now);
        }
        progress.announced = job.timeline();
        let ended = progress.rolling_back_since.take_if(|_| job.rollback().is_none());
        if let Some(since) = ended.filter(|_| !job.is_doomed()) {
            let seconds = since.elapsed().as_secs_f64();
            self.book.say(format!("the job runs again, after a rollback of {seconds:.1} s"));
        }
        let is_exposed = job.safe_snapshot().is_none() && job.takes_snapshots();
        if let Some(trouble) =
            job.snapshot_trouble().filter(|_| is_exposed && !progress.has_told_trouble)
        {
            progress.has_told_trouble = true;
            self.book.say(format!("warning: the job would not survive the loss of a node, since it has no snapshot: {trouble}"));
        }
        self.announce_failures(job, progress);
        // Holders that are lost later are made up for by the next snapshot.
        let is_new =
            |snapshot: &&Snapshot| progress.last_safe.replace(snapshot.id) < Some(snapshot.id);
        let holders = BTreeSet::from_iter(
            job.safe_snapshot().filter(is_new).into_iter().flat_map(Snapshot::holders),
        );
        if let (Some(&node), 1, false) = (holders.first(), holders.len(), progress.has_told_trouble)
        {
            progress.has_told_trouble = true;
            let name = job.node_name(node);
            self.book.say(format!("warning: the job would not survive the loss of {name}, since it may use no other node for a copy of its snapshot"));
        }
    }

    fn announce_failures(&self, job: &Job, progress: &mut Progress) {
        let (Some(trouble), Some(safe)) = (job.snapshot_trouble(), job.safe_snapshot()) else {
            return progress.tries = 0;
        };
        let begun = job.unsafe_snapshot().map(|snapshot| snapshot.id);
        progress.tries += u32::from(begun > progress.last_begun);
        progress.last_begun = progress.last_begun.max(begun);
        let has_moved = || job.changes_since(safe.epoch).any(|it| matches!(it, Change::Move(_)));
        if begun.is_none()
            && (progress.tries >= FAILURES_UNTOLD_MAX || has_moved())
            && progress.told_of.replace(safe.id) != Some(safe.id)
        {
            self.book.say(format!(
                "warning: the job gets no new snapshot, so a rollback would go back to snapshot {}: {trouble}",
                safe.id.0
            ));
        }
    }

    /// No rollback may pass over what cannot be undone, so a snapshot follows that. It fails for as long
    /// as a command runs, and a program that does such things all the time is tried ever less often.
    async fn renew_snapshot(self: Arc<Self>, client: Client, versions: watch::Receiver<Arc<Job>>) {
        let mut delay = RETRY_DELAY;
        loop {
            sleep(delay).await;
            let job = versions.borrow().clone();
            let may_begin = job.takes_snapshots() && job.unsafe_snapshot().is_none();
            let Some(safe) = job.safe_snapshot().filter(|_| may_begin).map(|it| it.id) else {
                continue;
            };
            let is_obstructed = *self.obstructed.lock().unwrap() == Some(safe);
            if job.rollback().is_some() || !is_obstructed {
                delay = RETRY_DELAY;
                continue;
            }
            let began = Instant::now();
            let is_taken = matches!(client.snapshot(job.id()).await, Outcome::Done { .. });
            let cost = began.elapsed() * if is_taken { PERIOD_PER_EXTRA_SNAPSHOT } else { 1 };
            delay = (delay * 3 / 2).min(EXTRA_SNAPSHOT_DELAY_MAX).max(cost);
        }
    }

    /// Finds out before a node is lost that a user has, say, compressed a file that a rollback would need.
    async fn audit_safe_snapshot(self: Arc<Self>, versions: watch::Receiver<Arc<Job>>) {
        let obstructed = || *self.obstructed.lock().unwrap();
        let safe = |job: &Job| Some(job.safe_snapshot()?.id).filter(|&id| obstructed() != Some(id));
        loop {
            let (id, cause) = self.audit(&versions, safe).await;
            self.note_obstructed(id);
            self.warn(format!(
                "the job needs a newer snapshot than {} to roll back, since {cause}",
                id.0
            ))
            .await;
        }
    }

    /// Home's copy is older, and so needs more files as they were. The leader refreshes it when it is told.
    async fn audit_home_copy(self: Arc<Self>, client: Client, versions: watch::Receiver<Arc<Job>>) {
        let at_home = |job: &Job| Some(job.home_copy()?.id);
        let older =
            |job: &Job| at_home(job).filter(|&id| job.safe_snapshot().is_some_and(|it| it.id > id));
        let latest = || versions.borrow().clone();
        let obstructed = || *self.obstructed.lock().unwrap();
        loop {
            let with_safe_snapshot = async {
                loop {
                    match at_home(&latest()).filter(|&id| Some(id) <= obstructed()) {
                        Some(id) => return id,
                        None => sleep(RETRY_DELAY).await,
                    }
                }
            };
            let by_itself = async {
                let (id, cause) = self.audit(&versions, older).await;
                let copy = format!("a newer copy at home than snapshot {}", id.0);
                self.warn(format!("the job needs {copy} to outlive a cloud, since {cause}")).await;
                // By then it is known whether the safe snapshot would be a better copy.
                sleep(AUDIT_PERIOD_MIN).await;
                id
            };
            let id = tokio::select! { id = with_safe_snapshot => id, id = by_itself => id };
            // A new leader does not know what the last was told.
            while let job = latest()
                && at_home(&job) == Some(id)
            {
                let has_successor = job.safe_snapshot().map(|it| it.id) > obstructed();
                if has_successor {
                    let _ = client.protect(job.id(), ProtectionRequest::Obstructed(id)).await;
                }
                sleep(if has_successor { AUDIT_PERIOD_MIN } else { RETRY_DELAY }).await;
            }
        }
    }

    /// Waits until the same thing has twice stood in the way of a rollback to the chosen snapshot.
    async fn audit(
        &self,
        versions: &watch::Receiver<Arc<Job>>,
        choose: impl Fn(&Job) -> Option<SnapshotId>,
    ) -> (SnapshotId, String) {
        let is_steady = |job: &Arc<Job>| job.rollback().is_none() && !job.is_doomed();
        let chosen = || choose(&*Some(versions.borrow().clone()).filter(is_steady)?);
        let (mut delay, mut suspects) = (AUDIT_PERIOD_MIN, (None, BTreeSet::new()));
        loop {
            sleep(delay).await;
            let Some(id) = chosen() else { continue };
            let (journal, began) = (self.journal_of(&versions.borrow()), Instant::now());
            let found = spawn_blocking(move || journal.obstacles(id)).await.unwrap_or_default();
            delay = AUDIT_PERIOD_MIN.max(began.elapsed() * PERIOD_PER_AUDIT);
            let has_input = |all: &BTreeSet<Obstacle>| all.iter().any(|it| it.is_input);
            if has_input(&found) && !(suspects.0 == Some(id) && has_input(&suspects.1)) {
                delay = Duration::ZERO;
            }
            let (since, earlier) = std::mem::replace(&mut suspects, (Some(id), found));
            let lasting = earlier.into_iter().find(|it| suspects.1.contains(it)).map(|it| it.cause);
            if let Some(cause) = lasting.filter(|_| since == Some(id) && chosen() == since) {
                return (id, cause);
            }
        }
    }

    fn note_obstructed(&self, snapshot: SnapshotId) {
        let mut last = self.obstructed.lock().unwrap();
        *last = (*last).max(Some(snapshot));
    }

    async fn warn(&self, text: String) {
        let book = self.book.clone();
        let _ = spawn_blocking(move || book.say(format!("warning: {text}"))).await;
    }

    /// Tells an operator who is about to abandon a domain whether that would end the job.
    async fn answer_inquiries(
        self: Arc<Self>,
        mut listener: Listener,
        versions: watch::Receiver<Arc<Job>>,
    ) {
        loop {
            let (this, versions, stream) =
                (self.clone(), versions.clone(), listener.accept().await);
            if stream.peer().role() != Role::Operator {
                stream.abort();
                continue;
            }
            tokio::spawn(async move {
                let (mut reader, mut writer) = stream.messages();
                let (snapshot, job) = (reader.expect().await?, versions.borrow().clone());
                let timeline = job.timeline();
                let cause = spawn_blocking(move || this.certain_obstacle(&job, snapshot)).await?;
                // What was seen during a rollback, or as a snapshot was dropped, proves nothing.
                let job = versions.borrow().clone();
                let is_steady = job.rollback().is_none()
                    && job.timeline() == timeline
                    && job.snapshot(snapshot).is_some();
                writer.send(&cause.filter(|_| is_steady)).await?;
                reader.receive().await.map(drop)
            });
        }
    }

    fn certain_obstacle(&self, job: &Job, snapshot: SnapshotId) -> Option<String> {
        if let Some(cause) =
            self.book.open().effects.obstacles(snapshot, &job.spec().allowances).next()
        {
            return Some(cause);
        }
        let journal = self.journal_of(job);
        let mut suspects = journal.obstacles(snapshot);
        suspects.retain(|it| it.is_certain);
        suspects.first()?;
        std::thread::sleep(AUDIT_PERIOD_MIN);
        journal.obstacles(snapshot).intersection(&suspects).next().map(|it| it.cause.clone())
    }

    fn journal_of(&self, job: &Job) -> Journal {
        self.journal.with_feeds(&job.spec().allowances.feeds)
    }

    fn mark(
        &self,
        job: &Arc<Job>,
        snapshot: SnapshotId,
        custodian: &Custodian,
    ) -> Result<(), String> {
        self.book.confirm_tenure();
        self.journal.mark(job.timeline(), snapshot).map_err(|error| error.to_string())?;
        self.files.pause_recording();
        let stored = self.mark_streams(snapshot).and_then(|()| custodian.hand_over(job));
        stored.map_err(|error| format!("{UNRECORDED}: {error}"))
    }

    /// The streams of a resumed job go on from the kept job's, at its snapshot.
    pub fn resume_streams(&self, origin: &Origin, earlier: Transcript) -> anyhow::Result<()> {
        let set_aside =
            |file: &std::fs::File, bytes| self.journal.set_aside(origin.timeline, file, bytes);
        self.book.follow(earlier, origin.snapshot, set_aside);
        self.mark_streams(origin.snapshot).context(UNRECORDED)
    }

    fn mark_streams(&self, snapshot: SnapshotId) -> std::io::Result<()> {
        let store = self.journal.directories().next();
        let spare = store.map_or_else(std::env::temp_dir, Into::into);
        self.book.open().printer.spill_to(&spare);
        self.feeder.mark(snapshot, spare);
        self.book.enter(Entry::Mark(snapshot));
        store.map_or(Ok(()), |store| self.book.record_in(store))
    }

    fn undo(
        &self,
        job: &Arc<Job>,
        snapshot: SnapshotId,
        bridge: &mut Option<Bridge>,
    ) -> Result<(), String> {
        let (timeline, journal) = (job.timeline(), self.journal_of(job));
        // The remote ranks' locks go with the fence. If an exclusive one is in the way, there is a second try.
        let locks = journal.bridge_locks(snapshot);
        self.files.fence();
        self.book.fence(job);
        let transcript = self.book.open();
        if transcript.timeline == timeline {
            return Ok(());
        }
        if !transcript.printer.has_mark(snapshot) {
            return Err("the console has no record of its output at that snapshot".into());
        }
        if let Some(cause) = transcript.effects.obstacles(snapshot, &job.spec().allowances).next() {
            return Err(cause);
        }
        let commands = transcript.effects.commands.since(snapshot).collect::<Vec<_>>().join(", ");
        drop(transcript);
        self.book.confirm_tenure();

        let is_closed = self.is_closed.lock().unwrap();
        let roll_back = || {
            *bridge = Some(locks.or_else(|_| journal.bridge_locks(snapshot))?);
            journal.roll_back(timeline, snapshot)
        };
        let undone = (!*is_closed).then(roll_back).ok_or("it has ended")?;
        drop(is_closed);
        let undone = undone.map_err(|error| format!("its files cannot be taken back: {error}"))?;
        undone.warnings.iter().for_each(|text| self.book.say(format!("warning: {text}")));
        for doubt in undone.doubts {
            let name = doubt.display();
            self.book.say(format!("warning: another process may have written to {name} too; what was undone there is kept"));
        }
        if !commands.is_empty() {
            self.book.say(format!(
                "warning: since the snapshot {commands}. What commands did to the job's files is undone. \
                 Anything else that they did stands, and they will run again"
            ));
        }
        self.take_streams_back(timeline, snapshot)?;
        self.book.enter(Entry::RollBack(timeline, snapshot));
        // If the lost course has left no trace, the watch ends before any rank runs.
        self.follow_replay(job, replay::newest_member(job));
        Ok(())
    }

    /// For a job that is kept. `resume` prints what followed the snapshot again.
    pub fn leave_streams_at(&self, timeline: Timeline, snapshot: SnapshotId) {
        if let Err(cause) = self.take_streams_back(timeline, snapshot) {
            self.book.say(format!("warning: {cause}"));
        }
        self.book.enter(Entry::Kept(snapshot));
    }

    fn take_streams_back(&self, timeline: Timeline, snapshot: SnapshotId) -> Result<(), String> {
        self.feeder.roll_back(snapshot);
        let set_aside = |file: &std::fs::File, bytes| self.journal.set_aside(timeline, file, bytes);
        let cut = self.book.cut_back(snapshot, set_aside);
        cut.map_err(|error| format!("its output cannot be taken back: {error}"))
    }

    /// Waits until the replay can have the locks that lost nodes had, or this rollback is over.
    async fn outwait_locks(
        &self,
        timeline: Timeline,
        versions: &watch::Receiver<Arc<Job>>,
    ) -> Result<(), String> {
        let is_due = |job: Arc<Job>| job.timeline() == timeline && !job.is_doomed();
        let (mut told, began) = (BTreeSet::new(), Instant::now());
        loop {
            let journal = self.journal.clone();
            let look = async { spawn_blocking(move || journal.locks_in_the_way(timeline)).await? };
            let locks = look.await.map_err(|error| format!("its locks cannot be read: {error}"))?;
            if locks.is_empty() || !is_due(versions.borrow().clone()) {
                return Ok(());
            }
            if began.elapsed() > NFS_LOCK_WAIT_MAX && self.files.is_on_nfs() {
                return Err(format!(
                    "the file server does not free {}. NFS 3 keeps a dead node's locks until it has booted again",
                    locks[0]
                ));
            }
            for lock in locks.into_iter().filter(|lock| told.insert(lock.clone())) {
                self.warn(format!("the rollback waits for {lock}")).await;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Frees old records. That can take seconds, for which a mark must not wait.
    async fn tidy(self: Arc<Self>, mut versions: watch::Receiver<Arc<Job>>) {
        let safe = |job: &Job| -> BTreeSet<_> {
            job.snapshots()
                .iter()
                .filter(|snapshot| snapshot.is_safe())
                .map(|snapshot| snapshot.id)
                .collect()
        };
        let mut kept = BTreeSet::new();
        loop {
            let is_due = |job: &Arc<Job>| job.rollback().is_none() && safe(job) != kept;
            let Ok(needed) = versions.wait_for(is_due).await.map(|job| safe(&job)) else { return };
            kept.clone_from(&needed);
            let this = self.clone();
            // What a failure leaves is still right, and the next snapshot brings another try.
            let _ = spawn_blocking(move || {
                let is_closed = this.is_closed.lock().unwrap();
                (!*is_closed)
                    .then(|| this.journal.keep_only(&needed).and(this.journal.drop_replayed()))
            })
            .await;
        }
    }

    /// Removes the journal of a job that has ended, unless it `is_needed`.
    pub fn close(&self, is_needed: impl FnOnce() -> bool) {
        *self.is_closed.lock().unwrap() = true;
        // The file server's own records hold files of the store open.
        self.files.fence();
        self.feeder.close();
        if is_needed() {
            return;
        }
        match self.journal.close() {
            Ok(staying) => staying.iter().for_each(|aside| {
                self.book.say(format!(
                    "what a rollback took out of the job's files is in {}",
                    aside.display()
                ))
            }),
            Err(error) => {
                self.book.say(format!("warning: cannot remove the job's undo journal: {error}"))
            }
        }
    }
}

pub fn has_lost_files(book: &Book, job: &Job) -> bool {
    !book.open().served.is_disjoint(job.hosts())
}
