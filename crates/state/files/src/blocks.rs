//! The way of a block from home to a node: through one relay of the node's domain, which keeps it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use causeway_mesh::{Mesh, MessageReader, MessageWriter, Reach, Stream};
use causeway_wire::{HostId, Lane, Role};
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, oneshot, watch};

use crate::cache::BlockCache;
use crate::protocol::{BLOCK_BYTES, BlockKey};

/// On a relay and on the console: a console and a [`BlockKey`], answered by [`write_block`].
pub const BLOCK_SERVICE: &str = "block";

const NO_BLOCK: u32 = u32::MAX;

/// To one host. The second keeps the way busy as the first ends.
const BLOCKS_AT_ONCE: usize = 2;

/// On the way from a relay to all its nodes. Hundreds ask for a program at the same moment. Answering
/// all at once takes a copy for each, and fills the relay's network port so that its links seem cut.
const RELAY_BYTES_AT_ONCE: usize = 8 << 20;

/// How long a block counts against that, so that a stopped node holds nobody up.
const SHARE_TIME_MAX: Duration = Duration::from_secs(1);

const RELAY_CACHE_BYTES: usize = 128 << 20;

/// How long a reachable host may ignore a request before it counts as gone.
const PATIENCE: Duration = Duration::from_secs(60);

/// How long a relay keeps its blocks after it stops answering. One that is only busy, which many
/// readers make it, would otherwise have its blocks fetched from home again by the others.
const RELAY_GRACE: Duration = Duration::from_secs(2);

/// A node's way to blocks. Clones share it.
#[derive(Clone)]
pub struct Fetcher {
    mesh: Mesh,
    relays: watch::Receiver<BTreeSet<HostId>>,
}

impl Fetcher {
    pub fn start(mesh: &Mesh) -> Self {
        let (sender, relays) = watch::channel(BTreeSet::new());
        tokio::spawn(follow_relays(mesh.reach(), sender));
        Self { mesh: mesh.clone(), relays }
    }

    /// Fetches a block that `console` serves, for as long as it takes. `None` means that the file
    /// has changed or the console is gone.
    pub async fn fetch(&self, console: HostId, key: BlockKey) -> Option<Bytes> {
        let mut relays = self.relays.clone();
        loop {
            let relay = relay_for(key, &*relays.wait_for(|relays| !relays.is_empty()).await.ok()?);
            tokio::select! {
                answer = ask(&self.mesh, relay, console, key) => match answer {
                    Ok(block) => return block,
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                },
                () = relays.wait_for(|relays| !relays.contains(&relay)).map(drop) => {}
            }
        }
    }
}

/// The relay that every node asks for a block. A file's blocks go round the relays in turn: each link
/// has its own rate, so a random choice would leave some idle while the reader waits for another.
fn relay_for(key: BlockKey, relays: &BTreeSet<HostId>) -> HostId {
    let place = (u64::from(key.blob.0[0]).wrapping_add(key.index)) % relays.len() as u64;
    *relays.iter().nth(place as usize).expect("the place is in range")
}

async fn follow_relays(mut reach: watch::Receiver<Reach>, relays: watch::Sender<BTreeSet<HostId>>) {
    let mut missed: BTreeMap<HostId, Instant> = BTreeMap::new();
    loop {
        let answering = reach.borrow_and_update().relays.clone();
        relays.send_modify(|relays| {
            relays.extend(&answering);
            missed.retain(|relay, _| !answering.contains(relay) && relays.contains(relay));
            relays.retain(|relay| {
                answering.contains(relay)
                    || missed.entry(*relay).or_insert_with(Instant::now).elapsed() < RELAY_GRACE
            });
        });
        tokio::select! {
            changed = reach.changed() => if changed.is_err() { return },
            () = tokio::time::sleep(RELAY_GRACE / 4), if !missed.is_empty() => {}
        }
    }
}

async fn ask(
    mesh: &Mesh,
    host: HostId,
    console: HostId,
    key: BlockKey,
) -> io::Result<Option<Bytes>> {
    let stream = mesh.connect(host, BLOCK_SERVICE, Lane::Bulk);
    stream.set_patience(PATIENCE);
    let mut writer = MessageWriter::new(stream);
    writer.send(&(console, key)).await?;
    read_block(writer.into_inner()).await
}

/// Sends a block, or says that there is none. It goes bare, since encoding would copy it at every host.
pub async fn write_block(
    mut stream: impl AsyncWrite + Unpin,
    block: Option<Bytes>,
) -> io::Result<()> {
    let length = block.as_ref().map_or(NO_BLOCK, |block| block.len() as u32).to_be_bytes();
    stream.write_all_buf(&mut Buf::chain(length.as_slice(), block.unwrap_or_default())).await
}

