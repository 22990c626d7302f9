//! Lets the sender into directories that their owner may not list or enter.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_checkpoint::temporary::Unsealed;

const LIST_AND_ENTER: u32 = 0o500;

/// They get their modes back when this goes.
#[derive(Default)]
pub struct Opened(Vec<Unsealed>);

impl Opened {
    /// The directories above `place` come first.
    pub fn open(&mut self, place: &Path) {
        let status = place.symlink_metadata();
        if status.is_ok_and(|it| it.is_dir() && it.mode() & LIST_AND_ENTER != LIST_AND_ENTER) {
            self.0.extend(Unsealed::new(place.as_os_str().as_bytes()));
        }
    }
}

impl Drop for Opened {
    /// Nothing below a closed directory can be reached.
    fn drop(&mut self) {
        self.0.drain(..).rev().for_each(drop);
    }
}
