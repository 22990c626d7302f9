//! Names that come late or fail, second addresses, and paths that lose or reorder packets.

use std::collections::BTreeSet;
use std::fs;

use causeway_harness::{Lab, Witness, eventually};

use crate::changes::start;
use crate::doctor_says;

const PAIR: &str = "--domain home:1 --domain east:1 --relays 1 --registrars 1 --rtt-ms 20";
const ACROSS: &str = "--wait 120 --on home:1,east:1 -n 2";

fn filter_input(lab: &Lab, host: &str, rules: &str) {
    let chain = format!("chain in {{ type filter hook input priority 0; {rules}; }}");
    lab.exec(host, &format!("nft 'table ip test {{ {chain}; }}'")).succeeded();
}

#[test]
fn daemons_wait_for_a_name_and_follow_it_and_outlive_its_servers() {
    let lab = Lab::up(&format!("{PAIR} --no-daemons"));
    let (file, address) =
        (lab.directory().cluster_file(), lab.plan().host("east-relay-0").unwrap().address);
    let (text, private) = (fs::read_to_string(&file).unwrap(), format!("address = \"{address}:"));
    // East comes last, and home's relay has the same private address.
    let (before, after) = text.rsplit_once(&private).unwrap();
    fs::write(&file, format!("{before}address = \"relay.test:{after}")).unwrap();
    lab.write("resolv.conf", "nameserver 127.0.0.1\n");
    for host in ["east-0", "east-relay-0"] {
        lab.write(host, "");
        for (own, name) in [(host, "hosts"), ("resolv.conf", "resolv.conf")] {
            let own = lab.path(own);
            lab.exec(host, &format!("mount --bind {} /etc/{name}", own.display())).succeeded();
        }
    }
    start(&lab, |_| true);
    for host in ["east-0", "east-relay-0"] {
        eventually("it waits", || lab.log(host).contains("waiting for that name"));
    }
    lab.write("east-relay-0", &format!("{address} relay.test\n"));
    lab.write("east-0", "127.0.0.2 relay.test\n");
    eventually("it tries the wrong address", || lab.log("east-0").contains("cannot reach"));
    lab.write("east-0", &format!("{address} relay.test\n"));
    let witness = Witness::start(&lab, "job", ACROSS);

    filter_input(&lab, "east-0", "udp dport 53 drop");
    lab.write("east-0", "");
    lab.kill_daemon("east-relay-0");
    lab.start("east-relay-0");
    witness.progresses();
    lab.resize("move job 0:east 1:home").done();
    assert_eq!(witness.finish().finalised, 2);
}

#[test]
fn a_relay_calls_from_its_own_address_if_the_firewall_lets_out_no_other() {
    let lab = Lab::up(&format!("{PAIR} --no-daemons --dial-out-only home"));
    let route = lab.exec("home-relay-0", "ip route show default").stdout;
    let gateway = route.split_whitespace().nth(2).unwrap();
    lab.exec("home-relay-0", "ip address add 10.0.0.99/32 dev eth0").succeeded();
    let prefer = format!("ip route add 198.18.0.0/16 via {gateway} src 10.0.0.99");
    lab.exec("home-relay-0", &prefer).succeeded();
    start(&lab, |host| host.starts_with("home"));
    eventually("doctor names both sources", || {
        lab.causeway("doctor").stdout.contains("from 10.0.0.99 and from 10.0.0.10")
    });
    start(&lab, |host| host.starts_with("east"));
    doctor_says(&lab, "home - east: QUIC");
    assert_eq!(Witness::start(&lab, "job", ACROSS).finish().finalised, 2);
}

#[test]
fn a_link_outlives_lost_keep_alives() {
    let lab = Lab::up(PAIR);
    doctor_says(&lab, "home - east: QUIC");
    let udp_sockets = || {
        let sockets = lab.exec("east-relay-0", "ss -Hun state established").succeeded().stdout;
        BTreeSet::from_iter(
            sockets.split_whitespace().filter(|it| it.contains(':')).map(String::from),
        )
    };
    let before = udp_sockets();
    assert!(!before.is_empty());
    // Each has 52 bytes. Six are lost, of the far end's and of its answers to this end's.
    let empty = "ip saddr 198.18.0.0/16 meta l4proto tcp meta length < 60";
    let rules = format!("{empty} quota until 320 bytes drop; {empty} counter");
    filter_input(&lab, "east-relay-0", &rules);
    eventually("a keep-alive gets through", || {
        !lab.exec("east-relay-0", "nft list table ip test")
            .succeeded()
            .stdout
            .contains("packets 0 ")
    });
    assert_eq!(udp_sockets(), before);
}

#[test]
fn a_job_crosses_a_link_that_reorders_and_has_outages() {
    let faults = "--reorder-percent 25 --reorder-ms 20 --bursts-per-s 2 --burst-ms 5";
    let lab = Lab::up(&format!("{PAIR} --loss-percent 0 {faults}"));
    doctor_says(&lab, "home - east: QUIC");
    let witness = Witness::launch(&lab, "job", ACROSS, 50);
    witness.progresses();
    lab.resize("move job 0:east 1:home").done();
    witness.progresses();
    assert_eq!(witness.finish().finalised, 2);
}

#[test]
fn doctor_compares_a_relays_neighbour_table_with_its_domain() {
    let lab = Lab::up(PAIR);
    // Only a machine's first network namespace shows this limit.
    let limit = |entries: u32| {
        let folder = "/proc/sys/net/ipv4/neigh";
        let script = format!(
            "mount -t tmpfs none {folder} && mkdir {folder}/default && echo {entries} >{folder}/default/gc_thresh3"
        );
        for host in ["home-relay-0", "home-login"] {
            lab.exec(host, &format!("sh -c '{script}'")).succeeded();
        }
    };
    limit(4);
    doctor_says(&lab, "home-relay-0, this host: the neighbour table");
    limit(1024);
    assert!(!lab.causeway("doctor").succeeded().stdout.contains("neighbour table"));
}
