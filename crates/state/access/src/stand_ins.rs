//! A replay draws other names than the lost course did for its temporary files, as `mkstemp` does. So each name that
//! only the replay has filled and emptied again stands in for one like it that only the lost course has used.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

/// `mkstemp` draws as many. Shorter parts of a path are too often alike by chance.
const DRAWN_BYTES_MIN: usize = 6;

/// As in `tmp` and `sed`.
const PREFIX_BYTES: usize = 3;

type Likeness = fn(&Path) -> Vec<u8>;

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
pub struct StandIns<'a>(pub Vec<&'a Path>);

impl StandIns<'_> {
    /// Drops those of the lost course's names that have a stand-in. It had emptied the `passing` again, and had left a
    /// file under the `lasting`.
    pub fn excuse(mut self, passing: &mut BTreeSet<&Path>, lasting: &mut BTreeSet<&Path>) {
        for likeness in [letters, lengths, prefixes] {
            self.pair_off(passing, likeness);
        }
        // Such a one may be a result, and a name with other digits that of a faster rank.
        let numbered = HashSet::<_>::from_iter(lasting.iter().map(|name| letters(name)));
        self.0.retain(|name| !numbered.contains(&letters(name)));
        self.pair_off(lasting, |name| [lengths(name), prefixes(name)].concat());
    }

    fn pair_off(&mut self, lost: &mut BTreeSet<&Path>, likeness: Likeness) {
        let mut alike = HashMap::<_, Vec<_>>::new();
        lost.iter().for_each(|&name| alike.entry(likeness(name)).or_default().push(name));
        self.0.retain(|name| {
            !alike.get_mut(&likeness(name)).and_then(Vec::pop).is_some_and(|it| lost.remove(it))
        });
    }
}
