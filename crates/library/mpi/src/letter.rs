//! Messages of any length between the libraries of two processes.

use causeway_endpoint::{Label, Mode, Pattern};
use causeway_wire::{MemberId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::communicator::{Channel, Context};
use crate::listener::{Heard, Listener};
use crate::task::{self, Io, Task};
use crate::{Buffer, Result, Status, collective, runtime};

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

/// The step of a service's sends, which it need not follow.
pub const SENT: u32 = 1;

/// The length, then the letter itself.
fn parts(letter: &impl Serialize) -> [Buffer; 2] {
    let body = codec::encode(letter);
    [collective::words(&[body.len() as u64]), Buffer::from_vec(body)]
}

/// Sends without waiting. Each letter is answered, and the wait for that fails if the reader has gone.
pub fn send(to: MemberId, label: Label, letter: &impl Serialize) -> Result<()> {
    post(parts(letter).map(|part| Single::Send(to, label, part)))
}

/// Drops the next letter from `from`, whenever it comes.
pub fn ignore(from: MemberId, label: Label) -> Result<()> {
    post([(); 2].map(|()| Single::Receive(Pattern::exact(from, label), Buffer::default())))
}

/// Sends a service a note, which is short enough to be one message.
pub fn send_note(to: MemberId, label: Label, note: &impl Serialize) -> Result<()> {
    post([Single::Send(to, label, Buffer::from_vec(codec::encode(note)))])
}

fn post(parts: impl IntoIterator<Item = Single>) -> Result<()> {
    let mut library = runtime::lock()?;
    let mut engine = library.engine();
    for part in parts {
        let request = engine.start(part);
        engine.requests.abandon(request);
    }
    Ok(())
}

/// For a service: its next note and the sender, once one has come. `Some(None)` ends the service.
pub fn next_note(
    io: &mut Io,
    listener: &mut Listener,
    label: Label,
    bytes_max: usize,
) -> Option<Option<(MemberId, Buffer)>> {
    loop {
        match listener.next(io, label, bytes_max)? {
            Heard::Message(from, note) => return Some(Some((from, note))),
            Heard::Own(_) => {}
            Heard::End => return Some(None),
        }
    }
}

/// For a service: answers a note with a letter.
pub fn reply(io: &mut Io, to: MemberId, label: Label, letter: &impl Serialize) {
    parts(letter).into_iter().for_each(|part| io.send(SENT, to, label, part, Mode::Collective));
}

/// Waits for one message, and pads it to `length`.
pub fn receive_bytes(from: MemberId, label: Label, length: usize) -> Result<Vec<u8>> {
    let buffer = Buffer::zeroed(length);
    task::run(Single::Receive(Pattern::exact(from, label), buffer.clone()))?;
    Ok(buffer.to_vec())
}

/// Waits for a letter. Only one thread at a time may wait for a member's letters with a label.
pub fn receive<T: DeserializeOwned>(from: MemberId, label: Label) -> Result<T> {
    let length = collective::first_word(&Buffer::from_vec(receive_bytes(from, label, 8)?));
    decode(&receive_bytes(from, label, (length as usize).min(codec::MESSAGE_BYTES_MAX))?)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes)
        .map_err(|cause| error!(Other, "the processes made different calls: {cause}"))
}
