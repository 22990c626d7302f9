//! `causeway report`: what each phase of a job took, did and cost. These types are the JSON form.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use causeway_fleet::Fleets;
use causeway_membership::{Account, AccountPhase, Job, Money, Offer, PhaseKind, WallTime};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_wire::DomainId;
use indicatif::DecimalBytes;
use serde::Serialize;

use super::offer::{BurstStatus, Note};
use super::table::{plain, table};

#[derive(Serialize)]
pub struct Report {
    job: String,
    id: String,
    state: &'static str,
    exit_code: Option<u8>,
    cause: Option<String>,
    began: String,
    ended: Option<String>,
    phases: Vec<Phase>,
    /// The spares of its standing offer, which are in the total and in no phase.
    spare_node_hours: f64,
    /// The latest that was done for that offer.
    offer_notes: Vec<Note>,
    burst: Option<BurstStatus>,
    total: Sums,
}

#[derive(Serialize)]
struct Phase {
    /// Absent while its resize is undecided.
    epoch: Option<u32>,
    change: &'static str,
    began: String,
    ended: String,
    /// Why ranks were lost.
    cause: Option<String>,
    /// Sends and collective calls for each rank, and that as a multiple of the first measured phase's.
    calls_per_second: Option<f64>,
    speed: Option<f64>,
    domains: BTreeMap<String, DomainUsage>,
    #[serde(flatten)]
    sums: Sums,
}

#[derive(Default, Serialize)]
struct DomainUsage {
    ranks: u32,
    nodes: u32,
    node_hours: f64,
    sent_bytes: u64,
    cost: Option<f64>,
}

#[derive(Default, Serialize)]
struct Sums {
    seconds: f64,
    node_hours: f64,
    wide_area_bytes: u64,
    /// By the job's own progress, with the work that was undone.
    lost_seconds: f64,
    /// The registrars' times: for resizes, rollbacks and cuts.
    stall_seconds: f64,
    cut_seconds: f64,
    snapshots: u32,
    snapshot_stall_seconds: f64,
    recoveries: u32,
    /// The job's time that rollbacks undid.
    undone_seconds: f64,
    /// Absent if nothing that it used has a price.
    cost: Option<f64>,
}

/// As RFC 3339 writes it, in UTC.
pub fn timestamp(time: WallTime) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + time.since(WallTime(0))).to_string()
}

/// The same without its milliseconds, for a table.
pub fn brief(timestamp: &str) -> String {
    format!("{}Z", timestamp.split('.').next().unwrap_or_default())
}

fn add_costs(costs: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    costs.into_iter().flatten().reduce(|a, b| a + b)
}

/// A domain's prices for a node-hour and a GB. Where its pools differ, the first is the mean that the job has paid.
fn prices(domain: DomainId, fleets: &Fleets, offer: &Offer) -> (Option<f64>, Option<f64>) {
    let pools = Vec::from_iter(fleets.of(domain).filter_map(|pool| pool.price_per_node_hour));
    let mean = offer.burst.mean_price(domain).filter(|_| pools.len() > 1).map(Money::amount);
    let per_gb = fleets.of(domain).find_map(|pool| pool.price_per_gb_sent);
    (mean.or(pools.into_iter().reduce(f64::max)), per_gb)
}

/// Sends and collective calls a second, for each rank.
fn rate(phase: &AccountPhase) -> Option<f64> {
    let watched = Some(phase.measure.watched.as_secs_f64()).filter(|&seconds| seconds > 0.0);
    watched.map(|seconds| phase.measure.calls as f64 / seconds)
}

/// The rate that counts as a speed of 1.
pub fn first_rate(account: &Account) -> Option<f64> {
    account.phases().iter().filter_map(rate).find(|&rate| rate > 0.0)
}

impl Report {
    pub async fn gather(client: &Client, job: &Job, fleets: &Fleets) -> anyhow::Result<Self> {
        let account = client.account(job.id()).await?;
        let account = account.context("an earlier release started the job, and kept no times")?;
        let offer = client.offer(job.id(), None).await?.map(|view| view.offer).unwrap_or_default();
        Ok(Self::new(job, &account, &offer, &client.mesh().cluster(), fleets))
    }

