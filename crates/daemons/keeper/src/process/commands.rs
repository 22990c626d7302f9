//! The commands that an ended process has left running, such as a `tee`, or a copy of its last restart file.
//!
//! Nothing tells one that is about to finish from a monitor that never will, so the wait has a limit, and
//! a rank whose commands reach it has not succeeded.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::process::{WaitOptions, wait};

use crate::child::{children, kill_descendants};
use crate::pipes::Outputs;
use crate::protocol::{Channel, Ending, Haste};

/// What they get if their work does not count, so that a `tee` can pass on the last output.
const FLUSH_TIME: Duration = Duration::from_secs(2);
/// What they get in a hurry. The user hears of a longer wait.
const SHORT_WAIT: Duration = Duration::from_secs(20);
const LONG_WAIT: Duration = Duration::from_secs(600);
/// More than a chain of pipes and filters holds. One that prints on after this is no filter, and may never stop.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

#[derive(PartialEq, Eq)]
pub enum Fate {
    Ended,
    Killed,
}

pub struct Commands {
    /// Readable once a command has ended.
    pub deaths: OwnedFd,
    pub is_cut_off: bool,
    /// How long the commands have run, apart from the time in which a cut or their output held them back.
    age: Duration,
    /// When `age` was last brought up to date. `None` while the commands are held back.
    running_since: Option<Instant>,
    /// How much output the console had at the first review.
    confirmed_before: Option<usize>,
    /// Whether the rank's status vouches for their work.
    matter: bool,
    limit: Duration,
    are_announced: bool,
}

impl Commands {
    pub fn after(ending: &Ending, deaths: OwnedFd) -> Self {
        let matter = matches!(ending, Ending::Exited(_));
        Self {
            deaths,
            is_cut_off: false,
            age: Duration::ZERO,
            running_since: None,
            confirmed_before: None,
            matter,
            limit: LONG_WAIT,
            are_announced: false,
        }
    }

    pub fn hurry(&mut self, haste: Haste) {
        match haste {
            Haste::Some => self.limit = self.limit.min(SHORT_WAIT),
            Haste::Great => self.matter = false,
        }
    }

    pub fn give_up(&mut self) {
        self.limit = Duration::ZERO;
    }

    fn age(&mut self, outputs: &Outputs) -> Duration {
        let confirmed = outputs.confirmed_bytes();
        let printed = confirmed - *self.confirmed_before.get_or_insert(confirmed);
        self.age += self.running_since.map_or(Duration::ZERO, |since| since.elapsed());
        let is_held =
            self.is_cut_off && self.matter || outputs.is_full() && printed <= BACKLOG_BYTES_MAX;
        self.running_since = (!is_held).then(Instant::now);
        self.age
    }

    /// Kills them if their time is up. Says nothing while they run on.
    pub fn review(&mut self, outputs: &mut Outputs) -> Option<Fate> {
        while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
        if children(None).is_empty() {
            return Some(Fate::Ended);
        }
        let age = self.age(outputs);
        let is_flushed = outputs.is_closed() || age >= FLUSH_TIME;
        let mut say = |fate: &str| {
            let names = Vec::from_iter(names()).join(", ");
            let line = format!("causeway: a rank has left a command running ({names}), {fate}\n");
            outputs.add(Channel::Error, line.into());
        };
        if age >= self.limit || !self.matter && is_flushed {
            if self.matter {
                say("which is now killed");
            }
            kill_descendants();
            return Some(Fate::Killed);
        }
        if age >= SHORT_WAIT && !std::mem::replace(&mut self.are_announced, true) {
            say(&format!(
                "and the job waits up to {} s for it; if its work does not matter, use --kill-leftovers with `run` or `set`",
                self.limit.as_secs()
            ));
        }
        None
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
