//! A job finishes right, once, whichever file call of its console fails, or is the one at which it is killed or paused.

use causeway_harness::{Lab, causeway, compile_with, repository};

const REGISTRAR: &str = "home-registrar-0";

#[test]
fn a_snapshot_a_suspension_a_gathering_and_a_resumption_outlast_a_fault_at_each_file_call() {
    let lab = Lab::up_for_faults("--domain home:3 --relays 1 --registrars 1");
    // Each lost console is waited for.
    lab.kill_daemon(REGISTRAR);
    let (causeway, state) = (causeway().display().to_string(), lab.directory().state(REGISTRAR));
    let options =
        format!("--domain home --name {REGISTRAR} --state {} --run-timeout 5", state.display());
    let _registrar = lab.spawn(REGISTRAR, &format!("{causeway} registrar {options}"));
    lab.wait_until_ready();
    let headers = format!("-I{}", repository().join("tests/bugs/programs").display());
    let play = compile_with("tests/bugs/kept/play.c", &["-w", &headers]);
    let stumble =
        compile_with("tests/recovery/programs/stumble.c", &["-shared", "-fPIC", "-Wl,--as-needed"]);
    let driver = repository().join("tests/recovery/programs/sweep.py");
    let line = format!("/usr/bin/python3 {} {causeway} {play} {stumble}", driver.display());
    let sweep = lab.spawn("home-login", &line);
    while sweep.is_running() {
        let told = sweep.stdout();
        sweep.wait_until("another job is right", || sweep.stdout() != told || !sweep.is_running());
    }
    sweep.wait().succeeded();
}
