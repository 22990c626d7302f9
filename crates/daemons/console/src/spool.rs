//! A detached job's transcript and input, in a directory that home's nodes share.
//!
//! Each console writes a file of its own. The next one makes its file before it reads the earlier
//! ones, and a console confirms nothing without looking for that file. So whatever was confirmed is read.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use causeway_process::own::OwnDirectory;
use causeway_undo::STORE_PREFIX;
use causeway_wire::codec;

use super::transcript::Entry;

/// Begins the name of an empty file, which ends with the version of the job that named a console.
const CLAIM_PREFIX: &str = "console-";

/// A file that holds the job's name.
const NAME: &str = "name";

/// An empty file that shows that the last entry is written. Older releases only removed the input.
const FINISHED: &str = "finished";

/// In a resumed job's spool, a link to the one that the job had until it was kept.
const EARLIER: &str = "earlier";

/// How long a write waits for room on a full disk, and the ranks' output with it, before the job is ended.
const FULL_TIME_MAX: Duration = Duration::from_secs(30);
const FULL_RETRY_DELAY: Duration = Duration::from_millis(200);

pub fn name(directory: &Path, job: &str) -> io::Result<()> {
    std::fs::write(directory.join(NAME), job)
}

/// The user's spool at this path, or their latest of this name in the working directory. It is not finished if the job
/// has lost all its consoles.
pub fn find(job: &str) -> Option<PathBuf> {
    let mut spools = OwnDirectory::all_in(".".as_ref(), STORE_PREFIX);
    // A resumed job's is in its undo journal.
    let inner = spools.iter().flat_map(|(path, _)| OwnDirectory::all_in(path, STORE_PREFIX));
    spools.extend(Vec::from_iter(inner));
    spools.retain(|(_, it)| std::fs::read(it.join(NAME)).is_ok_and(|name| name == job.as_bytes()));
    let began = |spool: &OwnDirectory| spool.join(NAME).metadata().ok()?.modified().ok();
    let latest = spools.into_iter().max_by_key(|(_, spool)| began(spool)).map(|(path, _)| path);
    let is_spool = |path: &PathBuf| OwnDirectory::open(path).is_ok_and(|it| is_begun(&it.path()));
    Some(PathBuf::from(job)).filter(is_spool).or(latest)
}

pub fn follow(directory: &Path, earlier: &Path) -> io::Result<()> {
    std::os::unix::fs::symlink(earlier, directory.join(EARLIER))
}

pub fn input_path(directory: &Path) -> PathBuf {
    directory.join("input")
}

pub fn is_begun(directory: &Path) -> bool {
    exists(directory, 0)
}

/// For when the last entry is written. Only `resume` may need the input then.
pub fn finish(directory: &Path, is_kept: bool) -> io::Result<()> {
    let mut generations = (0..).take_while(|&generation| exists(directory, generation));
    generations.try_for_each(|generation| File::open(path(directory, generation))?.sync_all())?;
    match is_kept {
        true => File::create(directory.join(FINISHED)).map(drop),
        false => std::fs::remove_file(input_path(directory)),
    }
}

pub fn is_finished(directory: &Path) -> bool {
    File::open(input_path(directory)).is_err() || File::open(directory.join(FINISHED)).is_ok()
}

fn path(directory: &Path, generation: u32) -> PathBuf {
    directory.join(format!("transcript-{generation}"))
}

/// Opening the directory makes an NFS client forget which names it did not find there.
fn exists(directory: &Path, generation: u32) -> bool {
    File::open(directory).is_ok() && path(directory, generation).exists()
}

fn latest_claim(directory: &Path) -> io::Result<u64> {
    let names = std::fs::read_dir(directory)?.flatten().map(|entry| entry.file_name());
    let claims = names.filter_map(|name| name.to_str()?.strip_prefix(CLAIM_PREFIX)?.parse().ok());
    Ok(claims.max().unwrap_or(0))
}

pub struct Writer {
    directory: PathBuf,
    generation: u32,
    file: File,
    is_local: bool,
    /// Set once a wait for room has been in vain.
    is_full: OnceLock<()>,
}

impl Writer {
    /// Takes the spool over from any earlier writer, for a console that this version of the job names.
    /// Gives nothing if a later version's console has come first, as it does while this one is paused.
    pub fn succeed(directory: &Path, version: u64) -> io::Result<Option<Self>> {
        let create = |path| File::options().write(true).create_new(true).mode(0o600).open(path);
        if version > 0 {
            File::create(directory.join(format!("{CLAIM_PREFIX}{version}")))?;
        }
        loop {
            let generation =
                (0..).find(|&generation| !exists(directory, generation)).unwrap_or(u32::MAX);
            // A later console's claim is there before its file, so one of the two shows.
            if latest_claim(directory)? > version {
                return Ok(None);
            }
            let file = match create(path(directory, generation)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => continue,
                file => file?,
            };
            let is_local = causeway_undo::is_local(directory);
            let (directory, is_full) = (directory.into(), OnceLock::new());
            return Ok(Some(Self { directory, generation, file, is_local, is_full }));
        }
    }

