//! What the registrars' whole log adds up to: every live job, and those that ended last.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use causeway_wire::{DomainId, Epoch, JobId, JobSpec, NodeId, Seat, stored};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::power::Power;
use crate::{
    Account, AlarmEvent, Alarms, ConsoleSite, Event, History, Job, Jobs, Life, LogFormat, Measure,
    Misfit, NodeEntry, NodeUse, Offer, OfferEvent, Origin, Resize, Switched, Switching, Token,
    WallTime,
};

const ENDED_JOBS_MAX: usize = 256;
/// Besides those, the ended jobs that are shelved or have machines left.
const UNSETTLED_JOBS_MAX: usize = 512;

/// The most that is kept of ended jobs, of live ones, and of the epochs that jobs have forgotten.
/// With these, a copy of the whole log fits in one message between registrars.
const ENDED_BYTES_MAX: usize = 4 << 20;
const LIVE_BYTES_MAX: usize = 20 << 20;
const PAST_BYTES_MAX: usize = 4 << 20;

/// The phases in all accounts, at about 100 bytes each. It is over twice the number of jobs, so the
/// longest account can always be halved.
const PHASES_MAX: usize = 4096;

/// A point in the registrars' log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Random, and chosen when the log began. Points of two lineages have no order.
    pub lineage: u64,
    pub index: u64,
}

/// One entry of the registrars' log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Begins the log.
    Found {
        lineage: u64,
    },
    Create(Creation),
    /// An event takes effect only on the version that it was decided for, so the first decision wins.
    Append {
        job: JobId,
        version: u64,
        event: Arc<Event>,
        #[serde(deserialize_with = "stored::since_4")]
        time: WallTime,
    },
    /// These nodes, with their names, take no ranks from now on.
    Drain(Vec<(NodeId, String)>),
    Undrain(Vec<NodeId>),
    Measure(JobId, Epoch, Measure),
    BeginSwitching(Token, Switching),
    EndSwitching(Token, Switched),
    /// The first nodes have drained themselves, and the second no longer have.
    SelfDrains(Vec<NodeId>, Vec<NodeId>),
    /// The job holds its console's node from its first version on.
    CreateDetached(Creation, ConsoleSite),
    Resume(Creation, Arc<Origin>),
    Offer(JobId, OfferEvent, WallTime),
    Alarm(AlarmEvent, WallTime),
}

/// A new job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Creation {
    pub token: Token,
    pub spec: JobSpec,
    pub seats: Vec<Seat>,
    pub nodes: Vec<NodeEntry>,
    pub time: WallTime,
    /// The log's format at the time. The job's events keep the meaning that they had in it.
    pub format: LogFormat,
}

