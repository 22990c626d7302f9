//! An NFS client keeps a removed file under a hidden name while that is open. A client that is lost never removes it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::DirEntry;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirEntryExt;
use std::path::Path;

use causeway_watch::{is_local, nfs};

use crate::disk::{self, Entry, explain};
use crate::passage::Passage;
use crate::past::Past;

pub fn is_hidden(name: &Path) -> bool {
    nfs::is_hidden_name(name.as_os_str().as_encoded_bytes()) && !is_local(disk::parent(name))
}

/// The inode numbers of the files that the job has left with no name.
pub struct Remains(HashSet<u64>);

impl Remains {
    pub fn of(past: &Past) -> Self {
        let histories = || past.account.names.values();
        let given = histories().flat_map(|it| it.arrivals()).map(|file| file.inode);
        let mut names = HashMap::<_, i64>::new();
        for inode in given.chain(past.names.values().filter_map(|was| was.inode())) {
            *names.entry(inode).or_default() += 1;
        }
        for file in histories().flat_map(|it| it.departures()) {
            *names.entry(file.inode).or_default() -= 1;
        }
        let removed = names.into_iter().filter(|it| it.1 <= 0).map(|it| it.0);
        let written = past.files.iter().filter(|it| it.1.is_nameless()).map(|it| it.0.inode);
        Self(removed.chain(written).collect())
    }

    pub fn has(&self, entry: &DirEntry) -> bool {
        is_hidden(&entry.path()) && self.0.contains(&entry.ino())
    }
}

/// An image has those that the replay needs.
pub fn remove(past: &Past, passage: &Passage) -> io::Result<()> {
    let remains = Remains::of(past);
    let names = past.names.keys().chain(past.files.values().map(|old| &old.name));
    let directories = BTreeSet::from_iter(names.map(|name| disk::parent(name)));
    let listings = directories.into_iter().filter(|it| !is_local(*it)).flat_map(|it| it.read_dir());
    for hidden in listings.flat_map(|it| it.map_while(Result::ok)).filter(|it| remains.has(it)) {
        let Some(entry) = Entry::at(&hidden.path())? else { continue };
        passage.confirm()?;
        // A client that lives sees to it by itself.
        if let Err(error) = std::fs::remove_file(&entry.path)
            && !matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::ResourceBusy | ErrorKind::StaleNetworkFileHandle
            )
        {
            return Err(explain("remove", &hidden.path())(error));
        }
    }
    Ok(())
}
