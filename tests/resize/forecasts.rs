//! What a forecast counts besides the job's own messages, and what follows when it was wrong.

use causeway_harness::{Lab, Process, compile};

use crate::{domains, nodes};

const TWO_NODES: &str = "--domain home:1 --domain east:1 --cores-per-node 1 --rtt-ms 60";

pub fn start(lab: &Lab, options: &str, habit: &str) -> Process {
    let job =
        lab.run(&format!("{options} {} {habit}", compile("tests/resize/programs/homesick.c")));
    job.wait_for("step 40");
    job
}

pub fn finish(lab: &Lab, job: &Process) {
    lab.write("stop", "");
    job.wait().succeeded();
}

#[test]
fn a_job_that_grow_made_slower_goes_back_by_itself() {
    // Home's one rank has a stranger on its core, so that the whole job gains by leaving.
    let lab = Lab::up(TWO_NODES);
    let stranger = start(&lab, "--name stranger -n 2", "none");
    let job = start(&lab, "--name j -n 1", "slow");
    lab.resize("grow j east").done();
    assert_eq!(domains(&lab, "j"), "e");
    job.wait_until("run takes the job back", || job.stderr().contains("takes the job back"));
    assert!(job.stderr().contains("times as fast as before; the forecast was"));
    assert_eq!(nodes(&lab, "j"), ["home-0"]);
    finish(&lab, &job);
    stranger.wait().succeeded();
}

#[test]
fn grow_shuns_a_node_that_another_job_keeps_busy() {
    let lab = Lab::up(TWO_NODES);
    let stranger = start(&lab, "--name stranger --on east:6 -n 6", "none");
    let job = start(&lab, "--name j -n 2", "none");
    lab.resize("grow j east").refused().said("other jobs");
    finish(&lab, &job);
    stranger.wait().succeeded();
}

#[test]
fn grow_foresees_waits_for_files() {
    let lab = Lab::up(&TWO_NODES.replace("60", "400"));
    let job = start(&lab, "--name j -n 2", "files");
    lab.resize("grow j east").refused().said("wait for their files");
    finish(&lab, &job);
}

#[test]
fn grow_foresees_waits_for_looks_at_a_file() {
    let lab = Lab::up(&TWO_NODES.replace("60", "400").replace("east:1", "east:2"));
    lab.write("settings", "");
    let job = start(&lab, "--name j -n 2", "looks");
    lab.resize("grow j east").refused().said("wait for their files");
    finish(&lab, &job);
}

#[test]
fn grow_tells_what_buffered_sends_would_gain_and_then_takes_that_plan() {
    let lab = Lab::up(&TWO_NODES.replace("60", "400"));
    let job = start(&lab, "--name j -n 2", "sends");
    lab.resize("grow j east").refused().said("--sends buffered` a plan would run");
    lab.causeway("set j --sends buffered").succeeded();
    lab.resize("grow j east --stay").done();
    assert_eq!(domains(&lab, "j"), "he");
    finish(&lab, &job);
}

#[test]
fn grow_tells_what_held_ranks_cost_it() {
    let lab = Lab::up(TWO_NODES);
    lab.write("waits", r#"exec 7</proc/uptime; ("$@" 7<&-); exit"#);
    let job = start(&lab, "--name j -n 2 sh waits", "none");
    let refusal = lab.resize("grow j east").refused();
    refusal.said("if 2 ranks were not held where they are").said("descriptor 7 is /proc/uptime");
    finish(&lab, &job);
}
