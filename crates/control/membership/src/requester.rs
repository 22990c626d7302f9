//! A command's end of the conversation with the registrars.
//!
//! It holds a link to each, follows whichever leads, and repeats open requests to a new leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{HostId, JobId};

use crate::messages::{FromCommand, LinkEvent, Post, Reply, Request, ToCommand};
use crate::timing::{BEAT, LEADER_WAIT, ObserverClock};
use crate::{Item, Job, Jobs, Token};

/// A deposed leader finds that out in fewer rounds. One that leads on has a log that was set back.
const REBUFFS_MAX: u32 = 20;

/// No registrar has led for [`LEADER_WAIT`], and the request is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unanswered {
    /// If not, it had no effect and never will.
    pub was_sent: bool,
}

#[derive(Debug, Default)]
pub struct RequesterOutput {
    pub posts: Vec<Post<FromCommand>>,
    pub replies: Vec<(Token, Result<Reply, Unanswered>)>,
    /// Newer versions of watched jobs.
    pub jobs: Vec<Arc<Job>>,
    /// Watched jobs that the registrars do not know, as when they have all lost their disks.
    pub forgotten: Vec<JobId>,
}

#[derive(Debug)]
struct Open {
    request: Request,
    since: Duration,
    was_sent: bool,
}

#[derive(Debug)]
pub struct Requester {
    clock: ObserverClock,
    leader: Option<HostId>,
    /// The lineage and term of the newest leader that it has followed.
    newest: Option<(u64, u64)>,
    heard: Duration,
    /// Since when only leaders of earlier terms have spoken, and how many of their links it has closed.
    rebuffs: Option<(Duration, u32)>,
    next_beat: Duration,
    open: BTreeMap<Token, Open>,
    watched: BTreeSet<JobId>,
    jobs: Jobs,
    output: RequesterOutput,
}

impl Requester {
    pub fn new(now: Duration) -> Self {
        Self {
            clock: ObserverClock::new(now),
            leader: None,
            newest: None,
            heard: now,
            rebuffs: None,
            next_beat: now,
            open: BTreeMap::new(),
            watched: BTreeSet::new(),
            jobs: Jobs::new(),
            output: RequesterOutput::default(),
        }
    }

    /// Exactly one reply will come for `token`.
    pub fn request(&mut self, token: Token, request: Request, now: Duration) {
        self.open.insert(token, Open { request, since: now, was_sent: false });
        // What is sent to a silent leader could only ever be called pending, not refused.
        if now.saturating_sub(self.heard) < 2 * BEAT {
            self.send_requests(false);
        }
    }

    pub fn watch(&mut self, job: JobId) {
        self.watched.insert(job);
        self.tell_leader(FromCommand::Watch(job));
    }

    pub fn unwatch(&mut self, job: JobId) {
        self.watched.remove(&job);
        self.jobs.remove(&job);
        self.tell_leader(FromCommand::Unwatch(job));
    }

    pub fn handle(&mut self, registrar: HostId, link: LinkEvent<ToCommand>, now: Duration) {
        let leads = self.leader == Some(registrar);
        let message = match link {
            LinkEvent::Message(message) => message,
            LinkEvent::Up | LinkEvent::Down => {
                self.leader.take_if(|_| leads);
                if matches!(link, LinkEvent::Up) {
                    self.output.posts.push(Post::Send(registrar, FromCommand::Beat));
                }
                return;
            }
        };
        match message {
            ToCommand::Lead { lineage, term } => {
                let is_earlier = self.newest.is_some_and(|it| lineage == it.0 && term < it.1);
                if is_earlier && self.rebuff(now) {
                    return self.output.posts.push(Post::Close(registrar));
                }
                if self.newest.replace((lineage, term)).is_some_and(|newest| newest.0 != lineage) {
                    self.watched.clone().into_iter().for_each(|job| self.forget(job));
                }
                if let Some(old) = self.leader.replace(registrar).filter(|_| !leads) {
                    self.output.posts.push(Post::Close(old));
                }
                for job in self.watched.clone() {
                    self.tell_leader(FromCommand::Watch(job));
                }
                self.send_requests(true);
            }
            _ if !leads => return,
            ToCommand::Beat => self.send_requests(false),
            ToCommand::Reply(token, reply) => {
                if self.open.remove(&token).is_some() {
                    self.output.replies.push((token, Ok(reply)));
                }
            }
            ToCommand::Watched(item) => self.update(&item),
        }
        (self.heard, self.rebuffs) = (now, None);
    }

    /// Whether a leader of an earlier term may still be one that was deposed.
    fn rebuff(&mut self, now: Duration) -> bool {
        let (since, count) = self.rebuffs.get_or_insert((now, 0));
        *count += 1;
        *count <= REBUFFS_MAX || now <= *since + LEADER_WAIT
    }

    pub fn tick(&mut self, now: Duration) {
        self.clock.observe(now);
        if now >= self.next_beat {
            self.next_beat = now + BEAT;
            self.tell_leader(FromCommand::Beat);
        }
        self.open.retain(|&token, open| {
            let expired = self.clock.watched(self.heard.max(open.since)) > LEADER_WAIT;
            if expired {
                self.output.replies.push((token, Err(Unanswered { was_sent: open.was_sent })));
            }
            !expired
        });
    }

    pub fn poll(&mut self) -> RequesterOutput {
        std::mem::take(&mut self.output)
    }

    fn update(&mut self, item: &Item) {
        let id = item.job();
        // Events of a watch that was ended and begun again may come before its new opening.
        let is_early = matches!(item, Item::Event { .. }) && !self.jobs.contains_key(&id);
        if self.watched.contains(&id) && !is_early {
            match item.apply(&mut self.jobs).ok().and_then(|()| self.jobs.get(&id)) {
                Some(job) => self.output.jobs.push(job.clone()),
                None => self.forget(id),
            }
        }
    }

    fn forget(&mut self, job: JobId) {
        self.unwatch(job);
        self.output.forgotten.push(job);
    }

    fn send_requests(&mut self, again: bool) {
        let Some(leader) = self.leader else { return };
        for (&token, open) in self.open.iter_mut().filter(|(_, open)| again || !open.was_sent) {
            let repeated = std::mem::replace(&mut open.was_sent, true);
            let message = FromCommand::Request { token, repeated, request: open.request.clone() };
            self.output.posts.push(Post::Send(leader, message));
        }
    }

    fn tell_leader(&mut self, message: FromCommand) {
        if let Some(leader) = self.leader {
            self.output.posts.push(Post::Send(leader, message));
        }
    }
}
