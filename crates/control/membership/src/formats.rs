//! All that this crate knows of the older formats of the registrars' log.
//!
//! An old log differs from today's in two ways. Its types lack fields, and [`layouts`] fills those in as the log is
//! converted. Some of its events had other effects, and [`LogFormat`] names each difference. A job keeps the rules of
//! the format that it began in, because registrars compact at different times and must all reach the same state.
//! See `journal/the-shape-of-membership.md`.

mod layouts;

use causeway_wire::stored;
use serde::{Deserialize, Serialize};

/// The format in which a job began. Every rule holds in today's format, and is named for what happens today.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogFormat(#[serde(deserialize_with = "stored::format")] pub u32);

impl LogFormat {
    pub const CURRENT: Self = Self(stored::FORMAT);

    /// A job that gives up, or loses its console, shelves its snapshots. Before, it dropped them.
    pub(crate) fn has_shelves(self) -> bool {
        self.0 >= 7
    }

    /// A job that is cut short in any way takes no more snapshots, and shelves its safe ones. Before, it ran on after
    /// a fault or a leaver's death, and a fault voided its shelf.
    pub(crate) fn shelves_when_cut_short(self) -> bool {
        self.0 >= 8
    }

    /// A shelf counts on the holders that a failed rollback has given up.
    pub(crate) fn shelves_on_lost_holders(self) -> bool {
        self.0 >= 8
    }

    /// A job holds each node that has the last copy of an image, in a snapshot or on its shelf.
    pub(crate) fn holds_last_copies(self) -> bool {
        self.0 >= 8
    }

    /// A job fails if a rank's last writes may be missing. Before, a dismissed leaver's death could be forgiven,
    /// and a rank's own status stood.
    pub(crate) fn fails_for_lost_work(self) -> bool {
        self.0 >= 8
    }

    /// A rollback that completes a long move applies the move's releases and its amendment of the offer.
    pub(crate) fn counts_commits_by_rollback(self) -> bool {
        self.0 >= 8
    }

    /// When this job ends, the registry forgets settled jobs before those with a shelf or rented machines.
    pub(crate) fn forgets_settled_jobs_first(self) -> bool {
        self.0 >= 8
    }

    /// A released machine stays among the offer's rentals until it is stopped.
    pub(crate) fn keeps_released_rentals(self) -> bool {
        self.0 >= 8
    }

    /// The limit that a `grow` states is not raised to the number of nodes in use.
    pub(crate) fn keeps_stated_limit(self) -> bool {
        self.0 >= 8
    }

    /// Today's agents can speak to the keepers of the job's ranks. An upgrade kills the ranks of older keepers.
    pub fn has_compatible_keepers(self) -> bool {
        self.0 >= 8
    }

    /// When home's copy loses an image, the images with no margin in their cloud keep their holders at home.
    pub(crate) fn keeps_needed_home_holders(self) -> bool {
        self.0 >= 9
    }

    /// A detached job restarts by itself after an outage. The user of an earlier release expects none to run.
    pub(crate) fn restarts_by_itself(self) -> bool {
        self.0 >= 9
    }
}
