//! Single sends and calls, at the moments when they could most easily claim a success that is not one.

use std::thread;
use std::time::Duration;

use causeway_harness::{Lab, Process, compile_with, eventually};

use crate::cluster;

/// How long a call gets to succeed falsely. A loaded machine can only make it miss a fault.
const TEMPTATION: Duration = Duration::from_millis(1500);

fn start(lab: &Lab, options: &str, name: &str, arguments: &str) -> Process {
    let program = compile_with(&format!("tests/faults/programs/{name}.c"), &["-pthread"]);
    lab.run(&format!("--name job {options} {program} {arguments}"))
}

fn heals_and_ends_with_no_false_success(lab: &Lab, job: &Process) {
    thread::sleep(TEMPTATION);
    lab.write("healing", "");
    lab.write("stop", "");
    lab.heal();
    job.wait().succeeded();
    assert_eq!(job.lines_with("across the cut"), [""; 0]);
}

fn phase(lab: &Lab) -> String {
    let status = lab.causeway("--json status").succeeded().json();
    status["jobs"][0]["pending"]["phase"].as_str().unwrap_or_default().to_owned()
}

/// Moves rank 1 from rank 0's side to home, and cuts east after it has voted and before it hears the
/// commit. The decision waits meanwhile for another mover's agent. Gives whether the aim was good.
fn hides_a_commit_from_east() -> bool {
    let lab = cluster::lab();
    let job = start(&lab, "--on east:2,west:1 -n 3", "neighbours", "");
    job.wait_for("ready");
    // The paused agent would hold the first snapshot up too, and the record of its end would void east's vote.
    cluster::protect(&lab);
    let target = if lab.seats("job")[2].node == "west-0" { "west-1" } else { "west-0" };
    lab.control("set --from home --to west --rtt-ms 800");
    let _command = cluster::resize_until(&lab, &format!("move job 1:home 2:{target}"), "preparing");
    lab.pause_daemon(target);
    cluster::speed_up(&lab);
    thread::sleep(cluster::BRIEFLY);
    let was_held = phase(&lab) == "preparing";
    lab.cut("east");
    lab.resume(target);
    eventually("the move is decided", || phase(&lab) != "preparing");
    let is_hidden = was_held && phase(&lab) == "adopting";
    if is_hidden {
        lab.write("cut", "");
    }
    heals_and_ends_with_no_false_success(&lab, &job);
    is_hidden
}

#[test]
fn a_movers_old_neighbour_sends_nothing_across_a_cut_that_hides_the_commit() {
    // The leader may notice the cut first, and refuse the move.
    assert!((0..5).any(|_| hides_a_commit_from_east()));
}

fn one_way_calls_wait(placement: &str, first: impl FnOnce(&Lab)) {
    let lab = cluster::lab();
    let job = start(&lab, &format!("--on {placement} -n 5"), "one_way", "");
    job.wait_for_lines("ready", 5);
    first(&lab);
    lab.cut("east");
    lab.write("go", "");
    job.wait_for_lines("calling", 3);
    heals_and_ends_with_no_false_success(&lab, &job);
}

#[test]
fn no_collective_call_that_only_gives_succeeds_across_a_cut() {
    one_way_calls_wait("home:3,east:2", |_| {});
}

#[test]
fn nor_does_one_that_is_planned_from_before_a_move() {
    one_way_calls_wait("home:5", |lab| _ = lab.resize("move job 3-4:east").done());
}

#[test]
fn a_cloud_carries_nothing_between_home_and_another_cloud() {
    let lab = cluster::lab();
    let job = start(&lab, "--on home:1,east:1,west:1 -n 3", "neighbours", "");
    job.wait_for("ready");
    lab.control("cut home east");
    lab.write("cut", "");
    lab.resize("move job 2:home").refused().said("east");
    heals_and_ends_with_no_false_success(&lab, &job);
}

#[test]
fn sends_that_nobody_watches_outlast_the_time_out() {
    let lab = cluster::lab();
    let job = start(&lab, "--send-timeout 0.3 --on home:1,east:1 -n 2", "unwatched", "");
    job.wait_for("ready");
    lab.cut("east");
    lab.write("go", "");
    job.wait_for("timed out");
    lab.heal();
    lab.write("healed", "");
    job.wait().succeeded();
}

#[test]
fn a_send_that_waits_for_its_receive_is_not_timed_out_by_a_later_one() {
    let lab = cluster::lab();
    lab.control("set --rtt-ms 160");
    start(&lab, "--send-timeout 2 --on home:1,east:1 -n 2", "patient", "").wait().succeeded();
}

#[test]
fn what_a_killed_rank_may_not_have_received_comes_back_and_what_it_sent_has_its_rank() {
    let lab = cluster::lab();
    let job = start(&lab, "--elastic=1 --on home:2 -n 2", "bereaved", "");
    job.wait_for_lines("ready", 2);
    assert!(lab.signal_named(&lab.seats("job")[1].node, "bereaved", "KILL"));
    job.wait().succeeded().said("all are accounted for");
}

/// Gives whether the aim was good: the cut must come before the commit has reached east, or the ledger gets out.
fn kills_a_leaver_before_its_ledger_is_out(rtt_ms: u32) -> bool {
    let lab = cluster::lab();
    lab.control("set --rtt-ms 2");
    let options = "--elastic --genv CAUSEWAY_ONE_BARRIER=1 --on home:1,east:1 -n 2";
    let job = start(&lab, options, "bereaved", "leave");
    job.wait_for_lines("ready", 2);
    let node = &lab.seats("job")[1].node;
    lab.control(&format!("set --rtt-ms {rtt_ms}"));
    let _command = cluster::resize_until(&lab, "leave job 1", "adopting");
    lab.cut("east");
    let was_killed = lab.signal_named(node, "bereaved", "KILL");
    cluster::speed_up(&lab);
    lab.heal();
    let ended = job.wait().said("all are accounted for");
    let is_lost = job.lines_with("the ledger came").is_empty();
    // A leaver that was killed may not have written its files out. A kill that came after its exit hit nothing.
    if is_lost || was_killed && ended.code != 0 {
        let is_dismissed = !is_lost && ended.code == 137;
        ended.exited(if is_dismissed { 137 } else { 1 }).said("failed: departing member");
    } else {
        ended.succeeded();
    }
    assert!(was_killed || !is_lost, "the leaver died by itself");
    is_lost
}

#[test]
fn what_a_leaver_that_is_killed_after_the_commit_never_received_comes_back() {
    assert!([400, 800, 1200, 1600].into_iter().any(kills_a_leaver_before_its_ledger_is_out));
}
