//! The rarer kinds of file, and the numbers of closed files, as a rank goes from node to node.

use std::fs;

use causeway_harness::{Lab, compile};

const LAB: &str = "--domain home:1 --domain east:2 --rtt-ms 10 --private-files .";

/// Rank 1 stays, so that the rank finds the first node's mount as it left it.
fn holds_through_moves(case: &str) {
    let lab = Lab::up(LAB);
    fs::copy(&*compile("tests/files/programs/kinds.c"), lab.path("kinds")).unwrap();
    let job =
        lab.run(&format!("--name j --hosts east-0:2 -n 1 ./kinds {case} : -n 1 ./kinds none"));
    for (moves, place) in ["home", "east-1", "east-0", "east-1", "home"].into_iter().enumerate() {
        job.wait_for_lines("ready", moves + 1);
        lab.resize(&format!("move j 0:{place}")).done();
        job.write_input("\n");
    }
    assert!(job.wait().succeeded().stdout.ends_with(&format!("{case} holds\n")));
}

#[test]
fn closed_files_keep_their_numbers_in_stat_and_in_listings() {
    holds_through_moves("numbers");
}

#[test]
fn a_file_that_gets_a_removed_copys_number_keeps_its_own() {
    holds_through_moves("recycled");
}

#[test]
fn so_does_one_that_waited_for_home_to_make_it() {
    holds_through_moves("recycled_exclusively");
}

/// The link's round trips set this move's time, and the machine's speed hardly does.
#[test]
fn a_few_scratch_files_cross_a_long_link_within_the_default_deadline() {
    let lab = Lab::up(LAB);
    fs::copy(&*compile("tests/files/programs/kinds.c"), lab.path("kinds")).unwrap();
    let job = lab.run("--name j --snapshots off --hosts east-0:1 -n 1 ./kinds scratch");
    job.wait_for("ready");
    lab.control("set --rtt-ms 200");
    lab.resize("move j 0:home").done();
    job.write_input("\n");
    job.wait().succeeded().said("scratch holds");
}

#[test]
fn a_file_without_a_name_can_be_given_one_on_any_node() {
    holds_through_moves("unnamed");
}

#[test]
fn extended_attributes_are_homes() {
    holds_through_moves("attributes");
}

#[test]
fn pipes_and_sockets_work_on_the_node_that_made_them() {
    holds_through_moves("pipes");
}

/// What a script prints in a cloud must be what it prints at home.
fn is_as_at_home(script: &str) {
    let lab = Lab::up(LAB);
    lab.write("script", script);
    let run = |domain: &str| {
        fs::create_dir(lab.path(domain)).unwrap();
        let job =
            lab.run(&format!("--on {domain}:1 -n 1 --wdir {domain} --files . sh -e ../script"));
        job.wait().succeeded().stdout
    };
    assert_eq!(run("east"), run("home"));
}

#[test]
fn a_wait_for_a_directorys_lock_ends_with_a_signal_or_with_the_holders_close() {
    is_as_at_home(
        "mkdir d; exec 5< d; flock 5; flock -n d true || echo held; flock -w 0.2 d true || echo interrupted
         flock -s 5; flock -s d echo shared; flock d echo granted 5<&- & exec 5<&-; wait; flock d echo free",
    );
}

#[test]
fn exchanged_directories_take_their_files_and_their_users_along() {
    is_as_at_home(
        r#"mkdir -p a/in b; echo one > a/in/f; echo two > b/f; cd a/in
           /usr/bin/python3 -c 'import ctypes; print(ctypes.CDLL(None).renameat2(-100, b"../../a", -100, b"../../b", 2))'
           echo more >> f; cd -P ../..; grep -r . a b"#,
    );
}

#[test]
fn opening_another_hosts_pipe_fails_the_job_with_the_cause() {
    let lab = Lab::up(LAB);
    lab.exec("home-login", "mkfifo control").succeeded();
    let run = |script| lab.run(&format!("--on east:1 -n 1 sh -c '{script}'")).wait();
    run("test -p control && ls -l").succeeded();
    run("cat control; true").exited(1).said("control").said("a pipe, socket or device");
}

#[test]
fn a_pipe_that_a_rank_has_made_for_others_fails_the_job_after_a_move() {
    let lab = Lab::up(LAB);
    fs::copy(&*compile("tests/bugs/programs/shell.c"), lab.path("shell")).unwrap();
    let job = lab.run("--name j --on home:1 -n 1 ./shell");
    let poll = "dd if=control iflag=nonblock; true <>control\n";
    job.write_input(&format!("mkfifo control; {poll}"));
    job.wait_for("step 1 done");
    lab.resize("move j 0:east").done();
    job.write_input(poll);
    job.close_input();
    job.wait().exited(75).said("control").said("a pipe, socket or device").said("causeway resume");
}
