//! A job that is suspended, or cannot roll back, is kept in a directory and runs on from there.

use std::fs;

use causeway_harness::{Lab, causeway, repository};

use crate::chain::Chain;
use crate::{SPREAD, images, lab};

const SMALL: &str = "--domain home:3 --relays 1 --registrars 1";

fn has_journal(lab: &Lab) -> bool {
    let mut names = fs::read_dir(lab.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    names.any(|name| name.to_string_lossy().starts_with(".causeway-job-"))
}

#[test]
fn a_burst_is_suspended_and_runs_on_at_home_with_empty_registrars_and_outlives_a_node() {
    let lab = lab();
    let mut chain = Chain::start(&lab, SPREAD, 5);
    chain.is_protected();
    let printed = lab.causeway("suspend job --to saved").succeeded().stdout;
    assert_eq!(chain.is_kept(), printed.trim_end());
    lab.wait_until_nodes_are_empty();

    for host in ["home-registrar-0", "home-0", "home-1", "home-2", "east-0", "east-1"] {
        lab.kill(host);
        lab.control(&format!("start {host} --wipe")).succeeded();
    }
    chain.resume("saved --hosts home-0,home-1,home-2 --wait 60");
    chain.progresses();
    lab.kill("home-1");
    chain.goes_on_without(&["home-1"]);

    lab.causeway("suspend job").succeeded();
    let directory = chain.is_kept();
    assert!(!lab.path("saved").exists());
    chain.resume(&format!("{directory} --on home:1,east:4"));
    chain.progresses();
    chain.finish();
    assert!(!has_journal(&lab));
    assert_eq!(images(&lab, "home-0"), 0);
}

#[test]
fn a_rollback_across_a_changed_input_keeps_the_job_until_that_is_named_as_a_feed() {
    let lab = Lab::up_for_faults(SMALL);
    fs::copy(repository().join("tests/bugs/programs/statements.py"), lab.path("statements.py"))
        .unwrap();
    let run =
        lab.run("--name job --snapshots 3600 --output safe -n 2 /usr/bin/python3 statements.py");
    let record = r#"rank or (print(day := globals().get("day", 0) + 1), os.system(f"echo {day} >>results"))"#;
    run.write_input(&format!("{record}\n"));
    run.wait_for("step 1 done");
    lab.causeway("snapshot job").succeeded();
    // No snapshot can follow while the command runs, and the replay does not run it.
    let wait =
        r#"rank or os.path.exists("GO") or os.system("touch waiting; env -i /bin/sleep 1000")"#;
    run.write_input(&format!("{record}; {wait}\n{record}\n"));
    run.wait_until("it waits", || lab.path("waiting").exists());
    lab.write("GO", "");
    lab.kill("home-1");
    run.wait_until("it ends with its input open", || !run.is_running());
    let first = run.wait().exited(75).said("/GO has been made");
    assert_eq!(lab.read("results"), "1\n2\n");

    let directory =
        first.stderr.split_once("causeway resume ").unwrap().1.split_whitespace().next().unwrap();
    lab.causeway(&format!("resume {directory}")).exited(1).said("/GO has been made");
    assert_eq!(lab.read("results"), "1\n2\n");
    let resumed = lab.spawn_causeway(&format!("resume {directory} --feed GO"));
    resumed.write_input(&format!("{record}\n"));
    resumed.close_input();
    let second = resumed.wait().succeeded();
    let expected = (1..=4).map(|day| format!("{day}\nstep {day} done\n"));
    assert_eq!(first.stdout + &second.stdout, String::from_iter(expected));
    assert_eq!(lab.read("results"), "1\n2\n3\n4\n");
}

#[test]
fn a_directory_that_is_unfit_is_refused_and_nothing_changes() {
    let lab = Lab::up(SMALL);
    let mut chain = Chain::start(&lab, "--snapshots off", 2);
    for (place, cause) in [("out", "not empty"), ("absent/saved", "No such file")] {
        lab.causeway(&format!("suspend job --to {place}")).exited(1).said(cause);
        chain.progresses();
    }
    lab.causeway("suspend job --to saved").succeeded();
    chain.is_kept();
    let shell =
        |script: &str| lab.exec("home-login", &format!("sh -ec '{script}'")).succeeded().stdout;
    let state = || shell("find out saved .causeway-job-* -printf \"%p %s %C@\\n\" | sort");

    let before = state();
    let damage = [
        ("rm job.json", "incomplete"),
        ("truncate -s 99 job.json", "job.json is damaged"),
        ("sed -i \"/format/s/1/2/\" job.json", "start a cluster with"),
        ("echo >>record", "record is damaged"),
        ("echo >>input", "input is damaged"),
        ("rm console", "cannot read console"),
        ("rm images/*-1.label", "cannot read images/"),
        ("truncate -s -1 images/*-1.image", "the image of m1 is damaged"),
        ("find causeway-shipped -name chain* -delete", "is missing or has changed"),
    ];
    for (script, cause) in damage {
        shell(&format!("rm -rf copy; cp -r saved copy; cd copy; {script}"));
        lab.causeway("resume copy").exited(1).said("cannot resume").said(cause);
    }
    lab.causeway("resume absent").exited(1).said("no such directory");
    lab.causeway("resume saved --on home:3").exited(1);
    assert_eq!(state(), before);

    // No node can restore a rank whose open file has gone, and that try costs nothing either.
    shell("rm -r copy; cp -r saved copy; mv out/1 aside");
    lab.causeway("resume saved").exited(1).said("out/1");
    shell("mv aside out/1");
    chain.resume("saved");
    chain.progresses();
    lab.causeway("resume copy --name other").exited(1).said("has run on since");
    chain.finish();
    assert!(!lab.path("saved").exists() && !has_journal(&lab));
}

#[test]
fn a_detached_job_is_suspended_with_its_input() {
    let lab = Lab::up(SMALL);
    fs::copy(repository().join("tests/bugs/programs/statements.py"), lab.path("statements.py"))
        .unwrap();
    let run = lab.run("--detach --name job -n 2 /usr/bin/python3 statements.py");
    let padding = " ".repeat(4000);
    let rest = format!("pass{padding}\n").repeat(200);
    run.write_input(&format!(
        "day = 7\nwhile not os.path.exists('go'): time.sleep(0.05)\n{rest}print(day)\n"
    ));
    run.wait().succeeded();
    let attached = lab.spawn_causeway("attach job");
    attached.wait_for("step 1 done");
    lab.causeway("suspend job --to saved").succeeded();
    attached.wait().exited(75).said("job job is suspended");
    lab.write("go", "");
    let resumed = lab.causeway("resume saved").succeeded();
    assert!(resumed.stdout.contains("\n7\nstep 203 done\n"), "{resumed}");
}

const NODES: [&str; 3] = ["home-0", "home-1", "home-2"];

fn shelved_jobs(lab: &Lab, node: &str) -> usize {
    let entries = fs::read_dir(lab.directory().state(node).join("shelf")).unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().file_type().unwrap().is_dir()).count()
}

