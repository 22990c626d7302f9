//! Paths that reorder packets, or lose all of them for a moment. Neither is congestion, and neither may hide it.

use crate::check;
use crate::model::{Lateness, QUIET, Setting, run};

const BULK: Setting =
    Setting { bulk: true, loss: 0.001, messages_a_second: 1000.0, seconds: 12, ..QUIET };
const A_QUARTER_LATE: Lateness = Lateness::Fixed(0.25, 5.0);
const TWO_OUTAGES: (f64, f64) = (2.0, 5.0);

/// Each is a rate, a round trip, a queue and a number of links.
const PATHS: [(f64, u64, f64, usize); 5] = [
    (20.0, 60, 20.0, 1),
    (300.0, 60, 20.0, 1),
    (500.0, 30, 2.0, 1),
    (500.0, 160, 20.0, 3),
    (1000.0, 60, 200.0, 3),
];

/// Compares each path under each fault with the same path when calm.
fn keeps_most_of_the_calm_rate(faults: &[(Lateness, (f64, f64))]) {
    let mut shares = Vec::new();
    for (mbit, round_trip_ms, queue_ms, links) in PATHS {
        let calm = Setting { mbit, round_trip_ms, queue_ms, links, ..BULK };
        let calm_rate = run(calm).goodput;
        let share =
            |&(lateness, outages)| run(Setting { lateness, outages, ..calm }).goodput / calm_rate;
        shares.push(Vec::from_iter(faults.iter().map(share)));
    }
    println!("{shares:.2?}");
    assert!(shares.iter().flatten().all(|share| *share >= 0.85), "{shares:.2?}");
}

#[test]
fn late_packets_and_outages_leave_most_of_the_calm_rate() {
    keeps_most_of_the_calm_rate(&[
        (A_QUARTER_LATE, QUIET.outages),
        (Lateness::None, TWO_OUTAGES),
        (A_QUARTER_LATE, TWO_OUTAGES),
    ]);
}

#[test]
fn so_do_other_kinds_of_lateness() {
    let kinds = [
        Lateness::Fixed(0.01, 2.0),
        Lateness::Fixed(0.1, 20.0),
        Lateness::Fixed(0.75, 3.0),
        Lateness::Even(1.0, 4.0),
        Lateness::Tailed(0.3, 2.0),
        Lateness::Runs(0.25, 5.0),
    ];
    keeps_most_of_the_calm_rate(&kinds.map(|lateness| (lateness, QUIET.outages)));
}

#[test]
fn so_do_other_outages() {
    let kinds = [(0.5, 30.0), (1.0, 10.0), (5.0, 2.0)];
    keeps_most_of_the_calm_rate(&kinds.map(|outages| (Lateness::None, outages)));
}

#[test]
fn a_repair_waits_no_longer_than_packets_are_late() {
    // Parity cannot cover an outage, so the slowest thousandth of these messages has waited for a repair.
    let light = Setting { outages: (0.5, 5.0), messages_a_second: 50_000.0, seconds: 20, ..QUIET };
    check(
        [Lateness::None, A_QUARTER_LATE].map(|lateness| Setting { lateness, ..light }),
        |setting, outcome| {
            // The outage, the round trip and a report; and lateness of the gap, its report and its repair.
            let late_ms = if setting.lateness == Lateness::None { 0.0 } else { 15.0 };
            (50.0..60.0 + 10.0 + late_ms).contains(&outcome.p999)
        },
    );
}

#[test]
fn parity_still_covers_chance_loss_among_late_packets() {
    let rest = Setting { mbit: 10_000.0, loss: 0.01, lateness: A_QUARTER_LATE, ..QUIET };
    let rates = [1000.0, 20_000.0, 500_000.0];
    check(rates.map(|messages_a_second| Setting { messages_a_second, ..rest }), |_, outcome| {
        outcome.p99 < 10.0 && (0.007..0.013).contains(&outcome.reported_loss)
    });
}

#[test]
fn queues_and_policers_are_still_heeded() {
    let mut settings = Vec::new();
    for (lateness, outages) in [(Lateness::None, QUIET.outages), (A_QUARTER_LATE, TWO_OUTAGES)] {
        // A policer that is seldom refilled loses in runs, as an outage does.
        let policers = [0.1, 4.0, 10.0, 50.0].map(|period_ms| (period_ms + 5.0, Some(period_ms)));
        for (queue_ms, policer_ms) in [(0.5, None), (20.0, None)].into_iter().chain(policers) {
            let rest = Setting { mbit: 300.0, seconds: 30, warm_up: 5, ..BULK };
            settings.push(Setting { queue_ms, policer_ms, lateness, outages, ..rest });
        }
    }
    check(settings, |_, outcome| outcome.overflowed < 0.02 && outcome.goodput > 0.6);
}

#[test]
fn a_tcp_flow_still_keeps_half_its_share() {
    let rest = Setting { mbit: 300.0, loss: 0.0, seconds: 90, warm_up: 30, ..BULK };
    let rest = Setting { tcp_from: Some(0), lateness: A_QUARTER_LATE, ..rest };
    check([2.0, 20.0, 100.0].map(|queue_ms| Setting { queue_ms, ..rest }), |_, outcome| {
        outcome.tcp >= 0.25 && outcome.goodput > 0.05
    });
}
