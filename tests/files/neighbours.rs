//! The ranks of one cloud node change names in one directory at once.

use std::fs;

use causeway_harness::{Lab, compile};

fn run(round_trip_ms: u32, words: &str) {
    let lab = Lab::up(&format!(
        "--domain home:1 --domain east:2 --rtt-ms {round_trip_ms} --private-files ."
    ));
    fs::copy(&*compile("tests/files/programs/neighbours.c"), lab.path("neighbours")).unwrap();
    lab.run(&format!("--snapshots off {words}")).wait().succeeded().said("right");
}

#[test]
fn they_take_no_turns_at_making_renaming_and_removing_files() {
    run(400, "--on east-0:6 -n 6 ./neighbours overlap 400");
}

#[test]
fn one_of_them_wins_each_name() {
    run(10, "--on home:1,east-0:5,east-1:2 -n 8 ./neighbours race");
}

#[test]
fn a_new_files_descriptor_is_as_the_kernel_would_give_it() {
    run(10, "--on home:1,east:1 -n 2 ./neighbours descriptors");
}

#[test]
fn a_ranks_own_sandbox_bars_it_from_making_and_removing_files() {
    run(10, "--on home:1,east:1 -n 2 ./neighbours sandbox");
}
