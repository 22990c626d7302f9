//! A whole cluster on one machine: firewalled domains of namespaces, joined by delay lines.
//!
//! A lab is one tree of processes. Its [`supervisor`] is process 1 of a PID namespace, owns the
//! networks and runs the delay lines and disks. Each host has a [`host`] process, which is process 1 of a
//! nested PID namespace and starts whatever runs there. Nothing has a name outside the lab's
//! directory, so the end of the supervisor is the end of everything. [`Lab`] is the handle that
//! talks to both.

mod daemons;
mod devices;
mod directory;
mod disk;
mod exec;
mod files;
mod handle;
pub mod host;
mod line;
mod namespace;
mod network;
mod plan;
mod protocol;
mod rates;
pub mod supervisor;
mod thread;
mod tool;

pub use directory::Directory;
pub use handle::{Lab, Starting};
pub use line::{Adjustment, Conditions, Counters, Cut, LinkReport};
pub use plan::{DomainSize, Host, HostKind, Options, Plan, REGISTRAR_PORT, RELAY_PORT};
pub use protocol::{HostReport, Target};
pub use rates::Rates;
