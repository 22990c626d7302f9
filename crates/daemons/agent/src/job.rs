//! One job on this node: its processes, kept in step with the job's log.

mod copying;
mod fence;
mod launch;
mod leases;
mod mount;
mod moving;
mod open_files;
mod process;
mod rank;
mod recovery;
mod setting;
mod shutdown;
mod signals;
mod surroundings;
mod temporary;
mod terminal;
mod turns;
mod view;
mod watching;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_keeper::ToKeeper;
use causeway_membership::{Action, CopyId, Ending, Facts, Finding, ImageAction, Job, review};
use causeway_wire::JobId;
use tokio::sync::{Notify, OnceCell, watch};
use tokio_util::sync::CancellationToken;

pub use self::copying::ended;
use self::launch::TakenPids;
use self::leases::WatchlistVersion;
use self::mount::Mount;
use self::moving::Move;
use self::process::Process;
pub use self::process::recall_bookmarks;
pub use self::rank::keys;
use self::recovery::Recovery;
use self::setting::Setting;
use self::temporary::Temporary;
use self::terminal::Terminal;
pub use self::turns::SERVICE as TURN_SERVICE;
use crate::node::Node;
use crate::state::Kept;

/// How often to repeat what nothing confirms at once: a release, or a look at a silent console.
const REPEAT_DELAY: Duration = Duration::from_millis(100);

/// How long the console of a job that is over here may be silent before its output and writes are dropped.
const CONSOLE_SILENCE_MAX: Duration = Duration::from_secs(10);

/// It lasts for one of the job's timelines, so that nothing of an older one can be left in it.
pub struct LocalJob {
    pub node: Rc<Node>,
    pub id: JobId,
    /// The job's log. After a restart the processes are known before it is.
    pub replica: watch::Sender<Option<Arc<Job>>>,
    disowned: Cell<bool>,
    abandoned: Cell<bool>,
    pub processes: RefCell<BTreeMap<CopyId, Process>>,
    pub moving: RefCell<Option<Move>>,
    pub recovery: Recovery,
    pub mount: RefCell<Option<Mount>>,
    pub watchlist_version: WatchlistVersion,
    pub setting: OnceCell<Setting>,
    temporary: Temporary,
    pub terminal: RefCell<Option<Terminal>>,
    taken_pids: TakenPids,
    changed: Notify,
    unreviewed: Notify,
    over: CancellationToken,
}

impl LocalJob {
    pub fn new(node: Rc<Node>, id: JobId) -> Rc<Self> {
        let job = Rc::new(Self {
            node,
            id,
            replica: watch::Sender::default(),
            disowned: Cell::new(false),
            abandoned: Cell::new(false),
            processes: RefCell::default(),
            moving: RefCell::default(),
            recovery: Recovery::default(),
            mount: RefCell::default(),
            watchlist_version: WatchlistVersion::default(),
            setting: OnceCell::new(),
            temporary: Temporary::default(),
            terminal: RefCell::default(),
            taken_pids: TakenPids::default(),
            changed: Notify::new(),
            unreviewed: Notify::new(),
            over: CancellationToken::new(),
        });
        job.spawn(job.clone().follow());
        job.spawn(job.clone().follow_leases());
        job
    }

    /// Runs a task for as long as the job is on this node.
    pub fn spawn(&self, task: impl Future + 'static) {
        tokio::task::spawn_local(self.over.clone().run_until_cancelled_owned(task));
    }

    /// Asks for a review, because a fact has changed.
    pub fn touch(&self) {
        self.changed.notify_waiters();
        self.unreviewed.notify_one();
    }

