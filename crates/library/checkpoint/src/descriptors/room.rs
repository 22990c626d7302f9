//! Free descriptor numbers, for a process that has used most of those that its soft limit allows.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::shared::image::OPENINGS_MAX;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, failure};

/// A batch of files, each of which may be open twice, and the streams.
const SPARE_MIN: usize = 2 * OPENINGS_MAX + 8;

/// The soft limit is the hard one until this is dropped. No other thread may run.
pub struct Room(Rlimit);

impl Room {
    pub fn widen() -> Result<Room, Failure> {
        let limit = getrlimit(Resource::Nofile);
        let widened = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        widened.or_cannot("raise its limit on open files").map(|()| Room(limit))
    }

    /// Refuses if a new copy with so many descriptors could not be built.
    pub fn require(&self, count: usize) -> Result<(), Failure> {
        match self.0.maximum.filter(|&hard| (count + SPARE_MIN) as u64 > hard) {
            Some(hard) => Err(failure!(
                "it has {count} files open, and a copy needs {SPARE_MIN} more than that; raise \
                 `ulimit -Hn` from {hard}"
            )),
            None => Ok(()),
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        // Lowering a soft limit is always allowed.
        let _ = setrlimit(Resource::Nofile, self.0);
    }
}
