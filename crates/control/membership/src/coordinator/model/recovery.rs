//! Snapshots and rollbacks in the model: a node's images, the leader's and the console's steps, and
//! what must hold of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{DomainId, MemberId, NodeId, Seat, SnapshotId};

use super::State;
use super::node::{Ghost, Node};
use crate::coordinator::ballot::Ballot;
use crate::coordinator::rollbacks::{loss, name_restorers, next_of_rollback, plan};
use crate::coordinator::snapshots::next_of_snapshots;
use crate::coordinator::transit::{redirection, renaming};
use crate::{
    CaptureStep, Event, Finding, Gates, ImageAction, ImageId, ImageSet, Job, NodeInfo, Progress,
    Protect, RollbackStep, Route, Snapshot, SnapshotStep,
};

/// What has truly happened to snapshots.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Images {
    /// Each image that a node has ever had.
    pub had: BTreeSet<(NodeId, ImageId)>,
    /// The snapshots of which a rank that had yet to be frozen could learn what another did after its own copy.
    torn: BTreeSet<SnapshotId>,
    /// Those of which some rank has run on.
    pub thawed: BTreeSet<SnapshotId>,
    /// Those of which some rank has run on with nothing held.
    ungated: BTreeSet<SnapshotId>,
    /// The members and joiners that the last rollback found.
    taken_back: BTreeSet<MemberId>,
}

impl Images {
    pub fn note_running(&mut self, snapshot: SnapshotId, gates: Gates) {
        self.thawed.insert(snapshot);
        self.ungated.extend((gates != Gates::Ahead).then_some(snapshot));
    }
}

impl Node {
    pub fn act_on_images(&mut self, action: ImageAction, job: &Job, ghost: &mut Ghost) {
        let is_volatile =
            |image: &ImageId| job.snapshot(image.snapshot).is_some_and(Snapshot::is_volatile);
        match action {
            ImageAction::Stage(snapshot, copies) => {
                (self.images.capture, self.staged) =
                    (Some((snapshot, CaptureStep::Staged)), copies);
                self.images.may_run_ahead = false;
            }
            ImageAction::Freeze => {
                let Some((snapshot, _)) = self.images.capture else { return };
                let copies = std::mem::take(&mut self.staged);
                let is_exposed =
                    self.gates != Gates::Behind && ghost.images.thawed.contains(&snapshot);
                if is_exposed || ghost.images.ungated.contains(&snapshot) {
                    ghost.images.torn.insert(snapshot);
                }
                let is_alive =
                    |copy| self.processes.iter().any(|at| at.copy == copy && at.exit.is_none());
                if !copies.iter().copied().all(is_alive) {
                    return self.images.capture =
                        Some((snapshot, CaptureStep::Failed(String::new())));
                }
                self.images.capture = Some((snapshot, CaptureStep::Frozen));
                // The other nodes stand for those whose ranks must wait for the mark.
                self.images.may_run_ahead = copies.iter().any(|copy| copy.member == MemberId(0));
                for copy in copies {
                    self.change(copy, |process| process.stopped_for = Some(snapshot.attempt()));
                    let image = ImageId { snapshot, member: copy.member };
                    self.images.images.insert(image, Progress::Done);
                    self.volatile.extend(Some(image).filter(is_volatile));
                    ghost.images.had.insert((self.id, image));
                }
            }
            ImageAction::Fetch(image) => {
                self.images.images.insert(image, Progress::Working);
                self.volatile.extend(Some(image).filter(is_volatile));
            }
            ImageAction::Write(image) => drop(self.images.writes.insert(image, Progress::Working)),
            ImageAction::Discard(image) => {
                self.images.images.remove(&image);
                self.images.writes.remove(&image);
                self.volatile.remove(&image);
            }
            ImageAction::Restore(copy, image) => {
                self.add(copy, Some(image.snapshot.attempt()));
                self.images.restores.insert(copy, Progress::Done);
                ghost.held.insert((copy.member, copy.made_by));
            }
        }
    }

