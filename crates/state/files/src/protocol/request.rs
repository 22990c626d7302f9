//! The calls that a mount can make, and what each needs of home.

use std::ffi::OsString;

use bytes::Bytes;
use causeway_undo::{Question, Seen};
use serde::{Deserialize, Serialize};

use super::{
    Anchor, Digest, Group, Handle, Identity, Lock, NewMode, Records, Target, Time, Urgency,
    WritePosition,
};
use crate::census::CensusWish;
use crate::sight::Query;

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
