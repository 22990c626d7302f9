//! Point-to-point messages on a real lab: on one node, inside a domain and between domains.

use std::time::Duration;

use causeway_harness::{Lab, Program, compile_with, eventually};

fn program(name: &str) -> Program {
    compile_with(&format!("tests/delivery/programs/{name}.c"), &["-pthread"])
}

fn lab() -> Lab {
    Lab::up("--domain home:2 --domain east:1 --rtt-ms 4 --loss-percent 0.1")
}

/// The number that follows `name` in a line.
fn field(line: &str, name: &str) -> f64 {
    line.split(' ').skip_while(|&word| word != name).nth(1).unwrap().parse().unwrap()
}

#[test]
fn threads_exchange_every_size_while_agents_and_relays_die() {
    let lab = lab();
    let job =
        lab.run(&format!("--history history --on home:4,east:2 -n 6 {}", program("exchange")));
    job.wait_for("turn 6");
    for host in ["home-1", "east-relay-0", "east-0"] {
        lab.kill_daemon(host);
        lab.start(host);
        job.wait_for_more("turn ", 6);
    }
    lab.write("stop", "");
    job.wait().succeeded();
    lab.check("history");
}

#[test]
fn five_hundred_senders_flood_a_sleeping_rank_in_bounded_memory() {
    let lab = Lab::up("--domain home:3 --domain east:1 --rtt-ms 4");
    // The senders offer 500 times 128 times 8 KiB, which is 500 MiB.
    let job = lab.run(&format!("--on home:401,east:100 -n 501 {} 128", program("flood")));
    job.wait_for_lines("flooded", 500);
    lab.write("wake", "");
    let peak_kib = field(&job.wait_for("peak-kib"), "peak-kib");
    job.wait().succeeded();
    assert!(peak_kib < 170.0 * 1024.0, "the receiver grew to {peak_kib} KiB");
}

#[test]
fn messages_flow_while_a_rank_computes_and_waiting_ranks_sleep() {
    let lab = lab();
    let job = lab.run(&format!("--on home:4,east:1 -n 5 {}", program("absent")));
    job.wait_for_lines("exchanged", 4);
    std::thread::sleep(Duration::from_secs(3));
    lab.write("wake", "");
    for line in job.wait_for_lines("waited", 4) {
        assert!(field(&line, "busy") < field(&line, "waited") / 20.0, "{line}");
    }
    job.wait().succeeded();
}

#[test]
fn a_stopped_receiver_holds_up_no_other_pair() {
    let lab = lab();
    let job = lab.run(&format!("--on home:6,east:2 -n 8 {}", program("stopped")));
    job.wait_for_lines("talked", 50);
    lab.write("wake", "");
    job.wait().succeeded();
}

#[test]
fn threads_exchange_every_size_while_ranks_move_between_all_kinds_of_path() {
    let lab = lab();
    let job = lab.run(&format!("--name job --history history -n 4 {}", program("exchange")));
    for moves in ["1-2:east", "1:home 3:east", "2-3:home"] {
        job.wait_for_more("turn ", 6);
        lab.resize(&format!("move job {moves}")).done();
    }
    job.wait_for_more("turn ", 6);
    lab.write("stop", "");
    job.wait().succeeded();
    lab.check("history");
}

#[test]
fn a_busy_pair_talks_directly_and_falls_back_when_its_datagrams_are_dropped() {
    let lab = Lab::up("--domain home:2");
    let job = lab.run(&format!("--history history -n 2 {}", program("exchange")));
    // In a lab of one domain, only ranks use UDP.
    eventually("the ranks talk directly", || {
        let counters = lab.exec("home-1", "cat /proc/net/snmp").succeeded().stdout;
        let values = counters.lines().filter_map(|line| line.strip_prefix("Udp: ")).nth(1).unwrap();
        values.split(' ').next().unwrap().parse::<u64>().unwrap() > 100
    });
    let rules = "table inet test { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }";
    lab.exec("home-1", &format!("nft '{rules}'")).succeeded();
    job.wait_for_more("turn ", 50);
    lab.write("stop", "");
    job.wait().succeeded();
    lab.check("history");
}

#[test]
fn long_payloads_arrive_while_direct_sessions_open() {
    let (lab, program) = (Lab::up("--domain home:2"), program("opening"));
    for seed in 1..=4 {
        lab.run(&format!("--ppn 8 -n 16 {program} {seed}")).wait().succeeded();
    }
}

#[test]
fn the_background_thread_takes_none_of_the_programs_signals() {
    let lab = Lab::up("--domain home:1");
    lab.run(&format!("-n 2 {}", program("signals"))).wait().succeeded();
}

#[test]
fn a_send_is_cancelled_unless_a_receive_has_matched_it() {
    let lab = lab();
    let job = lab.run(&format!("--history history --on home:3,east:1 -n 4 {}", program("cancel")));
    job.wait().succeeded();
    lab.check("history");
}
