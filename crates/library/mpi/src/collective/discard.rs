//! Takes the collective messages of a communicator that has lost a member.
//!
//! A survivor that learns of the loss first makes no more receives for it. What others have
//! sent by then would hold their credit, and their copies, for good.

use causeway_endpoint::{Failure, Pattern};

use crate::communicator::Channel;
use crate::engine::Engine;
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Result, Status};

struct Discard {
    context: u64,
    listening: bool,
}

/// It lasts as long as the process, since other members may be any distance behind.
pub(crate) fn discard_messages(engine: &mut Engine, communicator: &Communicator) {
    let first = communicator.context.channel(Channel::Collective);
    for context in first..first + 3 {
        let id = engine.start(Discard { context, listening: false });
        engine.requests.abandon(id);
    }
}

impl Task for Discard {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        // A receive also fails when the sender dies halfway, and others may still be sending.
        while !std::mem::replace(&mut self.listening, true)
            || io.ended()?.outcome != Err(Failure::Sealed)
        {
            io.receive(
                0,
                Pattern { source: None, context: self.context, tag: None },
                Buffer::default(),
            );
        }
        Some(Ok(Status::EMPTY))
    }
}
