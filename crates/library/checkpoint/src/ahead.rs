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
    // The kernel's word on a mapping is slow.
    let is_suspect = |region: &Region| {
        region.is_shared
            && !matches!(region.classify(), Ok(Kind::Segment))
            && !is_system_table(region.original_path())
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

/// Most programs have a shared mapping of the C library's tables. Some sites keep their users' work below `/usr` too.
fn is_system_table(path: &[u8]) -> bool {
    ["/usr/lib/", "/usr/lib64/", "/usr/share/"].iter().any(|top| path.starts_with(top.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_file_below_usr_is_no_system_table() {
        assert!(is_system_table(b"/usr/lib/x86_64-linux-gnu/gconv/gconv-modules.cache"));
        assert!(is_system_table(b"/usr/lib64/gconv/gconv-modules.cache"));
        assert!(!is_system_table(b"/usr/workspace/me/history.dat"));
    }
}
