//! `report`'s lost time, against a clock that watches the program's own output.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use causeway_harness::Lab;

use crate::chain::Chain;

/// When rank 0 first finished each step, for as long as the other end of the channel exists.
fn time_steps(log: PathBuf, wanted: Receiver<()>) -> Vec<Instant> {
    let steps = || fs::read_to_string(&log).unwrap().lines().count();
    let (first, mut times) = (steps(), Vec::new());
    while wanted.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
        times.resize(steps().saturating_sub(first).max(times.len()), Instant::now());
    }
    times
}

#[test]
fn the_report_has_the_time_that_snapshots_a_move_a_notice_and_a_loss_cost_the_program() {
    // Steps that mostly wait for the link keep their speed on a busy machine.
    let lab = Lab::up_for_faults(
        "--domain home:3 --domain east:6 --relays 1 --registrars 1 --rtt-ms 100 --private-files .",
    );
    let chain = Chain::start(&lab, "--snapshots 3600 --on home:1,east:4", 5);
    chain.is_protected();
    let reported = || {
        let total = lab.causeway("--json report job").succeeded().json()["total"].take();
        let seconds = |key: &str| total[key].as_f64().unwrap();
        let logged = ["stall_seconds", "snapshot_stall_seconds", "undone_seconds"].map(seconds);
        (seconds("lost_seconds"), logged.iter().sum::<f64>())
    };
    let calm = || (0..5).for_each(|_| chain.progresses());
    let events: [(&str, &dyn Fn()); 4] = [
        ("snapshots", &|| {
            (0..3).for_each(|_| (lab.causeway("snapshot job").succeeded(), calm()).1)
        }),
        ("a move", &|| _ = lab.resize("move job 1:east-4").done()),
        ("a notice", &|| _ = lab.exec("east-1", "causeway drain --self").succeeded()),
        ("a loss", &|| {
            lab.pause("east-2");
            chain.goes_on_without(&["east-2"]);
            lab.causeway("snapshot job").succeeded();
        }),
    ];
    calm();
    let (mut by_report, mut by_clock, mut elapsed) = (0.0, 0.0, 0.0);
    for (name, event) in events {
        let (before, log, (timing, wanted)) = (reported(), lab.path("out/0"), channel());
        let timer = thread::spawn(|| time_steps(log, wanted));
        calm();
        event();
        calm();
        calm();
        drop(timing);
        let times = timer.join().unwrap();
        // The chain's steps repeat in threes.
        let mut rounds = Vec::from_iter(times.windows(4).map(|it| (it[3] - it[0]).as_secs_f64()));
        rounds.sort_by(f64::total_cmp);
        let span = (times[times.len() - 1] - times[0]).as_secs_f64();
        let lost = span - (times.len() - 1) as f64 * rounds[rounds.len() / 2] / 3.0;
        let after = reported();
        println!(
            "{name}: {lost:.2} s by the clock, {:.2} by the report, {:.2} by the log",
            after.0 - before.0,
            after.1 - before.1
        );
        (by_report, by_clock, elapsed) =
            (by_report + after.0 - before.0, by_clock + lost, elapsed + span);
    }
    let tolerance = 0.15 * by_clock + 0.05 * elapsed;
    assert!((by_report - by_clock).abs() < tolerance, "{by_report} for {by_clock} in {elapsed}");
    lab.kill("east-2");
    chain.finish();
}
