//! What this machine's kernel and processor allow.

use causeway_mover::Mover;

use super::{Findings, Verdict};

pub fn examine(findings: &mut Findings) {
    match trial_mover() {
        Ok((mover, _state)) => {
            findings.add(Verdict::Ok, "processor", mover.platform().cpu);
            super::kernel::examine(mover.platform().keeps_ids, findings);
        }
        Err(error) => findings.add(Verdict::Warning, "kernel", format!("not tested: {error:#}")),
    }
}

/// Its restorer must lie where an agent's could run.
fn trial_mover() -> anyhow::Result<(Mover, tempfile::TempDir)> {
    let library = causeway_agent::library_directory(&causeway_agent::default_library_directory())?;
    let state = tempfile::tempdir_in(library)?;
    Ok((Mover::new(state.path(), state.path(), true)?, state))
}
