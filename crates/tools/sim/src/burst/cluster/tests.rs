//! When a node that stalls beside a spare must still be waited for, and what gives way to a `shrink`.

use causeway_membership::messages::ConsoleRequest;
use causeway_membership::planted::{Bug, plant};
use causeway_membership::{Batch, Blame};

use super::*;

const FOR_EVER: Duration = Duration::from_secs(3600);
/// The usual wait outlasts this.
const STALL: Duration = Duration::from_secs(3);

fn costs() -> Costs {
    Costs::measured(0.02)
}

/// Its job has just had its only snapshot.
fn protected() -> Cluster {
    let burst =
        Burst { home_nodes: 4, cloud_nodes: 16, period: Some(FOR_EVER), ..Burst::default() };
    let mut cluster = Cluster::new(&burst);
    cluster.pass(Duration::from_secs(1), costs());
    cluster.ask(Request::Protect(JOB, ProtectionRequest::Snapshot));
    cluster.pass(Duration::from_secs(5), costs());
    assert!(cluster.job().safe_snapshot().is_some() && cluster.job().unsafe_snapshot().is_none());
    cluster
}

impl Cluster {
    fn pass(&mut self, span: Duration, costs: Costs) {
        let end = self.now + span;
        while self.now < end {
            self.step(costs);
        }
    }

    fn silence_one(&mut self) -> NodeId {
        let node = self.busy_cloud_nodes().next().unwrap();
        self.lose(node, FOR_EVER);
        node
    }

    fn until(&mut self, costs: Costs, holds: impl Fn(&Job) -> bool) {
        let end = self.now + FOR_EVER;
        while !holds(self.job()) {
            assert!(self.now < end, "{:?}", self.job().snapshots());
            self.step(costs);
        }
    }

    fn shrink(&mut self) {
        let home = *self.job().hosts().first().unwrap();
        let away = self.job().map().seats().iter().filter(|it| it.node.domain() != DomainId::HOME);
        let resize = Resize {
            base: self.job().epoch(),
            change: Change::Move(away.map(|seat| (seat.member, home)).collect()),
            offer: Vec::new(),
            release: self.busy_cloud_nodes().collect(),
            deadline: FOR_EVER,
            by_snapshot: true,
            takes_free_nodes: false,
            is_drain: false,
            amendment: None,
        };
        self.ask(Request::Resize(JOB, resize));
    }

    fn has(&self, node: NodeId) -> bool {
        self.job().hosts().contains(&node)
    }
}

#[test]
fn a_paused_jobs_node_is_waited_for() {
    for is_paused in [false, true] {
        let mut cluster = protected();
        let batch =
            if is_paused { Batch::Paused(cluster.job().timeline()) } else { Batch::Running };
        cluster.ask(Request::Console(JOB, ConsoleRequest::Batch(batch)));
        let node = cluster.silence_one();
        cluster.pass(if is_paused { 20 * STALL } else { STALL }, costs());
        assert_eq!(cluster.has(node), is_paused);
    }
}

#[test]
fn a_node_is_waited_for_if_the_snapshot_would_rest_on_a_holder_that_has_restarted() {
    for has_restarted in [false, true] {
        let (mut cluster, slow) = (protected(), Costs { restoring: FOR_EVER, ..costs() });
        let first = cluster.silence_one();
        cluster.pass(STALL, slow);
        assert!(!cluster.has(first) && cluster.job().rollback().is_some());

        let snapshot = cluster.job().safe_snapshot().unwrap().clone();
        let owners = || snapshot.holders().filter(|&it| cluster.has(it));
        let survives = |gone: &[NodeId]| snapshot.survives(|node| gone.contains(&node));
        let (late, holder) = owners()
            .filter(|node| node.domain() != DomainId::HOME)
            .flat_map(|late| owners().map(move |holder| (late, holder)))
            .find(|&(late, holder)| survives(&[late]) && !survives(&[late, holder]))
            .unwrap();
        if has_restarted {
            cluster.boot(holder);
        }
        cluster.lose(late, FOR_EVER);
        cluster.pass(STALL, slow);
        assert_eq!(cluster.has(late), has_restarted);
    }
}

/// Other ranks run on meanwhile, and a rollback that is refused ends the job.
#[test]
fn a_node_is_waited_for_if_an_obstacle_arises_during_the_short_wait() {
    for has_obstacle in [false, true] {
        let mut cluster = protected();
        // The short wait is then about 1.5 s.
        cluster.pass(Duration::from_secs(25), costs());
        let node = cluster.silence_one();
        cluster.pass(STALL / 3, costs());
        assert!(cluster.has(node));
        cluster.has_obstacle = has_obstacle;
        cluster.pass(STALL * 2 / 3, costs());
        assert_eq!(cluster.has(node), has_obstacle);
    }
}

