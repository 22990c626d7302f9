//! A burst's end, budget and patience with a cut.

use causeway_harness::{Lab, Process, eventually, example};
use serde_json::Value;

use super::await_note;
use crate::fleet::{calls, cloud_script, lab_with_fleet, with_fleet};
use crate::{add_to_cluster_file, ensemble, finish, live, nodes, outside, write_script};

fn burst(lab: &Lab, job: &str) -> Value {
    lab.causeway(&format!("--json report {job}")).succeeded().json()["burst"].clone()
}

/// A machine costs 1 a second.
fn priced_lab() -> Lab {
    let lab = lab_with_fleet(100);
    add_to_cluster_file(&lab, "price_per_node_hour = 3600\n");
    lab
}

#[track_caller]
fn await_home(lab: &Lab, job: &Process, ranks: usize) {
    job.wait_until("the burst has ended", || burst(lab, "j")["state"] == "ended");
    assert_eq!(nodes(lab, "j"), vec!["home-0"; ranks]);
    assert_eq!(live(lab, "east"), [""; 0]);
}

#[test]
fn a_wrong_bound_starts_nothing_and_a_burst_ends_by_itself_at_its_budget_and_at_its_time() {
    let lab = lab_with_fleet(100);
    let job = ensemble(&lab, "--name j --feed stop", 3);
    lab.causeway("grow j east --spread --budget 100").exited(1).said("`price_per_node_hour`");
    add_to_cluster_file(&lab, "price_per_node_hour = 3600\n");
    lab.causeway("grow j east --budget 1,000").exited(2).said("expected an amount");
    lab.causeway("grow j east --until 2020-01-01T06:00Z").exited(2).said("has passed");
    lab.causeway("grow j east --until 1h --once").exited(2);
    lab.resize("grow j east --spread --until 8").refused().said("--until leaves too little");
    lab.resize("grow j east --spread --budget 5").refused().said("--budget leaves too little");
    lab.causeway("set j --until 1h").exited(1).said("no node or offer in one");
    let plan = lab.causeway("grow j east --spread --budget 900 --dry-run").succeeded();
    plan.said("cost: about 10800.00 an hour, and 900.00 in 5m");
    assert_eq!(calls(&lab), [""; 0]);

    lab.resize("grow j east --spread --budget 1e6 --until 2h").done();
    let spent = burst(&lab, "j")["cost"].as_f64().unwrap();
    assert!(spent > 0.0, "the boot is paid for");
    lab.causeway(&format!("set j --budget {}", spent + 60.0)).succeeded();
    await_note(&job, "the burst ends, to keep to its --budget");
    await_home(&lab, &job, 3);

    // The next burst has its own bounds.
    lab.resize("grow j east --spread").done();
    assert_eq!([&burst(&lab, "j")["budget"], &burst(&lab, "j")["until"]], [&Value::Null; 2]);
    lab.causeway("set j --until 15").succeeded();
    await_note(&job, "the burst ends, to keep to its --until");
    await_home(&lab, &job, 3);
    finish(&lab, &job);
}

#[test]
fn a_bursts_end_also_stops_machines_that_were_running_before_it_had_one() {
    let lab = priced_lab();
    let job = ensemble(&lab, "--name j --feed stop", 2);
    lab.resize("grow j east:1 --spread --once").done();
    lab.causeway("set j --until 9").succeeded();
    await_home(&lab, &job, 2);

    // The machine that `shrink` leaves running is the operator's, until a burst with an end takes it.
    lab.resize("grow j east:1 --spread --until 1h").done();
    lab.resize("shrink j east --no-stop").done();
    job.wait_until("the burst has ended", || burst(&lab, "j")["state"] == "ended");
    lab.resize("grow j east:1 --spread --until 1h").done();
    assert_eq!(calls(&lab), ["east up east-0", "east down east-0", "east up east-0"]);
    finish(&lab, &job);
    eventually("its machine is stopped", || live(&lab, "east").is_empty());
}

