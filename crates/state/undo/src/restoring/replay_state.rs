//! What a rollback hands on to its replay: the lost course's answers and goals, and the ranks' open files.

use std::collections::{BTreeSet, HashSet};
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use causeway_access::system::may_differ_between_nodes;
use causeway_access::{Answer, FileId, Question, ReadSet, Records, Version};
use causeway_watch::Found;

use crate::base::account::Makers;
use crate::base::disk::{self, Entry, in_parallel, tolerate};
use crate::base::identity::{self, own_kernel};
use crate::base::link_record;
use crate::base::looks::{self, Seen};
use crate::base::notes::Notes;
use crate::base::open_list::{Noted, append, birth_of_store};
use crate::base::plan::{ModeChange, StoredGoals};
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::replay_marks::{self, course_record};
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;
use crate::recording::answers::AnswerRecorder;
use crate::validating::inputs::{self, feed_names};
use crate::validating::missing_files::divide;
use crate::validating::own_names;
use crate::validating::past::Past;
use crate::validating::progress::{self, Goals, Sources};
use crate::validating::replay::Course;
use crate::validating::survey::StoreSurvey;

/// For when the replay has come as far as the lost course.
pub fn repeat_mode_change(change: &ModeChange) -> io::Result<()> {
    let is_as_left = |it: &Found| !it.kind().is_symlink() && Shape::of(it).mode == change.left;
    let repeat = || match Entry::taken(change.name.as_ref())?.filter(|it| is_as_left(&it.1)) {
        Some((entry, _)) => {
            std::fs::set_permissions(&entry.path, Permissions::from_mode(change.now))
        }
        None => Ok(()),
    };
    tolerate(io::ErrorKind::PermissionDenied, repeat())
}

pub fn end_replay(interval: &Interval) -> io::Result<()> {
    if let Ok((Course { mode_changes, .. }, _)) = link_record::read(&course_record(interval)) {
        mode_changes.iter().try_for_each(repeat_mode_change)?;
    }
    [replay_marks::counter(interval), course_record(interval)]
        .iter()
        .try_for_each(|it| tolerate(io::ErrorKind::NotFound, std::fs::remove_file(it)))
}

/// What a rollback hands on to its replay.
pub struct ReplayState {
    goals: Goals,
    makers: Makers,
    sources: Sources,
    pub mode_changes: Vec<ModeChange>,
    reads: ReadSet,
    /// Which hosts have which names on their own disks.
    disks: Vec<Key>,
    /// The older files that it changes.
    files: BTreeSet<FileId>,
    restored: BTreeSet<PathBuf>,
    /// The restored names that are [parked](crate::base::parking) until the replay has made their directory.
    away: BTreeSet<PathBuf>,
}

impl ReplayState {
    pub fn of(rollback: &StoreSurvey) -> io::Result<Self> {
        let goals = match &rollback.past.plan {
            Some(plan) => plan.goals.iter().map(|(name, goal)| (name.into(), *goal)).collect(),
            None => progress::goals(rollback, &Course::left(rollback.store)?)?,
        };
        let (past, mut reads) = (&rollback.past, rollback.past.reads.clone());
        let nodes_own = inputs::nodes_own(rollback)?;
        let counts = |name: &Path, question| {
            !(may_differ_between_nodes(name, question) && past.is_out_of_reach(name)
                || nodes_own.contains(name))
        };
        reads.answers.retain(|(name, question), _| counts(name, Some(*question)));
        reads.listings.retain(|name, _| counts(name, None));
        let restored = past.names.keys().cloned().collect();
        let here = own_kernel();
        let disks = past.on_own_disk.iter().map(|name| (name, &here)).chain(&past.on_other_disks);
        let disks = disks.map(|(&name, &kernel)| Key::OnDisk(name, kernel)).collect();
        let taken = past.names.iter().filter(|(_, was)| **was != Was::Absent).map(|(name, _)| name);
        let away = taken.filter(|name| past.new_directory_above(name).is_some()).cloned().collect();
        let mut mode_changes = match &past.plan {
            Some(plan) => plan.mode_changes.clone(),
            None => own_names::changed_modes(rollback)?,
        };
        let (mut makers, mut sources) = (Makers::new(), Sources::new());
        for (interval, course) in Course::all(rollback.store)? {
            makers.extend(course.makers);
            sources.extend(course.sources);
            if past.plan.is_none() && interval >= *rollback.first_interval() {
                mode_changes.extend(course.mode_changes);
            }
        }
        makers.extend(&past.account.makers);
        sources.extend(progress::sources(rollback));
        Ok(Self {
            mode_changes,
            makers,
            sources,
            goals,
            reads,
            files: past.files.keys().copied().collect(),
            restored,
            away,
            disks,
        })
    }

