//! Tells the descriptors that would stop a move from those that only looked so for a moment.
//!
//! The process runs during a survey, so a list may have one end of a pair or a pipe whose other end was made just
//! after it, or closed just before. An obstacle counts only if the same descriptor is one in every list.

use std::os::fd::RawFd;
use std::time::Duration;

use super::each_living;
use crate::birth::Inode;
use crate::descriptors::{self, Descriptor};
use crate::list::List;
use crate::shared::text::Failure;
use crate::tree::Relative;

/// Before each further list. On a crowded node a thread may wait long between two calls of `close`.
const PAUSES_MS: [u64; 4] = [1, 5, 25, 125];

/// The rank's descriptors, and then the ends of pipes and sockets that its relatives have.
pub struct Listing {
    pub ends: List<Descriptor>,
    own_count: usize,
}

impl Listing {
    fn take(ours: &[RawFd], relatives: &[Relative]) -> Result<Listing, Failure> {
        let mut ends = descriptors::list(ours)?;
        let own_count = ends.len();
        each_living(relatives, |relative| relative.add_ends(&mut ends))?;
        Ok(Listing { ends, own_count })
    }

    pub fn own(&self) -> &[Descriptor] {
        &self.ends[..self.own_count]
    }

    fn obstacles(&self, relatives: &[Relative]) -> Result<Vec<Obstacle>, Failure> {
        let mut found = Vec::new();
        let mut add = |it: &Descriptor, cause| {
            found.push(Obstacle { descriptor: (it.number, it.inode), cause });
        };
        each_living(relatives, |relative| {
            relative.each_foreign_socket(&self.ends, |it, cause| add(it, relative.blame(cause)))
        })?;
        for descriptor in self.own() {
            if let Some(Err(cause)) =
                descriptor.path().map(|it| descriptor.classify(&it, &self.ends))
            {
                add(descriptor, cause);
            }
        }
        Ok(found)
    }
}

struct Obstacle {
    descriptor: (RawFd, Inode),
    cause: Failure,
}

/// Gives the last list, and the obstacles that have lasted. The stop finds any that this misses.
pub fn judge(ours: &[RawFd], relatives: &[Relative]) -> Result<(Listing, Vec<Failure>), Failure> {
    let mut listing = Listing::take(ours, relatives)?;
    let mut suspects = listing.obstacles(relatives)?;
    for pause in PAUSES_MS {
        if suspects.is_empty() {
            break;
        }
        std::thread::sleep(Duration::from_millis(pause));
        listing = Listing::take(ours, relatives)?;
        let present = listing.obstacles(relatives)?;
        suspects.retain(|old| present.iter().any(|new| new.descriptor == old.descriptor));
    }
    Ok((listing, suspects.into_iter().map(|obstacle| obstacle.cause).collect()))
}
