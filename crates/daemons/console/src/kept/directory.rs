//! The format of a kept job's directory.
//!
//! | Name | Holds |
//! |---|---|
//! | `job.json` | The [`Manifest`]. It is written last, so a directory without it is incomplete |
//! | `causeway` | The release that wrote the directory |
//! | `record` | The [`Job`], as the registrars' log has it |
//! | `console` | The [`State`] |
//! | `input` | Standard input, from where a rank may ask for it again |
//! | `draft.*` | Until the registrars know of the directory: whose it is. Only that job may clear it, and only that console remove it |
//! | `users-mode-*` | If the user made the directory: the mode that it had. It then outlasts the job |
//! | `images/`, `causeway-shipped/` | Each rank's image and label, and the files that they map, as an agent keeps them |
//!
//! Every later release must read the [`Heading`]. All else is encoded as its release sends it between daemons,
//! since the ranks in the images speak that protocol for life.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use causeway_fleet::reach::identity;
use causeway_keeper::Limits;
use causeway_membership::Job;
use causeway_mover::Mover;
use causeway_process::own::{OwnDirectory, backdate};
use causeway_program_store::Content;
use causeway_wire::{PROTOCOL_VERSION, SnapshotId, codec};
use serde::{Deserialize, Serialize};

use super::encoding::{PROTOCOLS, decode};
use super::images;
use crate::input::SavedInput;
use crate::journal_lock::unless_absent;

const FORMAT: u32 = 1;

const MANIFEST: &str = "job.json";
const NEXT_MANIFEST: &str = "job.json.new";
const PROGRAM: &str = "causeway";
const RECORD: &str = "record";
const CONSOLE: &str = "console";
const INPUT: &str = "input";
const IMAGES: &str = "images";
const USERS_MODE: &str = "users-mode-";
const DRAFT_PREFIX: &str = "draft";

/// For a job that has no directory, and that this release does not run.
pub const GO_BACK: &str = "its nodes keep it: go back to that release, with empty logs for its registrars, and resume it there";

/// The keys that every format has.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Heading {
    format: u32,
    release: String,
    protocol: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Manifest {
    #[serde(flatten)]
    heading: Heading,
    /// These three are for people.
    name: String,
    ranks: usize,
    cause: String,
    /// The BLAKE3 hash of each file but the images and what they map, whose hashes are in their labels.
    files: BTreeMap<String, String>,
}

/// How the job's first `run` was started, and what it served.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invocation {
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub working_directory: OsString,
    pub limits: Limits,
    pub served: Vec<OsString>,
    pub began_at_home: bool,
    /// The directories of its undo journal, which all have one name.
    pub stores: Vec<OsString>,
}

impl Invocation {
    pub fn journal(&self) -> anyhow::Result<&Path> {
        let first = self.stores.first().map(Path::new);
        first.context("the user may write in none of its directories, so it has no undo journal")
    }