pub async fn read_block(mut stream: impl AsyncRead + Unpin) -> io::Result<Option<Bytes>> {
    let length = match stream.read_u32().await? {
        NO_BLOCK => return Ok(None),
        length if u64::from(length) > BLOCK_BYTES => return Err(io::ErrorKind::InvalidData.into()),
        length => length as usize,
    };
    let mut block = Vec::with_capacity(length).limit(length);
    while block.has_remaining_mut() {
        if stream.read_buf(&mut block).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Some(block.into_inner().into()))
}

/// Answers requests for blocks, each host's in the order in which they become ready. Clones share it.
///
/// Blocks that shared the way would all arrive together, and last. The reader would then ask for more
/// only once the link had run empty.
#[derive(Clone)]
pub struct Counter {
    queues: Arc<Mutex<HashMap<HostId, Weak<Semaphore>>>>,
    /// The bytes that may be unconfirmed, to all hosts together.
    room: Arc<Semaphore>,
}

impl Counter {
    pub fn with_room(bytes: usize) -> Self {
        Self { queues: Arc::default(), room: Arc::new(Semaphore::new(bytes)) }
    }

    pub async fn answer<F>(
        self,
        stream: Stream,
        find: impl FnOnce(HostId, BlockKey) -> F,
    ) -> io::Result<()>
    where
        F: Future<Output = Option<Bytes>>,
    {
        stream.set_patience(PATIENCE);
        let queue = self.queue(stream.peer());
        let (console, key) = MessageReader::new(stream.clone()).expect().await?;
        let block = find(console, key).await;
        let _turn = queue.acquire().await;
        let bytes = block.as_ref().map_or(0, Bytes::len);
        let share = self.room.acquire_many_owned(bytes as u32).await;
        let (sent, written) = oneshot::channel::<()>();
        let mut ending = stream.clone();
        tokio::spawn(tokio::time::timeout(SHARE_TIME_MAX, async move {
            let _ = (written.await, ending.shutdown().await);
            drop(share);
        }));
        write_block(stream, block).await.map(|()| drop(sent))
    }

    fn queue(&self, host: HostId) -> Arc<Semaphore> {
        let mut queues = self.queues.lock().unwrap();
        queues.get(&host).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(BLOCKS_AT_ONCE));
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(host, Arc::downgrade(&queue));
            queue
        })
    }
}

/// Runs a relay's share of its domain's read cache.
pub async fn serve_domain(mesh: Mesh) {
    let (cache, counter) =
        (BlockCache::new(RELAY_CACHE_BYTES), Counter::with_room(RELAY_BYTES_AT_ONCE));
    let mut listener = mesh.listen(BLOCK_SERVICE);
    loop {
        let stream = listener.accept().await;
        if (stream.peer().role(), stream.peer().domain()) != (Role::Agent, mesh.id().domain()) {
            stream.abort();
            continue;
        }
        let (mesh, cache) = (mesh.clone(), cache.clone());
        tokio::spawn(counter.clone().answer(stream, move |console, key| async move {
            // Only a command may fill the cache, which all jobs share.
            let console = Some(console).filter(|host| host.role() == Role::Operator)?;
            cache.get(key, async { ask(&mesh, console, console, key).await.ok().flatten() }).await
        }));
    }
}

#[cfg(test)]
mod tests {
    use causeway_mesh::Loopback;

    use super::*;
    use crate::protocol::BlobId;

    #[tokio::test]
    async fn a_block_waits_for_room_but_not_for_ever_on_a_stopped_node() {
        let cluster = Loopback::new(&["home"], 1, 1);
        let relay = cluster.start_relays().await.remove(0);
        let stopped = cluster.join(Role::Agent, "home", "stopped").await;
        let node = cluster.join(Role::Agent, "home", "running").await;
        let (key, block) =
            (BlockKey { blob: BlobId([0; 32]), index: 0 }, Bytes::from(vec![7; 1 << 20]));
        let (counter, mut listener) =
            (Counter::with_room(block.len()), relay.listen(BLOCK_SERVICE));
        let mut answer = async |before: Option<Mesh>| {
            let (stream, block) = (listener.accept().await, block.clone());
            let (found, is_found) = oneshot::channel();
            tokio::spawn(counter.clone().answer(stream, |_, _| async move {
                if let Some(node) = before {
                    node.crash().await;
                }
                found.send(Instant::now()).ok().map(|()| block)
            }));
            is_found.await.unwrap()
        };
        let id = relay.id();

        let (_, mut asks) = stopped.connect(id, BLOCK_SERVICE, Lane::Bulk).messages::<(), _>();
        asks.send(&(id, key)).await.unwrap();
        let began = answer(Some(stopped)).await;
        let (fetched, _) = tokio::join!(ask(&node, id, id, key), answer(None));

        assert_eq!(fetched.unwrap(), Some(block));
        assert!(began.elapsed() >= SHARE_TIME_MAX);
    }
}
