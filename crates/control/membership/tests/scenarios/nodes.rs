//! Drains and stops that race with jobs, or with their nodes, for one node.

use std::time::Duration;

use causeway_membership::messages::{
    FromAgent, FromAggregator, FromCommand, LinkEvent, Reply, Request, ToAggregator,
};
use causeway_membership::{
    ConsoleSite, Drain, Incarnation, NodeInfo, Order, Outcome, Record, Resize, Switch, Switched,
    Token,
};
use causeway_wire::{Change, DomainId, Epoch, JobSpec, MemberId, NodeId, Role};

use crate::bench::{Bench, JOB, host, node, seats, spec};

fn spare() -> NodeInfo {
    NodeInfo { id: NodeId::new(DomainId(1), "spare"), name: "spare".into(), ..node(1) }
}

fn list(bench: &mut Bench, node: NodeInfo) {
    let listing = FromAggregator::Nodes { up: vec![node], down: vec![] };
    bench.coordinator.handle_aggregator(
        host(1, Role::Relay),
        LinkEvent::Message(listing),
        bench.now,
    );
}

fn move_to_spare() -> Request {
    let change = Change::Move(vec![(MemberId(1), spare().id)]);
    let (offer, release) = Default::default();
    Request::Resize(
        JOB,
        Resize {
            base: Epoch(0),
            change,
            offer,
            release,
            amendment: None,
            by_snapshot: false,
            takes_free_nodes: false,
            is_drain: false,
            deadline: Duration::from_secs(10),
        },
    )
}

/// Gives the record that a request makes the leader propose, and does not commit it.
fn propose(bench: &mut Bench, request: Request) -> Record {
    bench.command_says(FromCommand::Request { token: Token(1), repeated: false, request });
    let proposal = |order| if let Order::Propose(record) = order { Some(record) } else { None };
    bench.coordinator.poll().into_iter().find_map(proposal).expect("it proposes a record")
}

fn log_self_drain(bench: &mut Bench) {
    assert_eq!(vacated(bench), [], "the log does not know of the drain yet");
    bench.coordinator.commit(&Record::SelfDrains(vec![spare().id], vec![]), bench.now);
}

/// The nodes that the leader calls empty at its next tick.
fn vacated(bench: &mut Bench) -> Vec<NodeId> {
    bench.coordinator.tick(bench.now);
    let nodes = |order| {
        if let Order::ToAggregator(_, ToAggregator::Vacated(nodes)) = order {
            nodes
        } else {
            vec![]
        }
    };
    bench.coordinator.poll().into_iter().flat_map(nodes).collect()
}

#[test]
fn a_drain_counts_from_when_it_is_proposed() {
    let mut bench = Bench::new(false);
    list(&mut bench, spare());
    propose(&mut bench, Request::Drain(vec![(spare().id, spare().name)]));
    bench.ask(Token(2), false, move_to_spare());
    let refusal = &bench.replies[&Token(2)];
    assert!(
        matches!(refusal, Reply::Outcome(Outcome::Refused(reason)) if reason == "spare is drained")
    );
    assert!(!bench.replies.contains_key(&Token(1)), "the drain is not yet in the log");
}

#[test]
fn a_node_is_not_called_empty_while_a_move_to_it_is_on_its_way_into_the_log() {
    let mut idle = Bench::new(false);
    list(&mut idle, NodeInfo { is_drained: true, ..spare() });
    log_self_drain(&mut idle);
    assert_eq!(vacated(&mut idle), [spare().id]);

    let mut bench = Bench::new(false);
    list(&mut bench, spare());
    let begin = propose(&mut bench, move_to_spare());
    list(&mut bench, NodeInfo { is_drained: true, ..spare() });
    log_self_drain(&mut bench);
    assert_eq!(vacated(&mut bench), []);
    bench.coordinator.commit(&begin, bench.now);
    assert_eq!(vacated(&mut bench), []);
}

