//! The stored logs that every later release must open, and how the newest was made.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{
    Cause, ConsoleSite, Creation, Ending, Event, Exit, ImageSet, Incarnation, Job, Life, LogFormat,
    Measure, NodeEntry, Protect, Record, Registry, Resize, RollbackPlan, Spawn, Token, WallTime,
};
use causeway_wire::local::CallSite;
use causeway_wire::{
    Allowances, Change, DomainId, Epoch, HostId, JobId, JobSpec, MemberId, NodeId, Program,
    ProgramId, RankSettings, Role, Seat, SendMode, SnapshotId, SnapshotPolicy, WorldId, codec,
};

use crate::format;
use crate::log::{Entry, Log, LogWrite, TermState};
use crate::member::RaftMember;

fn path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/version-{version}.log"))
}

#[test]
fn a_log_of_each_version_opens() {
    // A format has no stored sample until it is released.
    let stored = (1..=format::VERSION).filter(|&it| it < format::VERSION || path(it).exists());
    for version in stored {
        open(version, &std::fs::read(path(version)).unwrap());
    }
    open(format::VERSION, &sample());
}

/// A registrar of 0.5.0 wrote it in a lab, and was stopped while the last job ran.
#[test]
fn a_log_from_a_cluster_of_format_6_opens() {
    let (log, unread) = format::parse(include_bytes!("../tests/samples/cluster-6.log")).unwrap();
    let registry = RaftMember::replay(&log).unwrap();
    let [failed, burst, running] =
        ["failed", "burst", "running"].map(|name| registry.find(name).unwrap());
    assert_eq!(unread, 0);
    assert_eq!((failed.life(), failed.exit_code()), (Life::Closed(Ending::Failed), 3));
    assert_eq!((burst.life(), burst.exit_code()), (Life::Closed(Ending::Finished), 0));
    assert_eq!(burst.recoveries()[0].cause, "east-0 stopped answering");
    assert_eq!(registry.history(burst).epochs().count(), 3);
    assert_eq!((running.life(), running.map().seats().len()), (Life::Running, 2));
    assert_eq!(running.safe_snapshot().unwrap().id, SnapshotId(1));
}

/// Each log's jobs must open as they did when these hashes were taken. The hashes cover what commands and nodes read
/// from a job, so that a new field leaves them as they are.
#[test]
fn each_stored_log_adds_up_to_the_same_jobs_as_ever() {
    let expected = [
        ("version-1", "6679255f62cc2b41"),
        ("version-2", "3309f73dffad0be2"),
        ("version-3", "e893ca8747f13e89"),
        ("version-4", "32443fcda15fac7d"),
        ("version-5", "d34d4c7eef6105c6"),
        ("version-6", "d34d4c7eef6105c6"),
        ("version-7", "2ca5caa285d63cf8"),
        ("version-8", "2ca5caa285d63cf8"),
        ("cluster-6", "dabf491cd3bf37df"),
    ];
    let found = expected.map(|(name, _)| {
        let file = std::fs::read(path(1).with_file_name(format!("{name}.log"))).unwrap();
        let registry = RaftMember::replay(&format::parse(&file).unwrap().0).unwrap();
        let mut hash = blake3::Hasher::new();
        for job in registry.live().values().chain(registry.ended()) {
            let snapshots = job.snapshots().iter().chain(job.shelved());
            let snapshots =
                snapshots.map(|it| (it.id, it.step, it.home, Vec::from_iter(it.holders())));
            hash.update(&codec::encode(&(
                (job.id(), job.mark(), job.life(), job.exit_code(), job.failure()),
                (job.map().digest(), job.next_member(), job.decided(), job.verdicts()),
                (job.held_nodes(), job.offered(), job.console(), Vec::from_iter(job.signals())),
                (job.timeline(), job.recoveries(), Vec::from_iter(snapshots)),
            )));
        }
        (name, hash.finalize().to_hex()[..16].to_owned())
    });
    assert_eq!(found, expected.map(|(name, hash)| (name, hash.to_owned())));
}

