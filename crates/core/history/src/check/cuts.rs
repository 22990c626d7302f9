//! Promise 5: nothing that starts during a cut, and needs to cross it, succeeds before it heals.
//!
//! This compares times between processes, so they must share a clock, as a lab's hosts do.

use causeway_wire::DomainId;

use super::{Promise, Report};
use crate::read::Member;
use crate::{History, ResizeOutcome, SendOutcome};

/// What is known of the links between domains. The default knows of no cut.
#[derive(Clone, Debug, Default)]
pub struct Network {
    pub cuts: Vec<Cut>,
}

/// A time in which one direction of one link took no packet.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub from: DomainId,
    pub to: DomainId,
    pub start_unix_ns: u64,
    pub end_unix_ns: u64,
}

impl Network {
    /// Whether no question and answer could pass between two domains in this time, straight or through home.
    fn separates(&self, one: DomainId, other: DomainId, start: u64, end: u64) -> bool {
        let lasting = |cut: &&Cut| cut.start_unix_ns < start && end < cut.end_unix_ns;
        let closed: Vec<_> =
            self.cuts.iter().filter(lasting).map(|cut| (cut.from, cut.to)).collect();
        // Only home passes traffic on.
        let is_open = |from, to| from == to || !closed.contains(&(from, to));
        let reaches = |from, to| {
            is_open(from, to) || is_open(from, DomainId::HOME) && is_open(DomainId::HOME, to)
        };
        !(reaches(one, other) && reaches(other, one))
    }
}

pub fn check(history: &History, network: &Network, report: &mut Report) {
    if network.cuts.is_empty() {
        return;
    }
    for (id, sender) in history.members.iter().filter(|(_, member)| !member.buffered_sends) {
        for send in &sender.sends {
            let Some(receiver) = history.members.get(&send.to.peer) else { continue };
            let start = send.posted_unix_ns;
            let separated_until = |end| {
                let mut pairs = whereabouts(sender, start, end)
                    .flat_map(|from| whereabouts(receiver, start, end).map(move |to| (from, to)))
                    .peekable();
                pairs.peek().is_some()
                    && pairs.all(|(from, to)| network.separates(from, to, start, end))
            };
            if !separated_until(start) {
                continue;
            }
            report.counts.sent_across_a_cut += 1;
            if send.outcome == Some(SendOutcome::Completed) && separated_until(send.ended_unix_ns) {
                let how = format_args!(
                    "a send from {id} to {} began and completed during a cut",
                    send.to.peer
                );
                report.broken(Promise::NoSuccessAcrossACut, how);
            }
        }
    }
    for resize in &history.resizes {
        let separated_until = |end| {
            let mut domains = resize.domains.iter();
            domains
                .any(|&domain| network.separates(DomainId::HOME, domain, resize.asked_unix_ns, end))
        };
        report.counts.resizes_during_a_cut += u64::from(separated_until(resize.asked_unix_ns));
        if let ResizeOutcome::Done(epoch) = resize.outcome
            && separated_until(resize.ended_unix_ns)
        {
            let how = format_args!("the resize to epoch {epoch} began and was done during a cut");
            report.broken(Promise::NoSuccessAcrossACut, how);
        }
    }
}

/// The domains that a member may have been in. It arrives in one before it adopts the epoch that
/// says so, so the next epoch counts too.
fn whereabouts(member: &Member, start: u64, end: u64) -> impl Iterator<Item = DomainId> {
    let adopted_by = |time| member.adoptions.partition_point(|adoption| adoption.unix_ns <= time);
    let adoptions =
        member.adoptions.iter().take(adopted_by(end) + 1).skip(adopted_by(start).saturating_sub(1));
    adoptions.filter_map(|adoption| adoption.node).map(|node| node.domain())
}
