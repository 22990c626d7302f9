//! A mount's way to the mesh: its node's agent, which may be restarting.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI32, Ordering};
use std::time::Duration;

use causeway_wire::{JobId, codec};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use crate::protocol::MountRequest;

pub const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Agent {
    job: JobId,
    socket: PathBuf,
    /// Leads through `_directory`, since the socket's own path may lie under one of our mounts.
    route: PathBuf,
    _directory: File,
    process: AtomicI32,
}

impl Agent {
    pub fn new(job: JobId, socket: &Path) -> io::Result<Self> {
        let (parent, name) =
            socket.parent().zip(socket.file_name()).ok_or(io::ErrorKind::InvalidFilename)?;
        let directory = File::open(parent)?;
        let route =
            Path::new(&format!("/proc/thread-self/fd/{}", directory.as_raw_fd())).join(name);
        Ok(Self { job, socket: socket.to_owned(), route, _directory: directory, process: 0.into() })
    }

    /// The agent that was last reached, or zero.
    pub fn process(&self) -> i32 {
        self.process.load(Ordering::Relaxed)
    }

    /// Waits until an agent has been sent the request.
    pub async fn connect(&self, request: impl FnOnce(JobId) -> MountRequest) -> UnixStream {
        let request = codec::frame(&request(self.job));
        loop {
            if let Ok(mut stream) = crate::listener::connect(&self.socket, &self.route)
                && stream.write_all(&request).await.is_ok()
            {
                let process = stream.peer_cred().ok().and_then(|peer| peer.pid());
                self.process.store(process.unwrap_or(0), Ordering::Relaxed);
                return stream;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
