//! The links that nodes make or move, which must open nothing, in this job or a later one.
//!
//! A link can hold no extended attribute, so it is marked by its time of modification, which nodes cannot
//! set. A copy may lose that mark, so no such link may be aimed at anything private that exists.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use rustix::fs::{AtFlags, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use super::{Walk, is_public_file};
use crate::descriptors::{link_contents, open_plain, path_of};
use crate::home::Home;
use crate::home::outside::Refusal;
use crate::sight::{KERNEL, describes_machine, is_system, is_under};

/// A second in September 2001. Whole seconds survive Lustre, `tar` and `rsync`.
const MARK_SECONDS: i64 = 1_000_000_007;

/// A new link has this name until it is marked.
const UNMARKED_PREFIX: &str = ".causeway-link-";

impl Home {
    /// Refuses a node's link if it leads to something private that is not served.
    pub fn admit_link(&self, link: &Path, contents: &OsStr) -> io::Result<()> {
        let Some(target) = self.aim(link, contents) else { return Ok(()) };
        let is_served = || {
            (self.tree.holds(&target) || self.targets.hold(&target)) && !self.tree.hides(&target)
        };
        let is_harmless = is_system(&target)
            || describes_machine(&target)
            || self.is_temporary(&target)
            || self.tree.is_scratch(&target)
            || self.outside.code.is_shipped(&target)
            || is_public_file(&target)
            || target.symlink_metadata().is_err();
        if is_harmless || is_served() {
            return Ok(());
        }
        self.search_for_links(Instant::now());
        if is_served() { Ok(()) } else { Err(self.refuse(&target, Refusal::Linked)) }
    }

    /// Whether a node that follows a link is taken to its own scratch directory. Any node may have made
    /// such a link, so it opens nothing at home, marked or not.
    pub(super) fn leads_through_scratch(&self, link: &Path) -> bool {
        let aim = |link: &Path| self.aim(link, link.read_link().ok()?.as_os_str());
        links_on_the_way(link).map_or(true, |links| {
            let served = links.iter().filter(|(link, _)| self.tree.holds(link));
            served.filter_map(|(link, _)| aim(link)).any(|target| self.tree.is_scratch(&target))
        })
    }

    /// Where a link would lead if all names in the job's directories were directories, as a node can
    /// make them. The links among those answer for themselves.
    fn aim(&self, link: &Path, contents: &OsStr) -> Option<PathBuf> {
        let mut walk = Walk::from_root(&link.parent()?.join(contents));
        while let Some(place) = walk.step() {
            if is_under(&place, &KERNEL) {
                return None;
            }
            if let Some(contents) = place.read_link().ok().filter(|_| !self.tree.holds(&place)) {
                walk.turn(contents.as_ref())?;
            }
        }
        Some(walk.at)
    }

    /// Treats the links that a rename or a hard link would aim elsewhere as the node's own.
    pub fn admit_move(&self, from: &Path, to: &Path) -> io::Result<()> {
        if from.parent() == to.parent() {
            return Ok(());
        }
        let mut turned = Vec::new();
        for (link, contents) in self.links_in(from)? {
            let moved: PathBuf = to.iter().chain(link.iter().skip(from.iter().count())).collect();
            let target = self.aim(&moved, &contents);
            let comes_along = link != from && target.as_ref().is_some_and(|it| it.starts_with(to));
            if !comes_along && target != self.aim(&link, &contents) {
                self.admit_link(&moved, &contents)?;
                turned.push(link);
            }
        }
        for link in turned {
            self.follow(&link);
            let (parent, name) = self.tree.parent(link.as_os_str())?;
            // Only its owner can mark a link, and another user's leads only to what they can read.
            if mark(&parent, name).is_err() && is_ours(&link.symlink_metadata()?) {
                return Err(self.refuse(&link, Refusal::Unserved));
            }
        }
        Ok(())
    }

