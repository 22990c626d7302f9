//! Files as a call has left them, and the search for those that have changed.

use std::collections::{HashSet, VecDeque};
use std::ffi::OsString;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Standard output and standard error.
pub const STREAMS: [&str; 2] = ["/proc/self/fd/1", "/proc/self/fd/2"];
const SEARCH_TIME_MAX: Duration = Duration::from_secs(10);
const COMPRESSED: [&str; 4] = ["gz", "bz2", "xz", "zst"];

/// A file as it was at one time. It has no device, since that differs between nodes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SeenFile {
    pub path: OsString,
    pub size: u64,
    inode: u64,
    modified: (i64, i64),
}

impl SeenFile {
    fn new(path: PathBuf, status: &Metadata) -> Self {
        let modified = (status.mtime(), status.mtime_nsec());
        Self { path: path.into(), size: status.len(), inode: status.ino(), modified }
    }

    pub fn at(path: &Path) -> Option<Self> {
        Some(Self::new(path.into(), &path.metadata().ok().filter(Metadata::is_file)?))
    }

    /// The files that have this process's [`STREAMS`]. One that has both counts as the first's.
    pub fn of_streams() -> [Option<Self>; 2] {
        let [output, error] = STREAMS.map(Path::new).map(|stream| {
            Some(Self { path: stream.read_link().ok()?.into(), ..Self::at(stream)? })
        });
        let error = error.filter(|it| output.as_ref().is_none_or(|output| output.path != it.path));
        [output, error]
    }

    pub fn continues(&self, before: &Self) -> bool {
        self.path == before.path && self.size >= before.size
    }

    pub fn is_unchanged(&self) -> bool {
        Self::at(self.path.as_ref()).as_ref() == Some(self)
    }

    /// Whether it has been renamed, copied or compressed, to somewhere below its own directory or the current one.
    pub fn is_rotated(&self) -> bool {
        let path = Path::new(&self.path);
        let Some((parent, name)) = path.parent().zip(path.file_name()) else { return false };
        let mut newer = Vec::new();
        // What a search has found counts, though it has not come to its end.
        self.find_newer(vec![parent.into(), ".".into()], &mut newer).ok();
        newer.iter().any(|other| {
            let path = Path::new(&other.path);
            let is_named_after =
                path.file_name().is_some_and(|it| it.as_bytes().starts_with(name.as_bytes()));
            let is_compressed = COMPRESSED.iter().any(|it| path.extension() == Some(it.as_ref()));
            let is_same = other.inode == self.inode;
            (is_same || is_named_after) && (other.size >= self.size || is_compressed)
        })
    }

    /// Adds the files below `roots` that have changed since this one was written, but for this process's output.
    /// Fails if there may be more.
    pub fn find_newer(&self, roots: Vec<PathBuf>, found: &mut Vec<Self>) -> io::Result<()> {
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let streams = STREAMS.into_iter().flat_map(std::fs::metadata);
        let mut visited: HashSet<_> = streams.map(|it| (it.dev(), it.ino())).collect();
        let mut paths = VecDeque::from(roots);
        while let Some(path) = paths.pop_front() {
            if Instant::now() > deadline {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let Some(status) = if_reachable(path.metadata())? else { continue };
            if !visited.insert((status.dev(), status.ino())) {
                continue;
            }
            if status.is_dir() {
                for entry in if_reachable(path.read_dir())?.into_iter().flatten() {
                    let entry = entry?;
                    if !entry.file_name().as_bytes().starts_with(b".causeway-") {
                        paths.push_back(entry.path());
                    }
                }
            } else if status.is_file() && (status.ctime(), status.ctime_nsec()) >= self.modified {
                found.push(Self::new(path, &status));
            }
        }
        Ok(())
    }
}

/// A link to nothing and a colleague's closed directory hold nothing of the job's.
fn if_reachable<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
        outcome => outcome.map(Some),
    }
}
