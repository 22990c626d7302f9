//! Passes a snapshot's image, or a shard of it, from one node to another.
//!
//! | The node that fetches | Its supplier |
//! |---|---|
//! | | The label and age of what it will send, or why it has nothing |
//! | The positions of the mapped files that it lacks | |
//! | | Each of those and then the image or shard, as transfers |
//!
//! Every holder has the rank's mapped files in its store, since the originals may go with their node.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::time::{Duration, SystemTime};

use causeway_program_store::Content;
use causeway_wire::Shard;
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::archive::Label;
use crate::parity::{self, Cutter};
use crate::saving::is_stocked;
use crate::{Mover, Passage, Refusal, protocol, transfer};

type Offered = Result<(Label, Duration), String>;

/// One image that is being fetched, from one supplier after another.
pub struct Fetch {
    image: Passage,
    /// Absent if the whole image is wanted.
    pub wanted: Option<Shard>,
    /// Other shards than the wanted one, by position. Enough of them make the whole image.
    shards: BTreeMap<usize, File>,
}

impl Mover {
    /// Begins to fetch an image, or only one shard of it. None is needed if the whole image is here.
    pub fn begin_fetch(&self, image: Passage, wanted: Option<Shard>) -> Option<Fetch> {
        let mut shards = BTreeMap::new();
        if let Ok((label, file)) = self.0.archive.open(image) {
            shards.insert(label.shard?.position, file);
        }
        Some(Fetch { image, wanted, shards })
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
        let open = |image| self.0.archive.open(image).map_err(|error| error.to_string());
        let (mut label, file) = match image.and_then(open) {
            Ok(opened) => opened,
            Err(cause) => return protocol::write(stream, &Offered::Err(cause)).await,
        };
        let cut = wanted.filter(|_| label.shard.is_none());
        label.shard = label.shard.or(cut);
        protocol::write(stream, &Ok::<_, String>((&label, label.age()))).await?;
        for position in protocol::read::<Vec<usize>>(stream).await? {
            let entry = label.manifest.mapped.get(position);
            let place = entry.and_then(|at| self.0.store.place(at.path.as_ref(), at.content?));
            transfer::send_whole(File::open(place.ok_or(io::ErrorKind::InvalidData)?)?, stream)
                .await?;
        }
        match cut {
            Some(shard) => transfer::send_packed(Cutter::new(file, shard)?, stream).await.map(drop),
            None => transfer::send_packed(file, stream).await.map(drop),
        }
    }

    /// Takes what one supplier has, and says whether the fetch is then complete.
    pub async fn fetch_image(
        &self,
        fetch: &mut Fetch,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<bool, Refusal> {
        let (mut label, age) = protocol::read::<Offered>(stream).await?.map_err(Refusal::new)?;
        label.taken = SystemTime::now().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH);
        let image_bytes = label.image.size;
        let bytes =
            label.shard.map_or(Ok(image_bytes), |at| parity::shard_bytes(image_bytes, at))?;
        let file = self.incoming(bytes).await?;
        self.stock(&label, stream).await?;
        let file = transfer::receive(stream, Default::default(), file, bytes).await?;
        let Some(other) = label.shard.filter(|&shard| Some(shard) != fetch.wanted) else {
            return self.keep(fetch.image, file, label).await.map(|()| true);
        };
        fetch.shards.insert(other.position, file.reopen()?);
        if fetch.shards.len() < other.data_shards {
            return Ok(false);
        }
        let (mut whole, shards) =
            (self.incoming(image_bytes).await?, std::mem::take(&mut fetch.shards));
        let joined =
            self.blocking(move |_| parity::join(shards, image_bytes, &mut whole).map(|()| whole));
        self.keep(fetch.image, joined.await?, Label { shard: None, ..label }).await.map(|()| true)
    }

    async fn incoming(&self, bytes: u64) -> Result<NamedTempFile, Refusal> {
        self.blocking(move |shared| shared.archive.incoming(bytes)).await.map_err(Refusal::new)
    }

    /// Gets the mapped files that this node lacks.
    async fn stock(
        &self,
        label: &Label,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let _alone = self.0.archive.stocking.lock().await;
        let entries = label.manifest.mapped.iter().enumerate();
        let (positions, missing): (Vec<_>, Vec<_>) =
            entries.filter(|(_, entry)| !is_stocked(entry, &self.0.store)).unzip();
        protocol::write(stream, &positions).await?;
        for entry in missing {
            self.fetch(entry.clone(), stream).await?;
        }
        Ok(())
    }

    async fn keep(&self, image: Passage, file: NamedTempFile, label: Label) -> Result<(), Refusal> {
        let hashed = self.blocking(|_| Content::of(&file.reopen()?).map(|stored| (file, stored)));
        let (file, stored) = hashed.await?;
        if label.shard.is_none() && stored != label.image {
            return Err(Refusal::new("its copy is damaged"));
        }
        Ok(self.keep_synced(image, file, Label { stored, ..label }).await?)
    }
}
