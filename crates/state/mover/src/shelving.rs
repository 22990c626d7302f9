//! Images in another directory of the same disk. The files that they map stay in the node's store.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::archive::Archive;
use crate::{Mover, Passage};

impl Mover {
    pub fn link_images(
        &self,
        images: impl Iterator<Item = Passage>,
        directory: &Path,
    ) -> io::Result<()> {
        self.0.archive.link_into(images, &Archive::new(directory.into()))
    }

    /// Those that are on the disk now. Their bytes are not checked.
    pub async fn list_images(&self) -> io::Result<Vec<Passage>> {
        self.blocking(|shared| shared.archive.list()).await
    }

    /// One that can only supply the images that were linked there.
    pub fn with_images_in(&self, directory: &Path) -> Self {
        let mut other = Self::for_images(directory);
        let shared = Arc::get_mut(&mut other.0).expect("it is new");
        (shared.archive, shared.store) = (Archive::new(directory.into()), self.store());
        other
    }
}
