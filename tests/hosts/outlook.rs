//! `run` says early what would keep a job at home.

use causeway_harness::Lab;

use crate::Stepper;

#[test]
fn run_warns_unasked_of_ranks_that_could_not_burst() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    let start = |line| {
        let mut job = Stepper::start(&lab, "sharers", line);
        job.step();
        job
    };
    let free = start("--ranks-per-host 1 -n 3 PROGRAM peek");
    let tied = start("--ranks-per-host 2 -n 3 PROGRAM peek");
    assert_eq!(
        tied.run.wait_for("could not burst"),
        "causeway: warning: 2 of 3 ranks could not burst now, and the job could have no snapshot. \
         Rank 0: it and rank 1 reach each other by process_vm_readv, process_vm_writev or a pidfd; \
         --ranks-per-host 1 avoids that"
    );
    // It began first, so it has had the same looks.
    assert_eq!(free.run.stderr(), "");
    tied.finish();
    free.finish();
}
