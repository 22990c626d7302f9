//! Log lines that say when this node took each step with a rank or its image.
//!
//! `CAUSEWAY_LOG=causeway_agent::timeline=debug` turns them on, and `bench/phases` reads them.

use causeway_wire::MemberId;

pub fn mark(step: &str, member: MemberId) {
    tracing::debug!("{step} {member}");
}
