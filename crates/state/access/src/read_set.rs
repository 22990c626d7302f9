//! The rule on inputs: a rollback runs only if every answer that the job has had from the file system since the
//! snapshot is still the answer, apart from its own changes and its feeds.
//!
//! A replay finds the files as the rollback leaves them. So an answer is noted only if it came before the job's
//! own first change of that name or file, and is compared with what the rollback would leave. Only the first
//! answer to a question is kept. A name that gave another later is *unsteady*, and no replay can match it.
//! See `journal/validating-inputs.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};

use crate::answer::{Answer, FileId, Question, Version};
use crate::listing::Listing;

/// What a name stood for when the job first set out to change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Original {
    Absent,
    Directory,
    /// Anything else.
    File(FileId),
}

/// A file that the job has set out to change, as it was before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edited {
    pub name: PathBuf,
    pub has_other_names: bool,
}

/// Where the notes of one interval between snapshots are kept, beside the job's *write set*. A change enters
/// that before it is made. Many writers may share the records with no lock, if of several offers the first wins.
pub trait Records {
    type Error;

    fn original(&mut self, name: &Path) -> Result<Option<Original>, Self::Error>;

    fn edited(&mut self, file: FileId) -> Result<Option<Edited>, Self::Error>;

    /// The first name that the job has set out to take from a file.
    fn first_name(&mut self, file: FileId) -> Result<Option<PathBuf>, Self::Error>;

    fn offer_first_name(&mut self, file: FileId, name: &Path) -> Result<(), Self::Error>;

    fn listing(&mut self, directory: &Path) -> Result<Option<Listing>, Self::Error>;

    /// Returns the one that counts.
    fn offer_listing(&mut self, directory: &Path, names: Listing) -> Result<Listing, Self::Error>;

    /// Returns the one that counts.
    fn offer_answer(
        &mut self,
        name: &Path,
        question: Question,
        answer: Answer,
    ) -> Result<Answer, Self::Error>;

    fn mark_unsteady(&mut self, name: &Path) -> Result<(), Self::Error>;

    /// Says that two hosts have different files under a name, each on its own disk.
    fn mark_uneven(&mut self, name: &Path) -> Result<(), Self::Error>;

    /// Says whether the job has found a name of the write set free since it last put a file there.
    fn set_missed(&mut self, name: &Path, is_missed: bool) -> Result<(), Self::Error>;

    /// Whether the job's own changes may account for an answer, which must have been given before this call.
    fn is_own(&mut self, name: &Path, answer: &Answer) -> Result<bool, Self::Error> {
        let is_as_it_was = match (self.original(name)?, answer) {
            (None, _) => true,
            (Some(Original::Absent), Answer::Absent) => true,
            (Some(Original::Directory), Answer::Directory(_)) => true,
            (Some(Original::File(file)), Answer::File(version)) => file == version.file,
            _ => false,
        };
        let (true, Answer::File(version)) = (is_as_it_was, answer) else {
            return Ok(!is_as_it_was);
        };
        let Some(edited) = self.edited(version.file)? else { return Ok(false) };
        // Another file may have got the number of one that the job has written and removed, unless that is kept.
        Ok(edited.has_other_names
            || edited.name == name
            || self.first_name(version.file)?.is_some())
    }

    /// The name under which a rollback would leave what has given this answer, unless that is the job's own work.
    /// A file that the job has only moved is still an input.
    fn source(&mut self, name: &Path, answer: &Answer) -> Result<Option<PathBuf>, Self::Error> {
        let mut name = name.to_owned();
        if let Answer::File(version) = answer
            && self.original(&name)?.is_some()
            && let Some(first) = self.first_name(version.file)?
        {
            if self.edited(version.file)?.is_some() {
                return Ok(None);
            }
            name = first;
        }
        Ok((!self.is_own(&name, answer)?).then_some(name))
    }

    /// The job is told `answer`.
    fn note_answer(
        &mut self,
        name: &Path,
        question: Question,
        answer: Answer,
    ) -> Result<(), Self::Error> {
        if answer == Answer::Absent && self.original(name)?.is_some() {
            self.set_missed(name, true)?;
        }
        let Some(name) = &self.source(name, &answer)? else { return Ok(()) };
        let answer = match answer {
            Answer::Directory(_) if self.original(name)?.is_some() => Answer::Directory(None),
            Answer::File(it) if self.first_name(it.file)?.is_some() => {
                Answer::File(Version { changed: None, ..it })
            }
            other => other,
        };
        let first = self.offer_answer(name, question, answer)?;
        if question.is_same(&first, &answer) {
            Ok(())
        } else if first.has_other_host_than(&answer) {
            self.mark_uneven(name)
        } else {
            self.mark_unsteady(name)
        }
    }

