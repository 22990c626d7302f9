//! Takes the bytes of older files back, once the new ones are set aside.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use causeway_access::FileId;
use causeway_watch::{Found, is_local};
use rustix::fs::{FlockOperation, fcntl_lock};

use crate::base::disk::{self, explain, in_parallel, open_as_owner};
use crate::base::old_file::OldFile;
use crate::base::record::{BLOCK_BYTES, Key};
use crate::restoring::aside::{Aside, PIECE_INFIX, Pending};
use crate::validating::past::Past;

/// A file is set aside whole if that takes at most this many times the bytes that are undone in it.
/// Otherwise a rollback would take time for all that the job has ever written.
const WHOLE_COPY_RATIO_MAX: u64 = 4;
/// Files whose copies go to the disk together, and so share one commit of its journal. Each holds a descriptor.
const FILES_AT_ONCE: usize = 256;

/// Copies what a rollback would overwrite or cut off. `made` gets the path of each copy.
pub fn set_aside(past: &Past, aside: &Aside, made: &Mutex<Vec<PathBuf>>) -> io::Result<()> {
    let mut files = Vec::from_iter(&past.files);
    files.retain(|(id, old)| past.kept.contains_key(id) || !past.names.contains_key(&old.name));
    // Several files may have had one name in turn.
    let first = HashMap::<_, _>::from_iter(files.iter().rev().map(|&(id, old)| (&old.name, id)));
    let publish =
        |Pending { draft, place }| draft.publish(&place).map(|()| made.lock().unwrap().push(place));
    let begin = |id: &FileId, old: &OldFile| {
        let suffix =
            if first[&old.name] == id { String::new() } else { format!(".inode-{}", id.inode) };
        let whereabouts = past.locate(*id)?;
        let Some(file) = whereabouts.regular()?.filter(|it| old.differs_from(it)) else {
            return Ok(None);
        };
        let Some(pieces) = undone_pieces(old, file.stat.stx_size) else {
            return aside.copy(&file.path, 0..file.stat.stx_size, &old.name, &suffix).map(Some);
        };
        // A file may have more pieces than this process has descriptors.
        for piece in pieces {
            let suffix = format!("{suffix}{PIECE_INFIX}{}", piece.start);
            let copy = aside.copy(&file.path, piece, &old.name, &suffix)?;
            copy.draft.file().sync_data()?;
            publish(copy)?;
        }
        Ok(None)
    };
    for files in files.chunks(FILES_AT_ONCE) {
        let copies = in_parallel(files, |&(id, old)| {
            begin(id, old).map_err(explain("set aside", &old.name))
        })?;
        let copies = Vec::from_iter(copies.into_iter().flatten());
        in_parallel(&copies, |copy| copy.draft.file().sync_data())?;
        copies.into_iter().try_for_each(publish)?;
    }
    Ok(())
}

/// Nothing, if the file is to be set aside whole.
fn undone_pieces(old: &OldFile, size: u64) -> Option<Vec<Range<u64>>> {
    let blocks = old.blocks.keys().map(|index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES);
    let mut pieces: Vec<Range<u64>> = Vec::new();
    for piece in blocks.chain(std::iter::once(old.shape.size..size)) {
        match pieces.last_mut() {
            _ if piece.start >= size => {}
            Some(last) if last.end >= piece.start => last.end = last.end.max(piece.end),
            _ => pieces.push(piece),
        }
    }
    let undone: u64 = pieces.iter().map(|piece| piece.end - piece.start).sum();
    (old.whole.is_none() && size > BLOCK_BYTES.max(undone * WHOLE_COPY_RATIO_MAX)).then_some(pieces)
}

/// Gives a file, or a copy of it, its old bytes, time and attributes. `confirm` comes once it is open, which a
/// console that takes this one's place can see.
pub fn put_back(
    past: &Past,
    id: FileId,
    path: &Path,
    confirm: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let (old, found) = (&past.files[&id], Found::at(path.into())?.afresh()?);
    let file = old
        .differs_from(&found)
        .then(|| open_as_owner(path, File::options().write(true)))
        .transpose()?;
    confirm()?;
    if let Some(file) = file {
        // A reader that comes meanwhile, and asks for a lock, waits.
        if found.is_own() && is_local(path) {
            let _ = (file.try_lock(), fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive));
        }
        // The old mode may let fewer users read the old bytes.
        restore_attributes(past, Key::Attributes(id), path)?;
        put_bytes_back(file, old)?;
    }
    // Only a file's owner can set its time.
    let modified = SystemTime::UNIX_EPOCH + old.shape.modified;
    let stamped =
        open_as_owner(path, File::options().read(true)).and_then(|it| it.set_modified(modified));
    disk::tolerate(io::ErrorKind::PermissionDenied, stamped)?;
    restore_attributes(past, Key::Attributes(id), path)
}

fn put_bytes_back(mut file: File, old: &OldFile) -> io::Result<()> {
    let blocks = old.blocks.iter().map(|(index, saved)| (index * BLOCK_BYTES, saved));
    for (offset, saved) in old.whole.iter().map(|saved| (0, saved)).chain(blocks) {
        file.seek(SeekFrom::Start(offset))?;
        io::copy(&mut File::open(saved)?.take(old.shape.size.saturating_sub(offset)), &mut file)?;
    }
    file.set_len(old.shape.size)?;
    file.sync_data()
}

/// Gives `file` the attributes that were saved under a key, if any were.
pub fn restore_attributes(past: &Past, key: Key, file: &Path) -> io::Result<()> {
    past.attributes.get(&key).map_or(Ok(()), |attributes| attributes.restore(file))
}
