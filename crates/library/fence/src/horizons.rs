//! What each rank can have been told of, and so which of home's answers are still good for it.
//!
//! A rank that writes a hundred files makes no call of the library meanwhile. Frames that come for it or its
//! neighbours then tell it nothing, and must not make it wait for home at every file.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use causeway_wire::MemberId;

use crate::{Fence, Stamp};

/// What fits in the page. Further ranks of a node take all news at once.
const SEATS: usize = 240;

/// The latest stamp that is older than some news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    stamp: u64,
    /// Whether even an answer that time has ended will do.
    pub is_lenient: bool,
}

impl Horizon {
    /// For a thread whose answers are checked later.
    pub const LENIENT: Self = Self { stamp: 0, is_lenient: true };

    fn at(stamp: u64) -> Self {
        Self { stamp, is_lenient: false }
    }

    pub fn admits(self, asked: Stamp) -> bool {
        self.stamp < asked.0
    }
}

#[repr(C)]
pub(crate) struct Horizons {
    stamped: AtomicU64,
    /// For frames, which a rank learns of in the library.
    heard: AtomicU64,
    /// For news that reaches any process with no such call.
    doubted: AtomicU64,
    job_version: AtomicU64,
    seats: [Seat; SEATS],
}

/// The library in a stored image relies on its size, and on the places of `member` and `heard`.
#[repr(C)]
struct Seat {
    /// One more than the member's number, or zero.
    member: AtomicU32,
    /// The session of its processes, or zero.
    session: AtomicU32,
    heard: AtomicU64,
    waits: AtomicU32,
    /// That of its keeper, which opens files for it. The two differ after a move or a `setsid`.
    keepers_session: AtomicU32,
    waited_nanos: AtomicU64,
}

/// The file calls of one rank, since it came to this node, that its mount could not answer by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    pub count: u64,
    pub time: Duration,
}

impl Seat {
    fn sessions(&self) -> [u32; 2] {
        [self.session.load(SeqCst), self.keepers_session.load(SeqCst)]
    }

    fn set_sessions(&self, [own, keepers]: [u32; 2]) {
        self.session.store(own, SeqCst);
        self.keepers_session.store(keepers, SeqCst);
    }

    fn waits(&self) -> Waits {
        let time = Duration::from_nanos(self.waited_nanos.load(SeqCst));
        Waits { count: self.waits.load(SeqCst).into(), time }
    }
}

impl Fence {
    fn horizons(&self) -> &Horizons {
        &self.words().horizons
    }

    /// Call this before asking home.
    pub fn stamp(&self) -> Stamp {
        Stamp(self.horizons().stamped.fetch_add(1, SeqCst) + 1)
    }

    /// Call this after frames have come from another node, and before a program can act on them.
    #[inline]
    pub fn hear(&self) {
        let Horizons { stamped, heard, .. } = self.horizons();
        let stamp = stamped.load(SeqCst);
        // Most calls write nothing, so that the ranks do not take the line from each other.
        if heard.load(SeqCst) < stamp {
            heard.fetch_max(stamp, SeqCst);
        }
    }

    /// A rank calls this whenever it returns to its program. `known` is what it last acquired.
    #[inline]
    pub fn acquire(&self, member: MemberId, known: &mut Horizon) {
        let heard = self.horizons().heard.load(SeqCst);
        if std::mem::replace(&mut known.stamp, heard) != heard {
            let is_own = |seat: &&Seat| seat.member.load(SeqCst) == member.0 + 1;
            self.horizons()
                .seats
                .iter()
                .find(is_own)
                .map(|seat| seat.heard.fetch_max(heard, SeqCst));
        }
    }

    /// Puts all answers so far in doubt, for every process.
    pub fn doubt(&self) {
        self.share(Horizon::at(self.horizons().stamped.load(SeqCst)));
    }

    /// For an answer from home that is itself news.
    pub fn doubt_before(&self, stamp: Stamp) {
        self.share(Horizon::at(stamp.0.saturating_sub(1)));
    }

    /// The version changes when the job's log starts a process, admits or dismisses one, or brings a signal.
    pub fn doubt_at_version(&self, version: u64) {
        if self.horizons().job_version.swap(version, SeqCst) != version {
            self.doubt();
        }
    }

    /// For a process that may be passing on what it knows without a message.
    pub fn share(&self, horizon: Horizon) {
        self.horizons().doubted.fetch_max(horizon.stamp, SeqCst);
    }

    /// That of the processes of a session, or else of the whole node.
    pub fn horizon(&self, session: Option<u32>) -> Horizon {
        let (Horizons { heard, doubted, .. }, seat) = (self.horizons(), self.seat_of(session));
        let others = if self.is_describer(session) { doubted } else { heard };
        Horizon::at(seat.map_or(others, |seat| &seat.heard).load(SeqCst).max(doubted.load(SeqCst)))
    }

    fn seat_of(&self, session: Option<u32>) -> Option<&Seat> {
        let own = session.filter(|&session| session != 0)?;
        self.horizons().seats.iter().find(|seat| seat.sessions().contains(&own))
    }

    pub fn count_wait(&self, session: Option<u32>, time: Duration) {
        if let Some(seat) = self.seat_of(session) {
            seat.waits.fetch_add(1, SeqCst);
            seat.waited_nanos.fetch_add(time.as_nanos() as u64, SeqCst);
        }
    }

    pub fn waits_of_session(&self, session: Option<u32>) -> Option<Waits> {
        self.seat_of(session).map(Seat::waits)
    }

    pub fn member_of(&self, session: Option<u32>) -> Option<MemberId> {
        self.seat_of(session)?.member.load(SeqCst).checked_sub(1).map(MemberId)
    }

    pub fn waits(&self, member: MemberId) -> Option<Waits> {
        let is_own = |seat: &&Seat| seat.member.load(SeqCst) == member.0 + 1;
        self.horizons().seats.iter().find(is_own).map(Seat::waits)
    }

    /// Whether home's answer to a question of that time holds all that this node can have been told of.
    pub fn is_current(&self, stamp: Stamp) -> bool {
        self.horizon(None).admits(stamp)
    }

    /// The agent names the node's ranks, each with its session and its keeper's.
    pub fn seat(&self, ranks: &[(MemberId, [u32; 2])]) {
        let Horizons { heard, seats, .. } = self.horizons();
        let holder =
            |seat: &Seat| (MemberId(seat.member.load(SeqCst).wrapping_sub(1)), seat.sessions());
        for seat in seats
            .iter()
            .filter(|seat| seat.member.load(SeqCst) != 0 && !ranks.contains(&holder(seat)))
        {
            seat.set_sessions([0; 2]);
            seat.member.store(0, SeqCst);
        }
        for &(member, sessions) in ranks {
            let is_seated = seats.iter().any(|seat| holder(seat).0 == member);
            let Some(seat) = seats.iter().find(|seat| !is_seated && seat.member.load(SeqCst) == 0)
            else {
                continue;
            };
            seat.waits.store(0, SeqCst);
            seat.waited_nanos.store(0, SeqCst);
            // In this order, the seat has all that its rank acquired before it could find the seat.
            seat.member.store(member.0 + 1, SeqCst);
            seat.heard.fetch_max(heard.load(SeqCst), SeqCst);
            seat.set_sessions(sessions);
        }
    }
}
