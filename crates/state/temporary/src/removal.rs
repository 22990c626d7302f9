//! Removes a name on this node, for a rank that removes it on another and began with some of the ranks here.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, JournalRecord, Site};
use serde::{Deserialize, Serialize};

use crate::origin::{site_number, site_of};
use crate::testimony::way;
use crate::{Journal, Origin};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    pub origin: Origin,
    pub member: u32,
    pub timeline: u32,
    pub path: OsString,
    pub is_directory: bool,
    /// Whether the origin has it, which must then be asked even if all those ranks have left.
    pub is_on_origin: bool,
    /// The remover's own. A node that shares it has nothing to do.
    pub site: Option<Site>,
}

impl Journal {
    /// The keepers and the agent of a node make and remove directories in turn.
    pub(crate) fn take_turn(&self, name: &Path) -> Option<File> {
        let store = File::open(self.make_store(name).ok()?).ok()?;
        store.lock().ok().map(|()| store)
    }

    /// Removes only what the journal gives to the rank's kin, and follows no link. Of those, the `seated` are
    /// on this node. Says whether it has removed the name.
    pub fn remove_for(&self, removal: &Removal, seated: &BTreeSet<u32>) -> bool {
        let path = Path::new(&removal.path);
        let Some(root) = self.root_of(path).filter(|&root| root != path) else { return false };
        let is_directory =
            |step: &Path| self.reach(step).symlink_metadata().is_ok_and(|it| it.is_dir());
        let is_plain = way(root, path).into_iter().all(|step| {
            step.file_name().is_some()
                && is_directory(step) == (step != path || removal.is_directory)
        });
        if !is_plain || site_of(&self.reach(root)) == removal.site {
            return false;
        }
        let _turn = self.take_turn(path);
        self.remove_tree(path, (removal, site_number(removal.origin.site(root))), seated)
    }

    fn remove_tree(
        &self,
        path: &Path,
        (removal, origin): (&Removal, u64),
        seated: &BTreeSet<u32>,
    ) -> bool {
        let here = self.reach(path);
        let Ok(status) = here.symlink_metadata() else { return false };
        let Some(record) = self.author(path, &status) else { return false };
        let is_kins = removal.origin.kin.contains(&record.member);
        if !status.is_dir() {
            // In a directory, these are a mover's old versions and copies of inputs.
            let is_spare = match record.deed {
                _ if !removal.is_directory => true,
                Deed::Placed => record.origin != 0,
                _ => !seated.contains(&record.member),
            };
            if is_kins && record.deed != Deed::Placed && !seated.contains(&record.member) {
                let _ = self.post_absent(record.member, &removal.origin, path);
            }
            return is_kins
                && is_spare
                && self.note_removal(path, record, fs::remove_file(here).is_ok());
        }
        let users = self.users(path, &status, removal.timeline);
        let Some(users) = users.filter(|users| users.get(origin).unwrap_or(is_kins)) else {
            return false;
        };
        for entry in here.read_dir().into_iter().flatten().flatten() {
            self.remove_tree(&path.join(entry.file_name()), (removal, origin), seated);
        }
        if users.has_others(origin, (!is_kins).then_some(record.origin)) {
            return users.set(origin, false).is_ok();
        }
        self.note_removal(path, record, fs::remove_dir(here).map(|()| users.discard()).is_ok())
    }

    /// As after a keeper's own removal, the record of a file that was older than the watch stays.
    fn note_removal(&self, path: &Path, record: JournalRecord, has_gone: bool) -> bool {
        if has_gone && record.deed != Deed::Changed {
            self.erase(path);
        }
        has_gone
    }
}
