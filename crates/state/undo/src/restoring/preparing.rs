//! All that a rollback does before its first change: its copies, and its plan.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

use causeway_wire::{Timeline, codec};

use crate::base::disk::{self, explain, in_parallel};
use crate::base::parking::Parking;
use crate::base::plan::{Plan, Stage};
use crate::base::record::Was;
use crate::base::store::interval::Interval;
use crate::restoring::aside::Aside;
use crate::restoring::passage::Passage;
use crate::restoring::replay_state::ReplayState;
use crate::restoring::{copies, old_bytes, room, stale_caches};
use crate::validating::layout::Layout;
use crate::validating::present::Present;
use crate::validating::survey::StoreSurvey;

/// So many of the files that wait for the replay are named.
const WAITING_NAMED_MAX: usize = 3;

/// Unless it is accepted, it gives back the room that it has taken.
pub struct Preparation<'a> {
    layout: Layout,
    /// In the order in which they were made.
    made: Mutex<Vec<PathBuf>>,
    /// Nothing, if an earlier try has changed files, and the plan must stand.
    passage: Option<&'a Passage>,
}

impl Preparation<'_> {
    pub fn accept(mut self) -> Layout {
        self.passage = None;
        std::mem::take(&mut self.layout)
    }
}

impl Drop for Preparation<'_> {
    fn drop(&mut self) {
        let (Some(passage), Ok(made)) = (self.passage, self.made.get_mut()) else { return };
        // If the plan stays, so does all that it needs.
        let _ = made
            .iter()
            .rev()
            .filter(|path| path.exists())
            .try_for_each(|path| passage.unlink(path));
    }
}

fn explain_waiting(layout: &Layout, parking: &Parking) -> Option<String> {
    let (named, others) = layout.waiting.split_at(layout.waiting.len().min(WAITING_NAMED_MAX));
    let mut names = Vec::from_iter(named.iter().map(|name| name.display().to_string()));
    names.extend((!others.is_empty()).then(|| format!("and {} more", others.len())));
    (!names.is_empty()).then(|| {
        let (place, names) = (parking.directory().display(), names.join(", "));
        format!("other processes' files wait in {place} until the replay has made their directories again: {names}")
    })
}

/// Comes after its check, and changes none of the job's files.
pub fn prepare<'p>(
    survey: &mut StoreSurvey,
    timeline: Timeline,
    replay_state: &ReplayState,
    passage: &'p Passage,
) -> io::Result<Preparation<'p>> {
    let is_first = survey.past.plan.is_none();
    let mut preparation = Preparation {
        layout: Layout::default(),
        made: Mutex::default(),
        passage: is_first.then_some(passage),
    };
    if is_first {
        old_bytes::set_aside(&survey.past, &Aside::of(survey.store, timeline), &preparation.made)?;
    }
    let new = || Plan {
        timeline,
        goals: replay_state.goals(),
        mode_changes: replay_state.mode_changes.clone(),
        warnings: survey.warnings().collect(),
        ..Plan::default()
    };
    let mut plan = survey.past.plan.clone().unwrap_or_else(new);
    make_successors(survey, &mut plan, &preparation.made)?;
    survey.past.plan = Some(plan.clone());
    let layout = Layout::of(survey.store, &survey.past, &survey.present)?;
    let parking = Parking::of(survey.store);
    plan.warnings.extend(explain_waiting(&layout, &parking).filter(|_| is_first));
    let unrecorded =
        layout.closed.iter().filter(|(name, _)| !survey.past.names.contains_key(*name));
    plan.modes.extend(unrecorded.map(|(name, &mode)| (name.into(), mode)));
    plan.moves = layout.moves.clone();
    require_room(survey, &plan)?;
    let store = || {
        if plan.stage == Stage::Begun {
            layout.parked.iter().try_for_each(|name| parking.reserve(name))?;
        }
        stale_caches::list_changes(&survey.past, survey.last_interval())?;
        preparation.made.lock().unwrap().push(plan.stage.place(survey.first_interval()));
        save_plan(&plan, survey.first_interval(), passage)
    };
    store().map_err(explain("write in", &survey.store.directory))?;
    (survey.past.plan, preparation.layout) = (Some(plan), layout);
    Ok(preparation)
}

fn make_successors(
    survey: &mut StoreSurvey,
    plan: &mut Plan,
    made: &Mutex<Vec<PathBuf>>,
) -> io::Result<()> {
    let (last, mut renewals) =
        (survey.last_interval().clone(), std::mem::take(&mut survey.renewals));
    let copies = in_parallel(&renewals, |renewal| {
        let copy = copies::make_copy(renewal, &survey.past, &last, &survey.retrievals)?;
        made.lock().unwrap().extend(copy.iter().map(|copy| copy.path().into()));
        Ok(copy.map(|copy| (renewal.id, copy)))
    })?;
    plan.successors.extend(copies.into_iter().flatten());
    renewals.retain(|renewal| plan.successors.contains_key(&renewal.id));
    copies::record(&renewals, &mut survey.past, &last)?;
    survey
        .present
        .0
        .extend(Present::of(renewals.iter().flat_map(|it| &it.names), survey.store.root())?.0);
    // No link keeps a file that is retrieved, and so no record has its name.
    for &id in plan.successors.keys().filter(|id| !survey.past.kept.contains_key(id)) {
        survey
            .past
            .names
            .insert(survey.past.files[&id].name.clone(), Was::File { id, links: None });
    }
    Ok(())
}

/// For the files that grow back to their old size, for directories, and for the next interval's records.
fn require_room(survey: &StoreSurvey, plan: &Plan) -> io::Result<()> {
    let past = &survey.past;
    let records = past.reads.answers.len()
        + past.reads.listings.len()
        + plan.goals.len()
        + plan.successors.len();
    let growths = in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
        let file = past.locate(id)?.regular()?.filter(|_| past.successor(id).is_none());
        Ok((
            id.volume,
            &old.name,
            file.map_or(0, |it| old.shape.size.saturating_sub(it.stat.stx_size)),
        ))
    })?;
    let mut needs = HashMap::from([(0, (survey.store.directory.as_path(), 0))]);
    for (volume, name, bytes) in growths.into_iter().filter(|it| it.2 > 0) {
        let near = || disk::parent(name).ancestors().find(|it| it.is_dir()).unwrap_or(name);
        needs.entry(volume).or_insert_with(|| (near(), 0)).1 += bytes;
    }
    needs.into_iter().try_for_each(|(volume, (directory, bytes))| {
        room::require(directory, bytes, if volume == 0 { records as u64 } else { 0 })
    })
}

fn save_plan(plan: &Plan, interval: &Interval, passage: &Passage) -> io::Result<()> {
    passage.write(&plan.stage.place(interval), &codec::encode(plan))?;
    disk::sync(&interval.directory)
}
