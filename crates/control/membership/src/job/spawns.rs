//! The worlds that a job has spawned, and its answers to the ranks that asked for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{MemberId, Program, RankMap, Seat, WorldId, codec};
use serde::{Deserialize, Serialize};

use crate::numbered::Numbered;
use crate::{Job, Spawn};

type SpawnAnswer = Result<WorldId, String>;

/// The methods that change it return the bytes that they add or free.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Spawns {
    /// Their numbers follow those of the programs on `run`'s command line.
    programs: Arc<Numbered<Program>>,
    /// The greeting of each spawned world. The first is world one's.
    greetings: Arc<Numbered<Vec<u8>>>,
    /// The answer to each member's latest request, by its serial.
    answers: BTreeMap<(MemberId, u32), SpawnAnswer>,
}

impl Spawns {
    pub fn next_world(&self) -> WorldId {
        WorldId(self.greetings.count() as u32 + 1)
    }

    pub fn spawned(&self, member: MemberId, serial: u32) -> Option<&Result<WorldId, String>> {
        self.answers.range((member, serial)..=(member, u32::MAX)).next().map(|(_, answer)| answer)
    }

    pub fn has_worlds(&self) -> bool {
        self.greetings.count() > 0
    }

    pub fn program_count(&self) -> usize {
        self.programs.count()
    }

    /// `position` counts from the first spawned program.
    pub fn program(&self, position: usize) -> Option<&Program> {
        self.programs.get(position)
    }

    /// `position` counts from world one.
    pub fn greeting(&self, position: usize) -> Option<&Vec<u8>> {
        self.greetings.get(position)
    }

    pub fn add_world(&mut self, spawn: &Spawn) -> usize {
        Arc::make_mut(&mut self.greetings).extend([spawn.greeting.clone()])
            + Arc::make_mut(&mut self.programs).extend(spawn.programs.clone())
    }

    /// Takes back the world of this seat, and all later ones. The job began with `founding_programs`.
    pub fn rewind_to(&mut self, seat: Seat, founding_programs: usize) -> usize {
        let programs = seat.program.index().saturating_sub(founding_programs);
        Arc::make_mut(&mut self.greetings).truncate(seat.world.index().saturating_sub(1))
            + Arc::make_mut(&mut self.programs).truncate(programs)
    }

    pub fn forget_answers(&mut self) -> usize {
        size(std::mem::take(&mut self.answers).into_iter())
    }

    /// Keeps the programs and greetings of `map` and `unseated`, and the answers to the members of `map`.
    fn forget_unused(
        &mut self,
        map: &RankMap,
        unseated: &[Seat],
        founding_programs: usize,
    ) -> usize {
        let seats = || map.seats().iter().chain(unseated);
        let worlds: BTreeSet<_> = seats().map(|seat| seat.world.index()).collect();
        let programs: BTreeSet<_> = seats().map(|seat| seat.program.index()).collect();
        size(self.answers.extract_if(.., |&(parent, _), _| map.seat(parent).is_none()))
            + Arc::make_mut(&mut self.greetings).retain(|at, _| worlds.contains(&(at + 1)))
            + Arc::make_mut(&mut self.programs)
                .retain(|at, _| programs.contains(&(founding_programs + at)))
    }
}

fn size(answers: impl Iterator<Item = ((MemberId, u32), SpawnAnswer)>) -> usize {
    answers.map(|(_, answer)| codec::encode(&answer).len()).sum()
}

impl Job {
    /// A rank has one spawn open at a time, so it has had the answers to its earlier ones.
    pub(crate) fn answer_spawn(&mut self, parent: MemberId, serial: u32, answer: SpawnAnswer) {
        if self.spawned(parent, serial).is_none() {
            let answers = &mut self.spawns.answers;
            let freed = size(answers.extract_if((parent, 0)..(parent, serial), |_, _| true));
            self.kept_bytes =
                (self.kept_bytes + codec::encode(&answer).len()).saturating_sub(freed);
            answers.insert((parent, serial), answer);
        }
    }

    /// Drops the programs, greetings and answers that belong to no member, now or in a snapshot.
    /// Returns their bytes.
    pub(crate) fn forget_spawns(&mut self) -> usize {
        if self.spawns.answers.is_empty() && !self.spawns.has_worlds() {
            return 0;
        }
        let mut unseated = self.seats_in_snapshots();
        unseated.extend(self.leavers().map(|leaver| leaver.seat));
        self.spawns.forget_unused(self.epochs.map(), &unseated, self.spec.programs.len())
    }
}
