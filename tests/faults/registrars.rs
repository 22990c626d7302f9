//! Registrars that lose their disks, their memory or their room.

use std::thread;

use causeway_harness::{Lab, Witness};

use crate::cluster::{self, BRIEFLY, PAST_EVERY_TIME_OUT, REGISTRARS, SPREAD};

/// Runs a script on a registrar's host, with the path of its disk as `$0`.
fn on_disk(lab: &Lab, registrar: &str, script: &str) {
    let mut command = lab.command(registrar, "sh -c");
    command.arg(script).arg(lab.directory().state(registrar));
    causeway_harness::Process::start(command).wait().succeeded();
}

fn others(registrar: &str) -> Vec<&'static str> {
    REGISTRARS.into_iter().filter(|&other| other != registrar).collect()
}

#[test]
fn each_registrar_in_turn_returns_with_an_empty_disk() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    cluster::move_rank_zero(&lab);
    let epochs = lab.epochs("job");
    for registrar in REGISTRARS {
        lab.kill(registrar);
        lab.control(&format!("start {registrar} --wipe"));
        lab.wait_until_ready();
    }
    assert_eq!(lab.epochs("job"), epochs);
    cluster::recovers(&lab, witness);
}

/// Only two registrars hold a decision. One of them goes back to a disk from before it, and the other
/// is down. Plain Raft would let the first and the one that missed it elect a leader without it.
#[test]
fn a_registrar_with_an_old_disk_cannot_help_to_forget_a_decision() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    let leader = cluster::leader(&lab);
    let [restored, absent] = others(&leader)[..] else { unreachable!() };
    lab.pause(restored);
    on_disk(&lab, restored, r#"cp -a "$0" old-disk"#);
    lab.resume(restored);
    // A paused host would still take the decision into its socket's buffer.
    cluster::filter(&lab, absent, "drop");
    cluster::move_rank_zero(&lab);
    let epochs = lab.epochs("job");

    cluster::filter(&lab, &leader, "drop");
    lab.kill(&leader);
    lab.kill(restored);
    on_disk(&lab, restored, r#"rm -r "$0" && mv old-disk "$0""#);
    lab.start(restored);
    cluster::unfilter(&lab, absent);
    thread::sleep(BRIEFLY);
    let answer = lab.causeway("--json epochs job");
    assert!(
        answer.code != 0 || answer.json().as_array().unwrap().len() == epochs.len(),
        "{answer}"
    );
    witness.progresses();

    cluster::unfilter(&lab, &leader);
    lab.start(&leader);
    lab.wait_until_ready();
    assert_eq!(lab.epochs("job"), epochs);
    cluster::recovers(&lab, witness);
}

#[test]
fn without_registrars_a_job_runs_on_and_resizes_are_refused() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    cluster::move_rank_zero(&lab);
    let epochs = lab.epochs("job");
    REGISTRARS.iter().for_each(|registrar| lab.kill(registrar));
    lab.resize("move job 1:east").refused();
    witness.progresses();
    REGISTRARS.iter().for_each(|registrar| lab.start(registrar));
    cluster::settle(&lab, "job");
    assert_eq!(lab.epochs("job"), epochs);
    cluster::recovers(&lab, witness);
}

#[test]
#[ignore = "long"]
fn all_registrars_restart_at_once_in_each_phase_of_a_move() {
    for phase in ["staging", "preparing", "adopting"] {
        let lab = cluster::lab();
        let witness = Witness::start(&lab, "job", SPREAD);
        cluster::slow_down(&lab);
        let command = cluster::resize_until(&lab, "move job 3:west-1", phase);
        REGISTRARS.iter().for_each(|registrar| lab.kill(registrar));
        REGISTRARS.iter().for_each(|registrar| lab.start(registrar));
        cluster::speed_up(&lab);
        cluster::took_effect(&lab, "move", &command.wait());
        cluster::recovers(&lab, witness);
    }
}

#[test]
#[ignore = "long"]
fn a_leader_paused_for_longer_than_every_time_out_resumes_and_evicts_nobody() {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    let leader = cluster::leader(&lab);
    lab.pause(&leader);
    thread::sleep(PAST_EVERY_TIME_OUT);
    cluster::move_rank_zero(&lab);
    lab.resume(&leader);
    cluster::recovers(&lab, witness);
}

/// Fills the disks of the leader, or of all, and resizes until far more than a page has been logged.
fn disks_fill(all: bool) {
    let lab = cluster::lab();
    for registrar in REGISTRARS {
        lab.kill(registrar);
        on_disk(
            &lab,
            registrar,
            r#"cp -a "$0" disk && mount -t tmpfs -o size=16m disk "$0" && cp -a disk/. "$0" && rm -r disk"#,
        );
        lab.start(registrar);
        lab.wait_until_ready();
    }
    let witness = Witness::start(&lab, "job", SPREAD);
    let full =
        if all { REGISTRARS.map(String::from).to_vec() } else { vec![cluster::leader(&lab)] };
    full.iter().for_each(|registrar| on_disk(&lab, registrar, r#"! cat /dev/zero >"$0/filler""#));
    let complained = || full.iter().any(|registrar| lab.log(registrar).contains("No space left"));
    let mut done = 0;
    for target in ["east", "home"].into_iter().cycle().take(60).take_while(|_| !complained()) {
        done += usize::from(lab.resize(&format!("move job 0:{target}")).0.code == 0);
    }
    assert!(complained(), "no registrar said that its disk is full");
    witness.progresses();

    for registrar in &full {
        on_disk(&lab, registrar, r#"rm "$0/filler""#);
        lab.kill(registrar);
        lab.start(registrar);
    }
    cluster::settle(&lab, "job");
    assert!(lab.epochs("job").len() > done);
    cluster::recovers(&lab, witness);
}

#[test]
fn the_leaders_disk_fills() {
    disks_fill(false);
}

#[test]
#[ignore = "long"]
fn every_registrars_disk_fills() {
    disks_fill(true);
}
