//! Replacing a file that daemons read, perhaps as another user.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::Context;
use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use rustix::io::Errno;

const ACCESS_LIST: &str = "system.posix_acl_access";
/// Linux's limit for an extended attribute.
const ACCESS_LIST_BYTES_MAX: usize = 64 << 10;

/// Writes a whole file or nothing, since daemons may read it at any moment.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let write = || {
        // A link stays, or the file that the daemons read would miss a revocation.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let directory = path.parent().context("it is not in a directory")?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        inherit_readers(file.as_file(), &path)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(fs::File::open(directory)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Gives `new` the owner, group and access list of the file at `path`, if there is one.
pub(crate) fn inherit_readers(new: &fs::File, path: &Path) -> anyhow::Result<()> {
    let old = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        old => old?,
    };
    let is_public = old.mode() & 0o444 == 0o444;
    fchown(new, Some(old.uid()), Some(old.gid()))
        .or_else(|error| if is_public { Ok(()) } else { Err(error) })
        .context("cannot keep its owner and group; run this as its owner, or as root")?;
    let mut list = vec![0; ACCESS_LIST_BYTES_MAX];
    match getxattr(path, ACCESS_LIST, &mut list[..]) {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(()),
        bytes => bytes
            .and_then(|bytes| fsetxattr(new, ACCESS_LIST, &list[..bytes], XattrFlags::empty()))
            .context("cannot keep its access list"),
    }
}
