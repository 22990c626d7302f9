//! What an object's stamps would be had no snapshot or move touched it.
//!
//! A process sends a [`Report`] to its keeper, which applies it to the [`History`] that all of the node's keepers share.

use super::SystemV;

/// The subject of a [`Report`], whose token is the object's id. The keeper appends the stamps to show.
pub const STAMPS: &str = "causeway-stamps";

/// The time of the last change, and a set's time of the last operation or a segment's maker. A segment's times of
/// attachment and detachment follow, and its last user.
pub type Stamps = [i64; 5];

const CHANGED: usize = 0;
const OPERATED: usize = 1;
const ATTACHED: usize = 2;
const DETACHED: usize = 3;
const USER: usize = 4;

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

/// A report or a history, as it is stored.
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

impl Report {
    pub fn encode(&self) -> Words {
        pack([self.kind as i64, self.event as i64], self.before, self.after)
    }

    pub fn decode(words: &Words) -> Option<Self> {
        let ([kind, event], before, after) = unpack(words);
        let event = EVENTS.into_iter().find(|&it| it as i64 == event)?;
        Some(Self { kind: SystemV::from_number(kind as u8)?, event, before, after })
    }

    /// Gives the object's history from now on, if it needs one. `is_moved` says that its users cannot see each other's pids.
    pub fn apply(&self, old: Option<History>, is_moved: bool) -> Option<History> {
        let Self { kind, event, before, after } = *self;
        let fresh = |shown, is_lent| History { kind, shown, left: after, is_lent };
        let mut shown = old.map_or(before, |old| old.show(before));
        match event {
            Event::Asked => old,
            Event::Gone => None,
            Event::Made => is_moved.then(|| fresh(after, false)),
            Event::Borrowed => Some(fresh(shown, true)),
            Event::Rebuilt => Some(fresh(before, true)),
            Event::Returned => old.map(|_| fresh(shown, false)),
            Event::Attached | Event::Detached => {
                let time = if event == Event::Attached { ATTACHED } else { DETACHED };
                (shown[time], shown[USER]) = (after[time], after[USER]);
                old.map(|old| fresh(shown, old.is_lent))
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
    /// Until the carrier returns it, every attachment that is not reported is Causeway's.
    is_lent: bool,
}

impl History {
    pub fn encode(&self) -> Words {
        pack([self.kind as i64, self.is_lent.into()], self.shown, self.left)
    }

    pub fn decode(words: &Words) -> Option<Self> {
        let ([kind, is_lent], shown, left) = unpack(words);
        Some(Self { kind: SystemV::from_number(kind as u8)?, shown, left, is_lent: is_lent != 0 })
    }

    /// The stamps to show for those that the kernel gives.
    pub fn show(&self, real: Stamps) -> Stamps {
        let is_same = |at: usize| real[at] == self.left[at];
        let [attached, detached] =
            [ATTACHED, DETACHED].map(|at| self.is_lent || real[at] <= self.left[at]);
        // A process in another pid namespace shows as zero.
        let user = self.is_lent || is_same(USER) || real[USER] == 0 || self.left[USER] == 0;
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
        let new = Report::decode(&report.encode()).unwrap().apply(old, false);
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
