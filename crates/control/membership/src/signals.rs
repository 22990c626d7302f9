//! Which of a job's signals each member is due.

use causeway_wire::MemberId;
use serde::{Deserialize, Serialize};

use crate::{Job, Token};

/// Holds the place of a signal that is never to come again, since images count the signals behind them.
pub(crate) const VOID: i32 = 0;

/// The log keeps such a signal's number with a minus sign, and [`Job::signals`] shows it as [`VOID`].
pub(crate) fn make_void(number: &mut i32) {
    *number = -number.abs();
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SignalScope {
    /// For each signal, the first member that came too late for it. A replay numbers its spawned ranks alike.
    ends: Vec<MemberId>,
    /// How many came before the last rollback.
    repeats: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueSignal {
    /// Its place among all of the job's.
    pub position: usize,
    pub number: i32,
    /// A rollback has taken back its first delivery.
    pub is_repeat: bool,
}

impl Job {
    /// The signals for a member, from this position on.
    pub fn signals_for(&self, member: MemberId, from: usize) -> impl Iterator<Item = DueSignal> {
        let SignalScope { ends, repeats } = &self.signal_scope;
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
        self.signals.iter().skip(from).any(|(_, it)| it.abs() == number)
    }

    /// For a job that is kept. Its replay gets the signals that followed its snapshot, but none that has ended it.
    pub fn take_signals_of(&mut self, later: &Self) {
        self.signals.clone_from(&later.signals);
        self.batch = later.batch;
        self.leave_batch();
        let fatal = self.signals.iter_mut().filter(|(_, number)| later.has_died_of(*number));
        fatal.for_each(|(_, number)| make_void(number));
    }

    pub(crate) fn add_signal(&mut self, token: Token, number: i32) {
        self.signals.push((token, number));
        self.signal_scope.ends.resize(self.signals.len(), self.next_member);
    }

    /// For a rollback. It also gives a scope to the signals of a job that an older release has kept.
    pub(crate) fn repeat_signals(&mut self) {
        self.signal_scope.ends.resize(self.signals.len(), self.next_member);
        self.signal_scope.repeats = self.signals.len();
    }
}
