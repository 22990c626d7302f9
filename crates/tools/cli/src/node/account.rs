//! Giving up root, for an agent whose key its ranks must not read.

use std::ffi::CString;

use anyhow::{Context, ensure};
use nix::unistd::{User, geteuid, initgroups, setgid, setuid};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

/// Afterwards that user's other processes can neither trace this one nor read its memory. No other thread may exist yet.
pub fn become_user(name: &str) -> anyhow::Result<()> {
    ensure!(geteuid().is_root(), "only root can pass --user; run this as root, or leave it out");
    let user = User::from_name(name)?.with_context(|| format!("this host has no user {name:?}"))?;
    let change = || {
        initgroups(&CString::new(name)?, user.gid)?;
        setgid(user.gid)?;
        setuid(user.uid)?;
        anyhow::Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
    };
    change().with_context(|| format!("cannot become the user {name}"))
}
