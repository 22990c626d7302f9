//! What commands say of names, limits and faults.

use causeway_harness::{Lab, compile, eventually};

use crate::{ensemble, finish, live, nodes};

#[test]
fn a_node_that_is_silent_or_cut_off_is_not_called_unknown() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10");
    let job = ensemble(&lab, "--name j", 2);
    lab.kill("east-1");
    eventually("east-1 is unlisted", || live(&lab, "east").len() == 1);
    lab.resize("move j 1:east-1").refused().said("node east-1 does not answer");
    lab.resize("shrink j east-1").done();
    lab.cut("east");
    eventually("east is cut off", || live(&lab, "east").is_empty());
    lab.resize("move j 1:east-0").refused().said("domain east is cut off");
    lab.causeway("move j 1:east-7").exited(1).said("no domain or live node");
    finish(&lab, &job);
}

#[test]
fn a_host_file_for_another_launcher_is_understood() {
    let lab = Lab::up("--domain home:3");
    lab.write("hosts", "HOME-2:2 ifhn=10.0.1.3\nhome-0.hpc.example.org slots=1 max_slots=1\n");
    lab.run("--name j --hostfile hosts -n 3 true").wait().succeeded();
    assert_eq!(nodes(&lab, "j"), ["home-2", "home-2", "home-0"]);
    lab.run("--hostfile hosts -n 6 true").wait().exited(1).said("more ranks than its max_slots");
}

#[test]
fn too_many_ranks_for_a_node_are_refused_before_any_starts() {
    let lab = Lab::up("--domain home:1");
    lab.run("--name big -n 2048 touch started").wait().exited(1).said("at most 2047");
    let job = ensemble(&lab, "--name j --elastic=1", 1);
    lab.resize("join j home:2047").refused().said("home-0 would have 2048");
    assert!(!lab.path("started").exists());
    finish(&lab, &job);
}

#[test]
fn registrars_that_lost_their_disks_under_a_job_are_named_as_the_cause() {
    let lab = Lab::up("--domain home:1 --registrars 1");
    let _job = ensemble(&lab, "--name j", 1);
    lab.kill("home-registrar-0");
    lab.control("start home-registrar-0 --wipe");
    eventually("status tells", || {
        lab.causeway("status").stdout.contains("disks were lost or set back")
    });
    lab.run("-n 1 true").wait().exited(1).said("do not believe the leading registrar");
}

#[test]
fn jobs_that_start_together_get_different_names() {
    let lab = Lab::up("--domain home:1");
    let jobs =
        [(); 8].map(|()| lab.run("-n 1 sh -c 'echo up; until [ -e stop ]; do sleep 0.1; done'"));
    jobs.iter().for_each(|job| drop(job.wait_for("up")));
    let status = lab.causeway("--json status").succeeded().json();
    let names = status["jobs"].as_array().unwrap().iter().map(|job| job["name"].as_str());
    assert_eq!(std::collections::BTreeSet::from_iter(names).len(), 8);
    lab.write("stop", "");
    jobs.iter().for_each(|job| drop(job.wait().succeeded()));
}

#[test]
fn a_console_at_its_limit_of_open_files_takes_the_blame() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 2 --private-files .");
    let opener = compile("tests/nodes/opener.c");
    let job = lab.spawn(
        "home-login",
        &format!("sh -c 'ulimit -n 256; exec causeway run --name j -n 2 {opener}'"),
    );
    job.wait_for_lines("ready", 2);
    lab.resize("move j 0-1:east").refused().said("`ulimit -Hn` for `causeway run`");
    lab.write("stop", "");
    job.wait().succeeded().said("limit of 256 open files");
}
