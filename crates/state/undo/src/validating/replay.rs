//! An input may also change after a rollback, before the replay has come to it. So the replay's read set begins
//! with the lost course's answers, and the console watches over those until the replay has caught up.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::base::account::{History, Makers};
use crate::base::identity::Birth;
use crate::base::plan::{ModeChange, StoredGoals};
use crate::base::record::NameId;
use crate::base::replay_marks::{NAMELESS_PREFIX, course_record, is_replay};
use crate::base::store::Store;
use crate::base::store::interval::Interval;
use crate::base::{link_record, looks, open_list};
use crate::validating::past::Past;
use crate::validating::progress::{self, Goals, Sources};
use crate::validating::survey::StoreSurvey;

/// Its record lies in the interval that a rollback began, which is not merged away while it does.
#[derive(Default, Serialize, Deserialize)]
pub struct Course {
    /// What it did, and what it had left to do if it was a replay itself.
    pub goals: StoredGoals,
    /// The names that the course asked about, and the directories that it listed.
    pub names: HashSet<NameId>,
    pub listed: HashSet<NameId>,
    #[serde(deserialize_with = "crate::base::record::or_unknown")]
    pub makers: Makers,
    #[serde(deserialize_with = "crate::base::record::or_unknown")]
    pub mode_changes: Vec<ModeChange>,
    #[serde(deserialize_with = "crate::base::record::or_unknown")]
    pub sources: Sources,
}

impl Course {
    /// The lost courses that are being replayed, oldest first.
    pub fn all(store: &Store) -> io::Result<Vec<(Interval, Self)>> {
        let intervals = store.intervals()?.0.into_iter().filter(is_replay);
        intervals
            .map(|it| link_record::read(&course_record(&it)).map(|(course, _)| (it, course)))
            .collect()
    }

    /// What the replay has still to do. The last course has taken over the goals of all before it.
    pub fn left(store: &Store) -> io::Result<Goals> {
        let Some((interval, course)) = Self::all(store)?.pop() else { return Ok(Goals::new()) };
        let goals = course.goals.into_iter().map(|(name, goal)| (name.into(), goal)).collect();
        let since = StoreSurvey::of_notes(store, interval.snapshot)?;
        progress::left(&since, &goals, (&course.makers, &course.sources))
    }

    pub fn has_asked_about(&self, name: &Path) -> bool {
        self.names.contains(&NameId::of(name))
    }

    pub fn covers(&self, name: &Path) -> bool {
        self.has_asked_about(name)
            || name.parent().is_some_and(|parent| self.listed.contains(&NameId::of(parent)))
    }
}

/// The names under which the job has put these files, has first changed them, or had them open as the `replay` began.
fn names_of(files: &[Birth], past: &Past, replay: &Interval) -> io::Result<Vec<(Birth, PathBuf)>> {
    let put = past.names.keys().flat_map(|name| {
        let history = past.account.names.get(&NameId::of(name));
        history.into_iter().flat_map(History::arrivals).map(move |file| (name, file))
    });
    let changed = past.files.values().filter_map(|old| Some((&old.name, old.shape.birth?)));
    let open = open_list::births(replay)?;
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
pub fn taken_unfinished(since: &StoreSurvey) -> io::Result<Vec<PathBuf>> {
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
