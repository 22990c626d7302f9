//! Standard dynamic MPI: spawn, connect, accept and disconnect, inside one job.

pub mod names;
mod port;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, Mutex};

use causeway_wire::local::{Origin, SpawnPart};
use causeway_wire::{MemberId, Program, codec};

pub(crate) use self::port::{JOB, random};
pub use self::port::{accept, close_port, connect, join, open_port};
use crate::communicator::{self, Context};
use crate::construct::{Introduction, link};
use crate::handle::locked;
use crate::info::Info;
use crate::{Class, Communicator, Result, collective, ending, letter, runtime};

static PARENT: AtomicI32 = AtomicI32::new(communicator::NULL);

/// The job remembers only its answer to a rank's latest spawn, so threads take turns.
static SPAWNING: Mutex<()> = Mutex::new(());

/// Tells a new world who spawned it, and where that member waits for its introduction.
type Greeting = (MemberId, Context);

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
        local.check_whole()?;
        // A joiner has no seat from which to ask, whichever communicator it uses.
        runtime::lock()?.parts().0.world.check_admitted()?;
        let parts =
            commands()?.into_iter().enumerate().map(|(number, command)| command.into_part(number));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        ensure!(parts.iter().any(|part| part.count > 0), Arg, "there is no process to spawn");
        let greeting: Greeting = (runtime::member()?, Context::of(&("spawn", random())));
        let turn = locked(&SPAWNING);
        let mut library = runtime::lock()?;
        let serial = library.endpoint().spawn(parts, codec::encode(&greeting));
        let world = library.wait_on_membership(|_, engine| engine.endpoint.spawned(serial));
        let world = world.map_err(|cause| error!(Spawn, "{cause}"))?;
        let first = library.endpoint().map().and_then(|map| Some(map.world(world).next()?.member));
        drop((library, turn));
        let first = first.ok_or_else(|| error!(Spawn, "the new processes died as they started"))?;
        Introduction::swap(introduce(), first, letter::label(greeting.1, 0))
    })
}

/// In a spawned world, makes the intercommunicator to its parents.
pub(crate) fn meet_parents() -> Result<()> {
    let origin = runtime::lock()?.endpoint().welcome().origin.clone();
    let Origin::Spawned { greeting } = origin else { return Ok(()) };
    let world = communicator::get(communicator::WORLD)?;
    let parents = link(&world, 0, |introduce| {
        let (parent, context): Greeting = letter::decode(&greeting)?;
        Introduction::swap(introduce(), parent, letter::label(context, 0))
    });
    let parents = match parents {
        // No handler can be set yet, and the fatal one would end a job that is to outlive its dead.
        Err(error) if matches!(error.class(), Class::ProcFailed | Class::ProcAborted) => {
            runtime::report(&format!(
                "member {} ends, as its spawn failed: {error}",
                world.member()
            ));
            ending::finish()?;
            std::process::exit(0)
        }
        parents => parents?,
    };
    parents.properties.name.set("MPI_COMM_PARENT");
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