    /// The job has been told something else than the name gives `now`, by a cache or a moment ago.
    fn note_outdated(&mut self, name: &Path, now: &Answer) -> Result<(), Self::Error> {
        let is_own = self.original(name)?.is_some() || self.is_own(name, now)?;
        if is_own { Ok(()) } else { self.mark_unsteady(name) }
    }

    /// The job lists a directory.
    fn note_listing(&mut self, directory: &Path, names: Listing) -> Result<(), Self::Error> {
        let first = self.offer_listing(directory, names.clone())?;
        for name in first.differences(&names).map(|last| directory.join(last)) {
            if self.original(&name)?.is_none() {
                self.mark_unsteady(&name)?;
            }
        }
        Ok(())
    }

    /// A name is about to enter the write set. This is the last moment at which an earlier listing can be held
    /// against it: an inbox file that the job takes away was not in the listings before it came.
    fn note_change(&mut self, name: &Path, original: Original) -> Result<(), Self::Error> {
        let (Some(directory), Some(last)) = (name.parent(), name.file_name()) else {
            return Ok(());
        };
        if let Original::File(file) = original
            && self.original(name)?.is_none()
        {
            self.offer_first_name(file, name)?;
        }
        let was_listed = self.listing(directory)?.map(|names| names.kind_of(last).is_some());
        if was_listed == Some(original == Original::Absent) && self.original(name)?.is_none() {
            self.mark_unsteady(name)?;
        }
        Ok(())
    }

    /// Takes in the notes of the next interval. `take_writes` adds that one's write set to this one's. Until
    /// `later` is dropped, the two together say the same at every step.
    fn absorb(
        &mut self,
        later: &ReadSet,
        take_writes: impl FnOnce(&mut Self) -> Result<(), Self::Error>,
    ) -> Result<(), Self::Error> {
        for (&(ref name, question), &answer) in &later.answers {
            self.note_answer(name, question, answer)?;
        }
        for name in &later.unsteady {
            self.mark_unsteady(name)?;
        }
        later.uneven.iter().try_for_each(|name| self.mark_uneven(name))?;
        for (name, &original) in &later.originals {
            self.note_change(name, original)?;
            self.set_missed(name, later.missed.contains(name))?;
        }
        take_writes(self)?;
        later.listings.iter().try_for_each(|(name, names)| self.note_listing(name, names.clone()))
    }
}

/// The records of one or more intervals, in memory.
#[derive(Clone, Debug, Default)]
pub struct ReadSet {
    pub answers: BTreeMap<(PathBuf, Question), Answer>,
    pub listings: BTreeMap<PathBuf, Listing>,
    pub unsteady: BTreeSet<PathBuf>,
    /// Hosts disagree about these. The caller knows where they may.
    pub uneven: BTreeSet<PathBuf>,
    /// Only the ledgers tell whether the job has freed these itself.
    pub missed: BTreeSet<PathBuf>,
    pub originals: BTreeMap<PathBuf, Original>,
    pub edited: BTreeMap<FileId, Edited>,
    pub first_names: BTreeMap<FileId, PathBuf>,
}

/// What a replay would find at its start.
pub trait Replay {
    fn answer(&self, name: &Path, question: Question) -> Answer;

    /// What a replay would get from the file that gave the job's answer, wherever that file is now. Nothing, if it
    /// cannot be found.
    fn follow(&self, name: &Path, question: Question) -> Option<Answer>;

    /// The directory's names as they are now, before the rollback.
    fn listing(&self, directory: &Path) -> Listing;

    /// Whether the rollback takes this name back. One of the write set stays if all the job's calls on it failed.
    fn restores(&self, name: &Path) -> bool;
}

impl ReadSet {
    pub fn append(&mut self, later: &Self) {
        let take_writes = |this: &mut Self| {
            for (name, &original) in &later.originals {
                this.originals.entry(name.clone()).or_insert(original);
            }
            for (&file, edited) in &later.edited {
                this.edited.entry(file).or_insert_with(|| edited.clone());
            }
            Ok(())
        };
        let Ok(()) = self.absorb(later, take_writes);
    }

    /// For an interval that began while ranks ran. A call that the `earlier` have recorded may have filled its name only
    /// in this one, between two looks. Had there been no new interval, that would not count either.
    pub fn allow_for_late_calls<R: Records>(&mut self, earlier: &mut R) -> Result<(), R::Error> {
        for name in self.unsteady.clone() {
            let was_free = self.answers_about(&name).any(|(_, first)| *first == Answer::Absent);
            if was_free && earlier.original(&name)? == Some(Original::Absent) {
                self.unsteady.remove(&name);
            }
        }
        Ok(())
    }

