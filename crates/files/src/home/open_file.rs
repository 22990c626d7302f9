//! A file that home holds open for a mount, and what becomes of a write to it that fails.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::io::{Errno, ReadWriteFlags};

use super::blobs::Blob;
use super::nfs::{self, NfsCache};
use super::tree::name_of;
use super::{Home, Trouble, calls};
use crate::protocol::{Answer, BLOCK_BYTES};

const READ_BYTES_MAX: u64 = 16 * BLOCK_BYTES;

pub struct OpenFile {
    pub file: Arc<File>,
    pub number: u64,
    readable: bool,
    offered: Option<Arc<Blob>>,
    unflushed: bool,
    nfs: Option<NfsCache>,
    /// After one failed write no later one runs, or the file would have a hole that looks like data.
    failure: Option<i32>,
}

pub fn error_number(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

impl OpenFile {
    pub fn new(file: File, readable: bool) -> io::Result<Self> {
        let stat = calls::stat(&file)?;
        if stat.mode & libc::S_IFMT != libc::S_IFREG {
            return Err(Errno::NXIO.into());
        }
        let (nfs, file, number) = (NfsCache::of(&file), Arc::new(file), stat.number());
        Ok(Self { file, number, readable, offered: None, unflushed: false, nfs, failure: None })
    }

    /// Describes the file, and offers its present contents to the caches.
    pub fn look(&mut self, home: &Home) -> io::Result<Answer> {
        let stat = calls::stat(&self.file)?;
        self.offered = self.readable.then(|| home.blobs.offer(&self.file, stat)).flatten();
        Ok(Answer::Opened(stat, self.offered.as_ref().map(|blob| blob.id)))
    }

    pub fn read(&self, offset: u64, length: u32) -> io::Result<Answer> {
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
        Ok(Answer::Bytes(bytes.into()))
    }

    /// With no offset, appends.
    pub fn write(&mut self, home: &Home, offset: Option<u64>, mut bytes: &[u8]) -> io::Result<()> {
        self.unflushed = true;
        self.attempt(home, |file, nfs| {
            match (offset, nfs) {
                (Some(offset), Some(nfs)) => return nfs.write(file, bytes, offset),
                (Some(offset), None) => return file.write_all_at(bytes, offset),
                (None, _) => {}
            }
            while !bytes.is_empty() {
                let slices = [IoSlice::new(bytes)];
                bytes = &bytes[rustix::io::pwritev2(file, &slices, 0, ReadWriteFlags::APPEND)?..];
            }
            Ok(())
        })
    }

    /// Home's own file system may be a network's, such as NFS. That shows writes to home's other
    /// hosts, and reports a full disk or quota, only when a descriptor is closed.
    pub fn flush(&mut self, home: &Home) -> io::Result<()> {
        let unflushed = self.publish();
        self.attempt(home, |file, _| match unflushed {
            true => Ok(nix::unistd::close(file.try_clone()?)?),
            false => Ok(()),
        })
    }

    pub fn sync(&mut self, home: &Home, data_only: bool) -> io::Result<()> {
        self.publish();
        self.attempt(home, |file, _| if data_only { file.sync_data() } else { file.sync_all() })
    }

    /// Notes that others are about to see its writes, and says whether there are any.
    fn publish(&mut self) -> bool {
        self.nfs.iter_mut().for_each(NfsCache::end_streak);
        std::mem::take(&mut self.unflushed)
    }

    /// Takes a step in writing the file, unless one has failed.
    fn attempt(
        &mut self,
        home: &Home,
        step: impl FnOnce(&File, Option<&mut NfsCache>) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.failure.is_none()
            && let Err(error) = step(&self.file, self.nfs.as_mut())
        {
            (home.report)(Trouble::FailedWrite(format!(
                "a remote rank's write to {} failed at home: {error}",
                name_of(&*self.file).display()
            )));
            let number = *self.failure.insert(error_number(error));
            home.damaged.lock().unwrap().insert(self.number, number);
        }
        self.failure.map_or(Ok(()), |number| Err(io::Error::from_raw_os_error(number)))
    }
}
