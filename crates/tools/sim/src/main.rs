//! Runs the simulator: many seeds, one seed with a trace, or the cost of resizes at a large size.

use std::process::ExitCode;
use std::time::Duration;

use causeway_sim::load::Load;
use causeway_sim::{Cost, Scenario, Script, Summary, Task, sweep};
use clap::Parser;

const FAILURES_SHOWN_MAX: usize = 20;

#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Run one job of this many ranks in eight domains, in place of a small random cluster
    #[arg(long, value_parser = clap::value_parser!(u32).range(1000..=100_000))]
    ranks: Option<u32>,
    /// With --ranks: so many share a node
    #[arg(long, default_value_t = 4, requires = "ranks", value_parser = clap::value_parser!(u16).range(1..=256))]
    ranks_a_node: u16,
    /// With no faults, count the cost of a join, a leave, a move and a join on new nodes, of this many ranks
    #[arg(long, value_name = "RANKS", requires = "ranks", value_parser = clap::value_parser!(u32).range(1..=1000))]
    measure: Option<u32>,
    /// Run fixed-size jobs with snapshots. With --measure, count the cost of a snapshot and of a rollback
    #[arg(long)]
    protected: bool,
    /// As --protected, with standing offers and a cloud whose machines are started and stopped
    #[arg(long, conflicts_with = "ranks")]
    offers: bool,
    /// With --offers: bursts have ends and budgets
    #[arg(long, requires = "offers")]
    bounds: bool,
    /// With --bounds: the registrars tell events
    #[arg(long, requires = "bounds")]
    alarms: bool,
    /// The same, with outages of all nodes, and jobs that are suspended or kept, and resumed
    #[arg(long, conflicts_with_all = ["ranks", "protected"])]
    keeping: bool,
    /// As --keeping or --offers, with full disks, refused rollbacks and failed streams
    #[arg(long, conflicts_with_all = ["ranks", "protected", "keeping", "offers"])]
    mishaps: bool,
    /// As --protected, with notices and full disks
    #[arg(long, conflicts_with_all = ["ranks", "protected", "keeping", "offers", "mishaps"])]
    evictions: bool,
    /// In place of all that, send this many small messages a second from each of 1,000 slow nodes
    #[arg(long, value_name = "RATE", conflicts_with_all = ["ranks", "count", "trace"])]
    load: Option<u32>,
    /// Send them straight, and not by the grid
    #[arg(long, requires = "load")]
    straight: bool,
    /// Print faults, versions and outcomes as they happen
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        count,
        ranks,
        ranks_a_node,
        measure,
        protected,
        offers,
        bounds,
        alarms,
        keeping,
        mishaps,
        evictions,
        load,
        straight,
        trace,
        threads,
    } = Arguments::parse();
    if let Some(rate) = load {
        let load = Load { seed, rate: rate.into(), has_grid: !straight, ..Load::default() };
        load.run().iter().for_each(|period| println!("{period:?}"));
        return ExitCode::SUCCESS;
    }
    let script = match measure.map(|size| size as usize) {
        Some(_) if protected => Script::Measure(vec![Task::Snapshot, Task::Lose]),
        Some(size) => Script::Measure(vec![
            Task::Join(size),
            Task::Leave(size),
            Task::Move(size),
            Task::Burst(size),
        ]),
        None => Script::Faults { span: Duration::from_secs(10), size: 500 },
    };
    let scenario = |seed| {
        let scenario = match (ranks.map(|ranks| ranks as usize), protected) {
            (Some(ranks), false) => Scenario::large(seed, ranks, script.clone()),
            (Some(ranks), true) => Scenario::large_protected(seed, ranks, script.clone()),
            (None, false) if keeping => Scenario::keeping(seed),
            (None, false) if mishaps => Scenario::mishaps(seed),
            (None, false) if evictions => Scenario::evicted(seed),
            (None, _) if alarms => Scenario::alarmed(seed),
            (None, _) if bounds => Scenario::bounded(seed),
            (None, _) if offers => Scenario::offered(seed),
            (None, false) => Scenario::random(seed),
            (None, true) => Scenario::protected(seed),
        };
        let nodes_each = ranks.map_or(scenario.nodes_each, |ranks| {
            (ranks as usize).div_ceil(usize::from(scenario.domains) * usize::from(ranks_a_node))
        });
        Scenario { trace, nodes_each, ..scenario }
    };
    if trace {
        println!("{:?}", scenario(seed));
    }
    let (summary, failures) = sweep(seed..seed.saturating_add(count), threads.into(), scenario);
    for cost in &summary.costs {
        let Cost { task, round_trips, dialled, .. } = cost;
        println!("{task:?}: {round_trips} round trips, {} new connections", dialled / 2);
        cost.busiest.iter().for_each(|(role, work)| println!("  busiest {role:?}: {work:?}"));
    }
    println!("{:?}", Summary { costs: Vec::new(), ..summary });
    failures.iter().take(FAILURES_SHOWN_MAX).for_each(|failure| println!("{failure}"));
    println!("{} of {count} seeds failed; replay one with --seed N --trace", failures.len());
    ExitCode::from(u8::from(!failures.is_empty()))
}
