//! What the cluster knows about a node.

use causeway_wire::NodeId;
use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 255;
const FEATURE_BYTES_MAX: usize = 4096;

/// One life of an agent process. A later life has a larger number.
///
/// The log names the life that is to start each process. A later one starts only what
/// [`Starts`](crate::Starts) shows to be unstarted, so no member ever runs twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

/// How an agent describes its node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    /// What the machine calls itself.
    pub host_name: String,
    pub incarnation: Incarnation,
    pub cores: u32,
    pub memory_bytes: u64,
    /// The processor's features, in the encoding of the crate that moves processes.
    pub cpu_features: Vec<u8>,
    /// Whether the node has drained itself.
    pub is_drained: bool,
}

impl NodeInfo {
    /// Whether this description is small and plain enough for the log and for messages.
    pub(crate) fn is_plain(&self) -> bool {
        is_plain_name(&self.name)
            && is_plain_name(&self.host_name)
            && self.cpu_features.len() <= FEATURE_BYTES_MAX
    }
}

pub(crate) fn is_plain_name(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX && !name.contains(char::is_control)
}

/// The part of a node's description that goes into a job's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: NodeId,
    pub name: String,
    pub incarnation: Incarnation,
}

impl From<&NodeInfo> for NodeEntry {
    fn from(node: &NodeInfo) -> Self {
        Self { id: node.id, name: node.name.clone(), incarnation: node.incarnation }
    }
}
