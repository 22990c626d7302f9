//! Translates the paths of a rank's container for its watcher. A process with any other mounts is left to `unseen.rs`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Container, have_different, reach};
use crate::Call;
use crate::thread::LINKS_MAX;

/// The rank or restorer that has asked to be watched, if it is in a container.
static WATCHED: Mutex<Option<Watched>> = Mutex::new(None);

struct Watched {
    pid: u32,
    namespace: PathBuf,
    /// Its `mountinfo`, which tells of each change.
    table: File,
    /// Nothing, while it is one that no copy could have.
    container: Option<Arc<Container>>,
}

impl Watched {
    fn read(pid: u32) -> Option<Self> {
        let namespace = namespace(pid)?;
        let table = File::open(format!("/proc/{pid}/mountinfo")).ok()?;
        let container = Container::of(pid, std::process::id(), &[]).ok();
        Some(Self { pid, namespace, table, container: container.map(|it| it.outline().into()) })
    }

    fn is_stale(&self) -> bool {
        let mut polled = [PollFd::new(&self.table, PollFlags::PRI)];
        namespace(self.pid).is_some_and(|now| now != self.namespace)
            || poll(&mut polled, Some(&Timespec::default())) != Ok(0)
    }
}

fn namespace(pid: u32) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/ns/mnt")).ok()
}

/// For a watcher, when a descendant asks for itself.
pub(crate) fn note_watched(pid: u32) {
    let (own, mut watched) = (std::process::id(), WATCHED.lock().unwrap());
    // With pids of its own it has a restorer's mounts, and that has asked before.
    if watched.is_none() && have_different("mnt", [pid, own]) && !have_different("pid", [pid, own])
    {
        *watched = Watched::read(pid);
    }
}

fn around(thread: u32) -> Option<Arc<Container>> {
    let mut watched = WATCHED.lock().unwrap();
    if let Some(stale) = watched.take_if(|it| it.is_stale()) {
        *watched = Watched::read(stale.pid);
    }
    let watched = watched.as_ref()?;
    let container = watched.container.clone()?;
    let root = fs::read_link(format!("/proc/{thread}/root")).ok()?;
    // A `chroot` keeps the namespace.
    let own_root = fs::read_link(format!("/proc/{}/root", watched.pid)).unwrap_or("/".into());
    (namespace(thread)? == watched.namespace && root == own_root).then_some(container)
}

/// A watcher's name for the file that it has reached by this `way`, for which the kernel gives the `name` inside.
pub fn name_outside(way: &Path, name: PathBuf) -> PathBuf {
    let find = || {
        let thread = way.strip_prefix("/proc").ok()?.iter().next()?.to_str()?.parse().ok()?;
        around(thread)?.outside(&name)
    };
    find().unwrap_or(name)
}

/// The name inside, if this link in a watched thread's `/proc` leads to what only its container has. A snapshot holds that
/// whole, so no journal needs it.
pub(crate) fn private_name(thread: u32, link: &Path) -> Option<PathBuf> {
    let depth = link.iter().count();
    let is_kernels = depth == 4 || depth == 5 && link.parent().is_some_and(|it| it.ends_with("fd"));
    let container = around(thread).filter(|_| link.starts_with("/proc") && is_kernels)?;
    link.read_link().ok().filter(|name| name.is_absolute() && container.outside(name).is_none())
}

/// Whether a call is about such a file.
pub(crate) fn is_private(thread: u32, call: &Call) -> bool {
    let (Call::Edit(file, _) | Call::List(file) | Call::Lock { file, .. }) = call else {
        return false;
    };
    private_name(thread, &file.path).is_some()
}

/// What a watched thread's path means to its watcher.
pub(crate) fn for_watcher(thread: u32, path: PathBuf) -> Option<PathBuf> {
    let Some(container) = around(thread).filter(|_| path.is_absolute()) else { return Some(path) };
    // Links in the image or in memory are followed as the thread does, up to what has one path on both sides.
    let (root, mut reached) = (PathBuf::from(format!("/proc/{thread}/root")), PathBuf::from("/"));
    let (mut rest, mut links) =
        (Vec::from_iter(path.iter().rev().map(OsString::from)), 0..LINKS_MAX);
    while let Some(name) = rest.pop() {
        let is_common = container.outside(&reached).is_some_and(|outer| outer == reached);
        if name == ".." && !is_common {
            reached.pop();
            continue;
        }
        reached.push(name);
        if !is_common
            && let Ok(target) = reach(&root, &reached).read_link()
            && reached.pop()
        {
            links.next()?;
            rest.extend(target.iter().rev().map(OsString::from));
        }
    }
    // The given text may end in a slash or a dot, which matter.
    container.outside(&reached).map(|outer| if outer == path { path } else { outer })
}
