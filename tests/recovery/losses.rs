//! Single nodes, and pairs of them.

use causeway_harness::{Lab, eventually};

use super::lab;
use crate::chain::Chain;
use crate::{SPREAD, images};

fn protected(lab: &Lab) -> Chain<'_> {
    let chain = Chain::start(lab, SPREAD, 5);
    chain.is_protected();
    chain
}

#[test]
fn a_burst_loses_a_node_and_comes_home() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots auto", 7);
    assert!(chain.status()["snapshots"]["safe"].is_null());
    lab.resize("grow job east --spread").done();
    // No wait: a job is protected from the moment that its resize is done.
    lab.kill("east-1");
    chain.goes_on_without(&["east-1"]);
    lab.resize("shrink job east").done();
    ["east-0", "east-2", "east-3"].iter().for_each(|node| lab.kill(node));
    lab.kill("home-0");
    chain.goes_on_without(&["home-0"]);
    assert_eq!(chain.rollbacks(), 2);
    chain.finish().said("east-1 stopped answering");
}

#[test]
fn any_two_nodes_may_go_at_once() {
    let lab = lab();
    let chain = protected(&lab);
    ["east-0", "east-2"].iter().for_each(|node| lab.kill(node));
    chain.goes_on_without(&["east-0", "east-2"]);
    assert_eq!(lab.seats("job").iter().filter(|seat| seat.domain == "east").count(), 4);
    chain.finish();
}

#[test]
fn a_clouds_only_node_and_one_at_home_cost_no_more_than_the_last_snapshot() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000 --on home:1,east:1", 2);
    chain.is_protected();
    lab.causeway("snapshot job").succeeded();
    let last = chain.status()["snapshots"]["safe"].clone();
    let nodes = Vec::from_iter(lab.seats("job").into_iter().map(|seat| seat.node));
    nodes.iter().for_each(|node| lab.kill(node));
    chain.goes_on_without(&[&nodes[0], &nodes[1]]);
    chain.finish().said(&format!("rolls back to snapshot {last}"));
}

#[test]
fn a_node_that_restarts_with_an_empty_disk_gets_its_rank_back() {
    let lab = lab();
    let chain = protected(&lab);
    lab.kill("east-3");
    lab.control("start east-3 --wipe");
    chain.job.wait_until("a rollback", || chain.rollbacks() > 0);
    chain.progresses();
    chain.finish();
}

#[test]
fn paused_nodes_that_were_given_up_return_and_do_no_harm() {
    let lab = lab();
    let chain = protected(&lab);
    let home = lab.seats("job")[0].node.clone();
    let nodes = [home.as_str(), "east-1"];
    nodes.iter().for_each(|node| lab.pause(node));
    chain.goes_on_without(&nodes);
    nodes.iter().for_each(|node| lab.resume(node));
    chain.progresses();
    eventually("the cloud's node has dropped the job", || images(&lab, "east-1") == 0);
    chain.finish();
}

#[test]
fn a_second_loss_during_the_recovery() {
    let lab = lab();
    let chain = protected(&lab);
    lab.control("set --rtt-ms 500");
    lab.kill("east-0");
    chain.job.wait_until("a rollback", || chain.rollbacks() > 0);
    // The node that was to take the lost rank.
    let nodes = Vec::from_iter(lab.seats("job").into_iter().map(|seat| seat.node));
    let heir = nodes.iter().find(|node| nodes.iter().filter(|other| other == node).count() > 1);
    let heir = heir.expect("a node has two ranks");
    lab.kill(heir);
    lab.control("set --rtt-ms 10");
    chain.goes_on_without(&["east-0", heir]);
    chain.finish();
}

#[test]
fn a_loss_during_a_snapshot() {
    let lab = lab();
    let chain = protected(&lab);
    lab.pause("east-2");
    let snapshot = lab.spawn_causeway("snapshot job");
    chain.goes_on_without(&["east-2"]);
    lab.kill("east-2");
    // It was either dropped, or had yet to begin and is taken after the rollback.
    assert!([0, 3].contains(&snapshot.wait().code));
    chain.finish();
}

#[test]
fn a_loss_during_the_first_move_out() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots auto", 3);
    lab.control("set --rtt-ms 400");
    let phases = lab.spawn_causeway("lab phases job");
    phases.wait_for("idle");
    let command = lab.spawn_causeway("move job 1:east-0 2:east-1");
    command.wait_until("the commit", || {
        !phases.lines_with("adopting").is_empty() || !command.is_running()
    });
    lab.kill("east-0");
    lab.control("set --rtt-ms 10");
    chain.goes_on_without(&["east-0"]);
    assert!([0, 4].contains(&command.wait().code));
    chain.finish();
}

#[test]
fn a_node_that_shuts_down_in_good_order_is_a_loss_too() {
    let lab = lab();
    let chain = protected(&lab);
    assert!(lab.signal_named("east-1", "chain", "TERM"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    lab.kill("east-1");
    chain.goes_on_without(&["east-1"]);
    chain.finish();
}

#[test]
fn a_rank_that_is_killed_alone_still_ends_the_job() {
    let lab = lab();
    let chain = protected(&lab);
    assert!(lab.signal_named("east-1", "chain", "KILL"));
    chain.job.wait().exited(137).said("on east-1 was killed by signal 9");
    assert_eq!(chain.rollbacks(), 0);
}
