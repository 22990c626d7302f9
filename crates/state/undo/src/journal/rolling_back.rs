//! A rollback of all the stores: check, prepare, change, commit. See `journal/planned-rollbacks.md`.
//!
//! No store changes a file until every one has made its copies and stored its [plan](crate::base::plan). Each commits by
//! renaming a whole interval.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use causeway_access::Question;
use causeway_watch::is_local;
use causeway_wire::{SnapshotId, Timeline};

use crate::base::disk::{self, explain};
use crate::base::intent_log::Trust;
use crate::base::open_list;
use crate::base::plan::Plan;
use crate::base::store::{HEAD_AGE_MAX, Store, StoreHead, interval};
use crate::journal::{ChangedInput, Journal, Undone};
use crate::restoring::moves::finish_moves;
use crate::restoring::passage::Passage;
use crate::restoring::replay_state::{self, ReplayState};
use crate::restoring::{lost_locks, preparing, rollback, room};
use crate::validating::inputs::{self, Changes};
use crate::validating::lock_bridge::Bridge;
use crate::validating::missing_files;
use crate::validating::survey::StoreSurvey;

/// Stops the writers of older timelines, and older consoles.
struct Fence {
    /// One for each store.
    passages: Vec<Passage>,
    raised_at: Instant,
}

impl Fence {
    fn raise(stores: &[Store], timeline: Timeline, snapshot: SnapshotId) -> io::Result<Self> {
        let open = |store: &Store| {
            let posted = match is_due(store, (timeline, snapshot)) {
                true => store.post_in_time(StoreHead { timeline, snapshot: None }, |it| {
                    it.timeline >= timeline
                }),
                false => Ok(()),
            };
            posted
                .and_then(|()| Passage::open(store, timeline))
                .map_err(explain("write in", &store.directory))
        };
        Ok(Self {
            passages: stores.iter().map(open).collect::<io::Result<_>>()?,
            raised_at: Instant::now(),
        })
    }

    /// Surveys a store once no writer can go by an older head file.
    fn survey<'a>(&self, store: &'a Store, snapshot: SnapshotId) -> io::Result<StoreSurvey<'a>> {
        if is_local(&store.directory) {
            let rollback = StoreSurvey::of(store, snapshot)?;
            // Otherwise this host is the file server of some writer.
            if rollback.past.account.trust == Trust::Local {
                return Ok(rollback);
            }
        }
        std::thread::sleep(HEAD_AGE_MAX.saturating_sub(self.raised_at.elapsed()));
        StoreSurvey::of(store, snapshot)
    }
}

fn is_due(store: &Store, (timeline, snapshot): (Timeline, SnapshotId)) -> bool {
    !store.interval(timeline, snapshot).directory.exists()
}

