//! The ranks of a node that are copied together, and who among them carries each segment that they share.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use causeway_checkpoint::{Holding, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::holders::Segment;
use crate::{Mover, Refusal};

/// How long a stopped rank waits for the others to stop. Each of those gives its threads half of this.
const STOP_PATIENCE: Duration = Duration::from_secs(20);

/// The ranks that one attempt takes from a node to one target, or into a snapshot.
pub struct CopyGroup {
    /// The processes that their keepers started.
    pids: Vec<u32>,
    /// Makes keys that no other group's segments have.
    keys: RandomState,
    roll: watch::Sender<Roll>,
}

#[derive(Default)]
struct Roll {
    stopped: BTreeMap<u32, Vec<Holding>>,
    /// The ranks that have noted their pending signals.
    sealed: BTreeSet<u32>,
    /// The ranks whose images have been read.
    read: BTreeSet<u32>,
    has_failed: bool,
}

/// Names the instant at which all of one group stood still. Its ranks that may share anything read their clocks then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standstill(pub(crate) u64);

/// One rank's part in its group. If this is dropped before its image has been read, the others stop waiting.
pub struct Seat {
    copy_group: Arc<CopyGroup>,
    pid: u32,
    is_sharing: bool,
}

impl CopyGroup {
    pub fn new(pids: Vec<u32>) -> Arc<Self> {
        Arc::new(Self { pids, keys: RandomState::new(), roll: Default::default() })
    }

    pub fn pids(&self) -> &[u32] {
        &self.pids
    }

    pub(crate) fn seat(self: Arc<Self>, pid: u32) -> Seat {
        Seat { copy_group: self, pid, is_sharing: false }
    }

    /// Waits until `count` covers every rank.
    async fn wait_for_all(&self, count: impl Fn(&Roll) -> usize) -> Result<(), Refusal> {
        let (mut roll, size) = (self.roll.subscribe(), self.pids.len());
        let roll = roll.wait_for(|roll| roll.has_failed || count(roll) >= size).await;
        match roll.is_ok_and(|roll| count(&roll) >= size) {
            true => Ok(()),
            false => Err(Refusal::new("it may share memory with a rank that cannot be copied")),
        }
    }
}

impl Seat {
    /// Takes what the rank holds now that it has stopped, and gives its roles. That waits until all stand still.
    pub async fn divide(&mut self, mover: &Mover, own: &[Holding]) -> Result<Vec<Role>, Refusal> {
        let copy_group = &self.copy_group;
        copy_group.roll.send_modify(|roll| drop(roll.stopped.insert(self.pid, own.to_vec())));
        if own.is_empty() {
            return Ok(Vec::new());
        }
        let all = copy_group.wait_for_all(|roll| roll.stopped.len());
        let late = |_| Refusal::new("another rank of its node has not stopped in time");
        let have_stopped = tokio::time::timeout(STOP_PATIENCE, all).await.map_err(late)?;
        let segments = Vec::from_iter(own.iter().copied().filter(|it| it.vote().is_none()));
        // If a rank has failed, no image is used. One that only votes leaves it to that rank to say why.
        if !segments.is_empty() {
            have_stopped?;
        }
        if let (Some(obstacle), _) = mover.examine(self.pid, &segments, &copy_group.pids).await {
            return Err(Refusal::new(obstacle));
        }
        let stopped = &copy_group.roll.borrow().stopped;
        let key = |segment| copy_group.keys.hash_one(segment).max(Role::OWN_COPY + 1);
        let roles = roles(stopped, self.pid, key);
        if has_common_opening(stopped, self.pid, &roles) {
            return Err(Refusal::new("it shares an open descriptor of memory with another rank"));
        }
        self.is_sharing = roles.iter().any(|role| role.sharers > 0);
        Ok(roles)
    }

    /// Nothing for a rank that has stopped by itself, and waited for nobody.
    pub fn standstill(&self) -> Option<Standstill> {
        let has_waited = !self.copy_group.roll.borrow().stopped.get(&self.pid)?.is_empty();
        has_waited.then(|| Standstill(self.copy_group.keys.hash_one(())))
    }

    pub fn note_sealed(&self) {
        self.copy_group.roll.send_modify(|roll| _ = roll.sealed.insert(self.pid));
    }

    pub fn note_read(&self) {
        self.copy_group.roll.send_modify(|roll| _ = roll.read.insert(self.pid));
    }

    /// Waits until the rank may run on: until it can change nothing that another's image has yet to take.
    pub async fn await_carriers(&self) -> Result<(), Refusal> {
        // Any rank may send a signal. If one has failed, no image is used.
        let _ = self.copy_group.wait_for_all(|roll| roll.sealed.len()).await;
        let done = |roll: &Roll| {
            let is_done = |(pid, held): &(&u32, &Vec<Holding>)| {
                held.iter().all(|it| it.vote().is_some()) || roll.read.contains(pid)
            };
            roll.stopped.iter().filter(is_done).count()
        };
        if self.is_sharing { self.copy_group.wait_for_all(done).await } else { Ok(()) }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.copy_group.roll.send_modify(|roll| roll.has_failed |= !roll.read.contains(&self.pid));
    }
}

