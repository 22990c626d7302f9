//! What a resize costs, counted on the real protocol.

use causeway_sim::{Cost, Errand, Scenario, Script, run};
use causeway_wire::Role;

/// A join, a leave and a move of `size` ranks.
fn costs(domains: u8, nodes_each: usize, size: usize) -> Vec<Cost> {
    let errands = vec![Errand::Join(size), Errand::Leave(size), Errand::Move(size)];
    let ranks = 4 * usize::from(domains) * nodes_each;
    let large = Scenario::large(0, ranks, Script::Measure(errands));
    let costs = run(Scenario { domains, nodes_each, ..large }).unwrap().costs;
    assert_eq!(costs.len(), 3);
    costs
}

#[test]
fn five_hundred_ranks_take_the_round_trips_and_messages_of_five() {
    let wide_area = |cost: Cost| {
        let [relay, registrar] = [Role::Relay, Role::Registrar].map(|role| cost.busiest[&role]);
        (cost.round_trips, relay.wide_area_messages, registrar.wide_area_messages, registrar.links)
    };
    let [five, five_hundred] = [5, 500].map(|size| costs(3, 64, size).into_iter().map(wide_area));
    assert_eq!(five.collect::<Vec<_>>(), five_hundred.collect::<Vec<_>>());
}

#[test]
fn only_a_relay_does_more_in_a_larger_job_and_only_for_its_own_nodes() {
    for (small, large) in costs(8, 8, 32).into_iter().zip(costs(8, 64, 32)) {
        assert_eq!(small.round_trips, large.round_trips);
        for (role, growth) in [(Role::Agent, 1), (Role::Registrar, 1), (Role::Relay, 8)] {
            let (small, large) = (small.busiest[&role], large.busiest[&role]);
            // Members with larger numbers take a byte more to name.
            let is_within = large.messages <= small.messages * growth
                && large.bytes <= small.bytes * growth * 5 / 4
                && large.links <= small.links * growth;
            assert!(is_within, "{role:?}: {small:?} became {large:?}");
        }
    }
}
