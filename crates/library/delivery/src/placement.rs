//! Where the members are, as far as this rank can be sure.
//!
//! A send may complete unconfirmed only if its receiver is certainly in the sender's domain. The rank
//! map alone cannot show that, since a move is committed before this rank hears of it. So no move is
//! committed until every rank has been told of it or is frozen, and a rank that starts or resumes
//! trusts its map only once its agent has brought it up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_wire::local::Notice;
use causeway_wire::{AttemptId, DomainId, Epoch, MemberId, RankMap};
use rustc_hash::FxHashMap;

use crate::pair::Pair;
use crate::planted::{Bug, planted};

/// Where a member is, seen from this rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// Certainly in this rank's domain.
    Near,
    Far(DomainId),
    /// That depends on a decision which this rank has not heard.
    Undecided,
}

#[derive(Clone, Default)]
pub struct Placement {
    pub(crate) map: Option<Arc<RankMap>>,
    pub(crate) domain: DomainId,
    pub(crate) cut: Vec<DomainId>,
    /// Members that have left the map and not drained yet: in which epoch, and from where.
    pub(crate) leavers: BTreeMap<MemberId, (Epoch, DomainId)>,
    /// The latest move that this rank was warned of, and its targets until it is decided.
    warned_of: AttemptId,
    movers: FxHashMap<MemberId, DomainId>,
    /// The map is stale until a notice says that this attempt is decided.
    stale_until: Option<AttemptId>,
    is_all_near: bool,
    version: u64,
}

impl Placement {
    /// Changes whenever any other answer here may have.
    #[inline]
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether every member is [`Whereabouts::Near`].
    #[inline]
    pub fn is_all_near(&self) -> bool {
        self.is_all_near
    }

    /// Whether this rank has started or resumed, and its agent has yet to tell it what it missed.
    pub fn is_stale(&self) -> bool {
        self.stale_until.is_some()
    }

    pub fn warned_of(&self) -> AttemptId {
        self.warned_of
    }

    /// `None` for a member that is not in the job, or not yet.
    pub fn whereabouts(&self, member: MemberId) -> Option<Whereabouts> {
        let domain = self.domain_of(member)?;
        let changes_domain = self.movers.get(&member).is_some_and(|&target| target != domain);
        Some(if self.is_stale() || changes_domain {
            Whereabouts::Undecided
        } else if domain == self.domain {
            Whereabouts::Near
        } else {
            Whereabouts::Far(domain)
        })
    }

    fn domain_of(&self, member: MemberId) -> Option<DomainId> {
        let seat = self.map.as_ref().and_then(|map| map.seat(member));
        let leaver = || self.leavers.get(&member).map(|&(_, domain)| domain);
        seat.map(|seat| seat.node.domain()).or_else(leaver)
    }

    pub(crate) fn locate<B>(&self, pair: &mut Pair<B>, own: MemberId) {
        let domain = self.domain_of(pair.peer);
        (pair.domain, pair.far) = (domain.unwrap_or(self.domain), domain != Some(self.domain));
        pair.cut = pair.domain != self.domain && self.cut.contains(&pair.domain);
        pair.has_leaver = self.leavers.contains_key(&pair.peer);
        let is_near = pair.peer == own || self.whereabouts(pair.peer) == Some(Whereabouts::Near);
        pair.may_be_far = pair.far || !is_near;
        let target = self.movers.get(&pair.peer);
        // Without home the decision cannot come, and the frames go on to the mover's old node.
        let is_lost = |target| self.cut.contains(target) || self.cut.contains(&DomainId::HOME);
        pair.unreachable = pair.cut || target.is_some_and(is_lost);
    }

    pub(crate) fn distrust_until(&mut self, decided: AttemptId) {
        if !planted(Bug::TrustMapOnResuming) {
            self.stale_until = self.stale_until.max(Some(decided));
        }
    }

    /// Returns whether anything changed.
    pub(crate) fn on_notice(&mut self, notice: &Notice) -> bool {
        let mut changed = self.stale_until.take_if(|until| *until <= notice.decided).is_some();
        if self.warned_of <= notice.decided && !self.movers.is_empty() {
            self.movers = FxHashMap::default();
            changed = true;
        }
        if let Some(warning) = notice.moving.as_ref().filter(|it| it.attempt > self.warned_of) {
            self.warned_of = warning.attempt;
            if !planted(Bug::IgnoreMoveWarning) {
                self.movers = warning.targets.iter().copied().collect();
            }
            changed = true;
        }
        changed
    }

    pub(crate) fn note_change(&mut self) {
        self.version += 1;
        let mut seats = self.map.iter().flat_map(|map| map.seats());
        self.is_all_near =
            seats.all(|seat| self.whereabouts(seat.member) == Some(Whereabouts::Near));
    }
}
