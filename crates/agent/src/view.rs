//! Asks the job's mount what ranks on this node find outside the job's directories.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use causeway_files::Cargo;
use causeway_store::Shown;

use crate::job::LocalJob;

pub struct View {
    socket: PathBuf,
    roots: Vec<PathBuf>,
    /// The node's own directories that stay in sight.
    own: Vec<PathBuf>,
}

impl View {
    pub fn new(job: &LocalJob, roots: &[PathBuf], writable: &[&Path]) -> Self {
        let local = [job.node.state.directory(), &job.node.library_directory];
        let own = writable.iter().map(|&path| path.canonicalize().unwrap_or_else(|_| path.into()));
        let own = own.chain(local.map(PathBuf::from)).collect();
        Self {
            socket: job.view_directory().join(causeway_files::VIEW_SOCKET),
            roots: roots.into(),
            own,
        }
    }

    /// Whether a rank finds this file under the name that it has at home.
    pub fn shows(&self, cargo: &Cargo) -> bool {
        let is_served = self.roots.iter().any(|root| cargo.path().starts_with(root));
        self.covers(cargo.real_path()) && (is_served || self.covers(cargo.path()))
    }

    fn covers(&self, path: &Path) -> bool {
        causeway_files::lies_in_view(path, &self.roots, &self.own)
    }
}

impl LocalJob {
    pub fn view_directory(&self) -> PathBuf {
        self.node.state.directory().join(format!("view-{}", self.id.0))
    }

    /// Has the view fetch the code among these paths, and says what it shows at each one that it covers.
    pub async fn look_in_view(
        &self,
        mut paths: Vec<OsString>,
    ) -> io::Result<HashMap<OsString, Shown>> {
        let Some(view) = self.setting.get().and_then(|setting| setting.view.as_ref()) else {
            return Ok(HashMap::new());
        };
        paths.retain(|path| view.covers(path.as_ref()));
        let (mut reader, mut writer) =
            causeway_mesh::messages(causeway_files::listener::connect(&view.socket, &view.socket)?);
        writer.send(&paths).await?;
        let shown: Vec<Shown> = reader.expect().await?;
        Ok(paths.into_iter().zip(shown).collect())
    }
}
