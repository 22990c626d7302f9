//! Passes the job's signals on to its ranks, each once.
//!
//! A signal that is older than a process would find it without its handlers. So it waits until the rank catches it,
//! or has reached `MPI_Init`. One that a rollback repeats came later than that, and waits for the handler alone.
//! So does a new request to save, while a replay may be in the program's set-up.
//! One that the rank ignores and a wrapper catches does not wait. If it is a repeat, the rank gets it once it has a handler.
//! All waits have a limit, since a program with no handler must still die.

use std::time::{Duration, Instant};

use causeway_keeper::ToKeeper;
use causeway_membership::{DueSignal, Job};
use causeway_watch::ProcessStatus;
use causeway_wire::MemberId;

use super::{Process, Processes};

/// The least time between the signals that a rank is behind with. Its handler may only set a flag.
const GAP: Duration = Duration::from_millis(250);

/// A rank that leaves a signal pending for this long has blocked it, and would have merged the others anyway.
const PENDING_TIME_MAX: Duration = Duration::from_secs(3);

const START_TIME_MAX: Duration = Duration::from_secs(10);
const REPLAY_TIME_MAX: Duration = Duration::from_secs(600);

/// A rank that has a signal blocked for this long takes it by `sigwait`. The library blocks all for shorter times.
const BLOCKED_TIME_MIN: Duration = Duration::from_secs(2);

/// The signals that a process has yet to be sent.
#[derive(Default)]
pub struct Backlog {
    /// How many the job had when this agent first saw the process run, and when that was.
    older: Option<(usize, Instant)>,
    blocked_since: Option<Instant>,
    /// How many its keeper knows to be behind it.
    told: usize,
    /// The last that it was sent and when, if more were due then.
    last: Option<(i32, Instant)>,
    /// The repeats that only its wrapper has taken so far.
    ignored: Vec<i32>,
}

impl Backlog {
    /// Takes the first of the ignored repeats for which the `rank` has a handler by now.
    fn take_caught(&mut self, rank: &ProcessStatus) -> Option<i32> {
        self.ignored.extract_if(.., |it| rank.has_signal("SigCgt", *it)).next()
    }
}

impl Processes {
    /// A stopped copy gets its signals when it runs again, and only the copy that lives ever does.
    /// Says whether some are left for later.
    pub fn pass_signals(&self, job: &Job) -> bool {
        let mut processes = self.table_mut();
        let passes = processes.iter_mut().map(|(copy, it)| it.pass_signals(job, copy.member));
        passes.filter(|&has_more| has_more).count() > 0
    }
}

