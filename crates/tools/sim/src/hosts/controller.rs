//! What tends one job's standing offer: `grow`, the console's part and the supplier, in one process that may be
//! killed at any moment. It has one request open at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use causeway_controller::{Machine, Openings, Supply, Widening};
use causeway_membership::messages::{Link, ProtectionRequest, Reply, Request};
use causeway_membership::timing::TICK;
use causeway_membership::{
    Aim, Amendment, DomainView, Job, Keeping, OfferEvent, OfferView, Outcome, Requester, Resize,
    Switch, Switched, Terms, Token,
};
use causeway_wire::{Change, HostId, JobId, MemberId, NodeId};
use rand::Rng;

use super::{Host, typed};
use crate::cloud::{BOOT_TIME_MAX, CLOUD};
use crate::network::Wire;
use crate::world::Context;

const GATHERING_TIME: Duration = Duration::from_secs(10);

pub struct Controller {
    id: HostId,
    pub job: JobId,
    requester: Requester,
    widening: Widening,
    supply: Supply,
    /// The first is open.
    requests: VecDeque<Request>,
    seen: (Option<Arc<Job>>, Vec<DomainView>),
    /// What the open resize is for.
    openings: Option<Openings>,
    gathering_since: Option<Duration>,
    /// When it last found that the job had all that the offer can give.
    pub content_at: Option<Duration>,
    /// The job has ended, and its machines are stopped.
    pub is_done: bool,
}

impl Controller {
    pub fn new(id: HostId, job: JobId) -> Self {
        let (widening, requests, seen, openings, content_at, is_done) = Default::default();
        let (requester, supply) =
            (Requester::new(Duration::ZERO), Supply::new(CLOUD, BOOT_TIME_MAX));
        Self {
            id,
            job,
            requester,
            widening,
            supply,
            requests,
            seen,
            openings,
            gathering_since: None,
            content_at,
            is_done,
        }
    }

    fn flush(&mut self, context: &mut Context, now: Duration) {
        let output = self.requester.poll();
        context.network.post(self.id, output.posts, Wire::FromCommand, &mut context.agenda);
        for (_, reply) in output.replies {
            let request = self.requests.pop_front().expect("only a request is answered");
            match reply {
                // A decision rests on all the answers before it.
                Err(_) | Ok(Reply::Error(_)) => self.requests.push_front(request),
                Ok(reply) => self.hear(request, reply, context, now),
            }
            self.ask(context, now);
        }
    }

    fn ask(&mut self, context: &mut Context, now: Duration) {
        if let Some(request) = self.requests.front() {
            let token = Token(context.agenda.random.random());
            context.checks.see_request(token, context.agenda.now);
            self.requester.request(token, request.clone(), now);
            self.flush(context, now);
        }
    }

    fn log(&mut self, event: OfferEvent) {
        self.requests.push_back(Request::Offer(self.job, Some(event)));
    }

    fn hear(&mut self, request: Request, reply: Reply, context: &mut Context, now: Duration) {
        match (request, reply) {
            (_, Reply::Job(job)) => self.seen.0 = Some(job),
            (_, Reply::Domains(domains)) => self.seen.1 = domains,
            (Request::Offer(_, None), Reply::Offer(view)) => {
                self.decide(view.as_deref(), context, now)
            }
            (Request::Offer(_, Some(OfferEvent::Rent(_, nodes))), Reply::Offer(Some(view))) => {
                nodes
                    .intersection(&view.offer.rented)
                    .for_each(|&at| context.switch_on(at, self.job));
            }
            (Request::BeginSwitching(token, _, asked), Reply::Nodes(stopped)) => {
                stopped.iter().for_each(|&node| context.switch_off(node));
                self.supply.stop_ended(asked.iter().map(|&(node, _)| node), now);
                let returned = OfferEvent::Return(stopped.iter().copied().collect());
                let switched = Switched { stopped, untouched: Vec::new() };
                self.requests.push_back(Request::EndSwitching(token, switched));
                self.log(returned);
            }
            (_, Reply::Outcome(outcome)) => match (self.openings.take(), outcome) {
                (Some(openings), Outcome::Done { epoch, stall }) => {
                    context.checks.summary.widenings += 1;
                    self.widening.moved(stall.unwrap_or_default(), now);
                    self.log(openings.weighed(epoch));
                }
                (Some(_), _) => self.widening.failed(Duration::ZERO, now),
                (None, _) => {}
            },
            _ => {}
        }
    }

