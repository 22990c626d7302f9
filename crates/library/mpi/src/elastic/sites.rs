//! Decides at which of a program's world barriers the world may change.
//!
//! A joiner goes on from the barrier at which it waits, so it may be admitted only there. But an
//! optimiser peels the first pass off a loop that tests `step > 0`, and the joiner's barrier is then a
//! copy that no running rank reaches again. Only the source tells such a copy from a set-up barrier.
//!
//! The reverse also happens: in an interpreter, one site stands for several barriers. What the program
//! calls between its barriers gives that away.

use std::cell::OnceCell;

use causeway_wire::local::CallSite;

use super::source::Source;
use super::stack::Stack;

/// Past this many, no barrier is taken for a copy.
const SITES_MAX: usize = 256;

/// The program has left a loop once it has stayed away for this many times its longest absence.
const ABSENCES_MAX: u64 = 100;

/// When something has happened, in counts of world barriers.
#[derive(Default)]
struct Rhythm {
    /// Zero until it has happened.
    last: u64,
    /// Zero until it recurs.
    longest_absence: u64,
}

impl Rhythm {
    fn beat(&mut self, now: u64) {
        if self.has_begun() {
            self.longest_absence = self.longest_absence.max(now - self.last);
        }
        self.last = now;
    }

    fn has_begun(&self) -> bool {
        self.last > 0
    }

    fn recurs(&self) -> bool {
        self.longest_absence > 0
    }

    fn goes_on(&self, now: u64) -> bool {
        self.recurs() && now - self.last <= ABSENCES_MAX * self.longest_absence
    }
}

/// A call that the program has made.
struct Seen {
    site: CallSite,
    stack: Stack,
    /// Looked up when it is first needed, because that reads the program's file.
    source: OnceCell<Source>,
}

impl Seen {
    fn new(stack: Stack) -> Self {
        Self { site: stack.site(), stack, source: OnceCell::new() }
    }
}

struct Visited {
    call: Seen,
    /// Other calls that the program has made between this barrier and the next.
    witnesses: Vec<Seen>,
    visits: Rhythm,
    /// The visits after which the program asked for the world's size, and those after which it did not.
    heeded: Rhythm,
    ignored: Rhythm,
}

/// Why the world does not change at this barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Objection {
    /// It may at another.
    Elsewhere,
    /// The joiners' barrier is the first, and the program has gone on to a loop without it.
    LeftBehind,
    /// The joiners' barrier may be a copy of this one, or another one in the same macro.
    Unproven,
    Dispatched,
    /// The program asks for its size after only some of its visits to this site.
    Mixed,
}

/// The world barriers that this rank has been to, in the order of their first visits.
pub(super) struct Sites {
    visited: Vec<Visited>,
    barriers: u64,
    here: Option<CallSite>,
    source_of: fn(&Stack) -> Source,
}

impl Sites {
    pub const fn new(source_of: fn(&Stack) -> Source) -> Self {
        Self { visited: Vec::new(), barriers: 0, here: None, source_of }
    }

    /// `has_asked` is whether the program has asked for the world's size since the barrier before.
    /// Says whether this barrier is a new one.
    pub fn visit(&mut self, stack: Stack, has_asked: bool) -> bool {
        let (call, before, now) = (Seen::new(stack), self.barriers, self.barriers + 1);
        if let Some(left) = self.current_mut() {
            (if has_asked { &mut left.heeded } else { &mut left.ignored }).beat(before);
        }
        (self.here, self.barriers) = (Some(call.site), now);
        let is_new = self.current().is_none() && self.visited.len() < SITES_MAX;
        if is_new {
            let [visits, heeded, ignored] = Default::default();
            self.visited.push(Visited { call, witnesses: Vec::new(), visits, heeded, ignored });
        }
        self.current_mut().into_iter().for_each(|here| here.visits.beat(now));
        is_new
    }

    pub fn witness(&mut self, stack: Stack) {
        let call = Seen::new(stack);
        if let Some(Visited { witnesses, .. }) = self.current_mut()
            && witnesses.iter().all(|known| known.site != call.site)
        {
            witnesses.push(call);
        }
    }

