//! Evidence that a timer's line equals an old one by chance, as `dynamics 11 ms` does in every third step.
//!
//! A farm writes each result once on a timeline, and every old one again. Readings recur within a timeline if
//! they are coarse, and most never come again if they are fine. Other lines are not followed, since results
//! such as `hits 785` recur too.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use super::replay::Line;
use super::words::is_timer;

/// After so many lines, the series that have ended are forgotten.
const LINES_MAX: usize = 1 << 17;

/// A series remembers so many different lines.
const VALUES_MAX: usize = 1 << 12;

/// A sweep may try a duration again, but lines that recur this often are a timer's.
const TIMER_REPEATS: u32 = 8;

/// The lines of one timer.
#[derive(Default)]
pub struct Series {
    count: u64,
    /// [`Readings::lines`] at its latest line.
    latest: usize,
    /// The hashes on this timeline.
    values: HashSet<u64>,
    repeats: u32,
    /// The old lines whose places have been passed, and which have not come again.
    missing: HashSet<u64>,
    /// An old line has come again in none of the series' places.
    has_strayed: bool,
    /// Those of its withheld lines.
    pub tickets: Vec<u64>,
}

impl Series {
    /// Whether a new step may well write one of its old lines.
    pub fn recurs_by_chance(&self) -> bool {
        self.count > 1
    }

    pub fn pass(&mut self, old_hash: u64) {
        self.missing.extend((!self.values.contains(&old_hash)).then_some(old_hash));
    }

    /// Notes that its latest line is an old one. Returns the tickets if it has thereby behaved like a farm.
    pub fn note_old(&mut self, is_in_a_place: bool) -> Vec<u64> {
        self.has_strayed |= !is_in_a_place;
        let is_farm = self.has_strayed && self.missing.is_empty() && self.repeats < TIMER_REPEATS;
        if is_farm { take(&mut self.tickets) } else { Vec::new() }
    }
}

#[derive(Default)]
pub struct Readings {
    series: HashMap<u64, Series>,
    lines: usize,
}

impl Readings {
    /// Takes note of a line in or after a replay, if it is a timer's.
    pub fn add(&mut self, line: &Line) -> Option<&mut Series> {
        if !is_timer(&line.text) {
            return None;
        }
        self.lines += 1;
        if self.lines.is_multiple_of(LINES_MAX) {
            let since = self.lines - LINES_MAX;
            self.series
                .retain(|_, it| it.count > 1 && (it.latest > since || !it.tickets.is_empty()));
        }
        let series = self.series.entry(line.outline.gist).or_default();
        (series.count, series.latest) = (series.count + 1, self.lines);
        series.missing.remove(&line.hash);
        if series.values.contains(&line.hash) {
            series.repeats = series.repeats.saturating_add(1);
        } else if series.values.len() < VALUES_MAX {
            series.values.insert(line.hash);
        }
        Some(series)
    }

    pub fn begin_timeline(&mut self) {
        self.series.values_mut().for_each(|series| series.values.clear());
    }
}
