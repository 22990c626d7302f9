//! NFS has no append: a client asks for the size, and writes there. So the console and the keepers of ranks that
//! reach the files directly take turns at it.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use causeway_mesh::{MessageReader, MessageWriter};
use causeway_wire::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OwnedMutexGuard, watch};

/// A keeper whose agent has died is still making its write, which takes milliseconds.
const TURN_AFTER_BREAK: Duration = Duration::from_secs(5);

type Queue = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct AppendTurns {
    /// By inode alone, since home's hosts disagree on devices.
    queues: Mutex<HashMap<u64, Weak<Queue>>>,
    /// Dropping one ends its node's turns.
    nodes: Mutex<HashMap<NodeId, watch::Sender<()>>>,
}

impl AppendTurns {
    fn queue(&self, inode: u64) -> Arc<Queue> {
        let mut queues = self.queues.lock().unwrap();
        queues.get(&inode).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(inode, Arc::downgrade(&queue));
            queue
        })
    }

    /// For the console's own append. It blocks.
    pub fn take(&self, inode: u64) -> OwnedMutexGuard<()> {
        self.queue(inode).blocking_lock_owned()
    }

    /// Serves an [`Inquiry::AppendTurn`](crate::Inquiry::AppendTurn).
    pub async fn lend(
        &self,
        (node, inode): (NodeId, u64),
        mut reader: MessageReader<(), impl AsyncRead + Unpin>,
        mut writer: MessageWriter<(), impl AsyncWrite + Unpin>,
    ) -> io::Result<()> {
        let mut standing = self.nodes.lock().unwrap().entry(node).or_default().subscribe();
        let turn = async {
            let _turn = self.queue(inode).lock_owned().await;
            if writer.send(&()).await.is_ok() && reader.expect().await.is_err() {
                tokio::time::sleep(TURN_AFTER_BREAK).await;
            }
        };
        tokio::select! {
            () = turn => writer.finish().await,
            _ = standing.changed() => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }

    pub fn end_turns(&self, is_gone: impl Fn(NodeId) -> bool) {
        self.nodes.lock().unwrap().retain(|&node, _| !is_gone(node));
    }
}
