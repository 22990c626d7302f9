//! Finds the name that a call's path leads to, and the links that it goes through.

use std::collections::HashMap;
use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Mode, OFlags};

/// Linux follows no more links in one path.
const LINKS_MAX: usize = 40;

/// Past this many, the remembered directories are forgotten.
const REMEMBERED_MAX: usize = 4096;

/// Where a path leads.
#[derive(Clone)]
pub struct Resolved {
    pub name: PathBuf,
    /// The links that are followed on the way there, each with no link above it.
    pub links: Vec<PathBuf>,
}

impl From<PathBuf> for Resolved {
    fn from(name: PathBuf) -> Self {
        Self { name, links: Vec::new() }
    }
}

#[derive(Default)]
pub struct Resolver {
    /// Where directories lead, for a node on which each look may wait for home.
    remembered: Option<HashMap<PathBuf, Resolved>>,
}

impl Resolver {
    pub fn new(is_remote: bool) -> Self {
        Self { remembered: is_remote.then(HashMap::new) }
    }

    /// For when the link or directory at this path may change.
    pub fn forget(&mut self, path: &Path) {
        if let Some(remembered) = &mut self.remembered {
            let path = absolute(path);
            remembered.retain(|known, real| {
                !known.starts_with(&path) && !real.links.iter().any(|it| it.starts_with(&path))
            });
        }
    }

    /// The path with no link above its last part, which need not exist. On a remote node a link in the last
    /// part is followed only if it `is_suspect`.
    pub fn resolve(
        &mut self,
        path: &Path,
        follows: bool,
        is_suspect: impl Fn(&Path) -> bool,
    ) -> Resolved {
        // The kernel has resolved an open file's path, and a call on it must not come to wait for home.
        if length_in_proc(path) == Some(path.iter().count()) {
            return absolute(path).into();
        }
        let Resolved { mut name, mut links } = self.name(&absolute(path));
        for _ in 0..LINKS_MAX {
            let may_look = follows && (self.remembered.is_none() || is_suspect(&name));
            let Some(target) = may_look.then(|| name.read_link().ok()).flatten() else { break };
            links.push(name.clone());
            name.pop();
            let next = self.name(&name.join(target));
            name = next.name;
            links.extend(next.links);
        }
        Resolved { name, links }
    }

    fn name(&mut self, path: &Path) -> Resolved {
        match path.parent().zip(path.file_name()) {
            Some((parent, last)) => {
                let mut resolved = self.directory(parent);
                resolved.name.push(last);
                resolved
            }
            None => self.directory(path),
        }
    }

    fn directory(&mut self, path: &Path) -> Resolved {
        if let Some(known) = self.remembered.as_ref().and_then(|known| known.get(path)) {
            return known.clone();
        }
        let real = match real_path(path) {
            Some(name) if name == path => name.into(),
            Some(name) => Resolved { name, links: links_along(path) },
            None => self.absent_directory(path),
        };
        if let Some(remembered) = &mut self.remembered {
            if remembered.len() >= REMEMBERED_MAX {
                remembered.clear();
            }
            remembered.insert(path.into(), real.clone());
        }
        real
    }

    /// It may be absent because it stayed behind, and so may the target of a link on the way.
    fn absent_directory(&mut self, path: &Path) -> Resolved {
        let Some(parent) = path.parent() else { return path.to_owned().into() };
        let Resolved { name: parent, mut links } = self.directory(parent);
        let name = parent.join(path.file_name().map_or(OsString::from(".."), Into::into));
        let Ok(target) = name.read_link() else { return Resolved { name, links } };
        links.extend(links_along(&name));
        Resolved { name: parent.join(target), links }
    }
}

/// The links that the kernel follows in a path, also at its end.
fn links_along(path: &Path) -> Vec<PathBuf> {
    let (mut walked, mut ahead, mut links) = (PathBuf::new(), path.to_owned(), Vec::new());
    while links.len() < LINKS_MAX {
        let mut parts = ahead.components();
        match parts.next() {
            None => break,
            Some(Component::CurDir) => {}
            Some(Component::ParentDir) => _ = walked.pop(),
            Some(part) => walked.push(part),
        }
        ahead = parts.as_path().into();
        if let Ok(target) = walked.read_link() {
            links.push(walked.clone());
            walked.pop();
            ahead = target.join(ahead);
        }
    }
    links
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn every_link_on_the_way_is_named() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().canonicalize().unwrap().join(name);
        fs::create_dir_all(at("days/1")).unwrap();
        let links = [
            ("today", "latest"),
            ("latest", "days/../days/1"),
            ("days/1/input", "../../other"),
            ("other", "file"),
            ("dangling", "absent"),
            ("loop", "loop"),
        ];
        links.iter().for_each(|(link, target)| symlink(target, at(link)).unwrap());
        for is_remote in [false, true] {
            let mut resolver = Resolver::new(is_remote);
            let mut links = |path, follows| resolver.resolve(&at(path), follows, |_| true).links;
            assert_eq!(links("today/input", false), ["today", "latest"].map(at));
            assert_eq!(
                links("today/input", true),
                ["today", "latest", "days/1/input", "other"].map(at)
            );
            assert_eq!(links("dangling/input", true), [at("dangling")]);
            assert_eq!(links("loop/input", true).len(), LINKS_MAX);
            assert!(links("today", false).is_empty());
        }
    }
}
