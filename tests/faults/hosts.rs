//! Relays, agents, nodes and `run` that die, stall or lose their connections.

use std::thread;
use std::time::{Duration, Instant};

use causeway_harness::{Lab, Process, Signal, Witness, compile_with, eventually};

use crate::cluster::{self, BRIEFLY, DOMAINS, PAST_EVERY_TIME_OUT, SPREAD};

/// What docs/reference/guarantees.md states for a node that goes silent.
const DEATH_NOTICED_WITHIN: Duration = Duration::from_secs(20);
/// And for a rank that dies on a live node.
const KILL_NOTICED_WITHIN: Duration = Duration::from_secs(5);

fn all_relays_die_and_return(domain: &str, outage: Duration) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    cluster::relays(domain).iter().for_each(|relay| lab.kill(relay));
    thread::sleep(outage);
    cluster::relays(domain).iter().for_each(|relay| lab.start(relay));
    cluster::recovers(&lab, witness);
}

#[test]
fn all_relays_of_a_cloud_die_for_longer_than_the_node_time_out_and_return() {
    all_relays_die_and_return("east", Duration::from_secs(13));
}

#[test]
#[ignore = "long"]
fn all_relays_at_home_die_for_longer_than_every_time_out_and_return() {
    all_relays_die_and_return("home", PAST_EVERY_TIME_OUT);
}

#[test]
#[ignore = "long"]
fn relays_paused_for_longer_than_every_time_out_resume_and_evict_nobody() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    let paused: Vec<_> = cluster::relays("east")
        .into_iter()
        .chain(["home-relay-0", "west-relay-1"].map(String::from))
        .collect();
    paused.iter().for_each(|relay| lab.pause(relay));
    thread::sleep(PAST_EVERY_TIME_OUT);
    paused.iter().for_each(|relay| lab.resume(relay));
    cluster::recovers(&lab, witness);
}

#[test]
#[ignore = "long"]
fn a_job_runs_and_resizes_while_a_relay_of_each_domain_stays_paused() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    for number in 0..3 {
        DOMAINS.iter().for_each(|domain| lab.pause(&cluster::relays(domain)[number]));
        witness.job.wait_for_more("step ", 50);
        cluster::move_rank_zero(&lab);
        DOMAINS.iter().for_each(|domain| lab.resume(&cluster::relays(domain)[number]));
        lab.wait_until_ready();
    }
    cluster::recovers(&lab, witness);
}

fn unplug(hosts: &[String], time: Duration) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    hosts.iter().for_each(|host| cluster::filter(&lab, host, "drop"));
    thread::sleep(time);
    hosts.iter().for_each(|host| cluster::unfilter(&lab, host));
    cluster::recovers(&lab, witness);
}

/// Unlike dead or paused relays, these watch every node go silent.
#[test]
#[ignore = "long"]
fn relays_that_were_unplugged_for_long_evict_nobody() {
    unplug(&[cluster::relays("east"), cluster::relays("home")].concat(), PAST_EVERY_TIME_OUT);
}

/// TCP resends after about 6, 13 and 26 s. Each of these outages ends just after one of those, so a
/// connection that is left to the kernel stays silent for as long again.
#[test]
#[ignore = "long"]
fn relays_that_return_during_tcps_back_off_evict_nobody() {
    unplug(&cluster::relays("east"), Duration::from_millis(14_200));
}

#[test]
#[ignore = "comes close to the node time-out, which needs a quiet machine"]
fn a_node_that_returns_during_tcps_back_off_keeps_its_ranks() {
    unplug(&["east-1".to_owned()], Duration::from_millis(7200));
}

#[test]
#[ignore = "long"]
fn a_whole_cluster_that_stood_still_for_long_goes_on() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.plan().hosts.iter().for_each(|host| lab.pause(&host.name));
    thread::sleep(PAST_EVERY_TIME_OUT);
    for host in &lab.plan().hosts {
        lab.resume(&host.name);
        thread::sleep(Duration::from_millis(150));
    }
    cluster::recovers(&lab, witness);
}

#[test]
fn ranks_carry_on_when_their_agents_are_killed_and_restarted() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    for nodes in [&["east-0"][..], &["home-0"], &["home-0", "home-1", "east-0", "east-1", "west-0"]]
    {
        nodes.iter().for_each(|node| cluster::restart(&lab, node));
        witness.progresses();
    }
    cluster::recovers(&lab, witness);
}

#[test]
fn a_cut_that_heals_while_an_agent_is_down_is_forgotten() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.cut("east");
    lab.resize("move job 0:west").refused();
    lab.kill_daemon("home-1");
    lab.heal();
    let reachable = || lab.causeway("--json status").json()["domains"][1]["reachable"] == true;
    eventually("east is back", reachable);
    lab.start("home-1");
    cluster::recovers(&lab, witness);
}

/// The others resend what a paused relay holds, and then it delivers that too.
#[test]
fn relays_that_resume_with_stale_frames_repeat_nothing() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    for number in 0..3 {
        lab.pause(&cluster::relays("east")[number]);
        witness.job.wait_for_more("step ", 5);
        lab.resume(&cluster::relays("east")[number]);
        lab.wait_until_ready();
    }
    cluster::recovers(&lab, witness);
}

