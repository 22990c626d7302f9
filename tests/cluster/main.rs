//! The whole system on a real lab, with one plain test for each thing that the main job relies on.

use causeway_harness::{Lab, Witness, compile, example};

const THREE_DOMAINS: &str = "--domain home:2 --domain east:2 --domain west:2";

fn lab() -> Lab {
    Lab::up_for_faults(&format!("{THREE_DOMAINS} --rtt-ms 20 --loss-percent 0.1"))
}

#[test]
fn the_model_bursts_loses_a_relay_comes_home_and_gives_the_same_bits() {
    let lab = Lab::up_for_faults(&format!(
        "{THREE_DOMAINS} --rtt-ms 4 --loss-percent 0.1 --private-files ."
    ));
    let model = example("coupled");
    let job = lab.run(&format!(
        "--name model --history burst -n 6 {model} --history burst.out --stop-file stop"
    ));
    job.wait_for_more("step ", 2);
    lab.resize("grow model east west --spread").done();
    assert_eq!(lab.seats("model").iter().filter(|seat| seat.domain != "home").count(), 4);
    job.wait_for_more("step ", 2);
    lab.kill("east-relay-0");
    job.wait_for_more("step ", 2);
    lab.resize("shrink model east west").done();
    job.wait_for_more("step ", 2);
    lab.write("stop", "");
    let verdict = job.wait_for("coupled: ok");
    job.wait().succeeded();

    let steps = verdict.split_whitespace().nth(3).unwrap();
    let calm = lab.run(&format!("--history calm -n 6 {model} --history calm.out --steps {steps}"));
    calm.wait().succeeded().said(&verdict);
    assert!(
        std::fs::read(lab.path("burst.out")).unwrap()
            == std::fs::read(lab.path("calm.out")).unwrap()
    );
    let counts = &lab.causeway("--json check burst --against calm").succeeded().json()["counts"];
    assert!(counts["reductions_repeated"].as_u64() > Some(0), "{counts}");
}

#[test]
fn released_nodes_can_be_killed_the_moment_shrink_returns() {
    let lab = Lab::up_for_faults(&format!(
        "{THREE_DOMAINS} --rtt-ms 20 --loss-percent 0.1 --private-files ."
    ));
    let witness = Witness::start(&lab, "job", "-n 6");
    lab.resize("grow job east west --spread").done();
    witness.progresses();
    lab.resize("shrink job east west").done();
    for host in lab.plan().hosts.iter().filter(|host| host.domain != 0) {
        lab.kill(&host.name);
    }
    witness.progresses();
    assert_eq!(witness.finish().finalised, 6);
}

#[test]
fn a_relay_killed_under_load_loses_and_repeats_nothing() {
    let lab = lab();
    let witness = Witness::start(&lab, "job", "--on home:2,east:2,west:2 -n 6");
    // Whichever relay carries a pair, it dies in one of the rounds.
    for number in 0..3 {
        for domain in ["home", "east"] {
            witness.progresses();
            lab.kill(&format!("{domain}-relay-{number}"));
        }
        witness.progresses();
        for domain in ["home", "east"] {
            lab.start(&format!("{domain}-relay-{number}"));
        }
    }
    assert_eq!(witness.finish().finalised, 6);
}

#[test]
fn ranks_join_and_leave_under_traffic() {
    let lab = lab();
    let witness = Witness::start(&lab, "job", "--elastic=1 -n 2");
    assert_eq!(lab.resize("join job east:2 west:2").done(), 1);
    witness.has_ranks(6);
    witness.progresses();
    assert_eq!(lab.resize("leave job east").done(), 2);
    witness.has_ranks(4);
    witness.progresses();
    let testimony = witness.finish();
    assert_eq!((testimony.finalised, testimony.left), (4, 2));
}

#[test]
fn a_cut_refuses_a_resize_and_holds_a_send_until_it_heals() {
    let lab = lab();
    let program = compile("tests/cluster/programs/crossing.c");
    let job = lab.run(&format!("--name job --history history --on home:1,east:1 -n 2 {program}"));
    job.wait_for("ready");
    lab.cut("east");
    lab.write("go", "");
    job.wait_for("sending 1");
    lab.resize("move job 0:west").refused().said("east");
    assert_eq!(job.lines_with("send 1:"), [""; 0]);

    lab.heal();
    job.wait_for("send 1: completed");
    lab.wait_until_ready();
    lab.resize("move job 0:west").done();
    assert_eq!(lab.epochs("job").len(), 2);
    lab.write("stop", "");
    job.wait().succeeded().said("received 1").said("received 2");
    lab.check("history").said("1 into a cut");
}

#[test]
fn a_send_that_times_out_in_a_cut_is_unknown_and_leaves_no_gap() {
    let lab = lab();
    let program = compile("tests/cluster/programs/crossing.c");
    let job =
        lab.run(&format!("--history history --send-timeout 1 --on home:1,east:1 -n 2 {program}"));
    job.wait_for("ready");
    lab.cut("east");
    lab.write("go", "");
    let error = job.wait_for("send 1:");
    assert!(error.contains("unknown"), "{error}");
    lab.heal();
    lab.write("stop", "");
    assert!(job.wait().succeeded().stdout.matches("received 1\n").count() <= 1);
    lab.check("history");
}

#[test]
fn a_message_that_a_leaver_never_received_comes_back_as_an_error() {
    let lab = lab();
    let program = compile("tests/cluster/programs/unread.c");
    let job = lab.run(&format!(
        "--name job --history history --elastic=1 --on home:1,east:2 -n 3 {program}"
    ));
    job.wait_for("sent");
    lab.resize("leave job east").done();
    job.wait_for("error 2:");
    lab.write("stop", "");
    job.wait().succeeded().said("with tag 2").said("the open send failed").said("errors in all: 2");
    assert!(job.stderr().contains("with tag 4"), "the job's report lacks a leaver's open send");
    lab.check("history").said("1 received, 3 returned");
}

#[test]
fn a_killed_rank_ends_a_fixed_size_job_and_leaves_no_process() {
    let lab = lab();
    let witness = Witness::start(&lab, "job", "--on home:2,east:2,west:2 -n 6");
    lab.signal_named("east-1", "witness", "KILL");
    witness.job.wait().failed().said("east-1");
    lab.wait_until_nodes_are_empty();
    witness.end();
}

/// At one write for each record, this job would take hours.
#[test]
fn a_history_is_written_in_batches_however_long_a_write_takes() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 100 --private-files .");
    let program = compile("tests/cluster/programs/chatter.c");
    lab.run(&format!("--history history --on east:1 -n 1 {program}")).wait().succeeded();
    lab.check("history").said("20000 received");
}
