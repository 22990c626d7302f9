//! What a resize costs, counted on the real protocol.

use causeway_membership::Fanout;
use causeway_sim::{Cost, Errand, Scenario, Script, run};
use causeway_wire::Role;

/// A join, a leave and a move of `size` ranks.
fn costs(domains: u8, nodes_each: usize, size: usize, fanout: Fanout) -> Vec<Cost> {
    let errands = vec![Errand::Join(size), Errand::Leave(size), Errand::Move(size)];
    let ranks = 4 * usize::from(domains) * nodes_each;
    let large = Scenario::large(0, ranks, Script::Measure(errands));
    let costs = run(Scenario { domains, nodes_each, fanout, ..large }).unwrap().costs;
    assert_eq!(costs.len(), 3);
    costs
}

#[test]
fn five_hundred_ranks_take_the_round_trips_and_messages_of_five() {
    let wide_area = |cost: Cost| {
        let [relay, registrar] = [Role::Relay, Role::Registrar].map(|role| cost.busiest[&role]);
        (cost.round_trips, relay.wide_area_messages, registrar.wide_area_messages, registrar.links)
    };
    let [five, five_hundred] =
        [5, 500].map(|size| costs(3, 64, size, Fanout::default()).into_iter().map(wide_area));
    assert_eq!(five.collect::<Vec<_>>(), five_hundred.collect::<Vec<_>>());
}

#[test]
fn a_relay_sends_its_nodes_plus_the_change_and_not_their_product() {
    const NODES: u64 = 256;
    for cost in costs(2, NODES as usize, 500, Fanout::default()) {
        // The registrar sends the change once to each of six relays.
        let change = cost.busiest[&Role::Registrar].bytes / 6;
        assert!(cost.busiest[&Role::Relay].bytes <= 150 * NODES + 10 * change, "{cost:?}");
    }
}

#[test]
fn a_join_opens_a_few_connections_for_each_new_node() {
    for ranks in [40, 500] {
        let scenario = Scenario::large(0, 2000, Script::Measure(vec![Errand::Burst(ranks)]));
        let connections = run(scenario).unwrap().costs[0].dialled / 2;
        assert!(connections <= ranks as u64 / 4 * 3, "{connections} for {ranks} ranks");
    }
}

#[test]
fn only_a_relay_does_more_in_a_larger_job_and_only_for_its_own_nodes() {
    // The width of the tree bounds what an agent passes on. Eight nodes fill this one, too.
    let narrow = Fanout { width_bits: 0, ..Fanout::default() };
    for (small, large) in costs(8, 8, 32, narrow).into_iter().zip(costs(8, 64, 32, narrow)) {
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