    /// Refuses a copy of the job's undo journal, from which the job would run on in the original's directory.
    pub fn check_original(&self, found: &Path) -> anyhow::Result<()> {
        let journal = self.journal()?;
        let is_copy =
            found.file_name() == journal.file_name() && identity(found) != identity(journal);
        ensure!(
            !is_copy,
            "the job's directory has been copied or moved here, and its ranks know their files by their paths in {}",
            journal.parent().unwrap_or(journal).display()
        );
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct State {
    pub invocation: Invocation,
    pub snapshot: SnapshotId,
    pub input: SavedInput,
    /// That of its [`TicketLock`](super::ticket::TicketLock).
    pub ticket: u64,
    /// Whether its ranks ran past the snapshot, and so may have had [effects](super::handover::Effects).
    pub has_run_on: bool,
}

impl State {
    /// Refuses an undo journal that is another user's or has gone. Ranks that have not run since the snapshot have left
    /// nothing to undo, so their job needs only its first store.
    pub fn check_stores(&mut self) -> anyhow::Result<()> {
        let first = self.invocation.journal()?.to_owned();
        let has_gone = |store: &Path| store.try_exists().is_ok_and(|exists| !exists);
        let is_needed = |store: &Path| self.has_run_on || store == first;
        self.invocation.stores.retain(|it| is_needed(it.as_ref()) || !has_gone(it.as_ref()));
        for store in self.invocation.stores.iter().map(Path::new) {
            let shown = store.display();
            ensure!(
                !has_gone(store),
                "its undo journal {shown} has gone, or this host does not see it"
            );
            OwnDirectory::open(store)
                .with_context(|| format!("cannot use its undo journal {shown}"))?;
        }
        Ok(())
    }
}

#[derive(Clone)]
pub struct Directory {
    pub path: PathBuf,
    held: Arc<OwnDirectory>,
}

/// A directory that one console is writing.
pub struct Draft {
    pub directory: Directory,
    /// That of its [`TicketLock`](super::ticket::TicketLock).
    pub ticket: u64,
    marker: PathBuf,
}

/// How the names of the markers of this journal's job begin. They end with a ticket.
fn marker_prefix(journal: &Path) -> String {
    format!("{DRAFT_PREFIX}{}-", journal.file_name().unwrap_or_default().display())
}

impl Draft {
    /// One that exists must be empty, or a draft that the same job has left behind. Images hold all of their ranks'
    /// memory, so only the user may look in.
    pub fn create(path: &Path, journal: &Path) -> io::Result<Self> {
        if let Ok(left) = Directory::at(path.into())
            && left.draft_ticket(journal).is_some()
        {
            left.remove()?;
        }
        let users_mode = match DirBuilder::new().mode(0o700).create(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                Some(path.metadata()?.permissions().mode())
            }
            made => made.map(|()| None)?,
        };
        let (directory, ticket) = (Directory::at(path.into())?, rand::random());
        if !directory.names()?.is_empty() {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let marker = directory.held.join(format!("{}{ticket:016x}", marker_prefix(journal)));
        File::create_new(&marker)?;
        let adopt = || {
            // Another job may have been given the same directory just now.
            if directory.names()?.len() > 1 {
                return Err(io::ErrorKind::DirectoryNotEmpty.into());
            }
            let note = |mode| {
                File::create_new(directory.held.join(format!("{USERS_MODE}{mode:o}"))).map(drop)
            };
            users_mode.map_or(Ok(()), note)
        };
        adopt().inspect_err(|_| drop(fs::remove_file(&marker)))?;
        directory.held.make_private()?;
        Ok(Self { directory, ticket, marker })
    }

    /// Removes it, unless another console has taken it over.
    pub fn abandon(self) {
        if self.marker.exists() {
            // What is left keeps its marker, so the next try clears it.
            let _ = self.directory.remove();
        }
        // A fetch that was cut short may still use the descriptor's number.
        std::mem::forget(self.directory.held);
    }
}

impl Directory {
    fn names(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        self.held.path().read_dir()?.map(|entry| entry.map(name)).collect()
    }

    /// Its ticket, if this journal's job wrote it and did not live to [settle](Self::settle) it.
    pub fn draft_ticket(&self, journal: &Path) -> Option<u64> {
        let prefix = marker_prefix(journal);
        let ticket = |name: &String| u64::from_str_radix(name.strip_prefix(&prefix)?, 16).ok();
        self.names().ok()?.iter().find_map(ticket)
    }

    /// Makes it the user's, which no console clears.
    pub fn settle(&self) -> io::Result<()> {
        let prefix = format!("{DRAFT_PREFIX}{}", causeway_undo::STORE_PREFIX);
        let mut markers = self.names()?.into_iter().filter(|name| name.starts_with(&prefix));
        markers.try_for_each(|name| fs::remove_file(self.held.join(name)))
    }

    /// Refuses another user's.
    pub fn at(path: PathBuf) -> io::Result<Self> {
        Ok(Self { held: OwnDirectory::open(&path)?.into(), path })
    }

    pub fn is_complete(path: &Path) -> bool {
        OwnDirectory::open(path).is_ok_and(|it| it.join(MANIFEST).exists())
    }

    /// It is of use only while this lasts.
    pub fn images(&self) -> Mover {
        Mover::for_images(&self.held.path())
    }

    pub fn create_input(&self) -> io::Result<File> {
        File::create_new(self.held.join(INPUT))
    }

    pub fn open_input(&self) -> io::Result<File> {
        File::open(self.held.join(INPUT))
    }

    /// Comes after the images and the input. All is on the disk when it returns.
    pub fn complete(&self, job: &Job, cause: &str, state: &State) -> anyhow::Result<()> {
        let ranks = self.check_images(job, state.snapshot, GO_BACK)?;
        fs::copy("/proc/self/exe", self.held.join(PROGRAM))?;
        fs::write(self.held.join(RECORD), codec::encode(job))?;
        fs::write(self.held.join(CONSOLE), codec::encode(state))?;
        let mut names = Vec::from([PROGRAM, RECORD, CONSOLE, INPUT].map(String::from));
        for entry in self.held.join(IMAGES).read_dir()? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            names.extend(name.ends_with(".label").then(|| format!("{IMAGES}/{name}")));
        }
        let seal = |name: String| {
            File::open(self.held.join(&name))?.sync_all()?;
            self.hash(&name).map(|hash| (name, hash))
        };
        let release = env!("CARGO_PKG_VERSION").into();
        let manifest = Manifest {
            heading: Heading { format: FORMAT, release, protocol: PROTOCOL_VERSION },
            name: job.spec().name.clone(),
            ranks,
            cause: cause.into(),
            files: names.into_iter().map(seal).collect::<io::Result<_>>()?,
        };
        self.held.sync()?;
        let mut draft = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.held.join(NEXT_MANIFEST))?;
        writeln!(draft, "{}", serde_json::to_string_pretty(&manifest)?)?;
        backdate(&draft)?;
        draft.sync_all()?;
        fs::rename(self.held.join(NEXT_MANIFEST), self.held.join(MANIFEST))?;
        Ok(self
            .path
            .ancestors()
            .take(2)
            .try_for_each(|directory| File::open(directory)?.sync_all())?)
    }

