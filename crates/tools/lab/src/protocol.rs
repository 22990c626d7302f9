//! Requests to the supervisor and to hosts, on Unix sockets. Each connection carries one.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use causeway_wire::codec;
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::{Pid, geteuid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Adjustment, Rates};

/// A server answers one request at a time, so it gives a silent caller only this long.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(20);

/// A link is a pair of domain positions: from, to.
#[derive(Serialize, Deserialize)]
pub enum ToSupervisor {
    Adjust(Vec<(usize, usize)>, Adjustment),
    Cut(Vec<(usize, usize)>),
    Heal,
    Links,
    /// Sets the named hosts' disks, and the receiving side of their ports.
    Limit(Vec<String>, Rates),
}

#[derive(Serialize, Deserialize)]
pub enum ToHost {
    /// The caller's standard streams follow. The answer comes when the command ends, and until then
    /// the caller may send signal numbers, a byte each.
    Exec(Invocation),
    Kill(Target),
    Pause(Target),
    Resume,
    Start {
        wipe: bool,
        environment: Vec<(OsString, OsString)>,
    },
    Report,
    /// Sets the sending side of its port, in Mbit/s.
    LimitSending(f64),
}

/// What a fault strikes on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Everything,
    Daemon,
}

#[derive(Serialize, Deserialize)]
pub struct Invocation {
    pub command: Vec<OsString>,
    pub directory: OsString,
    pub environment: Vec<(OsString, OsString)>,
    pub umask: u32,
    /// Soft and hard values, in the order of [`crate::exec::LIMITS`].
    pub limits: Vec<(Option<u64>, Option<u64>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostReport {
    /// The daemon's process number on that host, while it runs.
    pub daemon: Option<i32>,
    /// How the last daemon ended, if the lab did not kill it.
    pub daemon_failure: Option<String>,
    pub paused: bool,
    /// Everything alive on the host, the daemon included.
    pub processes: usize,
}

/// A socket's address is limited to 108 bytes, so it is reached through its open folder.
fn at_socket<T>(folder: &Path, action: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let folder = File::open(folder)?;
    action(format!("/proc/self/fd/{}/lab.socket", folder.as_raw_fd()).into())
}

pub fn listen(folder: &Path) -> io::Result<UnixListener> {
    at_socket(folder, UnixListener::bind)
}

pub fn connect(folder: &Path) -> io::Result<UnixStream> {
    at_socket(folder, UnixStream::connect)
}

/// The process at the other end, unless it is outside the caller's PID namespace.
pub fn peer_process(stream: &UnixStream) -> anyhow::Result<Option<Pid>> {
    Ok(Pid::from_raw(getsockopt(stream, PeerCredentials)?.pid()))
}

/// Takes the next request from the lab's own user.
pub fn accept<T: DeserializeOwned>(listener: &UnixListener) -> anyhow::Result<(UnixStream, T)> {
    let (mut stream, _) = listener.accept()?;
    if getsockopt(&stream, PeerCredentials)?.uid() != geteuid().as_raw() {
        answer::<()>(&mut stream, Err(anyhow!("this lab belongs to another user")));
        anyhow::bail!("refused another user");
    }
    stream.set_read_timeout(Some(REQUEST_TIME_MAX))?;
    let request = codec::read(&mut stream)?;
    Ok((stream, request))
}

pub fn send(stream: &mut UnixStream, request: &impl Serialize) -> io::Result<()> {
    stream.write_all(&codec::frame(request))
}

/// A caller that has gone needs no answer, so this cannot fail.
pub fn answer<T: Serialize>(stream: &mut UnixStream, result: anyhow::Result<T>) {
    let _ = send(stream, &result.map_err(|error| format!("{error:#}")));
}

pub fn read_answer<T: DeserializeOwned>(stream: &mut UnixStream) -> anyhow::Result<T> {
    let answer: Result<T, String> = codec::read(stream).context("the lab went down")?;
    answer.map_err(|cause| anyhow!(cause))
}

pub fn send_streams(stream: &UnixStream, streams: [BorrowedFd; 3]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&streams));
    sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

pub fn receive_streams(stream: &UnixStream) -> anyhow::Result<[OwnedFd; 3]> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = rustix::io::retry_on_intr(|| {
        recvmsg(stream, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    ensure!(received.bytes == 1, "the caller went away");
    let streams: Vec<_> = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(streams)) => streams.collect(),
        _ => Vec::new(),
    };
    streams.try_into().map_err(|_| anyhow!("the caller's standard streams did not arrive"))
}
