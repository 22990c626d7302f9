//! Stops a rank that uses a name across a parting or a meeting: one that the ranks it began with, or a job script,
//! have a file under on another node, or under which a rank from elsewhere has a file here.

use std::collections::HashSet;
use std::fs::{DirBuilder, Metadata};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, JournalRecord};
use causeway_watch::{Amendment, Intent, Naming, RemoteEntry};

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
        // Its kin are stopped before they make a name that the rank has written, so its own files need no question.
        let is_in_doubt = match &status {
            Some(status) if status.is_dir() => {
                self.lists(call, name, need)
                    || self.owner_of(name).is_some()
                    || self.is_foreign_directory(name)
            }
            Some(_) if writer.is_none() => need != Need::Vacancy || reads(call, need),
            _ => writer != Some(self.plan.member),
        };
        let added = match is_in_doubt {
            true => self.inquire(call, (&root, name), need, writer)?,
            false => Vec::new(),
        };
        if need == Need::Listing {
            let is_needed = !added.is_empty() || self.has_foreign_names(name);
            self.listed = name.into();
            self.amendment = Some(Amendment::Listing { added, is_needed });
        }
        let makes_file = matches!(need, Need::Way | Need::Vacancy) && !call.is_for_directory;
        if makes_file && self.is_foreign_directory(name) { Err(met(name)) } else { Ok(()) }
    }

    /// Whether the call's outcome depends on the names in this directory.
    fn lists(&self, call: &Naming, name: &Path, need: Need) -> bool {
        let is_filled = || name.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        !self.is_common(name)
            && (need == Need::Listing
                || call.intent == Intent::Remove && !name.is_symlink() && is_filled())
    }

    /// Whether a stranger's file is still what the rank's own image held. If so, nobody may change it from here on,
    /// since the rank may keep it open.
    fn share(&self, name: &Path, status: &Metadata) -> bool {
        self.brought.get(&PathHash::of(name)) == Some(&(identity(status), version(status)))
            && self.journal.mark_shared(name, status).is_ok()
    }

    /// What other nodes have under the name. `writer` has written the file that has it here.
    fn hear(
        &mut self,
        call: &Naming,
        (root, name): (&Path, &Path),
        need: Need,
        (origin, writer): (&Origin, Option<u32>),
    ) -> Testimony {
        let is_directory = name.symlink_metadata().is_ok_and(|status| status.is_dir());
        let lists = is_directory && self.lists(call, name, need);
        // The census has let this node's own file stand in for one that stayed, by its size and time.
        let stands_in = self.left_behind.kind_of(name) == Some(Kind::File)
            && reads(call, need)
            && name.symlink_metadata().is_ok_and(|status| status.is_file())
            && self.compared.insert(PathHash::of(name));
        let digest = stands_in.then(|| digest(name).ok()).flatten();
        let has_way = name.parent().is_some_and(Path::is_dir);
        let request = Request::Inquire(Box::new(Inquiry {
            origin: origin.clone(),
            topic: Topic { path: name.into(), lists, digest },
            writer: if is_directory { self.owner_of(name).filter(|_| !lists) } else { writer },
            needs_origin: reads(call, need) || is_directory || !has_way,
            may_lease: !lists && digest.is_none() && has_way,
        }));
        let ask =
            |this: &Self| this.plan.agent.ask::<Testimony>(&request).apart_from(site_of(root));
        let makes = matches!(need, Need::Way | Need::Vacancy);
        let mut testimony =
            if makes && !is_directory { self.claim((call.thread, name), ask) } else { ask(self) };
        if lists {
            self.sweep_in(name, &testimony);
        }
        if need != Need::Listing && self.sweep(name, &testimony) && makes && is_directory {
            testimony = self.claim((call.thread, name), ask);
        }
        testimony
    }

    /// Gives what a listing must show of other nodes.
    fn inquire(
        &mut self,
        call: &Naming,
        (root, name): (&Path, &Path),
        need: Need,
        writer: Option<u32>,
    ) -> Result<Vec<RemoteEntry>, Objection> {
        let Some(origin) = self.origin.clone() else { return Ok(Vec::new()) };
        let (lists, testimony) =
            (need == Need::Listing, self.hear(call, (root, name), need, (&origin, writer)));
        if testimony.is_unlike_on(origin.node) {
            return Err(stayed(name, need));
        }
        let ours = Found::at(name);
        let theirs = ours.and(writer).and_then(|it| testimony.with_member(it, PathHash::of(name)));
        if let Some(theirs) = theirs {
            let is_harmless = match need {
                _ if matches!(call.intent, Intent::Look | Intent::List) => theirs == ours,
                Need::Way => theirs.is_none(),
                Need::Vacancy => theirs.is_some() && !reads(call, need),
                _ => false,
            };
            return if is_harmless { Ok(Vec::new()) } else { Err(parted(name)) };
        }
        let discards = need == Need::Way || call.intent == Intent::Remove;
        let mut binding: Vec<_> = testimony.binding(&origin, self.plan.member).collect();
        // What the census has counted, it has judged.
        binding.retain(|it| !it.is_staged() || !self.left_behind.has_counted(it.name, it.found));
        for step in way(root, name) {
            let hash = PathHash::of(step);
            for sighting in binding.extract_if(.., |it| it.name == hash) {
                let is_alike = match (sighting.found, Found::at(step)) {
                    (Found::Directory { .. }, Some(Found::Directory { .. })) => {
                        !self.is_foreign_directory(step) || self.mark(step, true).is_ok()
                    }
                    (Found::Directory { mode }, None) if sighting.is_users => {
                        self.make_directory(step, mode, sighting.owner())
                    }
                    // Its writer would go on with a file that should be gone.
                    _ if step == name && discards => sighting.is_staged(),
                    (theirs, ours) => ours == Some(theirs),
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
        let shown = entries.filter(|entry| self.is_visible(&entry.path()));
        let here: HashSet<_> = shown.map(|entry| PathHash::of(&entry.path())).collect();
        let missing = binding.iter().filter(|it| it.is_users && !here.contains(&it.name));
        let missing: HashSet<_> = missing.map(|it| it.name).collect();
        if missing.is_empty() || !lists {
            return Ok(Vec::new());
        }
        let mut written = testimony.written_in(name);
        let entries: Option<_> = missing.iter().map(|hash| written.remove(hash)).collect();
        self.listed = name.into();
        entries.ok_or_else(|| Objection::Stop(self.partial_listing()))
    }

    /// For the call that was just checked.
    pub fn take_amendment(&mut self) -> Option<Amendment> {
        self.amendment.take()
    }

    /// Why the rank is stopped if its listing cannot be amended.
    pub fn partial_listing(&self) -> String {
        format!(
            "it listed {:?}, part of which lies on another node since a move; \
             put that in the job's directory",
            self.listed
        )
    }

    /// It stays its owner's, and so goes when that has removed its own.
    fn make_directory(&mut self, path: &Path, mode: u32, owner: Option<u32>) -> bool {
        if DirBuilder::new().mode(mode).create(path).is_ok()
            && let Ok(status) = path.metadata()
        {
            self.note_for(owner.unwrap_or(self.plan.member), path, Deed::Placed, identity(&status));
        }
        path.is_dir()
    }
}

/// Whether the call uses what the name holds, and does not only replace it, remove it or want it free.
fn reads(call: &Naming, need: Need) -> bool {
    need == Need::Content && call.intent != Intent::Remove || call.intent == Intent::MakeOrChange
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
