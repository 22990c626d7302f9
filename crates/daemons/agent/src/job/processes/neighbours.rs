//! What a keeper may ask about the processes of its rank's host, which it cannot see from its namespaces.

use std::collections::BTreeSet;
use std::path::Path;

use causeway_watch::ProcessStatus;
use causeway_wire::MemberId;

use super::sharing::ranks_of_host;
use super::{Process, Processes};

impl Processes {
    /// Whether a copy of the member has a process that knows itself by this pid. A wrapper may outlive its rank.
    pub fn lives(&self, member: MemberId, pid: u32) -> bool {
        self.table().iter().any(|(copy, process)| copy.member == member && process.has(pid))
    }

    /// The other ranks of a member's host, wherever they are.
    pub async fn neighbours(&self, member: MemberId) -> BTreeSet<MemberId> {
        ranks_of_host(&*self.scope.replica().await, member).filter(|&it| it != member).collect()
    }

    /// Whether one of those is here, and sees a thread with this id.
    pub async fn is_neighbours_id(&self, member: MemberId, id: u32) -> bool {
        let neighbours = self.neighbours(member).await;
        let sees_it = |viewer| Path::new(&format!("/proc/{viewer}/root/proc/{id}")).exists();
        let table = self.table();
        table
            .iter()
            .any(|(copy, it)| neighbours.contains(&copy.member) && it.pid.is_some_and(sees_it))
    }
}

impl Process {
    fn has(&self, pid: u32) -> bool {
        let keeper = self.session.map(|keeper| keeper.as_raw_pid() as u32);
        self.pid.is_some_and(|started| match self.tag().restored {
            true => ProcessStatus::as_seen_by(started, pid)
                .is_ok_and(|status| status.number("Tgid") == Some(pid)),
            false => ProcessStatus::ancestors(pid).any(|it| it == started || Some(it) == keeper),
        })
    }
}
