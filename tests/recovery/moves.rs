//! Long moves go by a snapshot, and outlive losses and notices.

use causeway_harness::{Lab, Process, Resize, eventually};

use crate::chain::Chain;

/// An image is about 1.2 MB, so eight cross in about 20 s, and in under a second once the link is let go.
const SLOW: &str = "set --mbit 4";
const FAST: &str = "set --mbit 1000";

fn lab() -> Lab {
    Lab::up_for_faults(
        "--domain home:5 --domain east:10 --relays 1 --registrars 1 --rtt-ms 10 --cores-offered 1 \
         --private-files .",
    )
}

/// Returns once the move's snapshot is safe, and some of it has crossed.
fn begin(lab: &Lab, chain: &Chain, command: &str) -> Process {
    lab.control(SLOW).succeeded();
    let (before, safe) = (lab.wide_area_bytes(), chain.status()["snapshots"]["safe"].take());
    let moving = lab.spawn_causeway(&format!("--json {command} --link-mbit 4"));
    eventually("the move has its snapshot", || chain.status()["snapshots"]["safe"] != safe);
    eventually("images cross", || lab.wide_area_bytes() > before + 1_000_000);
    moving
}

fn end(lab: &Lab, moving: &Process) {
    lab.control(FAST).succeeded();
    Resize(moving.wait()).done();
}

fn nodes_in_east(lab: &Lab) -> Vec<String> {
    let seats = lab.seats("job").into_iter().filter(|seat| seat.domain == "east");
    let mut nodes = Vec::from_iter(seats.map(|seat| seat.node));
    nodes.sort();
    nodes.dedup();
    nodes
}

#[test]
fn a_move_out_outlives_a_target_and_the_way_back_a_source_and_a_target() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000 --history record", 10);
    chain.is_protected();
    let moving = begin(&lab, &chain, "move job 2-9:east");
    lab.pause("east-0");
    end(&lab, &moving);
    let nodes = nodes_in_east(&lab);
    assert!(
        nodes.len() == 8 && !nodes.contains(&"east-0".into()),
        "a spare is missing from {nodes:?}"
    );
    assert_eq!(chain.rollbacks(), 0);
    chain.progresses();

    lab.causeway("snapshot job").succeeded();
    let moving = begin(&lab, &chain, "shrink job east");
    let snapshot = format!("rolls back to snapshot {}", chain.status()["snapshots"]["safe"]);
    lab.pause(&nodes[0]);
    lab.kill("home-3");
    end(&lab, &moving);
    assert!(nodes_in_east(&lab).is_empty());
    chain.progresses();
    chain.finish().said(&snapshot);
    lab.check("record");
}

#[test]
fn what_has_crossed_does_not_cross_again_after_a_source_is_lost() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000", 10);
    chain.is_protected();
    let shrink = |loses_source: bool| {
        lab.resize("move job 2-9:east --link-mbit 4").done();
        lab.causeway("snapshot job").succeeded();
        // A refresh of home's copy would be counted too.
        eventually("home is up to date", || {
            let snapshots = chain.status()["snapshots"].take();
            snapshots["at_home"] == snapshots["safe"]
        });
        let victim = loses_source.then(|| nodes_in_east(&lab).remove(0));
        // The link drops megabytes as its rate falls, and how many is chance.
        let before = lab.delivered_bytes();
        let moving = begin(&lab, &chain, "shrink job east");
        victim.iter().for_each(|node| lab.pause(node));
        // The others' images arrive long before the node is given up.
        end(&lab, &moving);
        let crossed = lab.delivered_bytes() - before;
        victim.iter().for_each(|node| lab.resume(node));
        crossed
    };
    let undisturbed = shrink(false);
    // The relay may have taken the victim's whole image by the pause, and the move then needs no rollback.
    let has_rolled_back = (0..10).any(|_| {
        let crossed = shrink(true);
        assert!(crossed < undisturbed * 5 / 4, "{crossed} bytes after {undisturbed}");
        chain.rollbacks() > 0
    });
    assert!(has_rolled_back);
    assert_eq!(chain.rollbacks(), 1);
    chain.finish();
}

#[test]
fn a_notice_does_not_wait_for_a_move() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000", 10);
    lab.resize("move job 1:east-9").done();
    lab.causeway("snapshot job").succeeded();
    let moving = begin(&lab, &chain, "move job 2-5:east-0 6-9:east-1");
    lab.control("set --mbit 2").succeeded();
    let drains =
        ["east-0", "east-9"].map(|node| lab.spawn(node, "causeway drain --self --deadline 30"));
    for drain in drains {
        drain.wait().succeeded();
    }
    assert!(moving.is_running());
    ["east-0", "east-9"].into_iter().for_each(|node| lab.kill(node));
    end(&lab, &moving);
    assert_eq!(nodes_in_east(&lab), ["east-1"]);
    chain.progresses();
    chain.finish().said("asked to be drained during a move");
}

#[test]
fn a_move_without_a_snapshot_gives_way_to_a_notice_and_is_then_done() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots off", 10);
    lab.resize("move job 0:east-8 1:east-9").done();
    lab.control("set --mbit 2").succeeded();
    let before = lab.wide_area_bytes();
    let moving = lab.spawn_causeway("--json move job 2-9:east-0 --link-mbit 2");
    eventually("images cross", || lab.wide_area_bytes() > before + 500_000);
    let drain = lab.spawn("east-9", "causeway drain --self --deadline 30");
    moving.wait_for("east-9 asked to be drained");
    end(&lab, &moving);
    drain.wait().succeeded();
    assert_eq!(nodes_in_east(&lab), ["east-0", "east-8"]);
    // The refused try stood for as long as a notice waits, in the phase of the first move.
    let report = lab.causeway("--json report job").succeeded().json();
    assert!(report["phases"][1]["stall_seconds"].as_f64() > Some(4.0), "{report}");
    chain.finish();
}

#[test]
fn a_refresh_of_homes_copy_gives_way_to_a_rank_that_comes_home_and_then_goes_on() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 3600 --on home:1,east:8", 9);
    chain.is_protected();
    let snapshots = |key: &str| chain.status()["snapshots"][key].take();
    let first = snapshots("at_home");
    lab.control(SLOW).succeeded();
    lab.causeway("snapshot job").succeeded();
    let refreshed = snapshots("safe");
    eventually("it is sent home", || snapshots("going_home") == refreshed);
    let moving = lab.spawn_causeway("--json move job 4:home --link-mbit 4");
    // The refresh goes on at the commit, and may end before the command does.
    eventually("the move is committed", || {
        let status = chain.status();
        assert_eq!(status["snapshots"]["at_home"], first, "{status}");
        status["epoch"] == 1
    });
    end(&lab, &moving);
    eventually("it has arrived", || snapshots("at_home") == refreshed);
    lab.cut("east");
    lab.causeway("shrink job east --abandon").succeeded();
    chain.progresses();
    chain.finish().said(&format!("rolls back to snapshot {refreshed}"));
}
