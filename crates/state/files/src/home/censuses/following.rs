//! The names that have come and gone in some directories, from one `inotify` instance, since a user has few.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, Mutex};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{AtFlags, Dir, OFlags};
use rustix::io::Errno;

use crate::descriptors::{path_of, reopen};

/// A directory with more changes than this, for which nobody has asked, is read afresh.
const UNTAKEN_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Changes(Mutex<State>);

#[derive(Default)]
struct State {
    instance: Option<OwnedFd>,
    /// By watch. One that has missed a change is absent.
    touched: HashMap<i32, HashSet<OsString>>,
}

pub struct Following {
    changes: Arc<Changes>,
    watch: i32,
}

impl Changes {
    /// The kernel knows nothing of what other hosts change on a file server.
    pub fn are_reported(directory: &File) -> bool {
        causeway_watch::is_local(path_of(directory))
    }

    /// Call this before the directory is read.
    pub fn follow(self: &Arc<Self>, directory: &File) -> Option<Following> {
        Self::are_reported(directory).then_some(())?;
        let mut state = self.0.lock().unwrap();
        if state.instance.is_none() {
            state.instance = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        // `MASK_CREATE` fails while an older listing still has a watch here, which it is about to remove.
        let events =
            WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE | WatchFlags::MASK_CREATE;
        let watch =
            inotify::add_watch(state.instance.as_ref()?, path_of(directory), events).ok()?;
        state.touched.insert(watch, HashSet::new());
        Some(Following { changes: self.clone(), watch })
    }
}

impl State {
    fn read_events(&mut self) {
        let Some(instance) = &self.instance else { return };
        let mut buffer = [MaybeUninit::uninit(); 16 << 10];
        let mut events = inotify::Reader::new(instance, &mut buffer);
        loop {
            match events.next() {
                Err(Errno::AGAIN) => return,
                Err(_) => return self.touched.clear(),
                Ok(event) if event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    self.touched.clear()
                }
                Ok(event) => match (self.touched.get_mut(&event.wd()), event.file_name()) {
                    (Some(names), Some(name)) if names.len() < UNTAKEN_MAX => {
                        names.insert(OsStr::from_bytes(name.to_bytes()).into());
                    }
                    // With no name, the directory itself has gone.
                    _ => drop(self.touched.remove(&event.wd())),
                },
            }
        }
    }
}

impl Following {
    /// Each name that has changed since the last call, and whether it exists. Nothing, if that cannot be told.
    ///
    /// The directory is asked about each, since an exchange of two names is reported as two renames.
    pub fn take_changes(&self, directory: &File) -> Option<Vec<(OsString, bool)>> {
        // A change is reported while its maker has the directory locked, and this waits for that lock.
        Dir::new(reopen(directory, OFlags::RDONLY | OFlags::DIRECTORY).ok()?).ok()?.next()?.ok()?;
        let mut state = self.changes.0.lock().unwrap();
        state.read_events();
        let touched = std::mem::take(state.touched.get_mut(&self.watch)?);
        drop(state);
        let exists = |name: OsString| {
            let found = rustix::fs::statat(directory, &name, AtFlags::SYMLINK_NOFOLLOW);
            (name, !matches!(found, Err(Errno::NOENT)))
        };
        Some(touched.into_iter().map(exists).collect())
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        let mut state = self.changes.0.lock().unwrap();
        state.touched.remove(&self.watch);
        state.instance.iter().for_each(|instance| _ = inotify::remove_watch(instance, self.watch));
    }
}
