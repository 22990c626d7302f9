//! What commands are told.

use std::time::Duration;

use causeway_membership::messages::{FromAggregator, LinkEvent, Reply, Request};
use causeway_membership::{Cause, Ending, Event, Exit, Job, NodeInfo, Outcome, Resize, Token};
use causeway_wire::local::Stage;
use causeway_wire::{
    AttemptId, Change, DomainId, Epoch, JobSpec, MemberId, NodeId, Role, SnapshotPolicy,
};

use crate::bench::{Bench, JOB, host, node, seats, spec};

fn resize(change: Change) -> Resize {
    Resize {
        base: Epoch(0),
        change,
        offer: vec![],
        release: vec![],
        amendment: None,
        by_snapshot: false,
        takes_free_nodes: false,
        is_drain: false,
        deadline: Duration::from_secs(10),
    }
}

fn refusal(bench: &Bench, token: u64) -> Option<&str> {
    match bench.replies.get(&Token(token))? {
        Reply::Outcome(Outcome::Refused(reason)) | Reply::Error(reason) => Some(reason),
        other => panic!("not refused: {other:?}"),
    }
}

#[test]
fn a_request_that_cannot_fit_is_refused_with_the_cause_and_not_logged() {
    let leave =
        |members: &[u32]| resize(Change::Leave(members.iter().map(|&at| MemberId(at)).collect()));
    let cases = [
        (false, leave(&[1]), "--elastic"),
        (true, leave(&[0, 1]), "leave a rank"),
        (true, leave(&[1, 1]), "named twice"),
        (true, leave(&[5]), "not in the job"),
        (true, resize(Change::Failure(vec![MemberId(1)])), "m1"),
        (true, Resize { base: Epoch(3), ..leave(&[1]) }, "epoch 0"),
        (true, Resize { release: vec![node(0).id], ..leave(&[1]) }, "node-0 cannot be released"),
    ];
    for (elastic, request, cause) in cases {
        let mut bench = Bench::new(elastic);
        bench.ask(Token(1), false, Request::Resize(JOB, request));
        assert!(refusal(&bench, 1).unwrap().contains(cause), "{:?}", bench.replies);
        assert_eq!(bench.job().version(), 1);
    }
}

#[test]
fn a_running_jobs_name_is_taken() {
    let mut bench = Bench::new(false);
    bench.ask(Token(1), false, Request::Create { spec: spec(false), seats: seats(), site: None });
    assert!(refusal(&bench, 1).unwrap().contains("is running"));
}

#[test]
fn a_resize_is_refused_within_five_seconds_of_a_cut() {
    for seconds_before in [0, 60] {
        let mut bench = Bench::new(true);
        bench.is_linked = false;
        bench.pass(seconds_before);
        bench.ask(Token(1), false, Request::Resize(JOB, resize(Change::Move(vec![]))));
        bench.pass(5);
        assert!(refusal(&bench, 1).unwrap().contains("east is cut off"));
        assert_eq!((bench.job().epoch(), bench.job().attempt()), (Epoch(0), None));
    }
}

#[test]
fn a_cancelled_job_waits_for_a_cut_off_domain_until_it_is_abandoned() {
    let mut bench = Bench::new(false);
    bench.is_linked = false;
    bench.pass(5);
    bench.ask(Token(1), false, Request::Abandon(JOB));
    assert_eq!(bench.job().version(), 1);
    bench.ask(Token(2), false, Request::Cancel(JOB));
    bench.pass(60);
    assert!(!bench.job().is_closed());
    bench.ask(Token(3), false, Request::Abandon(JOB));
    assert_eq!((bench.job().is_closed(), bench.job().exit_code()), (true, 143));
}

#[test]
fn a_deadline_refuses_ranks_that_never_gather() {
    let mut bench = Bench::new(true);
    bench.ask(Token(1), false, Request::Resize(JOB, resize(Change::Leave(vec![MemberId(1)]))));
    bench.pass(9);
    assert_eq!(refusal(&bench, 1), None);
    bench.pass(2);
    assert!(refusal(&bench, 1).unwrap().contains("in east, ranks have not gathered"));
}

