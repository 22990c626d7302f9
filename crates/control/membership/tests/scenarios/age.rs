//! What an old job and an old log weigh.

use std::sync::Arc;
use std::time::Duration;

use causeway_membership::messages::Request;
use causeway_membership::{
    Cause, Creation, Ending, Event, Exit, Incarnation, NodeEntry, Record, Registry, Resize, Spawn,
    Token, WallTime,
};
use causeway_wire::local::ToRank;
use causeway_wire::{
    Change, DomainId, Epoch, JobId, MemberId, NodeId, Program, ProgramId, Seat, WorldId, codec,
};

use crate::bench::{Bench, JOB, seats, spec};

const RANKS: u32 = 200;

fn resize(base: Epoch, change: Change) -> Resize {
    Resize {
        base,
        change,
        offer: vec![],
        release: vec![],
        amendment: None,
        by_snapshot: false,
        takes_free_nodes: false,
        is_drain: false,
        deadline: Duration::from_secs(9),
    }
}

fn entry(number: u32) -> NodeEntry {
    let name = format!("east-{number}");
    NodeEntry { id: NodeId::new(DomainId(1), &name), name, incarnation: Incarnation(1) }
}

fn create(registry: &mut Registry, token: u64) -> JobId {
    let seat = |member| Seat { member: MemberId(member), node: entry(0).id, ..seats()[0] };
    let (token, seats, nodes) = (Token(token), (0..RANKS).map(seat).collect(), vec![entry(0)]);
    registry
        .apply(&Record::Create(Creation {
            format: causeway_membership::LogFormat::CURRENT,
            token,
            spec: spec(false),
            seats,
            nodes,
            time: WallTime(1),
        }))
        .unwrap()
        .id()
}

fn append(registry: &mut Registry, job: JobId, events: impl IntoIterator<Item = Event>) {
    for event in events.into_iter().map(Arc::new) {
        let version = registry.live()[&job].version();
        let time = WallTime(1 + 1000 * version);
        registry.apply(&Record::Append { job, version, event, time }).unwrap();
    }
}

/// Moves every rank to a node that the job has never had.
fn move_on(registry: &mut Registry, job: JobId) {
    let base = registry.live()[&job].epoch();
    let target = entry(base.0 + 1);
    let change = Change::Move((0..RANKS).map(|member| (MemberId(member), target.id)).collect());
    let (token, resize) = (Token(base.0.into()), Arc::new(resize(base, change)));
    let begin = Event::Begin { token, resize, spawn: None, nodes: vec![target] };
    append(registry, job, [begin, Event::Commit, Event::SettleAndForget { stall: None }]);
}

#[test]
fn a_resize_a_minute_for_a_week_grows_neither_the_job_nor_the_log() {
    let mut registry = Registry::default();
    let id = create(&mut registry, 0);
    (0..7 * 24 * 60).for_each(|_| move_on(&mut registry, id));
    let job = &registry.live()[&id];
    assert!(codec::encode(job).len() < 8 << 10 && codec::encode(&registry).len() < 5 << 20);

    let history = registry.history(job);
    let maps: Vec<_> = history.epochs().map(|(map, _)| map).collect();
    assert!(maps.len() > 1000 && maps.last() == Some(job.map()));
    for map in maps {
        assert_eq!(history.node_name(map.seats()[0].node), entry(map.epoch().0).name);
    }

    // A move's three events take a second each, and the job holds both its nodes for two of them.
    let account = registry.account(job, WallTime(0)).unwrap();
    let domains = account.phases().iter().flat_map(|phase| phase.domains.values());
    let node_time: Duration = domains.map(|domain| domain.node_time).sum();
    assert!(account.phases().len() <= 4096 && account.time_of(job.epoch()).is_some());
    assert_eq!(node_time, Duration::from_secs(7 * 24 * 60 * 5));
}

