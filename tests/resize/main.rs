//! The resize commands and automatic placement, on a real lab.

mod commands;
mod forecasts;
mod nodes;
mod planning;
mod ties;
mod what_if;

use causeway_harness::{Lab, Process};

/// The domain of each rank, by its first letter.
fn domains(lab: &Lab, job: &str) -> String {
    lab.seats(job).iter().map(|seat| &seat.domain[..1]).collect()
}

/// The node of each rank.
fn nodes(lab: &Lab, job: &str) -> Vec<String> {
    lab.seats(job).into_iter().map(|seat| seat.node).collect()
}

/// Ends a job that watches the file `stop`, and requires the result of an undisturbed run of `program`.
fn assert_same_bits(lab: &Lab, job: &Process, program: &str) {
    lab.write("stop", "");
    let ending = job.wait_for(": ok steps");
    job.wait().succeeded();
    let steps = ending.split(' ').nth(3).expect("the last line counts the steps");
    lab.run(&format!("{program} --steps {steps}")).wait().succeeded().said(&ending);
}