#[test]
fn a_killed_leaver_fails_its_job_by_an_event_that_older_logs_lack() {
    let mut bench = Bench::new(true);
    bench.ask(Token(1), false, Request::Resize(JOB, resize(Change::Leave(vec![MemberId(1)]))));
    let mut stored = Job::clone(bench.job());
    bench.ranks = [0, 1].map(|_| (Some(Stage::Gathered(AttemptId(1))), None));
    bench.settle();
    bench.ranks[1].1 = Some(Exit::Signal(9));
    bench.settle();
    assert_eq!(
        bench.job().failure().unwrap(),
        "departing member m1 on node-1 was killed by signal 9"
    );
    assert_eq!(bench.job().exit_code(), 1);

    // Up to format 8 a job went on from here to succeed, and its log must still say so.
    let death = Event::Died(vec![(MemberId(1), Cause::Exited(Exit::Signal(9)))]);
    for event in [Event::Commit, death, Event::End(Ending::Finished), Event::Close] {
        stored.apply(&event).unwrap();
    }
    assert_eq!((stored.exit_code(), stored.failure()), (0, None));
}

#[test]
fn a_resize_that_waits_for_its_snapshot_says_so() {
    let snapshots = SnapshotPolicy::Every(Duration::from_secs(3600));
    let mut bench = Bench::of(JobSpec { snapshots, ..spec(false) });
    bench.ask(Token(1), false, Request::Resize(JOB, resize(Change::Move(vec![]))));
    // These ranks never stop for a snapshot.
    bench.pass(30);
    let Reply::Outcome(Outcome::Pending { reason, .. }) = &bench.replies[&Token(1)] else {
        panic!("it is not pending");
    };
    assert!(reason.contains("needs a snapshot"), "{reason:?}");
}

#[test]
fn a_request_takes_effect_once_however_often_it_comes() {
    let mut bench = Bench::new(false);
    for repeated in [true, false] {
        bench.ask(Token(1), repeated, Request::Resize(JOB, resize(Change::Move(vec![]))));
        bench.ask(Token(2), repeated, Request::Signal(JOB, 10));
        let reply = bench.replies.remove(&Token(1));
        assert!(matches!(reply, Some(Reply::Outcome(Outcome::Done { epoch: Epoch(1), .. }))));
    }
    assert_eq!((bench.job().epoch(), bench.job().signals().len()), (Epoch(1), 1));
}

#[test]
fn the_late_first_copy_of_a_refused_request_is_refused_too() {
    let mut bench = Bench::new(false);
    let offer = Resize { offer: vec![node(1).id], ..resize(Change::Move(vec![])) };
    bench.node_speaks = false;
    bench.pass(5);
    bench.ask(Token(1), true, Request::Resize(JOB, offer.clone()));
    bench.pass(4);
    assert!(refusal(&bench, 1).unwrap().contains("node-1 in domain east does not answer"));
    bench.node_speaks = true;
    bench.replies.clear();
    bench.ask(Token(1), false, Request::Resize(JOB, offer));
    assert!(refusal(&bench, 1).is_some());
    assert_eq!(bench.job().epoch(), Epoch(0));
}

#[test]
fn a_lost_node_that_returns_can_take_ranks_at_once() {
    let mut bench = Bench::new(false);
    let other = NodeInfo { id: NodeId::new(DomainId(1), "other"), ..node(1) };
    let relay_says = |bench: &mut Bench, message| {
        bench.coordinator.handle_aggregator(
            host(1, Role::Relay),
            LinkEvent::Message(message),
            bench.now,
        );
    };
    relay_says(&mut bench, FromAggregator::Silent([other.id].into()));
    bench.pass(5);
    relay_says(&mut bench, FromAggregator::Silent([].into()));
    relay_says(&mut bench, FromAggregator::Nodes { up: vec![other.clone()], down: vec![] });
    let change = Change::Move(vec![(MemberId(0), other.id)]);
    bench.ask(Token(1), false, Request::Resize(JOB, resize(change)));
    assert_eq!(refusal(&bench, 1), None);
    assert!(bench.job().hosts().contains(&other.id));
}
