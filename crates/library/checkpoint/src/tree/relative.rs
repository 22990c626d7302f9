//! What the thread does that a rank has started in one of its relatives.
//!
//! It has the main thread's TLS, and the C library does not know of it. So it uses no heap, and ends with the stop.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use causeway_watch::{Permit, Role};
use rustix::fs::OFlags;
use rustix::io::FdFlags;

use super::channel::{Channel, Order};
use super::injection;
use super::listing::{exit_status, is_launchers};
use crate::directory::Directory;
use crate::freeze::Purpose;
use crate::identity::Identities;
use crate::list::List;
use crate::mappings::Kind;
use crate::parking::{self, Parking};
use crate::process::ProcessState;
use crate::segments::Segments;
use crate::shared::image::{ABANDONED, OPENINGS_MAX, STREAM_DESCRIPTOR, Vdso};
use crate::shared::sys::{self, Attempt, syscall};
use crate::shared::text::{Failure, failure};
use crate::temporary::TemporaryFiles;
use crate::usage::{self, Spent};
use crate::views::Views;
use crate::{birth, descriptors, dump, handlers, mappings, thread};

/// The rank's tracer holds the main thread until this has connected, and then lets it take the stop signal.
pub extern "C" fn serve(name: u64, rank: u32) {
    let Ok(vdso) = mappings::vdso() else { return };
    let Ok(parking) = Parking::begin_with_leader(vdso.code) else { return };
    let Ok(channel) = injection::connect(name, rank) else { return };
    let outcome = parking.stop_others(1).and_then(|()| obey(&channel, &parking, vdso));
    // A child that is forked after the stop must not inherit it.
    channel.close(outcome);
}

/// The numbers of the process's descriptors, in ascending order, and their flags.
type Numbers = List<(RawFd, FdFlags)>;

fn obey(channel: &Channel, parking: &Parking, vdso: Vdso) -> Result<(), Failure> {
    channel.report_success()?;
    let (mut numbers, mut purpose) = (List::new(), Purpose::Move);
    loop {
        match next_order(channel) {
            Order::Snapshot => {
                purpose = Purpose::Snapshot;
                Role::SavingRelative.assume();
            }
            Order::Watch => watch(channel)?,
            Order::Lend => match lend(channel, parking)? {
                Some(lent) => numbers = lent,
                None => return Ok(()),
            },
            Order::Examine => {
                let status = exit_status(channel.receive::<u64>()? as u32)?;
                channel.report_success().and_then(|()| channel.send(&(status as u64)))?;
            }
            Order::Seal => return copy(channel, parking, vdso, (&numbers, purpose)),
            _ => return Ok(()),
        }
    }
}

fn next_order(channel: &Channel) -> Order {
    channel.next_order().unwrap_or_else(|| sys::exit(ABANDONED))
}

fn watch(channel: &Channel) -> Result<(), Failure> {
    let program = channel.receive_bytes()?;
    causeway_watch::shield_from_signals();
    let listener =
        causeway_watch::Watcher::install_filter(&program).or_cannot("install a seccomp filter")?;
    birth::note_own_filter();
    channel.report_success().and_then(|()| channel.send_descriptor(listener.as_fd()))
}

/// Nothing, if the rank has given up.
fn lend(channel: &Channel, parking: &Parking) -> Result<Option<Numbers>, Failure> {
    ProcessState::check(parking)?;
    if crate::system_v::objects().next().is_some() {
        return Err(failure!("it uses a System V object"));
    }
    birth::loader::check()?;
    crate::identity::check_loader()?;
    mappings::each(|region| match region.classify()? {
        Kind::File { shared: true } if !crate::temporary::is_temporary(region.name) => Ok(()),
        Kind::Copied if descriptors::is_account_cache(region.name) => Ok(()),
        _ if region.is_shared => Err(failure!("it has shared memory")),
        _ => Ok(()),
    })?;
    descriptors::check_mapped_locks()?;
    let all = descriptors::list(&[channel.number()])?;
    let lent = || all.iter().filter(|descriptor| !is_launchers(descriptor));
    lent().try_for_each(descriptors::Descriptor::check_locks)?;
    channel.report_success()?;
    channel.send(&birth::filters::count_others())?;
    channel.send(&Spent::of_self_or_zombie(std::process::id()))?;
    channel.send(&(lent().count() as u64))?;
    let mut numbers = List::new();
    for descriptor in lent() {
        channel.send(&<[u64; 2]>::from(descriptor.inode))?;
        if next_order(channel) != Order::Lend {
            return Ok(None);
        }
        let file = borrow(descriptor.number);
        numbers
            .push((descriptor.number, rustix::io::fcntl_getfd(file).or_cannot("read flags")?))?;
        channel.send_descriptor(file)?;
    }
    Ok(Some(numbers))
}