    /// Whether ranks that wait at `theirs` may be admitted at the barrier that was visited last.
    /// With `is_vouched`, the user has said that the program has only one.
    pub fn admits(&self, theirs: CallSite, is_vouched: bool) -> Result<(), Objection> {
        let twins = if self.here == Some(theirs) { Vec::new() } else { self.stands_for(theirs)? };
        let Some(here) = self.current().filter(|_| !is_vouched) else { return Ok(()) };
        let witnesses = self.visited.iter().flat_map(|known| &known.witnesses);
        if here.call.stack.is_dispatched(witnesses.map(|witness| &witness.stack)) {
            Err(Objection::Dispatched)
        } else if here.heeded.has_begun() && here.ignored.has_begun() {
            Err(Objection::Mixed)
        } else if !twins.iter().all(|twin| self.ends_a_pass(twin, &twins)) {
            Err(Objection::Unproven)
        } else {
            Ok(())
        }
    }

    /// Whether ranks may leave at the barrier that was visited last. A program that admits joiners at
    /// one barrier need not look at its size after the others.
    pub fn releases(&self, is_vouched: bool) -> Result<(), Objection> {
        let now = self.barriers;
        let is_here = match self.head().filter(|head| head.visits.goes_on(now)) {
            Some(head) => self.is_here(head),
            None => {
                self.current().is_some_and(|here| here.heeded.goes_on(now))
                    || !self.visited.iter().any(|known| known.heeded.goes_on(now))
            }
        };
        let is_mixed = |here: &Visited| here.heeded.goes_on(now) && here.ignored.goes_on(now);
        if !is_here {
            Err(Objection::Elsewhere)
        } else if !is_vouched && self.current().is_some_and(is_mixed) {
            Err(Objection::Mixed)
        } else {
            Ok(())
        }
    }

    fn is_here(&self, known: &Visited) -> bool {
        Some(known.call.site) == self.here
    }

    fn current(&self) -> Option<&Visited> {
        self.visited.iter().find(|known| self.is_here(known))
    }

    fn current_mut(&mut self) -> Option<&mut Visited> {
        self.visited.iter_mut().find(|known| Some(known.call.site) == self.here)
    }