fn open(version: u32, file: &[u8]) {
    let (log, unread) = format::parse(file).unwrap();
    let registry = RaftMember::replay(&log).unwrap();
    assert_eq!(unread, 0);
    // The first job ended before the snapshot, the second spans it, and the third follows it.
    for name in ["first", "second", "third"] {
        let job = registry.find(name).unwrap();
        let sizes: Vec<_> =
            registry.history(job).epochs().map(|(map, _)| map.seats().len()).collect();
        assert_eq!(sizes, [3, 3, 4, 5, 4, 3, 2]);
        // All have the same epochs, and the first one's hash is as its release stored it.
        let last = registry.history(job).epochs().last().unwrap().0;
        let stored = registry.find("first").unwrap().map().digest();
        assert_eq!([job.map().digest(), last.digest()], [stored; 2], "{name} in format {version}");
        assert_eq!((job.life(), job.exit_code()), (Life::Closed(Ending::Finished), 139));
        assert_eq!(job.failure().unwrap(), "rank 0 (m1) on home-0 was killed by signal 11");
        assert_eq!((job.verdicts().len(), job.signals().collect()), (5, vec![10]));
        assert_eq!(job.program(ProgramId(1)).unwrap().arguments, ["--fast"]);
        assert_eq!(job.spec().settings, settings());
    }
    if version >= 3 {
        let job = registry.find("tidy").unwrap();
        assert_eq!((job.program(ProgramId(1)), job.exit_code()), (None, 139));
    }
    if version >= 4 {
        // The log's snapshot has this job in the middle of its rollback.
        let job = registry.find("protected").unwrap();
        assert_eq!(job.recoveries()[0].cause, "east-0 stopped answering");
        assert_eq!((job.rollback(), job.safe_snapshot().unwrap().id), (None, SnapshotId(1)));
        assert_eq!(job.snapshot_policy(), SnapshotPolicy::Every(Duration::from_secs(60)));
        assert_eq!(job.spec().settings.sends, SendMode::Confirmed);
        assert_eq!(job.console(), standby());
        assert_eq!(
            *job.spec().allowances,
            if version >= 7 { allowances() } else { Allowances::default() }
        );
        assert!(registry.account(job, WallTime(60_000)).is_some());
        assert_eq!(Vec::from_iter(registry.drained().values()), ["east-0"]);
    }
}

/// Run before a new format is released:
/// `cargo test -p causeway-registrar write_the_sample -- --ignored`.
#[test]
#[ignore = "it writes the sample"]
fn write_the_sample() {
    assert!(!path(format::VERSION).exists(), "a released sample is never rewritten");
    std::fs::write(path(format::VERSION), sample()).unwrap();
}

/// A log in today's format.
fn sample() -> Vec<u8> {
    let mut records = vec![Record::Found { lineage: 7 }];
    records.extend(
        ["tidy", "first", "second", "third"]
            .into_iter()
            .zip([1, 2, 3, 5])
            .flat_map(|(name, id)| life(name, JobId(id))),
    );
    let (early, late) = records.split_at(records.len() * 5 / 8);
    let protected = protected_life(JobId(4));
    let (rolling_back, resuming) = protected.split_at(protected.len() - 7);
    let (early, late) = ([early, rolling_back].concat(), [late, resuming].concat());
    let mut registry = Registry::default();
    early.iter().for_each(|record| drop(registry.apply(record)));
    let entry = |record: &Record| Entry { term: 2, record: codec::encode(record) };
    let mut log =
        Log { voters: vec![1, 2, 3], entries: early.iter().map(entry).collect(), ..Log::default() };
    log.compact(log.last_index(), codec::encode(&registry));
    let mut file = format::whole(&log);
    for (record, from) in late.iter().zip(log.last_index() + 1..) {
        let term_state = TermState { term: 2, vote: 1, commit: from - 1 };
        file.extend(format::frame(&LogWrite { term_state, from, entries: vec![entry(record)] }));
    }
    file
}

fn settings() -> RankSettings {
    let (send_timeout, history) = (Some(Duration::from_secs(3)), Some("/history".into()));
    RankSettings {
        elastic: true,
        sends: SendMode::Buffered,
        send_timeout,
        history,
        ..RankSettings::default()
    }
}

fn allowances() -> Allowances {
    Allowances {
        feeds: ["/inbox".into()].into(),
        may_repeat: ["all".into()].into(),
        kill_leftovers: true,
    }
}

fn nodes() -> [NodeEntry; 2] {
    [(0, "home-0"), (1, "east-0")].map(|(domain, name)| NodeEntry {
        id: NodeId::new(DomainId(domain), name),
        name: name.into(),
        incarnation: Incarnation(5),
    })
}

fn seat(member: u32, node: NodeId, world: u32) -> Seat {
    Seat::new(MemberId(member), node, WorldId(world), ProgramId(world))
}

fn program() -> Program {
    Program {
        path: "/bin/model".into(),
        arguments: vec!["--fast".into()],
        directory: "/work".into(),
        number: 0,
    }
}

fn standby() -> HostId {
    HostId::new(DomainId::HOME, Role::Operator, "standby")
}

