//! The directories that mounts work in, held open so that they can be found after a rename.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;
use std::time::Instant;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::tree::{Tree, name_of};
use crate::protocol::Stat;

/// Each takes one of the console's descriptors. One that has been let go counts as removed if it is renamed.
const HELD_MAX: usize = 1024;

/// By number, with the time of the last use.
#[derive(Default)]
pub struct Directories(Mutex<HashMap<u64, (File, Instant)>>);

impl Directories {
    /// Fails with `ESTALE` unless the directory of this number is still at this path.
    pub fn check(&self, tree: &Tree, path: &OsStr, number: u64) -> io::Result<()> {
        let directory = match tree.open(path, OFlags::PATH, Mode::empty()) {
            Ok(directory) => File::from(directory),
            // The request itself is refused, with the cause.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(()),
            Err(_) => return Err(Errno::STALE.into()),
        };
        let metadata = directory.metadata()?;
        if !metadata.is_dir() || Stat::from(&metadata).number() != number {
            return Err(Errno::STALE.into());
        }
        let mut held = self.0.lock().unwrap();
        held.insert(number, (directory, Instant::now()));
        if held.len() > HELD_MAX {
            let oldest = held.iter().min_by_key(|(_, (_, used))| *used).map(|(&number, _)| number);
            held.retain(|&number, _| Some(number) != oldest);
        }
        Ok(())
    }

    /// The present path of each that is still served.
    pub fn whereabouts(&self, tree: &Tree) -> Vec<(u64, OsString)> {
        let place = |(&number, (directory, _)): (&u64, &(File, Instant))| {
            let path = name_of(directory);
            let exists = directory.metadata().is_ok_and(|found| found.nlink() > 0);
            (exists && tree.holds(&path) && !tree.is_private(&path)).then(|| (number, path.into()))
        };
        self.0.lock().unwrap().iter().filter_map(place).collect()
    }
}
