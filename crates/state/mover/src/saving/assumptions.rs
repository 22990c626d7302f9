//! Asks home about the files that a stopped rank describes from its mount's caches, before and after that stop.
//!
//! The paths are the rank's, which has this `root`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use causeway_checkpoint::Assumption;
use tokio::task::spawn_blocking;

use crate::Refusal;
use crate::transfer::joined;

/// Each look takes a thread for a round trip.
const LOOKS_AT_ONCE: usize = 64;

async fn look(root: &str, paths: Vec<OsString>) -> Vec<io::Result<Metadata>> {
    let mut found = Vec::new();
    for batch in paths.chunks(LOOKS_AT_ONCE) {
        let places = batch.iter().map(|path| OsString::from_iter([root.as_ref(), &**path]));
        for task in Vec::from_iter(places.map(|place| spawn_blocking(|| fs::metadata(place)))) {
            found.push(joined(task).await);
        }
    }
    found
}

/// Brings the caches up to date.
pub async fn refresh(root: String, paths: Vec<OsString>) {
    look(&root, paths).await;
}

pub async fn check(root: String, assumptions: Vec<(OsString, Assumption)>) -> Result<(), Refusal> {
    let mut by_path = BTreeMap::<_, Vec<_>>::new();
    assumptions.into_iter().for_each(|(path, it)| by_path.entry(path).or_default().push(it));
    let found = look(&root, by_path.keys().cloned().collect()).await;
    by_path.iter().zip(found).try_for_each(|((path, assumed), found)| {
        let refuse = |cause| Refusal::new(format_args!("its open file {} {cause}", path.display()));
        judge(assumed, found).map_err(refuse)
    })
}

fn judge(assumed: &[Assumption], found: io::Result<Metadata>) -> Result<(), String> {
    const REPLACED: &str = "has been renamed or replaced";
    let found = found.map_err(|error| match causeway_watch::is_dead_end(&error) {
        true => REPLACED.into(),
        false => format!("cannot be looked up: {error}"),
    })?;
    let time = Assumption::modified(found.mtime(), found.mtime_nsec());
    let facts = [Assumption::Inode(found.ino()), Assumption::Size(found.len()), time];
    match assumed.iter().filter(|it| !facts.contains(it)).min() {
        None => Ok(()),
        Some(Assumption::Inode(_)) => Err(REPLACED.into()),
        Some(_) => Err("has just been changed".into()),
    }
}
