//! An agent's end of a keeper.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use causeway_wire::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::mpsc;

use crate::address::{running_keepers, title};
use crate::protocol::{FromKeeper, Launch, ToKeeper};

/// A keeper without an agent renews its socket four times a second.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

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
    /// The socket's file is the caller's to [remove](Self::remove_socket). While it exists, a second start fails.
    pub fn start(
        socket: &Path,
        launch: Launch,
        extra: Option<OwnedFd>,
        report: impl Fn(Report) + 'static,
    ) -> io::Result<Self> {
        let mut command = tokio::process::Command::new("/proc/self/exe");
        command.arg0(title(socket)).arg("keeper").current_dir("/");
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
        keeper.send(ToKeeper::Launch(launch.into()));
        Ok(keeper)
    }

    pub fn remove_socket(socket: &Path) {
        let _ = std::fs::remove_file(socket);
    }

    /// Connects to a keeper that runs already. The first report is its hello, or that it is gone.
    pub fn find(socket: PathBuf, report: impl Fn(Report) + 'static) -> Self {
        Self::find_after(std::future::ready(()), socket, report)
    }

    /// As [`Self::find`], but it reports nothing before `wait` has ended.
    pub fn find_after(
        wait: impl Future<Output = ()> + 'static,
        socket: PathBuf,
        report: impl Fn(Report) + 'static,
    ) -> Self {
        let runs =
            |socket: &Path| running_keepers().is_ok_and(|all| all.iter().any(|at| at == socket));
        let connection = async move {
            wait.await;
            connect(&socket, runs).await
        };
        Self::over(connection, report)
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

/// Gives a keeper time to renew its socket, for as long as it `runs`.
async fn connect(socket: &Path, runs: impl Fn(&Path) -> bool) -> io::Result<UnixStream> {
    loop {
        match UnixStream::connect(socket).await {
            Err(_) if runs(socket) => tokio::time::sleep(RECONNECT_DELAY).await,
            outcome => return outcome,
        }
    }
}

/// Asks a keeper that has no agent for its tag, and gives it if its process still runs. This waits
/// for ever for a keeper that has ended.
pub async fn living_tag(socket: &Path) -> Option<Vec<u8>> {
    let mut stream = connect(socket, |_| true).await.ok()?;
    let mut received = Vec::new();
    while let Ok(1..) = stream.read_buf(&mut received).await {
        if let Some(FromKeeper::Hello { tag, pid }) = codec::take(&mut received).ok()? {
            return pid.map(|_| tag);
        }
    }
    None
}
