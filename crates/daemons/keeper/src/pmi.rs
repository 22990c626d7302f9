//! Notices a rank that has loaded stock MPICH after all, which would run as a job of one rank.
//!
//! That library calls its launcher on a descriptor that the environment names. Ours only closes it.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, recv, socketpair};

const _: () =
    assert!(causeway_wire::environment::PMI_DESCRIPTOR == causeway_checkpoint::PMI_DESCRIPTOR);

pub const CAUSE: &str = "it has loaded another MPI library than Causeway's; link it against the \
    shared MPICH library, and let its wrapper or container pass on LD_PRELOAD and LD_LIBRARY_PATH";

/// The keeper's end, until the other is closed.
#[derive(Default)]
pub struct Pmi(pub Option<OwnedFd>);

impl Pmi {
    /// Gives the rank's end.
    pub fn open(&mut self) -> io::Result<OwnedFd> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        self.0 = Some(ours);
        Ok(theirs)
    }

    pub fn was_called(&mut self) -> bool {
        match self.0.as_ref().map(|socket| recv(socket, &mut [0], RecvFlags::DONTWAIT)) {
            Some(Ok((1.., _))) => true,
            None | Some(Err(Errno::AGAIN)) => false,
            Some(_) => {
                self.0 = None;
                false
            }
        }
    }
}
