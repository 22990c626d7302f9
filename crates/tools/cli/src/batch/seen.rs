//! Files as a call has left them, and the search for a log that has been rotated.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_files::compression::Format;
use serde::{Deserialize, Serialize};

/// Standard output and standard error.
pub const STREAMS: [&str; 2] = ["/proc/self/fd/1", "/proc/self/fd/2"];
const SEARCH_TIME_MAX: Duration = Duration::from_secs(10);
const SAMPLE_BYTES_MAX: u64 = 256;
/// So much may follow a log in a plain file that it was appended to.
const LATER_BYTES_MAX: u64 = 4 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
const COMPRESSED: [&str; 4] = ["gz", "bz2", "xz", "zst"];

/// A file as it was at one time. It has no device, since that differs between nodes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SeenFile {
    pub path: OsString,
    pub size: u64,
    inode: u64,
    modified: (i64, i64),
    /// A stream's first and last bytes, if they can be read.
    #[serde(default)]
    head: Option<Vec<u8>>,
    #[serde(default)]
    tail: Option<Vec<u8>>,
}

impl SeenFile {
    fn new(path: PathBuf, status: &Metadata) -> Self {
        let modified = (status.mtime(), status.mtime_nsec());
        let (size, inode) = (status.len(), status.ino());
        Self { path: path.into(), size, inode, modified, head: None, tail: None }
    }

    pub fn at(path: &Path) -> Option<Self> {
        Some(Self::new(path.into(), &path.metadata().ok().filter(Metadata::is_file)?))
    }

    fn of_stream(stream: &Path) -> Option<Self> {
        let file = Self::at(stream)?;
        Some(Self { head: file.sample_in(stream, 0), tail: file.tail_in(stream), ..file })
    }

    /// The files that have this process's [`STREAMS`]. One that has both counts as the first's.
    pub fn of_streams() -> [Option<Self>; 2] {
        let [output, error] = STREAMS.map(Path::new).map(|stream| {
            Some(Self { path: stream.read_link().ok()?.into(), ..Self::of_stream(stream)? })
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
        self.sample_in(other, self.size.saturating_sub(SAMPLE_BYTES_MAX))
    }

    fn sample_in(&self, other: &Path, start: u64) -> Option<Vec<u8>> {
        let mut sample = vec![0; self.size.min(SAMPLE_BYTES_MAX) as usize];
        File::open(other).ok()?.read_exact_at(&mut sample, start).ok().map(|()| sample)
    }

    /// Whether it has been renamed, copied, appended or compressed, to somewhere below its own directory or the
    /// current one.
    pub fn is_rotated(&self) -> bool {
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let roots = Path::new(&self.path).parent().into_iter().chain([".".as_ref()]);
        let (mut paths, mut visited) =
            (VecDeque::from_iter(roots.map(PathBuf::from)), HashSet::new());
        let mut to_read = BTreeSet::new();
        while let Some(path) = paths.pop_front().filter(|_| Instant::now() < deadline) {
            let Ok(status) = path.metadata() else { continue };
            if status.is_file() && self.may_have_become(&path, &status) {
                if self.has_plainly_become(&path) {
                    return true;
                }
                to_read.insert((status.len(), path));
            } else if status.is_dir() && visited.insert((status.dev(), status.ino())) {
                let entries = path.read_dir().into_iter().flatten().flatten();
                let shown =
                    entries.filter(|it| !it.file_name().as_bytes().starts_with(b".causeway-"));
                paths.extend(shown.map(|it| it.path()));
            }
        }
        // The smallest come first, since a model's own output could use up the time.
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let mut in_time = to_read.iter().take_while(|_| Instant::now() < deadline);
        in_time.any(|(_, path)| self.is_within(path, deadline).unwrap_or(false))
    }

    /// What follows this file's name in another's.
    fn added_in<'a>(&self, other: &'a Path) -> Option<&'a [u8]> {
        other.file_name()?.as_bytes().strip_prefix(Path::new(&self.path).file_name()?.as_bytes())
    }

    fn may_have_become(&self, other: &Path, status: &Metadata) -> bool {
        (status.ctime(), status.ctime_nsec()) >= self.modified
            && (self.added_in(other).is_some() || status.ino() == self.inode)
    }

    fn has_plainly_become(&self, other: &Path) -> bool {
        // It may be too long to unpack, so a name that has gained only a number or a date is believed.
        let is_compressed = COMPRESSED
            .iter()
            .filter_map(|it| self.added_in(other)?.strip_suffix(it.as_bytes()))
            .any(|middle| !middle.iter().any(u8::is_ascii_lowercase));
        is_compressed || self.tail.is_some() && self.tail_in(other) == self.tail
    }

    /// Whether an archive has its first and its last bytes, as far apart as they were.
    fn is_within(&self, archive: &Path, deadline: Instant) -> io::Result<bool> {
        let (Some(head), Some(tail)) = (&self.head, &self.tail) else { return Ok(false) };
        let length = tail.len().max(1);
        let mut early = self.open_archive(archive, 0)?;
        let mut late = self.open_archive(archive, self.size - tail.len() as u64)?;
        let (mut heads, mut tails) = (Vec::new(), Vec::new());
        while late.by_ref().take(CHUNK_BYTES).read_to_end(&mut tails)? > 0 {
            early.by_ref().take(CHUNK_BYTES).read_to_end(&mut heads)?;
            if heads.windows(length).zip(tails.windows(length)).any(|it| it == (head, tail)) {
                return Ok(true);
            } else if Instant::now() > deadline {
                break;
            }
            let searched = tails.len().saturating_sub(length);
            heads.drain(..searched.min(heads.len()));
            tails.drain(..searched);
        }
        Ok(false)
    }

    /// Reads from `offset` bytes after the first place where this file may begin in it.
    fn open_archive(&self, archive: &Path, offset: u64) -> io::Result<Box<dyn Read>> {
        let mut file = BufReader::new(File::open(archive)?);
        if let Some(format) = Format::of(file.fill_buf()?) {
            let mut unpacked = format.unpack(file)?.ok_or(io::ErrorKind::Unsupported)?;
            io::copy(&mut unpacked.by_ref().take(offset), &mut io::sink())?;
            return Ok(unpacked);
        }
        let start = file.get_ref().metadata()?.len().saturating_sub(self.size + LATER_BYTES_MAX);
        file.seek(SeekFrom::Start(start + offset))?;
        Ok(Box::new(file))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_log_is_rotated_only_if_all_of_it_is_in_an_archive() {
        for (script, is_whole) in [
            ("seq 7 >out.all; cat out >>out.all; date >>out.all", true),
            ("seq 2000000 >out.all; cat out >>out.all", true),
            ("seq 300000 | gzip >out.all.gz; gzip <out >>out.all.gz", true),
            ("tar czf out.run1.tar.gz out", true),
            ("seq 9000 >out.ends; tail -n 200 out >>out.ends", false),
            ("sed 1d out | gzip >output.dat.gz", false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let run = |script| {
                let status =
                    Command::new("sh").args(["-c", script]).current_dir(&directory).status();
                assert!(status.unwrap().success(), "{script}");
            };
            run("seq -f 'step %g' 1000 >out");
            let log = SeenFile::of_stream(&directory.path().join("out")).unwrap();
            run(script);
            run(": >out");
            assert_eq!(log.is_rotated(), is_whole, "{script}");
        }
    }
}
