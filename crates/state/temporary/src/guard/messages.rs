//! Takes the messages that a rank's library sends its keeper, in the form of calls on paths in `/proc`.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use causeway_access::{Access, ClaimMode};
use causeway_checkpoint::temporary::{
    ACCESS_LIST, ARRIVING, CLOSED, Entry, NEW_THREAD, RELEASED, SET_ASIDE, UNSEEN_KEY, UNSEEN_PID,
};
use causeway_watch::Naming;

use super::seals::Seals;
use super::{Guard, Manifest, Objection, Plan, announcement, uses};
use crate::Origin;
use crate::agent::Request;
use crate::aside::AwaitedFiles;
use crate::census::path_of;
use crate::counted::PathHash;
use crate::open_files::open_files;
use crate::origin::site_of;

impl Guard {
    /// Nothing, unless the call is one by which the library speaks to its keeper.
    pub(super) fn hear_message(&mut self, call: &Naming) -> Option<Result<(), Objection>> {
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
                true => self.writer.journal.undone_files().set_aside(path_of(&path)).map(drop),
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
    pub(super) fn release(
        &mut self,
        thread: u32,
        manifest: &Manifest,
        attempt: u32,
    ) -> Result<(), Objection> {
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
}
