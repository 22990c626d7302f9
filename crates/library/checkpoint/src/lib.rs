//! Stops a process, copies it, and resumes the copy, with no root.
//!
//! The process does the work itself. [`survey`] says whether it can move. [`freeze`] parks the other
//! threads in a signal handler, copies the kernel's state into memory, and writes that memory to a
//! socket. On the target a small program without a C library (`restorer/`) rebuilds the address
//! space and jumps back into [`freeze`], which starts the threads and gives the new kernel its state.
#![allow(unsafe_code)]
// A failure carries its text inline, because there is no heap to box it on.
#![allow(clippy::result_large_err)]

mod ahead;
mod attributes;
mod birth;
pub mod carrier;
mod clock;
mod commands;
mod context;
mod cpu;
mod descriptors;
mod directory;
mod dump;
mod executable;
pub mod file_trips;
mod freeze;
mod handlers;
mod identity;
mod interrupted;
mod inventory;
mod landlock;
mod lending;
mod libraries;
mod list;
mod mappings;
mod parking;
mod process;
mod procfs;
mod protections;
mod renamed;
mod replaced;
mod scheduling;
mod segments;
mod shared;
mod signals;
mod stacks;
mod steady_ids;
mod stretching;
mod survey;
mod system_v;
pub mod temporary;
mod thread;
mod time_limit;
mod timers;
mod tracer;
mod tree;
mod usage;
mod vectors;
mod verdict;
mod views;
mod waiters;

pub use birth::filters::filters_variable;
pub use birth::{NEW_IDS_VARIABLE, Needs, note_own_filter, streams_variable};
pub use clock::{now, process_time, program_time, with_raw_offset};
pub use commands::{Fork, before_command, without_forks};
pub use cpu::{BASELINE_VARIABLE, Cpu, UnknownFeature};
pub use descriptors::{
    WAITING, eviction_byte, note_name_listing, note_ownerless_lock, note_told_place,
};
pub use freeze::{Outcome, freeze};
pub use identity::{
    DIRECTORIES_VARIABLE, DISKS_VARIABLE, InheritedNumbers, StatTarget, Translation,
    is_among_moved, is_static,
};
pub use interrupted::continuation::Continuation;
pub use inventory::{Assumption, Files, HeldLock, MappedFile, OpenFile, Usage};
pub use landlock::note_landlock;
pub use mappings::mappings_of_same_file;
pub use process::has_moved;
pub use segments::holdings::{Holding, Role};
pub use segments::{has_shared_memory, note_inheriting_mutex, note_shared_memory};
pub use stacks::signal_bytes;
pub use steady_ids::with_steady_id;
pub use stretching::note_stretched;
pub use survey::{Review, Survey, review, review_again, survey};
pub use system_v::{SystemV, SystemVUse, history as system_v_history};
pub use temporary::{note_named, note_opened, note_renamed};
pub use time_limit::follow_time_limit;
pub use tree::{PMI_DESCRIPTOR, note_loaded, watch_relatives};
pub use usage::bequest::TimesBefore;
pub use usage::{Account, Spent, note_collected, start_thread_at_zero};
pub use waiters::lock_waiters;
