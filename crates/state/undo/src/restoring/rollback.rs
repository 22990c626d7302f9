//! Rolls one store back by its plan, and records that for any rollback that goes further back.

use std::io;

use causeway_access::{FileId, Question};
use causeway_watch::{Found, is_local};

use crate::base::account::History;
use crate::base::disk::in_parallel;
use crate::base::intent_log::{IntentLog, LeftMode, Life, Line, NameEvent, Tally, Trust, WriterId};
use crate::base::plan::Plan;
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::store::interval::Interval;
use crate::base::store::keeping::{self, Annexes};
use crate::base::trail::Trail;
use crate::recording::merging;
use crate::restoring::aside::Aside;
use crate::restoring::passage::Passage;
use crate::restoring::restorer::Restorer;
use crate::validating::layout::Layout;
use crate::validating::present::Present;
use crate::validating::survey::StoreSurvey;

/// Returns what the user should know, in words.
pub fn run(survey: &StoreSurvey, layout: &Layout, passage: &Passage) -> io::Result<Vec<String>> {
    let (past, present, interval) = (&survey.past, &survey.present, survey.first_interval());
    let plan = past.plan.as_ref().expect("it has been prepared");
    Restorer {
        past,
        present,
        layout,
        plan,
        interval,
        aside: &Aside::of(survey.store, plan.timeline),
        passage,
    }
    .run()?;
    passage.confirm()?;
    survey.earlier.last().map_or(Ok(()), |earlier| account_to(survey, earlier, plan))?;
    Ok([plan.warnings.clone(), account_for_late_times(survey)?].concat())
}

/// Only a file's owner can set its time, so another user's keeps that of the rollback. That is the job's doing too.
fn account_for_late_times(survey: &StoreSurvey) -> io::Result<Vec<String>> {
    let past = &survey.past;
    let warnings = in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
        let is_late = |now: Found| !now.is_own() && Shape::of(&now).modified != old.shape.modified;
        if past.successor(id).is_some() || !past.locate(id)?.regular()?.is_some_and(is_late) {
            return Ok(None);
        }
        if let Some(earlier) = survey.earlier.last() {
            earlier.offer(Key::Shape(id), old.shape, &old.name)?;
        }
        let was_asked = past.reads.answers.contains_key(&(old.name.clone(), Question::Status));
        let name = old.name.display();
        Ok(was_asked.then(|| {
            format!("the replay finds {name} with a later time, which only its owner can set")
        }))
    })?;
    Ok(warnings.into_iter().flatten().collect())
}

/// Comes after its commit. `gzip` would refuse a copy that still had the journal's name too.
pub fn release_successors(survey: &StoreSurvey) {
    let copies = survey.past.plan.iter().flat_map(|plan| plan.successors.values());
    let links = Vec::from_iter(copies.map(|copy| copy.path().into()));
    keeping::note_unlinking(survey.store, &links);
    for link in links {
        // Otherwise that goes with its interval.
        let _ = std::fs::remove_file(link);
    }
}

/// To a rollback that goes further back, what this one has done is the job's doing.
fn account_to(survey: &StoreSurvey, earlier: &Interval, plan: &Plan) -> io::Result<()> {
    let (past, is_local) = (&survey.past, is_local(&survey.store.directory));
    let (mut lines, mut trail) =
        (Vec::new(), Trail::create(earlier, WriterId(rand::random()), is_local)?);
    let mode_of = |id, file: &Found| Line::Mode(Life::of(id, file), LeftMode::of(file));
    let filled = past.names.iter().filter(|(_, was)| **was != Was::Absent);
    let now = Present::of(filled.map(|(name, _)| name), survey.store.root())?;
    let is_retrieved =
        |was: &Was| matches!(was, Was::File { id, .. } if !past.kept.contains_key(id));
    let mut is_any_replaced = false;
    for (name, holder) in &now.0 {
        let (was, name) = (&past.names[name], NameId::of(name));
        lines.push(Line::Name(name, NameEvent::Arrived(holder.birth)));
        lines.push(mode_of(holder.id, &holder.found));
        lines.extend(
            is_retrieved(was).then_some(Line::Name(name, NameEvent::Leaving(holder.birth))),
        );
        is_any_replaced |= !is_retrieved(was) && !was.may_be(&holder.birth);
    }
    // The earlier records are about the file or directory that has been replaced, as the ranks left it.
    if is_any_replaced {
        let annexes = Annexes::of(survey.store)?;
        survey.undone.iter().try_for_each(|later| merging::merge(earlier, later, &annexes))?;
        let left = survey.present.0.iter();
        lines.extend(
            left.map(|(name, holder)| {
                Line::Name(NameId::of(name), NameEvent::Leaving(holder.birth))
            }),
        );
        for name in past
            .names
            .keys()
            .filter(|name| !survey.present.0.contains_key(*name))
            .map(|it| NameId::of(it))
        {
            let archived = past.account.names.get(&name).into_iter().flat_map(History::arrivals);
            lines.extend(archived.map(|file| Line::Name(name, NameEvent::Leaving(file))));
        }
        // The merge has brought the trails of undone calls.
        past.account.files.keys().try_for_each(|&id| trail.note_undone(id))?;
    }
    for (&id, copy) in &plan.successors {
        let (id, copy) = (FileId { inode: copy.inode, ..id }, Found::named(copy.path().into())?);
        trail.adopt(id, &copy)?;
        lines.extend([Line::File(id, Tally::as_found(&copy)), mode_of(id, &copy)]);
    }
    let tally = |&&id: &&FileId| {
        let found = past.locate(id)?.path().and_then(|path| Found::named(path.into()).ok());
        Ok(found.map(|found| [Line::File(id, Tally::as_found(&found)), mode_of(id, &found)]))
    };
    let in_place = past.files.keys().filter(|id| !plan.successors.contains_key(id));
    lines.extend(in_parallel(&Vec::from_iter(in_place), tally)?.into_iter().flatten().flatten());
    IntentLog::save(earlier, Trust::of_complete(is_local), lines.into_iter())
}
