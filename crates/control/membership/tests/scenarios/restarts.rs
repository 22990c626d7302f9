//! Which kept jobs run on by themselves, and that they do so once, in every order of commands, commits and leaders.

use std::sync::Arc;

use causeway_membership::messages::{ProtectionRequest, Reply, Request};
use causeway_membership::{
    Cause, ConsoleSite, Ending, Event, Exit, Job, Keeping, Origin, Protect, Record, Restart, Token,
    WallTime,
};
use causeway_wire::{HostId, JobSpec, MemberId, SnapshotId, Timeline, stored};

use crate::bench::{Bench, JOB, seats, spec};
use crate::endings::{after, protected_job, snapshot_steps};

const LOST: Event = Event::End(Ending::ConsoleLost);

fn detach() -> Event {
    let site =
        ConsoleSite { host_name: "machine-0".into(), node: None, spool: Some("spool".into()) };
    Event::Console(spec(false).console, site)
}

fn keep(refusal: Option<&str>) -> Event {
    let (timeline, snapshot) = (Timeline::default(), SnapshotId(1));
    Event::Protect(Protect::Keep(Keeping {
        timeline,
        snapshot,
        directory: "kept".into(),
        refusal: refusal.map(Into::into),
    }))
}

#[test]
fn only_an_outage_leaves_a_job_to_run_on_by_itself() {
    let is_open = |job: Job| job.restart() == Some(&Restart::Open);
    let detached = |events: Vec<Event>| {
        is_open(after(after(protected_job(stored::FORMAT), [detach()]), events))
    };
    let timed_out = || Event::Protect(Protect::TimeOut("too few nodes".into()));
    let died = |exit| Event::Died(vec![(MemberId(1), Cause::Exited(exit))]);
    let Event::Protect(Protect::Begin { token, sets, spares, .. }) = snapshot_steps().remove(0)
    else {
        unreachable!()
    };
    let suspend = Event::Protect(Protect::BeginAndHold { token, sets, spares });
    for outage in [vec![LOST], vec![timed_out()], vec![LOST, Event::Close, keep(Some("lost"))]] {
        assert!(detached(outage.clone()), "{outage:?}");
    }
    for other in [
        vec![],
        vec![suspend, LOST],
        vec![LOST, Event::End(Ending::Cancelled)],
        vec![Event::Protect(Protect::Shelve("a guard has stopped it".into())), LOST],
        vec![Event::Fail("its output is spoilt".into()), LOST],
        vec![LOST, Event::Protect(Protect::Forfeit("it has sent a datagram".into()))],
        vec![Event::Signal(Token(1), 15), LOST],
        vec![died(Exit::Signal(15)), LOST],
    ] {
        assert!(!detached(other.clone()), "{other:?}");
    }
    assert!(!is_open(after(protected_job(stored::FORMAT), [LOST])), "it has a `run`");
    assert!(!is_open(after(protected_job(8), [detach(), LOST])), "an earlier release began it");
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Take(u64),
    /// A standby that has seen itself in the log.
    Restart(u64),
    Cancel,
    Bar,
    Resume,
    Commit,
    /// What was proposed is lost, and the commands ask again.
    NewLeader,
}

struct Race {
    bench: Bench,
    origin: Arc<Origin>,
    asked: Vec<(Step, Request)>,
}

impl Race {
    fn new() -> Self {
        let mut bench = Bench::new(false);
        let mut append = |events: Vec<Event>| {
            for event in events {
                let (version, event) = (bench.job().version(), Arc::new(event));
                bench.registry.apply(&Record::Append {
                    job: JOB,
                    version,
                    event,
                    time: WallTime(0),
                });
                assert!(bench.job().version() > version);
            }
            Job::clone(bench.job())
        };
        let job = append([vec![detach()], snapshot_steps()].concat());
        append(vec![LOST, Event::Close, keep(Some("lost"))]);
        bench.restart_leader_and_relays();
        bench.pass(1);
        bench.uncommitted = Some(Vec::new());
        let origin =
            Arc::new(Origin { job, snapshot: SnapshotId(1), timeline: Timeline::default() });
        Self { bench, origin, asked: Vec::new() }
    }

    fn token(at: usize) -> Token {
        Token(100 + at as u64)
    }

