//! One copy of a rank on this node, and what its keeper says about it.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use causeway_keeper::{Ending, FromKeeper, Haste, Keeper, Launch, Report, ToKeeper};
use causeway_membership::{Bookmark, CopyId, Exit, Job};
use causeway_wire::local::{Question, RankState, SpawnRequest, Stage};
use causeway_wire::{AttemptId, Change, MemberId, WorldId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::console::ToConsole;
use crate::job::LocalJob;
use crate::job::rank::Link;
use crate::job::shutdown::Shutdown;
use crate::state::{Kept, State};

/// How long a starting agent waits for its keepers' tags. They renew lost sockets in a tenth of it.
const RECALL_TIME_MAX: Duration = Duration::from_millis(2500);

/// What the agent's next life must know. The keeper holds a copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tag {
    /// The number in the copy's ticket.
    pub secret: u64,
    /// The process that first said hello with it. Its children may inherit the ticket, and are not the rank.
    pub holder: Option<i32>,
    /// The pid that the rank was born with, and keeps when it moves.
    pub own_pid: Option<u32>,
    pub state: Option<RankState>,
    pub stopped_for: Option<AttemptId>,
    /// Whether it arrived by a move, so that its keeper's child is the restorer.
    pub restored: bool,
    /// If it arrived, the `--library` of its first node.
    pub library: Option<OsString>,
    pub instances: causeway_temporary::Instances,
    /// How many of the job's signals are behind it.
    pub signals: usize,
    /// How much of the log the agent had seen when it started the process.
    pub bookmark: Bookmark,
}

/// What running ranks' keepers know of the log. With an empty or old disk, an agent would otherwise
/// believe a relay that has not heard of those ranks, and kill them.
pub async fn recall_bookmarks(state: &State) -> std::io::Result<Vec<Bookmark>> {
    let recall = async |socket: &std::path::PathBuf| {
        let tag = tokio::time::timeout(RECALL_TIME_MAX, causeway_keeper::living_tag(socket)).await;
        Some(codec::decode::<Tag>(&tag.ok()??).ok()?.bookmark)
    };
    let found = futures::future::join_all(state.running_keepers()?.iter().map(recall)).await;
    Ok(found.into_iter().flatten().collect())
}

#[derive(Default)]
pub struct Process {
    tag: Tag,
    /// Absent until it is launched.
    keeper: Option<Keeper>,
    pub pid: Option<u32>,
    ending: Option<Exit>,
    killed: bool,
    pub shutdown: Shutdown,
    has_input: bool,
    /// The rank has ended inside a wrapper that runs on.
    pub is_outlived: bool,
    /// Nothing of it runs, and the console has its output.
    pub finished: bool,
    /// The job no longer cares for it. It stays only until it has finished.
    pub forgotten: bool,
    /// Its keeper was found after a restart, and has not answered yet.
    pub unknown: bool,
    pub link: Option<Link>,
    pub demand: Option<causeway_wire::cores::Demand>,
    /// Its keeper is known to see all of its file calls.
    pub is_watched: bool,
    /// Absent unless it has moved here since this agent started.
    pub baggage: Option<causeway_mover::Baggage>,
    pub spawns: Vec<SpawnRequest>,
    pub questions: Vec<(Question, oneshot::Sender<Vec<u8>>)>,
    pub unasked: Vec<Question>,
    /// The last signal that it was sent and when, if more were due then.
    pub last_of_backlog: Option<(i32, Instant)>,
    flushes: VecDeque<oneshot::Sender<u64>>,
}

impl Process {
    pub fn new(tag: Tag) -> Self {
        Self { tag, ..Self::default() }
    }

    pub fn tag(&self) -> &Tag {
        &self.tag
    }

    pub fn retag(&mut self, change: impl FnOnce(&mut Tag)) {
        change(&mut self.tag);
        self.send(ToKeeper::Tag(codec::encode(&self.tag)));
    }

    pub fn send(&self, message: ToKeeper) {
        if let Some(keeper) = &self.keeper {
            keeper.send(message);
        }
    }

