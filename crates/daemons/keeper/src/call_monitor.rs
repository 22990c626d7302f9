//! Sees the rank's file calls and commands, and makes sure that a rollback can deal with each.

mod door;
mod holding;
mod nfs;
mod signals;
mod stamps;

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::time::Instant;

use causeway_checkpoint::InheritedNumbers;
use causeway_checkpoint::temporary::RELEASED;
use causeway_files::{GuardPlan, LeaseGuard, TrustMark, UNCOVERED};
use causeway_temporary::{AgentPlan, Covered, Guard, Objection, OpenCopies};
use causeway_undo::{Caller, LockProblem, LockRecorder, Recorder, Refusal, UndoScope};
use causeway_watch::mounted::Mounts;
use causeway_watch::nfs::Trust;
use causeway_watch::{Call, Edit, Intent, Naming, Peer, Receiver, SignalCall, Watched, Watcher};
use causeway_wire::{MemberId, Timeline};
use rustix::event::EventfdFlags;
use rustix::fs::AtFlags;
use serde::{Deserialize, Serialize};

use self::door::Door;
use self::holding::Holds;
use crate::Ending;
use crate::bare::BareCommands;
use crate::changes::Changes;
use crate::outsiders::Outsiders;
use crate::own_queues::OwnQueues;
use crate::pipes::Outputs;
use crate::protocol::{Channel, overflow_address, own_disk_address};
use crate::standing::Standing;
use crate::unseen_signals::UnwrappedTakers;

/// Of each kind, the console hears of this many effects between two snapshots. They are for people to read.
const EFFECTS_TOLD_MAX: usize = 4;
/// It hears of this many addresses, since each may be the one that the user has not allowed.
const CONTACTS_TOLD_MAX: usize = 256;
const EFFECT_CHARACTERS_MAX: usize = 400;

/// How to watch a rank, once it submits to that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WatchPlan {
    /// The name of the [`Watcher`].
    pub name: u64,
    pub watched: Watched,
    pub undo_scope: UndoScope,
    /// The agent's, whose sockets are part of the job.
    pub state_directory: PathBuf,
    /// Where the rank has home's files mounted: the job's directories, and then the view.
    pub mounts: Vec<OsString>,
    /// Present if the rank reaches files on which another node may have a lease.
    pub leases: Option<GuardPlan>,
    /// The job's directories that the rank has from NFS, and where its [`TrustMark`] is.
    pub nfs_roots: Vec<OsString>,
    pub trust_mark: PathBuf,
    /// The directory for the histories of the job's System V objects.
    pub histories: PathBuf,
    pub temporary: causeway_temporary::Plan,
    pub timeline: Timeline,
    /// Whether to watch from the first instruction.
    pub at_once: bool,
    /// Whether the job may go on without this rank, which could still change its files. See [`Standing`].
    pub may_be_left_behind: bool,
}

/// The main thread's end.
pub struct CallMonitor {
    shared: Arc<Shared>,
    /// Calls that wait until the console has all output so far. Dropping one lets it go on.
    waiting: Vec<mpsc::Sender<()>>,
}

struct Shared {
    /// Made for the first call, so that a rank that is never watched costs no look at its directories.
    recorder: Mutex<Option<Recorder>>,
    lock_recorder: Mutex<Option<LockRecorder>>,
    effects: Mutex<Effects>,
    changes: Changes,
    holds: Holds,
    own_queues: Mutex<OwnQueues>,
    outsiders: Mutex<Outsiders>,
    /// The process that was launched. While this is zero, the programs that are tried are the rank's own, and
    /// the main thread is busy.
    pid: AtomicU32,
    /// Its pid may then be another's.
    has_ended: AtomicBool,
    has_stopped: AtomicBool,
    /// Why it was ended while it was being rebuilt.
    arrival_failure: OnceLock<String>,
    has_raised_sigterm: AtomicBool,
    open_copies: Arc<OpenCopies>,
    has_outdated_copy: AtomicBool,
    standing: OnceLock<Standing>,
    door: OnceLock<Door>,
    /// Readable while some effects are untold, and after a check of the open copies.
    bell: OwnedFd,
}

#[derive(Default)]
struct Effects {
    since_pause: Vec<(Channel, String)>,
    untold: Vec<(Channel, String, mpsc::Sender<()>)>,
}

