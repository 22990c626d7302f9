//! What this machine's kernel, processor and fabric allow.

use std::net::Ipv4Addr;

use causeway_mover::Mover;
use causeway_verbs::{DEVICE_VARIABLE, Device};

use super::{Findings, Verdict};

pub fn examine(findings: &mut Findings) {
    match trial_mover() {
        Ok((mover, _state)) => {
            findings.add(Verdict::Ok, "processor", mover.platform().cpu);
            super::kernel::examine(mover.platform().keeps_ids, findings);
        }
        Err(error) => findings.add(Verdict::Warning, "kernel", format!("not tested: {error:#}")),
    }
    if causeway_verbs::is_present() {
        examine_verbs(findings);
    }
}

fn examine_verbs(findings: &mut Findings) {
    let wanted = std::env::var(DEVICE_VARIABLE).ok();
    match Device::open(wanted.as_deref(), Ipv4Addr::UNSPECIFIED.into()) {
        Ok(device) => findings.add(
            Verdict::Ok,
            "verbs",
            format!("ranks can use {}, with `run --fabric auto`", device.name()),
        ),
        Err(error) => {
            findings.add(Verdict::Warning, "verbs", format!("ranks can use only UDP: {error}"))
        }
    }
}

/// Its restorer must lie where an agent's could run.
fn trial_mover() -> anyhow::Result<(Mover, tempfile::TempDir)> {
    let library = causeway_agent::library_directory(&causeway_agent::default_library_directory())?;
    let state = tempfile::tempdir_in(library)?;
    Ok((Mover::new(state.path(), state.path(), true)?, state))
}
