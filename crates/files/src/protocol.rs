//! What a mount asks of home.

use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use causeway_wire::JobId;
use serde::{Deserialize, Serialize};

/// The console's service for a mount's calls: a session's id, then [`Call`]s one way and [`Reply`]s the other.
pub const SESSION_SERVICE: &str = "files";

pub const BLOCK_BYTES: u64 = 1 << 20;

/// The first message on each connection from a mount to its agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MountRequest {
    /// Join this connection to the console's [`SESSION_SERVICE`].
    Session(JobId),
    /// Answer with the block, as [`crate::Fetcher`] gives it.
    Block(JobId, BlockKey),
    /// The directories are mounted. To each `()` that the agent then sends, the mount answers once
    /// all earlier writes are home, with a `Result<(), String>` that says whether all succeeded.
    Ready(JobId),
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

/// An answer, or an error number.
pub type Outcome = Result<Answer, i32>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    /// An absolute path with no symbolic link before its last part. The mount's kernel follows links.
    Path(OsString),
    /// Reaches a file that was renamed or deleted since it was opened.
    Open(Handle),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Stat(Target),
    Alter {
        target: Target,
        mode: Option<u32>,
        size: Option<u64>,
        times: [Option<SystemTime>; 2],
    },
    Access {
        target: Target,
        mask: u32,
    },
    ReadLink(Target),
    List(Target),
    Space(Target),
    Open {
        target: Target,
        handle: Handle,
        flags: u32,
    },
    Create {
        path: OsString,
        handle: Handle,
        flags: u32,
        mode: u32,
    },
    Read {
        handle: Handle,
        offset: u64,
        length: u32,
    },
    /// With no offset, appends.
    Write {
        handle: Handle,
        offset: Option<u64>,
        bytes: Bytes,
    },
    /// Takes or drops a whole-file lock, without waiting.
    Lock {
        handle: Handle,
        lock: Lock,
    },
    /// Puts a file or directory on home's disk.
    Sync(Target),
    Close(Handle),
    /// Does nothing, so its reply shows that all earlier calls have run.
    Barrier,
    MakeDirectory {
        path: OsString,
        mode: u32,
    },
    Symlink {
        path: OsString,
        contents: OsString,
    },
    Link {
        from: OsString,
        to: OsString,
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
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Lock {
    Shared,
    Exclusive,
    None,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Stat(Stat),
    /// With a blob, the file's present contents can be read through the caches.
    Opened(Stat, Option<BlobId>),
    Bytes(Bytes),
    /// Names, and the file type bits of their modes.
    Entries(Vec<(OsString, u32)>),
    Space {
        blocks: u64,
        blocks_free: u64,
        files: u64,
        files_free: u64,
        block_bytes: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub device: u64,
    pub inode: u64,
    pub mode: u32,
    pub links: u32,
    pub size: u64,
    pub blocks: u64,
    /// Since 1970.
    pub accessed: Duration,
    pub modified: Duration,
    pub changed: Duration,
}

impl From<&Metadata> for Stat {
    fn from(file: &Metadata) -> Self {
        let time = |seconds: i64, nanoseconds: i64| {
            Duration::new(seconds.max(0) as u64, nanoseconds as u32)
        };
        Self {
            device: file.dev(),
            inode: file.ino(),
            mode: file.mode(),
            links: file.nlink() as u32,
            size: file.size(),
            blocks: file.blocks(),
            accessed: time(file.atime(), file.atime_nsec()),
            modified: time(file.mtime(), file.mtime_nsec()),
            changed: time(file.ctime(), file.ctime_nsec()),
        }
    }
}

impl Stat {
    /// What tells this file from every other that exists now.
    pub fn identity(&self) -> (u64, u64, u32) {
        (self.device, self.inode, self.mode & libc::S_IFMT)
    }

    /// What tells this version of its contents from every other. Reading it changes nothing here.
    pub fn version(&self) -> (u64, u64, u64, Duration, Duration) {
        (self.device, self.inode, self.size, self.modified, self.changed)
    }
}
