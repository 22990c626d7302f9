//! Lets the files that a process writes in its node's temporary directories follow it.
//!
//! `causeway-interpose` reports each file that the process, or a command that it runs, opens or makes.
//! Those in a temporary directory go into the [`ledger`]. Once the process is watched, its keeper sees
//! every such call, and writes the [`journal`]. An image holds the files that were written, and small inputs.
//! `causeway-temporary` has the keeper's and the agent's parts.

mod attributes;
mod closing;
mod gate;
mod journal;
mod keeper;
mod ledger;
mod links;
mod own_disk;
mod placing;
mod roots;
mod saved;
pub(crate) mod sparse;
mod store;
mod version;

use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::fs::{FileType, OFlags};

pub use self::attributes::ACCESS_LISTS;
pub(crate) use self::closing::expect_closing;
pub use self::closing::{CLOSED, before_closing, note_closed};
pub use self::gate::Gate;
pub(crate) use self::gate::pass as await_neighbours;
pub use self::journal::{Deed, JournalRecord, UNKNOWN, each_record};
pub(crate) use self::keeper::tell;
pub use self::keeper::{
    ACCESS_LIST, ARRIVING, FOR_IMAGE, NEW_THREAD, RELEASED, SET_ASIDE, UNSEEN_KEY, UNSEEN_PID,
    is_neighbours_id, lives_elsewhere, require_unused_key,
};
pub use self::ledger::{Entry, LEDGER_NAME};
pub use self::links::note_links;
pub use self::own_disk::{
    OWN_DISK_OBSTACLE, boot_id, is_cache, is_settings_folder, own_disk_path, own_disk_record,
    own_disk_variable,
};
pub use self::placing::Unsealed;
pub use self::roots::{Site, environment};
pub(crate) use self::roots::{all as temporary_directories, contain as is_temporary};
pub use self::saved::INPUT_BYTES_MAX;
pub(crate) use self::saved::TemporaryFiles;
pub use self::store::{RECORDS, USES, each_store, find_store};
pub use self::version::seal;
use crate::file_trips::{self, Call};
use crate::procfs::{self, DELETED};
use crate::shared::text::{Failure, PathText};
pub use version::{Stamp, has_no_writer};

/// The threads that may have a descriptor of [`locate`]'s.
static LOCATING: AtomicUsize = AtomicUsize::new(0);

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    if roots::load() {
        ledger::find_or_make();
        journal::load();
        own_disk::load();
        version::load();
    }
}

/// Lends `work` room for one path. A report runs on the program's stack, and the smallest has no room for a second.
#[inline(never)]
fn with_path(work: impl FnOnce(&mut PathText) -> Option<()>) {
    if roots::are_known() {
        let mut path = PathText::EMPTY;
        work(&mut path);
    }
}

/// Reports a descriptor that has just been opened. Like `open`, this is safe in a signal handler.
pub fn note_opened(descriptor: RawFd) {
    if descriptor >= 0 {
        with_path(|path| path_of(path, descriptor).map(|()| note_opened_at(descriptor, path)));
    }
}

fn note_opened_at(descriptor: RawFd, path: &mut PathText) {
    // SAFETY: the caller has not handed it to the program yet.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    let writes = || {
        rustix::fs::fcntl_getfl(file)
            .is_ok_and(|flags| flags.intersects(OFlags::WRONLY | OFlags::RDWR))
    };
    if roots::contain(path.bytes()) && !path.bytes().ends_with(DELETED) {
        ledger::note(if writes() { Entry::Written } else { Entry::Read }, path.bytes());
        expect_closing(descriptor);
    } else if let Some(end) = pipe_end(file).filter(|_| path.bytes().starts_with(b"/")) {
        ledger::note(end, path.bytes());
    } else if own_disk::may_concern(path.bytes()) && writes() {
        own_disk::note(path, false);
    }
}

/// Counts what a call would cost far from home, unless its file is temporary. An empty name stands for the descriptor's file.
pub fn note_cost(call: Call, directory: RawFd, name: &CStr) {
    let name = name.to_bytes();
    let count = |path: &[u8]| {
        if !roots::contain(path) {
            file_trips::note_path(call, name, path)
        }
    };
    if name.starts_with(b"/") || directory < 0 && !call.takes_turns() {
        count(name);
    } else if !matches!(call, Call::Look | Call::Miss) {
        // Looks from a descriptor are left out: a walk makes too many to ask for its path each time.
        with_path(|path| {
            spell_out(path, directory, if name.is_empty() { b"." } else { name })?;
            path.bytes().starts_with(b"/").then(|| count(path.bytes()))
        });
    }
}

/// Counts a temporary file that a neighbour has written as the process's own from now on.
pub(crate) fn adopt(path: &[u8]) -> Result<(), Failure> {
    ledger::append(Entry::Written, &[path])
}

