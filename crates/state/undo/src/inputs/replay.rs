//! An input may also change after a rollback, before the replay has come to it. So the replay's read set begins
//! with the lost course's answers, and the console watches over those until the replay must have passed them.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_access::{Answer, Listing, ReadSet, Records};
use serde::{Deserialize, Serialize};

use super::{Notes, looks};
use crate::disk::{in_parallel, tolerate};
use crate::identity::own_kernel;
use crate::interval::Interval;
use crate::link_record;
use crate::record::{Key, NameId};
use crate::rollback::Rollback;
use crate::store::Store;

/// Its record lies in the interval that a rollback began, which is not merged away while it does.
#[derive(Default, Serialize, Deserialize)]
pub struct Course {
    /// How long the job ran on it.
    pub span: Duration,
    /// Those that it found, and the directories that it listed.
    names: HashSet<NameId>,
    listed: HashSet<NameId>,
}

fn place(interval: &Interval) -> PathBuf {
    interval.directory.join("replay")
}

impl Course {
    /// The lost courses that are being replayed, oldest first.
    pub fn all(store: &Store) -> io::Result<Vec<(Interval, Self)>> {
        let intervals = store.intervals()?.0.into_iter().filter(is_replay);
        intervals.map(|it| link_record::read(&place(&it)).map(|(course, _)| (it, course))).collect()
    }

    /// From now on it covers only those of its names that are among these.
    pub fn narrow(&self, interval: &Interval, changed: &BTreeSet<PathBuf>) -> io::Result<()> {
        let names = changed.iter().filter(|name| self.covers(name)).map(|name| NameId::of(name));
        let rest = Self { span: self.span, names: names.collect(), listed: HashSet::new() };
        end(interval)?;
        if rest.names.is_empty() {
            return Ok(());
        }
        link_record::write(&place(interval), &rest, Path::new("/"))
    }

    pub fn covers(&self, name: &Path) -> bool {
        self.names.contains(&NameId::of(name))
            || name.parent().is_some_and(|parent| self.listed.contains(&NameId::of(parent)))
    }
}

pub fn is_replay(interval: &Interval) -> bool {
    place(interval).symlink_metadata().is_ok()
}

pub fn end(interval: &Interval) -> io::Result<()> {
    tolerate(io::ErrorKind::NotFound, std::fs::remove_file(place(interval)))
}

/// What a rollback hands on to its replay.
pub struct Legacy {
    span: Duration,
    reads: ReadSet,
    on_own_disk: HashSet<NameId>,
    restored: BTreeSet<PathBuf>,
}

impl Legacy {
    pub fn of(rollback: &Rollback) -> io::Result<Self> {
        let (first, mut intervals) = (rollback.first_interval(), rollback.store.intervals()?.0);
        let end = intervals.pop().map_or(Ok(0), |last| last.mark_ended())?;
        // A replay that is lost too has handed on the answers of the course before it.
        let courses = Course::all(rollback.store)?.into_iter().filter(|(at, _)| at >= first);
        let span = Duration::from_nanos(end.saturating_sub(first.stamp()?))
            + courses.map(|(_, course)| course.span).sum();
        let (past, mut reads) = (&rollback.past, rollback.past.reads.clone());
        reads.answers.retain(|(name, _), _| !past.on_other_disks.contains(&NameId::of(name)));
        reads.listings.retain(|name, _| !past.on_other_disks.contains(&NameId::of(name)));
        let restored = past.names.keys().cloned().collect();
        Ok(Self { span, reads, restored, on_own_disk: past.on_own_disk.clone() })
    }

    /// Comes after the rollback. A name that was absent is left out, so that `STOP` may come at any time.
    pub fn leave_in(self, interval: &Interval, feeds: &[PathBuf]) -> io::Result<()> {
        let feeds = Vec::from_iter(feeds.iter().flat_map(|feed| super::names_of(feed)));
        let counts = |name: &Path| !feeds.iter().any(|feed| name.starts_with(feed));
        let here = own_kernel();
        in_parallel(&Vec::from_iter(&self.on_own_disk), |&&name| {
            interval.offer(Key::OnDisk(name, here), (), Path::new("/"))
        })?;
        let answers = self.reads.answers.iter();
        let answers = answers.filter(|((name, _), it)| **it != Answer::Absent && counts(name));
        let names = in_parallel(&Vec::from_iter(answers), |&(&(ref name, question), answer)| {
            let answer = answer.without_time_of_change();
            Notes::new(interval.clone()).offer_answer(name, question, answer)?;
            Ok(NameId::of(name))
        })?;
        let listings = Vec::from_iter(self.reads.listings.iter().filter(|(name, _)| counts(name)));
        let listed = in_parallel(&listings, |&(directory, then)| {
            let now = looks::listing(directory)?.unwrap_or_default();
            let is_own = |last: &&_| self.restored.contains(&directory.join(last));
            let names = then.iter().filter(|it| !is_own(it)).chain(now.iter().filter(is_own));
            let names = Listing::new(names.cloned().collect());
            Notes::new(interval.clone()).offer_listing(directory, names)?;
            Ok(NameId::of(directory))
        })?;
        if names.is_empty() && listed.is_empty() {
            return Ok(());
        }
        let (names, listed) = (HashSet::from_iter(names), HashSet::from_iter(listed));
        let course = Course { span: self.span, names, listed };
        link_record::write(&place(interval), &course, Path::new("/"))
    }
}
