//! A first node takes a delivery of temporary files only while the job's console vouches for its sender.
//!
//! A ticket never expires, and the first node may have left the job, so it cannot tell by itself who has its ranks.

use std::io;
use std::time::Duration;

use causeway_mesh::{Mesh, Stream};
use causeway_wire::{HostId, Lane, NodeId, Role, Seat};
use tokio::sync::watch;

/// The first node sends the name of the store in its ticket, and the sender. The answer is a `bool`.
const SERVICE: &str = "vouching";

/// A rank may end on its target before the console has heard of the move.
const LOG_DELAY_MAX: Duration = Duration::from_secs(5);

/// The sender names the console, and only an operator's certificate can be one.
pub(crate) async fn is_vouched_for(
    mesh: &Mesh,
    console: HostId,
    store: &str,
    sender: NodeId,
) -> io::Result<bool> {
    if console.role() != Role::Operator {
        return Ok(false);
    }
    let (mut reader, mut writer) = mesh.connect(console, SERVICE, Lane::Small).messages();
    writer.send(&(store.to_owned(), sender)).await?;
    reader.expect().await
}

/// The console's part, for as long as the process lives. `seats` has those of a job on the nodes that it still holds.
pub fn vouch_for_deliveries(mesh: &Mesh, store: String, seats: watch::Receiver<Vec<Seat>>) {
    let answer = move |stream: Stream, store: String, mut seats: watch::Receiver<Vec<Seat>>| async move {
        let first = NodeId(stream.peer());
        let (mut reader, mut writer) = stream.messages();
        let (wanted, sender): (String, NodeId) = reader.expect().await?;
        let has_rank =
            |seats: &Vec<Seat>| seats.iter().any(|it| it.node == sender && it.host.node == first);
        let heard =
            tokio::time::timeout(LOG_DELAY_MAX, async { seats.wait_for(has_rank).await.is_ok() });
        writer.send(&(wanted == store && heard.await == Ok(true))).await?;
        reader.receive().await.map(drop)
    };
    let mut listener = mesh.listen(SERVICE);
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer(listener.accept().await, store.clone(), seats.clone()));
        }
    });
}

#[cfg(test)]
mod tests {
    use causeway_mesh::Loopback;
    use causeway_wire::{MemberId, ProgramId, WorldId};

    use super::*;

    #[tokio::test]
    async fn a_node_may_deliver_only_while_it_has_a_rank_from_the_receiver() {
        let loopback = Loopback::new(&["home", "east"], 1, 1);
        let _relays = loopback.start_relays().await;
        let console = Mesh::operator(&loopback.cluster).await.unwrap();
        let first = loopback.join(Role::Agent, "home", "home-0").await;
        let other = loopback.join(Role::Agent, "home", "home-1").await;
        let cloud = loopback.join(Role::Agent, "east", "east-0").await;
        let at_home = Seat::new(MemberId(0), NodeId(first.id()), WorldId(0), ProgramId(0));
        let moved = Seat { node: NodeId(cloud.id()), ..at_home };
        let seats = watch::Sender::new(vec![moved]);
        for mesh in [&console, &cloud] {
            vouch_for_deliveries(mesh, "store".into(), seats.subscribe());
        }
        let takes = async |receiver: &Mesh, voucher: &Mesh, store| {
            is_vouched_for(receiver, voucher.id(), store, moved.node).await.unwrap()
        };

        assert!(takes(&first, &console, "store").await);
        assert!(!takes(&first, &cloud, "store").await);
        assert!(!takes(&first, &console, "an earlier job's").await);
        assert!(!takes(&other, &console, "store").await);
        seats.send_replace(vec![at_home]);
        assert!(!takes(&first, &console, "store").await);
    }
}
