//! The part of a registrar that runs `on_event`. It lives and dies with its registrar, and so do its programs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_membership::messages::{LinkEvent, Reply, Request};
use causeway_membership::timing::TICK;
use causeway_membership::{
    Alarm, AlarmEvent, AlarmKind, Alarms, Deliveries, Requester, Token, WallTime,
};
use causeway_wire::{DomainId, HostId, Role};
use rand::Rng;

use super::{Host, typed};
use crate::network::Wire;
use crate::scenario::{host, pick};
use crate::world::{Context, World};

pub struct Teller {
    id: HostId,
    leads: bool,
    requester: Requester,
    is_asking: bool,
    /// The last answer, until it has been acted on.
    alarms: Option<Alarms>,
    deliveries: Deliveries,
    /// When each program ends, by its alarm's number.
    programs: BTreeMap<u64, (Duration, WallTime, Alarm)>,
}

impl Teller {
    fn new(id: HostId, now: Duration) -> Self {
        let (leads, is_asking, alarms, deliveries, programs) = Default::default();
        Self { id, leads, requester: Requester::new(now), is_asking, alarms, deliveries, programs }
    }

    fn flush(&mut self, context: &mut Context) {
        let output = self.requester.poll();
        context.network.post(self.id, output.posts, Wire::FromCommand, &mut context.agenda);
        for (_, reply) in output.replies {
            self.is_asking = false;
            if let Ok(Reply::Alarms(alarms)) = reply {
                context.checks.see_alarms_wanted();
                self.alarms = Some(alarms);
            }
        }
    }

    /// A deposed leader still acts on the answer that it has.
    fn next_event(&mut self, context: &mut Context, now: Duration) -> Option<AlarmEvent> {
        let Some(alarms) = self.alarms.take() else {
            return self.leads.then_some(AlarmEvent::Want);
        };
        let cut = BTreeSet::from_iter(context.network.unreachable(DomainId::HOME));
        let condition = |domain: DomainId| {
            let (is_over, domain) = (!cut.contains(&domain), Some(domain.to_string()));
            AlarmEvent::Note(Alarm { is_over, domain, ..Alarm::new(AlarmKind::Cut, "") })
        };
        let news = context.scenario.domain_ids().map(condition).find(|it| !alarms.has_taken(it));
        for (number, time, alarm) in self.deliveries.begin(&alarms) {
            let longest = pick(&mut context.agenda.random, &[50, 50, 2000, 8000]);
            self.programs.insert(number, (now + context.agenda.up_to(longest), time, alarm));
        }
        news.or(self.deliveries.told())
    }
}

impl Host for Teller {
    fn period(&self) -> Duration {
        TICK
    }

    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId> {
        *self = Self::new(self.id, now);
        context.scenario.registrar_ids()
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        self.requester.tick(now);
        for (number, (_, time, alarm)) in self.programs.extract_if(.., |_, it| it.0 <= now) {
            context.trace(|| format!("{:?} tells alarm {number}: {alarm:?}", self.id));
            context.checks.see_told(number, time, alarm);
            self.deliveries.end(number);
        }
        if !self.is_asking
            && let Some(event) = self.next_event(context, now)
        {
            let token = Token(context.agenda.random.random());
            self.requester.request(token, Request::Alarms(event), now);
            self.is_asking = true;
        }
        self.flush(context);
    }

    fn link(&mut self, peer: HostId, link: LinkEvent<Wire>, context: &mut Context, now: Duration) {
        self.requester.handle(peer, typed!(link, ToCommand), now);
        self.flush(context);
    }
}

impl World {
    /// Keeps each teller in step with its registrar.
    pub fn run_tellers(&mut self) {
        for (index, registrar) in self.context.scenario.registrar_ids().into_iter().enumerate() {
            let id = host(DomainId::HOME, Role::Registrar, usize::MAX - index);
            let Context { network, agenda, .. } = &mut self.context;
            let Some(teller) = self.tellers.get_mut(&id) else {
                self.tellers.insert(id, Teller::new(id, Duration::ZERO));
                self.boot(id);
                continue;
            };
            teller.leads = self.registrars[&registrar].leads();
            if network.down.contains(&registrar) {
                network.crash(id, agenda);
            } else if network.down.contains(&id) {
                self.start(id);
            }
        }
    }
}
