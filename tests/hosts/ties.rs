//! Ranks that share something are never parted, and ranks that are parted never seem to share.

use causeway_harness::Lab;

use crate::Stepper;

const LAB: &str = "--domain home:2 --domain east:2 --rtt-ms 10 --private-files .";
const ADVICE: &str = "--ranks-per-host 1";

/// Each way of `sharers.c` that keeps its ranks where they are, and what the refusal says.
const TIES: [(&str, &str); 3] = [
    ("mutex", "inherits priorities"),
    ("queue", "use message queues"),
    ("peek", "process_vm_readv"),
];

/// The same for the ways whose ranks move together, and the refusal to part them.
const GROUPS: [(&str, &str); 9] = [
    ("shmget", "shares memory with rank"),
    ("semget", "shares memory with rank"),
    ("window", "shares memory with rank"),
    ("segment", "shares memory with rank"),
    ("semaphore", "shares memory with rank"),
    ("kill", "signals with rank"),
    ("sigqueue", "signals with rank"),
    ("raw", "signals with rank"),
    ("command", "signals with rank"),
];

fn ways() -> impl Iterator<Item = &'static str> {
    TIES.into_iter().chain(GROUPS).map(|(way, _)| way).chain(["file"])
}

fn start(lab: &Lab, way: &str, options: &str) -> Stepper {
    Stepper::start(lab, "sharers", &format!("--name {way} --hosts home-0 {options} PROGRAM {way}"))
}

#[test]
fn tied_ranks_are_refused_and_run_on() {
    let lab = Lab::up(LAB);
    for (way, cause) in TIES {
        let mut job = start(&lab, way, "-n 2");
        job.step();
        for ranks in ["0", "1", "0-1"] {
            lab.resize(&format!("move {way} {ranks}:east-0")).refused().said(cause).said(ADVICE);
        }
        lab.resize(&format!("grow {way} east --spread")).refused().said(cause).said(ADVICE);
        lab.causeway(&format!("snapshot {way}")).failed().said(cause).said(ADVICE);
        job.step();
        job.finish();
    }
}

#[test]
fn ranks_that_share_memory_or_signals_move_together_and_only_so() {
    let lab = Lab::up(LAB);
    for (way, cause) in GROUPS {
        let mut job = start(&lab, way, "-n 2");
        // Only a keeper sees these, and it watches a rank at home from its first snapshot.
        if ["raw", "command"].contains(&way) {
            lab.causeway(&format!("snapshot {way}")).succeeded();
        }
        for place in ["east-0", "home-1"] {
            job.step();
            for rank in 0..2 {
                let refusal = lab.resize(&format!("move {way} {rank}:{place}")).refused();
                refusal.said(cause).said(ADVICE);
            }
            lab.resize(&format!("move {way} 0-1:{place}")).done();
            lab.causeway(&format!("snapshot {way}")).succeeded();
        }
        job.step();
        job.finish();
    }
}

#[test]
fn a_spread_moves_tied_ranks_whole() {
    let lab = Lab::up(LAB);
    let mut job = start(&lab, "kill", "--ranks-per-host 2 -n 6");
    job.step();
    lab.resize("grow kill east --spread").done();
    let nodes = Vec::from_iter(lab.seats("kill").into_iter().map(|seat| seat.node));
    assert_eq!(nodes, ["home-0", "home-0", "east-0", "east-0", "east-1", "east-1"]);
    job.step();
    job.finish();
}

#[test]
fn a_segment_that_only_its_maker_has_used_ties_nobody() {
    let lab = Lab::up(LAB);
    let mut job = start(&lab, "nothing", "-n 4");
    job.step();
    lab.resize("move nothing 1-2:east-0").done();
    job.step();
    job.finish();
}

#[test]
fn small_hosts_share_nothing_with_each_other() {
    let lab = Lab::up(LAB);
    for way in ways() {
        let mut job = start(&lab, way, "--ranks-per-host 2 -n 5");
        job.step();
        job.finish();
    }
}

#[test]
fn ranks_that_are_alone_on_their_hosts_move() {
    let lab = Lab::up(LAB);
    for way in ways() {
        let mut job = start(&lab, way, "--ranks-per-host 1 -n 3");
        job.step();
        lab.resize(&format!("move {way} 1-2:east-0")).done();
        job.step();
        lab.causeway(&format!("snapshot {way}")).succeeded();
        job.finish();
    }
}

#[test]
fn a_first_use_after_parting_reunites_the_ranks_or_stops_the_job() {
    let lab = Lab::up(LAB);
    for (way, mover) in ways().flat_map(|way| [(way, 0), (way, 1)]) {
        let mut job = start(&lab, way, "-n 2");
        lab.resize(&format!("move {way} {mover}:east-0")).done();
        if way == "window" {
            job.step();
            job.finish();
        } else {
            job.run.write_input("\n");
            let ended = job.run.wait().failed().said("is stopped").said(ADVICE);
            assert!(!ended.stderr.contains("WRONG"), "{way}: {}", ended.stderr);
        }
    }
}
