//! A job finishes right, once, whichever file call of its console or its agents fails, or is the one at which it is killed or paused.

use causeway_harness::{Lab, causeway, compile_with, repository};

const REGISTRAR: &str = "home-registrar-0";

/// Each job takes two.
const STUMBLING_NODES: usize = 16;

#[test]
fn a_snapshot_a_suspension_a_gathering_and_a_resumption_outlast_a_fault_at_each_file_call() {
    sweep(0);
}

#[test]
fn a_job_outlasts_a_fault_at_each_call_by_which_all_its_agents_keep_shelve_and_supply_images() {
    sweep(STUMBLING_NODES);
}

/// With no such nodes, the console stumbles.
fn sweep(stumbling_nodes: usize) {
    let count = stumbling_nodes.max(3);
    let lab = Lab::up_for_faults(&format!("--domain home:{count} --relays 1 --registrars 1"));
    // Each lost console is waited for.
    lab.kill_daemon(REGISTRAR);
    let (causeway, state) = (causeway().display().to_string(), lab.directory().state(REGISTRAR));
    let options =
        format!("--domain home --name {REGISTRAR} --state {} --run-timeout 5", state.display());
    let _registrar = lab.spawn(REGISTRAR, &format!("{causeway} registrar {options}"));
    let headers = format!("-I{}", repository().join("tests/bugs/programs").display());
    let play = compile_with("tests/bugs/programs/play.c", &["-w", &headers]);
    let stumble =
        compile_with("tests/recovery/programs/stumble.c", &["-shared", "-fPIC", "-Wl,--as-needed"]);
    let programs = repository().join("tests/recovery/programs").display().to_string();
    let nodes = Vec::from_iter((0..stumbling_nodes).map(|number| format!("home-{number}")));
    let _agents = Vec::from_iter(nodes.iter().map(|node| {
        lab.kill_daemon(node);
        let (state, library) = (lab.directory().state(node), lab.directory().library());
        let (state, library) = (state.display(), library.display());
        let options = format!("--domain home --name {node} --state {state} --library {library}");
        let tend = format!("/usr/bin/python3 {programs}/revive.py {stumble} {node}");
        lab.spawn(node, &format!("{tend} {causeway} agent {options}"))
    }));
    lab.wait_until_ready();
    let nodes = nodes.join(" ");
    let line = format!("/usr/bin/python3 {programs}/sweep.py {causeway} {play} {stumble} {nodes}");
    let sweep = lab.spawn("home-login", &line);
    while sweep.is_running() {
        let told = sweep.stdout();
        sweep.wait_until("another job is right", || sweep.stdout() != told || !sweep.is_running());
    }
    sweep.wait().succeeded();
}
