//! Carries single messages between the agents of a domain, each on a stream of its own.

use causeway_membership::messages::BetweenAgents;
use causeway_membership::timing::PARCEL_LIFE;
use causeway_mesh::{Listener, Mesh, MessageReader, MessageWriter, Stream};
use causeway_wire::{Lane, NodeId, Role};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::PARCEL_SERVICE;

/// The most messages on their way in and out. Past it they are dropped.
const TRANSFERS_MAX: usize = 256;

pub struct ParcelTransport {
    mesh: Mesh,
    listener: Listener,
    /// One that receives gives the message.
    transfers: JoinSet<Option<(NodeId, BetweenAgents)>>,
}

impl ParcelTransport {
    pub fn new(mesh: &Mesh) -> Self {
        Self {
            mesh: mesh.clone(),
            listener: mesh.listen(PARCEL_SERVICE),
            transfers: JoinSet::new(),
        }
    }

    pub fn post(&mut self, posts: Vec<(NodeId, BetweenAgents)>) {
        for (node, message) in posts {
            let stream = self.mesh.connect(node.0, PARCEL_SERVICE, Lane::Control);
            stream.set_patience(PARCEL_LIFE);
            self.start(async move {
                MessageWriter::new(stream).send(&message).await.ok();
                None
            });
        }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> (NodeId, BetweenAgents) {
        loop {
            tokio::select! {
                Some(ended) = self.transfers.join_next() => {
                    if let Ok(Some(received)) = ended {
                        return received;
                    }
                }
                stream = self.listener.accept() => self.receive(stream),
            }
        }
    }

    fn receive(&mut self, stream: Stream) {
        let peer = stream.peer();
        stream.set_patience(PARCEL_LIFE);
        if peer.role() == Role::Agent && peer.domain() == self.mesh.id().domain() {
            self.start(async move {
                Some((NodeId(peer), MessageReader::new(stream).expect().await.ok()?))
            });
        }
    }

    fn start(
        &mut self,
        transfer: impl Future<Output = Option<(NodeId, BetweenAgents)>> + Send + 'static,
    ) {
        if self.transfers.len() < TRANSFERS_MAX {
            self.transfers.spawn(async { timeout(PARCEL_LIFE, transfer).await.ok()? });
        }
    }
}

#[cfg(test)]
mod tests {
    use causeway_mesh::Loopback;
    use causeway_wire::Digest;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn only_an_agent_of_the_same_domain_is_heard() {
        let loopback = Loopback::new(&["home", "east"], 1, 1);
        let _relays = loopback.start_relays().await;
        let own = loopback.join(Role::Agent, "east", "east-0").await;
        let neighbour = loopback.join(Role::Agent, "east", "east-1").await;
        let foreigner = loopback.join(Role::Agent, "home", "home-0").await;
        let (mut parcel_transport, want) =
            (ParcelTransport::new(&own), BetweenAgents::Want(Digest::default()));

        let mut stream = foreigner.connect(own.id(), PARCEL_SERVICE, Lane::Control);
        stream.write_all(&causeway_wire::codec::frame(&want)).await.unwrap();
        tokio::select! {
            (node, _) = parcel_transport.next() => panic!("it heard {node:?}"),
            ended = stream.read_u8() => assert!(ended.is_err()),
        }
        let mut sender = ParcelTransport::new(&neighbour);
        sender.post(vec![(NodeId(own.id()), want)]);
        assert_eq!(parcel_transport.next().await.0, NodeId(neighbour.id()));
    }
}
