//! Shows a keeper each file call of its rank, and of whatever the rank starts, before the call runs.
//!
//! The rank puts a seccomp filter on itself ([`submit`]) and hands the filter's listener to its keeper
//! ([`Watcher`]). The kernel then holds each chosen system call until the keeper has looked at it. The
//! call itself runs in the rank. The keeper may read what a write carries, and answers only those calls
//! that would show the undo journal. This is no sandbox: a program
//! that changes a path while the call waits is not caught. See `journal/seeing-file-calls.md`.

mod call;
mod caller;
mod conceal;
pub mod container;
mod decode;
mod disk;
mod filter;
mod groups;
mod handover;
mod held;
mod kept;
mod listener;
mod listings;
mod lock_waiter;
pub mod mounted;
pub mod mounts;
mod naming;
pub mod nfs;
mod open_for;
mod order;
mod passes;
mod permit;
mod process;
mod quota;
mod returning;
mod role;
mod shield;
mod status;
mod thread;
mod trace;
mod turns;
mod unwatched;
mod users;
mod waiting_call;

pub use call::contact::Peer;
pub use call::payload::Payload;
pub use call::signalling::{
    Handler, NOBODYS_SIGNALS, Receiver, Sender, Signal, SignalCall, Taken, report_signal,
};
pub use call::{Call, Edit, Found, handle_of, is_dead_end, is_local, is_unwritable};
pub use disk::{BootId, Disk, SHARED_DISKS, is_shared_disk};
pub use filter::{Watched, kernel_holds_callers};
pub use groups::{NewOwner, UNMAPPED, appoint_deputy, change_and_read_owner, real_owner};
pub use handover::{Watcher, is_watched, submit};
pub use kept::{ANNEX_PREFIX, KEPT_PREFIX, STORE_PREFIX, Stores, has_own_name};
pub use listener::Observer;
pub use naming::{AccessMode, CallKind, Intent, Naming};
pub use open_for::OpenFor;
pub use order::{Listed, ORDER_PREFIX, WholeListing, order_place};
pub use passes::Passes;
pub use permit::{PERMIT_LIFETIME, Permit};
pub use process::ProcessStatus;
pub use quota::{Room, Share};
pub use role::Role;
pub use shield::{is_shielded, shield_from_signals};
pub use thread::Progress;
pub use unwatched::{
    OWN_SEND, PASS, bind_unwatched, fstat_unwatched, list_unwatched, lstat_unwatched,
    open_directory_unwatched, protect_watched, read_link_unwatched, stat_unwatched, unwatched,
};
pub use users::Users;
pub use waiting_call::WaitingCall;
