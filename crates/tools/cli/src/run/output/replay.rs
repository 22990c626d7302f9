//! Which of a stream's lines were printed before a rollback, and so are not printed again.
//!
//! A line is skipped only for an equal one that was printed on an abandoned timeline. That is its
//! member's next, as long as the member repeats itself. Once a member takes another course, its
//! remaining lines are spare: any member may write them, in any order, as in a task farm.
//!
//! A new line in the place of a spare one is usually its second version, with another time in it, so it is
//! withheld. If the spare ones are then written after all, or its member turns out to be out of step with
//! its old course, it was none, and is printed late.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::mem::take;

use causeway_wire::MemberId;

/// A stream keeps so many hashes, which take 64 MB.
const HASHES_MAX: usize = 8 << 20;

/// A member's doubtful lines are decided once there are this many bytes of them.
const DOUBTFUL_BYTES_MAX: usize = 64 << 10;

/// Past this, the oldest withheld lines are taken for second versions for good.
const WITHHELD_BYTES_MAX: usize = 16 << 20;

pub struct Line {
    pub hash: u64,
    pub text: Vec<u8>,
}

/// The lines to print, in order.
pub type Due = Vec<(MemberId, Vec<u8>)>;

#[derive(Default)]
pub struct Replay {
    courses: BTreeMap<MemberId, Course>,
    /// The sum of all [`Course::ahead`].
    expected: Bag,
    spare: Bag,
    withheld: Withheld,
    /// The withheld lines that standard error has yet to show.
    pub differing: Due,
    /// Standard error is this very stream, so that a line which it has shown is not printed again.
    pub shares_standard_error: bool,
    /// The length of all [`Course::recent`].
    recent_count: usize,
    /// How many lines were skipped with no hash to compare.
    pub uncompared: u64,
}

/// One member's lines.
#[derive(Default)]
struct Course {
    /// How many it has written on the present timeline.
    count: u64,
    /// The last of those, as far back as a rollback may go.
    recent: VecDeque<u64>,
    /// What it wrote next before a rollback: so many lines whose hashes are forgotten, and then these.
    forgotten_ahead: u64,
    ahead: VecDeque<u64>,
    /// The lines that it had printed beyond those and its present ones, while it keeps in step with them.
    places: VecDeque<u64>,
    /// Lines that begin with one that another member is expected to repeat. Either both write it, or
    /// this member has taken the other's work, and only the other can show which.
    doubtful: VecDeque<Line>,
    doubtful_bytes: usize,
}

impl Course {
    /// Returns how many lines have gone, and the hashes of the last of them.
    fn shorten(&mut self, count: u64) -> (u64, VecDeque<u64>) {
        let undone = self.count.saturating_sub(count);
        self.count -= undone;
        (undone, self.recent.split_off(self.recent.len().saturating_sub(undone as usize)))
    }
}

/// Never more than there are spare lines.
#[derive(Default)]
struct Withheld {
    count: usize,
    /// The latest of them.
    lines: VecDeque<(MemberId, Vec<u8>)>,
    bytes: usize,
}

