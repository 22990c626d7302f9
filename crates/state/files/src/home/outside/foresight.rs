//! Answers more than a node has asked, since each later question would cost it a round trip.

use std::collections::HashSet;
use std::fs::Metadata;
use std::path::{Path, PathBuf};

use causeway_program_store::{NEEDED_MAX, Needs, search_path};

use super::Trail;
use crate::home::Home;
use crate::home::links::Walk;
use crate::sight::Sight;

/// Python's largest directory has about 600 files, of which this takes 20 ms to hash and 150 KB to describe.
const SMALL_FILES_MAX: usize = 700;
const SMALL_FILE_BYTES_MAX: u64 = 512 << 10;

/// Where the loader looks last, on Debian's and on Red Hat's systems.
const LIBRARY_DIRECTORIES: [&str; 2] = ["/lib/x86_64-linux-gnu", "/lib64"];

impl Home {
    /// A program that enters one of the system's directories goes on to list it and to read files
    /// there: a locale's dozen, or an interpreter's modules.
    pub(super) fn add_small_files(&self, directory: &Path, trail: &mut Trail) {
        let Some(Sight::Directory { listing, .. }) = trail.get_mut(directory.as_os_str()) else {
            return;
        };
        let Some(names) =
            self.open_listing(directory).filter(|names| names.len() <= SMALL_FILES_MAX)
        else {
            return;
        };
        *listing = Some(names.clone());
        let is_small = |file: Metadata| !file.is_dir() && file.len() <= SMALL_FILE_BYTES_MAX;
        for path in names.iter().map(|(name, _)| directory.join(name)) {
            let is_wanted =
                path.ends_with("__pycache__") || path.symlink_metadata().is_ok_and(is_small);
            if let Some(sight) = is_wanted.then(|| self.examine(&path).ok()).flatten() {
                trail.insert(path.clone().into(), sight);
                self.add_small_files(&path, trail);
            }
        }
    }

    /// Adds the libraries that the code at `path` will probably load, and gives their real paths and its own.
    /// A wrong guess costs only bytes: the rank's own loader decides.
    pub(super) fn add_needed(&self, path: &Path, trail: &mut Trail) -> Vec<PathBuf> {
        let start = self.outside.start.lock().unwrap().clone();
        let searched: Vec<_> = start
            .into_iter()
            .filter(|path| path.is_dir())
            .chain(LIBRARY_DIRECTORIES.map(PathBuf::from))
            .collect();
        let (mut ahead, mut found, mut seen) = (vec![path.to_owned()], Vec::new(), HashSet::new());
        while let Some(path) = ahead.pop().filter(|_| found.len() < NEEDED_MAX) {
            let real = self.add_trail(Walk::from_root(&path), trail);
            if !matches!(trail.get(real.as_os_str()), Some(Sight::Code(..))) {
                continue;
            }
            let Needs { names, rpath, runpath, .. } = Needs::of(&real).unwrap_or_default();
            let mut directories = search_path(&rpath.or(runpath).unwrap_or_default(), &real);
            directories.retain(|place| place.is_absolute());
            for name in names.into_iter().filter(|name| seen.insert(name.clone())) {
                let mut places = directories.iter().chain(&searched).map(|place| place.join(&name));
                ahead.extend(places.find(|place| place.is_file()));
            }
            found.push(real);
        }
        found
    }
}
