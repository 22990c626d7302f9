//! A command: it makes one request, and exits on the answer or, for `run`, when its job is closed.

use std::time::Duration;

use causeway_membership::messages::{Link, Reply, Request};
use causeway_membership::timing::TICK;
use causeway_membership::{Outcome, Requester, Token, Unanswered};
use causeway_wire::HostId;

use super::{Host, typed};
use crate::network::Wire;
use crate::world::Context;

pub struct Command {
    id: HostId,
    request: Request,
    requester: Requester,
    /// How its resize ended, and when.
    pub outcome: Option<(Outcome, Duration)>,
}

impl Command {
    pub fn new(id: HostId, request: Request) -> Self {
        Self { id, request, requester: Requester::new(Duration::ZERO), outcome: None }
    }

    fn flush(&mut self, context: &mut Context) {
        let output = self.requester.poll();
        context.network.post(self.id, output.posts, Wire::FromCommand, &mut context.agenda);
        output.jobs.iter().for_each(|job| context.checks.see_version(job));
        if let Some(job) = output.forgotten.first() {
            context.checks.fail(format!("the registrars have forgotten {job}"));
        }
        let mut is_over = output.jobs.iter().any(|job| job.is_closed());
        for (token, reply) in output.replies {
            let outcome = match (reply, &self.request) {
                (Ok(Reply::Job(job)), _) => {
                    self.requester.watch(job.id());
                    return self.flush(context);
                }
                (Ok(Reply::Outcome(outcome)), _) => Some(outcome),
                (Err(Unanswered { was_sent: false }), Request::Resize(..)) => {
                    Some(Outcome::Refused("no registrar leads".into()))
                }
                (Err(_), Request::Resize(..)) => {
                    Some(Outcome::Pending { epoch: None, reason: "no registrar leads".into() })
                }
                _ => None,
            };
            if let (Some(outcome), Request::Resize(job, _)) = (outcome, &self.request) {
                context.trace(|| format!("{:?} ends with {outcome:?}", self.id));
                context.checks.see_outcome(*job, token, &outcome);
                self.outcome = Some((outcome, context.agenda.now));
            }
            is_over = true;
        }
        if is_over {
            context.network.crash(self.id, &mut context.agenda);
        }
    }
}

impl Host for Command {
    fn period(&self) -> Duration {
        TICK
    }

    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId> {
        let token = Token(self.id.0);
        context.checks.see_request(token, context.agenda.now);
        self.requester = Requester::new(now);
        self.requester.request(token, self.request.clone(), now);
        context.scenario.registrar_ids()
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        self.requester.tick(now);
        self.flush(context);
    }

    fn link(&mut self, peer: HostId, link: Link<Wire>, context: &mut Context, now: Duration) {
        self.requester.handle(peer, typed!(link, ToCommand), now);
        self.flush(context);
    }
}
