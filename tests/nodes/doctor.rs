//! `doctor` tests what the code needs, and its advice works.

use causeway_harness::{Lab, Process, compile, eventually};

use crate::{add_to_cluster_file, ensemble, finish};

#[test]
fn a_kernel_that_lacks_a_call_gets_the_advice_that_fits() {
    let lab = Lab::up("--domain home:1 --relays 1 --registrars 1");
    let without = compile("tests/nodes/without.c");
    let run = |line: &str| lab.exec("home-login", &format!("{without} {line}"));
    let healthy = lab.causeway("doctor").succeeded().stdout;
    assert!(!healthy.contains("for lack of"), "{healthy}");
    let advice = run("clone3 causeway doctor").succeeded().said("for lack of clone3").stdout;
    assert!(!advice.contains("max_user_namespaces"), "{advice}");
    for call in ["seccomp", "ptrace", "pidfd_getfd"] {
        run(&format!("{call} causeway doctor")).succeeded().said(&format!("for lack of {call}"));
    }
    run("openat2 causeway doctor").exited(1).said("for lack of openat2");
    run("openat2 causeway run -n 1 true").exited(1).said("for lack of openat2");

    add_to_cluster_file(&lab, "[nodes.home]\nnames = 'home-0'\nstop = ['/no/such/program']\n");
    lab.causeway("doctor").succeeded().said("cannot run /no/such/program");
    add_to_cluster_file(&lab, "cores = 0\n");
    lab.causeway("doctor").exited(1).said("cores = 0");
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
