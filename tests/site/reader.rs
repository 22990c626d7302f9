//! What running agents and consoles give to the reader's credentials. No command asks them for more than it may
//! have, so this asks by itself, from inside the lab. The operator's credentials show that each question is a real one.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use causeway_agent::{IMAGE_SERVICE, SHELF_SERVICE, ShelfOrder, ShelfWish, console, consoles};
use causeway_harness::{Lab, Witness};
use causeway_membership::{ImageId, Job};
use causeway_membership_driver::Client;
use causeway_mesh::{Cluster, Credentials, Mesh};
use causeway_wire::local::Question;
use causeway_wire::{HostId, Lane, inquiry};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

const READERS_FILE: &str = "READERS_CLUSTER";

/// Leaves a cluster file with only the reader's credentials beside it, and gives its directory.
pub fn hand_out(lab: &Lab) -> std::path::PathBuf {
    lab.causeway("add-reader").succeeded();
    let (site, own) = (lab.directory().cluster(), lab.path("../reader"));
    std::fs::create_dir_all(own.join("credentials/home")).unwrap();
    for file in ["cluster.toml", "credentials/home/reader.pem"] {
        std::fs::copy(site.join(file), own.join(file)).unwrap();
    }
    own
}

#[test]
fn a_reader_gets_no_image_and_no_file_and_no_rank_acts_for_it() {
    if let Some(readers) = std::env::var_os(READERS_FILE) {
        return tokio::runtime::Runtime::new().unwrap().block_on(ask(readers.as_ref()));
    }
    let lab = Lab::up("--domain home:2 --domain east:1 --relays 1 --registrars 1 --rtt-ms 10");
    let witness = Witness::start(&lab, "job", "--on home:1,east:1 -n 2");
    lab.causeway("snapshot job").succeeded();
    let (file, this) = (hand_out(&lab).join("cluster.toml"), std::thread::current());
    let (program, test) = (std::env::current_exe().unwrap(), this.name().unwrap());
    let line = format!("env {READERS_FILE}={} {program:?} --exact {test}", file.display());
    lab.exec("home-login", &line).succeeded().said("1 passed");
    witness.finish();
}

async fn ask(readers: &Path) {
    let connect = async |file: &Path| {
        let cluster = Cluster::load(file).unwrap();
        let credentials = Credentials::for_command(&cluster).unwrap();
        Client::new(&Mesh::visitor(&cluster, &credentials).await.unwrap())
    };
    let operator = connect(std::env::var("CAUSEWAY_CLUSTER").unwrap().as_ref()).await;
    let reader = connect(readers).await;
    let job = reader.job("job").await.unwrap();
    let (both, seat) = ([operator.mesh(), reader.mesh()], job.map().seats()[1]);

    let answers = async |mesh, question| {
        causeway_resize::inquire(mesh, job.id(), seat.node, question).await.unwrap().len()
    };
    assert_eq!(answers(reader.mesh(), Question::Waits).await, 1);
    assert_eq!(answers(reader.mesh(), Question::Watch(1)).await, 0);
    for question in [Question::Survey, Question::Profile, Question::Calls, Question::Clocks] {
        assert_eq!([answers(both[0], question).await, answers(both[1], question).await], [1, 0]);
    }

    let image = ImageId { snapshot: job.safe_snapshot().unwrap().id, member: seat.member };
    assert!(shelf_answers(reader.mesh(), &job, ShelfWish::List).await);
    assert!(!shelf_answers(reader.mesh(), &job, ShelfWish::Clear).await);
    for (mesh, is_allowed) in both.into_iter().zip([true, false]) {
        assert_eq!(shelf_answers(mesh, &job, ShelfWish::Supply(image)).await, is_allowed);
    }

    let of_agents =
        [IMAGE_SERVICE, inquiry::NODE_SERVICE, consoles::SERVICE, causeway_mover::SERVICE];
    let of_consoles =
        [causeway_files::SESSION_SERVICE, console::CONTEXT_SERVICE, console::TERMINAL_SERVICE];
    let services = of_agents.map(|service| (seat.node.0, service)).into_iter();
    for (host, service) in services.chain(of_consoles.map(|service| (job.console(), service))) {
        let refused =
            [is_refused(both[0], host, service).await, is_refused(both[1], host, service).await];
        assert_eq!(refused, [false, true], "{service}");
    }
}

async fn shelf_answers(mesh: &Mesh, job: &Job, wish: ShelfWish) -> bool {
    let mut stream = mesh.connect(job.map().seats()[1].node.0, SHELF_SERVICE, Lane::Control);
    let order = ShelfOrder { job: job.id(), first_console: job.spec().console, wish };
    causeway_mover::write_message(&mut stream, &order).await.unwrap();
    stream.read_u8().await.is_ok()
}

/// A service that has taken the stream waits for a request, or ends it in another way.
async fn is_refused(mesh: &Mesh, host: HostId, service: &str) -> bool {
    let wait = Duration::from_secs(if mesh.id().is_reader() { 60 } else { 1 });
    let read = timeout(wait, mesh.connect(host, service, Lane::Control).read_u8()).await;
    matches!(read, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}
