//! What a resize command prints, as text or as one JSON value, and its exit status.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::bail;
use causeway_fleet::{NodeList, Starts, Stopped};
use causeway_membership::{Outcome, Token};
use causeway_placement::Availability;
use causeway_wire::{Change, JobId, NodeId, Seat};
use serde::Serialize;

use super::bounds::Quote;
use super::plan::Plan;
use super::scene::Scene;
use crate::rank_lists::{in_worlds, ranks};

/// The ranks have left, but not all of them in order.
const INCOMPLETE: u8 = 1;
pub const REFUSED: u8 = 3;
pub const PENDING: u8 = 4;
/// It is done, but some nodes that it was to stop may still be running.
pub const UNSTOPPED: u8 = 5;

/// Lists in text are cut here. JSON has them whole.
const LIST_CHARACTERS_MAX: usize = 60;

#[derive(Serialize)]
pub struct Report {
    #[serde(skip)]
    json: bool,
    #[serde(skip)]
    began: Instant,
    #[serde(skip)]
    pub job: Option<JobId>,
    /// Why a request that is done is incomplete.
    #[serde(skip)]
    pub shortfall: Option<String>,
    /// For the next plan.
    #[serde(skip)]
    pub(crate) quote: Quote,
    outcome: &'static str,
    epoch: Option<u32>,
    seconds: Option<f64>,
    stall_seconds: Option<f64>,
    pub wide_area_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    /// For `status --request`.
    #[serde(skip_serializing_if = "Option::is_none")]
    request: Option<String>,
    plan: Option<Summary>,
    /// The nodes that a start command was given, and those of them that did not come in time.
    pub started_nodes: NodeList,
    pub missing_nodes: NodeList,
    /// After a `grow` whose offer stands.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spare_nodes: Option<NodeList>,
    /// The nodes that the plan takes the job off, whether or not other jobs stay on them.
    #[serde(skip)]
    pub(crate) left_nodes: NodeList,
    #[serde(skip)]
    pub starts: Starts,
    #[serde(flatten)]
    pub stopped: Stopped,
}

/// The plan, and the forecasts for it.
#[derive(Default, Serialize)]
struct Summary {
    domains: Vec<DomainSummary>,
    /// How many ranks move, join or leave.
    ranks: usize,
    bytes: u64,
    stall_seconds: f64,
    gain: Option<f64>,
    break_even_seconds: Option<f64>,
    wide_area_bytes_per_hour: Option<f64>,
    #[serde(flatten)]
    quote: Quote,
    #[serde(flatten)]
    whole_burst: Option<WholeBurst>,
    unused_nodes: NodeList,
    released_nodes: NodeList,
    /// In a dry run, the nodes that would be started.
    #[serde(skip_serializing_if = "NodeList::is_empty")]
    nodes_to_start: NodeList,
}

/// What `causeway plan` adds.
#[derive(Serialize)]
struct WholeBurst {
    return_stall_seconds: f64,
    /// The steps over the burst, with its stalls, as a multiple of those without it.
    net_gain: f64,
    /// When the job was watched, if that was not now.
    recorded: Option<String>,
}

/// What a domain holds afterwards.
#[derive(Serialize)]
struct DomainSummary {
    domain: String,
    ranks: String,
    rank_count: usize,
    nodes: usize,
}

impl Report {
    pub fn new(json: bool, began: Instant) -> Self {
        let (epoch, seconds, stall_seconds, reason, plan) = Default::default();
        Self {
            json,
            began,
            job: None,
            shortfall: None,
            quote: Quote::default(),
            outcome: "planned",
            spare_nodes: None,
            epoch,
            seconds,
            stall_seconds,
            wide_area_bytes: 0,
            reason,
            request: None,
            plan,
            started_nodes: NodeList::default(),
            missing_nodes: NodeList::default(),
            left_nodes: NodeList::default(),
            starts: Starts::default(),
            stopped: Stopped::default(),
        }
    }

