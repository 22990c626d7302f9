//! The open files that an image names on its node's own disk, and does not hold.

use std::ffi::OsString;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::manifest::Entry;
use crate::{ImageKey, Mover};

#[derive(Debug, Serialize, Deserialize)]
pub struct LocalInputs(Vec<Entry>);

impl LocalInputs {
    pub fn first(&self) -> Option<OsString> {
        self.0.first().map(|entry| entry.path.clone())
    }
}

impl Mover {
    /// Those of an image that is here, outside the job's `directories`. Nothing, if there are none.
    pub async fn local_inputs(
        &self,
        image: ImageKey,
        directories: &[OsString],
    ) -> io::Result<Option<LocalInputs>> {
        let label = self.blocking(move |shared| shared.archive.open(image)).await?.0;
        let mut inputs = label.manifest.into_local_inputs();
        inputs.retain(|it| !directories.iter().any(|top| Path::new(&it.path).starts_with(top)));
        Ok((!inputs.is_empty()).then_some(LocalInputs(inputs)))
    }

    /// The first of another node's of which this one has neither the file itself nor an equal one.
    pub async fn first_lacking(&self, LocalInputs(inputs): LocalInputs) -> Option<OsString> {
        self.blocking(|shared| inputs.into_iter().find(|it| !it.will_open_here(&shared.store)))
            .await
            .map(|entry| entry.path)
    }
}
