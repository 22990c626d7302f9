//! Makes this host ask a file server about paths, whatever its NFS client has cached.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::Path;

use causeway_watch::Found;
use rustix::fs::FileType;

use crate::base::disk::{Entry, in_parallel};

/// Returns those that are regular files, by device.
pub fn ask_server<'a>(
    paths: impl IntoIterator<Item = &'a Path>,
) -> io::Result<HashMap<u64, Vec<&'a Path>>> {
    let by_depth = BTreeSet::from_iter(paths.into_iter().map(|path| (path.iter().count(), path)));
    let ask = |&(_, path): &(usize, &'a Path)| {
        let file = look_afresh(path)?.filter(|found| found.kind() == FileType::RegularFile);
        Ok(file.map(|file| (file.device(), path)))
    };
    let mut files = HashMap::<_, Vec<_>>::new();
    // A name leads to the right file only once its directory has been asked about.
    for level in Vec::from_iter(by_depth).chunk_by(|one, other| one.0 == other.0) {
        for (device, path) in in_parallel(level, ask)?.into_iter().flatten() {
            files.entry(device).or_default().push(path);
        }
    }
    Ok(files)
}

/// Nothing, for a path that this host's ranks cannot reach either. It fails only if the server does not answer,
/// and the cache still would.
fn look_afresh(path: &Path) -> io::Result<Option<Found>> {
    use io::ErrorKind::{PermissionDenied, StaleNetworkFileHandle};
    match Entry::taken(path) {
        Err(error) if matches!(error.kind(), PermissionDenied | StaleNetworkFileHandle) => Ok(None),
        Err(_) if Found::at(path.into()).is_err() => Ok(None),
        taken => Ok(taken?.map(|(_, found)| found)),
    }
}
