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
    recurs: bool,
    /// The program has gone back to an earlier barrier since it first came here.
    is_inner: bool,
    /// The program has asked for the world's size after a visit, and has not after one.
    is_heeded: bool,
    is_ignored: bool,
    /// The program has come here with no error to recover from.
    is_ordinary: bool,
    /// The number of the last visit, and the fewest barriers from one to the next while all was well.
    last_visit: u64,
    gap_min: Option<u64>,
}

impl Visited {
    fn new(call: Seen) -> Self {
        Self {
            call,
            witnesses: Vec::new(),
            recurs: false,
            is_inner: false,
            is_heeded: false,
            is_ignored: false,
            is_ordinary: false,
            last_visit: 0,
            gap_min: None,
        }
    }

    fn is_mixed(&self) -> bool {
        self.is_heeded && self.is_ignored
    }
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
    /// The first barrier after which it asked has not come round again. That may have been a set-up
    /// barrier, or the head of a step whose inner loop this is.
    Headless,
    /// By the user's count a step begins here, but the first one began at another call.
    Miscounted,
}

/// A survivor's word on whether the world may lose its dead at a barrier. The greatest prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dead {
    Drop,
    /// This barrier may begin a step or lie inside one, and this rank has had an error.
    DropInDoubt,
    /// The same, with no error so far.
    KeepInDoubt,
    Keep,
}

impl Dead {
    fn in_doubt(is_told: bool) -> Self {
        if is_told { Self::DropInDoubt } else { Self::KeepInDoubt }
    }

    pub fn are_dropped_by(greatest: u64) -> bool {
        greatest <= Self::DropInDoubt as u64
    }
}

/// The world barriers that this rank has been to, in the order of their first visits.
pub(super) struct Sites {
    visited: Vec<Visited>,
    here: Option<CallSite>,
    visits: u64,
    /// The visit from which steps are counted.
    first_of_count: u64,
    /// The barriers that have kept the dead since the program was told of them, and since a step last began.
    keeping: Vec<CallSite>,
    /// The last visit at which the dead were judged.
    last_judged: u64,
    /// How many visits in the present run of those came after a question for the world's size.
    questions_since_death: u64,
    source_of: fn(&Stack) -> Source,
}

impl Sites {
    pub const fn new(source_of: fn(&Stack) -> Source) -> Self {
        Self {
            visited: Vec::new(),
            here: None,
            visits: 0,
            first_of_count: 1,
            keeping: Vec::new(),
            last_judged: 0,
            questions_since_death: 0,
            source_of,
        }
    }

