//! What a console leaves in the undo journal as its job runs, so that `resume` can do without it.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use causeway_membership::Job;
use causeway_process::own::{OwnDirectory, backdate};
use causeway_undo::STORE_PREFIX;
use causeway_wire::{PROTOCOL_VERSION, SnapshotId, codec};
use serde::{Deserialize, Serialize};

use super::Invocation;
use super::encoding::{self, READABLE_PROTOCOLS};
use crate::input::InputSummary;
use crate::journal_lock::JournalLock;
use crate::record::{self, Record};
use crate::transcript::Transcript;

const HANDOVER: &str = "handover";

/// It is written anew at each step of a snapshot, and its console holds a lock on it.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub job: Job,
    pub invocation: Invocation,
    pub input: InputSummary,
    /// The directory that the job was resumed from, while that has one of its snapshots.
    pub origin: Option<OsString>,
}

fn seal(protocol: u32, bytes: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&protocol.to_le_bytes()).update(bytes).finalize()
}

/// The transcript that the job's last console left, rolled back to this snapshot.
pub fn load_transcript(journal: &Path, snapshot: SnapshotId) -> anyhow::Result<Transcript> {
    let unreadable = || format!("cannot read {}", journal.join(record::NAME).display());
    let transcript = Record::load(journal).with_context(unreadable)?;
    let mut transcript = transcript.context("it has gone").with_context(unreadable)?;
    anyhow::ensure!(
        transcript.printer.has_mark(snapshot),
        "its console left no record of snapshot {}",
        snapshot.0
    );
    transcript.printer.roll_back(snapshot).with_context(unreadable)?;
    Ok(transcript)
}

impl Handover {
    /// Returns the file, locked.
    pub fn save(&self, journal_lock: &JournalLock) -> io::Result<File> {
        let bytes = codec::encode(self);
        let file = journal_lock.publish(HANDOVER, |mut draft| {
            draft.lock()?;
            draft.write_all(&[seal(PROTOCOL_VERSION, &bytes).as_bytes(), &bytes[..]].concat())?;
            backdate(draft)
        })?;
        journal_lock.sync().map(|()| file)
    }

    /// Gives the protocol of the console that saved it, too.
    pub(super) fn unseal(all: &[u8]) -> anyhow::Result<(u32, Self)> {
        const DAMAGED: &str = "it is damaged, or another release wrote it";
        let (hash, bytes) = all.split_first_chunk().context(DAMAGED)?;
        let protocol = READABLE_PROTOCOLS.into_iter().find(|&it| seal(it, bytes) == *hash);
        let protocol = protocol.context(DAMAGED)?;
        Ok((protocol, encoding::decode(protocol, bytes)?))
    }

    pub(super) fn load_with_protocol(journal: &Path) -> anyhow::Result<(u32, Self)> {
        let read = || Self::unseal(&OwnDirectory::open(journal)?.read_trusted(HANDOVER)?);
        read().with_context(|| format!("cannot read {}", journal.join(HANDOVER).display()))
    }

    pub fn load(journal: &Path) -> anyhow::Result<Self> {
        Ok(Self::load_with_protocol(journal)?.1)
    }

    /// The user's journal at this path, or their latest of a job with this name that ran in the working directory.
    pub fn find(name: &Path) -> Option<PathBuf> {
        if OwnDirectory::open(name).is_ok_and(|it| it.join(HANDOVER).exists()) {
            return Some(name.into());
        }
        Self::latest_in(&std::env::current_dir().ok()?, |job| Path::new(&job.spec().name) == name)
    }

    /// The user's latest journal of such a job that ran in this directory.
    pub fn latest_in(here: &Path, is_sought: impl Fn(&Job) -> bool) -> Option<PathBuf> {
        // The journal is above it if `--files` names a directory there, and below it if it may not be written.
        let below = here.read_dir().ok()?.flatten().map(|entry| entry.path());
        let is_frozen = rustix::fs::access(here, rustix::fs::Access::WRITE_OK).is_err();
        let places = here.ancestors().map(Path::to_owned).chain(below.take_while(|_| is_frozen));
        let is_wanted = |journal: &PathBuf| {
            Self::load(journal).is_ok_and(|Self { job, .. }| {
                let ran_here = job.spec().programs.iter().any(|it| it.directory == here);
                is_sought(&job) && (ran_here || journal.parent() == Some(here))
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
    pub fn remove(journal_lock: &JournalLock) -> io::Result<()> {
        [HANDOVER, record::NAME].into_iter().try_for_each(|name| journal_lock.discard(name))
    }
}
