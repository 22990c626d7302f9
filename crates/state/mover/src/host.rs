//! What the mover needs from the agent that it runs in.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_checkpoint::Files;
use causeway_program_store::Shown;
use causeway_watch::BootId;
use causeway_watch::container::Container;
use causeway_wire::{Allowances, AttemptId, JobId, MemberId};
use serde::{Deserialize, Serialize};

use crate::{ArrivalPages, Arrivals, CopyGroup, Turn};

/// Names one member's image in one attempt, which is a move or a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImageKey {
    pub job: JobId,
    pub attempt: AttemptId,
    pub member: MemberId,
}

/// A running rank, on the node that it would leave.
#[allow(async_fn_in_trait)]
pub trait Source: Turn {
    /// The process that the rank's keeper started.
    fn pid(&self) -> u32;

    /// This node's ranks that are copied with it, to the same place. It is one of them.
    fn copy_group(&self) -> Arc<CopyGroup>;

    /// Whether the attempt brings other ranks to the same node, with which it could share pages.
    fn has_company(&self) -> bool;

    /// What the rank arrived with, if it has moved before.
    fn arrival_pages(&self) -> Option<ArrivalPages>;

    /// Whether it is being moved, and not only copied for a snapshot.
    fn is_leaving(&self) -> bool {
        false
    }

    /// Whether this node is in the domain that the rank will return to.
    fn is_at_home(&self) -> bool;

    /// What a new copy must be started in, or why there can be none.
    async fn container(&self) -> Result<Option<Container>, String> {
        Ok(None)
    }

    /// What the job's user has allowed by now.
    async fn allowances(&self) -> Allowances {
        Allowances::default()
    }

    /// The rank's answer to `Question::Survey`.
    async fn survey(&self) -> io::Result<Vec<u8>>;

    /// Its answer to `Question::SurveyAgain`.
    async fn survey_again(&self) -> io::Result<Vec<u8>> {
        self.survey().await
    }

    /// Sends the rank `ToRank::Freeze` with this descriptor, and closes the agent's copy of it.
    async fn freeze(&self, image: OwnedFd) -> io::Result<()>;

    /// Shows what the rank has said of its files, once it has stopped for a snapshot. It comes before [`Self::note`].
    fn show_stopped(&self, _files: &Files) {}

    /// A few bytes for the target's agent. This is asked once the rank has stopped, and may take
    /// as long as its image does.
    async fn note(&self) -> Vec<u8>;

    /// Whether the job's own file service supplies `path`, so that only the rank can see it.
    fn serves(&self, _path: &Path) -> bool {
        false
    }

    /// What the rank finds at those of the paths that lie in its node's view of home.
    async fn look_in_view(&self, _paths: Vec<OsString>) -> io::Result<HashMap<OsString, Shown>> {
        Ok(HashMap::new())
    }
}

/// The node that ranks arrive on.
#[allow(async_fn_in_trait)]
pub trait Target {
    /// Waits until this node knows of the attempt, or says why the rank may not come here. Nothing
    /// is checked, stored or started before this has passed.
    async fn admit(&self, image_key: ImageKey) -> Result<Arc<Arrivals>, String>;

    /// Starts the restorer as if it were the rank's program: under a keeper, with new standard
    /// streams, the job's limits and view of files, and a new ticket in `TICKET_VARIABLE`.
    async fn start(&self, image_key: ImageKey, restorer: Restorer) -> io::Result<()>;

    /// For a new copy that has ended without a word. Waits for its keeper's account, and gives the cause if that
    /// could not start the copy, or has given it up.
    async fn start_failure(&self, image_key: ImageKey) -> Option<String>;

    /// Whether the rank's old copy still lives, as in a move and unlike in a rollback.
    fn is_move(&self) -> bool {
        true
    }

    /// The inode numbers of the files whose names rollbacks have given to copies, and the boots that are
    /// known to be one machine's.
    async fn replaced(&self) -> io::Result<(Vec<u64>, Vec<BootId>)> {
        Ok(Default::default())
    }

    /// Takes the source's [`Source::note`], after the image. The new copy is finished only if this passes.
    async fn take_note(&self, image_key: ImageKey, note: Vec<u8>) -> Result<(), String>;

    /// Whether the job's own file service supplies `path`, so that only the rank can see it.
    fn serves(&self, _job: JobId, _path: &Path) -> bool {
        false
    }

    /// As [`Source::look_in_view`]. The code among the paths is on this node when it returns.
    async fn look_in_view(
        &self,
        _job: JobId,
        _paths: Vec<OsString>,
    ) -> io::Result<HashMap<OsString, Shown>> {
        Ok(HashMap::new())
    }
}

/// The command that turns into a moved rank.
#[derive(Debug)]
pub struct Restorer {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    pub container: Option<Container>,
    /// Becomes descriptor 3. No other process may keep a copy of it.
    pub image: OwnedFd,
}
