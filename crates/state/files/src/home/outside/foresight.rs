//! Answers more than a node has asked, since each later question would cost it a round trip.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use object::read::elf::{Dyn, FileHeader};
use object::{Endianness, ReadCache, elf};

use super::Trail;
use crate::home::Home;
use crate::home::links::Walk;
use crate::sight::Sight;

/// Python's largest directory has about 600 files, of which this takes 20 ms to hash and 150 KB to describe.
const SMALL_FILES_MAX: usize = 700;
const SMALL_FILE_BYTES_MAX: u64 = 512 << 10;

/// More libraries than any program starts with.
const NEEDED_MAX: usize = 1024;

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
            let Needs { names, directories } = Needs::of(&real).unwrap_or_default();
            for name in names.into_iter().filter(|name| seen.insert(name.clone())) {
                let mut places = directories.iter().chain(&searched).map(|place| place.join(&name));
                ahead.extend(places.find(|place| place.is_file()));
            }
            found.push(real);
        }
        found
    }
}

/// What an ELF file's dynamic section asks of the loader.
#[derive(Default)]
struct Needs {
    names: Vec<PathBuf>,
    directories: Vec<PathBuf>,
}

impl Needs {
    fn of(path: &Path) -> Option<Self> {
        let data = &ReadCache::new(File::open(path).ok()?);
        let header = elf::FileHeader64::<Endianness>::parse(data).ok()?;
        let (endian, origin) = (header.endian().ok()?, path.parent()?);
        let sections = header.sections(endian, data).ok()?;
        let (entries, strings) = sections.dynamic(endian, data).ok()??;
        let (strings, mut needs) =
            (sections.strings(endian, data, strings).ok()?, Needs::default());
        for entry in entries {
            let text = || strings.get(entry.val32(endian)?).ok();
            match entry.tag32(endian) {
                Some(elf::DT_NEEDED) => needs.names.push(OsStr::from_bytes(text()?).into()),
                Some(elf::DT_RPATH | elf::DT_RUNPATH) => {
                    let list = String::from_utf8_lossy(text()?)
                        .replace("$ORIGIN", &origin.to_string_lossy());
                    needs
                        .directories
                        .extend(std::env::split_paths(&list).filter(|place| place.is_absolute()));
                }
                _ => {}
            }
        }
        Some(needs)
    }
}
