//! What a notice or a full disk costs a job that takes snapshots.

use causeway_harness::{Lab, Process, eventually, example};
use serde_json::Value;

use crate::{finish, nodes};

/// A parity group of this many nodes can spare four.
const CLOUD_NODES: usize = 12;
const SPARES: [&str; 2] = ["east-12", "east-13"];

/// A rank on each of east's first nodes, with an offer of the others. Only a command or an event takes a snapshot, and
/// home's copy is older than the safe one.
struct Burst {
    lab: Lab,
    job: Process,
}

impl Burst {
    fn start(options: &str, megabytes: u32, prepare: impl FnOnce(&Lab)) -> Self {
        let lab = Lab::up_for_faults(
            "--domain home:3 --domain east:14 --relays 1 --registrars 1 --cores-offered 1 --rtt-ms 10",
        );
        prepare(&lab);
        lab.causeway(&format!("drain {}", SPARES.join(" "))).succeeded();
        let job =
            start_job(&lab, &format!("{options} --on east:{CLOUD_NODES}"), CLOUD_NODES, megabytes);
        lab.causeway(&format!("undrain {}", SPARES.join(" "))).succeeded();
        lab.resize("grow j east --spread --spares 2").done();
        eventually("home has a copy", || !status(&lab, "/snapshots/at_home").is_null());
        lab.causeway("snapshot j").succeeded();
        Self { lab, job }
    }

    /// The node is switched off as soon as it is called free.
    fn evict(&self, node: &str) {
        self.lab.exec(node, "causeway drain --self").succeeded().said("free to switch off");
        self.lab.kill(node);
    }

    /// Shows that the safe snapshot is whole, and that nothing has rolled back so far.
    fn finish_after_a_loss(&self, node: &str) {
        let Self { lab, job } = self;
        assert_eq!(status(lab, "/snapshots/rollbacks"), 0);
        let safe = status(lab, "/snapshots/safe");
        lab.kill(node);
        job.wait_until("it runs again", || job.stderr().contains("runs again"));
        assert!(job.stderr().contains(&format!("snapshot {safe}")), "{}", job.stderr());
        job.wait_for_more("step", 2);
        finish(lab, job);
    }
}

fn start_job(lab: &Lab, options: &str, ranks: usize, megabytes: u32) -> Process {
    let model = format!("{} --groups {ranks} --work 5 --memory {megabytes}", example("patterns"));
    let options = format!("--name j --snapshots 1000 --feed stop {options} -n {ranks}");
    let job = lab.run(&format!("{options} {model} --stop-file stop"));
    job.wait_for("step 2");
    job
}

fn status(lab: &Lab, path: &str) -> Value {
    let status = lab.causeway("--json status j").succeeded().json();
    status["jobs"][0].pointer(path).cloned().unwrap_or_default()
}

/// The bytes that a node's port has received and sent.
fn traffic(lab: &Lab, node: &str) -> [u64; 2] {
    let table = lab.exec(node, "cat /proc/net/dev").succeeded().stdout;
    let row = table.lines().find_map(|line| line.trim().strip_prefix("eth0:")).unwrap();
    let counts = Vec::from_iter(row.split_whitespace().map(|count| count.parse().unwrap()));
    [counts[0], counts[8]]
}

/// An image then takes minutes to leave the node, and its small messages still pass.
fn throttle(lab: &Lab, node: &str) {
    let line = "tc qdisc replace dev eth0 root tbf rate 2mbit burst 64k latency 50ms";
    lab.exec(node, line).succeeded();
}

fn unthrottle(lab: &Lab, node: &str) {
    lab.exec(node, "tc qdisc del dev eth0 root").succeeded();
}

fn give_own_disk(lab: &Lab, node: &str) {
    let images = lab.directory().state(node).join("images");
    lab.kill_daemon(node);
    let mount = r#"mkdir -p "$0" && mount -t tmpfs -o size=1g own "$0""#;
    lab.exec(node, &format!("sh -c '{mount}' {}", images.display())).succeeded();
    lab.start(node);
    lab.wait_until_ready();
}

fn fill_disk(lab: &Lab, node: &str) {
    let images = lab.directory().state(node).join("images");
    lab.exec(node, &format!("mount -o remount,size=200m {}", images.display())).succeeded();
}

