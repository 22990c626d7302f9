//! A node's part in snapshots and rollbacks.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use causeway_wire::{AttemptId, DomainId, NodeId, Seat, SnapshotId};
use serde::{Deserialize, Serialize};

use super::{CopyId, Process, Reviewer};
use crate::planted::{Bug, planted};
use crate::{Cause, Finding, HomeCopy, ImageId, Job, RollbackStep, Route, Snapshot, SnapshotStep};

/// How far an agent is with one piece of work.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Progress {
    Working,
    Done,
    Failed(Setback),
}

/// Why a node has no image, or no rank from it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("{reason}")]
pub struct Setback {
    pub blame: Blame,
    pub reason: String,
}

/// What a [`Setback`] counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Blame {
    /// Every holder has answered, and together they do not have it whole.
    Image,
    /// The node could not take the image, as with a full disk.
    Node,
    /// The node had the whole image, and could not make a rank of it.
    Either,
    /// A restart broke the work off.
    Neither,
}

impl Blame {
    pub fn of(self, reason: impl Into<String>) -> Setback {
        Setback { blame: self, reason: reason.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CaptureStep {
    Staging,
    Staged,
    Freezing,
    /// The ranks have all stopped, and their writes and output until then are home.
    Frozen,
    /// The ranks may run. A capture must fail before any does so without the log's word.
    Failed(String),
}

/// What a node knows of a job's snapshots, apart from the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ImageFacts {
    /// The last snapshot for which this life of the agent captured its ranks.
    pub capture: Option<(SnapshotId, CaptureStep)>,
    /// For [`Finding::Captured`].
    pub capture_steps: usize,
    /// Whether its ranks have all stopped, and may run on before the mark behind [`Gates::Ahead`](super::Gates::Ahead).
    /// It never turns false again.
    pub may_run_ahead: bool,
    /// Whether that capture found ranks that share memory or temporary files.
    pub is_tied: bool,
    /// A file for [`Finding::LocalInput`]. It is set before that capture's images are done.
    pub local_input: Option<String>,
    /// The images that the node has or is getting.
    pub images: BTreeMap<ImageId, Progress>,
    /// The images that the node has been told to write to its disk.
    pub writes: BTreeMap<ImageId, Progress>,
    /// For [`Finding::ShortOfMemory`].
    pub is_short_of_memory: bool,
    /// The ranks that it has begun to rebuild on this timeline.
    pub restores: BTreeMap<CopyId, Progress>,
    /// Whether something of an earlier timeline may still run here.
    pub has_older_timeline: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ImageAction {
    /// Check these copies and make room for their images. List those, and set [`CaptureStep::Staging`].
    Stage(SnapshotId, Vec<CopyId>),
    /// Freeze the staged copies and keep their images. Set [`CaptureStep::Freezing`].
    Freeze,
    /// List the image, and get it from [`Snapshot::suppliers`].
    Fetch(ImageId),
    /// List the write, and put the image on the disk, unless it is there.
    Write(ImageId),
    /// Stop any work on the image, and drop it.
    Discard(ImageId),
    /// List the restore, and start this copy from the image, stopped for the snapshot's attempt.
    Restore(CopyId, ImageId),
}

/// Whether a rank could be frozen now, and restored later with no more than its image and the log.
/// A settled rank may be waiting for a spawn that has yet to begin, since it then asks again.
pub(super) fn is_settled(job: &Job, process: &Process) -> bool {
    process.state.is_some_and(|state| state.epoch == Some(job.epoch()))
        && process.stopped_for.is_none()
        && process.exit.is_none()
}

impl ImageFacts {
    pub(super) fn has_given_up(&self, attempt: AttemptId) -> bool {
        matches!(self.capture, Some((id, CaptureStep::Failed(_))) if id.attempt() == attempt)
    }
}

impl Job {
    /// Whether the log has `node` hold this image, or rebuild a rank from it.
    pub fn wants_image(&self, node: NodeId, image: ImageId) -> bool {
        let restores = self.rollback().is_some_and(|rollback| rollback.snapshot == image.snapshot)
            && self.seat(image.member).is_some_and(|seat| seat.node == node);
        restores
            || self.moves_by(image.snapshot).contains(&(image.member, node))
            || self.snapshot(image.snapshot).is_some_and(|at| at.is_held_by(image.member, node))
    }
}

impl Reviewer<'_> {
    pub(super) fn review_images(&mut self) {
        let (job, node) = (self.job, self.facts.node);
        let mut wanted = BTreeSet::new();
        if let Some(snapshot) = job.unsafe_snapshot() {
            self.review_capture(snapshot);
            let is_short =
                snapshot.step == SnapshotStep::Copying && self.facts.images.is_short_of_memory;
            self.find(Finding::ShortOfMemory(node), is_short);
        }
        let emptied = job.emptied_holders();
        for snapshot in job.snapshots() {
            let is_for_disk = snapshot.is_complete()
                && snapshot.route == Route::MemoryThenDisks
                && !planted(Bug::SafeInMemory);
            // A snapshot can do without a holder, but not without an owner, so a disk's room goes to its own ranks first.
            let has_written_own =
                snapshot.is_safe() || is_for_disk && self.has_written_own(snapshot);
            for set in snapshot.sets.held_by(node) {
                // An owner's images come from its capture, and the others' only after that.
                let may_fetch =
                    snapshot.is_complete() || (set.owner != node && !snapshot.is_frozen());
                let is_copying = snapshot.step == SnapshotStep::Copying;
                let is_sending =
                    snapshot.home == HomeCopy::Sending && set.home_holders.contains(&node);
                let is_due = is_copying || is_sending || snapshot.is_being_written();
                for &member in &set.members {
                    let image = ImageId { snapshot: snapshot.id, member };
                    wanted.insert(image);
                    let progress = match self.seek(image, may_fetch) {
                        Progress::Done if is_for_disk => {
                            self.write(image, set.owner == node || has_written_own)
                        }
                        progress => progress,
                    };
                    let is_awaited = !snapshot.is_complete() && emptied.contains(&set.owner);
                    self.find(Finding::Lacks(set.owner), is_awaited && progress != Progress::Done);
                    match progress {
                        Progress::Failed(Setback { blame: Blame::Node, reason })
                            if is_due && !is_sending && set.owner != node =>
                        {
                            self.note_unable(reason, is_copying);
                            self.findings.insert(Finding::Unsaved(snapshot.id));
                        }
                        Progress::Failed(reason) if is_due || snapshot.is_safe() => {
                            if is_sending && reason.blame == Blame::Node {
                                self.note_unable(reason.reason.clone(), false);
                            }
                            self.spoil(snapshot.id, reason)
                        }
                        Progress::Working if is_due && !planted(Bug::SavedTooSoon) => {
                            self.findings.insert(Finding::Unsaved(snapshot.id));
                        }
                        _ => {}
                    }
                }
            }
        }
        if let Some(snapshot) = job.transit().and_then(|id| job.snapshot(id)) {
            // A cloud's rank needs the link for its files until it is captured, and would wait behind the others' images.
            let may_cross = match snapshot.step {
                SnapshotStep::Staging => false,
                SnapshotStep::Freezing => {
                    snapshot.sets.iter().all(|set| set.owner.domain() == DomainId::HOME)
                }
                _ => true,
            };
            for member in self.arriving(snapshot.id) {
                let image = ImageId { snapshot: snapshot.id, member };
                self.seek(image, wanted.insert(image) && may_cross);
            }
        }
        if let Some(rollback) = job.rollback() {
            self.find(Finding::Residue, self.facts.images.has_older_timeline);
            for seat in self.seats_here(job.map().seats()) {
                let image = ImageId { snapshot: rollback.snapshot, member: seat.member };
                let is_new = wanted.insert(image);
                let progress = self.seek(image, is_new);
                self.review_restore(seat, image, progress, rollback.step);
            }
        }
        // They go when the job does, so that the agent has until then to shelve them.
        let is_shelved = |image: &&ImageId| job.shelved().iter().any(|it| it.id == image.snapshot);
        wanted.extend(self.facts.images.images.keys().filter(is_shelved));
        // What has crossed for a rank need not cross again in a rollback.
        let is_own = |(image, progress): &(&ImageId, &Progress)| {
            **progress == Progress::Done
                && job.snapshot(image.snapshot).is_some()
                && job.seat(image.member).is_some_and(|seat| seat.node == node)
        };
        wanted.extend(self.facts.images.images.iter().filter(is_own).map(|(&image, _)| image));
        let unwanted = self.facts.images.images.keys().filter(|image| !wanted.contains(image));
        self.image_actions.extend(unwanted.map(|&image| ImageAction::Discard(image)));
    }

    fn seek(&mut self, image: ImageId, may_fetch: bool) -> Progress {
        self.facts.images.images.get(&image).cloned().unwrap_or_else(|| {
            self.image_actions.extend(may_fetch.then_some(ImageAction::Fetch(image)));
            Progress::Working
        })
    }

    fn write(&mut self, image: ImageId, may_begin: bool) -> Progress {
        self.facts.images.writes.get(&image).cloned().unwrap_or_else(|| {
            self.image_actions.extend(may_begin.then_some(ImageAction::Write(image)));
            Progress::Working
        })
    }

    fn has_written_own(&self, snapshot: &Snapshot) -> bool {
        let node = self.facts.node;
        let own =
            snapshot.sets.owned_by(node).into_iter().filter(|set| set.holders.contains(&node));
        own.flat_map(|set| &set.members).all(|&member| {
            self.facts.images.writes.get(&ImageId { snapshot: snapshot.id, member })
                == Some(&Progress::Done)
        })
    }

    /// One reason of each kind is enough.
    fn note_unable(&mut self, reason: String, is_copying: bool) {
        let kind = if is_copying { Finding::Unable } else { Finding::Unwritable };
        let finding = kind(self.facts.node, reason);
        let has_told = self.findings.iter().any(|it| discriminant(it) == discriminant(&finding));
        self.find(finding, !has_told);
    }

    fn spoil(&mut self, snapshot: SnapshotId, reason: impl std::fmt::Display) {
        if !self.findings.iter().any(|at| matches!(at, Finding::Spoilt(id, _) if *id == snapshot)) {
            let node = self.job.node_name(self.facts.node);
            self.findings.insert(Finding::Spoilt(snapshot, format!("{node}: {reason}")));
        }
    }

    fn review_capture(&mut self, snapshot: &Snapshot) {
        let node = self.facts.node;
        let Some(set) = snapshot.sets.owned_by(node).filter(|set| set.holders.contains(&node))
        else {
            return;
        };
        let capture = self.facts.images.capture.as_ref().filter(|(id, _)| *id == snapshot.id);
        match capture.map(|(_, step)| step) {
            _ if set.incarnation != self.facts.incarnation => {
                self.spoil(snapshot.id, "its agent restarted");
            }
            Some(CaptureStep::Frozen) => {
                let file = self.facts.images.local_input.clone();
                self.findings.extend(file.map(|file| Finding::LocalInput(self.facts.node, file)));
                return self.find(Finding::Tied, self.facts.images.is_tied);
            }
            Some(CaptureStep::Failed(reason)) => self.spoil(snapshot.id, reason),
            Some(CaptureStep::Staged) if snapshot.step == SnapshotStep::Staging => return,
            Some(CaptureStep::Staged) => self.image_actions.push(ImageAction::Freeze),
            Some(CaptureStep::Staging | CaptureStep::Freezing) => {
                let steps = self.facts.images.capture_steps;
                self.find(Finding::Captured(steps), steps > 0);
            }
            None => {
                let copies = set.members.iter().map(|&member| self.living_copy(member));
                self.image_actions.push(ImageAction::Stage(snapshot.id, copies.collect()));
            }
        }
        self.findings.insert(Finding::Unsaved(snapshot.id));
    }

    fn review_restore(&mut self, seat: &Seat, image: ImageId, held: Progress, step: RollbackStep) {
        let copy = self.living_copy(seat.member);
        let process = self.unclaimed.remove(&copy);
        let exit = process.and_then(|process| process.exit.clone());
        let Setback { blame, reason } = match (self.facts.images.restores.get(&copy), held, exit) {
            (_, Progress::Failed(setback), _) => setback,
            (Some(Progress::Failed(setback)), ..) => setback.clone(),
            (Some(Progress::Done), _, None) => return,
            (Some(Progress::Done), _, Some(exit)) => {
                Blame::Either.of(format!("it {}", Cause::Exited(exit)))
            }
            (None, ..) if process.is_some() => Blame::Neither.of("its agent restarted"),
            (None, Progress::Done, _) if step == RollbackStep::Restoring => {
                if self.job.restorer(seat.node) == Some(self.facts.incarnation) {
                    self.image_actions.push(ImageAction::Restore(copy, image));
                    return self.find(Finding::Unrestored, true);
                }
                Blame::Neither.of("its agent restarted")
            }
            (None | Some(Progress::Working), ..) => return self.find(Finding::Unrestored, true),
        };
        let rank = self.job.map().rank(seat.member).unwrap_or_default();
        let reason =
            format!("rank {rank} cannot restart on {}: {reason}", self.job.node_name(seat.node));
        self.findings.insert(Finding::Unrestored);
        if !self.findings.iter().any(|finding| matches!(finding, Finding::Unrestorable { .. })) {
            self.findings.insert(Finding::Unrestorable { node: seat.node, blame, reason });
        }
    }
}
