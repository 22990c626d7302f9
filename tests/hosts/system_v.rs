//! A moved rank gets the answers about System V objects and signals that it would have got at home, or none.

use causeway_harness::Lab;

use crate::Stepper;

const LAB: &str = "--domain home:2 --domain east:1 --rtt-ms 10";

fn start(lab: &Lab, name: &str, arguments: &str) -> Stepper {
    Stepper::start(
        lab,
        "system_v",
        &format!("--name {name} --hosts home-0 -n 2 PROGRAM {arguments}"),
    )
}

#[track_caller]
fn is_stopped(job: Stepper, cause: &str) {
    job.run.write_input("\n");
    let ended = job.run.wait().failed().said("is stopped").said(cause);
    assert!(!ended.stderr.contains("WRONG"), "{}", ended.stderr);
}

#[test]
fn what_cannot_follow_a_rank_refuses_its_move_or_stops_it() {
    let lab = Lab::up(LAB);
    lab.exec("home-0", "ipcmk -M 4").succeeded();
    let listed = lab.exec("home-0", "tail -1 /proc/sysvipc/shm").succeeded().stdout;
    let [key, id, ..] = Vec::from_iter(listed.split_whitespace())[..] else { panic!("{listed}") };
    let strangers = "no rank has made";
    for (way, number, cause) in [
        ("find", key, strangers),
        ("create", key, strangers),
        ("id", id, strangers),
        ("pid", "0", "GETPID"),
        ("status", "0", "CAUSEWAY_NEW_IDS=allow"),
    ] {
        let arguments = format!("{way} {number}");
        let job = start(&lab, way, &arguments);
        lab.resize(&format!("move {way} 0-1:east-0")).done();
        is_stopped(job, cause);
        if way != "create" {
            let mut job = start(&lab, &format!("{way}-early"), &arguments);
            job.step();
            lab.resize(&format!("move {way}-early 0-1:east-0")).refused().said(cause);
            job.finish();
        }
    }
    // A lone rank is tied to nobody, so its command could meet a stranger's key on the new node.
    let job = Stepper::start(&lab, "system_v", "--name lone -n 1 PROGRAM command 0");
    lab.resize("move lone 0:east-0").done();
    is_stopped(job, "its command began to use");
    let mut job = start(&lab, "tied", "command 0");
    lab.resize("move tied 0-1:east-0").done();
    job.step();
    job.finish();
}

#[test]
fn an_objects_key_maker_and_times_stay() {
    let lab = Lab::up(&format!("{LAB} --private-files ."));
    std::fs::create_dir_all(lab.path("tree/inner")).unwrap();
    lab.write("tree/inner/file", "");
    let mut job = Stepper::start(
        &lab,
        "system_v",
        "--name j --hosts home-0 -n 2 env CAUSEWAY_NEW_IDS=allow PROGRAM stamps 0",
    );
    job.step();
    for place in ["east-0", "home-1"] {
        lab.resize(&format!("move j 0-1:{place}")).done();
        job.step();
    }
    job.finish();
}

#[test]
fn a_signal_waits_for_a_command_that_has_its_senders_pid() {
    let lab = Lab::up(LAB);
    let [mut short, long] = [1, 600].map(|seconds| {
        let mut job = start(&lab, &format!("j{seconds}"), &format!("namesake {seconds}"));
        job.step();
        lab.resize(&format!("move j{seconds} 0-1:east-0")).done();
        job
    });
    short.step();
    short.finish();
    is_stopped(long, "has got the sender's pid");
}
