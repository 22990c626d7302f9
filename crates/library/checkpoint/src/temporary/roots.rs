//! Which directories are temporary. An agent says so in a rank's environment.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::sync::OnceLock;

use super::ledger;

/// A line for each directory: `+` and its path if it is temporary, or `-` if it is not.
const VARIABLE: &str = "CAUSEWAY_TEMPORARY";

static LINES: OnceLock<Vec<u8>> = OnceLock::new();

/// The variables that make a process's files follow it, if they are under one of `temporary` and
/// not under one of `lasting` that lies deeper or is the same.
pub fn temporary_environment<'a>(
    temporary: impl Iterator<Item = &'a Path>,
    lasting: impl Iterator<Item = &'a Path>,
) -> [(OsString, OsString); 2] {
    let mut lines = Vec::new();
    for (sign, path) in temporary.map(|path| (b'+', path)).chain(lasting.map(|path| (b'-', path))) {
        let path = path.as_os_str().as_bytes();
        lines.push(sign);
        // No path holds a zero, but neither may a variable. Both sides read a line break as a space.
        lines.extend(path.strip_suffix(b"/").unwrap_or(path).iter().map(without_break));
        lines.push(b'\n');
    }
    [(VARIABLE.into(), OsString::from_vec(lines)), (ledger::VARIABLE.into(), OsString::new())]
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

/// Whether a path with no links in it is temporary.
pub fn contain(path: &[u8]) -> bool {
    LINES.get().is_some_and(|lines| is_listed(lines, path))
}

fn is_listed(lines: &[u8], path: &[u8]) -> bool {
    let holds = |root: &[u8]| {
        let begins = path.iter().take(root.len()).map(without_break).eq(root.iter().copied());
        begins && matches!(path.get(root.len()), None | Some(b'/'))
    };
    let roots = lines.split(|&byte| byte == b'\n').filter_map(<[u8]>::split_first);
    let deepest = roots.filter(|(_, root)| holds(root)).max_by_key(|(_, root)| root.len());
    deepest.is_some_and(|(&sign, _)| sign == b'+')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_deepest_directory_decides() {
        let temporary = ["/tmp", "/same", "/odd\nname/"].map(Path::new);
        let lasting = ["/tmp/job", "/same"].map(Path::new);
        let [(_, lines), _] = temporary_environment(temporary.into_iter(), lasting.into_iter());
        let is_temporary = |path: &str| is_listed(lines.as_bytes(), path.as_bytes());
        assert!(["/tmp/a", "/tmp/jobs/a", "/odd\nname/a"].into_iter().all(is_temporary));
        assert!(!["/tmp2/a", "/tmp/job", "/tmp/job/a", "/same/a"].into_iter().any(is_temporary));
    }
}
