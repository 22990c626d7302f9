//! Keeps a rank's temporary directories true across moves and rollbacks, from outside the rank.
//!
//! The rank carries its own files in its image. Before it is copied, its agent takes a [`Census`] of all
//! the other names there. Its keeper's [`Guard`] then sees each path that the rank or a command uses. It stops
//! the job if that is a name which stayed behind, and keeps a [`Journal`] of what the job makes, by which
//! a rollback removes just that. What has changed on other nodes since the census, it learns from their [`Testimony`].
//! See `journal/temporary-files.md`.

mod agent;
mod census;
mod counted;
mod directories;
mod excerpt;
mod guard;
mod holders;
mod instance;
mod journal;
mod lease;
mod left_behind;
mod likeness;
mod marks;
mod notices;
mod origin;
mod removal;
mod resolver;
mod store;
mod testimony;
mod users;

pub use agent::{AgentPlan, Inquiry, Request};
pub use causeway_checkpoint::temporary::Gate;
pub use census::{Census, Ledger};
pub use directories::Directories;
pub use excerpt::{Excerpt, Reading};
pub use guard::{Guard, Objection, Plan};
pub use instance::{Covered, Footprint, Instances, Root};
pub use journal::Journal;
pub use likeness::Comparison;
pub use notices::Intention;
pub use origin::{Origin, Ticket};
pub use removal::Removal;
pub use testimony::{Report, Testimony, Topic};
