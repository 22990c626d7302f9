//! A directory that all ranks share with outsiders. A rollback that the read set allows must be followed by a
//! replay in which every call gets its first answer again, and it must allow one if no outsider has been there.
//! Outsiders go on during the replay, which must stop unless it has caught up when it sees that.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use causeway_access::{
    Answer, Edited, EntryKind, FileId, Listing, Original, Progress, Question, ReadSet, Records,
    Replay, Version, Work,
};
use rand::Rng;
use rand::rngs::StdRng;

use crate::{Call, Event, Stop, World};

const DIRECTORY: &str = "/job";

fn path(name: &str) -> PathBuf {
    Path::new(DIRECTORY).join(name)
}

/// A file's number, and its bytes, which are the times of the calls that wrote them.
type File = (FileId, Vec<u32>);

#[derive(Clone, Default)]
struct Kernel(BTreeMap<PathBuf, File>);

#[derive(Clone, Debug, PartialEq)]
enum Reply {
    Done(bool),
    Bytes(Option<Vec<u32>>),
    Names(Listing),
}

impl Kernel {
    fn call(&mut self, call: Call, name: &str, time: u32) -> Reply {
        let (name, new) = (path(name), (FileId { volume: 0, inode: time.into() }, Vec::new()));
        let is_there = self.0.contains_key(&name);
        match call {
            Call::Status | Call::Read => {
                return Reply::Bytes(self.0.get(&name).map(|file| file.1.clone()));
            }
            Call::List => return Reply::Names(self.names()),
            Call::Write => {
                self.0.entry(name).or_insert(new).1.push(time);
                return Reply::Done(true);
            }
            Call::Create => _ = self.0.entry(name).or_insert(new),
            Call::Remove => _ = self.0.remove(&name),
            Call::RenameTo(other) => {
                let moved = self.0.remove(&name);
                self.0.extend(moved.map(|file| (path(other), file)));
            }
        }
        Reply::Done(is_there)
    }

    fn names(&self) -> Listing {
        self.0.keys().map(|name| (name.file_name().unwrap(), EntryKind::File)).collect()
    }

    fn answer(&self, name: &Path) -> Answer {
        let Some((file, bytes)) = self.0.get(name) else { return Answer::Absent };
        let (size, modified) = (bytes.len() as u64, bytes.last().copied().unwrap_or(0).into());
        Answer::File(Version {
            host: None,
            file: *file,
            size,
            modified,
            changed: None,
            timeline: 0,
            hash: None,
            attributes: None,
        })
    }
}

type Made = (Call, &'static str, u32, Reply);

/// What these calls have done to each name.
fn progress(calls: &[Made]) -> BTreeMap<&'static str, Progress> {
    let mut sums = BTreeMap::<_, Progress>::new();
    let turn = Progress { turns: 1, work: Work::default() };
    for &(call, name, _, ref reply) in calls {
        let steps = match (call, reply) {
            (Call::Write, _) => vec![(name, Progress { turns: 0, work: Work::writing(1) })],
            (Call::Create, Reply::Done(false)) | (Call::Remove, Reply::Done(true)) => {
                vec![(name, turn)]
            }
            (Call::RenameTo(other), Reply::Done(true)) => vec![(name, turn), (other, turn)],
            _ => Vec::new(),
        };
        for (name, step) in steps {
            let sum = sums.entry(name).or_default();
            *sum = sum.followed_by(step);
        }
    }
    sums
}

fn has_caught_up(replayed: &[Made], lost: &[Made]) -> bool {
    let done = progress(replayed);
    progress(lost)
        .iter()
        .all(|(name, &goal)| done.get(name).copied().unwrap_or_default().short_of(goal).is_none())
}

/// The time from one snapshot to the next.
#[derive(Default)]
struct Interval {
    records: ReadSet,
    /// What each name held before the job first changed it, or the file in it.
    undo: BTreeMap<PathBuf, Option<File>>,
    calls: Vec<Made>,
    has_outside_change: bool,
}

