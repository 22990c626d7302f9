//! What cannot move is refused with its cause, and runs on.

use causeway_harness::{Lab, Process};

use crate::{finish, program};

#[test]
fn a_socket_a_child_and_a_file_on_a_local_disk_are_named() {
    // A file in a temporary directory would follow its rank.
    let private = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let folder = private.path().display();
    let lab =
        Lab::up(&format!("--domain home:1 --domain east:1 --rtt-ms 10 --private-files {folder}"));
    let job =
        lab.run(&format!("--name j -n 4 {} socket child write:{folder}/log", program("holder")));
    job.wait_for("ready");
    lab.resize("move j 0:east").refused().said("is a socket");
    lab.resize("move j 1:east").refused().said("child process");
    lab.resize("move j 2-3:east").refused().said("not on storage that the target shares");
    assert_eq!(lab.epochs("j").len(), 1);

    lab.write("drop", "");
    job.wait_for_lines("dropped", 4);
    lab.resize("move j 0-3:east").done();
    finish(&lab, &job);
}

#[test]
fn grow_plans_around_a_rank_that_cannot_move() {
    let lab = Lab::up("--domain home:1 --domain east:3 --rtt-ms 10");
    let job =
        lab.run(&format!("--name j -n 4 {} nothing nothing nothing socket", program("holder")));
    job.wait_for("ready");
    lab.resize("grow j east --spread").done();
    let seats = lab.seats("j");
    assert!(seats[3].domain == "home" && seats.iter().any(|seat| seat.domain == "east"));
    finish(&lab, &job);
}

#[test]
fn a_lesser_cpu_is_refused_unless_the_job_keeps_to_a_baseline() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    lab.kill("east-0");
    let mut start = lab.lab_command("start");
    start.arg("east-0").env("CAUSEWAY_NODE_CPU", "x86-64-v2,aes,pclmulqdq");
    Process::start(start).wait().succeeded();
    // A job that has run there proves that the log has the new agent's facts.
    causeway_harness::eventually("east-0 is back", || {
        lab.run("--on east:1 -n 1 true").wait().code == 0
    });

    let holder = program("holder");
    let free = lab.run(&format!("--name free -n 2 {holder}"));
    let held = lab.run(&format!("--name held --cpu-baseline x86-64-v2 -n 2 {holder}"));
    free.wait_for("ready");
    held.wait_for("ready");
    lab.resize("move free 1:east").refused().said("CPU lacks");
    lab.resize("move held 1:east").done();
    lab.resize("move held 1:home").done();
    finish(&lab, &free);
    finish(&lab, &held);
}

#[test]
fn a_wrapper_may_exec_or_wait() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    let holder = program("holder");
    lab.write("replaces", &format!("exec {holder} > output"));
    lab.write("waits", &format!("{holder}; echo $? $$ >> after"));
    let job = lab.run("--name j -n 1 sh waits : -n 1 sh replaces : -n 2 bash replaces");
    job.wait_for("ready");
    lab.resize("move j 0-3:east").done();
    finish(&lab, &job);
    let after = std::fs::read_to_string(lab.path("after")).unwrap();
    assert!(after.starts_with("0 ") && after.lines().count() == 1, "{after}");
}

#[test]
fn a_rank_never_goes_on_in_another_file_of_the_same_name() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10 --private-files .");
    let job = lab.run(&format!("--name j --on east:1 -n 1 {} write:log", program("holder")));
    job.wait_for("ready");
    std::fs::rename(lab.path("log"), lab.path("log.1")).unwrap();
    lab.write("log", "");
    lab.resize("move j 0:home").refused().said("renamed or replaced");
    lab.write("drop", "");
    job.wait_for("dropped");
    lab.resize("move j 0:home").done();
    finish(&lab, &job);
}
