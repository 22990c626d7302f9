//! What the recorded names stand for as the ranks have left them.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use causeway_access::FileId;
use causeway_watch::Found;

use crate::base::disk::{Entry, in_parallel};
use crate::base::identity::{Birth, Volumes};

pub struct Holder {
    /// Its path is the name.
    pub found: Found,
    pub id: FileId,
    pub birth: Birth,
}

pub struct Present(pub HashMap<PathBuf, Holder>);

impl Present {
    /// `root` is the directory of the store.
    pub fn of<'a>(names: impl Iterator<Item = &'a PathBuf>, root: &Path) -> io::Result<Self> {
        let volumes = Mutex::new(Volumes::new(Found::at(root.into())?.device()));
        let holders = in_parallel(&Vec::from_iter(names), |&name| {
            let Some((entry, found)) = Entry::taken(name)? else { return Ok(None) };
            let mut volumes = volumes.lock().unwrap();
            let (id, birth) = (volumes.identify(&found, name), volumes.birth(&entry.path)?);
            let found = Found { path: name.clone(), ..found };
            Ok(birth.map(|birth| (name.clone(), Holder { found, id, birth })))
        })?;
        Ok(Self(holders.into_iter().flatten().collect()))
    }

    /// The recorded names that each file has.
    pub fn names(&self) -> HashMap<FileId, Vec<&Path>> {
        let mut names = HashMap::<_, Vec<_>>::new();
        for (name, holder) in &self.0 {
            names.entry(holder.id).or_default().push(name.as_path());
        }
        names
    }
}