#[test]
#[ignore = "long"]
fn a_node_that_only_one_relay_hears_keeps_its_ranks() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    let node = lab.plan().host("east-1").unwrap().address;
    let deaf = &cluster::relays("east")[..2];
    deaf.iter().for_each(|relay| cluster::filter(&lab, relay, &format!("ip saddr {node} drop")));
    thread::sleep(DEATH_NOTICED_WITHIN);
    assert!(witness.job.is_running(), "{}", witness.job.wait());
    deaf.iter().for_each(|relay| cluster::unfilter(&lab, relay));
    cluster::recovers(&lab, witness);
}

#[test]
fn a_job_carries_on_when_run_loses_its_connections_or_stalls() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    cluster::filter_for(&lab, "home-login", "reject", BRIEFLY);
    witness.progresses();
    witness.job.signal(Signal::TSTP);
    thread::sleep(BRIEFLY);
    witness.job.signal(Signal::CONT);
    witness.progresses();
    let lines = witness.job.lines_with("step ");
    let steps = lines.iter().map(|line| line.split(' ').nth(1).unwrap().parse::<u64>().unwrap());
    assert!(steps.is_sorted_by(|one, next| one < next), "output was repeated or reordered");
    cluster::recovers(&lab, witness);
}

#[test]
#[ignore = "long"]
fn a_job_whose_run_command_is_killed_leaves_no_process() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    witness.job.signal(Signal::KILL);
    lab.wait_until_nodes_are_empty();
    witness.end();
}

#[test]
fn an_elastic_job_fences_a_node_that_went_silent_and_comes_back() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    lab.pause("east-1");
    witness.has_ranks(4);
    lab.resume("east-1");
    eventually("the fenced rank is gone", || lab.processes("east-1") == 0);
    cluster::settle(&lab, "job");
    lab.resize("join job east:1").done();
    witness.has_ranks(5);
    let (ending, testimony) = witness.end();
    ending.succeeded();
    assert_eq!(testimony.finalised, 5);
    assert!(testimony.errors > 0, "no survivor was told: {testimony:?}");
}

#[test]
#[ignore = "times the node time-out, which needs a quiet machine"]
fn a_dead_node_ends_a_fixed_size_job_within_the_stated_time() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--snapshots off {SPREAD}"));
    lab.kill("east-1");
    let killed = Instant::now();
    witness.job.wait().failed().said("east-1");
    assert!(killed.elapsed() < DEATH_NOTICED_WITHIN, "it took {:?}", killed.elapsed());
    witness.end();
}

#[test]
fn a_fixed_size_job_under_traffic_outlives_a_dead_node() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    cluster::protect(&lab);
    lab.kill("east-1");
    witness.job.wait_until("a rollback", || witness.job.stderr().contains("the job runs again"));
    lab.start("east-1");
    cluster::recovers(&lab, witness);
}

fn survivors_go_on_within(limit: Duration, kill: fn(&Lab)) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    // Only a rank that has recorded a step counts as having died.
    witness.progresses();
    kill(&lab);
    let killed = Instant::now();
    witness.has_ranks(4);
    assert!(killed.elapsed() < limit, "it took {:?}", killed.elapsed());
    let (ending, testimony) = witness.end();
    ending.succeeded();
    assert_eq!((testimony.finalised, testimony.died), (4, 1));
}

#[test]
#[ignore = "times the node time-out, which needs a quiet machine"]
fn every_survivor_knows_of_a_dead_node_within_the_stated_time() {
    survivors_go_on_within(DEATH_NOTICED_WITHIN, |lab| lab.kill("east-1"));
}

#[test]
#[ignore = "times a death, which needs a quiet machine"]
fn every_survivor_knows_of_a_dead_rank_within_the_stated_time() {
    survivors_go_on_within(KILL_NOTICED_WITHIN, |lab| {
        assert!(lab.signal_named("east-1", "witness", "KILL"));
    });
}

#[test]
#[ignore = "long"]
fn a_node_that_was_unplugged_for_too_long_is_fenced_while_its_rank_still_runs() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    cluster::filter_for(&lab, "east-1", "drop", DEATH_NOTICED_WITHIN);
    witness.has_ranks(4);
    eventually("the fenced rank is gone", || lab.processes("east-1") == 0);
    let (ending, testimony) = witness.end();
    ending.succeeded();
    assert_eq!(testimony.finalised, 4);
}

#[test]
fn clocks_may_differ_by_an_hour() {
    let lab = cluster::lab_with("--uptime-skew 3600");
    let shim = compile_with("tests/faults/programs/skew.c", &["-shared", "-fPIC"]);
    for host in
        lab.plan().hosts.iter().filter(|host| host.domain != 0 || host.name == "home-registrar-1")
    {
        lab.kill(&host.name);
        let mut start = lab.lab_command("start");
        let seconds = if host.domain == 1 { "3600" } else { "-3600" };
        start.arg(&host.name).env("LD_PRELOAD", &*shim).env("SKEW_SECONDS", seconds);
        Process::start(start).wait().succeeded();
    }
    lab.wait_until_ready();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.resize("move job 2:home 4:east").done();
    cluster::recovers(&lab, witness);
}
