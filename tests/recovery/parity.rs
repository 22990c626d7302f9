//! Snapshots in parity groups, and in replicas for comparison.

use causeway_harness::Lab;

use crate::chain::Chain;

const EAST: [&str; 6] = ["east-0", "east-1", "east-2", "east-3", "east-4", "east-5"];

fn lab(has_parity: bool) -> Lab {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:6 --relays 2 --registrars 1 --rtt-ms 10 --private-files .",
    );
    lab.kill("home-registrar-0");
    let mut start = lab.lab_command("start");
    start.arg("home-registrar-0").env("CAUSEWAY_SNAPSHOT_REPLICAS", (!has_parity).to_string());
    assert!(start.status().unwrap().success());
    lab.wait_until_ready();
    lab
}

/// Loses two nodes and then two more. Each time the job must go back to a snapshot that home lacks.
fn outlives_pairs(has_parity: bool, pairs: [[usize; 2]; 2]) {
    let lab = lab(has_parity);
    let chain = Chain::start(&lab, "--snapshots 1000 --on east:6", 6);
    chain.is_protected();
    // A node has a shard of every rank's image, or else three whole images.
    assert_eq!(crate::images(&lab, "east-0"), if has_parity { 6 } else { 3 });
    let mut causes = Vec::new();
    for pair in pairs.map(|pair| pair.map(|at| EAST[at])) {
        lab.causeway("snapshot job").succeeded();
        causes.push(format!("rolls back to snapshot {}", chain.status()["snapshots"]["safe"]));
        pair.iter().for_each(|node| lab.kill(node));
        chain.goes_on_without(&pair);
    }
    chain.finish().said(&causes[0]).said(&causes[1]);
}

#[test]
fn a_parity_group_of_six_and_then_of_four_outlives_two_nodes() {
    outlives_pairs(true, [[0, 1], [2, 4]]);
}

#[test]
fn replicas_outlive_two_neighbours() {
    outlives_pairs(false, [[0, 1], [2, 3]]);
}
