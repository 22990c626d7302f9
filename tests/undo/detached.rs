//! `run --detach` and `attach`.

use causeway_harness::{Lab, Signal, compile, eventually};

use crate::{LAB, STEPS, assert_undisturbed, input, scribe};

fn console(lab: &Lab) -> String {
    let status = lab.causeway("status job --json").succeeded().json();
    status["jobs"][0]["console"].as_str().unwrap().to_owned()
}

#[test]
fn a_detached_job_outlives_its_login_machine_and_two_consoles() {
    let lab = Lab::up("--domain home:4");
    let script = "read word; for n in 1 2 3; do until test -e go$n; do sleep 0.05; done; printf \"$word $n\\nand \"; done; cat; exit 7";
    lab.write("script", script);
    let run = lab.run("--detach --name job -n 1 sh script");
    run.write_input("step\nthe rest\n");
    assert_eq!(run.wait().succeeded().stdout, "job\n");
    lab.kill("home-login");
    let attached = lab.spawn("home-0", "causeway attach job");
    for step in 1..=2 {
        lab.write(&format!("go{step}"), "");
        attached.wait_for(&format!("step {step}"));
        let lost = console(&lab);
        lab.kill(&lost);
        eventually("another console", || console(&lab) != lost);
    }
    lab.write("go3", "");
    let expected = "step 1\nand step 2\nand step 3\nand the rest\n";
    assert_eq!(attached.wait().exited(7).stdout, expected);
    assert_eq!(lab.causeway("attach job").exited(7).said("exited with status 7").stdout, expected);
}

#[test]
fn a_console_that_served_files_is_replaced_by_way_of_a_rollback() {
    let lab = Lab::up(&LAB.replace("home:4", "home:6"));
    std::fs::create_dir(lab.path("job")).unwrap();
    let gate = |step| input(step..step + 1).replace('\n', &format!(" ?outsider/{step}\n"));
    let lines = [input(0..3), gate(3), input(4..7), gate(7), input(8..STEPS)].concat();
    std::fs::create_dir(lab.path("job/outsider")).unwrap();
    let run =
        lab.run(&scribe("job", "--detach --on home:2,east:2 --snapshots 3600 --feed job/outsider"));
    run.write_input(&lines);
    run.wait().succeeded();
    let attached = lab.spawn_causeway("attach job");
    attached.wait_for_lines("step 2 ", 4);
    lab.causeway("snapshot job").succeeded();
    lab.write("job/outsider/3", "");
    attached.wait_for_lines("step 6 ", 4);
    let paused = console(&lab);
    lab.pause(&paused);
    attached.wait_for("the console that served its files stopped answering");
    lab.resume(&paused);
    lab.write("job/outsider/7", "");
    let finished = attached.wait().succeeded();
    lab.exec("home-login", "sh -c 'rm -r job/.causeway-job-*'").succeeded();
    assert_undisturbed(&lab, &finished);
}

#[test]
fn a_drained_node_is_released_only_once_the_console_has_left_it() {
    let lab = Lab::up("--domain home:3");
    lab.run("--detach --name job -n 1 sh -c 'until test -e go; do sleep 0.05; done; echo done'")
        .wait()
        .succeeded();
    let node = console(&lab);
    let drained = lab.causeway(&format!("drain {node} --json")).succeeded().json();
    assert_eq!(drained["released_nodes"][0], node);
    assert_ne!(console(&lab), node);
    lab.write("go", "");
    assert_eq!(lab.causeway("attach job").succeeded().stdout, "done\n");
}

#[test]
fn an_interrupt_goes_to_the_ranks_and_a_termination_only_ends_attach() {
    let lab = Lab::up("--domain home:2");
    lab.run("--detach --name job -n 1 sh -c 'trap \"exit 3\" INT; echo ready; while :; do sleep 0.05; done'").wait().succeeded();
    for (signal, status) in [(Signal::TERM, 143), (Signal::INT, 3)] {
        let attached = lab.spawn_causeway("attach job");
        attached.wait_for("ready");
        attached.signal(signal);
        attached.wait().exited(status);
    }
    lab.wait_until_nodes_are_empty();
}

#[test]
fn a_job_that_cannot_start_is_not_reported_as_detached() {
    let lab = Lab::up("--domain home:2");
    let line = format!("--detach --name job -n 1 {}", compile("tests/undo/programs/ticking.c"));
    lab.run("--detach --name job -n 1 sleep 600").wait().succeeded();
    lab.run(&line).wait().failed().said("a job named \"job\" is running");
    lab.run("--detach -n 1 absent").wait().failed().said("no executable file");
    lab.causeway("attach absent").failed().said("no job is named");
    lab.causeway("cancel job").succeeded();
    lab.causeway("attach job").exited(143);
}
