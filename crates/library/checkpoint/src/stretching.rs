//! Tells a mount how far `mremap` has taken a mapping. The keeper does that for `mmap`, but cannot be shown
//! each `mremap`, since the allocator makes many.

use causeway_watch::mounted::MAPPED_TO;

use crate::mappings;
use crate::shared::text::{PathText, Text};

/// Reports the mapping that holds this address. It uses no heap, since an allocator may be the caller.
pub fn note_stretched(address: usize) {
    let _ = mappings::each(|region| {
        if region.span.range().contains(&address) && region.name.starts_with(b"/") {
            let end = region.offset + region.span.length();
            let (path, name) = (
                PathText::from_bytes(region.name),
                Text::<64>::format(format_args!("{MAPPED_TO}{end}")),
            );
            // It never has a value, and other file systems do not know it.
            let _ = rustix::fs::getxattr(path.as_c_str(), name.as_c_str(), &mut [0; 0][..]);
        }
        Ok(())
    });
}
