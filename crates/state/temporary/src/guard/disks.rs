//! Notes what a rank or any of its commands writes on the node's own disk, and stops one that looks for what a former
//! neighbour has written on another's. See [`DiskList`](crate::DiskList).

use std::collections::HashSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{
    is_cache, is_settings_folder, other_disk_path, other_disk_record, own_disk_record,
};
use causeway_watch::{AccessMode, Disk, Intent, Naming, is_unwritable};

use super::{Guard, Manifest, Objection, is_librarys};
use crate::agent::Request;
use crate::census::{Ledger, path_of, records};
use crate::counted::seal;

/// Past this many, names are listed and told again.
const REMEMBERED_MAX: usize = 4096;

#[derive(Default)]
pub struct Disks {
    /// The names that this keeper has listed, each with whether the host's other nodes were told.
    noted: HashSet<(PathBuf, bool)>,
    /// What the host's ranks have written on other nodes, and the directories that hold it.
    foreign: HashSet<PathBuf>,
    foreign_parents: HashSet<PathBuf>,
    /// How much of the node's list is in those.
    read_bytes: u64,
}

impl Disks {
    fn learn(&mut self, record: &[u8]) {
        if let Some(path) = other_disk_path(record).map(path_of) {
            self.foreign_parents.extend(path.parent().map(Into::into));
            self.foreign.insert(path.into());
        }
    }

    /// A ledger brings what the rank's earlier nodes were told.
    pub fn release(&mut self, manifest: &Manifest) {
        records(&manifest.0).for_each(|record| self.learn(record));
        // The rank may have new former neighbours.
        self.noted.retain(|(_, is_told)| !is_told);
    }
}

impl Guard {
    /// `other` is the second name of a call that has two.
    pub(super) fn before_disk_use(
        &mut self,
        call: &Naming,
        name: &Path,
        other: Option<&Path>,
    ) -> Result<(), Objection> {
        if self.writer.is_arriving() {
            return Ok(());
        }
        for path in [name].into_iter().chain(other) {
            if self.origin.is_some() && !self.plan.directories.see_to(path) {
                self.check_foreign(call, path)?;
                let replaces = call.intent == Intent::Overwrite
                    || matches!(call.intent, Intent::RenameTo(_)) && path != name;
                self.first_disks.check(call, path, replaces)?;
            }
        }
        let target = other.unwrap_or(name);
        let may_write = !matches!(
            call.intent,
            Intent::Look | Intent::List | Intent::Lock { .. } | Intent::Remove
        );
        match may_write && !self.plan.directories.see_to(target) {
            true => self.note_write(call, target),
            false => Ok(()),
        }
    }

    fn check_foreign(&mut self, call: &Naming, path: &Path) -> Result<(), Objection> {
        let news =
            self.plan.agent.disk_list().read_from(self.disks.read_bytes).map_err(|error| {
                Objection::Stop(format!(
                    "the list of its host's local files cannot be read: {error}"
                ))
            })?;
        self.disks.read_bytes += news.len() as u64;
        records(&news).for_each(|record| self.disks.learn(record));
        let Disks { foreign, foreign_parents, .. } = &self.disks;
        let is_missed = path.ancestors().any(|it| foreign.contains(it))
            || call.intent == Intent::List && foreign_parents.contains(path);
        if is_missed && !is_librarys(call) {
            return Err(Objection::Stop(format!(
                "it used {path:?}, where a rank that began beside it has written on another node's own disk; \
                 put that in the job's directory or under --files, or start the job with --ranks-per-host 1"
            )));
        }
        Ok(())
    }

    fn note_write(&mut self, call: &Naming, path: &Path) -> Result<(), Objection> {
        let (bytes, is_parted) = (path.as_os_str().as_bytes(), self.origin.is_some());
        let Some(parent) = path.parent().filter(|_| !is_cache(bytes)) else { return Ok(()) };
        if self.disks.noted.contains(&(path.into(), is_parted)) {
            return Ok(());
        }
        let disk = parent.metadata().and_then(|status| Disk::of(parent, status.dev()));
        if !matches!(disk, Ok(Some(_))) || is_librarys(call) || self.is_in_cache_home(call, path) {
            return Ok(());
        }
        let status = path.symlink_metadata().ok();
        let replaces = matches!(call.intent, Intent::RenameTo(_) | Intent::ExchangeWith(_));
        let writes = match (&status, &call.intent) {
            (None, Intent::Change | Intent::Write) => false,
            (Some(status), _) if !replaces => {
                let is_change = call.kind.opens() || call.intent == Intent::Write;
                status.is_file() && is_change && call.intent != Intent::Make && !is_unwritable(path)
            }
            _ => !(is_unwritable(parent) || call.is_for_directory && is_settings_folder(bytes)),
        };
        // Fortran opens its inputs so. The first write to one is shown too.
        let only_opens = status.is_some()
            && call.access == Some(AccessMode::ReadWrite)
            && call.intent != Intent::Overwrite;
        let tells = is_parted && !only_opens;
        if self.disks.noted.len() >= REMEMBERED_MAX {
            self.disks.noted.clear();
        }
        if !writes || !self.disks.noted.insert((path.into(), tells)) {
            return Ok(());
        }
        let record = own_disk_record(status.filter(|_| !replaces).as_ref().map(seal), bytes);
        // The agent's disk may be full, and a ledger needs none.
        let in_ledger = |error| Ledger::of(call.thread).ok_or(error)?.add(&record);
        self.plan.agent.disk_list().add(&record).or_else(in_ledger).map_err(|error| {
            Objection::Stop(format!("its write to {path:?} cannot be noted: {error}"))
        })?;
        if tells {
            let (member, record) = (self.plan.member, other_disk_record(bytes));
            self.plan.agent.ask::<()>(&Request::WritesOwnDisk { member, record });
        }
        Ok(())
    }

    /// A wrapper may have set the variable.
    fn is_in_cache_home(&self, call: &Naming, path: &Path) -> bool {
        let environment = fs::read(format!("/proc/{}/environ", call.thread)).unwrap_or_default();
        let own = records(&environment).filter_map(|it| it.strip_prefix(b"XDG_CACHE_HOME="));
        let homes = own.map(path_of).chain(self.plan.cache_home.as_ref().map(Path::new));
        homes.flat_map(fs::canonicalize).any(|home| path.starts_with(home))
    }
}
