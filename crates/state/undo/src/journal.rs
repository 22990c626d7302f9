//! The console's side: opening and merging intervals, and rolling back.

mod rolling_back;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use causeway_watch::{BootId, Found, OpenFor, is_local};
use causeway_wire::{SnapshotId, Timeline};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::base::disk::{self, explain, path_of, tolerate};
use crate::base::open_list::{self, OpenFile};
use crate::base::parking::Parking;
use crate::base::plan::Plan;
use crate::base::replay_marks;
use crate::base::scope::{self, UndoScope};
use crate::base::store::interval::Interval;
use crate::base::store::keeping::Annexes;
use crate::base::store::{Store, StoreHead, boots};
use crate::recording::answers::AnswerRecorder;
use crate::recording::{durability, merging, open_files};
use crate::restoring::aside::{Aside, PIECE_INFIX, Pending};
use crate::restoring::{lost_locks, replay_state, room};
use crate::validating::inputs::{self, Changes};
use crate::validating::replay::Course;
use crate::validating::retrieval::Pins;
use crate::validating::survey::StoreSurvey;
use crate::validating::{clashes, missing_files};

/// Of a large tree that has changed, this many names are enough to find one of them twice.
const INPUTS_NAMED_MAX: usize = 16;
/// A look reads the records before the files, so the job's own change may pass for another's. That can happen once for
/// each kind of record: of the name, the shape, the attributes, the old bytes and the intent log.
const DEPARTURE_LOOKS: usize = 6;
/// The journal knows the files that the job has changed by their inodes, which no archive keeps.
const CHANGES_FROM_ARCHIVE: &str = "the job's directory is a copy, in which its changes since the snapshot \
    cannot be undone; put the original back, and resume and suspend the job before you archive it";

/// All but its pins is in the stores, so another process can take its place.
#[derive(Clone)]
pub struct Journal {
    scope: UndoScope,
    stores: Vec<Store>,
    feeds: Vec<PathBuf>,
    pins: Pins,
}

/// What a rollback did.
#[derive(Debug, Default)]
pub struct Undone {
    /// Files that may have held another writer's bytes too.
    pub doubts: Vec<PathBuf>,
    /// What the replay may repeat, in words.
    pub warnings: Vec<String>,
}

/// What the ranks' images know by an identity that it no longer has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replaced {
    /// The inode numbers of the files whose names rollbacks have given to copies.
    pub files: Vec<u64>,
    /// All boots of the machine that has the journal on its own disk.
    pub boots: Vec<BootId>,
}

/// Inside the error of a rollback that `--feed` would let run.
#[derive(Debug)]
pub struct ChangedInput(PathBuf);

impl std::fmt::Display for ChangedInput {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&inputs::explain(&self.0))
    }
}

impl std::error::Error for ChangedInput {}

/// Two are equal only if their file has not changed between them.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Obstacle {
    /// Such a one is no passing state of a call, so it can be looked for again at once. It sorts after those
    /// that `--feed` would not remove.
    pub is_input: bool,
    pub cause: String,
    /// False if a rollback may go ahead all the same, as when an equal copy has an open file's name.
    pub is_certain: bool,
    state: [u64; 3],
}

impl Journal {
    /// Touches no disk.
    pub fn new(scope: &UndoScope) -> Self {
        let stores = scope.stores().0.into_iter().map(|directory| Store { directory });
        Self {
            scope: scope.clone(),
            stores: stores.collect(),
            feeds: Vec::new(),
            pins: Pins::of(scope),
        }
    }

    /// A journal that rolls back whatever others have done to these absolute paths, or below them.
    pub fn with_feeds(&self, feeds: impl IntoIterator<Item: Into<PathBuf>>) -> Self {
        Self { feeds: feeds.into_iter().map(Into::into).collect(), ..self.clone() }
    }

    /// The stores, which exist from the first mark.
    pub fn directories(&self) -> impl Iterator<Item = &Path> {
        self.stores.iter().map(|store| store.directory.as_path())
    }

