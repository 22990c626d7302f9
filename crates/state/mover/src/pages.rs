//! Pages known by their content.

use std::collections::{HashMap, HashSet};

use causeway_checkpoint::carrier::PAGE;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ImageKey;

pub type Page = [u8; PAGE];

/// A page's hash. It is short because it need not be proof: an image's checksum covers the pages
/// themselves, so a collision fails one attempt, and the next has another seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(#[serde(with = "postcard::fixint::le")] pub u64);

/// The pages that a running rank could send ahead.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Offer {
    pub keys: Vec<Key>,
    /// So many of the first are unchanged since the rank arrived. The others are worth sending only
    /// if another rank has them too.
    pub settled: usize,
}

/// The same for all ranks of one attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seed(u64);

impl Seed {
    pub fn of(image_key: ImageKey) -> Seed {
        Seed(u64::from(image_key.job.0) << 32 | u64::from(image_key.attempt.0))
    }

    pub fn key(self, page: &Page) -> Key {
        Key(xxh3_64_with_seed(page, self.0))
    }
}

/// The pages that a source need not send, because its target holds them.
#[derive(Debug, Default)]
pub struct Known {
    pub seed: Seed,
    pub keys: HashSet<Key>,
}

impl Known {
    pub fn find(&self, page: &Page) -> Option<Key> {
        (!self.keys.is_empty()).then(|| self.seed.key(page)).filter(|key| self.keys.contains(key))
    }
}

/// The pages that a target holds.
#[derive(Default)]
pub struct Pool {
    pages: Vec<Page>,
    positions: HashMap<Key, usize>,
}

impl Pool {
    pub fn insert(&mut self, key: Key, page: &Page) {
        self.positions.entry(key).or_insert_with(|| {
            self.pages.push(*page);
            self.pages.len() - 1
        });
    }

    pub fn get(&self, key: Key) -> Option<&Page> {
        self.positions.get(&key).map(|&position| &self.pages[position])
    }
}
