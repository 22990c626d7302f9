//! Finds the name that a call's path leads to.

use std::collections::HashMap;
use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

/// Linux follows no more links in one path.
const LINKS_MAX: usize = 40;

/// Past this many, the remembered directories are forgotten.
const REMEMBERED_MAX: usize = 4096;

#[derive(Default)]
pub struct Resolver {
    /// Where directories lead, for a node on which each look may wait for home.
    remembered: Option<HashMap<PathBuf, PathBuf>>,
}

impl Resolver {
    pub fn new(is_remote: bool) -> Self {
        Self { remembered: is_remote.then(HashMap::new) }
    }

    /// For when the link or directory at this path may change.
    pub fn forget(&mut self, path: &Path) {
        if let Some(remembered) = &mut self.remembered {
            let path = absolute(path);
            remembered.retain(|known, _| !known.starts_with(&path));
        }
    }

    /// The path with no link above its last part, which need not exist. On a remote node a link in the last
    /// part is followed only if it `is_suspect`.
    pub fn resolve(
        &mut self,
        path: &Path,
        follows: bool,
        is_suspect: impl Fn(&Path) -> bool,
    ) -> PathBuf {
        // The kernel has resolved an open file's path, and a call on it must not come to wait for home.
        if length_in_proc(path) == Some(path.iter().count()) {
            return absolute(path);
        }
        let mut name = self.name(&absolute(path));
        for _ in 0..LINKS_MAX {
            let may_look = follows && (self.remembered.is_none() || is_suspect(&name));
            let Some(target) = may_look.then(|| name.read_link().ok()).flatten() else { break };
            name.pop();
            name = self.name(&name.join(target));
        }
        name
    }

    fn name(&mut self, path: &Path) -> PathBuf {
        match path.parent().zip(path.file_name()) {
            Some((parent, last)) => self.directory(parent).join(last),
            None => self.directory(path),
        }
    }

    fn directory(&mut self, path: &Path) -> PathBuf {
        if let Some(known) = self.remembered.as_ref().and_then(|known| known.get(path)) {
            return known.clone();
        }
        let real = real_path(path).unwrap_or_else(|| self.absent_directory(path));
        if let Some(remembered) = &mut self.remembered {
            if remembered.len() >= REMEMBERED_MAX {
                remembered.clear();
            }
            remembered.insert(path.into(), real.clone());
        }
        real
    }

    /// It may be absent because it stayed behind, and so may the target of a link on the way.
    fn absent_directory(&mut self, path: &Path) -> PathBuf {
        let Some(parent) = path.parent() else { return path.into() };
        let parent = self.directory(parent);
        let name = parent.join(path.file_name().map_or(OsString::from(".."), Into::into));
        name.read_link().map_or(name, |target| parent.join(target))
    }
}

fn real_path(directory: &Path) -> Option<PathBuf> {
    let how = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let opened = rustix::fs::open(directory, how, Mode::empty()).ok()?;
    std::fs::read_link(format!("/proc/self/fd/{}", opened.as_raw_fd())).ok()
}

/// How many parts name a thread's working directory or descriptor, if the path begins with that.
fn length_in_proc(path: &Path) -> Option<usize> {
    match path.iter().take(5).collect::<Vec<_>>()[..] {
        [_, top, _, what, ..] if top == "proc" && what == "cwd" => Some(4),
        [_, top, _, what, _] if top == "proc" && what == "fd" => Some(5),
        _ => None,
    }
}

/// Puts the path of that directory or file in the place of its name in `/proc`.
fn absolute(path: &Path) -> PathBuf {
    let Some(length) = length_in_proc(path) else { return path.into() };
    let link: PathBuf = path.iter().take(length).collect();
    let base = link.read_link().ok().filter(|it| it.is_absolute());
    let Some(mut whole) = base else { return "/proc/unnamed".into() };
    whole.extend(path.components().skip(length));
    whole
}
