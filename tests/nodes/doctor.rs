//! `doctor` tests what the code needs, and its advice works.

use causeway_harness::{Lab, Process, compile, eventually, example};

use crate::{add_to_cluster_file, ensemble, finish, outside};

#[test]
fn a_kernel_that_lacks_a_call_gets_the_advice_that_fits() {
    let lab = Lab::up("--domain home:1 --relays 1 --registrars 1");
    let without = compile("tests/nodes/without.c");
    let run = |line: &str| lab.exec("home-login", &format!("{without} {line}"));
    let healthy = lab.causeway("doctor").succeeded().stdout;
    assert!(!healthy.contains("for lack of"), "{healthy}");
    let advice = run("clone3 causeway doctor").succeeded().said("for lack of clone3").stdout;
    assert!(!advice.contains("max_user_namespaces"), "{advice}");
    for call in ["seccomp", "ptrace", "pidfd_getfd", "rseq"] {
        run(&format!("{call} causeway doctor")).succeeded().said(&format!("for lack of {call}"));
    }
    for (form, lack) in
        [("ipc", "IPC namespaces"), ("gso", "GSO"), ("wake-up", "synchronous wake-up")]
    {
        run(&format!("{form} causeway doctor")).succeeded().said(lack);
    }

    add_to_cluster_file(&lab, "[nodes.home]\nnames = 'home-0'\nstop = ['/no/such/program']\n");
    lab.causeway("doctor").succeeded().said("cannot run /no/such/program");
    add_to_cluster_file(&lab, "cores = 0\n");
    lab.causeway("doctor").exited(1).said("cores = 0");
}

#[test]
fn plain_jobs_run_at_home_on_a_kernel_as_old_as_that_of_rhel_8() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1");
    let without = compile("tests/nodes/without.c");
    let _agents = ["home-0", "home-1"].map(|node| {
        let state = outside(&lab, node);
        let options = format!("--domain home --name old-{node} --state {}", state.display());
        lab.kill_daemon(node);
        lab.spawn(node, &format!("{without} since-4.18 causeway agent {options}"))
    });
    let run = |line: &str| lab.exec("home-login", &format!("{without} since-4.18 causeway {line}"));
    run("doctor").succeeded().said("ranks cannot move here");
    let model =
        format!("--wait 60 --hosts old-home-0,old-home-1 -n 4 {} --steps 5", example("patterns"));
    run(&format!("run {model}")).succeeded().said(": ok steps 5");
    run("run --hosts old-home-1 -n 1 causeway doctor").succeeded().said("for lack of clone3");
    lab.write("wrapper", "echo $SLURM_PROCID of $SLURM_NTASKS >rank-$PMI_RANK");
    run("srun -n2 -w old-home-[0-1] --cpu-bind=cores sh wrapper").succeeded();
    assert_eq!(std::fs::read_to_string(lab.path("rank-1")).unwrap(), "1 of 2\n");
}

#[test]
fn the_advised_baseline_lets_ranks_move_to_a_processor_without_aes() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10");
    lab.kill("east-0");
    let mut start = lab.lab_command("start");
    start.arg("east-0").env("CAUSEWAY_NODE_CPU", "x86-64-v2");
    Process::start(start).wait().succeeded();
    let mut baseline = None;
    eventually("doctor advises a baseline", || {
        let advice = lab.causeway("doctor").stdout;
        baseline = advice
            .split_once("--cpu-baseline ")
            .and_then(|(_, rest)| Some(rest.split_once('`')?.0.to_owned()));
        baseline.is_some()
    });
    let job = ensemble(&lab, &format!("--name j --cpu-baseline {}", baseline.unwrap()), 2);
    lab.resize("move j 1:east").done();
    finish(&lab, &job);
}
