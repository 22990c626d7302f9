//! What the real leader makes of hours of losses.

use std::time::Duration;

use causeway_sim::burst::{Burst, Costs};

fn small(loss_gap: u64) -> Burst {
    Burst {
        home_nodes: 4,
        cloud_nodes: 16,
        span: Duration::from_secs(7200),
        loss_gap: Duration::from_secs(loss_gap),
        costs: Costs::measured(0.2),
        ..Burst::default()
    }
}

#[test]
fn the_default_period_is_as_good_as_the_best_fixed_one_for_many_losses_or_few() {
    for gap in [30, 600] {
        let share = |period| Burst { period, ..small(gap) }.run().unwrap().share();
        let fixed = [2, 5, 12, 30].map(|seconds| share(Some(Duration::from_secs(seconds))));
        let default = share(None);
        assert!(fixed.iter().all(|&it| default > it - 0.02), "{gap}: {default}, {fixed:?}");
    }
}

#[test]
fn nodes_that_go_together_cost_one_rollback() {
    let tally = Burst { cloud_nodes: 120, nodes_per_loss: 10, ..small(600) }.run().unwrap();
    assert!(tally.rollbacks > 0 && tally.rollbacks * 10 <= tally.nodes_lost, "{tally:?}");
}
