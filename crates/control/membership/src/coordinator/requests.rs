//! Commands' requests. Each is held, and looked at again after every input, until the log or the
//! clock answers it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{Change, DomainId, HostId, JobId, JobSpec, MemberId, NodeId, Seat, codec};

use super::{ClusterView, Coordinator, JOBS_MAX};
use crate::messages::{Changes, Reply, Request, ToCommand};
use crate::timing::{ADOPTION_GRACE, REQUEST_HOLD};
use crate::{
    ConsoleSite, Creation, Ending, Event, Job, Life, LogFormat, Misfit, NodeEntry, Origin, Outcome,
    Phase, Record, Resize, Token, Verdict,
};

const HELD_MAX: usize = 4096;
const NAME_BYTES_MAX: usize = 128;
const SPEC_BYTES_MAX: usize = 2 << 20;
const SIGNALS_MAX: usize = 10_000;
const ALLOWANCE_BYTES_MAX: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct PendingRequest {
    pub command: HostId,
    pub token: Token,
    pub repeated: bool,
    pub request: Request,
    pub since: Duration,
}

/// Why a request cannot go into the log now.
pub(super) enum Obstacle {
    /// The leader will soon know more.
    Unsure,
    /// The obstacle may pass, so the request waits for [`REQUEST_HOLD`].
    Passing(String),
    Lasting(String),
}

impl ClusterView {
    fn knows_all_domains(&self) -> bool {
        self.settings.domain_names.keys().all(|&domain| {
            self.domains.is_live(domain, self.clock.now())
                || self.domains.is_cut_off(domain, &self.clock)
        })
    }

    pub(super) fn is_overdue(&self, held: &PendingRequest) -> bool {
        self.clock.watched(held.since) > REQUEST_HOLD
    }

    /// The reason to refuse, once it is time to.
    fn give_up(&self, held: &PendingRequest, obstacle: Obstacle) -> Option<String> {
        match obstacle {
            Obstacle::Unsure => None,
            Obstacle::Passing(reason) => self.is_overdue(held).then_some(reason),
            Obstacle::Lasting(reason) => Some(reason),
        }
    }

    fn creation(
        &self,
        token: Token,
        spec: &JobSpec,
        seats: &[Seat],
        site: Option<&ConsoleSite>,
        origin: Option<&Arc<Origin>>,
    ) -> Result<Record, Obstacle> {
        let name = &spec.name;
        let problem = if !(1..=NAME_BYTES_MAX).contains(&name.len())
            || name.contains(char::is_control)
        {
            Some(format!("a job's name has 1 to {NAME_BYTES_MAX} bytes and no control character"))
        } else if self.registry.running(name).is_some() {
            Some(crate::name_taken(name))
        } else if self.delegations().any(|taken| Some(taken) == spec.console.delegation()) {
            Some(
                "another job has just drawn the number of this one's certificate; try again".into(),
            )
        } else if self.registry.live().len() >= JOBS_MAX {
            Some(format!("the cluster holds its limit of {JOBS_MAX} jobs"))
        } else if codec::encode(spec).len() > SPEC_BYTES_MAX {
            Some(format!("a job's command line has at most {SPEC_BYTES_MAX} bytes"))
        } else if let Some(site) = site.filter(|at| at.node.is_some_and(|at| self.is_closed(at))) {
            let node = &site.host_name;
            Some(format!(
                "{node}, which was to have the job's console, has been drained; try again"
            ))
        } else {
            let nodes = seats.iter().map(|seat| seat.node);
            self.overflow().or_else(|| self.refuse_targets(nodes.clone(), nodes))
        };
        problem.map_or(Ok(()), |problem| Err(Obstacle::Lasting(problem)))?;
        let nodes =
            self.enlist(BTreeSet::new(), seats.iter().map(|seat| seat.node).collect(), None)?;
        let (spec, seats, time) = (spec.clone(), seats.to_vec(), self.wall_time());
        let creation = Creation { token, spec, seats, nodes, time, format: LogFormat::CURRENT };
        let job = creation.job(JobId::default(), origin.map(Arc::as_ref));
        job.map_err(|misfit| Obstacle::Lasting(misfit.to_string()))?;
        Ok(match (origin, site) {
            (Some(origin), _) => Record::Resume(creation, origin.clone()),
            (None, Some(site)) => Record::CreateDetached(creation, site.clone()),
            (None, None) => Record::Create(creation),
        })
    }

