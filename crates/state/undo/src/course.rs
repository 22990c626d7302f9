//! Checks that a replay which finds a feed's files sooner still reads what the first course read.
//!
//! A model that waits for each file makes the same calls as one that takes the newest, so no rollback can tell
//! them apart. Their replays differ: the second passes over files that it had read before.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use causeway_wire::{Timeline, codec};
use serde::{Deserialize, Serialize};

use crate::disk::tolerate;
use crate::inputs::Version;
use crate::listings::listed_without;
use crate::listings::numbering::{self, Numbering};
use crate::past::Past;
use crate::record::{Key, NameId};
use crate::store::Store;

/// In the first store, for as long as a replay has something to read or make again.
pub const COURSE: &str = "course";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Reading {
    name: OsString,
    first_at: SystemTime,
    again_at: Option<SystemTime>,
    /// It came after the job had listed its directory.
    is_newcomer: bool,
    is_link: bool,
}

impl Reading {
    /// A mount notes a link that a `stat` follows, and a rank at home does not.
    fn is_missed(&self) -> bool {
        self.again_at.is_none() && !self.is_link
    }
}

/// What the job has read at one depth below one directory, in order, up to the last newcomer.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Series(Vec<Reading>);

impl Series {
    /// `inputs` has the first version that was read of each.
    pub fn find(inputs: &[(&Path, Version)], pasts: &[&Past]) -> Vec<Self> {
        let mut all = BTreeMap::new();
        for &(name, _) in inputs {
            all.extend(
                listed_without(name, pasts).map(|it| ((it, name.iter().count()), Vec::new())),
            );
        }
        for &(name, Version { read_at: first_at, is_link, .. }) in inputs {
            for directory in name.ancestors() {
                let Some(series) = all.get_mut(&(directory, name.iter().count())) else { continue };
                let is_newcomer = listed_without(name, pasts).is_some();
                let name = name.into();
                series.push(Reading { name, first_at, again_at: None, is_newcomer, is_link });
            }
        }
        let in_order = |mut series: Vec<Reading>| {
            series.sort_by_key(|reading| reading.first_at);
            while series.pop_if(|reading| !reading.is_newcomer).is_some() {}
            Self(series)
        };
        all.into_values().map(in_order).collect()
    }

    pub fn describe(&self) -> String {
        let name =
            self.0.iter().find(|it| it.is_newcomer).expect("a series has one").name.display();
        format!(
            "{name}, which the job has read, came from another process after it had listed the directory"
        )
    }

    fn is_open(&self) -> bool {
        self.0.iter().rev().skip(1).any(Reading::is_missed)
    }

    fn departure(&self, patience: Duration) -> Option<String> {
        let mut rest = self.0.iter().skip_while(|reading| !reading.is_missed());
        let is_overdue = |time: SystemTime| time.elapsed().unwrap_or_default() >= patience;
        let missed = rest.next()?.name.display();
        let taken = rest.find(|it| it.is_newcomer && it.again_at.is_some_and(is_overdue))?;
        Some(format!(
            "its replay found {} too soon, and has not read {missed} as the job did before the rollback",
            taken.name.display()
        ))
    }
}

/// Each part has the timeline of its replay.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    series: Vec<(Timeline, Series)>,
    numberings: Vec<(Timeline, Numbering)>,
}

impl Course {
    pub fn is_open(store: &Store) -> bool {
        path(store).exists()
    }

    /// Takes note of what replays have read. It must come before their intervals are undone or discarded.
    pub fn follow(store: &Store) -> io::Result<Self> {
        let (mut course, is_news) = Self::read(store)?;
        if is_news {
            course.save(store)?;
        }
        Ok(course)
    }

    /// Also says whether replays have read more than is saved.
    fn read(store: &Store) -> io::Result<(Self, bool)> {
        let known: Self = match std::fs::read(path(store)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
            bytes => codec::decode(&bytes?)?,
        };
        let mut course = known.clone();
        for interval in store.intervals()?.0 {
            let replayed =
                course.series.iter_mut().filter(|(timeline, _)| *timeline <= interval.timeline);
            for reading in replayed.flat_map(|(_, series)| &mut series.0) {
                let key = Key::Input(NameId::of(reading.name.as_ref()));
                if reading.again_at.is_none() && interval.has(key)? {
                    reading.again_at = Some(interval.read::<Version>(key)?.0.read_at);
                }
            }
            let is_replay = |it: &&mut (Timeline, _)| it.0 <= interval.timeline;
            let numberings = Vec::from_iter(course.numberings.iter_mut().filter(is_replay));
            if !numberings.is_empty() {
                let made = numbering::made_in(&interval)?;
                numberings.into_iter().for_each(|(_, numbering)| numbering.follow(&made));
            }
        }
        let is_news = course != known;
        Ok((course, is_news))
    }

    /// For a rollback that begins this timeline.
    pub fn expect(
        store: &Store,
        timeline: Timeline,
        series: Vec<Series>,
        numberings: Vec<Numbering>,
    ) -> io::Result<()> {
        let mut course = Self::follow(store)?;
        course.series.extend(series.into_iter().map(|series| (timeline, series)));
        course.numberings.extend(numberings.into_iter().map(|it| (timeline, it)));
        course.save(store)
    }

    /// In words, if a replay has read a newcomer at least so long ago, and still not all that came before it.
    /// Or if it has left a [`Numbering`].
    pub fn departure(store: &Store, patience: Duration) -> io::Result<Option<String>> {
        let (mut course, is_news) = Self::read(store)?;
        if is_news {
            // This only lets the journal rest sooner. A full disk must not stand in the way of a verdict.
            course.save(store).ok();
        }
        let in_reading = course.series.iter().find_map(|(_, series)| series.departure(patience));
        let in_numbering = || course.numberings.iter().find_map(|(_, it)| it.departure(patience));
        Ok(in_reading.or_else(in_numbering))
    }

    fn save(&mut self, store: &Store) -> io::Result<()> {
        self.series.retain(|(_, series)| series.is_open());
        self.numberings.retain(|(_, numbering)| numbering.is_open());
        if self.series.is_empty() && self.numberings.is_empty() {
            return tolerate(io::ErrorKind::NotFound, std::fs::remove_file(path(store)));
        }
        let mut file = tempfile::NamedTempFile::new_in(&store.directory)?;
        file.write_all(&codec::encode(self))?;
        file.as_file().sync_data()?;
        Ok(file.persist(path(store)).map(drop)?)
    }
}

fn path(store: &Store) -> PathBuf {
    store.directory.join(COURSE)
}
