//! The keeper's part: looking at each path that a rank or one of its commands is about to use.

mod asking;
mod claims;
mod kin;
mod leavers;
mod leftovers;
mod locking;
mod meetings;
mod recording;
mod replicas;
mod sharing;
mod turns;
mod twins;

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{
    ACCESS_LIST, ARRIVING, Deed, Entry, FOR_IMAGE, RELEASED, Stamp, UNSEEN_PID,
};
use causeway_watch::{Amendment, CallKind, Intent, Naming};
use serde::{Deserialize, Serialize};

use crate::agent::Request;
use crate::census::{path_of, records};
use crate::counted::{Counted, Kind, PathHash, version};
use crate::journal::{identity, offered};
use crate::left_behind::{LeftBehind, Need};
use crate::marks::Mark;
use crate::resolver::Resolver;
use crate::testimony::Found;
use crate::{AgentPlan, Covered, Directories, Instances, Journal, Origin};

/// A command's last call has no next one. Past this many, the calls of ended threads are looked for.
const UNFINISHED_MAX: usize = 64;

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
}

/// Why a call must not simply go ahead. Each is a clause about the rank.
#[derive(Debug, PartialEq, Eq)]
pub enum Objection {
    /// It would not find what it would have found, had the rank not moved.
    Stop(String),
    /// The call may run, but no rollback can pass over it.
    Irreversible(String),
}

pub struct Guard {
    plan: Plan,
    journal: Journal,
    covered: Covered,
    resolver: Resolver,
    /// See [`JournalRecord::since`](causeway_checkpoint::temporary::JournalRecord::since).
    since: u32,
    /// The rank is still being rebuilt, so its calls put its image's files in place.
    is_arriving: bool,
    /// Absent while the rank arrives, and while no rank has come to its first node or left it.
    origin: Option<Origin>,
    left_behind: LeftBehind,
    /// The files that the latest snapshot can put back because a rank has written them. An older one either
    /// can too, or came before they were made.
    outputs: HashSet<PathHash>,
    /// What the rank's own latest image holds.
    carried: HashSet<PathHash>,
    /// The inputs that every image of this copy has held. Absent before the first.
    inputs: Option<HashSet<PathHash>>,
    /// The identity and version of each file that the rank found here as its image held it.
    brought: HashMap<PathHash, ((u64, u64), u64)>,
    /// The files here that its images have been offered, and that it has not used since.
    unused: HashSet<PathHash>,
    /// The offered files that could not be put in place.
    unplaced: HashSet<PathHash>,
    /// The files here that were found to hold what their namesakes on the origin do.
    compared: HashSet<PathHash>,
    /// The directories that its kin have left here, and may have removed since.
    unswept: Vec<PathBuf>,
    /// The directory that was last listed.
    listed: PathBuf,
    /// For the present call.
    amendment: Option<Amendment>,
    /// The names that each thread's last call may have made or removed.
    unfinished: HashMap<u32, Vec<recording::Unfinished>>,
    /// What has turned up while the present call was recorded.
    objection: Option<Objection>,
    /// Whether that call would open a file which another rank has just made.
    may_make_file: bool,
    /// The writer of the file that it would put a replica of in place.
    replica_of: Option<u32>,
    /// The pids of kin that a command has had since.
    reused_pids: HashSet<u32>,
    claims: Vec<claims::Claim>,
    posted: RefCell<asking::Posted>,
}

impl Guard {
    pub fn new(plan: Plan) -> Self {
        Self {
            journal: Journal::new(plan.directories.clone()),
            resolver: Resolver::new(plan.is_remote),
            covered: Covered::default(),
            since: plan.made_by,
            is_arriving: plan.is_restored,
            left_behind: LeftBehind::default(),
            outputs: HashSet::new(),
            carried: HashSet::new(),
            inputs: None,
            brought: HashMap::new(),
            compared: HashSet::new(),
            unused: HashSet::new(),
            unplaced: HashSet::new(),
            unswept: Vec::new(),
            listed: PathBuf::new(),
            amendment: None,
            unfinished: HashMap::new(),
            objection: None,
            may_make_file: false,
            replica_of: None,
            reused_pids: HashSet::new(),
            claims: Vec::new(),
            posted: RefCell::default(),
            origin: None,
            plan,
        }
    }

    /// For a keeper that has mounted the plan's instances.
    pub fn above(self, covered: Covered) -> Self {
        Self { covered, ..self }
    }