    /// Describes `nodes` for the log, if they all answer, and so do their domains and `domains`.
    fn enlist(
        &self,
        mut domains: BTreeSet<DomainId>,
        nodes: BTreeSet<NodeId>,
        job: Option<&Job>,
    ) -> Result<Vec<NodeEntry>, Obstacle> {
        domains.extend(nodes.iter().map(|node| node.domain()));
        if let Some(cut) = self.domains.cut(&domains, &self.clock) {
            return Err(Obstacle::Passing(self.describe_cut(cut)));
        } else if !domains.iter().all(|&domain| self.domains.is_live(domain, self.clock.now())) {
            return Err(Obstacle::Unsure);
        }
        let entry = |node: NodeId| {
            self.domains.node(node, self.clock.now()).map(NodeEntry::from).ok_or_else(|| {
                let name =
                    job.and_then(|job| job.nodes.names.get(&node)).map_or("a node", String::as_str);
                let domain = self.settings.domain_name(node.domain());
                Obstacle::Passing(format!("{name} in domain {domain} does not answer"))
            })
        };
        nodes.into_iter().map(entry).collect()
    }

    pub(super) fn beginning(
        &self,
        token: Token,
        job: &Job,
        resize: &Resize,
    ) -> Result<Event, Obstacle> {
        let mut resize = resize.clone();
        let mut nodes: BTreeSet<_> = resize.offer.iter().copied().collect();
        match &mut resize.change {
            Change::Join(seats) => {
                for (seat, number) in seats.iter_mut().zip(job.next_member().0..) {
                    seat.member = MemberId(number);
                    nodes.insert(seat.node);
                }
            }
            Change::Move(moves) => {
                let source = |member| job.map().seat(member).map(|seat| seat.node);
                moves.retain(|&(member, target)| source(member) != Some(target));
                nodes.extend(
                    moves.iter().flat_map(|&(member, to)| source(member).into_iter().chain([to])),
                );
            }
            Change::Leave(_) | Change::Failure(_) | Change::Rollback { .. } => {}
        }
        job.check(&resize, None).map_err(|misfit| match misfit {
            // A snapshot lets its ranks go within a time of its own.
            Misfit::Busy if job.attempt().is_none() && job.rollback().is_none() => Obstacle::Unsure,
            Misfit::Busy
                if resize.can_overlap() && job.is_draining() && job.rollback().is_none() =>
            {
                // Its command does better to plan around another drain's nodes than to wait for them.
                match job.has_room_for_drain(resize.drain_nodes()) {
                    true => Obstacle::Unsure,
                    false => Obstacle::Lasting(misfit.to_string()),
                }
            }
            Misfit::Busy if resize.base == job.epoch() => Obstacle::Passing(misfit.to_string()),
            _ => Obstacle::Lasting(misfit.to_string()),
        })?;
        let problem = self.overflow().or_else(|| self.refuse_change(job, &resize.change));
        problem.map_or(Ok(()), |reason| Err(Obstacle::Lasting(reason)))?;
        let nodes = self.enlist(job.domains(), nodes, Some(job))?;
        Ok(Event::Begin { token, resize: Arc::new(resize), spawn: None, nodes })
    }
}

impl Coordinator {
    pub(super) fn hold(&mut self, held: PendingRequest) {
        if self.held.len() < HELD_MAX {
            return self.held.push(held);
        }
        let reply =
            Reply::Error(format!("the registrar holds {HELD_MAX} requests; try again later"));
        self.outbox.tell_command(held.command, ToCommand::Reply(held.token, reply));
    }