    fn is_fed(&self, file: &Path) -> bool {
        let covers =
            |feed: &PathBuf| file.starts_with(feed.canonicalize().as_ref().unwrap_or(feed));
        self.feeds.iter().any(covers)
    }

    fn existing(&self) -> impl Iterator<Item = &Store> {
        self.stores.iter().filter(|store| store.is_marked())
    }

    fn survey(&self, snapshot: SnapshotId) -> io::Result<Vec<StoreSurvey<'_>>> {
        self.stores.iter().map(|store| StoreSurvey::of(store, snapshot)).collect()
    }

    /// Begins the interval after a snapshot. A rollback can go there only if every writer was paused.
    pub fn mark(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<()> {
        self.stores.iter().try_for_each(|store| {
            let begun = store.make().and_then(|()| store.begin(timeline, snapshot));
            begun.map_err(explain("write in", &store.directory))
        })
    }

    /// Puts on the disk what the job had written by a snapshot, which is not safe before that. The ranks may run.
    pub fn sync(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<()> {
        let mut roots = Vec::from_iter(self.scope.roots.iter().map(PathBuf::from));
        self.stores.iter().try_for_each(|store| {
            durability::sync_before(
                &store.interval(timeline, snapshot),
                &std::mem::take(&mut roots),
            )
        })
    }

    /// Comes after the snapshot's mark, so that [`Self::obstacles`] can watch over the `named` files.
    /// The ranks may take data from the `readable` at any time, with no call that is seen.
    pub fn note_open(
        &self,
        timeline: Timeline,
        snapshot: SnapshotId,
        named: BTreeSet<OpenFile>,
        readable: BTreeSet<OsString>,
    ) -> io::Result<()> {
        let Some(first) = self.stores.first() else { return Ok(()) };
        let intervals =
            Vec::from_iter(self.stores.iter().map(|it| it.interval(timeline, snapshot)));
        let (spared, named): (BTreeSet<_>, BTreeSet<_>) =
            named.into_iter().partition(|it| it.2 == OpenFor::ReadingWithSpare);
        open_files::confirm_names(&intervals, &self.scope, spared)?;
        named.iter().for_each(|(name, ..)| self.pins.add(name.as_ref(), snapshot));
        // Nothing else may know of one that was written before the first snapshot.
        for (name, ..) in named.iter().filter(|it| it.2.writes()) {
            if !self.scope.is_in_root(name.as_ref()) && is_local(name) {
                disk::sync(name.as_ref())?;
            }
        }
        open_files::note(&first.interval(timeline, snapshot), &self.scope, named)
            .map_err(explain("write in", &first.directory))?;
        self.note_readable(&intervals, readable)
    }

    /// Each goes to the interval on its disk, or else to the first.
    fn note_readable(
        &self,
        intervals: &[Interval],
        readable: BTreeSet<OsString>,
    ) -> io::Result<()> {
        let devices = intervals.iter().map(|it| Ok(Found::at(it.store().root().into())?.device()));
        let devices = devices.collect::<io::Result<Vec<_>>>()?;
        let names =
            readable.into_iter().map(PathBuf::from).filter(|name| self.scope.may_be_input(name));
        let files = names.flat_map(Found::named).filter(|it| it.kind() == FileType::RegularFile);
        for file in files {
            let beside = devices.iter().position(|&device| device == file.device());
            let (interval, device) =
                (&intervals[beside.unwrap_or(0)], devices[beside.unwrap_or(0)]);
            self.pins.add(&file.path, interval.snapshot);
            let store = interval.store();
            let mut answer_recorder =
                AnswerRecorder::new(interval.clone(), device, is_local(&store.directory));
            let mut note = || {
                if scope::is_a_hosts_input(&self.scope, &file.path, &file, beside.is_some()) {
                    answer_recorder.note_own_disk(&file.path)?;
                }
                answer_recorder.note_open(&file, beside.is_some())
            };
            note().map_err(explain("write in", &store.directory))?;
        }
        Ok(())
    }

    /// The latest timeline that a rollback has begun. Writers of any earlier one are fenced.
    pub fn timeline(&self) -> io::Result<Timeline> {
        let heads = self.existing().map(|store| StoreHead::read(&File::open(store.head_path())?));
        let heads = heads.collect::<io::Result<Vec<_>>>()?.into_iter().flatten();
        Ok(heads.map(|head| head.timeline).max().unwrap_or_default())
    }

    /// Stops the recording, until the next mark. No replay can be watched without that.
    pub fn rest(&self, timeline: Timeline) -> io::Result<()> {
        for store in self.existing() {
            store.intervals()?.0.last().map_or(Ok(()), durability::note_lapse)?;
            store.post(StoreHead { timeline, snapshot: None })?;
        }
        Ok(())
    }

    /// Lets go of the removed files that only an earlier snapshot would take back.
    pub fn unpin_before(&self, snapshot: SnapshotId) {
        self.pins.release_before(snapshot);
    }

    /// Frees what only a rollback to some other snapshot would need. All of `needed` must have been
    /// taken in full: only that shows that no writer is left in an earlier interval.
    pub fn keep_only(&self, needed: &BTreeSet<SnapshotId>) -> io::Result<()> {
        for store in self.existing() {
            let (mut intervals, undone) = store.intervals()?;
            undone.iter().try_for_each(|interval| store.discard(interval))?;
            intervals.retain(|interval| Some(&interval.snapshot) <= needed.last());
            let (mut earlier, annexes) = (None, Annexes::of(store)?);
            let mut is_watched = false;
            for interval in &intervals {
                is_watched |= replay_marks::is_replay(interval);
                // A merge would drop their notes.
                let stays_apart = is_watched
                    && earlier.into_iter().chain([interval]).any(Interval::has_given_way);
                if needed.contains(&interval.snapshot)
                    || replay_marks::is_replay(interval)
                    || stays_apart
                {
                    earlier = Some(interval);
                    continue;
                }
                earlier.map_or(Ok(()), |earlier| merging::merge(earlier, interval, &annexes))?;
                store.discard(interval)?;
            }
        }
        Ok(())
    }

    /// Whether the inputs of a lost course are watched.
    pub fn is_replaying(&self) -> bool {
        let has_course = |store: &Store| {
            store.intervals().map_or(true, |all| all.0.iter().any(replay_marks::is_replay))
        };
        self.existing().any(has_course)
    }

    /// An input of a lost course about which its replay may have had another answer.
    pub fn departure(&self) -> io::Result<Option<PathBuf>> {
        for store in self.existing() {
            let courses = Course::all(store)?;
            let mut suspects = self.departures(store, &courses)?;
            for _ in 1..DEPARTURE_LOOKS {
                if !suspects.is_empty() {
                    suspects = &suspects & &self.departures(store, &courses)?;
                }
            }
            if let Some(name) = suspects.pop_first() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    fn departures(
        &self,
        store: &Store,
        courses: &[(Interval, Course)],
    ) -> io::Result<BTreeSet<PathBuf>> {
        let Some(((first, _), later)) = courses.split_first() else { return Ok(BTreeSet::new()) };
        let since = [StoreSurvey::of_notes(store, first.snapshot)?];
        let mut names = inputs::changed(&since, &self.scope, &self.feeds, Changes::Met)?;
        names.retain(|name| courses.iter().any(|(_, course)| course.covers(name)));
        // A later rollback has judged such a name before it made the copy, and its own course goes on from there.
        let is_handed_on = |name: &PathBuf| {
            since[0].has_retrieved_copy(name) && later.iter().any(|(_, course)| course.covers(name))
        };
        if names.iter().any(is_handed_on) {
            let still = self.departures(store, later)?;
            names.retain(|name| !is_handed_on(name) || still.contains(name));
        }
        Ok(names)
    }

    /// Whether the replay has done as much to each file as the lost courses had.
    pub fn has_caught_up(&self) -> io::Result<bool> {
        self.existing().try_fold(true, |all, store| Ok(all && Course::left(store)?.is_empty()))
    }

    /// Tells the calls that wait for a verdict on the replay that another look begins. None waits before the first.
    pub fn note_look(&self) -> io::Result<()> {
        self.existing().try_for_each(|store| {
            store
                .intervals()?
                .0
                .iter()
                .rfind(|it| replay_marks::is_replay(it))
                .map_or(Ok(()), replay_marks::count_look)
        })
    }

    /// The replays that began on this timeline or before have caught up.
    pub fn end_replay(&self, timeline: Timeline) -> io::Result<()> {
        self.existing().try_for_each(|store| {
            store
                .intervals()?
                .0
                .iter()
                .filter(|it| it.timeline <= timeline)
                .try_for_each(replay_state::end_replay)
        })
    }

    /// After a rollback: the exclusive locks that the job may still hold on lost nodes, in words. The replay must
    /// not begin until there are none.
    pub fn locks_in_the_way(&self, timeline: Timeline) -> io::Result<Vec<String>> {
        self.existing()
            .next()
            .map_or(Ok(Vec::new()), |store| lost_locks::in_the_way(store, timeline))
    }

    /// Keeps bytes that the caller is about to take out of a file, with what this timeline's rollback has undone.
    pub fn set_aside(&self, timeline: Timeline, file: &File, bytes: Range<u64>) -> io::Result<()> {
        let (path, suffix) = (path_of(file), format!("{PIECE_INFIX}{}", bytes.start));
        let name = path.read_link()?;
        let store = self.existing().find(|store| name.starts_with(store.root()));
        let store = store.or(self.existing().next()).ok_or(io::ErrorKind::NotFound)?;
        let aside = Aside::of(store, timeline);
        let Pending { draft, place } = aside.copy(&path, bytes, &name, &suffix)?;
        draft.file().sync_data()?;
        draft.publish(&place)
    }

    /// What would stop a rollback to this snapshot, as far as that shows without a look at any large file's bytes.
    /// The intent logs are read before the files, so while the job runs only one that is found twice is true.
    pub fn obstacles(&self, snapshot: SnapshotId) -> BTreeSet<Obstacle> {
        let lasting = |cause| Obstacle { cause, is_certain: true, is_input: false, state: [0; 3] };
        let find = || {
            // Only the rollback that finishes it can judge the names.
            if self.unfinished()?.is_some() {
                return Ok(BTreeSet::new());
            }
            let (rollbacks, mut found) = (self.survey(snapshot)?, BTreeSet::new());
            let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
            for name in inputs::changed(&rollbacks, &self.scope, &self.feeds, Changes::All)?
                .iter()
                .take(INPUTS_NAMED_MAX)
            {
                found.insert(Obstacle { is_input: true, ..lasting(inputs::explain(name)) });
            }
            for rollback in &rollbacks {
                self.pins.add_changed(&rollback.past, snapshot);
                let mut clashes = rollback.clashes()?;
                rollback.judge_replacements(&mut clashes, |name| self.is_fed(name));
                let certain = clashes.into_iter().filter(|clash| clash.is_certain);
                found.extend(
                    certain.map(|it| Obstacle { state: it.state, ..lasting(it.to_string()) }),
                );
                let foreseen = rollback.foresee(&self.scope.stores(), &|name| self.is_fed(name));
                found.extend(foreseen.err().map(|it| lasting(it.to_string())));
                for name in rollback.mapped()?.iter().filter(|name| !self.is_fed(name)) {
                    found.insert(lasting(clashes::explain_unproved(name)));
                }
                for rotation in rollback.rotations() {
                    let is_certain = rotation.is_certain;
                    found.insert(Obstacle { is_certain, ..lasting(rotation.to_string()) });
                }
                for file in
                    missing_files::missing(rollback.first_interval(), &pasts, &self.scope, |it| {
                        self.is_fed(it)
                    })?
                {
                    found.insert(Obstacle {
                        is_certain: file.is_certain,
                        ..lasting(file.to_string())
                    });
                }
            }
            io::Result::Ok(found)
        };
        find().unwrap_or_else(|error| [lasting(error.to_string())].into())
    }

    /// Why a job that has been kept at this snapshot cannot go on, in words.
    pub fn obstacles_to_resuming(&self, snapshot: SnapshotId) -> io::Result<BTreeSet<String>> {
        let certain = self.obstacles(snapshot).into_iter().filter(|it| it.is_certain);
        let mut causes = BTreeSet::from_iter(certain.map(|it| it.cause));
        if !causes.is_empty() && self.has_changes_from_archive(snapshot).unwrap_or(false) {
            causes.insert(CHANGES_FROM_ARCHIVE.into());
        }
        if !causes.is_empty() || self.unfinished()?.is_some() {
            return Ok(causes);
        }
        let rollbacks = self.survey(snapshot)?;
        let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
        for rollback in &rollbacks {
            let names = missing_files::rewritten(rollback.first_interval(), &pasts)?;
            causes.extend(names.iter().filter(|name| !self.is_fed(name)).map(|name| {
                format!(
                    "another process has changed or touched {}, in which a rank would write on at its old offset; \
                     put it back as it was, or give it to --feed to let the rank write there",
                    name.display()
                )
            }));
        }
        Ok(causes)
    }

    /// Whether the job has changed files since the snapshot, and its directory is a copy by now.
    fn has_changes_from_archive(&self, snapshot: SnapshotId) -> io::Result<bool> {
        let rollbacks = self.survey(snapshot)?;
        let Some(first) = rollbacks.first() else { return Ok(false) };
        Ok(rollbacks.iter().any(|it| !it.past.files.is_empty() || !it.past.names.is_empty())
            && open_list::is_from_archive(first.first_interval())?)
    }

    /// Frees what rollbacks have set aside, as far as the job has written the same bytes again.
    pub fn drop_replayed(&self) -> io::Result<()> {
        self.existing().try_for_each(|store| {
            if !self.is_replaying() {
                Parking::of(store).tidy()?;
            }
            store.asides()?.iter().try_for_each(|aside| {
                room::drop_replayed(aside, store.root())?;
                room::relieve(aside)
            })
        })
    }

    pub fn replaced(&self) -> io::Result<Replaced> {
        self.existing().try_fold(Replaced::default(), |mut all, store| {
            all.files.extend(store.replaced()?);
            all.boots.extend(boots::all(store)?);
            Ok(all)
        })
    }

    /// Removes the journal of a job that has ended, and returns the directories of set-aside files
    /// that stay: all that it has not written again.
    pub fn close(&self) -> io::Result<Vec<PathBuf>> {
        let mut staying = Vec::new();
        for store in self.existing() {
            // A writer that was given up may still have the head file open.
            store.post(StoreHead { timeline: Timeline(u32::MAX), snapshot: None })?;
            let (intervals, undone) = store.intervals()?;
            // A rollback that stopped half-way may have left files with no name but the journal's.
            if Plan::uncommitted(store)?.is_some() || intervals.iter().any(Interval::is_disturbed) {
                staying.push(store.directory.clone());
                continue;
            }
            intervals.iter().try_for_each(replay_state::end_replay)?;
            intervals.iter().chain(&undone).try_for_each(|interval| store.discard(interval))?;
            for aside in store.asides()? {
                let is_replayed =
                    room::drop_replayed(&aside, store.root()).is_ok() && room::is_empty(&aside);
                if is_replayed { room::remove(&aside)? } else { staying.push(aside) }
            }
            staying.extend(Parking::of(store).return_all()?.into_iter().chain(store.deferred()?));
            store.clear()?;
            tolerate(io::ErrorKind::DirectoryNotEmpty, std::fs::remove_dir(&store.directory))?;
        }
        Ok(staying)
    }
}
