//! Takes what a host's ranks have left in an instance to its first node, where a job script may collect it.
//!
//! | Part | Job |
//! |---|---|
//! | `leftovers` | Lists the names in an instance whose state is its ranks' doing |
//! | `opened` | Lets the sender into directories that their owner may not list or enter |
//! | `description` | All that is said of one file, but for its bytes |
//! | `sending` | Offers each name, and sends those that are wanted |
//! | `departures` | What the first node had when a rank left it, which tells who has changed a file since |
//! | `receiving` | Puts files in place, and trusts no sender |
//!
//! See `journal/delivery-of-temporary-files.md`.

mod departures;
mod description;
mod leftovers;
mod opened;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;

use std::ffi::OsString;
use std::fmt;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::layout::TemporaryLayout;
use crate::{Journal, Scratch, SetAside};

pub use self::departures::DepartureLog;
pub(crate) use self::description::Description;
pub use self::leftovers::Leftovers;
/// A delivery comes after every snapshot, so any rollback removes it again.
pub(crate) const AFTER_ALL: u32 = u32::MAX;

/// Both ends of a delivery.
pub struct FileDelivery<'a> {
    pub(crate) journal: &'a Journal,
    pub(crate) layout: &'a TemporaryLayout,
}

/// Whose files they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sender {
    pub host: u32,
    pub timeline: u32,
    /// A small host has never had the node's own directories, so nothing there is an older version of its files.
    pub is_small: bool,
    /// See [`Origin::began`](crate::Origin::began).
    pub began: Option<SystemTime>,
    /// As the sender's node resolves them.
    pub scratch: Vec<Scratch>,
}

/// Each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    path: OsString,
    step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    Remove,
    /// With the digest of a file's bytes, if the first node has asked for that.
    Offer(Description, Option<[u8; 32]>),
    MakeDirectory,
    /// `after` is how long the file's draft is by now. The first piece has none.
    Bytes {
        after: Option<u64>,
        offset: u64,
        bytes: Vec<u8>,
    },
    /// Gives the name to a draft of this length, or to a new link or pipe. A directory only gets its description.
    Place(Description, u64),
    /// Makes it another name of the file at this path.
    LinkTo(OsString),
    /// This version cannot come, and an older one must not be taken for it.
    Outdate(Description),
}

/// The first node's answer to each of a batch of pieces, and the older versions that it has set aside for them.
pub type Receipts = (Vec<Receipt>, SetAside);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// Nothing more is needed.
    Done,
    /// Nothing more is needed, because the node has just what is offered.
    Equal,
    /// Only a digest can tell that.
    Alike,
    Wanted,
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Taken,
    Homeless,
    Failed(String),
    /// As `Taken`, for a name that the host's ranks have removed.
    Unremoved,
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Taken | Self::Unremoved => {
                "another process has made or changed a file of that name there"
            }
            Self::Homeless => "that node or its directory has gone",
            Self::Failed(cause) => cause,
        })
    }
}
