//! A node of the model, and the bookkeeping that judges it.

use std::collections::BTreeSet;

use causeway_wire::local::{CallSite, RankState, Stage};
use causeway_wire::{AttemptId, Change, MemberId, NodeId, SnapshotId, Timeline};

use super::recovery::Images;
use crate::{
    Action, Attempt, CopyId, Exit, Facts, Finding, Gates, ImageFacts, ImageId, Incarnation, Job,
    MoveStep, Process, Progress, Starts, Transfer, review,
};

/// Marks a process that has been killed, and exits at its next step.
const DYING: Option<AttemptId> = Some(AttemptId(u32::MAX));

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Node {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// Its place in the log.
    pub cursor: usize,
    pub processes: Vec<Process>,
    starts: Starts,
    moving: Option<(Transfer, MoveStep)>,
    pub images: ImageFacts,
    /// Those of its images that are not on its disk.
    pub volatile: BTreeSet<ImageId>,
    pub gates: Gates,
    pub staged: Vec<CopyId>,
    timeline: Timeline,
    /// All that it has said of the log's newest version.
    pub reports: BTreeSet<BTreeSet<Finding>>,
}

/// What has truly happened, which no host sees.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Ghost {
    pub started: BTreeSet<MemberId>,
    /// The ranks that gathered or were frozen for an attempt, and the new copies that arrived.
    stopped: BTreeSet<(MemberId, AttemptId)>,
    pub held: BTreeSet<(MemberId, AttemptId)>,
    /// The nodes that the log has given up, which may run on.
    pub lost: BTreeSet<NodeId>,
    pub images: Images,
    /// Whether there has been a fault that the job need not outlive.
    pub is_excused: bool,
    /// Those that a move has left with an image's only copy. The snapshot that a real leader takes first is not modelled.
    pub sole_holders: BTreeSet<NodeId>,
    /// The nodes whose disks a fault has taken.
    pub wiped: BTreeSet<NodeId>,
    pub broken: Option<&'static str>,
}

impl Ghost {
    pub fn require(&mut self, holds: bool, promise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(promise));
    }

    pub fn judge_commit(&mut self, before: &Job, attempt: &Attempt) {
        let mut members = before.map().seats().iter().map(|seat| (seat.member, attempt.id));
        let is_prepared = match &attempt.resize.change {
            Change::Move(moves) => {
                moves.iter().all(|&(member, _)| self.held.contains(&(member, attempt.id)))
            }
            _ if attempt.spawn.is_some() => true,
            _ => members.all(|member| self.stopped.contains(&member)),
        };
        let is_stale = before.transit().is_some_and(|id| self.images.thawed.contains(&id));
        self.require(!is_stale, "no rank runs between a move's snapshot and its commit");
        let joiners_exist = before.joiners().iter().all(|seat| self.started.contains(&seat.member));
        self.require(is_prepared && joiners_exist, "a commit follows every vote");
    }

    pub fn judge_done(&mut self, before: &Job, job: &Job, nodes: &[Node]) {
        let Some((_, crate::Verdict::Done { epoch, .. })) = job.verdicts().last() else { return };
        let is_dead = |member| job.deaths().any(|death| death.member == member);
        for (node, member, state) in nodes.iter().flat_map(|node| {
            let alive = node.processes.iter().filter(|at| at.exit.is_none() && at.state.is_some());
            alive.map(|process| (node.id, process.copy.member, process.state))
        }) {
            let was_member = before.epochs.maps().any(|map| map.seat(member).is_some());
            let is_seated = job.map().seat(member).is_some_and(|seat| seat.node == node);
            let has_adopted = state.is_some_and(|state| state.epoch >= Some(*epoch));
            let was_lost = is_dead(member) || self.lost.contains(&node);
            let is_moving =
                before.undecided_attempts().flat_map(Attempt::moves).any(|it| it.0 == member);
            self.require(
                !was_member || is_moving || was_lost || is_seated && has_adopted,
                "done means adopted and released",
            );
        }
    }
}

impl Node {
    pub fn new(id: NodeId) -> Self {
        let mut starts = Starts::default();
        starts.begin_life(Incarnation(0));
        Self {
            id,
            starts,
            incarnation: Incarnation(0),
            cursor: 0,
            processes: vec![],
            moving: None,
            images: ImageFacts::default(),
            volatile: BTreeSet::new(),
            gates: Gates::Open,
            staged: vec![],
            timeline: Timeline(0),
            reports: BTreeSet::new(),
        }
    }

    pub fn running(&self) -> impl Iterator<Item = MemberId> {
        let running =
            self.processes.iter().filter(|at| at.exit.is_none() && at.stopped_for.is_none());
        running.map(|process| process.copy.member)
    }

    pub fn kill(&mut self, process: usize) {
        self.processes[process].exit.get_or_insert(Exit::Signal(9));
    }

    pub fn restart(&mut self) {
        self.incarnation.0 += 1;
        self.starts.begin_life(self.incarnation);
        self.forget_work();
        let volatile = std::mem::take(&mut self.volatile);
        self.images.images.retain(|image, it| *it == Progress::Done && !volatile.contains(image));
        self.images.writes.clear();
    }

    fn forget_work(&mut self) {
        (self.moving, self.images.capture, self.images.may_run_ahead) = (None, None, false);
        self.images.restores.clear();
    }

    pub fn lose_power(&mut self) {
        self.starts = Starts::default();
        self.lose_processes();
    }

    /// The machine stays up, and its disk shows no trace of them.
    pub fn lose_processes(&mut self) {
        self.processes.clear();
        self.lose_disk();
    }

    /// The agent restarts on an old or empty disk, so only a living process's keeper has its bookmark.
    pub fn lose_disk(&mut self) {
        self.restart();
        self.images.images.clear();
        if self.processes.iter().all(|process| process.exit.is_some()) {
            self.cursor = 0;
        }
    }

