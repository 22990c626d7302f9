//! A job goes only to its own nodes, and a node is called free only when no job holds it.

use std::collections::BTreeSet;

use causeway_harness::{Lab, Resize, compile, example};

use crate::{assert_same_bits, domains, nodes};

fn listed(resize: &Resize, key: &str) -> Vec<String> {
    serde_json::from_value(resize.0.json()["plan"][key].clone()).unwrap()
}

/// Every node that the job has had a rank on.
fn ever_used(lab: &Lab, job: &str) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(lab.epochs(job).concat().into_iter().map(|seat| seat.node)))
}

fn fill_memory(lab: &Lab, node: &str) {
    lab.write("meminfo", "MemTotal: 64000000 kB\nMemAvailable: 1000 kB\n");
    lab.exec(node, "mount --bind meminfo /proc/meminfo").succeeded();
}

#[test]
fn a_job_that_was_started_on_named_nodes_keeps_to_them_at_home() {
    let lab = Lab::up("--domain home:4 --domain east:1 --rtt-ms 10");
    let other = lab.run("--name other --hosts home-2,home-3 -n 1 sh -c 'echo up; exec sleep 600'");
    let ring = format!("{} --stop-file stop", example("elastic"));
    let job = lab.run(&format!("--name j --elastic=1 --hosts home-0:3,home-1 -n 3 {ring}"));
    other.wait_for("up");
    job.wait_for("ranks 3");

    lab.resize("move j 0-2:east").done();
    lab.resize("shrink j east").done();
    lab.resize("move j 0-2:east").done();
    lab.resize("move j 0-2:home").done();
    lab.resize("join j home:3").done();
    lab.resize("grow j home --spread").done();
    assert_eq!(ever_used(&lab, "j"), ["east-0", "home-0", "home-1"]);

    lab.resize("move j 0:home-3").done();
    assert_eq!(nodes(&lab, "j")[0], "home-3");
    lab.write("stop", "");
    job.wait().succeeded().said("elastic: ok");
}

#[test]
fn spawned_ranks_keep_to_the_allocation_too() {
    let lab = Lab::up("--domain home:3");
    let family = compile("tests/mpi/programs/family.c");
    lab.write("stop", "");
    lab.run(&format!("--name j --hosts home-1 -n 2 {family} home")).wait().succeeded();
    assert_eq!(ever_used(&lab, "j"), ["home-1"]);
}

#[test]
fn a_node_is_called_free_only_when_no_job_holds_it() {
    let lab = Lab::up("--domain home:1 --domain east:4 --rtt-ms 10");
    let other = lab.run("--name other --hosts east-0,east-3 -n 2 sh -c 'echo up; exec sleep 600'");
    let model = format!("-n 2 {} --work 4", example("coupled"));
    let job = lab.run(&format!("--name j {model} --stop-file stop"));
    other.wait_for_lines("up", 2);
    job.wait_for("step 2");

    let grown = lab.resize("grow j east --spread");
    assert_eq!(grown.0.json()["spare_nodes"][0], "east-1");
    assert_eq!(listed(&grown, "unused_nodes"), ["east-2"]);
    grown.done();
    lab.resize("move j 0:east-1").done();
    let planned = lab.resize("shrink j east --dry-run");
    assert_eq!(listed(&planned, "released_nodes"), ["east-1", "east-2"]);
    let refused = lab.resize("shrink j east --deadline 0.001");
    assert_eq!(listed(&refused, "released_nodes"), [""; 0]);
    refused.refused();

    let shrunk = lab.resize("shrink j east");
    assert_eq!(listed(&shrunk, "released_nodes"), ["east-1", "east-2"]);
    shrunk.done();
    assert_same_bits(&lab, &job, &model);
}

#[test]
fn an_offer_that_is_no_longer_used_is_dropped() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 10");
    let model = format!("-n 3 {} --work 4", example("coupled"));
    let job = lab.run(&format!("--name j {model} --stop-file stop"));
    job.wait_for("step 2");
    lab.resize("grow j east --spread").done();
    lab.resize("move j 0-2:home").done();
    lab.cut("east");
    lab.resize("move j 0-2:home-0").done();
    assert_same_bits(&lab, &job, &model);
}

#[test]
fn ranks_pass_over_a_node_that_has_no_memory_free() {
    let lab = Lab::up("--domain home:3 --domain east:2 --domain west:1 --rtt-ms 10");
    ["home-0", "east-0"].into_iter().for_each(|node| fill_memory(&lab, node));
    let model = format!("-n 4 {} --work 4 --memory 10", example("coupled"));
    let job = lab.run(&format!("--name j --on west:4 {model} --stop-file stop"));
    job.wait_for("step 2");

    lab.resize("grow j east --spread").done();
    lab.resize("shrink j west").done();
    lab.resize("move j 0-3:east").done();
    lab.resize("shrink j east").done();
    assert_eq!(domains(&lab, "j"), "hhhh");
    assert_eq!(ever_used(&lab, "j"), ["east-1", "home-1", "home-2", "west-0"]);
    lab.resize("move j 0:east-0").refused().said("of memory free");
    assert_same_bits(&lab, &job, &model);
}

#[test]
fn shrink_by_name_moves_only_that_nodes_ranks_and_keeps_them_in_their_domain() {
    let lab = Lab::up("--domain home:1 --domain east:3 --rtt-ms 10");
    let model = format!("-n 4 {} --work 4", example("coupled"));
    let job = lab.run(&format!("--name j --on home:1,east:3 {model} --stop-file stop"));
    job.wait_for("step 2");
    let shrunk = lab.resize("shrink j east-1");
    assert_eq!(listed(&shrunk, "released_nodes"), ["east-1"]);
    shrunk.done();
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-0", "east-0", "east-2"]);
    lab.causeway("shrink j east-0:2").exited(1).said("takes no count");
    lab.causeway("shrink j east-9").exited(1).said("no domain or live node");
    lab.resize("shrink j EAST-0 east/east-2").done();
    assert_eq!(domains(&lab, "j"), "hhhh");
    assert_same_bits(&lab, &job, &model);
}

#[test]
fn resizes_that_overlap_take_turns() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 100");
    let model = format!("-n 4 {} --work 4 --memory 10", example("coupled"));
    let job = lab.run(&format!("--name j {model} --stop-file stop"));
    job.wait_for("step 2");
    let moves =
        [1, 2, 3].map(|rank| lab.spawn_causeway(&format!("move j {rank}:east --deadline 100")));
    moves.iter().for_each(|command| drop(command.wait().succeeded()));
    assert_eq!(domains(&lab, "j"), "heee");
    assert_same_bits(&lab, &job, &model);
}
