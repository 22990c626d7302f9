//! The same losses with the settings that a user has: held output, and no feed.
#![expect(clippy::duplicate_mod, reason = "each copy takes this module's lab")]

#[path = "clouds.rs"]
mod clouds;
#[path = "losses.rs"]
mod losses;

fn lab() -> causeway_harness::Lab {
    crate::lab().with_defaults()
}
