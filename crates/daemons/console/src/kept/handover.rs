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

const HANDOVER: &str = "handover";
const EFFECTS: &str = "effects";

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

/// Returns the file, locked. After a failure there is none, since an old one would mislead.
fn replace(journal: &Path, name: &str, content: &impl Serialize) -> io::Result<File> {
    let write = || {
        let (mut draft, bytes) =
            (tempfile::NamedTempFile::new_in(journal)?, codec::encode(content));
        draft.as_file().lock()?;
        draft.write_all(&[seal(&bytes).as_bytes(), &bytes[..]].concat())?;
        draft.as_file().sync_all()?;
        let file = draft.persist(journal.join(name))?;
        File::open(journal)?.sync_all().map(|()| file)
    };
    write().inspect_err(|_| drop(fs::remove_file(journal.join(name))))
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
        for name in [HANDOVER, EFFECTS] {
            // The journal's own removal reports a disk that fails.
            let _ = fs::remove_file(journal.join(name));
        }
    }
}

impl Effects {
    pub fn save(&self, journal: &Path) -> io::Result<()> {
        replace(journal, EFFECTS, self).map(drop)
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
