//! Fills the stores while the job runs: old states before each change, and the answers that the job gets.
//!
//! Each writer has a [`Recorder`](recorder::Recorder). The console adds the open files at a snapshot, syncs, and merges.

pub mod answers;
pub mod baseline;
pub mod calls;
pub mod checksummer;
pub mod disk_space;
pub mod durability;
pub mod interval_writer;
pub mod lock_recorder;
pub mod merging;
pub mod open_files;
pub mod own_disk;
pub mod recorder;
pub mod relay;
pub mod replay_gate;
pub mod stamps;
pub mod store_writer;
pub mod touched;
pub mod walk;
pub mod writer;
