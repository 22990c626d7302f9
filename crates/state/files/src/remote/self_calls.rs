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

/// The kernel passes over a size if a write or another `stat` ends while it asks, and throughout an `fallocate`.
const SIZE_TRIES_MAX: usize = 64;

/// What the kernel is to forget of a file.
pub enum Refresh {
    /// It writes the changed ones back first.
    Pages,
    /// Its size, if that is less.
    SizeBelow(u64),
}

enum SelfCall {
    /// With the volume's position among the file systems.
    Refresh(usize, INodeNo, Refresh, Sender<()>),
    Visit(PathBuf, oneshot::Sender<bool>),
    End(io::Result<()>),
}

/// The servers' end.
#[derive(Clone)]
pub struct SelfCalls(Sender<SelfCall>);

/// The first thread's.
pub struct Runner(Receiver<SelfCall>);

pub fn channel() -> (SelfCalls, Runner) {
    let (sender, receiver) = mpsc::channel();
    (SelfCalls(sender), Runner(receiver))
}

impl SelfCalls {
    /// Blocks until that is done.
    pub fn refresh(&self, volume: usize, file: INodeNo, what: Refresh) {
        let (done, wait) = mpsc::channel();
        let _ = self.0.send(SelfCall::Refresh(volume, file, what, done));
        let _ = wait.recv();
    }

    /// Walks a path as the ranks would, and says whether it leads anywhere.
    pub async fn visit(self, path: PathBuf) -> bool {
        let (done, wait) = oneshot::channel();
        let _ = self.0.send(SelfCall::Visit(path, done));
        wait.await.unwrap_or(false)
    }

    pub fn end(&self, result: io::Result<()>) {
        let _ = self.0.send(SelfCall::End(result));
    }
}

/// Opens the [directory of files by number](super::by_number) of a running file system.
pub fn open_by_number(root: &OwnedFd) -> io::Result<OwnedFd> {
    Ok(rustix::fs::openat(root, DIRECTORY_NAME, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

impl Runner {
    /// Takes what [`open_by_number`] gave for each file system.
    pub fn run(self, by_number: &[OwnedFd]) -> io::Result<()> {
        for call in self.0 {
            match call {
                // It fails only if the file has gone, or home serves no more.
                SelfCall::Refresh(volume, file, what, _done) => {
                    let _ = refresh(&by_number[volume], &file.0.to_string(), what);
                }
                // Its lookups may need pages dropped.
                SelfCall::Visit(path, done) => {
                    let _ = std::thread::Builder::new().spawn(move || {
                        let found =
                            rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
                        done.send(found.is_ok())
                    });
                }
                SelfCall::End(result) => return result,
            }
        }
        Ok(())
    }
}

fn refresh(by_number: &OwnedFd, name: &str, what: Refresh) -> io::Result<()> {
    let size =
        |how| rustix::fs::statx(by_number, name, how, StatxFlags::SIZE).map(|it| it.stx_size);
    match what {
        // That is what any open does.
        Refresh::Pages => {
            rustix::fs::openat(by_number, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
        }
        Refresh::SizeBelow(mut wanted) => {
            for _ in 0..SIZE_TRIES_MAX {
                if size(AtFlags::STATX_DONT_SYNC)? >= wanted {
                    break;
                }
                wanted = wanted.min(size(AtFlags::STATX_FORCE_SYNC)?);
            }
        }
    }
    Ok(())
}
