//! Links that are cut, flap or lose packets.

use std::thread;
use std::time::Duration;

use causeway_harness::Witness;

use crate::cluster::{self, BRIEFLY, PAST_EVERY_TIME_OUT, SPREAD};

fn a_cut_is_waited_for(cuts: &[&str], lab_options: &str, time: Duration) {
    let lab = cluster::lab_with(lab_options);
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    cuts.iter().for_each(|cut| drop(lab.control(cut)));
    // This involves no node of east, but east must vote all the same.
    lab.resize("join job home:1").refused().said("east");
    thread::sleep(time);
    lab.heal();
    cluster::settle(&lab, "job");
    assert_eq!(lab.epochs("job").len(), 1);
    cluster::recovers(&lab, witness);
}

#[test]
fn a_domain_that_can_hear_but_not_answer_is_waited_for() {
    a_cut_is_waited_for(&["cut east --one-way"], "", Duration::ZERO);
}

#[test]
#[ignore = "long"]
fn a_domain_that_can_speak_but_not_hear_is_waited_for() {
    a_cut_is_waited_for(&["cut home east --one-way", "cut west east --one-way"], "", BRIEFLY);
}

#[test]
#[ignore = "long"]
fn a_domain_cut_off_for_longer_than_every_time_out_is_not_evicted() {
    a_cut_is_waited_for(&["cut east"], "", PAST_EVERY_TIME_OUT);
}

#[test]
#[ignore = "long"]
fn a_long_cut_heals_where_udp_is_blocked() {
    a_cut_is_waited_for(&["cut east"], "--block-udp", PAST_EVERY_TIME_OUT);
}

#[test]
#[ignore = "long"]
fn a_long_cut_heals_where_home_can_only_dial_out() {
    a_cut_is_waited_for(&["cut east"], "--dial-out-only home --mtu 1300", PAST_EVERY_TIME_OUT);
}

#[test]
#[ignore = "long"]
fn a_job_can_be_cancelled_during_a_cut_and_is_cleared_when_that_heals() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.cut("east");
    lab.causeway("cancel job").exited(4);
    lab.run("--on home:1,west:1 -n 2 true").wait().succeeded();
    lab.heal();
    witness.job.wait().exited(143);
    lab.wait_until_nodes_are_empty();
    witness.end();
}

#[test]
fn a_forced_cancel_closes_a_job_during_a_cut_and_its_far_ranks_end_when_that_heals() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.cut("east");
    lab.causeway("cancel --force job").succeeded();
    witness.job.wait().exited(143);
    lab.heal();
    lab.wait_until_nodes_are_empty();
}

#[test]
#[ignore = "long"]
fn a_rank_that_dies_beyond_a_cut_is_mourned_when_that_heals() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    // Only a rank that has recorded a step counts as having died.
    witness.progresses();
    lab.cut("east");
    for node in ["east-0", "home-1"] {
        assert!(lab.signal_named(node, "witness", "KILL"));
    }
    lab.kill("east-1");
    thread::sleep(2 * BRIEFLY);
    lab.heal();
    witness.has_ranks(2);
    let (ending, testimony) = witness.end();
    ending.succeeded();
    assert_eq!((testimony.finalised, testimony.died), (2, 3));
}

#[test]
fn two_clouds_that_are_cut_from_each_other_talk_through_home() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.control("cut east west");
    witness.job.wait_for_more("step ", 20);
    lab.resize("move job 3:west").done();
    witness.progresses();
    lab.heal();
    cluster::recovers(&lab, witness);
}

#[test]
fn resizes_tell_the_truth_while_a_link_flaps() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    thread::scope(|scope| {
        let flapping = scope.spawn(|| {
            for milliseconds in [30, 1500, 100, 700, 10, 2500, 300, 50] {
                lab.cut("east");
                thread::sleep(Duration::from_millis(milliseconds));
                lab.heal();
                thread::sleep(Duration::from_millis(milliseconds / 2 + 100));
            }
        });
        let lines = ["join job east:1", "move job 0:east", "leave job 4", "move job 0:home"];
        for line in lines.into_iter().cycle().take_while(|_| !flapping.is_finished()) {
            eprintln!("{}", lab.resize(line).0);
        }
    });
    cluster::recovers(&lab, witness);
}

