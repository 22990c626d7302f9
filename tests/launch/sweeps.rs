//! A fault at each step of a job's start and end, and a signal at each stage.

use std::thread::sleep;
use std::time::Duration;

use causeway_harness::{Lab, Signal, compile};

const RESTART_BYTES: u64 = 2_000_000;

/// Wherever the fault lands, the job has its program's status with all its work, or `run` names the node.
/// `attach` agrees with it, and nothing is left running.
fn sweep(steps: &[&str], may_lose_work: bool, fault: impl Fn(&Lab), repair: impl Fn(&Lab)) {
    let lab = "--domain home:1 --domain east:1 --relays 1 --registrars 1 --rtt-ms 10 --mbit 20";
    let lab = Lab::up(&format!("{lab} --private-files .")).with_defaults();
    let program = compile("tests/launch/programs/segment.c");
    let saved = || lab.path("restart").metadata().map_or(0, |it| it.len());
    for (&step, status) in steps.iter().flat_map(|step| [(step, 0), (step, 99)]) {
        std::fs::remove_file(lab.path("restart")).ok();
        let job = lab.run(&format!(
            "--name job --wait 60 --snapshots off --on home:1,east:1 -n 2 sh -c 'echo loaded; exec {program} {status}'"
        ));
        match step {
            "saving" => job.wait_until("the restart file is on its way", || saved() > 0),
            line => drop(job.wait_for(line)),
        }
        fault(&lab);
        let ended = job.wait();
        let is_whole = saved() == RESTART_BYTES && ended.stdout.contains("saved");
        let is_named = ![0, 99].contains(&ended.code) && ended.stderr.contains("east-0");
        assert!(
            ended.code == status && is_whole || may_lose_work && is_named,
            "{} bytes, after a fault once {step}, for status {status}: {ended}",
            saved()
        );
        lab.causeway("attach job").exited(ended.code);
        repair(&lab);
        lab.wait_until_nodes_are_empty();
    }
}

const STEPS: [&str; 4] = ["loaded", "joined", "finalised", "saving"];

#[test]
fn an_agents_restart_costs_a_rank_that_runs_nothing_even_with_its_state_emptied() {
    let restart = |lab: &Lab| {
        lab.kill_daemon("east-0");
        lab.control("start east-0 --wipe");
    };
    sweep(&STEPS[1..], false, restart, until_east_takes_ranks);
}

#[test]
fn a_reboot_at_any_step_costs_nothing_or_is_named() {
    let reboot = |lab: &Lab| {
        lab.kill("east-0");
        lab.start("east-0");
    };
    sweep(&STEPS, true, reboot, until_east_takes_ranks);
}

#[test]
fn the_end_of_its_keepers_at_any_step_costs_nothing_or_is_named() {
    sweep(&STEPS, true, |lab| _ = lab.signal_named("east-0", "causeway-keeper", "KILL"), |_| {});
}

/// A job that is created for the agent's last life fails.
fn until_east_takes_ranks(lab: &Lab) {
    let run = || lab.run("--snapshots off --on east:1 -n 1 true").wait().code == 0;
    causeway_harness::eventually("the restarted agent takes ranks", run);
}

#[test]
fn a_signal_at_each_stage_reaches_each_rank_once_behind_any_wrapper_and_after_a_move() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1").with_defaults();
    let program = compile("tests/launch/programs/counter.c");
    for wrapper in ["exec", "trap : USR1 USR2;", "trap : USR1 USR2; setsid -w"] {
        let job = lab.run(&format!(
            "--name job --hosts home-0,home-1 -n 2 sh -c '{wrapper} {program}; exit $?'"
        ));
        for stage in ["loaded", "joined", "finalised"] {
            job.wait_for_lines(stage, 2);
            if stage == "joined" && !wrapper.contains("setsid") {
                lab.resize("move job 0:home-1").done();
            }
            if stage == "loaded" && wrapper.contains("setsid") {
                // Nothing marks a process outside the wrapper's group as the rank yet.
                assert!(
                    ["home-0", "home-1"].iter().all(|it| lab.signal_named(it, "counter", "USR1"))
                );
            } else {
                job.signal(Signal::USR1);
            }
        }
        job.wait_for_lines("counted", 2);
        job.signal(Signal::USR2);
        job.wait().succeeded();
    }
}

#[test]
fn after_a_pause_an_elastic_rank_writes_only_if_the_job_still_has_its_node() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1").with_defaults();
    let signal_keeper = |signal| assert!(lab.signal_named("home-1", "causeway-keeper", signal));
    for (part, is_given_up) in [("kept", false), ("late", true)] {
        let script = format!(
            "echo up; [ $PMI_RANK = 0 ] && exit; until [ -e {part}.due ]; do :; done; echo >{part}"
        );
        let job = lab.run(&format!("--elastic --hosts home-0,home-1 -n 2 nice sh -c '{script}'"));
        job.wait_for_lines("up", 2);
        signal_keeper("STOP");
        if is_given_up {
            lab.pause_daemon("home-1");
            job.wait_for("goes on without it");
        } else {
            sleep(Duration::from_millis(2100));
        }
        lab.write(&format!("{part}.due"), "");
        signal_keeper("CONT");
        // The rank gets a start on its agent, which would kill it.
        sleep(Duration::from_millis(500));
        lab.resume("home-1");
        job.wait().succeeded();
        lab.wait_until_nodes_are_empty();
        assert_eq!(lab.path(part).exists(), !is_given_up);
    }
}
