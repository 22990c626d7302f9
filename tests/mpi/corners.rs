//! Corners of the standard that the outside suites do not reach.

use std::process::Command;

use causeway_embedded_library::install;
use causeway_harness::{Lab, Process, eventually};

use crate::{program, three_domains};

const SPREAD: &str = "--on home:1,east:1,west:1 -n 3";
const ANOTHER_JOB: &str = "the port is in another job";

#[test]
fn communicators_windows_buffers_and_ports() {
    let lab = three_domains();
    let job = lab.run(&format!("{SPREAD} {}", program("corners.c")));
    job.wait().succeeded().said("the_call_names: ok");
}

#[test]
fn files_that_are_served_from_afar() {
    let lab =
        Lab::up("--domain home:1 --domain east:1 --domain west:1 --rtt-ms 4 --private-files .");
    let job = lab.run(&format!("{SPREAD} {}", program("files.c")));
    job.wait().succeeded().said("its_elements: ok");
}

#[test]
#[ignore = "takes 9 GB of memory and 4 GB of disk"]
fn counts_beyond_an_int() {
    let lab = three_domains();
    lab.run(&format!("--on home:2 -n 2 {}", program("large.c")))
        .wait()
        .succeeded()
        .said("file: ok");
}

#[test]
fn an_abort_ends_even_an_elastic_job_from_wherever_it_is_called() {
    let (lab, fatal) = (three_domains(), program("fatal.c"));
    for case in ["abort_from_a_signal_handler", "abort_from_an_operation"] {
        let job = lab.run(&format!("--elastic {SPREAD} {fatal} {case}"));
        job.wait().exited(42).said("aborted the job with code 42");
    }
}

#[test]
fn an_error_on_the_world_is_fatal_whatever_the_handler_of_self() {
    let lab = three_domains();
    let job = lab.run(&format!("{SPREAD} {} the_world_keeps_its_own_handler", program("fatal.c")));
    job.wait().exited(6).said("there is no rank 17");
}

#[test]
fn the_status_of_a_waiting_rank_leaves_out_the_librarys_own_services() {
    let lab = three_domains();
    let _job = lab.run(&format!("--name j -n 1 {} wait_for_a_message", program("fatal.c")));
    let mut status = String::new();
    eventually("rank 0 waits", || {
        status = lab.causeway("status j").stdout;
        status.contains("tag 999")
    });
    assert!(!status.contains("any member"), "{status}");
}

#[test]
fn ranks_that_have_moved_can_share_a_window() {
    let lab = three_domains();
    let job = lab.run(&format!("--name j --hosts home-0:3 -n 3 {}", program("shared.c")));
    job.wait_for("ready");
    lab.resize("move j 0-2:east-1").done();
    lab.write("moved", "");
    job.wait().succeeded();
}

#[test]
fn two_jobs_learn_at_once_that_they_cannot_connect() {
    let (lab, strangers) = (three_domains(), program("strangers.c"));
    let server = lab.run(&format!("--name server -n 1 {strangers} server"));
    server.wait_for("listening");
    lab.run(&format!("--name client -n 1 {strangers} client")).wait().succeeded().said(ANOTHER_JOB);
    server.wait().succeeded().said(ANOTHER_JOB);
}

#[test]
fn two_programs_that_were_started_by_hand_are_two_jobs() {
    let folder = tempfile::tempdir().unwrap();
    let environment = install(folder.path()).unwrap().environment(|_| None);
    let start = |role| {
        let mut command = Command::new(program("strangers.c").0);
        command.arg(role).envs(environment.clone()).current_dir(&folder);
        Process::start(command)
    };
    let server = start("server");
    server.wait_for("listening");
    start("client").wait().succeeded().said(ANOTHER_JOB);
    server.wait().succeeded();
}
