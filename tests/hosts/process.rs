//! What the kernel knows of a rank is the same after a move. Otherwise the move is refused, or the job is stopped.

use causeway_harness::{Lab, Process, compile_with};

use crate::Stepper;

const LAB: &str = "--domain home:2 --domain east:1 --relays 1 --registrars 1 --rtt-ms 10";

fn start(lab: &Lab, name: &str, line: &str) -> Stepper {
    Stepper::start(lab, "process", &format!("--name {name} --hosts home-0 {line}"))
}

/// Takes a step after each move, and ends.
#[track_caller]
fn survives(lab: &Lab, name: &str, line: &str, moves: &[&str]) {
    let mut job = start(lab, name, line);
    for moves in moves {
        lab.resize(&format!("move {name} {moves}")).done();
        job.step();
    }
    job.finish();
}

#[track_caller]
fn is_stopped(job: Stepper, cause: &str) {
    job.run.write_input("\n");
    let ended = job.run.wait().failed().said("a moved rank is stopped").said(cause);
    assert!(!ended.stderr.contains("WRONG"), "{}", ended.stderr);
}

#[test]
fn a_state_that_no_copy_would_have_refuses_moves_and_snapshots() {
    let lab = Lab::up(LAB);
    for (name, command, cause) in [
        ("wrapped", "PROGRAM filter PROGRAM filtered", "wrapper has installed a seccomp filter"),
        ("cleared", "PROGRAM filter env -i PROGRAM filtered", "wrapper has installed a seccomp"),
        ("helper", "PROGRAM helper", "a seccomp filter of its own"),
        ("replaced", "PROGRAM sequences", "restartable sequences"),
        ("own", "env GLIBC_TUNABLES=glibc.pthread.rseq=0 PROGRAM sequences", "restartable sequ"),
        ("bound", "PROGRAM bound", "parent-death signal"),
    ] {
        let mut job = start(&lab, name, &format!("-n 1 {command}"));
        lab.resize(&format!("move {name} 0:home-1")).refused().said(cause);
        lab.causeway(&format!("snapshot {name}")).failed().said(cause);
        job.step();
        if name == "bound" {
            lab.resize("move bound 0:home-1").done();
        }
        job.finish();
    }
}

#[test]
fn a_filter_that_the_agents_have_too_holds_no_rank() {
    let lab = Lab::up(LAB);
    let program = compile_with("tests/hosts/programs/process.c", &["-pthread"]);
    let root = lab.directory().path().display().to_string();
    let _agents = ["home-0", "east-0"].map(|node| -> Process {
        lab.kill(node);
        let domain = node.trim_end_matches("-0");
        lab.spawn(
            node,
            &format!(
                "env -C / {program} filter causeway agent \
             --domain {domain} --name {node} --cluster {root}/cluster/cluster.toml \
             --state {root}/hosts/{node}/state --library {root}/library"
            ),
        )
    });
    // A cloud rank begins with its keeper's filter too. One at home gets that later, and so does its wrapper.
    lab.write("wrapper", r#""$@" | { echo reading >&2; exec cat; }"#);
    let line = "--wait 60 --hosts home-0,east-0 -n 2 sh wrapper PROGRAM filtered";
    let mut job = Stepper::start(&lab, "process", &format!("--name k {line}"));
    job.run.wait_for_lines("reading", 2);
    for moves in ["0:east-0 1:home-0", "0:home-0 1:east-0"] {
        lab.resize(&format!("move k {moves}")).done();
        job.step();
    }
    job.finish();
}

#[test]
fn relatives_keep_their_settings_and_clocks_and_die_with_their_parents() {
    survives(&Lab::up(LAB), "j", "-n 1 PROGRAM relatives", &["0:east-0", "0:home-1"]);
}

#[test]
fn a_system_v_objects_maker_last_user_and_times_stay() {
    let lab = Lab::up(LAB);
    let line = "-n 2 PROGRAM stamps 4321";
    survives(&lab, "stamps", line, &["0-1:east-0", "0-1:home-1", "0-1:east-0"]);
    survives(&lab, "status", "-n 2 PROGRAM status", &["0-1:east-0", "0-1:home-1"]);
    survives(&lab, "trial", "-n 2 PROGRAM trial", &["0:east-0", "0:home-1"]);
}

#[test]
fn a_system_v_answer_that_a_move_changes_refuses_it_or_stops_the_job() {
    let lab = Lab::up(LAB);
    let made = lab.exec("home-0", "ipcmk -M 4").succeeded().stdout;
    let id = made.split_whitespace().last().unwrap();
    for (state, before, after) in [
        ("strangers_id", Some("no rank has made"), "of an object on its first node"),
        ("last_user", Some("GETPID"), "GETPID"),
        ("command", None, "its command made a System V object"),
    ] {
        let (name, line) = (state.replace('_', "-"), format!("-n 2 PROGRAM {state} {id}"));
        let job = start(&lab, &name, &line);
        lab.resize(&format!("move {name} 0-1:east-0")).done();
        is_stopped(job, after);
        if let Some(cause) = before {
            let mut job = start(&lab, &format!("{name}-early"), &line);
            job.step();
            lab.resize(&format!("move {name}-early 0-1:east-0")).refused().said(cause);
            job.finish();
        }
    }
}

#[test]
fn a_signal_waits_for_a_command_that_has_its_senders_pid() {
    let lab = Lab::up(LAB);
    survives(&lab, "short", "-n 2 PROGRAM namesake 1", &["0-1:east-0"]);
    let job = start(&lab, "long", "-n 2 PROGRAM namesake 3000");
    lab.resize("move long 0-1:east-0").done();
    is_stopped(job, "has got the sender's pid");
}

#[test]
fn a_keeper_has_two_threads_once_its_rank_has_moved_and_been_in_a_snapshot() {
    let lab = Lab::up(LAB);
    lab.write(
        "count",
        r#"for it in $(pgrep -x causeway-keeper); do ls "/proc/$it/task" | wc -l; done"#,
    );
    let line = "--name j --snapshots 3600 --output live --hosts home-0,home-1 -n 1 PROGRAM kill";
    let mut job = Stepper::start(&lab, "sharers", line);
    for node in ["home-1", "east-0"] {
        lab.resize(&format!("move j 0:{node}")).done();
        lab.causeway("snapshot j").succeeded();
        job.step();
        let most = || lab.exec(node, "sh count").stdout.lines().flat_map(str::parse::<u32>).max();
        job.run.wait_until("the others have ended", || most() == Some(2));
    }
    job.finish();
}
