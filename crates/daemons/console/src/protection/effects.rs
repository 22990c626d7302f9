//! Tells the user at once of what the job has done that no rollback may pass over.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_membership::Job;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY};
use crate::contacts::is_lasting;

/// Each cause is told once, and no more than this many in all.
const WARNINGS_MAX: usize = 16;

impl Protector {
    pub(super) async fn audit_effects(self: Arc<Self>, versions: watch::Receiver<Arc<Job>>) {
        let mut told = BTreeSet::new();
        loop {
            sleep(RETRY_DELAY).await;
            let (job, transcriber) = (versions.borrow().clone(), self.transcriber.clone());
            let is_steady = job.rollback().is_none() && job.ending().is_none();
            let Some(safe) = job.safe_snapshot().filter(|_| is_steady).map(|it| it.id) else {
                continue;
            };
            let look = move || {
                Vec::from_iter(
                    transcriber
                        .open()
                        .effects
                        .settled_obstacles(safe, &job.spec().allowances)
                        .take(WARNINGS_MAX),
                )
            };
            for cause in spawn_blocking(look).await.unwrap_or_default() {
                let need = if is_lasting(&cause) {
                    "an option to roll back".into()
                } else {
                    self.note_obstructed(safe);
                    format!("a newer snapshot than {} to roll back", safe.0)
                };
                if told.len() < WARNINGS_MAX && told.insert(cause.clone()) {
                    self.warn(format!("the job needs {need}, since {cause}")).await;
                }
            }
        }
    }
}
