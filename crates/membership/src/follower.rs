//! An agent's end of the conversation with its domain's relays.
//!
//! It follows all of them at once and reports to all, so the death of one costs no time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{HostId, JobId};

use crate::messages::{FromAgent, Link, Post, ToAgent};
use crate::replica::Replica;
use crate::timing::BEAT;
use crate::{Bookmark, Feed, Jobs, NodeInfo, Rejection, Report};

#[derive(Debug)]
pub struct Follower {
    node: NodeInfo,
    replica: Replica,
    /// The relays that have answered their hello.
    heralds: BTreeSet<HostId>,
    reports: BTreeMap<JobId, Report>,
    next_beat: Duration,
    posts: Vec<Post<FromAgent>>,
}

impl Follower {
    pub fn new(node: NodeInfo, bookmark: Bookmark) -> Self {
        Self {
            node,
            replica: Replica::resume(bookmark),
            heralds: BTreeSet::new(),
            reports: BTreeMap::new(),
            next_beat: Duration::ZERO,
            posts: Vec::new(),
        }
    }

    /// The jobs of which this node is a host, once it knows. Any other job's processes must go.
    pub fn jobs(&self) -> Option<&Jobs> {
        self.replica.jobs()
    }

    /// Store this before acting on [`Self::jobs`].
    pub fn bookmark(&self) -> Bookmark {
        self.replica.bookmark()
    }

    /// True if the jobs changed. After an error the link is closed, and nothing has changed.
    pub fn handle(&mut self, herald: HostId, link: Link<ToAgent>) -> Result<bool, Rejection> {
        let changed = match link {
            Link::Up | Link::Down => {
                self.heralds.remove(&herald);
                if matches!(link, Link::Up) {
                    let (node, seen) = (self.node.clone(), self.replica.position());
                    self.posts.push(Post::Send(herald, FromAgent::Hello { node, seen }));
                }
                Ok(false)
            }
            Link::Message(ToAgent::Welcome) => {
                self.heralds.insert(herald);
                let reports =
                    self.reports.iter().map(|(&job, at)| FromAgent::Report(job, at.clone()));
                self.posts.extend(reports.map(|report| Post::Send(herald, report)));
                Ok(false)
            }
            Link::Message(ToAgent::Feed(Feed::All(position, jobs))) => {
                match self.replica.replace(position, jobs) {
                    // Another relay is ahead. This one's next records will pass that point.
                    Err(Rejection::Behind) if self.jobs().is_some() => Ok(false),
                    result => result.map(|()| true),
                }
            }
            Link::Message(ToAgent::Feed(Feed::Next(position, item))) => {
                self.replica.advance(position, Some(&item))
            }
        };
        match changed {
            Ok(true) => self.withdraw_reports(),
            Ok(false) => {}
            Err(_) => {
                self.heralds.remove(&herald);
                self.posts.push(Post::Close(herald));
            }
        }
        changed
    }

    /// Says how a job stands here. Saying the same again costs nothing.
    pub fn report(&mut self, job: JobId, report: Report) {
        if self.replica.job(job).is_some() && self.reports.get(&job) != Some(&report) {
            self.tell_all(&FromAgent::Report(job, report.clone()));
            self.reports.insert(job, report);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.next_beat {
            self.next_beat = now + BEAT / 2;
            self.tell_all(&FromAgent::Beat);
        }
    }

    pub fn poll(&mut self) -> Vec<Post<FromAgent>> {
        std::mem::take(&mut self.posts)
    }

    fn withdraw_reports(&mut self) {
        let gone = self.reports.keys().filter(|&&job| self.replica.job(job).is_none());
        for job in gone.copied().collect::<Vec<_>>() {
            self.reports.remove(&job);
            self.tell_all(&FromAgent::Withdraw(job));
        }
    }

    fn tell_all(&mut self, message: &FromAgent) {
        self.posts.extend(self.heralds.iter().map(|&herald| Post::Send(herald, message.clone())));
    }
}