impl Process {
    /// The kernel merges like signals that are pending, so each waits until the one before is taken.
    fn pass_signals(&mut self, job: &Job, member: MemberId) -> bool {
        let (passed, count) = (self.tag().signals, job.signals().len());
        let Some(pid) = self.pid else { return false };
        self.tell_position();
        if self.tag().stopped_for.is_some() {
            self.backlog.last.iter_mut().for_each(|(_, since)| *since = Instant::now());
            self.backlog.blocked_since = None;
            return false;
        }
        let (older, since) = *self.backlog.older.get_or_insert((count, Instant::now()));
        if passed >= count && self.backlog.ignored.is_empty() {
            return false;
        }
        let rank = self.tag().holder.map_or(pid, |holder| holder as u32);
        let status = ProcessStatus::read(rank).ok();
        let wrappers = self.wrappers_of(rank, pid);
        let may_get_handler = !wrappers.is_empty() && since.elapsed() <= REPLAY_TIME_MAX;
        match status.as_ref().filter(|_| may_get_handler) {
            Some(status) => {
                if let Some(number) = self.backlog.take_caught(status) {
                    self.send(ToKeeper::SignalDescendant(rank, number));
                }
            }
            None => self.backlog.ignored.clear(),
        }
        if passed >= count {
            return !self.backlog.ignored.is_empty();
        }
        let mut batch = 1;
        if let Some((signal, since)) = self.backlog.last {
            let is_pending = status.as_ref().is_some_and(|it| it.has_signal("ShdPnd", signal));
            match (since.elapsed(), is_pending) {
                (waited, true) if waited > PENDING_TIME_MAX => batch = count - passed,
                (waited, false) if waited > GAP => {}
                _ => return true,
            }
        }
        // `timeout`, `setsid` and job control take a rank out of its wrapper's group.
        let group = status.as_ref().and_then(|status| status.inner_id("NSpgid"));
        let also = group.filter(|_| group != self.tag().own_pid).map(|_| rank);
        let is_replay = self.tag().restored && !job.recoveries().is_empty();
        let is_for_wrapper = |number| {
            status.as_ref().is_some_and(|rank| rank.has_signal("SigIgn", number))
                && wrappers.iter().any(|wrapper| wrapper.has_signal("SigCgt", number))
        };
        let mut due = job.signals_for(member, passed).peekable();
        for _ in 0..batch {
            let Some(signal) = due.next_if(|signal| {
                let Some(rank) = &status else { return true };
                let is_ignored = |signal: &DueSignal| rank.has_signal("SigIgn", signal.number);
                let needs_handler = (signal.is_repeat || is_replay && is_programs_own(signal))
                    && !is_for_wrapper(signal.number);
                let limit = if needs_handler { REPLAY_TIME_MAX } else { START_TIME_MAX };
                if signal.position >= older && !needs_handler || since.elapsed() > limit {
                    return true;
                }
                // One that may never get a handler holds up none that would act.
                let acts = |later: DueSignal| {
                    rank.has_signal("SigCgt", later.number)
                        || !later.is_repeat && !is_programs_own(&later)
                };
                let is_in_the_way = || job.signals_for(member, signal.position + 1).any(acts);
                let has_begun = self.tag().holder.is_some();
                let is_set_up = is_ignored(signal) || !self.tag().restored;
                let gives_way =
                    (is_ignored(signal) || !signal.is_repeat) && needs_handler && is_in_the_way();
                (self.takes(signal.number, rank) || is_set_up && !needs_handler || gives_way)
                    && has_begun
            }) else {
                break;
            };
            let (number, to_group) = (signal.number, !self.tag().restored);
            self.send(ToKeeper::Signal { number, to_group, also });
            if signal.is_repeat && is_for_wrapper(number) {
                self.backlog.ignored.push(number);
            }
            self.backlog.last = due.peek().map(|_| (number, Instant::now()));
        }
        let passed = due.peek().map_or(count, |signal| signal.position);
        if passed != self.tag().signals {
            self.retag(|tag| tag.signals = passed);
            self.tell_position();
        }
        passed < count || !self.backlog.ignored.is_empty()
    }

    fn tell_position(&mut self) {
        let passed = self.tag().signals;
        if std::mem::replace(&mut self.backlog.told, passed) != passed {
            self.send(ToKeeper::SignalsPassed(passed));
        }
    }

    /// The job's processes above the `rank`. The keeper's `child` may be a restorer, which is none of them.
    fn wrappers_of(&self, rank: u32, child: u32) -> Vec<ProcessStatus> {
        let above = Vec::from_iter(ProcessStatus::ancestors(rank).skip(1));
        let downwards = above.into_iter().rev().skip_while(|&pid| pid != child);
        let statuses = downwards.filter_map(|pid| ProcessStatus::read(pid).ok());
        statuses.skip_while(|status| status.inner_id("NStgid") != self.tag().own_pid).collect()
    }

    fn takes(&mut self, signal: i32, rank: &ProcessStatus) -> bool {
        let since = self.backlog.blocked_since.unwrap_or_else(Instant::now);
        self.backlog.blocked_since = rank.has_signal("SigBlk", signal).then_some(since);
        rank.has_signal("SigCgt", signal)
            || self.backlog.blocked_since.is_some_and(|at| at.elapsed() > BLOCKED_TIME_MIN)
    }
}

/// Nobody sends these to a program that has no handler for them.
fn is_programs_own(signal: &DueSignal) -> bool {
    [libc::SIGUSR1, libc::SIGUSR2].contains(&signal.number)
}
