//! Gives the ranks of a host that arrive together one IPC namespace, in which their System V objects get their old ids
//! and keys. The objects go with the last of those ranks.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;
use rustix::thread::{self, LinkNameSpaceType, UnshareFlags, move_into_link_name_space};

use crate::child::unshare;
use crate::protocol::Launch;

const POLL: Duration = Duration::from_millis(1);

/// The keeper that gets the socket of this `name` makes the namespace. The others learn its pid by connecting.
pub fn enter(name: &str, launch: &Launch) -> io::Result<()> {
    let address = SocketAddrUnix::new_abstract_name(name.as_bytes())?;
    let socket =
        net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    while net::connect(&socket, &address).is_err() {
        match net::bind(&socket, &address) {
            Err(Errno::ADDRINUSE) => std::thread::sleep(POLL),
            bound => {
                bound?;
                unshare(UnshareFlags::NEWIPC, launch)?;
                net::listen(&socket, i32::MAX)?;
                std::mem::forget(socket);
                return Ok(());
            }
        }
    }
    let maker = net::sockopt::socket_peercred(&socket)?;
    if maker.uid != geteuid() {
        return Err(io::Error::other(format!("another user has the socket @{name}")));
    }
    let open = |kind| File::open(format!("/proc/{}/ns/{kind}", maker.pid.as_raw_pid()));
    let (user, objects) = (open("user")?, open("ipc")?);
    if user.metadata()?.ino() != std::fs::metadata("/proc/self/ns/user")?.ino() {
        launch.watch.iter().for_each(|plan| plan.temporary.agent.appoint_as_deputy());
        move_into_link_name_space(user.as_fd(), Some(LinkNameSpaceType::User))?;
    }
    Ok(move_into_link_name_space(
        objects.as_fd(),
        Some(LinkNameSpaceType::InterProcessCommunication),
    )?)
}

/// Lets the keeper's capabilities outlast the `exec` of the restorer, which gives them up. In a user namespace of
/// its own it could not choose ids.
pub fn lend_capabilities() -> io::Result<()> {
    if geteuid().is_root() {
        return Ok(());
    }
    let mut sets = thread::capabilities(None)?;
    sets.inheritable = sets.permitted;
    thread::set_capabilities(None, sets)?;
    let mut named = sets.permitted.iter_names();
    Ok(named.try_for_each(|(_, it)| thread::configure_capability_in_ambient_set(it, true))?)
}
