//! What becomes of a safe snapshot at each ending, and who may restore a rank from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_membership::{
    Cause, Creation, Ending, Event, Exit, Facts, ImageAction, ImageFacts, ImageId, ImageSet,
    Incarnation, Job, KEPT_STATUS, LogFormat, NodeEntry, Progress, Protect, Record, Registry,
    RollbackPlan, Token, WallTime, review,
};
use causeway_wire::{MemberId, SnapshotId, stored};

use crate::bench::{node, seats, spec};

/// A job that began in this format of the log. Both its nodes hold both images of its snapshot.
pub fn protected_job(format: u32) -> Job {
    let nodes = Vec::from([0, 1].map(|at| NodeEntry::from(&node(at))));
    let creation = Creation {
        token: Token(0),
        spec: spec(false),
        seats: seats(),
        nodes,
        time: WallTime(1),
        format: LogFormat(format),
    };
    let job = Registry::default().apply(&Record::Create(creation)).unwrap();
    after(Job::clone(&job), snapshot_steps())
}

pub fn snapshot_steps() -> Vec<Event> {
    let set = |at: u8| ImageSet {
        members: vec![MemberId(at.into())],
        owner: node(at).id,
        incarnation: node(at).incarnation,
        holders: vec![node(at).id, node(1 - at).id],
        home_holders: Vec::new(),
        group: Vec::new(),
        extra_checks: 0,
    };
    let begin = Protect::Begin {
        token: None,
        sets: Arc::new(vec![set(0), set(1)].into()),
        spares: Vec::new(),
        route: Default::default(),
    };
    let steps = [
        begin,
        Protect::Staged,
        Protect::Frozen,
        Protect::Marked,
        Protect::Saved { is_tied: false, local_inputs: Arc::default() },
    ];
    steps.map(Event::Protect).into()
}

pub fn after(mut job: Job, events: impl IntoIterator<Item = Event>) -> Job {
    events.into_iter().for_each(|event| job.apply(&event).unwrap());
    job
}

fn died(exit: Exit) -> Event {
    Event::Died(vec![(MemberId(1), Cause::Exited(exit))])
}

#[test]
fn only_success_cancel_and_the_programs_own_failure_drop_a_snapshot() {
    let (finished, cancelled) = (Event::End(Ending::Finished), Event::End(Ending::Cancelled));
    let signal = |number| Event::Signal(Token(1), number);
    let endings = [
        (vec![finished.clone()], false, 0),
        (vec![cancelled.clone()], false, 143),
        (vec![Event::End(Ending::ConsoleLost), cancelled], false, 143),
        (vec![died(Exit::Code(3))], false, 3),
        (vec![died(Exit::Signal(11))], false, 139),
        (vec![died(Exit::Signal(9))], true, 137),
        (vec![signal(1), died(Exit::Signal(1))], true, 129),
        (vec![signal(1), died(Exit::Code(3))], true, 3),
        (vec![signal(2), died(Exit::Signal(2))], true, 130),
        (vec![signal(10), died(Exit::Signal(10))], true, 138),
        (vec![signal(10), died(Exit::Code(3))], false, 3),
        (vec![signal(15), died(Exit::Signal(15))], true, 143),
        (vec![signal(15), Event::Died(vec![(MemberId(1), Cause::Aborted(59))])], true, 59),
        (vec![signal(15), died(Exit::Code(99))], false, 99),
        (vec![died(Exit::Stopped)], true, KEPT_STATUS),
        (vec![finished, died(Exit::KilledLeftovers)], true, KEPT_STATUS),
        (vec![Event::Fail("a write has failed".into())], true, KEPT_STATUS),
    ];
    for (events, is_shelved, status) in endings {
        let ending = after(protected_job(stored::FORMAT), events.clone());
        assert_eq!(!ending.shelved().is_empty(), is_shelved, "{events:?}");
        assert_eq!(after(ending, [Event::Close]).exit_code(), status, "{events:?}");
    }
}

#[test]
fn the_endings_in_an_old_log_keep_their_meaning() {
    let faulted = after(protected_job(7), [Event::Fail("a write has failed".into())]);
    assert_eq!(faulted.ending(), None);
    assert!(after(protected_job(7), [died(Exit::Signal(9))]).shelved().is_empty());
}

#[test]
fn an_agent_that_a_rollback_does_not_name_restores_nothing() {
    let (snapshot, rebooted) = (SnapshotId(1), Incarnation(2));
    let restores = |incarnation, targets| {
        let (lost, failed, moves, cause, token, drained) = Default::default();
        let plan = RollbackPlan { snapshot, lost, failed, moves, targets, cause, token, drained };
        let steps = [Protect::RollBack(plan), Protect::Stopped, Protect::Undone];
        let job = after(protected_job(stored::FORMAT), steps.map(Event::Protect));
        let images = [(ImageId { snapshot, member: MemberId(1) }, Progress::Done)].into();
        let facts = Facts {
            starts: &Default::default(),
            node: node(1).id,
            incarnation,
            processes: &[],
            moving: None,
            unwritten: false,
            images: &ImageFacts { images, ..ImageFacts::default() },
        };
        review(&job, facts).image_actions.iter().any(|it| matches!(it, ImageAction::Restore(..)))
    };
    assert!(restores(node(1).incarnation, Vec::new()));
    assert!(!restores(rebooted, Vec::new()));
    assert!(restores(
        rebooted,
        vec![NodeEntry { incarnation: rebooted, ..NodeEntry::from(&node(1)) }]
    ));
}

#[test]
fn a_failed_rollback_shelves_the_job_on_a_silent_holder_and_not_on_one_that_had_notice() {
    let (stays, goes) = (node(0).id, node(1).id);
    let keepers = |drained| {
        let (failed, targets, cause, token) = Default::default();
        let (snapshot, lost, moves) = (SnapshotId(1), vec![goes], vec![(MemberId(1), stays)]);
        let plan = RollbackPlan { snapshot, lost, failed, moves, targets, cause, token, drained };
        let steps = [Protect::RollBack(plan), Protect::Shelve("no node takes a rank".into())];
        let job = after(protected_job(stored::FORMAT), steps.map(Event::Protect));
        BTreeSet::from_iter(job.shelved().iter().flat_map(|it| it.holders()))
    };
    assert_eq!(keepers(vec![]), [stays, goes].into());
    assert_eq!(keepers(vec![goes]), [stays].into());
}

#[test]
fn a_node_that_was_lost_a_day_of_rollbacks_ago_can_still_learn_what_was_undone() {
    let (lost, failed, moves, targets, token, drained) = Default::default();
    let (snapshot, cause) = (SnapshotId(1), "a node was lost".into());
    let plan = RollbackPlan { snapshot, lost, failed, moves, targets, cause, token, drained };
    let rollbacks = std::iter::repeat_n(Event::Protect(Protect::RollBack(plan)), 24 * 60);
    let job = after(protected_job(stored::FORMAT), rollbacks);
    assert!(job.recoveries().iter().map(|it| it.timeline.0).eq(1..=24 * 60));
    assert_eq!(job.recoveries().iter().filter(|it| !it.cause.is_empty()).count(), 256);
}

#[test]
fn a_lost_console_keeps_no_job_from_before_there_were_shelves() {
    let status =
        |format| after(protected_job(format), [Event::End(Ending::ConsoleLost)]).exit_code();
    assert_eq!([6, 7, stored::FORMAT].map(status), [1, KEPT_STATUS, KEPT_STATUS]);
}
