//! Pids, thread ids and System V keys mean the same after a move or a rollback, or the job is stopped.

use causeway_harness::{Lab, compile_with};

use crate::Stepper;

const LAB: &str = "--domain home:3";

/// Takes a step at home, one after these moves, and that one and another after the loss of `home-1`.
fn outlives_a_move_and_a_loss(lab: &Lab, line: &str, moves: &str) {
    let line = format!("--name j --snapshots 3600 --hosts home-0,home-1,home-2 -n 2 {line}");
    let mut job = Stepper::start(lab, "numbers", &line);
    job.step();
    lab.resize(&format!("move j {moves}")).done();
    lab.causeway("snapshot j").succeeded();
    job.step();
    lab.kill("home-1");
    job.run.wait_for("runs again");
    job.step();
    job.finish();
}

#[test]
fn a_rank_and_its_wrapper_know_processes_and_threads_by_the_same_ids() {
    let lab = Lab::up(LAB);
    let polls = "$1 neighbour <&0 & while kill -0 $! 2>&-; do sleep 0.1; done; wait $!";
    lab.write("wrapper", polls);
    outlives_a_move_and_a_loss(&lab, "--ppn 2 bash wrapper PROGRAM", "0-1:home-1");
}

#[test]
fn a_childs_processor_time_counts_however_it_is_waited_for() {
    outlives_a_move_and_a_loss(&Lab::up(LAB), "--ppn 1 PROGRAM child", "0:home-2");
}

#[test]
fn a_hosts_only_rank_has_the_keys_of_its_own_timeline() {
    for hosts in ["--ppn 1", "--ppn 1 --ranks-per-host 1"] {
        outlives_a_move_and_a_loss(&Lab::up(LAB), &format!("{hosts} PROGRAM keys"), "0:home-2");
    }
}

#[test]
fn a_scripts_key_stops_moved_ranks_and_never_looks_unused() {
    let lab = Lab::up(LAB);
    let program = compile_with("tests/hosts/programs/numbers.c", &["-pthread"]);
    lab.exec("home-0", &format!("{program} script")).succeeded();
    for last in 0..2 {
        let line = format!("--name j{last} --hosts home-0 -n {} PROGRAM asks", last + 1);
        let job = Stepper::start(&lab, "numbers", &line);
        lab.resize(&format!("move j{last} 0-{last}:home-1")).done();
        job.run.write_input("\n");
        job.run.wait().failed().said("key 0x5c00 of an object on its first node");
    }
}

#[test]
fn a_closed_queue_holds_its_rank_until_it_is_removed() {
    let lab = Lab::up(LAB);
    let line = "--name j --hosts home-0 --ranks-per-host 1 -n 1 PROGRAM queue";
    let mut job = Stepper::start(&lab, "numbers", line);
    job.step();
    lab.resize("move j 0:home-1").refused().said("message queue (/tasks");
    job.step();
    lab.resize("move j 0:home-1").done();
    job.finish();
}
