//! Whether a rank that has been copied may run on before its snapshot's mark.
//!
//! Its keeper then holds each call on a file. That leaves two ways to change what other ranks find: a store to a shared
//! mapping, which rules running ahead out, and a `close` that ends a lock, which the library shows to the keeper first.

use std::os::fd::RawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Access, access};

use crate::descriptors::Descriptors;
use crate::inventory::Inventory;
use crate::mappings::{self, Kind, Region};
use crate::shared::image::Mapping;
use crate::shared::text::Failure;
use crate::temporary::is_temporary;
use crate::tree::Tree;

/// By descriptor: whether it has held a lock at a stop. One that has gone since costs a needless call.
static WAS_LOCKED: [AtomicBool; 4096] = [const { AtomicBool::new(false) }; 4096];

/// Waits for the mark if this descriptor's lock is in an image. It is safe in a signal handler, and keeps `errno`.
pub fn before_unlocking(number: RawFd) {
    let flag = WAS_LOCKED.get(number as usize);
    if let Some(flag) = flag.filter(|flag| flag.load(Relaxed)) {
        // A keeper holds this as it would any other path, and no file system is asked.
        let _ = access(c"/proc/self/fd/causeway-unlocking/0", Access::EXISTS);
        flag.store(false, Relaxed);
    }
}

/// Says so in the inventory if the stopped process may, with the locks that its agent must find in place at the mark.
pub(crate) fn offer(
    descriptors: &Descriptors,
    tree: &Tree,
    inventory: &mut Inventory,
) -> Result<(), Failure> {
    let mut may = !may_store_to_file(tree)?;
    for (number, inode) in descriptors.locked() {
        let flag = WAS_LOCKED.get(number as usize).filter(|_| !tree.has_borrowed(number));
        may &= flag.inspect(|flag| flag.store(true, Relaxed)).is_some();
        inventory.add_held_lock(number, inode)?;
    }
    if may { inventory.allow_running_ahead() } else { Ok(()) }
}

fn may_store_to_file(tree: &Tree) -> Result<bool, Failure> {
    // Most programs map the C library's tables in this way, and the kernel's word on the others is slow.
    let is_suspect = |region: &Region| {
        region.is_shared
            && !matches!(region.classify(), Ok(Kind::Segment))
            && !region.original_path().starts_with(b"/usr/")
            && !is_temporary(region.name)
            && !crate::descriptors::is_account_cache(region.name)
    };
    let mut may = false;
    mappings::each_chosen_with_advice(is_suspect, |region| {
        may |= region.advice & Mapping::MAY_WRITE_FILE != 0;
        Ok(())
    })?;
    for relative in tree.each_relative() {
        mappings::each_of(relative.0, |region| {
            may |= is_suspect(region);
            Ok(())
        })?;
    }
    Ok(may)
}
