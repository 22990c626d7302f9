//! A first node answers about its temporary files, or takes some, only while the job's console vouches for the sender.
//!
//! A ticket never expires, and the first node may have left the job, so it cannot tell by itself who has its ranks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use causeway_mesh::{Mesh, Stream};
use causeway_wire::{HostId, Lane, NodeId, Role, Seat};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

/// The first node sends the name of the store in its ticket, the sender, and a [`Right`]. The answer is a `bool`.
const SERVICE: &str = "vouching";

/// A rank may end on its target before the console has heard of the move.
const LOG_DELAY_MAX: Duration = Duration::from_secs(5);

/// Questions come at every look, so the console's word for them lasts this long.
const ASKING_TERM: Duration = Duration::from_secs(10);

/// An asker takes a node for switched off after more than twice this silence.
const ASKING_DELAY_MAX: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Right {
    /// Any node that the job holds has it, since a rank is restored before it is seated.
    Ask,
    /// A node has it while it has a rank that began on the receiver.
    Deliver,
}

/// The nodes that a job still holds, and its seats on them.
#[derive(Default)]
pub struct Holdings {
    pub nodes: BTreeSet<NodeId>,
    pub seats: Vec<Seat>,
}

/// When a console last let each node ask about each store.
#[derive(Default)]
pub(crate) struct Askers(RefCell<BTreeMap<(String, NodeId), Instant>>);

impl Askers {
    pub async fn admit(&self, mesh: &Mesh, console: HostId, store: &str, asker: NodeId) -> bool {
        let (key, now) = ((store.to_owned(), asker), Instant::now());
        self.0.borrow_mut().retain(|_, since| now < *since + ASKING_TERM);
        if self.0.borrow().contains_key(&key) {
            return true;
        }
        let word = is_vouched_for(mesh, console, store, asker, Right::Ask);
        let is_admitted = matches!(timeout(ASKING_DELAY_MAX, word).await, Ok(Ok(true)));
        self.0.borrow_mut().extend(is_admitted.then_some((key, now)));
        is_admitted
    }
}

/// The sender names the console, and only an operator's certificate can be one.
pub(crate) async fn is_vouched_for(
    mesh: &Mesh,
    console: HostId,
    store: &str,
    sender: NodeId,
    right: Right,
) -> io::Result<bool> {
    if console.role() != Role::Operator {
        return Ok(false);
    }
    let (mut reader, mut writer) = mesh.connect(console, SERVICE, Lane::Small).messages();
    writer.send(&(store.to_owned(), sender, right)).await?;
    reader.expect().await
}

/// The console's part, for as long as the process lives.
pub fn vouch_for_nodes(mesh: &Mesh, store: String, holdings: watch::Receiver<Holdings>) {
    let answer = move |stream: Stream, store: String, mut holdings: watch::Receiver<Holdings>| async move {
        let first = NodeId(stream.peer());
        let (mut reader, mut writer) = stream.messages();
        let (wanted, sender, right): (String, NodeId, Right) = reader.expect().await?;
        let has_right = |held: &Holdings| match right {
            Right::Ask => held.nodes.contains(&sender),
            Right::Deliver => {
                held.seats.iter().any(|it| it.node == sender && it.host.node == first)
            }
        };
        let heard = timeout(LOG_DELAY_MAX, async { holdings.wait_for(has_right).await.is_ok() });
        writer.send(&(wanted == store && heard.await == Ok(true))).await?;
        reader.receive().await.map(drop)
    };
    let mut listener = mesh.listen(SERVICE);
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer(listener.accept().await, store.clone(), holdings.clone()));
        }
    });
}

#[cfg(test)]
mod tests {
    use causeway_mesh::Loopback;
    use causeway_wire::{MemberId, ProgramId, WorldId};

    use super::*;

    #[tokio::test]
    async fn a_node_may_deliver_while_it_has_a_rank_from_the_receiver_and_ask_while_it_is_held() {
        let loopback = Loopback::new(&["home", "east"], 1, 1);
        let _relays = loopback.start_relays().await;
        let console = Mesh::operator(&loopback.cluster).await.unwrap();
        let first = loopback.join(Role::Agent, "home", "home-0").await;
        let other = loopback.join(Role::Agent, "home", "home-1").await;
        let cloud = loopback.join(Role::Agent, "east", "east-0").await;
        let at_home = Seat::new(MemberId(0), NodeId(first.id()), WorldId(0), ProgramId(0));
        let moved = Seat { node: NodeId(cloud.id()), ..at_home };
        let held = watch::Sender::new(Holdings { nodes: [moved.node].into(), seats: vec![moved] });
        for mesh in [&console, &cloud] {
            vouch_for_nodes(mesh, "store".into(), held.subscribe());
        }
        let takes = async |receiver: &Mesh, voucher: &Mesh, store| {
            is_vouched_for(receiver, voucher.id(), store, moved.node, Right::Deliver).await.unwrap()
        };

        assert!(takes(&first, &console, "store").await);
        assert!(!takes(&first, &cloud, "store").await);
        assert!(!takes(&first, &console, "an earlier job's").await);
        assert!(!takes(&other, &console, "store").await);
        held.send_modify(|held| held.seats = vec![at_home]);
        assert!(!takes(&first, &console, "store").await);

        let answers =
            async |store| Askers::default().admit(&first, console.id(), store, moved.node).await;
        assert!(
            is_vouched_for(&first, console.id(), "store", moved.node, Right::Ask).await.unwrap()
        );
        assert!(!answers("an earlier job's").await);
        held.send_modify(|held| held.nodes.clear());
        assert!(!answers("store").await);
    }
}
