//! Decides at which of a program's world barriers the world may change.
//!
//! Only the user can say where a step begins. The calls' sites check that word, and keep a joiner, which
//! goes on from the barrier at which it waits, from being admitted at another.
//!
//! An optimiser peels the first pass off a loop that tests `step > 0`, and the program's first barrier is then
//! a copy that no running rank reaches again. Only the source tells such a copy from a set-up barrier.

use std::cell::OnceCell;

use causeway_wire::local::CallSite;

use super::source::Source;
use super::stack::Stack;

/// Past this many, no barrier is taken for a copy.
const SITES_MAX: usize = 256;

/// The user's word on where a step begins.
#[derive(Clone, Copy)]
pub(super) enum Steps {
    Unsaid,
    /// At the first barrier, and after each such number of them.
    Every(u64),
    /// At a loop's only barrier. Others may come before the loop.
    OneInLoop,
}

/// A barrier that the program has been to.
struct Visited {
    site: CallSite,
    stack: Stack,
    /// Looked up when it is first needed, because that reads the program's file.
    source: OnceCell<Source>,
    recurs: bool,
    /// The program has gone back to an earlier barrier since it first came here.
    is_inner: bool,
    /// The program has asked for the world's size after a visit.
    is_heeded: bool,
    /// The number of the last visit, and the fewest barriers from one to the next while all was well.
    last_visit: u64,
    gap_min: Option<u64>,
}

impl Visited {
    fn new(site: CallSite, stack: Stack) -> Self {
        Self {
            site,
            stack,
            source: OnceCell::new(),
            recurs: false,
            is_inner: false,
            is_heeded: false,
            last_visit: 0,
            gap_min: None,
        }
    }
}

