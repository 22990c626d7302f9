//! An agent's end of the conversation with its domain's relays.
//!
//! It follows all of them at once and reports to all, so the death of one costs no time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use causeway_wire::{HostId, JobId, NodeId};

use crate::messages::{BetweenAgents, FromAgent, LinkEvent, Post, ToAgent};
use crate::parcel::ParcelCache;
use crate::replica::Replica;
use crate::timing::{BEAT, PARCEL_WAIT};
use crate::{Bookmark, Feed, Jobs, NodeInfo, Rejection, Report};

#[derive(Debug, Default)]
pub struct FollowerOutput {
    /// Whether [`Follower::jobs`] changed.
    pub is_changed: bool,
    /// Whether the leader has said that no job holds this node, which has drained itself.
    pub is_vacated: bool,
    /// The relays that it does not believe. Their links are closed.
    pub rejected: Vec<(HostId, Rejection)>,
    pub to_aggregators: Vec<Post<FromAgent>>,
    pub to_agents: Vec<(NodeId, BetweenAgents)>,
}

#[derive(Debug)]
pub struct Follower {
    node: NodeInfo,
    /// If so, a hello that is on its way may be out of date.
    is_drain_changed: bool,
    replica: Replica,
    /// The relays that have answered their hello.
    aggregators: BTreeMap<HostId, Backlog>,
    /// What each relay is to be told when the link to it is back.
    rejections: BTreeMap<HostId, Rejection>,
    parcels: ParcelCache,
    reports: BTreeMap<JobId, Report>,
    next_beat: Duration,
    output: FollowerOutput,
}

/// The part of one relay's feed that waits for a parcel. A feed is read in order.
#[derive(Debug, Default)]
struct Backlog {
    records: VecDeque<Feed>,
    /// The first tick that found the first of them waiting.
    since: Option<Duration>,
    /// Records were dropped, so no more may be read until the feed opens again.
    is_broken: bool,
}

impl Backlog {
    fn give_up(&mut self, aggregator: HostId) -> Post<FromAgent> {
        *self = Self { is_broken: true, ..Self::default() };
        Post::Send(aggregator, FromAgent::Reopen)
    }
}

impl Follower {
    pub fn new(node: NodeInfo, bookmark: Bookmark) -> Self {
        Self {
            node,
            is_drain_changed: false,
            replica: Replica::resume(bookmark),
            aggregators: BTreeMap::new(),
            rejections: BTreeMap::new(),
            parcels: ParcelCache::default(),
            reports: BTreeMap::new(),
            next_beat: Duration::ZERO,
            output: FollowerOutput::default(),
        }
    }

    /// The jobs of which this node is a host, once it knows. Any other job's processes must go.
    pub fn jobs(&self) -> Option<&Jobs> {
        self.replica.jobs()
    }

    /// The jobs that have lately let this node go in good order. Any other that has gone may have been
    /// shelved since, so the node must shelve its images.
    pub fn released_by(&self) -> &[JobId] {
        self.replica.released_by()
    }

    /// With no relay to ask, the agent goes on as its last life would have. Jobs that the bookmark does not mark are
    /// passed over.
    pub fn recall(&mut self, jobs: Jobs) {
        self.output.is_changed |= self.replica.recall(jobs);
    }

    /// Says that no process of its last life is left. It may then follow a log that has begun anew.
    pub fn note_no_process(&mut self) {
        self.replica.note_no_process();
    }

    /// Store this before acting on [`Self::jobs`].
    pub fn bookmark(&self) -> Bookmark {
        self.replica.bookmark()
    }

    /// Whether the follower waits for a parcel, and so wants ticks more often than its beat.
    pub fn is_waiting(&self) -> bool {
        self.aggregators.values().any(|backlog| !backlog.records.is_empty())
    }

    pub fn handle_aggregator(&mut self, aggregator: HostId, link: LinkEvent<ToAgent>) {
        match link {
            LinkEvent::Up | LinkEvent::Down => {
                self.aggregators.remove(&aggregator);
                if matches!(link, LinkEvent::Up) {
                    let objection = self.rejections.remove(&aggregator).map(FromAgent::Objection);
                    self.output
                        .to_aggregators
                        .extend(objection.map(|it| Post::Send(aggregator, it)));
                    let (node, seen) = (self.node.clone(), self.replica.position());
                    self.output
                        .to_aggregators
                        .push(Post::Send(aggregator, FromAgent::Hello { node, seen }));
                }
            }
            LinkEvent::Message(ToAgent::Welcome) => {
                self.aggregators.insert(aggregator, Backlog::default());
                if self.is_drain_changed {
                    let drained = FromAgent::Drained(self.node.is_drained);
                    self.output.to_aggregators.push(Post::Send(aggregator, drained));
                }
                let reports =
                    self.reports.iter().map(|(&job, at)| FromAgent::Report(job, at.clone()));
                self.output
                    .to_aggregators
                    .extend(reports.map(|report| Post::Send(aggregator, report)));
            }
            LinkEvent::Message(ToAgent::Vacated) => self.output.is_vacated = self.node.is_drained,
            LinkEvent::Message(ToAgent::Parcel(parcel)) => {
                self.parcels.put(parcel.digest(), parcel)
            }
            LinkEvent::Message(ToAgent::Feed(record)) => self.queue(aggregator, record),
        }
        self.read_feeds();
    }

