//! Whom a process runs as. An agent describes its own after its platform, for `doctor`.

use std::collections::BTreeSet;

use rustix::process::{getegid, geteuid, getgroups};
use serde::{Deserialize, Serialize};

/// A node's description has room for 4 KiB, and a number takes up to five bytes.
const GROUPS_MAX: usize = 512;

#[derive(Serialize, Deserialize)]
pub struct Account {
    pub user: u32,
    /// The account's groups, with the primary one.
    pub groups: BTreeSet<u32>,
}

impl Account {
    pub fn own() -> Self {
        let groups = [getegid()].into_iter().chain(getgroups().unwrap_or_default());
        let groups = groups.take(GROUPS_MAX).map(|group| group.as_raw()).collect();
        Self { user: geteuid().as_raw(), groups }
    }
}
