//! One descriptor for all the ranks that have a file open and only read it, so that the console's count
//! grows with the files and not with the ranks.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use super::nfs;
use super::tree::name_of;
use crate::descriptors::reopen;

/// A file's number, the way it was opened, and its name then. The undo journal goes by a descriptor's name.
type Key = (u64, OFlags, PathBuf);

#[derive(Default)]
pub struct Pool {
    descriptors: Mutex<HashMap<Key, Weak<Pooled>>>,
    /// By the file's number.
    tallies: Mutex<HashMap<u64, Weak<Mutex<bool>>>>,
}

pub struct Pooled {
    key: Key,
    pub file: Arc<File>,
}

impl Pool {
    /// What each handle of a file holds, so that they can be counted.
    pub fn tally(&self, number: u64) -> Arc<Mutex<bool>> {
        let mut all = self.tallies.lock().unwrap();
        if all.len() == all.capacity() {
            all.retain(|_, tally| tally.strong_count() > 0);
            let kept = all.len();
            all.reserve(kept);
        }
        let tally = all.get(&number).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(number, Arc::downgrade(&tally));
        tally
    }

    /// Takes a file that has just been opened, which has checked the permission, and gives the one to use.
    pub fn join(&self, number: u64, file: Arc<File>, flags: OFlags) -> io::Result<Arc<Pooled>> {
        if !flags.contains(OFlags::PATH) && nfs::holds(&file) {
            // Its users cannot each switch that on and off.
            nfs::set_uncached(&file, true)?;
        }
        let key = (number, flags & (OFlags::RWMODE | OFlags::PATH), name_of(&*file));
        let known = self.descriptors.lock().unwrap().get(&key).and_then(Weak::upgrade);
        if let Some(known) = known.filter(|known| exists(&known.file)) {
            return Ok(known);
        }
        let mut all = self.descriptors.lock().unwrap();
        if all.len() == all.capacity() {
            all.retain(|_, pooled| pooled.strong_count() > 0);
        }
        let pooled = Arc::new(Pooled { key: key.clone(), file });
        all.insert(key, Arc::downgrade(&pooled));
        Ok(pooled)
    }

    /// Gives a descriptor that nobody else has. Locks and the errors of writes go with a descriptor.
    pub fn leave(&self, pooled: &Arc<Pooled>) -> io::Result<Arc<File>> {
        let mut all = self.descriptors.lock().unwrap();
        if Arc::strong_count(pooled) > 1 {
            drop(all);
            return Ok(reopen(&pooled.file, pooled.key.1)?.into());
        }
        if all.get(&pooled.key).is_some_and(|listed| listed.as_ptr() == Arc::as_ptr(pooled)) {
            all.remove(&pooled.key);
        }
        drop(all);
        if nfs::holds(&pooled.file) {
            nfs::set_uncached(&pooled.file, false)?;
        }
        Ok(pooled.file.clone())
    }
}

/// An NFS 3 server does not know that a file is open. Once it is removed, it gives its number to the next.
fn exists(file: &File) -> bool {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::BASIC_STATS).is_ok()
}
