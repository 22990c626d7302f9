//! How a command puts a question to all of a job's ranks on one node, or to the node itself.

use serde::{Deserialize, Serialize};

use crate::local::Question;
use crate::{JobId, MemberId};

/// The agent's service. A stream carries one [`Inquiry`] and then one [`Answers`]. Only operators may ask.
pub const SERVICE: &str = "inquiry";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    pub job: JobId,
    pub question: Question,
}

/// A rank that is stopped, or has not called `MPI_Init`, is missing.
pub type Answers = Vec<(MemberId, Vec<u8>)>;

/// The same for a [`NodeQuestion`] and the bytes of its answer.
pub const NODE_SERVICE: &str = "node";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeQuestion {
    /// The memory that arriving ranks could use, as a `u64`.
    FreeBytes,
    /// Ends a drain that the node began itself. The answer is a `Result<(), String>`.
    Undrain,
    /// Its speed, and the load of all jobs but this one, as placement's `NodeReading`.
    Condition(JobId),
}
