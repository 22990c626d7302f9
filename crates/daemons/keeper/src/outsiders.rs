//! Tells the job's own signals from an outsider's. A replay gets the former again, and would miss the latter.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use causeway_watch::{Sender, Taken};

use crate::signals::{ECHO_DELAY_MAX, RANKS_SIGNALS};

/// How long a signal to all of a job's processes may take to reach the keeper, once it has reached one of its own.
pub const SWEEP_TIME_MAX: Duration = Duration::from_secs(1);

const REMEMBERED_MAX: usize = 256;

/// One of the job's signals, which the keeper has been told to pass on.
struct Passed {
    number: i32,
    at: Instant,
    /// It accounts for one signal in each process.
    takers: Vec<u32>,
}

#[derive(Default)]
pub struct Outsiders {
    pub is_under_slurm: bool,
    /// How many of the job's signals are behind the rank.
    pub position: usize,
    /// Those since the rank last stood still.
    passed: VecDeque<Passed>,
    /// When the keeper itself last had each signal.
    heard: BTreeMap<i32, Instant>,
    /// The latest of the rank's threads to have sent a signal. They may have ended by the time that it is taken.
    own_senders: VecDeque<u32>,
    /// Slurm's signals, which are the job's if `run` passes them on too.
    doubtful: BTreeMap<i32, Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Harmless,
    Outsiders,
    /// It is an outsider's, unless the job has it from this position on. The keeper may not live to see that.
    Doubtful(usize),
    /// It is an outsider's, unless the keeper has it too within [`SWEEP_TIME_MAX`].
    MayBeSweep,
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    latest.push_back(item);
    latest.drain(..latest.len().saturating_sub(REMEMBERED_MAX));
}

impl Outsiders {
    pub fn note_passed(&mut self, number: i32, now: Instant) {
        self.doubtful.remove(&number);
        remember(&mut self.passed, Passed { number, at: now, takers: Vec::new() });
    }

    pub fn note_heard(&mut self, number: i32, now: Instant) {
        self.heard.insert(number, now);
    }

    pub fn note_own_sender(&mut self, thread: u32) {
        remember(&mut self.own_senders, thread);
    }

    /// `is_neighbour` says whether a process of this node belongs to another of the job's ranks.
    pub fn judge(
        &mut self,
        Taken { number, taker, sender }: Taken,
        is_neighbour: impl Fn(u32) -> bool,
        now: Instant,
    ) -> Verdict {
        let is_open = |it: &&mut Passed| it.number == number && !it.takers.contains(&taker);
        match sender {
            Sender::Own => return Verdict::Harmless,
            Sender::Other(pid) if self.own_senders.contains(&pid) || is_neighbour(pid) => {
                return Verdict::Harmless;
            }
            Sender::Hidden if let Some(passed) = self.passed.iter_mut().find(is_open) => {
                passed.takers.push(taker);
                return Verdict::Harmless;
            }
            Sender::Hidden | Sender::Other(_) => {}
        }
        let may_be_sweep =
            number == libc::SIGTERM || self.is_under_slurm && RANKS_SIGNALS.contains(&number);
        let is_recent = |at: Instant| now < at + ECHO_DELAY_MAX;
        if !may_be_sweep {
            return Verdict::Outsiders;
        } else if !self.heard.get(&number).is_some_and(|&at| is_recent(at)) {
            return Verdict::MayBeSweep;
        }
        // A keeper's `SIGTERM` may be its node's shutdown, for which the agent has a rule of its own.
        let is_jobs = self.passed.iter().any(|it| it.number == number && is_recent(it.at));
        if number != libc::SIGTERM && !is_jobs {
            self.doubtful.entry(number).or_insert(now);
            return Verdict::Doubtful(self.position);
        }
        Verdict::Harmless
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubtful.is_empty()
    }

    /// The signals that `run` has not passed on in time, and which are therefore outsiders'.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<i32> {
        let overdue = self.doubtful.extract_if(.., |_, at| now >= *at + ECHO_DELAY_MAX);
        overdue.map(|(number, _)| number).collect()
    }

    /// For when the rank stands still. Gives the doubtful signals, which come before its image and must be told first.
    pub fn pause(&mut self) -> Vec<i32> {
        self.passed.clear();
        std::mem::take(&mut self.doubtful).into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use libc::{SIGTERM, SIGUSR1};

    use super::*;

    const NEIGHBOUR: u32 = 7;

    fn judge(outsiders: &mut Outsiders, number: i32, taker: u32, sender: Sender) -> Verdict {
        outsiders.judge(Taken { number, taker, sender }, |pid| pid == NEIGHBOUR, Instant::now())
    }

    #[test]
    fn a_signal_of_the_jobs_accounts_for_one_in_each_process_until_the_next_stop() {
        let mut outsiders = Outsiders::default();
        outsiders.note_passed(SIGUSR1, Instant::now());
        let mut is_jobs =
            |taker| judge(&mut outsiders, SIGUSR1, taker, Sender::Hidden) == Verdict::Harmless;
        assert_eq!([1, 2, 1].map(&mut is_jobs), [true, true, false]);
        outsiders.pause();
        assert_eq!(judge(&mut outsiders, SIGUSR1, 3, Sender::Hidden), Verdict::Outsiders);
    }

    #[test]
    fn a_neighbour_and_a_command_that_has_ended_are_no_outsiders() {
        let mut outsiders = Outsiders::default();
        outsiders.note_own_sender(8);
        let verdicts =
            [NEIGHBOUR, 8, 9].map(|pid| judge(&mut outsiders, SIGUSR1, 1, Sender::Other(pid)));
        assert_eq!(verdicts, [Verdict::Harmless, Verdict::Harmless, Verdict::Outsiders]);
    }

    #[test]
    fn slurms_signal_is_an_outsiders_unless_run_passes_it_on_and_a_shutdowns_never_is() {
        let mut outsiders = Outsiders { is_under_slurm: true, position: 3, ..Outsiders::default() };
        for number in [SIGUSR1, SIGTERM, libc::SIGUSR2] {
            assert_eq!(judge(&mut outsiders, number, 1, Sender::Other(9)), Verdict::MayBeSweep);
            outsiders.note_heard(number, Instant::now());
            let verdict = if number == SIGTERM { Verdict::Harmless } else { Verdict::Doubtful(3) };
            assert_eq!(judge(&mut outsiders, number, 1, Sender::Other(9)), verdict);
        }
        outsiders.note_passed(libc::SIGUSR2, Instant::now());
        assert_eq!(outsiders.take_overdue(Instant::now()), []);
        assert_eq!(outsiders.take_overdue(Instant::now() + ECHO_DELAY_MAX), [SIGUSR1]);
    }
}