    pub fn plan(&mut self, plan: &Plan, scene: &Scene) {
        let mut domains: BTreeMap<_, Vec<(u32, &Seat)>> = BTreeMap::new();
        for (rank, seat) in ranks(&plan.map).zip(plan.map.seats()) {
            domains.entry(seat.node.domain()).or_default().push((rank, seat));
        }
        let domains = domains.into_iter().map(|(domain, seats)| DomainSummary {
            domain: scene.pool.domain_name(domain),
            ranks: in_worlds(seats.iter().map(|&(rank, seat)| (seat.world, rank))),
            rank_count: seats.len(),
            nodes: seats
                .iter()
                .map(|(_, seat)| seat.node)
                .collect::<std::collections::BTreeSet<_>>()
                .len(),
        });
        let free = |nodes: Vec<NodeId>| {
            let named = nodes.into_iter().map(|node| (node, scene.node_name(node).to_owned()));
            let mut vacancies = NodeList::new(named);
            vacancies.keep_free_after(&scene.domains, scene.job.id());
            vacancies
        };
        let is_running = |&node: &NodeId| {
            scene.pool.node(node).is_some_and(|node| node.availability != Availability::Stopped)
        };
        let (verb, ranks) = match &plan.change {
            Change::Move(moves) => ("move", moves.len()),
            Change::Join(seats) => ("add", seats.len()),
            Change::Leave(members) | Change::Failure(members) => ("remove", members.len()),
            Change::Rollback { .. } => unreachable!("no plan is a rollback"),
        };
        let break_even =
            plan.forecast.and_then(|forecast| forecast.break_even(plan.transfer.stall));
        let summary = Summary {
            domains: domains.collect(),
            ranks,
            bytes: plan.transfer.bytes,
            stall_seconds: plan.transfer.stall.as_secs_f64(),
            gain: plan.forecast.map(|forecast| forecast.gain),
            break_even_seconds: break_even.as_ref().map(Duration::as_secs_f64),
            wide_area_bytes_per_hour: plan
                .forecast
                .map(|forecast| forecast.wide_area_bytes_per_hour),
            quote: self.quote.clone(),
            whole_burst: None,
            unused_nodes: free(plan.unused.iter().copied().filter(is_running).collect()),
            released_nodes: free(Vec::from_iter(plan.vacated(scene.job.map()))),
            nodes_to_start: NodeList::default(),
        };
        if !self.json {
            summary.print(verb);
        }
        self.left_nodes = scene.named(plan.vacated(scene.job.map()));
        (self.plan, self.seconds) = (Some(summary), None);
    }

    /// Adds the way back to a `grow`'s plan.
    pub(crate) fn whole_burst(&mut self, plan: &Plan, recorded: Option<SystemTime>) {
        let Some(((summary, forecast), expectation)) =
            self.plan.as_mut().zip(plan.forecast).zip(plan.expectation)
        else {
            return;
        };
        let net_gain =
            forecast.net_gain((plan.transfer.stall + plan.stall_back) / 2, expectation.burst);
        let return_stall_seconds = plan.stall_back.as_secs_f64();
        if !self.json {
            let length =
                humantime::format_duration(Duration::from_secs(expectation.burst.as_secs()));
            println!(
                "with a stall of about {return_stall_seconds:.1} s on the way back, the job makes {net_gain:.2} times the steps in {length}"
            );
        }
        let recorded = recorded.map(|time| humantime::format_rfc3339_seconds(time).to_string());
        summary.whole_burst = Some(WholeBurst { return_stall_seconds, net_gain, recorded });
    }

    /// The leader chooses where these ranks restart.
    pub fn plan_abandonment(&mut self, ranks: usize, released_nodes: NodeList, is_elastic: bool) {
        let summary = Summary { ranks, released_nodes, ..Summary::default() };
        if !self.json {
            summary.print(if is_elastic { "give up" } else { "roll back, and restart" });
        }
        self.plan = Some(summary);
    }

    /// The nodes that it would call free to switch off.
    pub fn vacancies(&mut self) -> impl Iterator<Item = &mut NodeList> {
        self.plan.iter_mut().flat_map(|plan| [&mut plan.unused_nodes, &mut plan.released_nodes])
    }

    pub fn released(&self) -> NodeList {
        self.plan.as_ref().map(|plan| plan.released_nodes.clone()).unwrap_or_default()
    }

    pub fn would_start(&mut self, nodes: NodeList) {
        if !self.json && !nodes.is_empty() {
            println!("starts {}", nodes.describe());
        }
        self.plan.iter_mut().for_each(|plan| plan.nodes_to_start = nodes.clone());
    }

    /// Stops the clock.
    pub fn ended(&mut self) {
        self.seconds.get_or_insert(self.began.elapsed().as_secs_f64());
    }

