//! Keeps a node that has drained itself drained through a restart of its agent, until the machine boots.
//!
//! An evicted cloud machine may come back later with its disk, and is then of use again.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Clone)]
pub(crate) struct DrainMark(PathBuf);

impl DrainMark {
    pub fn new(state: &Path) -> Self {
        Self(state.join("drained"))
    }

    pub fn is_set(&self) -> bool {
        fs::read_link(&self.0).is_ok_and(|boot| boot == boot_id())
    }

    /// The mark is a link to the boot's id, which cannot be torn and needs no free block.
    pub fn set(&self, is_set: bool) -> anyhow::Result<()> {
        if is_set && self.is_set() {
            return Ok(());
        }
        let written = match fs::remove_file(&self.0) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ if is_set => std::os::unix::fs::symlink(boot_id(), &self.0),
            _ => Ok(()),
        };
        written.with_context(|| format!("cannot write {}", self.0.display()))
    }
}

fn boot_id() -> PathBuf {
    format!("boot-{}", fs::read_to_string(BOOT_ID).unwrap_or_default().trim()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_lasts_for_one_boot() {
        let state = tempfile::tempdir().unwrap();
        let mark = DrainMark::new(state.path());
        std::os::unix::fs::symlink("boot-earlier", &mark.0).unwrap();
        assert!(!mark.is_set());
        mark.set(true).unwrap();
        assert!(DrainMark::new(state.path()).is_set());
        mark.set(false).unwrap();
        assert!(!mark.is_set());
    }
}