    pub fn before(&mut self, call: &Naming) -> Result<(), Objection> {
        // A call that took long is shown again, and must not be made twice.
        self.amendment.take_if(|it| matches!(it, Amendment::Listing { .. }));
        if self.amendment.is_some() {
            return Ok(());
        }
        self.finish_calls(|thread| thread == call.thread);
        self.withdraw_claims(call.thread);
        if self.unfinished.len() > UNFINISHED_MAX {
            self.finish_calls(|thread| !Path::new(&format!("/proc/{thread}")).exists());
        }
        if let Some((message, _)) = announcement(&call.path, ACCESS_LIST) {
            // The rank takes the want of an answer for a failure.
            let Plan { agent, instances, .. } = &self.plan;
            let ask = |it| agent.ask::<Vec<u8>>(&Request::AccessList(it, instances.clone()));
            let _ = std::fs::read(message).and_then(|it| std::fs::write(message, ask(it)));
            return Ok(());
        } else if let Some((answer, _)) = announcement(&call.path, ARRIVING) {
            let _ = std::fs::write(answer, "watched");
            return Ok(());
        } else if let Some((message, pid)) = announcement(&call.path, UNSEEN_PID) {
            return self.answer_for_pid(message, pid);
        } else if let Some((records, token)) = announcement(&call.path, RELEASED) {
            let cause = |error| format!("its list of temporary files cannot be read: {error}");
            return self.release(records, token).map_err(|error| Objection::Stop(cause(error)));
        }
        if matches!(call.intent, Intent::Lock { .. } | Intent::LockRecords) {
            return self.before_lock(call);
        }
        let is_unchecked =
            matches!(call.intent, Intent::Look | Intent::List) && !self.is_disturbed();
        if is_unchecked && self.unused.is_empty() {
            return Ok(());
        }
        let name = self.resolve(&call.path, call.follows);
        if !call.path.as_os_str().as_bytes().starts_with(FOR_IMAGE) {
            self.before_use(call, &name);
        }
        if is_unchecked {
            return Ok(());
        }
        let need = match call.intent {
            Intent::List => Need::Listing,
            Intent::Overwrite => Need::Way,
            Intent::Make | Intent::MakeOrChange => Need::Vacancy,
            _ => Need::Content,
        };
        self.replica_of = None;
        self.check(call, &name, need)?;
        let thread = call.thread;
        self.may_make_file = matches!(call.intent, Intent::MakeOrChange | Intent::Overwrite);
        let may_meet = call.is_for_directory && self.is_temporary(&name) && self.is_disturbed();
        match &call.intent {
            Intent::Make if may_meet => self.before_mkdir(thread, &name),
            _ if need == Need::Content && self.is_foreign_directory(&name) => {
                self.amendment = Some(Amendment::Outcome(Err(rustix::io::Errno::NOENT.into())))
            }
            _ if self.is_refused(&call.intent, &name) => {}
            Intent::Remove if may_meet => {
                self.with_sharers(&name, |this| this.before_rmdir(thread, &name))
            }
            Intent::Look | Intent::List | Intent::Lock { .. } | Intent::LockRecords => {}
            Intent::Change => self.before_change(&name),
            Intent::Make => self.before_making(thread, &name),
            Intent::MakeOrChange | Intent::Overwrite => {
                self.before_change(&name);
                self.before_making(thread, &name);
            }
            Intent::Remove => self.before_removal(thread, &name),
            Intent::LinkAs(new) => {
                let new = self.resolve(new, false);
                self.check(call, &new, Need::Vacancy)?;
                self.before_making(thread, &new);
                // A link has its file's time of birth, by which it would not be known.
                let old = if call.follows { Path::metadata } else { Path::symlink_metadata };
                if let Some(Ok(old)) = self.is_free(&new).then(|| old(&call.path)) {
                    self.note(&new, self.making(), identity(&old));
                }
            }
            Intent::RenameToFree(new) => {
                let new = self.resolve(new, false);
                self.check(call, &new, Need::Vacancy)?;
                if !self.is_temporary(&new) || self.is_free(&new) {
                    self.before_rename(thread, &name, &new)?;
                }
            }
            Intent::RenameTo(new) | Intent::ExchangeWith(new) => {
                let new = self.resolve(new, false);
                let is_exchange = matches!(call.intent, Intent::ExchangeWith(_));
                self.check(call, &new, if is_exchange { Need::Content } else { Need::Way })?;
                self.before_rename(thread, &name, &new)?;
                if is_exchange {
                    self.before_rename(thread, &new, &name)?;
                }
            }
        }
        match &call.intent {
            Intent::Make | Intent::Remove => self.resolver.forget(&call.path),
            Intent::RenameTo(new) | Intent::RenameToFree(new) | Intent::ExchangeWith(new) => {
                [&call.path, new].into_iter().for_each(|path| self.resolver.forget(path))
            }
            _ => {}
        }
        self.objection.take().map_or(Ok(()), Err)
    }

