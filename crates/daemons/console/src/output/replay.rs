//! Which of a stream's lines were printed before a rollback, and so are not printed again.
//!
//! A line is skipped only for an equal one that was printed on an abandoned timeline. That is its
//! member's next, as long as the member repeats itself. Once a member takes another course, its
//! remaining lines are spare: any member may write them, in any order, as in a task farm.
//!
//! A new line in the place of a spare one is usually its second version, with another time in it, so it is
//! withheld. If the spare ones are then written after all, or its member turns out to be out of step with
//! its old course, or [other lines refute it](super::versions), it was none, and is printed late.
//!
//! Past the end of its member's old course, no timer's line is skipped that [may be equal by chance](super::readings).

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::mem::take;

use causeway_wire::MemberId;

use super::readings::Readings;
use super::versions::{Evidence, Outline};

/// A stream keeps so many hashes, which take 256 MB with their outlines.
const HASHES_MAX: usize = 8 << 20;

/// A member's doubtful lines are decided once there are this many bytes of them.
const DOUBTFUL_BYTES_MAX: usize = 64 << 10;

/// Past this, the oldest withheld lines are taken for second versions for good.
const WITHHELD_BYTES_MAX: usize = 16 << 20;

pub struct Line {
    pub hash: u64,
    pub outline: Outline,
    pub text: Vec<u8>,
}

type Hashes = VecDeque<(u64, Outline)>;

/// The lines to print, in order.
pub type Due = Vec<(MemberId, Vec<u8>)>;

#[derive(Default)]
pub struct Replay {
    courses: BTreeMap<MemberId, Course>,
    /// The sum of all [`Course::ahead`].
    expected: Bag,
    spare: Bag,
    withheld: Withheld,
    evidence: Evidence,
    readings: Readings,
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
    /// The most that it had written on an abandoned one.
    old_count: u64,
    /// The last of its present ones, as far back as a rollback may go.
    recent: Hashes,
    /// What it wrote next before a rollback: so many lines whose hashes are forgotten, and then these.
    forgotten_ahead: u64,
    ahead: Hashes,
    /// The lines that it had printed beyond those and its present ones, while it keeps in step with them.
    places: Hashes,
    /// The numbers and hashes of lines that have had a second version. A later replay may give the first again.
    superseded: HashSet<(u64, u64)>,
    /// Lines that begin with one that another member is expected to repeat. Either both write it, or
    /// this member has taken the other's work, and only the other can show which.
    doubtful: VecDeque<Line>,
    doubtful_bytes: usize,
}

impl Course {
    /// Returns how many lines have gone, and the hashes of the last of them.
    fn shorten(&mut self, count: u64) -> (u64, Hashes) {
        let undone = self.count.saturating_sub(count);
        self.count -= undone;
        (undone, self.recent.split_off(self.recent.len().saturating_sub(undone as usize)))
    }
}

/// Never more than there are spare lines.
#[derive(Default)]
struct Withheld {
    count: usize,
    /// The latest of them, by ticket.
    lines: BTreeMap<u64, (MemberId, Vec<u8>)>,
    /// The tickets of those that took the place of an old line, by its hash.
    successors: HashMap<u64, Vec<u64>>,
    next_ticket: u64,
    bytes: usize,
}

