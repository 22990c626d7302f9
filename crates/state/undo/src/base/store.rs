//! A job's hidden directory: its intervals, and the file that tells writers which one is open.

pub mod boots;
pub mod interval;
pub mod keeping;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_access::FileId;
use causeway_process::own::OwnDirectory;
use causeway_watch::{ANNEX_PREFIX, ORDER_PREFIX};
use causeway_wire::{SnapshotId, Timeline};

use self::boots::BOOT_PREFIX;
use self::interval::{DRAFT_INFIX, DraftInterval, Interval};
use self::keeping::Annexes;
use crate::base::disk::{self, make_private_directory, tolerate};

/// How long a writer on a network's file system goes by a [`StoreHead`] that it has read. Reading it takes
/// a round trip to the server, and a rollback waits this long for writers that were given up.
pub const HEAD_AGE_MAX: Duration = Duration::from_millis(100);
const HEAD_FILE: &str = "notice";
const ASIDE_PREFIX: &str = "undone-";
pub const TRANSIT_PREFIX: &str = "in-transit-";
const REPLACED_PREFIX: &str = "replaced-";
/// Each try at a rollback leaves a list, since it may stop half-way. They stay until the job ends, since a host
/// may have no rank for several timelines.
pub const LIST_PREFIX: &str = "changed-";
/// A timeline's lock records are in a directory of the first store, which has this and its number for a name.
pub const LOCKS_PREFIX: &str = "locks-";

pub fn overtaken() -> io::Error {
    io::Error::other("the job has gone on meanwhile")
}

/// What the console tells writers: which interval is open. It is stored in a file named `notice`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreHead {
    /// Writers of older timelines must stop.
    pub timeline: Timeline,
    /// The snapshot that began the open interval. With none, nothing is recorded.
    pub snapshot: Option<SnapshotId>,
}

impl StoreHead {
    /// Nothing, while the file is still being made.
    pub fn read(file: &File) -> io::Result<Option<Self>> {
        let mut bytes = [0; 12];
        let length = file.read_at(&mut bytes, 0)?;
        let [timeline, is_open, snapshot] =
            std::array::from_fn(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
        let snapshot = (is_open != 0).then_some(SnapshotId(snapshot));
        Ok((length == bytes.len()).then_some(Self { timeline: Timeline(timeline), snapshot }))
    }
}

#[derive(Clone)]
pub struct Store {
    pub directory: PathBuf,
}

impl Store {
    pub fn make(&self) -> io::Result<()> {
        make_private_directory(&self.directory)
    }

    /// Whether it has had a mark. A detached job makes it earlier, and another user may have made it.
    pub fn is_marked(&self) -> bool {
        let has_intervals = || self.intervals().is_ok_and(|(counted, _)| !counted.is_empty());
        (self.head_path().exists() || has_intervals()) && self.make().is_ok()
    }

    pub fn root(&self) -> &Path {
        disk::parent(&self.directory)
    }

    pub fn head_path(&self) -> PathBuf {
        self.directory.join(HEAD_FILE)
    }

    /// Writes in place and closes, which is what every network's file system shows to the next `open`.
    pub fn post(&self, StoreHead { timeline, snapshot }: StoreHead) -> io::Result<()> {
        let words = [timeline.0, snapshot.is_some().into(), snapshot.map_or(0, |id| id.0)];
        let file =
            File::options().write(true).create(true).truncate(false).open(self.head_path())?;
        file.write_all_at(words.map(u32::to_le_bytes).as_flattened(), 0)
    }

    pub fn confirm(&self, head: StoreHead) -> io::Result<()> {
        let is_posted = StoreHead::read(&File::open(self.head_path())?)? == Some(head);
        if is_posted { Ok(()) } else { Err(overtaken()) }
    }

    pub fn interval(&self, timeline: Timeline, snapshot: SnapshotId) -> Interval {
        Interval::new(&self.directory, timeline, snapshot)
    }

