//! A file that home holds open for a mount, and what becomes of a write to it that fails.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use rustix::fs::OFlags;
use rustix::io::{Errno, ReadWriteFlags};

use super::blobs::Blob;
use super::keys::is_slow_to_search;
use super::nfs::{self, NfsCache};
use super::pool::Pooled;
use super::tree::name_of;
use super::{Home, calls};
use crate::protocol::{Answer, BLOCK_BYTES, Opened, Stores, WritePosition};

const READ_BYTES_MAX: u64 = 16 * BLOCK_BYTES;

/// Each rank that has a deleted file open reads all of it into its memory for every image.
const COPIED_BYTES_MAX: u64 = 16 << 20;

pub struct OpenFile {
    pub file: Arc<File>,
    /// Present while others may be using the same descriptor.
    pooled: Option<Arc<Pooled>>,
    /// All handles of one file share this. It is locked while stores are checked and written,
    /// and says whether any of them was opened for writing.
    tally: Arc<Mutex<bool>>,
    pub number: u64,
    pub inode: u64,
    readable: bool,
    /// The search for keys has been put off.
    is_unsearched: bool,
    offered: Option<Arc<Blob>>,
    device: u64,
    /// It has deferred writes that are not flushed.
    owes: bool,
    appended_to: u64,
    nfs: Option<NfsCache>,
}

