//! A socket follows its rank if nothing is lost by that. Any other is refused.

use causeway_harness::{Lab, Process, compile_with};

use crate::Stepper;

const LAB: &str = "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4";

fn serve(lab: &Lab) -> [Process; 4] {
    let server = format!("{} serve", compile_with("tests/hosts/programs/sockets.c", &["-pthread"]));
    let servers = ["home-0", "home-1", "east-0", "east-1"].map(|node| lab.spawn(node, &server));
    servers.iter().for_each(|server| drop(server.wait_for("serving")));
    servers
}

fn start(lab: &Lab, name: &str, options: &str, way: &str) -> Stepper {
    let common = "--snapshots 3600 --output live -n 1";
    Stepper::start(lab, "sockets", &format!("--name {name} {common} {options} PROGRAM {way}"))
}

#[test]
fn sockets_go_through_moves_and_a_rollback() {
    let lab = Lab::up_for_faults(LAB);
    let [.., cloud_log, _] = &serve(&lab);
    let ways = [
        ("idle", false),
        ("log", false),
        ("accounts", false),
        ("listener", true),
        ("datagrams", true),
    ];
    let jobs = ways.map(|(way, has_port)| {
        let mut job = start(&lab, way, "--hosts home-0,home-1", way);
        job.step();
        if has_port {
            let allowance = "--may-repeat 127.0.0.1:7001";
            lab.resize(&format!("move {way} 0:east-0")).refused().said(allowance);
            lab.causeway(&format!("snapshot {way}")).failed().said(allowance);
            lab.causeway(&format!("set {way} {allowance}")).succeeded();
        }
        // The second move finds what the first has made, unused.
        for places in [&["east-0", "home-0"][..], &["east-0"]] {
            for place in places {
                lab.resize(&format!("move {way} 0:{place}")).done();
            }
            job.step();
        }
        lab.causeway(&format!("snapshot {way}")).succeeded();
        (way, job)
    });
    cloud_log.wait_for("step 3");
    lab.kill("east-0");
    for (way, mut job) in jobs {
        job.run.wait_for("runs again");
        job.step();
        let resets = job.run.stdout().matches("reset").count();
        assert_eq!(resets, if way == "accounts" { 3 } else { 0 });
        job.finish();
    }
}

#[test]
fn a_socket_that_a_copy_would_change_is_refused() {
    let lab = Lab::up(LAB);
    let _servers = serve(&lab);
    let _holders = ["listener", "datagrams"].map(|way| start(&lab, way, "--hosts home-1", way));
    for (way, cause) in [
        ("stream", "is a socket"),
        ("option", "option 12 of level 0"),
        ("group", "a filter, a key or a group"),
        ("unread", "a message or an error that waits"),
        ("listing", "unfinished listing"),
        ("listener", "must have that address and port free"),
        ("datagrams", "must have that address and port free"),
    ] {
        let name = format!("{way}-mover");
        let mut job = start(&lab, &name, "--may-repeat all --hosts home-0,home-1", way);
        lab.resize(&format!("move {name} 0:home-1")).refused().said(cause);
        job.step();
        if way == "listing" {
            lab.resize(&format!("move {name} 0:home-1")).done();
        }
        job.finish();
    }
}

#[test]
fn a_rollback_waits_for_a_port_that_closed_connections_hold() {
    let lab = Lab::up_for_faults(LAB);
    let options = "--snapshots 3600 --output live --may-repeat all --hosts home-0,east-0";
    let line = format!("--name j {options} -n 1 PROGRAM sole : -n 1 PROGRAM idle");
    let mut job = Stepper::start(&lab, "sockets", &line);
    lab.causeway("snapshot j").succeeded();
    job.step();
    lab.kill("east-0");
    job.run.wait_for("runs again");
    job.step();
    job.finish();
}
