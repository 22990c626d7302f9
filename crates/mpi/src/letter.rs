//! Messages of any length between the libraries of two processes.

use causeway_endpoint::{Label, Mode, Pattern};
use causeway_wire::{MemberId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::communicator::{Channel, Context};
use crate::task::{self, Io, Task};
use crate::{Buffer, Result, Status, runtime};

pub fn label(context: Context, tag: i32) -> Label {
    Label { context: context.channel(Channel::Library), tag }
}

/// One send or receive.
enum Single {
    Send(MemberId, Label, Buffer),
    Receive(Pattern, Buffer),
    Posted,
}

impl Task for Single {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        match std::mem::replace(self, Single::Posted) {
            Single::Send(to, label, buffer) => io.send(0, to, label, buffer, Mode::Collective),
            Single::Receive(pattern, buffer) => io.receive(0, pattern, buffer),
            Single::Posted => {}
        }
        Some(io.ended()?.outcome.map(|_| Status::EMPTY).map_err(Into::into))
    }

    fn describe(&self) -> Option<String> {
        Some("the other side of a new communicator".into())
    }
}

/// A heading with the sender and the length, then the letter itself.
pub fn parts(sender: MemberId, letter: &impl Serialize) -> [Buffer; 2] {
    let body = codec::encode(letter);
    let heading = [sender.0, body.len() as u32].map(u32::to_le_bytes).concat();
    [heading, body].map(Buffer::from_vec)
}

pub fn send(to: MemberId, label: Label, letter: &impl Serialize) -> Result<()> {
    send_bare(to, label, parts(runtime::member()?, letter))
}

/// Sends without waiting. Each letter is answered, and the wait for that fails if the reader has gone.
pub fn send_bare(
    to: MemberId,
    label: Label,
    parts: impl IntoIterator<Item = Buffer>,
) -> Result<()> {
    let mut library = runtime::lock()?;
    let mut engine = library.engine();
    for part in parts {
        let request = engine.start(Single::Send(to, label, part));
        engine.requests.abandon(request);
    }
    Ok(())
}

/// Waits for a letter from one member, or from any.
pub fn receive<T: DeserializeOwned>(from: Option<MemberId>, label: Label) -> Result<(MemberId, T)> {
    let part = |source, length| {
        let buffer = Buffer::zeroed(length);
        let pattern = Pattern { source, context: label.context, tag: Some(label.tag) };
        task::run(Single::Receive(pattern, buffer.clone())).map(|_| buffer.to_vec())
    };
    let heading = part(from, 8)?;
    let [sender, length] =
        [0, 4].map(|at| u32::from_le_bytes(std::array::from_fn(|byte| heading[at + byte])));
    let body = part(Some(MemberId(sender)), (length as usize).min(codec::MESSAGE_BYTES_MAX))?;
    Ok((MemberId(sender), decode(&body)?))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes)
        .map_err(|cause| error!(Other, "the processes made different calls: {cause}"))
}
