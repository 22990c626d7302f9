//! What an object's stamps would be had no snapshot or move touched it.
//!
//! A process sends a [`Report`] to its keeper, which applies it to the [`History`] that all of the node's keepers share.

use super::SystemV;

/// The subject of a [`Report`], whose token is the object's id. The keeper appends an [`Answer`].
pub const STAMPS: &str = "causeway-stamps";

/// The subject by which a new child says that it may have inherited attachments. Its exit will then use those segments.
pub const INHERITED: &str = "causeway-inherited";

/// The time of the last change, and a set's time of the last operation or a segment's maker. A segment's times of
/// attachment and detachment follow, and its last user.
pub type Stamps = [i64; 5];

const CHANGED: usize = 0;
const OPERATED: usize = 1;
const ATTACHED: usize = 2;
const DETACHED: usize = 3;
pub(super) const USER: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Asked,
    Made,
    Attached,
    Detached,
    Gone,
    /// A carrier is about to attach it.
    Borrowed,
    /// A carrier has made it anew, and its neighbours will attach it. The report's `before` has the stamps to show.
    Rebuilt,
    /// The carrier has let it go.
    Returned,
}

const EVENTS: [Event; 8] = {
    use Event::*;
    [Asked, Made, Attached, Detached, Gone, Borrowed, Rebuilt, Returned]
};

/// The stamps are the kernel's around the event, as the reporter sees them.
pub struct Report {
    pub kind: SystemV,
    pub event: Event,
    pub before: Stamps,
    pub after: Stamps,
}

pub struct Answer {
    pub shown: Stamps,
    /// A carrier may have it attached, which the kernel counts.
    pub is_lent: bool,
}

/// A report, an answer or a history, as it is stored.
pub type Words = [[u8; 8]; 12];

fn pack(head: [i64; 2], first: Stamps, second: Stamps) -> Words {
    let mut words = head.into_iter().chain(first).chain(second);
    std::array::from_fn(|_| words.next().unwrap_or_default().to_ne_bytes())
}

fn unpack(words: &Words) -> ([i64; 2], Stamps, Stamps) {
    let word = |at: usize| i64::from_ne_bytes(words[at]);
    let stamps = |from: usize| std::array::from_fn(|at| word(from + at));
    ([word(0), word(1)], stamps(2), stamps(7))
}

impl Answer {
    pub fn encode(&self) -> Words {
        pack([self.is_lent.into(), 0], self.shown, Stamps::default())
    }

    pub fn decode(words: &Words) -> Self {
        let ([is_lent, _], shown, _) = unpack(words);
        Self { shown, is_lent: is_lent != 0 }
    }
}

impl Report {
    pub fn encode(&self) -> Words {
        pack([self.kind as i64, self.event as i64], self.before, self.after)
    }

    pub fn decode(words: &Words) -> Option<Self> {
        let ([kind, event], before, after) = unpack(words);
        let event = EVENTS.into_iter().find(|&it| it as i64 == event)?;
        Some(Self { kind: SystemV::from_number(kind as u8)?, event, before, after })
    }

    /// Fills in a segment's last user, if that is in another pid namespace than the reporter.
    pub fn name_hidden_user(&mut self, name: impl FnOnce() -> Option<u32>) {
        if self.kind == SystemV::Segment
            && self.after[USER] == 0
            && let Some(pid) = name()
        {
            if self.before == self.after {
                self.before[USER] = pid.into();
            }
            self.after[USER] = pid.into();
        }
    }

    /// Gives the object's history from now on, if it needs one. `is_moved` says that its users cannot see each other's pids.
    pub fn apply(&self, old: Option<History>, reporter: u32, is_moved: bool) -> Option<History> {
        let Self { kind, event, before, after } = *self;
        let fresh = |shown, borrower| History { kind, shown, left: after, borrower };
        let mut shown = old.map_or(before, |old| old.show(before));
        match event {
            Event::Asked => old,
            Event::Gone => None,
            Event::Made => is_moved.then(|| fresh(after, None)),
            Event::Borrowed => Some(fresh(shown, Some(reporter))),
            Event::Rebuilt => Some(fresh(before, Some(reporter))),
            Event::Returned => old.map(|_| fresh(shown, None)),
            Event::Attached | Event::Detached => {
                let time = if event == Event::Attached { ATTACHED } else { DETACHED };
                (shown[time], shown[USER]) = (after[time], after[USER]);
                old.map(|old| fresh(shown, old.borrower))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    kind: SystemV,
    shown: Stamps,
    /// The kernel's at the last report. What has changed since is the program's doing, as by `fork` or `semop`.
    left: Stamps,
    /// The carrier's thread. Until that returns it, every attachment that is not reported is Causeway's.
    pub borrower: Option<u32>,
}

impl History {
    pub fn encode(&self) -> Words {
        pack([self.kind as i64, self.borrower.unwrap_or(0).into()], self.shown, self.left)
    }

    pub fn decode(words: &Words) -> Option<Self> {
        let ([kind, borrower], shown, left) = unpack(words);
        let borrower = (borrower != 0).then_some(borrower as u32);
        Some(Self { kind: SystemV::from_number(kind as u8)?, shown, left, borrower })
    }

    /// The stamps to show for those that the kernel gives.
    pub fn show(&self, real: Stamps) -> Stamps {
        let is_lent = self.borrower.is_some();
        let is_same = |at: usize| real[at] == self.left[at];
        let [attached, detached] =
            [ATTACHED, DETACHED].map(|at| is_lent || real[at] <= self.left[at]);
        // A process in another pid namespace that no keeper can name shows as zero.
        let user = is_lent || is_same(USER) || real[USER] == 0 || self.left[USER] == 0;
        let other = self.kind == SystemV::Segment || is_same(OPERATED);
        let is_known = [is_same(CHANGED), other, attached, detached, attached && detached && user];
        std::array::from_fn(|at| if is_known[at] { self.shown[at] } else { real[at] })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(old: Option<History>, event: Event, before: Stamps, after: Stamps) -> Option<History> {
        let report = Report { kind: SystemV::Segment, event, before, after };
        let new = Report::decode(&report.encode()).unwrap().apply(old, 9, false);
        new.map(|it| History::decode(&it.encode()).unwrap())
    }

    #[test]
    fn a_snapshot_is_hidden_and_a_use_in_the_same_second_is_not() {
        let (first, touched) = ([1, 7, 2, 0, 8], [1, 7, 5, 5, 7]);
        let lent = after(None, Event::Borrowed, first, first);
        assert_eq!(lent.unwrap().show([1, 7, 5, 0, 7]), first);
        let returned = after(lent, Event::Returned, touched, touched);
        assert_eq!(returned.unwrap().show(touched), first);
        let used = after(returned, Event::Attached, touched, touched);
        assert_eq!(used.unwrap().show(touched), [1, 7, 5, 0, 7]);
        let forked = [1, 7, 6, 5, 8];
        assert_eq!(returned.unwrap().show(forked), [1, 7, 6, 0, 8]);
        assert_eq!(after(used, Event::Made, first, first), None);
    }
}
