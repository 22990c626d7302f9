//! What a cloud has written outlasts its job, and so does the mark on its directory. No cloud can reach a mark.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use causeway_mesh::Cluster;
use causeway_undo::STORE_PREFIX;

/// Keeps marks apart from their directories, where programs would list them among their inputs.
#[derive(Default)]
pub struct Marks {
    places: Vec<PathBuf>,
}

impl Marks {
    /// One place is common to the users of a cluster file, and the other to one user's hosts and clusters.
    pub fn of(cluster: &Cluster) -> Self {
        let own = std::env::home_dir().map(|home| home.join(".causeway/served"));
        let common = cluster.credentials_directory().join(".served");
        Self { places: own.into_iter().chain([common]).collect() }
    }

    /// Fails if no place takes the mark.
    pub fn add(&self, directory: &Path) -> io::Result<()> {
        let name = name_of(directory)?;
        let add = |place: &PathBuf| {
            let mark = place.join(&name);
            fs::create_dir_all(mark.parent().unwrap_or(place))?;
            write(&mark, directory)
        };
        self.places.iter().map(add).fold(Err(io::ErrorKind::NotFound.into()), Result::or)
    }

    pub fn find(&self, directory: &Path) -> Vec<PathBuf> {
        let name = name_of(directory).ok();
        let apart = self.places.iter().filter_map(|place| Some(place.join(name.as_ref()?)));
        apart.chain([inside(directory)]).filter(|mark| mark.symlink_metadata().is_ok()).collect()
    }
}

/// For a directory that holds a command. Whoever can run that can see this mark.
pub fn mark_inside(directory: &Path) -> io::Result<()> {
    write(&inside(directory), directory)
}

fn inside(directory: &Path) -> PathBuf {
    directory.join(format!("{STORE_PREFIX}served"))
}

/// Devices' numbers differ between hosts, and inodes' are used again. The time of birth tells such directories apart
/// and outlasts a rename. Where the file system has none, the canonical path must do.
fn name_of(directory: &Path) -> io::Result<PathBuf> {
    let status = directory.metadata()?;
    let birth = status.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(match birth.filter(|birth| !birth.is_zero()) {
        Some(birth) => format!("{}-{}", status.ino(), birth.as_nanos()).into(),
        None => PathBuf::from_iter(directory.iter().skip(1)).join(format!(".{}", status.ino())),
    })
}

fn write(mark: &Path, directory: &Path) -> io::Result<()> {
    let text = format!(
        "Ranks in a cloud could write in {}, so Causeway's start and stop commands use nothing from it.\n\
         Check what the commands use there, and then remove this file.\n",
        directory.display()
    );
    if mark.exists() { Ok(()) } else { fs::write(mark, text) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_needs_one_place_and_is_not_in_its_directory() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        fs::create_dir(at("inputs")).unwrap();
        let mut marks = Marks { places: vec!["/dev/null/marks".into()] };
        assert!(marks.add(&at("inputs")).is_err());
        marks.places.push(at("marks"));

        // The second has no time of birth.
        for directory in [at("inputs"), "/proc".into()] {
            assert!(marks.find(&directory).is_empty());
            marks.add(&directory).unwrap();
            assert_eq!(marks.find(&directory).len(), 1);
        }

        assert_eq!(at("inputs").read_dir().unwrap().count(), 0);
        fs::rename(at("inputs"), at("old")).unwrap();
        fs::create_dir(at("inputs")).unwrap();
        let has_birth = at("old").metadata().unwrap().created().is_ok();
        assert_eq!(marks.find(&at("old")).len(), usize::from(has_birth));
        assert!(marks.find(&at("inputs")).is_empty());
    }
}
