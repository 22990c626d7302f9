//! A fixed-size job outlives its nodes, with the output and files of an undisturbed run.

mod ahead;
mod chain;
mod clocks;
mod clouds;
mod defaults;
mod keeping;
mod kernels;
mod levels;
mod losses;
mod moves;
mod pace;
mod parity;
mod restart;
mod snapshots;
mod spawns;
mod sweep;
mod verbs;

use std::fs;

use causeway_harness::Lab;

/// One rank on each node of east, and one at home.
const SPREAD: &str = "--snapshots auto --on home:1,east:4";

fn lab() -> Lab {
    Lab::up_for_faults(
        "--domain home:3 --domain east:4 --relays 2 --registrars 1 --rtt-ms 10 --private-files .",
    )
}

/// How many images a node holds.
fn images(lab: &Lab, node: &str) -> usize {
    let files = fs::read_dir(lab.directory().state(node).join("images")).into_iter().flatten();
    files
        .flatten()
        .filter(|file| file.path().extension().is_some_and(|kind| kind == "image"))
        .count()
}
