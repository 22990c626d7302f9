//! What commands add to a job's history.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use causeway_wire::{Change, MemberId, NodeId, RankMap, WorldId};

use crate::record::EXTENSION;
use crate::{Event, Fingerprint, Recorder, ResizeOutcome};

/// The record that `run` keeps.
pub struct Run(Recorder);

impl Run {
    /// Makes the directory, before any rank starts. Fails if it holds another job's history.
    pub fn start(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        for entry in fs::read_dir(directory)? {
            if entry?.path().extension().is_some_and(|extension| extension == EXTENSION) {
                let cause = format!(
                    "{} already holds a history; remove it or name another directory",
                    directory.display()
                );
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, cause));
            }
        }
        Self::resume(directory)
    }

    /// For a console that takes another's place.
    pub fn resume(directory: &Path) -> io::Result<Self> {
        Recorder::create(directory, "run").map(Self)
    }

    pub fn ended(mut self, status: i32, elastic: bool) -> io::Result<()> {
        self.0.record_now(Event::JobEnded { status, elastic })
    }
}

/// The record of one request for a new epoch.
pub struct Resize {
    recorder: Recorder,
    base: RankMap,
    planned: RankMap,
}

impl Resize {
    /// Call this before the request is sent, with the present epoch and the one that it asks for.
    pub fn asked(directory: &Path, base: &RankMap, planned: &RankMap) -> io::Result<Self> {
        let recorder = Recorder::create(directory, "resize")?;
        let mut resize = Self { recorder, base: base.clone(), planned: planned.clone() };
        resize.record_request()?;
        Ok(resize)
    }

    /// Says that it is a drain which may overlap others. Call this too before the request is sent.
    pub fn drain_asked(&mut self, moves: &[(MemberId, NodeId)]) -> io::Result<()> {
        self.recorder.record_now(Event::DrainAsked { moves: moves.to_vec() })
    }

    /// Restates the request without the spawned worlds that ended while it waited, which `made` lacks.
    pub fn omit_ended_worlds(&mut self, made: &RankMap) -> io::Result<()> {
        let mut ended = BTreeSet::from_iter(self.base.seats().iter().map(|seat| seat.world));
        ended.retain(|&world| world != WorldId(0) && made.world(world).next().is_none());
        for world in ended {
            let leave = Change::Leave(self.base.world(world).map(|seat| seat.member).collect());
            for map in [&mut self.base, &mut self.planned] {
                *map = map.apply(&leave).map_err(io::Error::other)?;
            }
        }
        self.record_request()
    }

    /// Restates a move with the nodes that took the place of lost ones. A mover stays in its target's domain.
    pub fn follow_spares(&mut self, made: &RankMap) -> io::Result<()> {
        let seats = self.base.seats().iter().zip(self.planned.seats());
        let spares = seats.filter_map(|(old, planned)| {
            let node = made.seat(planned.member)?.node;
            let fits = old.node == planned.node || node.domain() == planned.node.domain();
            fits.then_some((planned.member, node))
        });
        self.planned =
            self.planned.apply(&Change::Move(spares.collect())).map_err(io::Error::other)?;
        self.record_request()
    }

    /// Restates a drain, whose epoch may also hold other drains' moves. Their own records answer for those.
    pub fn keep_own_moves(
        &mut self,
        made: &RankMap,
        moves: &[(MemberId, NodeId)],
    ) -> io::Result<()> {
        let seated = moves.iter().copied().filter(|&(member, _)| made.seat(member).is_some());
        self.planned = made.apply(&Change::Move(seated.collect())).map_err(io::Error::other)?;
        self.record_request()
    }

    fn record_request(&mut self) -> io::Result<()> {
        let seats = self.base.seats().iter().chain(self.planned.seats());
        let domains: BTreeSet<_> = seats.map(|seat| seat.node.domain()).collect();
        self.recorder.record_now(Event::ResizeAsked {
            base: self.base.epoch(),
            seats: Fingerprint::of_seats(&self.planned),
            domains: domains.into_iter().collect(),
        })
    }

    pub fn ended(mut self, outcome: ResizeOutcome) -> io::Result<()> {
        self.recorder.record_now(Event::ResizeEnded { outcome })
    }
}
