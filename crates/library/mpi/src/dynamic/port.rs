//! Ports, at which two groups of one job meet.
//!
//! A caller knocks at the owner's doorman, which passes the knock on to an open port and refuses any
//! other. The owner then introduces itself, and the caller answers only if it still waits. So a caller
//! that has given up is never accepted.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock, Mutex, Once};
use std::time::Duration;

use causeway_endpoint::{Label, Mode, Pattern, Wait, now};
use causeway_wire::MemberId;
use causeway_wire::local::{TICKET_VARIABLE, Ticket};
use serde::{Deserialize, Serialize};

use crate::communicator::{self, Context};
use crate::construct::{Introduction, link};
use crate::engine::{Endpoint, Engine};
use crate::handle::locked;
use crate::info::Info;
use crate::listener::Listener;
use crate::task::{Io, Task};
use crate::{Communicator, Result, Status, letter, runtime};

/// How long `MPI_Comm_connect` waits to be accepted, as in MPICH.
const CONNECT_PATIENCE: Duration = Duration::from_secs(180);

const ANOTHER_JOB: &str = "the port is in another job, and Causeway cannot connect two; start both \
    programs in one, as in `causeway run -n 4 server : -n 2 client`, or let one spawn the other";

/// The numbers of this process's open ports. It is locked after the library.
static OPEN: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// A process that `run` did not start is a job of its own.
pub(crate) static JOB: LazyLock<u64> = LazyLock::new(|| {
    let ticket = std::env::var(TICKET_VARIABLE).ok().and_then(|text| Ticket::from_text(&text));
    ticket.map_or_else(random, |ticket| ticket.job.0.into())
});

/// A number that names one port or one call. A name left over from another run then opens nothing.
pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(())
}

#[derive(Clone, Copy)]
struct Port {
    owner: MemberId,
    number: u64,
}

#[derive(Serialize, Deserialize)]
struct Knock {
    port: u64,
    caller: MemberId,
    call: u64,
}

impl Knock {
    const BYTES_MAX: usize = 32;

    fn door() -> Label {
        letter::label(Context::of(&"doorman"), 0)
    }

    /// Where the knocks at an open port wait to be accepted.
    fn queue(port: u64) -> Label {
        letter::label(Context::of(&("port", port)), 0)
    }

    /// For both sides' introductions. `None` in place of one ends the call.
    fn line(&self) -> Label {
        letter::label(Context::of(&("call", self.call)), 0)
    }

    /// Gives the other side this one's introduction. It is told of a failure too, or it would wait for ever.
    fn tell(&self, other: MemberId, ours: Result<Introduction>) -> Result<()> {
        letter::send(other, self.line(), &ours.as_ref().ok()).and(ours.map(drop))
    }
}

const REFUSAL: Option<Introduction> = None;

#[derive(Default)]
struct Doorman {
    listener: Listener,
}

impl Task for Doorman {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        loop {
            let bytes =
                match letter::next_note(io, &mut self.listener, Knock::door(), Knock::BYTES_MAX)? {
                    Some((_, bytes)) => bytes,
                    None => return Some(Ok(Status::EMPTY)),
                };
            let Ok(knock) = letter::decode::<Knock>(&bytes.bytes()) else { continue };
            if locked(&OPEN).contains(&knock.port) {
                let owner = io.endpoint.member();
                io.send(letter::SENT, owner, Knock::queue(knock.port), bytes, Mode::Collective);
            } else {
                letter::reply(io, knock.caller, knock.line(), &REFUSAL);
            }
        }
    }
}

impl Port {
    fn name(self) -> String {
        format!("causeway:{}:{}:{}", *JOB, self.owner.0, self.number)
    }

