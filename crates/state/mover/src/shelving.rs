//! Images in another directory of the same disk. The files that they map stay in the node's store.

use std::io;
use std::path::Path;
use std::sync::Arc;

use causeway_program_store::Content;

use crate::archive::Archive;
use crate::{IMAGES_DIRECTORY, ImageKey, Mover};

/// Under an agent's state. Each directory in it has the images of one job.
pub const SHELF_DIRECTORY: &str = "shelf";

/// The contents that any image under an agent's `state` maps, shelved or not.
pub(crate) fn mapped_under(state: &Path) -> io::Result<Vec<Content>> {
    // An image is on the shelf before it leaves its first place.
    let mut all = Archive::new(state.join(IMAGES_DIRECTORY)).mapped()?;
    let shelf = match state.join(SHELF_DIRECTORY).read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(all),
        shelf => shelf?,
    };
    for entry in shelf {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            all.extend(Archive::new(entry.path()).mapped()?);
        }
    }
    Ok(all)
}

impl Mover {
    pub fn link_images(
        &self,
        images: impl Iterator<Item = ImageKey>,
        directory: &Path,
    ) -> io::Result<()> {
        self.0.archive.link_into(images, &Archive::new(directory.into()))
    }

    /// Those that are on the disk now. Their bytes are not checked.
    pub async fn list_images(&self) -> io::Result<Vec<ImageKey>> {
        self.blocking(|shared| {
            shared.archive.settle_names();
            shared.archive.list()
        })
        .await
    }

    /// One that can only supply the images that were linked there.
    pub fn with_images_in(&self, directory: &Path) -> Self {
        let mut other = Self::for_images(directory);
        let shared = Arc::get_mut(&mut other.0).expect("it is new");
        (shared.archive, shared.store) = (Archive::new(directory.into()), self.store());
        other
    }
}