    pub fn draft(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<DraftInterval> {
        DraftInterval::of(self.interval(timeline, snapshot))
    }

    /// Removes those that consoles have left unfinished. Each loses its name first, so that none can publish a part.
    pub fn remove_drafts(&self) -> io::Result<()> {
        for name in self.names()?.iter().filter(|name| name.to_string_lossy().contains(DRAFT_INFIX))
        {
            tolerate(io::ErrorKind::NotFound, self.remove(&self.directory.join(name)))?;
        }
        Ok(())
    }

    /// Opens an interval, which a rollback or another console may have made.
    pub fn begin(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<()> {
        let is_later = |it: &Interval| (it.timeline, it.snapshot) > (timeline, snapshot);
        self.require_none(is_later)?;
        if !self.interval(timeline, snapshot).directory.exists() {
            self.draft(timeline, snapshot)?.publish()?;
        }
        boots::note(self)?;
        self.post_in_time(StoreHead { timeline, snapshot: Some(snapshot) }, is_later)
    }

    fn require_none(&self, is_later: impl Fn(&Interval) -> bool) -> io::Result<()> {
        if self.intervals()?.0.iter().any(is_later) { Err(overtaken()) } else { Ok(()) }
    }

    /// Fails if an interval `is_later`. A console that is paused and replaced just after that check puts its successor's
    /// head file back. Writers may have gone by the wrong one for a moment, so no rollback can then pass the open
    /// interval.
    pub fn post_in_time(
        &self,
        head: StoreHead,
        is_later: impl Fn(&Interval) -> bool,
    ) -> io::Result<()> {
        self.require_none(&is_later)?;
        self.post(head)?;
        let Some(open) = self.intervals()?.0.pop().filter(is_later) else { return Ok(()) };
        open.mark_damaged()?;
        self.post(StoreHead { timeline: open.timeline, snapshot: Some(open.snapshot) })?;
        Err(overtaken())
    }

    /// Where a directory, or a file that has no link, waits to get its old name back.
    pub fn transit(&self, id: FileId) -> PathBuf {
        self.directory.join(format!("{TRANSIT_PREFIX}{id}"))
    }

    /// For something of the journal's that must be in one of the user's directories for a moment.
    pub fn hidden_name(&self, number: u64) -> OsString {
        let mut name = self.directory.file_name().unwrap_or_default().to_owned();
        name.push(format!("-{number:x}"));
        name
    }

    /// The intervals that count, oldest first, and those that were undone.
    pub fn intervals(&self) -> io::Result<(Vec<Interval>, Vec<Interval>)> {
        let parse = |name: &OsString| Interval::parse(&self.directory, name);
        let mut all: Vec<_> = self.names()?.iter().filter_map(parse).collect();
        all.sort();
        let counts = |interval: &Interval| {
            let mut later = all.iter().filter(|other| other.timeline > interval.timeline);
            later.all(|other| other.snapshot > interval.snapshot)
        };
        let (counted, undone): (Vec<_>, _) = all.iter().cloned().partition(counts);
        debug_assert!(
            counted.is_sorted_by(|a, b| a.snapshot < b.snapshot && a.timeline <= b.timeline),
            "the intervals that count form no single history: {counted:?}"
        );
        Ok((counted, undone))
    }

    /// Removes an interval that no rollback needs. Its records go at once, as far as any reader can tell.
    pub fn discard(&self, interval: &Interval) -> io::Result<()> {
        Annexes::of(self)?.release(interval)?;
        self.remove(&interval.directory)
    }

    fn remove(&self, directory: &Path) -> io::Result<()> {
        let trash = self.directory.join("trash");
        tolerate(io::ErrorKind::NotFound, std::fs::remove_dir_all(&trash))?;
        std::fs::rename(directory, &trash)?;
        std::fs::remove_dir_all(trash)
    }

    /// Where a rollback puts what it takes away.
    pub fn aside(&self, timeline: Timeline) -> PathBuf {
        self.directory.join(format!("{ASIDE_PREFIX}{}", timeline.0))
    }

    pub fn asides(&self) -> io::Result<Vec<PathBuf>> {
        self.paths(ASIDE_PREFIX)
    }

    /// The directories in which release 0.5 had other processes' files wait.
    pub fn deferred(&self) -> io::Result<Vec<PathBuf>> {
        self.paths("deferred-")
    }

    fn paths(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let mut names = self.names()?;
        names.retain(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()));
        names.sort();
        Ok(names.iter().map(|name| self.directory.join(name)).collect())
    }

    /// Notes that a copy stands in for the file with this inode number, since a rollback to the `snapshot`. In any later
    /// one the number is another file's.
    pub fn note_replaced(&self, inode: u64, snapshot: SnapshotId) -> io::Result<()> {
        let name = format!("{REPLACED_PREFIX}{inode}-{}", snapshot.0);
        std::fs::write(self.directory.join(name), "")
    }

    /// The inode numbers of the replaced files that the snapshot of the last rollback can know. An old note names no
    /// snapshot, and counts in all.
    pub fn replaced(&self) -> io::Result<Vec<u64>> {
        let intervals = self.intervals()?.0;
        let timeline = intervals.last().map(|it| it.timeline);
        let restored = intervals.iter().find(|it| Some(it.timeline) == timeline);
        let inode = |name: &OsString| {
            let mut words = name.to_str()?.strip_prefix(REPLACED_PREFIX)?.split('-');
            let inode = words.next()?.parse().ok()?;
            let newest = words.next().and_then(|it| it.parse().ok()).map(SnapshotId);
            newest.zip(restored).is_none_or(|(newest, it)| it.snapshot <= newest).then_some(inode)
        };
        Ok(BTreeSet::from_iter(self.names()?.iter().filter_map(inode)).into_iter().collect())
    }

    /// Removes its annexes, and the notes and links that are left once it has no intervals.
    pub fn clear(&self) -> io::Result<()> {
        self.remove_drafts()?;
        for annex in Annexes::of(self)?.all() {
            tolerate(io::ErrorKind::NotFound, std::fs::remove_dir_all(annex))?;
        }
        let is_note = |name: &&OsString| {
            let prefixes =
                [ANNEX_PREFIX, BOOT_PREFIX, REPLACED_PREFIX, LIST_PREFIX, ORDER_PREFIX, HEAD_FILE]
                    .map(str::as_bytes);
            prefixes.iter().any(|prefix| name.as_encoded_bytes().starts_with(prefix))
        };
        let names = self.names()?;
        for name in names.iter().filter(is_note) {
            std::fs::remove_file(self.directory.join(name))?;
        }
        // With the head file gone, no writer adds a lock record.
        let has_lock_records =
            |name: &&OsString| name.as_encoded_bytes().starts_with(LOCKS_PREFIX.as_bytes());
        names
            .iter()
            .filter(has_lock_records)
            .try_for_each(|name| std::fs::remove_dir_all(self.directory.join(name)))
    }

    pub fn names(&self) -> io::Result<Vec<OsString>> {
        let directory = OwnDirectory::open(&self.directory)?;
        directory.path().read_dir()?.map(|entry| Ok(entry?.file_name())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_consoles_head_does_not_stand() {
        let root = tempfile::tempdir().unwrap();
        let (store, timeline) = (Store { directory: root.path().join("store") }, Timeline(1));
        store.make().unwrap();
        (1..=2).for_each(|it| store.begin(timeline, SnapshotId(it)).unwrap());
        let open = store.interval(timeline, SnapshotId(2));

        assert!(store.begin(timeline, SnapshotId(1)).is_err());
        assert!(!open.is_over() && open.has_canaries().unwrap());

        let late = StoreHead { timeline, snapshot: None };
        assert!(store.post_in_time(late, |_| store.confirm(late).is_ok()).is_err());
        assert!(!open.is_over() && !open.has_canaries().unwrap());
    }
}
