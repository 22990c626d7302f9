//! What the fault tests do to a cluster again and again.

use std::thread;
use std::time::Duration;

use causeway_harness::{Finished, Lab, Process, Witness, eventually};
use serde_json::Value;

pub const DOMAINS: [&str; 3] = ["home", "east", "west"];
pub const REGISTRARS: [&str; 3] = ["home-registrar-0", "home-registrar-1", "home-registrar-2"];

/// One rank on each node but `west-1`, which is left for ranks to go to.
pub const SPREAD: &str = "--on home:2,east:2,west:1 -n 5";

/// How long a pause or an outage lasts if it must not cost a node its place, and if it must pass every
/// time-out of the relays and the registrars.
pub const BRIEFLY: Duration = Duration::from_secs(3);
pub const PAST_EVERY_TIME_OUT: Duration = Duration::from_secs(40);

pub fn lab() -> Lab {
    lab_with("")
}

pub fn lab_with(options: &str) -> Lab {
    Lab::up_for_faults(&format!(
        "--domain home:2 --domain east:2 --domain west:2 --rtt-ms 20 --loss-percent 0.1 {options}"
    ))
}

pub fn relays(domain: &str) -> [String; 3] {
    [0, 1, 2].map(|number| format!("{domain}-relay-{number}"))
}

pub fn leader(lab: &Lab) -> String {
    let status = lab.causeway("--json status").succeeded().json();
    status["leader"].as_str().unwrap().to_owned()
}

pub fn restart(lab: &Lab, host: &str) {
    lab.kill_daemon(host);
    lab.start(host);
}

pub fn pause_for(lab: &Lab, host: &str, time: Duration) {
    lab.pause(host);
    thread::sleep(time);
    lab.resume(host);
}

/// Applies an nftables verdict to all TCP and UDP that comes to one host or leaves it.
pub fn filter(lab: &Lab, host: &str, verdict: &str) {
    let rule = format!("meta l4proto {{ tcp, udp }} {verdict}");
    let chain = |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rule}; }};");
    let table = format!("table ip fault {{ {} {} }}", chain("input"), chain("output"));
    lab.exec(host, &format!("nft '{table}'")).succeeded();
}

pub fn unfilter(lab: &Lab, host: &str) {
    lab.exec(host, "nft delete table ip fault").succeeded();
}

pub fn filter_for(lab: &Lab, host: &str, verdict: &str, time: Duration) {
    filter(lab, host, verdict);
    thread::sleep(time);
    unfilter(lab, host);
}

/// Stretches each phase of a resize to some 400 ms, so that a fault can be aimed at it.
pub fn slow_down(lab: &Lab) {
    lab.control("set --rtt-ms 400");
}

pub fn speed_up(lab: &Lab) {
    lab.control("set --rtt-ms 20");
}

/// Starts a resize of the job named `job`, and returns as it reaches `phase`.
pub fn resize_until(lab: &Lab, line: &str, phase: &str) -> Process {
    let phases = lab.spawn_causeway("lab phases job");
    phases.wait_for("idle");
    let command = lab.spawn_causeway(&format!("--json {line}"));
    command.wait_until(phase, || !phases.lines_with(phase).is_empty() || !command.is_running());
    let now = phases.lines_with("").pop().unwrap_or_default();
    assert_eq!(now, phase, "the fault would miss its phase");
    command
}

/// Waits until every host serves and the job has no resize in progress, and gives its status.
pub fn settle(lab: &Lab, job: &str) -> Value {
    lab.wait_until_ready();
    let mut status = Value::Null;
    eventually("the job has settled", || {
        let answer = lab.causeway(&format!("--json status {job}"));
        if answer.code == 0 {
            status = answer.json()["jobs"][0].take();
        }
        answer.code == 0 && status["pending"].is_null()
    });
    status
}

/// Whether the job has an epoch of this kind, once it has settled. That must not contradict what
/// the only command that asked for one said.
#[track_caller]
pub fn took_effect(lab: &Lab, kind: &str, command: &Finished) -> bool {
    settle(lab, "job");
    let epochs = lab.causeway("--json epochs job").succeeded().json();
    let made = epochs.as_array().unwrap().iter().filter(|epoch| epoch["change"] == kind).count();
    eprintln!("{made} epoch(s) came of it: {command}");
    match command.code {
        0 => assert_eq!(made, 1),
        3 => assert_eq!(made, 0),
        _ => assert!(made <= 1),
    }
    made == 1
}

/// Requires that all is well again: the job goes on, can be resized, and has lost nothing.
#[track_caller]
pub fn recovers(lab: &Lab, witness: Witness) {
    settle(lab, "job");
    witness.progresses();
    move_rank_zero(lab);
    witness.progresses();
    witness.finish();
    lab.assert_daemons_survived();
}

/// Moves rank 0 to another domain, wherever it is.
#[track_caller]
pub fn move_rank_zero(lab: &Lab) {
    let target = if lab.seats("job")[0].domain == "west" { "home" } else { "west" };
    lab.resize(&format!("move job 0:{target}")).done();
}

/// Waits until the job named `job` would outlive any node, even the only one of a cloud.
pub fn protect(lab: &Lab) {
    eventually("home has a snapshot", || !settle(lab, "job")["snapshots"]["at_home"].is_null());
}