    /// Its exit, once nothing that it said can be unread. A clean one also waits for its output,
    /// but survivors must hear of a crash even while the console is not reading.
    fn exit(&self) -> Option<Exit> {
        self.ending
            .clone()
            .filter(|exit| self.link.is_none() && (self.finished || *exit != Exit::Code(0)))
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    /// Decides whether its next [`Self::facts`] leave a failure out.
    pub fn holds_failure(&mut self, job: &Job) -> bool {
        let exit = self.is_outlived.then_some(&Exit::Code(0)).or(self.ending.as_ref());
        self.shutdown.review(job, self.tag.state.map(|state| state.stage), exit, self.finished);
        self.shutdown.holds_failure &= !self.killed;
        self.shutdown.holds_failure
    }

    /// Whether it has failed after a `SIGTERM`, and the job waits to see its node follow.
    pub fn awaits_shutdown(&self, job: &Job) -> bool {
        let is_terminated = self.ending == Some(Exit::Signal(libc::SIGTERM));
        (self.shutdown.signalled_at.is_some() && self.shutdown.holds_failure)
            || (is_terminated && job.safe_snapshot().is_some())
    }

    pub fn facts(&self, copy: CopyId) -> causeway_membership::Process {
        let Tag { mut state, stopped_for, .. } = self.tag;
        let is_held = self.shutdown.holds_failure;
        state.iter_mut().filter(|_| is_held).for_each(|state| state.stage = Stage::Running);
        causeway_membership::Process {
            copy,
            state,
            stopped_for,
            // Only the wrapper knows the status.
            exit: self.is_outlived.then_some(Exit::Code(0)).or(self.exit()).filter(|_| !is_held),
            has_input: self.has_input,
            spawns: self.spawns.clone(),
        }
    }

    /// Ends a process that has no keeper, or no longer one.
    pub fn end(&mut self, exit: Exit) {
        self.ending.get_or_insert(exit);
        (self.finished, self.unknown, self.pid) = (true, false, None);
        // The connection may be held by a process that has outlived its keeper.
        self.link.iter().for_each(Link::hang_up);
        self.flushes.clear();
        self.questions.clear();
    }

    /// Every review asks again until it has an exit, and only the first time counts.
    pub fn kill(&mut self) {
        if std::mem::replace(&mut self.killed, true) {
            return;
        }
        match &self.keeper {
            Some(keeper) => keeper.send(ToKeeper::Kill),
            None => self.end(Exit::Signal(libc::SIGKILL)),
        }
    }

    /// Whether it has ended, and its commands or its writes have not.
    pub fn lingers(&self) -> bool {
        self.has_ended() && !self.finished
    }

    /// Shortens the wait for the commands that it has left, if anything but the job's end waits too.
    pub fn hurry_commands(&self, job: &Job, member: MemberId, is_node_going: bool) {
        let stage = self.tag.state.map(|state| state.stage);
        let has_failed = !matches!(stage, None | Some(Stage::Finalizing | Stage::Drained));
        let change = job.attempt().map(|attempt| &attempt.resize.change);
        let is_leaving = matches!(change, Some(Change::Leave(all)) if all.contains(&member));
        let is_interrupted = job.signals().any(|it| [libc::SIGINT, libc::SIGTERM].contains(&it));
        // No snapshot or shrink can pass a spawned rank that has ended.
        if job.seat(member).is_some_and(|seat| seat.world != WorldId(0)) {
            self.send(ToKeeper::Hurry(Haste::Great));
        } else if has_failed || is_leaving || is_interrupted || is_node_going {
            self.send(ToKeeper::Hurry(Haste::Some));
        }
    }

    pub fn is_flushing(&self) -> bool {
        !self.flushes.is_empty()
    }

    /// Resolves once the console has all that it wrote, to how much input it has read.
    pub fn flush(&mut self) -> oneshot::Receiver<u64> {
        let (sender, receiver) = oneshot::channel();
        self.flushes.push_back(sender);
        self.send(ToKeeper::Flush);
        receiver
    }
}

impl LocalJob {
    /// Starts a listed process under a keeper, unless it was killed meanwhile.
    pub fn start_keeper(
        self: &Rc<Self>,
        copy: CopyId,
        mut launch: Launch,
        extra: Option<OwnedFd>,
        input_offset: Option<u64>,
    ) {
        let socket = self.node.state.keeper_socket(self.id, Kept::Rank(copy));
        self.with_process(copy, |process| {
            if process.has_ended() {
                return;
            }
            process.tag.bookmark = self.node.follower.bookmark();
            launch.tag = codec::encode(&process.tag);
            match Keeper::start(&socket, launch, extra, self.listener(copy)) {
                Ok(keeper) => {
                    process.keeper = Some(keeper);
                    input_offset.inspect(|&offset| process.send(ToKeeper::InputFrom(offset)));
                }
                Err(error) => {
                    process.end(Exit::NotStarted(format!("cannot start its keeper: {error}")))
                }
            }
        });
    }

