//! A relay's or a node's copy of the jobs that concern it.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_wire::{Digest, JobId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Event, Job, Position, VersionHash};

/// An agent acts on each release at once.
const RELEASES_MAX: usize = 256;

pub type Jobs = BTreeMap<JobId, Arc<Job>>;

/// A feed opens with `All`, and then has a `Next` for every record that concerns its reader. So a
/// reader can take each record from whichever of several feeds brings it first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Feed {
    All(Position, Vec<Arc<Job>>),
    /// As `All`, for a reader that may have just these versions already.
    Marks(Position, Vec<(JobId, VersionHash)>),
    Next(Position, Item),
    /// As `Next`, for an item that comes as a parcel: from this node, or else from the relay.
    Named(Position, Digest, Option<NodeId>),
}

/// What one record means for one reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// The job concerns the reader from now on.
    Whole(Arc<Job>),
    Event {
        job: JobId,
        version: u64,
        event: Arc<Event>,
    },
    /// The job concerns the reader no longer, and may have given it up for lost.
    Drop(JobId),
    /// As `Drop`, but the job has let the reader go in good order, and will never want its images.
    Release(JobId),
}

impl Item {
    pub fn job(&self) -> JobId {
        match self {
            Self::Whole(job) => job.id(),
            Self::Event { job, .. } | Self::Drop(job) | Self::Release(job) => *job,
        }
    }

    /// Passes this on to a reader. `after` is the job now, if it concerns that reader.
    pub(crate) fn narrow(&self, was_concerned: bool, after: Option<&Arc<Job>>) -> Option<Self> {
        match (was_concerned, after) {
            (true, Some(_)) => Some(self.clone()),
            (false, Some(job)) => Some(Self::Whole(job.clone())),
            (true, None) => Some(self.farewell()),
            (false, None) => None,
        }
    }

    /// What this means for a reader whom it takes out of the job.
    pub(crate) fn farewell(&self) -> Self {
        match self {
            Self::Event { job, event, .. } if !event.may_give_nodes_up() => Self::Release(*job),
            Self::Release(_) => self.clone(),
            _ => Self::Drop(self.job()),
        }
    }

    pub(crate) fn apply(&self, jobs: &mut Jobs) -> Result<(), Rejection> {
        match self {
            Self::Whole(job) => {
                // A log that was set back gives the id to another job, which may have forgotten its hashes.
                let is_other =
                    |known: &Arc<Job>| known.token != job.token || !job.extends(known.mark());
                if jobs.get(&job.id()).is_some_and(is_other) {
                    return Err(Rejection::Forked(job.id()));
                }
                jobs.insert(job.id(), job.clone());
            }
            Self::Event { job: id, version, event } => {
                let job = jobs.get_mut(id).filter(|job| job.version() == *version);
                let applied = job.and_then(|job| Arc::make_mut(job).apply(event).ok());
                applied.ok_or(Rejection::Forked(*id))?;
            }
            Self::Drop(id) | Self::Release(id) => drop(jobs.remove(id)),
        }
        Ok(())
    }
}

/// Why a feed is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("its log of job {0} lacks a decision that this host has seen")]
    Forked(JobId),
    #[error("its log began anew, while this host holds jobs of the old one")]
    Lineage,
    #[error("its log is older than what this host has seen")]
    Behind,
}

/// What an agent keeps on disk, so that its next life believes nothing older than this one did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    position: Option<Position>,
    marks: Vec<(JobId, VersionHash)>,
}

