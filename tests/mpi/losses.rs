//! No message, share or output goes missing from an elastic job that succeeds.

use causeway_harness::{Lab, repository};

use crate::elastic::{start, stop};
use crate::{program, three_domains};

#[test]
fn a_sender_is_told_of_each_message_that_a_dead_rank_missed_or_its_job_fails() {
    let (lab, dealer) = (Lab::up("--domain home:3"), program("dealer.c"));
    let run = |manner: &str| lab.run(&format!("--elastic=1 -n 3 {dealer} {manner}")).wait();
    for manner in ["wait", "waitall", "persistent"] {
        run(manner).succeeded().said("told of 20 by sends and 0 by barriers");
    }
    for manner in ["together", "sendrecv"] {
        run(manner).succeeded().said("told of 0 by sends and 20 by barriers");
    }
    run("never").exited(1).said("told of 0").said("has not learnt of all its undelivered messages");
    lab.write("wrapper", &format!("{dealer} never; true"));
    lab.run("--elastic=1 -n 3 sh wrapper").wait().exited(1).said("told of 0");
}

#[test]
fn a_death_that_no_call_has_reported_reaches_the_program_under_every_handler_or_fails_its_job() {
    let lab = Lab::up("--domain home:3");
    std::fs::copy(repository().join("tests/mpi/programs/shares.py"), lab.path("shares.py"))
        .unwrap();
    let shares = program("shares.c");
    let unreported = "no call has reported the death of m2";
    for (command, cause) in [
        (format!("{shares} 5"), "lost member m2"),
        (format!("{shares} 10"), unreported),
        (format!("{shares} 5 return"), "the barrier gave class 113, and left 2 ranks"),
        (format!("{shares} 10 return"), unreported),
        (format!("{shares} 5 own"), "the handler got class 113"),
        (format!("{shares} 10 own"), unreported),
        ("/usr/bin/python3 shares.py 5".into(), "the barrier failed"),
        ("/usr/bin/python3 shares.py 10".into(), unreported),
    ] {
        let job = lab.run(&format!("--elastic=1 -n 3 {command}"));
        job.wait_for("the job goes on without it");
        lab.write("go", "");
        job.wait().failed().said(cause);
        std::fs::remove_file(lab.path("go")).unwrap();
    }
}

#[test]
fn a_rank_leaves_only_once_it_has_closed_its_output() {
    let lab = three_domains();
    let job = start(&lab, program("records.c"));
    job.wait_for("--leave-unclosed");
    for rank in [1, 2] {
        let leave = lab.causeway(&format!("leave j {rank} --deadline 3")).exited(3);
        leave.said(&format!("records.{rank} open for writing")).said("--leave-unclosed");
    }
    let leave = lab.spawn_causeway("leave j 0");
    job.wait_for("records.0 open for writing");
    lab.write("close", "");
    leave.wait().succeeded();
    lab.resize("leave j east").done();
    stop(&lab, job);
    for rank in 0..4 {
        assert_eq!(std::fs::read(lab.path(format!("records.{rank}"))).unwrap(), b"whole");
    }
}

#[test]
fn a_rank_leaves_only_once_it_has_claimed_what_came_back() {
    for manner in ["", "hand-over"] {
        let lab = three_domains();
        let job = start(&lab, format!("{} {manner}", program("claimant.c")));
        job.wait_for("sent");
        lab.resize("leave j 3").done();
        lab.causeway("leave j 1 --deadline 3").exited(3).said("all its undelivered messages");
        lab.write("claim", "");
        lab.resize("leave j 1").done();
        stop(&lab, job).said("42 came back");
    }
}
