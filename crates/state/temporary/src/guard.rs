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

mod claiming;
mod disks;
mod first_disks;
mod foreign_writes;
mod keys;
mod later_files;
mod links;
mod manifest;
mod namesakes;
mod pids;
mod recording;
mod seals;
mod staged;
mod uses;

use std::collections::HashSet;
use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_access::{Access, ClaimMode, Grant};
use causeway_checkpoint::temporary::{
    ACCESS_LIST, ARRIVING, CLOSED, Entry, FOR_IMAGE, NEW_THREAD, RELEASED, SET_ASIDE, UNSEEN_KEY,
    UNSEEN_PID,
};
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
use self::uses::Use;
use crate::agent::Request;
use crate::aside::AwaitedFiles;
use crate::census::path_of;
use crate::counted::PathHash;
use crate::left_behind::Need;
use crate::open_files::{open_files, path_of_descriptor};
use crate::origin::site_of;
use crate::originals::Provenance;
use crate::report::{digest, likeness};
use crate::resolver::{Resolved, Resolver};
use crate::{AgentPlan, Covered, Directories, Instances, OpenCopies, Origin, Topic};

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

    /// Nothing, unless the call is one by which the library speaks to its keeper.
    fn hear_message(&mut self, call: &Naming) -> Option<Result<(), Objection>> {
        if let Some((message, _)) = announcement(&call.path, ACCESS_LIST) {
            // The rank takes the want of an answer for a failure.
            let Plan { agent, instances, .. } = &self.plan;
            let ask = |it| agent.ask::<Vec<u8>>(&Request::AccessList(it, instances.clone()));
            let _ = fs::read(message).and_then(|it| fs::write(message, ask(it)));
            Some(Ok(()))
        } else if let Some((answer, _)) = announcement(&call.path, ARRIVING) {
            let _ = fs::write(answer, "watched");
            Some(Ok(()))
        } else if announcement(&call.path, CLOSED).is_some() {
            Some(
                self.open_copies
                    .check_closed(call.thread, &self.plan.agent)
                    .map_err(Objection::Stop),
            )
        } else if let Some((message, _)) = announcement(&call.path, SET_ASIDE) {
            // No other process uses a host's own instance.
            let set_aside = |path: Vec<u8>| match self.plan.instances.is_empty() {
                true => self.writer.journal.set_aside(path_of(&path)).map(drop),
                false => Ok(()),
            };
            let _ = fs::read(message).and_then(set_aside).and_then(|()| fs::write(message, ""));
            Some(Ok(()))
        } else if let Some((message, key)) = announcement(&call.path, UNSEEN_KEY) {
            Some(self.judge_key(message, key))
        } else if let Some((answer, id)) = announcement(&call.path, NEW_THREAD) {
            Some(self.judge_thread(answer, id))
        } else if let Some((message, pid)) = announcement(&call.path, UNSEEN_PID) {
            let origin = self.parted_origin();
            Some(
                origin.map_or(Ok(()), |it| self.pids.answer((&it, &self.plan.agent), message, pid)),
            )
        } else {
            let (list, attempt) = announcement(&call.path, RELEASED)?;
            let cause = |error| format!("its list of temporary files cannot be read: {error}");
            let manifest = fs::read(list).map(Manifest).map_err(|it| Objection::Stop(cause(it)));
            Some(manifest.and_then(|manifest| self.release(call.thread, &manifest, attempt)))
        }
    }

    /// The rank has been stopped, for a move or a snapshot, and is about to run on.
    fn release(&mut self, thread: u32, manifest: &Manifest, attempt: u32) -> Result<(), Objection> {
        let placed = self.writer.is_arriving().then(|| self.writer.placed_names(manifest));
        if placed.is_some() && self.plan.instances.is_empty() {
            self.awaited = AwaitedFiles::load(&self.writer.journal);
        }
        self.awaited.compare_all();
        self.resolver.forget(Path::new("/"));
        self.writer.release(manifest, attempt);
        self.staged.release(manifest, &self.plan.directories);
        self.claimer.note_copied();
        self.disks.release(manifest);
        self.first_disks.release(manifest);
        let held = manifest.paths(Entry::HeldInput).chain(manifest.paths(Entry::HeldOutput));
        self.linked =
            held.filter(|path| uses::linked_inode(path).is_some()).map(Into::into).collect();
        let is_temporary = |path: &Path| self.plan.directories.root_of(path).is_some();
        let mut used = manifest.paths(Entry::Read).chain(manifest.paths(Entry::Written));
        // It could use these with no call.
        let open = match placed.is_some() || self.writer.notes_answers() && used.next().is_some() {
            true => open_files(thread, is_temporary),
            false => Default::default(),
        };
        open.keys().for_each(|path| self.writer.before_look(path));
        let Some(placed) = placed else { return Ok(()) };
        self.staged.describe_ways(&placed, &mut self.writer);
        self.origin = manifest.records().find_map(Origin::parse).map(Arc::new);
        let Some(origin) = self.origin.clone() else { return Ok(()) };
        // A move may have parted it from a rank that has its open files too.
        let access = |mode| if mode == ClaimMode::Write { Access::Write } else { Access::Read };
        let opened = open.iter().map(|(path, &mode)| (path.as_path(), access(mode)));
        let uses = placed.into_iter().map(|path| (path, Access::Bring)).chain(opened);
        let wishes =
            uses.filter_map(|(path, access)| self.claimer.wish(&origin, path, access)).collect();
        let (grant, _) = self.claimer.apply(&origin, wishes, None, |_| false)?;
        self.seals = Seals::new(manifest, &origin);
        let (inputs, outputs) =
            (manifest.hashes(Entry::HeldInput), manifest.hashes(Entry::HeldOutput));
        let root_of = |path| self.plan.directories.checked_root_of(path);
        for path in self.seals.paths().filter(|path| !inputs.contains(&PathHash::of(path))) {
            if root_of(path).is_some_and(|root| origin.site(root) == site_of(root)) {
                self.writer.unseal(path);
            }
        }
        for path in open.keys().filter(|path| path.is_file()) {
            if let Some(root) = root_of(path).filter(|root| self.has_left(&origin, root)) {
                let is_written = outputs.contains(&PathHash::of(path))
                    || grant.written.iter().any(|it| it == path);
                self.hold_against_original(&origin, (root, path), is_written, None);
            }
        }
        Ok(())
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

    fn check(
        &mut self,
        origin: &Origin,
        call: &Naming,
        name: &Path,
        other: Option<&Path>,
    ) -> Result<(), Objection> {
        let mut checked = Vec::new();
        // A check may put a directory in place, and the call may then do something else.
        loop {
            let mut uses = uses::of(call, name, other);
            if matches!(
                call.intent,
                Intent::Write | Intent::Lock { .. } | Intent::Change | Intent::Overwrite
            ) {
                uses.extend(uses::of_other_names(&uses[0], &self.linked));
            }
            if uses == checked {
                return Ok(());
            }
            checked.clone_from(&uses);
            if is_refused(call, name) {
                uses.iter_mut().for_each(|it| it.access = Access::Look);
            }
            let (needy, others): (Vec<_>, Vec<_>) =
                uses.into_iter().partition(|it| it.need.is_some());
            needy.iter().try_for_each(|one| self.check_use(origin, call, one))?;
            let wish = |it: &Use| self.claimer.wish(origin, &it.name, it.access);
            let wishes: Vec<_> = others.iter().filter_map(wish).collect();
            if !wishes.is_empty() {
                self.claimer.apply(origin, wishes, None, |_| true)?;
            }
        }
    }

    fn check_use(&mut self, origin: &Origin, call: &Naming, one: &Use) -> Result<(), Objection> {
        let (name, need) = (one.name.as_path(), one.need.unwrap_or(Need::Way));
        let Some(root) = self.plan.directories.checked_root_of(name).map(Path::to_owned) else {
            return Ok(());
        };
        if need == Need::Content && name != root && name.is_symlink() {
            self.check_link(origin, (&root, name))?;
            if one.access == Access::Look {
                return Ok(());
            }
        }
        let wish = self.claimer.wish(origin, name, one.access);
        let is_own =
            need != Need::Listing && (name == root || self.claimer.has_written(origin, name));
        let first_site = origin.site(&root);
        let is_away = self.has_left(origin, &root);
        let has_left = is_away && !is_own;
        if is_away {
            self.check_namesake(origin, (&root, name), need)?;
        }
        if is_away && is_own && !name.is_dir() && !call.is_for_directory {
            // What it overwrites does not matter. A name in steady use costs no round trip for that.
            if need == Need::Way && self.seals.has(name) && !self.open_copies.has(name) {
                let topic = Topic { path: name.into(), overwrites: true, ..Topic::default() };
                let (_, report) = self.claimer.apply(origin, Vec::new(), Some(topic), |_| true)?;
                self.seals.note_replaced(
                    name,
                    report.and_then(|it| it.seal),
                    self.writer.moment().1,
                );
            }
            self.hold_against_original(origin, (&root, name), true, None);
        }
        let opens = call.kind.opens() && need == Need::Content;
        let moment = (need != Need::Way).then(|| self.writer.moment());
        let (lists, overwrites) = (need == Need::Listing, need == Need::Way);
        let removes =
            (takes_name(call) && one.access == Access::Write).then(|| likeness(name)).flatten();
        let topic = Topic { path: name.into(), lists, digest: None, moment, overwrites, removes };
        // A job script does not take a directory away from under its job.
        let is_asked =
            lists || !name.is_dir() || (overwrites || removes.is_some()) && name.is_symlink();
        let question = Some(topic.clone()).filter(|_| has_left && is_asked);
        let (grant, report) = match wish.is_some() || question.is_some() {
            true => {
                let is_pending = |name: &Path| self.writer.is_pending(name);
                self.claimer.apply(origin, Vec::from_iter(wish), question, is_pending)?
            }
            false => Default::default(),
        };
        self.make_directories(&grant)?;
        if !has_left {
            return Ok(());
        }
        // A directory that has only been locked or described may still lack names that stayed.
        let written = grant.written.iter().map(Path::new);
        written.filter(|path| !path.is_dir()).for_each(|path| self.staged.settle(path));
        self.staged.check_census((&root, name), need, &mut self.writer)?;
        let report = report.filter(|report| report.site == first_site);
        if let Some(report) = &report {
            report.unrecorded.iter().for_each(|error| self.writer.fail_to_note(name, error));
            let written: HashSet<_> =
                grant.written.iter().map(|it| PathHash::of(it.as_ref())).collect();
            self.staged.check_report((&root, name), need, (report, &written), &mut self.writer)?;
        }
        if need == Need::Content && one.access != Access::Look && self.staged.needs_proof(name) {
            let topic = Topic { digest: digest(name).ok(), ..topic };
            let (_, report) = self.claimer.apply(origin, Vec::new(), Some(topic), |_| true)?;
            self.staged.take_proof(name, report.as_ref())?;
            self.seals.note_equal(name, report.and_then(|it| Some(it.sighting(name)?.seal)));
        }
        let is_written = grant.written.iter().any(|it| it == name);
        if !is_written {
            let changes_file = call.intent == Intent::Overwrite
                || need == Need::Content && call.intent != Intent::Remove;
            if one.access == Access::Write && changes_file {
                let known = uses::known_links(name, &self.linked);
                self.staged.check_links(name, known, report.as_ref())?;
            }
        }
        let reported = report.as_ref().and_then(|it| Some(it.sighting(name)?.seal));
        if need == Need::Listing {
            let own = grant.written.iter().map(Path::new);
            for path in own.filter(|it| it.parent() == Some(name) && it.is_file()) {
                self.hold_against_original(origin, (&root, path), true, None);
            }
        } else if one.access == Access::Write && (need != Need::Content || !name.exists()) {
            if let Some(report) = report.as_ref().filter(|it| !is_written && it.seal.is_some()) {
                self.take_over(call, name, report).map_err(|error| {
                    Objection::Stop(format!(
                        "it was about to overwrite {name:?}, which cannot be made here as it is on its first node: {error}"
                    ))
                })?;
            }
            self.seals.note_replaced(name, report.and_then(|it| it.seal), self.writer.moment().1);
        } else if (opens || is_written) && name.is_file() {
            let reported = reported.filter(|_| !is_written);
            self.hold_against_original(origin, (&root, name), reported.is_none(), reported);
            self.open_copies.note_opener(name, call.thread);
        }
        if one.access == Access::Write && !name.is_dir() {
            self.staged.settle(name);
        }
        Ok(())
    }

    /// Gives this node the directories that the host's ranks have made elsewhere.
    fn make_directories(&mut self, grant: &Grant) -> Result<(), Objection> {
        for (path, permissions) in &grant.directories {
            let path = Path::new(path);
            // What leads to it may have been staged, and not have been wanted yet.
            if let Some(root) = self.plan.directories.root_of(path).filter(|_| !path.is_dir()) {
                self.staged.check_census((root, path), Need::Way, &mut self.writer)?;
                let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
                made.and_then(|()| fs::set_permissions(path, Permissions::from_mode(*permissions)))
                    .map_err(|error| {
                        Objection::Stop(format!(
                            "it used the directory {path:?}, which cannot be made on its node: {error}"
                        ))
                    })?;
                self.writer.note_placed(path);
            }
        }
        Ok(())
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
                if writer.journal.directories.contain(name)
                    && writer.journal.answer_for(name).is_some()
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
