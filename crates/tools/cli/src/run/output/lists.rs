//! Evidence that lines with one [gist](super::versions) are a list of results, which the gist does not tell apart.
//!
//! `solver 1.3 s` is named by the `step 5` above it. Nothing names `alpha 0.25 took 1.3 s` but its numbers, and
//! that shows when it comes twice with no *heading* in between: no line that is new in more than a time.

use std::collections::HashMap;

use causeway_wire::MemberId;

/// Past this, a name is followed only from when a withheld line has it.
const NAMES_MAX: usize = 1 << 18;

/// So many of a line's measurements may be part of its name.
pub const NAMING_MEASUREMENTS: usize = 2;

/// Hashes of a line's member and gist: alone, with its first measurement, and so on.
pub type Names = [u64; NAMING_MEASUREMENTS + 1];

#[derive(Default)]
struct Usage {
    /// How many headings its member had written when it last came on this timeline.
    last_under: Option<u64>,
    is_list: bool,
    /// An old and a new line in one place have shared just this much, on this timeline.
    has_differed: bool,
}

#[derive(Default)]
pub struct Lists {
    names: HashMap<u64, Usage>,
    headings: HashMap<MemberId, u64>,
}

impl Lists {
    /// Takes note of a replayed line, and returns those of its names that it shows to be a list's.
    pub fn add(&mut self, member: MemberId, names: Names) -> Vec<u64> {
        let [shortest, .., longest] = names.map(|name| self.names.get(&name));
        let is_heading = longest.is_none_or(|it| it.last_under.is_none())
            && shortest.is_none_or(|it| !it.has_differed);
        let headings = self.headings.entry(member).or_default();
        let (under, mut found) = (*headings, Vec::new());
        *headings += u64::from(is_heading);
        for name in names {
            if self.names.len() < NAMES_MAX {
                self.names.entry(name).or_default();
            }
            if let Some(usage) = self.names.get_mut(&name)
                && usage.last_under.replace(*headings) == Some(under)
            {
                usage.is_list = true;
                found.push(name);
            }
        }
        found
    }

    /// The line that was added last has only this name in common with the old one in its place. Says whether
    /// that is known to be a list's.
    pub fn note_difference(&mut self, member: MemberId, name: u64) -> bool {
        let usage = self.names.entry(name).or_default();
        (usage.last_under, usage.has_differed) = (self.headings.get(&member).copied(), true);
        usage.is_list
    }

    pub fn begin_timeline(&mut self) {
        for usage in self.names.values_mut() {
            *usage = Usage { is_list: usage.is_list, ..Usage::default() };
        }
    }
}
