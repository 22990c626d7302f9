//! Random file calls from home and two clouds, checked against a model of one disk.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use causeway_harness::{Lab, Process, compile};

fn start(command: &str) -> (Lab, Process) {
    let lab =
        Lab::up("--domain home:1 --domain east:1 --domain west:1 --rtt-ms 4 --private-files .");
    fs::copy(&*compile("tests/files/programs/model.c"), lab.path("model")).unwrap();
    let job = lab.run(&format!("--name j --on home:1,east:2,west:1 -n 4 {command}"));
    (lab, job)
}

fn agrees(seed: u32) {
    let (_lab, job) = start(&format!("./model {seed} 20"));
    assert_eq!(job.wait().succeeded().stdout, "1200 steps agree\n");
}

#[test]
fn random_calls_agree_with_the_model() {
    agrees(1);
}

#[test]
fn so_do_those_of_another_seed() {
    agrees(2);
}

#[test]
fn so_do_calls_beside_an_outsider_that_signals_by_each_channel() {
    let (lab, job) = start("env OUTSIDER=0 ./model 4 15");
    let outsider = lab.spawn("home-login", "env OUTSIDER=4 ./model 4 15");
    (1..=15).for_each(|visits| _ = job.wait_for_lines("visit", visits));
    job.wait().succeeded().said("900 steps agree");
    outsider.wait().succeeded();
}

/// Each event comes at a fixed step, while the ranks wait, so the next calls are sure to meet it.
#[test]
fn so_do_calls_through_moves_a_cut_and_dead_relays() {
    let (lab, job) = start("./model 3 28 4");
    let at = |step: u32, event: &dyn Fn()| {
        job.wait_for(&format!("waiting at step {step}"));
        event();
        job.write_input("\n");
    };
    at(240, &|| _ = lab.resize("move j 0:east 1:west 3:home").done());
    at(480, &|| _ = lab.resize("move j 0:west 2:home 3:east").done());
    at(720, &|| _ = lab.resize("move j 0:home 1:east 2:west").done());
    at(960, &|| lab.cut("east"));
    // The verdict is the same however far the ranks get in this time.
    sleep(Duration::from_secs(1));
    lab.heal();
    at(1200, &|| lab.kill("east-relay-0"));
    at(1440, &|| lab.kill("home-relay-1"));
    assert!(job.wait().succeeded().stdout.ends_with("\n1680 steps agree\n"));
}
