//! File calls that must not wait for home. The mount counts those that do, so a busy machine adds little.

use std::fs;
use std::time::{Duration, SystemTime};

use causeway_harness::{Lab, compile};

fn lab_with_program() -> Lab {
    lab_at(150)
}

fn lab_at(round_trip_ms: u32) -> Lab {
    let lab = Lab::up(&format!(
        "--domain home:1 --domain east:2 --rtt-ms {round_trip_ms} --private-files ."
    ));
    fs::copy(&*compile("tests/files/programs/waits.c"), lab.path("waits")).unwrap();
    lab.write("forcing", &"f".repeat(2 << 20));
    lab
}

/// Each case makes hundreds of calls. A snapshot would add waits of its own.
fn waits_of(lab: &Lab, case: &str) -> u64 {
    let finished =
        lab.run(&format!("--snapshots off --on east:2 -n 2 ./waits {case}")).wait().succeeded();
    finished.stdout.trim().parse().unwrap()
}

fn waits_seldom(lab: &Lab, case: &str) {
    let waits = waits_of(lab, case);
    assert!(waits < 40, "it waited {waits} times");
}

#[test]
fn small_files_are_made_and_reread_without_waiting_for_each() {
    let lab = lab_with_program();
    waits_seldom(&lab, "small_files");
    for number in 0..200_i32 {
        let field = fs::read(lab.path(format!("field.{number}.1"))).unwrap();
        assert_eq!(field[11996..], number.to_le_bytes());
    }
}

#[test]
fn a_file_that_must_be_new_costs_one_wait_and_the_next_none() {
    let lab = lab_with_program();
    let waits = waits_of(&lab, "new_tiles");
    assert!(waits < 150, "100 such files waited {waits} times");
    assert_eq!([lab.read("out/day/99.1.data"), lab.read("out/day/99.1.meta")], ["data", "meta"]);
}

#[test]
fn records_are_read_and_rewritten_without_waiting_for_each() {
    let lab = lab_with_program();
    (0..2)
        .for_each(|rank| fs::write(lab.path(format!("records.{rank}")), [0xff; 160_000]).unwrap());
    waits_seldom(&lab, "records");
    assert_eq!(fs::read(lab.path("records.1")).unwrap(), [0; 8]);
}

#[test]
fn a_log_that_stays_open_holds_up_no_message() {
    let lab = lab_with_program();
    waits_seldom(&lab, "steps");
    assert_eq!(lab.read("log.0"), lab.read("log.1"));
}

/// No lease covers these. Each case has 200 turns, and would reach its bound with one more wait in each.
#[test]
fn calls_that_need_home_wait_a_bounded_number_of_times() {
    let lab = lab_at(10);
    lab.write("table", "t");
    for (case, bound) in [("drafts", 1300), ("reread", 600), ("reopened", 400)] {
        let waits = waits_of(&lab, case);
        assert!(waits < bound, "{case} waited {waits} times");
    }
    for number in 0..200_i32 {
        let field = fs::read(lab.path(format!("field.{number}.1"))).ok();
        assert_eq!(field, (number % 2 == 0).then(|| number.to_le_bytes().into()));
    }
}

/// The name costs a wait in each of the 40 steps, and the record would cost one or two more.
#[test]
fn the_next_record_of_a_file_that_is_opened_for_each_is_fetched_ahead() {
    let lab = lab_at(20);
    let places = (0..40_u64 << 20).step_by(8).flat_map(u64::to_le_bytes);
    fs::write(lab.path("long"), Vec::from_iter(places)).unwrap();
    let waits = waits_of(&lab, "long_records");
    assert!(waits < 70, "it waited {waits} times");
}

#[test]
fn a_lease_holds_against_a_rank_at_home_for_as_long_as_a_cut_lasts() {
    let lab = lab_with_program();
    let job = lab.run("--snapshots off --on home:1,east:2 -n 3 ./waits onlooker");
    job.wait_for("ready");
    lab.cut("east");
    job.write_input("\n");
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(job.stdout(), "ready\n");
    lab.heal();
    job.wait().succeeded().said("looked");
}

fn sees_within_a_second(job: &str, change: &str) {
    let lab = lab_with_program();
    let job = lab.run(job);
    job.wait_for("ready");
    lab.exec("home-login", &format!("sh -c '{change}'")).succeeded();
    let changed = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let said = job.wait().succeeded().stdout;
    let missed = said.lines().find_map(|line| line.strip_prefix("seen after ")).unwrap();
    let delay = missed.parse::<f64>().unwrap() - changed;
    assert!(delay < 1.0, "a look that began {delay} s after the change missed it");
}

#[test]
fn changes_from_outside_the_job_reach_a_rank_that_hears_nothing() {
    sees_within_a_second("--on east:1 -n 1 ./waits outsider", "printf g 1<> forcing; touch STOP");
}

#[test]
fn a_reopened_input_can_be_replaced_from_outside_the_job() {
    sees_within_a_second("--on east:2 -n 2 ./waits replaced", "printf g > new; mv new forcing");
}

#[test]
fn a_program_loads_its_served_libraries_without_waiting_for_each() {
    let lab = lab_with_program();
    let source = causeway_harness::repository().join("tests/files/programs/waits.c");
    // Every fourth is too long to be kept whole.
    let script = format!(
        "echo 'int small;' | cc -x c -shared - -o small && echo 'char large[1100000] = {{1}};' | cc -x c -shared - -o large
         for n in $(seq 60); do cp $(test $((n % 4)) = 0 && echo large || echo small) libpart$n.so; done
         mpicc {} -o loaded -L. -Wl,--no-as-needed,-rpath,$PWD $(seq -f -lpart%g 60)",
        source.display()
    );
    lab.write("build", &script);
    lab.exec("home-login", "sh -e build").succeeded();
    let finished = lab.run("--snapshots off --on east:1 -n 1 ./loaded since_start").wait();
    let waits: u64 = finished.succeeded().stdout.trim().parse().unwrap();
    assert!(waits < 40, "it waited {waits} times");
}

#[test]
fn a_file_that_all_have_read_is_leased_to_its_one_writer() {
    waits_seldom(&lab_with_program(), "overwritten");
}

#[test]
fn every_wait_for_home_is_counted() {
    let lab = lab_with_program();
    let finished = lab.run("--snapshots off --on east:2 -n 2 ./waits eager").wait().succeeded();
    assert!(finished.stdout.trim().parse::<u64>().unwrap() >= 10, "{}", finished.stdout);
}
