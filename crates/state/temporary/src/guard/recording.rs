//! Writes the journal's record before each call that makes, changes or removes a name, and completes it afterwards.

use std::collections::{HashMap, HashSet};
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, Entry, JournalRecord, UNKNOWN};

use super::Plan;
use super::manifest::Manifest;
use crate::Journal;
use crate::answers::Moment;
use crate::counted::PathHash;
use crate::journal::identity;

/// A command's last call has no next one. Past this many, the calls of ended threads are looked for.
const UNFINISHED_MAX: usize = 64;

struct Unfinished {
    name: PathBuf,
    /// The text of its record before the call.
    earlier: Option<Vec<u8>>,
}

/// One rank's part of its node's journal.
pub struct JournalWriter {
    pub journal: Journal,
    member: u32,
    timeline: u32,
    /// See [`JournalRecord::since`].
    since: u32,
    /// The rank is still being rebuilt, so its calls put its image's files in place.
    is_arriving: bool,
    /// The files that the latest snapshot can put back because the rank has written them. An older one either
    /// can too, or came before they were made.
    outputs: HashSet<PathHash>,
    /// The inputs that every image of this copy has held. Absent before the first.
    inputs: Option<HashSet<PathHash>>,
    /// The files that it has opened for writing, and has not changed yet.
    unchanged: HashSet<PathHash>,
    /// What it has found under others' names since it was last copied. Only a node's own directory has others.
    answers: Option<HashSet<(PathHash, u64)>>,
    has_instances: bool,
    /// The names that each thread's last call may have made or removed.
    unfinished: HashMap<u32, Vec<Unfinished>>,
    /// Why no rollback can pass over the present call.
    irreversible: Option<String>,
}

impl JournalWriter {
    pub fn new(plan: &Plan) -> Self {
        Self {
            journal: Journal::new(plan.directories.clone()),
            member: plan.member,
            timeline: plan.timeline,
            since: plan.made_by,
            is_arriving: plan.is_restored,
            outputs: HashSet::new(),
            inputs: None,
            unchanged: HashSet::new(),
            answers: None,
            has_instances: !plan.instances.is_empty(),
            unfinished: HashMap::new(),
            irreversible: None,
        }
    }

    pub fn is_arriving(&self) -> bool {
        self.is_arriving
    }

    pub fn notes_answers(&self) -> bool {
        self.answers.is_some()
    }

    /// For a call whose outcome depends on what has the name.
    pub fn before_look(&mut self, name: &Path) {
        let is_noted = self.answers.is_some()
            && self
                .journal
                .layout
                .directories
                .checked_root_of(name)
                .is_some_and(|root| root != name);
        let Some(answer) = is_noted.then(|| self.journal.answer_log().answer_for(name)).flatten()
        else {
            return;
        };
        if self.answers.as_mut().is_some_and(|it| it.insert((PathHash::of(name), answer)))
            && let Err(error) = self.journal.answer_log().note_answer(name, self.moment(), answer)
        {
            self.fail_to_note(name, &error.to_string());
        }
    }

    pub fn before_listing(&mut self, directory: &Path) {
        if self.journal.layout.directories.checked_root_of(directory).is_some()
            && let Err(error) = self.journal.answer_log().note_listing(directory, self.moment())
        {
            self.fail_to_note(directory, &error.to_string());
        }
    }

    pub fn fail_to_note(&mut self, name: &Path, error: &str) {
        self.irreversible
            .get_or_insert(format!("its look at {name:?} could not be recorded: {error}"));
    }

    pub fn moment(&self) -> Moment {
        (self.timeline, self.since)
    }

    pub fn awaits_writes(&self) -> bool {
        !self.unchanged.is_empty()
    }

    /// Whether a call that makes or removes the name may not have run yet.
    pub fn is_pending(&self, name: &Path) -> bool {
        let is_running = |thread: &u32| Path::new(&format!("/proc/{thread}")).exists();
        let mut calls = self.unfinished.iter();
        calls.any(|(thread, names)| names.iter().any(|it| it.name == name) && is_running(thread))
    }

