//! The data that a rank has mapped. The user may replace or remove it while a snapshot still needs it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use causeway_checkpoint::carrier::{
    SPARE_BYTES_MAX, SPARES_BYTES_MAX, lasting_inode, may_be_one_file,
};
use causeway_checkpoint::{Files, MappedFile};
use causeway_program_store::Store;
use causeway_watch::OpenFor;

use crate::Refusal;
use crate::manifest::{Entry, Manifest};

/// The small served files, which a snapshot holds as it holds open ones. The others are added to the `files` that a rollback
/// must find under their names, and whose loss therefore brings a new snapshot.
pub fn choose(
    served: Vec<MappedFile>,
    files: &mut Files,
    store: &Store,
) -> Result<Vec<(Entry, File)>, Refusal> {
    let (mut spares, mut room) = (Vec::new(), SPARES_BYTES_MAX as u64);
    let mut add = |mapped: &MappedFile| {
        let file = File::open(&mapped.local_path)?;
        let metadata = file.metadata()?;
        if !may_be_one_file(mapped.inode, metadata.ino()) {
            return Err(io::Error::other("it has just been replaced"));
        }
        let inode = Some(lasting_inode(file.as_raw_fd(), metadata.ino()));
        if metadata.len() <= room.min(SPARE_BYTES_MAX) {
            if mapped.is_shared {
                files.named.push((mapped.path.clone(), inode, OpenFor::ReadingWithSpare));
            }
            room -= metadata.len();
            let content = store.content(mapped.local_path.as_ref(), &metadata)?;
            spares.push((Entry::served(mapped, &metadata, content), file));
        } else {
            files.named.push((mapped.path.clone(), inode, OpenFor::Reading));
        }
        Ok(())
    };
    for mapped in &served {
        add(mapped).map_err(|error| {
            Refusal::new(format_args!("cannot read {}: {error}", mapped.path.display()))
        })?;
    }
    Ok(spares)
}

/// Adds to the `files` the data that the rank reaches directly and has mapped shared. A snapshot holds all of that, but
/// its copy would not show later writes. A mapping of such a copy stands for no name.
pub fn list_shared(manifest: &Manifest, files: &mut Files) {
    let shared = manifest.mapped.iter().filter(|it| it.is_mapped_shared && !it.is_code);
    let named = |it: &Entry| (it.path.clone(), Some(it.inode()), OpenFor::ReadingWithSpare);
    files.named.extend(shared.filter(|it| !it.is_shipped()).map(named));
}
