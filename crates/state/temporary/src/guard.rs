//! The keeper's part: looking at each path that a rank or one of its commands is about to use.
//!
//! [`Guard`] only routes a call through parts that own their state:
//!
//! | Part | Holds |
//! |---|---|
//! | `claiming` | The claims that the console's table has granted |
//! | `staged` | What a job script has left on the rank's first node |
//! | `disks` | What the rank has written on its node's own disk |
//! | `foreign_writes` | What its former neighbours have written on theirs |
//! | `first_disks` | What the user has on the own disks of the rank's first node |
//! | `links` | Nothing: it holds each link that a call goes through against the first node's |
//! | `seals` | What that node had under the names that the rank has taken along |
//! | `recording` | The rank's records in the node's journal, for a rollback |
//! | `pids` | The pids of the host's other ranks |

mod checking;
mod claiming;
mod disks;
mod first_disks;
mod foreign_writes;
mod keys;
mod later_files;
mod links;
mod manifest;
mod messages;
mod namesakes;
mod pids;
mod recording;
mod seals;
mod staged;
mod uses;

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_checkpoint::temporary::FOR_IMAGE;
use causeway_watch::{CallKind, Found, Intent, Naming, Role, is_unwritable};
use serde::{Deserialize, Serialize};

use self::claiming::Claimer;
use self::disks::Disks;
use self::first_disks::FirstDisks;
pub(crate) use self::manifest::Manifest;
use self::pids::Pids;
use self::recording::JournalWriter;
use self::seals::Seals;
use self::staged::StagedFiles;
use crate::aside::AwaitedFiles;
use crate::open_files::path_of_descriptor;
use crate::origin::site_of;
use crate::originals::Provenance;
use crate::resolver::{Resolved, Resolver};
use crate::{AgentPlan, Covered, Directories, Instances, OpenCopies, Origin};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub directories: Directories,
    pub instances: Instances,
    pub agent: AgentPlan,
    pub member: u32,
    pub timeline: u32,
    /// The attempt that made this copy of the rank.
    pub made_by: u32,
    /// Whether it comes from an image.
    pub is_restored: bool,
    /// Whether a look at a file that is not temporary may wait for home.
    pub is_remote: bool,
    /// Whether its host has never had a node's own directories, in which a job script could stage files.
    pub is_small_host: bool,
    /// The job's `XDG_CACHE_HOME`.
    pub cache_home: Option<std::ffi::OsString>,
}

/// Why a call must not simply go ahead. Each is a clause about the rank.
#[derive(Debug, PartialEq, Eq)]
pub enum Objection {
    /// It would not find what it would have found, had no rank moved.
    Stop(String),
    /// The call may run, but no rollback can pass over it.
    Irreversible(String),
}

pub struct Guard {
    plan: Plan,
    /// Absent while the rank arrives, and while none of its host's ranks has left.
    origin: Option<Arc<Origin>>,
    resolver: Resolver,
    claimer: Claimer,
    staged: StagedFiles,
    seals: Seals,
    writer: JournalWriter,
    pids: Pids,
    disks: Disks,
    first_disks: FirstDisks,
    awaited: AwaitedFiles,
    /// The names that its image holds of files that have several.
    linked: Vec<PathBuf>,
    open_copies: Arc<OpenCopies>,
}

impl Guard {
    pub fn new(plan: Plan) -> Self {
        Self {
            origin: None,
            resolver: Resolver::new(plan.is_remote),
            claimer: Claimer::new(&plan),
            staged: StagedFiles::default(),
            seals: Seals::default(),
            writer: JournalWriter::new(&plan),
            pids: Pids::default(),
            disks: Disks::default(),
            first_disks: FirstDisks::default(),
            awaited: AwaitedFiles::default(),
            linked: Vec::new(),
            open_copies: Arc::default(),
            plan,
        }
    }

    /// For a keeper that has mounted the plan's instances.
    pub fn above(mut self, covered: Covered) -> Self {
        self.staged.covered = covered;
        self
    }

