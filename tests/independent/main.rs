//! The short form of the independent check. `run` beside this file is the whole of it.

use std::process::Command;

use causeway_harness::{causeway, repository};

/// The check limits each of its own waits.
fn check(options: &str) {
    let mut command = Command::new(repository().join("tests/independent/run"));
    command.arg("--causeway").arg(causeway()).args(["--seconds", "0", "--job-seconds", "10"]);
    assert!(command.args(options.split(' ')).status().unwrap().success());
}

#[test]
fn a_clean_record_passes_and_every_forgery_of_it_fails() {
    check("--seed 0 --forge");
}

#[test]
fn a_fixed_size_job_with_remote_files_and_large_messages_keeps_the_promises() {
    check("--seed 1");
}

#[test]
fn an_elastic_job_that_loses_nodes_where_udp_is_blocked_keeps_the_promises() {
    check("--seed 11");
}

#[test]
fn faults_at_the_worst_instants_keep_the_promises_and_every_forgery_fails() {
    check("--seed 0 --kind aimed --forge");
}

#[test]
fn a_job_that_loses_nodes_and_a_cloud_keeps_the_promises_and_every_forgery_fails() {
    check("--seed 0 --kind recovering --forge");
}

#[test]
fn a_job_with_held_output_and_no_feed_keeps_the_promises_through_losses() {
    check("--seed 0 --kind recovering --defaults");
}

#[test]
fn a_day_of_bursts_under_losses_keeps_the_promises_and_every_forgery_fails() {
    check("--seed 0 --kind bursting --nodes 4 --forge");
}
