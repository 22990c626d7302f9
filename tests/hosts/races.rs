//! A first signal that meets a move or an agent's restart is neither lost nor forgotten.

use causeway_harness::Lab;

use crate::Stepper;

/// The long link stretches each phase, so that the signal comes inside it.
const LAB: &str = "--domain home:1 --domain east:1 --rtt-ms 300";

#[test]
fn a_first_signal_during_a_move_refuses_the_move_or_stops_the_job() {
    let lab = Lab::up(LAB);
    // Rank 0 reads the input and sends the signal.
    for (phase, mover) in
        [("staging", 0), ("staging", 1), ("preparing", 0), ("preparing", 1), ("adopting", 1)]
    {
        let name = format!("{phase}{mover}");
        let job = Stepper::start(&lab, "sharers", &format!("--name {name} -n 2 PROGRAM kill"));
        let phases = lab.spawn_causeway(&format!("lab phases {name}"));
        phases.wait_for("idle");
        let moving = lab.spawn_causeway(&format!("move {name} {mover}:east"));
        phases.wait_for(phase);
        job.run.write_input("\n");
        let (moved, ended) = (moving.wait(), job.run.wait());
        if moved.code == 3 && ended.code == 0 {
            ended.said("steps 1");
        } else {
            ended.failed().said("sent a signal");
        }
    }
}

#[test]
fn a_signal_waits_for_the_agent_and_its_tie_outlasts_a_restart() {
    let lab = Lab::up(LAB);
    let mut job = Stepper::start(&lab, "sharers", "--name j -n 2 PROGRAM kill");
    for _ in 0..2 {
        lab.kill_daemon("home-0");
        lab.start("home-0");
        lab.wait_until_ready();
        job.step();
        lab.resize("move j 1:east").refused().said("signals with rank 0");
    }
    job.finish();
}
