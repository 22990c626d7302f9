//! Registrars, aggregators, a follower and a client in one process, on real sockets and disks.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use causeway_membership::Settings;
use causeway_membership::messages::{FromAggregator, FromCommand};
use causeway_membership_driver::{
    AGGREGATOR_SERVICE, COMMAND_SERVICE, Capacity, Client, Follower, run_aggregator,
};
use causeway_mesh::{Credentials, Loopback, Mesh};
use causeway_registrar::{Config, Directory, Gauges, Registrar, Timeouts, serve};
use causeway_wire::{
    Delegation, HostId, JobSpec, Lane, MemberId, Program, ProgramId, RankSettings, Role, Seat,
    WorldId, codec,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;

/// A command gives up after some seconds, which a busy machine can take.
async fn patiently<T, F: Future<Output = anyhow::Result<T>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Ok(value) => return value,
            Err(error) => eprintln!("trying again: {error:#}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

struct Site {
    loopback: Loopback,
    state: TempDir,
    registrars: Vec<(Mesh, JoinHandle<()>)>,
    relays: Vec<Mesh>,
}

impl Site {
    async fn start() -> Self {
        let loopback = Loopback::new(&["home", "east"], 1, 3);
        let relays = loopback.start_relays().await;
        relays.iter().for_each(|relay| {
            drop(tokio::spawn(run_aggregator(relay.clone(), Default::default())))
        });
        let mut site =
            Self { loopback, state: TempDir::new().unwrap(), registrars: vec![], relays };
        site.start_registrars().await;
        site
    }

    fn disk(&self, index: usize) -> PathBuf {
        self.state.path().join(index.to_string())
    }

    async fn start_registrars(&mut self) {
        for index in 0..3 {
            let mesh = self
                .loopback
                .join(Role::Registrar, "home", &format!("home-registrar-{index}"))
                .await;
            let (own, disk) = (mesh.clone(), self.disk(index));
            let timeouts = Timeouts {
                node: Duration::from_secs(600),
                console: Duration::from_secs(600),
                node_return: Duration::ZERO,
            };
            let gauges = tokio::sync::watch::Sender::new(Gauges::default());
            let task = tokio::spawn(async move {
                match serve(own, &disk, timeouts, Default::default(), gauges).await.unwrap() {}
            });
            self.registrars.push((mesh, task));
        }
    }

    async fn kill_registrars(&mut self) {
        for (mesh, task) in self.registrars.drain(..) {
            task.abort();
            task.await.unwrap_err();
            mesh.crash().await;
        }
    }

    /// A job of one rank on a node in east, whose follower has it.
    async fn job(&self) -> (Client, Follower) {
        let agent = self.loopback.join(Role::Agent, "east", "east-0").await;
        let capacity = Capacity { cores: 1, memory_bytes: 1, cpu_features: Vec::new() };
        let follower =
            Follower::start(&agent, capacity, self.state.path(), Vec::new(), Default::default())
                .unwrap();
        let client = patiently(|| Client::connect(&self.loopback.cluster)).await;
        let spec = JobSpec {
            snapshots: Default::default(),
            allocation: Default::default(),
            allowances: Default::default(),
            name: "job".into(),
            console: client.mesh().id(),
            programs: vec![Program {
                path: "p".into(),
                arguments: vec![],
                directory: "/".into(),
                number: 0,
            }],
            settings: RankSettings::default(),
        };
        let seat = Seat::new(MemberId(0), follower.node(), WorldId(0), ProgramId(0));
        while client.create(spec.clone(), vec![seat], None).await.is_err()
            && client.job("job").await.is_err()
        {}
        follower
            .jobs()
            .wait_for(|jobs| jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()))
            .await
            .unwrap();
        (client, follower)
    }
}

#[tokio::test]
async fn one_true_disk_of_three_keeps_every_decision() {
    let mut site = Site::start().await;
    let (client, follower) = site.job().await;
    let job = patiently(|| client.job("job")).await;
    let logs = [0, 1, 2].map(|index| site.disk(index).join("log"));
    let old = std::fs::read(&logs[1]).unwrap_or_default();
    patiently(|| client.signal(job.id(), 10)).await;
    let leader = patiently(|| client.overview()).await.leader;
    let leader = site.registrars.iter().position(|(mesh, _)| mesh.id() == leader).unwrap();
    site.kill_registrars().await;

    let current = std::fs::read(&logs[leader]).unwrap();
    for (log, bytes) in logs.iter().zip([Vec::new(), old, current]) {
        std::fs::write(log, bytes).unwrap();
    }
    site.start_registrars().await;
    patiently(|| client.signal(job.id(), 12)).await;
    let has_both = |jobs: &Option<causeway_membership::Jobs>| {
        jobs.as_ref()
            .is_some_and(|jobs| BTreeSet::from_iter(jobs[&job.id()].signals()) == [10, 12].into())
    };
    follower.jobs().wait_for(has_both).await.unwrap();
}

#[tokio::test]
async fn a_command_learns_when_every_disk_is_lost() {
    let mut site = Site::start().await;
    let (client, follower) = site.job().await;
    let mut watch = client.watch(patiently(|| client.job("job")).await);
    site.kill_registrars().await;
    (0..3).for_each(|index| std::fs::remove_dir_all(site.disk(index)).unwrap());
    site.start_registrars().await;
    assert!(watch.changed().await.is_err());
    assert_eq!(follower.jobs().borrow().as_ref().unwrap().len(), 1, "the agent believed a new log");
}

#[tokio::test]
async fn only_operators_command_and_only_relays_report() {
    let site = Site::start().await;
    let (client, _follower) = site.job().await;
    let leader = patiently(|| client.overview()).await.leader;
    let agent = site.loopback.join(Role::Agent, "home", "home-0").await;
    let (beat, hello) = (codec::frame(&FromCommand::Beat), codec::frame(&FromAggregator::Hello));
    let other = patiently(|| Mesh::operator(&site.loopback.cluster)).await;
    for (mesh, service, greeting, is_admitted) in [
        (&other, COMMAND_SERVICE, &beat, true),
        (&agent, COMMAND_SERVICE, &beat, false),
        (&site.relays[1], COMMAND_SERVICE, &beat, false),
        (&agent, AGGREGATOR_SERVICE, &hello, false),
        (&other, AGGREGATOR_SERVICE, &hello, false),
    ] {
        let mut stream = mesh.connect(leader, service, Lane::Control);
        stream.write_all(greeting).await.unwrap();
        assert_eq!(stream.read_u8().await.is_ok(), is_admitted, "{:?} on {service}", mesh.id());
    }
}

#[tokio::test]
async fn a_detached_jobs_credentials_reach_that_job_alone() {
    let site = Site::start().await;
    let (operator, _follower) = site.job().await;
    let other = patiently(|| operator.job("job")).await;
    let cluster = &site.loopback.cluster;
    let credentials = Credentials::load(cluster, cluster.home(), Role::Operator).unwrap();
    let credentials = credentials.delegate(Delegation(5)).unwrap().into();
    let console = Client::new(&patiently(|| Mesh::visitor(cluster, &credentials)).await);
    let spec = JobSpec { name: "own".into(), console: console.mesh().id(), ..other.spec().clone() };
    let seats = other.map().seats().to_vec();
    let is_refused = |error: anyhow::Error| error.to_string().contains("for one job");
    assert!(console.create(spec.clone(), seats.clone(), None).await.is_err_and(is_refused));

    let own = operator.create(spec.clone(), seats.clone(), None).await.unwrap();
    let twin =
        JobSpec { name: "twin".into(), console: HostId::delegate(Delegation(5), "twin"), ..spec };
    assert!(
        operator.create(twin, seats, None).await.is_err(),
        "its credentials would fit two jobs"
    );
    assert_eq!(console.job_by_id(own.id()).await.unwrap().spec().name, "own");
    assert!(console.job_by_id(other.id()).await.is_err_and(is_refused));
    assert!(console.job("job").await.is_err_and(is_refused));
    assert!(console.overview().await.is_err_and(is_refused));
    assert!(console.cancel(other.id()).await.is_err_and(is_refused));
    assert!(console.watch(other.clone()).changed().await.is_err(), "it hears nothing of another");
    assert!(!operator.job_by_id(other.id()).await.unwrap().is_doomed());
    console.cancel(own.id()).await.unwrap();
}

#[tokio::test]
async fn a_reader_sees_every_job_and_gets_no_act_and_no_other_service() {
    let site = Site::start().await;
    let (operator, _follower) = site.job().await;
    let cluster = &site.loopback.cluster;
    let (readers, job) =
        (causeway_mesh::add_reader(cluster).unwrap(), patiently(|| operator.job("job")).await);
    std::fs::remove_file(readers.with_file_name("operator.pem")).unwrap();
    let credentials = Credentials::for_command(cluster).unwrap();
    assert!(credentials.delegate(Delegation(5)).is_err());
    let reader = Client::new(&patiently(|| Mesh::visitor(cluster, &credentials)).await);
    assert_eq!(reader.overview().await.unwrap().jobs.len(), 1);
    assert!(reader.account(job.id()).await.unwrap().is_some());

    let (id, node) = (job.id(), job.map().seats()[0].node);
    let spec = JobSpec { name: "own".into(), console: reader.mesh().id(), ..job.spec().clone() };
    for outcome in [
        reader.create(spec, job.map().seats().to_vec(), None).await.map(drop),
        reader.cancel(id).await,
        reader.signal(id, 9).await,
        reader.drain(vec![(node, "home-0".into())]).await,
        reader.reserve_turn(id).await,
        reader.measure(id, job.epoch(), Default::default()).await,
        reader
            .offer(id, Some(causeway_membership::OfferEvent::Note("a note".into())))
            .await
            .map(drop),
    ] {
        assert!(outcome.unwrap_err().to_string().contains("can only read"));
    }
    for client in [&reader, &operator] {
        assert!(client.alarms(causeway_membership::AlarmEvent::Want).await.is_err());
    }
    assert_eq!(operator.job_by_id(id).await.unwrap().version(), job.version());

    let _listener = operator.mesh().listen("unguarded");
    let mut stream = reader.mesh().connect(operator.mesh().id(), "unguarded", Lane::Control);
    stream.write_all(b"hello").await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap_err().kind(), std::io::ErrorKind::ConnectionRefused);
}

