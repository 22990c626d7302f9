//! What a console leaves in the undo journal as its job runs, so that `resume` can do without it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use causeway_membership::Job;
use causeway_process::own::{OwnDirectory, backdate};
use causeway_undo::STORE_PREFIX;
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
        backdate(draft.as_file())?;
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
    let all = OwnDirectory::open(journal).and_then(|it| it.read_trusted(name));
    let all = all.with_context(|| format!("cannot read {}", path.display()))?;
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

    /// The user's journal at this path, or their latest of a job with this name that ran in the working directory.
    pub fn find(name: &Path) -> Option<PathBuf> {
        if OwnDirectory::open(name).is_ok_and(|it| it.join(HANDOVER).exists()) {
            return Some(name.into());
        }
        let here = std::env::current_dir().ok()?;
        // The journal is above it if `--files` names a directory there, and below it if it may not be written.
        let below = here.read_dir().ok()?.flatten().map(|entry| entry.path());
        let is_frozen = rustix::fs::access(&here, rustix::fs::Access::WRITE_OK).is_err();
        let places = here.ancestors().map(Path::to_owned).chain(below.take_while(|_| is_frozen));
        let is_wanted = |journal: &PathBuf| {
            Self::load(journal).is_ok_and(|Self { job, .. }| {
                let ran_here = job.spec().programs.iter().any(|it| it.directory == here);
                Path::new(&job.spec().name) == name && (ran_here || journal.parent() == Some(&here))
            })
        };
        let journals = places.flat_map(|place| OwnDirectory::all_in(&place, STORE_PREFIX));
        let journals = journals.map(|(path, _)| path).filter(is_wanted);
        journals.max_by_key(|it| it.join(HANDOVER).metadata().ok()?.modified().ok())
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