#[test]
fn a_job_waits_for_all_its_nodes_and_is_kept_when_the_registrars_lose_it() {
    let lab = Lab::up_for_faults(SMALL);
    let mut chain = Chain::start(
        &lab,
        "--snapshots 1 --output safe --feed out/stop --hosts home-0,home-1,home-2 --ppn 1",
        3,
    );
    chain.is_protected();
    for (how, rollbacks) in [("--daemon", 0), ("", 1)] {
        NODES.iter().for_each(|node| drop(lab.control(&format!("kill {node} {how}")).succeeded()));
        chain.job.wait_until("it waits", || {
            chain.status()["waits"].to_string().contains("too few nodes")
        });
        NODES.iter().for_each(|node| drop(lab.control(&format!("start {node}")).succeeded()));
        chain.progresses();
        assert_eq!(chain.rollbacks(), rollbacks);
    }

    lab.causeway("snapshot job").succeeded();
    lab.kill("home-registrar-0");
    lab.control("start home-registrar-0 --wipe").succeeded();
    let directory = chain.is_kept();
    let others = ["home-relay-0"].iter().chain(&NODES);
    others.clone().for_each(|host| lab.kill(host));
    others.for_each(|host| drop(lab.control(&format!("start {host} --wipe")).succeeded()));
    chain.resume(&format!("{directory} --hosts home-0,home-1 --wait 60"));
    chain.progresses();
    chain.finish();
    // The first course may have got further than the replay, and what it wrote there is kept.
    let left =
        fs::read_dir(std::path::Path::new(&directory).parent().unwrap()).into_iter().flatten();
    assert!(left.flatten().all(|it| it.file_name().to_string_lossy().starts_with("undone-")));
}

