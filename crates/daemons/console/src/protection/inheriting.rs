//! What a console does about the ranks whose open files, locks and unanswered calls went with the one before it.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_membership::messages::ConsoleRequest;
use causeway_membership::{Job, Life, Token};
use causeway_membership_driver::Client;
use causeway_wire::DomainId;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY};
use crate::console::Console;
use crate::transcriber::Transcriber;

const CAUSE: &str = "the console that served its files stopped answering";

pub fn has_lost_files(transcriber: &Transcriber, job: &Job) -> bool {
    !transcriber.open().served.is_disjoint(job.hosts())
}

/// The clouds that have lost their files, if the job can go on without them.
fn clouds_to_abandon(transcriber: &Transcriber, job: &Job) -> Option<BTreeSet<DomainId>> {
    let lost = &transcriber.open().served & job.hosts();
    let domains = BTreeSet::from_iter(lost.iter().map(|node| node.domain()));
    let has_survivor = job.map().seats().iter().any(|seat| !domains.contains(&seat.node.domain()));
    let can_go_on = job.spec().settings.elastic && job.life() == Life::Running && has_survivor;
    (can_go_on && !domains.contains(&DomainId::HOME)).then_some(domains)
}

impl Protector {
    /// No such rank may go on: an elastic job loses them, and any other rolls back. Until then the files stay fenced.
    /// Gives the version of the job from which the console is to follow it.
    pub async fn inherit(&self, client: &Client, console: &Console, mut job: Arc<Job>) -> Arc<Job> {
        let mut has_abandoned = false;
        while has_lost_files(&self.transcriber, &job) {
            let Some(clouds) = clouds_to_abandon(&self.transcriber, &job) else {
                let request = ConsoleRequest::LeaveTimeline(self.first_timeline, CAUSE.into());
                while client.console(job.id(), request.clone()).await.is_err() {
                    sleep(RETRY_DELAY).await;
                }
                return job;
            };
            // The job itself shows whether the log has taken it.
            client.abandon_domains(Token(rand::random()), job.id(), clouds).await;
            has_abandoned = true;
            sleep(RETRY_DELAY).await;
            job = client.job_by_id(job.id()).await.unwrap_or(job);
        }
        if has_abandoned {
            self.warn(format!("{CAUSE}, so the job has lost its ranks in the clouds")).await;
            // Only the job's hosts are served, which keeps the old mounts out.
            console.follow(&job);
            self.files.fence();
            self.files.open_timeline(self.first_timeline, &self.undo_scope);
        }
        job
    }
}
