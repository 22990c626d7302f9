//! The monitor's checks of signals: those that the rank sends, and those from outside the job, which a rollback loses.

use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use causeway_watch::{Call, Handler, Receiver, Signal, Taken};

use super::{Observer, Shared};
use crate::address::is_in_own_job;
use crate::outsiders::{SWEEP_TIME_MAX, Verdict};
use crate::protocol::{
    Channel, SIGNAL_ADDRESS, SIGNALFD_ADDRESS, STATIC_SIGNALS_ADDRESS, UNLESS_FROM,
};
use crate::unseen_signals::{is_ready_for_signals, may_be_outsiders, rank_holds_signalfd};

const SWEEP_POLL: Duration = Duration::from_millis(5);

impl Shared {
    /// Tells the console of a signal from outside the job.
    pub(super) fn note_signal(&self, number: i32) -> Option<mpsc::Receiver<()>> {
        self.note(Channel::Contact, &format!("{SIGNAL_ADDRESS}{number}"))
    }
}

impl Observer {
    pub(super) fn check_bare_taker(&mut self, thread: u32, call: &Call) {
        if self.bare.include(thread)
            && is_ready_for_signals(thread)
            && !self.temporary.is_arriving()
        {
            self.tell(Channel::Contact, STATIC_SIGNALS_ADDRESS);
        }
        self.bare.note(thread, call);
    }

    pub(super) fn before_handling(&mut self, thread: u32, handler: Handler) {
        let address = self.unwrapped.note_handler(thread, handler, self.bare.include(thread));
        // One that the restorer sets again is told as the rank is released.
        if let Some(address) = address.filter(|_| !self.temporary.is_arriving()) {
            self.tell(Channel::Contact, address);
        }
    }

    /// For when the rank runs on after a stop.
    pub(super) fn check_lasting_takers(&mut self, thread: u32) {
        self.unwrapped.remaining().into_iter().for_each(|it| self.tell(Channel::Contact, it));
        if rank_holds_signalfd(thread) {
            self.tell(Channel::Contact, SIGNALFD_ADDRESS);
        }
    }

    pub(super) fn before_signalfd(&self, set: u64) {
        if may_be_outsiders(set) {
            self.tell(Channel::Contact, SIGNALFD_ADDRESS);
        }
    }

    pub(super) fn before_waiting(&mut self, thread: u32, set: u64, waiter: u64) {
        if may_be_outsiders(set)
            && let Some(address) =
                self.unwrapped.note_wait(thread, waiter, self.bare.include(thread))
        {
            self.tell(Channel::Contact, address);
        }
    }

    pub(super) fn before_taking(&self, taken: Taken) {
        let deadline = Instant::now() + SWEEP_TIME_MAX;
        let judge =
            || self.shared.outsiders.lock().unwrap().judge(taken, is_in_own_job, Instant::now());
        loop {
            match judge() {
                Verdict::Harmless => return,
                Verdict::Doubtful(position) => {
                    // The main thread has a doubt to time, even if the console knows this address.
                    self.shared.ring();
                    let address =
                        format!("{SIGNAL_ADDRESS}{}{UNLESS_FROM}{position}", taken.number);
                    return self.tell(Channel::Contact, &address);
                }
                Verdict::MayBeSweep if Instant::now() < deadline => std::thread::sleep(SWEEP_POLL),
                Verdict::MayBeSweep | Verdict::Outsiders => break,
            }
        }
        self.shared.note_signal(taken.number).map(|confirmation| confirmation.recv());
    }

    pub(super) fn before_signal(&mut self, thread: u32, signal: Signal) {
        self.shared.outsiders.lock().unwrap().note_own_sender(thread);
        if (signal.number, signal.receiver) == (libc::SIGTERM, Receiver::Sender) {
            self.shared.has_raised_sigterm.store(true, Ordering::Relaxed);
        }
        let verdict = self.temporary.before_signal(signal);
        self.heed(verdict);
    }
}