impl Bookmark {
    /// The later of the two. Between lineages that is `other`, which must be a running process's.
    pub fn or_later(self, other: Self) -> Self {
        match (self.position, other.position) {
            (Some(own), Some(at)) if own.lineage == at.lineage && own.index >= at.index => self,
            (_, None) => self,
            _ => other,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Replica {
    /// Nothing until the first feed opens.
    jobs: Option<Jobs>,
    position: Option<Position>,
    /// From the life before. It stands in for `jobs` until they come.
    inherited: Vec<(JobId, VersionHash)>,
    /// No process of those jobs is left, so they do not bind it to their lineage.
    has_no_process: bool,
    /// The latest jobs to have released it, oldest first.
    released_by: Vec<JobId>,
}

fn marks_of(jobs: &Jobs) -> Vec<(JobId, VersionHash)> {
    jobs.iter().map(|(&id, job)| (id, job.mark())).collect()
}

impl Replica {
    pub fn resume(bookmark: Bookmark) -> Self {
        Self { position: bookmark.position, inherited: bookmark.marks, ..Self::default() }
    }

    pub fn note_no_process(&mut self) {
        self.has_no_process = true;
    }

    /// Goes on with the jobs of the life before, if no feed has opened and they are just those that it last held.
    pub fn recall(&mut self, jobs: Jobs) -> bool {
        let is_last = !jobs.is_empty() && self.inherited == marks_of(&jobs);
        if is_last {
            (self.jobs, self.inherited) = (Some(jobs), Vec::new());
        }
        is_last
    }

    /// A node with no job has nothing to protect, and so can follow a restored or a new log.
    pub fn bookmark(&self) -> Bookmark {
        let marks = self.marks();
        Bookmark { position: self.position.filter(|_| !marks.is_empty()), marks }
    }

    fn marks(&self) -> Vec<(JobId, VersionHash)> {
        self.jobs.as_ref().map_or_else(|| self.inherited.clone(), marks_of)
    }

    pub fn jobs(&self) -> Option<&Jobs> {
        self.jobs.as_ref()
    }

    pub fn job(&self, id: JobId) -> Option<&Arc<Job>> {
        self.jobs()?.get(&id)
    }

    pub fn released_by(&self) -> &[JobId] {
        &self.released_by
    }

    pub fn position(&self) -> Option<Position> {
        self.position
    }

    /// Whether the replica holds the record at `position`.
    pub fn has(&self, position: Position) -> bool {
        self.position
            .is_some_and(|own| own.lineage == position.lineage && own.index >= position.index)
    }

    /// Takes the opening of a feed that only names its jobs. False if it lacks one of them, or has others.
    pub fn confirm(&mut self, position: Position, marks: &[(JobId, VersionHash)]) -> bool {
        let is_same = self.marks() == marks;
        self.jobs.is_some()
            && (is_same || self.has(position))
            && self.advance(position, None).is_ok()
    }

    /// Takes the opening of a feed.
    pub fn replace(&mut self, position: Position, jobs: Vec<Arc<Job>>) -> Result<(), Rejection> {
        let jobs: Jobs = jobs.into_iter().map(|job| (job.id(), job)).collect();
        let is_anew = self.position.is_some_and(|own| own.lineage != position.lineage);
        if is_anew && self.has_no_process {
            self.inherited.clear();
        }
        let marks = self.marks();
        if let Some(own) = self.position {
            if own.lineage != position.lineage && !marks.is_empty() {
                return Err(Rejection::Lineage);
            } else if own.lineage == position.lineage && position.index < own.index {
                return Err(Rejection::Behind);
            }
        }
        let forked =
            |(id, mark): &(JobId, VersionHash)| jobs.get(id).is_some_and(|job| !job.extends(*mark));
        if let Some((id, _)) = marks.into_iter().find(forked) {
            return Err(Rejection::Forked(id));
        }
        self.released_by.retain(|id| !jobs.contains_key(id));
        (self.jobs, self.position, self.inherited) = (Some(jobs), Some(position), Vec::new());
        Ok(())
    }

    /// Takes the next record of a feed, or with no item, word that there is none up to `position`.
    /// False if another feed brought it first.
    pub fn advance(&mut self, position: Position, item: Option<&Item>) -> Result<bool, Rejection> {
        let (Some(own), Some(jobs)) = (&mut self.position, &mut self.jobs) else {
            return Err(Rejection::Behind);
        };
        if own.lineage != position.lineage {
            return Err(Rejection::Lineage);
        } else if position.index <= own.index {
            return Ok(false);
        }
        // A slow agent may never look at the version that has shelved the job.
        let is_shelved =
            item.and_then(|it| jobs.get(&it.job())).is_some_and(|it| !it.shelved().is_empty());
        item.map_or(Ok(()), |item| item.apply(jobs))?;
        *own = position;
        self.released_by.retain(|id| !jobs.contains_key(id));
        if let Some(&Item::Release(id)) = item.filter(|_| !is_shelved) {
            self.released_by.push(id);
            self.released_by.drain(..self.released_by.len().saturating_sub(RELEASES_MAX));
        }
        Ok(true)
    }
}
