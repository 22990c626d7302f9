//! How a relay passes the log on to the agents of its domain.

use std::time::Duration;

use causeway_wire::NodeId;

use super::Aggregator;
use crate::job::span;
use crate::messages::{Post, ToAgent};
use crate::{Feed, Item, Position, Rejection};

impl Aggregator {
    pub(super) fn reopen(&mut self, node: NodeId) {
        if self.agents.get_mut(&node).is_some_and(|agent| std::mem::take(&mut agent.is_fed)) {
            self.waiting.insert(node, None);
        }
    }

    /// Opens the feed of each waiting agent that has not seen more than this relay.
    pub(super) fn open_feeds(&mut self) {
        let (Some(position), Some(jobs)) = (self.replica.position(), self.replica.jobs()) else {
            return;
        };
        self.waiting.retain(|node, seen| {
            let doubt = seen.and_then(|seen| match seen.lineage == position.lineage {
                true => (seen.index > position.index).then_some(Rejection::Behind),
                false => Some(Rejection::Lineage),
            });
            if let Some(agent) = self.agents.get_mut(node).filter(|_| doubt.is_some()) {
                agent.objection = doubt;
                self.stale_listings.extend(std::mem::take(&mut agent.is_listed).then_some(node));
            }
            if doubt == Some(Rejection::Behind) {
                return true;
            }
            let own = jobs.values().filter(|job| job.hosts().contains(node));
            // After a relay's restart, its nodes have all that it has from the other relays.
            let opening = match seen {
                Some(_) => Feed::Marks(position, own.map(|job| (job.id(), job.mark())).collect()),
                None => Feed::All(position, own.cloned().collect()),
            };
            self.output.to_agents.push(Post::Send(node.0, ToAgent::Feed(opening)));
            self.agents.entry(*node).or_default().is_fed = true;
            false
        });
    }

    pub(super) fn pass_on(
        &mut self,
        position: Position,
        item: &Item,
        now: Duration,
    ) -> Result<(), Rejection> {
        let before =
            self.replica.job(item.job()).map(|job| job.nodes.hosts.clone()).unwrap_or_default();
        if !self.replica.advance(position, Some(item))? {
            return Ok(());
        }
        let job = self.replica.job(item.job()).cloned();
        let after = job.as_ref().map(|job| job.nodes.hosts.clone()).unwrap_or_default();
        let own = span(self.domain);
        let (kept, new): (Vec<_>, _) = after.range(own.clone()).partition(|at| before.contains(at));
        let dropped = before.range(own).filter(|node| !after.contains(node)).copied().collect();
        self.feed(kept, position, item);
        if let Some(job) = &job {
            self.feed(new, position, &Item::Whole(job.clone()));
        }
        self.feed(dropped, position, &item.farewell());
        match job {
            Some(job) => self.refold(&job, now),
            None => drop(self.folds.remove(&item.job())),
        }
        Ok(())
    }

    /// Sends a record to those of `nodes`, which ascend, whose feeds are open.
    fn feed(&mut self, mut nodes: Vec<NodeId>, position: Position, item: &Item) {
        nodes.retain(|node| self.agents.get(node).is_some_and(|agent| agent.is_fed));
        let mut send = |to: NodeId, message| self.output.to_agents.push(Post::Send(to.0, message));
        let Some(parcel) = self.fanout.pack(item, nodes.len()) else {
            let next = ToAgent::Feed(Feed::Next(position, item.clone()));
            return nodes.into_iter().for_each(|node| send(node, next.clone()));
        };
        let digest = parcel.digest();
        for (node, source) in self.fanout.tree(&nodes) {
            if source.is_none() {
                send(node, ToAgent::Parcel(parcel.clone()));
            }
            send(node, ToAgent::Feed(Feed::Named(position, digest, source)));
        }
    }
}
