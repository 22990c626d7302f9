//! Takes a job's files back to how they were at a snapshot.
//!
//! Each of the job's directories has a hidden *store*, with one *interval* for each snapshot that is
//! still needed. Before the job first changes a name, a size or a block after a snapshot, the writer's
//! [`Recorder`] puts the old state into that interval. Of several writers the first wins, by the file
//! system's own atomic `link`, and none changes anything until a record exists. So writers need no locks
//! and no messages, may die at any instant, and the records of an interval need no order. Each writer's
//! *intent log* says what came of its calls, by which a rollback knows the job's changes from others'.
//!
//! The console's [`Journal`] opens intervals, merges those that no snapshot needs, and rolls back.
//! See `journal/undoing-files.md`.
//!
//! Imports run one way. Each module uses only those that its row names.
//!
//! | Module | Job | Uses |
//! |---|---|---|
//! | `base` | The stores, their records, and file operations | |
//! | `recording` | Saves old states and notes answers while the job runs | `base` |
//! | `validating` | Decides whether a rollback may run, and changes none of the job's files | `base` |
//! | `restoring` | Puts the files back, and records that it has | All three |
//! | `journal` | The console's calls, over all of a job's stores | All four |

mod base;
mod journal;
mod recording;
mod restoring;
mod validating;

pub use base::disk::is_store;
pub use base::locks::ranges::{BYTE_MAX, LockLine, overlap};
pub use base::looks::Seen;
pub use base::open_list::OpenFile;
pub use base::scope::UndoScope;
pub use causeway_access::{Question, may_vary, system};
pub use causeway_watch::{STORE_PREFIX, is_local};
pub use journal::{ChangedInput, Journal, Obstacle, Replaced, Undone};
pub use recording::baseline::{Baseline, ChangedAhead};
pub use recording::calls::{Caller, Refusal};
pub use recording::lock_recorder::{LockProblem, LockRecorder};
pub use recording::own_disk::note_open_on_own_disk;
pub use recording::recorder::Recorder;
pub use recording::relay::RelayedNote;
pub use restoring::stale_caches::forget_undone;
pub use validating::lock_bridge::Bridge;