    /// `has_asked` is whether the program has asked for the world's size since the barrier before.
    /// `is_told` is whether a call has failed for a member that is dead and still in the world.
    /// Says whether this barrier is a new one.
    pub fn visit(&mut self, stack: Stack, has_asked: bool, is_told: bool) -> bool {
        let call = Seen::new(stack);
        if let Some(left) = self.current_mut() {
            left.is_heeded |= has_asked;
            left.is_ignored |= !has_asked;
        }
        self.here = Some(call.site);
        if self.last_judged != self.visits {
            self.questions_since_death = 0;
        }
        self.questions_since_death += u64::from(has_asked);
        self.visits += 1;
        let later = self.visited.iter_mut().skip_while(|it| it.call.site != call.site).skip(1);
        later.for_each(|known| known.is_inner = true);
        self.current_mut().into_iter().for_each(|here| here.recurs = true);
        let is_new = self.current().is_none() && self.visited.len() < SITES_MAX;
        if is_new {
            self.visited.push(Visited::new(call));
        }
        let visit = self.visits;
        if let Some(here) = self.current_mut() {
            let gap = visit - std::mem::replace(&mut here.last_visit, visit);
            here.is_ordinary |= !is_told;
            if here.recurs && !is_told {
                here.gap_min = Some(here.gap_min.map_or(gap, |least| least.min(gap)));
            }
        }
        if !is_told {
            self.keeping.clear();
        }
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
        } else if here.is_mixed() {
            Err(Objection::Mixed)
        } else if !twins.iter().all(|twin| self.ends_a_pass(twin, &twins)) {
            Err(Objection::Unproven)
        } else {
            Ok(())
        }
    }

    /// Whether a step begins at the barrier that was visited last, if each has `barriers` of them. A joiner's
    /// first barrier begins a step, as a founder's does, so all ranks count alike.
    pub fn begins_step(&self, barriers: u64) -> Result<(), Objection> {
        if !(self.visits - self.first_of_count).is_multiple_of(barriers) {
            return Err(Objection::Elsewhere);
        }
        self.is_at_first().then_some(()).ok_or(Objection::Miscounted)
    }

    fn is_at_first(&self) -> bool {
        self.visited.first().is_some_and(|first| self.admits(first.call.site, true).is_ok())
    }

    /// Whether the world may lose its dead at the barrier that was visited last. In mid-step that would
    /// leave their share out with no error. Ask once a visit.
    pub fn judge_dead(&mut self, barriers: Option<u64>, is_vouched: bool, is_told: bool) -> Dead {
        self.last_judged = self.visits;
        let Some(here) = self.current() else {
            return if is_told { Dead::Drop } else { Dead::Keep };
        };
        let (site, is_for_recovery) = (here.call.site, !here.is_ordinary);
        let begins_step = match barriers {
            // Survivors that give a step up skip barriers, so a call that comes once a step restarts the count.
            Some(barriers) if here.gap_min >= Some(barriers) && self.is_at_first() => {
                self.first_of_count = self.visits;
                true
            }
            Some(barriers) => self.begins_step(barriers).is_ok(),
            None if self.visits == 1 => true,
            None => match self.releases(is_vouched) {
                Ok(()) => true,
                // A whole step lies between two questions. If no call of that has failed, none will.
                Err(Objection::Mixed) if !is_told && self.questions_since_death < 2 => false,
                Err(Objection::Mixed) => {
                    self.keeping.clear();
                    return Dead::in_doubt(is_told);
                }
                Err(_) if self.may_head_a_later_loop(here) => {
                    self.keeping.clear();
                    return Dead::in_doubt(is_told);
                }
                Err(Objection::Headless) if is_told => {
                    self.keeping.clear();
                    return Dead::DropInDoubt;
                }
                Err(_) => false,
            },
        };
        // A program that recovers in a loop of its own would never reach the next step.
        if begins_step || is_for_recovery && barriers.is_none() || self.keeping.contains(&site) {
            self.keeping.clear();
            return if begins_step { Dead::Drop } else { Dead::DropInDoubt };
        }
        if is_told && !(barriers.is_some() && self.is_at_first()) {
            self.keeping.push(site);
        }
        Dead::Keep
    }

    fn may_head_a_later_loop(&self, barrier: &Visited) -> bool {
        barrier.recurs && !barrier.is_inner && (barrier.is_heeded || self.first_heeded().is_none())
    }

    /// Whether ranks may leave at the barrier that was visited last. A step begins at the first barrier
    /// after which the program has asked for its size. It may use that size beyond any later one.
    pub fn releases(&self, is_vouched: bool) -> Result<(), Objection> {
        let here = self.current().ok_or(Objection::Elsewhere)?;
        let head = match self.first_heeded() {
            Some(first) if first.recurs => Some(first),
            Some(first) => self.recurring_twin(first),
            None => self.visited.iter().find(|known| known.recurs),
        };
        match head {
            // The program may have gone on to another loop.
            _ if is_vouched && here.recurs && here.is_heeded && !here.is_inner => Ok(()),
            Some(head) if !self.is_here(head) => Err(Objection::Elsewhere),
            Some(_) if here.is_mixed() && !is_vouched => Err(Objection::Mixed),
            None if !here.recurs => Err(Objection::Elsewhere),
            None if !is_vouched => Err(Objection::Headless),
            _ => Ok(()),
        }
    }

    /// A peeled first pass counts if the loop's own barrier does.
    fn first_heeded(&self) -> Option<&Visited> {
        let heeded = || self.visited.iter().filter(|known| known.is_heeded);
        self.visited.iter().find(|known| {
            known.is_heeded || !known.recurs && heeded().any(|other| self.are_twins(known, other))
        })
    }

    /// The loop's barrier of which `peeled` is a copy, if there is just one.
    fn recurring_twin(&self, peeled: &Visited) -> Option<&Visited> {
        let mut twins = self.visited.iter().filter(|it| it.recurs && self.are_twins(it, peeled));
        twins.next().filter(|_| twins.next().is_none())
    }

    fn are_twins(&self, one: &Visited, other: &Visited) -> bool {
        self.source(&one.call).is_twin_of(self.source(&other.call))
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
        let first = self.visited.first().filter(|first| !first.recurs);
        let Some(first) = first.filter(|_| (2..SITES_MAX).contains(&self.visited.len())) else {
            return Vec::new();
        };
        self.visited.iter().filter(|known| self.are_twins(known, first)).collect()
    }

    /// The twins, if `theirs` is the first of them and this barrier is another.
    fn stands_for(&self, theirs: CallSite) -> Result<Vec<&Visited>, Objection> {
        if self.visited.first().is_none_or(|first| first.call.site != theirs) {
            return Err(Objection::Elsewhere);
        }
        let twins = self.twins();
        if twins.iter().any(|twin| self.is_here(twin)) {
            Ok(twins)
        } else if twins.len() == 1 && self.visited.iter().any(|known| known.recurs) {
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
        self.is_here(twin) && !twin.recurs
            || twin.witnesses.iter().any(|witness| own.is_left_for(self.source(witness), shared))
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
                sites.visit(stack(number), has_asked, false);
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
        assert!(admits(&after_a_set_up).is_err() && !releases(&after_a_set_up));
        assert_eq!(after(&after_a_set_up).releases(true), Ok(()));
    }

    #[test]
    fn with_a_count_a_step_begins_at_every_nth_barrier_if_that_is_the_first_ones_call() {
        let heads = |calls: &[u64], barriers| {
            let begins = |&length: &usize| after(&calls[..length]).begins_step(barriers).is_ok();
            Vec::from_iter((1..=calls.len()).filter(begins))
        };
        assert_eq!(heads(&[10; 7], 3), [1, 4, 7]);
        assert_eq!(heads(&[10, 10, 20, 10, 10, 20, 10], 3), [1, 4, 7]);
        assert_eq!(heads(&[10, 20, 11, 21, 11], 2), [1, 3, 5], "a peeled loop");
        assert_eq!(
            after(&[10, 20, 20]).begins_step(2),
            Err(Objection::Miscounted),
            "a set-up barrier"
        );
    }

    #[test]
    fn ranks_leave_at_the_head_of_the_loop_if_it_has_one() {
        assert!(!releases(&[10]), "it may end the set-up");
        assert!(releases(&[10, 20, 10]));
        assert!(!releases(&[10, 20, 10, 20]));
        assert!(!releases(&[10, 20, 11, 21, 11, 21]), "a peeled loop");
        assert!(releases(&[10, 20, 30, 20]), "a set-up barrier");
        assert!(releases(&[10, 10, 20, ASK, 20]), "a set-up loop");
    }

    #[test]
    fn they_leave_only_at_the_first_barrier_after_which_the_program_asked_for_its_size() {
        assert!(releases(&[10, 20, ASK, 30, 20, ASK, 30, 20]));
        assert!(!releases(&[10, 20, ASK, 30, 20, ASK, 30]));
        assert!(!releases(&[10, ASK, 20]), "the first step's second barrier");
        assert!(releases(&[10, 20, ASK, 30, ASK, 20]));
        assert!(!releases(&[10, 20, ASK, 30, ASK, 20, ASK, 30]), "it asks again in mid-step");
        let long_solve = [&[10, ASK, 20, ASK, 10, ASK][..], &[20, ASK].repeat(1000), &[20]];
        assert!(!releases(&long_solve.concat()));
        let peeled = [10, 20, ASK, 11, ASK, 21, ASK, 11];
        assert!(releases(&peeled) && !releases(&[&peeled[..], &[ASK, 21]].concat()));
    }

    #[test]
    fn the_dead_are_dropped_unannounced_only_where_a_step_begins() {
        for count in [None, Some(2)] {
            let drops = |calls: &[u64]| after(calls).judge_dead(count, false, false) == Dead::Drop;
            assert!(drops(&[10]) && drops(&[10, ASK, 20, 10]));
            assert!(!drops(&[10, ASK, 20]) && !drops(&[10, ASK, 20, 10, ASK, 20]));
            assert!(drops(&[10, 20, 10]), "it never asks the world itself");
            assert!(!drops(&[10, 20]) && !drops(&[10, 20, 10, 20]));
        }
    }

    #[test]
    fn a_loop_that_may_lie_inside_a_step_drops_the_dead_after_an_error_or_on_the_users_word() {
        for steps in 1..3 {
            let calls = [&[10, ASK].repeat(steps)[..], &[20, ASK, 20]].concat();
            let judge = |is_vouched, is_told| after(&calls).judge_dead(None, is_vouched, is_told);
            assert_eq!(judge(false, false), Dead::KeepInDoubt);
            assert_eq!(judge(false, true), Dead::DropInDoubt);
            assert_eq!(judge(true, false), Dead::Drop);
        }
    }

    #[test]
    fn a_site_that_is_heeded_only_at_times_keeps_the_dead_in_silence_for_one_step() {
        let mut sites = after(&[10, ASK, 10, 10, ASK, 10]);
        let words = [false, true, false, true].map(|has_asked| {
            sites.visit(stack(10), has_asked, false);
            sites.judge_dead(None, false, false)
        });
        assert_eq!(words, [Dead::Keep, Dead::Keep, Dead::Keep, Dead::KeepInDoubt]);
    }

    #[test]
    fn survivors_get_their_new_world_however_they_recover() {
        let drops = |count, recovery: &[u64]| {
            let mut sites = after(&[10, ASK, 20, 10]);
            Vec::from_iter(recovery.iter().map(|&call| {
                sites.visit(stack(call), true, true);
                Dead::are_dropped_by(sites.judge_dead(count, false, true) as u64)
            }))
        };
        for count in [None, Some(2)] {
            assert_eq!(drops(count, &[20, 10]), [false, true], "they finish the step");
            assert_eq!(drops(count, &[10]), [true], "they give it up");
            assert_eq!(drops(count, &[20, 20]), [false, true], "they try its second half again");
        }
        assert_eq!(drops(None, &[30]), [true], "they have a barrier for the purpose");
    }

    #[test]
    fn a_barrier_that_is_first_reached_after_an_error_may_lie_inside_a_step() {
        let mut sites = after(&[10, ASK, 10, ASK, 20, ASK, 20]);
        sites.visit(stack(30), false, true);
        assert_eq!(sites.judge_dead(None, false, true), Dead::DropInDoubt);
    }

    #[test]
    fn a_second_loop_releases_on_the_users_word() {
        let sites = after(&[&[10, ASK, 10, ASK][..], &[20, ASK].repeat(1000), &[20]].concat());
        assert!(sites.releases(false).is_err());
        assert_eq!(sites.releases(true), Ok(()));
        let in_mid_step = after(&[10, ASK, 20, ASK, 10, ASK, 20, ASK, 20]);
        assert_eq!(in_mid_step.releases(true), Err(Objection::Elsewhere));
    }

    #[test]
    fn a_loop_that_may_lie_inside_the_first_step_releases_only_on_the_users_word() {
        let sites = after(&[10, ASK, 20, ASK, 20, ASK, 20]);
        assert_eq!(
            (sites.releases(false), sites.releases(true)),
            (Err(Objection::Headless), Ok(()))
        );
    }
}
