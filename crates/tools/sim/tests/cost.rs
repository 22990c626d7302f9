//! What a resize costs, counted on the real protocol.

use causeway_membership::Fanout;
use causeway_sim::{Cost, Scenario, Script, Task, Work, run};
use causeway_wire::Role;

/// A join, a leave and a move of `size` ranks, in a job of four ranks to a node.
fn costs(domains: u8, nodes_each: usize, size: usize, fanout: Fanout) -> Vec<Cost> {
    costs_in(4 * usize::from(domains) * nodes_each, domains, nodes_each, size, fanout)
}

fn costs_in(
    ranks: usize,
    domains: u8,
    nodes_each: usize,
    size: usize,
    fanout: Fanout,
) -> Vec<Cost> {
    let tasks = vec![Task::Join(size), Task::Leave(size), Task::Move(size)];
    let large = Scenario::large(0, ranks, Script::Measure(tasks));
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
fn a_snapshot_and_a_rollback_of_two_thousand_ranks_take_the_round_trips_of_sixteen() {
    let wide_area = |ranks, nodes_each| {
        let script = Script::Measure(vec![Task::Snapshot, Task::Lose]);
        let scenario =
            Scenario { domains: 4, nodes_each, ..Scenario::large_protected(0, ranks, script) };
        let costs = run(scenario).unwrap().costs.into_iter();
        Vec::from_iter(
            costs.map(|cost| (cost.round_trips, cost.busiest[&Role::Relay].wide_area_messages)),
        )
    };
    let sixteen = wide_area(16, 4);
    println!("{sixteen:?}");
    assert_eq!(sixteen, wide_area(2000, 125));
    assert_eq!(Vec::from_iter(sixteen.iter().map(|cost| cost.0)), [4, 2]);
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
        let scenario = Scenario::large(0, 2000, Script::Measure(vec![Task::Burst(ranks)]));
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
                && large.links <= small.links * growth
                && large.dialled <= small.dialled * growth;
            assert!(is_within, "{role:?}: {small:?} became {large:?}");
        }
    }
}

/// In the test above a domain grows with the job, so a relay's work could follow either.
#[test]
fn more_ranks_on_the_same_nodes_cost_no_host_anything() {
    let [small, large] = [512, 4096].map(|ranks| costs_in(ranks, 8, 16, 32, Fanout::default()));
    assert_eq!(small, large);
}

#[test]
fn more_nodes_in_other_domains_cost_a_relay_and_an_agent_nothing() {
    let [small, large] = [2, 8].map(|domains| costs(domains, 64, 32, Fanout::default()));
    for (small, large) in small.into_iter().zip(large) {
        for role in [Role::Agent, Role::Relay] {
            let (small, large) = (small.busiest[&role], large.busiest[&role]);
            let is_within = large.messages <= small.messages
                && large.bytes <= small.bytes
                && large.links <= small.links;
            assert!(is_within, "{role:?}: {small:?} became {large:?}");
        }
    }
}

#[test]
fn the_default_tree_adds_at_most_its_width_to_what_an_agent_does() {
    let (fanout, width) = (Fanout::default(), 1 << Fanout::default().width_bits);
    // Among as few nodes as the tree is wide, no agent passes anything on.
    let leaves = costs(2, width as usize, 32, fanout);
    for nodes_each in [64, 313] {
        for (leaf, cost) in leaves.iter().zip(costs(2, nodes_each, 32, fanout)) {
            let change = cost.busiest[&Role::Registrar].bytes / 6;
            let [leaf, agent] = [leaf, &cost].map(|cost| cost.busiest[&Role::Agent]);
            // A root gets the parcel from each of three relays, and answers a question from each child.
            let is_within = agent.messages <= leaf.messages + 3 + 2 * width
                && agent.bytes <= (3 + width) * change
                && agent.links <= leaf.links
                && agent.dialled <= 1 + width;
            assert!(is_within, "{leaf:?} became {agent:?} among {nodes_each} nodes");
        }
    }
}

/// The one cost that follows the size of the job.
#[test]
fn a_node_that_is_new_to_the_job_costs_some_bytes_for_each_rank_and_no_more_messages() {
    let [small, large] = [512, 4096].map(|ranks| {
        let scenario = Scenario::large(0, ranks, Script::Measure(vec![Task::Burst(32)]));
        run(Scenario { nodes_each: 16, ..scenario }).unwrap().costs.remove(0)
    });
    for (role, bytes_a_rank) in [(Role::Agent, 40), (Role::Relay, 16), (Role::Registrar, 0)] {
        let (small, large) = (small.busiest[&role], large.busiest[&role]);
        assert_eq!(Work { bytes: 0, ..small }, Work { bytes: 0, ..large });
        assert!(large.bytes <= small.bytes + bytes_a_rank * (4096 - 512), "{role:?}: {large:?}");
    }
}