impl CallMonitor {
    pub fn new() -> io::Result<Self> {
        let bell = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (recorder, lock_recorder, effects, has_ended, has_stopped, has_raised_sigterm) =
            Default::default();
        let shared = Shared {
            recorder,
            lock_recorder,
            effects,
            changes: Changes::default(),
            holds: Holds::default(),
            own_queues: Mutex::default(),
            outsiders: Mutex::default(),
            pid: 0.into(),
            has_ended,
            has_stopped,
            arrival_failure: OnceLock::new(),
            has_raised_sigterm,
            open_copies: Arc::default(),
            has_outdated_copy: false.into(),
            standing: OnceLock::new(),
            door: OnceLock::new(),
            bell,
        };
        Ok(Self { shared: Arc::new(shared), waiting: Vec::new() })
    }

    /// This may start a thread, which must come after the keeper has entered namespaces and blocked signals.
    pub fn start(&self, plan: WatchPlan, covered: Covered) -> io::Result<()> {
        if plan.may_be_left_behind {
            self.shared.standing.get_or_init(Standing::default).doubt();
        }
        let mut hidden = plan.undo_scope.stores();
        hidden.0.extend(plan.temporary.directories.stores());
        let mounts = Mounts::new(&plan.mounts);
        let (watcher, watched) =
            (Watcher::bind(plan.name)?.correcting(mounts.clone()).hiding(hidden), plan.watched);
        let watcher = watcher.bypassing(plan.nfs_roots.iter().map(PathBuf::from).collect());
        let trust = TrustMark::new(plan.trust_mark.clone(), plan.temporary.is_restored);
        let guard = plan.leases.clone().map(LeaseGuard::new);
        let temporary = Guard::new(plan.temporary.clone())
            .above(covered)
            .filling(self.shared.open_copies.clone());
        // Only a rank that comes from an image can be away from its first node.
        if plan.temporary.is_restored {
            let (shared, agent) = (self.shared.clone(), plan.temporary.agent.clone());
            let check = move || shared.check_open_copies(&agent);
            self.shared.open_copies.at_first(|| drop(causeway_process::thread::spawn(check)));
        }
        let at_once = plan.at_once;
        let observer = Observer {
            shared: self.shared.clone(),
            plan,
            guard,
            trust,
            temporary,
            mounts,
            bare: BareCommands::default(),
            numbers: InheritedNumbers::default(),
            unwrapped: UnwrappedTakers::default(),
            may_map_on_nfs: false,
        };
        let door = Door::new(watcher.socket()?, watcher.door(watched, observer));
        self.shared.door.get_or_init(|| door);
        if at_once { self.shared.admit_first() } else { Ok(()) }
    }

    /// For a rank that is to be watched from its start.
    pub fn list_changes(&self) {
        self.shared.changes.begin();
    }

    /// For when it has ended, with all that it started.
    pub fn tell_changes(&self, outputs: &mut Outputs) {
        let chunks = self.shared.changes.take_chunks().into_iter();
        chunks.for_each(|bytes| outputs.add(Channel::Changed, bytes));
    }

    /// Tells the console if a rank that was to be watched from its start is not.
    pub fn check_launch(&self, plan: &WatchPlan, pid: u32) {
        self.shared.pid.store(pid, Ordering::Relaxed);
        if plan.at_once && !causeway_watch::is_watched(pid) {
            let cause = "its node cannot watch its file calls, for want of seccomp or of the right to trace";
            self.shared.note(Channel::Irreversible, cause);
            self.shared.changes.give_up();
        }
    }

    pub fn standing(&self) -> Option<&Standing> {
        self.shared.standing.get()
    }

