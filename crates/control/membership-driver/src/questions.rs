//! What a command asks of a node directly, since the log does not know it.

use causeway_mesh::Mesh;
use causeway_wire::inquiry::{self, NodeQuestion};
use causeway_wire::{Lane, NodeId, codec};
use serde::de::DeserializeOwned;

/// Puts a question to a node itself. It waits for as long as the node is silent.
pub async fn ask_agent<T: DeserializeOwned>(
    mesh: &Mesh,
    node: NodeId,
    question: NodeQuestion,
) -> std::io::Result<T> {
    let stream = mesh.connect(node.0, inquiry::NODE_SERVICE, Lane::Control);
    let (mut reader, mut writer) = stream.messages();
    writer.send(&question).await?;
    let answer: Vec<u8> = reader.expect().await?;
    codec::decode(&answer)
}
