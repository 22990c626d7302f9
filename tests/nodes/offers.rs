//! Standing offers: spares, late and replacement nodes, slow nodes, and jobs that grow together.

mod bounds;
mod rentals;

use causeway_harness::{Lab, Process, compile, eventually};

use crate::fleet::{calls, lab_with_fleet};
use crate::{ensemble, finish, live, names, nodes};

fn spares(lab: &Lab, job: &str) -> Vec<String> {
    names(&lab.causeway(&format!("--json status {job}")).succeeded(), "/jobs/0/offer/spares")
}

fn await_note(job: &Process, text: &str) {
    job.wait_until(text, || job.stderr().contains(text));
}

#[test]
fn a_lost_or_drained_nodes_ranks_go_straight_to_a_spare_and_replacements_are_used_until_shrink() {
    let lab = Lab::up("--domain home:1 --domain east:4 --cores-offered 2 --rtt-ms 10");
    let job = ensemble(&lab, "--name j --feed stop", 6);
    let grown = lab.resize("grow j east --spread --spares 2");
    assert_eq!(names(&grown.0, "/spare_nodes"), ["east-2", "east-3"]);
    grown.done();

    lab.kill("east-0");
    await_note(&job, "restarts lost ranks on spares: east-2");
    await_note(&job, "runs again");
    lab.exec("east-1", "causeway drain --self").succeeded();
    assert_eq!(nodes(&lab, "j")[2..], ["east-2", "east-2", "east-3", "east-3"]);
    assert_eq!(lab.epochs("j").len(), 4, "no rank has moved twice");

    // With no spare left the ranks double up, until a replacement comes.
    lab.kill("east-1");
    lab.kill("east-3");
    eventually("they share a node", || nodes(&lab, "j")[2..] == ["east-2"; 4]);
    lab.start("east-0");
    await_note(&job, "takes 1 node (east-0) from the offer");
    assert_eq!(nodes(&lab, "j")[2..], ["east-2", "east-2", "east-0", "east-0"]);
    lab.start("east-3");
    eventually("the next is a spare", || spares(&lab, "j") == ["east-3"]);
    lab.causeway("status j").said("spares: east-3").said("takes 1 node (east-0)");

    let shrunk = lab.resize("shrink j east").0.succeeded();
    assert_eq!(names(&shrunk, "/plan/released_nodes"), ["east-0", "east-2", "east-3"]);
    lab.resize("grow j east:1 --spread --once").done();
    assert!(lab.causeway("--json status j").json()["jobs"][0]["offer"].is_null());
    finish(&lab, &job);
    lab.causeway("report j").said("restarts lost ranks on spares").said("Spares: ");
}

#[test]
fn nodes_are_started_and_stopped_for_an_offer_but_never_more_than_it_names() {
    let lab = lab_with_fleet(100);
    let job = ensemble(&lab, "--name j --feed stop", 3);
    let grown = lab.resize("grow j east:3 --spread --spares 1").0.succeeded();
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-0", "east-1"], "{grown}\n{:?}", calls(&lab));
    eventually("a spare is started", || spares(&lab, "j").len() == 1);

    // Another supplier takes over from the one that `grow` left, and finds all that it needs in the log.
    let supplier = lab.spawn_causeway("supply j");
    let spare = spares(&lab, "j");
    lab.pause("east-0");
    await_note(&job, "stopped 1 node (east-0)");
    assert_eq!(nodes(&lab, "j")[1], spare[0]);
    eventually("it has another spare", || spares(&lab, "j").iter().any(|new| *new != spare[0]));

    finish(&lab, &job);
    supplier.wait().succeeded();
    assert_eq!(live(&lab, "east"), [""; 0]);
    let mut running = std::collections::BTreeSet::new();
    for call in calls(&lab) {
        for node in call.split(' ').skip(2).map(String::from) {
            _ = if call.starts_with("east up") {
                running.insert(node)
            } else {
                running.remove(&node)
            };
        }
        assert!(running.len() <= 3, "{:?}", calls(&lab));
    }
    assert!(running.is_empty(), "{:?}", calls(&lab));
}

#[test]
fn jobs_that_one_command_grows_share_the_nodes() {
    let lab = Lab::up("--domain home:1 --domain east:3 --cores-offered 1 --rtt-ms 10");
    let jobs = [ensemble(&lab, "--name a", 2), ensemble(&lab, "--name b", 3)];
    lab.causeway("grow a,c east --spread").exited(1).said("no job is named \"c\"");
    lab.causeway("grow a,b east:1 --spread").exited(1).said("cannot share 1 nodes");
    assert_eq!(lab.epochs("a").len(), 1);
    let grown = lab.causeway("--json grow a,b east --spread").succeeded().json();
    assert_eq!([&grown["jobs"]["a"]["outcome"], &grown["jobs"]["b"]["outcome"]], ["done"; 2]);
    assert_eq!(nodes(&lab, "a"), ["home-0", "east-0"]);
    assert_eq!(nodes(&lab, "b"), ["home-0", "east-1", "east-2"]);
    jobs.iter().for_each(|job| drop(finish(&lab, job)));
}

#[test]
fn a_crowded_node_that_is_somewhat_slow_gives_ranks_to_the_others() {
    let lab = Lab::up("--domain home:1 --domain east:3 --cores-offered 1 --rtt-ms 2");
    let program = compile("tests/nodes/uneven.c");
    let job = lab.run(&format!("--name j --feed stop -n 32 {program} east-0"));
    job.wait_for("step 10");
    lab.resize("grow j east --stay").done();
    let count = || nodes(&lab, "j").iter().filter(|node| *node == "east-0").count();
    let before = count();
    await_note(&job, "the job kept waiting for 1 node (east-0)");
    assert!((1..before).contains(&count()), "{} of {before} ranks have stayed", count());
    finish(&lab, &job);
}

#[test]
fn a_node_that_stays_slow_is_named_and_left_and_so_is_a_relay() {
    let lab = Lab::up("--domain home:1 --domain east:3 --cores-offered 1 --rtt-ms 10");
    let job = lab.run(&format!("--name j -n 3 {} east-0", compile("tests/nodes/laggard.c")));
    job.wait_for("step 2");
    lab.resize("grow j east --spread").done();
    await_note(&job, "1 node (east-0) kept running at");
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-2", "east-1"]);
    assert_eq!(spares(&lab, "j"), [""; 0]);

    job.wait_until("the relay is named", || {
        for _ in 0..5 {
            lab.pause_daemon("east-relay-1");
            std::thread::sleep(std::time::Duration::from_millis(300));
            lab.resume("east-relay-1");
        }
        job.stderr().contains("relay east-relay-1 keeps answering late")
    });
    assert_eq!(lab.epochs("j").len(), 3);
    finish(&lab, &job);
}