    /// The names that rule a rollback out. Nothing in or below one of the `feeds` does.
    pub fn changed(&self, replay: &impl Replay, feeds: &[PathBuf]) -> BTreeSet<PathBuf> {
        let counts = |name: &Path| !feeds.iter().any(|feed| name.starts_with(feed));
        let mut changed = self.unsteady.clone();
        for (&(ref name, question), then) in self.answers.iter().filter(|it| counts(&it.0.0)) {
            // Its time of change may be of no use by now, and a later question may have caught that in time.
            let is_unhashed = question >= Question::Contents
                && matches!(then, Answer::File(it) if it.hash.is_none());
            let is_same = match question {
                Question::Open => match replay.follow(name, question) {
                    Some(now) => question.is_same(then, &now),
                    // Whatever the job has read there, it has made nothing of it.
                    None => self.originals.is_empty() && self.edited.is_empty(),
                },
                _ => question.is_same(then, &replay.answer(name, question)),
            };
            if !is_same || is_unhashed && self.answers_disagree(name) {
                changed.insert(name.clone());
            }
        }
        for (directory, then) in self.listings.iter().filter(|it| counts(it.0)) {
            let now = replay.listing(directory);
            let differing = then.differences(&now).map(|last| directory.join(last));
            changed.extend(differing.filter(|name| !replay.restores(name)));
        }
        changed.retain(|name| counts(name));
        changed
    }

    fn answers_about(
        &self,
        name: &Path,
    ) -> impl Iterator<Item = (&(PathBuf, Question), &Answer)> + Clone {
        self.answers.range((name.into(), Question::Kind)..=(name.into(), Question::Bytes))
    }

    /// Whether a name has changed between two different questions, such as a read and the removal that follows it.
    fn answers_disagree(&self, name: &Path) -> bool {
        let answers = self.answers_about(name);
        answers.clone().any(|((_, one), first)| {
            answers.clone().any(|((_, other), second)| {
                !one.is_same(first, second) && !other.is_same(first, second)
            })
        })
    }

    /// Whether the job may have had another answer about a name than the first, and not only would have now.
    /// It may still read a file that it has opened, and no answer is noted after its own change.
    pub fn may_have_seen_change(&self, name: &Path, replay: &impl Replay) -> bool {
        let has_other_bytes = |question| {
            let then = self.answers.get(&(name.into(), question));
            let both = then.and_then(|then| Some((then, replay.follow(name, question)?)));
            both.is_some_and(|(then, now)| !Question::Open.is_same(then, &now))
        };
        // A file that was taken away once the job had written it was still there for the job.
        let mut asked = self.answers_about(name);
        let is_archived =
            asked.any(|(&(_, question), _)| replay.answer(name, question) == Answer::Absent);
        let has_built_on = self.originals.contains_key(name)
            || !is_archived && self.edited.values().any(|it| it.name == name);
        self.answers_disagree(name)
            || has_built_on
            || self.unsteady.contains(name)
            || [Question::Contents, Question::Open].into_iter().any(has_other_bytes)
    }
}

impl Records for ReadSet {
    type Error = Infallible;

    fn original(&mut self, name: &Path) -> Result<Option<Original>, Infallible> {
        Ok(self.originals.get(name).copied())
    }

    fn edited(&mut self, file: FileId) -> Result<Option<Edited>, Infallible> {
        Ok(self.edited.get(&file).cloned())
    }

    fn first_name(&mut self, file: FileId) -> Result<Option<PathBuf>, Infallible> {
        Ok(self.first_names.get(&file).cloned())
    }

    fn offer_first_name(&mut self, file: FileId, name: &Path) -> Result<(), Infallible> {
        self.first_names.entry(file).or_insert_with(|| name.into());
        Ok(())
    }

    fn listing(&mut self, directory: &Path) -> Result<Option<Listing>, Infallible> {
        Ok(self.listings.get(directory).cloned())
    }

    fn offer_listing(&mut self, directory: &Path, names: Listing) -> Result<Listing, Infallible> {
        Ok(self.listings.entry(directory.into()).or_insert(names).clone())
    }

    fn offer_answer(
        &mut self,
        name: &Path,
        question: Question,
        answer: Answer,
    ) -> Result<Answer, Infallible> {
        Ok(*self.answers.entry((name.into(), question)).or_insert(answer))
    }

    fn mark_unsteady(&mut self, name: &Path) -> Result<(), Infallible> {
        self.unsteady.insert(name.into());
        Ok(())
    }

    fn mark_uneven(&mut self, name: &Path) -> Result<(), Infallible> {
        self.uneven.insert(name.into());
        Ok(())
    }

    fn set_missed(&mut self, name: &Path, is_missed: bool) -> Result<(), Infallible> {
        _ = if is_missed { self.missed.insert(name.into()) } else { self.missed.remove(name) };
        Ok(())
    }
}
