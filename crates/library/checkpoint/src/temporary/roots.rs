//! Which directories are temporary. An agent says so in a rank's environment.

use std::ffi::OsString;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::sync::OnceLock;

use causeway_watch::Disk;
use serde::{Deserialize, Serialize};

use super::{journal, ledger};
use crate::shared::text::{PathText, Text};

/// A line for each directory: `+` and its path if it is temporary, or `-` if it is not.
const VARIABLE: &str = "CAUSEWAY_TEMPORARY";

static LINES: OnceLock<Vec<u8>> = OnceLock::new();

/// The variables that make a process's files follow it, if they are under one of `temporary` and
/// not under one of `lasting` that lies deeper or is the same. `store` is the name of the job's hidden directory.
pub fn environment<'a>(
    temporary: impl Iterator<Item = &'a Path>,
    lasting: impl Iterator<Item = &'a Path>,
    (member, store): (u32, &str),
) -> [(OsString, OsString); 3] {
    let mut lines = Vec::new();
    for (sign, path) in temporary.map(|path| (b'+', path)).chain(lasting.map(|path| (b'-', path))) {
        let path = path.as_os_str().as_bytes();
        lines.push(sign);
        // No path holds a zero, but neither may a variable. Both sides read a line break as a space.
        lines.extend(path.strip_suffix(b"/").unwrap_or(path).iter().map(without_break));
        lines.push(b'\n');
    }
    [
        (VARIABLE.into(), OsString::from_vec(lines)),
        (ledger::VARIABLE.into(), OsString::new()),
        (journal::VARIABLE.into(), format!("{member} {store}").into()),
    ]
}

fn without_break(&byte: &u8) -> u8 {
    if byte == b'\n' { b' ' } else { byte }
}

/// Says whether the environment names any.
pub fn load() -> bool {
    std::env::var_os(VARIABLE).is_some_and(|lines| LINES.set(lines.into_vec()).is_ok())
}

pub fn are_known() -> bool {
    LINES.get().is_some()
}

pub fn all() -> impl Iterator<Item = &'static [u8]> {
    with_sign(b'+')
}

/// The job's directories, and those of the agent and the kernel.
pub fn lasting() -> impl Iterator<Item = &'static [u8]> {
    with_sign(b'-')
}

fn with_sign(sign: u8) -> impl Iterator<Item = &'static [u8]> {
    let lines = LINES.get().into_iter().flat_map(|lines| lines.split(|&byte| byte == b'\n'));
    lines.filter_map(move |line| line.strip_prefix(&[sign]))
}

/// Whether a path with no links in it is temporary.
pub fn contain(path: &[u8]) -> bool {
    LINES.get().is_some_and(|lines| root_of(lines, path).is_some())
}

fn root_of<'a>(lines: &'a [u8], path: &[u8]) -> Option<&'a [u8]> {
    let holds = |root: &[u8]| {
        let begins = path.iter().take(root.len()).map(without_break).eq(root.iter().copied());
        begins && matches!(path.get(root.len()), None | Some(b'/'))
    };
    let roots = lines.split(|&byte| byte == b'\n').filter_map(<[u8]>::split_first);
    let (&sign, root) = roots.filter(|(_, root)| holds(root)).max_by_key(|(_, root)| root.len())?;
    (sign == b'+').then_some(root)
}

/// Tells one node's temporary directory from another's at the same path. Nodes that share it find the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site([u8; 16]);

impl Site {
    pub fn of(directory: &[u8]) -> Option<Site> {
        let path = PathText::from_bytes(directory);
        let (status, mut hasher) = (rustix::fs::stat(path.as_c_str()).ok()?, DefaultHasher::new());
        (status.st_ino, Disk::of(path.as_c_str(), status.st_dev).ok()?).hash(&mut hasher);
        let text = Text::<17>::format(format_args!("{:016x}", hasher.finish()));
        Some(Site::split(text.bytes())?.0)
    }

    /// That of the temporary directory which holds `path`.
    pub(super) fn around(path: &[u8]) -> Option<Site> {
        Site::of(&path[..root_of(LINES.get()?, path)?.len().max(1)])
    }

    /// It holds no zero.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Parts a site from what follows it.
    pub fn split(both: &[u8]) -> Option<(Site, &[u8])> {
        both.split_first_chunk().map(|(site, rest)| (Site(*site), rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_deepest_directory_decides() {
        let temporary = ["/tmp", "/same", "/odd\nname/"].map(Path::new);
        let lasting = ["/tmp/job", "/same"].map(Path::new);
        let [(_, lines), ..] = environment(temporary.into_iter(), lasting.into_iter(), (0, ""));
        let is_temporary = |path: &str| root_of(lines.as_bytes(), path.as_bytes()).is_some();
        assert!(["/tmp/a", "/tmp/jobs/a", "/odd\nname/a"].into_iter().all(is_temporary));
        assert!(!["/tmp2/a", "/tmp/job", "/tmp/job/a", "/same/a"].into_iter().any(is_temporary));
    }
}
