//! Rank maps, and the changes that lead from one to the next.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Host, MemberId, NodeId, ProgramId, Rank, WorldId, codec, stored};

/// A link in a hash chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The link that follows this one when `value` is appended.
    pub fn chain(self, value: &impl Serialize) -> Digest {
        let hash = blake3::hash(&codec::encode(&(self, value)));
        Digest(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

/// Where one member runs, and as what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub member: MemberId,
    pub node: NodeId,
    pub world: WorldId,
    pub program: ProgramId,
    #[serde(deserialize_with = "stored::since_7")]
    pub host: Host,
}

impl Seat {
    /// It is alone on its host, until a job takes it in and [assigns](Host::assign) the real one.
    pub fn new(member: MemberId, node: NodeId, world: WorldId, program: ProgramId) -> Self {
        Self { member, node, world, program, host: Host::whole(member, node) }
    }

    pub(crate) fn predates_hosts(&self) -> bool {
        self.host == Host::default()
    }
}

/// Hashes `head`, and then the seats as they were logged, so that an upgrade changes no epoch's hash.
fn chain_seats(previous: Digest, head: impl Serialize, seats: &[Seat]) -> Digest {
    if seats.iter().all(Seat::predates_hosts) {
        let seats = seats.iter().map(|it| (it.member, it.node, it.world, it.program));
        previous.chain(&(head, Vec::from_iter(seats)))
    } else {
        previous.chain(&(head, seats))
    }
}

/// The difference between an epoch and the next. Only changes travel, so the cost of a resize
/// follows its own size and not the job's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Live processes go to other nodes.
    Move(Vec<(MemberId, NodeId)>),
    /// New members come last in their world: the first world for a join, a new one for a spawn.
    Join(Vec<Seat>),
    /// Members leave in good order, and account for every message that was addressed to them.
    Leave(Vec<MemberId>),
    /// Members died. This may name a leaver that had not finished leaving, and so has no seat.
    Failure(Vec<MemberId>),
    /// The job goes back to a snapshot, and so to that snapshot's members.
    Rollback {
        /// The members that were spawned since. Later spawns use their numbers again.
        gone: Vec<MemberId>,
        /// The members that have another node, or had finished since and return.
        seats: Vec<Seat>,
    },
}

impl Change {
    fn digest_after(&self, previous: Digest) -> Digest {
        // A variant is encoded as its position.
        match self {
            Self::Join(seats) => chain_seats(previous, 1u32, seats),
            Self::Rollback { gone, seats } => chain_seats(previous, (4u32, gone), seats),
            Self::Move(_) | Self::Leave(_) | Self::Failure(_) => previous.chain(self),
        }
    }
}

/// Why a change does not fit a rank map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("member {0} is not in the job")]
    Absent(MemberId),
    #[error("member {0} is not newer than the members before it")]
    NotNew(MemberId),
}

/// An epoch: who is in the job, in which order, and where.
///
/// Survivors keep their order and joiners come last, so seats are sorted by member and by rank at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankMap {
    epoch: Epoch,
    previous: Digest,
    digest: Digest,
    #[serde(with = "crate::seat_list")]
    seats: Vec<Seat>,
}

impl RankMap {
    /// Epoch zero.
    pub fn first(seats: Vec<Seat>) -> Result<Self, ChangeError> {
        check_ascending(&seats)?;
        let previous = Digest::default();
        Ok(Self { epoch: Epoch(0), previous, digest: chain_seats(previous, (), &seats), seats })
    }

    /// The epoch that follows this one.
    pub fn apply(&self, change: &Change) -> Result<Self, ChangeError> {
        let mut seats = self.seats.clone();
        match change {
            Change::Move(moves) => {
                for &(member, node) in moves {
                    seats[self.position(member).ok_or(ChangeError::Absent(member))?].node = node;
                }
            }
            Change::Join(joiners) => {
                seats.extend(joiners);
                check_ascending(&seats)?;
            }
            Change::Leave(members) | Change::Failure(members) => {
                let absent = members.iter().find(|&&member| self.position(member).is_none());
                if let (Change::Leave(_), Some(&member)) = (change, absent) {
                    return Err(ChangeError::Absent(member));
                }
                let gone: BTreeSet<_> = members.iter().collect();
                seats.retain(|seat| !gone.contains(&seat.member));
            }
            Change::Rollback { gone, seats: changed } => {
                let dropped = gone.iter().copied().chain(changed.iter().map(|seat| seat.member));
                let dropped: BTreeSet<_> = dropped.collect();
                seats.retain(|seat| !dropped.contains(&seat.member));
                seats.extend(changed);
                seats.sort_by_key(|seat| seat.member);
                check_ascending(&seats)?;
            }
        }
        Ok(Self {
            epoch: self.epoch.next(),
            previous: self.digest,
            digest: change.digest_after(self.digest),
            seats,
        })
    }