    fn hash(&self, name: &str) -> io::Result<String> {
        let hash = Content::of(&File::open(self.held.join(name))?)?.hash;
        Ok(hash.iter().map(|byte| format!("{byte:02x}")).collect())
    }

    /// Returns their number. The last release labelled the images of protocol 6 as its own, once it had resumed them.
    fn check_images(&self, job: &Job, snapshot: SnapshotId, remedy: &str) -> anyhow::Result<usize> {
        let snapshot = job.snapshot(snapshot).context("its record lacks its snapshot")?;
        for copy in images::check(&self.images(), snapshot)? {
            ensure!(
                !causeway_embedded_library::is_of_protocol_6(&copy)?,
                "its ranks have the library of protocol 6, and the last release has kept it since; {remedy}"
            );
        }
        Ok(snapshot.members().count())
    }

    /// Reads and checks every byte, and changes none.
    pub fn open(path: PathBuf) -> anyhow::Result<(Self, Job, State)> {
        ensure!(path.is_dir(), "there is no such directory");
        let this = Self::at(path)?;
        // What is checked must stay as it is. On a disk that cannot be written, it does.
        let _ = this.held.make_private();
        let text = match this.held.read_trusted(MANIFEST) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                bail!("it has no {MANIFEST}, so it is incomplete, or holds no job")
            }
            text => text.with_context(|| format!("cannot read {MANIFEST}"))?,
        };
        let manifest = Manifest::parse(&text, &this.path)?;
        // The program is for a later release to point at, and this one can do without it.
        for (name, hash) in manifest.files.iter().filter(|(name, _)| *name != PROGRAM) {
            let found = this.hash(name).with_context(|| format!("cannot read {name}"))?;
            ensure!(found == *hash, "{name} is damaged");
        }
        let read = |name| {
            ensure!(manifest.files.contains_key(name), "{MANIFEST} is damaged: it lacks {name}");
            Ok(fs::read(this.held.join(name))?)
        };
        let protocol = manifest.heading.protocol;
        let (job, state): (Job, State) =
            (decode(protocol, &read(RECORD)?)?, decode(protocol, &read(CONSOLE)?)?);
        this.check_images(&job, state.snapshot, &way_back(&this.path))?;
        Ok((this, job, state))
    }

    /// What others have put there stays.
    fn clear(&self) -> io::Result<()> {
        let text = fs::read(self.held.join(MANIFEST)).unwrap_or_default();
        let hashes = Manifest::parse(&text, &self.path).map(|it| it.files).unwrap_or_default();
        let is_rewritten = |name: &str| {
            hashes.get(name).is_some_and(|own| self.hash(name).is_ok_and(|it| it != *own))
        };
        for name in [MANIFEST, NEXT_MANIFEST, PROGRAM, RECORD, CONSOLE, INPUT] {
            if name == PROGRAM || !is_rewritten(name) {
                unless_absent(fs::remove_file(self.held.join(name)))?;
            }
        }
        unless_absent(self.clear_images())?;
        unless_absent(fs::remove_dir_all(self.held.join(causeway_mover::SHIPPED_DIRECTORY)))?;
        unless_absent(self.settle())
    }

    fn clear_images(&self) -> io::Result<()> {
        let images = self.held.join(IMAGES);
        for entry in images.read_dir()? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.ends_with(".image") || name.ends_with(".label") || name.starts_with(".tmp") {
                unless_absent(fs::remove_file(images.join(name)))?;
            }
        }
        remove_if_empty(&images)
    }

    /// One that the user made is given back.
    pub fn remove(&self) -> io::Result<()> {
        self.clear()?;
        let mode = |name: &str| u32::from_str_radix(name.strip_prefix(USERS_MODE)?, 8).ok();
        let Some((mode, note)) = self.names()?.into_iter().find_map(|it| Some((mode(&it)?, it)))
        else {
            return remove_if_empty(&self.path);
        };
        fs::set_permissions(self.held.path(), Permissions::from_mode(mode))?;
        fs::remove_file(self.held.join(note))
    }
}

