//! Keeps a read set among an interval's records.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{Answer, Edited, FileId, Listing, Original, Question, ReadSet, Records};
use serde::de::DeserializeOwned;

use crate::base::disk::{in_parallel, tolerate};
use crate::base::link_record;
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::store::interval::Interval;

pub struct Notes {
    pub interval: Interval,
    /// A first listing never changes, and each new name in its directory is held against it.
    listings: HashMap<PathBuf, Listing>,
}

impl Notes {
    pub fn new(interval: Interval) -> Self {
        Self { interval, listings: HashMap::new() }
    }

    pub fn first_answer(&self, name: &Path, question: Question) -> io::Result<Option<Answer>> {
        Ok(self.find(Key::Answer(NameId::of(name), question))?.map(|(answer, _)| answer))
    }

    fn find<T: DeserializeOwned>(&self, key: Key) -> io::Result<Option<(T, PathBuf)>> {
        match self.interval.read(key) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            record => record.map(Some),
        }
    }
}

impl Records for Notes {
    type Error = io::Error;

    fn original(&mut self, name: &Path) -> io::Result<Option<Original>> {
        Ok(self.find::<Was>(Key::Name(NameId::of(name)))?.map(|(was, _)| was.into()))
    }

    fn edited(&mut self, file: FileId) -> io::Result<Option<Edited>> {
        Ok(self.find::<Shape>(Key::Shape(file))?.map(|(shape, name)| shape.edited(name)))
    }

    fn first_name(&mut self, file: FileId) -> io::Result<Option<PathBuf>> {
        Ok(self.find(Key::FirstName(file))?.map(|((), name)| name))
    }

    fn offer_first_name(&mut self, file: FileId, name: &Path) -> io::Result<()> {
        self.interval.offer(Key::FirstName(file), (), name)
    }

    fn listing(&mut self, directory: &Path) -> io::Result<Option<Listing>> {
        if !self.listings.contains_key(directory)
            && let Some((names, _)) = self.find(Key::Listing(NameId::of(directory)))?
        {
            self.listings.insert(directory.into(), names);
        }
        Ok(self.listings.get(directory).cloned())
    }

    fn offer_listing(&mut self, directory: &Path, names: Listing) -> io::Result<Listing> {
        match self.listing(directory)? {
            Some(first) => Ok(first),
            None => self.interval.offer(Key::Listing(NameId::of(directory)), names, directory),
        }
    }

    fn offer_answer(
        &mut self,
        name: &Path,
        question: Question,
        answer: Answer,
    ) -> io::Result<Answer> {
        self.interval.offer(Key::Answer(NameId::of(name), question), answer, name)
    }

    fn mark_unsteady(&mut self, name: &Path) -> io::Result<()> {
        self.interval.offer(Key::Unsteady(NameId::of(name)), (), name)
    }

    fn mark_uneven(&mut self, name: &Path) -> io::Result<()> {
        self.interval.offer(Key::Uneven(NameId::of(name)), (), name)
    }

    fn set_missed(&mut self, name: &Path, is_missed: bool) -> io::Result<()> {
        let record = self.interval.path(Key::Missed(NameId::of(name)));
        // Another writer may take the record away at once, so it is not read back.
        match is_missed {
            true => tolerate(io::ErrorKind::AlreadyExists, link_record::write(&record, &(), name)),
            false => tolerate(io::ErrorKind::NotFound, std::fs::remove_file(record)),
        }
    }
}

/// The notes among these keys of an interval, without its write set.
pub fn read(interval: &Interval, keys: &[Key]) -> io::Result<ReadSet> {
    let those = |is_it: fn(&&Key) -> bool| Vec::from_iter(keys.iter().filter(is_it));
    let answers = in_parallel(&those(|key| matches!(key, Key::Answer(..))), |&&key| {
        let (Key::Answer(_, question), (answer, name)) = (key, interval.read(key)?) else {
            unreachable!("only answers were chosen")
        };
        Ok(((name, question), answer))
    })?;
    let listings = in_parallel(&those(|key| matches!(key, Key::Listing(_))), |&&key| {
        interval.read(key).map(|(names, directory)| (directory, names))
    })?;
    let names = |keys: Vec<&Key>| {
        let names = in_parallel(&keys, |&&key| Notes::new(interval.clone()).find(key))?;
        io::Result::Ok(BTreeSet::from_iter(names.into_iter().flatten().map(|((), name)| name)))
    };
    Ok(ReadSet {
        answers: answers.into_iter().collect(),
        listings: listings.into_iter().collect(),
        unsteady: names(those(|key| matches!(key, Key::Unsteady(_))))?,
        uneven: names(those(|key| matches!(key, Key::Uneven(_))))?,
        missed: names(those(|key| matches!(key, Key::Missed(_))))?,
        ..ReadSet::default()
    })
}

#[cfg(test)]
mod tests {
    use causeway_wire::{SnapshotId, Timeline};

    use super::*;

    #[test]
    fn one_writer_may_miss_a_name_while_another_finds_it() {
        let directory = tempfile::tempdir().unwrap();
        let interval = Interval {
            directory: directory.path().into(),
            timeline: Timeline(0),
            snapshot: SnapshotId(1),
        };
        std::thread::scope(|scope| {
            for is_missed in [true, true, true, false] {
                let mut notes = Notes::new(interval.clone());
                scope.spawn(move || {
                    (0..20_000)
                        .for_each(|_| notes.set_missed("/latest".as_ref(), is_missed).unwrap())
                });
            }
        });
    }
}