    pub(super) fn serve(&mut self) {
        self.extend_drains();
        for held in std::mem::take(&mut self.held) {
            match self.answer(&held) {
                Some(reply) => {
                    let reply = ToCommand::Reply(held.token, reply);
                    self.outbox.tell_command(held.command, reply);
                }
                None => self.held.push(held),
            }
        }
    }

    fn answer(&mut self, held: &PendingRequest) -> Option<Reply> {
        match &held.request {
            Request::Overview => {
                self.cluster.knows_all_domains().then(|| Reply::Overview(self.overview()))
            }
            Request::Domains { wanted } => {
                let is_live =
                    |&domain| self.cluster.domains.is_live(domain, self.cluster.clock.now());
                let is_ready = wanted.iter().all(is_live) || self.cluster.is_overdue(held);
                let objection = wanted.iter().find_map(|&domain| self.cluster.objection(domain));
                let reply = || {
                    objection
                        .map_or_else(|| Reply::Domains(self.cluster.domain_views()), Reply::Error)
                };
                (is_ready && self.cluster.knows_all_domains()).then(reply)
            }
            Request::Find(name) => Some(match self.cluster.registry.find(name) {
                Some(job) => Reply::Job(job.clone()),
                None => {
                    Reply::Error(format!("no job is named {name:?}; `causeway status` lists them"))
                }
            }),
            Request::Job(id) => {
                self.with_job(*id, |_, job| Some(Reply::Job(Arc::new(job.clone()))))
            }
            Request::History(id) => self.with_job(*id, |this, job| {
                Some(Reply::History(this.cluster.registry.history(job)))
            }),
            Request::Alarms(event) => self.serve_alarms(event),
            Request::Account(id) => self.with_job(*id, |this, job| {
                Some(Reply::Account(this.cluster.registry.account(job, this.cluster.wall_time())))
            }),
            Request::Measure(id, epoch, measure) => {
                let timers = self.timers.entry(*id);
                timers.and_modify(|timers| timers.snapshots.note_costs(measure));
                if self.cluster.overflow().is_none() {
                    self.outbox.propose(Record::Measure(*id, *epoch, measure.clone()));
                }
                Some(Reply::Logged)
            }
            Request::Offer(id, event) => {
                self.with_job(*id, |this, job| this.serve_offer(held.command, job, event.as_ref()))
            }
            Request::Reserve(id, nodes, age) => {
                Some(Reply::Nodes(self.cluster.reserve(*id, nodes, *age)))
            }
            Request::Drain(nodes) => self.drain(nodes),
            Request::Undrain(nodes) => self.undrain(nodes),
            Request::BeginSwitching(token, switch, nodes) => {
                self.begin_switching(held.command, *token, *switch, nodes)
            }
            Request::EndSwitching(token, switched) => self.end_switching(*token, switched),
            Request::AwaitWarning(id) => self.with_job(*id, |this, job| {
                // One that has finished may still roll back, and run again.
                let is_warned = job.life() == Life::Running && this.cluster.is_warned(job);
                (job.is_doomed() || is_warned).then_some(Reply::Logged)
            }),
            Request::Create { spec, seats, site } => {
                self.create(held, spec, seats, site.as_deref(), None)
            }
            Request::Resume { spec, seats, origin, .. } => {
                self.create(held, spec, seats, None, Some(origin))
            }
            Request::Resize(id, resize) => {
                self.with_job(*id, |this, job| this.resize(held, job, resize).map(Reply::Outcome))
            }
            Request::ReserveTurn(id) => {
                let now = self.cluster.clock.now();
                self.timers.entry(*id).and_modify(|timers| timers.reserved = Some(now));
                Some(Reply::Logged)
            }
            Request::Cancel(id) => self.with_job(*id, |this, job| {
                if job.restart().is_some()
                    && let refusal @ Reply::Error(_) = this.cancel_restart(job)?
                {
                    return Some(refusal);
                }
                let is_gone = job.is_doomed() && job.shelved().is_empty();
                this.log_unless(is_gone, job, Event::End(Ending::Cancelled))
            }),
            Request::Abandon(id) => self.with_job(*id, |this, job| {
                let is_cut_off = |node: &&NodeId| {
                    this.cluster.domains.is_cut_off(node.domain(), &this.cluster.clock)
                };
                let nodes: Vec<_> = job.hosts().iter().filter(is_cut_off).copied().collect();
                this.log_unless(nodes.is_empty() || !job.is_doomed(), job, Event::Lost(nodes))
            }),
            Request::Console(id, request) => {
                self.with_job(*id, |this, job| this.serve_console(held, job, request))
            }
            Request::Set(id, changes) => self.with_job(*id, |this, job| this.set(job, changes)),
            Request::Protect(id, request) => {
                self.with_job(*id, |this, job| this.protect(held, job, request))
            }
            Request::Signal(id, signal) => self.with_job(*id, |this, job| {
                let is_logged = job.signals.sent.contains(&(held.token, *signal));
                if !is_logged && job.signals.sent.len() >= SIGNALS_MAX {
                    return Some(Reply::Error(format!(
                        "a job takes at most {SIGNALS_MAX} signals"
                    )));
                }
                this.log_unless(
                    is_logged || job.is_doomed(),
                    job,
                    Event::Signal(held.token, *signal),
                )
            }),
        }
    }

