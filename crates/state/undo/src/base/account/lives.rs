//! What the intent logs say of each file by itself, though it has gone and another has got its number.

use std::collections::{BTreeMap, HashMap, HashSet};

use causeway_access::{FileId, Work};

use crate::base::intent_log::{Extent, LeftMode, Life, Line, Tally};
use crate::base::record::NameId;

#[derive(Default)]
pub struct Lives {
    tallies: BTreeMap<Life, Tally>,
    /// The youngest file that the job has had under each name.
    youngest: HashMap<NameId, Life>,
    endings: Vec<(NameId, Life, Extent)>,
    modes: HashMap<FileId, (LeftMode, Life)>,
}

impl Lives {
    pub fn add_tally(&mut self, id: FileId, tally: Tally) {
        self.tallies.entry(Life { id, birth: tally.work.0 }).or_default().add(tally);
    }

    pub fn add_name(&mut self, name: NameId, life: Life) {
        let known = self.youngest.entry(name).or_insert(life);
        *known = std::cmp::max_by_key(*known, life, |it| it.birth);
    }

    pub fn add_ending(&mut self, name: NameId, life: Life, extent: Extent) {
        self.endings.push((name, life, extent));
    }

    pub fn add_mode(&mut self, life: Life, mode: LeftMode) {
        let known = self.modes.entry(life.id).or_insert((mode, life));
        *known = (*known).max((mode, life));
    }

    fn with_number(&self, id: FileId) -> impl DoubleEndedIterator<Item = (&Life, &Tally)> {
        self.tallies.range(Life { id, birth: 0 }..=Life { id, birth: u64::MAX })
    }

    /// A file server may know times of birth that its clients do not.
    pub fn tally(&self, life: Life) -> Tally {
        let parts: Vec<_> = match life.birth {
            0 => self.with_number(life.id).map(|it| it.1).collect(),
            _ => [life, Life { birth: 0, ..life }]
                .iter()
                .flat_map(|it| self.tallies.get(it))
                .collect(),
        };
        let mut sum = Tally::default();
        parts.into_iter().for_each(|&part| sum.add(Tally { work: (0, part.work.1), ..part }));
        sum
    }

    pub fn last_work_at(&self, name: NameId) -> Work {
        self.youngest.get(&name).map_or(Work::default(), |&life| self.tally(life).work.1)
    }

    pub fn last_mode(&self, life: Life) -> Option<u32> {
        self.modes.get(&life.id).filter(|it| it.1.may_be(life)).map(|it| it.0.mode.into())
    }

    /// The files that held more or later bytes than the intent logs account for, when the job removed or cut them.
    pub fn overfull(&self) -> impl Iterator<Item = (NameId, Life, Extent)> {
        self.endings.iter().copied().filter(|&(_, life, Extent { size, stamp })| {
            let tally = self.tally(life);
            size > tally.end.saturating_add(tally.appended) || stamp > tally.stamp_max
        })
    }

    /// With each number's [`Line::File`], these make again all that can still be asked for.
    pub fn lines(&self) -> impl Iterator<Item = Line> {
        let endings = HashMap::<_, _>::from_iter(self.overfull().map(|it| (it.1, it)));
        let wanted = HashSet::<_>::from_iter(self.youngest.values().chain(endings.keys()).copied());
        let former = self.tallies.iter().filter(move |(life, _)| {
            wanted.contains(life)
                && self.with_number(life.id).next_back().is_some_and(|it| it.0 != *life)
        });
        former
            .map(|(life, &tally)| Line::Former(life.id, tally))
            .chain(self.youngest.iter().map(|(&name, &life)| Line::Named(name, life)))
            .chain(
                endings.into_values().map(|(name, life, extent)| Line::Ending(name, life, extent)),
            )
            .chain(self.modes.values().map(|&(mode, life)| Line::Mode(life, mode)))
    }
}
