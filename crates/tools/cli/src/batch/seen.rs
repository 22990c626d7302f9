//! Files as a call has left them, and the search for a log that has been rotated.

use std::collections::{HashSet, VecDeque};
use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Standard output and standard error.
pub const STREAMS: [&str; 2] = ["/proc/self/fd/1", "/proc/self/fd/2"];
const SEARCH_TIME_MAX: Duration = Duration::from_secs(10);
const TAIL_BYTES_MAX: u64 = 256;
const COMPRESSED: [&str; 4] = ["gz", "bz2", "xz", "zst"];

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

    /// Whether it has been renamed, copied or compressed, to somewhere below its own directory or the current one.
    pub fn is_rotated(&self) -> bool {
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let roots = Path::new(&self.path).parent().into_iter().chain([".".as_ref()]);
        let (mut paths, mut visited) =
            (VecDeque::from_iter(roots.map(PathBuf::from)), HashSet::new());
        while let Some(path) = paths.pop_front().filter(|_| Instant::now() < deadline) {
            let Ok(status) = path.metadata() else { continue };
            if status.is_file() && self.has_become(&path, &status) {
                return true;
            } else if status.is_dir() && visited.insert((status.dev(), status.ino())) {
                let entries = path.read_dir().into_iter().flatten().flatten();
                let shown =
                    entries.filter(|it| !it.file_name().as_bytes().starts_with(b".causeway-"));
                paths.extend(shown.map(|it| it.path()));
            }
        }
        false
    }

    fn has_become(&self, other: &Path, status: &Metadata) -> bool {
        let [name, own] =
            [other, self.path.as_ref()].map(|it| it.file_name().unwrap_or_default().as_bytes());
        let added = name.strip_prefix(own);
        // Its bytes do not tell, so only a number or a date may have been added to its name.
        let is_compressed = COMPRESSED
            .iter()
            .filter_map(|it| added?.strip_suffix(it.as_bytes()))
            .any(|middle| !middle.iter().any(u8::is_ascii_lowercase));
        let has_bytes = || self.tail.is_some() && self.tail_in(other) == self.tail;
        (status.ctime(), status.ctime_nsec()) >= self.modified
            && (added.is_some() || status.ino() == self.inode)
            && (is_compressed || has_bytes())
    }
}
