//! Standard dynamic MPI: spawn, connect, accept and disconnect, inside one job.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI32, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_endpoint::{Label, Pattern, now};
use causeway_wire::local::{Origin, SpawnPart, TICKET_VARIABLE, Ticket};
use causeway_wire::{MemberId, Program, codec};

use crate::communicator::{self, Context};
use crate::construct::{Introduction, link};
use crate::engine::Endpoint;
use crate::handle::locked;
use crate::info::Info;
use crate::{Communicator, Result, collective, letter, runtime};

/// How long `MPI_Comm_connect` waits to be accepted, as in MPICH.
const CONNECT_PATIENCE: Duration = Duration::from_secs(180);

static SERIAL: AtomicU32 = AtomicU32::new(0);
static PARENT: AtomicI32 = AtomicI32::new(communicator::NULL);
static OPEN_PORTS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// A place where a member waits for other groups.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Port {
    job: u32,
    owner: MemberId,
    serial: u32,
}

impl Port {
    const CALLS: i32 = 0;
    const ANSWERS: i32 = 1;
    const VERDICTS: i32 = 2;

    fn new() -> Result<Self> {
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        Ok(Self { job: job(), owner: runtime::member()?, serial })
    }

    fn label(self, tag: i32) -> Label {
        letter::label(Context::of(&("port", self)), tag)
    }

    fn name(self) -> String {
        format!("causeway:{}:{}:{}", self.job, self.owner.0, self.serial)
    }

    fn parse(name: &[u8]) -> Result<Self> {
        let text = str::from_utf8(name).ok().and_then(|name| name.strip_prefix("causeway:"));
        let numbers: Vec<_> = text.unwrap_or_default().split(':').map(str::parse).collect();
        let [Ok(its_job), Ok(owner), Ok(serial)] = numbers[..] else {
            return Err(error!(
                Port,
                "\"{}\" did not come from MPI_Open_port",
                name.escape_ascii()
            ));
        };
        ensure!(its_job == job(), Port, "the port is in another job; start both sides in one");
        Ok(Self { job: its_job, owner: MemberId(owner), serial })
    }

    /// A call has three letters: the caller's introduction, the owner's, and the caller's word on whether
    /// it still waits. So a caller that has given up is never accepted.
    fn call(self, ours: Introduction, patience: Duration) -> Result<Introduction> {
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        let answers = Port { serial, ..self }.label(Self::ANSWERS);
        letter::send(self.owner, self.label(Self::CALLS), &(serial, ours))?;
        let answered = poll_for(patience, |endpoint| {
            Ok(endpoint.probe(Pattern::exact(self.owner, answers))?.is_some())
        })?;
        letter::send(self.owner, self.label(Self::VERDICTS), &answered)?;
        let seconds = patience.as_secs_f64();
        ensure!(answered, Port, "nobody accepted in {seconds} s; the hint \"timeout\" sets that");
        Ok(letter::receive(Some(self.owner), answers)?.1)
    }

    fn answer(
        self,
        caller: Option<MemberId>,
        introduce: &dyn Fn() -> Result<Introduction>,
    ) -> Result<Introduction> {
        loop {
            let (caller, (serial, theirs)) = letter::receive(caller, self.label(Self::CALLS))?;
            letter::send(caller, Port { serial, ..self }.label(Self::ANSWERS), &introduce()?)?;
            // A caller that has gone altogether has given up too.
            if let Ok((_, true)) = letter::receive(Some(caller), self.label(Self::VERDICTS)) {
                return Ok(theirs);
            }
        }
    }
}

/// Asks `ready` until it says yes or `patience` runs out. The library's own waits have no deadline.
fn poll_for(
    patience: Duration,
    mut ready: impl FnMut(&mut Endpoint) -> Result<bool>,
) -> Result<bool> {
    let start = now();
    loop {
        let mut library = runtime::lock()?;
        library.poll();
        let (ready, waited) = (ready(library.endpoint())?, now() - start);
        if ready || waited >= patience {
            return Ok(ready);
        }
        drop(library);
        std::thread::sleep(
            (waited / 16).clamp(Duration::from_micros(100), Duration::from_millis(50)),
        );
    }
}

fn job() -> u32 {
    let ticket = std::env::var(TICKET_VARIABLE).ok().and_then(|text| Ticket::from_text(&text));
    ticket.map_or(0, |ticket| ticket.job.0)
}

pub fn open_port() -> Result<String> {
    let port = Port::new()?;
    locked(&OPEN_PORTS).insert(port.serial);
    Ok(port.name())
}

fn own_port(name: &[u8]) -> Result<Port> {
    let port = Port::parse(name)?;
    let open = port.owner == runtime::member()? && locked(&OPEN_PORTS).contains(&port.serial);
    ensure!(open, Port, "this process has no such port open");
    Ok(port)
}

pub fn close_port(name: &[u8]) -> Result<()> {
    let port = own_port(name)?;
    locked(&OPEN_PORTS).remove(&port.serial);
    Ok(())
}

