//! What a console leaves in the undo journal as its job runs, so that `resume` can do without it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use causeway_membership::Job;
use causeway_wire::{Allowances, PROTOCOL_VERSION, SnapshotId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Invocation;
use crate::contacts::Contacts;
use crate::input::InputSummary;
use crate::output::Source;

const HANDOVER: &str = "handover";
const EFFECTS: &str = "effects";
const UNFINISHED: &str = "unfinished";

/// It is written anew at each step of a snapshot, and its console holds a lock on it.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub job: Job,
    pub invocation: Invocation,
    pub input: InputSummary,
    /// The directory that the job was resumed from, while that has one of its snapshots.
    pub origin: Option<OsString>,
}

/// What the job has done that no rollback takes back. It is on the disk before the rank that does it goes on.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Effects {
    /// Each with the snapshot after which it came.
    pub irreversible: Vec<(SnapshotId, String)>,
    pub contacts: Contacts,
    pub has_read_input: bool,
}

/// The start of each line that a snapshot fell in. A rank that is restored writes only the rest.
#[derive(Default, Serialize, Deserialize)]
pub struct UnfinishedLines(pub Vec<(SnapshotId, Source, Vec<u8>)>);

/// Returns the file, locked.
fn replace(journal: &Path, name: &str, content: &impl Serialize) -> io::Result<File> {
    let (mut draft, bytes) = (tempfile::NamedTempFile::new_in(journal)?, codec::encode(content));
    draft.as_file().lock()?;
    draft.write_all(&[seal(&bytes).as_bytes(), &bytes[..]].concat())?;
    draft.as_file().sync_all()?;
    let file = draft.persist(journal.join(name))?;
    File::open(journal)?.sync_all().map(|()| file)
}

fn seal(bytes: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&PROTOCOL_VERSION.to_le_bytes()).update(bytes).finalize()
}

fn load<T: DeserializeOwned>(journal: &Path, name: &str) -> anyhow::Result<T> {
    let path = journal.join(name);
    let all = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let whole = all.split_first_chunk().filter(|(hash, bytes)| seal(bytes) == **hash);
    let damaged = || format!("{} is damaged, or another release wrote it", path.display());
    Ok(codec::decode(whole.with_context(damaged)?.1)?)
}

impl Handover {
    pub fn save(&self, journal: &Path) -> io::Result<File> {
        replace(journal, HANDOVER, self)
            .inspect_err(|_| drop(fs::remove_file(journal.join(HANDOVER))))
    }

    pub fn load(journal: &Path) -> anyhow::Result<Self> {
        load(journal, HANDOVER)
    }

    /// The journal at this path, or the working directory's latest of a job with this name.
    pub fn find(name: &Path) -> Option<PathBuf> {
        if name.join(HANDOVER).exists() {
            return Some(name.into());
        }
        let is_own = |it: fs::Metadata| {
            std::os::unix::fs::MetadataExt::uid(&it) == rustix::process::geteuid().as_raw()
        };
        let journals = fs::read_dir(".").ok()?.flatten().filter(|entry| {
            entry.file_name().to_string_lossy().starts_with(causeway_undo::STORE_PREFIX)
                && entry.metadata().is_ok_and(is_own)
                && Self::load(&entry.path()).is_ok_and(|it| Path::new(&it.job.spec().name) == name)
        });
        journals
            .map(|entry| entry.path())
            .max_by_key(|it| it.join(HANDOVER).metadata().ok()?.modified().ok())
    }

    pub fn lock(journal: &Path) -> anyhow::Result<File> {
        let path = journal.join(HANDOVER);
        let file = File::options().read(true).write(true).open(&path)?;
        file.try_lock().with_context(|| {
            format!("its `run` or another `resume` holds {}; end that first", path.display())
        })?;
        Ok(file)
    }

    /// For a job that nobody can resume.
    pub fn remove(journal: &Path) {
        for name in [HANDOVER, EFFECTS, UNFINISHED] {
            // The journal's own removal reports a disk that fails.
            let _ = fs::remove_file(journal.join(name));
        }
    }
}

impl UnfinishedLines {
    /// Most snapshots fall in no line, and cost no write.
    pub fn save(&self, journal: &Path) -> io::Result<()> {
        if self.0.is_empty() { Ok(()) } else { replace(journal, UNFINISHED, self).map(drop) }
    }

    pub fn load(journal: &Path) -> anyhow::Result<Self> {
        match journal.join(UNFINISHED).try_exists()? {
            true => load(journal, UNFINISHED),
            false => Ok(Self::default()),
        }
    }
}

impl Effects {
    /// Says whether they are saved. With no file `resume` refuses the job, but it would trust an old one.
    /// So this waits while the disk allows neither.
    pub fn save_or_remove(&self, journal: &Path) -> bool {
        let path = journal.join(EFFECTS);
        let remove = || match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| File::open(journal)?.sync_all()),
        };
        crate::outage::outwait(&path, || match replace(journal, EFFECTS, self) {
            Ok(_) => Ok(true),
            Err(_) => remove().map(|()| false),
        })
    }

    pub fn load(journal: &Path) -> anyhow::Result<Self> {
        load(journal, EFFECTS)
    }

    /// Refuses a snapshot that no option would let the job go back to.
    pub fn check_reversible(&self, snapshot: SnapshotId) -> anyhow::Result<()> {
        match self.irreversible.iter().find(|(after, _)| *after >= snapshot) {
            Some((_, effect)) => anyhow::bail!("something cannot be undone ({effect})"),
            None => Ok(()),
        }
    }

    pub fn check(&self, snapshot: SnapshotId, allowances: &Allowances) -> anyhow::Result<()> {
        let causes = Vec::from_iter(self.contacts.obstacles(snapshot, &allowances.may_repeat));
        ensure!(causes.is_empty(), "{}", causes.join("\n  and "));
        self.check_reversible(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn effects_wait_for_a_disk_that_allows_no_change() {
        let top = tempfile::tempdir().unwrap();
        let (journal, aside) = (top.path().join("journal"), top.path().join("aside"));
        let swap = || {
            use rustix::fs::{CWD, RenameFlags, renameat_with};
            renameat_with(CWD, &journal, CWD, &aside, RenameFlags::EXCHANGE).unwrap();
        };
        fs::create_dir(&journal).and_then(|()| fs::write(&aside, "")).unwrap();
        assert!(Effects::default().save_or_remove(&journal));
        swap();
        std::thread::scope(|scope| {
            let later = Effects { has_read_input: true, ..Effects::default() };
            let journal = &journal;
            scope.spawn(move || later.save_or_remove(journal));
            std::thread::sleep(std::time::Duration::from_millis(100));
            swap();
        });
        assert!(Effects::load(&journal).ok().is_none_or(|it| it.has_read_input));
    }
}
