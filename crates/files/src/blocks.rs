//! The way of a block from home to a node: through one relay of the node's domain, which keeps it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use causeway_mesh::{Mesh, Stream};
use causeway_wire::{HostId, Lane, Role};

use crate::cache::BlockCache;
use crate::protocol::BlockKey;

/// On a relay and on the console: a console and a [`BlockKey`], answered with an `Option<Bytes>`.
pub const BLOCK_SERVICE: &str = "block";

const RELAY_CACHE_BYTES: usize = 128 << 20;

/// How long a reachable host may ignore a request before it counts as gone.
const PATIENCE: Duration = Duration::from_secs(60);

/// Fetches a block that `console` serves, for as long as it takes. `None` means that the file has
/// changed or the console is gone.
pub async fn fetch_block(mesh: &Mesh, console: HostId, key: BlockKey) -> Option<Bytes> {
    let mut reach = mesh.reach();
    loop {
        // Every node picks the same relay for a block, and a relay's death moves only its own blocks.
        let weight =
            |relay: &HostId| BuildHasherDefault::<DefaultHasher>::default().hash_one((relay, key));
        let relay = reach
            .wait_for(|reach| !reach.relays.is_empty())
            .await
            .ok()?
            .relays
            .iter()
            .copied()
            .max_by_key(weight)?;
        tokio::select! {
            answer = ask(mesh, relay, console, key) => match answer {
                Ok(block) => return block,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            },
            _ = reach.wait_for(|reach| !reach.relays.contains(&relay)) => {}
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
    let (mut reader, mut writer) = stream.messages();
    writer.send(&(console, key)).await?;
    reader.expect().await
}

/// Answers one request for a block.
pub async fn answer<F>(stream: Stream, find: impl FnOnce(HostId, BlockKey) -> F) -> io::Result<()>
where
    F: Future<Output = Option<Bytes>>,
{
    stream.set_patience(PATIENCE);
    let (mut reader, mut writer) = stream.messages();
    let (console, key) = reader.expect().await?;
    writer.send(&find(console, key).await).await
}

/// Runs a relay's share of its domain's read cache.
pub async fn serve_domain(mesh: Mesh) {
    let cache = BlockCache::new(RELAY_CACHE_BYTES);
    let mut listener = mesh.listen(BLOCK_SERVICE);
    loop {
        let stream = listener.accept().await;
        if (stream.peer().role(), stream.peer().domain()) != (Role::Agent, mesh.id().domain()) {
            stream.abort();
            continue;
        }
        let (mesh, cache) = (mesh.clone(), cache.clone());
        tokio::spawn(answer(stream, move |console, key| async move {
            // Only a command may fill the cache, which all jobs share.
            let console = Some(console).filter(|host| host.role() == Role::Operator)?;
            cache.get(key, async { ask(&mesh, console, console, key).await.ok().flatten() }).await
        }));
    }
}
