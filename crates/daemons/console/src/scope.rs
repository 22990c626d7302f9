//! What a console serves. The first works it out from the command line, and hands it on to its successors.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use causeway_files::Scope;
use causeway_fleet::{Fleets, reach};
use causeway_mesh::Cluster;
use causeway_undo::UndoScope;
use causeway_wire::{DomainId, Program, Seat};
use serde::{Deserialize, Serialize};

use super::kept::Invocation;
use super::options::Options;
use super::programs::directory;

/// Its paths are canonical. The secrets are also there as the user named them, since the links on that way are guarded too.
#[derive(Clone, Serialize, Deserialize)]
pub struct Served {
    pub directories: Vec<OsString>,
    /// Those that hold the job's undo journal. They never change, or a rollback would miss records.
    pub holders: Vec<OsString>,
    secrets: Vec<OsString>,
    /// The directories, if the site has start or stop commands: any may be on an operator's search paths.
    pub to_mark: Vec<OsString>,
    /// Those of them that hold a file of such a command.
    pub with_commands: Vec<OsString>,
    /// Otherwise its clouds may not spawn there.
    pub began_at_home: bool,
}

impl Served {
    pub fn find(
        cluster: &Cluster,
        options: &Options,
        programs: &[Program],
        seats: &[Seat],
        shared_scratch: &[PathBuf],
    ) -> anyhow::Result<Self> {
        let files = options.files.iter().chain(shared_scratch).map(PathBuf::as_path);
        let working = programs.iter().map(|program| Path::new(&program.directory));
        let named = working.chain(files).chain(options.history.as_deref());
        let directories: Vec<OsString> =
            named.map(|path| Ok(directory(path)?.into())).collect::<anyhow::Result<_>>()?;
        Self::of(
            cluster,
            UndoScope::choose_holders(&directories),
            directories,
            seats.iter().any(|seat| seat.node.domain() == DomainId::HOME),
        )
    }

    fn of(
        cluster: &Cluster,
        holders: Vec<OsString>,
        directories: Vec<OsString>,
        began_at_home: bool,
    ) -> anyhow::Result<Self> {
        let mut secrets = vec![cluster.file.clone(), cluster.file.with_file_name("credentials")];
        let fleets = Fleets::load(cluster)?;
        secrets.extend(fleets.files().map(Into::into));
        let to_mark = fleets.files().next().map_or_else(Vec::new, |_| directories.clone());
        let mut with_commands = to_mark.clone();
        with_commands.retain(|directory| {
            fleets
                .files()
                .any(|file| reach::leads_through(file, directory.as_ref()).unwrap_or(true))
        });
        let real = secrets.iter().flat_map(|path| path.canonicalize());
        let secrets = real.chain(secrets.clone()).map(Into::into).collect();
        Ok(Self { directories, holders, secrets, to_mark, with_commands, began_at_home })
    }

    /// A resumed job has the directories that it had, and this cluster's secrets.
    pub fn again(cluster: &Cluster, invocation: &Invocation) -> anyhow::Result<Self> {
        let holders = invocation.stores.iter().flat_map(|store| Path::new(store).parent());
        Self::of(
            cluster,
            holders.map(Into::into).collect(),
            invocation.served.clone(),
            invocation.began_at_home,
        )
    }

    /// What the user must hear of the temporary directories that are served unasked.
    pub fn announcements(&self, shared_scratch: &[PathBuf]) -> impl Iterator<Item = String> {
        let holders =
            |path: &Path| self.directories.iter().filter(|it| path.starts_with(it)).count();
        shared_scratch.iter().filter(move |path| holders(path) == 1).map(|path| {
            format!(
                "the job's nodes share $TMPDIR, so it is served to its clouds like the job's directory; \
                 to give each node its own, run with --scratch {}",
                path.display()
            )
        })
    }

    /// A directory that has gone since is left out: the job may well be done with it.
    pub fn scope(&self) -> Scope {
        let is_there = |path: &PathBuf| directory(path).is_ok_and(|found| found == *path);
        Scope {
            directories: self.directories.iter().map(PathBuf::from).filter(is_there).collect(),
            secrets: self.secrets.iter().map(Into::into).collect(),
            home: std::env::home_dir().and_then(|home| home.canonicalize().ok()),
            scratch: Vec::new(),
        }
    }
}
