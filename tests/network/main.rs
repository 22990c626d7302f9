//! The networks that sites have, and the commands that set a site up.

mod changes;
mod paths;
mod scatter;
mod setup;

use causeway_harness::{Lab, Witness, compile, eventually, example};

const SMALL: &str = "--relays 2 --registrars 1 --rtt-ms 20 --loss-percent 0.1";
const CLOUDS: &str = "--domain home:1 --domain east:1 --domain west:1";
const SPREAD: &str = "--on home:1,east:1,west:1 -n 3";

/// Waits until `doctor` finds the cluster healthy and says `text`.
#[track_caller]
fn doctor_says(lab: &Lab, text: &str) {
    eventually(text, || {
        let report = lab.causeway("doctor");
        report.stdout.contains(text) && !report.stdout.contains("FAILED")
    });
}

/// Messages cross between all three domains, and so does a rank.
fn carries_a_job(lab: &Lab) {
    let witness = Witness::start(lab, "job", SPREAD);
    lab.resize("move job 1:west 2:home").done();
    witness.progresses();
    assert_eq!(witness.finish().finalised, 3);
}

fn metrics(lab: &Lab, host: &str, address: &str) -> causeway_harness::Finished {
    lab.exec(
        host,
        &format!("curl --silent --show-error --fail --noproxy * http://{address}/metrics"),
    )
}

#[test]
fn a_home_that_can_only_dial_out_uses_quic_all_the_same() {
    let lab = Lab::up(&format!("{CLOUDS} {SMALL} --dial-out-only home"));
    doctor_says(&lab, "home - east: QUIC");
    carries_a_job(&lab);
}

#[test]
fn clouds_that_can_only_dial_out_reach_each_other_through_home() {
    let lab = Lab::up(&format!("{CLOUDS} {SMALL} --dial-out-only east --dial-out-only west"));
    doctor_says(&lab, "east - west: no link is up, so their traffic passes through home");
    carries_a_job(&lab);
}

#[test]
fn tcp_is_chosen_where_udp_is_blocked() {
    let lab = Lab::up(&format!("{CLOUDS} {SMALL} --block-udp"));
    doctor_says(&lab, "open the relay port for UDP too");
    carries_a_job(&lab);
}

#[test]
fn a_small_mtu_is_found() {
    let lab = Lab::up(&format!("{CLOUDS} {SMALL} --mtu 1280"));
    doctor_says(&lab, "east - west: QUIC");
    carries_a_job(&lab);
}

#[test]
fn nodes_with_a_dead_end_docker0_talk_directly() {
    let lab = Lab::up(&format!("--domain home:2 {SMALL} --no-daemons"));
    for node in ["home-0", "home-1"] {
        let script = "ip link add docker0 type veth peer name nowhere && \
                      ip address add 172.17.0.1/16 dev docker0 && ip link set docker0 up";
        lab.exec(node, &format!("sh -c '{script}'")).succeeded();
    }
    changes::start(&lab, |_| true);
    lab.wait_until_ready();
    let witness = Witness::start(&lab, "job", "-n 2");
    let other = lab.plan().host("home-1").unwrap().address;
    eventually("the agents are connected", || {
        !lab.exec("home-0", &format!("ss -Htn state established dst {other}")).stdout.is_empty()
    });
    witness.progresses();
    witness.finish();
}

#[test]
fn nodes_that_cannot_reach_each_other_talk_through_their_relays() {
    let lab = Lab::up(&format!("--domain home:2 {SMALL}"));
    let other = lab.plan().host("home-1").unwrap().address;
    lab.exec("home-0", &format!("ip route add blackhole {other}")).succeeded();
    let witness = Witness::start(&lab, "job", "-n 2");
    witness.progresses();
    witness.finish();
}

#[test]
fn each_daemon_serves_metrics_on_loopback_alone() {
    let lab = Lab::up(&format!("--domain home:1 --domain east:1 {SMALL}"));
    for (host, port) in [("home-0", 7410), ("home-relay-0", 7411), ("home-registrar-0", 7412)] {
        eventually("east is reachable", || {
            let text = metrics(&lab, host, &format!("127.0.0.1:{port}")).stdout;
            text.contains("causeway_domain_reachable{domain=\"east\"} 1\n")
        });
        let address = lab.plan().host(host).unwrap().address;
        metrics(&lab, "home-login", &format!("{address}:{port}")).failed();
    }
    metrics(&lab, "home-relay-0", "127.0.0.1:7411")
        .said(r#"link_sent_bytes_total{domain="east",relay="east-relay-1"}"#);
}

#[test]
fn doctor_names_what_is_wrong_from_any_domain() {
    let lab = Lab::up(&format!("--domain home:1 --domain east:1 {SMALL}"));
    doctor_says(&lab, "home 1, east 1");
    lab.causeway(&format!("doctor {}", example("coupled")))
        .succeeded()
        .said("MPI calls are provided");
    lab.causeway(&format!("doctor {}", compile("tests/network/programs/connector.c")))
        .said("it calls socket, and a rank cannot move while it has a connection");
    lab.causeway("doctor no-such-program").exited(1).said("cannot read no-such-program");

    lab.kill("east-relay-1");
    let report = lab.exec("east-0", "causeway doctor --domain east").exited(1);
    report.said("cannot reach east-relay-1 at 10.0.0.11:7400");
    lab.cut("east");
    eventually("the cut shows", || {
        lab.causeway("doctor").stdout.contains("is the port open in the firewall?")
    });
    assert_eq!(lab.causeway("--json doctor").exited(1).json()["healthy"], false);
}
