//! Agents and keepers that fail, lose their disk, or are signalled by a batch system.

use causeway_harness::{Lab, Process, Signal, Witness, compile, compile_with, eventually};

const LAB: &str = "--domain home:2 --domain east:1 --rtt-ms 10 --registrars 1";

fn wait_until_agent_ends(lab: &Lab, host: &str) {
    eventually("the agent has ended", || {
        let status = lab.control("status --json").json();
        let hosts = status["hosts"].as_array().unwrap();
        hosts.iter().any(|at| at["name"] == host && at["state"] != "running")
    });
}

/// Signals every process of a host, as Slurm does to a job step. A host is a pid namespace.
fn signal_all(lab: &Lab, host: &str, signal: &str) {
    lab.exec(host, &format!("sh -c '[ $PPID = 1 ] && kill -{signal} -1'")).succeeded();
}

#[test]
fn an_agent_whose_data_path_fails_ends_and_its_successor_has_the_ranks() {
    let lab = Lab::up(LAB);
    let shim = compile_with("tests/agent/programs/broken_clock.c", &["-shared", "-fPIC"]);
    let witness = Witness::start(&lab, "job", "--on home:1,east:1 -n 2");
    lab.kill_daemon("east-0");
    let mut start = lab.lab_command("start");
    start.arg("east-0").env("LD_PRELOAD", &*shim);
    Process::start(start).wait().succeeded();
    wait_until_agent_ends(&lab, "east-0");
    assert!(lab.log("east-0").contains("panicked"));
    lab.start("east-0");
    witness.progresses();
    witness.finish();
}

/// A killed agent stays listed for some seconds, so a lab that looks ready may not have heard the new one yet.
fn move_once_agents_answer(lab: &Lab, line: &str) {
    eventually("the restarted agents answer", || {
        lab.wait_until_ready();
        let resized = lab.resize(line);
        let is_early = resized.0.code == 3 && resized.0.stderr.contains("does not answer");
        if !is_early {
            resized.done();
        }
        !is_early
    });
}

#[test]
fn an_agent_that_returns_with_an_empty_or_old_disk_keeps_its_ranks() {
    let lab = Lab::up(&format!("{LAB} --private-files ."));
    let disk = |host: &str| lab.directory().state(host).display().to_string();
    let (home, east) = (disk("home-0"), disk("east-0"));
    let witness = Witness::start(&lab, "job", "--on home:2,east:2 -n 4");
    // A running agent renames files under `cp`.
    lab.kill_daemon("home-0");
    lab.exec("home-0", &format!("cp -a {home} {home}.old")).succeeded();
    lab.start("home-0");
    move_once_agents_answer(&lab, "move job 0:east 2:home-0");
    for host in ["home-0", "east-0"] {
        lab.kill_daemon(host);
        lab.control(&format!("start {host} --wipe"));
        witness.progresses();
    }
    for (host, damage) in [
        ("home-0", format!("sh -c 'rm -r {home} && mv {home}.old {home}'")),
        ("east-0", format!("rm -r {east}")),
    ] {
        lab.kill_daemon(host);
        lab.exec(host, &damage).succeeded();
        lab.start(host);
        witness.progresses();
    }
    move_once_agents_answer(&lab, "move job 2:east");
    witness.progresses();
    lab.resize("move job 0,2,3:home-0").done();
    eventually("the job has left east", || lab.processes("east-0") == 0);
    lab.resize("move job 2:east").done();
    witness.finish();
    lab.wait_until_nodes_are_empty();
}

#[test]
fn an_agent_with_an_empty_disk_does_not_believe_a_relay_that_is_behind() {
    let lab = Lab::up(&format!("{LAB} --relays 2"));
    let rule = "chain input { type filter hook input priority 0; ip saddr 198.18.0.0/16 drop; };";
    lab.exec("east-relay-0", &format!("nft 'table ip fault {{ {rule} }}'")).succeeded();
    let job = lab.run("--on east:1 -n 1 sh -c 'echo up; read line; echo $line'");
    job.wait_for("up");
    lab.kill_daemon("east-0");
    lab.kill_daemon("east-relay-1");
    lab.control("start east-0 --wipe");
    std::thread::sleep(std::time::Duration::from_secs(3));
    lab.start("east-relay-1");
    job.write_input("alive\n");
    job.wait().succeeded().said("alive");
}

#[test]
fn a_rank_behind_a_wrapper_ends_with_its_keeper() {
    let lab = Lab::up(LAB);
    let program = compile("tests/faults/programs/idle.c");
    lab.write("wrapper", &format!("echo $PPID >keeper; {program}; true"));
    let job = lab.run("--hosts home-0 -n 1 sh wrapper");
    job.wait_for("joined");
    lab.exec("home-0", &format!("kill -KILL {}", lab.read("keeper"))).succeeded();
    job.wait().exited(1).said("its keeper was killed");
    lab.wait_until_nodes_are_empty();
}

#[test]
fn a_signal_to_all_processes_reaches_each_rank_once_and_leaves_time_for_a_checkpoint() {
    let lab = Lab::up(&format!("{LAB} --domain west:1 --private-files ."));
    let program = compile("tests/agent/programs/last_checkpoint.c");
    let line = format!(
        "env SLURM_JOB_ID=1 causeway run --name job --on home:2,east:1,west:1 -n 4 {program}"
    );
    let job = lab.spawn("home-login", &line);
    job.wait_for("ready");
    lab.resize("move job 0:home-1").done();
    // West stands for a cloud outside the allocation. East is inside, and mounts the job's files.
    for (name, signal) in [("USR1", Signal::USR1), ("TERM", Signal::TERM)] {
        ["home-1", "east-0"].iter().for_each(|host| signal_all(&lab, host, name));
        job.signal(signal);
        job.wait_for("warned");
    }
    job.signal(Signal::TERM);
    job.wait().succeeded();
    (0..4).for_each(|rank| assert_eq!(lab.read(&format!("checkpoint-{rank}")), "1 1\n"));
    wait_until_agent_ends(&lab, "east-0");
}

#[test]
fn sigterm_to_the_agent_alone_ends_it_and_spares_the_ranks() {
    let lab = Lab::up(LAB);
    let witness = Witness::start(&lab, "job", "--on home:1,east:1 -n 2");
    let agent = lab.exec("east-0", "pgrep --full 'causeway [a]gent'").succeeded().stdout;
    lab.exec("east-0", &format!("kill -TERM {agent}")).succeeded();
    wait_until_agent_ends(&lab, "east-0");
    lab.start("east-0");
    witness.progresses();
    witness.finish();
}
