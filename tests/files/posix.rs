//! POSIX's rules for files, between a remote rank and one at home.

use std::fs;

use causeway_harness::{Lab, compile};

fn lab_with_program() -> Lab {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10 --private-files .");
    fs::copy(&*compile("tests/files/programs/posix.c"), lab.path("posix")).unwrap();
    lab
}

fn holds(case: &str) {
    let lab = lab_with_program();
    let finished = lab.run(&format!("--on east:1,home:1 -n 2 ./posix {case}")).wait();
    assert_eq!(finished.succeeded().stdout, format!("{case} holds\n"));
}

#[test]
fn record_locks_hold_between_domains() {
    holds("record_locks");
}

#[test]
fn a_lock_has_gone_when_its_last_close_returns() {
    holds("lock_in_turn");
}

#[test]
fn a_lock_lasts_as_long_as_any_of_the_ranks_processes_has_the_file() {
    holds("lock_with_children");
    holds("lock_without_a_first_thread");
}

#[test]
fn a_lock_goes_with_its_close_though_the_thread_that_opened_it_has_ended() {
    holds("lock_without_its_opener");
}

#[test]
fn a_file_that_is_replaced_or_removed_during_its_open_still_opens() {
    holds("replaced");
}

#[test]
fn a_change_to_an_open_file_comes_to_be_seen() {
    holds("watched");
}

#[test]
fn memory_that_a_driver_has_mapped_can_be_written_to_a_file() {
    holds("driver_memory");
}

#[test]
fn a_directory_is_listed_as_it_stands() {
    holds("directories");
}

#[test]
fn new_files_have_the_ranks_own_modes_and_can_be_allocated() {
    holds("modes_and_space");
}

#[test]
fn a_mappings_pages_are_home_when_it_ends() {
    holds("mapped");
}

#[test]
fn a_full_disk_fails_a_synchronous_write_and_spares_the_last_checkpoint() {
    let lab = lab_with_program();
    fs::create_dir(lab.path("small")).unwrap();
    let line = "mount -t tmpfs -o size=64k none small && cd small && \
                causeway run --on east:1 -n 1 ../posix full_disk";
    let finished = lab.exec("home-login", &format!("unshare -m sh -c '{line}'"));
    assert_eq!(finished.succeeded().stdout, "full_disk holds\n");
}

#[test]
fn directory_positions_and_inode_numbers_mean_the_same_after_a_move() {
    let lab = lab_with_program();
    fs::create_dir(lab.path("listed")).unwrap();
    (0..3000).for_each(|at| lab.write(&format!("listed/a-file-with-a-long-name-{at}"), ""));
    for (from, to) in [("home", "east"), ("east", "home")] {
        let job = lab.run(&format!("--name {from} --on {from}:1 -n 1 ./posix moved"));
        job.wait_for("ready");
        lab.resize(&format!("move {from} 0:{to}")).done();
        job.write_input("\n");
        assert_eq!(job.wait().succeeded().stdout, "ready\nmoved holds\n");
    }
}

#[test]
fn a_link_to_a_directory_that_is_not_served_is_pointed_out() {
    let lab = lab_with_program();
    for folder in ["job", "scratch"] {
        fs::create_dir(lab.path(folder)).unwrap();
    }
    std::os::unix::fs::symlink("../scratch", lab.path("job/output")).unwrap();
    let run =
        |more| lab.run(&format!("--on east:1 -n 1 --wdir job {more} touch output/field")).wait();
    run("").failed().said("run with --files");
    assert_eq!(run("--files scratch").succeeded().stderr, "");
    assert!(lab.path("scratch/field").exists());
}