    pub fn handle_agent(&mut self, node: NodeId, message: BetweenAgents) {
        self.parcels.hear(node, message);
        self.read_feeds();
    }

    /// Says how a job stands here. Saying the same again costs nothing.
    pub fn report(&mut self, job: JobId, report: Report) {
        if self.replica.job(job).is_some() && self.reports.get(&job) != Some(&report) {
            self.tell_all(&FromAgent::Report(job, report.clone()));
            self.reports.insert(job, report);
        }
    }

    /// Asks that the node be emptied and take no more ranks, or ends that.
    pub fn set_drained(&mut self, is_drained: bool) {
        if self.node.is_drained != is_drained {
            (self.node.is_drained, self.is_drain_changed) = (is_drained, true);
            self.output.is_vacated = false;
            self.tell_all(&FromAgent::Drained(is_drained));
        }
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.next_beat {
            self.next_beat = now + BEAT / 2;
            self.tell_all(&FromAgent::Beat);
        }
        self.parcels.tick(now);
        for (&aggregator, backlog) in
            self.aggregators.iter_mut().filter(|(_, at)| !at.records.is_empty())
        {
            if now >= *backlog.since.get_or_insert(now) + PARCEL_WAIT {
                self.output.to_aggregators.push(backlog.give_up(aggregator));
            }
        }
    }

    pub fn poll(&mut self) -> FollowerOutput {
        self.output.to_agents.append(&mut self.parcels.posts);
        std::mem::take(&mut self.output)
    }

    fn queue(&mut self, aggregator: HostId, record: Feed) {
        let Some(backlog) = self.aggregators.get_mut(&aggregator) else { return };
        match record {
            Feed::All(..) => *backlog = Backlog::default(),
            _ if backlog.is_broken => return,
            Feed::Named(position, digest, Some(source)) if !self.replica.has(position) => {
                self.parcels.ask(source, digest);
            }
            Feed::Marks(..) | Feed::Named(..) | Feed::Next(..) => {}
        }
        backlog.records.push_back(record);
    }

    /// Takes every record that is at hand. One feed can bring what another waits for.
    fn read_feeds(&mut self) {
        while let Some((aggregator, taken)) = self.read_record() {
            match taken {
                Ok(false) => {}
                Ok(true) => {
                    self.output.is_changed = true;
                    self.withdraw_reports();
                }
                Err(rejection) => {
                    self.aggregators.remove(&aggregator);
                    self.output.to_aggregators.push(Post::Close(aggregator));
                    self.rejections.insert(aggregator, rejection);
                    self.output.rejected.push((aggregator, rejection));
                }
            }
        }
    }

    /// Takes one record, and gives its relay and whether it was news.
    fn read_record(&mut self) -> Option<(HostId, Result<bool, Rejection>)> {
        let Self { aggregators, replica, parcels, output, .. } = self;
        aggregators.iter_mut().find_map(|(&aggregator, backlog)| {
            let taken = match backlog.records.front()? {
                Feed::All(position, jobs) => match replica.replace(*position, jobs.clone()) {
                    // Another relay is ahead. This one's next records will pass that point.
                    Err(Rejection::Behind) if replica.jobs().is_some() => Ok(false),
                    result => result.map(|()| true),
                },
                Feed::Marks(position, marks) => {
                    // This empties the backlog, so the relay is not told that the node follows it.
                    if !replica.confirm(*position, marks) {
                        output.to_aggregators.push(backlog.give_up(aggregator));
                    }
                    Ok(false)
                }
                Feed::Next(position, item) => replica.advance(*position, Some(item)),
                Feed::Named(position, ..) if replica.has(*position) => Ok(false),
                Feed::Named(position, digest, _) => {
                    replica.advance(*position, Some(&parcels.open(*digest)?))
                }
            };
            let opened = backlog.records.pop_front();
            if matches!(opened, Some(Feed::All(..) | Feed::Marks(..))) && taken.is_ok() {
                output.to_aggregators.push(Post::Send(aggregator, FromAgent::Follows));
            }
            backlog.since = None;
            Some((aggregator, taken))
        })
    }

    fn withdraw_reports(&mut self) {
        let gone = self.reports.keys().filter(|&&job| self.replica.job(job).is_none());
        for job in gone.copied().collect::<Vec<_>>() {
            self.reports.remove(&job);
            self.tell_all(&FromAgent::Withdraw(job));
        }
    }

    fn tell_all(&mut self, message: &FromAgent) {
        let posts =
            self.aggregators.keys().map(|&aggregator| Post::Send(aggregator, message.clone()));
        self.output.to_aggregators.extend(posts);
    }
}
