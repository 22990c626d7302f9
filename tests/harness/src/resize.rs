//! Resize commands, and the epochs that they make.

use serde::Deserialize;

use crate::{Finished, Lab};

/// How a resize command ended.
#[derive(Clone, Debug)]
pub struct Resize(pub Finished);

impl Resize {
    /// Requires *done*, and gives the new epoch.
    #[track_caller]
    pub fn done(self) -> u64 {
        let json = self.0.succeeded().json();
        assert_eq!(json["outcome"], "done");
        json["epoch"].as_u64().expect("a resize that is done names its epoch")
    }

    #[track_caller]
    pub fn refused(self) -> Finished {
        let finished = self.0.exited(3);
        assert_eq!(finished.json()["outcome"], "refused");
        finished
    }
}

/// One rank of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Seat {
    pub rank: u32,
    pub member: String,
    pub domain: String,
    pub node: String,
}

impl Lab {
    /// Runs a command such as `join JOB east:2` to its end.
    #[track_caller]
    pub fn resize(&self, line: &str) -> Resize {
        Resize(self.causeway(&format!("--json {line}")))
    }

    /// The ranks of each of a job's epochs.
    #[track_caller]
    pub fn epochs(&self, job: &str) -> Vec<Vec<Seat>> {
        #[derive(Deserialize)]
        struct Epoch {
            ranks: Vec<Seat>,
        }
        let json = self.causeway(&format!("--json epochs {job}")).succeeded().json();
        let epochs: Vec<Epoch> = serde_json::from_value(json).unwrap();
        epochs.into_iter().map(|epoch| epoch.ranks).collect()
    }

    /// The ranks of a job's newest epoch.
    #[track_caller]
    pub fn seats(&self, job: &str) -> Vec<Seat> {
        self.epochs(job).pop().expect("a job has an epoch")
    }
}
