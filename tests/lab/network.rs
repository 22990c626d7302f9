//! Firewalls, delay, loss, order, rates and cuts, as a plain socket program sees them.

use causeway_harness::{Finished, Lab, Process, Program, compile};

/// How long to wait for an answer that must not come. Load can only help such a wait to pass.
const SILENCE_MS: u32 = 300;
const ANSWER_MS: u32 = 60_000;

struct Network {
    lab: Lab,
    probe: Program,
}

#[derive(Debug, PartialEq)]
struct Train {
    received: u64,
    /// Those that came after a later one.
    passed: u64,
    /// The most in a row that were missing when the next came.
    gap: u64,
    slowest_ms: u64,
}

impl Network {
    fn up(options: &str) -> Self {
        let domains = "--domain home:2 --domain east:2 --domain west:1";
        let lab = Lab::up(&format!("{domains} --no-daemons {options}"));
        Self { lab, probe: compile("tests/lab/programs/probe.c") }
    }

    fn serve(&self, host: &str, port: u16) -> Process {
        let server = self.lab.spawn(host, &format!("{} serve {port}", self.probe));
        server.wait_for("serving");
        server
    }

    /// Calls a host at its public address if it has one.
    fn call(&self, from: &str, mode: &str, to: &str, port: u16, amount: u32) -> Finished {
        let host = self.lab.plan().host(to).unwrap();
        let address = host.public_address.unwrap_or(host.address);
        self.lab.exec(from, &format!("{} {mode} {address} {port} {amount}", self.probe))
    }

    /// Gives the round trip in milliseconds.
    #[track_caller]
    fn reaches(&self, from: &str, mode: &str, to: &str, port: u16) -> f64 {
        milliseconds(&self.call(from, mode, to, port, ANSWER_MS).succeeded().said(to))
    }

    #[track_caller]
    fn cannot_reach(&self, from: &str, mode: &str, to: &str, port: u16) {
        self.call(from, mode, to, port, SILENCE_MS).failed();
    }

    /// Sends 200 packets from home to a server on `east-relay-0`, which sends them back.
    fn train(&self) -> Train {
        let report = self.call("home-relay-0", "train", "east-relay-0", 7400, 200).succeeded();
        let mut numbers = report.stdout.split_whitespace().filter_map(|word| word.parse().ok());
        let [received, passed, gap, slowest_ms] = [(); 4].map(|()| numbers.next().unwrap());
        Train { received, passed, gap, slowest_ms }
    }

    fn counter(&self, from: &str, to: &str, name: &str) -> u64 {
        let status = self.lab.control("status --json").json();
        let mut links = status["links"].as_array().unwrap().iter();
        let link = links.find(|link| link["from"] == from && link["to"] == to).unwrap();
        link["counters"][name].as_u64().unwrap()
    }
}

fn milliseconds(answer: &Finished) -> f64 {
    answer.stdout.split_whitespace().last().unwrap().parse().unwrap()
}

#[test]
fn no_node_can_reach_another_domains_node() {
    let network = Network::up("--rtt-ms 2");
    let _servers = [("east-1", 7400), ("east-relay-0", 7400), ("east-relay-0", 7500)]
        .map(|(host, port)| network.serve(host, port));
    for mode in ["tcp", "udp"] {
        network.reaches("east-0", mode, "east-1", 7400);
        network.reaches("home-relay-1", mode, "east-relay-0", 7400);
        network.cannot_reach("home-0", mode, "east-1", 7400);
        network.cannot_reach("home-relay-1", mode, "east-1", 7400);
        network.cannot_reach("home-0", mode, "east-relay-0", 7400);
        network.cannot_reach("home-relay-1", mode, "east-relay-0", 7500);
    }
    // The address of east's node is, at home, the address of home's.
    let _twin = network.serve("home-1", 7400);
    network.call("home-0", "tcp", "east-1", 7400, ANSWER_MS).said("home-1");
}

