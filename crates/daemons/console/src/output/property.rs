//! Holds the printer to one property, under random writes, snapshots and rollbacks whose replays may differ:
//! a reader who obeys the markers is left with each rank's lines of the surviving timeline.

use std::collections::BTreeMap;

use causeway_wire::{AttemptId, MemberId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const RANKS: usize = 3;

/// All that each rank has written on the present timeline.
type Texts = [String; RANKS];

struct Run {
    printer: Printer<Vec<u8>>,
    random: StdRng,
    /// If so, a replay writes the same as its first course.
    is_deterministic: bool,
    texts: Texts,
    snapshots: BTreeMap<SnapshotId, Texts>,
    safe: Option<SnapshotId>,
    /// Those that are newer, and only in memory.
    in_memory: Vec<SnapshotId>,
    home_copy: Option<SnapshotId>,
    /// Makes each copy and each snapshot new.
    count: u32,
    /// Whether a rollback may have passed lines that were released.
    has_gone_far: bool,
    has_let_go: bool,
}

/// Each rank's lines that no marker withdraws, and whether there was a marker.
fn read(stream: &[u8]) -> ([Vec<&str>; RANKS], bool) {
    let (mut lines, mut has_marker) = (<[Vec<&str>; RANKS]>::default(), false);
    for line in str::from_utf8(stream).unwrap().lines() {
        if let Some(marker) = line.strip_prefix("causeway: ") {
            let numbers = Vec::from_iter(marker.split(' ').flat_map(str::parse::<usize>));
            let (kept, count) = (&mut lines[numbers[0]], numbers[1]);
            assert!(count > 0 && count <= kept.len(), "{line}");
            kept.truncate(kept.len() - count);
            has_marker = true;
        } else {
            lines[line[1..2].parse::<usize>().unwrap()].push(&line[4..]);
        }
    }
    (lines, has_marker)
}

fn whole_lines(texts: &Texts) -> [Vec<&str>; RANKS] {
    texts.each_ref().map(|text| text[..text.rfind('\n').map_or(0, |at| at + 1)].lines().collect())
}

impl Run {
    fn write(&mut self) {
        let rank = self.random.random_range(..RANKS);
        let (text, start) = (&mut self.texts[rank], self.count);
        let known = text.len();
        for _ in 0..self.random.random_range(1..8) {
            let by_place = text.len() * text.len() / 7 + rank;
            let choice =
                if self.is_deterministic { by_place } else { self.random.random_range(..3) };
            text.push(['a', 'b', '\n'][choice % 3]);
        }
        let copy = CopyId { member: MemberId(rank as u32), made_by: AttemptId(start) };
        let chunk = Chunk { number: 0, channel: Channel::Output, bytes: text[known..].into() };
        for _repeat in 0..2 {
            self.printer.print(copy, &chunk).unwrap();
        }
    }

    fn keep_needed(&mut self) {
        let mut needed = Vec::from_iter([self.home_copy, self.safe].into_iter().flatten());
        needed.extend(&self.in_memory);
        self.snapshots.retain(|snapshot, _| needed.contains(snapshot));
        self.printer.retain_marks(&needed).unwrap();
    }

    fn unsafe_snapshot(&self) -> Option<SnapshotId> {
        let newest = self.in_memory.last().copied().or(self.safe);
        self.snapshots.keys().next_back().copied().filter(|&last| Some(last) > newest)
    }

    fn roll_back(&mut self, snapshot: SnapshotId) {
        self.in_memory.retain(|&other| other <= snapshot);
        self.texts = self.snapshots[&snapshot].clone();
        if self.in_memory.is_empty() {
            self.has_gone_far |= self.safe.replace(snapshot) != Some(snapshot);
        }
        let length = self.printer.outlets[0].sender.writer.as_ref().unwrap().len();
        self.keep_needed();
        match self.in_memory.is_empty() {
            true => self.printer.roll_back(snapshot).unwrap(),
            false => self.printer.roll_back_to_memory(snapshot),
        }
        let has_printed = self.printer.outlets[0].sender.writer.as_ref().unwrap().len() > length;
        assert!(!has_printed || self.has_let_go, "a rollback releases no line that it undoes");
    }

    fn save(&mut self, snapshot: SnapshotId) {
        self.safe = Some(snapshot);
        self.home_copy.get_or_insert(snapshot);
        self.printer.cover(snapshot).unwrap();
        self.keep_needed();
    }

    fn step(&mut self, goes_far: bool) {
        self.count += 1;
        match (self.random.random_range(0..40), self.unsafe_snapshot(), self.safe) {
            (0..6, None, _) => {
                self.snapshots.insert(SnapshotId(self.count), self.texts.clone());
                self.printer.mark(SnapshotId(self.count)).unwrap();
            }
            (0..4, Some(snapshot), _) => {
                self.in_memory.clear();
                self.save(snapshot);
            }
            (13..17, Some(snapshot), _) => {
                self.in_memory.truncate(self.random.random_range(..2usize));
                self.in_memory.push(snapshot);
                self.keep_needed();
            }
            (17, ..) if !self.in_memory.is_empty() => {
                let written = self.in_memory.remove(0);
                self.save(written);
            }
            (18..21, ..) if let Some(&snapshot) = self.in_memory.choose(&mut self.random) => {
                self.roll_back(snapshot)
            }
            // The snapshot fails.
            (4..6, Some(_), _) => self.keep_needed(),
            (6, ..) => self.home_copy = self.safe,
            (7..10, _, Some(safe)) => self.roll_back(safe),
            (10, _, Some(_)) if goes_far => self.roll_back(self.home_copy.unwrap()),
            (11, ..) if goes_far => {
                (self.has_gone_far, self.has_let_go) = (true, true);
                self.printer.let_go().unwrap();
            }
            // Snapshots are switched off.
            (12, ..) => {
                (self.safe, self.home_copy, self.in_memory) = Default::default();
                self.keep_needed();
            }
            _ => self.write(),
        }
    }

    /// The lines that must be out by now. Unless a rollback has gone far, they are the only ones.
    fn due(&self, is_live: bool) -> &Texts {
        let target = self.safe.or(self.snapshots.keys().next().copied()).filter(|_| !is_live);
        target.map_or(&self.texts, |snapshot| &self.snapshots[&snapshot])
    }
}

#[test]
fn a_reader_is_left_with_the_surviving_lines_and_a_held_pipe_never_gets_others_unnoticed() {
    let mut spoilt_count = 0;
    for seed in 0..2000 {
        let [is_live, is_deterministic, goes_far] = [1, 2, 4].map(|bit| seed & bit != 0);
        let outlet = Outlet::new(Vec::new(), Destination::Pipe).exact();
        let mut printer = Printer::of(vec![outlet, Outlet::new(Vec::new(), Destination::Pipe)]);
        printer.label();
        is_live.then(|| printer.go_live().unwrap());
        let mut run = Run {
            printer,
            random: StdRng::seed_from_u64(seed),
            is_deterministic,
            texts: Texts::default(),
            snapshots: BTreeMap::new(),
            safe: None,
            in_memory: Vec::new(),
            home_copy: None,
            count: 0,
            has_gone_far: false,
            has_let_go: false,
        };
        for _ in 0..150 {
            run.step(goes_far);
            let (got, has_marker) = read(run.printer.outlets[0].sender.writer.as_ref().unwrap());
            let due = whole_lines(run.due(is_live));
            if is_live || run.has_gone_far {
                assert!(got.iter().zip(&due).all(|(got, due)| got.starts_with(due)), "seed {seed}");
            } else {
                assert_eq!((got, has_marker), (due, false), "seed {seed}");
            }
            assert!(!(has_marker && is_deterministic), "seed {seed}");
        }
        run.printer.finish().unwrap();
        let (got, has_marker) = read(run.printer.outlets[0].sender.writer.as_ref().unwrap());
        assert_eq!(got, run.texts.each_ref().map(|it| Vec::from_iter(it.lines())), "seed {seed}");
        assert_eq!(run.printer.is_spoilt(), has_marker && !is_live, "seed {seed}");
        assert!(run.has_gone_far || !run.printer.is_spoilt(), "seed {seed}");
        spoilt_count += u32::from(run.printer.is_spoilt());
    }
    assert!(spoilt_count > 50, "only {spoilt_count} runs passed released lines that then differed");
}