    fn set(&mut self, job: &Job, changes: &Changes) -> Option<Reply> {
        let Changes { sends, snapshots, allowances } = changes;
        let (spec, all) = (job.spec(), job.spec().allowances.and(allowances));
        let needs_running_job = sends.is_some() || snapshots.is_some();
        let sends = sends.filter(|&mode| mode != spec.settings.sends);
        let refuse = |reason: &str| Some(Reply::Error(reason.into()));
        if job.is_closed() || needs_running_job && job.life() != Life::Running {
            return refuse(&Misfit::Ending.to_string());
        } else if snapshots.is_some() && spec.settings.elastic {
            return refuse(super::protecting::ELASTIC);
        } else if sends.is_some() && spec.settings.history.is_some() {
            return refuse(
                "a job with --history keeps its --sends, by which `causeway check` judges it",
            );
        } else if codec::encode(&all).len() > ALLOWANCE_BYTES_MAX {
            return refuse(&format!(
                "a job's --feed and --may-repeat take at most {ALLOWANCE_BYTES_MAX} bytes; name a directory, or `all`"
            ));
        }
        // A rollback may need the allowances, and the policy must wait for it.
        if all != *spec.allowances {
            self.append(job, Event::Allow(allowances.clone()));
        } else if let Some(mode) = sends {
            self.append(job, Event::SetSends(mode));
        } else if let Some(policy) = snapshots.filter(|&it| it != job.snapshot_policy()) {
            if job.rollback().is_none() {
                self.append(job, Event::Protect(crate::Protect::SetPolicy(policy)));
            }
        } else {
            return Some(Reply::Logged);
        }
        None
    }

    fn with_job(
        &mut self,
        id: JobId,
        answer: impl FnOnce(&mut Self, &Job) -> Option<Reply>,
    ) -> Option<Reply> {
        match self.cluster.registry.job(id).cloned() {
            Some(job) => answer(self, &job),
            None => Some(Reply::Error(format!("the registrars know no job {id}"))),
        }
    }

    fn log_unless(&mut self, is_done: bool, job: &Job, event: Event) -> Option<Reply> {
        if !is_done {
            self.append(job, event);
        }
        is_done.then_some(Reply::Logged)
    }

