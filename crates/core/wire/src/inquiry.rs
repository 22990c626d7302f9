//! How a command puts a question to all of a job's ranks on one node, or to the node itself.

use serde::{Deserialize, Serialize};

use crate::local::Question;
use crate::{HostId, JobId, MemberId, SnapshotId};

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
    /// The jobs whose images are on its shelf, as a `Vec<Shelved>`.
    Shelf,
    /// The directories with temporary files that could not go back to their first node, as a `Vec<String>`.
    Undelivered,
}

/// What a node has on its shelf of one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shelved {
    pub job: JobId,
    /// Emptied registrars give the job's own id to another.
    pub first_console: HostId,
    pub newest: SnapshotId,
}

impl Shelved {
    /// The name of a job's directory on a shelf.
    pub fn directory_name(first_console: HostId) -> String {
        format!("job-{:016x}", first_console.0)
    }

    /// The reverse of [`Self::directory_name`].
    pub fn first_console_of(directory_name: &str) -> Option<HostId> {
        u64::from_str_radix(directory_name.strip_prefix("job-")?, 16).ok().map(HostId)
    }
}