    /// `None` for a port of another job.
    fn parse(name: &[u8]) -> Result<Option<Self>> {
        let text = str::from_utf8(name).ok().and_then(|name| name.strip_prefix("causeway:"));
        let numbers: Vec<_> = text.unwrap_or_default().split(':').map(str::parse::<u64>).collect();
        if let [Ok(job), Ok(owner), Ok(number)] = numbers[..]
            && let Ok(owner) = owner.try_into().map(MemberId)
        {
            return Ok((job == *JOB).then_some(Self { owner, number }));
        }
        Err(error!(Port, "\"{}\" did not come from MPI_Open_port", name.escape_ascii()))
    }

    fn own(name: &[u8]) -> Result<Self> {
        let port = Self::parse(name)?.filter(|port| locked(&OPEN).contains(&port.number));
        port.ok_or_else(|| error!(Port, "this process has no such port open"))
    }

    fn call(
        self,
        introduce: &dyn Fn() -> Result<Introduction>,
        patience: Duration,
    ) -> Result<Introduction> {
        // The name may have come through a file, ahead of the epoch that seats the port's owner.
        let seated = poll_for(patience, |endpoint| {
            let newest = endpoint.map().and_then(|map| map.seats().last());
            Ok(newest.is_some_and(|newest| newest.member >= self.owner)
                || is_gone(endpoint, self.owner))
        })?;
        ensure!(seated, Port, "the port's owner is not in the job");
        ensure!(!is_gone(runtime::lock()?.endpoint(), self.owner), Port, "the port is closed");
        let knock = Knock { port: self.number, caller: runtime::member()?, call: random() };
        letter::send_note(self.owner, Knock::door(), &knock)?;
        let answered = poll_for(patience, |endpoint| {
            Ok(endpoint.probe(Pattern::exact(self.owner, knock.line()), Wait::Yes)?.is_some())
        })?;
        if !answered {
            letter::send(self.owner, knock.line(), &REFUSAL)?;
            let seconds = patience.as_secs_f64();
            return Err(error!(
                Port,
                "nobody accepted in {seconds} s; the hint \"timeout\" sets that"
            ));
        }
        let theirs: Option<Introduction> = letter::receive(self.owner, knock.line())?;
        let theirs = theirs.ok_or_else(|| error!(Port, "the port is closed"))?;
        knock.tell(self.owner, introduce())?;
        Ok(theirs)
    }

    fn next_knock(self) -> Result<Knock> {
        let queue = Knock::queue(self.number);
        letter::decode(&letter::receive_bytes(self.owner, queue, Knock::BYTES_MAX)?)
    }

    fn answer(
        self,
        local: &Communicator,
        introduce: &dyn Fn() -> Result<Introduction>,
    ) -> Result<Introduction> {
        let queue = Pattern::exact(self.owner, Knock::queue(self.number));
        loop {
            // The rest of a group that has lost a member waits no longer.
            runtime::lock()?.wait_until(|engine| {
                let is_idle = matches!(engine.endpoint.probe(queue, Wait::Yes), Ok(None));
                Some(local.check_whole()).filter(|whole| whole.is_err() || !is_idle)
            })?;
            let knock = self.next_knock()?;
            knock.tell(knock.caller, introduce())?;
            // A caller that has gone altogether has given up too.
            if let Ok(Some(theirs)) = letter::receive(knock.caller, knock.line()) {
                return Ok(theirs);
            }
        }
    }
}

/// Whether a member is known to have left or died.
fn is_gone(endpoint: &mut Endpoint, member: MemberId) -> bool {
    endpoint.probe(Pattern::exact(member, Knock::queue(0)), Wait::Yes).is_err()
}

/// Asks `ready` until it says yes or `patience` runs out, which it does not in a cut. The library's own waits have no deadline.
fn poll_for(
    patience: Duration,
    mut ready: impl FnMut(&mut Endpoint) -> Result<bool>,
) -> Result<bool> {
    let (mut looked_at, mut waited) = (now(), Duration::ZERO);
    loop {
        let mut library = runtime::lock()?;
        library.poll();
        let before = std::mem::replace(&mut looked_at, now());
        let is_cut = !library.endpoint().cut().is_empty();
        if !is_cut {
            waited += looked_at - before;
        }
        let ready = ready(library.endpoint())?;
        if ready || waited >= patience {
            return Ok(ready);
        }
        drop(library);
        let gap = if is_cut { Duration::MAX } else { waited / 16 };
        std::thread::sleep(gap.clamp(Duration::from_micros(100), Duration::from_millis(50)));
    }
}

