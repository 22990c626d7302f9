//! What `suspend` sends to a console.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

#[derive(Serialize, Deserialize)]
pub struct SuspendOrder {
    place: Option<OsString>,
    /// A file that the sender has just made there, by which the console knows that both see one directory.
    probe: Option<OsString>,
    #[serde(skip)]
    _made: Option<TempPath>,
}

impl SuspendOrder {
    /// `place` is absolute. Where this process may not write, it can only mean the console's.
    pub fn new(place: Option<OsString>) -> Self {
        let probe_near = |place: &OsString| {
            let directory = Path::new(place).ancestors().take(2).find(|it| it.is_dir())?;
            let prefix = format!("{}marker-", causeway_undo::STORE_PREFIX);
            Some(
                tempfile::Builder::new()
                    .prefix(&prefix)
                    .tempfile_in(directory)
                    .ok()?
                    .into_temp_path(),
            )
        };
        let _made = place.as_ref().and_then(probe_near);
        Self { place, probe: _made.as_ref().map(|path| path.as_os_str().into()), _made }
    }

    pub(super) fn accept(self) -> anyhow::Result<Option<PathBuf>> {
        self.probe.map_or(Ok(()), std::fs::remove_file).with_context(|| {
            let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
            format!("its console on {host} cannot write in that directory; name one that both hosts share")
        })?;
        Ok(self.place.map(Into::into))
    }
}
