//! Which relay may speak against a node.

use causeway_membership::Aggregator;
use causeway_wire::DomainId;

use crate::bench::{Bench, node};

#[test]
fn only_a_relay_that_has_heard_a_node_gives_it_up() {
    for is_new in [false, true] {
        let mut bench = Bench::new(true);
        bench.pass(1);
        bench.node_speaks = false;
        if is_new {
            bench.aggregators[1] = Aggregator::new(DomainId(1), bench.now);
        }
        bench.restart_leader_and_relays();
        bench.pass(60);
        assert_eq!(bench.job().hosts().contains(&node(1).id), is_new);
    }
}
