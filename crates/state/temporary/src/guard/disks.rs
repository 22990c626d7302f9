//! Notes what a rank or any of its commands writes on the node's own disk.
//! See [`DiskList`](crate::DiskList).

use std::collections::HashSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{is_cache, is_settings_folder, own_disk_record};
use causeway_watch::{AccessMode, Disk, Intent, Naming, is_unwritable};

use super::foreign_writes::ForeignWrites;
use super::{Guard, Manifest, Objection, is_librarys, takes_name};
use crate::census::{Ledger, path_of, records};
use crate::counted::seal;

/// Past this many, names are listed and told again.
const REMEMBERED_MAX: usize = 4096;

#[derive(Default)]
pub struct Disks {
    /// The names that this keeper has listed, each with whether the host's other nodes were told.
    noted: HashSet<(PathBuf, bool)>,
    pub foreign: ForeignWrites,
}

impl Disks {
    pub fn release(&mut self, manifest: &Manifest) {
        self.foreign.release(manifest);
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
                self.disks.foreign.check(&self.plan, call, path)?;
                let replaces = call.intent == Intent::Overwrite
                    || matches!(call.intent, Intent::RenameTo(_)) && path != name;
                self.disks.foreign.take_own_news().for_each(|it| self.first_disks.settle(&it));
                self.first_disks.check(call, path, replaces)?;
                self.first_disks.check_namesake(call, path)?;
                self.ask_first_disk(call, path, replaces)?;
            }
        }
        if self.origin.is_some() && takes_name(call) && !self.plan.directories.see_to(name) {
            self.tell_of_removal(call, name)?;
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

    /// Another node may have a copy of the same input, and this node's other ranks may have it in their inventory.
    fn tell_of_removal(&mut self, call: &Naming, path: &Path) -> Result<(), Objection> {
        let (Ok(status), Some(parent)) = (path.symlink_metadata(), path.parent()) else {
            return Ok(());
        };
        let is_inventoried = self.first_disks.has(path);
        let is_told = self.disks.foreign.is_written_here(path)
            || !is_inventoried && self.disks.noted.contains(&(path.into(), true));
        let is_own = || matches!(Disk::of(parent, status.dev()), Ok(Some(_)));
        if is_told || is_cache(path.as_os_str().as_bytes()) || !is_own() {
            return Ok(());
        }
        let is_filled = || path.read_dir().is_ok_and(|mut names| names.next().is_some());
        let fails = is_unwritable(parent)
            || call.intent == Intent::Remove
                && (status.is_dir() != call.is_for_directory || status.is_dir() && is_filled());
        if fails || is_librarys(call) || self.is_in_cache_home(call, path) {
            return Ok(());
        }
        if is_inventoried && !status.is_dir() {
            self.disks.foreign.list(&self.plan, path, None)?;
        }
        self.disks.foreign.tell_of_write(&self.plan, call, path)
    }

    fn note_write(&mut self, call: &Naming, path: &Path) -> Result<(), Objection> {
        let (bytes, is_parted) = (path.as_os_str().as_bytes(), self.origin.is_some());
        let Some(parent) = path.parent().filter(|_| !is_cache(bytes)) else { return Ok(()) };
        // Each `mkdir` of a new name must learn whether it has won.
        let is_mkdir = call.is_for_directory && call.intent == Intent::Make;
        if !is_mkdir && self.disks.noted.contains(&(path.into(), is_parted)) {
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
        if !writes {
            return Ok(());
        }
        if self.disks.noted.insert((path.into(), tells && !is_mkdir)) {
            self.list_write(call, path, status.filter(|_| !replaces).as_ref().map(seal))?;
        }
        match (tells, is_mkdir) {
            (false, _) => Ok(()),
            (true, false) => self.disks.foreign.tell_of_write(&self.plan, call, path),
            (true, true) => self.disks.foreign.before_mkdir(&self.plan, call, path),
        }
    }

    fn list_write(&self, call: &Naming, path: &Path, seal: Option<u64>) -> Result<(), Objection> {
        let record = own_disk_record(seal, path.as_os_str().as_bytes());
        // The agent's disk may be full, and a ledger needs none.
        let in_ledger = |error| Ledger::of(call.thread).ok_or(error)?.add(&record);
        self.plan.agent.disk_list().add(&record).or_else(in_ledger).map_err(|error| {
            Objection::Stop(format!("its write to {path:?} cannot be noted: {error}"))
        })
    }

    /// A wrapper may have set the variable.
    pub(super) fn is_in_cache_home(&self, call: &Naming, path: &Path) -> bool {
        let environment = fs::read(format!("/proc/{}/environ", call.thread)).unwrap_or_default();
        let own = records(&environment).filter_map(|it| it.strip_prefix(b"XDG_CACHE_HOME="));
        let homes = own.map(path_of).chain(self.plan.cache_home.as_ref().map(Path::new));
        homes.flat_map(fs::canonicalize).any(|home| path.starts_with(home))
    }
}
