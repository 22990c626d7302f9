//! What a mount asks of home.

mod stat;
mod stores;

use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use causeway_undo::{Question, Seen};
use causeway_wire::JobId;
use serde::{Deserialize, Serialize};
pub use stat::{FileTime, Identity, Stat, inode_number, is_fresh, now_since_1970};
pub use stores::Stores;

use crate::census::{Census, CensusWish};
use crate::programs::Cargo;
use crate::sight::{Finding, Query};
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
    /// Answer with an `Option<Landed>`, once this node has the file.
    Code(JobId, Cargo),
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
    /// Those of the [system's files](crate::sight::is_fixed) that have changed since a node was told of them.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Stat(Target),
    Alter {
        target: Target,
        mode: Option<u32>,
        group: Option<Group>,
        size: Option<u64>,
        times: [Option<Time>; 2],
    },
    Access {
        target: Target,
        mask: u32,
    },
    ReadLink(Target),
    /// Its present path, if that is served.
    Locate(Target),
    /// A directory's next entries. Positions are home's own, so they stay valid when a rank moves.
    List {
        target: Target,
        position: u64,
    },
    Space(Target),
    /// Answered as a write of nothing would be.
    Room(Handle),
    /// Keeps a second handle for an open file, as a `LookUp` may. Fails if home will not.
    Hold {
        handle: Handle,
        hold: Handle,
    },
    Open {
        target: Target,
        handle: Handle,
        flags: u32,
    },
    /// With a `number`, home gives the file that one in all its answers to this mount.
    Create {
        path: OsString,
        handle: Handle,
        flags: u32,
        mode: NewMode,
        number: Option<u64>,
    },
    /// What `O_TMPFILE` does.
    CreateUnnamed {
        directory: OsString,
        handle: Handle,
        flags: u32,
        mode: NewMode,
    },
    /// Opens a directory, to lock it.
    OpenDirectory {
        target: Target,
        handle: Handle,
    },
    /// Answered as an open is, with the file's present contents.
    Look(Handle),
    Read {
        handle: Handle,
        offset: u64,
        length: u32,
    },
    /// A `deferred` write has been reported as done already, so its failure ends the job.
    Write {
        handle: Handle,
        position: WritePosition,
        bytes: Bytes,
        deferred: bool,
    },
    Allocate {
        handle: Handle,
        offset: u64,
        length: u64,
        flags: u32,
    },
    /// Takes or drops a lock, without waiting. With no records, it is the lock of `flock`.
    Lock {
        handle: Handle,
        lock: Lock,
        records: Option<Records>,
    },
    /// Like taking the lock of `flock`, but a refusal leaves a place in the queue, and asking again
    /// tells whether its turn has come. With no lock, the place is given up.
    Queue {
        handle: Handle,
        lock: Lock,
    },
    /// Like taking a record lock, for an owner that will ask again. It fails with `EDEADLK` if that would never
    /// end. A `Queue` with no lock ends the wait.
    AwaitRecords {
        handle: Handle,
        lock: Lock,
        records: Records,
    },
    FindConflict {
        handle: Handle,
        lock: Lock,
        records: Records,
    },
    /// The locks that were taken through a handle, as the lines of `/proc/self/fdinfo`.
    DescribeLocks(Handle),
    /// How many handles of all mounts its file has, and how many processes wait for its exclusive `flock`, in
    /// eight bytes each.
    CountUsers(Handle),
    /// Puts a file or directory on home's disk.
    Sync {
        target: Target,
        data_only: bool,
    },
    /// What closing one descriptor does: the writes become visible, and `owner`'s record locks go.
    /// If it was the `last`, all of the handle's locks go.
    Flush {
        handle: Handle,
        owner: u64,
        last: bool,
    },
    Close(Handle),
    /// Makes all earlier writes visible.
    FlushAll,
    /// Also puts them on home's disks, as `sync` does.
    SyncAll,
    MakeDirectory {
        path: OsString,
        mode: NewMode,
    },
    /// Makes a pipe, a socket's name or an empty file. `kind` is the file type bits of its mode.
    MakeNode {
        path: OsString,
        kind: u32,
        mode: NewMode,
    },
    Symlink {
        path: OsString,
        contents: OsString,
    },
    Link {
        from: Target,
        to: OsString,
    },
    /// The value of an extended attribute, or with no name the list of their names.
    GetAttribute {
        target: Target,
        name: Option<OsString>,
    },
    /// With no value, it removes the extended attribute.
    SetAttribute {
        target: Target,
        name: OsString,
        value: Option<Bytes>,
        flags: u32,
    },
    Rename {
        from: OsString,
        to: OsString,
        flags: u32,
    },
    Remove {
        path: OsString,
        directory: bool,
    },
    Outside(Query),
    /// Has an anchor for each of the request's [paths](Request::paths_mut).
    Anchored(Vec<Anchor>, Box<Request>),
    /// Answered with a [`Sighting`].
    LookUp {
        path: OsString,
        census: CensusWish,
        /// Home may keep the file under this handle, which reaches it through renames and can only be a target.
        hold: Handle,
        urgency: Urgency,
    },
    /// As `Stat`, but fails unless the file has these contents.
    Verify {
        target: Target,
        digest: Digest,
    },
    /// A change that has been reported as done already, so that its failure ends the job.
    Deferred(Box<Request>),
    /// Asks that no other node of the job use the file. Fails with `EINPROGRESS` while home is finding out.
    Lease(Handle),
    /// Gives a lease back. Closing its handle does so too.
    Return(Handle),
    /// A rank has had this answer about a path.
    Seen {
        path: OsString,
        question: Question,
        seen: Seen,
    },
    /// A rank is about to find that this path has come or gone. It fails with `EBUSY` while that should wait.
    MayTell(OsString),
    /// This rank is about to put something at this path.
    Making(OsString, causeway_wire::MemberId),
    /// Home puts this in the place of a call that must be made again.
    Postponed,
    /// A rank waits for the other end of this named pipe. The job fails if a process at home has either end.
    AwaitsPipe(Target),
    /// Any served path of this file, by a search of the job's directories. The answer is empty until that has ended, and
    /// is given once, to the thread that has asked. It fails with `ENODATA` if there is none.
    FindName {
        file: Identity,
        thread: u32,
    },
}