impl Creation {
    pub(crate) fn job(&self, id: JobId, origin: Option<&Origin>) -> Result<Job, Misfit> {
        let job = match origin {
            Some(origin) => Job::resumed(id, self, origin),
            None => Job::new(id, self.token, self.spec.clone(), self.seats.clone(), &self.nodes),
        };
        Ok(Job { format: self.format, ..job? })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry {
    pub(crate) position: Position,
    pub(crate) last_job: JobId,
    pub(crate) live: Jobs,
    pub(crate) ended: VecDeque<Arc<Job>>,
    /// For each job that has forgotten epochs, the newest of those.
    pub(crate) pasts: BTreeMap<JobId, History>,
    /// The nodes that an operator has drained, with their names.
    pub(crate) drained: BTreeMap<NodeId, String>,
    /// For each job that began in format 4 or later.
    pub(crate) accounts: BTreeMap<JobId, Account>,
    pub(crate) power: Power,
    /// The nodes that had drained themselves when they were last heard.
    pub(crate) self_drained: BTreeSet<NodeId>,
    /// The nodes at home that each live job has released, until they are offered or undrained.
    pub(crate) released: BTreeMap<JobId, BTreeSet<NodeId>>,
    /// For each job that has had a standing offer.
    pub(crate) offers: BTreeMap<JobId, Offer>,
    /// For each resumed job, the one of this log that it came from.
    pub(crate) origins: BTreeMap<JobId, JobId>,
    pub(crate) alarms: Alarms,
}

impl Registry {
    /// Applies a committed record, and returns the job that it changed. One that does not fit is skipped.
    pub fn apply(&mut self, record: &Record) -> Option<Arc<Job>> {
        let job = self.apply_unchecked(record);
        if crate::invariants::ARE_ASSERTED {
            self.assert_invariants();
        }
        job
    }

    fn apply_unchecked(&mut self, record: &Record) -> Option<Arc<Job>> {
        let job = match record {
            Record::Found { lineage } => {
                if !self.is_founded() {
                    self.position = Position { lineage: *lineage, index: 1 };
                }
                return None;
            }
            Record::Drain(nodes) => {
                self.drained.extend(nodes.iter().cloned());
                nodes.iter().for_each(|(node, _)| _ = self.power.unconfirmed.remove(node));
                return None;
            }
            Record::Undrain(nodes) => {
                for node in nodes {
                    self.drained.remove(node);
                    self.power.stopped.remove(node);
                    self.power.strays.remove(node);
                    self.power.unconfirmed.remove(node);
                    self.released.values_mut().for_each(|released| _ = released.remove(node));
                }
                return None;
            }
            Record::BeginSwitching(token, switching) => {
                let held = self.held_nodes(Job::logged_keepers);
                self.power.begin(*token, switching.clone(), |node| held.contains(&node));
                return None;
            }
            Record::EndSwitching(token, switched) => {
                self.power.end(*token, switched, &mut self.drained);
                let is_rented =
                    |node: &NodeId| self.offers.values().any(|it| it.rented.contains(node));
                self.power.strays.retain(|node, _| !is_rented(node));
                // A node's own drain lasts for one boot.
                switched.stopped.iter().for_each(|node| _ = self.self_drained.remove(node));
                return None;
            }
            Record::SelfDrains(begun, ended) => {
                self.self_drained.extend(begun);
                ended.iter().for_each(|node| _ = self.self_drained.remove(node));
                return None;
            }
            Record::Measure(job, epoch, measure) => {
                let before = self.accounts.get_mut(job)?.measure(*epoch, measure)?.sent_bytes;
                let burst = &mut self.offers.get_mut(job)?.burst;
                for (domain, bytes) in &measure.sent_bytes {
                    let known = before.get(domain).copied().unwrap_or(0);
                    burst.charge_bytes(*domain, bytes.saturating_sub(known));
                }
                return None;
            }
            Record::Offer(id, event, time) => {
                let job = self.job(*id)?.clone();
                if event.makes_offer() {
                    self.offers.entry(*id).or_default();
                }
                let offer = self.offers.get_mut(id)?;
                let news = offer.apply(event, &job, *time)?;
                self.alarms.follow_offer(&job, event, &news, offer.counted());
                return None;
            }
            Record::Alarm(event, time) => {
                self.alarms.apply(event, *time);
                return None;
            }
            Record::Create(creation) => self.create(creation, None, None)?,
            Record::CreateDetached(creation, site) => self.create(creation, Some(site), None)?,
            Record::Resume(creation, origin) => self.create(creation, None, Some(origin))?,
            Record::Append { job, version, event, .. } if !self.live.contains_key(job) => {
                let ended =
                    self.ended.iter_mut().find(|it| (it.id(), it.version()) == (*job, *version))?;
                Arc::make_mut(ended).apply(event).ok()?;
                return None;
            }
            Record::Append { job, version, event, time } => {
                let before = self.live.get(job).filter(|job| job.version() == *version)?.clone();
                let mut job = Job::clone(&before);
                job.apply(event).ok()?;
                if job.epochs.first().epoch() > before.epochs.first().epoch() {
                    self.remember(&before);
                }
                if let Some(account) = self.accounts.get_mut(&job.id()) {
                    account.enter(&before, event, &job, *time);
                }
                self.alarms.follow(&before, event, &job, *time);
                if job.epoch() > before.epoch() {
                    self.limit_accounts();
                }
                // A rollback commits a long move.
                let is_commit = matches!(**event, Event::Commit | Event::Advance(_));
                let committed = job
                    .committed_since(&before)
                    .filter(|_| is_commit || job.format.counts_commits_by_rollback());
                let committed = Vec::from_iter(committed.map(|attempt| &*attempt.resize));
                if !committed.is_empty() {
                    self.note_releases(&job, &committed);
                    self.note_returns(&job, *time);
                    job.proposed_terms().inspect(|_| _ = self.offers.entry(job.id()).or_default());
                }
                self.offers
                    .entry(job.id())
                    .and_modify(|offer| offer.follow(event, &committed, &job, *time));
                job
            }
        };
        let job = Arc::new(job);
        self.position.index += 1;
        if job.is_closed() {
            self.live.remove(&job.id());
            self.released.remove(&job.id());
            self.archive(job.clone());
        } else {
            self.live.insert(job.id(), job.clone());
        }
        Some(job)
    }

    fn create(
        &mut self,
        creation: &Creation,
        site: Option<&ConsoleSite>,
        origin: Option<&Origin>,
    ) -> Option<Job> {
        let Creation { token, spec, time, .. } = creation;
        if self.running(&spec.name).is_some() || self.created_by(*token).is_some() {
            return None;
        }
        let id = self.last_job.next();
        let mut job = creation.job(id, origin).ok()?;
        if let Some(site) = site {
            job.apply(&Event::Console(spec.console, site.clone())).ok()?;
        }
        self.last_job = id;
        if let Some(former) = origin.and_then(|it| self.find_same(&it.job)).map(|it| it.id()) {
            self.origins.insert(id, former);
        }
        if *time != WallTime::default() {
            self.accounts.insert(id, Account::open(&job, *time));
        }
        Some(job)
    }

    /// `job` has just committed these resizes.
    fn note_releases(&mut self, job: &Job, resizes: &[&Resize]) {
        let released = self.released.entry(job.id()).or_default();
        released.extend(
            resizes.iter().flat_map(|it| &it.release).filter(|at| at.domain() == DomainId::HOME),
        );
        let seated = job.map().seats().iter().map(|seat| &seat.node);
        seated
            .chain(resizes.iter().flat_map(|it| &it.offer))
            .for_each(|node| _ = released.remove(node));
    }

    /// `--no-stop` leaves a machine to the operator, whichever job has started it.
    fn note_returns(&mut self, job: &Job, now: WallTime) {
        let amendment = job.attempt().and_then(|it| it.resize.amendment.as_ref());
        if let Some(crate::Amendment::FixAndReturn(_, returned)) = amendment {
            let event = OfferEvent::Return(returned.clone());
            let renters = self.offers.iter().filter(|(_, it)| !it.rented.is_disjoint(returned));
            for renter in Vec::from_iter(renters.filter_map(|(&id, _)| self.job(id).cloned())) {
                self.offers.entry(renter.id()).and_modify(|it| _ = it.apply(&event, &renter, now));
            }
        }
    }

    fn archive(&mut self, job: Arc<Job>) {
        self.ended.push_back(job);
        while let Some(oldest) = self.next_to_forget().and_then(|at| self.ended.remove(at)) {
            self.pasts.remove(&oldest.id());
            self.accounts.remove(&oldest.id());
            self.offers.remove(&oldest.id());
            self.origins.remove(&oldest.id());
        }
    }

    /// The position of the ended job to forget next, if those are beyond a limit. Only the log protects a shelved job's
    /// nodes and knows an offer's machines, so those jobs go last. The one that has just ended stays.
    fn next_to_forget(&self) -> Option<usize> {
        let tells_apart = self.ended.back()?.format.forgets_settled_jobs_first();
        let (unsettled, settled): (Vec<_>, Vec<_>) = (0..self.ended.len()).partition(|&at| {
            let job = &self.ended[at];
            tells_apart && (!job.shelved().is_empty() || self.has_rentals(job.id()))
        });
        let bytes: usize = self.ended.iter().map(|job| job.kept_bytes).sum();
        let from = |places: &[usize], count_max| {
            let is_over = places.len() > count_max || bytes > ENDED_BYTES_MAX;
            places.first().copied().filter(|at| is_over && at + 1 < self.ended.len())
        };
        from(&settled, ENDED_JOBS_MAX).or_else(|| from(&unsettled, UNSETTLED_JOBS_MAX))
    }

    pub(crate) fn alarms(&self) -> &Alarms {
        &self.alarms
    }

    /// Whether machines that were started for the job's offer are still to be stopped.
    pub(crate) fn has_rentals(&self, job: JobId) -> bool {
        self.offers.get(&job).is_some_and(|offer| !offer.rented.is_empty())
    }

    /// Keeps the epochs that `job` is about to forget. The longest past makes room.
    fn remember(&mut self, job: &Job) {
        self.pasts.entry(job.id()).or_insert_with(|| History::starting(job)).extend(job);
        while self.pasts.values().map(History::bytes).sum::<usize>() > PAST_BYTES_MAX
            && let Some((&id, longest)) = self.pasts.iter_mut().max_by_key(|(_, at)| at.bytes())
        {
            if !longest.halve() {
                self.pasts.remove(&id);
            }
        }
    }

    /// The account with the most phases makes room.
    fn limit_accounts(&mut self) {
        let phases: usize = self.accounts.values().map(|account| account.phases().len()).sum();
        let longest = self.accounts.values_mut().max_by_key(|account| account.phases().len());
        longest.filter(|_| phases > PHASES_MAX).into_iter().for_each(Account::halve);
    }

    /// A job's account, up to its end or to `now`.
    pub fn account(&self, job: &Job, now: WallTime) -> Option<Account> {
        let mut account = self.accounts.get(&job.id())?.clone();
        if !job.is_closed() {
            account.advance(job, now);
        }
        Some(account)
    }

    /// This log's version of a job. Emptied registrars give its id to another.
    pub(crate) fn find_same(&self, job: &Job) -> Option<&Arc<Job>> {
        self.job(job.id()).filter(|it| it.spec().console == job.spec().console)
    }

    /// The latest job that was resumed from this one.
    pub(crate) fn successor(&self, former: JobId) -> Option<&Arc<Job>> {
        self.job(*self.origins.iter().rfind(|(_, it)| **it == former)?.0)
    }

    /// The kept jobs that have run on as others, and so cannot be resumed again.
    pub(crate) fn superseded(&self) -> BTreeSet<JobId> {
        let have_run = self.all().filter(|job| job.is_past_resuming());
        have_run.filter_map(|job| self.origins.get(&job.id())).copied().collect()
    }

    pub fn drained(&self) -> &BTreeMap<NodeId, String> {
        &self.drained
    }

    pub fn offers(&self) -> &BTreeMap<JobId, Offer> {
        &self.offers
    }

    pub(crate) fn power(&self) -> &Power {
        &self.power
    }

    pub(crate) fn self_drained(&self) -> &BTreeSet<NodeId> {
        &self.self_drained
    }

    fn keepers(
        &self,
        of_job: fn(&Job) -> BTreeSet<NodeId>,
    ) -> impl Iterator<Item = (NodeId, JobId)> {
        let jobs = self.all().filter(|_| !planted(Bug::StopKeepers));
        jobs.flat_map(move |job| of_job(job).into_iter().map(|node| (node, job.id())))
    }

    pub(crate) fn held_nodes(&self, keepers: fn(&Job) -> BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let keepers = self.keepers(keepers).map(|(node, _)| node);
        self.live.values().flat_map(|job| job.held_nodes()).chain(keepers).collect()
    }

    /// What the jobs have on each node. It leaves the drains to the leader, which knows more of them.
    pub(crate) fn node_uses(&self) -> BTreeMap<NodeId, NodeUse> {
        let mut uses: BTreeMap<_, NodeUse> = BTreeMap::new();
        for (&id, job) in &self.live {
            for node in job.held_nodes() {
                uses.entry(node).or_default().held_by.push(id);
            }
            for &node in &job.spec().allocation {
                uses.entry(node).or_default().allocated_to.push(id);
            }
            for &node in self.released.get(&id).into_iter().flatten() {
                uses.entry(node).or_default().released_by.push(id);
            }
        }
        self.keepers(Job::keepers)
            .for_each(|(node, job)| uses.entry(node).or_default().keeps.push(job));
        uses
    }

    /// All that is known of a job's epochs.
    pub fn history(&self, job: &Job) -> History {
        let mut history =
            self.pasts.get(&job.id()).map_or_else(|| History::starting(job), Clone::clone);
        history.extend(job);
        history
    }

    /// Why no job may start or resize, if that is so.
    pub fn overflow(&self) -> Option<String> {
        let largest = self.live.values().max_by_key(|job| job.kept_bytes)?;
        let bytes: usize = self.live.values().map(|job| job.kept_bytes).sum();
        let (limit, name) = (LIVE_BYTES_MAX >> 20, &largest.spec().name);
        (bytes > LIVE_BYTES_MAX).then(|| {
            format!("the running jobs fill the registrars' {limit} MiB; {name:?} has the most")
        })
    }

    /// Whether its jobs can have come of those of `earlier`, as far as it remembers them.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        let own = BTreeMap::from_iter(self.all().map(|job| (job.id(), job)));
        self.last_job >= earlier.last_job
            && earlier.all().all(|then| {
                own.get(&then.id())
                    .is_none_or(|now| now.token == then.token && now.version() >= then.version())
            })
    }

    pub fn is_founded(&self) -> bool {
        self.position.index > 0
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// The jobs that are not closed.
    pub fn live(&self) -> &Jobs {
        &self.live
    }

    pub fn ended(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.ended.iter()
    }

    pub fn job(&self, id: JobId) -> Option<&Arc<Job>> {
        self.live.get(&id).or_else(|| self.ended().find(|job| job.id() == id))
    }

    /// The newest job with this name, or else the job with this id.
    pub fn find(&self, name: &str) -> Option<&Arc<Job>> {
        let named = self.all().filter(|job| job.spec().name == name).max_by_key(|job| job.id());
        named.or_else(|| self.all().find(|job| job.id().to_string() == name))
    }

    /// A name is free again as soon as its job is ending, which a cut can prolong.
    pub(crate) fn running(&self, name: &str) -> Option<&Arc<Job>> {
        self.live.values().find(|job| job.life() == Life::Running && job.spec().name == name)
    }

    pub(crate) fn created_by(&self, token: Token) -> Option<&Arc<Job>> {
        self.all().find(|job| job.token == token)
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.live.values().chain(&self.ended)
    }
}

/// The error for a new job whose name a running one has.
pub fn name_taken(name: &str) -> String {
    format!("a job named {name:?} is running; cancel it, or give another --name")
}
