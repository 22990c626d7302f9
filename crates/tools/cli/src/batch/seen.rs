//! Files as a call has left them.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Standard output and standard error.
pub const STREAMS: [&str; 2] = ["/proc/self/fd/1", "/proc/self/fd/2"];
const TAIL_BYTES_MAX: u64 = 256;

/// A file as it was at one time. It has no device, since that differs between nodes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SeenFile {
    pub path: OsString,
    pub size: u64,
    inode: u64,
    modified: (i64, i64),
    /// A stream's last bytes, if they can be read.
    #[serde(default)]
    tail: Option<Vec<u8>>,
}

impl SeenFile {
    fn new(path: PathBuf, status: &Metadata) -> Self {
        let modified = (status.mtime(), status.mtime_nsec());
        Self { path: path.into(), size: status.len(), inode: status.ino(), modified, tail: None }
    }

    pub fn at(path: &Path) -> Option<Self> {
        Some(Self::new(path.into(), &path.metadata().ok().filter(Metadata::is_file)?))
    }

    /// The files that have this process's [`STREAMS`]. One that has both counts as the first's.
    pub fn of_streams() -> [Option<Self>; 2] {
        let [output, error] = STREAMS.map(Path::new).map(|stream| {
            let file = Self::at(stream)?;
            Some(Self { path: stream.read_link().ok()?.into(), tail: file.tail_in(stream), ..file })
        });
        let error = error.filter(|it| output.as_ref().is_none_or(|output| output.path != it.path));
        [output, error]
    }

    pub fn continues(&self, before: &Self) -> bool {
        self.path == before.path
            && self.size >= before.size
            && (before.tail.is_none() || before.tail == before.tail_in(self.path.as_ref()))
    }

    pub fn is_unchanged(&self) -> bool {
        Self::at(self.path.as_ref()).as_ref() == Some(self)
    }

    /// What a file has where this one ended.
    fn tail_in(&self, other: &Path) -> Option<Vec<u8>> {
        let start = self.size.saturating_sub(TAIL_BYTES_MAX);
        let mut tail = vec![0; (self.size - start) as usize];
        File::open(other).ok()?.read_exact_at(&mut tail, start).ok().map(|()| tail)
    }
}
