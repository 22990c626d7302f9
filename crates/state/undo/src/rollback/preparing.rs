//! All that a rollback does before its first change: its copies, and its plan.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

use causeway_wire::Timeline;

use super::Rollback;
use crate::disk::{self, explain, in_parallel};
use crate::inputs::replay::Legacy;
use crate::layout::Layout;
use crate::parking::Parking;
use crate::passage::Passage;
use crate::plan::{Plan, Stage};
use crate::present::Present;
use crate::record::Was;
use crate::{caches, old_bytes, renewal, room};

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

impl Rollback<'_> {
    /// Comes after its check, and changes none of the job's files.
    pub fn prepare<'p>(
        &mut self,
        timeline: Timeline,
        legacy: &Legacy,
        passage: &'p Passage,
    ) -> io::Result<Preparation<'p>> {
        let is_first = self.past.plan.is_none();
        let mut preparation = Preparation {
            layout: Layout::default(),
            made: Mutex::default(),
            passage: is_first.then_some(passage),
        };
        if is_first {
            old_bytes::set_aside(&self.past, &self.aside(timeline), &preparation.made)?;
        }
        let new = || Plan {
            timeline,
            goals: legacy.goals(),
            mode_changes: legacy.mode_changes.clone(),
            warnings: self.warnings().collect(),
            ..Plan::default()
        };
        let mut plan = self.past.plan.clone().unwrap_or_else(new);
        self.make_successors(&mut plan, &preparation.made)?;
        self.past.plan = Some(plan.clone());
        let layout = Layout::of(self.store, &self.past, &self.present)?;
        let parking = Parking::of(self.store);
        plan.warnings.extend(explain_waiting(&layout, &parking).filter(|_| is_first));
        let unrecorded =
            layout.closed.iter().filter(|(name, _)| !self.past.names.contains_key(*name));
        plan.modes.extend(unrecorded.map(|(name, &mode)| (name.into(), mode)));
        plan.moves = layout.moves.clone();
        self.require_room(&plan)?;
        let store = || {
            if plan.stage == Stage::Begun {
                layout.parked.iter().try_for_each(|name| parking.reserve(name))?;
            }
            caches::list_changes(&self.past, self.last_interval())?;
            preparation.made.lock().unwrap().push(plan.stage.place(self.first_interval()));
            plan.save(self.first_interval(), passage)
        };
        store().map_err(explain("write in", &self.store.directory))?;
        (self.past.plan, preparation.layout) = (Some(plan), layout);
        Ok(preparation)
    }

    fn make_successors(&mut self, plan: &mut Plan, made: &Mutex<Vec<PathBuf>>) -> io::Result<()> {
        let (last, mut renewals) =
            (self.last_interval().clone(), std::mem::take(&mut self.renewals));
        let copies = in_parallel(&renewals, |renewal| {
            let copy = renewal.prepare(&self.past, &last, &self.retrievals)?;
            made.lock().unwrap().extend(copy.iter().map(|copy| copy.path().into()));
            Ok(copy.map(|copy| (renewal.id, copy)))
        })?;
        plan.successors.extend(copies.into_iter().flatten());
        renewals.retain(|renewal| plan.successors.contains_key(&renewal.id));
        renewal::record(&renewals, &mut self.past, &last)?;
        self.present
            .0
            .extend(Present::of(renewals.iter().flat_map(|it| &it.names), self.store.root())?.0);
        // No link keeps a file that is retrieved, and so no record has its name.
        for &id in plan.successors.keys().filter(|id| !self.past.kept.contains_key(id)) {
            self.past
                .names
                .insert(self.past.files[&id].name.clone(), Was::File { id, links: None });
        }
        Ok(())
    }

    /// For the files that grow back to their old size, for directories, and for the next interval's records.
    fn require_room(&self, plan: &Plan) -> io::Result<()> {
        let past = &self.past;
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
        let mut needs = HashMap::from([(0, (self.store.directory.as_path(), 0))]);
        for (volume, name, bytes) in growths.into_iter().filter(|it| it.2 > 0) {
            let near = || disk::parent(name).ancestors().find(|it| it.is_dir()).unwrap_or(name);
            needs.entry(volume).or_insert_with(|| (near(), 0)).1 += bytes;
        }
        needs.into_iter().try_for_each(|(volume, (directory, bytes))| {
            room::require(directory, bytes, if volume == 0 { records as u64 } else { 0 })
        })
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
