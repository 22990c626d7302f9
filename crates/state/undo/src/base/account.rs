//! The sum of many intent logs.

pub mod lives;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use causeway_access::FileId;
use causeway_wire::MemberId;

use crate::base::account::lives::Lives;
use crate::base::disk::in_parallel;
use crate::base::identity::Birth;
use crate::base::intent_log::{
    IntentLog, IntentLogId, Line, NameEvent, SUM, Tally, Trust, WriterId,
};
use crate::base::link_record;
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::store::interval::Interval;

/// The lowest of the ranks that have set out to make each name.
pub type Makers = HashMap<NameId, MemberId>;

pub struct Account {
    pub files: HashMap<FileId, Tally>,
    pub names: HashMap<NameId, History>,
    pub lives: Lives,
    pub makers: Makers,
    saved: HashSet<Key>,
    /// The first record of each file's shape.
    shapes: HashMap<FileId, PathBuf>,
    mapped: HashSet<(FileId, WriterId)>,
    ended: HashSet<WriterId>,
    /// The files of writers that were lost on a network's file system. Their hosts may yet send writes to them.
    pub unflushed: HashSet<FileId>,
    pub trust: Trust,
    has_synced_arrivals: bool,
    /// The intent logs that a sum has included. A merge that was cut short has left them behind.
    included: HashSet<IntentLogId>,
    /// The intent logs of the intervals that the account has read, in their order.
    met: Vec<IntentLogId>,
}

/// What the job did to one name, in no order.
#[derive(Default)]
pub struct History {
    /// False if every call has failed.
    pub is_changed: bool,
    /// How often each file was put there.
    arrived: HashMap<Birth, u32>,
    /// How many more files may have been.
    unseen: u64,
    /// How many have come and gone, and are forgotten.
    passed: u64,
    /// The files that were taken away, and whether that is sure.
    left: HashMap<Birth, bool>,
    /// Two calls have set out to take one file away, so one of them may have taken the next.
    is_raced: bool,
}

impl Default for Account {
    fn default() -> Self {
        Self {
            files: HashMap::new(),
            names: HashMap::new(),
            lives: Lives::default(),
            makers: Makers::new(),
            saved: HashSet::new(),
            shapes: HashMap::new(),
            mapped: HashSet::new(),
            ended: HashSet::new(),
            unflushed: HashSet::new(),
            trust: Trust::Local,
            has_synced_arrivals: true,
            included: HashSet::new(),
            met: Vec::new(),
        }
    }
}

impl Account {
    /// Adds an interval's intent logs. Says whether it still has every record that they rely on.
    pub fn read(&mut self, interval: &Interval, keys: &[Key]) -> io::Result<bool> {
        let intent_logs =
            Vec::from_iter(keys.iter().filter(|key| matches!(key, Key::IntentLog(_))));
        let mut is_whole = interval.has_canaries()?;
        self.look_for_strangers(interval, keys)?;
        // A few at a time, so that memory goes with the sum.
        for intent_logs in intent_logs.chunks(64) {
            let contents = in_parallel(intent_logs, |&&key| std::fs::read(interval.path(key)))?;
            for (&&key, bytes) in intent_logs.iter().zip(contents) {
                let id = IntentLogId::of(interval, key);
                self.met.push(id);
                if self.included.contains(&id) {
                    continue;
                }
                let (trust, lines) = IntentLog::parse(&bytes);
                self.trust = self.trust.min(trust);
                self.has_synced_arrivals &= IntentLog::has_synced_arrivals(&bytes);
                for line in lines {
                    if let Line::Saved(key) = line {
                        is_whole &= keys.binary_search(&key).is_ok() || interval.has(key)?;
                    }
                    if let (Trust::Partial, Line::Saved(Key::Shape(id))) = (trust, &line) {
                        self.unflushed.insert(*id);
                    }
                    self.add(line);
                }
            }
        }
        Ok(is_whole)
    }

    /// Finds the files that an interval's writers have found with a later stamp than the earlier ones left.
    fn look_for_strangers(&mut self, interval: &Interval, keys: &[Key]) -> io::Result<()> {
        let mut known = Vec::new();
        for &key in keys {
            let Key::Shape(id) = key else { continue };
            match self.shapes.entry(id) {
                Entry::Occupied(first) => known.push((id, first.get().clone())),
                Entry::Vacant(place) => _ = place.insert(interval.path(key)),
            }
        }
        let changed = in_parallel(&known, |(id, first)| {
            let (shape, name): (Shape, _) = interval.read(Key::Shape(*id))?;
            let is_later = |tally: &Tally| shape.modified.as_nanos() > tally.stamp_max.into();
            // Another file may have got the number.
            let is_changed = shape.size > 0
                && self.files.get(id).is_some_and(is_later)
                && link_record::read::<Shape>(first)?.1 == name;
            Ok(is_changed.then_some(*id))
        })?;
        for id in changed.into_iter().flatten() {
            self.files.entry(id).and_modify(|tally| tally.saw_stranger = true);
        }
        Ok(())
    }

