//! Home's programs and libraries, offered by their hashes. None is held open, since there are thousands.

use std::collections::{HashMap, HashSet};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use bytes::Bytes;
use rustix::fs::OFlags;

use crate::descriptors::{is_program, open_plain, reopen};
use crate::home::Home;
use crate::home::keys::holds_key;
use crate::home::tree::is_public;
use crate::programs::CodeFile;
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey, Stat};
use crate::sight::{Sight, is_system};

#[derive(Default)]
pub struct Code {
    /// The canonical paths of the job's programs and of the libraries that they start with.
    shipped: Mutex<HashSet<PathBuf>>,
    /// The name of the directory in which any agent keeps the job's MPI library.
    pub library_directory: OnceLock<&'static str>,
    /// Every node asks about the same files, which are read once their version can vouch for them.
    described: Mutex<HashMap<PathBuf, (Option<Stat>, CodeFile)>>,
    offered: Mutex<HashMap<BlobId, (PathBuf, Stat)>>,
}

impl Code {
    pub fn ship(&self, code_file: &CodeFile) {
        self.shipped.lock().unwrap().insert(code_file.real_path().into());
    }

    pub fn is_shipped(&self, path: &Path) -> bool {
        let library = path.parent().zip(self.library_directory.get());
        library.is_some_and(|(parent, name)| parent.ends_with(name))
            || self.shipped.lock().unwrap().contains(path)
    }

    /// A block, if the file is still the one that was offered.
    pub fn read(&self, key: BlockKey) -> Option<Bytes> {
        let (path, stat) = self.offered.lock().unwrap().get(&key.blob)?.clone();
        let file = reopen(&open_plain(&path).ok()?, OFlags::RDONLY).ok()?;
        let offset = key.index.checked_mul(BLOCK_BYTES)?;
        let mut block = vec![0; stat.size.checked_sub(offset)?.min(BLOCK_BYTES) as usize];
        file.read_exact_at(&mut block, offset).ok()?;
        (Stat::from(&file.metadata().ok()?).version() == stat.version()).then(|| block.into())
    }
}

impl Home {
    /// Offers a file, if it is a program or library that nodes may read.
    pub(super) fn offer_code(
        &self,
        path: &Path,
        found: &File,
        metadata: &Metadata,
    ) -> io::Result<Option<Sight>> {
        let (code, is_private) = (&self.outside.code, self.tree.is_private(path));
        let is_public = !is_private && is_public(path, metadata);
        let is_served = !is_private && self.tree.holds(path);
        let is_known_code = code.is_shipped(path) || is_public && is_system(path);
        if !(is_known_code || is_public || is_served || self.is_target(path)) {
            return Ok(None);
        }
        let stat = Stat::from(metadata);
        let mut described = code.described.lock().unwrap();
        let has_settled = stat.has_settled();
        if described
            .get(path)
            .is_none_or(|(then, _)| then.is_none_or(|it| it.version() != stat.version()))
        {
            let file = match reopen(found, OFlags::RDONLY) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
                file => file?,
            };
            if !is_known_code && !is_program(&file) || holds_key(&file)? {
                return Ok(None);
            }
            let code_file = CodeFile::describe(path, path.into(), &file)?;
            described.insert(
                path.to_owned(),
                (
                    has_settled.then_some(stat),
                    if is_served { code_file.covered() } else { code_file },
                ),
            );
        }
        let code_file = described[path].1.clone();
        // Of equal files, the one that was seen last is the likeliest to be there still.
        code.offered.lock().unwrap().insert(code_file.blob(), (path.to_owned(), stat));
        Ok(Some(Sight::Code(stat, code_file)))
    }
}
