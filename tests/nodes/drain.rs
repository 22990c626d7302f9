//! `drain`, `undrain` and `drain --self`.

use causeway_harness::{Lab, compile, eventually};

use crate::{ensemble, finish, live, names, nodes};

fn drained(lab: &Lab) -> Vec<String> {
    names(&lab.causeway("--json status").succeeded(), "/domains/1/drained_nodes")
}

#[test]
fn a_drain_moves_every_jobs_ranks_and_no_others_and_keeps_the_node_empty() {
    let lab = Lab::up("--domain home:1 --domain east:3 --rtt-ms 10");
    let wide = ensemble(&lab, "--name wide --on home:1,east:3", 4);
    let narrow = ensemble(&lab, "--name narrow --hosts home-0,east-1", 2);

    let planned = lab.causeway("--json drain east-1 --dry-run").succeeded();
    assert_eq!(
        (planned.json()["jobs"][1]["plan"]["ranks"].as_u64(), drained(&lab)),
        (Some(1), vec![])
    );
    let done = lab.causeway("--json drain east-1").succeeded();
    assert_eq!(names(&done, "/released_nodes"), ["east-1"]);
    lab.kill("east-1");
    assert_eq!(nodes(&lab, "wide"), ["home-0", "east-0", "east-0", "east-2"]);
    assert_eq!(nodes(&lab, "narrow"), ["home-0", "home-0"]);

    // The drain outlasts the node's agent and every registrar.
    for host in ["east-1", "home-registrar-0", "home-registrar-1", "home-registrar-2"] {
        lab.kill(host);
        lab.start(host);
    }
    lab.wait_until_ready();
    lab.resize("move narrow 1:east-1").refused().said("east-1 is drained");
    lab.run("--hosts east-1 -n 1 true").wait().failed().said("east-1 is drained");
    lab.resize("grow wide east --spread").done();
    assert!(!nodes(&lab, "wide").contains(&"east-1".into()));
    lab.causeway("status").succeeded().said("drained: east-1");

    lab.causeway("drain east").exited(1).said("name its nodes");
    lab.causeway("undrain east-9").exited(1).said("no node is named");
    lab.causeway("undrain east-1").succeeded();
    lab.resize("move narrow 1:east-1").done();
    finish(&lab, &wide);
    finish(&lab, &narrow);
}

#[test]
fn a_node_with_a_rank_that_cannot_move_is_not_called_free_and_does_not_hold_the_others_up() {
    let lab = Lab::up("--domain home:3");
    let holder = compile("tests/moves/programs/holder.c");
    let job = lab.run(&format!("--name j -n 3 {holder} nothing socket nothing"));
    job.wait_for("ready");
    let refused = lab.causeway("--json drain home-1 home-2").exited(3).said("is a socket");
    assert_eq!(names(&refused, "/released_nodes"), ["home-2"]);
    assert_eq!(nodes(&lab, "j"), ["home-0", "home-1", "home-0"]);

    lab.write("drop", "");
    job.wait_for_lines("dropped", 3);
    lab.causeway("drain home-1 home-2").succeeded().said("free to switch off: home-1 home-2");
    lab.write("stop", "");
    job.wait().succeeded();
}

#[test]
fn nodes_that_drain_themselves_together_move_each_rank_once_and_no_other() {
    let lab = Lab::up("--domain home:1 --domain east:6 --rtt-ms 20");
    let jobs =
        ["a", "b"].map(|name| ensemble(&lab, &format!("--name {name} --on home:1,east:6"), 7));
    let warned = ["east-1", "east-2", "east-3", "east-4"];
    let commands =
        warned.map(|node| lab.spawn(node, "env -u CAUSEWAY_CLUSTER causeway drain --self"));
    for (node, command) in warned.iter().zip(&commands) {
        command.wait().succeeded().said(&format!("free to switch off: {node}"));
        lab.kill(node);
    }
    for (name, job) in ["a", "b"].iter().zip(&jobs) {
        let epochs = lab.epochs(name);
        let moves = |rank: usize| {
            epochs.windows(2).filter(|it| it[0][rank].node != it[1][rank].node).count()
        };
        assert_eq!(Vec::from_iter((0..7).map(moves)), [0, 0, 1, 1, 1, 1, 0]);
        assert!(epochs.windows(2).all(|it| it[0] != it[1]), "an epoch moved nothing");
        assert!(!job.stderr().contains("cannot leave"), "{}", job.stderr());
        // A rollback could move a rank just once too.
        assert!(!job.stderr().contains("rolls back"), "{}", job.stderr());
        let nodes = nodes(&lab, name);
        assert!(nodes[1..].iter().all(|node| node == "east-0" || node == "east-5"), "{nodes:?}");
        job.wait_for_more("step", 2);
    }
    jobs.iter().for_each(|job| drop(finish(&lab, job).said("asked to be drained")));
}

#[test]
fn a_node_drains_only_itself_and_stays_drained_through_its_agents_restart() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10");
    let job = ensemble(&lab, "--name j --on home:1,east:2", 3);
    // The old life is seen to end, so that what follows is said by the new one.
    let restart = |node: &str| {
        lab.kill_daemon(node);
        eventually("it is unlisted", || !live(&lab, "east").contains(&node.into()));
        lab.start(node);
        lab.wait_until_ready();
    };
    lab.kill_daemon("east-0");
    lab.start("east-0");
    job.wait_for_more("step", 10);
    assert_eq!(lab.epochs("j").len(), 1, "a restart is no drain");
    lab.exec("east-0", "causeway drain --self east-1").exited(2);
    lab.causeway("drain --self").exited(1).said("no agent");

    lab.exec("east-0", "causeway drain --self").succeeded();
    restart("east-0");
    assert_eq!(drained(&lab), ["east-0"]);
    lab.resize("move j 1:east-0").refused().said("is drained");
    lab.causeway("undrain east-0").succeeded();
    restart("east-0");
    lab.resize("move j 1:east-0").done();
    finish(&lab, &job);
}

#[test]
fn a_node_that_cannot_be_emptied_in_time_is_not_called_free_and_is_emptied_later() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    let job = ensemble(&lab, "--name j --on home:1,east:1", 2);
    lab.cut("east");
    let pending = lab.exec("east-0", "causeway --json drain --self --deadline 1").exited(4);
    assert_eq!(names(&pending, "/released_nodes"), [""; 0]);
    lab.heal();
    eventually("the job has left", || nodes(&lab, "j") == ["home-0", "home-0"]);
    assert_eq!(live(&lab, "east"), ["east-0"]);
    finish(&lab, &job);
}
