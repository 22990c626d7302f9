//! The restart rule: a registrar catches up before it votes.
//!
//! A registrar cannot tell an old or empty disk from a current one, so it may have forgotten votes
//! and entries that others count on. Each of those is also known to another registrar. So before it
//! takes part in Raft again, it asks the others for their logs and adopts the most recent.
//!
//! Terms and indexes order only the logs of one history. A backup from before the log began anew, or
//! from a branch that was given up, has another, and must be outvoted.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use causeway_membership::Registry;
use causeway_membership::planted::{Bug, planted};
use causeway_wire::HostId;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::member::RaftMember;

const ASK_PERIOD: Duration = Duration::from_millis(500);

/// One that has answered is asked again this often, since it may have become the leader.
const ASK_AGAIN_PERIOD: Duration = Duration::from_secs(2);

/// Longer than any election. A candidate that does not answer may hold a forgotten vote until then.
const ELECTION_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerStatus {
    Recovering,
    Following,
    Leading,
}

pub struct CatchUp {
    /// Tells answers to this recovery from answers to an earlier one.
    pub nonce: u64,
    pub log: Log,
    since: Duration,
    others: BTreeMap<HostId, Peer>,
    /// No history has a majority among the answers so far.
    is_split: bool,
}

struct Peer {
    next_ask: Duration,
    answer: Option<Answer>,
}

struct Answer {
    status: PeerStatus,
    log: Log,
    /// Whether the answer was asked for after [`ELECTION_WAIT`].
    is_late: bool,
}

impl CatchUp {
    /// The registrar asks nobody before `since`.
    pub fn new(
        log: Log,
        others: impl Iterator<Item = HostId>,
        nonce: u64,
        since: Duration,
    ) -> Self {
        let others = others.map(|other| (other, Peer { next_ask: since, answer: None })).collect();
        Self { nonce, log, since, others, is_split: false }
    }

    /// The registrars to ask now.
    pub fn take_due_asks(&mut self, now: Duration) -> Vec<HostId> {
        let due = self.others.iter_mut().filter(|(_, other)| now >= other.next_ask);
        due.map(|(&id, other)| {
            other.next_ask =
                now + if other.answer.is_some() { ASK_AGAIN_PERIOD } else { ASK_PERIOD };
            id
        })
        .collect()
    }

    /// Takes an answer to the question that was asked at the time `asked`. One from a registrar that
    /// counts other voters is none.
    pub fn hear(&mut self, from: HostId, asked: Duration, status: PeerStatus, log: Log) {
        if let Some(other) =
            self.others.get_mut(&from).filter(|_| log.is_sound() && log.voters == self.log.voters)
        {
            self.is_split = false;
            other.answer =
                Some(Answer { status, log, is_late: asked >= self.since + ELECTION_WAIT });
        }
    }

    pub fn missing(&self) -> impl Iterator<Item = HostId> {
        self.others.iter().filter(|(_, other)| other.answer.is_none()).map(|(&id, _)| id)
    }

    pub fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.since)
    }

    /// The log to go on with, once all others have answered, or a current leader and its majority.
    pub fn conclude(&mut self, own: HostId, now: Duration) -> Option<Log> {
        if planted(Bug::TrustOwnDisk) && now >= self.since {
            return Some(self.log.clone());
        }
        let answers = || self.others.values().filter_map(|other| other.answer.as_ref());
        let logs = || answers().map(|answer| &answer.log).chain([&self.log]);
        let term = logs().map(|log| log.term_state.term).max()?;
        let active = || answers().filter(|at| at.is_late && at.status != PeerStatus::Recovering);
        let has_leader = active().count() > self.others.len().div_ceil(2)
            && active()
                .any(|at| at.status == PeerStatus::Leading && at.log.term_state.term == term);
        if now < self.since || self.is_split || self.missing().next().is_some() && !has_leader {
            return None;
        }
        let chosen = choose(logs().collect()).cloned();
        self.is_split = chosen.is_none();
        let mut log = chosen?;
        // It may have voted in this term, so it gives no other vote before the next.
        (log.term_state.term, log.term_state.vote) = (term, if term > 0 { own.0 } else { 0 });
        Some(log)
    }
}

