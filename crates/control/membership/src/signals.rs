//! Which of a job's signals each member is due.

use causeway_wire::MemberId;

use crate::{Job, Token};

/// Holds the place of a signal that is never to come again, since images count the signals behind them.
const VOID: i32 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Signals {
    /// A void signal keeps its number here, with a minus sign. [`Job::signals`] shows it as [`VOID`].
    pub sent: Vec<(Token, i32)>,
    /// For each signal, the first member that came too late for it. A replay numbers its spawned ranks alike.
    pub ends: Vec<MemberId>,
    /// How many signals came before the last rollback.
    pub repeats: usize,
}

impl Signals {
    /// The signal is for the members before `end`.
    pub fn add(&mut self, token: Token, number: i32, end: MemberId) {
        self.sent.push((token, number));
        self.ends.resize(self.sent.len(), end);
    }

    /// Marks every signal as a repeat, for a rollback. Those that an older release has kept get `end` as their scope.
    pub fn repeat(&mut self, end: MemberId) {
        self.ends.resize(self.sent.len(), end);
        self.repeats = self.sent.len();
    }

    /// Voids the first signal with this number, and all that followed it.
    pub fn void_from(&mut self, first: i32) {
        let late = self.sent.iter_mut().skip_while(|(_, number)| *number != first);
        late.for_each(|(_, number)| *number = -number.abs());
    }

    fn void_where(&mut self, is_fatal: impl Fn(i32) -> bool) {
        let fatal = self.sent.iter_mut().filter(|(_, number)| is_fatal(*number));
        fatal.for_each(|(_, number)| *number = -number.abs());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueSignal {
    /// The signal's position among all of the job's signals.
    pub position: usize,
    pub number: i32,
    /// A rollback has taken back its first delivery.
    pub is_repeat: bool,
}

impl Job {
    /// Every signal that was sent to the job.
    pub fn signals(&self) -> impl ExactSizeIterator<Item = i32> {
        self.signals.sent.iter().map(|&(_, signal)| signal.max(VOID))
    }

    /// The signals for a member, from this position on.
    pub fn signals_for(&self, member: MemberId, from: usize) -> impl Iterator<Item = DueSignal> {
        let Signals { ends, repeats, .. } = &self.signals;
        let all = self.signals().zip(ends).enumerate().skip(from);
        all.filter(move |&(_, (number, &end))| member < end && number != VOID).map(
            |(position, (number, _))| DueSignal {
                position,
                number,
                is_repeat: position < *repeats,
            },
        )
    }

    /// Whether `run` has had this signal, from this position on. One that has ended a kept job counts.
    pub fn has_had_signal(&self, number: i32, from: usize) -> bool {
        self.signals.sent.iter().skip(from).any(|(_, it)| it.abs() == number)
    }

    /// Gives a kept job's replay the signals that followed its snapshot, but none that has ended it.
    pub fn take_signals_of(&mut self, later: &Self) {
        self.signals.sent.clone_from(&later.signals.sent);
        self.batch = later.batch;
        self.leave_batch();
        self.signals.void_where(|number| later.has_died_of(number));
    }
}