    pub fn outsiders(&self) -> MutexGuard<'_, Outsiders> {
        self.shared.outsiders.lock().unwrap()
    }

    /// One is readable whenever [`Self::pump`] has work.
    pub fn bells(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        [self.shared.bell.as_fd()]
            .into_iter()
            .chain(self.shared.door.get().and_then(Door::unattended))
    }

    /// For when the rank stands still.
    pub fn pause(&self) {
        self.shared.recorder.lock().unwrap().iter().for_each(Recorder::pause);
        self.outsiders().pause().into_iter().for_each(|it| _ = self.shared.note_signal(it));
        self.shared.effects.lock().unwrap().since_pause.clear();
        *self.shared.own_queues.lock().unwrap() = OwnQueues::default();
        self.check_reads();
    }

    /// For when the rank stands still or has ended. See [`OpenCopies`].
    pub fn check_reads(&self) {
        self.shared.open_copies.demand_check();
    }

    /// Whether all that it had read of staged files by then was up to date. Nothing, until that is known.
    pub fn were_reads_current(&self) -> Option<bool> {
        match self.shared.has_outdated_copy.load(Ordering::Relaxed) {
            true => Some(false),
            false => self.shared.open_copies.are_checked().then_some(true),
        }
    }

    /// For when it has ended. Its commands may run on.
    pub fn note_end(&self) {
        self.shared.has_ended.store(true, Ordering::Relaxed);
    }

    /// Whether a call is held for good, so that no command can finish.
    pub fn has_stopped_command(&self) -> bool {
        self.shared.has_stopped.load(Ordering::Relaxed)
    }

    /// What its ending is called, if its keeper has brought that about.
    pub fn forced_ending(&self) -> Ending {
        self.shared.arrival_failure.get().cloned().map_or(Ending::Stopped, Ending::NotStarted)
    }

    /// Whether one of its processes has sent itself a `SIGTERM`, as a handler does when it has done its work.
    pub fn has_raised_sigterm(&self) -> bool {
        self.shared.has_raised_sigterm.load(Ordering::Relaxed)
    }

    /// For when it has ended, with all that it started. This does not wait for a call that is being recorded.
    pub fn finish(&self) {
        self.shared.recorder.try_lock().map(|mut recorder| recorder.take()).ok();
        self.shared.lock_recorder.try_lock().map(|mut lock_recorder| lock_recorder.take()).ok();
    }

    /// Puts new effects among the rank's output, which takes them to the console once and in order.
    pub fn pump(&mut self, outputs: &mut Outputs) {
        if outputs.is_confirmed() {
            self.waiting.clear();
        }
        let overdue = self.outsiders().take_overdue(Instant::now());
        overdue.into_iter().for_each(|it| _ = self.shared.note_signal(it));
        let _ = rustix::io::read(&self.shared.bell, &mut [0; 8]);
        self.shared.admit_caller();
        for (channel, text, waiter) in self.shared.effects.lock().unwrap().untold.drain(..) {
            outputs.add(channel, text.into());
            self.waiting.push(waiter);
        }
    }
}

impl Shared {
    fn check_open_copies(&self, agent: &AgentPlan) {
        let cause = loop {
            match self.open_copies.check_next(agent) {
                Ok(()) => self.ring(),
                Err(cause) => break cause,
            }
        };
        self.stop(&format!("a moved rank is stopped: {cause}"));
        self.has_outdated_copy.store(true, Ordering::Relaxed);
        self.ring();
    }

    fn stop(&self, text: &str) {
        self.tell(Channel::Notice, text);
        self.kill();
    }

    fn kill(&self) {
        let pid = self.pid.load(Ordering::Relaxed);
        assert!(pid > 0, "only a rank that has run is stopped");
        self.has_stopped.store(true, Ordering::Relaxed);
        if !self.has_ended.load(Ordering::Relaxed) {
            crate::child::send_signal(pid as i32, libc::SIGKILL);
        }
    }

    fn tell(&self, channel: Channel, text: &str) {
        self.note(channel, text).map(|confirmation| confirmation.recv());
    }

    fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    /// Returns what to wait for, if this is a new address or the first of its kind: the node may die straight after the
    /// call, and a rollback must still know that there was one.
    fn note(&self, channel: Channel, text: &str) -> Option<mpsc::Receiver<()>> {
        let mut effects = self.effects.lock().unwrap();
        let earlier = effects.since_pause.iter().filter(|(kind, _)| *kind == channel).count();
        let is_contact = channel == Channel::Contact;
        let text =
            if is_contact && earlier >= CONTACTS_TOLD_MAX { overflow_address(text) } else { text };
        let effect = (channel, text.chars().take(EFFECT_CHARACTERS_MAX).collect::<String>());
        if !is_contact && earlier >= EFFECTS_TOLD_MAX || effects.since_pause.contains(&effect) {
            return None;
        }
        let (sender, receiver) = mpsc::channel();
        effects.since_pause.push(effect.clone());
        effects.untold.push((channel, effect.1, sender));
        self.ring();
        (is_contact || earlier == 0).then_some(receiver)
    }
}

/// The call never runs.
fn hold_caller() -> ! {
    loop {
        std::thread::park();
    }
}

/// The watching thread's end.
struct Observer {
    shared: Arc<Shared>,
    plan: WatchPlan,
    guard: Option<LeaseGuard>,
    trust: TrustMark,
    temporary: Guard,
    mounts: Mounts,
    bare: BareCommands,
    numbers: InheritedNumbers,
    unwrapped: UnwrappedTakers,
    /// Its host is then tied for good, or has no other rank.
    may_map_on_nfs: bool,
}

impl causeway_watch::Observer for Observer {
    fn holds_calls(&self) -> Option<&Path> {
        self.shared.holds.is_any_open().then_some(&self.plan.state_directory)
    }

