//! Lets ranks that began with one shared disk stage a file there under one name, after some have left it.
//!
//! Each node has a copy of its own, a twin. They take [turns](super::turns).
//! A rank may read its twin only while all that have been written are equal. One that has none fetches a replica.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::Deed;
use causeway_watch::{CallKind, Intent, Naming};

use super::Guard;
use super::replicas::modified;
use super::turns::are_empty;
use crate::agent::Request;
use crate::counted::PathHash;
use crate::journal::identity;
use crate::left_behind::Need;
use crate::marks::Mark;
use crate::testimony::Found;
use crate::{Excerpt, Reading, Testimony};

/// The members that have written the name on other nodes, and what each has there.
type Twins = Vec<(u32, Found)>;

impl Guard {
    pub(super) fn is_on_shared_disk(&self, name: &Path) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.shared_site(name).is_some())
    }

    pub(super) fn is_twinned(&self, name: &Path) -> bool {
        self.is_on_shared_disk(name) && self.journal.has_mark(Mark::Twinned, name)
    }

    /// Asks the shared disk whether a file that has come with an image is twinned. No other node need know.
    pub(super) fn check_arrival(&self, name: &Path) -> io::Result<()> {
        if !self.is_on_shared_disk(name) || !self.journal.has_mark(Mark::Arrived, name) {
            return Ok(());
        }
        let testimony = self.ask_origin(name, None);
        if testimony.is_twinned() {
            self.journal.mark_twinned(name, testimony.any(|it| it.is_overlapped))?;
        }
        self.journal.clear_mark(Mark::Arrived, name);
        Ok(())
    }

    /// Marks the name if this call is to use a twin, or if another node knows it to have some. Says whether that is new.
    pub(super) fn begins_twinning(
        &self,
        call: &Naming,
        (name, need): (&Path, Need),
        writer: Option<u32>,
        testimony: &Testimony,
    ) -> bool {
        if !self.is_on_shared_disk(name) || self.is_twinned(name) {
            return false;
        }
        let (twins, ours) = (self.twins(name, testimony), Found::at(name));
        let is_current = twins.iter().all(|it| Some(it.1) == ours);
        let needs_twin = match call.intent {
            _ if twins.is_empty() || is_written_here(name, writer, testimony) => false,
            Intent::Look => !is_current && call.kind != CallKind::Status,
            // Fortran opens its inputs for writing too.
            Intent::Change | Intent::MakeOrChange => {
                !is_current || writer.is_some() || call.kind == CallKind::Truncation
            }
            _ => need == Need::Way,
        };
        (needs_twin || testimony.is_twinned()) && self.journal.set_mark(Mark::Twinned, name).is_ok()
    }

    pub(super) fn twins(&self, name: &Path, testimony: &Testimony) -> Twins {
        let written = self
            .made_by_kin(testimony)
            .filter(|it| it.name == PathHash::of(name) && it.is_written_file());
        written.filter_map(|it| Some((it.writer()?, it.found))).collect()
    }

    /// Whether the call can do here what it would on the shared disk.
    pub(super) fn uses_twin(
        &mut self,
        call: &Naming,
        (name, need): (&Path, Need),
        testimony: &Testimony,
    ) -> bool {
        let twins = self.twins(name, testimony);
        let Some(&(first, _)) = twins.first() else { return true };
        let record = self.status(name).and_then(|status| self.journal.author(name, &status));
        let writer = record.filter(|it| it.deed != Deed::Placed).map(|it| it.member);
        let is_written = is_written_here(name, writer, testimony);
        let is_borrowed = writer.is_some() && !is_written;
        let may_replicate = twins.len() == 1 && !is_written;
        match call.intent {
            Intent::RenameTo(_) if need == Need::Way => {
                let _ = may_replicate && self.uses_replica(call, (name, need), first);
                return true;
            }
            Intent::Look if self.is_current(name, &twins) => return true,
            Intent::Look if may_replicate && self.uses_replica(call, (name, need), first) => {
                return true;
            }
            Intent::Look if call.kind == CallKind::Status => {
                return self.describes_latest(call, name, is_written, (&twins, testimony));
            }
            Intent::Look | Intent::Change | Intent::MakeOrChange | Intent::Overwrite => {}
            _ => return need == Need::Vacancy && !self.is_free(name),
        }
        let needs_content = match call.kind {
            CallKind::Truncation => self.is_free(name) && call.intent == Intent::Change,
            CallKind::Open => true,
            _ => !is_written,
        };
        let may_fetch = is_borrowed || self.is_free(name);
        let must_fetch = needs_content && may_fetch && !self.is_current(name, &twins[..1]);
        if must_fetch && self.fetch(name, twins[0]).is_none() {
            return false;
        }
        if needs_content && !self.reconcile(name, &twins, testimony) && !are_empty(name, testimony)
        {
            return false;
        }
        if let Some(status) = self.status(name).filter(|_| may_fetch && call.intent != Intent::Look)
        {
            self.note(name, Deed::Made, identity(&status));
        }
        true
    }

    pub(super) fn is_current(&self, name: &Path, twins: &[(u32, Found)]) -> bool {
        twins.iter().all(|it| Some(it.1) == Found::at(name))
    }

    /// Whether all twins are equal. They then get the latest one's time, so that they are one version.
    fn reconcile(&self, name: &Path, twins: &Twins, testimony: &Testimony) -> bool {
        if self.is_current(name, twins) {
            return true;
        }
        let writers = BTreeSet::from_iter(twins.iter().map(|it| it.0));
        let times = writers.iter().filter_map(|&it| Some(testimony.status_with(it)?.modified()));
        let latest = times.chain(modified(name)).max();
        self.compare(name, name, (&Vec::from_iter(writers), latest)).is_some()
    }

    /// Answers a `stat`. As `cp` demands, the inode number is the one that the file will have once it is opened.
    fn describes_latest(
        &mut self,
        call: &Naming,
        name: &Path,
        is_written: bool,
        (twins, testimony): (&Twins, &Testimony),
    ) -> bool {
        let all: Option<Vec<_>> = twins.iter().map(|it| testimony.status_with(it.0)).collect();
        let Some(latest) = all.into_iter().flatten().max_by_key(|it| it.modified()) else {
            return false;
        };
        if is_written && modified(name) >= Some(latest.modified()) {
            return true;
        }
        let stand_in = match is_written {
            true => self.status(name),
            false => self.open_draft(name).and_then(|(file, _)| file.metadata().ok()),
        };
        let shown = stand_in.map(|it| latest.clone().with_inode(it.ino()));
        self.describes(call, name, shown.as_ref())
    }

    /// The file that is to become the name's next replica.
    fn open_draft(&self, name: &Path) -> Option<(File, PathBuf)> {
        let store = self.journal.make_store(name).ok()?;
        let path = store.join(format!("replica-{:016x}", PathHash::of(name).0));
        Some((File::options().create(true).append(true).open(&path).ok()?, path))
    }

    fn fetch(&mut self, name: &Path, (writer, version): (u32, Found)) -> Option<()> {
        let (mut draft, place) = self.open_draft(name)?;
        draft.lock().ok()?;
        // Another keeper may have been quicker.
        if Found::at(name) == Some(version) {
            return Some(());
        }
        let own = identity(&draft.metadata().ok()?);
        place.metadata().ok().filter(|it| identity(it) == own)?;
        draft.set_len(0).ok()?;
        let mut reading =
            Reading { origin: self.origin.clone()?, writer, path: name.into(), offset: 0 };
        let last = loop {
            let excerpt =
                self.plan.agent.ask::<Option<Excerpt>>(&Request::Read(reading.clone().into()))?;
            if excerpt.bytes.is_empty() {
                break excerpt;
            }
            draft.write_all(&excerpt.bytes).ok()?;
            reading.offset += excerpt.bytes.len() as u64;
        };
        draft.set_modified(last.modified).ok()?;
        Found::at(&place).filter(|&it| it == version)?;
        draft.set_permissions(Permissions::from_mode(last.mode & 0o777)).ok()?;
        self.left_behind.settle(name);
        self.replica_of = Some(writer);
        self.note(name, Deed::Replicated, own);
        self.replica_of = None;
        fs::rename(place, name).ok()
    }
}

/// Whether the file here is that of a rank on this node or disk, and neither a replica nor one that a mover has left.
pub(super) fn is_written_here(name: &Path, writer: Option<u32>, testimony: &Testimony) -> bool {
    writer.is_some_and(|it| testimony.with_member(it, PathHash::of(name)).is_none())
        && Found::at(name).is_some()
}
