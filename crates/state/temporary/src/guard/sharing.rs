//! Stops a rank that uses a name across a parting or a meeting: one that the ranks it began with, or a job script,
//! have a file under on another node, or under which a rank from elsewhere has a file here.

use std::collections::HashSet;
use std::fs::{DirBuilder, Metadata};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, JournalRecord};
use causeway_watch::{Intent, Naming, RemoteEntry};

use super::{Guard, Objection, stayed};
use crate::Origin;
use crate::agent::{Inquiry, Request};
use crate::counted::{Kind, PathHash, version};
use crate::journal::identity;
use crate::left_behind::Need;
use crate::origin::{site_number, site_of};
use crate::testimony::{Found, Testimony, Topic, digest, way};

/// The names of the library's own thread, which looks at a rank's files for its image.
const LIBRARY_THREAD: [&[u8]; 2] = [b"causeway\n", b"causeway-frozen\n"];

impl Guard {
    /// Whether the rank, or another, may have come or gone, so that even a look may have to be stopped.
    pub fn is_disturbed(&mut self) -> bool {
        if self.origin.is_none() && !self.plan.is_restored {
            self.origin = Origin::load(&self.plan.agent.origin);
        }
        self.origin.is_some()
    }

    /// See [`JournalRecord::origin`].
    pub(super) fn origin_number(&self, name: &Path) -> u64 {
        let root = self.plan.directories.root_of(name).filter(|_| !self.is_arriving);
        root.map_or(0, |root| match &self.origin {
            Some(origin) => site_number(origin.site(root)),
            None => site_number(site_of(root)),
        })
    }

    /// Whether this record's member would have had another temporary directory than the rank.
    pub(super) fn is_strangers(&self, record: &JournalRecord, name: &Path) -> bool {
        self.origin.as_ref().is_some_and(|origin| !origin.kin.contains(&record.member))
            && record.member != self.plan.member
            && ![0, self.origin_number(name)].contains(&record.origin)
    }

    pub(super) fn check_sharing(
        &mut self,
        call: &Naming,
        name: &Path,
        need: Need,
    ) -> Result<(), Objection> {
        // With `--scratch /` the user has said that each node's own files will do.
        let root = self.plan.directories.root_of(name).filter(|root| root.parent().is_some());
        let Some(root) = root.map(Path::to_owned) else { return Ok(()) };
        let only_looks = matches!(call.intent, Intent::Look | Intent::List);
        let is_librarys = || {
            std::fs::read(format!("/proc/{}/comm", call.thread))
                .is_ok_and(|it| LIBRARY_THREAD.contains(&&it[..]))
        };
        if !self.is_disturbed() || only_looks && is_librarys() {
            return Ok(());
        }
        let status = name.symlink_metadata().ok();
        let file = status.as_ref().filter(|status| !status.is_dir());
        let record = file.and_then(|status| self.journal.author(name, status));
        let mut writer = record.filter(|it| it.deed != Deed::Placed).map(|it| it.member);
        if let Some((record, file)) = record.filter(|it| self.is_strangers(it, name)).zip(file) {
            let is_equal_input = record.deed == Deed::Placed && self.holds(name);
            if !(only_looks && (is_equal_input || self.share(name, file))) {
                return Err(met(name));
            }
            // It stands for the rank's own copy, which only its kin can outdate.
            writer = None;
        }
        // Whatever else is there, a call that replaces it or wants a free name finds what it would have found.
        let reads = need == Need::Content || call.intent == Intent::MakeOrChange;
        let is_in_doubt = match &status {
            None if self.has_shown(name) => true,
            _ if call.intent == Intent::Remove || writer == Some(self.plan.member) => false,
            Some(status) if status.is_dir() => need == Need::Listing && !self.is_common(name),
            Some(_) => reads || writer.is_some(),
            None => {
                reads
                    || self.left_behind.kind_of(name) == Some(Kind::NeighboursFile)
                    || name.parent().is_some_and(|parent| !parent.exists())
            }
        };
        if is_in_doubt { self.inquire(&root, name, need, writer, only_looks) } else { Ok(()) }
    }

    /// Whether a stranger's file is still what the rank's own image held. If so, nobody may change it from here on,
    /// since the rank may keep it open.
    fn share(&self, name: &Path, status: &Metadata) -> bool {
        self.brought.get(&PathHash::of(name)) == Some(&(identity(status), version(status)))
            && self.journal.mark_shared(name, status).is_ok()
    }