    fn looks_wanted(&mut self) -> Option<Vec<u64>> {
        let leased = self.guard.as_mut().map(LeaseGuard::barred_looks).unwrap_or_default();
        (!self.temporary.is_parted() && !self.mounts.has_local_groups()).then_some(leased)
    }

    fn cannot_hold(&mut self, thread: u32, cause: &io::Error) {
        self.stop(&format!(
            "a rank is stopped: before Linux 5.19 its keeper must trace it to get a file call right, and cannot trace \
             thread {thread} ({cause}); detach any debugger, and keep kernel.yama.ptrace_scope at most 1"
        ))
    }

    fn cannot_share(&mut self, file: &Path) {
        // A copy that is still being rebuilt fails by itself, and the rank stays where it was.
        if !self.temporary.is_arriving() {
            self.stop(&format!(
                "a rank is stopped: it mapped {} with MAP_SHARED, which its node's kernel cannot do for a served \
                 file; use Linux 6.6 or later there, or keep the rank at home",
                file.display()
            ))
        }
    }

    fn trust_in_nfs(&mut self) -> Trust {
        self.trust.read()
    }

    fn turn_to_append(&mut self, inode: u64) -> Option<OwnedFd> {
        Some(self.guard.as_ref()?.turn_to_append(inode).into())
    }

    fn cannot_refresh(&mut self, cause: &io::Error) {
        if self.shared.pid.load(Ordering::Relaxed) != 0 {
            self.stop(&format!(
                "a rank is stopped: it could read stale bytes from NFS, since its keeper cannot ask the server: {cause}"
            ))
        }
    }

    fn renumbers(&mut self, thread: u32) -> bool {
        self.plan.temporary.is_restored && self.bare.include(thread) && self.numbers.include(thread)
    }

    fn renumber(&self, real: (u64, u64), is_regular: bool, place: (&Path, AtFlags)) -> (u64, u64) {
        self.numbers.show(real, is_regular, place)
    }

    fn forwards_to(&mut self, pid: u32, receiver: Receiver) -> bool {
        self.temporary.forwards_to(pid, receiver).map_err(|it| self.heed(Err(it))) == Ok(true)
    }

    fn forward(&mut self, call: SignalCall) -> io::Result<()> {
        self.temporary.forward(call).unwrap_or_else(|objection| {
            self.heed(Err(objection));
            Err(io::ErrorKind::AlreadyExists.into())
        })
    }

    fn return_directory(&mut self, name: &Path, make: &dyn Fn(&Path) -> io::Result<()>) -> bool {
        self.with_recorder(|it| it.return_directory(name, make))
    }

    fn enter(&mut self, thread: u32) {
        self.bare.enter(thread);
        self.temporary.begin_call();
        self.shared.recorder.lock().unwrap().iter().for_each(|it| it.after(Caller::Thread(thread)));
        self.shared
            .lock_recorder
            .lock()
            .unwrap()
            .iter()
            .for_each(|it| it.after(Caller::Thread(thread)));
    }

    fn before(&mut self, thread: u32, call: &Call) {
        if self.shared.pid.load(Ordering::Relaxed) == 0
            && matches!(call, Call::Execute { .. } | Call::Disarm(_) | Call::Hidden(_))
        {
            return;
        }
        self.check_bare_taker(thread, call);
        if let Call::Name(naming) = call {
            self.before_naming(thread, naming);
            // Otherwise its mounts tell home what it finds.
            if self.plan.watched == Watched::Lookups && naming.intent != Intent::Write {
                self.obey(self.with_recorder(|it| it.before(Caller::Thread(thread), call)));
            }
            return;
        }
        if !matches!(call, Call::Look(_) | Call::List(_) | Call::Contact(_)) {
            self.shared.standing.get().into_iter().for_each(Standing::await_certainty);
        }
        if let Call::Edit(file, Edit::Map { .. }) = call {
            self.before_mapping(&file.path);
        }
        self.guard.iter_mut().for_each(|guard| guard.before(call));
        self.shared.changes.note(call);
        match call {
            Call::Disarm(program) => self.stop(&format!(
                "a rank is stopped: it ran {}, which would lack the rights of its owner or group, since the \
                 job is elastic, takes snapshots or has had a move; run that before or after the job",
                program.display()
            )),
            Call::Execute { line, .. } => {
                self.temporary.note_command(thread);
                self.tell(Channel::Command, line)
            }
            Call::Contact(Peer::Handled(handler)) => self.before_handling(thread, *handler),
            // The restorer only opens again what the rank had.
            Call::Contact(_) if self.temporary.is_arriving() => {}
            Call::Contact(Peer::Process(signal)) => self.before_signal(thread, *signal),
            Call::Contact(Peer::Sender(taken)) => self.before_taking(*taken),
            Call::Contact(Peer::Senders(set)) => self.before_signalfd(*set),
            &Call::Contact(Peer::Awaited { set, waiter }) => self.before_waiting(thread, set, waiter),
            Call::Contact(Peer::Queue(Some(it))) if self.shared.own_queues.lock().unwrap().contain(thread, *it) => {}
            Call::Contact(peer) if peer.is_below(&self.plan.state_directory) && !peer.is_below(&self.plan.state_directory.join(UNCOVERED)) => {}
            Call::Contact(peer) => self.tell(Channel::Contact, &peer.to_string()),
            _ => self.obey(self.with_recorder(|it| it.before(Caller::Thread(thread), call))),
        }
        if let Call::Create(to) | Call::Rename { to, .. } | Call::Link { to, .. } = call {
            self.with_recorder(|it| it.note_maker(to, MemberId(self.plan.temporary.member)));
        }
        if matches!(call, Call::Lock { .. }) {
            self.before_locking(thread, call);
        }
    }
}

