//! Tells a rank which directories are temporary, so that what it writes there follows it.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use crate::job::LocalJob;
use crate::job::setting::Setting;

/// Besides those that the job names.
const TEMPORARY_DIRECTORIES: [&str; 2] = ["/tmp", "/dev/shm"];

impl LocalJob {
    pub fn temporary_environment(&self, setting: &Setting) -> [(OsString, OsString); 2] {
        let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let named = setting.context.scratch.iter().map(Path::new);
        let temporary: Vec<_> =
            named.chain(TEMPORARY_DIRECTORIES.map(Path::new)).map(real).collect();
        let shares = setting.context.shares.iter().map(|share| share.path());
        let own = [self.node.state.directory(), &self.node.library_directory];
        let lasting = shares.chain(own).chain(["/proc", "/sys"].map(Path::new));
        let lasting: Vec<_> = lasting.flat_map(|path| [path.to_owned(), real(path)]).collect();
        causeway_mover::temporary_environment(
            temporary.iter().map(PathBuf::as_path),
            lasting.iter().map(PathBuf::as_path),
        )
    }
}
