//! Evidence that lines with one [gist](super::versions) are a list of results, which the gist does not tell apart.
//!
//! `solver 1.3 s` is named by the `step 5` above it. Nothing names `alpha 0.25 took 1.3 s` but its numbers, and
//! that shows when it comes twice with no *heading* in between: no line that is new in more than a time.
//! A step may read one timer a few times, though, and then the next step does so too.

use std::collections::HashMap;

use causeway_wire::MemberId;

/// Past this, a name is followed only from when a withheld line has it.
const NAMES_MAX: usize = 1 << 18;

/// More lines of one timer under one heading are a list.
const TIMERS_IN_A_STEP_MAX: u32 = 8;

/// Hashes of a line's member and gist: alone, with its first measurement, with its second, and with both.
pub type Names = [u64; 4];

#[derive(Default)]
struct Usage {
    /// How many headings its member had written when it last came on this timeline.
    last_under: Option<u64>,
    /// How often it has come again under that heading.
    repeats: u32,
    /// Under how many headings it has come again.
    groups: u32,
    /// It did so on an earlier timeline.
    was_repeated: bool,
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
    pub fn add(&mut self, member: MemberId, names: Names, is_timer: bool) -> Vec<u64> {
        let [bare, _, second, both] = names.map(|name| self.names.get(&name));
        let is_heading = both.is_none_or(|it| it.last_under.is_none())
            && [bare, second].iter().flatten().all(|it| !it.has_differed);
        let headings = self.headings.entry(member).or_default();
        let (under, mut found) = (*headings, Vec::new());
        *headings += u64::from(is_heading);
        for name in names {
            if self.names.len() < NAMES_MAX {
                self.names.entry(name).or_default();
            }
            let Some(usage) = self.names.get_mut(&name) else { continue };
            let is_repeat = usage.last_under.replace(*headings) == Some(under);
            usage.repeats = if is_repeat { usage.repeats.saturating_add(1) } else { 0 };
            usage.groups = usage.groups.saturating_add(u32::from(usage.repeats == 1));
            if is_repeat && (!is_timer || usage.repeats >= TIMERS_IN_A_STEP_MAX) {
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

    /// The names that have come again under just one heading, as a short list's would.
    pub fn undecided(&self) -> impl Iterator<Item = u64> {
        let is_undecided = |it: &Usage| it.groups == 1 || (it.groups == 0 && it.was_repeated);
        self.names.iter().filter(move |(_, it)| is_undecided(it)).map(|(&name, _)| name)
    }

    pub fn begin_timeline(&mut self) {
        for usage in self.names.values_mut() {
            let was_repeated = usage.was_repeated || usage.groups > 0;
            *usage = Usage { is_list: usage.is_list, was_repeated, ..Usage::default() };
        }
    }
}