    pub fn take_irreversible(&mut self) -> Option<String> {
        self.irreversible.take()
    }

    /// The rank has been stopped for this attempt, and is about to run on.
    pub fn release(&mut self, manifest: &Manifest, attempt: u32) {
        self.finish_calls(|_| true);
        self.journal.departure_log().forget_departure(self.member);
        self.since = self.since.max(attempt);
        self.answers = (!self.has_instances).then(HashSet::new);
        if std::mem::take(&mut self.is_arriving) {
            self.take_over(manifest);
        }
        self.outputs = manifest.hashes(Entry::HeldOutput);
        let mut inputs = manifest.hashes(Entry::HeldInput);
        inputs.retain(|hash| self.inputs.as_ref().is_none_or(|earlier| earlier.contains(hash)));
        self.inputs = Some(inputs);
    }

    /// The names that this rank's restore has made. Ask before it is released.
    pub fn placed_names<'a>(&mut self, manifest: &'a Manifest) -> Vec<&'a Path> {
        self.finish_calls(|_| true);
        let held = manifest.paths(Entry::HeldInput).chain(manifest.paths(Entry::HeldOutput));
        held.filter(|name| self.has_placed(name)).collect()
    }

    pub fn has_placed(&self, name: &Path) -> bool {
        let record = self.status(name).and_then(|status| self.journal.author(name, &status));
        record.is_some_and(|it| it.deed == Deed::Placed && it.member == self.member && !it.has_run)
    }

    /// Records that what came with the image is in use, and which of it the rank has written.
    fn take_over(&mut self, manifest: &Manifest) {
        let outputs = manifest.paths(Entry::HeldOutput).map(|name| (name, true));
        for (name, is_output) in
            outputs.chain(manifest.paths(Entry::HeldInput).map(|it| (it, false)))
        {
            let Ok(status) = name.symlink_metadata() else { continue };
            let placed = self.journal.author(name, &status).filter(|it| it.deed == Deed::Placed);
            if placed.is_some_and(|it| is_output || !it.has_run) {
                let deed = if is_output && !status.is_dir() { Deed::Made } else { Deed::Placed };
                self.note(name, deed, identity(&status));
            }
        }
    }

    fn is_free(&self, name: &Path) -> bool {
        let is_absent = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
        self.journal.layout.directories.contain(name)
            && name.symlink_metadata().is_err_and(is_absent)
    }

    fn status(&self, name: &Path) -> Option<Metadata> {
        let status =
            self.journal.layout.directories.contain(name).then(|| name.symlink_metadata().ok());
        status.flatten().filter(|it| it.is_file() || it.is_dir() || it.is_symlink())
    }

    fn making(&self) -> Deed {
        if self.is_arriving { Deed::Placed } else { Deed::Made }
    }

    /// For a file or directory that the keeper itself has put in place.
    pub fn note_placed(&mut self, name: &Path) {
        let _ = name.symlink_metadata().map(|it| self.note(name, Deed::Placed, identity(&it)));
    }

    pub fn before_making(&mut self, thread: u32, name: &Path) {
        if self.is_free(name) {
            self.await_outcome(thread, name);
            self.note(name, self.making(), UNKNOWN);
        }
    }

    /// A link has its file's time of birth, by which it would not be known.
    pub fn before_link(&mut self, thread: u32, file: io::Result<Metadata>, name: &Path) {
        self.before_making(thread, name);
        if let Some(file) = file.ok().filter(|_| self.is_free(name)) {
            self.note(name, self.making(), identity(&file));
        }
    }

    /// For a file whose time of change the job itself may alter. Without the mark, that passes for another's change.
    pub fn unseal(&self, name: &Path) {
        let _ = self.journal.marks().unseal(name, self.since);
    }

    /// Fortran opens its inputs for writing, so a file that is not the job's own changes only at its first write.
    pub fn before_opening_to_write(&mut self, name: &Path) {
        match self.status(name).map(|status| self.journal.author(name, &status).map(|it| it.deed)) {
            Some(None | Some(Deed::Placed)) => _ = self.unchanged.insert(PathHash::of(name)),
            _ => self.before_change(name),
        }
    }

    /// For a change through a descriptor.
    pub fn before_write(&mut self, name: &Path) {
        if self.unchanged.remove(&PathHash::of(name)) {
            self.before_change(name);
        }
    }

    /// Another rank's image may hold the file, and the change's own record goes with the name's next file.
    fn mark_change(&mut self, name: &Path) {
        let status =
            self.journal.layout.directories.contain(name).then(|| name.symlink_metadata().ok());
        let is_new =
            |it: JournalRecord| self.is_arriving || it.deed == Deed::Made && it.since >= self.since;
        if status.flatten().is_some_and(|it| !self.journal.author(name, &it).is_some_and(is_new))
            && let Err(error) = self.journal.marks().mark_used(name)
        {
            self.fail_to_record(name, &error);
        }
    }

    fn fail_to_record(&mut self, name: &Path, error: &io::Error) {
        let cause = format!("its change to {name:?} could not be recorded: {error}");
        self.irreversible.get_or_insert(cause);
    }

    pub fn before_removal(&mut self, thread: u32, name: &Path) {
        let is_input = self.inputs.as_ref().is_some_and(|it| it.contains(&PathHash::of(name)));
        self.before_change(name);
        if self.journal.layout.directories.contain(name) && name.symlink_metadata().is_ok() {
            self.journal.marks().note_taken(name);
            // The first node may have it, and the agent may lose the claim that tells of its removal.
            if self.has_instances && self.outputs.contains(&PathHash::of(name)) {
                let _ = self.journal.marks().mark_used(name);
            }
        }
        if let Some(status) = self.status(name) {
            // The original of an input goes too, if the rank comes back to it.
            if is_input {
                self.note(name, Deed::Changed, identity(&status));
            }
            self.await_outcome(thread, name);
        }
    }

    pub fn before_change(&mut self, name: &Path) {
        self.mark_change(name);
        // The rank's old copy still holds the file against its seal, and runs on if the move is broken off.
        if self.is_arriving && !self.has_instances && self.status(name).is_some() {
            self.unseal(name);
        }
        let Some(status) = self.status(name).filter(|_| !self.is_arriving) else { return };
        let (record, hash) = (self.journal.author(name, &status), PathHash::of(name));
        let is_own = |record: &JournalRecord| record.member == self.member;
        let is_held =
            self.outputs.contains(&hash) || self.inputs.iter().any(|it| it.contains(&hash));
        // The image of the neighbour that has written it holds it.
        let is_jobs =
            |it: JournalRecord| is_own(&it) || it.since >= self.since || it.deed != Deed::Placed;
        if !is_held && !record.is_some_and(is_jobs) {
            let cause = format!("it changed {name:?}, a temporary file that no snapshot holds");
            self.irreversible.get_or_insert(cause);
        }
        let deed = match record {
            None => Deed::Changed,
            // Removing a directory in a rollback would need all that it holds to go too.
            Some(record) if record.deed == Deed::Changed || status.is_dir() => return,
            Some(record)
                if record.deed == Deed::Made
                    && (!is_own(&record) || record.since == self.since) =>
            {
                return;
            }
            Some(_) => Deed::Made,
        };
        self.note(name, deed, identity(&status));
    }

    /// Records go by path, so a directory takes all that it holds from one path to another.
    pub fn before_rename(&mut self, thread: u32, old: &Path, new: &Path) {
        for (old, new) in renamed(old, new) {
            let Ok(status) = old.symlink_metadata() else { continue };
            self.before_removal(thread, &old);
            if self.journal.layout.directories.contain(&new) {
                self.before_change(&new);
                self.await_outcome(thread, &new);
                self.note(&new, self.making(), identity(&status));
            }
        }
    }

    fn note(&mut self, name: &Path, deed: Deed, identity: (u64, u64)) {
        let (member, timeline, since) = (self.member, self.timeline, self.since);
        let (has_run, path) = (!self.is_arriving, name.as_os_str().as_bytes());
        // The node may die before the call runs, and a rollback must then still know the file that has the name.
        let present = name.symlink_metadata().ok().as_ref().map(crate::journal::identity);
        let displaced = present.filter(|&it| ![it, UNKNOWN].contains(&identity)).unwrap_or(UNKNOWN);
        let record =
            JournalRecord { deed, member, has_run, timeline, since, identity, displaced, path };
        if let Err(error) = self.journal.write(record) {
            self.fail_to_record(name, &error);
        }
    }

    fn await_outcome(&mut self, thread: u32, name: &Path) {
        // A command's last record may still go by its own age, which would not hold if it were written again.
        let known = name.symlink_metadata().ok().and_then(|status| {
            let record = self.journal.author(name, &status).filter(|it| it.identity == UNKNOWN)?;
            let (identity, path) = (identity(&status), name.as_os_str().as_bytes());
            Some(JournalRecord { identity, path, ..record }.text())
        });
        let earlier = known.or_else(|| self.journal.read(name));
        let unfinished = Unfinished { name: name.into(), earlier };
        self.unfinished.entry(thread).or_default().push(unfinished);
    }

    /// A thread's next call shows that its last has returned.
    pub fn finish_call_of(&mut self, caller: u32) {
        self.finish_calls(|thread| thread == caller);
        if self.unfinished.len() > UNFINISHED_MAX {
            self.finish_calls(|thread| !Path::new(&format!("/proc/{thread}")).exists());
        }
    }

    /// Brings the records of calls that have returned up to date. A keeper is not told when that is.
    fn finish_calls(&mut self, has_returned: impl Fn(u32) -> bool) {
        let returned = self.unfinished.extract_if(|&thread, _| has_returned(thread));
        for Unfinished { name, earlier } in returned.flat_map(|(_, names)| names) {
            let text = self.journal.read(&name);
            let Some(record) = text.as_deref().and_then(JournalRecord::parse) else { continue };
            let status = name.symlink_metadata().ok();
            let mended = match status.as_ref().filter(|it| self.journal.describes(&record, it)) {
                Some(status) => {
                    Some(JournalRecord { identity: identity(status), displaced: UNKNOWN, ..record })
                }
                None if record.deed == Deed::Changed => continue,
                // The call has removed the file, or has failed.
                None => earlier
                    .as_deref()
                    .and_then(JournalRecord::parse)
                    .filter(|earlier| status.is_some() || earlier.deed == Deed::Changed),
            };
            match mended {
                // If this fails, a new file is still known by its time of birth.
                Some(mended) if mended != record => _ = self.journal.write(mended),
                Some(_) => {}
                None => self.journal.erase(&name),
            }
        }
    }
}

/// The old and the new path of each name that a rename takes along, outer ones first.
pub fn renamed(old: &Path, new: &Path) -> Vec<(PathBuf, PathBuf)> {
    let mut all = Vec::from_iter((!new.starts_with(old)).then(|| (old.to_owned(), new.to_owned())));
    let mut next = 0;
    while let Some((old, new)) = all.get(next).cloned() {
        let is_directory = old.symlink_metadata().is_ok_and(|it| it.is_dir());
        let entries = is_directory.then(|| old.read_dir().ok()).flatten().into_iter().flatten();
        all.extend(entries.flatten().map(|entry| (entry.path(), new.join(entry.file_name()))));
        next += 1;
    }
    all
}
