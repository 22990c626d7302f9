//! Announces the cuts that part a job's ranks from home, and their ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life};
use causeway_mesh::Mesh;
use causeway_wire::DomainId;
use tokio::sync::watch;
use tokio::time::sleep;

/// A relay's restart, or a console's own start, looks like a cut for a moment.
pub const CUT_TIME_MIN: Duration = Duration::from_secs(5);

/// The domains that have ranks of the job, and that this host cannot reach.
pub fn cut_domains(mesh: &Mesh, job: &Job) -> BTreeSet<DomainId> {
    let mut cut = mesh.reach().borrow().unreachable.clone();
    cut.retain(|&domain| job.hosts().iter().any(|node| node.domain() == domain));
    cut
}

/// Returns when the job is ending.
pub async fn announce(mesh: &Mesh, mut versions: watch::Receiver<Arc<Job>>) {
    let mut reach = mesh.reach();
    // When each cut began, and whether it has been announced.
    let mut cuts = BTreeMap::<DomainId, (Instant, bool)>::new();
    loop {
        let job = versions.borrow_and_update().clone();
        if job.life() != Life::Running {
            return;
        }
        let (now, name) = (cut_domains(mesh, &job), |id| mesh.cluster().domain_name(id));
        for (domain, (since, is_told)) in cuts.extract_if(.., |domain, _| !now.contains(domain)) {
            if is_told && !reach.borrow().is_cut_from(domain) {
                eprintln!(
                    "causeway: {} is back after {} s",
                    name(domain),
                    since.elapsed().as_secs()
                );
            }
        }
        for domain in now {
            let (since, is_told) = cuts.entry(domain).or_insert((Instant::now(), false));
            if since.elapsed() >= CUT_TIME_MIN && !std::mem::replace(is_told, true) {
                eprintln!(
                    "causeway: {0} is cut off, and whatever needs the job's ranks there waits until it is back; \
                     to give it up: causeway shrink {1} {0} --abandon",
                    name(domain),
                    job.id()
                );
            }
        }
        let untold = cuts.values().filter(|(_, is_told)| !is_told);
        let due = untold.map(|(since, _)| CUT_TIME_MIN.saturating_sub(since.elapsed())).min();
        tokio::select! {
            () = sleep(due.unwrap_or_default()), if due.is_some() => {}
            Ok(()) = reach.changed() => {}
            changed = versions.changed() => if changed.is_err() { return },
        }
    }
}
