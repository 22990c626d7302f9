//! Prints what evictions cost a job of so many ranks: `cargo run -p causeway-sim --example evictions -- 2000`.

use std::time::Duration;

use causeway_sim::{IMAGE_BYTES, Scenario, Summary, Wave, run};
use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[arg(value_parser = clap::value_parser!(u32).range(16..=10_000))]
    ranks: u32,
}

fn main() {
    let (ranks, seconds, one) =
        (Arguments::parse().ranks as usize, Duration::from_secs, Wave::default());
    let cloud = Scenario::evicting(ranks, one);
    let node_bytes =
        IMAGE_BYTES as f64 * (ranks / cloud.nodes_each / usize::from(cloud.domains)) as f64;
    let waves = [
        ("one notice", one),
        ("four, 15 s apart", Wave { nodes: 4.min(cloud.nodes_each), gap: seconds(15), ..one }),
        ("a fifth of a cloud", Wave { nodes: cloud.nodes_each.div_ceil(5), ..one }),
        ("one in a snapshot of 40 s", Wave { copy_time: Some(seconds(40)), ..one }),
        (
            "a full disk in a snapshot",
            Wave { nodes: 0, copy_time: Some(seconds(1)), has_full_disk: true, ..one },
        ),
        (
            "three, 5 s apart, moves of 20 s",
            Wave { nodes: 3, gap: seconds(5), move_time: seconds(20), ..one },
        ),
    ];
    println!(
        "| Notices | Called free | After, s | Sent, in nodes' bytes | Votes | Snapshots: safe, spoilt | Rollbacks |"
    );
    for (name, wave) in waves {
        let Summary { vacated, vacating, image_bytes, votes, snapshots, spoilt, rollbacks, .. } =
            match run(Scenario::evicting(ranks, wave)) {
                Ok(summary) => summary,
                Err(failure) => {
                    println!("| {name} | {failure} |");
                    continue;
                }
            };
        let each = wave.nodes.max(1) as f64;
        println!(
            "| {name} | {vacated} of {} | {:.1} | {:.1} | {:.1} | {snapshots}, {spoilt} | {rollbacks} |",
            wave.nodes,
            vacating.as_secs_f64() / vacated.max(1) as f64,
            image_bytes as f64 / node_bytes / each,
            votes as f64 / each,
        );
    }
}
