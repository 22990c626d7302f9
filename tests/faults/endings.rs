//! Jobs that end in each phase of a start and of a move, with many ranks on a node.

use causeway_harness::{Lab, Process, Signal, compile, eventually};

use crate::cluster;

/// Enough that keepers' reports and ranks' connections reach an agent in every order.
const RANKS: usize = 96;

/// An idle agent has under a tenth of this.
const AGENT_KIB_MAX: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
enum End {
    Cancel,
    Terminate,
    /// The last rank, which never moves, is killed.
    Failure,
}

fn lab() -> Lab {
    Lab::up_for_faults("--domain home:2 --domain east:1 --rtt-ms 20")
}

/// All ranks but the last are on `home-0`.
fn start(lab: &Lab, prelude: &str) -> Process {
    let program = compile("tests/faults/programs/idle.c");
    let hosts = format!("home-0:{RANKS},home-1");
    lab.run(&format!(
        "--name job --hosts {hosts} -n {} sh -c '{prelude} exec {program}'",
        RANKS + 1
    ))
}

fn end(lab: &Lab, job: &Process, how: End) {
    let _cancel = matches!(how, End::Cancel).then(|| lab.spawn_causeway("cancel job"));
    match how {
        End::Cancel => {}
        End::Terminate => job.signal(Signal::TERM),
        End::Failure => {
            eventually("a rank is killed", || lab.signal_named("home-1", "idle", "KILL"))
        }
    }
    has_ended(lab, job, if matches!(how, End::Failure) { 137 } else { 143 });
}

/// Requires that the job ends with this status and leaves nothing, and that its nodes serve on.
fn has_ended(lab: &Lab, job: &Process, status: i32) {
    eventually("the job has ended", || {
        for node in ["home-0", "east-0"] {
            assert!(lab.usage(node).resident_kib < AGENT_KIB_MAX, "the agent of {node} grows");
        }
        !job.is_running()
    });
    job.wait().exited(status);
    lab.wait_until_nodes_are_empty();
    lab.run("--hosts home-0,east-0 --wait 60 -n 2 true").wait().succeeded();
    lab.assert_daemons_survived();
}

fn while_starting(how: End) {
    let lab = lab();
    for (phase, ranks) in [("loaded", 1), ("loaded", RANKS / 2), ("joined", 1), ("joined", RANKS)] {
        eprintln!("{how:?} once {ranks} have {phase}");
        let job = start(&lab, "echo loaded;");
        job.wait_for_lines(phase, ranks);
        end(&lab, &job, how);
    }
}

fn while_moving(how: End, phase: &str) {
    let lab = lab();
    let job = start(&lab, "");
    job.wait_for_lines("joined", RANKS + 1);
    cluster::slow_down(&lab);
    let command = cluster::resize_until(&lab, &format!("move job 0-{}:east", RANKS / 2), phase);
    end(&lab, &job, how);
    command.wait();
}

#[test]
fn a_rank_fails_at_once() {
    let lab = lab();
    for rank in [0, RANKS / 2, RANKS - 1, RANKS] {
        has_ended(&lab, &start(&lab, &format!("[ $PMI_RANK = {rank} ] && exit 3;")), 3);
    }
}

#[test]
fn a_job_is_cancelled_as_it_starts() {
    while_starting(End::Cancel);
}

#[test]
fn a_job_is_cancelled_as_its_images_travel() {
    while_moving(End::Cancel, "preparing");
}

macro_rules! matrix {
    ($($name:ident: $case:expr;)*) => {$(
        #[test]
        #[ignore = "part of the full matrix"]
        fn $name() {
            $case;
        }
    )*};
}

matrix! {
    terminate_starting: while_starting(End::Terminate);
    fail_starting: while_starting(End::Failure);
    cancel_staging: while_moving(End::Cancel, "staging");
    cancel_adopting: while_moving(End::Cancel, "adopting");
    terminate_staging: while_moving(End::Terminate, "staging");
    terminate_preparing: while_moving(End::Terminate, "preparing");
    terminate_adopting: while_moving(End::Terminate, "adopting");
    fail_staging: while_moving(End::Failure, "staging");
    fail_preparing: while_moving(End::Failure, "preparing");
    fail_adopting: while_moving(End::Failure, "adopting");
}
