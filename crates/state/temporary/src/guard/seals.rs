//! Knows what a moved rank's first node had under each name when the rank took that along or took it over.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Entry, Site};

use super::manifest::Manifest;
use crate::Origin;
use crate::census::path_of;
use crate::counted::PathHash;
use crate::originals::{Original, Provenance};

#[derive(Default)]
pub struct Seals(HashMap<PathBuf, (Option<u64>, Provenance)>);

impl Seals {
    /// Of each name, the latest image that has taken it from the first node counts.
    pub fn new(manifest: &Manifest, origin: &Origin) -> Self {
        let outputs = manifest.hashes(Entry::HeldOutput);
        let parse = |record| {
            let (site, rest) = Site::split(Entry::Seal.of(record)?)?;
            let (head, path) = rest.split_at(rest.iter().position(|&byte| byte == b'/')?);
            let (mut words, path) = (str::from_utf8(head).ok()?.split(' '), path_of(path));
            let (seal, attempt) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            let provenance = match words.next()? {
                "read" if !outputs.contains(&PathHash::of(path)) => Provenance::Staged,
                "moved" => Provenance::LeftIn(attempt),
                _ => Provenance::Unknown,
            };
            origin.has_site(site).then(|| (attempt, (path.to_owned(), (Some(seal), provenance))))
        };
        let mut all: Vec<_> = manifest.records().filter_map(parse).collect();
        all.sort_by_key(|&(attempt, _)| attempt);
        Self(all.into_iter().map(|(_, sealed)| sealed).collect())
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.0.keys().map(PathBuf::as_path)
    }

    /// For a file that has been proved equal to the one with this seal.
    pub fn note_equal(&mut self, path: &Path, seal: Option<u64>) {
        self.0.insert(path.into(), (seal, Provenance::Staged));
    }

    /// For a name whose file, if it has one, the rank replaces unread.
    pub fn note_replaced(&mut self, path: &Path, seal: Option<u64>, attempt: u32) {
        match seal {
            Some(_) => self.0.insert(path.into(), (seal, Provenance::LeftIn(attempt))),
            None => self.0.remove(path),
        };
    }

    /// `otherwise` is for a name that no image has brought.
    pub fn original(
        &self,
        (path, site): (&Path, Option<Site>),
        otherwise: (Option<u64>, Provenance),
    ) -> Original {
        let (seal, provenance) = self.0.get(path).copied().unwrap_or(otherwise);
        Original { path: path.into(), site, seal, provenance }
    }
}
