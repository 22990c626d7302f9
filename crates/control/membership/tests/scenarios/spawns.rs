//! Spawns into a cloud that cannot take them just now.

use causeway_membership::Token;
use causeway_membership::messages::{FromAgent, Request};
use causeway_membership::timing::SPAWN_PATIENCE;
use causeway_wire::local::{SpawnPart, SpawnRequest};
use causeway_wire::{DomainId, MemberId};

use crate::bench::{Bench, JOB, node, spec};

fn spawn_into(bench: &mut Bench, domain: &str) {
    let program = spec(false).programs.remove(0);
    let part = SpawnPart { program, count: 1, domain: Some(domain.into()) };
    bench.spawns = vec![SpawnRequest { serial: 1, parts: vec![part], greeting: Vec::new() }];
}

fn refusal(bench: &Bench) -> Option<String> {
    bench.registry.job(JOB)?.spawned(MemberId(0), 1)?.clone().err()
}

#[test]
fn a_spawn_into_a_cloud_that_is_switched_off_waits_and_then_fails_with_the_cause() {
    let mut bench = Bench::new(false);
    let names = (0..).map(DomainId).zip(["home", "east", "west"].map(String::from));
    bench.coordinator.set_domain_names(names.collect());
    spawn_into(&mut bench, "west");
    bench.pass(SPAWN_PATIENCE.as_secs() as u32 - 1);
    assert_eq!((refusal(&bench), bench.job().attempt()), (None, None));
    bench.pass(2);
    assert!(refusal(&bench).unwrap().contains("west is cut off"));
}

#[test]
fn a_spawn_into_a_drained_cloud_fails_at_once() {
    let mut bench = Bench::new(false);
    bench.pass(5);
    bench.ask(Token(1), false, Request::Drain(vec![(node(1).id, node(1).name)]));
    spawn_into(&mut bench, "east");
    bench.settle();
    assert!(refusal(&bench).unwrap().contains("east has no node"));
}

#[test]
fn a_spawn_into_a_cloud_that_has_drained_itself_waits_but_not_for_ever() {
    for stays_on in [true, false] {
        let mut bench = Bench::new(true);
        bench.pass(5);
        bench.agent_says(1, FromAgent::Drained(true));
        bench.settle();
        spawn_into(&mut bench, "east");
        bench.pass(130);
        bench.node_speaks = stays_on;
        bench.pass(100);
        assert_eq!((refusal(&bench), bench.job().attempt()), (None, None));
        bench.pass(40);
        assert!(refusal(&bench).unwrap().contains("east has no node"));
    }
}
