//! Carries out a rollback that has been validated: [prepares](preparing) it, [runs](rollback) it, and
//! [hands over](replay_state) to the replay.

pub mod aside;
pub mod copies;
pub mod lost_locks;
pub mod moves;
pub mod old_bytes;
pub mod order;
pub mod passage;
pub mod preparing;
pub mod replay_state;
pub mod restorer;
pub mod rollback;
pub mod room;
pub mod stale_caches;