impl Interval {
    fn append(&mut self, later: &Self) {
        self.records.append(&later.records);
        for (name, held) in &later.undo {
            self.undo.entry(name.clone()).or_insert_with(|| held.clone());
        }
        self.has_outside_change |= later.has_outside_change;
    }

    fn change_name(&mut self, kernel: &Kernel, name: &Path) {
        let held = kernel.0.get(name);
        let original = held.map_or(Original::Absent, |file| Original::File(file.0));
        let Ok(()) = self.records.note_change(name, original);
        self.records.originals.entry(name.into()).or_insert(original);
        self.undo.entry(name.into()).or_insert(held.cloned());
    }

    /// What a keeper does before it lets a call run.
    fn record(&mut self, kernel: &Kernel, call: Call, name: &Path) {
        let (answer, held) = (kernel.answer(name), kernel.0.get(name));
        let Ok(()) = match (call, held) {
            (Call::List, _) => self.records.note_listing(DIRECTORY.as_ref(), kernel.names()),
            (Call::Status, _) => self.records.note_answer(name, Question::Status, answer),
            (Call::Read, _) => self.records.note_answer(name, Question::Contents, answer),
            (Call::Write, _) | (Call::Create, None) => Ok(()),
            _ => self.records.note_answer(name, Question::Kind, answer),
        };
        match (call, held) {
            (Call::Write | Call::Create, None) | (Call::Remove, Some(_)) => {
                self.change_name(kernel, name)
            }
            (Call::RenameTo(other), Some(_)) => {
                self.change_name(kernel, name);
                self.change_name(kernel, &path(other));
            }
            (Call::Write, Some(file)) => {
                let edited = Edited { name: name.into(), has_other_names: false };
                self.records.edited.entry(file.0).or_insert(edited);
                self.undo.entry(name.into()).or_insert(held.cloned());
            }
            _ => {}
        }
    }
}

struct Rollback<'a> {
    now: &'a Kernel,
    restored: Kernel,
    since: &'a Interval,
}

impl Replay for Rollback<'_> {
    fn answer(&self, name: &Path, _: Question) -> Answer {
        self.restored.answer(name)
    }

    fn follow(&self, name: &Path, question: Question) -> Option<Answer> {
        Some(self.answer(name, question))
    }

    fn listing(&self, _: &Path) -> Listing {
        self.now.names()
    }

    fn restores(&self, name: &Path) -> bool {
        self.since.records.originals.contains_key(name)
    }
}

#[derive(Default)]
pub struct JobDirectory {
    kernel: Kernel,
    /// Those of home's copy and of the safe snapshot.
    intervals: Vec<Interval>,
    time: u32,
}

impl JobDirectory {
    fn survey<'a>(&'a self, since: &'a Interval) -> Rollback<'a> {
        let mut restored = self.kernel.clone();
        for (name, held) in &since.undo {
            restored.0.remove(name);
            restored.0.extend(held.clone().map(|file| (name.clone(), file)));
        }
        Rollback { now: &self.kernel, restored, since }
    }

    fn roll_back(&mut self, random: &mut StdRng) -> Result<(), Stop> {
        let snapshot = random.random_range(0..self.intervals.len());
        let (undone, mut since) = (self.intervals.split_off(snapshot), Interval::default());
        undone.iter().for_each(|interval| since.append(interval));
        let rollback = self.survey(&since);
        assert!(since.records.changed(&rollback, &[DIRECTORY.into()]).is_empty());
        let changed = since.records.changed(&rollback, &[]);
        if !changed.is_empty() {
            assert!(since.has_outside_change, "only the job has changed {changed:?}");
            return Err(Stop);
        }
        self.kernel = rollback.restored;
        let ReadSet { mut answers, mut listings, .. } = since.records;
        for name in since.undo.keys() {
            answers.entry((name.clone(), Question::Status)).or_insert(self.kernel.answer(name));
        }
        listings.values_mut().for_each(|names| *names = self.kernel.names());
        let records = ReadSet { answers, listings, ..ReadSet::default() };
        let has_outside_change = since.has_outside_change;
        self.intervals.push(Interval { records, has_outside_change, ..Interval::default() });
        self.replay(random, &Vec::from_iter(undone.into_iter().flat_map(|interval| interval.calls)))
    }

