//! What a rank tells its agent on a connection of its own, which it can do even after `MPI_Finalize`.

use std::io::Read;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use causeway_wire::codec;
use causeway_wire::local::{Ticket, ToAgent};
use parking_lot::RwLock;

use crate::abort;

/// An agent that stands still finds the notes later, and the handler must not wait for it.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);

/// This copy's, with the rank's pid.
static TICKET: RwLock<Option<(Ticket, u32)>> = RwLock::new(None);

pub(crate) fn note_ticket(ticket: &Ticket) {
    *TICKET.write() = Some((ticket.clone(), std::process::id()));
}

/// A rank that ends in its handler for `SIGTERM` has been cut short. This waits for no lock, and does not use the heap.
pub fn tell_of_sigterm(is_in_handler: bool) {
    let Some(held) = TICKET.try_read() else { return };
    let Some((ticket, _)) = held.as_ref().filter(|(_, pid)| *pid == std::process::id()) else {
        return;
    };
    let note = ToAgent::Sigterm { job: ticket.job, copy: ticket.copy, is_in_handler };
    if let Some(frame) = codec::frame_in(&note, &mut [0; 64])
        && let Ok(agent) = UnixStream::connect(&ticket.socket)
        && agent.set_read_timeout(Some(ANSWER_TIME_MAX)).is_ok()
        && crate::connection::write_frame(&agent, frame)
    {
        let _hang_up = (&agent).read(&mut [0]);
    }
}

/// Returns once the agent knows that this rank has failed. A wrapper or `_exit` could hide its exit status.
pub fn tell_of_failure() {
    let Some((ticket, _)) = TICKET.read().clone() else { return };
    let tell = || {
        let agent = causeway_wire::socket::connect(ticket.socket.as_ref(), ticket.socket.as_ref())?;
        crate::connection::write(&agent, &ToAgent::Failing { job: ticket.job, copy: ticket.copy });
        (&agent).read_exact(&mut [0])
    };
    while tell().is_err() && abort::try_again() {}
}