#[test]
fn a_job_whose_login_node_is_lost_is_gathered_from_its_rebooted_nodes_and_runs_on_detached() {
    let lab = Lab::up_for_faults(SMALL);
    fs::copy(repository().join("tests/bugs/programs/statements.py"), lab.path("statements.py"))
        .unwrap();
    let record = r#"rank or print(day := globals().get("day", 0) + 1, file=open("results", "a"))"#;
    // No snapshot can follow the datagram while the command runs.
    let send = r#"import socket; rank or os.path.exists("again") or (subprocess.Popen(["/bin/sleep", "1000"], env={}), socket.socket(type=socket.SOCK_DGRAM).sendto(b"", ("127.0.0.1", 9)))"#;
    let wait = |name| format!("while not os.path.exists('{name}'): time.sleep(0.05)");
    lab.write("input", &[record, &wait("go"), send, record, &wait("again"), record].join("\n"));
    let run = "run --name job --feed go --feed again -n 2 /usr/bin/python3 statements.py <input";
    let run = lab.spawn("home-login", &format!("sh -c '{} {run}'", causeway().display()));
    run.wait_for("step 1 done");
    lab.causeway("snapshot job").succeeded();
    lab.causeway("resume job").exited(1).said("its `run` or another `resume` holds");
    lab.write("go", "");
    run.wait_for("step 4 done");
    lab.kill("home-login");
    lab.causeway("resume job").exited(1).said("has not ended");
    lab.causeway("attach job").exited(75).said("kept on its nodes for 72 hours");
    assert!(lab.causeway("status").succeeded().stdout.contains("causeway resume job"));

    NODES.iter().for_each(|node| lab.kill(node));
    lab.causeway("resume job").exited(1).said("does not answer");
    NODES.iter().for_each(|node| drop(lab.control(&format!("start {node}")).succeeded()));
    assert_eq!(shelved_jobs(&lab, "home-0"), 1);
    lab.write("again", "");
    lab.causeway("resume job").exited(1).said("--may-repeat 127.0.0.1:9");
    assert_eq!((shelved_jobs(&lab, "home-0"), &*lab.read("results")), (0, "1\n2\n"));

    let resume = "resume job --detach --may-repeat 127.0.0.1:9 --hosts home-1 --wait 60";
    assert_eq!(lab.causeway(resume).succeeded().stdout, "job\n");
    let output = lab.causeway("attach job").succeeded().stdout;
    assert_eq!(output, String::from_iter((2..=6).map(|step| format!("step {step} done\n"))));
    assert_eq!(lab.read("results"), "1\n2\n3\n");
}

#[test]
fn a_run_that_was_given_up_resumes_its_job_when_it_is_back() {
    let lab = Lab::up_for_faults("--domain home:3 --relays 1 --registrars 1");
    let chain =
        Chain::start(&lab, "--snapshots 1 --output safe --feed out/stop --hosts home-1,home-2", 2);
    chain.job.close_input();
    chain.is_protected();
    lab.pause("home-login");
    let attach = format!("{} attach job", causeway_harness::causeway().display());
    lab.exec("home-0", &attach).exited(75);
    lab.resume("home-login");
    chain.job.wait_for("the job runs again");
    chain.goes_on_without(&["home-0"]);
    chain.finish();
}