    pub fn goals(&self) -> StoredGoals {
        self.goals.iter().map(|(name, goal)| (name.into(), *goal)).collect()
    }

    /// Comes after the rollback.
    pub fn leave_in(self, interval: &Interval, feeds: &[PathBuf]) -> io::Result<()> {
        let feeds = Vec::from_iter(feeds.iter().flat_map(|feed| feed_names(feed)));
        let counts = |name: &Path| {
            !self.away.contains(name) && !feeds.iter().any(|feed| name.starts_with(feed))
        };
        let here = own_kernel();
        in_parallel(&self.disks, |&key| interval.offer(key, (), Path::new("/")))?;
        let answers = self.reads.answers.iter().filter(|((name, _), _)| counts(name));
        let mut names =
            in_parallel(&Vec::from_iter(answers), |&(&(ref name, question), &answer)| {
                // What the restored ranks have open has been noted anew.
                if question == Question::Open {
                    return Ok(NameId::of(name));
                }
                // The rollback may have moved a file's time of change, and both times of another user's.
                let answer = match answer {
                    Answer::File(version) if version.host.is_none_or(|host| host == here) => {
                        let now = looks::look(name)?;
                        let changed = now
                            .as_ref()
                            .and_then(|it| looks::time_of_change(it, &interval.store()));
                        let restamped =
                            now.filter(|it| self.files.contains(&version.file) && !it.is_own());
                        let modified = restamped.map_or(version.modified, |it| {
                            identity::nanoseconds(it.stat.stx_mtime)
                        });
                        Answer::File(Version {
                            modified,
                            changed,
                            timeline: interval.timeline.0,
                            ..version
                        })
                    }
                    other => other,
                };
                Notes::new(interval.clone()).offer_answer(name, question, answer)?;
                Ok(NameId::of(name))
            })?;
        // The lost course has also built on whatever it changed without asking.
        let (store, changed) = (interval.store(), self.goals.keys().filter(|name| counts(name)));
        let device = Found::at(store.root().into())?.device();
        names.extend(in_parallel(&Vec::from_iter(changed), |name| {
            AnswerRecorder::new(interval.clone(), device, true).note(
                name,
                Question::Status,
                Seen::Unknown,
            )?;
            Ok(NameId::of(name))
        })?);
        let listings = Vec::from_iter(self.reads.listings.iter().filter(|(name, _)| counts(name)));
        let listed = in_parallel(&listings, |&(directory, then)| {
            let now = looks::listing(directory)?.unwrap_or_default();
            let is_own = |(last, _): &(&_, _)| self.restored.contains(&directory.join(last));
            let names = then
                .entries()
                .filter(|it| !is_own(it))
                .chain(now.entries().filter(is_own))
                .collect();
            Notes::new(interval.clone()).offer_listing(directory, names)?;
            Ok(NameId::of(directory))
        })?;
        let (names, listed) = (HashSet::from_iter(names), HashSet::from_iter(listed));
        let course = Course {
            goals: self.goals(),
            names,
            listed,
            makers: self.makers,
            sources: self.sources,
            mode_changes: self.mode_changes,
        };
        link_record::write(&course_record(interval), &course, Path::new("/"))
    }
}

/// For a rollback that has put the files back. The restored ranks have the same ones open, or copies of them, which
/// the rollback's check has let pass.
pub fn hand_on_open_files(
    from: &Interval,
    pasts: &[&Past],
    scope: &UndoScope,
    to: &Interval,
) -> io::Result<()> {
    let ((untouched, mut restored), store) = (divide(from, pasts)?, birth_of_store(from)?);
    let mut list = Vec::new();
    for noted in untouched {
        if noted.is_restored(&store)? {
            noted
                .inode()
                .map_or(Ok(()), |inode| from.store().note_replaced(inode, from.snapshot))?;
            restored.push(noted);
        } else {
            list.push(noted);
        }
    }
    list.extend(in_parallel(&restored, |Noted { file: (path, inode, usage), .. }| {
        let now = disk::look(path.as_ref())?.map(|found| found.stat.stx_ino);
        Ok(Noted::of(&(path.clone(), inode.and(now), *usage), scope, store))
    })?);
    append(to, list)
}
