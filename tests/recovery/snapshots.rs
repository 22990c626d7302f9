//! When snapshots are taken, and what they leave behind.

use causeway_harness::{compile, eventually};

use crate::chain::Chain;
use crate::{SPREAD, images, lab};

#[test]
fn a_period_protects_a_job_at_home_and_old_images_go() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 0.2", 3);
    let number = || chain.status()["snapshots"]["safe"].as_u64().unwrap_or(0);
    eventually("many snapshots have been taken", || number() > 8);
    // Each of three ranks has a safe image, and one on its way. The one before may be going.
    assert!((3..=9).contains(&images(&lab, "home-0")));

    lab.causeway("set job --snapshots off").succeeded();
    eventually("the images have gone", || images(&lab, "home-0") == 0);
    lab.causeway("snapshot job").succeeded();
    lab.kill("home-1");
    chain.goes_on_without(&["home-1"]);
    chain.finish();
    eventually("the images have gone", || images(&lab, "home-0") == 0);
}

#[test]
fn images_outlive_their_agents() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000", 3);
    chain.is_protected();
    for node in ["home-0", "home-1"] {
        lab.kill_daemon(node);
        lab.start(node);
    }
    lab.kill("home-2");
    chain.goes_on_without(&["home-2"]);
    chain.finish();
}

#[test]
fn a_rank_is_frozen_and_runs_on_after_its_agent_has_lost_its_state() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 0.001 --on home:1,east:3", 4);
    chain.is_protected();
    lab.kill_daemon("east-0");
    lab.control("start east-0 --wipe");
    lab.causeway("set job --snapshots 1000").succeeded();
    // The first may be one that the restart spoilt.
    eventually("a snapshot is safe", || lab.causeway("snapshot job").code == 0);
    chain.progresses();
    lab.kill("east-1");
    chain.goes_on_without(&["east-1"]);
    chain.finish();
}

#[test]
fn ranks_that_are_frozen_when_the_registrars_die_run_on() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 0.001 --on home:1,east:2", 3);
    chain.is_protected();
    lab.kill("home-registrar-0");
    chain.progresses();
    lab.start("home-registrar-0");
    lab.causeway("set job --snapshots 1000").succeeded();
    lab.causeway("snapshot job").succeeded();
    lab.kill("east-0");
    chain.goes_on_without(&["east-0"]);
    chain.finish();
}

#[test]
fn a_job_that_cannot_be_protected_is_told_once_and_runs_on() {
    let lab = lab();
    lab.write("wrapper", r#"exec 7</proc/uptime; ("$@" 7<&-); exit"#);
    std::fs::create_dir(lab.path("out")).unwrap();
    let program = compile("tests/recovery/programs/chain.c");
    let job = lab.run(&format!("--name job {SPREAD} -n 5 sh wrapper {program} out 1"));
    job.wait_for("step ");
    for _ in 0..2 {
        lab.causeway("snapshot job").exited(3).said("descriptor 7 is /proc/uptime");
    }
    job.wait_for_more("step ", 3);
    lab.write("out/stop", "");
    let ending = job.wait().succeeded();
    // Once the job is six seconds old, the console's own look at its ranks finds the cause too.
    let told = ending.stderr.lines().filter(|line| line.contains("descriptor 7 is /proc/uptime"));
    let (looks, failures): (Vec<_>, Vec<_>) =
        told.partition(|line| line.contains("could not burst"));
    assert!(matches!(failures[..], [only] if only.contains("would not survive")), "{ending}");
    assert!(looks.len() <= 1, "{ending}");
}

#[test]
fn a_job_that_may_use_only_one_node_is_told_that_its_snapshot_would_go_with_that() {
    let lab = lab();
    let chain = Chain::start(&lab, "--snapshots 1000 --hosts home-0", 2);
    chain.job.wait_for("would not survive the loss of home-0");
    lab.causeway("snapshot job").succeeded();
    assert_eq!(chain.finish().stderr.matches("would not survive").count(), 1);
}

#[test]
fn an_elastic_job_has_no_snapshots() {
    let lab = lab();
    let chain = Chain::start(&lab, "--elastic --snapshots auto --on home:1,east:1", 2);
    lab.causeway("snapshot job").exited(3).said("--elastic");
    lab.causeway("set job --snapshots 5").exited(1).said("--elastic");
    chain.finish();
}
