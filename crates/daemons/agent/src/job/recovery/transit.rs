//! What a move adds to the snapshot that carries it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{CopyId, Job};
use causeway_mover::CopyGroup;
use causeway_wire::{MemberId, NodeId, SnapshotId};

use super::Recovery;

/// A source does not hear when a new copy joins the queue for its lock, so it looks for other waiters throughout.
const WAITERS_POLL: Duration = Duration::from_millis(250);

/// The ranks of this node that go to one place, or that stay. Only they may share anything.
#[derive(Clone)]
pub struct Party {
    pub copy_group: Arc<CopyGroup>,
    pub target: Option<NodeId>,
    /// All of the move. An ordinary snapshot has none.
    pub moves: Rc<[(MemberId, NodeId)]>,
    /// In all of the node's parties.
    pub ranks_here: usize,
}

impl Recovery {
    pub(super) fn parties(&self, snapshot: SnapshotId, copies: &[CopyId]) -> Vec<(CopyId, Party)> {
        let job = self.scope.known_replica();
        let moves = Rc::<[_]>::from(job.as_ref().map_or(&[][..], |job| job.moves_by(snapshot)));
        let mut by_target = BTreeMap::<_, Vec<CopyId>>::new();
        for &copy in copies {
            let target = moves.iter().find(|(member, _)| *member == copy.member);
            by_target.entry(target.map(|&(_, target)| target)).or_default().push(copy);
        }
        let parties = by_target.into_iter().flat_map(|(target, going)| {
            let copy_group = self.processes.copy_group(going.iter().copied());
            let party =
                Party { copy_group, target, moves: moves.clone(), ranks_here: copies.len() };
            going.into_iter().map(move |copy| (copy, party.clone()))
        });
        parties.collect()
    }

    /// For a mover that has stopped, with an exclusive lock on each of the `locked` files.
    pub(super) async fn see_off(
        self: &Rc<Self>,
        copy: CopyId,
        snapshot: SnapshotId,
        locked: Vec<OsString>,
    ) -> Result<(), String> {
        let this = self.clone();
        let open =
            move |job: Arc<Job>| job.moves_by(snapshot).first().and(job.attempt()).map(|it| it.id);
        self.scope.spawn(async move {
            while let Some(attempt) =
                open(this.scope.replica().await).filter(|_| !locked.is_empty())
            {
                if let Err(cause) = this.scope.node.mover.check_waiters(locked.clone()).await {
                    let rank =
                        this.scope.replica().await.map().rank(copy.member).unwrap_or_default();
                    return this.moves.refuse(attempt, format!("rank {rank} cannot move: {cause}"));
                }
                tokio::time::sleep(WAITERS_POLL).await;
            }
        });
        self.temporary.keep_ledger(copy).await.map_err(|error| error.to_string())
    }

    /// Returns once a copy's move is decided. A rollback's copy ends with its timeline instead.
    pub(super) async fn end_of_move(&self, copy: CopyId, snapshot: SnapshotId) {
        let is_move = copy.made_by < snapshot.attempt();
        self.scope.replica_when(|job| is_move && job.decided() >= copy.made_by).await;
    }
}
