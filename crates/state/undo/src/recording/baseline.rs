//! The open inputs of ranks that run ahead of a snapshot's mark.
//!
//! The mark's interval notes such a file only afterwards, and reads are not seen. So a *baseline* is taken before any of
//! those ranks runs on. A file that has changed by the time of its note may have given them another answer.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::Path;

use causeway_access::{Answer, Original, Question, Records, Version};
use causeway_watch::{Found, is_local};
use causeway_wire::{SnapshotId, Timeline};
use serde::{Deserialize, Serialize};

use crate::base::identity::Volumes;
use crate::base::looks;
use crate::base::notes::Notes;
use crate::base::scope::{UndoScope, is_on_a_hosts_disk};
use crate::base::store::{Store, StoreHead};

/// Each regular file among some inputs, as one host found it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Baseline(Vec<(OsString, Version)>);

/// An input that is no longer as its baseline has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedAhead(OsString);

/// A job's stores, each with its device.
struct StoreDevices(Vec<(Store, u64)>);

impl StoreDevices {
    fn of(scope: &UndoScope) -> io::Result<Self> {
        let with_device = |directory| {
            let store = Store { directory };
            Found::at(store.root().into()).map(|root| (store, root.device()))
        };
        scope.stores().0.into_iter().map(with_device).collect::<io::Result<_>>().map(Self)
    }

    /// Gives what a name stands for, and the store that has the records of its changes: the one on its disk, or else
    /// the first.
    fn look(&self, name: &Path) -> io::Result<(&Store, Answer)> {
        let found = looks::look(name)?;
        let beside =
            self.0.iter().find(|(_, device)| Some(*device) == found.as_ref().map(Found::device));
        let (store, device) = beside.or(self.0.first()).ok_or(io::ErrorKind::NotFound)?;
        let Some(found) = found else { return Ok((store, Answer::Absent)) };
        let mut answer =
            looks::answer(&found, Volumes::new(*device).identify(&found, name), store, 0);
        if let Answer::File(version) = &mut answer
            && !looks::is_large(&found)
        {
            version.hash = looks::hash(&found.path, version.size);
        }
        Ok((store, answer))
    }
}

impl Baseline {
    /// It fails unless the job's changes are being recorded, since those could not be told from others'.
    pub fn take(scope: &UndoScope, names: impl IntoIterator<Item = OsString>) -> io::Result<Self> {
        let inputs =
            Vec::from_iter(names.into_iter().filter(|name| scope.may_be_input(name.as_ref())));
        if inputs.is_empty() {
            return Ok(Self::default());
        }
        let (stores, mut files) = (StoreDevices::of(scope)?, Vec::new());
        for name in inputs {
            if let (_, Answer::File(version)) = stores.look(name.as_ref())? {
                files.push((name, version));
            }
        }
        for (store, _) in stores.0.iter().filter(|_| !files.is_empty()) {
            let head = StoreHead::read(&File::open(store.head_path())?)?;
            head.and_then(|it| it.snapshot).ok_or(io::ErrorKind::NotFound)?;
        }
        Ok(Self(files))
    }

    /// For a node, of the files that the console cannot reach. See
    /// [`note_open_on_own_disk`](crate::recording::own_disk::note_open_on_own_disk).
    pub fn on_own_disk(scope: &UndoScope, mut names: Vec<OsString>) -> io::Result<Self> {
        names.retain(|name| {
            !scope.roots.is_empty()
                && Found::named(name.into())
                    .is_ok_and(|it| is_on_a_hosts_disk(scope, name.as_ref(), &it))
        });
        Self::take(scope, names)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&OsString) -> bool) {
        self.0.retain(|(name, _)| is_wanted(name));
    }

    /// On the host that took it, once the files have been noted in the mark's interval.
    pub fn changes(self, scope: &UndoScope) -> io::Result<Vec<ChangedAhead>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let (stores, mut changed) = (StoreDevices::of(scope)?, Vec::new());
        for (name, then) in self.0 {
            let (_, now) = stores.look(name.as_ref())?;
            if !matches!(now, Answer::File(it) if it.file == then.file)
                || !Question::Contents.is_same(&Answer::File(then), &now)
            {
                changed.push(ChangedAhead(name));
            }
        }
        Ok(changed)
    }
}

impl ChangedAhead {
    /// For the console. Rules a rollback to the snapshot out, unless the file is a feed or the job's own output: one that
    /// it has changed in the interval before the mark or after. Such a file gives no noted answers at other times either.
    pub fn note(
        &self,
        scope: &UndoScope,
        timeline: Timeline,
        snapshot: SnapshotId,
    ) -> io::Result<()> {
        let (stores, name) = (StoreDevices::of(scope)?, self.0.as_ref());
        let (store, now) = stores.look(name)?;
        let opened = store.interval(timeline, snapshot);
        let before = store.intervals()?.0.into_iter().rfind(|it| it.snapshot < snapshot);
        for interval in before.into_iter().chain([opened.clone()]) {
            if !is_local(&store.directory) {
                // This makes the host forget which records it did not find.
                Found::named(interval.directory.clone())?;
            }
            let mut notes = Notes::new(interval);
            let is_renamed = matches!(notes.original(name)?, Some(Original::File(_)));
            if notes.is_own(name, &now)? || is_renamed {
                return Ok(());
            }
        }
        Notes::new(opened).mark_unsteady(name)
    }
}
