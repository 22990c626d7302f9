//! Tells the agent before a rank shares something with another, so that no move parts them afterwards.
//!
//! All of this may run in a signal handler.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::time::Duration;

use causeway_wire::codec;
use causeway_wire::local::{Shared, TICKET_VARIABLE, Ticket, TieAnswer, ToAgent};

const PAUSE: Duration = Duration::from_millis(20);
const REQUEST_BYTES_MAX: usize = 64;

/// The one that the process began with. After a move it is of no use.
fn ticket() -> Option<&'static Ticket> {
    static TICKET: OnceLock<Option<Ticket>> = OnceLock::new();
    TICKET.get_or_init(|| Ticket::from_text(&std::env::var(TICKET_VARIABLE).ok()?)).as_ref()
}

pub fn prepare() {
    ticket();
}

/// Waits while the agent is away, or one of the others is being copied. It keeps `errno`.
pub fn tie(shared: Shared) -> TieAnswer {
    // SAFETY: this is the thread's own.
    let errno = unsafe { libc::__errno_location() };
    // SAFETY: as above.
    let before = unsafe { *errno };
    let answer = loop {
        match ticket() {
            _ if causeway_checkpoint::has_moved() => break TieAnswer::Parted,
            None => break TieAnswer::Alone,
            // A wrapper that has moved still passes its first ticket on to its commands.
            _ if causeway_checkpoint::is_among_moved() => break TieAnswer::Alone,
            Some(ticket) => match ask(ticket, shared) {
                None | Some(TieAnswer::Undecided) => std::thread::sleep(PAUSE),
                Some(answer) => break answer,
            },
        }
    };
    if answer == TieAnswer::Tied && matches!(shared, Shared::Segment | Shared::SystemV) {
        causeway_checkpoint::note_shared_memory();
    }
    // SAFETY: as above.
    unsafe { *errno = before };
    answer
}

fn ask(ticket: &Ticket, shared: Shared) -> Option<TieAnswer> {
    let request = ToAgent::Tie { job: ticket.job, copy: ticket.copy, shared };
    let (mut room, mut answer) = ([0; REQUEST_BYTES_MAX], [0]);
    let mut agent = UnixStream::connect(&ticket.socket).ok()?;
    agent.write_all(codec::frame_in(&request, &mut room)?).ok()?;
    agent.read_exact(&mut answer).ok()?;
    codec::decode(&answer).ok()
}