    fn create(
        &mut self,
        held: &PendingRequest,
        spec: &JobSpec,
        seats: &[Seat],
        site: Option<&ConsoleSite>,
        origin: Option<&Arc<Origin>>,
    ) -> Option<Reply> {
        if let Some(job) = self.cluster.registry.created_by(held.token).cloned() {
            return origin
                .is_none_or(|it| self.unshelve(&it.job, job.id()))
                .then_some(Reply::Job(job));
        } else if self.outbox.is_creating() {
            return None;
        }
        let admitted = match &held.request {
            Request::Resume { origin, is_unattended: true, .. } => self.admit_restart(&origin.job),
            _ => Ok(()),
        };
        match admitted.and_then(|()| self.cluster.creation(held.token, spec, seats, site, origin)) {
            Ok(record) => {
                self.outbox.propose(record);
                None
            }
            Err(obstacle) => self.cluster.give_up(held, obstacle).map(Reply::Error),
        }
    }

    /// A job that goes on from another snapshot than its shelf's newest needs its nodes no more. True once it is logged.
    fn unshelve(&mut self, former: &Job, successor: JobId) -> bool {
        let logged = self.cluster.registry.find_same(former);
        let Some(job) = logged.filter(|it| it.is_closed() && !it.shelved().is_empty()).cloned()
        else {
            return true;
        };
        let reason = format!("it was resumed as {successor}");
        self.append(&job, Event::Protect(crate::Protect::Forfeit(reason)));
        false
    }

    fn resize(&mut self, held: &PendingRequest, job: &Job, resize: &Resize) -> Option<Outcome> {
        if job.knows(held.token) {
            return self.outcome(held, job);
        } else if self.outbox.is_appending(&job.id()) {
            return None;
        }
        // A rank that was held in its spawn could not come to the barrier of a join or leave.
        let needs_barrier = !matches!(resize.change, Change::Move(_));
        if needs_barrier
            && self.timers.get_mut(&job.id()).and_then(|it| it.reserved.take()).is_some()
        {
            self.stale.insert(job.id());
            return None;
        }
        match self.cluster.beginning(held.token, job, resize) {
            Ok(event) => self.append(job, event),
            Err(obstacle) => return self.refuse(held, job, self.cluster.give_up(held, obstacle)?),
        }
        None
    }

    /// Another copy of a repeated request may still be on its way, so its refusal goes into the log.
    pub(super) fn refuse(
        &mut self,
        held: &PendingRequest,
        job: &Job,
        reason: String,
    ) -> Option<Outcome> {
        if !held.repeated || job.is_closed() {
            return Some(Outcome::Refused(reason));
        }
        self.append(job, Event::Refuse(held.token, reason));
        None
    }

    /// The outcome of a request that is in the log, once there is one to give.
    pub(super) fn outcome(&self, held: &PendingRequest, job: &Job) -> Option<Outcome> {
        if let Some(verdict) = job.verdict(held.token) {
            return Some(match verdict.clone() {
                Verdict::Done { epoch, stall } => Outcome::Done { epoch, stall },
                Verdict::Refused(reason) => Outcome::Refused(reason),
                Verdict::Overtaken(epoch) => {
                    let failure = job.failure().unwrap_or_default();
                    Outcome::JobEnded(format!(
                        "epoch {epoch} was decided, but the job ended: {failure}"
                    ))
                }
            });
        }
        let attempt = job.open_attempts().find(|attempt| attempt.token == held.token)?;
        let Phase::Adopting(epoch) = attempt.phase else { return None };
        let patience = attempt.resize.deadline.saturating_add(ADOPTION_GRACE);
        let reason = match self.cluster.domains.cut(&job.domains(), &self.cluster.clock) {
            Some(cut) => self.cluster.describe_cut(cut),
            None if self.cluster.clock.watched(held.since) > patience => {
                self.cluster.waits(job, self.attempt_timers(job)).join("; ")
            }
            None => return None,
        };
        Some(Outcome::Pending { epoch: Some(epoch), reason })
    }
}