/// Why the world does not change at this barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Objection {
    /// It may at another.
    Elsewhere,
    /// The user has not said where a step begins.
    Unsaid,
    /// The joiners' barrier is the first, and the program has gone on to a loop without it.
    LeftBehind,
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
            source_of,
        }
    }

    /// `has_asked` is whether the program has asked for the world's size since the barrier before.
    /// `is_told` is whether a call has failed for a member that is dead and still in the world.
    /// Gives the number of this visit, counted from one.
    pub fn visit(&mut self, stack: Stack, has_asked: bool, is_told: bool) -> u64 {
        let site = stack.site();
        if let Some(left) = self.current_mut() {
            left.is_heeded |= has_asked;
        }
        self.here = Some(site);
        self.visits += 1;
        let later = self.visited.iter_mut().skip_while(|it| it.site != site).skip(1);
        later.for_each(|known| known.is_inner = true);
        self.current_mut().into_iter().for_each(|here| here.recurs = true);
        if self.current().is_none() && self.visited.len() < SITES_MAX {
            self.visited.push(Visited::new(site, stack));
        }
        let visit = self.visits;
        if let Some(here) = self.current_mut() {
            let gap = visit - std::mem::replace(&mut here.last_visit, visit);
            if here.recurs && !is_told {
                here.gap_min = Some(here.gap_min.map_or(gap, |least| least.min(gap)));
            }
        }
        if !is_told {
            self.keeping.clear();
        }
        visit
    }

    /// Whether the barrier that was visited last is the place for a join whose ranks wait at `joiners`, or else for a leave.
    pub fn suits(&self, steps: Steps, joiners: Option<CallSite>) -> Result<(), Objection> {
        match steps {
            Steps::Unsaid => return Err(Objection::Unsaid),
            Steps::Every(barriers) => self.begins_step(barriers)?,
            Steps::OneInLoop if joiners.is_none() && !self.heads_a_loop() => {
                return Err(Objection::Elsewhere);
            }
            // A set-up barrier may share the loop's macro, and so its place in the source.
            Steps::OneInLoop if joiners.is_some_and(|theirs| self.here != Some(theirs)) => {
                let is_left = self.visited.iter().any(|it| Some(it.site) == joiners && !it.recurs);
                let is_left = is_left && self.heads_a_loop();
                return Err(if is_left { Objection::LeftBehind } else { Objection::Elsewhere });
            }
            Steps::OneInLoop => {}
        }
        joiners.map_or(Ok(()), |theirs| self.stands_for(theirs))
    }

    /// Whether the world may lose its dead at the barrier that was visited last. In mid-step that would
    /// leave their share out with no error. Ask once a visit.
    pub fn judge_dead(&mut self, steps: Steps, is_told: bool) -> Dead {
        let barriers = match steps {
            Steps::Every(barriers) => barriers,
            Steps::OneInLoop if self.heads_a_loop() || self.is_at_first() => return Dead::Drop,
            Steps::OneInLoop | Steps::Unsaid => return Dead::in_doubt(is_told),
        };
        let Some(here) = self.current() else { return Dead::in_doubt(is_told) };
        let (site, is_at_first) = (here.site, self.is_at_first());
        // Survivors that give a step up skip barriers, so a call that comes once a step restarts the count.
        if is_at_first && here.gap_min >= Some(barriers) {
            self.first_of_count = self.visits;
        }
        let word = match self.begins_step(barriers) {
            Ok(()) => Dead::Drop,
            // With a wrong count no step may ever begin.
            Err(Objection::Miscounted) => Dead::in_doubt(is_told),
            // Nor would one in a program that recovers in a loop of its own.
            Err(_) if self.keeping.contains(&site) => Dead::DropInDoubt,
            Err(_) => {
                self.keeping.extend(Some(site).filter(|_| is_told && !is_at_first));
                return Dead::Keep;
            }
        };
        self.keeping.clear();
        word
    }

    /// A joiner's first barrier begins a step, as a founder's does, so all ranks count alike.
    fn begins_step(&self, barriers: u64) -> Result<(), Objection> {
        if !(self.visits - self.first_of_count).is_multiple_of(barriers) {
            return Err(Objection::Elsewhere);
        }
        self.is_at_first().then_some(()).ok_or(Objection::Miscounted)
    }

    /// A loop that lies inside another, or goes on with a size that an earlier one asked for, is no loop of steps.
    fn heads_a_loop(&self) -> bool {
        let never_asks = self.visited.iter().all(|known| !known.is_heeded);
        self.current().is_some_and(|it| it.recurs && !it.is_inner && (it.is_heeded || never_asks))
    }

    fn is_at_first(&self) -> bool {
        self.visited.first().is_some_and(|first| self.stands_for(first.site).is_ok())
    }

    /// Whether the barrier that was visited last is `theirs`, or the loop's barrier of which `theirs` is the peeled copy.
    fn stands_for(&self, theirs: CallSite) -> Result<(), Objection> {
        if self.here == Some(theirs) {
            return Ok(());
        }
        let first = self.visited.first().filter(|first| first.site == theirs && !first.recurs);
        let first = first.filter(|_| self.visited.len() < SITES_MAX).ok_or(Objection::Elsewhere)?;
        let is_twin = |known: &Visited| self.source(known).is_twin_of(self.source(first));
        let others = &self.visited[1..];
        if self.current().is_some_and(is_twin) {
            Ok(())
        } else if others.iter().any(|known| known.recurs) && !others.iter().any(is_twin) {
            Err(Objection::LeftBehind)
        } else {
            Err(Objection::Elsewhere)
        }
    }

    fn current(&self) -> Option<&Visited> {
        self.visited.iter().find(|known| Some(known.site) == self.here)
    }

    fn current_mut(&mut self) -> Option<&mut Visited> {
        self.visited.iter_mut().find(|known| Some(known.site) == self.here)
    }

    fn source<'a>(&self, known: &'a Visited) -> &'a Source {
        known.source.get_or_init(|| (self.source_of)(&known.stack))
    }
}

#[cfg(test)]
mod tests {
    use super::super::source::Call;
    use super::*;

    /// Stands for a call of `MPI_Comm_size`.
    const ASK: u64 = 99;

    fn stack(number: u64) -> Stack {
        Stack { frames: Vec::new(), script: Some(number) }
    }

    /// Calls that differ only in their last digit have one position in the source.
    fn after(calls: &[u64]) -> Sites {
        let mut sites = Sites::new(|stack| {
            let identity = stack.script.unwrap();
            Source(vec![Call { position: Some(identity / 10), identity }])
        });
        let mut has_asked = false;
        for &number in calls {
            if number != ASK {
                sites.visit(stack(number), has_asked, false);
            }
            has_asked = number == ASK;
        }
        sites
    }

    fn admits(calls: &[u64], steps: Steps) -> Result<(), Objection> {
        after(calls).suits(steps, Some(stack(calls[0]).site()))
    }

    #[test]
    fn no_barrier_changes_the_world_unannounced_without_the_users_word() {
        for calls in [&[10][..], &[10, ASK, 10, ASK, 10], &[10, 20, 10]] {
            assert_eq!(admits(calls, Steps::Unsaid), Err(Objection::Unsaid));
            assert_eq!(after(calls).suits(Steps::Unsaid, None), Err(Objection::Unsaid));
            assert_eq!(after(calls).judge_dead(Steps::Unsaid, false), Dead::KeepInDoubt);
            assert_eq!(after(calls).judge_dead(Steps::Unsaid, true), Dead::DropInDoubt);
        }
    }