    /// The link at a path, or all links in the directory there, with their contents.
    fn links_in(&self, top: &Path) -> io::Result<Vec<(PathBuf, OsString)>> {
        let (mut paths, mut links) = (vec![top.to_owned()], Vec::new());
        while let Some(path) = paths.pop() {
            let found = match open_plain(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                found => found?,
            };
            let metadata = found.metadata()?;
            if metadata.is_symlink() {
                links.push((path, link_contents(&found)?));
            } else if metadata.is_dir() {
                // Its `.` needs the right to search, which every name in it does.
                let entries = match path_of(&found).join(".").read_dir() {
                    // A node can close this user's own directories, to hide links in them.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        match is_ours(&metadata) {
                            true => return Err(self.refuse(&path, Refusal::Closed)),
                            false => continue,
                        }
                    }
                    entries => entries?,
                };
                for entry in entries {
                    let entry = entry?;
                    paths.extend(
                        (!entry.file_type()?.is_file()).then(|| path.join(entry.file_name())),
                    );
                }
            }
        }
        Ok(links)
    }
}

fn is_ours(found: &Metadata) -> bool {
    found.uid() == rustix::process::geteuid().as_raw()
}

/// As [`Path::canonicalize`], for a path that the user has named. A node's link on the way may lead
/// only to a file that anybody can read, or to what lies beside the link.
pub fn real_path(path: &Path) -> io::Result<PathBuf> {
    let real = path.canonicalize()?;
    let is_beside = |link: &Path| {
        let rest = link.parent().and_then(|parent| real.strip_prefix(parent).ok());
        rest.is_some_and(|rest| !rest.iter().any(|part| part.as_bytes().starts_with(b".")))
    };
    for (link, metadata) in links_on_the_way(path)? {
        if is_foreign(&link, &metadata) && !is_beside(&link) && !is_public_file(&real) {
            let (link, real) = (link.display(), real.display());
            return Err(io::Error::other(format!(
                "a rank outside home aimed the link {link} at {real}; if that is right, run `touch -h {link}`"
            )));
        }
    }
    Ok(real)
}

/// Each link that the kernel follows to reach a path.
pub fn links_on_the_way(path: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let (mut walk, mut links) = (Walk::from_root(&std::path::absolute(path)?), Vec::new());
    while let Some(place) = walk.step() {
        let metadata = place.symlink_metadata()?;
        if metadata.is_symlink() {
            walk.turn(place.read_link()?.as_ref()).ok_or(Errno::LOOP)?;
            links.push((place, metadata));
        }
    }
    Ok(links)
}

/// Makes a node's link. It is never seen unmarked under its own name.
pub fn make_marked(contents: &OsStr, parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let first_name = OsString::from(format!("{UNMARKED_PREFIX}{:032x}", rand::random::<u128>()));
    rustix::fs::symlinkat(contents, parent, &first_name)?;
    // NFS cannot rename without replacing.
    let made = mark(parent, &first_name).and_then(|()| {
        Ok(rustix::fs::linkat(parent, &first_name, parent, name, AtFlags::empty())?)
    });
    rustix::fs::unlinkat(parent, &first_name, AtFlags::empty())?;
    made
}

fn mark(parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let time = Timespec { tv_sec: MARK_SECONDS, tv_nsec: 0 };
    let times = Timestamps { last_access: time, last_modification: time };
    rustix::fs::utimensat(parent, name, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    let link = rustix::fs::openat(parent, name, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
    // Some file systems keep no times for links.
    (File::from(link).metadata()?.mtime() == MARK_SECONDS).then_some(()).ok_or(Errno::PERM.into())
}

pub fn is_foreign(link: &Path, metadata: &Metadata) -> bool {
    let name = link.file_name().unwrap_or_default();
    metadata.mtime() == MARK_SECONDS || name.as_bytes().starts_with(UNMARKED_PREFIX.as_bytes())
}
