//! The paths that the view treats in a way of their own.

use std::path::{Path, PathBuf};

use causeway_undo::system::{INSTALLATION, NameList, lies_in};

/// The distribution's programs and libraries with their own data. Home's
/// are served, so nothing is listed in which a site would keep a password.
const SYSTEM: NameList = &[
    ("/", "bin lib lib32 lib64 sbin"),
    ("/usr", "bin include lib lib32 lib64 libexec sbin share"),
    ("/etc", "mime.types mailcap magic* protocols rpc services"),
    (
        "/etc",
        "fonts groff inputrc papersize sgml terminfo xml ImageMagick* matplotlibrc perl python* R",
    ),
    ("/etc/apache2", "mime.types"),
];

/// It holds what a machine's daemons keep, beside what is mounted or made for its users.
pub const RUN: &str = "/run";

/// The directories there that are for users, though any node may have them.
const RUN_FOR_USERS: NameList = &[(RUN, "lock media user")];

/// These directories describe a running kernel and its daemons, so home's are never shown.
pub const KERNEL: [&str; 3] = ["/dev", "/proc", "/sys"];

/// Each node has its own.
pub const TEMPORARY: [&str; 2] = ["/tmp", "/var/tmp"];

pub fn is_under(path: &Path, places: &[impl AsRef<Path>]) -> bool {
    places.iter().any(|place| path.starts_with(place))
}

pub fn is_system(path: &Path) -> bool {
    lies_in(path, SYSTEM) || lies_in(path, INSTALLATION)
}

/// Whether a node keeps it until home tells of a change: it is the system's, or on the way there.
pub fn is_fixed(path: &Path) -> bool {
    is_system(path) || path == "/usr" || path == "/etc"
}

/// This host's directories in [`RUN`] that are its daemons'.
pub fn daemon_directories() -> Vec<PathBuf> {
    let entries = Path::new(RUN).read_dir().into_iter().flatten().flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    directories.map(|entry| entry.path()).filter(|path| !lies_in(path, RUN_FOR_USERS)).collect()
}

/// The folder in `/tmp` or `/var/tmp` that holds `path`. If it holds one of the job's directories, it is seen as at home.
pub fn temporary_folder(path: &Path) -> Option<PathBuf> {
    let top = TEMPORARY.into_iter().find(|top| path.starts_with(top))?;
    Some(Path::new(top).join(path.strip_prefix(top).ok()?.iter().next()?))
}
