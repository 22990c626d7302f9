//! A job's console, or a standby for it: its part in snapshots and rollbacks, and the output that it keeps.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_membership::messages::{ConsoleRequest, ProtectionRequest, Request};
use causeway_membership::{ConsoleSite, CopyId, Job, Keeping, RollbackStep, SnapshotStep};
use causeway_wire::{DomainId, HostId, MemberId, SnapshotId, Timeline};

/// What a job's consoles keep on home's disk. Each rank appends numbered lines to a file of its own.
#[derive(Clone, Default)]
pub struct Spool {
    /// The latest console to have taken office, with the version that named it. No other can write here.
    tenant: Option<(u64, HostId)>,
    /// The job as of its last rollback.
    fence: Option<Arc<Job>>,
    lines: BTreeMap<MemberId, u32>,
    marks: BTreeMap<SnapshotId, BTreeMap<MemberId, u32>>,
    undone: Timeline,
}

impl Spool {
    /// Returns the number that the line has in its file, unless the copy is fenced.
    pub fn append(&mut self, copy: CopyId) -> Option<u32> {
        self.fence.as_ref().is_none_or(|job| job.is_of_timeline(copy.made_by)).then(|| {
            let lines = self.lines.entry(copy.member).or_default();
            *lines += 1;
            *lines
        })
    }

    pub fn without_tenant(&self) -> Self {
        Self { tenant: None, ..self.clone() }
    }

    fn mark(&mut self, snapshot: SnapshotId) {
        self.marks.entry(snapshot).or_insert_with(|| self.lines.clone());
    }

    fn undo(&mut self, job: &Arc<Job>, snapshot: SnapshotId) -> Result<(), String> {
        self.fence = Some(job.clone());
        if self.undone < job.timeline() {
            self.lines = self.marks.get(&snapshot).ok_or("it has no mark")?.clone();
            self.undone = job.timeline();
        }
        Ok(())
    }
}

pub struct Console {
    id: HostId,
    is_detached: bool,
    /// The newest version that it has seen.
    pub job: Arc<Job>,
    has_taken_office: bool,
    /// The timeline whose ranks had files open in an earlier console.
    inherited: Option<Timeline>,
}

impl Console {
    pub fn new(id: HostId, job: Arc<Job>, is_detached: bool) -> Self {
        Self { id, is_detached, job, has_taken_office: false, inherited: None }
    }

    pub fn is_standby(&self) -> bool {
        !self.has_taken_office
    }

    pub fn is_replaced(&self) -> bool {
        self.has_taken_office && self.job.console() != self.id
    }

    /// Does what the job asks of it, and gives the request that is due. Any may be repeated.
    pub fn step(&mut self, spool: &mut Spool) -> Option<Request> {
        let job = self.job.clone();
        if job.console() != self.id {
            return self.is_standby().then(|| self.claim());
        }
        if !std::mem::replace(&mut self.has_taken_office, true) {
            let is_served = job.hosts().iter().any(|node| node.domain() != DomainId::HOME);
            let is_heir = job.spec().console != self.id;
            self.inherited = (is_heir && is_served).then(|| job.timeline());
            spool.tenant =
                spool.tenant.max(Some((if is_heir { job.version() } else { 0 }, self.id)));
        }
        if spool.tenant.is_some_and(|(_, tenant)| tenant != self.id) || job.is_doomed() {
            return None;
        } else if self.is_detached && job.console_site().is_none() {
            return Some(self.claim());
        } else if self.inherited == Some(job.timeline()) {
            let request = ConsoleRequest::LeaveTimeline(job.timeline(), "its console went".into());
            return Some(Request::Console(job.id(), request));
        }
        let report = match (job.rollback(), job.unsafe_snapshot()) {
            (Some(rollback), _) if rollback.step == RollbackStep::Undoing => {
                ProtectionRequest::Undone(job.timeline(), spool.undo(&job, rollback.snapshot))
            }
            (_, Some(snapshot)) if snapshot.step == SnapshotStep::Marking => {
                spool.mark(snapshot.id);
                ProtectionRequest::Marked(snapshot.id, Ok(()))
            }
            // Every other directory cannot be written.
            (_, None) if let Some(snapshot) = job.held_snapshot() => match snapshot.0 % 2 {
                0 => ProtectionRequest::LetGo(snapshot),
                _ => {
                    assert_eq!(
                        spool.lines, spool.marks[&snapshot],
                        "a suspended job needs no undoing"
                    );
                    let (timeline, directory) = (job.timeline(), "/kept".into());
                    ProtectionRequest::Keep(Keeping {
                        timeline,
                        snapshot,
                        directory,
                        refusal: None,
                    })
                }
            },
            _ => return None,
        };
        Some(Request::Protect(job.id(), report))
    }

    fn claim(&self) -> Request {
        let site = ConsoleSite { host_name: String::new(), node: None, spool: Some("/".into()) };
        Request::Console(self.job.id(), ConsoleRequest::Claim(site))
    }
}
