//! Reads from the ledgers how far the job has [come](Progress) with each name.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{Progress, Work};
use causeway_watch::Found;

use super::looks;
use crate::disk::in_parallel;
use crate::identity::Volumes;
use crate::record::{NameId, Was};
use crate::rollback::Rollback;

/// By name. The store's own name has the sum over all.
pub type Goals = BTreeMap<PathBuf, Progress>;

/// How often the job has filled and emptied a name, and its work on the file that is there, if any is.
fn measure(since: &Rollback, name: &Path) -> io::Result<((u64, u64), Option<Work>)> {
    let account = &since.past.account;
    let turns = account.names.get(&NameId::of(name)).map_or((0, 0), |history| history.turns());
    let Some(file) = looks::look(name)? else { return Ok((turns, None)) };
    let mut volumes = Volumes::new(Found::at(since.store.root().into())?.device());
    let tally = account.files.get(&volumes.identify(&file, name));
    // A call's outcome enters the ledger only after others can see it.
    let is_new = since.past.names.get(name) == Some(&Was::Absent);
    Ok((
        (turns.0.max(is_new.into()), turns.1),
        Some(tally.map_or(Work::default(), |it| it.work_on(&file))),
    ))
}

fn sum(since: &Rollback, start: Progress) -> Progress {
    let account = &since.past.account;
    let turns = account.names.values().map(|history| history.turns());
    let works = account.files.values().map(|tally| tally.work.1);
    Progress {
        turns: turns.fold(start.turns, |sum, (arrivals, removals)| sum + arrivals + removals),
        work: works.filter(|it| *it != Work::UNCOUNTED).fold(start.work, Work::and),
    }
}

/// All that a rollback undoes, followed by what was `left` of an earlier replay.
pub fn goals(rollback: &Rollback, left: &Goals) -> io::Result<Goals> {
    let past = &rollback.past;
    let edited = past.files.values().filter(|old| !old.shape.has_exempt_name).map(|old| &old.name);
    let names = BTreeSet::from_iter(past.names.keys().chain(edited).chain(left.keys()));
    let goals = in_parallel(&Vec::from_iter(names), |&name| {
        let ((arrivals, removals), work) = measure(rollback, name)?;
        let done = Progress { turns: arrivals + removals, work: work.unwrap_or_default() };
        // A replay gives its scratch files other names.
        let is_scratch =
            work.is_none() && arrivals <= removals && past.names.get(name) == Some(&Was::Absent);
        let goal = match left.get(name) {
            Some(&rest) => Some(done.followed_by(rest)),
            None => (!is_scratch).then_some(done),
        };
        Ok(goal.map(|goal| (name.clone(), goal)))
    })?;
    let (mut goals, all) =
        (Goals::from_iter(goals.into_iter().flatten()), &rollback.store.directory);
    goals.insert(all.clone(), sum(rollback, left.get(all).copied().unwrap_or_default()));
    Ok(goals)
}

/// What a replay has still to do. It began where `since` would go back to.
pub fn left(since: &Rollback, goals: &Goals) -> io::Result<Goals> {
    let all = &since.store.directory;
    let goal = goals.get(all).copied().unwrap_or_default();
    let rest_of_sum = sum(since, Progress::default()).short_of_sum(goal);
    let left =
        in_parallel(&Vec::from_iter(goals.iter().filter(|it| it.0 != all)), |&(name, &goal)| {
            let ((arrivals, removals), work) = measure(since, name)?;
            let done =
                Progress { turns: arrivals + removals, work: work.unwrap_or(Work::COMPLETE) };
            // A timing line may be a digit shorter. But a mount joins and splits writes, so their count alone proves little.
            let is_only_shorter = rest_of_sum.is_none() && done.has_written_as_often(goal);
            Ok(done.short_of(goal).filter(|_| !is_only_shorter).map(|rest| (name.clone(), rest)))
        })?;
    let mut left = Goals::from_iter(left.into_iter().flatten());
    if !left.is_empty() {
        left.insert(all.clone(), rest_of_sum.unwrap_or_default());
    }
    Ok(left)
}