    fn replay(&mut self, random: &mut StdRng, lost: &[Made]) -> Result<(), Stop> {
        let mut is_disturbed = false;
        for (at, &(call, name, time, ref first)) in lost.iter().enumerate() {
            let is_watched = !has_caught_up(&lost[..at], lost);
            assert_eq!(
                is_watched,
                !progress(&lost[at..]).is_empty(),
                "after {at} calls of {lost:?}"
            );
            if !is_watched && is_disturbed {
                break;
            }
            if is_watched && let Event::Outside { call, name } = crate::draw(random) {
                self.time += 1;
                is_disturbed |= self.call_outside(call, name);
            }
            let reply = self.call(call, name, time).clone();
            let now = self.survey(self.intervals.last().unwrap());
            let reads = &now.since.records;
            if reads.changed(&now, &[]).iter().any(|name| reads.may_have_seen_change(name, &now)) {
                assert!(is_disturbed, "only the replay has changed anything");
                return Err(Stop);
            }
            assert_eq!(reply, *first, "{call:?} of {name} at {time}");
        }
        Ok(())
    }

    /// Says whether it was made.
    fn call_outside(&mut self, call: Call, name: &str) -> bool {
        let held = self.kernel.0.get(&path(name)).cloned();
        let is_edited =
            |file: &File| self.intervals.iter().any(|it| it.records.edited.contains_key(&file.0));
        let is_kept = |file: &File| {
            self.intervals.first().is_some_and(|it| it.records.first_names.contains_key(&file.0))
        };
        let moved = held.filter(|file| call == Call::Write && is_kept(file) && !is_edited(file));
        if moved.is_none() && self.would_clash(call, name) {
            return false;
        }
        // The journal keeps a moved file by a link, and so gets the new bytes too.
        let kept = self.intervals.iter_mut().flat_map(|it| it.undo.values_mut().flatten());
        kept.filter(|it| Some(&**it) == moved.as_ref()).for_each(|file| file.1.push(self.time));
        self.kernel.call(call, name, self.time);
        self.intervals.last_mut().into_iter().for_each(|it| it.has_outside_change = true);
        true
    }

    fn call(&mut self, call: Call, name: &'static str, time: u32) -> &Reply {
        let interval = self.intervals.last_mut().expect("the job has a snapshot");
        interval.record(&self.kernel, call, &path(name));
        interval.calls.push((call, name, time, self.kernel.call(call, name, time)));
        &interval.calls.last().unwrap().3
    }

    /// A second writer of one name is the journal's to find, as a clash.
    fn would_clash(&self, call: Call, name: &str) -> bool {
        let other = if let Call::RenameTo(other) = call { other } else { name };
        let is_written = |name| self.intervals.iter().any(|it| it.undo.contains_key(&path(name)));
        is_written(name) || is_written(other)
    }
}

impl World for JobDirectory {
    fn step(&mut self, random: &mut StdRng, event: Event) -> Result<(), Stop> {
        self.time += 1;
        match event {
            Event::Snapshot => {
                if self.intervals.len() == 2 && random.random() {
                    let mut later = self.intervals.pop().unwrap();
                    self.intervals[0].append(&later);
                    self.intervals[0].calls.append(&mut later.calls);
                } else if !self.intervals.is_empty() && random.random() {
                    self.intervals.clear();
                }
                self.intervals.drain(..self.intervals.len().saturating_sub(1));
                self.intervals.push(Interval::default());
            }
            Event::Outside { call, name } => _ = self.call_outside(call, name),
            Event::Call { call, name, .. } if self.intervals.is_empty() => {
                self.kernel.call(call, name, self.time);
            }
            Event::Call { call, name, .. } => _ = self.call(call, name, self.time),
            Event::Loss { .. } if !self.intervals.is_empty() => self.roll_back(random)?,
            // All nodes share the records.
            Event::Move { .. } | Event::Loss { .. } => {}
        }
        Ok(())
    }
}