#[test]
fn a_node_can_drain_only_itself() {
    let mut bench = Bench::new(false);
    bench.ask(Token(1), false, Request::AwaitWarning(JOB));
    let as_another =
        FromAgent::Hello { node: NodeInfo { is_drained: true, ..node(1) }, seen: None };
    for message in [as_another, FromAgent::Drained(true)] {
        bench.aggregators[1].handle_agent(spare().id, LinkEvent::Message(message), bench.now);
    }
    list(&mut bench, NodeInfo { is_drained: true, ..node(0) });
    bench.pass(1);
    assert!(!bench.replies.contains_key(&Token(1)));

    bench.agent_says(1, FromAgent::Drained(true));
    bench.settle();
    assert!(matches!(bench.replies[&Token(1)], Reply::Logged));
}

/// Why the leader gives a node of the cloud no ranks.
fn drain_of(bench: &mut Bench, node: NodeId) -> Option<Drain> {
    bench.ask(Token(9), false, Request::Domains { wanted: vec![] });
    let Reply::Domains(domains) = &bench.replies[&Token(9)] else { panic!("no domains") };
    domains[1].uses.get(&node)?.drain
}

fn begin_stop(bench: &mut Bench) {
    let nodes = vec![(spare().id, spare().name)];
    bench.ask(Token(2), false, Request::BeginSwitching(Token(7), Switch::Stop, nodes));
}

fn end_stop(bench: &mut Bench) {
    let switched = Switched { stopped: vec![spare().id], ..Switched::default() };
    bench.ask(Token(3), false, Request::EndSwitching(Token(7), switched));
}

#[test]
fn a_drain_or_stop_covers_an_agent_that_comes_under_a_longer_name() {
    let name = "Spare.cloud.internal";
    let agent = NodeInfo { id: NodeId::new(DomainId(1), name), name: name.into(), ..spare() };
    let mut bench = Bench::new(false);
    begin_stop(&mut bench);
    list(&mut bench, agent.clone());
    assert_eq!(drain_of(&mut bench, agent.id), Some(Drain::ByStop));
    end_stop(&mut bench);

    let drain = || Request::Drain(vec![(spare().id, spare().name)]);
    bench.ask(Token(4), false, drain());
    assert_eq!(drain_of(&mut bench, agent.id), Some(Drain::ByOperator));
    bench.ask(Token(8), false, Request::Undrain(vec![agent.id]));
    assert!(matches!(&bench.replies[&Token(8)], Reply::Error(it) if it.contains("undrain spare")));
    assert_eq!(drain_of(&mut bench, spare().id), Some(Drain::ByOperator));
    bench.ask(Token(5), false, Request::Undrain(vec![agent.id, spare().id]));
    assert_eq!(drain_of(&mut bench, agent.id), None);

    list(&mut bench, spare());
    bench.ask(Token(6), false, drain());
    assert_eq!(drain_of(&mut bench, agent.id), None, "the name is another live agent's");
}

#[test]
fn a_node_that_is_silent_at_its_stop_is_closed_until_it_restarts() {
    let mut bench = Bench::new(false);
    list(&mut bench, spare());
    let gone = FromAggregator::Nodes { up: vec![], down: vec![spare().id] };
    bench.coordinator.handle_aggregator(host(1, Role::Relay), LinkEvent::Message(gone), bench.now);
    begin_stop(&mut bench);
    end_stop(&mut bench);
    list(&mut bench, spare());
    assert_eq!(drain_of(&mut bench, spare().id), Some(Drain::ByStop));
    list(&mut bench, NodeInfo { incarnation: Incarnation(u64::MAX), ..spare() });
    assert_eq!(drain_of(&mut bench, spare().id), None);
}

#[test]
fn a_detached_job_holds_its_consoles_node_from_its_creation_or_is_refused() {
    let create = |name: &str| Request::Create {
        spec: JobSpec { name: name.into(), ..spec(false) },
        seats: seats(),
        site: Some(Box::new(ConsoleSite {
            host_name: spare().name,
            node: Some(spare().id),
            spool: Some("/spool".into()),
        })),
    };
    let mut bench = Bench::new(false);
    list(&mut bench, spare());
    bench.ask(Token(1), false, create("early"));
    let Reply::Job(job) = &bench.replies[&Token(1)] else { panic!("no job") };
    assert!(job.held_nodes().contains(&spare().id));

    bench.ask(Token(2), false, Request::Drain(vec![(spare().id, spare().name)]));
    bench.ask(Token(3), false, create("late"));
    assert!(matches!(&bench.replies[&Token(3)], Reply::Error(cause) if cause.contains("drained")));
}
