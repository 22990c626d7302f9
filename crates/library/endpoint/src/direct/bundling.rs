//! Lets a run of `MPI_Isend` calls share datagrams.
//!
//! A halo exchange often posts several sends to each neighbour and then waits, and a system call costs
//! more than all else in such a send. So their frames are held until the program's next other call. A
//! program that computes instead delays them until the background thread's tick, and is then seldom
//! tried again. `journal/real-models.md` has the figures.

use std::time::Duration;

use causeway_wire::MemberId;

use super::datagram::Sealer;

/// A grid's neighbours, corners included.
const PEERS_MAX: usize = 8;

/// Posting and packing a few dozen faces takes less. Holding frames for longer costs more than it saves.
const HOLD_MAX: Duration = Duration::from_micros(150);

/// After a hold that lasted too long, this many sends go at once, doubled for each strike. At the most
/// strikes, a late tick costs each send about 25 ns.
const ABSTENTION_MIN: u32 = 16;
const STRIKES_MAX: u32 = 16;
const STRIKES_A_MISS: u32 = 3;
/// This many timely holds take one strike away, so that a rank which only lost its core recovers.
const HITS_A_STRIKE: u32 = 64;

/// The frames that have not left yet, by peer.
#[derive(Default)]
pub struct Bundles {
    /// The first `open` are in use. The others keep their allocations.
    sealers: Vec<(MemberId, Sealer)>,
    open: usize,
}

impl Bundles {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.open == 0
    }

    /// The bundle that takes a frame, unless all must leave first.
    pub fn with_room(&mut self, to: MemberId, length: usize) -> Option<&mut Sealer> {
        let found = self.sealers[..self.open].iter().position(|(peer, _)| *peer == to);
        let at = found.unwrap_or(self.open);
        if at == PEERS_MAX {
            return None;
        } else if at == self.sealers.len() {
            self.sealers.push((to, Sealer::default()));
        }
        self.open = self.open.max(at + 1);
        let (peer, sealer) = &mut self.sealers[at];
        *peer = to;
        sealer.has_room(length).then_some(sealer)
    }

    pub fn drain(&mut self, mut send: impl FnMut(MemberId, &mut Sealer)) {
        for (peer, sealer) in &mut self.sealers[..std::mem::take(&mut self.open)] {
            send(*peer, sealer);
            sealer.clear();
        }
    }
}

/// Whether holding frames has been paying.
#[derive(Default)]
pub struct Holding {
    since: Option<Duration>,
    abstention: u32,
    strikes: u32,
    hits: u32,
}

impl Holding {
    /// A send has been posted. Says whether the frames may wait for more.
    pub fn goes_on(&mut self, now: impl FnOnce() -> Duration) -> bool {
        if self.abstention > 0 {
            self.abstention -= 1;
            return false;
        }
        let now = now();
        now - *self.since.get_or_insert(now) < HOLD_MAX
    }

    /// The frames leave.
    pub fn end(&mut self, now: impl FnOnce() -> Duration) {
        let Some(since) = self.since.take() else { return };
        if now() - since >= HOLD_MAX {
            self.strikes = STRIKES_MAX.min(self.strikes + STRIKES_A_MISS);
            (self.abstention, self.hits) = (ABSTENTION_MIN << self.strikes, 0);
        } else if self.hits < HITS_A_STRIKE {
            self.hits += 1;
        } else {
            (self.strikes, self.hits) = (self.strikes.saturating_sub(1), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a program's exchanges are held, if it makes its next call after `pause`.
    fn held(exchanges: u32, pause: impl Fn(u32) -> Duration) -> usize {
        let (mut holding, mut now) = (Holding::default(), Duration::ZERO);
        let is_held = |&exchange: &u32| {
            let is_held = holding.goes_on(|| now);
            now += pause(exchange);
            holding.end(|| now);
            is_held
        };
        (0..exchanges).filter(is_held).count()
    }

    #[test]
    fn a_program_that_overlaps_its_sends_with_work_is_soon_left_alone() {
        assert_eq!(held(1_000_000, |_| Duration::from_millis(1)), 6);
    }

    #[test]
    fn a_program_that_waits_at_once_is_held_despite_rare_interruptions() {
        let pause = |exchange| Duration::from_micros(if exchange % 2000 == 0 { 3000 } else { 5 });
        assert!(held(1_000_000, pause) > 900_000);
    }

    #[test]
    fn a_ninth_peer_or_a_full_bundle_makes_all_leave() {
        let mut bundles = Bundles::default();
        for peer in (0..8).chain(0..8).map(MemberId) {
            bundles.with_room(peer, 30_000).unwrap().add(30_000, |_| {});
        }
        assert!(bundles.with_room(MemberId(8), 1).is_none());
        assert!(bundles.with_room(MemberId(0), 30_000).is_none());
        let mut peers = Vec::new();
        bundles.drain(|peer, _| peers.push(peer.0));
        assert_eq!((peers, bundles.is_empty()), (Vec::from_iter(0..8), true));
    }
}