#[test]
fn a_firewall_can_block_udp_or_every_call_in() {
    let network = Network::up("--rtt-ms 2 --block-udp --dial-out-only home");
    let _servers = ["home-relay-0", "east-relay-0"].map(|host| network.serve(host, 7400));
    network.reaches("home-relay-0", "tcp", "east-relay-0", 7400);
    network.cannot_reach("home-relay-0", "udp", "east-relay-0", 7400);
    network.cannot_reach("east-relay-0", "tcp", "home-relay-0", 7400);
}

#[test]
fn a_link_has_the_delay_and_the_rate_that_it_is_given() {
    let network = Network::up("--rtt-ms 40");
    let _server = network.serve("east-relay-0", 7400);
    assert!(network.reaches("home-relay-0", "udp", "east-relay-0", 7400) >= 40.0);
    network.lab.control("set --from east --rtt-ms 200");
    assert!(network.reaches("home-relay-0", "udp", "east-relay-0", 7400) >= 120.0);

    network.lab.control("set --rtt-ms 2 --mbit 80");
    let sent = network.call("home-relay-0", "stream", "east-relay-0", 7400, 5);
    assert!(milliseconds(&sent.said("received 5000000")) >= 500.0);
    assert!(network.counter("home", "east", "sent_bytes") > 5_000_000);
    assert_eq!(network.counter("home", "west", "sent_bytes"), 0);
}

#[test]
fn batches_that_lose_segments_still_carry_the_right_bytes() {
    let network = Network::up("--rtt-ms 1");
    let _server = network.serve("east-relay-0", 7400);
    network.lab.control("set --from home --loss-percent 2");
    network.call("home-relay-0", "stream", "east-relay-0", 7400, 20).said("received 20000000");
    let [sent, lost] =
        ["sent_packets", "lost_packets"].map(|name| network.counter("home", "east", name));
    assert!(sent > 20_000_000 / 1500 && (sent / 70..sent / 35).contains(&lost), "{lost} of {sent}");
    assert_eq!(network.counter("east", "home", "lost_packets"), 0);
}

#[test]
fn a_link_reorders_until_it_is_told_to_stop() {
    let network = Network::up("--rtt-ms 2 --reorder-percent 20 --reorder-ms 30");
    let _server = network.serve("east-relay-0", 7400);
    assert!(network.train().passed > 0);
    assert!(network.counter("home", "east", "reordered_packets") >= 20);
    network.call("home-relay-0", "stream", "east-relay-0", 7400, 1).said("received 1000000");
    network.lab.control("set --reorder-percent 0");
    let train = network.train();
    assert_eq!((train.received, train.passed), (200, 0));
}

#[test]
fn jitter_delays_packets_and_keeps_their_order() {
    let network = Network::up("--rtt-ms 0 --jitter-ms 200");
    let _server = network.serve("east-relay-0", 7400);
    let train = network.train();
    assert!((train.received, train.passed) == (200, 0) && train.slowest_ms >= 200, "{train:?}");
}

#[test]
fn a_burst_takes_packets_in_a_row() {
    let network = Network::up("--rtt-ms 2");
    let _server = network.serve("east-relay-0", 7400);
    network.lab.control("set --from home --bursts-per-s 70 --burst-ms 10");
    let (train, lost) = (network.train(), network.counter("home", "east", "lost_packets"));
    assert!(train.gap >= 4 && train.received > 0 && train.received + lost >= 200, "{train:?}");
    assert_eq!(network.counter("east", "home", "lost_packets"), 0);
}

#[test]
fn a_link_drops_large_packets_and_what_a_host_or_a_flow_sends_too_fast() {
    let network = Network::up("--rtt-ms 2 --drop-above-bytes 127");
    let _server = network.serve("east-relay-0", 7400);
    assert_eq!(network.train().received, 0);
    network.lab.control("set --drop-above-bytes 128");
    assert_eq!(network.train().received, 200);
    network.lab.control("set --from home --police-per-s 2 --police-packets 20");
    assert!((20..150).contains(&network.train().received));
    network.lab.control("set --police-per-s 0");
    network.lab.control("set --from home --flow-mbit 0.01");
    assert!((1..150).contains(&network.train().received));
}