#[test]
fn a_notice_moves_one_node_and_a_second_overtakes_it_without_a_snapshot() {
    const MEGABYTES: u32 = 20;
    let burst = Burst::start("--history history", MEGABYTES, |_| {});
    let (lab, safe) = (&burst.lab, status(&burst.lab, "/snapshots/safe"));
    let received = || (1..5).map(|at| traffic(lab, &format!("east-{at}"))[0]).sum::<u64>();
    let before = received();

    throttle(lab, "east-0");
    let slow = lab.spawn("east-0", "causeway drain --self");
    eventually("its rank is on its way", || status(lab, "/drains/east-0") == "preparing");
    let sent = traffic(lab, "east-0")[1];
    burst.evict("east-5");
    assert_eq!(status(lab, "/drains/east-0"), "preparing");
    assert!(slow.is_running() && traffic(lab, "east-0")[1] > sent);
    unthrottle(lab, "east-0");
    slow.wait().succeeded();
    lab.kill("east-0");

    let seats = nodes(lab, "j");
    assert_eq!([&seats[0], &seats[5]], SPARES);
    assert!(!burst.job.stderr().contains("cannot leave"), "{}", burst.job.stderr());
    assert_eq!(status(lab, "/snapshots/safe"), safe);
    assert!(received() - before < u64::from(MEGABYTES) * 1_000_000, "bystanders were sent images");
    burst.finish_after_a_loss("east-7");
    lab.check("history");
    assert!(!burst.job.stderr().contains("missing from the job's history"));
    // The slow drain's stall spans the other's, and must not count twice.
    let report = lab.causeway("--json report j").succeeded().json();
    for phase in report["phases"].as_array().unwrap() {
        assert!(
            phase["stall_seconds"].as_f64().unwrap() <= phase["seconds"].as_f64().unwrap() + 0.01,
            "{phase}"
        );
    }
}

#[test]
fn a_snapshot_in_progress_outlives_an_evicted_holder() {
    let burst = Burst::start("", 20, |_| {});
    let (lab, safe) = (&burst.lab, status(&burst.lab, "/snapshots/safe"));
    throttle(lab, "east-11");
    let sent = traffic(lab, "east-11")[1];
    let snapshot = lab.spawn_causeway("snapshot j");
    eventually("its shards are leaving", || traffic(lab, "east-11")[1] > sent + 1_000_000);
    burst.evict("east-0");
    assert!(snapshot.is_running());
    unthrottle(lab, "east-11");
    snapshot.wait().succeeded();
    assert!(status(lab, "/snapshots/safe").as_u64() > safe.as_u64());
    burst.finish_after_a_loss("east-7");
}

#[test]
fn a_node_with_no_room_for_its_own_images_is_left_after_two_snapshots() {
    let burst = Burst::start("", 2, |lab| give_own_disk(lab, "east-4"));
    let (lab, job) = (&burst.lab, &burst.job);
    fill_disk(lab, "east-4");
    for _ in 0..2 {
        assert_eq!(nodes(lab, "j")[4], "east-4");
        lab.causeway("snapshot j").failed().said("east-4").said("can spare only");
    }
    job.wait_until("it is left", || job.stderr().contains("moves the ranks away"));
    assert_eq!(nodes(lab, "j")[4], SPARES[0]);
    lab.causeway("snapshot j").succeeded();
    burst.finish_after_a_loss("east-7");
}

/// East is too small for a group, so home-0 is to pass its images on to home-1.
#[test]
fn a_holder_with_no_room_is_struck_and_the_next_asks_the_owner() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:1 --domain west:4 --relays 1 --registrars 1 --rtt-ms 10",
    );
    give_own_disk(&lab, "home-0");
    fill_disk(&lab, "home-0");
    let job = start_job(&lab, "--on east:1,west:4", 5, 2);
    lab.causeway("snapshot j").succeeded();
    Burst { lab, job }.finish_after_a_loss("east-0");
}

/// The snapshot is home's copy too, and has no margin there without home-0.
#[test]
fn a_small_clouds_next_snapshot_passes_over_a_home_node_with_no_room() {
    let lab =
        Lab::up_for_faults("--domain home:3 --domain east:2 --relays 1 --registrars 1 --rtt-ms 10");
    give_own_disk(&lab, "home-0");
    fill_disk(&lab, "home-0");
    let job = start_job(&lab, "--on east:2", 2, 2);
    job.wait_until("the first is dropped", || job.stderr().contains("home-0: "));
    lab.causeway("snapshot j").succeeded();
    assert_eq!(status(&lab, "/snapshots/at_home"), status(&lab, "/snapshots/safe"));
    Burst { lab, job }.finish_after_a_loss("east-0");
}

#[test]
fn homes_copy_passes_over_a_node_with_no_room() {
    let lab =
        Lab::up_for_faults("--domain home:3 --domain east:4 --relays 1 --registrars 1 --rtt-ms 10");
    give_own_disk(&lab, "home-0");
    fill_disk(&lab, "home-0");
    let job = start_job(&lab, "--on east:4", 4, 2);
    eventually("home has a copy", || {
        // The job's own next try would come only after a period.
        if !status(&lab, "/snapshots/trouble").is_null() {
            lab.causeway("snapshot j").succeeded();
        }
        !status(&lab, "/snapshots/at_home").is_null()
    });
    lab.causeway("shrink j east --abandon").succeeded();
    job.wait_for_more("step", 2);
    finish(&lab, &job);
}