/// Returns in whichever copy is to run on.
fn copy(
    channel: &Channel,
    parking: &Parking,
    vdso: Vdso,
    (numbers, purpose): (&Numbers, Purpose),
) -> Result<(), Failure> {
    // It must show its keeper each answer anew, as the rank does.
    Permit::revoke();
    let mut tree = List::new();
    for _ in 0..channel.receive::<u64>()? {
        tree.push((channel.receive::<u64>()? as u32, channel.receive()?))?;
    }
    usage::note_tree(tree.iter().copied());
    let (directory, no_files) = (Directory::save(purpose)?, TemporaryFiles::none());
    let identities = Identities::save(channel.number(), &no_files)?;
    let state = ProcessState::save(parking)?;
    let header = state.header(parking, vdso, handlers::any_is_running(parking.threads())?);
    channel.report_success()?;
    if next_order(channel) != Order::Write {
        return Ok(());
    }

    let mut written = Ok(());
    let handoff = parking.checkpoint(|| {
        let paths = [&b"/"[..]].into_iter().chain([&[][..]; OPENINGS_MAX]);
        let openings = paths.map(|path| (OFlags::empty(), path));
        written = channel.receive_descriptor().and_then(|stream| {
            dump::write(stream.as_raw_fd(), &header, (&Views::NONE, &Segments::none()), openings)
        });
    });
    let Some(handoff) = handoff else {
        written.and_then(|()| channel.report_success())?;
        next_order(channel);
        return Ok(());
    };

    let moved = state.arrive(&handoff).and_then(|()| set_aside(STREAM_DESCRIPTOR, numbers));
    channel.renew(moved.unwrap_or_else(|failure| parking::abandon(STREAM_DESCRIPTOR, &failure)));
    let finish = || {
        birth::note_launcher();
        let executable = (handoff.executable >= 0).then(|| sys::File(handoff.executable));
        state.name_executable(executable.as_ref().map(|file| borrow(file.0)));
        drop(executable);
        take_descriptors(channel, numbers)?;
        next_order(channel);
        let path = &directory.path;
        rustix::process::chdir(path.as_c_str()).or_cannot(format_args!("enter {path}"))?;
        if handoff.rollback.bytes().is_empty() {
            directory.check_entered()?;
        }
        identities.restore(&no_files)?;
        state.finish(parking)?;
        channel.report_success()?;
        thread::return_capabilities(&handoff);
        next_order(channel);
        state.start()
    };
    finish().unwrap_or_else(|failure| parking::abandon(channel.number(), &failure));
    Ok(())
}

/// Moves a descriptor to a number that the program does not use.
fn set_aside(number: RawFd, numbers: &Numbers) -> Result<OwnedFd, Failure> {
    let mut lowest = number + 1;
    loop {
        let copy = rustix::io::fcntl_dupfd_cloexec(borrow(number), lowest);
        let copy = copy.or_cannot("copy a descriptor")?;
        lowest = copy.as_raw_fd() + 1;
        if numbers.iter().all(|&(used, _)| used != copy.as_raw_fd()) {
            drop(sys::File(number));
            return Ok(copy);
        }
    }
}

fn take_descriptors(channel: &Channel, numbers: &Numbers) -> Result<(), Failure> {
    (0..STREAM_DESCRIPTOR).for_each(|stream| drop(sys::File(stream)));
    for &(number, flags) in numbers.iter() {
        let file = channel.receive_descriptor()?;
        if file.as_raw_fd() == number {
            let _ = file.into_raw_fd();
        } else {
            // SAFETY: nothing has this number yet.
            unsafe { syscall!(libc::SYS_dup2, file.as_raw_fd(), number) }
                .or_cannot(format_args!("open descriptor {number}"))?;
        }
        rustix::io::fcntl_setfd(borrow(number), flags).or_cannot("set a descriptor's flags")?;
    }
    Ok(())
}

fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: no other thread runs, so the descriptor stays open.
    unsafe { BorrowedFd::borrow_raw(number) }
}