#[test]
fn the_seed_picks_the_packets_that_are_lost() {
    let received = [7, 7, 8].map(|seed| {
        let network = Network::up(&format!("--rtt-ms 2 --seed {seed}"));
        let _server = network.serve("east-relay-0", 7400);
        network.lab.control("set --from home --loss-percent 50");
        let train = network.train();
        (train.received, train.gap)
    });
    assert!(received[0] == received[1] && received[0] != received[2], "{received:?}");
}

#[test]
fn a_hosts_port_has_its_rate_in_each_direction() {
    let network = Network::up("--port-mbit 80");
    let _servers = ["home-0", "home-1"].map(|host| network.serve(host, 7400));
    let time_ms = |from, to, mb| {
        let sent = network.call(from, "stream", to, 7400, mb);
        milliseconds(&sent.said(&format!("received {mb}000000")))
    };
    assert!(time_ms("home-0", "home-1", 3) >= 300.0);
    network.lab.control("set --port-mbit 0");
    network.lab.control("set --host home-1 --port-mbit 16");
    assert!(time_ms("home-0", "home-1", 1) >= 500.0);
    assert!(time_ms("home-1", "home-0", 1) >= 500.0);
    // At a rate that stayed in force, this would take hours.
    network.lab.control("set --port-mbit 0.1");
    network.lab.control("set --host home-0 --host home-login --port-mbit 0");
    time_ms("home-login", "home-0", 100);
}

#[test]
fn a_change_that_cannot_be_made_is_refused_with_the_cause() {
    let network = Network::up("");
    for (line, cause) in [
        ("--from home", "required"),
        ("--reorder-percent 101", "--reorder-percent must be from 0 to 100"),
        ("--port-mbit nan", "--port-mbit must be"),
        ("--host home-9 --port-mbit 10", "no host"),
        ("--host home-0 --rtt-ms 10", "cannot be used with"),
        ("--from home --port-mbit 10", "cannot be used with"),
        ("--rtt-ms 10 --port-mbit 10", "cannot be used with"),
        ("--disk-mb-per-s 10", "give --disk-mb-per-s to `lab up`"),
    ] {
        let mut command = network.lab.lab_command("set");
        command.args(line.split(' '));
        Process::start(command).wait().failed().said(cause);
    }
}

#[test]
fn a_cut_stops_exactly_the_links_that_it_names() {
    let network = Network::up("--rtt-ms 2");
    let _servers = ["home-relay-0", "east-relay-0"].map(|host| network.serve(host, 7400));
    network.lab.control("cut east west");
    network.cannot_reach("west-relay-0", "udp", "east-relay-0", 7400);
    network.reaches("home-relay-0", "udp", "east-relay-0", 7400);

    network.lab.control("cut east --one-way");
    network.cannot_reach("home-relay-0", "udp", "east-relay-0", 7400);
    assert_eq!(network.counter("home", "east", "cut_packets"), 0);
    network.reaches("west-relay-0", "udp", "home-relay-0", 7400);

    network.lab.control("heal");
    network.reaches("west-relay-0", "udp", "east-relay-0", 7400);
}

#[test]
fn stock_mpi_runs_across_an_open_lab() {
    let network = Network::up("--rtt-ms 10 --open");
    let _server = network.serve("west-0", 7500);
    assert!(network.reaches("east-1", "tcp", "west-0", 7500) >= 10.0);
    let hello = compile("tests/lab/programs/hello.c");
    let job = network
        .lab
        .spawn("home-login", &format!("mpiexec -hosts home-0,east-0,west-0 -n 3 {hello}"));
    for host in ["home-0", "east-0", "west-0"] {
        job.wait_for(&format!("{host} met 3"));
    }
}
