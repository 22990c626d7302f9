//! What a node offers to the ranks that would move to it.

use std::io;
use std::path::Path;
use std::process::Command;

use causeway_checkpoint::carrier::{self, Mode};
use causeway_checkpoint::{Cpu, NEW_IDS_VARIABLE, Needs};
use serde::{Deserialize, Serialize};

use crate::{CPU_VARIABLE, Refusal};

/// The log keeps its encoding for each node. The processor comes first, so that also decodes alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Platform {
    pub cpu: Cpu,
    /// Whether ranks that arrive keep their pid, their thread ids and their monotonic clock.
    pub keeps_ids: bool,
}

impl Platform {
    pub(crate) fn detect(restorer: &Path) -> io::Result<Platform> {
        let mut cpu = Cpu::detect();
        if let Ok(text) = std::env::var(CPU_VARIABLE) {
            let limit = text
                .parse::<Cpu>()
                .map_err(|error| io::Error::other(format!("{CPU_VARIABLE}: {error}")));
            cpu = cpu.common(limit?.or_any_maker());
        }
        let keeps_ids = allows_namespaces(restorer);
        if !keeps_ids {
            tracing::warn!("ranks cannot move here: this node {}", forbids_namespaces());
        }
        Ok(Platform { cpu, keeps_ids })
    }

    pub(crate) fn mode(self) -> Mode {
        if self.keeps_ids { Mode::Namespaces } else { Mode::Plain }
    }

    /// Says why a rank would not run on here as it did where it was.
    pub fn admit(self, needs: Needs) -> Result<(), Refusal> {
        if self.cpu.lacks(needs.cpu.common(Cpu::makers())).is_some() {
            Err(Refusal::new(
                "the target's CPU is of another maker, on which some arithmetic gives other bits; \
                 to allow that, start the job with --cpu-baseline x86-64-v3,intel,amd or the like",
            ))
        } else if let Some(missing) = self.cpu.lacks(needs.cpu) {
            Err(Refusal::new(format_args!(
                "the target's CPU lacks {missing}; start the job with the --cpu-baseline that \
                 `causeway doctor` gives, such as {}",
                self.cpu.common(Cpu(needs.cpu.0 | Cpu::makers().0)).as_baseline()
            )))
        } else if needs.same_ids && !self.keeps_ids {
            Err(Refusal::new(format_args!("the target {}", forbids_namespaces())))
        } else {
            Ok(())
        }
    }

    /// The node as it is now. A mount or a setting may have changed since its agent started.
    pub(crate) fn probe_again(self, restorer: &Path) -> Platform {
        Platform { keeps_ids: allows_namespaces(restorer), ..self }
    }

    /// A burst that could not end is refused before it begins.
    pub(crate) fn admit_return(self, needs: Needs) -> Result<(), Refusal> {
        if needs.same_ids && !self.keeps_ids {
            let cause = forbids_namespaces();
            return Err(Refusal::new(format_args!("it could not return, since its node {cause}")));
        }
        Ok(())
    }
}

fn allows_namespaces(restorer: &Path) -> bool {
    let probe = Command::new(restorer).arg(carrier::PROBE_ARGUMENT).output();
    probe.is_ok_and(|end| end.status.success())
}

fn forbids_namespaces() -> String {
    format!(
        "lacks or forbids the namespaces that keep a moved rank's locks and clock right; allow them \
         (`causeway doctor` says how), or start the job with {NEW_IDS_VARIABLE}=allow"
    )
}