/// Spawns a world of one, which dies in this way or else finishes.
fn spawn(registry: &mut Registry, id: JobId, serial: u32, death: Option<Cause>) {
    let job = &registry.live()[&id];
    let (member, world, base) = (job.next_member(), WorldId(serial), job.epoch());
    let seat = Seat::new(member, entry(0).id, world, ProgramId(serial));
    let program =
        Program { arguments: vec!["x".repeat(1000).into()], ..job.spec().programs[0].clone() };
    let spawn =
        Spawn { parent: MemberId(0), serial, programs: vec![program], greeting: vec![7; 20] };
    let (resize, spawn) = (Arc::new(resize(base, Change::Join(vec![seat]))), Some(Arc::new(spawn)));
    let begin = Event::Begin { token: Token(0), resize, spawn, nodes: vec![entry(0)] };
    append(registry, id, [begin, Event::Commit, Event::SettleAndForget { stall: None }]);
    let job = &registry.live()[&id];
    assert!(job.program(seat.program).is_some() && job.origin(member).is_some());
    assert_eq!(job.spawned(MemberId(0), serial), Some(&Ok(world)));
    assert!(
        job.spawned(MemberId(0), 1).is_some() && job.spawned(MemberId(0), serial + 1).is_none()
    );
    let end = match death {
        Some(cause) => vec![Event::Died(vec![(member, cause)])],
        None => vec![Event::Retire(world), Event::Drained, Event::Departed(base.next().next())],
    };
    append(registry, id, end);
}

#[test]
fn spawns_and_deaths_never_fill_the_registrars() {
    let mut bench = Bench::new(true);
    let killed = |signal| Some(Cause::Exited(Exit::Signal(signal)));
    for serial in 1..=24_000 {
        let death = [None, killed(9), killed(if serial == 2 { 11 } else { 6 })];
        spawn(&mut bench.registry, JOB, serial, death[serial as usize % 3].clone());
    }
    let job = bench.job();
    assert!(codec::encode(job).len() < 16 << 10);
    assert_eq!((job.death_count(), job.exit_code()), (16_000, 139));
    assert_eq!(bench.registry.overflow(), None);
}

#[test]
fn refused_requests_are_forgotten_though_no_resize_is_ever_done() {
    let mut bench = Bench::new(false);
    let mut size_after = |tokens: std::ops::Range<u64>| {
        for token in tokens {
            let stale = resize(Epoch(9), Change::Move(vec![]));
            bench.ask(Token(token), true, Request::Resize(JOB, stale));
        }
        codec::encode(bench.job()).len()
    };
    let size = size_after(1000..1500);
    assert!(size_after(1500..2500) < size + 2000 && bench.job().version() > 1500);
}

#[test]
fn ended_jobs_do_not_pile_up() {
    let mut registry = Registry::default();
    let mut size_after = |tokens: std::ops::Range<u64>| {
        for token in tokens {
            let id = create(&mut registry, token);
            move_on(&mut registry, id);
            append(&mut registry, id, [Event::End(Ending::Finished), Event::Close]);
        }
        codec::encode(&registry).len()
    };
    assert_eq!(size_after(1000..1500), size_after(1500..2500));
}

#[test]
fn epochs_are_kept_for_a_founder_that_has_not_called_init() {
    let mut bench = Bench::new(false);
    let stage = bench.ranks[1].0.take();
    let offer = |bench: &mut Bench, base: u32| {
        let resize = resize(Epoch(base), Change::Move(vec![]));
        bench.ask(Token(u64::from(base) + 1), false, Request::Resize(JOB, resize));
        bench.job().catch_up(MemberId(1), None)
    };
    let all = offer(&mut bench, 0);
    assert!(matches!(&all[..], [ToRank::Map(map), ToRank::Change(_)] if map.epoch() == Epoch(0)));
    bench.ranks[1].0 = stage;
    assert!(matches!(&offer(&mut bench, 1)[..], [ToRank::Map(map)] if map.epoch() == Epoch(2)));
    assert_eq!(bench.registry.history(bench.job()).epochs().count(), 3);
}
