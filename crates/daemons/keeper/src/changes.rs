//! Lists the names under which a rank has made or changed files, for `slurm.sbatch`.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_watch::Call;
use rustix::fs::FileType;

const NAMES_MAX: usize = 100_000;
/// With the longest names, a chunk has 64 KiB.
const CHUNK_NAMES_MAX: usize = 16;

#[derive(Default)]
pub struct Changes(BTreeSet<PathBuf>);

impl Changes {
    /// Gives nothing if the list can no longer be complete.
    pub fn with(mut self, call: &Call) -> Option<Self> {
        match call {
            Call::Create(name) | Call::Link { to: name, .. } => self.add(name.clone())?,
            Call::Rename { from, to } => self.add_renamed(from, to)?,
            Call::Edit(file, _) if file.kind() == FileType::RegularFile => {
                self.add(file.name().ok()?)?
            }
            Call::Hidden(_) => return None,
            _ => {}
        }
        Some(self)
    }

    fn add(&mut self, name: PathBuf) -> Option<()> {
        self.0.insert(name);
        (self.0.len() <= NAMES_MAX).then_some(())
    }

    fn add_renamed(&mut self, from: &Path, to: &Path) -> Option<()> {
        if from.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            for entry in from.read_dir().ok()? {
                let name = entry.ok()?.file_name();
                self.add_renamed(&from.join(&name), &to.join(&name))?;
            }
        }
        self.add(to.into())
    }

    /// For [`Channel::Changed`](crate::Channel::Changed).
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> {
        let names = self.0.iter().map(|name| [name.as_os_str().as_bytes(), &[0]].concat());
        let names = Vec::from_iter(names.chain([vec![0]]));
        Vec::from_iter(names.chunks(CHUNK_NAMES_MAX).map(<[_]>::concat)).into_iter()
    }
}
