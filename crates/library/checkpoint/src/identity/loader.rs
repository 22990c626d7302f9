//! Keeps the dynamic loader from loading a library a second time after a move.
//!
//! It knows a loaded library under another name by the device and inode numbers in its `link_map`, and reads
//! a file's with a call of its own, which nothing can translate. So a new copy gives it this node's numbers.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::birth::Inode;
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::replaced::look_up;
use crate::shared::text::{Failure, PathText, failure};

use super::is_in_job;
use crate::shared::provisional::may_be_one_file;

/// No file has this device, so the library matches none.
const NO_DEVICE: u64 = u64::MAX;

/// Far above the size of any glibc's `link_map`.
const RECORD_BYTES_MAX: usize = 4096;

/// Where the numbers are in a `link_map`, or zero while that is not known.
static OFFSET: AtomicUsize = AtomicUsize::new(0);

/// The start of glibc's `link_map`, which has not changed since version 2.4.
#[repr(C)]
struct LinkMap {
    base: usize,
    name: usize,
    /// An address in the library.
    dynamic: usize,
    next: *const LinkMap,
    unread: [usize; 3],
    /// It follows the record, in the same allocation.
    names: usize,
}

/// # Safety
/// No library may be unloaded while the iterator is in use.
unsafe fn libraries<'a>() -> impl Iterator<Item = &'a LinkMap> {
    // SAFETY: the loader links only whole records.
    unsafe {
        let first = crate::birth::loader::debug_record()[1].cast::<LinkMap>().as_ref();
        std::iter::successors(first, |library| library.next.as_ref())
    }
}

/// Finds the numbers' place, by those of a library that is still under its name. Call this before the first move.
pub fn check() -> Result<(), Failure> {
    // Those that come before the C library were loaded at the start, and so stay.
    let last = libc::gnu_get_libc_version as unsafe extern "C" fn() -> _ as usize;
    let mut is_done = OFFSET.load(Ordering::Relaxed) != 0;
    // SAFETY: the walk ends at the C library.
    let mut libraries = unsafe { libraries() };
    while !is_done && let Some(library) = libraries.next() {
        let length = library.names.wrapping_sub(&raw const *library as usize);
        is_done = (library.base..library.dynamic).contains(&last);
        mappings::each(|region| {
            if length < RECORD_BYTES_MAX
                && region.inode.1 != 0
                && region.span.range().contains(&library.dynamic)
            {
                // SAFETY: the record is so long.
                let words =
                    unsafe { std::slice::from_raw_parts((&raw const *library).cast(), length / 8) };
                let named =
                    causeway_watch::lstat_unwatched(PathText::from_bytes(region.name).as_c_str());
                let numbers = named.map_or(region.inode, |file| (file.st_dev, file.st_ino));
                let is_it = |pair: &[u64]| [numbers, region.inode].contains(&(pair[0], pair[1]));
                if let Some(at) = words.windows(2).position(is_it) {
                    OFFSET.store(at * 8, Ordering::Relaxed);
                    is_done = true;
                }
            }
            Ok(())
        })?;
    }
    match OFFSET.load(Ordering::Relaxed) {
        0 => Err(failure!("its dynamic loader lists libraries in a way that is not known")),
        _ => Ok(()),
    }
}

/// A new copy calls this, while no other thread runs.
pub fn renumber() -> Result<(), Failure> {
    let offset = OFFSET.load(Ordering::Relaxed);
    let (mut named, mut names) = (List::new(), List::new());
    mappings::each(|region| {
        // SAFETY: no other thread runs.
        for library in unsafe { libraries() }.filter(|it| region.span.range().contains(&it.dynamic))
        {
            // SAFETY: the numbers are there, and only this thread runs.
            let numbers =
                unsafe { &mut *((&raw const *library as usize + offset) as *mut [u64; 2]) };
            // The loader leaves some without numbers.
            if *numbers == [0, 0] {
                continue;
            }
            numbers[0] = NO_DEVICE;
            // A copy that was shipped here answers for the job's own file, if that still has the name.
            let (path, is_shipped) =
                (region.original_path(), region.original_path() != region.name);
            if matches!(region.classify()?, Kind::File { .. }) && (!is_shipped || is_in_job(path)) {
                named.push((numbers, is_shipped))?;
                names.extend(path)?;
                names.push(0)?;
            }
        }
        Ok(())
    })?;
    for ((numbers, is_shipped), found) in named.iter_mut().zip(look_up(&names)?.iter()) {
        let is_same = |&(_, inode): &Inode| !*is_shipped || may_be_one_file(inode, numbers[1]);
        **numbers = found.filter(is_same).map_or(**numbers, Into::into);
    }
    Ok(())
}