    fn new(
        job: &Job,
        account: &Account,
        offer: &Offer,
        cluster: &Cluster,
        fleets: &Fleets,
    ) -> Self {
        let ends = account.phases().iter().skip(1).map(|next| next.began).chain([account.until()]);
        let phases = account.phases().iter().zip(ends);
        let mut phases = Vec::from_iter(
            phases.map(|(phase, end)| Phase::new(phase, end, cluster, fleets, offer)),
        );
        let first = first_rate(account);
        let mut total = Sums::default();
        for phase in &mut phases {
            phase.speed = phase.calls_per_second.zip(first).map(|(rate, first)| rate / first);
            total.add(&phase.sums);
        }
        let mut spare_node_hours = 0.0;
        for (&domain, time) in &offer.spare_time {
            let node_hours = time.as_secs_f64() / 3600.0;
            let (price, _) = prices(domain, fleets, offer);
            total.add(&Sums {
                node_hours,
                cost: price.map(|price| price * node_hours),
                ..Sums::default()
            });
            spare_node_hours += node_hours;
        }
        Self {
            job: job.spec().name.clone(),
            id: job.id().to_string(),
            state: super::status::state(job),
            exit_code: job.is_closed().then(|| job.exit_code()),
            cause: job.failure(),
            began: phases[0].began.clone(),
            ended: job.is_closed().then(|| timestamp(account.until())),
            phases,
            spare_node_hours,
            offer_notes: Note::all(offer),
            burst: BurstStatus::new(offer),
            total,
        }
    }

    pub fn render(&self) -> String {
        let rows = self.phases.iter().map(|phase| {
            let used = phase.domains.iter().filter(|(_, domain)| domain.ranks > 0);
            let places =
                used.map(|(name, domain)| format!("{name} {}/{}", domain.ranks, domain.nodes));
            let head = [
                phase.epoch.map_or("-".into(), |epoch| epoch.to_string()),
                phase.change.into(),
                brief(&phase.began),
                Vec::from_iter(places).join(", "),
                phase.speed.map_or("-".into(), |speed| format!("{speed:.2}")),
            ];
            [&head[..], &phase.sums.cells()].concat()
        });
        let total =
            [&["total", "", "", "", ""].map(String::from)[..], &self.total.cells()].concat();
        let head = "EPOCH|CHANGE|BEGAN|RANKS/NODES|SPEED|TIME|LOST|NODE-HOURS|WIDE AREA|COST";
        let mut text = table(head, rows.chain([total]));
        for line in self.notes() {
            text += &(plain(&line) + "\n");
        }
        text
    }

    fn notes(&self) -> Vec<String> {
        let recoveries = self.phases.iter().filter_map(|phase| {
            let undone = match phase.change {
                "rollback" => {
                    format!("; {:.1} s of work was done again", phase.sums.undone_seconds)
                }
                _ => String::new(),
            };
            Some(format!("Recovery in epoch {}: {}{undone}", phase.epoch?, phase.cause.as_ref()?))
        });
        let snapshots = self.total.note_on_snapshots();
        let cuts = (self.total.cut_seconds > 0.0)
            .then(|| format!("Cuts: {:.2} s of the lost time", self.total.cut_seconds));
        let end = match (self.exit_code, &self.cause) {
            (None, _) => format!("Job {} is {}", self.job, self.state),
            (Some(code), None) => format!("Job {} ended with status {code}", self.job),
            (Some(code), Some(cause)) => {
                format!("Job {} ended with status {code}: {cause}", self.job)
            }
        };
        let spares = (self.spare_node_hours > 0.0)
            .then(|| format!("Spares: {:.3} of the node-hours", self.spare_node_hours));
        let offer = self.offer_notes.iter().map(Note::line).chain(spares);
        let offer = offer.chain(self.burst.as_ref().and_then(BurstStatus::line));
        recoveries.chain(offer).chain(snapshots).chain(cuts).chain([end]).collect()
    }
}

