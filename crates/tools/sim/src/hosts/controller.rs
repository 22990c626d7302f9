//! What tends one job's standing offer: `grow`, `shrink`, the console's part and the supplier, in one process that
//! may be killed at any moment, and above all between two steps. It has one request open at a time.

mod bounds;
mod switching;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use causeway_controller::{Homing, HomingTask, Machine, Openings, Supply, Widening};
use causeway_membership::messages::{LinkEvent, ProtectionRequest, Reply, Request};
use causeway_membership::timing::TICK;
use causeway_membership::{
    Aim, Amendment, DomainView, Intent, Job, Keeping, OfferEvent, OfferView, Outcome, Requester,
    Resize, Switch, Terms, Token,
};
use causeway_wire::{Change, HostId, JobId, MemberId, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Host, typed};
use crate::cloud::{BOOT_TIME_MAX, CLOUD};
use crate::network::Wire;
use crate::world::Context;

const GATHERING_TIME: Duration = Duration::from_secs(10);

/// Of being killed just before, and just after, acting on the answer to a request that has changed the log.
const DEATH_CHANCE: f64 = 0.04;

pub struct Controller {
    id: HostId,
    pub job: JobId,
    requester: Requester,
    widening: Widening,
    supply: Supply,
    homing: Homing,
    /// The errand whose request is open, and the view that led to it.
    errand: Option<(HomingTask, OfferView)>,
    /// The first is open.
    requests: VecDeque<Request>,
    seen: (Option<Arc<Job>>, Vec<DomainView>),
    /// What the open resize is for.
    openings: Option<Openings>,
    gathering_since: Option<Duration>,
    starts: Vec<switching::Start>,
    /// The start that is a `grow`'s.
    growing: Option<Token>,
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
            homing: Homing::default(),
            errand: None,
            requests,
            seen,
            openings,
            gathering_since: None,
            starts: Vec::new(),
            growing: None,
            content_at,
            is_done,
        }
    }

    fn flush(&mut self, context: &mut Context, now: Duration) {
        let output = self.requester.poll();
        context.network.post(self.id, output.posts, Wire::FromCommand, &mut context.agenda);
        for (_, reply) in output.replies {
            let request = self.requests.pop_front().expect("only a request is answered");
            let is_step = matches!(
                request,
                Request::BeginSwitching(..)
                    | Request::EndSwitching(..)
                    | Request::Resize(..)
                    | Request::Offer(_, Some(_))
            );
            if is_step && self.dies(context) {
                return;
            }
            match reply {
                // A decision rests on all the answers before it.
                Err(_) | Ok(Reply::Error(_)) => self.requests.push_front(request),
                Ok(reply) => self.hear(request, reply, context, now),
            }
            if is_step && self.dies(context) {
                return;
            }
            self.ask(context, now);
        }
    }

    fn dies(&self, context: &mut Context) -> bool {
        let dies = !context.is_calm && context.agenda.chance(DEATH_CHANCE);
        if dies {
            context.trace(|| format!("the controller of {} is killed between two steps", self.job));
            context.checks.summary.interruptions += 1;
            context.network.crash(self.id, &mut context.agenda);
        }
        dies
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
                self.claim(Switch::Start, &(&nodes & &view.offer.rented), context);
            }
            (Request::Offer(_, Some(OfferEvent::RentAhead(nodes))), _) => {
                let token = self.growing.expect("only a `grow` rents ahead");
                self.start_rented(token, nodes, context, now);
            }
            (Request::BeginSwitching(token, Switch::Start, _), Reply::Nodes(granted)) => {
                self.start_claimed(token, granted.into_iter().collect(), context, now);
            }
            (Request::BeginSwitching(token, Switch::Stop, asked), Reply::Nodes(granted)) => {
                self.stop_claimed(token, granted, context);
                self.supply.stop_ended(asked.iter().map(|&(node, _)| node), now);
            }
            (_, Reply::Outcome(outcome)) if self.errand.is_some() => {
                self.end_errand(&outcome, context, now)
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
        let domain = self.seen.1.iter().find(|it| it.id == CLOUD).expect("all are listed").clone();
        self.finish_starts(&job, &domain, context, now);
        self.leave(&job, &domain, view, context);
        let is_over = self.starts.is_empty() && job.is_closed() && job.shelved().is_empty();
        let Some(view) = view else {
            (self.is_done, self.content_at) = (is_over, Some(context.agenda.now));
            self.log_prices(context);
            return self.grow(&job, &domain, context);
        };
        self.is_done = is_over && view.offer.rented.is_empty();
        if view.offer.supplier != Some(self.id) {
            return self.log(OfferEvent::Supply(self.id));
        }
        let has_burst = self.keep_bounds(&job, view, context, now);
        let machine = |&id: &NodeId| (id, Machine::of(id, &[id], &domain, view));
        let machines = BTreeMap::from_iter(context.cloud.machines.iter().map(machine));
        if Supply::can_judge(&domain, view) {
            let orders = self.supply.poll(view, &machines, now);
            if !orders.start.is_empty() {
                self.log(OfferEvent::Rent(self.id, orders.start));
            }
            self.claim(Switch::Stop, &orders.stop, context);
        }
        if view.offer.terms.is_empty() && view.offer.rented.is_empty() && context.agenda.chance(0.1)
        {
            return self.grow(&job, &domain, context);
        }
        if view.epoch != job.epoch() {
            return;
        }
        self.content_at =
            (!has_burst && is_content(&job, view, &machines)).then_some(context.agenda.now);
        let Some(openings) = self.widening.poll(view, false, now) else { return };
        let nodes = self.seen.1.iter().flat_map(|domain| &domain.nodes);
        let cores = |id| nodes.clone().find(|node| node.id == id).map_or(1, |node| node.cores);
        let moves = openings.even_out(job.map(), true, cores, |_| true);
        if moves.is_empty() {
            self.log(openings.weighed(job.epoch()));
            return self.widening.declined(openings);
        }
        self.openings = Some(openings);
        self.resize(&job, moves, Vec::new(), None);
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

    /// Takes the job off the machines that have had notice, and now and then out of the cloud.
    fn leave(
        &mut self,
        job: &Job,
        cloud: &DomainView,
        view: Option<&OfferView>,
        context: &mut Context,
    ) {
        let is_shrink = !context.is_calm && context.agenda.chance(0.01);
        let is_warned = |id: &NodeId| cloud.nodes.iter().any(|it| it.id == *id && it.is_drained);
        let is_left = |id: &NodeId| id.domain() == CLOUD && (is_shrink || is_warned(id));
        let left = Vec::from_iter(job.hosts().iter().copied().filter(is_left));
        if left.is_empty() || job.ending().is_some() {
            return;
        }
        let stock = view.and_then(|view| view.stocks.get(&CLOUD)).filter(|_| !is_shrink);
        let spare = stock.and_then(|stock| Some(stock.idle.first()?.id));
        let target = spare.unwrap_or(context.scenario.node_ids()[0]);
        let movers = job.map().seats().iter().filter(|seat| left.contains(&seat.node));
        let moves = movers.map(|seat| (seat.member, target)).collect();
        self.resize(job, moves, left, is_shrink.then(|| Amendment::Fix([CLOUD].into())));
    }

    /// Begins with a machine that it starts, or with a node that is always on.
    fn grow(&mut self, job: &Job, cloud: &DomainView, context: &mut Context) {
        if context.is_calm || job.ending().is_some() || self.growing.is_some() {
            return;
        }
        let is_off =
            |id: &NodeId| !cloud.uses.contains_key(id) && cloud.nodes.iter().all(|it| it.id != *id);
        let off = context.cloud.machines.iter().copied().filter(is_off);
        if let Some(machine) = off.choose(&mut context.agenda.random)
            && context.agenda.chance(0.5)
        {
            self.growing = Some(self.claim(Switch::Start, &[machine].into(), context));
        } else {
            let first = context.scenario.node_ids().into_iter().find(|node| node.domain() == CLOUD);
            self.grow_onto(job, first.expect("each domain has a node"), BTreeSet::new(), context);
        }
    }

    /// Puts one rank in the cloud, and leaves the rest to the offer.
    fn grow_onto(
        &mut self,
        job: &Job,
        node: NodeId,
        started: BTreeSet<NodeId>,
        context: &mut Context,
    ) {
        let (limit, random) = (context.cloud.limit, &mut context.agenda.random);
        let terms = Terms {
            limit: Some(limit),
            spares: random.random_bool(0.5).then(|| random.random_range(0..=2)),
            aim: Aim::Spread,
            wanted: random.random_range(1..=limit),
            ..Terms::default()
        };
        let (terms, burst) = ([(CLOUD, terms)].into(), Duration::from_secs(3600));
        let bounds = self.bounds(context);
        let moves = Vec::from_iter(job.map().seats().first().map(|seat| (seat.member, node)));
        self.resize(
            job,
            moves,
            Vec::new(),
            Some(Amendment::Stand {
                terms,
                burst: Box::new(Intent { length: burst, bounds }),
                started,
            }),
        );
    }

    fn resize(
        &mut self,
        job: &Job,
        moves: Vec<(MemberId, NodeId)>,
        release: Vec<NodeId>,
        amendment: Option<Amendment>,
    ) {
        let is_drain = !release.is_empty() && amendment.is_none();
        let resize = Resize {
            base: job.epoch(),
            offer: moves.iter().map(|&(_, node)| node).collect(),
            change: Change::Move(moves),
            release,
            deadline: Duration::from_secs(30),
            amendment,
            by_snapshot: true,
            takes_free_nodes: false,
            is_drain,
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

    fn link(&mut self, peer: HostId, link: LinkEvent<Wire>, context: &mut Context, now: Duration) {
        self.requester.handle(peer, typed!(link, ToCommand), now);
        self.flush(context, now);
    }
}
