//! A detached job that an outage has kept runs on by itself when home is back.

use std::fs;

use causeway_harness::{Lab, Process, eventually, repository};

const NODES: [&str; 3] = ["home-0", "home-1", "home-2"];

/// A lab whose job has read `table`, has a snapshot, has written a result since, and has then lost all of its nodes.
fn after_an_outage() -> Lab {
    let lab = Lab::up_for_faults("--domain home:3 --relays 1 --registrars 1");
    let program = repository().join("tests/bugs/programs/statements.py");
    fs::copy(program, lab.path("statements.py")).unwrap();
    lab.write("table", "1");
    let record = r#"rank or print(day := globals().get("day", 0) + 1, file=open("results", "a"))"#;
    let wait = |name| format!("while not os.path.exists('{name}'): time.sleep(0.05)");
    let run = "--detach --name job --snapshots 3600 --feed go --feed end -n 2 /usr/bin/python3 statements.py";
    let run = lab.run(run);
    let read = "table = open('table').read()";
    run.write_input(&[record, &wait("go"), read, record, &wait("end"), record].join("\n"));
    run.wait().succeeded();
    let attached = lab.spawn_causeway("attach job --output live");
    attached.wait_for("step 1 done");
    lab.causeway("snapshot job").succeeded();
    lab.write("go", "");
    attached.wait_for("step 4 done");
    NODES.iter().for_each(|node| lab.kill(node));
    eventually("it is kept", || status(&lab).contains("causeway resume job"));
    lab
}

fn status(lab: &Lab) -> String {
    lab.causeway("status").succeeded().stdout
}

fn stand_by(lab: &Lab) -> Process {
    lab.spawn_causeway("supply --standby")
}

fn start_nodes(lab: &Lab) {
    NODES.iter().for_each(|node| lab.start(node));
    lab.wait_until_ready();
}

fn finish(lab: &Lab) {
    lab.write("end", "");
    lab.causeway("attach job").succeeded().said("step 6 done");
    assert_eq!(lab.read("results"), "1\n2\n3\n");
}

#[test]
fn one_of_two_standbys_runs_it_on_when_the_registrar_and_the_nodes_are_back() {
    let lab = after_an_outage();
    lab.kill("home-registrar-0");
    let standbys = [stand_by(&lab), stand_by(&lab)];
    lab.start("home-registrar-0");
    start_nodes(&lab);
    let successes = || standbys.iter().filter(|it| it.stderr().contains("runs on, after")).count();
    eventually("it runs on", || successes() > 0);
    finish(&lab);
    assert!(successes() == 1 && standbys.iter().all(|it| !it.stderr().contains("stays kept")));
}

#[test]
fn a_changed_input_refuses_its_one_try_and_leaves_it_to_its_user() {
    let lab = after_an_outage();
    lab.write("table", "22");
    start_nodes(&lab);
    let _standby = stand_by(&lab);
    eventually("it is refused", || status(&lab).contains("could not run on by itself"));
    assert!(status(&lab).contains("table"));
    assert_eq!(lab.read("results"), "1\n2\n");
    lab.causeway("resume job --detach --feed table").succeeded();
    finish(&lab);
}