/// The disks never finish another snapshot, so each loss wears the safe one down, and none in memory.
#[test]
fn a_node_is_waited_for_if_the_last_safe_snapshot_needs_it_though_memory_does_not() {
    for bug in [None, Some(Bug::GiveSafeUpForMemory)] {
        plant(bug);
        let period = Some(Duration::from_secs(1));
        let mut cluster =
            Cluster::new(&Burst { home_nodes: 4, cloud_nodes: 16, period, ..Burst::default() });
        let never_home = Costs { sending_home: FOR_EVER, ..costs() };
        while cluster.job().safe_snapshot().is_none() {
            cluster.step(never_home);
        }
        let neighbours = Vec::from_iter(cluster.busy_cloud_nodes().take(3));
        for (count, &node) in neighbours.iter().enumerate() {
            cluster.pass(STALL, Costs { writing: FOR_EVER, ..never_home });
            assert!(cluster.job().newest_snapshot().is_some_and(|it| !it.is_safe()));
            cluster.lose(node, FOR_EVER);
            cluster.pass(5 * STALL, Costs { writing: FOR_EVER, ..never_home });
            assert_eq!(cluster.has(node), count == 2 && bug.is_none());
        }
        assert_eq!(cluster.job().safe_snapshot().is_some(), bug.is_none());
    }
}

/// The ranks would then go to a node that has some already.
#[test]
fn a_node_is_waited_for_if_the_rollback_would_pass_the_spare_over() {
    for has_failed in [false, true] {
        let (mut cluster, slow) = (protected(), Costs { restoring: FOR_EVER, ..costs() });
        let first = cluster.silence_one();
        cluster.pass(STALL, slow);
        assert!(!cluster.has(first) && cluster.job().rollback().is_some());
        if has_failed {
            let node = cluster.busy_cloud_nodes().next().unwrap();
            let mut report = cluster.review(slow);
            let reason = "it has no memory".into();
            report.findings.insert(Finding::Unrestorable { node, blame: Blame::Node, reason });
            let link = LinkEvent::Message(FromAgent::Report(JOB, report));
            cluster.relays[node.domain().index()].handle_agent(node, link, cluster.now);
            cluster.pass(STALL, slow);
            assert_eq!(cluster.job().timeline(), Timeline(2));
        }
        let late = cluster.busy_cloud_nodes().find(|it| it.domain() != first.domain()).unwrap();
        cluster.lose(late, FOR_EVER);
        cluster.pass(STALL, slow);
        assert_eq!(cluster.has(late), has_failed);
    }
}

#[test]
fn a_shrink_takes_the_place_of_a_snapshot_in_progress_unless_that_was_asked_for() {
    for is_requested in [false, true] {
        let period = Some(Duration::from_secs(30));
        let mut cluster =
            Cluster::new(&Burst { home_nodes: 4, cloud_nodes: 16, period, ..Burst::default() });
        cluster.until(costs(), |job| job.safe_snapshot().is_some());
        let slow = Costs { copying: [Duration::from_secs(90); 2], ..costs() };
        if is_requested {
            cluster.ask(Request::Protect(JOB, ProtectionRequest::Snapshot));
        }
        cluster.until(slow, |job| job.unsafe_snapshot().is_some_and(|it| !it.is_frozen()));
        let [safe, taking] =
            [Job::safe_snapshot, Job::unsafe_snapshot].map(|it| it(cluster.job()).unwrap().id);
        cluster.shrink();
        cluster.until(slow, |job| job.transit().is_some());
        let newest = cluster.job().newest_snapshot().unwrap().id;
        assert_eq!(newest, if is_requested { taking } else { safe });
        assert_eq!(cluster.job().snapshot_trouble(), None);
    }
}

#[test]
fn a_refresh_sends_nothing_more_once_a_shrink_has_begun() {
    let mut cluster = protected();
    let slow = Costs { sending_home: FOR_EVER, ..costs() };
    cluster.ask(Request::Protect(JOB, ProtectionRequest::Snapshot));
    cluster.until(slow, Job::is_refreshing_home);
    cluster.shrink();
    cluster.until(slow, |job| job.attempt().is_some());
    cluster.until(slow, |job| {
        assert!(!job.is_refreshing_home());
        job.attempt().is_none()
    });
    assert_eq!(cluster.busy_cloud_nodes().count(), 0);
    assert_eq!(cluster.job().home_copy(), cluster.job().safe_snapshot());
}