fn post_doorman(engine: &mut Engine) {
    static POSTED: Once = Once::new();
    POSTED.call_once(|| {
        let request = engine.start(Doorman::default());
        engine.requests.abandon(request);
    });
}

pub fn open_port() -> Result<String> {
    post_doorman(&mut runtime::lock()?.engine());
    let port = Port { owner: runtime::member()?, number: random() };
    locked(&OPEN).insert(port.number);
    Ok(port.name())
}

/// Refuses those who wait at the port.
pub fn close_port(name: &[u8]) -> Result<()> {
    let port = Port::own(name)?;
    locked(&OPEN).remove(&port.number);
    let queue = Pattern::exact(port.owner, Knock::queue(port.number));
    while poll_for(Duration::ZERO, |endpoint| Ok(endpoint.probe(queue, Wait::Yes)?.is_some()))? {
        let knock = port.next_knock()?;
        letter::send(knock.caller, knock.line(), &REFUSAL)?;
    }
    Ok(())
}

/// Only the root asks for the port's `name`.
pub fn accept(
    local: &Arc<Communicator>,
    root: i32,
    name: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<Arc<Communicator>> {
    link(local, root, |introduce| {
        local.check_whole()?;
        Port::own(&name()?)?.answer(local, introduce)
    })
}

/// Only the root asks for the port's name and the hints.
pub fn connect(
    local: &Arc<Communicator>,
    root: i32,
    arguments: impl FnOnce() -> Result<(Vec<u8>, Info)>,
) -> Result<Arc<Communicator>> {
    link(local, root, |introduce| {
        local.check_whole()?;
        let (name, hints) = arguments()?;
        let port = Port::parse(&name)?.ok_or_else(|| error!(Port, "{ANOTHER_JOB}"))?;
        let seconds = hints.text("timeout").and_then(|text| text.parse().ok());
        let patience = seconds
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
            .unwrap_or(CONNECT_PATIENCE);
        port.call(introduce, patience).map_err(|cause| error!(Port, "{}", cause.message()))
    })
}

/// `MPI_Comm_join`. `swap` sends a port's name through the program's socket, and gives the other end's.
/// If that is another job's, the socket is left quiet, and MPI then asks for no communicator and no error.
pub fn join(swap: impl FnOnce(&[u8]) -> Result<Vec<u8>>) -> Result<Option<Arc<Communicator>>> {
    let (alone, ours) = (communicator::get(communicator::SELF)?, open_port()?.into_bytes());
    let joined = swap(&ours).and_then(|theirs| {
        if Port::parse(&theirs)?.is_none() {
            runtime::report(&format!("MPI_Comm_join gives MPI_COMM_NULL: {ANOTHER_JOB}"));
            Ok(None)
        } else if ours < theirs {
            accept(&alone, 0, || Ok(ours.clone())).map(Some)
        } else {
            connect(&alone, 0, || Ok((theirs, Info::default()))).map(Some)
        }
    });
    close_port(&ours).and(joined)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ports_name_reads_back_and_any_damage_to_it_is_an_error_or_another_port() {
        let name = Port { owner: MemberId(7), number: u64::MAX }.name().into_bytes();
        for (at, byte) in (0..name.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut damaged = name.clone();
            damaged[at] = byte;
            match Port::parse(&damaged) {
                Ok(port) => {
                    assert_eq!(
                        port.is_some_and(|port| port.name().as_bytes() == name),
                        damaged == name
                    )
                }
                Err(error) => assert!(error.class() == crate::Class::Port && damaged != name),
            }
        }
    }
}