/// The first of `registrars`, which compacts at nine entries.
fn open_in(state: &TempDir, registrars: &[u64]) -> anyhow::Result<Registrar<Directory>> {
    let config = Config {
        own: HostId(1),
        registrars: registrars.iter().copied().map(HostId).collect(),
        settings: Settings::new([].into()),
        entries_max: 9,
        seed: 0,
    };
    Registrar::new(config, Directory::open(state.path(), "one").unwrap(), Duration::ZERO)
}

#[test]
fn elections_alone_do_not_grow_the_log() {
    let state = TempDir::new().unwrap();
    let elect = |_| {
        let mut registrar = open_in(&state, &[1]).unwrap();
        while !registrar.leads() {
            registrar.tick(Duration::ZERO);
            registrar.poll(Duration::ZERO);
        }
        std::fs::metadata(state.path().join("log")).unwrap().len()
    };
    let sizes = Vec::from_iter((0..60).map(elect));
    assert!(sizes[30..].iter().max() <= sizes[..30].iter().max(), "{sizes:?}");
}

#[test]
fn a_log_serves_only_the_registrars_that_it_was_written_for() {
    let state = TempDir::new().unwrap();
    let open = |registrars: &[u64]| open_in(&state, registrars);
    open(&[1]).unwrap().poll(Duration::ZERO);
    assert!(open(&[1, 2, 3]).is_err_and(|error| error.to_string().contains("other registrars")));
    assert!(open(&[1]).is_ok());
}