    fn source<'a>(&self, call: &'a Seen) -> &'a Source {
        call.source.get_or_init(|| (self.source_of)(&call.stack))
    }

    /// The first barrier and those that have its place in the source, unless the first has recurred.
    fn twins(&self) -> Vec<&Visited> {
        let first = self.visited.first().filter(|first| !first.visits.recurs());
        let Some(first) = first.filter(|_| (2..SITES_MAX).contains(&self.visited.len())) else {
            return Vec::new();
        };
        let is_twin =
            |known: &&Visited| self.source(&known.call).is_twin_of(self.source(&first.call));
        self.visited.iter().filter(is_twin).collect()
    }

    /// The twins, if `theirs` is the first of them and this barrier is another.
    fn stands_for(&self, theirs: CallSite) -> Result<Vec<&Visited>, Objection> {
        if self.visited.first().is_none_or(|first| first.call.site != theirs) {
            return Err(Objection::Elsewhere);
        }
        let twins = self.twins();
        if twins.iter().any(|twin| self.is_here(twin)) {
            Ok(twins)
        } else if twins.len() == 1 && self.visited.iter().any(|known| known.visits.recurs()) {
            Err(Objection::LeftBehind)
        } else {
            Err(Objection::Elsewhere)
        }
    }

    /// Whether the program leaves their common statement between `twin` and its next barrier. If that
    /// holds for them all, no pass through the statement has two.
    fn ends_a_pass(&self, twin: &Visited, twins: &[&Visited]) -> bool {
        let own = self.source(&twin.call);
        let shared = twins.iter().map(|other| own.shared_depth(self.source(&other.call)));
        let shared = shared.min().unwrap_or(0);
        self.is_here(twin) && !twin.visits.recurs()
            || twin.witnesses.iter().any(|witness| own.is_left_for(self.source(witness), shared))
    }

    /// The barrier at the head of the program's loop: the first, or else its only twin that recurs.
    fn head(&self) -> Option<&Visited> {
        let recurs = |known: &&Visited| known.visits.recurs();
        self.visited.first().filter(recurs).or_else(|| {
            let mut twins = self.twins().into_iter().filter(recurs);
            twins.next().filter(|_| twins.next().is_none())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::source::Call;
    use super::*;

    /// These stand for calls of `MPI_Comm_size`.
    const ASK: u64 = 99;
    const ASK_IN_MACRO: u64 = 19;

    fn stack(number: u64) -> Stack {
        Stack { frames: Vec::new(), script: Some(number), is_opaque: false }
    }

    /// Calls that differ only in their last digit have one position in the source.
    fn after(calls: &[u64]) -> Sites {
        let mut sites = Sites::new(|stack| {
            let identity = stack.script.unwrap();
            Source(vec![Call { position: Some(identity / 10), identity }])
        });
        let mut has_asked = false;
        for &number in calls {
            let asks = matches!(number, ASK | ASK_IN_MACRO);
            if asks {
                sites.witness(stack(number));
            } else {
                sites.visit(stack(number), has_asked);
            }
            has_asked = asks;
        }
        sites
    }

    fn admits(calls: &[u64]) -> Result<(), Objection> {
        after(calls).admits(stack(calls[0]).site(), false)
    }

    fn releases(calls: &[u64]) -> bool {
        after(calls).releases(false).is_ok()
    }

    #[test]
    fn a_peeled_barrier_counts_as_its_original_and_no_other_does() {
        let admits = |calls: &[u64]| admits(calls).is_ok();
        assert!(admits(&[10, 20, 10]));
        assert!(admits(&[10, ASK, 20, 11, ASK, 21, 11]));
        assert!(admits(&[10, ASK, 11, ASK, 12, ASK, 12]), "two peeled passes");
        assert!(!admits(&[10, ASK, 20, 11, ASK, 21, 11, ASK, 21]), "the step's second barrier");
        assert!(!admits(&[10, ASK, 20, ASK, 20, ASK, 20]), "a set-up barrier");
        assert!(!admits(&[10, 11]), "a macro's second barrier, in the first pass");
        assert!(!admits(&[10, 11, ASK, 10, 11]), "the same, in a later pass");
        assert!(!admits(&[10, 11, ASK, 12, 13, ASK, 12, 13]), "the same, in a peeled loop");
        assert!(!admits(&[10, ASK, 11, 12, ASK, 11, 12]), "the same, after the first pass");
    }

    #[test]
    fn a_twin_that_is_reached_without_leaving_the_macro_is_no_copy() {
        assert_eq!(admits(&[10, ASK_IN_MACRO, 11, ASK, 11]), Err(Objection::Unproven));
        assert_eq!(admits(&[10, 11, ASK, 11]), Err(Objection::Unproven));
    }

    #[test]
    fn a_site_that_is_heeded_only_at_times_changes_nothing() {
        let calls = [10, ASK, 10, 10, ASK, 10, 10];
        assert_eq!(admits(&calls), Err(Objection::Mixed));
        assert!(!releases(&calls));
        let after_a_set_up = [10, 10, ASK, 10, ASK, 10];
        assert!(admits(&after_a_set_up).is_err() && releases(&after_a_set_up));
    }

    #[test]
    fn ranks_leave_at_the_head_of_the_loop_if_it_has_one() {
        assert!(releases(&[10, 20, 10]));
        assert!(!releases(&[10, 20, 10, 20]));
        assert!(!releases(&[10, 20, 11, 21, 11, 21]), "a peeled loop");
        assert!(releases(&[10, 20, 30, 20, 30]), "a set-up barrier");
        assert!(releases(&[&[10, 10][..], &[20; 101]].concat()), "a set-up loop");
    }

    #[test]
    fn without_a_head_they_leave_where_the_program_asks_for_its_size() {
        assert!(releases(&[10, 20, ASK, 30, 20, ASK, 30, 20]));
        assert!(!releases(&[10, 20, ASK, 30, 20, ASK, 30]));
    }
}
