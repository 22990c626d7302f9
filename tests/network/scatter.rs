//! Ranks that send a little to each of many nodes, whose frames go by the grid.

use std::collections::BTreeSet;

use causeway_harness::{Lab, compile, example};

const NODES: usize = 36;

#[test]
fn scattered_traffic_opens_few_connections_and_outlives_relays_and_a_move() {
    let lab = Lab::up(&format!("--domain home:{NODES} --domain east:2 --rtt-ms 20"));
    let job = lab.run(&format!(
        "--name job --history record --snapshots off --on home:{NODES},east:2 -n {} {} \
         --domains {NODES},2 --rate 400 --tick-ms 5 --stop-file stop",
        NODES + 2,
        example("traffic"),
    ));
    // By now each pair of nodes has passed several times the frames that would earn it a connection.
    job.wait_for("second 8 ");
    let address = |line: &str| line.split_whitespace().last()?.split(':').next().map(str::to_owned);
    let count_peers = |node| {
        let sockets = lab.exec(node, "ss -Htn state established").stdout;
        sockets.lines().filter_map(address).collect::<BTreeSet<_>>().len()
    };
    // The root of the collective calls, a busy receiver, and a plain rank.
    for node in ["home-0", "home-1", "home-7"] {
        let peers = count_peers(node);
        // Five share its row, five its column, and three are relays.
        assert!(peers <= 5 + 5 + 3, "{node} is connected to {peers} hosts");
    }

    // Images go to their holders by connections of their own.
    lab.causeway("set job --snapshots auto").succeeded();
    lab.causeway("snapshot job").succeeded();
    let peers = count_peers("home-7");
    assert!(peers <= NODES / 2 + 3, "after a snapshot, a node is connected to {peers} hosts");

    lab.kill("home-relay-0");
    job.wait_for_more("second ", 2);
    lab.pause("home-relay-1");
    job.wait_for_more("second ", 2);
    lab.resume("home-relay-1");
    lab.resize("move job 1:east").done();
    job.wait_for_more("second ", 1);
    lab.write("stop", "");
    job.wait().succeeded().said("traffic: ok");
    lab.check("record").succeeded();
}

#[test]
fn small_messages_that_fill_a_link_starve_no_longer_one() {
    let lab = Lab::up("--domain home:1 --domain east:3 --relays 1 --registrars 1 --mbit 5");
    let program = compile("tests/network/programs/full_link.c");
    let job = lab.run(&format!("--on home:1,east:3 -n 4 {program}"));
    job.wait().succeeded().said("full link: ok");
}

#[test]
fn a_reduction_overtakes_the_messages_that_fill_its_link_but_no_write() {
    let lab = Lab::up(
        "--domain home:1 --domain east:1 --relays 1 --registrars 1 --mbit 3 --private-files .",
    );
    let program = compile("tests/network/programs/overtaking.c");
    let job = lab.run(&format!("--on east:1,home:1 -n 2 {program}"));
    job.wait().succeeded().said("overtaking: ok");
}
