//! Takes a job's files back to how they were at a snapshot.
//!
//! Each of the job's directories has a hidden *store*, with one *interval* for each snapshot that is
//! still needed. Before the job first changes a name, a size or a block after a snapshot, the writer's
//! [`Recorder`] puts the old state into that interval. Of several writers the first wins, by the file
//! system's own atomic `link`, and none changes anything until a record exists. So writers need no locks
//! and no messages, may die at any instant, and the records of an interval need no order.
//!
//! The console's [`Journal`] opens intervals, merges those that no snapshot needs, and rolls back.
//! See `journal/undoing-files.md`.

mod attributes;
mod clash;
mod disk;
mod interval;
mod journal;
mod ledger;
mod past;
mod record;
mod recorder;
mod restore;
mod store;

pub use causeway_watch::STORE_PREFIX;
pub use disk::is_local;
pub use journal::{Journal, Undone};
pub use recorder::{Places, Recorder, Refusal};
pub use store::is_store;