    /// Waits until `look` finds something. It looks again at each [`Self::touch`].
    pub async fn until<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        loop {
            match look() {
                Some(found) => return found,
                None => self.changed.notified().await,
            }
        }
    }

    pub fn with_process<T>(
        &self,
        copy: CopyId,
        change: impl FnOnce(&mut Process) -> T,
    ) -> Option<T> {
        self.touch();
        self.processes.borrow_mut().get_mut(&copy).map(change)
    }

    /// Waits for a version of the job of which `holds` is true.
    pub async fn replica_when(&self, holds: impl Fn(&Job) -> bool) -> Arc<Job> {
        let mut replica = self.replica.subscribe();
        let found = replica.wait_for(|job| job.as_deref().is_some_and(&holds)).await;
        found.ok().and_then(|job| job.clone()).expect("the job holds the sender")
    }

    pub async fn replica(&self) -> Arc<Job> {
        self.replica_when(|_| true).await
    }

    async fn follow(self: Rc<Self>) {
        let mut repeat = false;
        while !self.disowned.get() {
            let replica = self.replica.borrow().clone();
            let recovered = self.processes.borrow().values().all(|process| !process.unknown);
            if let Some(job) = replica.filter(|_| recovered) {
                repeat = self.reconcile(&job);
                if job.is_doomed() && self.console_is_gone(&job) {
                    // A process that waits for a file cannot die until its mount does.
                    self.stop_mount();
                    self.processes
                        .borrow()
                        .values()
                        .for_each(|process| process.send(ToKeeper::Quit));
                }
                repeat |= job.is_doomed();
            }
            tokio::select! {
                () = self.unreviewed.notified() => {}
                () = tokio::time::sleep(REPEAT_DELAY), if repeat => {}
            }
            // A review can ask for the next one. The tasks that change its facts share this thread.
            tokio::task::yield_now().await;
        }
        // What a joiner printed before it failed may be the only clue to why.
        let last_words = || {
            let has_finished = self.processes.borrow().values().all(|process| process.finished);
            has_finished.then_some(())
        };
        while tokio::time::timeout(CONSOLE_SILENCE_MAX, self.until(last_words)).await.is_err()
            && !self.abandoned.get()
            && self.terminal.borrow().is_some()
            // An agent that came back to a job that had gone does not know its console.
            && self.replica.borrow().is_some()
            && !self.is_console_silent()
        {}
        self.processes
            .take()
            .iter()
            .for_each(|(&copy, process)| self.dismiss_keeper(copy, process));
        self.terminal.take();
        self.remove_view();
        self.forget_leases();
        self.discard_temporary_journal();
        self.touch();
        self.over.cancel();
    }

    /// Ends all that the job has here, because the node is no longer one of its hosts.
    pub fn disown(&self) {
        self.disowned.set(true);
        self.moving.take();
        self.processes.borrow_mut().values_mut().for_each(Process::kill);
        self.stop_mount();
        self.node.switch.close(self.id);
        self.touch();
    }

    /// As [`Self::disown`], for a timeline that was rolled back. Its ranks will print their output again.
    /// What they say as they die, with their files gone, is not heard.
    pub fn abandon(&self) {
        self.abandoned.set(true);
        self.disown();
        self.processes.borrow().values().for_each(|process| process.send(ToKeeper::Quit));
    }

    pub fn is_disowned(&self) -> bool {
        self.disowned.get()
    }

    fn console_is_gone(&self, job: &Job) -> bool {
        self.is_console_silent() || job.ending() == Some(Ending::ConsoleLost)
    }

    fn is_console_silent(&self) -> bool {
        let terminal = self.terminal.borrow();
        terminal.as_ref().is_some_and(|terminal| terminal.silence() > CONSOLE_SILENCE_MAX)
    }

    /// Whether a finished job loses nothing with this node, once its ranks have exited with 0.
    fn is_dispensable(&self, job: &Job) -> bool {
        let is_in_doubt = |process: &Process| process.shutdown.may_be_cut_short(job);
        !self.processes.borrow().values().any(is_in_doubt) && !self.leaves_temporary_files()
    }

    /// Former neighbours of this node's ranks may yet read those.
    fn leaves_temporary_files(&self) -> bool {
        let journal = |setting| self.temporary_journal(setting, &Default::default());
        self.setting.get().is_some_and(|setting| journal(setting).has_files())
    }

    /// Does what the log asks for and reports. Says whether to come back even if nothing changes.
    fn reconcile(self: &Rc<Self>, job: &Arc<Job>) -> bool {
        self.node.switch.route(job);
        self.doubt_files();
        let mut processes = self.processes.borrow_mut();
        for (copy, process) in
            processes.extract_if(.., |_, process| process.forgotten && process.finished)
        {
            self.dismiss_keeper(copy, &process);
        }
        for (copy, process) in processes.iter().filter(|(_, process)| process.lingers()) {
            process.hurry_commands(job, copy.member, self.node.follower.has_drained_itself());
        }
        let holds = processes.values_mut().map(|process| process.holds_failure(job));
        let mut repeat = holds.filter(|&holds| holds).count() > 0;
        let known = processes.iter().filter(|(_, process)| !process.forgotten);
        let known: Vec<_> = known.map(|(&copy, process)| process.facts(copy)).collect();
        let unwritten = processes.values().any(Process::lingers);
        // A drain hurries their commands, and need not change the job.
        repeat |= unwritten;
        drop(processes);

        let moving =
            self.moving.borrow().as_ref().map(|moving| (moving.attempt, moving.step.clone()));
        let facts = Facts {
            node: self.node.follower.node(),
            incarnation: self.node.follower.incarnation(),
            inherits_founders: (job.founding_agent(self.node.follower.node()))
                .is_some_and(|life| self.node.starts.is_unstarted(self.id, life)),
            processes: &known,
            moving: moving.as_ref().map(|(attempt, step)| (*attempt, step)),
            unwritten,
            images: &self.image_facts(),
        };
        let mut review = review(job, facts);
        let is_unread =
            job.attempt().is_some() && self.processes.borrow().values().any(Process::is_flushing);
        review.report.findings.extend(is_unread.then_some(Finding::Unread));
        let finished = Finding::Finished(job.epoch());
        review.report.findings.retain(|it| *it != finished || self.is_dispensable(job));
        self.node.follower.report(self.id, review.report);
        for action in review.image_actions {
            match action {
                ImageAction::Stage(snapshot, copies) => self.capture(snapshot, copies),
                ImageAction::Freeze => self.freeze_staged(),
                ImageAction::Fetch(image) => self.node.fetch_image(self.id, image),
                ImageAction::Discard(image) => self.node.discard_image(self.id, image),
                ImageAction::Restore(copy, image) => self.restore(copy, image),
            }
        }
        for action in review.actions {
            repeat |= self.act(job, action);
        }
        repeat |= self.pass_signals(job);
        self.inform_ranks(job);
        repeat
    }

    /// Says whether the action may need repeating.
    fn act(self: &Rc<Self>, job: &Arc<Job>, action: Action) -> bool {
        match action {
            Action::Start(copy, seat) => self.start(job, copy, seat),
            Action::StageMove(transfer) => self.stage_move(transfer),
            Action::PrepareMove(transfer) => self.prepare_move(transfer),
            Action::EndMove(_) => drop(self.moving.take()),
            Action::Forget(copy) => {
                self.with_process(copy, |process| process.forgotten = true);
            }
            Action::Release(copy) => return self.release(copy),
            Action::Kill(copy) => {
                let mut processes = self.processes.borrow_mut();
                let process =
                    processes.get_mut(&copy).expect("the review names only listed processes");
                let had_ended = process.has_ended();
                process.kill();
                // Only news may ask for a review, or reviews would never end.
                if process.has_ended() == had_ended {
                    return false;
                }
            }
        }
        self.touch();
        false
    }

    fn dismiss_keeper(&self, copy: CopyId, process: &Process) {
        process.send(ToKeeper::Quit);
        let _ = std::fs::remove_file(self.node.state.keeper_socket(self.id, Kept::Rank(copy)));
    }
}
