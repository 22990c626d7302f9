//! Watches those of the system's files that nodes have been told of. Nodes keep them without asking again, so that
//! a command waits neither for home nor for the end of a cut.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once, Weak};
use std::time::Duration;

use tokio::sync::watch;

use crate::protocol::{Stat, now_since_1970};
use crate::sight::is_fixed;

/// With the kernel's share on a node, a change reaches a rank within a second.
const LOOK_PERIOD: Duration = Duration::from_millis(400);

/// Each path that has changed, with the number of the last look that found it so.
type Changes = HashMap<PathBuf, u64>;

pub struct SystemFiles {
    shown: Mutex<HashMap<PathBuf, Seen>>,
    changes: watch::Sender<Changes>,
    started: Once,
}

#[derive(Clone, Copy)]
enum Seen {
    Absent,
    Settled(Stat),
    /// It may change again and keep its times.
    Changing,
}

/// One connection's place among the changes.
pub struct SystemNews {
    changes: watch::Receiver<Changes>,
    told: u64,
}

impl Seen {
    fn at(path: &Path) -> Self {
        match path.symlink_metadata().map(|found| Stat::from(&found)) {
            // A time ahead of the clock would otherwise count as a change at every look.
            Ok(stat) if stat.has_settled() || stat.changed > now_since_1970() + LOOK_PERIOD => {
                Self::Settled(stat)
            }
            Ok(_) => Self::Changing,
            Err(_) => Self::Absent,
        }
    }

    fn is_still(self, now: Self) -> bool {
        match (self, now) {
            (Self::Absent, Self::Absent) => true,
            (Self::Settled(then), Self::Settled(now)) => then.version() == now.version(),
            _ => false,
        }
    }
}

impl SystemFiles {
    pub fn new() -> Arc<Self> {
        let changes = watch::Sender::default();
        Arc::new(Self { shown: Mutex::default(), changes, started: Once::new() })
    }

    /// Call this before looking at a path for a node.
    pub fn note(self: &Arc<Self>, path: &Path) {
        if is_fixed(path) {
            self.shown.lock().unwrap().entry(path.into()).or_insert_with(|| Seen::at(path));
            let files = Arc::downgrade(self);
            self.started
                .call_once(|| drop(causeway_process::thread::spawn(move || Self::watch(&files))));
        }
    }

    pub fn news(&self) -> SystemNews {
        let mut changes = self.changes.subscribe();
        // The node may have missed some while it had no connection.
        changes.mark_changed();
        SystemNews { changes, told: 0 }
    }

    fn watch(files: &Weak<Self>) {
        for number in 1.. {
            std::thread::sleep(LOOK_PERIOD);
            let Some(files) = files.upgrade() else { return };
            files.look(number);
        }
    }

    /// A path that has changed is watched again once a node has asked again.
    fn look(&self, number: u64) {
        let mut changed = self.shown.lock().unwrap().clone();
        changed.retain(|path, then| !then.is_still(Seen::at(path)));
        if !changed.is_empty() {
            self.shown.lock().unwrap().retain(|path, _| !changed.contains_key(path));
            self.changes.send_modify(|all| all.extend(changed.into_keys().map(|it| (it, number))));
        }
    }
}

impl SystemNews {
    /// Waits for paths that have changed since the last call.
    pub async fn next(&mut self) -> Vec<OsString> {
        self.changes.changed().await.expect("the server outlives its connections");
        let (changes, told) = (self.changes.borrow_and_update(), self.told);
        self.told = changes.values().copied().max().unwrap_or(told);
        changes.iter().filter(|&(_, &look)| look > told).map(|(path, _)| path.into()).collect()
    }
}
