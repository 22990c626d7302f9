//! What a node knows of the names in one directory.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};

use causeway_fence::{Fence, Horizon, Stamp};
use fuser::INodeNo;

use super::knowledge::Asked;
use crate::census::{Census, CensusWish, Family, fingerprint};
use crate::protocol::Sighting;

/// Past this many, all is forgotten. That costs one round trip.
const ENTRIES_MAX: usize = 64 << 10;

const USED_MAX: usize = 4;

/// Only home can say what a longer name's error is.
const NAME_BYTES_MAX: usize = 255;

#[derive(Default)]
pub struct Names {
    /// The file that has each name, or none. These overrule the censuses, which lack this node's later changes.
    entries: HashMap<OsString, (Option<INodeNo>, Asked)>,
    /// By the family that each covers, or none for the whole directory.
    censuses: HashMap<Option<Family>, (HashSet<u32>, Asked)>,
    /// A census from before this time may lack a name that is no longer among the entries.
    cleared: Stamp,
    is_renewing: bool,
    /// This node has made a name here since it last asked for a census.
    is_being_filled: bool,
    /// The names that were last looked up.
    used: VecDeque<OsString>,
    /// Home's device, if home expects that files can be made and removed here.
    pub writable_device: Option<u64>,
    /// As in [`Sighting`].
    pub new_group: Option<u32>,
}

pub enum Finding {
    Present(INodeNo),
    Absent(Asked),
    Unknown,
}

impl Names {
    pub fn find(&self, name: &OsStr, horizon: Horizon) -> Finding {
        match self.entries.get(name) {
            Some((Some(number), asked)) if asked.is_current(horizon) => Finding::Present(*number),
            Some((None, asked)) if asked.is_current(horizon) => Finding::Absent(*asked),
            Some((Some(_), _)) => Finding::Unknown,
            _ if name.len() > NAME_BYTES_MAX => Finding::Unknown,
            _ => {
                let families = [None, Some(Family::of(name))].into_iter();
                let mut censuses = families.filter_map(|family| self.censuses.get(&family));
                let lacks = |(names, asked): &&(HashSet<u32>, Asked)| {
                    asked.is_current(horizon) && !names.contains(&fingerprint(name))
                };
                censuses.find(lacks).map_or(Finding::Unknown, |(_, asked)| Finding::Absent(*asked))
            }
        }
    }

    /// The file that had this name when the node last knew.
    pub fn last_known(&self, name: &OsStr) -> Option<INodeNo> {
        self.entries.get(name)?.0
    }

    /// The file that had this name, if any had, when the node last knew.
    pub fn last_seen(&self, name: &OsStr) -> Option<(Option<INodeNo>, Stamp)> {
        self.entries.get(name).map(|(file, asked)| (*file, asked.stamp))
    }

    pub fn note_use(&mut self, name: &OsStr) {
        if !self.used.iter().any(|used| used == name) {
            self.used.truncate(USED_MAX - 1);
            self.used.push_front(name.into());
        }
    }

    /// The names that were last looked up and had a file.
    pub fn last_used(&self) -> Vec<(OsString, INodeNo)> {
        self.used.iter().filter_map(|name| Some((name.clone(), self.last_known(name)?))).collect()
    }

    /// A program that looks for one name again and again, such as a stop file's, needs no census.
    pub fn take_census_wish(&mut self, name: &OsStr) -> CensusWish {
        match std::mem::take(&mut self.is_being_filled) {
            true => CensusWish::Always,
            false if self.entries.contains_key(name) => CensusWish::Never,
            false => CensusWish::IfFree,
        }
    }

    /// A program that makes one file goes on to make the next, so the next question here brings a census.
    pub fn expect_new_names(&mut self) {
        self.is_being_filled = true;
    }

    /// Says once that an answer which is still being used is about to be too old.
    pub fn begin_renewal(&mut self, asked: Asked) -> bool {
        asked.is_ageing() && !std::mem::replace(&mut self.is_renewing, true)
    }

    /// Says once that an answer should be renewed, however young it is.
    pub fn begin_early_renewal(&mut self) -> bool {
        !std::mem::replace(&mut self.is_renewing, true)
    }

    /// Whether this node has ever looked for a name in the directory.
    pub fn are_used(&self) -> bool {
        !self.used.is_empty()
    }

    pub fn end_renewal(&mut self) {
        self.is_renewing = false;
    }

    pub fn set(&mut self, name: &OsStr, file: Option<INodeNo>, asked: Asked, fence: &Fence) {
        if self.entries.len() >= ENTRIES_MAX {
            *self = Self { cleared: fence.stamp(), ..Self::default() };
        }
        let is_newer = |(_, known): &(_, Asked)| asked.stamp >= known.stamp;
        if self.entries.get(name).is_none_or(is_newer) {
            self.entries.insert(name.into(), (file, asked));
        }
    }

    /// Notes which file probably has a name now. That is never given as an answer.
    pub fn expect(&mut self, name: &OsStr, file: Option<INodeNo>) {
        let never = Asked { stamp: Stamp::default(), time: std::time::Instant::now() };
        match file {
            Some(_) => drop(self.entries.insert(name.into(), (file, never))),
            None => drop(self.entries.remove(name)),
        }
    }

    pub fn note_prospects(&mut self, sighting: &mut Sighting, asked: Asked) {
        (self.writable_device, self.new_group) = (sighting.writable_device, sighting.new_group);
        if let Some(Census { family, names }) =
            sighting.census.take().filter(|_| asked.stamp > self.cleared)
        {
            self.censuses.retain(|_, (_, asked)| asked.is_current(Horizon::default()));
            self.censuses.insert(family, (names.into_iter().collect(), asked));
        }
    }
}
