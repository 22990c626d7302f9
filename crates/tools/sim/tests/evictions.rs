//! Notices under random faults, and what they cost with none.

use std::time::Duration;

use causeway_membership::planted::{Bug, plant};
use causeway_sim::{IMAGE_BYTES, Scenario, Wave, run, sweep};

#[test]
fn no_eviction_costs_a_whole_snapshot_or_frees_a_node_that_is_needed() {
    let (summary, failures) = sweep(0..600, 2, Scenario::evicted);
    assert_eq!(
        failures,
        [],
        "replay with `cargo run -p causeway-sim -- --evictions --seed N --trace`"
    );
    let reached = [
        summary.vacated,
        summary.rollbacks,
        summary.spoilt,
        summary.strikes,
        summary.overtakings,
        summary.finished,
    ];
    assert!(reached.iter().all(|&count| count > 50), "{summary:?}");
}

#[test]
fn an_eviction_costs_its_nodes_bytes_and_three_votes() {
    for (ranks, ranks_a_node) in [(16, 1), (256, 4)] {
        let cost = run(Scenario::evicting(ranks, Wave::default())).unwrap();
        assert_eq!(
            (cost.vacated, cost.votes, cost.image_bytes),
            (1, 3, ranks_a_node * IMAGE_BYTES)
        );
    }
}

/// The group of eight can lose three nodes.
#[test]
fn a_wave_that_would_leave_no_margin_waits_for_a_snapshot() {
    let scenario = Scenario::evicting(16, Wave { nodes: 3, ..Wave::default() });
    let cost = run(scenario.clone()).unwrap();
    assert_eq!((cost.vacated, cost.snapshots, cost.rollbacks), (3, 1, 0));
    plant(Some(Bug::IgnoreMargin));
    let failure = run(scenario).unwrap_err();
    assert!(failure.violation.contains("can lose no further node"), "{failure}");
}

#[test]
fn a_snapshot_outlives_a_holder_that_leaves_or_has_no_room() {
    let slow = Wave { copy_time: Some(Duration::from_secs(40)), ..Wave::default() };
    for wave in [slow, Wave { nodes: 0, has_full_disk: true, ..slow }] {
        let cost = run(Scenario::evicting(16, wave)).unwrap();
        assert_eq!((cost.strikes, cost.snapshots, cost.spoilt), (1, 1, 0), "{wave:?}");
        assert!(cost.vacated == wave.nodes as u64 && cost.vacating < wave.notice / 4, "{cost:?}");
    }
}

#[test]
fn a_snapshot_that_would_have_no_margin_is_dropped() {
    let wave = Wave {
        nodes: 2,
        has_full_disk: true,
        copy_time: Some(Duration::from_secs(10)),
        ..Wave::default()
    };
    let cost = run(Scenario::evicting(16, wave)).unwrap();
    assert!(cost.spoilt > 0 && cost.vacated == 2, "{cost:?}");
    plant(Some(Bug::StrikeWithoutMargin));
    let failure = run(Scenario::evicting(16, wave)).unwrap_err();
    assert!(failure.violation.contains("can lose no further node"), "{failure}");
}

/// Each move begins before the last has ended, and there are more of them than any group can spare.
#[test]
fn notices_without_a_gap_leave_room_for_snapshots() {
    for seconds in [3, 7] {
        let (gap, move_time) = (Duration::from_secs(2), Duration::from_secs(seconds));
        let wave = Wave { nodes: 30, gap, move_time, ..Wave::default() };
        let cost = run(Scenario::evicting(512, wave)).unwrap();
        assert_eq!((cost.vacated, cost.rollbacks), (30, 0), "{cost:?}");
    }
}

#[test]
fn no_notice_becomes_a_rollback_if_its_move_fits() {
    let (gap, move_time) = (Duration::from_secs(5), Duration::from_secs(20));
    for (ranks, wave) in [
        (16, Wave { nodes: 3, gap, move_time, ..Wave::default() }),
        (256, Wave { nodes: 4, gap: gap / 5, move_time, ..Wave::default() }),
    ] {
        let cost = run(Scenario::evicting(ranks, wave)).unwrap();
        assert_eq!((cost.vacated, cost.refused, cost.rollbacks), (wave.nodes as u64, 0, 0));
    }
}