/// The roles of one rank. A segment is read through the holding that reaches most of it, and the highest vote wins.
fn roles(
    stopped: &BTreeMap<u32, Vec<Holding>>,
    pid: u32,
    key: impl Fn(Segment) -> u64,
) -> Vec<Role> {
    let mut choices = BTreeMap::<_, (BTreeSet<u32>, Option<_>)>::new();
    let mut results = BTreeMap::new();
    for (&holder, holdings) in stopped {
        for (at, holding) in holdings.iter().enumerate() {
            if let Some(vote) = holding.vote() {
                let result = results.entry(holding.segment()).or_default();
                *result = vote.max(*result);
                continue;
            }
            let (holders, best) = choices.entry(holding.segment()).or_default();
            let choice = (holding.shortfall(), (holder, at));
            *best = Some(best.map_or(choice, |best| choice.min(best)));
            holders.insert(holder);
        }
    }
    let role = |(at, holding): (usize, &Holding)| {
        if holding.vote().is_some() {
            return Role { key: results[&holding.segment()], sharers: 0, carries: 0 };
        }
        let (holders, best) = &choices[&holding.segment()];
        let carries = best.is_some_and(|(.., carrier)| carrier == (pid, at)).into();
        let is_unwritten =
            best.is_some_and(|(_, (holder, at))| stopped[&holder][at].only_reads_file());
        let key = if is_unwritten { Role::OWN_COPY } else { key(holding.segment()) };
        Role { key, sharers: holders.len() as u64 - 1, carries }
    };
    stopped[&pid].iter().enumerate().map(role).collect()
}

/// Each new copy opens a segment for itself, and so has an offset of its own.
fn has_common_opening(stopped: &BTreeMap<u32, Vec<Holding>>, pid: u32, roles: &[Role]) -> bool {
    let rank = crate::scan::rank_pid;
    let mut open = stopped[&pid]
        .iter()
        .zip(roles)
        .filter(|(own, role)| own.descriptor().is_some() && role.key != Role::OWN_COPY);
    open.any(|(own, _)| {
        stopped.range(..pid).any(|(&other, held)| {
            let mut same = held.iter().filter(|it| it.segment() == own.segment());
            same.any(|it| {
                it.descriptor().is_some() && own.shares_opening(rank(pid), it, rank(other))
            })
        })
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// A carrier and a taker of one segment, and a rank that shares nothing.
    async fn divided() -> [Seat; 3] {
        let state = tempfile::tempdir().unwrap();
        let (mover, copy_group) =
            (Mover::new(state.path(), state.path(), true).unwrap(), CopyGroup::new(vec![1, 2, 3]));
        let [mut carrier, mut taker, mut other] = [1, 2, 3].map(|pid| copy_group.clone().seat(pid));
        let held = Holding::decode_all(&[0; size_of::<Holding>()]);
        let (first, second, _) = tokio::try_join!(
            carrier.divide(&mover, &held),
            taker.divide(&mover, &held),
            other.divide(&mover, &[]),
        )
        .unwrap();
        assert_eq!(first, [Role { carries: 1, sharers: 1, ..second[0] }]);
        assert_eq!((second[0].carries, second[0].sharers), (0, 1));
        [carrier, taker, other]
    }

    async fn stopped() -> [Seat; 3] {
        let seats = divided().await;
        seats.iter().for_each(Seat::note_sealed);
        seats
    }

    #[tokio::test]
    async fn no_rank_runs_on_until_all_have_noted_their_signals() {
        let [first, second, other] = divided().await;
        [&first, &other].into_iter().for_each(Seat::note_sealed);
        assert_eq!(may_run(&other), None);
        second.note_sealed();
        assert_eq!(may_run(&other), Some(true));
    }

    /// Nothing while it must wait.
    fn may_run(seat: &Seat) -> Option<bool> {
        match pin!(seat.await_carriers()).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(outcome) => Some(outcome.is_ok()),
            Poll::Pending => None,
        }
    }

    #[tokio::test]
    async fn a_rank_runs_on_only_once_the_carrier_of_its_segment_has_been_read() {
        let [carrier, taker, other] = stopped().await;
        taker.note_read();
        assert_eq!((may_run(&taker), may_run(&other)), (None, Some(true)));
        carrier.note_read();
        assert_eq!(may_run(&taker), Some(true));
    }

    #[tokio::test]
    async fn a_carrier_that_fails_ends_the_wait() {
        let [carrier, taker, _other] = stopped().await;
        taker.note_read();
        drop(carrier);
        assert_eq!(may_run(&taker), Some(false));
    }
}
