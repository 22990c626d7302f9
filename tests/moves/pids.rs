//! No rank starts with the pid of one that lives elsewhere in the cluster.

use std::collections::BTreeSet;

use causeway_harness::{Lab, Process, compile_with};

use crate::finish;

const RANKS: usize = 16;

fn pids(job: &Process, count: usize) -> BTreeSet<u32> {
    let lines = job.wait_for_lines("pid ", count);
    lines.iter().map(|line| line["pid ".len()..].parse().unwrap()).collect()
}

/// Makes home-0 hand out these pids next, as a wrap of its counter or a reboot would.
fn rewind(lab: &Lab, pids: &BTreeSet<u32>) {
    let last = pids.first().unwrap() - 1;
    lab.write("rewind", &format!("echo {last} >/proc/sys/kernel/ns_last_pid"));
    lab.exec("home-0", "sh rewind").succeeded();
}

#[test]
fn a_joiner_or_another_jobs_rank_gets_no_pid_of_a_moved_rank() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    let program = compile_with("tests/moves/programs/pids.c", &["-g"]);
    let job = lab.run(&format!("--name j --elastic=1 -n {RANKS} {program}"));
    let moved = pids(&job, RANKS);
    lab.resize(&format!("move j 0-{}:east-0", RANKS - 1)).done();

    // Jobs take their pids from four classes in turn.
    for _ in 0..4 {
        rewind(&lab, &moved);
        let other = lab.run(&format!("-n {RANKS} {program} once"));
        assert_eq!(&pids(&other, RANKS) & &moved, BTreeSet::new());
        other.wait().succeeded();
    }

    rewind(&lab, &moved);
    lab.resize(&format!("join j home:{RANKS}")).done();
    assert_eq!(pids(&job, 2 * RANKS).len(), 2 * RANKS);
    lab.resize(&format!("move j 0-{}:home-0", RANKS - 1)).done();
    finish(&lab, &job);
}
