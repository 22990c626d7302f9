//! The calls that the mount process makes on its own file systems.
//!
//! A thread that waits for the mount may be deaf to signals. If it shared the servers' descriptors and the process
//! were killed, it would keep the FUSE device open, and the kernel would never give its request up. The first thread
//! has descriptors of its own, so it makes these calls, or starts the threads that do.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};

use fuser::INodeNo;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use tokio::sync::oneshot;

use super::by_number::DIRECTORY_NAME;

enum Errand {
    /// With the volume's place among the file systems, and how far the file's mappings reach.
    DropPages(usize, INodeNo, u64, Sender<()>),
    Visit(PathBuf, oneshot::Sender<bool>),
    End(io::Result<()>),
}

/// The servers' end.
#[derive(Clone)]
pub struct Errands(Sender<Errand>);

/// The first thread's.
pub struct Runner(Receiver<Errand>);

pub fn channel() -> (Errands, Runner) {
    let (sender, receiver) = mpsc::channel();
    (Errands(sender), Runner(receiver))
}

impl Errands {
    /// Blocks until the kernel has written back a file's changed pages, and dropped the rest.
    pub fn drop_pages(&self, volume: usize, file: INodeNo, mapped_end: u64) {
        let (done, wait) = mpsc::channel();
        let _ = self.0.send(Errand::DropPages(volume, file, mapped_end, done));
        let _ = wait.recv();
    }

    /// Walks a path as the ranks would, and says whether it leads anywhere.
    pub async fn visit(self, path: PathBuf) -> bool {
        let (done, wait) = oneshot::channel();
        let _ = self.0.send(Errand::Visit(path, done));
        wait.await.unwrap_or(false)
    }

    pub fn end(&self, result: io::Result<()>) {
        let _ = self.0.send(Errand::End(result));
    }
}

/// Opens the [directory of files by number](super::by_number) of a running file system.
pub fn open_by_number(root: &OwnedFd) -> io::Result<OwnedFd> {
    Ok(rustix::fs::openat(root, DIRECTORY_NAME, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

impl Runner {
    /// Takes what [`open_by_number`] gave for each file system.
    pub fn run(self, by_number: &[OwnedFd]) -> io::Result<()> {
        for errand in self.0 {
            match errand {
                // It fails only if the file has gone, or home serves no more.
                Errand::DropPages(volume, file, mapped_end, _done) => {
                    let _ = refresh(&by_number[volume], file, mapped_end);
                }
                // Its lookups may need pages dropped.
                Errand::Visit(path, done) => {
                    let _ = std::thread::Builder::new().spawn(move || {
                        let found =
                            rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
                        done.send(found.is_ok())
                    });
                }
                Errand::End(result) => return result,
            }
        }
        Ok(())
    }
}

fn refresh(by_number: &OwnedFd, file: INodeNo, mapped_end: u64) -> io::Result<()> {
    // Any open drops the pages.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let file = rustix::fs::openat(by_number, file.0.to_string(), flags, Mode::empty())?;
    let size = |how| rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE);
    if size(AtFlags::STATX_DONT_SYNC)?.stx_size < mapped_end {
        size(AtFlags::STATX_FORCE_SYNC)?;
    }
    Ok(())
}
