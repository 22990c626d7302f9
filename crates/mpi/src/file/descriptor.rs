//! The open file, and the errors of the system in MPI's terms.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use causeway_wire::Epoch;
use rustix::fs::{AtFlags, StatxFlags};

use super::{CREATE, EXCLUSIVE, READ_ONLY, WRITE_ONLY};
use crate::handle::locked;
use crate::{Class, Error, Result, runtime};

/// Runs that lie this close are read in one call, gaps and all.
const GAP_BYTES_MAX: u64 = 8 * 1024;
const SIEVE_BYTES_MAX: u64 = 4 << 20;

/// An offset in the file, and a length.
pub type Run = (u64, usize);

/// An epoch, and the numbers of the device that the file is on.
type Whereabouts = (Epoch, [u32; 2]);

pub struct Descriptor {
    file: fs::File,
    path: PathBuf,
    written: AtomicBool,
    /// Other ranks have written for this one, behind its node's cache.
    stale: AtomicBool,
    /// Whether the file was served from afar, when last asked. A moved rank may run before it hears of
    /// the epoch, so the device counts too.
    remote: Mutex<Option<(Whereabouts, bool)>>,
}

pub fn failure(action: &str, path: &Path, cause: &io::Error) -> Error {
    let class = match cause.kind() {
        ErrorKind::NotFound => Class::NoSuchFile,
        ErrorKind::AlreadyExists => Class::FileExists,
        ErrorKind::PermissionDenied => Class::Access,
        ErrorKind::ReadOnlyFilesystem => Class::ReadOnly,
        ErrorKind::StorageFull => Class::NoSpace,
        ErrorKind::QuotaExceeded => Class::Quota,
        ErrorKind::InvalidFilename | ErrorKind::IsADirectory | ErrorKind::NotADirectory => {
            Class::BadFile
        }
        _ => Class::Io,
    };
    Error::new(class, format!("cannot {action} {}: {cause}", path.display()))
}

impl Descriptor {
    pub fn open(path: &Path, mode: i32) -> Result<Descriptor> {
        let file = OpenOptions::new()
            .read(mode & WRITE_ONLY == 0)
            .write(mode & READ_ONLY == 0)
            .create(mode & CREATE != 0)
            .create_new(mode & CREATE != 0 && mode & EXCLUSIVE != 0)
            .truncate(false)
            .open(path)
            .map_err(|cause| failure("open", path, &cause))?;
        Ok(Descriptor {
            file,
            path: path.into(),
            written: AtomicBool::new(false),
            stale: AtomicBool::new(false),
            remote: Mutex::default(),
        })
    }

    fn check<T>(&self, action: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| failure(action, &self.path, &cause))
    }

    pub fn size(&self) -> Result<u64> {
        Ok(self.check("measure", self.file.metadata())?.len())
    }

    pub fn resize(&self, size: u64, grow: bool) -> Result<()> {
        let reserve =
            || rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size);
        match grow.then(reserve) {
            Some(Ok(())) => Ok(()),
            Some(Err(cause @ (rustix::io::Errno::NOSPC | rustix::io::Errno::DQUOT))) => {
                self.check("extend", Err(cause.into()))
            }
            Some(Err(_)) if self.size()? >= size => Ok(()),
            _ => self.check("resize", self.file.set_len(size)),
        }
    }

    /// Makes this rank's writes durable, and others' synced writes visible.
    pub fn sync(&self) -> Result<()> {
        self.written.store(false, Ordering::Relaxed);
        match self.file.sync_data() {
            // A device such as /dev/null has nothing to make durable.
            Err(cause) if cause.kind() == ErrorKind::InvalidInput => Ok(()),
            result => self.check("sync", result),
        }
    }

    /// Syncs if this rank has written since it last did.
    pub fn flush(&self) -> Result<()> {
        if self.written.load(Ordering::Relaxed) { self.sync() } else { Ok(()) }
    }

    pub fn flush_if_remote(&self) -> Result<()> {
        if self.is_remote()? { self.flush() } else { Ok(()) }
    }

    pub fn mark_stale(&self) {
        self.stale.store(true, Ordering::Relaxed);
    }

    pub fn take_stale(&self) -> bool {
        self.stale.swap(false, Ordering::Relaxed)
    }

    /// Whether the file is behind a FUSE mount, whose caches other nodes do not share.
    pub fn is_remote(&self) -> Result<bool> {
        const FUSE: rustix::fs::FsWord = 0x6573_5546;
        let epoch = runtime::lock()?.endpoint().map().map(|map| map.epoch()).unwrap_or_default();
        // Unlike `fstatfs`, this asks no server.
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let found = rustix::fs::statx(&self.file, "", flags, StatxFlags::empty());
        let place =
            (epoch, found.map_or([0; 2], |found| [found.stx_dev_major, found.stx_dev_minor]));
        let mut known = locked(&self.remote);
        known.take_if(|(then, _)| *then != place);
        let ask =
            || (place, rustix::fs::fstatfs(&self.file).is_ok_and(|system| system.f_type == FUSE));
        Ok(known.get_or_insert_with(ask).1)
    }

    pub fn write(&self, runs: &[Run], mut bytes: &[u8]) -> Result<()> {
        self.written.store(true, Ordering::Relaxed);
        runs.iter().try_for_each(|&(offset, length)| {
            let piece;
            (piece, bytes) = bytes.split_at(length);
            self.check("write", self.file.write_all_at(piece, offset))
        })
    }

    /// Gives the number of bytes read, which is short only at the end of the file.
    pub fn read(&self, mut runs: &[Run], into: &mut [u8]) -> Result<usize> {
        let (mut done, mut sieve) = (0, Vec::new());
        while let Some(&(start, length)) = runs.first() {
            let end = |&(offset, length): &Run| offset + length as u64;
            let close = |pair: &&[Run]| {
                let gap = pair[1].0.checked_sub(end(&pair[0]));
                gap.is_some_and(|gap| gap <= GAP_BYTES_MAX)
                    && end(&pair[1]) - start <= SIEVE_BYTES_MAX
            };
            let batch;
            (batch, runs) = runs.split_at(1 + runs.windows(2).take_while(close).count());
            let wanted = done + batch.iter().map(|run| run.1).sum::<usize>();
            if batch.len() == 1 {
                done += self.read_fully(start, &mut into[done..done + length])?;
            } else {
                sieve.resize((end(&batch[batch.len() - 1]) - start) as usize, 0);
                let filled = self.read_fully(start, &mut sieve)?;
                for run in batch {
                    let piece = &sieve[filled.min((run.0 - start) as usize)
                        ..filled.min((end(run) - start) as usize)];
                    into[done..done + piece.len()].copy_from_slice(piece);
                    done += piece.len();
                }
            }
            if done < wanted {
                break;
            }
        }
        Ok(done)
    }

    fn read_fully(&self, offset: u64, into: &mut [u8]) -> Result<usize> {
        let mut done = 0;
        while done < into.len() {
            match self.file.read_at(&mut into[done..], offset + done as u64) {
                Ok(0) => break,
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                result => done += self.check("read", result)?,
            }
        }
        Ok(done)
    }
}
