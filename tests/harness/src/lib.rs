//! What the tests on a real lab share. Everything here panics on failure, with what was seen.
//!
//! ```no_run
//! use causeway_harness::{Lab, example};
//!
//! let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 20");
//! let job = lab.run(&format!("--name j -n 4 {} --stop-file stop", example("traffic")));
//! job.wait_for("second 1");
//! lab.resize("move j 2-3:east").done();
//! lab.kill("east-relay-0");
//! lab.write("stop", "");
//! assert!(job.wait().succeeded().stdout.contains("traffic: ok"));
//! ```
//!
//! Command lines are split as a shell would split them, and nothing is expanded. A failed test
//! prints the end of each daemon's log. With `CAUSEWAY_KEEP=1` it also keeps its lab's files.

mod guest;
mod lab;
mod process;
mod programs;
mod resize;
mod witness;

use std::path::PathBuf;
use std::time::{Duration, Instant};

pub use lab::{Lab, Usage};
pub use process::{Finished, Process};
pub use programs::{Program, compile, compile_with, example, repository};
pub use resize::{Resize, Seat};
pub use rustix::process::Signal;
pub use witness::{Testimony, Witness};

/// How long any wait may take before it counts as a hang. It is no claim about speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// The `causeway` that was built with the running test.
pub fn causeway() -> PathBuf {
    build_directory().join("causeway")
}

fn build_directory() -> PathBuf {
    let test = std::env::current_exe().expect("a test knows its own path");
    test.ancestors().nth(2).expect("a test is in the build's deps folder").to_owned()
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(
            (start.elapsed() / 10).clamp(Duration::from_millis(2), Duration::from_millis(200)),
        );
    }
}

#[track_caller]
fn words(line: &str) -> Vec<String> {
    shlex::split(line).unwrap_or_else(|| panic!("unbalanced quotes in {line:?}"))
}

/// How many processors a lab deals out to its nodes. A cgroup's quota does not lower that.
pub fn processors() -> usize {
    rustix::thread::sched_getaffinity(None).unwrap().count() as usize
}
