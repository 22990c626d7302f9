//! Puts an image's temporary files on its target.

use std::ops::Range;

use rustix::fs;

use super::{Name, TemporaryFiles, is_listed, kind};
use crate::list::List;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, Lossy, PathText};
use crate::temporary::journal::{self, Deed};
use crate::temporary::ledger::Entry;
use crate::temporary::placing::{self, Original, Stamp};
use crate::temporary::roots::{self, Site};

impl TemporaryFiles {
    /// Makes the target's temporary directories show the files as they were. Only versions that the
    /// process itself left there are replaced or removed, unless this `is_rollback`: then it may have gone on
    /// from this image, and left any version.
    pub fn restore(&self, is_rollback: bool) -> Result<(), Failure> {
        let records = self.records.distinct()?;
        let is_listed = |entry, stamp: &[u8], path: &[u8]| is_listed(&records, entry, stamp, path);
        // Backwards, what is in a directory comes before it.
        for record in records.iter().rev() {
            let version = Entry::Version.of(record).and_then(Stamp::split);
            let input = Entry::Input.of(record).and_then(Stamp::split);
            let removed = input.filter(|(_, path)| is_listed(Entry::Removed, b"", path));
            if let Some((stamp, path)) = version.or(removed).filter(|it| !self.carries(it.1)) {
                placing::remove(path, stamp);
            }
        }
        let changed = self.changed_here()?;
        for name in self.carried() {
            let (path, content) =
                (&self.bytes[name.path.clone()], &self.bytes[name.content.clone()]);
            let is_undone = is_rollback && (name.is_written() || changed.contains(&name.path));
            // The original of an input stays as others have left it.
            let is_original = || {
                let is_there = || fs::lstat(PathText::from_bytes(path).as_c_str()).is_ok();
                let counts = if is_rollback { is_there() } else { name.entry == Entry::Offered };
                counts && name.site == Site::around(path)
            };
            if !is_undone
                && !name.is_written()
                && (is_original() || placing::holds_just(path, content))
            {
                continue;
            }
            let is_ours = |stamp: &Stamp| {
                let kinds = [Entry::Version, Entry::Input];
                is_undone || kinds.into_iter().any(|entry| is_listed(entry, stamp.bytes(), path))
            };
            let original = Original {
                status: &name.status,
                content,
                attributes: &self.bytes[name.attributes.clone()],
                same_as: name.same_as.clone().map(|first| &self.bytes[first]),
            };
            let placed = placing::place(path, &original, is_ours);
            // The keeper stops a rank that comes to want an offered file that could not be put here.
            if name.entry != Entry::Offered {
                placed.or_cannot(format_args!(
                    "put its temporary file {} on the target",
                    Lossy(path)
                ))?;
            }
        }
        // Until now these had to be writable, and each new name in them changed their times.
        for name in self.carried().rev().filter(|it| it.is_written() && kind(&it.status).is_dir()) {
            placing::finish_directory(&self.bytes[name.path.clone()], &name.status);
        }
        Ok(())
    }

    /// The paths of the inputs that the job has changed or removed on this node.
    fn changed_here(&self) -> Result<List<Range<usize>>, Failure> {
        let (mut changed, mut outcome) = (List::new(), Ok(()));
        journal::each_here(|record, _| {
            let input = self.find(record.path).filter(|name| !name.is_written());
            if let Some(name) = input.filter(|_| record.deed != Deed::Placed) {
                outcome = outcome.and_then(|()| changed.push(name.path.clone()));
            }
        });
        outcome.map(|()| changed)
    }

    /// Tells the keeper which files the image holds. Call this last before the process runs on.
    pub fn announce(&self, token: u32) -> Result<(), Failure> {
        let is_in_place = |name: &&Name| {
            let path = &self.bytes[name.path.clone()];
            name.entry != Entry::Offered
                || placing::has_stamp(path, Stamp::of(&name.status).bytes())
        };
        let held = self.carried().filter(is_in_place).map(|name| {
            let entry = if name.is_written() { Entry::HeldOutput } else { Entry::HeldInput };
            (entry, &self.bytes[name.path.clone()])
        });
        if roots::are_known() { self.records.announce(token, held) } else { Ok(()) }
    }
}
