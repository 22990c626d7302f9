//! What commands add to a job's history.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use causeway_wire::RankMap;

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
pub struct Resize(Recorder);

impl Resize {
    /// Call this before the request is sent, with the present epoch and the one that it asks for.
    pub fn asked(directory: &Path, base: &RankMap, planned: &RankMap) -> io::Result<Self> {
        let seats = base.seats().iter().chain(planned.seats());
        let domains: BTreeSet<_> = seats.map(|seat| seat.node.domain()).collect();
        let mut recorder = Recorder::create(directory, "resize")?;
        recorder.record_now(Event::ResizeAsked {
            base: base.epoch(),
            seats: Fingerprint::of_seats(planned),
            domains: domains.into_iter().collect(),
        })?;
        Ok(Self(recorder))
    }

    pub fn ended(mut self, outcome: ResizeOutcome) -> io::Result<()> {
        self.0.record_now(Event::ResizeEnded { outcome })
    }
}