fn remove_if_empty(directory: &Path) -> io::Result<()> {
    match fs::remove_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
        removed => unless_absent(removed),
    }
}

fn way_back(directory: &Path) -> String {
    let program = directory.join(PROGRAM);
    format!(
        "start a cluster with {}, which is that release, and resume it there",
        program.display()
    )
}

impl Manifest {
    fn parse(text: &[u8], directory: &Path) -> anyhow::Result<Self> {
        let damaged = || format!("{MANIFEST} is damaged");
        let Heading { format, release, protocol } =
            serde_json::from_slice(text).with_context(damaged)?;
        ensure!(
            format == FORMAT && PROTOCOLS.contains(&protocol),
            "Causeway {release} wrote it, in format {format} and for protocol {protocol}, and its ranks run only \
             with that release's daemons; {}",
            way_back(directory)
        );
        serde_json::from_slice(text).with_context(damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A real one. It must never be changed.
    const FORMAT_1: &str = include_str!("samples/job-1.json");

    #[test]
    fn a_manifest_of_format_1_is_read_or_leads_to_the_release_that_wrote_it() {
        let with = |protocol: u32| {
            FORMAT_1.replace("\"protocol\": 6", &format!("\"protocol\": {protocol}"))
        };
        let current = with(PROTOCOL_VERSION);
        let manifest = Manifest::parse(current.as_bytes(), "/kept".as_ref()).unwrap();
        assert_eq!(serde_json::to_string_pretty(&manifest).unwrap(), current.trim_end());

        let later = r#"{"format": 2, "release": "9.0.0", "protocol": 6, "files": []}"#;
        for other in [&with(PROTOCOLS.start() - 1), later] {
            let error = Manifest::parse(other.as_bytes(), "/kept".as_ref()).unwrap_err();
            assert!(error.to_string().contains("start a cluster with /kept/causeway"), "{error}");
        }
    }
}