impl Phase {
    fn new(
        phase: &AccountPhase,
        ended: WallTime,
        cluster: &Cluster,
        fleets: &Fleets,
        offer: &Offer,
    ) -> Self {
        let ids = phase.domains.keys().chain(phase.measure.sent_bytes.keys());
        let domains = BTreeMap::from_iter(ids.map(|&id| {
            let used = phase.domains.get(&id).copied().unwrap_or_default();
            let node_hours = used.node_time.as_secs_f64() / 3600.0;
            let sent_bytes = phase.measure.sent_bytes.get(&id).copied().unwrap_or(0);
            let (per_node_hour, per_gb) = prices(id, fleets, offer);
            let cost = add_costs([
                per_node_hour.map(|price| price * node_hours),
                per_gb.map(|price| price * sent_bytes as f64 / 1e9),
            ]);
            (
                cluster.domain_name(id),
                DomainUsage { ranks: used.ranks, nodes: used.nodes, node_hours, sent_bytes, cost },
            )
        }));
        Self {
            epoch: phase.commit.map(|(epoch, _)| epoch.0),
            change: match phase.kind {
                PhaseKind::Start => "start",
                PhaseKind::Move => "move",
                PhaseKind::Join => "join",
                PhaseKind::Spawn => "spawn",
                PhaseKind::Leave => "leave",
                PhaseKind::Failure => "failure",
                PhaseKind::Rollback => "rollback",
                PhaseKind::Several => "several",
            },
            began: timestamp(phase.began),
            ended: timestamp(ended),
            cause: phase.cause.clone(),
            calls_per_second: rate(phase),
            speed: None,
            sums: Sums {
                seconds: ended.since(phase.began).as_secs_f64(),
                node_hours: domains.values().fold(0.0, |sum, domain| sum + domain.node_hours),
                wide_area_bytes: domains.values().map(|domain| domain.sent_bytes).sum(),
                lost_seconds: phase.lost().as_secs_f64(),
                stall_seconds: (phase.stall + phase.measure.cut).as_secs_f64(),
                cut_seconds: phase.measure.cut.as_secs_f64(),
                snapshots: phase.snapshots,
                snapshot_stall_seconds: phase.snapshot_stall.as_secs_f64(),
                recoveries: phase.recoveries,
                undone_seconds: phase.undone.as_secs_f64(),
                cost: add_costs(domains.values().map(|domain| domain.cost)),
            },
            domains,
        }
    }
}

impl Sums {
    fn add(&mut self, more: &Self) {
        self.seconds += more.seconds;
        self.node_hours += more.node_hours;
        self.wide_area_bytes += more.wide_area_bytes;
        self.lost_seconds += more.lost_seconds;
        self.stall_seconds += more.stall_seconds;
        self.cut_seconds += more.cut_seconds;
        self.snapshots += more.snapshots;
        self.snapshot_stall_seconds += more.snapshot_stall_seconds;
        self.recoveries += more.recoveries;
        self.undone_seconds += more.undone_seconds;
        self.cost = add_costs([self.cost, more.cost]);
    }

    /// A program that keeps to a clock makes up for a standstill, and then shows no loss.
    fn note_on_snapshots(&self) -> Option<String> {
        let (count, stall) = (self.snapshots, self.snapshot_stall_seconds);
        (count > 0).then(|| match stall > 2.0 * self.lost_seconds + 1.0 {
            true => format!(
                "Snapshots: {count}. They held ranks for up to {stall:.1} s, but LOST has only what the job's progress shows"
            ),
            false => format!("Snapshots: {count}"),
        })
    }

    fn cells(&self) -> [String; 5] {
        [
            humantime::format_duration(Duration::from_secs(self.seconds.round() as u64))
                .to_string(),
            format!("{:.2} s", self.lost_seconds),
            format!("{:.3}", self.node_hours),
            DecimalBytes(self.wide_area_bytes).to_string(),
            self.cost.map_or("-".into(), |cost| format!("{cost:.2}")),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standstill_that_the_job_made_up_for_is_told() {
        let note = |lost_seconds| {
            let sums = Sums {
                snapshots: 13,
                snapshot_stall_seconds: 56.0,
                lost_seconds,
                ..Sums::default()
            };
            sums.note_on_snapshots().unwrap()
        };
        assert!(note(0.0).contains("held ranks for up to 56.0 s"), "{}", note(0.0));
        assert_eq!(note(40.0), "Snapshots: 13");
    }
}