    /// Takes the outcome and tells it, except as JSON. Gives the exit status.
    pub fn conclude(&mut self, outcome: Option<Outcome>) -> anyhow::Result<u8> {
        self.ended();
        let mut status = 0;
        match outcome {
            None => {}
            Some(Outcome::Done { epoch, stall }) => {
                (self.outcome, self.epoch) = ("done", Some(epoch.0));
                self.stall_seconds = stall.as_ref().map(Duration::as_secs_f64);
                if let Some(shortfall) = self.shortfall.take() {
                    (self.outcome, self.reason, status) =
                        ("incomplete", Some(shortfall), INCOMPLETE);
                }
            }
            Some(Outcome::Refused(reason)) => {
                (self.outcome, self.reason, status) = ("refused", Some(reason), REFUSED)
            }
            Some(Outcome::Pending { epoch, reason }) => {
                (self.outcome, self.epoch, status) =
                    ("pending", epoch.map(|epoch| epoch.0), PENDING);
                self.reason = Some(format!(
                    "{reason}. It will settle by itself, and `{}` tells how",
                    self.inquiry()
                ));
            }
            Some(Outcome::JobEnded(cause)) => {
                bail!("the job ended before the resize was done: {cause}")
            }
        }
        if let Some(reason) = &self.reason {
            eprintln!("causeway: {}: {reason}", self.outcome);
        }
        if let (false, 0, Some(epoch), Some(seconds)) =
            (self.json, status, self.epoch, self.seconds)
        {
            let stall = self
                .stall_seconds
                .map(|stall| format!(", of which the job stood still for {stall:.2} s"));
            let bytes = Some(self.wide_area_bytes).filter(|&bytes| bytes > 0);
            let bytes =
                bytes.map(|bytes| format!("; {} crossed the wide area", size(bytes as f64)));
            println!(
                "done: epoch {epoch} in {seconds:.2} s{}{}",
                stall.unwrap_or_default(),
                bytes.unwrap_or_default()
            );
        }
        Ok(status)
    }

    /// Names the request that is about to be sent.
    pub fn new_request(&mut self) -> Token {
        let token = Token(rand::random());
        self.request = Some(token.to_string());
        token
    }

    /// The command that tells what became of the request.
    pub fn inquiry(&self) -> String {
        match (self.job, &self.request) {
            (Some(job), Some(request)) => format!("causeway status {job} --request {request}"),
            _ => "causeway status".into(),
        }
    }

    /// Prints the JSON, or else which nodes are stopped or free.
    pub fn close(mut self, status: u8) -> anyhow::Result<ExitCode> {
        if self.json {
            println!("{}", serde_json::to_string(&self)?);
        } else if let Some(spares) = &self.spare_nodes {
            // The job may yet take the nodes that it has no use for now.
            self.stopped.print(&NodeList::default());
            let spares =
                if spares.is_empty() { "none yet".into() } else { spares.names().join(" ") };
            println!("the offer stands until `causeway shrink`; spares: {spares}");
        } else if self.outcome != "planned" {
            let mut free = NodeList::default();
            self.vacancies().for_each(|nodes| free.append(nodes.clone()));
            self.stopped.print(&free);
        }
        Ok(ExitCode::from(self.status_after_stops(status)))
    }

    pub fn status_after_stops(&self, status: u8) -> u8 {
        if status == 0 && !self.stopped.unstopped_nodes.is_empty() { UNSTOPPED } else { status }
    }
}

impl Summary {
    fn print(&self, verb: &str) {
        match self.bytes {
            0 => println!("plan: {verb} {} ranks", self.ranks),
            bytes => println!(
                "plan: {verb} {} ranks, {}, with a stall of about {:.1} s",
                self.ranks,
                size(bytes as f64),
                self.stall_seconds
            ),
        }
        for DomainSummary { domain, ranks, rank_count, nodes } in &self.domains {
            println!("  {domain}: {rank_count} ranks on {nodes} nodes ({})", shortened(ranks));
        }
        if let (Some(gain), Some(bytes)) = (self.gain, self.wide_area_bytes_per_hour) {
            let even = self
                .break_even_seconds
                .map(|seconds| format!(", breaking even after {seconds:.1} s"));
            println!(
                "forecast: {gain:.2} times as fast{}; {} an hour over the wide area",
                even.unwrap_or_default(),
                size(bytes)
            );
        }
        self.quote.print();
        for (what, nodes) in
            [("has no use for", &self.unused_nodes), ("releases", &self.released_nodes)]
        {
            if !nodes.is_empty() {
                println!("{what} {}", nodes.describe());
            }
        }
    }
}

fn shortened(list: &str) -> String {
    match list.match_indices(',').find(|&(at, _)| at > LIST_CHARACTERS_MAX) {
        Some((at, _)) => format!("{},...", &list[..at]),
        None => list.to_owned(),
    }
}

fn size(bytes: f64) -> String {
    indicatif::DecimalBytes(bytes as u64).to_string()
}
