//! Evidence that a new line in an old one's place is no second version of it, but another result.
//!
//! A line's *gist* is its words, less those that look like measurements. A new line with the gist of an old
//! one is a second version, unless such lines are [a list](super::lists). Any other is *refuted* by one of two signs:
//!
//! - The old line's gist comes at another position. That is then its second version.
//! - The words with which both lines begin go on in several ways in one replay of their member. They are then
//!   like `result of task`, and not like `step 5 took`, which names one line.
//!
//! No rule can be exact, since a log and a farm may write the very same bytes.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use causeway_wire::MemberId;

use super::lists::{Lists, Names};
use super::words::{Measure, has_digit, is_stamped, is_timer, words};

/// Lines are compared at so many [`landmarks`].
const LANDMARKS: usize = 4;

/// Past this, a beginning is followed only from when a withheld line has it.
const BEGINNINGS_MAX: usize = 1 << 17;

/// A member, and the number of one of its lines.
pub type Position = (MemberId, u64);

/// What is remembered of a line's words.
#[derive(Clone, Copy, Default)]
pub struct Outline {
    pub gist: u64,
    /// Hashes of the gist up to and with its first [`landmarks`].
    starts: [u16; LANDMARKS],
    /// Hashes of its first measurements. A date and its clock are one.
    measurements: [u32; 2],
}

impl Outline {
    pub fn of(label: Option<MemberId>, text: &[u8]) -> Self {
        let (mut hasher, mut starts) = (DefaultHasher::new(), [0; LANDMARKS]);
        let mut unset = starts.iter_mut();
        for (word, is_landmark) in landmarks(text) {
            word.hash(&mut hasher);
            if is_landmark && let Some(start) = unset.next() {
                *start = hasher.finish() as u16;
            }
        }
        label.hash(&mut hasher);
        let gist = hasher.finish();
        let mut dropped = words(text).filter(|(_, measure)| measure.is_some());
        let measurements = std::array::from_fn(|_| {
            let (mut hasher, first) = (DefaultHasher::new(), dropped.next());
            let clock = first.filter(|it| it.1 == Some(Measure::Date)).and_then(|_| dropped.next());
            [first, clock].map(|it| it.map(|(word, _)| word)).hash(&mut hasher);
            hasher.finish() as u32
        });
        Self { gist, starts, measurements }
    }

    fn names(&self, member: MemberId) -> Names {
        [0..0, 0..1, 1..2, 0..2].map(|part| {
            let mut hasher = DefaultHasher::new();
            (member, self.gist, part.start, &self.measurements[part]).hash(&mut hasher);
            hasher.finish()
        })
    }

    /// What this line, with its `text`, has in common with the old one in its place.
    fn shared_name(&self, old: &Self, member: MemberId, text: &[u8]) -> u64 {
        let [bare, first, second, both] = self.names(member);
        match [0, 1].map(|at| self.measurements[at] == old.measurements[at]) {
            [true, true] => both,
            [true, false] => first,
            [false, true] if is_stamped(text) => second,
            [false, _] => bare,
        }
    }
}

/// The gist's words, and whether lines are compared there: at the first, and at each with a number.
fn landmarks(text: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let gist = words(text).filter(|(_, measure)| measure.is_none());
    gist.enumerate().map(|(at, (word, _))| (word, at == 0 || has_digit(word)))
}

/// Each landmark that an outline has, after a hash of the member and the words before it.
fn beginnings(member: MemberId, text: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let mut hasher = DefaultHasher::new();
    member.hash(&mut hasher);
    let before = move |(word, is_landmark): (_, bool)| {
        let beginning = is_landmark.then(|| (hasher.finish(), word));
        <[u8]>::hash(word, &mut hasher);
        beginning
    };
    landmarks(text).filter_map(before).take(LANDMARKS)
}

/// What has followed a beginning on one timeline.
#[derive(Default, PartialEq)]
enum Sequel {
    #[default]
    Nothing,
    One(Box<[u8]>),
    Several,
}

#[derive(Default)]
pub struct Evidence {
    /// Those of the old lines, and where each last came again.
    gists: HashMap<u64, Option<Position>>,
    beginnings: HashMap<u64, Sequel>,
    lists: Lists,
    /// The withheld lines that a gist, a beginning or a name would refute, each with its ticket.
    suspects: HashMap<u64, Vec<(Position, u64)>>,
}

impl Evidence {
    pub fn add_old(&mut self, old: Outline) {
        self.gists.insert(old.gist, None);
    }

    /// Takes note of a replayed line, and returns the tickets of those that it refutes, in order.
    pub fn add_new(&mut self, at: Position, new: Outline, text: &[u8]) -> Vec<u64> {
        let (mut signs, mut refuted) = (vec![new.gist], Vec::new());
        signs.extend(self.lists.add(at.0, new.names(at.0), is_timer(text)));
        self.gists.entry(new.gist).and_modify(|seen| *seen = Some(at));
        for (beginning, word) in beginnings(at.0, text) {
            if self.beginnings.len() < BEGINNINGS_MAX {
                self.beginnings.entry(beginning).or_default();
            }
            let Some(sequel) = self.beginnings.get_mut(&beginning) else { continue };
            match sequel {
                Sequel::Nothing => *sequel = Sequel::One(word.into()),
                Sequel::One(first) if **first == *word => {}
                _ => {
                    *sequel = Sequel::Several;
                    signs.push(beginning);
                }
            }
        }
        for sign in signs {
            if let Some(suspects) = self.suspects.get_mut(&sign) {
                let is_refuted = |it: &mut (Position, u64)| sign != new.gist || it.0 != at;
                refuted.extend(suspects.extract_if(.., is_refuted).map(|it| it.1));
            }
        }
        refuted.sort_unstable();
        refuted
    }

    /// Whether a new line in the place of an old one is refuted already. If it is later, `ticket` will name it.
    pub fn refutes(
        &mut self,
        at: Position,
        [old, new]: [Outline; 2],
        text: &[u8],
        ticket: u64,
    ) -> bool {
        if self.gists.contains_key(&new.gist) {
            let name = new.shared_name(&old, at.0, text);
            let is_list = self.lists.note_difference(at.0, name);
            self.suspects.entry(name).or_default().extend((!is_list).then_some((at, ticket)));
            return is_list;
        }
        let parting = old.starts.iter().zip(new.starts).position(|(&old, new)| old != new);
        let shared = parting.and_then(|it| Some(beginnings(at.0, text).nth(it)?.0));
        let has_come = matches!(self.gists.get(&old.gist), Some(&Some(seen)) if seen != at);
        if has_come
            || shared.is_some_and(|it| *self.beginnings.entry(it).or_default() == Sequel::Several)
        {
            return true;
        }
        for sign in shared.into_iter().chain([old.gist]) {
            self.suspects.entry(sign).or_default().push((at, ticket));
        }
        false
    }

    /// For the job's end: the tickets of the lines that may yet be a list, in order.
    pub fn undecided(&self) -> Vec<u64> {
        let suspects = self.lists.undecided().filter_map(|name| self.suspects.get(&name));
        let mut tickets = Vec::from_iter(suspects.flatten().map(|it| it.1));
        tickets.sort_unstable();
        tickets
    }

    /// A word such as a host's name may differ from one timeline to the next.
    pub fn begin_timeline(&mut self) {
        self.lists.begin_timeline();
        let single = self.beginnings.values_mut().filter(|it| **it != Sequel::Several);
        single.for_each(|sequel| *sequel = Sequel::Nothing);
    }
}
