//! Gives a restored directory the [order](crate::base::listing_order) in which the job has listed it.

use std::io;
use std::path::Path;

use causeway_watch::{Found, WholeListing, is_dead_end, order_place};

use crate::base::listing_order::ListingOrder;
use crate::restoring::passage::Passage;

const TMPFS: i64 = 0x0102_1994;

/// Whether a directory lists a later name first. Only tmpfs does, and not under all kernels, so that is tried out.
pub fn has_newest_first(directory: &Path) -> bool {
    let try_out = || {
        let sample = tempfile::tempdir_in("/dev/shm").ok()?;
        ["old", "new"]
            .iter()
            .try_for_each(|it| std::fs::create_dir(sample.path().join(it)))
            .ok()?;
        Some(sample.path().read_dir().ok()?.next()?.ok()?.file_name() == "new")
    };
    rustix::fs::statfs(directory).is_ok_and(|it| it.f_type == TMPFS) && try_out().unwrap_or(true)
}

/// Comes once the directory's names are back.
pub fn impose(order: &ListingOrder, directory: &Found, passage: &Passage) -> io::Result<()> {
    let now = match WholeListing::read(&directory.path) {
        Err(error) if is_dead_end(&error) => return Ok(()),
        now => now?,
    };
    let (place, record) = (order.positions(), order_place(&passage.store().directory, directory));
    let due = now.sorted(|it| place(&it.name));
    if due == now && !record.exists() { Ok(()) } else { passage.write(&record, &now.order(&due)) }
}