    fn add(&mut self, line: Line) {
        match line {
            Line::Blank => {}
            Line::File(id, tally) => {
                self.files.entry(id).or_default().add(tally);
                self.lives.add_tally(id, tally)
            }
            Line::Former(id, tally) => self.lives.add_tally(id, tally),
            Line::Named(name, life) => self.lives.add_name(name, life),
            Line::Ending(name, life, extent) => self.lives.add_ending(name, life, extent),
            Line::Mode(life, mode) => self.lives.add_mode(life, mode),
            Line::Name(name, event) => self.names.entry(name).or_default().add(event),
            Line::Maker(name, member) => {
                self.makers.entry(name).and_modify(|it| *it = member.min(*it)).or_insert(member);
            }
            Line::Saved(key) => _ = self.saved.insert(key),
            Line::Mapped(id, writer) => _ = self.mapped.insert((id, writer)),
            Line::Ended(writer) => _ = self.ended.insert(writer),
            Line::Includes(intent_log) => _ = self.included.insert(intent_log),
        }
    }

    /// Whether the job has put nothing under a name that its history does not allow for.
    pub fn has_all_arrivals(&self) -> bool {
        self.trust > Trust::Partial || self.has_synced_arrivals
    }

    pub fn was_mapped(&self) -> HashSet<FileId> {
        self.mapped.iter().map(|&(id, _)| id).collect()
    }

    /// The files that a writer has mapped which is not known to have ended.
    pub fn still_mapped(&self) -> HashSet<FileId> {
        let mapped = self.mapped.iter().filter(|(_, writer)| !self.ended.contains(writer));
        mapped.map(|&(id, _)| id).collect()
    }

    /// Forgets the files that have only passed through a name.
    pub fn compact(&mut self, interval: &Interval) {
        for (&name, history) in &mut self.names {
            // One without a handle may be several.
            let has_passed = |(file, times): (&Birth, &u32)| {
                let is_gone = *times == 1 && history.left.get(file) == Some(&true);
                (is_gone && file.handle.is_some()).then_some(*file)
            };
            let passed = Vec::from_iter(history.arrived.iter().filter_map(has_passed));
            let first = (!passed.is_empty()).then(|| interval.read::<Was>(Key::Name(name)));
            let Some(Ok((was, _))) = first else { continue };
            // The name's first holder left before it arrived.
            for file in passed.iter().filter(|file| !was.may_be(file)) {
                history.arrived.remove(file);
                history.left.remove(file);
                history.passed += 1;
            }
        }
    }

    /// Makes it the only intent log of an interval that has these records. If that is cut short, no line counts twice.
    pub fn save(&self, interval: &Interval, keys: &[Key]) -> io::Result<()> {
        let files = self.files.iter().map(|(&id, &tally)| Line::File(id, tally));
        let names = self.names.iter().flat_map(|(&name, history)| {
            history.events().map(move |event| Line::Name(name, event))
        });
        let saved = keys.iter().filter(|key| self.saved.contains(key)).map(|&key| Line::Saved(key));
        let mapped = self.mapped.iter().map(|&(id, writer)| Line::Mapped(id, writer));
        let ended = self.ended.iter().map(|&writer| Line::Ended(writer));
        let lines =
            files.chain(names).chain(saved).chain(mapped).chain(ended).chain(self.lives.lines());
        let makers = self.makers.iter().map(|(&name, &member)| Line::Maker(name, member));
        let (sum, last) = (IntentLogId::of(interval, SUM), self.met.last().map(|it| it.interval));
        let unmet = self.included.iter().filter(|it| Some(it.interval) > last);
        let others = self.met.iter().filter(|&&it| it != sum);
        let included = others.clone().chain(unmet).copied().map(Line::Includes);
        IntentLog::save_sum(interval, self.trust, lines.chain(makers).chain(included))?;
        let mut own = others.filter(|it| it.interval == sum.interval);
        own.try_for_each(|it| std::fs::remove_file(interval.path(it.key)))
    }
}

