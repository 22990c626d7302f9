//! Promises 2 and 7: one sequence of epochs, and commands that tell the truth about it.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{Epoch, MemberId};

use super::{Promise, Report};
use crate::read::{Adoption, Resize};
use crate::{History, ResizeOutcome};

/// Each epoch as the first member to name it saw it.
type Epochs<'a> = BTreeMap<Epoch, (MemberId, &'a Adoption)>;

pub fn check(history: &History, report: &mut Report) {
    let mut epochs = Epochs::new();
    let mut seated: BTreeMap<Epoch, u32> = BTreeMap::new();
    // The epochs strictly between each pair were abandoned.
    let mut abandoned = BTreeSet::new();
    for (&id, member) in &history.members {
        for pair in member.adoptions.windows(2) {
            let (before, after) = (pair[0].epoch, pair[1].epoch);
            if pair[1].is_rollback && before < after {
                abandoned.insert((before, after));
            } else if before.0.checked_add(1) != Some(after.0) {
                report.broken(
                    Promise::SameEpochs,
                    format_args!("{id} went from epoch {before} to {after}"),
                );
            }
        }
        for adoption in &member.adoptions {
            let epoch = adoption.epoch;
            let (other, first) = *epochs.entry(epoch).or_insert((id, adoption));
            if (first.seats, first.size) != (adoption.seats, adoption.size) {
                let how = format_args!("{other} and {id} saw different rank maps in epoch {epoch}");
                report.broken(Promise::SameEpochs, how);
            }
            *seated.entry(epoch).or_default() += u32::from(adoption.node.is_some());
        }
    }
    for id in &history.doubles {
        report.broken(Promise::SameEpochs, format_args!("two processes acted as {id}"));
    }

    let cut_short: Vec<_> = history.members.iter().filter(|(_, member)| !member.finished).collect();
    if history.fixed_job_succeeded {
        for (id, _) in &cut_short {
            let how = format_args!("the job was reported to succeed, but {id} never finished");
            report.broken(Promise::NoFalseSuccess, how);
        }
        let first = Epoch(0);
        if epochs.get(&first).is_some_and(|(_, adoption)| seated[&first] < adoption.size) {
            let how = format_args!("the job was reported to succeed, but a rank never started");
            report.broken(Promise::NoFalseSuccess, how);
        }
    }
    let is_abandoned = |resize: &&Resize| match resize.outcome {
        ResizeOutcome::Done(epoch) => {
            abandoned.iter().any(|&(from, to)| from < epoch && epoch < to)
        }
        _ => false,
    };
    for resize in history.resizes.iter().filter(|resize| !is_abandoned(resize)) {
        check_resize(history, resize, &epochs, !cut_short.is_empty(), report);
    }
    check_drains(history, &epochs, report);
    report.counts.members = history.members.len() as u64;
    report.counts.members_cut_short = cut_short.len() as u64;
    report.counts.epochs = epochs.len() as u64;
    report.counts.resizes = history.resizes.len() as u64;
}

/// Drains share epochs, so no one record has an epoch's seats. Together they must ask for each move in it, and a
/// refused one must have made none.
fn check_drains(history: &History, epochs: &Epochs, report: &mut Report) {
    let drains = || history.resizes.iter().filter(|resize| resize.drain_moves.is_some());
    let made = BTreeSet::from_iter(drains().filter_map(|drain| match drain.outcome {
        ResizeOutcome::Done(epoch) => Some(epoch),
        ResizeOutcome::Refused | ResizeOutcome::Pending => None,
    }));
    let mut askers: BTreeMap<_, Vec<&Resize>> = BTreeMap::new();
    for drain in drains() {
        let moves = drain.drain_moves.iter().flatten();
        moves.for_each(|&(member, node)| askers.entry((member, node)).or_default().push(drain));
    }
    let may_have_made = |resize: &Resize, epoch| match resize.outcome {
        ResizeOutcome::Done(done) => done == epoch,
        ResizeOutcome::Pending => resize.base < epoch,
        ResizeOutcome::Refused => false,
    };
    let may_be_no_drains = |epoch| {
        history.resizes.iter().any(|it| it.drain_moves.is_none() && may_have_made(it, epoch))
    };
    for (&id, member) in &history.members {
        for pair in member.adoptions.windows(2).filter(|pair| !pair[1].is_rollback) {
            let (epoch, node) = (pair[1].epoch, pair[1].node);
            let askers = node.and_then(|node| askers.get(&(id, node))).map_or(&[][..], |it| it);
            if pair[0].node == node || askers.iter().any(|drain| may_have_made(drain, epoch)) {
                continue;
            }
            // Another resize's epoch answers for itself.
            let is_refused = |it: &&Resize| it.outcome == ResizeOutcome::Refused && it.base < epoch;
            let is_others = || !made.contains(&epoch) && may_be_no_drains(epoch);
            if askers.iter().any(is_refused) && !is_others() {
                let how =
                    format_args!("a drain was reported refused, but moved {id} in epoch {epoch}");
                report.broken(Promise::NoFalseSuccess, how);
            } else if made.contains(&epoch) {
                let how = format_args!(
                    "a drain was reported done in epoch {epoch}, which moved {id} unasked"
                );
                report.broken(Promise::NoFalseSuccess, how);
            }
        }
    }
    let size = |epoch| epochs.get(&Epoch(epoch)).map(|(_, adoption)| adoption.size);
    for epoch in made {
        if epoch.0.checked_sub(1).and_then(size).zip(size(epoch.0)).is_some_and(|(a, b)| a != b) {
            let how = format_args!(
                "a drain was reported done in epoch {epoch}, which changed the job's size"
            );
            report.broken(Promise::NoFalseSuccess, how);
        }
    }
}

fn check_resize(
    history: &History,
    resize: &Resize,
    epochs: &Epochs,
    deaths: bool,
    report: &mut Report,
) {
    let seen = |epoch| epochs.get(&epoch).map(|&(_, adoption)| adoption);
    match resize.outcome {
        ResizeOutcome::Done(epoch) => match seen(epoch) {
            Some(adoption) if adoption.seats != resize.seats => report.broken(
                Promise::NoFalseSuccess,
                format_args!("a resize was reported done in epoch {epoch}, which has other seats than it asked for"),
            ),
            None if !deaths => report.broken(
                Promise::NoFalseSuccess,
                format_args!("a resize was reported done in epoch {epoch}, which no rank adopted"),
            ),
            _ => {}
        },
        ResizeOutcome::Refused => {
            let epoch = Epoch(resize.base.0.saturating_add(1));
            // A rollback may leave the very seats that were asked for.
            let is_asked = |next: &&Adoption| next.seats == resize.seats && !next.is_rollback;
            let Some(next) = seen(epoch).filter(is_asked) else { return };
            let asked_again = history.resizes.iter().any(|other| {
                (other.base, other.seats) == (resize.base, resize.seats) && other.outcome != ResizeOutcome::Refused
            });
            // Leavers that die make the very epoch that was asked for, as a failure.
            let failure = deaths && seen(resize.base).is_some_and(|base| next.size < base.size);
            if !asked_again && !failure {
                let how = format_args!("a resize was reported refused, but made epoch {epoch}");
                report.broken(Promise::NoFalseSuccess, how);
            }
        }
        ResizeOutcome::Pending => {}
    }
}