    fn reply(&self, step: Step) -> Option<&Reply> {
        self.bench.replies.get(&Self::token(self.asked.iter().rposition(|it| it.0 == step)?))
    }

    fn restarts(&self) -> usize {
        self.bench
            .registry
            .live()
            .values()
            .filter(|job| job.spec().name.starts_with("Restart"))
            .count()
    }

    fn take(&mut self, step: Step) {
        let restart = |next| Request::Protect(JOB, ProtectionRequest::Restart(next));
        // With names of their own, so that only the rule under test keeps them apart.
        let resume = |is_unattended| Request::Resume {
            spec: JobSpec { name: format!("{step:?} {}", self.asked.len()), ..spec(false) },
            seats: seats(),
            origin: self.origin.clone(),
            is_unattended,
        };
        let request = match step {
            Step::Take(standby) => restart(Restart::Taken(HostId(standby))),
            Step::Restart(_) => resume(true),
            Step::Cancel => Request::Cancel(JOB),
            Step::Bar => restart(Restart::Barred),
            Step::Resume => resume(false),
            Step::Commit => return self.bench.commit(),
            Step::NewLeader => {
                self.bench.uncommitted = Some(Vec::new());
                self.bench.restart_leader_and_relays();
                self.bench.settle();
                for (at, (_, request)) in self.asked.iter().enumerate() {
                    if !self.bench.replies.contains_key(&Self::token(at)) {
                        self.bench.ask(Self::token(at), true, request.clone());
                    }
                }
                return;
            }
        };
        self.bench.ask(Self::token(self.asked.len()), false, request.clone());
        self.asked.push((step, request));
    }

    /// Each command takes its next step once its last has been answered.
    fn next_steps(&self, scripts: &[&[Step]], path: &[Step]) -> Vec<Step> {
        let next = |script: &&[Step]| {
            let done = path.iter().filter(|step| script.contains(step)).count();
            let is_answered = done == 0 || self.reply(script[done - 1]).is_some();
            script.get(done).copied().filter(|&step| match step {
                Step::Restart(standby) => is_answered && self.has_won(standby),
                _ => is_answered,
            })
        };
        let commit = self.bench.uncommitted.iter().flatten().next().map(|_| Step::Commit);
        let fault = commit.and(Some(Step::NewLeader)).filter(|it| !path.contains(it));
        scripts.iter().filter_map(next).chain(commit).chain(fault).collect()
    }

    fn has_won(&self, standby: u64) -> bool {
        self.bench.job().restart() == Some(&Restart::Taken(HostId(standby)))
    }
}

/// Gives the number of restarts at the end of each order.
fn explore(scripts: &[&[Step]], path: &[Step]) -> Vec<usize> {
    let mut race = Race::new();
    for &step in path {
        let is_barred = race.bench.job().restart() == Some(&Restart::Barred);
        let has_user = is_barred || race.bench.registry.live().len() > race.restarts();
        let before = race.restarts();
        race.take(step);
        assert!(race.restarts() <= if has_user { before } else { 1 }, "{path:?}");
        assert!(
            race.restarts() == 0 || !matches!(race.reply(Step::Cancel), Some(Reply::Logged)),
            "{path:?}"
        );
    }
    match &race.next_steps(scripts, path)[..] {
        [] => {
            let is_answered = |at| race.bench.replies.contains_key(&Race::token(at));
            assert!((0..race.asked.len()).all(is_answered), "{path:?}");
            vec![race.restarts()]
        }
        steps => {
            steps.iter().flat_map(|&step| explore(scripts, &[path, &[step]].concat())).collect()
        }
    }
}

#[test]
fn two_standbys_that_each_try_twice_restart_a_job_once() {
    let script = |standby| [Step::Take(standby), Step::Restart(standby), Step::Restart(standby)];
    let ends = explore(&[&script(1), &script(2)], &[]);
    assert!(ends.len() > 20 && ends.iter().all(|&restarts| restarts == 1), "{ends:?}");
}

#[test]
fn no_restart_follows_a_users_cancel_or_resume() {
    for user in [&[Step::Cancel][..], &[Step::Bar, Step::Resume], &[Step::Resume]] {
        let ends = explore(&[&[Step::Take(1), Step::Restart(1)], user], &[]);
        assert!(ends.contains(&0) && ends.contains(&1), "{user:?}: {ends:?}");
    }
}
