//! What a mount asks of home.

mod request;
mod stat;
mod stores;

use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use causeway_wire::JobId;
pub use request::Request;
use serde::{Deserialize, Serialize};
pub use stat::{FileTime, Identity, Stat, inode_number, is_fresh, now_since_1970};
pub use stores::Stores;

use crate::census::Census;
use crate::programs::CodeFile;
use crate::sight::Finding;
use crate::watchlist::Touch;

/// The console's service for a mount's calls: a session's id, then [`Call`]s one way and [`Delivery`]s the other.
pub const SESSION_SERVICE: &str = "files";

pub const BLOCK_BYTES: u64 = 1 << 20;

/// The longest file for a [`Request::Verify`]. Reading and hashing it takes a few milliseconds.
pub const VERIFIED_BYTES_MAX: u64 = 4 << 20;

/// In place of an error number: the call did not run, since a lease is in its way. The mount makes it again.
pub const POSTPONED: i32 = 1 << 20;

/// The first message on each connection from a mount to its agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MountRequest {
    /// Join this connection to the console's [`SESSION_SERVICE`].
    Session(JobId),
    /// Answer with the block, through [`crate::write_block`].
    Block(JobId, BlockKey),
    /// Answer with an `Option<CodeLocation>`, once this node has the file.
    Code(JobId, CodeFile),
    /// The directories are mounted. To each `()` that the agent then sends, the mount answers once
    /// all earlier writes are home, with a `Result<(), String>` that says whether all succeeded.
    Ready(JobId),
    /// From a keeper. Answer with one byte, once no lease is in the way.
    Recall(JobId, Touch),
    /// From a keeper. Answer with one byte, once it alone may append. Its turn ends with the connection.
    AppendTurn(JobId, Touch),
}

/// Contents that never change: a program, or one version of a file. Knowing the id is the right to read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlobId(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockKey {
    pub(crate) blob: BlobId,
    pub(crate) index: u64,
}

/// An open file. The mount chooses the number, and never uses it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handle(pub u64);

/// Calls run at home in order, and once, however often a broken connection makes a mount repeat them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub number: u64,
    /// The mount has every reply before this one.
    pub answered: u64,
    pub request: Request,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub number: u64,
    pub outcome: Outcome,
}

/// What home sends to a mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The leases that the mount must return. They take effect before each reply, which may tell of the cause.
    pub recalled: Vec<Handle>,
    pub replies: Vec<Reply>,
    /// The [system's files](crate::sight::is_fixed) that have changed since a node was told of them.
    pub changed: Vec<OsString>,
    /// By home's clock, since 1970.
    pub sent: Duration,
    /// How many opens the mount may have on their way, and still not wait for the next.
    pub spare_descriptors: u64,
}

/// An answer, or an error number.
pub type Outcome = Result<Answer, i32>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Target {
    /// An absolute path with no symbolic link before its last part. The mount's kernel follows links.
    Path(OsString),
    /// Reaches a file that was renamed or deleted since it was opened.
    Open(Handle),
}

/// What one of a request's paths stands for. Others may have renamed things since the mount saw them there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Anchor {
    /// The path is as good as any, since nobody can rename its directory.
    None,
    /// This directory, wherever it is now.
    Directory(Identity),
    /// The path's last part, in this directory.
    In(Identity),
    /// As `In` or `None`, but the call fails with `ESTALE` unless that is still this file's name.
    File { directory: Option<Identity>, file: Identity },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 32]);

impl Digest {
    pub fn of(contents: &[u8]) -> Self {
        Self(blake3::hash(contents).into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Urgency {
    /// It goes beside another call, or ahead of a need.
    Beside,
    Awaited,
    /// The caller cannot lose another race for the name, so home holds the file even where that has a price.
    LastTry,
}

/// What has a name, and what a mount needs in order to change that without asking.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    /// Absent if the name is free.
    pub file: Option<Stat>,
    pub is_held: bool,
    /// The directory's device, if making, renaming and removing files there is all but sure to succeed.
    pub writable_device: Option<u64>,
    /// The [group](Stat::group) that a new file there gets.
    pub new_group: Option<u32>,
    /// A device and its room, as in [`Opened`].
    pub room: Option<(u64, u64)>,
    pub census: Option<Census>,
    /// The directory's path, if that is not the one in the request.
    pub moved_to: Option<OsString>,
}

/// Where a write's bytes go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WritePosition {
    At(u64),
    /// Only home knows where a file that several nodes append to ends.
    End,
    /// As `At`, for the pages of a mapping.
    Runs(u64, Stores),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Time {
    /// By the clock of home's file system.
    Now,
    At(FileTime),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Group {
    /// The rank's own, whatever its number is on the node.
    Own,
    Other(u32),
}

/// Home applies the rank's mask, since a directory's default access list may overrule it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewMode {
    pub asked: u32,
    pub umask: u32,
}

/// The bytes that a record lock covers, and the process or open file that holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Records {
    pub owner: u64,
    pub bytes: RangeInclusive<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub name: OsString,
    pub number: u64,
    /// The file type bits of its mode.
    pub kind: u32,
    /// The position after it.
    pub next: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lock {
    Shared,
    Exclusive,
    None,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Stat(Stat),
    Opened(Opened),
    /// Only a write that is not deferred can be short. `room` is as in [`Opened`].
    Written {
        /// Where the last append through this handle ended.
        appended_to: u64,
        bytes: u32,
        room: u64,
    },
    Bytes(Bytes),
    /// A link's text, and its target, which home has in a scratch directory. The node has its own of those.
    LinkToScratch(Bytes, OsString),
    Sighted(Sighting),
    Found(Finding),
    Entries {
        entries: Vec<Entry>,
        more: bool,
    },
    Conflict(Lock, RangeInclusive<u64>),
    Space {
        blocks: u64,
        blocks_free: u64,
        files: u64,
        files_free: u64,
        block_bytes: u32,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub stat: Stat,
    /// The file's number on other nodes. The one in `stat` may be the mount's own.
    pub number_at_home: u64,
    /// With one, the file's present contents can be read through the caches.
    pub blob: Option<BlobId>,
    /// How many bytes of deferred writes the mount may have on their way to this file's disk.
    pub room: u64,
}
