//! A job's files, from afar.
//!
//! The `run` command serves the job's directories ([`Server`]). A node that does not see them mounts
//! them at the same paths, in a process of its own that outlives its agent ([`mount`]). Files that
//! nobody is changing, and programs, are read in blocks through a cache in each domain's relays.

mod blocks;
mod cache;
mod census;
mod descriptors;
mod home;
pub mod listener;
mod lock_waits;
mod programs;
mod protocol;
mod remote;
mod sight;
mod trust;
mod watchlist;

pub use blocks::{Fetcher, serve_domain, write_block};
pub use home::{
    Marker, MountTable, Mounts, Scope, Server, Share, Trouble, is_key, links_on_the_way, real_path,
};
pub use lock_waits::LockWaiter;
pub use programs::{CodeFetcher, CodeFile, CodeLocation};
pub use protocol::{BlockKey, MountRequest, SESSION_SERVICE};
pub use remote::{MountPlan, UNCOVERED, VIEW_SOCKET, id_maps, lies_in_view, mount, renew_local};
pub use trust::TrustMark;
pub use watchlist::{GuardPlan, Inquiry, LEASE_SERVICE, LeaseGuard, Survey, Touch, Watchlist};
