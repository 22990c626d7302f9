//! A command's end of the conversation with the registrars.
//!
//! It holds a link to each, follows whichever leads, and repeats open requests to a new leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{HostId, JobId};

use crate::messages::{FromCommand, Link, Post, Reply, Request, ToCommand};
use crate::timing::{BEAT, LEADER_WAIT, Vigil};
use crate::{Item, Job, Jobs, Token};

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
}

#[derive(Debug)]
struct Open {
    request: Request,
    since: Duration,
    was_sent: bool,
}

#[derive(Debug)]
pub struct Requester {
    vigil: Vigil,
    leader: Option<(HostId, u64)>,
    heard: Duration,
    next_beat: Duration,
    open: BTreeMap<Token, Open>,
    watched: BTreeSet<JobId>,
    jobs: Jobs,
    output: RequesterOutput,
}

impl Requester {
    pub fn new(now: Duration) -> Self {
        Self {
            vigil: Vigil::new(now),
            leader: None,
            heard: now,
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

    pub fn handle(&mut self, registrar: HostId, link: Link<ToCommand>, now: Duration) {
        let leads = self.leader.is_some_and(|(leader, _)| leader == registrar);
        let message = match link {
            Link::Message(message) => message,
            Link::Up | Link::Down => {
                self.leader.take_if(|_| leads);
                if matches!(link, Link::Up) {
                    self.output.posts.push(Post::Send(registrar, FromCommand::Beat));
                }
                return;
            }
        };
        match message {
            ToCommand::Lead { term } if self.leader.is_some_and(|(_, current)| term < current) => {
                return self.output.posts.push(Post::Close(registrar));
            }
            ToCommand::Lead { term } => {
                if let Some((old, _)) = self.leader.replace((registrar, term)).filter(|_| !leads) {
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
            ToCommand::Watched(item) => self.update(registrar, &item),
        }
        self.heard = now;
    }

    pub fn tick(&mut self, now: Duration) {
        self.vigil.observe(now);
        if now >= self.next_beat {
            self.next_beat = now + BEAT;
            self.tell_leader(FromCommand::Beat);
        }
        self.open.retain(|&token, open| {
            let expired = self.vigil.watched(self.heard.max(open.since)) > LEADER_WAIT;
            if expired {
                self.output.replies.push((token, Err(Unanswered { was_sent: open.was_sent })));
            }
            !expired
        });
    }

    pub fn poll(&mut self) -> RequesterOutput {
        std::mem::take(&mut self.output)
    }

    fn update(&mut self, registrar: HostId, item: &Item) {
        let id = item.job();
        // Events of a watch that was ended and begun again may come before its new opening.
        if !self.watched.contains(&id)
            || !matches!(item, Item::Whole(_)) && !self.jobs.contains_key(&id)
        {
            return;
        }
        if item.apply(&mut self.jobs).is_ok() {
            self.output.jobs.extend(self.jobs.get(&id).cloned());
        } else {
            self.leader = None;
            self.output.posts.push(Post::Close(registrar));
        }
    }

    fn send_requests(&mut self, again: bool) {
        let Some((leader, _)) = self.leader else { return };
        for (&token, open) in self.open.iter_mut().filter(|(_, open)| again || !open.was_sent) {
            let repeated = std::mem::replace(&mut open.was_sent, true);
            let message = FromCommand::Request { token, repeated, request: open.request.clone() };
            self.output.posts.push(Post::Send(leader, message));
        }
    }

    fn tell_leader(&mut self, message: FromCommand) {
        if let Some((leader, _)) = self.leader {
            self.output.posts.push(Post::Send(leader, message));
        }
    }
}
