//! To a program's clocks and timers, a rollback is a pause.

use causeway_harness::{Lab, compile};

#[test]
fn clocks_and_timers_have_gone_on_after_a_rollback_onto_a_node_with_another_uptime() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:1 --relays 1 --registrars 1 --rtt-ms 10 --uptime-skew 86400",
    );
    let program = compile("tests/recovery/programs/clocks.c");
    let job = lab.run(&format!("--name job --snapshots 3600 --on home:1,east:1 -n 2 {program}"));
    job.wait_for("step ");
    lab.causeway("snapshot job").succeeded();
    // Twice the lag that the program allows.
    job.wait_for_more("step ", 80);
    lab.kill("east-0");
    job.wait_for("runs again");
    job.wait_for_more("step ", 3);
    assert!(lab.seats("job").iter().all(|seat| seat.domain == "home"));
    lab.write("stop", "");
    job.wait().succeeded();
}