    /// Ends the writes that have begun. Only those that `fit` succeed.
    pub fn write(&mut self, fits: impl Fn(ImageId) -> bool) {
        for (&image, progress) in &mut self.images.writes {
            if *progress == Progress::Working && fits(image) {
                self.volatile.remove(&image);
                *progress = Progress::Done;
            } else if *progress == Progress::Working {
                *progress = Progress::Failed(crate::Blame::Node.of(""));
            }
        }
    }

    /// Its ranks have stood still for too long.
    pub fn give_up_capture(&mut self) {
        self.images.capture.iter_mut().for_each(|(_, at)| *at = CaptureStep::Failed(String::new()));
    }
}

impl State {
    /// The last node, which starts with no rank, is every image's second holder.
    pub fn freeze(&self, job: &Job) -> Option<Event> {
        let is_settled =
            |node: &Node| node.reports.iter().any(|at| !at.contains(&Finding::Unsettled));
        let mut hosts = self.nodes.iter().filter(|node| job.hosts().contains(&node.id));
        let spare = self.entries().pop().filter(|spare| !self.ghost.lost.contains(&spare.id));
        let sets = self.nodes.iter().filter_map(|node| {
            let seats = job.map().seats().iter().filter(|seat| seat.node == node.id);
            let members: Vec<_> = seats.map(|seat| seat.member).collect();
            let others = spare.iter().map(|spare| spare.id).filter(|&id| id != node.id);
            let holders = [node.id].into_iter().chain(others).collect();
            let (owner, incarnation) = (node.id, node.incarnation);
            let set = ImageSet {
                members,
                owner,
                incarnation,
                holders,
                home_holders: vec![],
                group: vec![],
                extra_checks: 0,
            };
            (!set.members.is_empty()).then_some(set)
        });
        let sets = Arc::new(sets.collect());
        let freeze = Protect::Begin {
            token: None,
            sets,
            spares: Vec::from_iter(spare),
            route: Route::Disks,
        };
        (job.can_freeze() && hosts.all(is_settled)).then_some(Event::Protect(freeze))
    }

    /// Ends each of a node's fetches that can end now.
    pub fn fetch(&mut self, at: usize, job: &Job) {
        let (id, images) = (self.nodes[at].id, self.nodes[at].images.images.clone());
        for (image, _) in images.into_iter().filter(|(_, progress)| *progress == Progress::Working)
        {
            let Some(snapshot) = job.snapshot(image.snapshot) else { continue };
            let suppliers = snapshot.suppliers(image.member, id);
            let has = |node: &Node| node.images.images.get(&image) == Some(&Progress::Done);
            let mut holders = self.nodes.iter().filter(|node| has(node));
            if holders.any(|node| suppliers.iter().any(|supplier| supplier.node == node.id)) {
                self.nodes[at].images.images.insert(image, Progress::Done);
                self.ghost.images.had.insert((id, image));
            } else if suppliers.iter().all(|supplier| !supplier.is_awaited) {
                self.nodes[at]
                    .images
                    .images
                    .insert(image, Progress::Failed(crate::Blame::Image.of("")));
            }
        }
    }

    /// The redirection or rollback that these losses call for, if any does.
    pub fn recovery(
        &self,
        ballot: &Ballot,
        lost: &[NodeId],
        deaths: Option<&Event>,
    ) -> Option<Event> {
        let describe = |node: &Node| NodeInfo {
            id: node.id,
            name: String::new(),
            incarnation: node.incarnation,
            cores: 1,
            memory_bytes: 0,
            cpu_features: vec![],
            is_drained: false,
            host_name: String::new(),
        };
        let live = self.nodes.iter().filter(|node| !self.ghost.lost.contains(&node.id));
        let live: Vec<_> = live.map(describe).collect();
        let usable = |domain: DomainId| live.iter().filter(|at| at.id.domain() == domain).collect();
        let find = |node| live.iter().find(|at| at.id == node);
        let redirect = redirection(self.job(), &lost.iter().copied().collect(), usable);
        if let Some(redirect) = redirect.or_else(|| renaming(self.job(), find)) {
            return Some(redirect);
        }
        let dead = if let Some(Event::Died(dead)) = deaths { &dead[..] } else { &[] };
        let plan = plan(self.job(), loss(self.job(), ballot, lost, dead)?, usable);
        let mut plan = plan.map_err(|impasse| impasse.to_string());
        if let Ok(plan) = &mut plan {
            name_restorers(self.job(), plan, |node| Some(find(node)?.incarnation));
        }
        Some(Event::Protect(plan.map_or_else(Protect::Shelve, Protect::RollBack)))
    }

