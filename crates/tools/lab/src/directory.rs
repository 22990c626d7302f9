//! The files of a lab.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::Plan;

const PLAN: &str = "lab.json";
const FOLDERS: [&str; 4] = ["cluster", "hosts", "library", "logs"];

/// Takes the arguments that MPI launchers give to `ssh`.
const REMOTE_SHELL: &str = r#"#!/bin/sh
while [ "${1#-}" != "$1" ]; do shift; done
host=$1
shift
exec "${0%/*}/causeway" lab exec "${0%/*}/.." "$host" -- sh -c "$*"
"#;

/// A lab's directory, which may hold the user's files as well.
#[derive(Clone, Debug)]
pub struct Directory(PathBuf);

impl Directory {
    pub fn new(path: &Path) -> anyhow::Result<Self> {
        Ok(Self(path.canonicalize().with_context(|| format!("no lab in {}", path.display()))?))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The folder of the cluster file and the credentials.
    pub fn cluster(&self) -> PathBuf {
        self.0.join("cluster")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.cluster().join(causeway_mesh::CLUSTER_FILE)
    }

    /// What a host's daemon wrote to its standard output and error.
    pub fn log(&self, host: &str) -> PathBuf {
        self.logs().join(format!("{host}.log"))
    }

    /// The last lines of a host's log.
    pub fn log_tail(&self, host: &str, lines: usize) -> String {
        let log = fs::read(self.log(host)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let all: Vec<_> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// Where every agent unpacks the MPI library.
    pub fn library(&self) -> PathBuf {
        self.0.join("library")
    }

    /// A daemon's disk.
    pub fn state(&self, host: &str) -> PathBuf {
        self.host(host).join("state")
    }

    /// The file that holds that disk, if it has a rate.
    pub(crate) fn disk_image(&self, host: &str) -> PathBuf {
        self.host(host).join("disk")
    }

    /// What a host outside home has in place of the first, second, ... `--private-files` path.
    pub fn private_files(&self, host: &str, number: usize) -> PathBuf {
        self.host(host).join(format!("private-{number}"))
    }

    /// What a host has in `/usr`, `/etc` and so on in place of the machine's files.
    pub(crate) fn system_files(&self, host: &str) -> PathBuf {
        self.host(host).join("system")
    }

    /// A stand-in for `ssh`, through which stock `mpiexec` starts ranks on an open lab.
    pub fn remote_shell(&self) -> PathBuf {
        self.hosts().join("remote-shell")
    }

    /// Holds the supervisor's socket, and a folder for each host.
    pub(crate) fn hosts(&self) -> PathBuf {
        self.0.join("hosts")
    }

    pub(crate) fn host(&self, host: &str) -> PathBuf {
        self.hosts().join(host)
    }

    /// The `/etc/hosts` of a domain.
    pub(crate) fn names(&self, domain: &str) -> PathBuf {
        self.hosts().join(format!("{domain}.names"))
    }

    pub(crate) fn plan(&self) -> anyhow::Result<Plan> {
        let context = || format!("no lab in {}", self.0.display());
        serde_json::from_slice(&fs::read(self.0.join(PLAN)).with_context(context)?)
            .with_context(context)
    }

    /// Lays the directory out, in place of a lab that has ended. Nothing else is ever replaced.
    pub(crate) fn create(&self, plan: &Plan) -> anyhow::Result<()> {
        if self.plan().is_ok() {
            self.clear()?;
        }
        for name in FOLDERS.into_iter().chain([PLAN]) {
            let path = self.0.join(name);
            ensure!(!path.exists(), "{} is in the way; name another directory", path.display());
        }
        fs::write(self.0.join(PLAN), serde_json::to_vec_pretty(plan)?)?;
        fs::create_dir(self.logs())?;
        DirBuilder::new().mode(0o700).create(self.hosts())?;
        if plan.options.open {
            symlink(std::env::current_exe()?, self.hosts().join("causeway"))?;
            fs::write(self.remote_shell(), REMOTE_SHELL)?;
            fs::set_permissions(self.remote_shell(), fs::Permissions::from_mode(0o700))?;
        }
        for host in &plan.hosts {
            DirBuilder::new().mode(0o700).recursive(true).create(self.state(&host.name))?;
        }
        Ok(())
    }

    /// Removes the lab's files, and the directory too if it holds no others.
    pub(crate) fn remove(&self) -> anyhow::Result<()> {
        self.clear()?;
        let _ = fs::remove_dir(&self.0);
        Ok(())
    }

    fn clear(&self) -> anyhow::Result<()> {
        for path in FOLDERS.map(|name| self.0.join(name)) {
            match fs::remove_dir_all(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.with_context(|| format!("cannot remove {}", path.display()))?,
            }
        }
        Ok(fs::remove_file(self.0.join(PLAN))?)
    }
}