    fn resolve(&mut self, path: &Path, follows: bool) -> PathBuf {
        let directories = &self.plan.directories;
        // A link anywhere may lead to a file that stayed. Looking may wait for home, so it takes such a file.
        let has_left_any = self.left_behind.has_inputs;
        let is_suspect = |name: &Path| has_left_any || directories.root_of(name).is_some();
        self.resolver.resolve(path, follows, is_suspect)
    }

    /// The rank has been stopped, for a move or a snapshot, and is about to run on.
    fn release(&mut self, list: &Path, token: u32) -> io::Result<()> {
        self.finish_calls(|_| true);
        self.resolver.forget(Path::new("/"));
        (self.since, self.is_arriving) = (self.since.max(token), false);
        let (bytes, sites) = (std::fs::read(list)?, self.plan.directories.sites());
        let paths = |entry: Entry| {
            let texts = records(&bytes).filter_map(move |record| entry.of(record));
            // A version's stamp comes before its path.
            let paths =
                texts.filter_map(|text| text.get(text.iter().position(|&it| it == b'/')?..));
            paths.map(|path| PathHash::of(path_of(path)))
        };
        if self.plan.is_restored {
            self.origin = records(&bytes).find_map(Origin::parse);
        }
        let (here, mut elsewhere): (Vec<_>, Vec<_>) =
            records(&bytes).filter_map(Counted::parse).partition(|it| sites.contains(&it.site));
        let neighbours = here.iter().filter(|it| it.kind == Kind::NeighboursFile).map(|it| it.name);
        if self.plan.is_restored && self.inputs.is_none() {
            self.take_over(&bytes);
            let Plan { member, made_by, .. } = self.plan;
            if token < made_by && self.origin.is_some() {
                self.plan.agent.ask::<()>(&Request::TakenOver { member, made_by });
            }
        }
        self.unused.extend(offered(&bytes, &sites).map(PathHash::of));
        self.carried = paths(Entry::HeldOutput).chain(paths(Entry::HeldInput)).collect();
        self.posted.get_mut().in_images.extend(&self.carried);
        self.outputs = paths(Entry::HeldOutput).chain(neighbours).collect();
        let is_always_held =
            |hash: &PathHash| self.inputs.as_ref().is_none_or(|it| it.contains(hash));
        self.inputs = Some(paths(Entry::HeldInput).filter(is_always_held).collect());
        // On the node where it began, the rank finds what it would have found anyway.
        let origin = self.origin.as_ref();
        let native = here.iter().filter(|it| origin.is_none_or(|origin| origin.has_site(it.site)));
        let native = native.map(|it| it.name);
        // A directory that came as an input has brought none of its names.
        let directories = elsewhere.iter().filter(|it| it.kind.is_directory()).map(|it| it.name);
        let directories: HashSet<_> = directories.collect();
        let held = paths(Entry::HeldInput).filter(|hash| !directories.contains(hash));
        let own = [Entry::Version, Entry::Removed, Entry::HeldOutput];
        let own = own.into_iter().flat_map(paths).chain(held);
        // What has the name of one of these here is another file, even if it agrees in size and time.
        self.unplaced.extend(paths(Entry::Unplaced));
        let unlike = elsewhere.iter_mut().filter(|it| it.kind == Kind::File);
        unlike.filter(|it| self.unplaced.contains(&it.name)).for_each(|it| it.version = 0);
        let settled = own.chain(native).collect();
        let named = self.plan.directories.named.iter().map(Path::new);
        let named: Vec<_> = named.filter_map(|root| origin?.site(root)).collect();
        self.left_behind = LeftBehind::new(elsewhere, settled, &named);
        Ok(())
    }

