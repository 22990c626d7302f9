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
    /// Whether a survey also says what its rank's memory would be coded to. That takes longer than all the rest.
    pub samples_memory: bool,
}

impl Inquiry {
    pub fn new(job: JobId, question: Question) -> Self {
        Self { job, question, samples_memory: false }
    }
}

/// A rank that is stopped, or has not called `MPI_Init`, is missing.
pub type Answers = Vec<(MemberId, Vec<u8>)>;

/// What stands in a rank's queues, in messages. It follows the `Wait` in the answer to [`Question::Waits`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queues {
    /// They have come, and no receive has taken them.
    pub unreceived: u64,
    /// They are posted, and have not left.
    pub unsent: u64,
    /// They have left.
    pub unconfirmed: u64,
    /// Their sends wait for a receiver that is behind.
    pub paced: u64,
    /// They have stood in a queue on their way to it, since it last had 2 s with none.
    pub congested: u64,
}

/// How many peers a rank sends to without its agent. It follows [`Queues`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DirectPeers {
    pub udp: u32,
    pub verbs: u32,
}

/// As [`SERVICE`], for a [`NodeQuestion`] and the bytes of its answer.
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
