//! Damaged messages from commands, agents and relays never bring the leader down.

use std::time::Duration;

use causeway_membership::messages::{FromAgent, FromAggregator, FromCommand, LinkEvent, Request};
use causeway_membership::{Cause, Finding, Life, Report, Resize, Token};
use causeway_wire::local::{SpawnPart, SpawnRequest};
use causeway_wire::{Change, Epoch, MemberId, Role, codec};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bench::{Bench, JOB, host, node, seats, spec};

fn damaged<T: Serialize + DeserializeOwned>(samples: &[T], random: &mut StdRng) -> Option<T> {
    let mut bytes = codec::encode(samples.choose(random)?);
    for _ in 0..random.random_range(1..3) {
        let at = random.random_range(0..bytes.len());
        match random.random_range(0..3) {
            0 => bytes[at] = random.random(),
            1 => bytes[at] = random.random_range(0..4),
            _ => drop(bytes.splice(at..=at, [255, 255, 255, 255, 15])),
        }
    }
    codec::decode(&bytes).ok()
}

#[test]
fn damaged_messages_are_refused_or_obeyed() {
    let changes = [
        Change::Join(seats()),
        Change::Leave(vec![MemberId(1)]),
        Change::Move(vec![(MemberId(0), node(1).id)]),
    ];
    let resize = |change| Resize {
        base: Epoch(0),
        change,
        offer: vec![node(1).id],
        release: vec![],
        amendment: None,
        by_snapshot: false,
        takes_free_nodes: false,
        is_drain: false,
        deadline: Duration::MAX,
    };
    let requests = changes.map(|change| Request::Resize(JOB, resize(change))).into_iter();
    let requests = requests.chain([
        Request::Create { spec: spec(true), seats: seats(), site: None },
        Request::Overview,
    ]);
    let commands = Vec::from_iter(requests.map(|request| FromCommand::Request {
        token: Token(1),
        repeated: true,
        request,
    }));
    let part =
        SpawnPart { program: spec(true).programs.remove(0), count: 2, domain: Some("east".into()) };
    let spawn = codec::encode(&SpawnRequest { serial: 1, parts: vec![part], greeting: vec![1] });
    let findings =
        [Finding::Spawn(MemberId(1), spawn), Finding::Death(MemberId(1), Cause::NodeLost)];
    let reports = findings.map(|finding| Report { version: 1, findings: [finding].into() });
    let agents = [
        FromAgent::Hello { node: node(1), seen: None },
        FromAgent::Report(JOB, reports[0].clone()),
    ];
    let pong =
        FromAggregator::Pong { stamp: Duration::MAX, unreachable: [node(0).id.domain()].into() };
    let mut aggregators = vec![pong, FromAggregator::Nodes { up: vec![node(0)], down: vec![] }];
    aggregators.extend(reports.map(|report| FromAggregator::Report(JOB, report)));

    let (random, mut changed) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let mut bench = Bench::new(true);
        bench.node_speaks = false;
        if let Some(message) = damaged(&aggregators, random) {
            bench.coordinator.handle_aggregator(
                host(1, Role::Relay),
                LinkEvent::Message(message),
                bench.now,
            );
        }
        damaged(&agents, random).into_iter().for_each(|message| bench.agent_says(1, message));
        damaged(&commands, random).into_iter().for_each(|message| bench.command_says(message));
        bench.settle();
        changed += u32::from(bench.job().version() > 1);
        // Whatever east says, it cannot speak for a rank at home.
        assert!(bench.job().deaths().all(|death| death.member != MemberId(0)));
        assert!(bench.job().life() == Life::Running || bench.job().exit_code() != 0);
    }
    assert!(changed > 100, "only {changed} messages were whole enough to act on");
}
