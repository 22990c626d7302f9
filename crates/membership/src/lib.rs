//! The epoch protocol and a job's life, with no I/O and no clock.
//!
//! The registrars keep a log of [`Event`]s, and a [`Job`] is what that log adds up to. Each node
//! compares its copy of the job with its own processes ([`review`]), does what is missing and says
//! how things stand in a [`Report`]. Relays fold a domain's reports into one, and the leading
//! registrar reads them and logs the next event. A report holds for exactly one version of a job,
//! so nothing is ever decided on a fact from another time.

mod attempt;
mod ending;
mod event;
mod job;
mod node;
mod notice;
mod participant;
mod report;

pub use attempt::{Attempt, Outcome, Phase, Resize, Spawn, Token, Verdict};
pub use ending::{Cause, Death, Ending, Exit};
pub use event::{Event, Misfit};
pub use job::{Job, Leaver, Life, MEMBERS_MAX, Mark};
pub use node::{Incarnation, NodeEntry, NodeInfo};
pub use participant::{Action, CopyId, Facts, MoveStep, Mover, Process, Review, Transfer, review};
pub use report::{Finding, Report};
