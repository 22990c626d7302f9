//! Lets an agent tell a rank that its predecessor never started from one that is lost.

use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};

use causeway_membership::Incarnation;
use causeway_wire::{JobId, codec};

const LIVES_MAX: usize = 8;

/// It is not synced, so it holds only until the machine restarts.
pub struct Starts {
    file: PathBuf,
    boot: Vec<u8>,
    /// The agent's latest lives, each with the highest job that it or a later one has started.
    lives: RefCell<Vec<(Incarnation, Option<JobId>)>>,
}

impl Starts {
    pub fn open(state: &Path, own: Incarnation) -> std::io::Result<Self> {
        let (file, boot) = (state.join("starts"), fs::read("/proc/sys/kernel/random/boot_id")?);
        let stored = fs::read(&file).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let (_, mut lives): (Vec<u8>, Vec<_>) =
            stored.filter(|(then, _)| *then == boot).unwrap_or_default();
        lives.push((own, None));
        lives.drain(..lives.len().saturating_sub(LIVES_MAX));
        let starts = Self { file, boot, lives: RefCell::new(lives) };
        starts.store();
        Ok(starts)
    }

    pub fn is_unstarted(&self, job: JobId, since: Incarnation) -> bool {
        self.lives.borrow().iter().any(|&(life, highest)| life == since && highest < Some(job))
    }

    /// Whether the machine has run, and the state directory has lasted, since this life.
    pub fn recalls(&self, since: Incarnation) -> bool {
        self.lives.borrow().iter().any(|&(life, _)| life == since)
    }

    /// Call this before a job's first ranks start.
    pub fn note(&self, job: JobId) {
        if self.lives.borrow().iter().any(|&(_, highest)| highest < Some(job)) {
            self.lives.borrow_mut().iter_mut().for_each(|(_, at)| *at = Some(job).max(*at));
            self.store();
        }
    }

    /// If the write fails, the next agent knows nothing, and starts nothing that was due earlier.
    fn store(&self) {
        fs::remove_file(&self.file).ok();
        fs::write(&self.file, codec::encode(&(&self.boot, &*self.lives.borrow()))).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_unstarted_only_if_every_life_since_is_known_to_have_left_it() {
        let state = tempfile::tempdir().unwrap();
        let open = |life| Starts::open(state.path(), Incarnation(life)).unwrap();
        open(1).note(JobId(4));
        let second = open(2);
        assert!(second.is_unstarted(JobId(5), Incarnation(1)));
        assert!(!second.is_unstarted(JobId(4), Incarnation(1)));
        assert!(!second.is_unstarted(JobId(5), Incarnation(0)));
        second.note(JobId(5));
        assert!(!open(3).is_unstarted(JobId(5), Incarnation(1)));
    }
}