impl History {
    fn add(&mut self, event: NameEvent) {
        self.is_changed |= !matches!(event, NameEvent::Unseen(_));
        match event {
            NameEvent::Arriving => self.unseen += 1,
            NameEvent::Arrived(file) => *self.arrived.entry(file).or_default() += 1,
            NameEvent::Unseen(count) => self.unseen += count,
            NameEvent::Leaving(file) => _ = self.left.entry(file).or_insert(false),
            NameEvent::Left(file) => self.is_raced |= self.left.insert(file, true) == Some(true),
            NameEvent::Changed => {}
            NameEvent::Passed(count) => self.passed += count,
        }
    }

    /// How many files the job has put there, and how many it has taken away.
    pub fn turns(&self) -> (u64, u64) {
        (self.passed + self.arrived.len() as u64, self.passed + self.left.len() as u64)
    }

    pub fn arrivals(&self) -> impl Iterator<Item = Birth> {
        self.arrived.keys().copied()
    }

    pub fn departures(&self) -> impl Iterator<Item = Birth> {
        self.left.keys().copied()
    }

    /// Whether the job has never taken away some file that the name has stood for, at first or by its doing.
    pub fn has_left_a_file(&self, was: Was) -> bool {
        let comparable = self.comparable(None);
        let left: HashSet<_> = self.left.keys().map(comparable).collect();
        was != Was::Absent && !self.left.keys().any(|file| was.may_be(file))
            || !self.is_raced && self.arrived.keys().any(|file| !left.contains(&comparable(file)))
    }

    /// The lines that would make it again.
    fn events(&self) -> impl Iterator<Item = NameEvent> {
        let arrived = self.arrived.iter().flat_map(|(&file, &times)| {
            std::iter::repeat_n(NameEvent::Arrived(file), times.min(2) as usize)
        });
        let left = self.left.iter().map(|(&file, &is_sure)| match is_sure {
            true => NameEvent::Left(file),
            false => NameEvent::Leaving(file),
        });
        let again = left.clone().find(|it| self.is_raced && matches!(it, NameEvent::Left(_)));
        let left = left.chain(again);
        let is_bare = self.is_changed && self.arrived.is_empty() && self.left.is_empty();
        let more = self.arrived.values().map(|&times| u64::from(times.saturating_sub(2)));
        let unseen =
            Some(self.unseen + more.sum::<u64>()).filter(|&count| count > 0).map(NameEvent::Unseen);
        let passed = (self.passed > 0).then_some(NameEvent::Passed(self.passed));
        arrived.chain(left).chain(unseen).chain(passed).chain(is_bare.then_some(NameEvent::Changed))
    }

    /// Drops the handles of files, if they are not all of one kind.
    fn comparable(&self, holder: Option<Birth>) -> impl Fn(&Birth) -> Birth + Copy + use<> {
        let files = self.left.keys().chain(self.arrived.keys()).chain(&holder);
        let is_uniform = files.map(Birth::kind).collect::<HashSet<_>>().len() == 1;
        move |file| Birth { handle: file.handle.filter(|_| is_uniform), ..*file }
    }

    /// The inodes of all that the job has put under the name, if another process has taken some of that away
    /// and the job none.
    pub fn made_and_taken(&self, holder: Option<Birth>) -> Option<Vec<u64>> {
        let comparable = self.comparable(holder);
        let arrived: HashSet<_> = self.arrived.keys().map(comparable).collect();
        let holder = holder.as_ref().map(comparable);
        let is_taken = self.left.is_empty() && arrived.iter().any(|&file| Some(file) != holder);
        is_taken.then(|| arrived.iter().map(|file| file.inode).collect())
    }

    /// Whether the job, and what the name first stood for, account for each file that the job has taken from
    /// the name, and for its `holder`.
    pub fn explains(&self, was: Was, holder: Option<Birth>) -> bool {
        let (seen, comparable) = (self.left.keys().chain(&holder), self.comparable(holder));
        let arrived: HashSet<_> = self.arrived.keys().map(comparable).collect();
        let later = seen.filter(|file| !was.may_be(file)).map(comparable);
        let strangers: HashSet<_> = later.filter(|file| !arrived.contains(file)).collect();
        // A writer that saw another's file there, and not its own, has named one file twice.
        let hidden = self.arrived.values().map(|&times| u64::from(times) - 1).sum::<u64>();
        strangers.len() as u64 <= self.unseen + hidden
    }
}