#[test]
fn two_registrars_cannot_share_a_directory() {
    let state = TempDir::new().unwrap();
    let _first = Directory::open(state.path(), "one").unwrap();
    assert!(
        Directory::open(state.path(), "one")
            .is_err_and(|error| error.to_string().contains("another registrar"))
    );
}

#[test]
fn a_directory_stays_its_first_registrars_with_no_lock() {
    let state = TempDir::new().unwrap();
    drop(Directory::open(state.path(), "one").unwrap());
    assert!(Directory::open(state.path(), "two").is_err_and(|at| at.to_string().contains("one")));
    assert!(Directory::open(state.path(), "one").is_ok());
}

#[test]
fn a_lone_registrar_refuses_damage_to_any_byte_and_takes_any_torn_end() {
    let state = TempDir::new().unwrap();
    let mut registrar = open_in(&state, &[1]).unwrap();
    while !registrar.leads() {
        registrar.tick(Duration::ZERO);
        registrar.poll(Duration::ZERO);
    }
    drop(registrar);
    let path = state.path().join("log");
    let whole = std::fs::read(&path).unwrap();
    let opens = |file: &[u8]| {
        std::fs::write(&path, file).unwrap();
        open_in(&state, &[1]).is_ok()
    };
    // The last frame is a seal, which holds nothing.
    let seal_bytes = 17;
    for at in 0..whole.len() - seal_bytes {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x55;
        assert!(!opens(&damaged), "byte {at}");
        assert!(!opens(&[&damaged[..], b" \0\0\0\x02"].concat()), "byte {at}, and a torn end");
    }
    assert!(!opens(&[]));
    assert!((whole.len() - 2 * seal_bytes..=whole.len()).all(|length| opens(&whole[..length])));
}