impl Request {
    pub fn written_bytes(&self) -> usize {
        if let Request::Write { bytes, .. } = self.bare() { bytes.len() } else { 0 }
    }

    pub fn is_deferred(&self) -> bool {
        match self {
            Request::Anchored(_, request) => request.is_deferred(),
            _ => matches!(self, Request::Deferred(_) | Request::Write { deferred: true, .. }),
        }
    }

    /// Whether nothing waits for it or its reply, so that each can go with a later one. A small file brings five such
    /// calls, and each message wakes threads on five hosts. The reply to a large write makes room for the next.
    pub fn may_wait(&self) -> bool {
        const SMALL_WRITE_BYTES_MAX: usize = 64 << 10;
        let is_ignored = matches!(
            self.bare(),
            Self::Close(_) | Self::Flush { .. } | Self::Seen { .. } | Self::Making(..)
        );
        is_ignored || self.is_deferred() && self.written_bytes() <= SMALL_WRITE_BYTES_MAX
    }

    pub fn deferred(self) -> Self {
        Request::Deferred(self.into())
    }

    /// For a request with one path.
    pub fn anchored(self, anchor: Anchor) -> Self {
        Request::Anchored(vec![anchor], self.into())
    }

    /// What lies inside the wrappers.
    pub fn bare(&self) -> &Request {
        match self {
            Request::Anchored(_, request) | Request::Deferred(request) => request.bare(),
            request => request,
        }
    }

    /// Where it puts a file.
    pub fn filled_path(&self) -> Option<&OsString> {
        match self.bare() {
            Request::Create { path, .. }
            | Request::MakeDirectory { path, .. }
            | Request::MakeNode { path, .. }
            | Request::Symlink { path, .. } => Some(path),
            Request::Rename { to, .. } | Request::Link { to, .. } => Some(to),
            _ => None,
        }
    }

    /// Whether it takes one of home's descriptors.
    pub fn opens(&self) -> bool {
        use Request::{Create, CreateUnnamed, Open, OpenDirectory};
        matches!(
            self.bare(),
            Open { .. } | OpenDirectory { .. } | Create { .. } | CreateUnnamed { .. }
        )
    }

    /// The paths that it names, in order. A target that is a handle has a place, but no path.
    pub fn paths_mut(&mut self) -> Vec<Option<&mut OsString>> {
        fn path_in(target: &mut Target) -> Option<&mut OsString> {
            if let Target::Path(path) = target { Some(path) } else { None }
        }
        match self {
            Request::Deferred(request) => request.paths_mut(),
            Request::Stat(target)
            | Request::ReadLink(target)
            | Request::Locate(target)
            | Request::AwaitsPipe(target)
            | Request::Space(target)
            | Request::Alter { target, .. }
            | Request::Access { target, .. }
            | Request::List { target, .. }
            | Request::Open { target, .. }
            | Request::OpenDirectory { target, .. }
            | Request::Sync { target, .. }
            | Request::GetAttribute { target, .. }
            | Request::SetAttribute { target, .. }
            | Request::Verify { target, .. } => vec![path_in(target)],
            Request::Create { path, .. }
            | Request::CreateUnnamed { directory: path, .. }
            | Request::MakeDirectory { path, .. }
            | Request::MakeNode { path, .. }
            | Request::Symlink { path, .. }
            | Request::Remove { path, .. }
            | Request::LookUp { path, .. } => vec![Some(path)],
            Request::Link { from, to } => vec![path_in(from), Some(to)],
            Request::Rename { from, to, .. } => vec![Some(from), Some(to)],
            _ => Vec::new(),
        }
    }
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
