//! Jobs that were suspended or shelved, and the user who resumes each of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_membership::messages::{ProtectionRequest, Request};
use causeway_membership::{ImageId, Job, Keeping, Origin, Snapshot};
use causeway_wire::{HostId, JobId, JobSpec, NodeId};
use rand::seq::IndexedRandom;

use crate::director::seats;
use crate::world::{Context, World};

/// In each of the director's periods, while faults strike.
const RESUME_CHANCE: f64 = 0.3;

/// The directories of kept jobs.
#[derive(Default)]
pub struct Directories {
    /// Each under the job that last had it, and with the command that last tried to run it on.
    waiting: BTreeMap<JobId, (Arc<Origin>, Option<HostId>)>,
    /// What each `resume` has asked for, and the job that it follows.
    asked: BTreeMap<HostId, (JobId, Arc<Origin>)>,
    /// The last version of each job that had a safe snapshot, as its console stores it.
    records: BTreeMap<JobId, Arc<Job>>,
}

impl Directories {
    pub fn leftover(&self) -> Option<String> {
        self.waiting.keys().next().map(|job| format!("{job} cannot be resumed"))
    }
}

impl Context {
    /// For a version of a job that the checks have yet to see. A resumed job starts with what its origin had.
    pub fn follow_directories(&mut self, job: &Arc<Job>) {
        let (id, before) = (job.id(), self.checks.latest(job.id()).cloned());
        let asked = self.directories.asked.get(&job.spec().console).cloned();
        match (before, asked) {
            (None, Some((former, origin))) => {
                self.directories.waiting.remove(&former);
                self.archives.inherit(&origin, id);
                self.spools.insert(id, self.spools[&origin.job.id()].without_tenant());
                self.checks.inherit(&origin, job);
            }
            (Some(before), _) if before.version() >= job.version() || before.is_closed() => return,
            _ if !job.is_closed() || self.given_up.contains(&id) => {}
            (_, Some((_, origin))) if !job.is_past_resuming() => {
                self.await_resume(id, Origin { timeline: job.timeline(), ..Origin::clone(&origin) })
            }
            _ if let Some(kept) = job.kept() => {
                let job = Job::clone(&self.directories.records[&id]);
                let (snapshot, timeline) = (kept.snapshot, kept.timeline);
                self.await_resume(id, Origin { job, snapshot, timeline });
            }
            _ => {}
        }
        if job.safe_snapshot().is_some() {
            self.directories.records.insert(id, job.clone());
        }
    }

    fn await_resume(&mut self, job: JobId, origin: Origin) {
        self.directories.waiting.insert(job, (Arc::new(origin), None));
    }

    fn can_gather(&self, job: JobId, snapshot: &Snapshot) -> bool {
        let answers = |node: &NodeId| self.network.runs(node.0);
        let mut images = snapshot.members().map(|member| ImageId { snapshot: snapshot.id, member });
        snapshot.is_with_console
            || images.all(|image| self.archives.disks_with(job, image).iter().any(answers))
    }
}

impl World {
    pub fn resume_kept_jobs(&mut self) {
        let Context { agenda, is_calm, .. } = &mut self.context;
        if !*is_calm && !agenda.chance(RESUME_CHANCE) {
            return;
        }
        let closed = self.context.checks.jobs().filter(|job| job.is_closed());
        Vec::from_iter(closed.cloned()).iter().for_each(|job| self.gather(job));
        for (job, (origin, command)) in self.context.directories.waiting.clone() {
            if command.is_none_or(|it| self.context.network.down.contains(&it)) {
                self.run_on(job, origin);
            }
        }
    }

    /// Makes a directory of a shelved job's newest snapshot, and releases its nodes.
    fn gather(&mut self, job: &Job) {
        let (id, context) = (job.id(), &mut self.context);
        let newest = job.shelved().last().filter(|it| context.can_gather(id, it));
        let Some(newest) = newest.filter(|_| context.given_up.insert(id)) else { return };
        let Some(record) = context.directories.records[&id].with_snapshot(newest) else {
            return context.checks.fail(format!("{id} has shelved a snapshot that it had dropped"));
        };
        let (snapshot, timeline) = (newest.id, job.timeline());
        context.await_resume(id, Origin { job: record, snapshot, timeline });
        let refusal = Some("it was shelved".into());
        let keeping = Keeping { timeline, snapshot, directory: "/kept".into(), refusal };
        self.launch(|_| Request::Protect(id, ProtectionRequest::Keep(keeping)));
    }

    fn run_on(&mut self, job: JobId, origin: Arc<Origin>) {
        let Context { scenario, network, agenda, .. } = &mut self.context;
        let (mut nodes, _) = scenario.nodes_and_spares();
        nodes.retain(|node| network.runs(node.0));
        let members = origin.job.snapshot(origin.snapshot).into_iter().flat_map(Snapshot::members);
        let places = members.map(|_| nodes.choose(&mut agenda.random).copied());
        let Some(places) = places.collect::<Option<Vec<_>>>() else { return };
        let command = self.launch(|console| Request::Resume {
            spec: JobSpec { console, ..origin.job.spec().clone() },
            seats: seats(places.into_iter()),
            origin: origin.clone(),
            is_unattended: false,
        });
        self.context.trace(|| format!("{command:?} resumes {job}"));
        self.context.directories.asked.insert(command, (job, origin.clone()));
        self.context.directories.waiting.insert(job, (origin, Some(command)));
    }
}
