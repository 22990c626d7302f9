//! The links that nodes make or move, which must open nothing, in this job or a later one.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use causeway_watch::mounted::link_text::{marked_text, unmarked};
use rustix::io::Errno;

use super::marks::{is_foreign, mark_at};
use super::{Walk, is_public_file};
use crate::descriptors::{link_contents, open_plain, path_of};
use crate::home::Home;
use crate::home::outside::Refusal;
use crate::sight::{KERNEL, describes_machine, is_system, is_under};

impl Home {
    /// The text that a node's new link must have at home.
    pub fn text_for_link(&self, link: &Path, contents: &OsStr) -> OsString {
        if self.private_target(link, contents).is_none() {
            return contents.into();
        }
        marked_text(contents)
    }

    /// Where a link would lead, if that is not served and may be private.
    fn private_target(&self, link: &Path, contents: &OsStr) -> Option<PathBuf> {
        let target = self.aim(link, contents)?;
        let is_served = || {
            (self.tree.holds(&target) || self.targets.hold(&target)) && !self.tree.hides(&target)
        };
        let is_harmless = is_system(&target)
            || describes_machine(&target)
            || self.is_temporary(&target)
            || self.tree.is_scratch(&target)
            || self.outside.code.is_shipped(&target)
            || is_public_file(&target);
        if is_harmless || is_served() {
            return None;
        }
        self.search_for_links(Instant::now());
        (!is_served()).then_some(target)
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
                // A rename cannot change the text.
                if unmarked(&contents).is_none()
                    && let Some(target) = self.private_target(&moved, &contents)
                    && target.symlink_metadata().is_ok()
                {
                    return Err(self.refuse(&target, Refusal::Linked));
                }
                turned.push(link);
            }
        }
        for link in turned {
            self.follow(&link);
            let (parent, name) = self.tree.parent(link.as_os_str())?;
            // Only its owner can mark a link, and another user's leads only to what they can read.
            if mark_at(&parent, name).is_err() && is_ours(&link.symlink_metadata()?) {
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
/// only to a file that anybody can read, or to what lies beside the link. A node may have put another
/// link on the way by the time that this returns, so open the result with [`open_plain`].
pub fn real_path(path: &Path) -> io::Result<PathBuf> {
    let (real, links) = resolve(path, open_plain)?;
    let is_beside = |link: &Path| {
        let rest = link.parent().and_then(|parent| real.strip_prefix(parent).ok());
        rest.is_some_and(|rest| !rest.iter().any(|part| part.as_bytes().starts_with(b".")))
    };
    for (link, metadata, contents) in links {
        if is_foreign(&link, &metadata, &contents) && !is_beside(&link) && !is_public_file(&real) {
            let (link, real) = (link.display(), real.display());
            let remedy =
                unmarked(&contents).map_or("touch -h".into(), |_| format!("ln -sfn {real}"));
            return Err(io::Error::other(format!(
                "a rank outside home aimed the link {link} at {real}; if that is right, run `{remedy} {link}`"
            )));
        }
    }
    Ok(real)
}

/// Each link that the kernel follows to reach a path.
pub fn links_on_the_way(path: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    Ok(resolve(path, open_plain)?
        .1
        .into_iter()
        .map(|(link, metadata, _)| (link, metadata))
        .collect())
}

/// A link's place, times and text, all from one descriptor.
type Followed = (PathBuf, Metadata, OsString);

/// Where a path leads, and the very links that led there.
fn resolve(
    path: &Path,
    open: impl Fn(&Path) -> io::Result<File>,
) -> io::Result<(PathBuf, Vec<Followed>)> {
    let (mut walk, mut links) = (Walk::from_root(&std::path::absolute(path)?), Vec::new());
    while let Some(place) = walk.step() {
        let found = open(&place)?;
        let metadata = found.metadata()?;
        if metadata.is_symlink() {
            let contents = link_contents(&found)?;
            walk.turn(&contents).ok_or(Errno::LOOP)?;
            links.push((place, metadata, contents));
        }
    }
    Ok((walk.at, links))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::super::marks::make_marked;
    use super::*;

    #[test]
    fn a_link_is_judged_by_the_text_that_was_followed_however_fast_it_is_swapped() {
        let top = tempfile::tempdir().unwrap();
        let at = |name| top.path().canonicalize().unwrap().join(name);
        fs::create_dir(at("job")).unwrap();
        ["private", "job/model"].into_iter().for_each(|name| fs::write(at(name), name).unwrap());
        fs::set_permissions(at("private"), std::os::unix::fs::PermissionsExt::from_mode(0o600))
            .unwrap();
        symlink("model", at("job/program")).unwrap();
        let job = File::open(at("job")).unwrap().into();
        make_marked("../private".as_ref(), &job, "other".as_ref()).unwrap();
        assert_eq!(real_path(&at("job/program")).unwrap(), at("job/model"));
        assert!(real_path(&at("job/other")).is_err());
        std::thread::scope(|scope| {
            let flags = rustix::fs::RenameFlags::EXCHANGE;
            let swap =
                move |_| rustix::fs::renameat_with(&job, "program", &job, "other", flags).unwrap();
            let swapper = scope.spawn(move || (0..20_000).for_each(swap));
            while !swapper.is_finished() {
                assert_ne!(real_path(&at("job/program")).ok(), Some(at("private")));
            }
        });
    }
}
