//! Pools, and the machines that `run` and `resume` rent.

use causeway_harness::{Lab, Signal, eventually};

use super::await_note;
use crate::fleet::{calls, cloud_script, lab_with_fleet};
use crate::{add_to_cluster_file, ensemble, finish, live, nodes, outside, stop_east, write_script};

#[test]
fn the_next_pool_makes_up_for_what_the_first_cannot_give() {
    let lab = Lab::up("--domain home:1 --domain east:6 --rtt-ms 10");
    let (cloud, spot) = (outside(&lab, "cloud"), outside(&lab, "spot"));
    write_script(&cloud, &cloud_script(&lab));
    // The spot market has one machine to give, once. Waiting for another would outlast the test.
    let only_first = format!(
        "[ $1 = east-3 ] && mkdir $0.sold && {cloud:?} up $1 && got=$1; echo started: $got"
    );
    write_script(&spot, &only_first);
    for (names, price, start) in
        [("3-5", 1, format!("{spot:?}")), ("0-2", 3, format!("{cloud:?}, 'up'"))]
    {
        let pool = format!(
            "[[nodes.east]]\nnames = 'east-[{names}]'\ncores = 1\nmemory_gb = 8\nwait_seconds = 9999\n\
             price_per_node_hour = {price}\nstart = [{start}]\nstop = [{cloud:?}, 'down']\n"
        );
        add_to_cluster_file(&lab, &pool);
    }
    stop_east(&lab);
    let job = ensemble(&lab, "--name j --feed stop", 3);
    let grow = "grow j east:2 --spread";
    lab.causeway(&format!("{grow} --dry-run")).said("(east-3").said("about 2.00 an hour");
    lab.causeway(grow).succeeded().said("about 4.00 an hour");
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-0", "east-3"]);

    lab.kill("east-3");
    await_note(&job, "takes 1 node (east-1) from the offer");
    finish(&lab, &job);
    eventually("both pools are stopped", || live(&lab, "east").is_empty());
}

#[test]
fn run_and_resume_rent_what_they_lack_and_it_is_stopped_whatever_becomes_of_them() {
    let lab = lab_with_fleet(100);
    let all_stopped = |count| {
        eventually("the machines are stopped", || {
            calls(&lab).len() >= count && live(&lab, "east").is_empty()
        })
    };
    lab.causeway("run --on east:2 -n 3 true").exited(1).said("--on places 2 ranks");
    lab.causeway("run --on east:2,nowhere:1 -n 3 true").exited(1).said("nowhere");
    let site = outside(&lab, "");
    lab.causeway(&format!("run --on east --files {site:?} -n 1 true"))
        .exited(1)
        .said("will not run");
    assert_eq!(calls(&lab), [""; 0]);

    let job = ensemble(&lab, "--name j --feed stop --snapshots 3600 --on home:1,east:2", 3);
    assert_eq!(nodes(&lab, "j"), ["home-0", "east-0", "east-1"]);
    lab.causeway("suspend j").succeeded();
    job.wait();
    all_stopped(2);
    let resumed = lab.spawn_causeway("resume j --hosts home-0,east-4");
    resumed.wait_for("step");
    assert_eq!(live(&lab, "east"), ["east-4"]);
    finish(&lab, &resumed);
    all_stopped(4);

    std::fs::write(outside(&lab, "never-east-1"), "").unwrap();
    let killed = lab.run("--on east -n 2 true");
    eventually("one has come", || live(&lab, "east") == ["east-0"]);
    killed.signal(Signal::INT);
    all_stopped(6);
}

#[test]
fn status_names_the_machines_that_were_booting_when_the_host_of_run_was_lost() {
    let lab = lab_with_fleet(100);
    std::fs::write(outside(&lab, "never-east-1"), "").unwrap();
    let _lost = lab.run("--on east -n 2 true");
    eventually("one has come", || live(&lab, "east") == ["east-0"]);
    lab.kill("home-login");
    let ask = |line: &str| lab.exec("home-registrar-0", &format!("causeway {line}")).succeeded();
    eventually("they are named", || ask("status").stdout.contains("COST MONEY: east-0 east-1,"));
    ask("stop east");
    assert_eq!(ask("--json status").json()["unstopped"], serde_json::json!([]));
}
