//! How a node drains itself: a command on its machine tells the agent, which tells its relays.
//!
//! The socket is abstract, so the command needs no option to find it. Such a socket has no mode, so
//! each end checks who the other is.

mod mark;

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_wire::socket::Stem;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

pub(crate) use self::mark::DrainMark;
use crate::Follower;

const SOCKET_PURPOSE: &str = "drain";

/// The command sends this. The agent answers with a line that names the node, and
/// with [`EMPTY`] once no job holds the node.
const DRAIN: u8 = b'd';
const EMPTY: u8 = b'e';
/// Ends the node's own drain. The agent sends it back once it has.
const UNDRAIN: u8 = b'u';
const ANSWER_BYTES_MAX: u64 = 4096;

/// Outlasts a shortage of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_secs(1);

/// Takes requests for the node called `node_name`, for as long as the runtime lasts.
pub fn listen(follower: Follower, node_name: String) -> io::Result<()> {
    let listener = UnixListener::from_std(Stem::new(SOCKET_PURPOSE).listen(rand::random())?)?;
    tokio::spawn(async move {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let served = serve(follower.clone(), node_name.clone(), stream);
            tokio::spawn(async { served.await.inspect_err(|error| tracing::info!("{error:#}")) });
        }
    });
    Ok(())
}

fn may_drain(commands_user: u32, agents_user: u32) -> bool {
    commands_user == agents_user || commands_user == 0
}

async fn serve(
    follower: Follower,
    node_name: String,
    mut stream: UnixStream,
) -> anyhow::Result<()> {
    let user = stream.peer_cred()?.uid();
    ensure!(
        may_drain(user, rustix::process::geteuid().as_raw()),
        "user {user} may not drain this node"
    );
    let request = stream.read_u8().await?;
    if request == UNDRAIN {
        follower.set_drained(false)?;
        return Ok(stream.write_u8(UNDRAIN).await?);
    }
    ensure!(request == DRAIN, "a request to drain was not understood");
    if let Err(error) = follower.set_drained(true) {
        tracing::warn!("{node_name} is drained only until its agent restarts: {error:#}");
    }
    stream.write_all(format!("{node_name}\n").as_bytes()).await?;
    tokio::select! {
        () = follower.vacated() => Ok(stream.write_u8(EMPTY).await?),
        _ = stream.read_u8() => Ok(()),
    }
}

/// The sockets of the agents on this machine, whoever runs them.
pub fn agents() -> anyhow::Result<BTreeSet<String>> {
    Stem::new(SOCKET_PURPOSE).names().context("cannot look for agents in /proc/net/unix")
}

/// A command's connection to an agent, or for root to anything that a user has named like one.
pub struct Visit {
    pub user: u32,
    stream: BufReader<UnixStream>,
}

impl Visit {
    /// Connects without waiting. `None` means that the agent has gone, or is another user's.
    pub async fn begin(socket: &str) -> Option<Self> {
        let stream = UnixStream::connect(format!("\0{socket}")).await.ok()?;
        let user = stream.peer_cred().ok()?.uid();
        may_drain(rustix::process::geteuid().as_raw(), user)
            .then(|| Self { user, stream: BufReader::new(stream) })
    }

    /// Gives the node's name once it is drained, or `None` if the agent ends first.
    pub async fn drain(&mut self) -> Option<String> {
        self.stream.write_u8(DRAIN).await.ok()?;
        let mut answer = String::new();
        (&mut self.stream).take(ANSWER_BYTES_MAX).read_line(&mut answer).await.ok()?;
        Some(answer.strip_suffix('\n')?.replace(char::is_control, " "))
    }

    /// `None` means that the agent has failed, or ended first.
    pub async fn undrain(mut self) -> Option<()> {
        self.stream.write_u8(UNDRAIN).await.ok()?;
        (self.stream.read_u8().await.ok()? == UNDRAIN).then_some(())
    }

    /// Returns once no job holds the node, or with `None` if the agent ends first.
    pub async fn await_empty(mut self) -> Option<()> {
        (self.stream.read_u8().await.ok()? == EMPTY).then_some(())
    }
}
