//! Resize commands, and the epochs that they make.

use serde::Deserialize;

use crate::{Finished, Lab, eventually};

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

    /// As [`Lab::resize`], but waits for an outcome that is *pending* to settle.
    #[track_caller]
    pub fn resize_and_settle(&self, job: &str, line: &str) -> Resize {
        const PENDING: i32 = 4;
        let Resize(mut finished) = self.resize(line);
        if finished.code == PENDING {
            let inquiry = format!("--json status {job} --request {}", finished.json()["request"]);
            eventually("the resize settles", || {
                finished = self.causeway(&inquiry);
                finished.code != PENDING
            });
        }
        Resize(finished)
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
