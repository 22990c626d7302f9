//! The open file, and the errors of the system in MPI's terms.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use causeway_watch::mounts::{Mount, MountTable};
use causeway_wire::Epoch;
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl};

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

/// What stands between a rank and a file's bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Storage {
    /// A disk, or a parallel file system: all ranks see the same.
    Coherent,
    /// The job's mount. It orders writes with messages, and each call that it passes on crosses the wide area.
    Served,
    /// Its client keeps stale pages through a sync, and widens a write to the whole of such a page.
    Nfs,
}

pub struct Descriptor {
    file: fs::File,
    path: PathBuf,
    written: AtomicBool,
    writable: bool,
    /// As last asked. A moved rank may run before it hears of the epoch, so the device counts too.
    storage: Mutex<Option<(Whereabouts, Storage)>>,
    /// Held while the descriptor bypasses the cache.
    bypass: Mutex<()>,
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
        // Until it next looks at the directory, an NFS client may take the name for a file that another
        // host has since replaced, or for none.
        let directory = Path::new(".").join(path).with_file_name(".");
        if !is_served(whereabouts(CWD, &directory)?) {
            rustix::fs::statx(CWD, directory, AtFlags::STATX_FORCE_SYNC, StatxFlags::CTIME).ok();
        }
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
            writable: mode & READ_ONLY == 0,
            storage: Mutex::default(),
            bypass: Mutex::default(),
        })
    }

    fn check<T>(&self, action: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| failure(action, &self.path, &cause))
    }

    /// Asks the server, if there is one. An NFS client then also drops pages that have changed.
    pub fn size(&self) -> Result<u64> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        let found = rustix::fs::statx(&self.file, "", flags, StatxFlags::SIZE | StatxFlags::CTIME);
        Ok(self.check("measure", found.map_err(Into::into))?.stx_size)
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
        if self.storage()? == Storage::Nfs {
            self.size()?;
        }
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

    /// Makes this rank's writes visible to those that it then tells.
    pub fn publish(&self) -> Result<()> {
        if self.is_served() { Ok(()) } else { self.flush() }
    }

    pub fn is_served(&self) -> bool {
        self.storage().is_ok_and(|storage| storage == Storage::Served)
    }

    fn storage(&self) -> Result<Storage> {
        let place = whereabouts(&self.file, "".as_ref())?;
        let mut known = locked(&self.storage);
        known.take_if(|(then, _)| *then != place);
        let is_nfs = || {
            rustix::fs::fstatfs(&self.file)
                .is_ok_and(|system| system.f_type == rustix::fs::NFS_SUPER_MAGIC)
        };
        let ask = || match place {
            _ if is_served(place) => (place, Storage::Served),
            _ if is_nfs() => (place, Storage::Nfs),
            _ => (place, Storage::Coherent),
        };
        Ok(known.get_or_insert_with(ask).1)
    }

    /// Runs an access that may be repeated. Where MPICH takes locks to make NFS safe, this bypasses its cache.
    fn access<T>(&self, action: &str, mut access: impl FnMut() -> io::Result<T>) -> Result<T> {
        if !self.writable || self.storage()? != Storage::Nfs {
            return self.check(action, access());
        }
        let _alone = locked(&self.bypass);
        self.check(action, uncached(&self.file, access))
    }

    pub fn write(&self, runs: &[Run], bytes: &[u8]) -> Result<()> {
        self.written.store(true, Ordering::Relaxed);
        self.access("write", || {
            let mut rest = bytes;
            runs.iter().try_for_each(|&(offset, length)| {
                let piece;
                (piece, rest) = rest.split_at(length);
                self.file.write_all_at(piece, offset)
            })
        })
    }

    /// Gives the number of bytes read, which is short only at the end of the file.
    pub fn read(&self, runs: &[Run], into: &mut [u8]) -> Result<usize> {
        self.access("read", || self.read_runs(runs, into))
    }

    fn read_runs(&self, mut runs: &[Run], into: &mut [u8]) -> io::Result<usize> {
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
                done += read_fully(&self.file, start, &mut into[done..done + length])?;
            } else {
                sieve.resize((end(&batch[batch.len() - 1]) - start) as usize, 0);
                let filled = read_fully(&self.file, start, &mut sieve)?;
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
}

fn read_fully(file: &fs::File, offset: u64, into: &mut [u8]) -> io::Result<usize> {
    let mut done = 0;
    while done < into.len() {
        match file.read_at(&mut into[done..], offset + done as u64) {
            Ok(0) => break,
            Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
            result => done += result?,
        }
    }
    Ok(done)
}

/// Unlike `fstatfs`, this asks no server.
fn whereabouts(directory: impl AsFd, path: &Path) -> Result<Whereabouts> {
    let epoch = runtime::lock()?.endpoint().map().map(|map| map.epoch()).unwrap_or_default();
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = rustix::fs::statx(directory, path, flags, StatxFlags::empty());
    Ok((epoch, found.map_or([0; 2], |found| [found.stx_dev_major, found.stx_dev_minor])))
}

/// The answer is kept for the epoch, since a rank cannot be copied while it reads the table of mounts.
fn is_served(place: Whereabouts) -> bool {
    static KNOWN: Mutex<BTreeMap<Whereabouts, bool>> = Mutex::new(BTreeMap::new());
    let mut known = locked(&KNOWN);
    known.retain(|&(epoch, _), _| epoch == place.0);
    *known.entry(place).or_insert_with(|| is_served_device(place.1))
}

fn is_served_device([major, minor]: [u32; 2]) -> bool {
    let device = format!("{major}:{minor}");
    let is_it = |mount: &Mount| mount.device == device.as_bytes() && mount.kind == "fuse.causeway";
    MountTable::own().is_ok_and(|table| table.all().iter().any(is_it))
}

/// NFS takes direct access at any alignment. A disk does not, and a move in mid-call may put one there.
fn uncached<T>(file: &fs::File, mut access: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let flags = fcntl_getfl(file)?;
    let result =
        fcntl_setfl(file, flags | OFlags::DIRECT).map_err(Into::into).and_then(|()| access());
    fcntl_setfl(file, flags)?;
    match result {
        Err(cause) if cause.kind() == ErrorKind::InvalidInput => access(),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uncached_write_lands_at_any_alignment_and_leaves_the_descriptor_as_it_was() {
        let file = tempfile::tempfile().unwrap();
        uncached(&file, || file.write_all_at(b"abc", 5)).unwrap();
        assert!(!fcntl_getfl(&file).unwrap().contains(OFlags::DIRECT));
        let mut back = [0; 3];
        file.read_exact_at(&mut back, 5).unwrap();
        assert_eq!(&back, b"abc");
    }
}