/// The most recent log that holds the commits of more logs than it lacks those of. In one history
/// that is the most recent of all.
fn choose(mut logs: Vec<&Log>) -> Option<&Log> {
    // An upgrade hashes the jobs anew from the base on, so all must take the same base.
    logs.sort_by_key(|log| Reverse((log.recency(), log.base.index)));
    let committed = |log: &Log| {
        RaftMember::replay_to(log, log.term_state.commit).ok().filter(Registry::is_founded)
    };
    let registries = Vec::from_iter(logs.iter().map(|log| committed(log)));
    let logs = || logs.iter().copied().zip(registries.iter().map(Option::as_ref));
    let chosen = logs().find(|&(log, registry)| {
        let agrees = |&(other, its): &(&Log, Option<&Registry>)| {
            // With no entry left to compare, only what the entries add up to can show a fork.
            let shares_entries = log.base.index < other.term_state.commit;
            log.extends(other)
                && registry.zip(its).is_none_or(|(own, its)| {
                    own.position().lineage == its.position().lineage
                        && (shares_entries || own.may_follow(its))
                })
        };
        let (pro, contra): (Vec<_>, Vec<_>) =
            logs().filter(|(other, _)| other.term_state.commit > 0).partition(agrees);
        contra.is_empty() || pro.len() > contra.len()
    });
    chosen.map(|(log, _)| log)
}

#[cfg(test)]
mod tests {
    use causeway_membership::Record;
    use causeway_wire::codec;

    use super::*;
    use crate::log::{Entry, TermState};

    fn log(term: u64, length: usize) -> Log {
        let entries = vec![Entry { term, record: Vec::new() }; length];
        Log { term_state: TermState { term, vote: 0, commit: 0 }, entries, ..Log::default() }
    }

    fn catch_up(others: u64) -> CatchUp {
        CatchUp::new(log(1, 1), (1..=others).map(HostId), 0, Duration::ZERO)
    }

    #[test]
    fn of_three_it_needs_both_others_and_takes_the_most_recent_log() {
        let mut catch_up = catch_up(2);
        catch_up.hear(HostId(1), ELECTION_WAIT, PeerStatus::Leading, log(2, 9));
        assert_eq!(catch_up.conclude(HostId(9), ELECTION_WAIT), None);
        catch_up.hear(HostId(2), ELECTION_WAIT, PeerStatus::Recovering, log(3, 4));
        let adopted = catch_up.conclude(HostId(9), ELECTION_WAIT).unwrap();
        assert_eq!((adopted.recency(), adopted.term_state.vote), ((3, 4), 9));
    }

    /// A committed log of one term, with a record for each number.
    fn history(term: u64, lineages: &[u64]) -> Log {
        let record = |&lineage| codec::encode(&Record::Found { lineage });
        let entries = Vec::from_iter(lineages.iter().map(|at| Entry { term, record: record(at) }));
        let term_state = TermState { term, vote: 0, commit: entries.len() as u64 };
        Log { term_state, entries, ..Log::default() }
    }

    fn compacted(mut log: Log) -> Log {
        log.compact(log.last_index(), codec::encode(&RaftMember::replay(&log).unwrap()));
        log
    }

    #[test]
    fn a_more_recent_log_of_another_history_is_outvoted() {
        let (own, behind) = (history(1, &[7, 1, 2]), history(1, &[7, 1]));
        let (branch, foreign) = (history(1, &[7, 3, 4, 5]), history(9, &[8, 1, 2, 3]));
        for other in [branch, compacted(foreign.clone()), foreign] {
            assert_eq!(choose(vec![&other, &behind, &own]), Some(&own));
            assert_eq!(choose(vec![&other, &Log::default(), &own]), None);
        }
    }

    #[test]
    fn of_five_a_current_leader_and_its_majority_are_enough() {
        let mut catch_up = catch_up(4);
        for (asked, leader_term, is_enough) in
            [(Duration::ZERO, 3, false), (ELECTION_WAIT, 2, false), (ELECTION_WAIT, 3, true)]
        {
            catch_up.hear(HostId(1), asked, PeerStatus::Leading, log(leader_term, 5));
            catch_up.hear(HostId(2), asked, PeerStatus::Following, log(3, 4));
            catch_up.hear(HostId(3), asked, PeerStatus::Following, log(3, 4));
            assert_eq!(catch_up.conclude(HostId(9), ELECTION_WAIT).is_some(), is_enough);
        }
    }
}
