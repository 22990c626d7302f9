//! Promises 2 and 6: each collective call has one epoch and one result.
//!
//! A *series* is the calls on one communicator in one epoch. If a call had different epochs on two
//! members, it is in one's series and missing from the other's.

use std::collections::BTreeMap;

use causeway_wire::{Epoch, MemberId, codec};
use rustc_hash::FxHashMap;

use super::{Promise, Report};
use crate::read::Call;
use crate::{Fingerprint, History};

/// The result that each name and list of inputs gave first.
type Reductions = FxHashMap<Fingerprint, Fingerprint>;

/// One call, as each member of its group made it, in rank order.
type Row<'a> = Vec<(MemberId, Option<&'a Call>)>;

pub fn check(history: &History, reference: Option<&History>, report: &mut Report) {
    let mut reductions = Reductions::default();
    if let Some(reference) = reference {
        for_each_call(reference, |_, row| reductions.extend(reduction(row)));
    }
    for_each_call(history, |number, row| {
        let mut calls = row.iter().filter_map(|&(id, call)| Some((id, call?)));
        let Some((first_id, first)) = calls.clone().next() else { return };
        let Call { name, context, epoch, .. } = first;
        let place =
            format_args!("call {} ({name}) on context {context} in epoch {epoch}", number + 1);
        report.counts.collective_calls += 1;

        if let Some((id, other)) = calls.clone().find(|(_, call)| call.name != *name) {
            report.broken(
                Promise::SameEpochs,
                format_args!("{place} on {first_id} was {} on {id}", other.name),
            );
        }
        // Only a death excuses a member from a call that others completed.
        let finished = |id| history.members.get(id).is_some_and(|member| member.finished);
        if let Some((id, _)) = row.iter().find(|(_, call)| call.is_none())
            && calls.any(|(_, call)| call.succeeded)
            && row.iter().all(|(id, _)| finished(id))
        {
            report.broken(
                Promise::SameEpochs,
                format_args!("{place} was not made in that epoch by {id}"),
            );
        }
        let mut results = row.iter().filter_map(|&(id, call)| Some((id, call?.result?)));
        if let Some((one, result)) = results.next()
            && let Some((other, _)) = results.find(|&(_, other)| other != result)
        {
            report.broken(
                Promise::SameBits,
                format_args!("{place} gave {one} and {other} different results"),
            );
        }
        if let Some((inputs, result)) = reduction(row)
            && let Some(earlier) = reductions.insert(inputs, result)
        {
            report.counts.reductions_repeated += 1;
            if earlier != result {
                let how = format_args!("{place} gave other bits than the same inputs did before");
                report.broken(Promise::SameBits, how);
            }
        }
    });
}

/// Visits each series up to its first call that did not succeed everywhere, after which the
/// members may rightly go different ways.
fn for_each_call<'a>(history: &'a History, mut visit: impl FnMut(usize, &Row<'a>)) {
    let mut series: BTreeMap<(u64, Epoch, Fingerprint), BTreeMap<MemberId, Vec<&Call>>> =
        BTreeMap::new();
    for (&id, member) in &history.members {
        for call in &member.calls {
            series
                .entry((call.context, call.epoch, call.group))
                .or_default()
                .entry(id)
                .or_default()
                .push(call);
        }
    }
    for ((_, _, group), calls) in series {
        let Some(members) = history.groups.get(&group).filter(|members| !members.is_empty()) else {
            continue;
        };
        for number in 0.. {
            let call_of = |id| calls.get(id).and_then(|own| own.get(number).copied());
            let row: Row = members.iter().map(|id| (*id, call_of(id))).collect();
            visit(number, &row);
            if !row.iter().all(|(_, call)| call.is_some_and(|call| call.succeeded)) {
                break;
            }
        }
    }
}

/// What went into a reduction and what came out, if all of that was recorded.
fn reduction(row: &Row) -> Option<(Fingerprint, Fingerprint)> {
    let inputs: Vec<_> = row.iter().map(|&(_, call)| call?.input).collect::<Option<_>>()?;
    let (name, result) = row.iter().find_map(|&(_, call)| Some((&call?.name, call?.result?)))?;
    Some((Fingerprint::of(&codec::encode(&(name, inputs))), result))
}