    pub fn judge_protection(&mut self, event: &Protect, after: &Job) {
        let job = self.log[self.log.len() - 1].0.clone();
        match (event, job.unsafe_snapshot()) {
            (Protect::Saved { .. } | Protect::InMemory { .. }, Some(snapshot)) => {
                let is_torn = self.ghost.images.torn.contains(&snapshot.id);
                self.ghost.require(!is_torn, "a safe snapshot is of one instant");
                for set in snapshot.sets.iter() {
                    let image = ImageId { snapshot: snapshot.id, member: set.members[0] };
                    let is_held =
                        set.nodes().all(|at| self.ghost.images.had.contains(&(at, image)));
                    self.ghost.require(is_held, "every holder has had a safe snapshot");
                }
            }
            (Protect::Strike(strike), _) => {
                let snapshot = after.unsafe_snapshot().expect("a strike keeps its snapshot");
                for set in snapshot.sets.iter().filter(|set| strike.leaving.contains(&set.owner)) {
                    let image = ImageId { snapshot: snapshot.id, member: set.members[0] };
                    let is_out = set.nodes().all(|at| self.ghost.images.had.contains(&(at, image)));
                    self.ghost.require(is_out, "an owner leaves only after its images");
                }
            }
            (Protect::RollBack(plan), _) => {
                self.ghost.lost.extend(&plan.lost);
                let seats = job.map().seats().iter().chain(job.joiners());
                self.ghost.images.taken_back = seats.map(|seat| seat.member).collect();
                self.judge_rollback(after, plan.snapshot);
            }
            (Protect::Stopped, _) => {
                let mut live = self.nodes.iter().filter(|node| !self.ghost.lost.contains(&node.id));
                // Nobody waits for the copies and children of an attempt that was refused before.
                let is_old = |member| self.ghost.images.taken_back.contains(&member);
                let is_quiet = live.all(|node| match job.hosts().contains(&node.id) {
                    true => node.processes.iter().all(|at| at.exit.is_some()),
                    false => !node.running().any(is_old),
                });
                self.ghost.require(is_quiet, "files go back when no old rank can write");
            }
            _ => {}
        }
    }

    fn judge_rollback(&mut self, job: &Job, snapshot: SnapshotId) {
        let snapshot = job.snapshot(snapshot).expect("a rollback keeps its snapshot");
        let mut versions = self.log.iter().map(|version| &version.0);
        let then = versions.find(|it| it.snapshot(snapshot.id).is_some()).expect("it was begun");
        let members = |job: &Job| Vec::from_iter(job.map().seats().iter().map(|at| at.member));
        let is_known =
            |seat: &Seat| job.origin(seat.member).is_some() && job.program(seat.program).is_some();
        let is_whole = members(job) == members(then) && job.map().seats().iter().all(is_known);
        let is_fresh = job.next_world() == then.next_world()
            && (then.spawned(MemberId(0), 1).is_some() || job.spawned(MemberId(0), 1).is_none());
        let news = job.catch_up(MemberId(0), Some(snapshot.epoch));
        self.ghost.require(is_whole, "a rollback has its snapshot's members");
        self.ghost.require(is_fresh, "a spawn that was taken back can be made again");
        self.ghost.require(news.len() == 1, "a restored rank adopts no abandoned epoch");
        self.ghost.started.retain(|&member| member < job.next_member());
    }
}

/// The next step of a snapshot or rollback, by the nodes' votes or the console's word.
pub fn next_step(job: &Job, ballot: &Ballot) -> Option<Event> {
    let step = match (job.rollback(), job.unsafe_snapshot()) {
        (Some(rollback), _) if rollback.step == RollbackStep::Undoing => Some(Protect::Undone),
        (Some(_), _) => next_of_rollback(job, ballot),
        (_, Some(snapshot)) if snapshot.step == SnapshotStep::Marking => Some(Protect::Marked),
        _ => next_of_snapshots(job, ballot),
    };
    step.map(Event::Protect)
}
