//! Reads a file back from what its user has compressed it to, where no descriptor has kept it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::base::attributes::Attributes;
use crate::base::disk::{self, path_of};
use crate::base::record::stamp_of;
use crate::base::store::interval::Interval;

/// Each gives its output the time, mode and owner of the file.
const PACKERS: [(&str, &str); 4] =
    [("gzip", ".gz"), ("xz", ".xz"), ("zstd", ".zst"), ("bzip2", ".bz2")];

/// A nameless file, from an archive beside this name whose content was last written after the `interval` began.
pub fn unpack(name: &Path, interval: &Interval) -> io::Result<Option<File>> {
    for (packer, suffix) in PACKERS {
        let mut path = PathBuf::from(name);
        path.as_mut_os_string().push(suffix);
        let Some(found) = disk::look(&path)?.filter(|it| it.kind().is_file() && it.is_own()) else {
            continue;
        };
        if stamp_of(&found) < interval.stamp()? {
            continue;
        }
        let (archive, file) = (File::open(&path)?, tempfile::tempfile_in(&interval.directory)?);
        let modified = archive.metadata()?.modified()?;
        let status = Command::new(packer)
            .arg("-dc")
            .stdin(archive)
            .stdout(file.try_clone()?)
            .stderr(Stdio::null())
            .status();
        if status.is_ok_and(|status| status.success()) {
            file.sync_data()?;
            file.set_modified(modified)?;
            Attributes::of(&path)?.restore(&path_of(&file))?;
            return Ok(Some(file));
        }
    }
    Ok(None)
}
