//! Decides what a job's file calls mean for its moves and rollbacks. It does no I/O and reads no clock: callers
//! bring what the disk has said, and carry the verdicts out.

mod answer;
mod claims;
mod listing;
mod progress;
mod read_set;
mod stand_ins;
pub mod system;

pub use answer::{Answer, FileId, Question, Version};
pub use claims::{
    Access, Claim, ClaimMode, Claimant, Claims, Clash, DirectoryId, Grant, Request, Table,
    TemporaryName,
};
pub use listing::{EntryKind, Listing};
pub use progress::{Progress, Work};
pub use read_set::{Edited, Original, ReadSet, Records, Replay};
pub use stand_ins::{StandIns, may_vary};
