//! Starts, stops and drains of one node that overlap or are interrupted.

use causeway_membership::messages::{FromAgent, LinkEvent, Reply, Request};
use causeway_membership::{Drain, Incarnation, NodeInfo, Switch, Switched, Token};
use causeway_wire::{DomainId, NodeId};

use crate::bench::{Bench, node};

fn spare() -> NodeId {
    NodeId::new(DomainId(1), "spare")
}

fn ask(bench: &mut Bench, request: Request) -> Reply {
    bench.ask(Token(99), false, request);
    bench.replies.remove(&Token(99)).expect("it is answered at once")
}

/// Whether the log lets the command switch the node.
fn begin(bench: &mut Bench, token: Token, switch: Switch, node: NodeId) -> bool {
    let request = Request::BeginSwitching(token, switch, vec![(node, "spare".into())]);
    matches!(ask(bench, request), Reply::Nodes(nodes) if nodes == [node])
}

fn end(bench: &mut Bench, token: Token, stopped: &[NodeId]) {
    let switched = Switched { stopped: stopped.to_vec(), ..Switched::default() };
    ask(bench, Request::EndSwitching(token, switched));
}

fn drain_of(bench: &mut Bench, node: NodeId) -> Option<Drain> {
    let Reply::Domains(domains) = ask(bench, Request::Domains { wanted: vec![] }) else { panic!() };
    domains[1].uses.get(&node)?.drain
}

/// The agent of the spare node speaks for the first time in this life.
fn boot(bench: &mut Bench, life: u64) {
    let info = NodeInfo { id: spare(), incarnation: Incarnation(life), ..node(1) };
    for link in [LinkEvent::Down, LinkEvent::Message(FromAgent::Hello { node: info, seen: None })] {
        bench.aggregators[1].handle_agent(spare(), link, bench.now);
    }
    bench.settle();
}

#[test]
fn a_node_stays_closed_until_the_last_of_its_stops_has_ended() {
    let mut bench = Bench::new(false);
    assert!(
        begin(&mut bench, Token(1), Switch::Stop, spare())
            && begin(&mut bench, Token(2), Switch::Stop, spare())
    );
    end(&mut bench, Token(1), &[spare()]);
    assert!(matches!(ask(&mut bench, Request::Undrain(vec![spare()])), Reply::Error(_)));
    assert!(!begin(&mut bench, Token(3), Switch::Start, spare()));
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByStop));
    end(&mut bench, Token(2), &[spare()]);
    assert_eq!(drain_of(&mut bench, spare()), None);
}

#[test]
fn no_stop_takes_a_node_that_is_held_or_being_started() {
    let mut bench = Bench::new(false);
    assert!(!begin(&mut bench, Token(1), Switch::Stop, node(1).id));
    assert!(begin(&mut bench, Token(2), Switch::Start, spare()));
    assert!(!begin(&mut bench, Token(3), Switch::Stop, spare()));
    end(&mut bench, Token(2), &[]);
    assert!(begin(&mut bench, Token(4), Switch::Stop, spare()));
}

#[test]
fn a_stop_whose_command_is_gone_leaves_its_node_drained() {
    let mut bench = Bench::new(false);
    begin(&mut bench, Token(1), Switch::Stop, spare());
    bench.pass(40);
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByStop));
    bench.console_speaks = false;
    bench.pass(40);
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByOperator));
}

#[test]
fn a_start_whose_command_is_gone_is_named_until_its_node_is_stopped() {
    let mut bench = Bench::new(false);
    let strays = |bench: &mut Bench| match ask(bench, Request::Overview) {
        Reply::Overview(overview) => overview.strays,
        other => panic!("{other:?}"),
    };
    begin(&mut bench, Token(1), Switch::Start, spare());
    end(&mut bench, Token(1), &[]);
    begin(&mut bench, Token(2), Switch::Start, spare());
    bench.pass(40);
    assert_eq!(strays(&mut bench), [""; 0]);
    bench.console_speaks = false;
    bench.pass(40);
    bench.console_speaks = true;
    assert_eq!(strays(&mut bench), ["spare"]);
    assert!(begin(&mut bench, Token(3), Switch::Stop, spare()));
    end(&mut bench, Token(3), &[spare()]);
    assert_eq!(strays(&mut bench), [""; 0]);
}

#[test]
fn a_second_failed_stop_does_not_pass_for_an_operators_drain() {
    let mut bench = Bench::new(false);
    for token in [Token(1), Token(2)] {
        assert!(begin(&mut bench, token, Switch::Stop, spare()));
        end(&mut bench, token, &[]);
    }
    let Reply::Domains(all) = ask(&mut bench, Request::Domains { wanted: vec![] }) else {
        panic!()
    };
    assert!(all[1].uses[&spare()].is_stop_unconfirmed);
}

/// Begins a stop of the spare node, whose command is then silent for too long.
fn suspend_a_stop(bench: &mut Bench, token: Token) {
    assert!(begin(bench, token, Switch::Stop, spare()));
    bench.console_speaks = false;
    bench.pass(40);
    bench.console_speaks = true;
    assert_eq!(drain_of(bench, spare()), Some(Drain::ByOperator));
}

#[test]
fn a_suspended_stop_opens_its_node_when_it_goes_on() {
    let mut bench = Bench::new(false);
    suspend_a_stop(&mut bench, Token(1));
    end(&mut bench, Token(2), &[spare()]);
    end(&mut bench, Token(1), &[]);
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByOperator));
    end(&mut bench, Token(1), &[spare()]);
    assert_eq!(drain_of(&mut bench, spare()), None);
}

#[test]
fn a_suspended_stop_undoes_no_other_drain() {
    let drain = |bench: &mut Bench| _ = ask(bench, Request::Drain(vec![(spare(), "spare".into())]));
    let other_stop = |bench: &mut Bench| suspend_a_stop(bench, Token(2));
    for other in [drain, other_stop] {
        for is_earlier in [true, false] {
            let mut bench = Bench::new(false);
            if is_earlier {
                other(&mut bench);
            }
            suspend_a_stop(&mut bench, Token(1));
            if !is_earlier {
                other(&mut bench);
            }
            end(&mut bench, Token(1), &[spare()]);
            assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByOperator));
        }
    }
}

#[test]
fn an_agent_that_outlives_its_stop_takes_no_ranks_and_its_successor_does() {
    let mut bench = Bench::new(false);
    boot(&mut bench, 1);
    begin(&mut bench, Token(1), Switch::Stop, spare());
    end(&mut bench, Token(1), &[spare()]);
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByStop));
    boot(&mut bench, 2);
    assert_eq!(drain_of(&mut bench, spare()), None);
}

#[test]
fn a_start_does_not_open_a_node_that_was_already_heard_after_its_stop() {
    let mut bench = Bench::new(false);
    boot(&mut bench, 1);
    begin(&mut bench, Token(1), Switch::Stop, spare());
    end(&mut bench, Token(1), &[spare()]);
    assert!(begin(&mut bench, Token(2), Switch::Start, spare()));
    assert_eq!(drain_of(&mut bench, spare()), Some(Drain::ByStop));
}