    pub fn add(&mut self, copy: CopyId, stopped_for: Option<AttemptId>) {
        self.processes.push(Process {
            copy,
            state: None,
            stopped_for,
            exit: None,
            has_input: false,
            finalized_in: None,
            spawns: vec![],
        });
        self.processes.sort_by_key(|process| process.copy);
    }

    pub fn change(&mut self, copy: CopyId, change: impl Fn(&mut Process)) {
        self.processes.iter_mut().filter(|process| process.copy == copy).for_each(change);
    }

    pub fn review(&mut self, job: &Job, is_current: bool, ghost: &mut Ghost) {
        if !job.hosts().contains(&self.id) {
            (self.moving, self.images, self.volatile) = Default::default();
            return self.processes.clear();
        } else if std::mem::replace(&mut self.timeline, job.timeline()) != job.timeline() {
            self.forget_work();
            self.images.images.retain(|_, progress| !matches!(progress, Progress::Failed(_)));
        }
        let moving = self.moving.as_ref().map(|(transfer, step)| (transfer.attempt, step));
        let (node, incarnation, processes) = (self.id, self.incarnation, self.processes.as_slice());
        let review = review(
            job,
            Facts {
                node,
                incarnation,
                processes,
                moving,
                unwritten: false,
                starts: &self.starts,
                images: &self.images,
            },
        );
        if std::mem::replace(&mut self.gates, review.gates) == Gates::Ahead
            && let Some(snapshot) = job.unsafe_snapshot().filter(|it| it.is_frozen())
        {
            ghost.images.note_running(snapshot.id, review.gates);
        }
        self.reports.extend(is_current.then_some(review.report.findings));
        review.image_actions.into_iter().for_each(|action| self.act_on_images(action, job, ghost));
        for action in review.actions {
            match action {
                Action::Start(copy, _) => {
                    let is_first = ghost.started.insert(copy.member);
                    ghost.require(is_first, "a member starts once");
                    self.starts.note(job.id(), copy);
                    self.add(copy, None);
                }
                // A survey changes nothing, so it takes no step of its own.
                Action::StageMove(transfer) => self.moving = Some((transfer, MoveStep::Staged)),
                Action::PrepareMove(transfer) => {
                    for mover in &transfer.outgoing {
                        self.change(mover.copy, |process| {
                            process.stopped_for = Some(transfer.attempt)
                        });
                        ghost.stopped.insert((mover.copy.member, transfer.attempt));
                    }
                    self.moving = Some((transfer, MoveStep::Preparing));
                }
                Action::EndMove(_) => self.moving = None,
                Action::Release(copy) => {
                    let process = self.processes.iter().find(|process| process.copy == copy);
                    let is_its_move =
                        |it: &Attempt| process.is_some_and(|at| at.stopped_for == Some(it.id));
                    let is_early = job.undecided_attempts().any(is_its_move);
                    ghost.require(!is_early, "a mover stands still until its own move is decided");
                    if let Some(attempt) = process.and_then(|process| process.stopped_for)
                        && job.snapshot(SnapshotId(attempt.0)).is_some()
                    {
                        ghost.images.note_running(SnapshotId(attempt.0), self.gates);
                    }
                    self.change(copy, |process| process.stopped_for = None);
                }
                Action::Kill(copy) => self.change(copy, |process| process.stopped_for = DYING),
                Action::Forget(copy) => self.processes.retain(|process| process.copy != copy),
            }
        }
    }

    /// Receives the incoming ranks, once they are frozen.
    pub fn work(&mut self, ghost: &mut Ghost) {
        let Some((transfer, MoveStep::Preparing)) = self.moving.clone() else { return };
        let members =
            || transfer.incoming.iter().map(|mover| (mover.copy.member, transfer.attempt));
        if members().all(|member| ghost.stopped.contains(&member)) {
            ghost.held.extend(members());
            members()
                .for_each(|(member, made_by)| self.add(CopyId { member, made_by }, Some(made_by)));
            self.moving = Some((transfer, MoveStep::Prepared));
        }
    }

    /// A rank hears from its agent, and takes its next step.
    pub fn run(&mut self, at: usize, job: &Job, may_finish: bool, ghost: &mut Ghost) {
        let process = &mut self.processes[at];
        if process.stopped_for == DYING {
            return self.kill(at);
        } else if process.exit.is_some() || process.stopped_for.is_some() {
            return;
        }
        let member = process.copy.member;
        let (notice, is_seated) = (job.notice(member), job.map().seat(member).is_some());
        let epoch = job.seat(member).map(|_| job.epoch());
        let stage = match (process.state.map(|state| state.stage), notice.offer) {
            (Some(Stage::Finalizing | Stage::Drained), _) if notice.dismissed => {
                return process.exit = Some(Exit::Code(0));
            }
            _ if epoch.is_none() => {
                process.state.map_or(Stage::Waiting(CallSite(1)), |state| state.stage)
            }
            _ if !is_seated => Stage::Drained,
            (None | Some(Stage::Waiting(_)), _) => Stage::Running,
            (Some(Stage::Gathered(attempt)), _) if attempt <= notice.decided => Stage::Running,
            (Some(Stage::Running), Some(offer)) => {
                ghost.stopped.insert((member, offer.attempt));
                Stage::Gathered(offer.attempt)
            }
            (Some(Stage::Running), None) if may_finish => Stage::Finalizing,
            (Some(stage), _) => stage,
        };
        let epoch = epoch.or(process.state.and_then(|it| it.epoch));
        let warned_of = notice.moving.map(|warning| warning.attempt).unwrap_or_default();
        process.state = Some(RankState { epoch, stage, warned_of });
    }
}