    /// The rollback after which the job has these seats.
    pub fn rollback_to(&self, seats: &[Seat]) -> Change {
        // Every rank does this, so it is one pass over the two lists, which both ascend.
        let (mut old, mut gone, mut changed) =
            (self.seats.iter().peekable(), Vec::new(), Vec::new());
        for seat in seats {
            while let Some(passed) = old.next_if(|it| it.member < seat.member) {
                gone.push(passed.member);
            }
            if old.next_if(|it| it.member == seat.member) != Some(seat) {
                changed.push(*seat);
            }
        }
        gone.extend(old.map(|seat| seat.member));
        Change::Rollback { gone, seats: changed }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The hash of this epoch, and through it of all before.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The hash of the epoch before.
    pub fn previous(&self) -> Digest {
        self.previous
    }

    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    pub fn seat(&self, member: MemberId) -> Option<&Seat> {
        self.position(member).map(|at| &self.seats[at])
    }

    /// The seats of one world, in rank order.
    pub fn world(&self, world: WorldId) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(move |seat| seat.world == world)
    }

    /// A member's rank in its own world. This walks the seats before it.
    pub fn rank(&self, member: MemberId) -> Option<Rank> {
        let at = self.position(member)?;
        let world = self.seats[at].world;
        Some(Rank(self.seats[..at].iter().filter(|seat| seat.world == world).count() as u32))
    }

    fn position(&self, member: MemberId) -> Option<usize> {
        // Until somebody leaves, a member's number is its position.
        match self.seats.get(member.index()) {
            Some(seat) if seat.member == member => Some(member.index()),
            _ => self.seats.binary_search_by_key(&member, |seat| seat.member).ok(),
        }
    }
}

fn check_ascending(seats: &[Seat]) -> Result<(), ChangeError> {
    match seats.windows(2).find(|pair| pair[0].member >= pair[1].member) {
        Some(pair) => Err(ChangeError::NotNew(pair[1].member)),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DomainId;

    fn seat(member: u32) -> Seat {
        let node = NodeId::new(DomainId::HOME, "home-0");
        Seat::new(MemberId(member), node, WorldId(0), ProgramId(0))
    }

    #[test]
    fn survivors_keep_their_order_and_joiners_come_last() {
        let first = RankMap::first((0..3).map(seat).collect()).unwrap();
        let second = first.apply(&Change::Leave(vec![MemberId(0)])).unwrap();
        let third = second.apply(&Change::Join(vec![seat(3)])).unwrap();
        let ranks: Vec<_> = (0..4).map(|member| third.rank(MemberId(member))).collect();
        assert_eq!(ranks, [None, Some(Rank(0)), Some(Rank(1)), Some(Rank(2))]);
        assert_eq!((third.epoch(), third.previous()), (Epoch(2), second.digest()));
    }

    #[test]
    fn a_rollback_takes_joiners_back_and_seats_leavers_in_their_old_order() {
        let first = RankMap::first((0..3).map(seat).collect()).unwrap();
        let second = first.apply(&Change::Leave(vec![MemberId(1)])).unwrap();
        let third = second.apply(&Change::Join(vec![seat(3)])).unwrap();
        let change = third.rollback_to(first.seats());
        assert_eq!(change, Change::Rollback { gone: vec![MemberId(3)], seats: vec![seat(1)] });
        assert_eq!(third.apply(&change).unwrap().seats(), first.seats());
    }

    #[test]
    fn a_change_with_seats_is_hashed_as_it_is_encoded() {
        let rollback = Change::Rollback { gone: vec![MemberId(3)], seats: vec![seat(1)] };
        for change in [Change::Join(vec![seat(3)]), rollback] {
            assert_eq!(change.digest_after(Digest::default()), Digest::default().chain(&change));
        }
    }

    #[test]
    fn a_change_that_does_not_fit_is_an_error() {
        let map = RankMap::first((0..2).map(seat).collect()).unwrap();
        assert_eq!(map.apply(&Change::Join(vec![seat(1)])), Err(ChangeError::NotNew(MemberId(1))));
        assert_eq!(
            map.apply(&Change::Leave(vec![MemberId(2)])),
            Err(ChangeError::Absent(MemberId(2)))
        );
    }
}