#[test]
fn a_bursts_end_stops_machines_for_which_there_is_no_start_command() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10");
    let cloud = outside(&lab, "cloud");
    write_script(&cloud, &cloud_script(&lab));
    add_to_cluster_file(
        &lab,
        &format!("[nodes.east]\nnames = 'east-[0-1]'\nstop = [{cloud:?}, 'down']\n"),
    );
    let job = ensemble(&lab, "--name j --feed stop", 2);
    lab.resize("grow j east-0 --spread --until 1h").done();
    finish(&lab, &job);
    eventually("only its own is stopped", || live(&lab, "east") == ["east-1"]);
}

#[test]
fn machines_that_outlast_their_job_and_its_bound_are_an_overrun() {
    let lab = priced_lab();
    let (page, events) = (outside(&lab, "page"), outside(&lab, "events"));
    write_script(&page, &format!("cat >>{events:?}"));
    let file = lab.directory().cluster().join("cluster.toml");
    let text = format!("on_event = [{page:?}]\n{}", std::fs::read_to_string(&file).unwrap());
    std::fs::write(file, text).unwrap();
    let job = ensemble(&lab, "--name j --feed stop", 2);
    lab.resize("grow j east:1 --spread --until 1h").done();
    std::fs::write(outside(&lab, "stuck-east-0"), "").unwrap();
    lab.causeway("set j --until 30").succeeded();
    finish(&lab, &job);
    eventually("the operator is paged", || {
        std::fs::read_to_string(&events).is_ok_and(|told| told.contains(r#""event":"overrun""#))
    });
    assert_eq!(live(&lab, "east"), ["east-0"]);
}

#[test]
fn a_cut_overruns_a_burst_and_stops_nothing_unless_its_cloud_may_be_abandoned() {
    let lab = priced_lab();
    let job = ensemble(&lab, "--name j --feed stop", 2);
    lab.resize("grow j east:1 --spread --until 1h").done();
    lab.cut("east");
    lab.causeway("set j --until 1").succeeded();
    await_note(&job, "cannot go home while east is cut off");
    await_note(&job, "OVERRUN: the burst has passed its --until");
    for command in ["status j", "report j"] {
        lab.causeway(command).said("is going home").said("OVERRUN of --until");
    }
    assert_eq!(calls(&lab), ["east up east-0"]);
    lab.heal();
    await_home(&lab, &job, 2);
    assert_eq!(burst(&lab, "j")["overrun"], "until");

    lab.resize("grow j east:1 --spread --abandon-after 6").done();
    eventually("home has a copy", || {
        lab.causeway("--json status j").json()["jobs"][0]["snapshots"]["at_home"].is_u64()
    });
    lab.cut("east");
    await_note(&job, "gives up east, which was cut off");
    assert_eq!(nodes(&lab, "j"), ["home-0"; 2]);
    eventually("its machine gets the stop command", || calls(&lab).len() >= 4);
    assert_eq!(calls(&lab)[3], "east down east-0");
    finish(&lab, &job);
}

#[test]
fn a_burst_ends_without_its_operators_host_and_its_first_console() {
    let lab = with_fleet(Lab::up("--domain home:3 --domain east:6 --rtt-ms 10"), 100);
    let program = format!("-n 4 {} --groups 4 --work 5 --stop-file stop", example("patterns"));
    lab.causeway(&format!("run --detach --name j --feed stop {program}")).succeeded();
    lab.spawn_causeway("attach j").wait_for("step 2");
    lab.resize("grow j east:1 --spread --until 1h").done();
    let ask = |line: &str| {
        lab.exec("home-registrar-0", &format!("causeway --json {line}")).succeeded().json()
    };
    let console = || ask("status j")["jobs"][0]["console"].as_str().unwrap().to_owned();
    lab.causeway("snapshot j").succeeded();
    lab.kill("home-login");
    lab.kill(&console());
    ask("set j --until 15");
    eventually("the job is home, and its machine is named", || {
        ask("status")["unstopped"].to_string().contains("1 node (east-0), since no supplier runs")
    });
    let _standby = lab.spawn("home-registrar-0", "causeway supply --standby");
    eventually("the burst has ended", || ask("status j")["jobs"][0]["burst"]["state"] == "ended");
    assert_eq!(calls(&lab), ["east up east-0", "east down east-0"]);
    lab.write("stop", "");
    lab.exec("home-registrar-0", "causeway attach j").succeeded().said(": ok steps");
}
