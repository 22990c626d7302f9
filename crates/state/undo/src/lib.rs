//! Takes a job's files back to how they were at a snapshot.
//!
//! Each of the job's directories has a hidden *store*, with one *interval* for each snapshot that is
//! still needed. Before the job first changes a name, a size or a block after a snapshot, the writer's
//! [`Recorder`] puts the old state into that interval. Of several writers the first wins, by the file
//! system's own atomic `link`, and none changes anything until a record exists. So writers need no locks
//! and no messages, may die at any instant, and the records of an interval need no order. Each writer's
//! *ledger* says what came of its calls, by which a rollback knows the job's changes from others'.
//!
//! The console's [`Journal`] opens intervals, merges those that no snapshot needs, and rolls back.
//! See `journal/undoing-files.md`.

mod account;
mod aside;
mod attributes;
mod baseline;
mod boots;
mod caches;
mod checksums;
mod clash;
mod directory_times;
mod disk;
mod durability;
mod identity;
mod inputs;
mod interval;
mod journal;
mod keeping;
mod layout;
mod ledger;
mod link_record;
mod listing_order;
mod locks;
mod moves;
mod old_bytes;
mod open_files;
mod other_writers;
mod own_disk;
mod page;
mod parking;
mod passage;
mod past;
mod places;
mod plan;
mod present;
mod record;
mod recorder;
mod remains;
mod renewal;
mod restore;
mod retrieval;
mod rollback;
mod room;
mod stamps;
mod store;
mod touched;
mod unpacking;
mod writer;

pub use baseline::{Baseline, ChangedAhead};
pub use caches::forget_undone;
pub use causeway_access::{Question, may_vary, system};
pub use causeway_watch::{STORE_PREFIX, is_local};
pub use inputs::{RelayedNote, Seen};
pub use journal::{ChangedInput, Journal, Obstacle, Replaced, Undone};
pub use locks::{BYTE_MAX, Bridge, Claims, LockLine, Snag, overlap};
pub use open_files::OpenFile;
pub use own_disk::note_open_on_own_disk;
pub use places::Places;
pub use recorder::{Caller, Recorder, Refusal};
pub use store::is_store;
