//! What the user asked to run.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{HostId, NodeId, stored};

/// The most ranks of one job on one node, whose shared memory has a place for each.
pub const NODE_RANKS_MAX: usize = 2047;

/// The part of a job that never changes, but for its mode of sending and its allowances.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobSpec {
    pub name: String,
    /// The `run` command. It takes the ranks' output, and gives their input, environment and files,
    /// none of which belong in a replicated log.
    pub console: HostId,
    /// The parts of the command line, between colons.
    pub programs: Vec<Program>,
    pub settings: RankSettings,
    /// The policy that it starts with.
    #[serde(deserialize_with = "stored::since_4")]
    pub snapshots: SnapshotPolicy,
    /// The nodes at home that it was started on by name. With none, it may use all of home's.
    #[serde(deserialize_with = "stored::since_4")]
    pub allocation: BTreeSet<NodeId>,
    #[serde(deserialize_with = "stored::since_7")]
    pub allowances: Box<Allowances>,
}

/// What the user has declared harmless, where Causeway cannot know. They only grow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Allowances {
    /// `--feed`: absolute paths that others change while the job runs.
    pub feeds: BTreeSet<OsString>,
    /// `--may-repeat`: where a replay may send again.
    pub may_repeat: BTreeSet<String>,
    /// `--kill-leftovers`: the commands that a rank leaves running do no work that matters.
    pub kill_leftovers: bool,
}

/// The value of `--may-repeat` that covers any address.
pub const ALL_ADDRESSES: &str = "all";

/// Whether a value of `--may-repeat` covers an address. A host covers all its ports, and a directory all that is below it.
pub fn covers(allowed: &str, address: &str) -> bool {
    [ALL_ADDRESSES, address].contains(&allowed)
        || allowed.starts_with('/') && Path::new(address).starts_with(allowed)
        || address.parse().is_ok_and(|it: SocketAddr| allowed.parse() == Ok(it.ip()))
}

impl Allowances {
    /// Whether a copy of a rank may miss what is sent to a port of its own.
    pub fn may_miss(&self, port: SocketAddr) -> bool {
        self.may_repeat.iter().any(|allowed| covers(allowed, &port.to_string()))
    }

    /// Those of both.
    pub fn and(&self, more: &Self) -> Self {
        Self {
            feeds: &self.feeds | &more.feeds,
            may_repeat: &self.may_repeat | &more.may_repeat,
            kill_leftovers: self.kill_leftovers || more.kill_leftovers,
        }
    }
}

/// When a fixed-size job is copied, so that it can outlive its nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotPolicy {
    #[default]
    Off,
    /// From when it first has a rank outside home, at a period that costs under 1% of its time.
    Auto,
    /// From its start, with this long between one snapshot and the next.
    Every(Duration),
}

/// One command that ranks run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Program {
    pub path: OsString,
    pub arguments: Vec<OsString>,
    pub directory: OsString,
    /// The value of `MPI_APPNUM`.
    pub number: u32,
}

/// The options of `run` that the library acts on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankSettings {
    pub elastic: bool,
    pub sends: SendMode,
    pub send_timeout: Option<Duration>,
    /// Where each rank records its history.
    #[serde(with = "any_path")]
    pub history: Option<PathBuf>,
    /// With none, a host is a whole node.
    #[serde(deserialize_with = "stored::since_7")]
    pub ranks_per_host: Option<NonZeroU32>,
}

/// Serde refuses a path that is not UTF-8. Postcard stores these bytes just as it would store that text.
mod any_path {
    use std::os::unix::ffi::{OsStrExt, OsStringExt};

    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(path: &Option<PathBuf>, output: S) -> Result<S::Ok, S::Error> {
        path.as_ref().map(|path| path.as_os_str().as_bytes()).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<PathBuf>, D::Error> {
        Ok(Option::deserialize(input)?.map(|bytes| OsString::from_vec(bytes).into()))
    }
}

/// When a send to another domain completes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SendMode {
    /// Once the message is in the receiver's memory.
    #[default]
    Confirmed,
    /// A small one completes at once, until the link is seen to be down.
    Buffered,
}
