//! The cluster file's commands that start and stop nodes.

use causeway_harness::{Lab, Signal, eventually};

use crate::{
    add_to_cluster_file, ensemble, finish, live, names, nodes, outside, stop_east, write_script,
};

/// A cloud's command line. A file `slow-NODE` delays a node, and `never-NODE` or `stuck-NODE` makes
/// its start or stop do nothing. With a file `fail` it fails at the end.
pub fn cloud_script(lab: &Lab) -> String {
    format!(
        r#"cd "$(dirname "$0")"; echo "$CAUSEWAY_DOMAIN $*" | tee -a calls; verb=$1; shift
for node; do
  case $verb in
    up) [ -e "never-$node" ] || (sleep "$(cat "slow-$node" || echo 0)"; causeway lab start {0} "$node" --wipe) >/dev/null 2>&1 & ;;
    down) [ -e "stuck-$node" ] || causeway lab kill {0} "$node" ;;
  esac
done
[ ! -e fail ]"#,
        lab.directory().path().display()
    )
}

/// East has six nodes, all switched off.
pub fn lab_with_fleet(wait_seconds: u32) -> Lab {
    with_fleet(Lab::up("--domain home:1 --domain east:6 --rtt-ms 10"), wait_seconds)
}

pub fn with_fleet(lab: Lab, wait_seconds: u32) -> Lab {
    let cloud = outside(&lab, "cloud");
    write_script(&cloud, &cloud_script(&lab));
    add_to_cluster_file(
        &lab,
        &format!(
            "[nodes.east]\nnames = 'east-[0-5]'\ncores = 1\nmemory_gb = 8\nwait_seconds = {wait_seconds}\n\
             start = [{cloud:?}, 'up']\nstop = [{cloud:?}, 'down']\n"
        ),
    );
    stop_east(&lab);
    lab
}

fn set(lab: &Lab, file: &str, text: &str) {
    std::fs::write(outside(lab, file), text).unwrap();
}

pub fn calls(lab: &Lab) -> Vec<String> {
    let calls = std::fs::read_to_string(outside(lab, "calls")).unwrap_or_default();
    calls.lines().map(String::from).collect()
}

#[test]
fn grow_starts_only_what_its_plan_needs_and_shrink_and_drain_stop_what_no_job_holds() {
    let lab = lab_with_fleet(100);
    let job = ensemble(&lab, "--name j", 4);
    let planned = lab.resize("grow j east --spread --dry-run").0.succeeded();
    assert_eq!(names(&planned, "/plan/nodes_to_start"), ["east-0", "east-1", "east-2"]);
    lab.resize("grow j east:7 --spread").refused().said("has 6");
    assert_eq!(calls(&lab), [""; 0]);

    set(&lab, "slow-east-1", "2");
    lab.resize("grow j east --spread --once").done();
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-0", "east-1", "east-2"]);
    let other = ensemble(&lab, "--name other --hosts home-0,east-0", 2);

    let drained = lab.causeway("--json drain east-2").succeeded();
    assert_eq!(names(&drained, "/stopped_nodes"), ["east-2"]);
    let shrunk = lab.resize("shrink j east").0.succeeded();
    assert_eq!(names(&shrunk, "/stopped_nodes"), ["east-1"]);
    assert_eq!(live(&lab, "east"), ["east-0"]);
    assert_eq!(
        calls(&lab),
        ["east up east-0 east-1 east-2", "east down east-2", "east down east-1"]
    );

    // A running node comes before a stopped one, and a drained one is not started.
    lab.resize("grow j east:3 --spread --once").done();
    assert_eq!(calls(&lab)[3], "east up east-1 east-3");
    lab.causeway("stop east-0").succeeded().said("left running");
    finish(&lab, &job);
    finish(&lab, &other);
    lab.causeway("stop home").exited(1).said("no `stop` command");
    lab.causeway("stop east").succeeded();
    assert_eq!(live(&lab, "east"), [""; 0]);
}

#[test]
fn grow_goes_on_with_the_nodes_that_came_and_stops_the_rest() {
    let lab = lab_with_fleet(100);
    let job = ensemble(&lab, "--name j", 4);
    set(&lab, "never-east-0", "");
    let refused = lab.resize("grow j east:1 --spread --wait 1").refused().said("none of the nodes");
    assert_eq!(names(&refused, "/stopped_nodes"), ["east-0"]);

    let interrupted = lab.spawn_causeway("grow j east:1 --spread");
    interrupted.wait_until("it starts a node", || calls(&lab).len() == 3);
    interrupted.signal(Signal::INT);
    interrupted.wait().exited(1).said("interrupted");
    assert_eq!(calls(&lab)[3], "east down east-0");

    let grown = lab.resize("grow j east:3 --spread --wait 8");
    assert_eq!(names(&grown.0, "/missing_nodes"), ["east-0"]);
    assert_eq!(names(&grown.0, "/stopped_nodes"), ["east-0"]);
    grown.done();
    assert_eq!(nodes(&lab, "j")[2..], ["east-1", "east-2"]);
    finish(&lab, &job);
}

#[test]
fn a_node_that_cannot_be_stopped_is_named_loudly_and_takes_no_ranks() {
    let lab = lab_with_fleet(5);
    let job = ensemble(&lab, "--name j", 4);
    lab.resize("grow j east --spread --wait 100").done();

    set(&lab, "stuck-east-0", "");
    let stuck = lab.resize("shrink j east-0 east-1").0.exited(5).said("NOT STOPPED");
    assert_eq!(stuck.json()["outcome"], "done");
    assert_eq!(names(&stuck, "/unstopped_nodes"), ["east-0"]);
    assert_eq!(names(&stuck, "/stopped_nodes"), ["east-1"]);
    lab.resize("move j 0:east-0").refused().said("is drained");

    set(&lab, "fail", "");
    lab.causeway("drain east-2").exited(5).said("exit status: 1").said("COST MONEY: east-2");
    finish(&lab, &job);
}

#[test]
fn a_command_that_a_cloud_could_change_is_hidden_from_it_and_not_run() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10 --private-files .");
    let script = lab.path("up");
    write_script(&script, &format!("touch {}", lab.path("ran").display()));
    let table =
        format!("[nodes.east]\nnames = 'east-1'\ncores = 1\nmemory_gb = 8\nstart = [{script:?}]\n");
    add_to_cluster_file(&lab, &table);
    lab.kill("east-1");
    let before = lab.read("up");
    lab.run("--hosts east-0 -n 1 sh -c 'echo true >> up'").wait().failed();
    assert_eq!(lab.read("up"), before);

    let job = ensemble(&lab, "--name j", 2);
    lab.causeway("grow j east-1 --spread").exited(1).said("where the clouds can write");
    assert!(!lab.path("ran").exists());
    finish(&lab, &job);
}

#[test]
fn grow_waits_for_nodes_that_someone_else_starts() {
    let lab = Lab::up("--domain home:1 --domain east:3 --rtt-ms 10");
    stop_east(&lab);
    let job = ensemble(&lab, "--name j", 4);
    lab.resize("grow j east --spread --wait 0.5").refused().said("no live node");

    let waiting = lab.spawn_causeway("grow j east:2 --spread --wait 100");
    lab.start("east-2");
    eventually("one has come", || live(&lab, "east").len() == 1);
    lab.start("east-1");
    waiting.wait().succeeded();
    assert_eq!(nodes(&lab, "j")[2..], ["east-1", "east-2"]);

    lab.resize("shrink j east").done();
    lab.resize("grow j east:3 --spread --wait 1")
        .0
        .succeeded()
        .said("going on with those that did");
    finish(&lab, &job);
}
