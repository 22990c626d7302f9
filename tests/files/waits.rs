//! File calls that must not wait for home. The link is so long that each wait shows, even on a busy machine.

use std::fs;
use std::time::{Duration, Instant};

use causeway_harness::{Lab, compile};

const ROUND_TRIP_SECONDS: f64 = 0.15;

fn lab_with_program() -> Lab {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 150 --private-files .");
    fs::copy(&*compile("tests/files/programs/waits.c"), lab.path("waits")).unwrap();
    lab.write("forcing", &"f".repeat(2 << 20));
    lab
}

/// Each case makes hundreds of calls. A snapshot would add waits of its own.
fn waits_seldom(lab: &Lab, case: &str) {
    let finished =
        lab.run(&format!("--snapshots off --on east:2 -n 2 ./waits {case}")).wait().succeeded();
    let round_trips = finished.stdout.trim().parse::<f64>().unwrap() / ROUND_TRIP_SECONDS;
    assert!(round_trips < 40.0, "it took {round_trips:.0} round trips");
}

#[test]
fn small_files_are_made_renamed_reread_and_removed_without_waiting_for_each() {
    let lab = lab_with_program();
    waits_seldom(&lab, "small_files");
    for number in 0..200_i32 {
        let last =
            fs::read(lab.path(format!("field.{number}.1"))).ok().map(|all| all[11996..].to_vec());
        assert_eq!(last, (number % 2 == 0).then(|| number.to_le_bytes().into()));
    }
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
fn a_log_and_an_input_that_stay_open_hold_up_no_message() {
    let lab = lab_with_program();
    lab.write("table", "t");
    waits_seldom(&lab, "steps");
    assert_eq!(lab.read("log.0"), lab.read("log.1"));
}

#[test]
fn a_lease_holds_against_a_rank_at_home_for_as_long_as_a_cut_lasts() {
    let lab = lab_with_program();
    lab.write("table", "t");
    let job = lab.run("--snapshots off --on home:1,east:2 -n 3 ./waits onlooker");
    job.wait_for("ready");
    lab.cut("east");
    job.write_input("\n");
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(job.stdout(), "ready\n");
    lab.heal();
    job.wait().succeeded().said("looked");
}

#[test]
fn changes_from_outside_the_job_reach_a_rank_that_hears_nothing() {
    let lab = lab_with_program();
    let job = lab.run("--on east:1 -n 1 ./waits outsider");
    job.wait_for("ready");
    let changed = Instant::now();
    lab.exec("home-login", "sh -c 'printf g 1<> forcing; touch STOP'").succeeded();
    job.wait_for("seen");
    // The promise is a second. The rest is for the news to come back, on a busy machine.
    assert!(changed.elapsed() < Duration::from_secs(4), "it took {:?}", changed.elapsed());
    job.wait().succeeded();
}
