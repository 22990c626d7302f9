//! What a node knows of one file, and for how long it may answer from that.
//!
//! Knowledge is *current* for a rank until it hears from another node, since only a message can tell a rank that a file
//! has changed. Processes outside the job send no messages, so time ends it too.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use causeway_fence::{Fence, Horizon, Stamp};

use super::extents::Extents;
use crate::protocol::{BlobId, Digest, Stat, VERIFIED_BYTES_MAX, WritePosition, now_since_1970};

/// The longest that a change by a process outside the job goes unseen.
pub const TRUST_TIME: Duration = Duration::from_secs(1);

/// One file's share of the node's memory. A longer one is read back through the caches of blocks.
const KEPT_BYTES_MAX: usize = 32 << 20;

/// When a question was put to home, or a change was made here.
#[derive(Clone, Copy)]
pub struct Asked {
    pub stamp: Stamp,
    pub time: Instant,
}

impl Asked {
    pub fn now(fence: &Fence) -> Self {
        Self { stamp: fence.stamp(), time: Instant::now() }
    }

    pub fn is_current(&self, horizon: Horizon) -> bool {
        horizon.is_lenient || horizon.admits(self.stamp) && self.time.elapsed() < TRUST_TIME
    }

    /// Whether to ask again in the background, so that a steady user never has to wait.
    pub fn is_ageing(&self) -> bool {
        self.time.elapsed() > TRUST_TIME / 2
    }
}

/// A file as home described it, with this node's changes since.
pub struct Knowledge {
    pub stat: Stat,
    pub asked: Asked,
    /// Names its contents in the caches, while this node has not changed them.
    pub blob: Option<BlobId>,
    pub extents: Extents,
    pub is_renewing: bool,
    /// Present while its times are by this node's clock. Home stamps a change when that arrives.
    pub stamped_here: Option<Instant>,
}

impl Knowledge {
    pub fn new(stat: Stat, blob: Option<BlobId>, asked: Asked) -> Self {
        let extents = if stat.size == 0 { Extents::whole() } else { Extents::default() };
        Self { stat, asked, blob, extents, is_renewing: false, stamped_here: None }
    }

    /// Takes home's word, and says whether the file is as it was known. The times prove that only for a
    /// version that had a blob, since two changes within one step of the clock leave the same times.
    pub fn update(&mut self, stat: Stat, blob: Option<BlobId>, asked: Asked) -> bool {
        let is_same_version = self.stat.version() == stat.version();
        let is_verified = self.asked.stamp == asked.stamp;
        if is_same_version && (self.blob.is_some() || is_verified) {
            self.confirm(stat, asked);
            self.blob = blob.or(self.blob);
        } else {
            *self = Self::new(stat, blob, asked);
        }
        is_same_version
    }

    /// Home has found the contents to be the ones here.
    pub fn confirm(&mut self, stat: Stat, asked: Asked) {
        self.blob.take_if(|_| self.stat.version() != stat.version());
        (self.stat, self.asked, self.is_renewing) = (stat, asked, false);
        self.stamped_here = None;
    }

    /// Whether all of the file is here, and home can check that quickly.
    pub fn is_verifiable(&self) -> bool {
        self.extents.is_whole() && self.stat.size <= VERIFIED_BYTES_MAX && self.stat.is_regular()
    }

    pub fn digest(&self) -> Option<Digest> {
        let contents = self.is_verifiable().then(|| self.extents.read(0..self.stat.size))??;
        Some(Digest::of(&contents))
    }

    /// Says `false` if the effect cannot be told here.
    pub fn write(&mut self, position: &WritePosition, bytes: &Bytes) -> bool {
        let offset = match position {
            WritePosition::At(offset) => *offset,
            WritePosition::End => self.stat.size,
            WritePosition::Runs(..) => return false,
        };
        self.extents.write(offset, bytes.clone());
        if self.extents.cost() > KEPT_BYTES_MAX {
            self.extents = Extents::default();
        }
        self.change(self.stat.size.max(offset + bytes.len() as u64));
        true
    }

    pub fn resize(&mut self, size: u64) {
        self.extents.truncate(size);
        self.change(size);
    }

    fn change(&mut self, size: u64) {
        let now = now_since_1970().max(self.stat.changed);
        self.stat = Stat {
            size,
            blocks: size.div_ceil(512),
            modified: (SystemTime::UNIX_EPOCH + now).into(),
            changed: now,
            ..self.stat
        };
        (self.blob, self.stamped_here) = (None, Some(Instant::now()));
    }
}
