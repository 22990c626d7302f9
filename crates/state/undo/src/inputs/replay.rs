//! An input may also change after a rollback, before the replay has come to it. So the replay's read set begins
//! with the lost course's answers, and the console watches over those until the replay has caught up.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::system::may_differ_between_nodes;
use causeway_access::{Answer, Progress, Question, ReadSet, Records, Version};
use causeway_watch::Found;
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use super::progress::{self, Goals, Sources};
use super::{ModeChange, Noter, Notes, Seen, hold, looks, own_names};
use crate::account::{History, Makers};
use crate::disk::{in_parallel, tolerate};
use crate::identity::{Birth, FileId, hash, own_kernel};
use crate::interval::Interval;
use crate::link_record;
use crate::open_files;
use crate::past::Past;
use crate::record::{Key, NameId, Was};
use crate::rollback::Rollback;
use crate::store::Store;

pub type StoredGoals = Vec<(OsString, Progress)>;

/// Its record lies in the interval that a rollback began, which is not merged away while it does.
#[derive(Default, Serialize, Deserialize)]
pub struct Course {
    /// What it did, and what it had left to do if it was a replay itself.
    goals: StoredGoals,
    /// Those that it asked about, and the directories that it listed.
    names: HashSet<NameId>,
    listed: HashSet<NameId>,
    #[serde(deserialize_with = "crate::record::or_unknown")]
    makers: Makers,
    #[serde(deserialize_with = "crate::record::or_unknown")]
    mode_changes: Vec<ModeChange>,
    #[serde(deserialize_with = "crate::record::or_unknown")]
    sources: Sources,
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

    /// What the replay has still to do. The last course has taken over the goals of all before it.
    pub fn left(store: &Store) -> io::Result<Goals> {
        let Some((interval, course)) = Self::all(store)?.pop() else { return Ok(Goals::new()) };
        let goals = course.goals.into_iter().map(|(name, goal)| (name.into(), goal)).collect();
        let since = Rollback::survey_notes(store, interval.snapshot)?;
        progress::left(&since, &goals, (&course.makers, &course.sources))
    }

    pub(super) fn has_asked_about(&self, name: &Path) -> bool {
        self.names.contains(&NameId::of(name))
    }

    pub fn covers(&self, name: &Path) -> bool {
        self.has_asked_about(name)
            || name.parent().is_some_and(|parent| self.listed.contains(&NameId::of(parent)))
    }
}

/// How the marks begin, in a replay's interval, of the names whose files it has written after their removal.
const NAMELESS_PREFIX: &str = "nameless-";

/// A name that `is_known` to the lost course gets one mark, since a scratch file may have it at every step.
pub(super) fn mark_nameless_write(
    replay: &Interval,
    file: Birth,
    name: &Path,
    is_known: bool,
) -> io::Result<()> {
    let hash = hash(&codec::encode(&(NameId::of(name), (!is_known).then_some(file))));
    let mark = replay.directory.join(format!("{NAMELESS_PREFIX}{hash:x}"));
    if mark.symlink_metadata().is_ok() {
        return Ok(());
    }
    tolerate(io::ErrorKind::AlreadyExists, link_record::write(&mark, &file, name))
}

/// The names under which the job has put these files, has first changed them, or had them open as the `replay` began.
fn names_of(files: &[Birth], past: &Past, replay: &Interval) -> io::Result<Vec<(Birth, PathBuf)>> {
    let put = past.names.keys().flat_map(|name| {
        let history = past.account.names.get(&NameId::of(name));
        history.into_iter().flat_map(History::arrivals).map(move |file| (name, file))
    });
    let changed = past.files.values().filter_map(|old| Some((&old.name, old.shape.birth?)));
    let open = open_files::births(replay)?;
    let all = put.chain(changed).chain(open.iter().map(|(name, file)| (name, *file)));
    // Without a handle, it may be a later file with the same number.
    let wanted = HashSet::<_>::from_iter(files.iter().filter(|file| file.handle.is_some()));
    Ok(all
        .filter(|(_, file)| wanted.contains(file))
        .map(|(name, file)| (file, name.clone()))
        .collect())
}

/// The names that another process has taken from a file before the replay had written all that the lost course did.
/// The rest has gone nowhere, and counts for no progress.
pub(super) fn taken_unfinished(since: &Rollback) -> io::Result<Vec<PathBuf>> {
    let mut marks: Vec<(Birth, PathBuf)> = Vec::new();
    let Some(replay) = since.store.intervals()?.0.into_iter().rfind(is_replay) else {
        return Ok(Vec::new());
    };
    for entry in replay.directory.read_dir()? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(NAMELESS_PREFIX.as_bytes()) {
            marks.push(link_record::read(&entry.path())?);
        }
    }
    if !marks.is_empty() {
        let files = Vec::from_iter(marks.iter().map(|it| it.0));
        marks.extend(names_of(&files, &since.past, &replay)?);
    }
    let mut taken = Vec::new();
    for (file, name) in marks {
        let is_taken = since.past.is_left_with(&name, &file)
            && (looks::look(&name)?.is_none() || since.is_replaced(&name));
        taken.extend((is_taken && !since.past.is_half_undone).then_some(name));
    }
    if !taken.is_empty() {
        let left = Course::left(since.store)?;
        taken.retain(|name| left.contains_key(name));
    }
    Ok(taken)
}

pub fn is_replay(interval: &Interval) -> bool {
    // A user who removes broken links may have taken its record.
    [place(interval), hold::counter(interval)].iter().any(|it| it.symlink_metadata().is_ok())
}

pub fn end(interval: &Interval) -> io::Result<()> {
    if let Ok((Course { mode_changes, .. }, _)) = link_record::read(&place(interval)) {
        mode_changes.iter().try_for_each(ModeChange::repeat)?;
    }
    [hold::counter(interval), place(interval)]
        .iter()
        .try_for_each(|it| tolerate(io::ErrorKind::NotFound, std::fs::remove_file(it)))
}

/// What a rollback hands on to its replay.
pub struct Legacy {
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
    /// Those of them that are [parked](crate::parking) until the replay has made their directory.
    away: BTreeSet<PathBuf>,
}

impl Legacy {
    pub fn of(rollback: &Rollback) -> io::Result<Self> {
        let goals = match &rollback.past.plan {
            Some(plan) => plan.goals.iter().map(|(name, goal)| (name.into(), *goal)).collect(),
            None => progress::goals(rollback, &Course::left(rollback.store)?)?,
        };
        let (past, mut reads) = (&rollback.past, rollback.past.reads.clone());
        let nodes_own = super::nodes_own(rollback)?;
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
        let feeds = Vec::from_iter(feeds.iter().flat_map(|feed| super::names_of(feed)));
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
                        let modified = restamped
                            .map_or(version.modified, |it| looks::nanoseconds(it.stat.stx_mtime));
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
            Noter::new(interval.clone(), device, true).note(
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
        link_record::write(&place(interval), &course, Path::new("/"))
    }
}
