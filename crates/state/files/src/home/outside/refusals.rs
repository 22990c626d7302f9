//! Tells the user what a rank outside home could not do, and what to do about it.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::Access;
use rustix::io::Errno;

use super::{is_cache, is_own};
use crate::home::{Home, Trouble};
use crate::sight::{Change, RUN};

/// After so many the user has the idea.
const NAMED_PATHS_MAX: usize = 20;

/// netCDF reads these of the user's as it starts, and uses them only to reach servers. They hold passwords.
const REMOTE_ACCESS_FILES: [&str; 5] =
    [".aws/config", ".aws/credentials", ".daprc", ".dodsrc", ".ncrc"];

/// Why a rank cannot do what it could at home.
#[derive(Clone, Copy)]
pub enum Refusal {
    Unserved,
    Different,
    Unlisted,
    ReadOnly,
    Key,
    Special,
    /// A process at home waits at a named pipe that has followed the rank.
    PartedPipe,
    /// A link of its making would lead to this path.
    Linked,
    /// A directory that moves cannot be searched for links.
    Closed,
    /// Another directory has taken the path of this one of the job's.
    Replaced,
    /// The console had no descriptor or no memory left.
    Exhausted,
}

/// The paths that the user has heard of.
#[derive(Default)]
pub struct Told {
    refused: Mutex<HashSet<PathBuf>>,
    warned: Mutex<HashSet<PathBuf>>,
}

fn is_new(told: &Mutex<HashSet<PathBuf>>, path: &Path) -> bool {
    let mut told = told.lock().unwrap();
    told.len() < NAMED_PATHS_MAX && told.insert(path.to_owned())
}

pub fn is_exhaustion(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

impl Home {
    /// Tells the user, fails the job, and gives the rank's error.
    pub fn refuse(&self, path: &Path, refusal: Refusal) -> io::Error {
        // A keeper that shares one store follows its links to annexes, which may lie in a served directory.
        // No listing shows them, so no program misses them.
        if matches!(refusal, Refusal::Unserved) && path.iter().any(causeway_undo::is_store) {
            return Errno::ACCESS.into();
        }
        let shown = path.display();
        if matches!(refusal, Refusal::Unserved | Refusal::Different) && self.is_for_servers(path) {
            self.warn(path, format!("{shown} may hold passwords, so remote ranks cannot read it"));
        } else if is_new(&self.outside.told.refused, path) {
            let cause = self.explain(path, refusal);
            (self.report)(Trouble::Refused(format!(
                "{shown}: the job fails, since a remote rank {cause}"
            )));
        }
        match refusal {
            Refusal::ReadOnly => Errno::ROFS,
            Refusal::Exhausted => Errno::NFILE,
            _ => Errno::ACCESS,
        }
        .into()
    }

    fn explain(&self, path: &Path, refusal: Refusal) -> String {
        let folder = path.ancestors().find(|place| place.is_dir()).unwrap_or(path);
        let remedy = match self.tree.is_private(path) && !self.tree.is_private(folder) {
            true => "dot files of your home directory are never served, so set HOME to a directory of the job"
                .into(),
            false => format!("run with --files {}", folder.display()),
        };
        match refusal {
            _ if self.tree.is_secret(path) => "tried to use a cluster's own file".into(),
            Refusal::Key => "tried to use a private key, and none is ever served".into(),
            Refusal::Special => {
                "tried to open a pipe, socket or device that its node did not make, \
                                 and those reach only the processes of one host"
                    .into()
            }
            Refusal::PartedPipe => {
                "waits at this named pipe for a process at home, which cannot reach it; \
                 use a file, or keep the rank at home"
                    .into()
            }
            Refusal::Exhausted => {
                "asked for it when the console was out of descriptors or memory; \
                                   start the job under a higher `ulimit -Hn`"
                    .into()
            }
            Refusal::Linked => {
                format!("tried to aim a link at a path that is not served; {remedy}")
            }
            Refusal::Closed => {
                "tried to move a directory that you may not list; `chmod u+rx` it".into()
            }
            Refusal::Replaced => format!(
                "used it after it was replaced, and may mean the old directory or the new; run with --files {}",
                path.parent().unwrap_or(path).display()
            ),
            Refusal::Unserved => format!("tried to use a path that is not served; {remedy}"),
            Refusal::Different => format!("has a different file at this path; {remedy}"),
            Refusal::Unlisted => format!("tried to list a directory that is not served; {remedy}"),
            Refusal::ReadOnly => format!("tried to write outside the job's directories; {remedy}"),
        }
    }

    /// Whether no local file depends on it. Only netCDF's settings for Zarr would.
    fn is_for_servers(&self, path: &Path) -> bool {
        let is_harmless = |text: Vec<u8>| memchr::memmem::find(&text, b"ZARR").is_none();
        self.tree.is_private(path)
            && REMOTE_ACCESS_FILES.iter().any(|name| path.ends_with(name))
            && path.is_file()
            && std::fs::read(path).is_ok_and(is_harmless)
    }

    fn warn(&self, path: &Path, text: String) {
        if is_new(&self.outside.told.warned, path) {
            (self.report)(Trouble::Warning(text));
        }
    }

    /// A node's dot files are its image's, and were not put there for the job.
    pub(super) fn tell_of_miss(&self, path: &Path) {
        if !self.tree.hides(path) {
            let text = format!(
                "{} is on a node but not at home, so ranks do not find it; \
                 to use each node's own, name its directory with --scratch",
                path.display()
            );
            self.warn(path, text);
        }
    }

    /// A change that would fail at home too is no difference.
    pub fn refuse_change(&self, path: &Path, change: Change) -> io::Error {
        let skipped = usize::from(matches!(change, Change::Name));
        let existing = path.ancestors().skip(skipped).find(|it| it.symlink_metadata().is_ok());
        match existing.map(|place| rustix::fs::access(place, Access::WRITE_OK)) {
            Some(Err(Errno::ACCESS)) if matches!(change, Change::Attributes) && is_own(path) => {}
            Some(Err(error)) => return error.into(),
            _ => {}
        }
        // Each of home's nodes has its own, so this host's rights say nothing of a rank's.
        match is_cache(path) || path.starts_with(RUN) {
            true => Errno::ROFS.into(),
            false => self.refuse(path, Refusal::ReadOnly),
        }
    }
}