impl Withheld {
    fn keep(&mut self, member: MemberId, text: Vec<u8>) {
        self.bytes += text.len();
        self.lines.insert(self.next_ticket, (member, text));
        self.next_ticket += 1;
        while self.bytes > WITHHELD_BYTES_MAX {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<(MemberId, Vec<u8>)> {
        self.lines.pop_first().map(|(_, line)| line).inspect(|(_, text)| self.bytes -= text.len())
    }

    fn release(&mut self, tickets: Vec<u64>, due: &mut Due) {
        for (member, text) in tickets.iter().filter_map(|ticket| self.lines.remove(ticket)) {
            (self.count, self.bytes) = (self.count - 1, self.bytes - text.len());
            due.push((member, text));
        }
    }

    fn tickets_of(&self, member: MemberId) -> Vec<u64> {
        self.lines.iter().filter(|(_, line)| line.0 == member).map(|(&ticket, _)| ticket).collect()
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
        course.recent.extend(may_repeat.then_some((line.hash, line.outline)));
        self.recent_count += usize::from(may_repeat);
        let was_behind = !course.ahead.is_empty();
        if course.forgotten_ahead > 0 {
            course.forgotten_ahead -= 1;
            self.uncompared += 1;
        } else if course.ahead.pop_front_if(|next| next.0 == line.hash).is_some() {
            self.expected.take(line.hash);
            self.readings.add(&line);
            let refuted = self.evidence.add_new((member, course.count), line.outline, &line.text);
            self.withheld.release(refuted, due);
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
        for (hash, outline) in take(&mut course.ahead).into_iter().rev() {
            course.places.push_front((hash, outline));
            self.expected.take(hash);
            self.spare.put(hash);
        }
    }

    /// Skips or prints a member's doubtful lines. Unless it `must`, it stops at one that is still in doubt.
    pub fn decide(&mut self, member: MemberId, must: bool, due: &mut Due) {
        let is_replay = self.has_old_lines();
        while let Some(course) = self.courses.get_mut(&member)
            && let Some(line) = course.doubtful.pop_front_if(|line| {
                must || self.spare.has(line.hash) || !self.expected.has(line.hash)
            })
        {
            course.doubtful_bytes -= line.text.len();
            let place = course.places.pop_front();
            if is_replay {
                self.judge(member, line, place, due);
            } else {
                due.push((member, line.text));
            }
        }
    }

    /// Skips, withholds or prints a line. `place` is the old one that stood where it does.
    fn judge(
        &mut self,
        member: MemberId,
        line: Line,
        place: Option<(u64, Outline)>,
        due: &mut Due,
    ) {
        let (course, withheld) = (self.courses.entry(member).or_default(), &mut self.withheld);
        let number = course.count - course.doubtful.len() as u64;
        let mut series = self.readings.add(&line);
        let is_same_timer =
            series.is_some() && place.is_some_and(|(_, old)| old.gist == line.outline.gist);
        let is_old = self.spare.has(line.hash);
        let is_in_place = is_same_timer
            || place.is_some_and(|(hash, _)| hash == line.hash)
            || course.superseded.contains(&(number, line.hash));
        if is_old && !is_in_place {
            // A line has come or gone, or the order has changed. A place then says nothing.
            if place.is_some() {
                course.places.clear();
                withheld.release(withheld.tickets_of(member), due);
            }
            let successors = withheld.successors.remove(&line.hash);
            withheld.release(successors.unwrap_or_default(), due);
        }
        withheld.release(self.evidence.add_new((member, number), line.outline, &line.text), due);
        if is_old {
            if let Some(series) = &mut series {
                withheld.release(series.note_old(is_in_place), due);
            }
            let may_be_new = number > course.old_count
                && series.as_ref().is_some_and(|it| it.recurs_by_chance());
            // A timer's series decides by itself which withheld lines are due.
            if !may_be_new {
                self.spare.take(line.hash);
            }
            if withheld.count > self.spare.total {
                withheld.count -= 1;
                due.extend(withheld.pop());
            }
            due.extend(may_be_new.then_some((member, line.text)));
        } else if let Some((old_hash, old)) = place
            && withheld.count < self.spare.total
            && !self.evidence.refutes(
                (member, number),
                [old, line.outline],
                &line.text,
                withheld.next_ticket,
            )
        {
            withheld.count += 1;
            course.superseded.insert((number, old_hash));
            if !self.shares_standard_error {
                let tickets = if is_same_timer && let Some(series) = &mut series {
                    &mut series.tickets
                } else {
                    withheld.successors.entry(old_hash).or_default()
                };
                tickets.push(withheld.next_ticket);
                withheld.keep(member, line.text.clone());
            }
            self.differing.push((member, line.text));
        } else {
            due.push((member, line.text));
        }
        if is_same_timer && let Some((series, (old_hash, _))) = series.zip(place) {
            series.pass(old_hash);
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

    pub fn has_old_lines(&self) -> bool {
        self.expected.total + self.spare.total > 0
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
        self.evidence.begin_timeline();
        self.readings.begin_timeline();
        for (&member, course) in &mut self.courses {
            course.old_count = course.old_count.max(course.count);
            let (undone, hashes) = course.shorten(line_count(member));
            self.recent_count -= hashes.len();
            // Forgotten lines come first, so hashes from before some are of no use.
            let usable = if course.forgotten_ahead > 0 { VecDeque::new() } else { hashes };
            course.forgotten_ahead += undone - usable.len() as u64;
            for (hash, outline) in usable.into_iter().rev() {
                course.ahead.push_front((hash, outline));
                self.expected.put(hash);
                self.evidence.add_old(outline);
            }
        }
    }

    /// For the job's end. Returns how many printed lines were not written again, in any version.
    pub fn finish(&mut self, due: &mut Due) -> u64 {
        for member in Vec::from_iter(self.courses.keys().copied()) {
            self.give_up_course(member);
        }
        self.decide_all(true, due);
        self.withheld.release(self.evidence.undecided(), due);
        // A member that ended before it had caught up took another course, and those were its last words.
        let Withheld { count, lines, .. } = take(&mut self.withheld);
        let before = due.len();
        due.extend(
            lines.into_values().filter(|(member, _)| !self.courses[member].places.is_empty()),
        );
        (take(&mut self.spare).total + due.len() - before - count) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_member_may_have_nearly_all_hashes_and_older_lines_are_skipped_by_count() {
        let (mut replay, mut due) = (Replay::default(), Due::new());
        let line = |hash| Line { hash, outline: Outline::default(), text: Vec::new() };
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
