//! Keeps the node's record of [`Starts`] in the machine's memory, where it outlasts the agent and no backup reaches it.
//!
//! An agent may die between noting a start and its keeper's launch. So each start has a *permit*, an empty file that
//! the keeper must remove before it launches. The agent's next life removes those that are left. Only one of them can.

use std::cell::{Ref, RefCell};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_membership::{CopyId, Incarnation, Starts};
use causeway_process::own::OwnDirectory;
use causeway_wire::{AttemptId, Digest, JobId, MemberId, codec};

const MEMORY: &str = "/dev/shm";
/// Scripts that clear their node's memory with `rm /dev/shm/*` pass a hidden name over.
const PREFIX: &str = ".causeway-starts-";
const RECORD: &str = "record";

/// A record that has had no agent, and no change for this long, is removed.
const IDLE_TIME_MAX: Duration = Duration::from_secs(3600);

pub struct StartRecord {
    own: Incarnation,
    starts: RefCell<Starts>,
    /// The copies whose permits this life has found unused.
    revoked: Vec<(JobId, CopyId)>,
    /// Without one, the agent's next life starts nothing that was due earlier.
    home: Option<Home>,
}

/// The record's directory, which one agent at a time has.
struct Home {
    path: PathBuf,
    directory: OwnDirectory,
    boot: Vec<u8>,
    _lock: File,
}

impl StartRecord {
    pub fn open(state: &Path, own: Incarnation) -> Self {
        Self::open_in(Path::new(MEMORY), state, own)
    }

    fn open_in(memory: &Path, state: &Path, own: Incarnation) -> Self {
        let home = Home::open(memory, state).inspect_err(|error| {
            let memory = memory.display();
            tracing::warn!(
                "a restart will cost the ranks that are about to start: {memory}: {error}"
            )
        });
        let home = home.ok();
        remove_idle_records(memory);
        let mut starts = home.as_ref().and_then(Home::load).unwrap_or_default();
        starts.begin_life(own);
        let revoked = home.as_ref().map(Home::revoke_permits).unwrap_or_default();
        revoked.iter().for_each(|&(job, copy)| starts.withdraw(job, copy));
        // If this fails, the stored record still has all that was started.
        home.iter().for_each(|home| _ = home.supersede(&starts));
        Self { own, starts: RefCell::new(starts), revoked, home }
    }

    pub fn starts(&self) -> Ref<'_, Starts> {
        self.starts.borrow()
    }

    /// Whether an earlier life has started a keeper for this copy that never launches it.
    pub fn is_unlaunched(&self, job: JobId, copy: CopyId) -> bool {
        self.revoked.contains(&(job, copy))
    }

    /// Notes a start, and gives the permit for its keeper. After an error the process must not start.
    pub fn note(&self, job: JobId, copy: CopyId) -> io::Result<Option<PathBuf>> {
        self.starts.borrow_mut().note(job, copy);
        let Some(home) = &self.home else { return Ok(None) };
        let name = format!("{}-{}-{}-{}", job.0, copy.member.0, copy.made_by.0, self.own.0);
        let permit = home.issue(&name);
        home.supersede(&self.starts()).map(|()| permit)
    }
}

impl Home {
    fn open(memory: &Path, state: &Path) -> io::Result<Self> {
        if rustix::fs::statfs(memory)?.f_type != libc::TMPFS_MAGIC {
            return Err(io::Error::other("it is not in memory"));
        }
        let digest = codec::encode(&Digest::default().chain(&state));
        let digits = String::from_iter(digest.iter().take(8).map(|byte| format!("{byte:02x}")));
        let path = memory.join(format!("{PREFIX}{}-{digits}", rustix::process::getuid().as_raw()));
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let directory = OwnDirectory::open(&path)?;
        directory.make_private()?;
        let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
        Ok(Self { _lock: lock(&directory)?, path, directory, boot })
    }

    /// Each version names its own file and the machine's start, so that a copy that was put back is not believed.
    fn load(&self) -> Option<Starts> {
        let (mut file, mut bytes) = (File::open(self.directory.join(RECORD)).ok()?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        let (boot, inode, starts): (Vec<u8>, u64, Starts) = codec::decode(&bytes).ok()?;
        (boot == self.boot && inode == file.metadata().ok()?.ino()).then_some(starts)
    }

    /// Leaves the record current or absent. The last version is emptied, since it may have another name.
    fn supersede(&self, starts: &Starts) -> io::Result<()> {
        let last = File::options().write(true).open(self.directory.join(RECORD));
        let stored = self.store(starts);
        match last {
            Ok(last) => last.set_len(0),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(_) => stored,
        }
    }

    fn store(&self, starts: &Starts) -> io::Result<()> {
        let next = self.directory.join("next");
        let mut file = File::create(&next)?;
        file.write_all(&codec::encode(&(&self.boot, file.metadata()?.ino(), starts)))?;
        fs::rename(next, self.directory.join(RECORD))
    }

    /// Nothing, if a keeper could not find the permit, as when the memory has been mounted anew.
    fn issue(&self, name: &str) -> Option<PathBuf> {
        let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        (identity(&self.path)? == identity(&self.directory.path())?).then_some(())?;
        File::create(self.directory.join(name)).ok().map(|_| self.path.join(name))
    }

    /// Gives the copies whose keepers had not launched, and now never will.
    fn revoke_permits(&self) -> Vec<(JobId, CopyId)> {
        let revoke = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let mut numbers = name.to_str()?.split('-').map(|part| part.parse().ok());
            let [job, member, attempt] = [numbers.next()??, numbers.next()??, numbers.next()??];
            fs::remove_file(entry.path()).ok()?;
            Some((JobId(job), CopyId { member: MemberId(member), made_by: AttemptId(attempt) }))
        };
        fs::read_dir(self.directory.path())
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(revoke)
            .collect()
    }
}

