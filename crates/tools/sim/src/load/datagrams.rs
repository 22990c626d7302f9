//! The nodes' datagrams: what is due, what is under way, and how late each came.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use causeway_forward::{Forwarder, Header, Kind};
use causeway_wire::{HostId, Lane, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use super::Load;

pub const PERIOD: Duration = Duration::from_millis(500);
/// A message of 150 bytes, a rank's header and a share of a confirmation.
const DATAGRAM_BYTES: usize = 200;
const BUSY_EVERY: usize = 16;
/// In a surge, what is this late is shed.
const SHED_AFTER: Duration = Duration::from_millis(100);
/// A rank asks after what is unconfirmed for this long, even with no word of a disruption.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Connections are up by then.
const START: Duration = Duration::from_millis(100);

/// The datagrams that were due in one period, between two nodes that were untroubled.
#[derive(Clone, Debug, Default)]
pub struct Period {
    /// Milliseconds above the one-way delay. One that never came counts until the end of the run.
    pub p99: usize,
    pub worst: usize,
    /// What happened in the period, to any datagrams.
    pub delivered: u64,
    pub resent: u64,
    pub disruptions: u64,
    pub node_writes: u64,
    pub relay_writes: u64,
}

struct Datagram {
    to: usize,
    due: Duration,
    sent_at: Duration,
    has_arrived: bool,
}

/// What one node sends to one domain. As a rank's ring, it waits as a whole.
#[derive(Default)]
struct Flow {
    rate: f64,
    due: Duration,
    /// From number `first` on.
    sent: VecDeque<Datagram>,
    first: u64,
    again: VecDeque<u64>,
    /// When an answer to the node's probes comes, and when they left.
    probed: Option<(Duration, Duration)>,
}

pub struct Datagrams {
    ids: Vec<HostId>,
    domains: Vec<Range<usize>>,
    one_way: Duration,
    busy_share: f64,
    surge: Option<f64>,
    /// For each node and domain.
    flows: Vec<Vec<Flow>>,
    /// When each node last ran at less than its speed.
    troubled_at: Vec<Option<Duration>>,
    periods: Vec<Period>,
    /// For each period, how many came each number of milliseconds late.
    delays: Vec<Vec<u64>>,
}

fn period_of(time: Duration) -> usize {
    time.div_duration_f64(PERIOD) as usize
}

impl Datagrams {
    pub fn new(load: &Load, ids: &[HostId]) -> Datagrams {
        let mut nodes = 0;
        let domains: Vec<_> =
            load.nodes.iter().map(|count| (nodes..nodes + count, nodes += count).0).collect();
        let flows_of = |node: usize| {
            let abroad = nodes - load.nodes[ids[node].domain().index()];
            let crossing = if abroad == 0 { 0.0 } else { load.crossing };
            let share = |to: &Range<usize>| match to.contains(&node) {
                true => 1.0 - crossing,
                false => crossing * to.len() as f64 / abroad as f64,
            };
            let flow = |to| Flow { rate: load.rate * share(to), due: START, ..Flow::default() };
            domains.iter().map(flow).collect()
        };
        let periods = period_of(Duration::from_secs(load.seconds));
        Datagrams {
            ids: ids.to_vec(),
            one_way: load.one_way,
            busy_share: (load.busiest - 1.0) / (BUSY_EVERY - 1) as f64,
            surge: None,
            flows: (0..nodes).map(flows_of).collect(),
            troubled_at: vec![None; nodes],
            periods: vec![Period::default(); periods],
            delays: vec![vec![0; load.seconds as usize * 1000 + 1]; periods],
            domains,
        }
    }

    pub fn offer(&mut self, surge: Option<f64>, now: Duration) {
        self.surge = surge;
        for flow in self.flows.iter_mut().flatten().filter(|_| surge.is_some()) {
            flow.due = flow.due.max(now.saturating_sub(SHED_AFTER));
        }
    }

    /// A node that does not run at its speed sheds what it has not posted.
    pub fn set_running(&mut self, host: usize, runs_well: bool, now: Duration) {
        if !runs_well && host < self.flows.len() {
            self.troubled_at[host] = Some(now);
            self.flows[host].iter_mut().for_each(|flow| flow.due = flow.due.max(now));
        }
    }

    fn delay(&self, node: usize, domain: usize) -> Duration {
        if self.domains[domain].contains(&node) { Duration::ZERO } else { self.one_way }
    }

    pub fn disrupt(&mut self, host: usize, now: Duration) {
        for domain in (0..self.domains.len()).filter(|_| host < self.ids.len()) {
            let answered_at = now + self.delay(host, domain) * 2 + Duration::from_millis(25);
            self.flows.get_mut(host).map(|flows| flows[domain].probed.insert((answered_at, now)));
        }
        self.periods[period_of(now)].disruptions += 1;
    }

    pub fn count_write(&mut self, role: Role, now: Duration) {
        let period = &mut self.periods[period_of(now)];
        *if role == Role::Relay { &mut period.relay_writes } else { &mut period.node_writes } += 1;
    }

    /// Gives a node's forwarder what is due, as long as it takes it.
    pub fn post(
        &mut self,
        node: usize,
        forwarder: &mut Forwarder,
        random: &mut SmallRng,
        now: Duration,
    ) {
        for (domain, flow) in self.flows[node].iter_mut().enumerate() {
            let mut send = |number: u64, to: usize| {
                let mut payload = [0; DATAGRAM_BYTES];
                payload[..8].copy_from_slice(&(number << 16 | node as u64).to_le_bytes());
                let header = Header::new(Kind::Deferred, Lane::Small, self.ids[node], self.ids[to]);
                forwarder.send(header, &[&payload], now).is_ok()
            };
            flow.doubt(now);
            while let Some(&number) = flow.again.front() {
                let sent = number.checked_sub(flow.first).map(|at| &mut flow.sent[at as usize]);
                if let Some(datagram) = sent.filter(|datagram| !datagram.has_arrived) {
                    if !send(number, datagram.to) {
                        break;
                    }
                    datagram.sent_at = now;
                    self.periods[period_of(now)].resent += 1;
                }
                flow.again.pop_front();
            }
            while flow.rate > 0.0 && flow.due <= now && flow.again.is_empty() {
                let nodes = &self.domains[domain];
                let mut offset = random.random_range(0..nodes.len());
                offset -= if random.random_bool(self.busy_share) { offset % BUSY_EVERY } else { 0 };
                let to = nodes.start + offset;
                if to != node {
                    if !send(flow.first + flow.sent.len() as u64, to) {
                        break;
                    }
                    flow.sent.push_back(Datagram {
                        to,
                        due: flow.due,
                        sent_at: now,
                        has_arrived: false,
                    });
                }
                flow.due += Duration::from_secs_f64(1.0 / flow.rate / self.surge.unwrap_or(1.0));
            }
        }
    }

    pub fn arrive(&mut self, header: &Header, payload: &[u8], now: Duration) {
        let name = u64::from_le_bytes(*payload.first_chunk().expect("a datagram is whole"));
        let (number, node, domain) =
            (name >> 16, name as u16 as usize, header.destination.domain());
        let flow = &mut self.flows[node][domain.index()];
        let Some(datagram) = number.checked_sub(flow.first).map(|at| &mut flow.sent[at as usize])
        else {
            return;
        };
        assert_eq!((header.source, header.destination), (self.ids[node], self.ids[datagram.to]));
        if !std::mem::replace(&mut datagram.has_arrived, true) {
            let (to, due) = (datagram.to, datagram.due);
            while flow.sent.pop_front_if(|datagram| datagram.has_arrived).is_some() {
                flow.first += 1;
            }
            self.periods[period_of(now)].delivered += 1;
            self.time((node, to), due, now);
        }
    }

    fn time(&mut self, (from, to): (usize, usize), due: Duration, now: Duration) {
        let is_excused = |node: usize| self.troubled_at[node].is_some_and(|at| at + TIMEOUT > due);
        if !is_excused(from) && !is_excused(to) {
            let late = now.saturating_sub(due + self.delay(from, self.ids[to].domain().index()));
            self.delays[period_of(due)][late.as_millis() as usize] += 1;
        }
    }

    pub fn into_periods(mut self, end: Duration) -> Vec<Period> {
        for (node, flows) in std::mem::take(&mut self.flows).into_iter().enumerate() {
            for flow in flows.into_iter().filter(|flow| flow.rate > 0.0) {
                for datagram in flow.sent.iter().filter(|datagram| !datagram.has_arrived) {
                    self.time((node, datagram.to), datagram.due, end);
                }
                let step = Duration::from_secs_f64((1.0 / flow.rate).min(end.as_secs_f64()));
                let unsent =
                    (0..).map(|count| flow.due + step * count).take_while(|due| *due < end);
                unsent.for_each(|due| self.time((node, node), due, end));
            }
        }
        for (period, delays) in self.periods.iter_mut().zip(&self.delays) {
            let mut left = delays.iter().sum::<u64>() / 100;
            let passes = |count: &u64| left.checked_sub(*count).map(|rest| left = rest).is_none();
            period.p99 = delays.iter().rposition(passes).unwrap_or(0);
            period.worst = delays.iter().rposition(|count| *count > 0).unwrap_or(0);
        }
        self.periods
    }
}

impl Flow {
    /// Lists what a probe has found missing.
    fn doubt(&mut self, now: Duration) {
        let is_overdue = self.sent.front().is_some_and(|oldest| now > oldest.sent_at + TIMEOUT);
        let answer = self.probed.take_if(|(answered_at, _)| now >= *answered_at);
        let overdue = (is_overdue && self.again.is_empty()).then(|| now - TIMEOUT / 2);
        if let Some(before) = answer.map(|(_, probed_at)| probed_at).or(overdue) {
            let is_missing = |each: &Datagram| !each.has_arrived && each.sent_at <= before;
            let missing = (self.first..).zip(&self.sent).filter(|(_, each)| is_missing(each));
            self.again = missing.map(|(number, _)| number).collect();
        }
    }
}