impl Withheld {
    fn keep(&mut self, member: MemberId, text: Vec<u8>) {
        self.bytes += text.len();
        self.lines.push_back((member, text));
        while self.bytes > WITHHELD_BYTES_MAX {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<(MemberId, Vec<u8>)> {
        self.lines.pop_front().inspect(|(_, text)| self.bytes -= text.len())
    }

    fn release(&mut self, member: MemberId, due: &mut Due) {
        self.lines.retain_mut(|(writer, text)| {
            if *writer == member {
                (self.count, self.bytes) = (self.count - 1, self.bytes - text.len());
                due.push((member, take(text)));
            }
            *writer != member
        });
    }
}

#[derive(Default)]
struct Bag {
    counts: HashMap<u64, u32>,
    total: usize,
}

impl Bag {
    fn put(&mut self, hash: u64) {
        *self.counts.entry(hash).or_default() += 1;
        self.total += 1;
    }

    fn take(&mut self, hash: u64) -> bool {
        let Entry::Occupied(mut count) = self.counts.entry(hash) else { return false };
        self.total -= 1;
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
        true
    }

    fn has(&self, hash: u64) -> bool {
        self.counts.contains_key(&hash)
    }
}

impl Replay {
    /// `may_repeat` says that a rollback could come back over this line.
    pub fn add(&mut self, member: MemberId, line: Line, may_repeat: bool, due: &mut Due) {
        let course = self.courses.entry(member).or_default();
        course.count += 1;
        course.recent.extend(may_repeat.then_some(line.hash));
        self.recent_count += usize::from(may_repeat);
        let was_behind = !course.ahead.is_empty();
        if course.forgotten_ahead > 0 {
            course.forgotten_ahead -= 1;
            self.uncompared += 1;
        } else if course.ahead.pop_front_if(|next| *next == line.hash).is_some() {
            self.expected.take(line.hash);
        } else {
            self.give_up_course(member);
            self.add_unexpected(member, line, due);
        }
        if was_behind && !self.is_behind(member) {
            self.decide_all(false, due);
        }
        if self.recent_count > HASHES_MAX {
            self.shorten_longest();
        }
    }

    fn add_unexpected(&mut self, member: MemberId, line: Line, due: &mut Due) {
        let is_new = !self.expected.has(line.hash) && !self.spare.has(line.hash);
        let course = self.courses.entry(member).or_default();
        course.doubtful_bytes += line.text.len();
        course.doubtful.push_back(line);
        // No new line waits, and none passes an earlier one.
        let must = is_new || course.doubtful_bytes > DOUBTFUL_BYTES_MAX;
        self.decide(member, must, due);
    }

    fn give_up_course(&mut self, member: MemberId) {
        let course = self.courses.entry(member).or_default();
        for hash in take(&mut course.ahead).into_iter().rev() {
            course.places.push_front(hash);
            self.expected.take(hash);
            self.spare.put(hash);
        }
    }

    /// Skips or prints a member's doubtful lines. Unless it `must`, it stops at one that is still in doubt.
    pub fn decide(&mut self, member: MemberId, must: bool, due: &mut Due) {
        let Some(course) = self.courses.get_mut(&member) else { return };
        let is_clear = |line: &Line, spare: &Bag| {
            must || spare.has(line.hash) || !self.expected.has(line.hash)
        };
        while let Some(line) = course.doubtful.pop_front_if(|line| is_clear(line, &self.spare)) {
            course.doubtful_bytes -= line.text.len();
            let (place, withheld) = (course.places.pop_front(), &mut self.withheld);
            if self.spare.take(line.hash) {
                // A line has come or gone, or the order has changed. A place then says nothing.
                if place.is_some_and(|place| place != line.hash) {
                    course.places.clear();
                    withheld.release(member, due);
                }
                if withheld.count > self.spare.total {
                    withheld.count -= 1;
                    due.extend(withheld.pop());
                }
            } else if place.is_some() && withheld.count < self.spare.total {
                withheld.count += 1;
                if !self.shares_standard_error {
                    withheld.keep(member, line.text.clone());
                }
                self.differing.push((member, line.text));
            } else {
                due.push((member, line.text));
            }
        }
    }

    fn decide_all(&mut self, must: bool, due: &mut Due) {
        let doubting = self.courses.iter().filter(|(_, course)| !course.doubtful.is_empty());
        for member in Vec::from_iter(doubting.map(|(&member, _)| member)) {
            self.decide(member, must, due);
        }
    }

    fn shorten_longest(&mut self) {
        let longest = self.courses.values_mut().max_by_key(|course| course.recent.len());
        let recent = &mut longest.expect("some member has hashes").recent;
        self.recent_count -= recent.drain(..recent.len().div_ceil(4)).len();
    }

    pub fn is_behind(&self, member: MemberId) -> bool {
        self.courses.get(&member).is_some_and(|it| it.forgotten_ahead > 0 || !it.ahead.is_empty())
    }

    pub fn line_count(&self, member: MemberId) -> u64 {
        self.courses.get(&member).map_or(0, |course| course.count)
    }

    /// No rollback will take a member back to fewer lines than this.
    pub fn forget(&mut self, line_count: impl Fn(MemberId) -> u64) {
        for (&member, course) in &mut self.courses {
            let needed = course.count.saturating_sub(line_count(member)) as usize;
            let unneeded = course.recent.len().saturating_sub(needed);
            self.recent_count -= course.recent.drain(..unneeded).len();
        }
    }

    /// Each member's lines past this count are no longer in the stream.
    pub fn unprint(&mut self, line_count: impl Fn(MemberId) -> u64) {
        for (&member, course) in &mut self.courses {
            self.recent_count -= course.shorten(line_count(member)).1.len();
        }
    }

    pub fn go_back(&mut self, line_count: impl Fn(MemberId) -> u64, due: &mut Due) {
        self.decide_all(true, due);
        for (&member, course) in &mut self.courses {
            let (undone, hashes) = course.shorten(line_count(member));
            self.recent_count -= hashes.len();
            // Forgotten lines come first, so hashes from before some are of no use.
            let usable = if course.forgotten_ahead > 0 { VecDeque::new() } else { hashes };
            course.forgotten_ahead += undone - usable.len() as u64;
            for hash in usable.into_iter().rev() {
                course.ahead.push_front(hash);
                self.expected.put(hash);
            }
        }
    }

    /// For the job's end. Returns how many printed lines were not written again, in any version.
    pub fn finish(&mut self, due: &mut Due) -> u64 {
        for member in Vec::from_iter(self.courses.keys().copied()) {
            self.give_up_course(member);
        }
        self.decide_all(true, due);
        // A member that ended before it had caught up took another course, and those were its last words.
        let Withheld { count, lines, .. } = take(&mut self.withheld);
        let before = due.len();
        due.extend(lines.into_iter().filter(|(member, _)| !self.courses[member].places.is_empty()));
        (take(&mut self.spare).total + due.len() - before - count) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_member_may_have_nearly_all_hashes_and_older_lines_are_skipped_by_count() {
        let (mut replay, mut due) = (Replay::default(), Due::new());
        let line = |hash| Line { hash, text: Vec::new() };
        (1..2000).for_each(|member| replay.add(MemberId(member), line(0), true, &mut due));
        for (count, uncompared) in [(100_000, 0..1), (HASHES_MAX as u64, 1..HASHES_MAX as u64 / 2)]
        {
            let start = replay.line_count(MemberId(0));
            for is_replay in [false, true] {
                for hash in 1..=count {
                    due.clear();
                    replay.add(MemberId(0), line(hash), true, &mut due);
                    assert_eq!(due.is_empty(), is_replay);
                }
                if !is_replay {
                    replay.go_back(|member| if member.0 == 0 { start } else { 1 }, &mut due);
                }
            }
            assert!(uncompared.contains(&replay.uncompared));
            replay.forget(|_| u64::MAX);
            replay.add(MemberId(1), line(0), true, &mut due);
        }
    }
}
