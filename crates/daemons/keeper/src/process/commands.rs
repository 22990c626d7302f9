//! The commands that an ended process has left running, such as a `tee`, or a copy of its last restart file.
//!
//! Nothing tells one that is about to finish from a monitor that never will, so each wait has a limit.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::process::{WaitOptions, wait};

use crate::child::{children, kill_descendants};
use crate::pipes::Outputs;
use crate::protocol::{Channel, Ending, Haste};

const TIME_AFTER_FAILURE: Duration = Duration::from_secs(2);
const TIME_AFTER_SUCCESS: Duration = Duration::from_secs(20);
/// MPICH's launcher waits for a command that holds the output, so programs count on that.
const TIME_WITH_OUTPUT: Duration = Duration::from_secs(600);

pub struct Commands {
    /// Readable once one has ended.
    pub deaths: OwnedFd,
    since: Instant,
    follow_success: bool,
    limit: Duration,
    are_announced: bool,
}

impl Commands {
    pub fn after(ending: &Ending, deaths: OwnedFd) -> Self {
        let follow_success = *ending == Ending::Exited(0);
        let limit = if follow_success { TIME_WITH_OUTPUT } else { TIME_AFTER_FAILURE };
        Self { deaths, since: Instant::now(), follow_success, limit, are_announced: false }
    }

    pub fn hurry(&mut self, haste: Haste) {
        self.limit = self.limit.min(match haste {
            Haste::Some => TIME_AFTER_SUCCESS,
            Haste::Great => TIME_AFTER_FAILURE,
        });
    }

    pub fn give_up(&mut self) {
        self.limit = Duration::ZERO;
    }

    /// Kills them if their time is up, and says whether they are gone.
    pub fn review(&mut self, outputs: &mut Outputs) -> bool {
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
        if children(None).is_empty() {
            return true;
        }
        let (age, hold_output) = (self.since.elapsed(), !outputs.is_closed());
        if !hold_output {
            let rest = if self.follow_success { TIME_AFTER_SUCCESS } else { Duration::ZERO };
            self.limit = self.limit.min(age + rest);
        }
        let mut say = |fate: &str| {
            let names = Vec::from_iter(names()).join(", ");
            let line = format!("causeway: a rank has left a command running ({names}), {fate}\n");
            outputs.add(Channel::Error, line.into());
        };
        if age >= self.limit {
            if self.follow_success {
                say("which is now killed; wait for it before the rank exits");
            }
            kill_descendants();
            return true;
        }
        let is_long = hold_output && age >= TIME_AFTER_SUCCESS;
        if is_long && !std::mem::replace(&mut self.are_announced, true) {
            say(&format!("and the job waits up to {} s for it", self.limit.as_secs()));
        }
        false
    }
}

/// The names of the descendants that have no children. The others are mostly shells.
fn names() -> BTreeSet<String> {
    let (mut names, mut unseen) = (BTreeSet::new(), children(None));
    while let Some(pid) = unseen.pop() {
        let below = children(Some(pid));
        if below.is_empty() {
            let name = std::fs::read_to_string(format!("/proc/{pid}/comm"));
            names.extend(name.map(|name| name.trim_end().escape_debug().to_string()));
        }
        unseen.extend(below);
    }
    names
}