/// Nothing for a pipe that is open both ways, which is how a program waits for others' commands.
fn pipe_end(file: BorrowedFd) -> Option<Entry> {
    // Unlike `fstat`, this asks no file server.
    rustix::pipe::fcntl_getpipe_size(file).ok()?;
    match rustix::fs::fcntl_getfl(file).ok()? & OFlags::RWMODE {
        OFlags::RDONLY => Some(Entry::PipeRead),
        OFlags::WRONLY => Some(Entry::PipeWritten),
        _ => None,
    }
}

/// Reports a named pipe that has just been made, relative to `directory` as for `openat`.
pub fn note_pipe_made(directory: RawFd, name: &CStr) {
    with_path(|path| {
        locate(path, directory, name)?;
        (!roots::contain(path.bytes())).then(|| ledger::note(Entry::PipeMade, path.bytes()))
    });
}

/// Reports a name that is about to be made or changed, relative to `directory` as for `openat`.
pub fn note_named(directory: RawFd, name: &CStr) {
    with_path(|path| {
        locate(path, directory, name)?;
        match roots::contain(path.bytes()) {
            true => ledger::note(Entry::Written, path.bytes()),
            false => own_disk::note(path, false),
        }
        Some(())
    });
}

/// The same for the new name of `old`, which may be a directory with files in it.
pub fn note_renamed(old: (RawFd, &CStr), directory: RawFd, name: &CStr) {
    with_path(|path| {
        locate(path, directory, name)?;
        if !roots::contain(path.bytes()) {
            own_disk::note(path, true);
            return Some(());
        }
        let status =
            rustix::fs::statat(borrow(old.0), old.1, rustix::fs::AtFlags::SYMLINK_NOFOLLOW);
        let is_tree = status.is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_dir());
        ledger::note(if is_tree { Entry::Tree } else { Entry::Written }, path.bytes());
        Some(())
    });
}

/// Whether a listing is to leave this name out, as the keeper does once it watches the process.
/// The directory is given as for `openat`.
pub fn is_hidden(directory: (RawFd, &CStr), name: &CStr) -> bool {
    name.to_bytes().starts_with(causeway_watch::STORE_PREFIX.as_bytes())
        && is_lasting_root(directory)
}

/// A path takes a page of stack, which other entries of a listing must not need.
#[inline(never)]
fn is_lasting_root((base, directory): (RawFd, &CStr)) -> bool {
    let identity = |base, path: &CStr| {
        causeway_watch::stat_unwatched(base, path, 0).ok().map(|it| (it.st_dev, it.st_ino))
    };
    let of_root = |root| identity(libc::AT_FDCWD, PathText::from_bytes(root).as_c_str());
    identity(base, directory)
        .is_some_and(|it| roots::lasting().any(|root| of_root(root) == Some(it)))
}

/// Whether a descriptor may be open that is not the program's, and that will be closed in a moment.
pub(crate) fn is_locating() -> bool {
    LOCATING.load(Ordering::SeqCst) > 0
}

/// Finds the whole path of a name, with no link above its last part.
fn locate(path: &mut PathText, directory: RawFd, name: &CStr) -> Option<()> {
    let (parent, last) = split(name.to_bytes());
    path.set(parent);
    let (how, mode) = (OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty());
    LOCATING.fetch_add(1, Ordering::SeqCst);
    let found = rustix::fs::openat(borrow(directory), path.as_c_str(), how, mode)
        .map(|opened| path_of(path, opened.as_raw_fd()));
    LOCATING.fetch_sub(1, Ordering::SeqCst);
    match found {
        Ok(found) => found?,
        Err(rustix::io::Errno::MFILE) => spell_out(path, directory, parent)?,
        Err(_) => return None,
    }
    path.push(if path.bytes() == b"/" { b"" } else { b"/" });
    path.push(last);
    (!matches!(last, b"" | b"." | b"..")).then_some(())
}

fn path_of(path: &mut PathText, descriptor: RawFd) -> Option<()> {
    procfs::link_into(path, format_args!("/proc/thread-self/fd/{descriptor}")).ok()
}

/// Makes a name absolute, with no descriptor to resolve it with.
fn spell_out(path: &mut PathText, base: RawFd, name: &[u8]) -> Option<()> {
    if name.starts_with(b"/") {
        path.set(name);
        return Some(());
    }
    match base {
        0.. => path_of(path, base)?,
        _ => procfs::link_into(path, format_args!("/proc/self/cwd")).ok()?,
    }
    if name != b"." {
        path.push(b"/");
        path.push(name);
    }
    Some(())
}

/// A path's directory and its last part.
fn split(mut path: &[u8]) -> (&[u8], &[u8]) {
    while let Some(shorter) = path.strip_suffix(b"/") {
        path = shorter;
    }
    match path.iter().rposition(|&byte| byte == b'/') {
        Some(slash) => (&path[..slash.max(1)], &path[slash + 1..]),
        None => (b".", path),
    }
}

/// A number that is no descriptor stands for the working directory: the program's own call rejects it.
fn borrow(directory: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is used only for looking a name up.
    if directory < 0 { rustix::fs::CWD } else { unsafe { BorrowedFd::borrow_raw(directory) } }
}
