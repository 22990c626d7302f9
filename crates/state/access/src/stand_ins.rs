//! A replay draws other names than the lost course did for its temporary files, as `mkstemp` does. So each name that
//! only the replay has filled and emptied again stands in for one like it that only the lost course has used.
//!
//! It may also keep such a file, or give a restart that is written by the clock another number. Those names stand in
//! only for one of the same rank's. A rank that repeats its names makes a new one only after all the old.
//! A task that ranks claim by renaming it is the same task whichever rank wins it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;
use std::path::Path;

/// `mkstemp` draws as many. Shorter parts of a path are too often alike by chance.
const DRAWN_BYTES_MIN: usize = 6;

/// As in `tmp` and `sed`.
const PREFIX_BYTES: usize = 3;

/// Whether a replay may have another name for this one, so that it matters which rank makes it.
pub fn may_vary(name: &Path) -> bool {
    let last = name.file_name().unwrap_or_default().as_encoded_bytes();
    last.len() >= DRAWN_BYTES_MIN || last.iter().any(u8::is_ascii_digit)
}

fn letters(name: &Path) -> Vec<u8> {
    name.as_os_str().as_encoded_bytes().iter().copied().filter(|it| !it.is_ascii_digit()).collect()
}

/// The path, with what is `kept` of each part that may have been drawn.
fn outline(name: &Path, kept: impl Fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let parts = name.iter().map(|part| part.as_encoded_bytes());
    Vec::from_iter(parts.map(|it| {
        if it.len() < DRAWN_BYTES_MIN { it.into() } else { [vec![0], kept(it)].concat() }
    }))
    .join(&b'/')
}

fn lengths(name: &Path) -> Vec<u8> {
    outline(name, |part| part.len().to_string().into())
}

fn prefixes(name: &Path) -> Vec<u8> {
    outline(name, |part| part[..PREFIX_BYTES].into())
}

/// The replay's names that have yet to stand in for one.
pub struct StandIns<'a> {
    /// It has emptied these again.
    pub passing: Vec<&'a Path>,
    pub lasting: Vec<&'a Path>,
}

impl StandIns<'_> {
    /// Drops those of the lost course's names that have a stand-in. It had emptied the `passing` again, and had left a
    /// file under the `lasting`. `maker` gives the rank that has made a name of either course, and `source` the
    /// name from which an older file has come there.
    pub fn excuse<Source: Eq + Hash>(
        self,
        passing: &mut BTreeSet<&Path>,
        lasting: &mut BTreeSet<&Path>,
        maker: impl Fn(&Path) -> Option<u32>,
        source: impl Fn(&Path) -> Option<Source>,
    ) {
        let Self { passing: mut drawn, lasting: mut left } = self;
        for likeness in [letters, lengths, prefixes] {
            pair_off(&mut drawn, passing, |name| Some(likeness(name)));
        }
        pair_off(&mut left, lasting, |name| Some((source(name)?, letters(name))));
        for names in [&mut left, &mut drawn] {
            pair_off(names, lasting, |name| Some((maker(name)?, letters(name))));
        }
        pair_off(&mut left, lasting, |name| Some((maker(name)?, lengths(name), prefixes(name))));
        // Such a one may be a result, and a name with other digits that of a faster rank.
        let numbered = HashSet::<_>::from_iter(lasting.iter().map(|name| letters(name)));
        drawn.retain(|name| !numbered.contains(&letters(name)));
        pair_off(&mut drawn, lasting, |name| Some((lengths(name), prefixes(name))));
    }
}

fn pair_off<Likeness: Eq + Hash>(
    stand_ins: &mut Vec<&Path>,
    lost: &mut BTreeSet<&Path>,
    likeness: impl Fn(&Path) -> Option<Likeness>,
) {
    let mut alike = HashMap::<_, Vec<_>>::new();
    for (key, name) in lost.iter().filter_map(|&name| Some((likeness(name)?, name))) {
        alike.entry(key).or_default().push(name);
    }
    stand_ins.retain(|name| {
        !likeness(name).and_then(|key| alike.get_mut(&key)?.pop()).is_some_and(|it| lost.remove(it))
    });
}
