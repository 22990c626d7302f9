//! One move, as the process sees it: stop, save, write the image, and wait for the verdict.
//!
//! From the stop to the verdict nothing here may use the heap or a lock of the C library, since a
//! stopped thread may hold it.

use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::time::Duration;

use causeway_watch::Role;
use rustix::fs::OFlags;
use rustix::net::Shutdown;

use crate::descriptors::{self, Descriptors, Lock};
use crate::directory::Directory;
use crate::identity::Identities;
use crate::inventory::Inventory;
use crate::parking::{self, Parking};
use crate::process::ProcessState;
use crate::segments::Segments;
use crate::shared::image::{self, Handoff, STREAM_DESCRIPTOR, Span};
use crate::shared::sys::{self, Attempt};
use crate::shared::text::{Failure, PathText, Text};
use crate::temporary::TemporaryFiles;
use crate::tree::Tree;
use crate::views::Views;
use crate::{birth, clock, dump, handlers, mappings, thread, verdict};

/// How often, and how far apart, a thread is given the chance to return from a signal handler or close a file.
const STOPS_MAX: u32 = 20;
const STOP_PAUSE: Duration = Duration::from_millis(1);

/// Why a process is stopped. Its agent puts this on the stream, as one byte, before it asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    Snapshot,
    /// The image serves both: a new copy may start beside the old one, or in a rollback.
    MoveBySnapshot,
}

/// Which copy returned from [`freeze`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The old one: it could not be copied, its stream broke, or it was released.
    Stayed,
    /// The new one, with the text that its restorer was given.
    Moved { greeting: String },
}

/// Stops every thread, writes an image to `stream`, a Unix socket, and returns in whichever copy is
/// released with `token`. Only one thread may ever call this, and it must always block `SIGURG`. Call
/// [`survey`](crate::survey) shortly before.
pub fn freeze(token: u32, stream: OwnedFd) -> Outcome {
    birth::cpu();
    let _mailbox = verdict::Mailbox::open();
    // In a new copy this number means something else, so only the old one closes it.
    let socket = stream.as_raw_fd();
    let stream = std::mem::ManuallyDrop::new(stream);
    let mask = sys::set_signal_mask(!0);
    let result = stop_and_copy(token, &stream);
    sys::set_signal_mask(mask);
    match result {
        Ok(Some(handoff)) => return Outcome::Moved { greeting: handoff.greeting.to_string() },
        Ok(None) => {}
        Err(failure) => {
            let _ = sys::send(socket, &[&image::REFUSAL, failure.bytes()].concat());
        }
    }
    drop(std::mem::ManuallyDrop::into_inner(stream));
    Outcome::Stayed
}

/// The kernel's state, copied into the process's memory so that it travels with the rest.
struct Carried {
    process: ProcessState,
    directory: Directory,
    descriptors: Descriptors,
    views: Views,
    segments: Segments,
    identities: Identities,
    temporary: TemporaryFiles,
}

impl Carried {
    /// The working directory, if it is one that the image brings, and that a restorer cannot enter.
    fn late_directory(&self) -> Option<&PathText> {
        Some(&self.directory.path).filter(|path| self.temporary.carries(path.bytes()))
    }

    fn restore_files(&self, handoff: &Handoff, stream: RawFd) -> Result<(), Failure> {
        let is_rollback = !handoff.rollback.bytes().is_empty();
        self.temporary.restore(is_rollback)?;
        if let Some(path) = self.late_directory() {
            rustix::process::chdir(path.as_c_str()).or_cannot(format_args!("enter {path}"))?;
        } else if !is_rollback {
            self.directory.check_entered()?;
        }
        let segments = self.segments.restore(stream, &self.views, &self.descriptors)?;
        self.descriptors.restore(handoff, &segments, is_rollback)?;
        self.segments.finish(segments)?;
        self.views.restore()?;
        self.identities.restore(&self.temporary)
    }
}

