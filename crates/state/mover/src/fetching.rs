//! Passes a snapshot's image, or a shard of it, from one node to another.
//!
//! | The node that fetches | Its supplier |
//! |---|---|
//! | | An [`Offer`], or why it has nothing |
//! | Its [`Wishes`] | |
//! | | The mapped files and then the image or shard, as transfers |
//!
//! Every holder has the rank's mapped files in its store, since the originals may go with their node.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use causeway_program_store::{Content, Hashing};
use causeway_wire::{JobId, MemberId, Shard};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OnceCell, Semaphore};

use crate::ahead::{Packing, Unpacking};
use crate::archive::Label;
use crate::parity::Layout;
use crate::saving::is_stocked;
use crate::{Arrivals, Mover, Passage, Refusal, protocol, transfer};

#[derive(Serialize, Deserialize)]
struct Offer<L> {
    label: L,
    age: Duration,
    /// Whether it could leave out the pages that have gone ahead to the rank's target.
    can_omit: bool,
}

type Offered = Result<Offer<Label>, String>;

#[derive(Serialize, Deserialize)]
struct Wishes {
    /// Positions among the manifest's mapped files.
    files: Vec<usize>,
    omit: bool,
}

/// One image that is being fetched. Several suppliers of shards may be asked at once.
pub struct Fetch {
    image: Passage,
    /// Absent if the whole image is wanted.
    pub wanted: Option<Shard>,
    /// Whether it must outlive a loss of power. One that is only to be restored here need not.
    pub is_durable: bool,
    /// Whether a move has checked the rank's mapped files here, and brought those that differ.
    is_staged: bool,
    /// Other shards than the wanted one, by position. Enough of them make the whole image.
    shards: Mutex<BTreeMap<usize, File>>,
    /// A permit for each of those that is still lacking, and not on its way.
    lacking: OnceLock<Semaphore>,
}

/// Why one supplier has given nothing.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// It has said that it has no copy, or has sent a damaged one.
    #[error(transparent)]
    Lacking(Refusal),
    #[error(transparent)]
    NoRoom(Refusal),
    /// Nothing is known of its copy.
    #[error(transparent)]
    Broken(Refusal),
}

impl From<io::Error> for FetchError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem | PermissionDenied => {
                Self::NoRoom(error.into())
            }
            _ => Self::Broken(error.into()),
        }
    }
}

impl Mover {
    /// Begins to fetch an image, or only one shard of it. None is needed if the whole image is here.
    pub fn begin_fetch(&self, image: Passage, wanted: Option<Shard>) -> Option<Fetch> {
        let mut shards = BTreeMap::new();
        if let Ok((label, file)) = self.0.archive.open(image) {
            shards.insert(label.shard?.position, file);
        }
        Some(Fetch {
            image,
            wanted,
            is_durable: true,
            is_staged: self.0.came_ahead.get(&(image.job, image.member)).is_some(),
            shards: shards.into(),
            lacking: OnceLock::new(),
        })
    }

    /// Lets the image of a rank whose move is being staged here do without what goes ahead, while `arrivals` lasts.
    pub fn expect_image(&self, job: JobId, member: MemberId, arrivals: &Arrivals) {
        self.0.came_ahead.insert((job, member), &arrivals.pool);
    }

    /// The size of a whole image, of which at least a shard is here.
    pub fn image_bytes(&self, image: Passage) -> io::Result<u64> {
        Ok(self.0.archive.open(image)?.0.image.size)
    }

    /// Answers a node that fetches an image, or tells it why this one will not. A node that has only
    /// a shard sends that, whatever is `wanted`.
    pub async fn supply_image(
        &self,
        image: Result<Passage, String>,
        wanted: Option<Shard>,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        // One bad shard would spoil an image that the others could give.
        let is_shard = |&image: &Passage| {
            self.0.archive.open(image).is_ok_and(|(label, _)| label.shard.is_some())
        };
        if let Some(shard) = image.clone().ok().filter(is_shard) {
            self.discard_damaged_image(shard).await;
        }
        let open = |image| Ok((image, self.0.archive.open(image).map_err(|it| it.to_string())?));
        let (image, (mut label, file)) = match image.and_then(open) {
            Ok(opened) => opened,
            Err(cause) => return protocol::write(stream, &Offered::Err(cause)).await,
        };
        let cut = wanted.filter(|_| label.shard.is_none());
        let layout = cut.map(|shard| Layout::of(label.image.size, shard)).transpose()?;
        // Taken before the round trip, so that a group's requests overlap and share one coding.
        let checks = layout.map(|layout| self.shared_checks(image, layout)).unwrap_or_default();
        label.shard = label.shard.or(cut);
        let known = self.0.sent_ahead.get(&(image.job, image.member));
        let known = known.filter(|_| label.shard.is_none());
        let offer = Offer { label: &label, age: label.age(), can_omit: known.is_some() };
        protocol::write(stream, &Ok::<_, String>(offer)).await?;

        let wishes: Wishes = protocol::read(stream).await?;
        for position in wishes.files {
            let entry = label.manifest.mapped.get(position);
            let place = entry.and_then(|at| self.0.store.place(at.path.as_ref(), at.content?));
            transfer::send_whole(File::open(place.ok_or(io::ErrorKind::InvalidData)?)?, stream)
                .await?;
        }
        let sent = match (cut.zip(layout), known.filter(|_| wishes.omit)) {
            (Some((shard, layout)), _) if let Some(check) = shard.check() => {
                let checks = checks.get_or_try_init(|| self.encode(file, layout)).await?;
                transfer::send_packed(layout.check_shard(checks.try_clone()?, check), stream).await
            }
            (Some((shard, layout)), _) => {
                transfer::send_packed(layout.data_shard(file, shard.position), stream).await
            }
            (None, Some(known)) => {
                transfer::send(Unpacking::new(file)?, known, &(), |_| Ok(()), stream).await
            }
            (None, None) => transfer::send_packed(file, stream).await,
        };
        sent.map(drop)
    }