    /// Takes over a process from an earlier life of the agent.
    pub fn recover(self: &Rc<Self>, copy: CopyId) {
        let keeper = Keeper::find(
            self.node.state.keeper_socket(self.id, Kept::Rank(copy)),
            self.listener(copy),
        );
        self.processes
            .borrow_mut()
            .insert(copy, Process { keeper: Some(keeper), unknown: true, ..Process::default() });
    }

    fn listener(self: &Rc<Self>, copy: CopyId) -> impl Fn(Report) + use<> {
        let job = Rc::downgrade(self);
        move |report| {
            job.upgrade().into_iter().for_each(|job| job.hear_keeper(copy, report.clone()))
        }
    }

    /// A rank's `close` does not wait for home, so its end does. It has not succeeded if a write was lost.
    fn finish_writing(self: &Rc<Self>, copy: CopyId) {
        let (job, changes) = (self.clone(), self.changes_so_far());
        self.spawn(async move {
            let are_home = changes.settled().await;
            job.with_process(copy, |process| {
                process.ending.take_if(|exit| *exit == Exit::Code(0) && !are_home);
                process.end(Exit::Vanished);
            });
        });
    }

    fn hear_keeper(self: &Rc<Self>, copy: CopyId, report: Report) {
        match report {
            Some(FromKeeper::Output(chunk)) => {
                return self.tell_console(ToConsole::Output(copy, chunk));
            }
            Some(FromKeeper::InputWanted(offset)) => {
                return self.tell_console(ToConsole::InputWanted(copy, offset));
            }
            Some(FromKeeper::Finished) if self.fence().is_some() => {
                return self.finish_writing(copy);
            }
            Some(FromKeeper::Signalled) => {
                return self.node.keeper_signalled.set(Some(tokio::time::Instant::now()));
            }
            _ => {}
        }
        let greets = matches!(report, Some(FromKeeper::Hello { .. }));
        let ends = matches!(report, None | Some(FromKeeper::Ended(_)));
        self.with_process(copy, |process| match report {
            Some(FromKeeper::Hello { tag, pid }) => {
                process.pid = pid;
                if std::mem::take(&mut process.unknown) {
                    process.tag = codec::decode(&tag).unwrap_or_default();
                }
                if !process.tag.restored {
                    process.tag.own_pid = pid;
                }
            }
            Some(FromKeeper::Terminated) => process.shutdown.signalled_at = Some(Instant::now()),
            Some(FromKeeper::InputBegun) => process.has_input = true,
            Some(FromKeeper::Flushed { input_offset }) => {
                process.flushes.pop_front().map(|waiter| waiter.send(input_offset));
            }
            Some(FromKeeper::Ended(ending)) => {
                process.pid = None;
                process.ending = Some(match ending {
                    Ending::Exited(code) => Exit::Code(code),
                    Ending::Signalled(signal) => Exit::Signal(signal),
                    Ending::NotStarted(cause) => Exit::NotStarted(cause),
                });
            }
            _ => process.end(Exit::Vanished),
        });
        if greets {
            self.report_pid(copy);
            self.watch_wrapped_rank(copy);
        }
        if ends {
            self.node.demand_changed.notify_one();
        }
    }
}
