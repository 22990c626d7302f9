//! The order of writes and messages between home and two clouds, and a file's identity through moves.

use std::fs;

use causeway_harness::{Lab, Process, compile};

fn lab_with_program() -> Lab {
    let lab =
        Lab::up("--domain home:1 --domain east:2 --domain west:1 --rtt-ms 10 --private-files .");
    fs::copy(&*compile("tests/files/programs/order.c"), lab.path("order")).unwrap();
    lab
}

fn holds(case: &str) {
    let lab = lab_with_program();
    let finished = lab.run(&format!("--on east:2,home:1,west:1 -n 4 ./order {case}")).wait();
    assert_eq!(finished.succeeded().stdout, format!("{case} holds\n"));
}

#[test]
fn a_read_after_a_barrier_sees_the_write_before_it() {
    holds("in_place");
}

#[test]
fn a_write_is_seen_by_whoever_hears_of_it_through_other_ranks() {
    holds("passed_on");
}

#[test]
fn another_ranks_open_log_is_whole_after_a_barrier() {
    holds("logs");
}

#[test]
fn a_change_to_a_file_that_all_have_long_read_is_seen_after_a_barrier() {
    holds("long_read");
}

#[test]
fn an_append_follows_those_of_a_rank_that_had_the_log_to_itself() {
    holds("shared_log");
}

#[test]
fn whoever_finds_a_flag_file_sees_what_was_written_before_it() {
    holds("flag_file");
}

#[test]
fn what_was_written_before_finalize_is_there_after_it() {
    holds("finalize");
}

#[test]
fn only_one_rank_gets_a_name_for_which_all_race() {
    holds("claims");
}

#[test]
fn only_one_rank_takes_a_file_for_which_all_race() {
    holds("taken");
}

#[test]
fn names_that_were_made_moved_or_removed_before_a_barrier_are_so_after_it() {
    holds("names");
}

#[test]
fn a_rank_stays_in_its_directory_when_another_renames_it() {
    holds("renamed_directory");
}

#[test]
fn a_rank_finds_its_directorys_new_name_after_it_has_used_the_old_one() {
    holds("replaced_directory");
}

#[test]
fn a_file_that_was_taken_away_is_not_rewritten_under_its_old_name() {
    holds("taken_away");
}

#[test]
fn what_is_open_outlasts_its_name() {
    holds("left_open");
}

#[test]
fn shared_mappings_keep_each_others_bytes() {
    holds("mappings");
}

#[test]
fn a_store_to_a_mapping_is_seen_after_a_barrier() {
    holds("watched_mapping");
}

#[test]
fn a_mapping_reaches_what_others_add_to_its_file_and_no_further() {
    holds("grown_mapping");
}

#[test]
fn so_does_a_mapping_that_mremap_has_stretched() {
    holds("stretched_mapping");
}

#[test]
fn a_mapping_follows_a_file_that_others_cut_and_fill_again() {
    holds("refilled_mapping");
}

#[test]
fn a_mapping_that_was_made_before_a_move_grows_with_its_file() {
    let lab = lab_with_program();
    let job = lab.run("--name j --on home:3 -n 3 ./order grown_after_move");
    job.wait_for("ready");
    lab.resize("move j 1:east 2:west").done();
    job.write_input("\n");
    assert_eq!(job.wait().succeeded().stdout, "ready\ngrown_after_move holds\n");
}

#[test]
fn two_nodes_that_add_to_a_mapped_counter_count_right_or_stop_the_job() {
    let lab = lab_with_program();
    let finished = lab.run("--on east:1,west:1 -n 2 ./order counted_at_once").wait();
    // One may be so late that it reads the other's sum.
    if finished.stdout.matches("counted 2\n").count() < 2 {
        assert_eq!(finished.failed().said("atomic operation").stdout, "");
    }
}

#[test]
fn an_input_that_all_keep_reopening_can_be_changed_replaced_renamed_and_removed() {
    holds("reopened_input");
}

#[test]
fn a_store_is_seen_on_file_systems_that_write_no_pages_back() {
    let lab = lab_with_program();
    for mount in ["tmpfs", "overlay -o lowerdir=lower,upperdir=upper,workdir=work"] {
        lab.write(
            "script",
            &format!(
                "mkdir -p lower upper work top; mount -t {mount} none top; cd top
                 causeway run --on east:2,home:1 -n 3 ../order stores_without_faults; umount -l ."
            ),
        );
        let finished = lab.exec("home-0", "sh script");
        assert_eq!(
            finished.stdout, "stores_without_faults holds\n",
            "{mount}: {}",
            finished.stderr
        );
    }
}

/// Runs a case beside a good checkpoint on a small disk, and then prints that file. Only home's
/// node has that disk, so the job is started there.
fn on_small_disk(lab: &Lab, megabytes: u32, case: &str, input: &str) -> Process {
    fs::create_dir(lab.path("small")).unwrap();
    lab.write(
        "script",
        &format!(
            "mount -t tmpfs -o size={megabytes}m none small; cd small; printf good > checkpoint
             {input} | causeway run --on east:1,home:1 -n 2 ../order {case}
             echo status $?; head -c 4 checkpoint; umount -l ."
        ),
    );
    lab.spawn("home-0", "sh script")
}

#[test]
fn a_program_meets_a_full_disk_in_its_write_and_can_cope() {
    let lab = lab_with_program();
    let finished = on_small_disk(&lab, 2, "full_disk", "true").wait();
    assert_eq!(finished.stdout, "full_disk holds\nstatus 0\ngood");
}

/// No node can foresee the console's limit on a file's size.
#[test]
fn nothing_that_follows_a_lost_write_is_seen() {
    let lab = lab_with_program();
    let limit = "(read _; prlimit --fsize=131072 --pid $(pgrep -f '^causeway run'); echo)";
    let job = on_small_disk(&lab, 32, "sudden_full_disk", limit);
    job.wait_for("ready");
    job.write_input("\n");
    assert_eq!(job.wait().said("the job is stopped").stdout, "ready\nstatus 1\ngood");
}

/// A node asks for the room each second, and so may just have heard.
#[test]
fn a_disk_that_fills_at_once_fails_the_write_or_stops_the_job() {
    let lab = lab_with_program();
    let job = on_small_disk(&lab, 32, "sudden_full_disk", "(read _; cat /dev/zero > rest; echo)");
    job.wait_for("ready");
    job.write_input("\n");
    let finished = job.wait();
    if finished.stdout != "ready\nsudden_full_disk holds\nstatus 0\ngood" {
        assert_eq!(finished.said("the job is stopped").stdout, "ready\nstatus 1\ngood");
    }
}

#[test]
fn files_keep_their_device_and_inode_numbers_through_moves() {
    let lab = lab_with_program();
    for folder in ["job", "other"] {
        fs::create_dir(lab.path(folder)).unwrap();
    }
    for [first, second, third] in [["home", "east", "west"], ["east", "home", "west"]] {
        let line = format!("--name {first} --on {first}:1 -n 1 --wdir job --files other");
        let job = lab.run(&format!("{line} ../order identity"));
        for (moves, place) in [second, third, first].into_iter().enumerate() {
            job.wait_for_lines("ready", moves + 1);
            lab.resize(&format!("move {first} 0:{place}")).done();
            job.write_input("\n");
        }
        assert!(job.wait().succeeded().stdout.ends_with("identity holds\n"));
    }
}