    pub fn is_first(&self) -> bool {
        self.generation == 0
    }

    /// An entry that fails leaves no part of itself, which would hide the later ones.
    pub fn append(&self, entry: &Entry) -> io::Result<()> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        let (bytes, began, mut file) = (codec::frame(entry), Instant::now(), &self.file);
        let start = file.stream_position()?;
        while let Err(error) = file.write_all(&bytes) {
            file.set_len(start)?;
            file.seek(SeekFrom::Start(start))?;
            if began.elapsed() > FULL_TIME_MAX {
                self.is_full.set(()).ok();
            }
            if self.is_full.get().is_some() || !matches!(error.kind(), StorageFull | QuotaExceeded)
            {
                return Err(error);
            }
            std::thread::sleep(FULL_RETRY_DELAY);
        }
        Ok(())
    }

    /// Makes sure that the next writer will read all entries so far. Says no if there is one already.
    pub fn commit(&self) -> io::Result<bool> {
        if !self.is_local {
            self.file.sync_data()?;
        }
        Ok(!exists(&self.directory, self.generation + 1))
    }
}

pub struct Reader {
    /// The spools that follow this one, the next last.
    later: Vec<PathBuf>,
    has_read_earlier: bool,
    directory: PathBuf,
    generation: u32,
    offset: u64,
}

impl Reader {
    pub fn new(directory: &Path) -> Self {
        let (later, has_read_earlier) = Default::default();
        Self { later, has_read_earlier, directory: directory.into(), generation: 0, offset: 0 }
    }

    /// One that begins with the spools that a resumed job had before, as far as those are left.
    pub fn of_whole_job(directory: &Path) -> Self {
        let mut this = Self::new(directory);
        while let Ok(earlier) = this.directory.join(EARLIER).read_link()
            && OwnDirectory::open(&earlier).is_ok_and(|it| is_begun(&it.path()))
            && !this.later.contains(&earlier)
        {
            this.later.push(std::mem::replace(&mut this.directory, earlier));
        }
        this
    }

    /// Gives each entry that has come since the last call.
    pub fn read(&mut self, mut visit: impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        loop {
            let is_complete = exists(&self.directory, self.generation + 1);
            let mut file = BufReader::new(File::open(path(&self.directory, self.generation))?);
            file.seek(SeekFrom::Start(self.offset))?;
            loop {
                match read_entry(&mut file) {
                    Ok(Entry::Closed(_) | Entry::Exit(_)) if !self.later.is_empty() => {}
                    Ok(Entry::Resumed(snapshot, _)) if self.has_read_earlier => {
                        visit(Entry::Resumed(snapshot, None))?
                    }
                    Ok(entry) => visit(entry)?,
                    // The last entry is still being written, or its writer died in it.
                    Err(error) if error.raw_os_error().is_none() => break,
                    Err(error) => return Err(error),
                }
                self.offset = file.stream_position()?;
            }
            if is_complete {
                (self.generation, self.offset) = (self.generation + 1, 0);
            } else if let Some(next) = self.later.pop() {
                (self.directory, self.has_read_earlier) = (next, true);
                (self.generation, self.offset) = (0, 0);
            } else {
                return Ok(());
            }
        }
    }
}

/// [`Entry::Resumed`] may be larger than any message.
fn read_entry(file: &mut impl Read) -> io::Result<Entry> {
    let (mut prefix, mut body) = ([0; codec::LENGTH_BYTES], Vec::new());
    file.read_exact(&mut prefix)?;
    file.take(u32::from_le_bytes(prefix).into()).read_to_end(&mut body)?;
    codec::decode(&body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_passes_a_torn_entry_and_a_replaced_writer_confirms_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let mut reader = Reader::new(directory.path());
        let mut read = || {
            let mut entries = Vec::new();
            reader.read(|entry| Ok(_ = entries.push_mut(format!("{entry:?}")))).unwrap();
            entries
        };
        let first = Writer::succeed(directory.path(), 0).unwrap().unwrap();
        first.append(&Entry::Exit(1)).unwrap();
        (&first.file).write_all(&codec::frame(&Entry::Exit(2))[..5]).unwrap();
        assert!(first.commit().unwrap());
        assert_eq!(read(), ["Exit(1)"]);

        let second = Writer::succeed(directory.path(), 7).unwrap().unwrap();
        second.append(&Entry::Exit(3)).unwrap();
        assert!(second.commit().unwrap() && !first.commit().unwrap());
        assert_eq!(read(), ["Exit(3)"]);
    }

    #[test]
    fn a_standby_that_wakes_late_does_not_depose_the_console_that_replaced_it() {
        let directory = tempfile::tempdir().unwrap();
        let succeed = |version| Writer::succeed(directory.path(), version).unwrap();
        let (first, third) = (succeed(0).unwrap(), succeed(12).unwrap());
        assert!(succeed(9).is_none());
        assert!(third.commit().unwrap() && !first.commit().unwrap());
    }
}
