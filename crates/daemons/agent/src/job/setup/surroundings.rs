//! The node's own directories that a rank's environment names, and that it must find again after a move.

use std::ffi::OsString;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, ensure};
use causeway_program_store::Shown;
use causeway_temporary::{Journal, Scratch, provide_scratch};
use rustix::fs::Access;
use serde::{Deserialize, Serialize};

use super::Setting;
use super::Setup;
use crate::job::processes::Tag;
use crate::state::{foreign_library_directories, library_directory};

#[derive(Serialize, Deserialize)]
pub struct Surroundings {
    /// Where the rank's commands load the MPI library from: its first node's `--library`.
    pub library: OsString,
    /// `$TMPDIR` and the scratch directories, as far as it can write in them.
    scratch: Vec<OsString>,
}

fn check_writable(directory: &Path) -> std::io::Result<()> {
    Ok(rustix::fs::access(directory, Access::WRITE_OK | Access::EXEC_OK)?)
}

fn unwritable(directory: &Path) -> String {
    format!(
        "its agent's user cannot write in the job's temporary directory {}; give that user the \
         directory, or name another",
        directory.display()
    )
}

/// Each scratch directory's path under a view, and the node's own directory for it. Ranks must be able to use that.
pub fn scratch_under_view(
    scratch: &[Scratch],
    served: &[PathBuf],
    store: &str,
) -> anyhow::Result<Vec<(PathBuf, PathBuf)>> {
    let places = provide_scratch(scratch, served, store)?;
    places.iter().try_for_each(|(_, place)| check_writable(place).context(unwritable(place)))?;
    Ok(places)
}

impl Setup {
    /// The other accounts' library directories, in whose place a restored rank sees this node's.
    pub fn covered_libraries(&self, setting: &Setting) -> impl Iterator<Item = &'static PathBuf> {
        static FOREIGN: LazyLock<Vec<PathBuf>> = LazyLock::new(foreign_library_directories);
        let can_mount = setting.view.is_none() && self.scope.node.mover.platform().keeps_ids;
        FOREIGN.iter().filter(move |path| can_mount && path.is_dir())
    }

    pub fn surroundings(&self, setting: &Setting, tag: &Tag) -> Surroundings {
        let mut scratch = Vec::from_iter(setting.scratch.iter().map(|it| it.given.clone()));
        scratch.retain(|path| setting.view.is_some() || check_writable(path.as_ref()).is_ok());
        let own = || self.scope.node.library_directory.clone().into();
        Surroundings { library: tag.library.clone().unwrap_or_else(own), scratch }
    }

    /// Makes what an arriving rank would miss here, or says why this node cannot take it. The `journal` is that
    /// of the rank's temporary directories.
    pub async fn provide(
        &self,
        setting: &Setting,
        wanted: &Surroundings,
        journal: &Journal,
    ) -> anyhow::Result<()> {
        let is_served = |path: &&Path| setting.view.is_some() || self.serves(path);
        for directory in wanted.scratch.iter().map(Path::new).filter(|path| !is_served(path)) {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(directory);
            made.and_then(|()| check_writable(directory)).context(unwritable(directory))?;
        }
        for scratch in &setting.scratch {
            let linked = scratch.link(|path| journal.layout.reach(path));
            linked.with_context(|| format!("cannot make the link {:?}", scratch.given))?;
        }
        let library = Path::new(&wanted.library);
        if library == self.scope.node.library_directory
            || self.covered_libraries(setting).any(|it| it == library)
        {
            return Ok(());
        }
        let install = async {
            if setting.view.as_ref().is_some_and(|view| view.covers(library)) {
                let file = causeway_embedded_library::library_under(library);
                let shown = self.look_in_view(vec![file.into()]).await?;
                let is_homes = shown.values().any(|it| matches!(it, Shown::Code(_)));
                ensure!(is_homes, "ranks there see the files of the host of `run`, which lacks it");
                return Ok(());
            }
            // The rank's instance of a temporary directory was mounted before it named this path. Later ones show the node's.
            for place in [library, &journal.layout.reach(library)] {
                causeway_embedded_library::install(&library_directory(place)?)?;
            }
            Ok(())
        };
        install.await.with_context(|| {
            format!(
                "the rank's commands need the MPI library in {}; give all agents the same --library",
                library.display()
            )
        })
    }
}