fn stop_and_copy(token: u32, stream: &OwnedFd) -> Result<Option<Handoff>, Failure> {
    rustix::io::ioctl_fionbio(stream, false).or_cannot("use the image stream")?;
    let mut asked = [0];
    sys::fill(stream.as_raw_fd(), &mut asked).or_cannot("read the image stream")?;
    let mut purposes = [Purpose::Snapshot, Purpose::MoveBySnapshot].into_iter();
    let purpose = purposes.find(|&it| asked == [it as u8]).unwrap_or(Purpose::Move);
    if purpose == Purpose::Snapshot {
        Role::Saving.assume();
    }
    let vdso = mappings::vdso()?;
    let (parking, tree, in_handler) =
        stop_at_a_good_moment(vdso.code, stream.as_raw_fd(), purpose)?;

    ProcessState::check(&parking)?;
    let directory = Directory::save(purpose)?;
    crate::temporary::await_neighbours()?;
    let mut temporary = TemporaryFiles::list()?;
    if purpose != Purpose::Snapshot {
        temporary.own_disk.allow_move()?;
    }
    let (mut segments, stopped_at) = Segments::divide(stream.as_raw_fd(), &mut temporary)?;
    temporary.note_versions()?;
    let mut inventory = Inventory::begin(directory.path.bytes(), &[], &temporary)?;
    let descriptors =
        Descriptors::save(stream.as_raw_fd(), purpose, (&temporary, &segments), &mut inventory)?;
    temporary.read_contents()?;
    let views = Views::save(&descriptors, &temporary, &segments)?;
    segments.load(&temporary)?;
    tree.each_relative().try_for_each(|it| it.add_to(&mut inventory, &temporary))?;
    if purpose == Purpose::Snapshot {
        let relatives = tree.each_relative().map(|it| it.0);
        let mut processes = [std::process::id()].into_iter().chain(relatives);
        processes.try_for_each(|pid| crate::directory::assume(pid, &mut inventory))?;
        crate::ahead::offer(&descriptors, &tree, &mut inventory)?;
    }
    tree.seal()?;
    let mut carried = Carried {
        process: ProcessState::save(&parking)?,
        directory,
        views,
        segments,
        descriptors,
        identities: Identities::save(stream.as_raw_fd(), &temporary)?,
        temporary,
    };
    let mut header = carried.process.header(&parking, vdso, in_handler);
    tree.add_to(&mut header);
    if let Some(clocks) = stopped_at {
        [header.monotonic_nanoseconds, header.boottime_nanoseconds] = clocks.0;
    }

    Role::Frozen.assume();
    let listed = [&image::INVENTORY, &inventory.bytes().len().to_le_bytes(), inventory.bytes()];
    listed
        .iter()
        .try_for_each(|part| sys::send(stream.as_raw_fd(), part))
        .or_cannot("send the image")?;
    drop(inventory);

    let (locks, mut written) = (&carried.descriptors.locks, Ok(()));
    locks.offer();
    let handoff = parking.checkpoint(|| {
        let directory = (
            OFlags::empty(),
            carried.late_directory().map_or(carried.directory.path.bytes(), |_| b"/"),
        );
        let openings = [directory].into_iter().chain(carried.descriptors.openings());
        let shared = (&carried.views, &carried.segments);
        written = dump::write(stream.as_raw_fd(), &header, shared, openings)
            .and_then(|()| tree.write(stream.as_fd()));
    });
    if let Some(handoff) = &handoff {
        finish_new_copy(&carried, &parking, &tree, handoff);
        verdict::wait(token);
        locks.take_over().unwrap_or_else(|failure| end(&failure));
        carried.segments = Segments::none();
        carried.process.start().unwrap_or_else(|failure| end(&failure));
    } else {
        if written.is_ok() && is_accepted(stream) {
            verdict::wait(token);
        }
        locks.keep();
    }
    causeway_watch::Permit::revoke();
    carried.temporary.announce(token).unwrap_or_else(|failure| end(&failure));
    written.map(|()| handoff)
}

/// Stops every thread and relative, and says whether a thread would not leave a signal handler. Libraries read /proc and list
/// directories now and then, which is an obstacle for a moment only. So are an HDF5 file that is being created,
/// and a short command.
fn stop_at_a_good_moment(
    vdso: Span,
    stream: RawFd,
    purpose: Purpose,
) -> Result<(Parking, Tree, bool), Failure> {
    let (mut tries, deadline) = (1, clock::now() + descriptors::CREATION_PATIENCE);
    let commands = crate::commands::CommandBar::begin();
    loop {
        commands.await_commands();
        let parking = Parking::stop_all(vdso)?;
        let in_handler = handlers::any_is_running(parking.threads())?;
        let new_file = descriptors::in_creation();
        let is_busy = in_handler
            || new_file.is_some()
            || crate::temporary::is_locating()
            || birth::loader_locks::any_is_held()
            || commands.is_due();
        let is_last = tries == STOPS_MAX;
        match (is_last || !is_busy).then(|| Tree::stop(purpose)) {
            Some(Ok(tree)) if is_last || descriptors::check(stream).is_ok() => {
                return Ok((parking, tree, in_handler));
            }
            Some(Err(failure)) if is_last || clock::now() >= deadline => return Err(failure),
            _ => {}
        }
        drop(parking);
        std::thread::sleep(STOP_PAUSE);
        if let Some((number, path)) = new_file {
            Lock::once_created(number, &path, deadline)?;
        }
        tries += 1;
    }
}

/// Ends a copy that has been chosen, and finds that it cannot go on rightly.
pub(crate) fn end(failure: &Failure) -> ! {
    let line = Text::<400>::format(format_args!("causeway: a moved rank stops: {failure}\n"));
    let _ = rustix::io::write(rustix::stdio::stderr(), line.bytes());
    sys::exit(125)
}

/// An agent accepts an image before it lets the target finish. So if the stream ends instead, no
/// other copy can ever run, and this one may go on without a verdict.
fn is_accepted(stream: &OwnedFd) -> bool {
    let mut answer = [0];
    rustix::net::shutdown(stream, Shutdown::Write).is_ok()
        && sys::fill(stream.as_raw_fd(), &mut answer) == Ok(1)
}

fn finish_new_copy(carried: &Carried, parking: &Parking, tree: &Tree, handoff: &Handoff) {
    let stream: RawFd = carried
        .process
        .arrive(handoff)
        .and_then(|()| carried.descriptors.set_aside(STREAM_DESCRIPTOR))
        .unwrap_or_else(|failure| parking::abandon(STREAM_DESCRIPTOR, &failure))
        .into_raw_fd();
    let executable =
        (handoff.executable >= 0).then(|| carried.descriptors.set_aside(handoff.executable));

    let ready = tree
        .reconnect(handoff, |number| carried.descriptors.set_aside(number))
        .and_then(|()| carried.restore_files(handoff, stream))
        .and_then(|()| tree.restore())
        .and_then(|()| carried.descriptors.locks.claim(stream))
        .and_then(|()| carried.process.finish(parking))
        .and_then(|()| sys::send(stream, &[image::READY]).or_cannot("reach the agent"));
    if let Err(failure) = ready {
        parking::abandon(stream, &failure);
    }
    drop(sys::File(stream));
    // The verdict is on its way meanwhile.
    if let Ok(executable) = executable.transpose() {
        carried.process.name_executable(executable.as_ref().map(AsFd::as_fd));
    }
    thread::return_capabilities(handoff);
}