    #[test]
    fn a_peeled_barrier_counts_as_its_original_and_no_other_does() {
        let admits = |calls: &[u64]| after(calls).stands_for(stack(calls[0]).site());
        assert_eq!(admits(&[10, 20, 10]), Ok(()));
        assert_eq!(admits(&[10, 20, 11, 21, 11]), Ok(()));
        assert_eq!(admits(&[10, 11, 12, 12]), Ok(()), "two peeled passes");
        assert_eq!(admits(&[10, 20, 11, 21, 11, 21]), Err(Objection::Elsewhere));
        assert_eq!(admits(&[10, 20, 20]), Err(Objection::LeftBehind), "a set-up barrier");
        assert_eq!(admits(&[10, 11, 10, 11]), Err(Objection::Elsewhere), "a macro's second");
    }

    #[test]
    fn where_a_barrier_may_come_before_the_loop_no_copy_admits_joiners() {
        assert_eq!(admits(&[10, ASK, 10], Steps::OneInLoop), Ok(()));
        assert_eq!(admits(&[10, 11, ASK, 11], Steps::OneInLoop), Err(Objection::LeftBehind));
        assert_eq!(admits(&[10, 11, ASK, 11], Steps::Every(1)), Ok(()));
    }

    #[test]
    fn with_a_count_a_step_begins_at_every_nth_barrier_if_that_is_the_first_ones_call() {
        let heads = |calls: &[u64], barriers| {
            let steps = Steps::Every(barriers);
            let begins = |&length: &usize| after(&calls[..length]).suits(steps, None).is_ok();
            Vec::from_iter((1..=calls.len()).filter(begins))
        };
        assert_eq!(heads(&[10; 3], 1), [1, 2, 3]);
        assert_eq!(heads(&[10; 7], 3), [1, 4, 7]);
        assert_eq!(heads(&[10, 10, 20, 10, 10, 20, 10], 3), [1, 4, 7]);
        assert_eq!(heads(&[10, 20, 11, 21, 11], 2), [1, 3, 5], "a peeled loop");
        assert_eq!(heads(&[10, 20, 20, 10], 1), [1, 4], "an inner loop");
        for barriers in [1, 2] {
            let after_a_set_up = after(&[10, 20, 20]).suits(Steps::Every(barriers), None);
            assert_eq!(after_a_set_up, Err(Objection::Miscounted));
        }
    }

    #[test]
    fn with_one_barrier_in_a_loop_ranks_leave_only_in_a_loop_of_steps() {
        let releases = |calls: &[u64]| after(calls).suits(Steps::OneInLoop, None).is_ok();
        assert!(!releases(&[10]) && !releases(&[10, 20]), "they may be the set-up's");
        assert!(releases(&[10, 20, 20]) && releases(&[10, ASK, 20, ASK, 20]));
        assert!(releases(&[10, ASK, 10, ASK, 20, ASK, 20]), "a second loop");
        assert!(!releases(&[10, ASK, 10, ASK, 20, 20]), "it goes by the first one's size");
        assert!(!releases(&[10, ASK, 20, ASK, 10, ASK, 20]), "a step's second barrier");
    }

    #[test]
    fn the_dead_are_dropped_unannounced_only_where_a_step_begins() {
        let judge = |calls: &[u64], steps| after(calls).judge_dead(steps, false);
        let two = Steps::Every(2);
        assert_eq!([judge(&[10], two), judge(&[10, 20, 10], two)], [Dead::Drop; 2]);
        assert_eq!([judge(&[10, 20], two), judge(&[10, 20, 10, 20], two)], [Dead::Keep; 2]);
        assert_eq!(judge(&[10, 20, 20], two), Dead::KeepInDoubt, "the count is wrong");
        assert_eq!(judge(&[10, ASK, 20, ASK, 20], Steps::OneInLoop), Dead::Drop);
        assert_eq!(judge(&[10, ASK, 20, 20], Steps::OneInLoop), Dead::KeepInDoubt);
    }

    #[test]
    fn survivors_get_their_new_world_however_they_recover() {
        let drops = |barriers, recovery: &[u64]| {
            let mut sites = after(&[10, 20, 30][..barriers].repeat(2));
            sites.visit(stack(10), false, false);
            Vec::from_iter(recovery.iter().map(|&call| {
                sites.visit(stack(call), true, true);
                Dead::are_dropped_by(sites.judge_dead(Steps::Every(barriers as u64), true) as u64)
            }))
        };
        assert_eq!(drops(2, &[20, 10]), [false, true], "they finish the step");
        assert_eq!(drops(2, &[10]), [true], "they give it up");
        assert_eq!(drops(3, &[20, 20]), [false, true], "they try a part of it again");
        assert_eq!(drops(1, &[40]), [true], "they have a barrier for the purpose");
    }
}
