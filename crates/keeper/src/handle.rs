//! An agent's end of a keeper.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use causeway_wire::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use crate::protocol::{FromKeeper, Launch, ToKeeper};

/// What a keeper said, or `None` once it is gone.
pub type Report = Option<FromKeeper>;

/// A handle to a keeper. Dropping it leaves the keeper running. It needs a local runtime.
#[derive(Clone)]
pub struct Keeper {
    messages: mpsc::UnboundedSender<ToKeeper>,
}

impl Keeper {
    /// Starts a keeper that listens at `socket`, by running this program's `keeper` command.
    ///
    /// The socket's file is the caller's to remove. While it exists, a second start fails.
    pub fn start(
        socket: &Path,
        launch: Launch,
        extra: Option<OwnedFd>,
        report: impl Fn(Report) + 'static,
    ) -> io::Result<Self> {
        let mut command = tokio::process::Command::new("/proc/self/exe");
        command.arg0("causeway").arg("keeper").current_dir("/");
        command.stdin(OwnedFd::from(UnixListener::bind(socket)?));
        // If the agent dies from here on, the keeper finds this connection closed, and does not wait for a launch.
        let connection = std::os::unix::net::UnixStream::connect(socket)?;
        connection.set_nonblocking(true)?;
        let connection = UnixStream::from_std(connection);
        match extra {
            Some(descriptor) => command.arg("--pass-descriptor").stdout(descriptor),
            None => command.stdout(Stdio::null()),
        };
        let mut process = command.spawn()?;
        tokio::spawn(async move { process.wait().await });
        let keeper = Self::over(async { connection }, report);
        keeper.send(ToKeeper::Launch(launch));
        Ok(keeper)
    }

    /// Connects to a keeper that runs already. The first report is its hello, or that it is gone.
    pub fn find(socket: PathBuf, report: impl Fn(Report) + 'static) -> Self {
        Self::over(UnixStream::connect(socket), report)
    }

    fn over(
        connection: impl Future<Output = io::Result<UnixStream>> + 'static,
        report: impl Fn(Report) + 'static,
    ) -> Self {
        let (messages, mut outgoing) = mpsc::unbounded_channel();
        tokio::task::spawn_local(async move {
            if let Ok(stream) = connection.await {
                let (mut reader, mut writer) = stream.into_split();
                tokio::spawn(async move {
                    while let Some(message) = outgoing.recv().await
                        && writer.write_all(&codec::frame(&message)).await.is_ok()
                    {
                    }
                });
                let mut received = Vec::new();
                while let Ok(1..) = reader.read_buf(&mut received).await {
                    while let Ok(Some(message)) = codec::take(&mut received) {
                        report(Some(message));
                    }
                }
            }
            report(None);
        });
        Self { messages }
    }

    /// Queues a message. One to a keeper that is gone is dropped, and the report says that it is gone.
    pub fn send(&self, message: ToKeeper) {
        let _ = self.messages.send(message);
    }
}