    /// It adds the files that the rank uses away from its first node.
    pub fn filling(self, open_copies: Arc<OpenCopies>) -> Self {
        Self { open_copies, ..self }
    }

    /// Whether the host's ranks may be on several nodes, so that even a look may have to be stopped.
    pub fn is_parted(&mut self) -> bool {
        if self.origin.is_none() && !self.plan.is_restored {
            self.origin = Origin::load(&self.plan.agent.origin).map(Arc::new);
        }
        self.origin.is_some()
    }

    pub fn note_command(&mut self, thread: u32) {
        if let Some(origin) = self.parted_origin() {
            self.pids.note_command(&origin, thread);
        }
    }

    fn parted_origin(&mut self) -> Option<Arc<Origin>> {
        self.is_parted().then(|| self.origin.clone()).flatten()
    }

    pub fn before(&mut self, call: &Naming) -> Result<(), Objection> {
        self.writer.finish_call_of(call.thread);
        if let Some(outcome) = self.hear_message(call) {
            return outcome;
        }
        let is_for_image = call.path.as_os_str().as_bytes().starts_with(FOR_IMAGE);
        if is_for_image && call.intent == Intent::Look && call.kind != CallKind::Open {
            return Ok(());
        }
        let is_restoring = self.writer.is_arriving() && call.kind == CallKind::Open;
        let is_recorded = match call.intent {
            Intent::Look | Intent::List => self.writer.notes_answers() || is_restoring,
            Intent::Write => self.writer.awaits_writes() || !self.awaited.is_empty(),
            Intent::Lock { .. } => false,
            _ => true,
        };
        let origin = self.parted_origin();
        let resolved = (is_recorded || origin.is_some()).then(|| self.name_of(call)).flatten();
        let Some(Resolved { name, mut links }) = resolved else { return Ok(()) };
        let other = call.intent.second_path().map(|path| self.resolve(path, false));
        links.extend(other.iter().flat_map(|it| it.links.clone()));
        let other = other.map(|it| it.name);
        self.before_following(origin.as_deref(), call, links)?;
        self.before_disk_use(call, &name, other.as_deref())?;
        let directories = &self.plan.directories;
        let root = directories.root_of(&name).map(Path::to_owned);
        if root.is_some() || other.as_ref().is_some_and(|it| directories.root_of(it).is_some()) {
            if let Some(root) = root.filter(|_| is_restoring && call.intent == Intent::Look) {
                self.staged.uncover((&root, &name), &mut self.writer);
            }
            if let Some(origin) = origin.filter(|_| !is_librarys_look(call)) {
                self.check(&origin, call, &name, other.as_deref())?;
            }
            self.record(call, &name, other.as_deref());
        }
        if matches!(call.intent, Intent::Make | Intent::Remove) || other.is_some() {
            let paths = [&*call.path].into_iter().chain(call.intent.second_path());
            paths.chain([&*name]).chain(other.as_deref()).for_each(|it| self.resolver.forget(it));
        }
        self.writer.take_irreversible().map_or(Ok(()), |cause| Err(Objection::Irreversible(cause)))
    }

    /// `reported` is the seal that the first node has just given.
    fn hold_against_original(
        &self,
        origin: &Origin,
        (root, name): (&Path, &Path),
        is_written: bool,
        reported: Option<u64>,
    ) {
        let provenance = if is_written { Provenance::Unknown } else { Provenance::Staged };
        let otherwise = (reported.or(self.staged.counted_seal(name)), provenance);
        let original = self.seals.original((name, origin.site(root)), otherwise);
        self.open_copies.add((origin, self.claimer.claimant), original, is_written);
    }

    /// Whether the rank began with another directory at this path, in which a job script may have files.
    fn has_left(&self, origin: &Origin, root: &Path) -> bool {
        !self.plan.is_small_host && origin.site(root) != site_of(root)
    }

    /// Nothing, for a file that has lost its name.
    fn name_of(&mut self, call: &Naming) -> Option<Resolved> {
        match call.intent {
            Intent::Write | Intent::Lock { .. } => path_of_descriptor(&call.path).map(Into::into),
            _ => Some(self.resolve(&call.path, call.follows)),
        }
    }

