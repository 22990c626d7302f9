//! `report`, and the times and causes that `epochs` and `status` give.

use std::time::{Duration, Instant};

use causeway_harness::{Lab, eventually, example};
use serde_json::Value;

use crate::{add_to_cluster_file, finish};

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("{value} is no number"))
}

#[test]
fn each_phase_has_its_time_speed_node_hours_bytes_stall_and_cost() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 100");
    add_to_cluster_file(
        &lab,
        "[nodes.east]\nprice_per_node_hour = 3600\nprice_per_gb_sent = 100\n",
    );
    let began = Instant::now();
    let stencil = format!("{} --pattern stencil --work 1 --memory 10", example("patterns"));
    let job = lab.run(&format!("--name j -n 3 {stencil} --stop-file stop"));
    let report = || lab.causeway("--json report j").succeeded().json();
    let await_speed = |phase: usize| {
        eventually("the speed is known", || {
            report()["phases"][phase]["speed"].as_f64() > Some(0.0)
        });
    };
    job.wait_for("step 2");
    await_speed(0);
    let bytes_before = lab.wide_area_bytes();
    let moved = lab.resize("move j 1-2:east").0.succeeded().json();
    await_speed(1);
    lab.resize("move j 0:east --deadline 0.3 --link-mbit 100000").refused();
    lab.resize("shrink j east").done();
    let bytes = (lab.wide_area_bytes() - bytes_before) as f64;
    await_speed(2);
    finish(&lab, &job);
    let elapsed = began.elapsed();

    let (ended, total) = (report(), report()["total"].clone());
    let [home, burst, back] = &ended["phases"].as_array().unwrap()[..] else { panic!("{ended}") };
    assert_eq!(
        (&ended["state"], &ended["exit_code"], &burst["change"]),
        (&"ended".into(), &0.into(), &"move".into())
    );
    assert_eq!(
        (&home["ended"], &burst["ended"], &back["ended"]),
        (&burst["began"], &back["began"], &ended["ended"])
    );
    assert!(Duration::from_secs_f64(number(&total["seconds"])) < elapsed, "{total}");
    // Twenty round trips a step make a tight group far slower, whatever else the machine does.
    assert!(home["speed"] == 1.0 && number(&burst["speed"]) < 0.5, "{ended}");
    assert!((number(&burst["stall_seconds"]) - number(&moved["stall_seconds"])).abs() < 1e-6);

    let east = &burst["domains"]["east"];
    assert_eq!(
        (&east["ranks"], &east["nodes"], &home["cost"]),
        (&2.into(), &2.into(), &Value::Null)
    );
    let node_seconds = number(&east["node_hours"]) * 3600.0;
    assert!((node_seconds - 2.0 * number(&burst["seconds"])).abs() < 0.01, "{burst}");
    assert!(
        (number(&burst["cost"]) - node_seconds - number(&east["sent_bytes"]) / 1e7).abs() < 1e-6
    );
    assert!(home["wide_area_bytes"] == 0 && number(&burst["wide_area_bytes"]) > 15e6, "{ended}");
    assert!(
        (0.7..1.05).contains(&(number(&total["wide_area_bytes"]) / bytes)),
        "{total} of {bytes}"
    );

    let epochs = lab.causeway("--json epochs j").succeeded().json();
    let committed = epochs[1]["time"].as_str();
    assert!(burst["began"].as_str() < committed && committed < burst["ended"].as_str(), "{epochs}");
    lab.causeway("report j").succeeded().said("NODE-HOURS").said("ended with status 0");
}

#[test]
fn a_failure_is_a_phase_and_an_ended_job_gives_its_cause() {
    let lab = Lab::up("--domain home:2");
    let _job = lab.run("--name ring --elastic -n 2 sleep 600");
    eventually("a rank is killed", || lab.signal_named("home-1", "sleep", "KILL"));
    eventually("the job goes on", || lab.epochs("ring").len() == 2);
    lab.causeway("cancel ring").succeeded();

    let report = lab.causeway("--json report ring").succeeded().json();
    assert_eq!(
        (&report["phases"][1]["change"], &report["total"]["recoveries"]),
        (&"failure".into(), &1.into())
    );
    lab.causeway("report ring").succeeded().said("Recovery in epoch 1: rank 1");
    let status = lab.causeway("--json status ring").succeeded().json();
    assert!(
        status["jobs"][0]["cause"].as_str().is_some_and(|cause| cause.contains("cancelled")),
        "{status}"
    );
    lab.causeway("status ring").succeeded().said("cancelled");
}