/// The cut lasts until the command gives up, so it must end as refused or pending.
fn cut_during(line: &str, phase: &str, domain: &str) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    cluster::slow_down(&lab);
    let command = cluster::resize_until(&lab, &format!("{line} --deadline 24"), phase);
    lab.cut(domain);
    // The domain cannot vote on a phase, or adopt an epoch, that it has not heard of by now.
    let status = lab.causeway("--json status").succeeded().json();
    let possible: &[i32] = match status["jobs"][0]["pending"]["phase"].as_str() {
        Some("staging") => &[3],
        Some("preparing") => &[3, 4],
        _ => &[0, 3, 4],
    };
    let outcome = command.wait();
    assert!(possible.contains(&outcome.code), "{outcome}");
    cluster::speed_up(&lab);
    lab.heal();
    let committed = cluster::took_effect(&lab, line.split(' ').next().unwrap(), &outcome);
    assert!(committed || phase != "adopting");
    cluster::recovers(&lab, witness);
}

#[test]
fn a_move_cut_between_decision_and_adoption_settles_by_itself() {
    cut_during("move job 3:west-1", "adopting", "west");
}

macro_rules! cuts_during {
    ($($name:ident: $line:literal $phase:literal $domain:literal;)*) => {$(
        #[test]
        #[ignore = "part of the full matrix"]
        fn $name() {
            cut_during($line, $phase, $domain);
        }
    )*};
}

cuts_during! {
    a_joiner_is_cut_off_while_staging: "join job west:1" "staging" "west";
    a_joiner_is_cut_off_while_preparing: "join job west:1" "preparing" "west";
    a_joiner_is_cut_off_while_adopting: "join job west:1" "adopting" "west";
    a_leaver_is_cut_off_while_preparing: "leave job 3" "preparing" "east";
    a_leaver_is_cut_off_while_adopting: "leave job 3" "adopting" "east";
    a_leavers_senders_are_cut_off_while_adopting: "leave job 3" "adopting" "west";
    a_movers_new_node_is_cut_off_while_staging: "move job 3:west-1" "staging" "west";
    a_movers_new_node_is_cut_off_while_preparing: "move job 3:west-1" "preparing" "west";
    a_movers_old_node_is_cut_off_while_preparing: "move job 3:west-1" "preparing" "east";
    a_movers_old_node_is_cut_off_while_adopting: "move job 3:west-1" "adopting" "east";
}

#[test]
fn sends_that_time_out_in_a_cut_arrive_at_most_once_and_in_order() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--send-timeout 0.5 {SPREAD}"));
    // The program must post sends after a cut begins, and most of its time goes to collective calls.
    for cut in ["cut east", "cut east --one-way", "cut home", "cut west"] {
        lab.control(cut);
        thread::sleep(Duration::from_millis(1200));
        lab.heal();
        witness.progresses();
    }
    let (ending, testimony) = witness.end();
    ending.succeeded();
    eprintln!("{testimony:?}");
    assert_eq!(testimony.finalised, 5);
    assert!(testimony.error_texts.iter().all(|text| text.contains("timed out")), "{testimony:?}");
}

#[test]
#[ignore = "long"]
fn buffered_sends_lose_nothing_in_a_cut_or_to_a_leaver() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 --sends buffered {SPREAD}"));
    lab.cut("east");
    thread::sleep(2 * BRIEFLY);
    lab.heal();
    cluster::settle(&lab, "job");
    lab.resize("leave job east").done();
    cluster::recovers(&lab, witness);
}

#[test]
fn heavy_loss_on_the_return_path_alone_repeats_nothing() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    lab.control("set --from east --loss-percent 20");
    witness.job.wait_for_more("step ", 20);
    lab.control("set --loss-percent 0.1");
    cluster::recovers(&lab, witness);
}
