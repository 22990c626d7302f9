//! Notices under random faults, and what they cost with none.

use causeway_sim::{Scenario, sweep};

#[test]
fn no_eviction_costs_a_whole_snapshot_or_frees_a_node_that_is_needed() {
    let (summary, failures) = sweep(0..300, 2, Scenario::evicted);
    assert_eq!(
        failures,
        [],
        "replay with `cargo run -p causeway-sim -- --evictions --seed N --trace`"
    );
    let reached = [summary.vacated, summary.rollbacks, summary.spoilt, summary.finished];
    assert!(reached.iter().all(|&count| count > 50), "{summary:?}");
}