/// The records of an elastic job that is resized in every way.
fn life(name: &str, id: JobId) -> Vec<Record> {
    let (nodes, program) = (nodes(), program());
    let [home, east] = [nodes[0].id, nodes[1].id];
    let begin = |token, base, change, spawn: Option<Spawn>| {
        let resize = Resize {
            base: Epoch(base),
            change,
            offer: vec![east],
            release: vec![],
            amendment: None,
            by_snapshot: false,
            takes_free_nodes: false,
            is_drain: false,
            deadline: Duration::from_secs(9),
        };
        Event::Begin {
            token: Token(token),
            resize: Arc::new(resize),
            spawn: spawn.map(Arc::new),
            nodes: nodes.to_vec(),
        }
    };
    let spawn = Spawn {
        parent: MemberId(1),
        serial: 1,
        programs: vec![program.clone()],
        greeting: vec![1, 2],
    };
    let settle = || Event::Settle { stall: Some(Duration::from_millis(120)) };
    let steps = [
        vec![
            begin(1, 0, Change::Move(vec![(MemberId(2), east)]), None),
            Event::Prepare(None),
            Event::Commit,
            settle(),
        ],
        vec![
            begin(2, 1, Change::Move(vec![]), None),
            Event::Abort("a cut".into()),
            Event::Refuse(Token(3), "late".into()),
        ],
        vec![
            begin(4, 1, Change::Join(vec![seat(3, home, 0)]), None),
            Event::Prepare(Some(CallSite(8))),
            Event::Commit,
            Event::SettleAndForget { stall: None },
        ],
        vec![
            Event::RefuseSpawn { parent: MemberId(0), serial: 1, reason: "no".into() },
            Event::Signal(Token(6), 10),
        ],
        vec![
            begin(0, 2, Change::Join(vec![seat(4, east, 1)]), Some(spawn)),
            Event::Commit,
            settle(),
        ],
        vec![Event::Retire(WorldId(1)), Event::Drained, Event::Departed(Epoch(4))],
        vec![
            begin(5, 4, Change::Leave(vec![MemberId(0)]), None),
            Event::Commit,
            Event::Drained,
            settle(),
        ],
        Vec::from_iter((name == "tidy").then_some(Event::Tidy)),
        vec![Event::Lost(vec![east]), Event::End(Ending::Finished), Event::Finished(vec![home])],
        vec![Event::Died(vec![(MemberId(1), Cause::Exited(Exit::Signal(11)))]), Event::Close],
    ];
    records(name, id, settings(), home, steps.concat())
}

/// The records of a fixed-size job that loses its only node, and rolls back.
fn protected_life(id: JobId) -> Vec<Record> {
    let nodes = nodes();
    let [home, east] = [nodes[0].id, nodes[1].id];
    let members = Vec::from_iter((0..3).map(MemberId));
    let set = ImageSet {
        extra_checks: 0,
        members: members.clone(),
        owner: east,
        incarnation: Incarnation(5),
        holders: vec![east],
        home_holders: vec![],
        group: vec![],
    };
    let plan = RollbackPlan {
        snapshot: SnapshotId(1),
        lost: vec![east],
        failed: None,
        moves: members.into_iter().map(|member| (member, home)).collect(),
        targets: vec![nodes[0].clone()],
        cause: "east-0 stopped answering".into(),
        token: None,
        drained: vec![],
    };
    let protection = [
        Protect::SetPolicy(SnapshotPolicy::Every(Duration::from_secs(60))),
        Protect::Begin {
            token: Some(Token(1)),
            sets: Arc::new(vec![set].into()),
            spares: vec![],
            route: Default::default(),
        },
        Protect::Staged,
        Protect::Frozen,
        Protect::Marked,
        Protect::Saved { is_tied: true, local_inputs: Arc::default() },
        Protect::SendHome { holders: vec![vec![home]], spares: vec![nodes[0].clone()] },
        Protect::SentHome,
        Protect::RollBack(plan),
        Protect::Stopped,
        Protect::Undone,
        Protect::Resume,
    ];
    let site =
        ConsoleSite { host_name: "login".into(), node: Some(home), spool: Some("/work/.x".into()) };
    let changes = [
        Event::SetSends(SendMode::Confirmed),
        Event::Console(standby(), site),
        Event::Allow(allowances()),
    ];
    let events = protection.map(Event::Protect).into_iter().chain(changes).collect();
    let settings = RankSettings { elastic: false, ..settings() };
    let measure = Measure {
        sent_bytes: [(DomainId(1), 9)].into(),
        calls: 8,
        watched: Duration::from_secs(2),
        ..Measure::default()
    };
    let mut records = records("protected", id, settings, east, events);
    records.push(Record::Measure(id, Epoch(1), measure));
    records.push(Record::Drain(vec![(east, "east-0".into())]));
    records
}

/// The records of a job that starts with three ranks on `node`.
fn records(
    name: &str,
    id: JobId,
    settings: RankSettings,
    node: NodeId,
    events: Vec<Event>,
) -> Vec<Record> {
    let nodes = nodes();
    let console = HostId::new(DomainId::HOME, Role::Operator, "run");
    let spec = JobSpec {
        name: name.into(),
        console,
        programs: vec![program()],
        settings,
        snapshots: Default::default(),
        allocation: Default::default(),
        allowances: Default::default(),
    };
    let (token, seats) =
        (Token(id.0.into()), Vec::from_iter((0..3).map(|member| seat(member, node, 0))));
    let mut job = Job::new(id, token, spec.clone(), seats.clone(), &nodes).unwrap();
    let appends = events.into_iter().map(|event| {
        let version = job.version();
        job.apply(&event).unwrap();
        Record::Append { job: id, version, event: Arc::new(event), time: WallTime(1000 * version) }
    });
    let (nodes, time) = (nodes.to_vec(), WallTime(1));
    [Record::Create(Creation { token, spec, seats, nodes, time, format: LogFormat::CURRENT })]
        .into_iter()
        .chain(appends)
        .collect()
}
