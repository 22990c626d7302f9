//! The agent's part in the order of files: what it carries for a node's ranks obeys their fence too.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use causeway_fence::{Fence, Mark};
use causeway_membership::{CopyId, Snapshot};

use super::Mount;
use crate::job::processes::Process;

/// How often to look at a fence that is not settled. It is small beside a wide-area round trip.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

/// The changes that a node's ranks had made to files at some moment.
#[derive(Clone)]
pub struct Changes(Option<(Arc<Fence>, Mark)>);

impl Changes {
    /// Waits until they are home, and says `false` if they never will be.
    pub async fn settled(&self) -> bool {
        let Some((fence, mark)) = &self.0 else { return true };
        fence.want(*mark);
        while !fence.has_settled(*mark) && !fence.has_failed() {
            tokio::time::sleep(LOOK_PERIOD).await;
        }
        fence.has_settled(*mark)
    }
}

impl Mount {
    /// After the agent's restart, [`Self::changes_so_far`] means nothing until this has returned.
    pub async fn until_fence_is_known(&self) {
        let Some(mut status) = self.server.borrow().as_ref().map(|it| it.status.subscribe()) else {
            return;
        };
        let answer = status.wait_for(|status| status.ended || status.pid.is_some()).await;
        let has_ended = answer.is_ok_and(|status| status.ended);
        if has_ended && !self.scope.node.state.fence(self.scope.id).exists() {
            // Nothing is left to say what was home.
            self.fence().inspect(|fence| fence.raise());
        }
    }

    pub fn changes_so_far(&self) -> Changes {
        Changes(self.fence().map(|fence| (fence.clone(), fence.raised())))
    }

    /// News has come from elsewhere, which may speak of files.
    pub fn doubt_input(&self) {
        self.fence().inspect(|fence| fence.doubt());
    }

    /// Sends the stores through shared mappings on their way home, and drops the pages, as a rank does at a message.
    pub async fn refresh_mappings(&self) {
        if let Some(fence) = self.fence().filter(|fence| fence.has_mappings()) {
            let _ = tokio::task::spawn_blocking(move || fence.refresh_mappings()).await;
        }
    }

    /// Tells the fence of a new version of the job, and of the ranks here.
    pub fn doubt_files(&self, is_moving: bool) {
        let Some(fence) = self.fence() else { return };
        let processes = self.processes.table();
        if let Some(job) = &self.scope.known_replica() {
            fence.set_saving(job.unsafe_snapshot().is_some_and(Snapshot::is_frozen));
            // Snapshots also make new versions, and tell a program nothing.
            let ranks: Vec<_> =
                processes.keys().map(|copy| (copy, job.notice(copy.member).dismissed)).collect();
            let moving = is_moving.then(|| job.version());
            let news = (job.epoch(), job.signals().len(), ranks, moving);
            fence.doubt_at_version(BuildHasherDefault::<DefaultHasher>::default().hash_one(news));
        }
        let sessions_of = |(copy, process): (&CopyId, &Process)| {
            // A start script has no use for its neighbours' messages either.
            let holder = process.tag().holder.map(|pid| pid as u32).or_else(|| process.root());
            let own = causeway_keeper::session_of(holder.filter(|_| !process.has_ended())?)?;
            let sessions = [own, process.session.unwrap_or(own)];
            Some((copy.member, sessions.map(|leader| leader.as_raw_pid() as u32)))
        };
        fence.seat(&processes.iter().filter_map(sessions_of).collect::<Vec<_>>());
    }
}