fn lock(directory: &OwnDirectory) -> io::Result<File> {
    let file = File::open(directory.path())?;
    file.try_lock()?;
    Ok(file)
}

/// An agent in a batch job has a new state directory, and so a new record, each time.
fn remove_idle_records(memory: &Path) {
    for (path, directory) in OwnDirectory::all_in(memory, PREFIX) {
        let age = || fs::metadata(directory.path()).ok()?.modified().ok()?.elapsed().ok();
        if age() > Some(IDLE_TIME_MAX)
            && let Ok(_held) = lock(&directory)
        {
            let _ = fs::remove_dir_all(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    const JOB: JobId = JobId(4);

    fn founder(member: u32) -> CopyId {
        CopyId { member: MemberId(member), made_by: AttemptId(0) }
    }

    fn open(memory: &tempfile::TempDir, life: u64) -> StartRecord {
        StartRecord::open_in(memory.path(), Path::new("/state"), Incarnation(life))
    }

    fn inherits(record: &StartRecord, member: u32) -> bool {
        record.starts().is_unstarted(JOB, founder(member), Incarnation(1))
    }

    fn launch(record: &StartRecord, member: u32) {
        fs::remove_file(record.note(JOB, founder(member)).unwrap().unwrap()).unwrap();
    }

    #[test]
    fn a_permit_serves_its_keeper_or_the_next_life_and_never_both() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let first = open(&memory, 1);
        launch(&first, 0);
        let unused = first.note(JOB, founder(1)).unwrap().unwrap();
        drop(first);

        let second = open(&memory, 2);
        assert_eq!([0, 1, 2].map(|member| inherits(&second, member)), [false, true, true]);
        let permit = second.note(JOB, founder(1)).unwrap().unwrap();
        assert!(fs::remove_file(unused).is_err());
        fs::remove_file(permit).unwrap();
        drop(second);
        assert!(!inherits(&open(&memory, 3), 1));
    }

    #[test]
    fn a_record_that_was_put_back_is_not_believed() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let first = open(&memory, 1);
        let file = first.home.as_ref().unwrap().path.join(RECORD);
        let backup = fs::read(&file).unwrap();
        launch(&first, 0);
        drop(first);
        fs::write(file, backup).unwrap();
        assert!(!inherits(&open(&memory, 2), 0));
    }

    #[test]
    fn a_record_that_was_put_back_from_a_hard_link_is_not_believed() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let first = open(&memory, 1);
        let file = first.home.as_ref().unwrap().path.join(RECORD);
        let backup = memory.path().join("backup");
        fs::hard_link(&file, &backup).unwrap();
        launch(&first, 0);
        drop(first);
        fs::rename(backup, file).unwrap();
        assert!(!inherits(&open(&memory, 2), 0));
    }

    #[test]
    fn ranks_start_when_the_record_is_removed_and_the_next_life_inherits_none() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let first = open(&memory, 1);
        fs::remove_dir_all(&first.home.as_ref().unwrap().path).unwrap();
        assert_eq!(first.note(JOB, founder(0)).unwrap(), None);
        drop(first);
        assert!(!inherits(&open(&memory, 2), 0));
    }

    #[test]
    fn no_permit_is_given_that_its_keeper_could_not_find() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let first = open(&memory, 1);
        fs::rename(&first.home.as_ref().unwrap().path, memory.path().join("hidden")).unwrap();
        assert_eq!(first.note(JOB, founder(0)).unwrap(), None);
    }

    #[test]
    fn an_idle_record_goes_once_it_has_no_agent() {
        let memory = tempfile::tempdir_in(MEMORY).unwrap();
        let sweep = || StartRecord::open_in(memory.path(), Path::new("/other"), Incarnation(2));
        let first = open(&memory, 1);
        let path = first.home.as_ref().unwrap().path.clone();
        File::open(&path).unwrap().set_modified(SystemTime::now() - 2 * IDLE_TIME_MAX).unwrap();
        sweep();
        assert!(path.exists());
        drop(first);
        sweep();
        assert!(!path.exists());
    }
}
