//! Firewalls, delay, loss, rates and cuts, as a plain socket program sees them.

use causeway_harness::{Finished, Lab, Process, Program, compile};

/// How long to wait for an answer that must not come. Load can only help such a wait to pass.
const SILENCE_MS: u32 = 300;
const ANSWER_MS: u32 = 60_000;

struct Network {
    lab: Lab,
    probe: Program,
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
