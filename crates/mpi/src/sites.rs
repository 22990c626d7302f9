//! Recognises the barrier at which joiners wait, even when the compiler has made two copies of it.
//!
//! An optimiser peels the first pass off a loop that tests `step > 0`. A joiner's first barrier is
//! then a copy that no running rank reaches again, and its address is no different in kind from that
//! of a real set-up barrier. What follows tells them apart: every rank has been through both copies,
//! and after each it made the same collective calls, starting from the same buffer, and came to the
//! same next barrier.

use std::hash::{Hash, Hasher};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use causeway_wire::local::CallSite;
use rustc_hash::FxHasher;

use crate::handle::locked;

/// A copy that has not been recognised after this many barriers never is.
const TRACED_BARRIERS_MAX: u32 = 1024;

/// What a rank did between two world barriers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Trace {
    first_buffer: Option<usize>,
    /// A hash of the collective calls' names, in order.
    collectives: u64,
    /// The number of messages may change with the size of the world, so it is not counted.
    point_to_point: bool,
}

static TRACING: AtomicBool = AtomicBool::new(false);
static TRACE: Mutex<Option<Trace>> = Mutex::new(None);

/// The program has passed a buffer to a call.
#[inline]
pub fn note_buffer(address: usize) {
    if TRACING.load(Relaxed) {
        locked(&TRACE).get_or_insert_default().first_buffer.get_or_insert(address);
    }
}

/// The program has made a call.
#[inline]
pub fn note_call(call: &str) {
    if TRACING.load(Relaxed) {
        trace_call(call);
    }
}

#[cold]
fn trace_call(call: &str) {
    let mut trace = locked(&TRACE);
    let trace = trace.get_or_insert_default();
    match Purpose::of(call) {
        Purpose::Message => trace.point_to_point = true,
        Purpose::Collective => {
            let mut hasher = FxHasher::default();
            (trace.collectives, call).hash(&mut hasher);
            trace.collectives = hasher.finish();
        }
        Purpose::Completion | Purpose::Other => {}
    }
}

/// What a call is for, as its name tells.
#[derive(PartialEq, Eq)]
pub(crate) enum Purpose {
    Message,
    Collective,
    Completion,
    Other,
}

impl Purpose {
    pub fn of(call: &str) -> Self {
        let call = call.to_ascii_lowercase();
        let has = |stems: &[&str]| stems.iter().any(|stem| call.contains(stem));
        if has(&["_init", "_cancelled", "_local", "finalized"]) {
            Purpose::Other
        } else if has(&["send", "recv", "mpi_start"]) {
            Purpose::Message
        } else if has(&["barrier", "bcast", "reduce", "gather", "scatter", "alltoall", "scan"]) {
            Purpose::Collective
        } else if has(&["probe", "mpi_wait", "mpi_test", "mpi_finalize"]) {
            Purpose::Completion
        } else {
            Purpose::Other
        }
    }
}

/// The world barriers that this rank has been to.
#[derive(Default)]
pub(crate) struct Sites {
    first: Option<CallSite>,
    /// What followed the first, and the barrier that it led to.
    after_first: Option<(Trace, CallSite)>,
    previous: Option<CallSite>,
    /// The barrier in the loop, of which the first is a copy.
    original: Option<CallSite>,
    first_recurs: bool,
    visits: u32,
}

impl Sites {
    /// Whether each barrier's site matters, and not only while joiners wait.
    pub fn are_watched(&self) -> bool {
        !self.first_recurs && (self.original.is_some() || self.visits < TRACED_BARRIERS_MAX)
    }

    pub fn visit(&mut self, here: CallSite) {
        self.record(here, locked(&TRACE).take().unwrap_or_default());
        TRACING.store(self.are_watched() && self.original.is_none(), Relaxed);
    }

    fn record(&mut self, here: CallSite, trace: Trace) {
        self.visits = self.visits.saturating_add(1);
        let Some(previous) = self.previous.replace(here) else { return self.first = Some(here) };
        self.first_recurs |= self.first == Some(here);
        let after_first = *self.after_first.get_or_insert((trace, here));
        if Some(previous) != self.first
            && after_first == (trace, here)
            && trace.first_buffer.is_some()
        {
            self.original.get_or_insert(previous);
        }
    }

    /// Whether ranks that wait at `theirs` may be admitted at the barrier that was visited last.
    pub fn admit(&self, theirs: CallSite) -> bool {
        let is_copy = self.first == Some(theirs) && !self.first_recurs;
        self.previous == Some(theirs) || is_copy && self.original == self.previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each visit is a site, and the buffer that was used on the way to it.
    fn admits_at_the_end(visits: &[(u64, Option<usize>)]) -> bool {
        let mut sites = Sites::default();
        for &(site, first_buffer) in visits {
            sites.record(CallSite(site), Trace { first_buffer, ..Trace::default() });
        }
        sites.admit(CallSite(1))
    }

    #[test]
    fn a_peeled_barrier_counts_as_its_original_and_no_other_does() {
        let (step, settings) = (Some(8), Some(16));
        assert!(admits_at_the_end(&[(1, None), (2, step), (2, step)]));
        assert!(!admits_at_the_end(&[(1, None), (2, None), (2, step)]), "a set-up barrier");
        assert!(!admits_at_the_end(&[(1, None), (2, settings), (2, step)]), "other set-up");
        assert!(!admits_at_the_end(&[(1, None), (2, None), (2, None)]), "no evidence");
        assert!(!admits_at_the_end(&[(1, None), (2, step), (2, step), (1, step), (2, step)]));
    }
}
