//! More nodes than a domain's copies cover, and whole clouds.

use causeway_harness::eventually;

use super::lab;
use crate::chain::Chain;
use crate::{SPREAD, images};

const EAST: [&str; 4] = ["east-0", "east-1", "east-2", "east-3"];

#[test]
fn homes_copy_is_used_when_too_many_nodes_go_at_once() {
    let lab = lab();
    let chain = Chain::start(&lab, SPREAD, 5);
    chain.is_protected();
    lab.causeway("snapshot job").succeeded();
    EAST[..3].iter().for_each(|node| lab.kill(node));
    chain.goes_on_without(&EAST[..3]);
    chain.finish();
}

#[test]
fn homes_copy_is_refreshed_by_the_clock_and_a_lost_cloud_goes_back_to_the_new_one() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000", 5);
    chain.is_protected();
    lab.resize("move job 1-4:east").done();
    lab.causeway("snapshot job").succeeded();
    let newest = chain.status()["snapshots"]["safe"].clone();
    // The budget's wait is twenty times the move's, and so has no bound but the test runner's.
    while chain.status()["snapshots"]["at_home"] != newest {
        chain.progresses();
    }
    EAST.iter().for_each(|node| lab.kill(node));
    chain.goes_on_without(&EAST);
    chain.finish().said(&format!("rolls back to snapshot {newest}"));
}

#[test]
fn a_cut_is_waited_for_until_the_cloud_is_abandoned_and_its_return_does_no_harm() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots auto", 7);
    lab.resize("grow job east --spread").done();
    chain.progresses();
    lab.cut("east");
    lab.causeway("snapshot job").exited(3).said("cut off");
    assert_eq!(chain.rollbacks(), 0);

    lab.causeway("shrink job east --abandon").succeeded().said("free to switch off: east-0");
    chain.goes_on_without(&EAST);
    lab.heal();
    lab.wait_until_ready();
    chain.progresses();
    for node in EAST {
        eventually("the node has dropped the job", || images(&lab, node) == 0);
    }
    chain.finish().said("abandoned east");
}

#[test]
fn a_cloud_is_not_abandoned_without_a_snapshot() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots off --on home:1,east:2", 3);
    lab.causeway("shrink job east --abandon").exited(3).said("home has no snapshot");
    lab.causeway("shrink job home --abandon").exited(1).said("home cannot be abandoned");
    lab.causeway("shrink job east:1 --abandon").exited(1).said("whole domains");
    chain.progresses();
    chain.finish();
}