impl Journal {
    /// Stops the writers of older timelines, and puts the files back as they were at a snapshot. It changes
    /// nothing if it could not finish, as far as that can be known, or if this rollback is done already.
    pub fn roll_back(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<Undone> {
        let mut undone = Undone::default();
        if self.stores.iter().any(|store| is_due(store, (timeline, snapshot))) {
            let fence = Fence::raise(&self.stores, timeline, snapshot)?;
            for target in self.unfinished()?.into_iter().chain([(timeline, snapshot)]) {
                self.go_back(&fence, target, &mut undone)
                    .map_err(|error| self.explain_stop(error))?;
            }
        }
        self.mark(timeline, snapshot)?;
        for store in &self.stores {
            interval::note_synced(&store.interval(timeline, snapshot))?;
            make_room(store, timeline)?;
        }
        Ok(undone)
    }

    /// Takes the shared locks that the snapshot's ranks had on lock files. It fails if another process has used one's
    /// lapse.
    pub fn bridge_locks(&self, snapshot: SnapshotId) -> io::Result<Bridge> {
        let intervals = self.existing().next().map_or(Ok(Default::default()), Store::intervals)?.0;
        let Some(interval) = intervals.iter().find(|it| it.snapshot == snapshot) else {
            return Ok(Bridge::default());
        };
        let bridge = Bridge::over(
            open_list::lock_files(interval)?.into_iter().filter(|name| !self.is_fed(name)),
        )?;
        if !bridge.lapsed.is_empty() {
            let rollbacks = self.survey(snapshot)?;
            let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
            bridge.check(interval, &pasts, |name| self.is_fed(name))?;
        }
        Ok(bridge)
    }

    /// The timeline and snapshot of a rollback that has begun to change the files, and has not been committed.
    pub fn unfinished(&self) -> io::Result<Option<(Timeline, SnapshotId)>> {
        let plans = self
            .stores
            .iter()
            .filter(|store| store.directory.exists())
            .map(Plan::uncommitted)
            .collect::<io::Result<Vec<_>>>()?;
        Ok(plans
            .into_iter()
            .flatten()
            .map(|(interval, plan)| (plan.timeline, interval.snapshot))
            .next())
    }

    fn explain_stop(&self, error: io::Error) -> io::Error {
        match self.unfinished() {
            Ok(Some(_)) => io::Error::other(format!(
                "{error}. The rollback has stopped half-way, and `resume` finishes it once that is mended"
            )),
            _ => error,
        }
    }

    fn go_back(
        &self,
        fence: &Fence,
        target: (Timeline, SnapshotId),
        undone: &mut Undone,
    ) -> io::Result<()> {
        let (timeline, snapshot) = target;
        let passages =
            Vec::from_iter(fence.passages.iter().filter(|it| is_due(it.store(), target)));
        let mut rollbacks = Vec::new();
        for passage in &passages {
            if let Some((interval, plan)) = Plan::uncommitted(passage.store())? {
                finish_moves(&plan, &interval, passage)?;
            }
            let mut rollback = fence.survey(passage.store(), snapshot)?;
            undone
                .doubts
                .extend(rollback.check(&self.scope, &self.pins, |name| self.is_fed(name))?);
            rollbacks.push(rollback);
        }
        // Otherwise all the files are back, and only a commit is missing.
        if rollbacks.len() == self.stores.len() {
            self.check_inputs(&rollbacks)?;
        }
        let replay_states =
            rollbacks.iter().map(ReplayState::of).collect::<io::Result<Vec<_>>>()?;
        let mut preparations = Vec::new();
        for ((rollback, passage), replay_state) in
            rollbacks.iter_mut().zip(&passages).zip(&replay_states)
        {
            lost_locks::follow_names(&self.stores[0], timeline, &rollback.past)?;
            preparations.push(preparing::prepare(rollback, timeline, replay_state, passage)?);
        }
        let layouts = Vec::from_iter(preparations.into_iter().map(|it| it.accept()));
        for ((rollback, passage), layout) in rollbacks.iter().zip(&passages).zip(&layouts) {
            undone.warnings.extend(rollback::run(rollback, layout, passage)?);
        }
        self.commit(&rollbacks, &passages, replay_states, target)
    }

    fn check_inputs(&self, rollbacks: &[StoreSurvey]) -> io::Result<()> {
        let stays_changed = |name: &PathBuf| !rollbacks.iter().any(|it| it.retrieves(name));
        // The snapshot itself may hold what a replay has seen too soon.
        if let Some(name) = self.departure()?.or(inputs::changed(
            rollbacks,
            &self.scope,
            &self.feeds,
            Changes::All,
        )?
        .into_iter()
        .find(stays_changed))
        {
            return Err(io::Error::other(ChangedInput(name)));
        }
        let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
        for rollback in rollbacks {
            if let Some(file) =
                missing_files::missing(rollback.first_interval(), &pasts, &self.scope, |it| {
                    self.is_fed(it)
                })?
                .iter()
                .find(|it| it.is_certain)
            {
                return Err(io::Error::other(file.to_string()));
            }
        }
        Ok(())
    }

    fn commit(
        &self,
        rollbacks: &[StoreSurvey],
        passages: &[&Passage],
        replay_states: Vec<ReplayState>,
        (timeline, snapshot): (Timeline, SnapshotId),
    ) -> io::Result<()> {
        let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
        let mut drafts = Vec::new();
        for (rollback, replay_state) in rollbacks.iter().zip(replay_states) {
            let write = || {
                let draft = rollback.store.draft(timeline, snapshot)?;
                // The restored ranks have the same files open, and may roll back to here again.
                let open = rollback.past.reads.answers.keys().filter(|it| it.1 == Question::Open);
                let open: BTreeSet<OsString> = open.map(|(name, _)| name.into()).collect();
                self.note_readable(std::slice::from_ref(&draft.interval), open)?;
                replay_state::hand_on_open_files(
                    rollback.first_interval(),
                    &pasts,
                    &self.scope,
                    &draft.interval,
                )?;
                replay_state.leave_in(&draft.interval, &self.feeds).map(|()| draft)
            };
            drafts.push(write().map_err(explain("write in", &rollback.store.directory))?);
        }
        for ((draft, rollback), passage) in drafts.into_iter().zip(rollbacks).zip(passages) {
            disk::sync(&draft.interval.directory)?;
            // A console that comes after this check removes the draft.
            passage.confirm()?;
            draft.publish().map_err(explain("write in", &rollback.store.directory))?;
            rollback::release_successors(rollback);
        }
        Ok(())
    }
}

/// A replay that found the disk full might not even notice.
fn make_room(store: &Store, timeline: Timeline) -> io::Result<()> {
    let aside = store.aside(timeline);
    if room::shortage(&aside)?.is_some() {
        store.intervals()?.1.iter().try_for_each(|undone| store.discard(undone))?;
    }
    let Some(bytes) = room::shortage(&aside)? else { return room::relieve(&aside) };
    room::move_away(&aside, bytes).map_err(|error| {
        let (root, size) = (store.root().display(), bytes.div_ceil(1 << 20));
        io::Error::other(format!(
            "the disk of {root} cannot hold both the {size} MiB that were undone and their replay, \
             and {error}; free some room, and start the job again"
        ))
    })
}
