//! Stops a rank that uses a name across a parting or a meeting: one that the ranks it began with, or a job script,
//! have a file under on another node, or under which a rank from elsewhere has a file here.

mod directories;

use std::collections::HashSet;
use std::fs::Metadata;
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, JournalRecord, Site};
use causeway_watch::{Amendment, CallKind, Intent, Naming, RemoteEntry, RemoteStatus};
use rustix::io::Errno;

use super::twins::is_written_here;
use super::{Guard, Objection, stayed};
use crate::Origin;
use crate::agent::Inquiry;
use crate::counted::{Kind, PathHash, version};
use crate::journal::identity;
use crate::left_behind::Need;
use crate::marks::Mark;
use crate::origin::{site_number, site_of};
use crate::testimony::{Found, Interest, Sighting, Testimony, Topic, digest, way};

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
        self.sweep_directories(name, need);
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
        self.check_arrival(name).map_err(|_| parted(name))?;
        // Its kin are stopped before they make a name that the rank has written, so its own files need no question.
        let is_in_doubt = match &status {
            Some(status) if status.is_dir() => {
                need == Need::Listing && !self.is_common(name) || self.is_foreign_directory(name)
            }
            Some(_) if self.is_twinned(name) => true,
            Some(_) if writer.is_none() => need != Need::Vacancy || reads(call, need),
            _ => writer != Some(self.plan.member),
        };
        let added = match is_in_doubt {
            true => self.inquire(call, (&root, name), need, writer)?,
            false => Vec::new(),
        };
        if let Intent::RenameTo(new) | Intent::RenameToFree(new) | Intent::ExchangeWith(new) =
            &call.intent
            && need == Need::Content
            && self.status(name).is_some_and(|status| status.is_dir())
        {
            self.with_sharers(name, |this| this.before_renaming_directory(name, new))?;
        }
        if need == Need::Listing {
            let is_needed = !added.is_empty() || self.has_foreign_names(name);
            self.listed = name.into();
            self.amendment = Some(Amendment::Listing { added, is_needed });
        }
        let makes_file = matches!(need, Need::Way | Need::Vacancy) && !call.is_for_directory;
        if makes_file && self.is_foreign_directory(name) { Err(met(name)) } else { Ok(()) }
    }

    /// That of the temporary directory which holds this name.
    pub(super) fn site(&self, name: &Path) -> Option<Site> {
        site_of(self.plan.directories.root_of(name)?)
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
        name: &Path,
        need: Need,
        (origin, writer): (&Origin, Option<u32>),
    ) -> Testimony {
        let is_directory = name.symlink_metadata().is_ok_and(|status| status.is_dir());
        let lists = need == Need::Listing;
        // The census has let this node's own file stand in for one that stayed, by its size and time.
        let stands_in = self.left_behind.kind_of(name) == Some(Kind::File)
            && reads(call, need)
            && name.symlink_metadata().is_ok_and(|status| status.is_file())
            && self.compared.insert(PathHash::of(name));
        let digest = stands_in.then(|| digest(name).ok()).flatten();
        let is_rename = matches!(
            call.intent,
            Intent::RenameTo(_) | Intent::RenameToFree(_) | Intent::ExchangeWith(_)
        );
        let is_tree = is_rename && (is_directory || call.path.is_dir());
        let writes = !matches!(call.intent, Intent::Look | Intent::List | Intent::Remove);
        let is_twinned = !is_directory && self.is_twinned(name);
        let notice = (writes || is_twinned).then(|| self.notice(name, is_tree)).flatten();
        let topic = Topic {
            digest,
            interest: is_twinned
                .then(|| Interest::Twin { is_overlapped: self.is_overlapped(name) }),
            ..self.topic(name, lists)
        };
        let has_way = name.parent().is_some_and(Path::is_dir);
        let inquiry = Inquiry {
            origin: origin.clone(),
            topic,
            writer: writer.filter(|_| !is_twinned),
            needs_origin: reads(call, need)
                || is_directory
                || !has_way
                || self.is_left_to_writer(call, name),
            may_lease: !lists && digest.is_none() && has_way && !is_twinned,
            is_urgent: has_way && call.intent == Intent::Make && !call.is_for_directory,
        };
        let ask = |this: &Self| this.ask_after(notice.clone(), inquiry.clone());
        let makes_file = matches!(need, Need::Way | Need::Vacancy) && !call.is_for_directory;
        let takes_turn = is_twinned && writes && call.kind.opens();
        let (claim, testimony) = match makes_file && !is_directory || takes_turn {
            true => self.claim(name, false, ask, |_, _| false),
            false => (None, ask(self)),
        };
        self.claims.extend(claim.map(|claim| claim.for_call_of(call.thread)));
        if lists {
            self.sweep_in(name, &testimony)
        } else {
            self.sweep(name, &testimony)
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
        let hear = |this: &mut Self| this.hear(call, name, need, (&origin, writer));
        let (lists, mut testimony) = (need == Need::Listing, hear(self));
        if testimony.is_unlike_on(origin.node) {
            return Err(stayed(name, need));
        } else if self.begins_twinning(call, (name, need), writer, &testimony) {
            self.withdraw_claims(call.thread);
            testimony = hear(self);
        }
        let testimony = self.await_turn(call, name, testimony, hear).ok_or_else(|| parted(name))?;
        if reads(call, need) && call.kind != CallKind::Status && self.has_diverged(name, &testimony)
        {
            return Err(parted(name));
        }
        if self.is_twinned(name) {
            self.check_leavers(call, (name, need), &testimony)?;
        }
        let ours = Found::at(name);
        let theirs = ours.and(writer).and_then(|it| testimony.with_member(it, PathHash::of(name)));
        let only_looks = matches!(call.intent, Intent::Look | Intent::List);
        let may_replace = !only_looks || call.kind != CallKind::Status && self.is_twinned(name);
        let absent = theirs.and(writer).filter(|_| may_replace);
        let is_posted = absent.is_none_or(|it| self.journal.post_absent(it, &origin, name).is_ok());
        // A removal must work on a full disk.
        if testimony.lacks_notices || !is_posted && call.intent != Intent::Remove {
            return Err(Objection::Stop(format!(
                "it used {name:?}, and the shared disk that it began with cannot record who has \
                 that name; free space there, or put that in the job's directory"
            )));
        }
        let is_written = |it: &&Sighting| it.name == PathHash::of(name) && it.is_written_file();
        let other = testimony.binding(&origin, self.plan.member).find(is_written);
        let others_writer = other.and_then(Sighting::writer);
        // Once its writer has ended, no snapshot holds it.
        let has_gone = testimony.is_whole_on(origin.node)
            && self.left_behind.site_of_written(name).is_some_and(|site| origin.has_site(site));
        let is_known =
            others_writer.map_or(has_gone, |writer| testimony.seats.contains_key(&writer));
        if !is_known && need != Need::Way && self.is_left_to_writer(call, name) {
            return Err(stayed(name, need));
        }
        if call.intent == Intent::Remove
            && !call.is_for_directory
            && (theirs.is_some() || other.is_some())
        {
            if self.with_sharers(name, |this| this.remove_elsewhere(name, false, &testimony))
                && ours.is_none()
            {
                self.amendment = Some(Amendment::Outcome(Ok(())));
            }
            return Ok(Vec::new());
        }
        let mut binding: Vec<_> = testimony.binding(&origin, self.plan.member).collect();
        // What the census has counted, it has judged.
        binding.retain(|it| !it.is_staged() || !self.left_behind.has_counted(it.name, it.found));
        let only_describes = call.kind == CallKind::Status
            && self.is_on_shared_disk(name)
            && !is_written_here(name, writer, &testimony);
        if other.is_some() && (only_describes || self.is_twinned(name)) {
            binding.retain(|it| it.name != PathHash::of(name));
            self.check_way(call, (root, name), need, &mut binding, None)?;
            let is_served = self.uses_twin(call, (name, need), &testimony);
            return if is_served { Ok(Vec::new()) } else { Err(parted(name)) };
        } else if writer == Some(self.plan.member) {
            return Ok(Vec::new());
        }
        let is_current = call.intent == Intent::Look && theirs == Some(ours);
        let status = others_writer.and_then(|writer| testimony.status_with(writer));
        if let Some(writer) = others_writer.filter(|_| !is_current)
            && name.parent().is_some_and(Path::is_dir)
            && self.uses_replica(call, (name, need), writer)
        {
            return Ok(Vec::new());
        } else if let Some(theirs) = theirs {
            let is_harmless = match need {
                _ if matches!(call.intent, Intent::Look | Intent::List) => {
                    theirs == ours || self.describes(call, name, status)
                }
                Need::Way => theirs.is_none(),
                Need::Vacancy => theirs.is_some() && !reads(call, need),
                _ => false,
            };
            return if is_harmless { Ok(Vec::new()) } else { Err(parted(name)) };
        }
        self.check_way(call, (root, name), need, &mut binding, status)?;
        // Others may open their equal copies for writing too, as they would a lock file, and take those for their own.
        if ours.is_some() && call.kind.opens() && call.intent != Intent::Look {
            let marked = self.journal.set_mark(Mark::Locked, name);
            if marked.is_err() && other.is_some() {
                return Err(parted(name));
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

    /// Takes the sightings of the name and its directories out of `binding`, and copies the directories that are not here.
    fn check_way(
        &mut self,
        call: &Naming,
        (root, name): (&Path, &Path),
        need: Need,
        binding: &mut Vec<&Sighting>,
        status: Option<&RemoteStatus>,
    ) -> Result<(), Objection> {
        let discards = need == Need::Way || call.intent == Intent::Remove;
        for step in way(root, name) {
            let hash = PathHash::of(step);
            for sighting in binding.extract_if(.., |it| it.name == hash) {
                let is_alike = match (sighting.found, Found::at(step)) {
                    (Found::Directory { .. }, Some(Found::Directory { .. }))
                        if !self.is_foreign_directory(step) =>
                    {
                        true
                    }
                    (Found::Directory { .. }, _)
                        if step == name && call.is_for_directory && call.intent == Intent::Make =>
                    {
                        self.amendment = Some(Amendment::Outcome(Err(Errno::EXIST.into())));
                        true
                    }
                    (Found::Directory { mode }, None | Some(Found::Directory { .. }))
                        if sighting.is_users =>
                    {
                        self.copy_directory(step, mode, sighting).is_ok()
                    }
                    // Its writer would go on with a file that should be gone.
                    _ if step == name && discards => sighting.is_staged(),
                    (theirs, ours) => {
                        ours == Some(theirs)
                            || step == name
                                && sighting.is_written_file()
                                && self.describes(call, name, status)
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
        Ok(())
    }

    /// Answers a `stat` with what the file's writer has, as `rm` needs it.
    pub(super) fn describes(
        &mut self,
        call: &Naming,
        name: &Path,
        file: Option<&RemoteStatus>,
    ) -> bool {
        let is_enough =
            |it: &&RemoteStatus| call.kind == CallKind::Status && !(call.follows && it.is_link());
        let directory = name.parent().filter(|it| it.is_dir());
        let Some((file, directory)) = file.filter(is_enough).zip(directory) else { return false };
        self.amendment =
            Some(Amendment::Status { directory: directory.into(), file: file.clone() });
        true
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

pub fn parted(name: &Path) -> Objection {
    Objection::Stop(format!(
        "it used {name:?}, which a rank that began on its node has written, or one that began with \
         the same disk, and that rank is now on another; put that in the job's directory, or move them together"
    ))
}