/// Only the root asks for the port's `name`.
pub fn accept(
    local: &Arc<Communicator>,
    root: i32,
    name: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<Arc<Communicator>> {
    link(local, root, |introduce| own_port(&name()?)?.answer(None, introduce))
}

pub fn connect(
    local: &Arc<Communicator>,
    root: i32,
    hints: &Info,
    name: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<Arc<Communicator>> {
    link(local, root, |introduce| {
        let port = Port::parse(&name()?)?;
        let seconds = hints.text("timeout").and_then(|text| text.parse().ok());
        let patience = seconds
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
            .unwrap_or(CONNECT_PATIENCE);
        // The name may have come through a file, ahead of the epoch that seats the port's owner.
        poll_for(patience, |endpoint| {
            Ok(endpoint
                .map()
                .and_then(|map| map.seats().last())
                .is_some_and(|newest| newest.member >= port.owner))
        })?;
        port.call(introduce()?, patience).map_err(|cause| error!(Port, "{}", cause.message()))
    })
}

/// `MPI_Comm_join`. `swap` sends a port's name through the program's socket, and gives the other end's.
pub fn join(swap: impl FnOnce(&[u8]) -> Result<Vec<u8>>) -> Result<Arc<Communicator>> {
    let (alone, ours) = (communicator::get(communicator::SELF)?, open_port()?.into_bytes());
    let joined = swap(&ours).and_then(|theirs| {
        // Both ends must refuse a port of another job, or one would wait for ever.
        Port::parse(&theirs)?;
        if ours < theirs {
            accept(&alone, 0, || Ok(ours.clone()))
        } else {
            connect(&alone, 0, &Info::default(), || Ok(theirs))
        }
    });
    close_port(&ours).and(joined)
}

/// One program of a spawn.
pub struct Command {
    pub path: Vec<u8>,
    pub arguments: Vec<Vec<u8>>,
    pub count: i32,
    pub hints: Info,
}

impl Command {
    fn into_part(self, number: usize) -> Result<SpawnPart> {
        ensure!(self.count >= 0, Arg, "cannot spawn {} processes", self.count);
        let hint = |key| self.hints.get(key).map(|value| OsString::from_vec(value.to_vec()));
        let here = std::env::current_dir()
            .map_err(|cause| error!(Spawn, "no working directory: {cause}"))?;
        let directory = here.join(hint("wdir").unwrap_or_default());
        let path = PathBuf::from(OsString::from_vec(self.path.clone()));
        let searched: Vec<_> = hint("path").iter().flat_map(std::env::split_paths).collect();
        let places =
            searched.iter().map(|place| here.join(place)).chain([directory.clone(), here.clone()]);
        let found = places.map(|place| place.join(&path)).find(|file| Path::is_file(file));
        let program = Program {
            path: found.unwrap_or(path).into(),
            arguments: self.arguments.iter().cloned().map(OsString::from_vec).collect(),
            directory: directory.components().as_path().into(),
            number: number as u32,
        };
        Ok(SpawnPart {
            program,
            count: self.count as u32,
            domain: self.hints.text("domain").map(Into::into),
        })
    }
}

/// Starts a new world, in a new epoch. Only the root asks for the `commands`.
pub fn spawn(
    local: &Arc<Communicator>,
    root: i32,
    commands: impl FnOnce() -> Result<Vec<Command>>,
) -> Result<Arc<Communicator>> {
    link(local, root, |introduce| {
        let parts =
            commands()?.into_iter().enumerate().map(|(number, command)| command.into_part(number));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        ensure!(parts.iter().any(|part| part.count > 0), Arg, "there is no process to spawn");
        let port = Port::new()?;
        let mut library = runtime::lock()?;
        let serial = library.endpoint().spawn(parts, codec::encode(&port));
        let world = library.wait_until(|engine| engine.endpoint.spawned(serial));
        let world = world.map_err(|cause| error!(Spawn, "{cause}"))?;
        let first = library.endpoint().map().and_then(|map| Some(map.world(world).next()?.member));
        drop(library);
        let first = first.ok_or_else(|| error!(Spawn, "the new processes died as they started"))?;
        port.answer(Some(first), introduce)
    })
}

/// In a spawned world, makes the intercommunicator to its parents.
pub(crate) fn meet_parents() -> Result<()> {
    let origin = runtime::lock()?.endpoint().welcome().origin.clone();
    let Origin::Spawned { greeting } = origin else { return Ok(()) };
    let world = communicator::get(communicator::WORLD)?;
    let parents = link(&world, 0, |introduce| {
        letter::decode::<Port>(&greeting)?.call(introduce()?, Duration::MAX)
    })?;
    *locked(&parents.properties.name) = "MPI_COMM_PARENT".into();
    PARENT.store(communicator::register(parents), Ordering::Relaxed);
    Ok(())
}

pub fn parent() -> i32 {
    PARENT.load(Ordering::Relaxed)
}

pub fn free(handle: i32) -> Result<()> {
    communicator::free(handle)?;
    let _ =
        PARENT.compare_exchange(handle, communicator::NULL, Ordering::Relaxed, Ordering::Relaxed);
    Ok(())
}

/// As [`free`], once all communication on the communicator has ended.
pub fn disconnect(handle: i32) -> Result<()> {
    let predefined = matches!(handle, communicator::WORLD | communicator::SELF);
    ensure!(!predefined, Comm, "a predefined communicator cannot be disconnected");
    let communicator = communicator::get(handle)?;
    runtime::lock()?
        .wait_until(|engine| (!engine.requests.any_open_on(&communicator)).then_some(()));
    collective::barrier(&communicator)?;
    free(handle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ports_name_reads_back_and_any_damage_to_it_is_an_error_or_another_port() {
        let name = Port { job: job(), owner: MemberId(7), serial: u32::MAX }.name().into_bytes();
        assert_eq!(Port::parse(&name).unwrap().name().as_bytes(), name);
        for (at, byte) in (0..name.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut damaged = name.clone();
            damaged[at] = byte;
            match Port::parse(&damaged) {
                Ok(port) => assert_eq!(port.name().as_bytes() == name, damaged == name),
                Err(error) => assert_eq!(error.class(), crate::Class::Port),
            }
        }
    }
}
