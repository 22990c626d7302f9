//! A socket that carries nothing follows its rank. A connection needs `--may-repeat`, and is then reset.

use causeway_harness::{Lab, compile_with};

use crate::Stepper;

#[test]
fn sockets_go_through_moves_and_a_rollback() {
    let lab =
        Lab::up_for_faults("--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4");
    let server = format!("{} serve", compile_with("tests/hosts/programs/sockets.c", &["-pthread"]));
    let servers = ["home-0", "home-1", "east-0", "east-1"].map(|node| lab.spawn(node, &server));
    servers.iter().for_each(|server| drop(server.wait_for("serving")));
    let allowance = "--may-repeat 127.0.0.1";
    let ways = [("stream", true), ("datagrams", true), ("listener", true), ("ring", false)];
    let jobs = ways.map(|(way, needs_allowance)| {
        let options = "--snapshots 3600 --output live --hosts home-0,home-1 -n 1";
        let mut job =
            Stepper::start(&lab, "sockets", &format!("--name {way} {options} PROGRAM {way}"));
        job.step();
        if needs_allowance {
            lab.resize(&format!("move {way} 0:east-0")).refused().said(allowance);
            lab.causeway(&format!("snapshot {way}")).failed().said(allowance);
            lab.causeway(&format!("set {way} {allowance}")).succeeded();
        }
        for place in ["east-0", "home-0", "east-0"] {
            lab.resize(&format!("move {way} 0:{place}")).done();
            job.step();
        }
        lab.causeway(&format!("snapshot {way}")).succeeded();
        (way, job)
    });
    lab.kill("east-0");
    for (way, mut job) in jobs {
        job.run.wait_for("runs again");
        job.step();
        assert_eq!(job.run.stdout().matches("reset").count(), if way == "stream" { 4 } else { 0 });
        job.finish();
    }
}