    /// `writer` has written the file that has the name here.
    fn inquire(
        &mut self,
        root: &Path,
        name: &Path,
        need: Need,
        writer: Option<u32>,
        only_looks: bool,
    ) -> Result<(), Objection> {
        let Some(origin) = self.origin.clone() else { return Ok(()) };
        let lists = need == Need::Listing;
        // The census has let this node's own file stand in for one that stayed, by its size and time.
        let stands_in = self.left_behind.kind_of(name) == Some(Kind::File)
            && need != Need::Way
            && name.symlink_metadata().is_ok_and(|status| status.is_file())
            && self.compared.insert(PathHash::of(name));
        let digest = stands_in.then(|| digest(name).ok()).flatten();
        let topic = Topic { path: name.into(), lists, digest };
        let may_lease = !lists && digest.is_none() && name.parent().is_some_and(Path::is_dir);
        let inquiry = Inquiry { origin: origin.clone(), topic, writer, may_lease };
        let testimony: Testimony = self.plan.agent.ask(&Request::Inquire(Box::new(inquiry)));
        let testimony = testimony.apart_from(site_of(root));
        if testimony.is_unlike_on(origin.node) {
            return Err(stayed(name, need));
        }
        if let Some(theirs) = writer.and_then(|it| testimony.with_member(it, PathHash::of(name))) {
            let is_harmless = match need {
                _ if only_looks => theirs == Found::at(name),
                Need::Way => theirs.is_none(),
                _ => false,
            };
            return if is_harmless { Ok(()) } else { Err(parted(name)) };
        }
        let mut binding: Vec<_> = testimony.binding(&origin, self.plan.member).collect();
        // What the census has counted, it has judged.
        binding.retain(|it| !it.is_staged() || !self.left_behind.has_counted(it.name, it.found));
        for step in way(root, name) {
            let hash = PathHash::of(step);
            for sighting in binding.extract_if(.., |it| it.name == hash) {
                let is_alike = match (sighting.found, Found::at(step)) {
                    (Found::Directory { .. }, Some(Found::Directory { .. })) => true,
                    (Found::Directory { mode }, None) if sighting.is_users => {
                        self.make_directory(step, mode)
                    }
                    (theirs, ours) => {
                        ours == Some(theirs)
                            || step == name && need == Need::Way && sighting.is_staged()
                    }
                };
                if !is_alike {
                    return Err(if sighting.is_staged() {
                        stayed(name, need)
                    } else {
                        parted(name)
                    });
                }
            }
        }
        // The rest lie in the directory that is being listed.
        let entries = lists.then(|| name.read_dir().ok()).flatten().into_iter().flatten().flatten();
        let here: HashSet<_> = entries.map(|entry| PathHash::of(&entry.path())).collect();
        let missing = binding.iter().filter(|it| it.is_users && !here.contains(&it.name));
        let missing: HashSet<_> = missing.map(|it| it.name).collect();
        if missing.is_empty() {
            self.shown.remove(&PathHash::of(name));
            return Ok(());
        }
        let mut written = testimony.written_in(name);
        let entries: Option<_> = missing.iter().map(|hash| written.remove(hash)).collect();
        self.listed = name.into();
        self.remote_entries = entries.ok_or_else(|| Objection::Stop(self.partial_listing()))?;
        self.shown.insert(PathHash::of(name), missing);
        Ok(())
    }

    /// What the listing that was just checked must show of other nodes.
    pub fn take_remote_entries(&mut self) -> Vec<RemoteEntry> {
        std::mem::take(&mut self.remote_entries)
    }

    /// Why the rank is stopped if it cannot.
    pub fn partial_listing(&self) -> String {
        format!(
            "it listed {:?}, part of which lies on another node since a move; \
             put that in the job's directory",
            self.listed
        )
    }

    fn has_shown(&self, name: &Path) -> bool {
        let names = name.parent().and_then(|parent| self.shown.get(&PathHash::of(parent)));
        names.is_some_and(|names| names.contains(&PathHash::of(name)))
    }

    fn make_directory(&mut self, path: &Path, mode: u32) -> bool {
        if DirBuilder::new().mode(mode).create(path).is_ok()
            && let Ok(status) = path.metadata()
        {
            self.note(path, Deed::Placed, identity(&status));
        }
        path.is_dir()
    }
}

pub fn met(name: &Path) -> Objection {
    Objection::Stop(format!(
        "it used {name:?}, and so has a rank that began on another node and now shares this one; \
         give each rank's temporary files names of their own"
    ))
}

fn parted(name: &Path) -> Objection {
    Objection::Stop(format!(
        "it used {name:?}, which a rank that began on its node has written, and that rank is now \
         on another; put that in the job's directory, or move them together"
    ))
}
