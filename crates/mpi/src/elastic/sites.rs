//! Decides at which of a program's world barriers the world may change.
//!
//! A joiner goes on from the barrier at which it waits, so it may be admitted only there. But an
//! optimiser peels the first pass off a loop that tests `step > 0`, and the joiner's barrier is then a
//! copy that no running rank reaches again. Only the source tells such a copy from a set-up barrier.

use causeway_wire::local::CallSite;

use super::stack::Stack;

/// Past this many, no barrier is taken for a copy.
const SITES_MAX: usize = 256;

/// The program has left a loop once it has stayed away for this many times its longest absence.
const ABSENCES_MAX: u64 = 100;

struct Visited {
    site: CallSite,
    stack: Stack,
    /// Looked up when it is first needed, because that reads the program's file.
    source: Option<u64>,
    /// These two count world barriers. The second is zero until the site recurs.
    last_visit: u64,
    longest_absence: u64,
}

/// The world barriers that this rank has been to, in the order of their first visits.
pub(super) struct Sites {
    visited: Vec<Visited>,
    barriers: u64,
    here: Option<CallSite>,
    source_of: fn(&Stack) -> u64,
}

impl Sites {
    pub const fn new(source_of: fn(&Stack) -> u64) -> Self {
        Self { visited: Vec::new(), barriers: 0, here: None, source_of }
    }

    pub fn visit(&mut self, stack: Stack) -> CallSite {
        let site = *self.here.insert(stack.site());
        self.barriers += 1;
        let last_visit = self.barriers;
        if let Some(known) = self.visited.iter_mut().find(|known| known.site == site) {
            known.longest_absence = known.longest_absence.max(last_visit - known.last_visit);
            known.last_visit = last_visit;
        } else if self.visited.len() < SITES_MAX {
            self.visited.push(Visited {
                site,
                stack,
                source: None,
                last_visit,
                longest_absence: 0,
            });
        }
        site
    }

    /// Whether ranks that wait at `theirs` may be admitted at the barrier that was visited last.
    pub fn admits(&mut self, theirs: CallSite) -> bool {
        let here = self.here;
        here == Some(theirs)
            || self.is_first(theirs) && self.head().is_some_and(|head| Some(head.site) == here)
    }

    /// Whether ranks may leave at the barrier that was visited last. A program that admits joiners at
    /// one barrier need not look at its size after the others.
    pub fn releases(&mut self) -> bool {
        let (here, barriers) = (self.here, self.barriers);
        self.head().is_none_or(|head| {
            Some(head.site) == here
                || barriers - head.last_visit > ABSENCES_MAX * head.longest_absence
        })
    }

    /// Whether `theirs` is the first barrier, and the program has gone on to a loop without it.
    pub fn has_left_behind(&mut self, theirs: CallSite) -> bool {
        self.is_first(theirs)
            && self.head().is_none()
            && self.visited.iter().any(|known| known.longest_absence > 0)
    }

    fn is_first(&self, site: CallSite) -> bool {
        self.visited.first().is_some_and(|first| first.site == site)
    }

    /// The barrier at the head of the program's loop: the first, if that recurs, or else its original.
    fn head(&mut self) -> Option<&Visited> {
        if self.visited.first()?.longest_absence > 0 {
            return self.visited.first();
        }
        if !(2..SITES_MAX).contains(&self.visited.len()) {
            return None;
        }
        for known in &mut self.visited {
            known.source.get_or_insert_with(|| (self.source_of)(&known.stack));
        }
        // The barriers in one use of a macro share a position, so a third leaves the matter open.
        let (first, later) = self.visited.split_first()?;
        let mut twins = later.iter().filter(|known| known.source == first.source);
        twins.next().filter(|twin| twin.longest_absence > 0 && twins.next().is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stack(number: u64) -> Stack {
        Stack { frames: Vec::new(), script: Some(number), is_opaque: false }
    }

    /// Sites that differ only in their last digit have one position in the source.
    fn after(visits: &[u64]) -> Sites {
        let mut sites = Sites::new(|stack| stack.script.unwrap() / 10);
        visits.iter().for_each(|&number| _ = sites.visit(stack(number)));
        sites
    }

    #[test]
    fn a_peeled_barrier_counts_as_its_original_and_no_other_does() {
        let admits = |visits: &[u64]| after(visits).admits(stack(visits[0]).site());
        assert!(admits(&[10, 20, 10]));
        assert!(admits(&[10, 20, 11, 21, 11]));
        assert!(!admits(&[10, 20, 11, 21, 11, 21]), "the step's second barrier");
        assert!(!admits(&[10, 20, 20, 20]), "a set-up barrier");
        assert!(!admits(&[10, 11]), "a macro's second barrier, in the first pass");
        assert!(!admits(&[10, 11, 10, 11]), "the same, in a later pass");
        assert!(!admits(&[10, 11, 12, 13, 12, 13]), "the same, in a peeled loop");
    }

    #[test]
    fn ranks_leave_at_the_head_of_the_loop_if_it_has_one() {
        assert!(after(&[10, 20, 10]).releases());
        assert!(!after(&[10, 20, 10, 20]).releases());
        assert!(!after(&[10, 20, 11, 21, 11, 21]).releases(), "a peeled loop");
        assert!(after(&[10, 20, 30, 20, 30]).releases(), "a set-up barrier");
        assert!(after(&[&[10, 10][..], &[20; 101]].concat()).releases(), "a set-up loop");
    }
}