    fn resolve(&mut self, path: &Path, follows: bool) -> Resolved {
        // Looking at a link may wait for home, but one anywhere may lead to a file that lies on another node.
        let is_suspect =
            |name: &Path| self.origin.is_some() || self.plan.directories.root_of(name).is_some();
        self.resolver.resolve(path, follows, is_suspect)
    }

    fn record(&mut self, call: &Naming, name: &Path, other: Option<&Path>) {
        if !matches!(call.intent, Intent::Look | Intent::List | Intent::Lock { .. }) {
            [name].into_iter().chain(other).for_each(|path| self.awaited.before_change(path));
        }
        let (writer, thread) = (&mut self.writer, call.thread);
        match (&call.intent, other) {
            (Intent::Look, _) if writer.notes_answers() && !is_librarys_look(call) => {
                writer.before_look(name)
            }
            (Intent::List, _) if writer.notes_answers() && !is_librarys_look(call) => {
                writer.before_listing(name)
            }
            (Intent::Look | Intent::List | Intent::Lock { .. }, _) => {}
            (Intent::Write, _) => writer.before_write(name),
            _ if is_refused(call, name) => {}
            (Intent::Make, _) => writer.before_making(thread, name),
            (Intent::Change | Intent::MakeOrChange | Intent::Overwrite, _) => {
                match call.kind {
                    CallKind::Open => {
                        writer.before_look(name);
                        writer.before_opening_to_write(name)
                    }
                    _ => writer.before_change(name),
                }
                if call.intent != Intent::Change {
                    writer.before_making(thread, name);
                }
            }
            (Intent::Remove, _) | (_, None) => writer.before_removal(thread, name),
            (Intent::LinkAs(_), Some(new)) => {
                if writer.journal.layout.directories.contain(name)
                    && writer.journal.answer_log().answer_for(name).is_some()
                {
                    writer.unseal(name);
                }
                writer.before_link(
                    thread,
                    name.symlink_metadata().or_else(|_| call.path.metadata()),
                    new,
                )
            }
            (Intent::RenameToFree(_), Some(new)) if new.symlink_metadata().is_ok() => {}
            (intent, Some(new)) => {
                writer.before_rename(thread, name, new);
                if matches!(intent, Intent::ExchangeWith(_)) {
                    writer.before_rename(thread, new, name);
                }
            }
        }
    }
}

/// Whether a call is sure to fail, because the name is that of another user's file.
fn is_refused(call: &Naming, name: &Path) -> bool {
    let is_refused: fn(&Found) -> bool = match call.intent {
        Intent::Change | Intent::MakeOrChange | Intent::Overwrite => {
            |file| is_unwritable(&file.path)
        }
        Intent::Remove
        | Intent::RenameTo(_)
        | Intent::RenameToFree(_)
        | Intent::ExchangeWith(_) => {
            |file| file.path.parent().is_some_and(|directory| file.is_fixed_in(directory))
        }
        _ => return false,
    };
    Found::named(name.into()).is_ok_and(|file| !file.is_own() && is_refused(&file))
}

/// Whether a call removes or renames what has its first name.
fn takes_name(call: &Naming) -> bool {
    use Intent::{ExchangeWith, Remove, RenameTo, RenameToFree};
    matches!(call.intent, Remove | RenameTo(_) | RenameToFree(_) | ExchangeWith(_))
}

fn is_librarys_look(call: &Naming) -> bool {
    matches!(call.intent, Intent::Look | Intent::List) && is_librarys(call)
}

fn is_librarys(call: &Naming) -> bool {
    Role::of(call.thread).is_some_and(|role| Role::OF_RANK.contains(&role))
}

/// The message and the token, if this path is a rank's word on a subject.
pub fn announcement<'a>(path: &'a Path, subject: &str) -> Option<(&'a Path, u32)> {
    let parent = path.parent().filter(|it| it.ends_with(subject) && it.starts_with("/proc"))?;
    Some((parent.parent()?, path.file_name()?.to_str()?.parse().ok()?))
}
