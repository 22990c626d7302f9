//! What keeps the ranks that have been copied for a snapshot from those that have not, until its mark.

use causeway_wire::AttemptId;

use super::{CaptureStep, Reviewer};
use crate::planted::{Bug, planted};

/// A node must set them before it reports, and before it releases a rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Gates {
    /// No mark is awaited. Whatever was held goes on, in its order.
    #[default]
    Open,
    /// The node's ranks have yet to be copied, or wait for the mark. Frames from a node that is ahead are held.
    Behind,
    /// The node's ranks have been copied, and run on. Their frames say so. Their calls on files, their output, and all
    /// else that another node could learn of, are held.
    Ahead,
}

impl Reviewer<'_> {
    pub(super) fn runs_ahead_of(&self, attempt: AttemptId) -> bool {
        self.gates() == Gates::Ahead
            && self.job.unsafe_snapshot().is_some_and(|snapshot| snapshot.id.attempt() == attempt)
    }

    /// Every node has voted for the staging before any stops its ranks, so none misses a frame that it must hold.
    pub(super) fn gates(&self) -> Gates {
        let (job, images) = (self.job, self.facts.images);
        let awaited = job.unsafe_snapshot().filter(|snapshot| snapshot.is_frozen());
        match images.capture.as_ref().zip(awaited).filter(|((id, _), at)| *id == at.id) {
            None | Some(((_, CaptureStep::Failed(_)), _)) => Gates::Open,
            Some((&(id, _), _))
                if images.may_run_ahead && !job.stays_stopped_after(id.attempt()) =>
            {
                Gates::Ahead
            }
            Some(_) if planted(Bug::HearEarlyFrames) => Gates::Open,
            Some(_) => Gates::Behind,
        }
    }
}