    fn decide(&mut self, view: Option<&OfferView>, context: &mut Context, now: Duration) {
        let job = self.seen.0.clone().expect("it is asked for first");
        self.gather(&job, context);
        let is_over = job.is_closed() && job.shelved().is_empty();
        let Some(view) = view else {
            (self.is_done, self.content_at) = (is_over, Some(context.agenda.now));
            return self.grow(&job, context);
        };
        self.is_done = is_over && view.offer.rented.is_empty();
        if view.offer.supplier != Some(self.id) {
            return self.log(OfferEvent::Supply(self.id));
        }
        let domain = self.seen.1.iter().find(|it| it.id == CLOUD).expect("all are listed").clone();
        let machine = |&id: &NodeId| (id, Machine::of(id, &[id], &domain, view));
        let machines = BTreeMap::from_iter(context.cloud.machines.iter().map(machine));
        if domain.lists_all_nodes {
            let orders = self.supply.poll(view, &machines, now);
            if !orders.start.is_empty() {
                self.log(OfferEvent::Rent(self.id, orders.start));
            }
            if !orders.stop.is_empty() {
                let named = orders.stop.iter().map(|&node| (node, format!("{node:?}"))).collect();
                let token = Token(context.agenda.random.random());
                self.requests.push_back(Request::BeginSwitching(token, Switch::Stop, named));
            }
        }
        if view.epoch != job.epoch() {
            return;
        }
        self.content_at = is_content(&job, view, &machines).then_some(context.agenda.now);
        let Some(openings) = self.widening.poll(view, false, now) else { return };
        let nodes = self.seen.1.iter().flat_map(|domain| &domain.nodes);
        let cores = |id| nodes.clone().find(|node| node.id == id).map_or(1, |node| node.cores);
        let moves = openings.even_out(job.map(), true, cores, |_| true);
        if moves.is_empty() {
            self.log(openings.weighed(job.epoch()));
            return self.widening.declined(openings);
        }
        self.openings = Some(openings);
        self.resize(&job, moves, None);
    }

    /// Frees the machines of a shelved job. If a fault has left it incomplete, its user would cancel it.
    fn gather(&mut self, job: &Job, context: &mut Context) {
        let Some(snapshot) = job.shelved().last().filter(|_| job.is_closed()) else { return };
        let now = context.agenda.now;
        if now < *self.gathering_since.get_or_insert(now) + GATHERING_TIME {
            return;
        } else if let Some(loss) = context.lost_image(None) {
            context.checks.fail(loss);
        }
        context.given_up.insert(self.job);
        let (directory, refusal) = ("/kept".into(), job.failure());
        let keeping =
            Keeping { timeline: job.timeline(), snapshot: snapshot.id, directory, refusal };
        self.requests.push_back(Request::Protect(self.job, ProtectionRequest::Keep(keeping)));
    }

    /// Puts one rank in the cloud, and leaves the rest to the offer.
    fn grow(&mut self, job: &Job, context: &mut Context) {
        if context.is_calm || job.ending().is_some() {
            return;
        }
        let first = context.scenario.node_ids().into_iter().find(|node| node.domain() == CLOUD);
        let (limit, random) = (context.cloud.limit, &mut context.agenda.random);
        let terms = Terms {
            limit: Some(limit),
            spares: random.random_bool(0.5).then(|| random.random_range(0..=2)),
            aim: Aim::Spread,
            wanted: random.random_range(1..=limit),
            ..Terms::default()
        };
        let (terms, burst) = ([(CLOUD, terms)].into(), Duration::from_secs(3600));
        let moves = vec![(job.map().seats()[0].member, first.expect("each domain has a node"))];
        self.resize(job, moves, Some(Amendment::Stand { terms, burst, started: BTreeSet::new() }));
    }

    fn resize(&mut self, job: &Job, moves: Vec<(MemberId, NodeId)>, amendment: Option<Amendment>) {
        let resize = Resize {
            base: job.epoch(),
            offer: moves.iter().map(|&(_, node)| node).collect(),
            change: Change::Move(moves),
            release: Vec::new(),
            deadline: Duration::from_secs(30),
            amendment,
            by_snapshot: true,
            takes_free_nodes: false,
        };
        self.requests.push_back(Request::Resize(self.job, resize));
    }
}

/// Whether no rank shares a node in vain, and no spare is missing that could be had.
fn is_content(job: &Job, view: &OfferView, machines: &BTreeMap<NodeId, Machine>) -> bool {
    let Some(terms) = view.offer.terms.get(&CLOUD) else { return true };
    let Some(stock) = view.stocks.get(&CLOUD) else { return false };
    let seats = job.map().seats();
    let is_shared = BTreeSet::from_iter(seats.iter().map(|seat| seat.node)).len() < seats.len();
    let has_room = terms.room(stock.working.len() + view.offer.spares.len()) > 0;
    let lacks_nodes = is_shared && stock.working.len() < terms.room(0).min(terms.wanted as usize);
    let lacks_spares = has_room && view.offer.spares.len() < terms.spares_wanted();
    let can_start = terms.room(view.offer.rented.len() + stock.working.len()) > 0
        && machines.values().any(|at| at.is_on_offer && !at.is_live && !at.is_drained);
    !(lacks_nodes && (can_start || !stock.idle.is_empty())
        || lacks_spares && (can_start || stock.idle.len() > view.offer.spares.len()))
}

impl Host for Controller {
    fn period(&self) -> Duration {
        TICK
    }

    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId> {
        self.requester = Requester::new(now);
        context.scenario.registrar_ids()
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        self.requester.tick(now);
        self.flush(context, now);
        if self.requests.is_empty() && !self.is_done {
            let domains = Request::Domains { wanted: Vec::new() };
            self.requests.extend([Request::Job(self.job), domains, Request::Offer(self.job, None)]);
            self.ask(context, now);
        }
    }

    fn link(&mut self, peer: HostId, link: Link<Wire>, context: &mut Context, now: Duration) {
        self.requester.handle(peer, typed!(link, ToCommand), now);
        self.flush(context, now);
    }
}
