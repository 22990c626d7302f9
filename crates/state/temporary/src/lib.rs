//! Keeps a host's temporary directories true across moves and rollbacks, from outside its ranks.
//!
//! A rank carries its own files in its image, and away from its first node it has its host's [`Instances`] in place
//! of the node's directories. Its keeper's [`Guard`] sees each path that it or a command uses, and asks two questions.
//! Has a rank written that elsewhere? The console's table says, by the claims that each node keeps in a [`ClaimLog`].
//! Has a job script put it on the first node? A [`Census`] and that node's [`Report`] say. The guard also keeps a
//! [`Journal`] of what the job makes, by which a rollback removes just that. Its [`TemporaryLayout`] says where a
//! process finds the ranks' files. See `journal/temporary-files.md`.

mod agent;
mod answers;
mod aside;
mod census;
mod claim_log;
mod counted;
mod delivery;
mod directories;
mod discarding;
mod disk_report;
mod footprint;
mod guard;
mod instance;
mod inventory;
mod journal;
mod layout;
mod left_behind;
mod marks;
mod open_copies;
mod open_files;
mod origin;
mod originals;
mod own_disk;
mod report;
mod resolver;
mod scratch;
mod store;
mod suspension;

pub use agent::{AgentPlan, Answer, Application, ObjectName, Request, Ruling, serve_owner};
pub use aside::SetAside;
pub use causeway_checkpoint::temporary::{Gate, OWN_DISK_OBSTACLE, Site};
pub use census::{Census, Ledger};
pub use claim_log::ClaimLog;
pub use delivery::{Leftovers, Piece, Receipts, Refusal, Sender};
pub use directories::Directories;
pub use discarding::{Closing, holds_data};
pub use disk_report::{DiskReport, DiskTopic};
pub use footprint::Footprint;
pub use guard::{Guard, Objection, Plan, announcement};
pub use instance::{Covered, Instances};
pub use inventory::Inventory;
pub use journal::Journal;
pub use layout::TemporaryLayout;
pub use open_copies::OpenCopies;
pub use origin::{Origin, Ticket};
pub use originals::Original;
pub use own_disk::DiskList;
pub use report::{Report, Topic};
pub use scratch::{COMMON, Scratch, provide_scratch, real_path};