pub fn error_number(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

impl OpenFile {
    pub fn new(home: &Home, file: File, readable: bool) -> io::Result<Self> {
        let stat = calls::stat(&file)?;
        if !(stat.is_regular() || stat.is_directory() && !readable) {
            return Err(Errno::NXIO.into());
        }
        let (nfs, file, number) = (NfsCache::of(&file), Arc::new(file), stat.number());
        let tally = home.pool.tally(number);
        if rustix::fs::fcntl_getfl(&file)?.intersects(OFlags::WRONLY | OFlags::RDWR) {
            *tally.lock().unwrap() = true;
        }
        Ok(Self {
            is_unsearched: !readable && is_slow_to_search(&file)?,
            file,
            pooled: None,
            tally,
            number,
            readable,
            offered: None,
            inode: stat.inode,
            device: stat.device,
            owes: false,
            appended_to: 0,
            nfs,
        })
    }

    /// How many handles its file has, on all mounts. If all only read a small file none counts, since each could do with
    /// a copy.
    pub fn handles(&self) -> usize {
        let is_small = self.file.metadata().is_ok_and(|it| it.len() <= COPIED_BYTES_MAX);
        if is_small && !*self.tally.lock().unwrap() { 0 } else { Arc::strong_count(&self.tally) }
    }

    pub fn join_pool(&mut self, home: &Home, flags: OFlags) -> io::Result<()> {
        let pooled = home.pool.join(self.number, self.file.clone(), flags)?;
        (self.file, self.pooled) = (pooled.file.clone(), Some(pooled));
        Ok(())
    }

    /// Makes its descriptor its own.
    pub fn leave_pool(&mut self, home: &Home) -> io::Result<&mut Self> {
        if let Some(pooled) = &self.pooled {
            (self.file, self.pooled) = (home.pool.leave(pooled)?, None);
        }
        Ok(self)
    }

    /// Describes the file, and offers its present contents to the caches.
    pub fn look(&mut self, home: &Home) -> io::Result<Answer> {
        let stat = calls::stat(&self.file)?;
        if self.readable {
            self.is_unsearched = true;
            if !is_slow_to_search(&self.file)? {
                self.search(home)?;
            }
        }
        self.offered = self.readable.then(|| home.blobs.offer(&self.file, stat)).flatten();
        let blob = self.offered.as_ref().map(|blob| blob.id);
        Ok(Answer::Opened(Opened {
            stat,
            number_at_home: self.number,
            blob,
            room: home.rooms.share(&self.file, self.device, 0),
        }))
    }

    /// Fails for a key. It must come before the contents are read or changed, since a change could disguise one.
    pub fn search(&mut self, home: &Home) -> io::Result<&File> {
        if self.is_unsearched {
            home.keep_key(&self.file)?;
            self.is_unsearched = false;
        }
        Ok(&self.file)
    }

    pub fn read(&self, offset: u64, length: u32) -> io::Result<Answer> {
        Ok(Answer::Bytes(self.contents(offset, length)?.into()))
    }

    fn contents(&self, offset: u64, length: u32) -> io::Result<Vec<u8>> {
        let (mut bytes, mut filled) = (vec![0; u64::from(length).min(READ_BYTES_MAX) as usize], 0);
        let mut fill = || {
            while let read @ 1.. =
                self.file.read_at(&mut bytes[filled..], offset + filled as u64)?
            {
                filled += read;
            }
            Ok(())
        };
        // Only a file that is changing is read in this way.
        if self.nfs.is_some() {
            nfs::uncached(&self.file, fill)?
        } else {
            fill()?
        }
        bytes.truncate(filled);
        Ok(bytes)
    }

    /// A write that a rank waits for ends as it would have at home: it may be short, or fail.
    pub fn write(
        &mut self,
        home: &Home,
        position: &WritePosition,
        bytes: &[u8],
        deferred: bool,
    ) -> io::Result<Answer> {
        // If the file's mode no longer allows that, the common descriptor writes as well.
        let _ = self.leave_pool(home);
        let mut written = 0;
        if deferred {
            self.owes = true;
            let result = self.put(home, position, bytes, &mut written);
            self.require(home, result)?;
        } else {
            self.flush(home)?;
            let result = self.put(home, position, bytes, &mut written);
            self.close_duplicate()?;
            result.or_else(|error| if written > 0 { Ok(()) } else { Err(error) })?;
        }
        Ok(self.written(home, written))
    }

    pub fn written(&self, home: &Home, bytes: usize) -> Answer {
        Answer::Written {
            appended_to: self.appended_to,
            bytes: bytes as u32,
            room: home.rooms.share(&self.file, self.device, bytes),
        }
    }

    fn merge(&mut self, home: &Home, offset: u64, stores: &Stores, pages: &[u8]) -> io::Result<()> {
        let tally = self.tally.clone();
        let _turn = tally.lock().unwrap();
        let mut present = self.contents(offset, pages.len() as u32)?;
        present.resize(pages.len(), 0);
        if !stores.apply_to(&present) {
            return Err(io::Error::other(
                "it stored to bytes of a shared mapping that another node had changed meanwhile, so an \
                 atomic operation may have been lost; keep such ranks on one node, or take a file lock",
            ));
        }
        for run in &stores.runs {
            let part = pages.get(run.start as usize..run.end as usize).ok_or(Errno::INVAL)?;
            self.put(
                home,
                &WritePosition::At(offset.saturating_add(run.start.into())),
                part,
                &mut 0,
            )?;
        }
        Ok(())
    }

    fn put(
        &mut self,
        home: &Home,
        position: &WritePosition,
        bytes: &[u8],
        written: &mut usize,
    ) -> io::Result<()> {
        if let WritePosition::Runs(offset, stores) = position {
            self.merge(home, *offset, stores, bytes)?;
            *written = bytes.len();
        }
        while *written < bytes.len() {
            let (file, rest) = (&*self.file, &bytes[*written..]);
            let step = match (position, &mut self.nfs) {
                (WritePosition::At(offset), None) => {
                    file.write_at(rest, offset + *written as u64)?
                }
                (WritePosition::At(offset), Some(nfs)) => {
                    nfs.write(file, rest, offset + *written as u64)?
                }
                (_, Some(cache)) => {
                    cache.end_streak();
                    let _turn = home.appends.take(self.inode);
                    let end = nfs::size_on_server(file)?;
                    let step = nfs::uncached(file, || file.write_at(rest, end))?;
                    self.appended_to = end + step as u64;
                    step
                }
                (_, None) => {
                    // With this offset, the call moves the descriptor's position.
                    let rest = &[IoSlice::new(rest)];
                    let step = rustix::io::pwritev2(file, rest, u64::MAX, ReadWriteFlags::APPEND)?;
                    self.appended_to = rustix::fs::tell(file)?;
                    step
                }
            };
            *written += Some(step).filter(|&step| step > 0).ok_or(Errno::IO)?;
        }
        Ok(())
    }

    /// Makes its deferred writes visible from all of home's hosts.
    pub fn flush(&mut self, home: &Home) -> io::Result<()> {
        if !std::mem::take(&mut self.owes) {
            return Ok(());
        }
        let result = self.close_duplicate();
        self.require(home, result)
    }

    pub fn sync(&mut self, home: &Home, data_only: bool) -> io::Result<()> {
        self.flush(home)?;
        if data_only { self.file.sync_data() } else { self.file.sync_all() }
    }

    /// Home's own file system may be a network's, such as NFS. That shows writes to home's other
    /// hosts, and reports a full disk or quota, only when a descriptor is closed.
    fn close_duplicate(&mut self) -> io::Result<()> {
        self.nfs.iter_mut().for_each(NfsCache::end_streak);
        Ok(nix::unistd::close(self.file.try_clone()?)?)
    }

    /// For a step that the rank believes has succeeded.
    fn require(&self, home: &Home, result: io::Result<()>) -> io::Result<()> {
        result.inspect_err(|error| home.lose(&name_of(&*self.file), error))
    }
}
