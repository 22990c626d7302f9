//! Prints the share of its speed that a burst keeps among dying nodes, in virtual time.

use std::time::Duration;

use causeway_sim::burst::{Burst, Costs, Tally};
use clap::{Parser, value_parser};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// In two clouds. Home has a third as many
    #[arg(long, default_value_t = 1500, value_parser = value_parser!(u16).range(6..=7500))]
    nodes: u16,
    #[arg(long, default_value_t = 240, value_parser = value_parser!(u16).range(1..))]
    minutes: u16,
    /// Of each rank
    #[arg(long, default_value_t = 2000)]
    megabytes: u16,
    /// The mean time from one loss to the next
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    gap: u32,
    /// The nodes that go in each loss
    #[arg(long, default_value_t = 1)]
    together: u8,
    /// A fixed period, in place of the one that follows the losses
    #[arg(long, value_name = "SECONDS")]
    snapshots: Option<u32>,
}

fn main() -> Result<(), String> {
    let Arguments { seed, nodes, minutes, megabytes, gap, together, snapshots } =
        Arguments::parse();
    let seconds = |count: u32| Duration::from_secs(count.into());
    let burst = Burst {
        seed,
        home_nodes: usize::from(nodes / 3),
        cloud_nodes: nodes.into(),
        span: seconds(u32::from(minutes) * 60),
        loss_gap: seconds(gap),
        nodes_per_loss: together.into(),
        period: snapshots.map(seconds),
        costs: Costs::measured(f64::from(megabytes) / 1000.0),
        ..Burst::default()
    };
    let tally @ Tally { snapshots, nodes_lost, rollbacks, rollbacks_to_home, .. } = burst.run()?;
    let [kept, undone, in_snapshots, in_recoveries] =
        [tally.kept, tally.undone, tally.in_snapshots, tally.in_recoveries]
            .map(|time| 100.0 * time / burst.span.as_secs_f64());
    println!(
        "kept {kept:.1}%, undone {undone:.1}%, {in_snapshots:.1}% in {snapshots} snapshots, \
         {in_recoveries:.1}% in {rollbacks} rollbacks for {nodes_lost} nodes, {rollbacks_to_home} to home's copy"
    );
    Ok(())
}