impl Observer {
    fn obey(&self, verdict: Result<(), Refusal>) {
        match verdict {
            Ok(()) => {}
            // If the job has ended, nobody confirms this, and the call never runs.
            Err(Refusal::Irreversible(cause)) => self.tell(Channel::Irreversible, &cause),
            Err(Refusal::OwnDisk(directory)) => {
                self.tell(Channel::Contact, &own_disk_address(&directory))
            }
            // Its agent or the keeper's patience ends it.
            Err(Refusal::Fenced) => hold_caller(),
        }
    }

    fn before_locking(&self, thread: u32, call: &Call) {
        match self.with_lock_recorder(|it| it.before(Caller::Thread(thread), call)) {
            Ok(()) => {}
            Err(LockProblem::Unrecorded(cause)) => self.tell(Channel::Irreversible, &cause),
            Err(LockProblem::Waits(text)) => self.tell(Channel::Notice, &text),
            Err(LockProblem::Fails(cause)) => self.stop(&cause),
        }
    }

    fn before_naming(&mut self, thread: u32, naming: &Naming) {
        // The open was the use of a name, if it was the program's and not for an image.
        if naming.asks_about_descriptor() || self.answer_stamps(thread, &naming.path) {
            return;
        }
        if naming.path.parent().is_some_and(|parent| parent.ends_with(RELEASED)) {
            self.with_recorder(|_| ());
            if self.plan.watched == Watched::Lookups {
                self.with_lock_recorder(|_| ());
            }
            self.shared.enter_interval();
            self.check_lasting_takers(thread);
        }
        // Nodes may share their temporary directories too.
        if !matches!(naming.intent, Intent::Look | Intent::List | Intent::Write) {
            self.obey(self.with_recorder(Recorder::check));
        }
        let verdict = self.temporary.before(naming);
        self.heed(verdict);
    }

    fn heed(&self, verdict: Result<(), Objection>) {
        match verdict {
            Ok(()) => {}
            // The call is held for good, so the job has nothing to regret, and only this copy fails.
            Err(Objection::Irreversible(cause)) if self.temporary.is_arriving() => {
                self.shared.arrival_failure.get_or_init(|| cause);
                self.shared.kill();
                hold_caller()
            }
            Err(Objection::Irreversible(cause)) => self.tell(Channel::Irreversible, &cause),
            Err(Objection::Stop(cause)) => self.stop(&format!("a moved rank is stopped: {cause}")),
        }
    }

    fn stop(&self, text: &str) -> ! {
        self.shared.stop(text);
        hold_caller()
    }

    fn tell(&self, channel: Channel, text: &str) {
        self.shared.tell(channel, text);
    }

    fn with_lock_recorder<T>(&self, work: impl FnOnce(&LockRecorder) -> T) -> T {
        let new = || LockRecorder::new(self.plan.undo_scope.clone(), self.plan.timeline);
        work(self.shared.lock_recorder.lock().unwrap().get_or_insert_with(new))
    }

    fn with_recorder<T>(&self, work: impl FnOnce(&Recorder) -> T) -> T {
        let mount = self.plan.mounts.first().map(Path::new);
        let new = || Recorder::beside(mount, self.plan.undo_scope.clone(), self.plan.timeline);
        work(self.shared.recorder.lock().unwrap().get_or_insert_with(new))
    }
}
