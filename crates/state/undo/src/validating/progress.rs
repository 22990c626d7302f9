//! Reads from the intent logs how far the job has [come](Progress) with each name.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{Progress, StandIns, Work};
use causeway_watch::Found;

use crate::base::account::Makers;
use crate::base::disk::in_parallel;
use crate::base::identity::Volumes;
use crate::base::intent_log::Life;
use crate::base::looks;
use crate::base::record::{NameId, Was};
use crate::validating::survey::StoreSurvey;

/// By name. The store's own name has the sum over all.
pub type Goals = BTreeMap<PathBuf, Progress>;

/// For each name that an older file has been moved to, the one that it had at the snapshot.
pub type Sources = HashMap<NameId, NameId>;

pub fn sources(since: &StoreSurvey) -> Sources {
    let first_names = &since.past.reads.first_names;
    let moved =
        since.present.0.iter().filter_map(|(name, it)| Some((name, first_names.get(&it.id)?)));
    moved
        .filter(|(name, first)| name != first)
        .map(|(name, first)| (NameId::of(name), NameId::of(first)))
        .collect()
}

/// What another process has done to the job's last file there makes no difference.
fn measure(since: &StoreSurvey, name: &Path) -> io::Result<Progress> {
    let (past, lives) = (&since.past, &since.past.account.lives);
    let ((mut arrivals, removals), mut work) = (past.turns(name), Work::default());
    if let Some(file) = looks::look(name)?.filter(|_| !since.is_replaced(name)) {
        let mut volumes = Volumes::new(Found::at(since.store.root().into())?.device());
        work = lives.tally(Life::of(volumes.identify(&file, name), &file)).work.1;
        // A call's outcome enters the intent log only after others can see it.
        arrivals = arrivals.max((past.names.get(name) == Some(&Was::Absent)).into());
    } else if past.is_left_filled(name) {
        work = lives.last_work_at(NameId::of(name));
    }
    Ok(Progress { turns: arrivals + removals, work })
}

/// Drops the names that the replay has passed under [others](StandIns).
fn excuse_drawn_names(
    since: &StoreSurvey,
    goals: &Goals,
    (makers, lost_sources): (&Makers, &Sources),
    left: &mut Goals,
) {
    let past = &since.past;
    let new =
        past.names.iter().filter(|(name, was)| **was == Was::Absent && !goals.contains_key(*name));
    let made = new.map(|it| it.0.as_path()).filter(|name| past.turns(name) != (0, 0));
    let (passing, lasting): (Vec<_>, Vec<_>) = made.partition(|name| past.turns(name).1 > 0);
    if passing.is_empty() && lasting.is_empty() {
        return;
    }
    let stand_ins = StandIns { passing, lasting };
    let is_unused = |name: &PathBuf, _: &mut _| {
        !past.names.contains_key(name) && matches!(looks::look(name), Ok(None))
    };
    let unused = Goals::from_iter(left.extract_if(.., is_unused));
    let (mut passing, mut lasting) =
        unused.keys().map(PathBuf::as_path).partition(|name| unused[*name].turns.is_multiple_of(2));
    // What a directory holds has come with it.
    let maker = |name: &Path| {
        let varies = |it: &&Path| {
            unused.contains_key(*it) || past.names.contains_key(*it) && !goals.contains_key(*it)
        };
        let known = |id| makers.get(&id).or(past.account.makers.get(&id));
        name.ancestors().take_while(varies).map(NameId::of).find_map(known).map(|member| member.0)
    };
    let sources = sources(since);
    let source =
        |name: &Path| [&sources, lost_sources].into_iter().find_map(|it| it.get(&NameId::of(name)));
    stand_ins.excuse(&mut passing, &mut lasting, maker, source);
    left.extend(passing.union(&lasting).map(|&name| (name.into(), unused[name])));
}

fn sum(since: &StoreSurvey, start: Progress) -> Progress {
    let account = &since.past.account;
    let turns = account.names.values().map(|history| history.turns());
    let works = account.files.values().map(|tally| tally.work.1);
    Progress {
        turns: turns.fold(start.turns, |sum, (arrivals, removals)| sum + arrivals + removals),
        work: works.filter(|it| *it != Work::UNCOUNTED).fold(start.work, Work::and),
    }
}

/// All that a rollback undoes, followed by what was `left` of an earlier replay.
pub fn goals(rollback: &StoreSurvey, left: &Goals) -> io::Result<Goals> {
    let past = &rollback.past;
    let edited = past.files.values().filter(|old| !old.is_nameless()).map(|old| &old.name);
    let names = BTreeSet::from_iter(past.names.keys().chain(edited).chain(left.keys()));
    let goals = in_parallel(&Vec::from_iter(names), |&name| {
        let rest = left.get(name).copied().unwrap_or_default();
        Ok((name.clone(), measure(rollback, name)?.followed_by(rest)))
    })?;
    let (mut goals, all) = (Goals::from_iter(goals), &rollback.store.directory);
    goals.insert(all.clone(), sum(rollback, left.get(all).copied().unwrap_or_default()));
    Ok(goals)
}

/// What a replay has still to do. It began where `since` would go back to. `origins` are the lost course's.
pub fn left(since: &StoreSurvey, goals: &Goals, origins: (&Makers, &Sources)) -> io::Result<Goals> {
    let all = &since.store.directory;
    let goal = goals.get(all).copied().unwrap_or_default();
    let rest_of_sum = sum(since, Progress::default()).short_of_sum(goal);
    let left =
        in_parallel(&Vec::from_iter(goals.iter().filter(|it| it.0 != all)), |&(name, &goal)| {
            let done = measure(since, name)?;
            // A timing line may be a digit shorter. But a mount joins and splits writes, so their count alone proves little.
            let is_only_shorter = rest_of_sum.is_none() && done.has_written_as_often(goal);
            Ok(done.short_of(goal).filter(|_| !is_only_shorter).map(|rest| (name.clone(), rest)))
        })?;
    let mut left = Goals::from_iter(left.into_iter().flatten());
    excuse_drawn_names(since, goals, origins, &mut left);
    if !left.is_empty() {
        left.insert(all.clone(), rest_of_sum.unwrap_or_default());
    }
    Ok(left)
}