    /// Records that what came with the image is in use, and which of it the rank has written.
    fn take_over(&mut self, ledger: &[u8]) {
        let versions = |record| Entry::Version.of(record).or(Entry::Input.of(record));
        let versions: HashSet<_> = records(ledger).filter_map(versions).collect();
        let mut directories = HashSet::new();
        for record in records(ledger) {
            let output = Entry::HeldOutput.of(record);
            let Some(name) = output.or(Entry::HeldInput.of(record)).map(path_of) else { continue };
            let Ok(status) = name.symlink_metadata() else { continue };
            directories.extend(name.ancestors().skip(usize::from(!status.is_dir())));
            // A rank that runs here may have changed it since the restore.
            let path = name.as_os_str().as_bytes();
            if Stamp::at(path).is_some_and(|it| versions.contains(&[it.bytes(), path].concat()[..]))
            {
                self.brought.insert(PathHash::of(name), (identity(&status), version(&status)));
            }
            if output.is_some() && status.is_file() && self.is_on_shared_disk(name) {
                // Without a store no other node can mark the name here either, and its rank is then stopped.
                let _ = self.journal.set_mark(Mark::Arrived, name);
            }
            let placed = self.journal.author(name, &status).filter(|it| {
                it.deed == Deed::Placed || it.deed == Deed::Replicated && output.is_some()
            });
            if placed.is_some_and(|it| output.is_some() || it.origin == 0) {
                let is_written = output.is_some() && !status.is_dir();
                let deed = if is_written { Deed::Made } else { Deed::Placed };
                self.note(name, deed, identity(&status));
            }
        }
        self.unswept = self.directories_of_kin(&directories);
        // Without a store, no stranger's record can say that these are not the rank's.
        directories
            .into_iter()
            .filter(|it| self.is_temporary(it))
            .for_each(|it| _ = self.mark(it, true));
    }

    /// Whether the latest image holds the file.
    fn holds(&self, name: &Path) -> bool {
        let hash = PathHash::of(name);
        self.outputs.contains(&hash) || self.inputs.iter().any(|it| it.contains(&hash))
    }

    fn check(&mut self, call: &Naming, name: &Path, need: Need) -> Result<(), Objection> {
        let is_completed = need == Need::Listing && self.origin.is_some() && !self.is_common(name);
        let counted_need = match need {
            _ if is_completed => Need::StagedNames,
            _ if self.is_left_to_writer(call, name) => Need::Way,
            need => need,
        };
        self.check_census(name, counted_need)?;
        self.check_sharing(call, name, need)
    }

    /// Whether the name is that of a neighbour's file that stayed, and the nodes that may have that now can serve the call.
    fn is_left_to_writer(&self, call: &Naming, name: &Path) -> bool {
        let needs_no_copy = call.kind == CallKind::Status
            || call.intent == Intent::Remove && !call.is_for_directory;
        let site = self.left_behind.site_of_written(name);
        site.zip(self.origin.as_ref()).is_some_and(|(site, origin)| {
            needs_no_copy && origin.has_site(site) || self.is_on_shared_disk(name)
        }) && self.is_free(name)
    }

    fn check_census(&mut self, name: &Path, need: Need) -> Result<(), Objection> {
        let root = self.plan.directories.root_of(name).filter(|_| !self.left_behind.is_empty());
        let (Some(root), mut made) = (root, Vec::new()) else { return Ok(()) };
        let mut allows = |need| {
            self.left_behind.allows(root, name, need, |directory| made.push(directory.to_owned()))
        };
        if !allows(need) {
            if !(allows(Need::Way) && self.copy_covered(root, name) && allows(need)) {
                return Err(stayed(name, need));
            }
            made.push(name.into());
        }
        for path in made {
            let _ = path.metadata().map(|it| self.note(&path, Deed::Placed, identity(&it)));
        }
        Ok(())
    }

    /// The node's own file may stand in for one that stayed, also where an instance covers it.
    fn copy_covered(&self, root: &Path, name: &Path) -> bool {
        let is_alike = |own: &PathBuf| {
            let found = Found::at(own).filter(|_| own.is_file());
            found.is_some_and(|found| self.left_behind.has_counted(PathHash::of(name), found))
        };
        let Some(own) = self.covered.reach(root, name).filter(is_alike) else { return false };
        // Another of the rank's kin may have been quicker.
        self.journal.copy_in(&own, name).is_ok() || name.exists()
    }

    fn is_temporary(&self, name: &Path) -> bool {
        self.plan.directories.root_of(name).is_some_and(|root| root != name)
    }

    fn is_common(&self, name: &Path) -> bool {
        self.plan.directories.common.iter().any(|it| it == name)
    }
}

fn stayed(name: &Path, need: Need) -> Objection {
    let (verb, subject) = match need {
        Need::Listing | Need::StagedNames => ("listed", "part of which"),
        _ => ("used", "which"),
    };
    Objection::Stop(format!(
        "it {verb} {name:?}, {subject} stayed on a node that it has left; \
         put that in the job's directory"
    ))
}

/// The message and the token, if this path is a rank's word on a subject.
fn announcement<'a>(path: &'a Path, subject: &str) -> Option<(&'a Path, u32)> {
    let parent = path.parent().filter(|it| it.ends_with(subject) && it.starts_with("/proc"))?;
    Some((parent.parent()?, path.file_name()?.to_str()?.parse().ok()?))
}