    fn shared_checks(&self, image: Passage, layout: Layout) -> Arc<OnceCell<File>> {
        let checks = self.0.checks.get(&(image, layout)).unwrap_or_default();
        self.0.checks.insert((image, layout), &checks);
        checks
    }

    async fn encode(&self, image: File, layout: Layout) -> io::Result<File> {
        self.blocking(move |shared| {
            let mut checks = shared.archive.incoming(layout.checks_bytes())?.into_file();
            layout.encode(image, &mut checks).map(|()| checks)
        })
        .await
    }

    /// Takes what one supplier has, and says whether the fetch is then complete. If enough shards are on
    /// their way already, it waits for one of those to fail.
    pub async fn fetch_image(
        &self,
        fetch: &Fetch,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<bool, FetchError> {
        let Offer { mut label, age, can_omit } = protocol::read::<Offered>(stream)
            .await?
            .map_err(|it| FetchError::Lacking(Refusal::new(it)))?;
        label.taken = SystemTime::now().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH);
        let Some(other) = label.shard.filter(|&shard| Some(shard) != fetch.wanted) else {
            let received = self.receive(fetch, &mut label, can_omit, stream).await?;
            return self.keep(fetch, received, label).await.map(|()| true);
        };
        let lacking = || other.data_shards.saturating_sub(fetch.shards.lock().unwrap().len());
        let layout = Layout::of(label.image.size, other)?;
        let permit = fetch.lacking.get_or_init(|| Semaphore::new(lacking().max(1))).acquire().await;
        let (file, _) = self.receive(fetch, &mut label, false, stream).await?;
        let shards = {
            let mut shards = fetch.shards.lock().unwrap();
            shards.insert(other.position, file.reopen()?);
            permit.expect("it is never closed").forget();
            if shards.len() < other.data_shards {
                return Ok(false);
            }
            std::mem::take(&mut *shards)
        };
        let mut whole = self.incoming(label.image.size).await?;
        let joined =
            self.blocking(move |_| layout.join(shards, &mut whole).map(|()| whole.finish()));
        self.keep(fetch, joined.await?, Label { shard: None, ..label }).await.map(|()| true)
    }

    /// Takes what `label` describes.
    async fn receive(
        &self,
        fetch: &Fetch,
        label: &mut Label,
        can_omit: bool,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<(NamedTempFile, Content), FetchError> {
        let layout = label.shard.map(|shard| Layout::of(label.image.size, shard)).transpose()?;
        let bytes = layout.map_or(label.image.size, Layout::shard_bytes);
        let file = self.incoming(bytes).await?;
        // A second try does without the pool, in case two of its pages had one key.
        let pool = can_omit
            .then(|| self.0.came_ahead.remove(&(fetch.image.job, fetch.image.member)))
            .flatten();
        self.stock(fetch, label, pool.is_some(), stream).await?;
        let Some(pool) = pool else {
            return Ok(transfer::receive(stream, Arc::default(), file, bytes).await?.finish());
        };
        let packing = transfer::receive(stream, pool, Packing::new(file)?, u64::MAX).await?;
        let (file, content) = packing.finish()?.finish();
        // Each chunk's checksum has shown that the plain bytes are the owner's.
        label.image = content;
        Ok((file, content))
    }

    async fn incoming(&self, bytes: u64) -> Result<Hashing<NamedTempFile>, FetchError> {
        let file = self.blocking(move |shared| shared.archive.incoming(bytes)).await;
        file.map(Hashing::new).map_err(|error| FetchError::NoRoom(Refusal::new(error)))
    }

    /// Answers an offer, and gets the mapped files that this node lacks.
    async fn stock(
        &self,
        fetch: &Fetch,
        label: &Label,
        omit: bool,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let needs_files = fetch.is_durable || !fetch.is_staged;
        let missing = || {
            let entries = label.manifest.mapped.iter().enumerate();
            entries.filter(|(_, entry)| needs_files && !is_stocked(entry, &self.0.store))
        };
        // The lock's holder may be waiting for a supplier that has died.
        let _alone = match missing().count() {
            0 => None,
            _ => Some(self.0.archive.stocking.lock().await),
        };
        let (files, missing): (Vec<_>, Vec<_>) = missing().unzip();
        protocol::write(stream, &Wishes { files, omit }).await?;
        for entry in missing {
            self.fetch(entry.clone(), stream).await?;
        }
        Ok(())
    }

    async fn keep(
        &self,
        fetch: &Fetch,
        (file, stored): (NamedTempFile, Content),
        label: Label,
    ) -> Result<(), FetchError> {
        if label.shard.is_none() && stored != label.image {
            return Err(FetchError::Lacking(Refusal::new("its copy is damaged")));
        }
        let label = Label { stored, ..label };
        if fetch.is_durable {
            return Ok(self.keep_synced(fetch.image, file, label).await?);
        }
        let files = self.blocking(move |shared| shared.archive.label(file, &label)).await?;
        Ok(self.0.archive.keep(fetch.image, files)?)
    }
}
