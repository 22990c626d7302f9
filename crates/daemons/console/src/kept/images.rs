//! Brings a snapshot's images from their holders into a directory, and from there to a resumed job's nodes.

use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use causeway_agent::{IMAGE_SERVICE, ImageOrder};
use causeway_membership::{ImageId, Job, Snapshot};
use causeway_mesh::{Listener, Mesh, Stream};
use causeway_mover::{Fetch, Mover, Passage, read_message, write_message};
use causeway_wire::{JobId, Lane, NodeId};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;

/// So many are fetched or checked at once.
const IMAGES_AT_ONCE: usize = 8;

const PIPE_BYTES: usize = 1 << 20;

/// A resumed job has a new id, so none is part of an image's name.
fn name_of(ImageId { snapshot, member }: ImageId) -> Passage {
    Passage { job: JobId(0), attempt: snapshot.attempt(), member }
}

fn images_of(snapshot: &Snapshot) -> Vec<ImageId> {
    snapshot.members().map(|member| ImageId { snapshot: snapshot.id, member }).collect()
}

/// `origin` has the images of the snapshot that the job was resumed from.
pub async fn collect(
    mesh: &Mesh,
    versions: &watch::Receiver<Arc<Job>>,
    snapshot: &Snapshot,
    origin: Option<Mover>,
    kept: &Mover,
) -> anyhow::Result<()> {
    let origin = &origin.filter(|_| snapshot.is_with_console);
    let collect_one = |image: ImageId| async move {
        let mut fetch = kept.begin_fetch(name_of(image), None).expect("the directory is new");
        if let Some(origin) = origin {
            let (mut near, mut far) = tokio::io::duplex(PIPE_BYTES);
            let supply =
                async { Ok(origin.supply_image(Ok(name_of(image)), None, &mut far).await?) };
            tokio::try_join!(kept.fetch_image(&mut fetch, &mut near), supply)?;
            return Ok(());
        }
        let mut cause = anyhow!("too few nodes have it");
        for supplier in snapshot.suppliers(image.member, NodeId(mesh.id())) {
            match fetch_from(mesh, versions.clone(), supplier.node, image, (kept, &mut fetch)).await
            {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) => cause = error,
            }
        }
        Err(cause.context(format!("cannot get the image of {}", image.member)))
    };
    futures::stream::iter(images_of(snapshot))
        .map(collect_one)
        .buffer_unordered(IMAGES_AT_ONCE)
        .try_collect()
        .await
}

/// Says whether the fetch is then complete.
async fn fetch_from(
    mesh: &Mesh,
    mut versions: watch::Receiver<Arc<Job>>,
    node: NodeId,
    image: ImageId,
    (kept, fetch): (&Mover, &mut Fetch),
) -> anyhow::Result<bool> {
    let job = versions.borrow().clone();
    let mut stream = mesh.connect(node.0, IMAGE_SERVICE, Lane::Bulk).for_job(job.id());
    let order =
        ImageOrder { job: job.id(), version: job.version(), image, shard: None, is_awaited: false };
    let fetching = async {
        write_message(&mut stream, &order).await?;
        kept.fetch_image(fetch, &mut stream).await
    };
    let name = job.node_name(node);
    // A stream to a dead node waits for ever.
    tokio::select! {
        fetched = fetching => fetched.with_context(|| format!("from {name}")),
        _ = versions.wait_for(|job| !job.hosts().contains(&node)) => bail!("{name} stopped answering"),
    }
}

pub fn check(kept: &Mover, snapshot: &Snapshot) -> anyhow::Result<()> {
    let images = images_of(snapshot);
    let check_one = |&image: &ImageId| {
        kept.check_image(name_of(image))
            .with_context(|| format!("the image of {} is damaged", image.member))
    };
    std::thread::scope(|scope| {
        let shares = images.chunks(images.len().div_ceil(IMAGES_AT_ONCE).max(1));
        let threads = Vec::from_iter(
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(check_one))),
        );
        threads.into_iter().try_for_each(|thread| thread.join().expect("a check does not panic"))
    })
}

/// A node gets only the images of the ranks that it is to restore.
pub async fn supply(kept: Mover, mut listener: Listener, versions: watch::Receiver<Arc<Job>>) {
    let serve = async |kept: Mover, mut versions: watch::Receiver<Arc<Job>>, mut stream: Stream| {
        let ImageOrder { version, image, .. } = read_message(&mut stream).await?;
        let job = versions
            .wait_for(|job| job.version() >= version)
            .await
            .map_err(std::io::Error::other)?
            .clone();
        let is_wanted = job.wants_image(NodeId(stream.peer()), image);
        let granted = is_wanted.then(|| name_of(image)).ok_or_else(|| "it is not wanted".into());
        kept.supply_image(granted, None, &mut stream).await?;
        // The peer closes the stream once it has read all.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    loop {
        tokio::spawn(serve(kept.clone(), versions.clone(), listener.accept().await));
    }
}
