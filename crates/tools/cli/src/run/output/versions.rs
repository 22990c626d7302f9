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

use super::lists::{Lists, NAMING_MEASUREMENTS, Names};

/// A whole number before one of these, or in one word with it, is a measurement.
const UNITS: [&str; 17] = [
    "ns", "us", "ms", "msec", "s", "sec", "secs", "seconds", "min", "minutes", "kb", "mb", "gb",
    "kib", "mib", "gib", "elapsed",
];

/// So many digits are the time since 1970.
const TIMESTAMP_DIGITS: usize = 10;

/// Lines are compared at so many [`landmarks`].
const LANDMARKS: usize = 4;

/// Past this, a beginning is followed only from when a withheld line has it.
const BEGINNINGS_MAX: usize = 1 << 17;

/// A member, and the number of one of its lines.
pub type Position = (MemberId, u64);

/// What is remembered of a line's words.
#[derive(Clone, Copy, Default)]
pub struct Outline {
    gist: u64,
    /// Hashes of the gist up to and with its first [`landmarks`].
    starts: [u16; LANDMARKS],
    /// Hashes of its first measurements.
    measurements: [u32; NAMING_MEASUREMENTS],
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
        let mut dropped = words(text).filter(|&(_, is_measurement)| is_measurement);
        let measurements = std::array::from_fn(|_| {
            dropped.next().hash(&mut hasher);
            hasher.finish() as u32
        });
        Self { gist, starts, measurements }
    }

    fn names(&self, member: MemberId) -> Names {
        std::array::from_fn(|count| {
            let mut hasher = DefaultHasher::new();
            (member, self.gist, &self.measurements[..count]).hash(&mut hasher);
            hasher.finish()
        })
    }

    /// Whether this line, with its `text`, is the old one's timer with another reading. Readings recur by chance.
    pub fn is_same_timer(&self, old: &Self, text: &[u8]) -> bool {
        self.gist == old.gist && is_timer(text)
    }
}

fn has_digit(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_digit)
}

fn is_unit(letters: &[u8]) -> bool {
    UNITS.iter().any(|unit| letters.eq_ignore_ascii_case(unit.as_bytes()))
}

fn has_between_digits(word: &[u8], marks: &[u8]) -> bool {
    word.windows(3)
        .any(|it| it[0].is_ascii_digit() && marks.contains(&it[1]) && it[2].is_ascii_digit())
}

fn is_measurement(word: &[u8], next: &[u8]) -> bool {
    let has_unit = |word: &[u8]| word.split(|byte| !byte.is_ascii_alphabetic()).any(is_unit);
    let is_fraction_or_clock = has_between_digits(word, b".:");
    let is_date_of_clock = has_between_digits(word, b"-/") && has_between_digits(next, b":");
    let is_timestamp =
        word.split(|byte| !byte.is_ascii_digit()).any(|it| it.len() >= TIMESTAMP_DIGITS);
    let is_quantity = has_unit(word) || (!has_digit(next) && has_unit(next));
    is_fraction_or_clock || is_date_of_clock || is_timestamp || is_quantity
}

fn split(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let words = text.split(|byte| byte.is_ascii_whitespace() || b",;|[]()".contains(byte));
    words.filter(|word| !word.is_empty())
}

/// Whether it is like `time (us): 10123`, which ends with a unit and then its only number.
fn is_timer(text: &[u8]) -> bool {
    let parts = split(text).flat_map(|word| word.split(|byte| b":=".contains(byte)));
    let mut parts = parts.filter(|part| !part.is_empty()).rev();
    parts.next().is_some_and(has_digit)
        && parts.next().is_some_and(is_unit)
        && !parts.any(has_digit)
}

/// Each word, and whether it looks like a measurement.
fn words(text: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let (mut words, is_timer) = (split(text).peekable(), is_timer(text));
    let with_next = std::iter::from_fn(move || Some((words.next()?, words.peek().copied())));
    with_next.map(move |(word, next)| {
        (word, has_digit(word) && (is_timer || is_measurement(word, next.unwrap_or_default())))
    })
}

/// The gist's words, and whether lines are compared there: at the first, and at each with a number.
fn landmarks(text: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let gist = words(text).filter(|&(_, is_measurement)| !is_measurement);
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
        signs.extend(self.lists.add(at.0, new.names(at.0)));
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
            let pairs = old.measurements.into_iter().zip(new.measurements);
            let name = new.names(at.0)[pairs.take_while(|(old, new)| old == new).count()];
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

    /// A word such as a host's name may differ from one timeline to the next.
    pub fn begin_timeline(&mut self) {
        self.lists.begin_timeline();
        let single = self.beginnings.values_mut().filter(|it| **it != Sequel::Several);
        single.for_each(|sequel| *sequel = Sequel::Nothing);
    }
}
