//! The agent's directories on its node's own disk.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use causeway_membership::CopyId;
use causeway_process::own::OwnDirectory;
use causeway_wire::{AttemptId, JobId, MemberId};

/// Leaves room for a keeper's name within the 107 bytes of a Unix socket's path.
const PATH_BYTES_MAX: usize = 80;

const USUAL_PARENTS: [&str; 2] = ["/var/tmp", "/tmp"];

/// Hardened hosts mount their temporary directories with `noexec`.
pub fn default_library_directory() -> PathBuf {
    let user = nix::unistd::getuid();
    let cache = || Some(nix::unistd::User::from_uid(user).ok()??.dir.join(".cache"));
    let usual = USUAL_PARENTS.map(PathBuf::from);
    let mut parents = usual.iter().cloned().chain(std::iter::once_with(cache).flatten());
    let parent = parents.find(|parent| allows_programs(parent));
    unless_taken(parent.as_ref().unwrap_or(&usual[0]), &format!("causeway-{user}"))
}

/// The path with this name. If another user has taken that, it is one which they cannot foresee.
fn unless_taken(parent: &Path, name: &str) -> PathBuf {
    let (usual, prefix) = (parent.join(name), format!("{name}-library-"));
    if usual.symlink_metadata().is_err() || OwnDirectory::open(&usual).is_ok() {
        return usual;
    }
    let earlier = OwnDirectory::all_in(parent, &prefix).into_iter().map(|(path, _)| path).min();
    earlier.unwrap_or_else(|| parent.join(format!("{prefix}{:016x}", rand::random::<u64>())))
}

/// The default library directories of this node's other accounts. A job that was kept under their agents names one.
pub fn foreign_library_directories() -> Vec<PathBuf> {
    let entries = USUAL_PARENTS.into_iter().flat_map(fs::read_dir).flatten().flatten();
    let is_foreign = |entry: &fs::DirEntry| {
        let name = entry.file_name();
        let user = name.to_str().and_then(|name| name.strip_prefix("causeway-")?.parse().ok());
        user.is_some_and(|user: u32| {
            user != rustix::process::getuid().as_raw()
                && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == user)
        })
    };
    entries.filter(is_foreign).map(|entry| entry.path()).collect()
}

/// Whether code may run from this directory, which need not exist yet.
pub fn allows_programs(directory: &Path) -> bool {
    let disk = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
    !disk.is_some_and(|disk| disk.f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC))
}

/// A [`private_directory`] for the MPI library.
pub fn library_directory(path: &Path) -> anyhow::Result<PathBuf> {
    let shown = path.display();
    ensure!(
        allows_programs(path),
        "{shown} is mounted with noexec; give the agent another --library"
    );
    private_directory(path)
}

/// Makes a directory that only this user can enter, or checks that it is one. Whoever could write
/// there could run code as this user.
pub fn private_directory(path: &Path) -> anyhow::Result<PathBuf> {
    let explain = || format!("cannot use the directory {}", path.display());
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(explain)?;
    let is_ours = |found: fs::Metadata| found.uid() == rustix::process::getuid().as_raw();
    if !is_ours(fs::symlink_metadata(path).with_context(explain)?) || !is_ours(fs::metadata(path)?)
    {
        bail!("{} belongs to another user; remove it or name another directory", path.display());
    }
    rustix::fs::chmod(path, rustix::fs::Mode::RWXU).with_context(explain)?;
    Ok(path.canonicalize()?)
}

/// What a keeper keeps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kept {
    Rank(CopyId),
    Mount,
}

pub struct State {
    directory: PathBuf,
    _lock: File,
}

impl State {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let directory = private_directory(directory)?;
        let shown = directory.display();
        ensure!(
            directory.as_os_str().len() <= PATH_BYTES_MAX && directory.to_str().is_some(),
            "the state directory {shown} holds Unix sockets, so its path must be text of at most {PATH_BYTES_MAX} bytes"
        );
        let lock = File::create(directory.join("lock"))?;
        lock.try_lock().ok().with_context(|| {
            format!("another agent is using {shown}; give each its own --state")
        })?;
        fs::create_dir_all(directory.join("k"))?;
        Ok(Self { directory, _lock: lock })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// What one life of the agent leaves for the next.
    pub fn memory(&self) -> PathBuf {
        self.directory.join("memory")
    }

    pub fn rank_socket(&self) -> PathBuf {
        self.directory.join("ranks")
    }

    pub fn mount_socket(&self) -> PathBuf {
        self.directory.join("mounts")
    }

    pub fn temporary_socket(&self) -> PathBuf {
        self.directory.join("temporary")
    }

    /// The first that was `derived` here, so that tickets outlive a change of credentials as well.
    pub fn ticket_key(&self, derived: [u8; 32]) -> [u8; 32] {
        let path = self.directory.join("ticket-key");
        fs::read(&path).ok().and_then(|bytes| bytes.try_into().ok()).unwrap_or_else(|| {
            let _ = fs::write(path, derived);
            derived
        })
    }

    pub fn fence(&self, job: JobId) -> PathBuf {
        causeway_fence::Fence::path(&self.directory, job)
    }

    pub fn keeper_socket(&self, job: JobId, kept: Kept) -> PathBuf {
        self.directory.join("k").join(match kept {
            Kept::Rank(copy) => format!("{}-{}-{}", job.0, copy.member.0, copy.made_by.0),
            Kept::Mount => job.0.to_string(),
        })
    }

    /// The keepers that earlier lives of this agent started and did not end.
    pub fn keepers(&self) -> anyhow::Result<Vec<(JobId, Kept)>> {
        let directory = self.directory.join("k");
        let mut sockets = BTreeSet::from_iter(self.running_keepers()?);
        sockets.extend(fs::read_dir(directory)?.flatten().map(|entry| entry.path()));
        let parse = |socket: PathBuf| {
            let name = socket.file_name()?.to_str()?;
            match name.split('-').map(|part| part.parse().ok()).collect::<Option<Vec<u32>>>()?[..] {
                [job] => Some((JobId(job), Kept::Mount)),
                [job, member, attempt] => Some((
                    JobId(job),
                    Kept::Rank(CopyId { member: MemberId(member), made_by: AttemptId(attempt) }),
                )),
                _ => None,
            }
        };
        Ok(sockets.into_iter().filter_map(parse).collect())
    }

    /// The sockets of those that run, which the directory may have lost.
    pub fn running_keepers(&self) -> io::Result<Vec<PathBuf>> {
        let mut sockets = causeway_keeper::running_keepers()?;
        sockets.retain(|socket| socket.parent() == Some(&self.directory.join("k")));
        Ok(sockets)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_agent_at_a_time_has_the_directory_and_finds_the_keepers() {
        let directory = tempfile::tempdir().unwrap();
        let first = State::open(directory.path()).unwrap();
        let kept = Kept::Rank(CopyId { member: MemberId(12), made_by: AttemptId(3) });
        File::create(first.keeper_socket(JobId(7), kept)).unwrap();

        assert!(State::open(directory.path()).is_err());
        drop(first);
        let second = State::open(directory.path()).unwrap();

        assert_eq!(second.keepers().unwrap(), [(JobId(7), kept)]);
        assert_eq!(fs::metadata(directory.path()).unwrap().mode() & 0o777, 0o700);
    }
}
