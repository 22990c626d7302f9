//! Snapshots in parity groups, and in replicas for comparison.

use causeway_harness::{Lab, eventually};

use crate::chain::Chain;

const EAST: [&str; 6] = ["east-0", "east-1", "east-2", "east-3", "east-4", "east-5"];

/// Its registrar has this variable set.
fn lab((variable, value): (&str, bool)) -> Lab {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:6 --relays 2 --registrars 1 --rtt-ms 10 --private-files .",
    );
    lab.kill("home-registrar-0");
    let mut start = lab.lab_command("start");
    start.arg("home-registrar-0").env(variable, value.to_string());
    assert!(start.status().unwrap().success());
    lab.wait_until_ready();
    lab
}

/// Loses two nodes and then two more. Each time the job must go back to a snapshot that home lacks.
fn outlives_pairs(has_parity: bool, pairs: [[usize; 2]; 2]) {
    let lab = lab(("CAUSEWAY_SNAPSHOT_REPLICAS", !has_parity));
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
fn a_third_of_a_cloud_costs_no_more_than_the_last_snapshot() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:14 --relays 1 --registrars 1 --rtt-ms 10 --private-files .",
    );
    let chain = Chain::start(&lab, "--snapshots 1000 --on east:14", 14);
    chain.is_protected();
    lab.causeway("snapshot job").succeeded();
    let snapshots = chain.status()["snapshots"].take();
    EAST[..5].iter().for_each(|node| lab.pause(node));
    chain.goes_on_without(&EAST[..5]);
    let ending = chain.finish().said("rolls back to snapshot");
    let mut rollbacks = ending.stderr.lines().filter(|line| line.contains("so the job rolls back"));
    assert!(rollbacks.all(|line| line.ends_with(&format!(" {}", snapshots["safe"]))), "{ending}");
}

#[test]
fn every_snapshot_goes_home_on_request() {
    let lab = lab(("CAUSEWAY_SNAPSHOTS_AT_HOME", true));
    // The usual share of this link would allow a refresh every five minutes.
    lab.control("set --mbit 4").succeeded();
    let chain = Chain::start(&lab, "--snapshots 1000 --on east:6", 6);
    chain.is_protected();
    lab.control("set --mbit 1000").succeeded();
    lab.causeway("snapshot job").succeeded();
    let safe = chain.status()["snapshots"]["safe"].take();
    eventually("home has it", || chain.status()["snapshots"]["at_home"] == safe);
    chain.finish();
}

#[test]
fn replicas_outlive_two_neighbours() {
    outlives_pairs(false, [[0, 1], [2, 3]]);
}
