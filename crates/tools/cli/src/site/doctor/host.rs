//! What this machine's kernel and processor allow.

use causeway_mover::Mover;

use super::{Findings, Verdict};

pub fn examine(findings: &mut Findings) {
    match tempfile::tempdir().and_then(|state| Ok((Mover::new(state.path(), true)?, state))) {
        Ok((mover, _state)) => {
            findings.add(Verdict::Ok, "processor", mover.platform().cpu);
            super::kernel::examine(mover.platform().keeps_ids, findings);
        }
        Err(error) => findings.add(Verdict::Warning, "kernel", format!("not tested: {error}")),
    }
}
