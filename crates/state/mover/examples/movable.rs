//! Makes any dynamically linked program movable, without MPI: load it with `LD_PRELOAD`.
//!
//! Its thread obeys `Ask` and `Freeze` on the socket that the ticket names, as a rank's does. This
//! crate's tests use it to move programs with no cluster around them.
#![allow(unsafe_code)]

use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

use causeway_checkpoint::Outcome;
use causeway_checkpoint::carrier::LIBRARY_THREAD_NAME;
use causeway_interpose as _;
use causeway_wire::codec;
use causeway_wire::local::{TICKET_VARIABLE, ToRank};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    let Ok(mut socket) = std::env::var(TICKET_VARIABLE) else { return };
    let (mut all, mut old) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the program has no other thread yet, and both signal sets are filled before use.
    unsafe {
        std::env::remove_var("LD_PRELOAD");
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), old.as_mut_ptr());
        let thread = std::thread::Builder::new().name(LIBRARY_THREAD_NAME.to_string_lossy().into());
        thread.spawn(move || while obey(&mut socket).is_ok() {}).expect("a thread can be started");
        libc::pthread_sigmask(libc::SIG_SETMASK, old.as_ptr(), std::ptr::null_mut());
    }
}

/// Serves one connection, up to a freeze.
fn obey(socket: &mut String) -> io::Result<()> {
    let mut agent = UnixStream::connect(&*socket)?;
    loop {
        match receive(&agent)? {
            (ToRank::Freeze(attempt), Some(image)) => {
                drop(agent);
                if let Outcome::Moved { greeting } = causeway_checkpoint::freeze(attempt.0, image) {
                    *socket = greeting;
                }
                return Ok(());
            }
            _ => {
                let survey = causeway_checkpoint::survey(
                    causeway_checkpoint::review(),
                    &[agent.as_raw_fd()],
                    &[],
                );
                agent.write_all(&codec::frame(&codec::encode(&survey)))?;
            }
        }
    }
}

fn receive(agent: &UnixStream) -> io::Result<(ToRank, Option<OwnedFd>)> {
    let (mut bytes, mut space) =
        ([0; 64], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let parts = &mut [IoSliceMut::new(&mut bytes)];
    let length = rustix::net::recvmsg(agent, parts, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((codec::decode(&bytes[..length])?, descriptor))
}
