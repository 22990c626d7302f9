//! How home describes a file.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::process::{Gid, Uid, getegid, geteuid, getgroups};
use serde::{Deserialize, Serialize};

/// As the kernel's `timespec`. Models stamp files with dates before 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileTime {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl From<SystemTime> for FileTime {
    fn from(time: SystemTime) -> Self {
        let nanoseconds = match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(after) => after.as_nanos() as i128,
            Err(before) => -(before.duration().as_nanos() as i128),
        };
        let second = Duration::from_secs(1).as_nanos() as i128;
        Self {
            seconds: nanoseconds.div_euclid(second) as i64,
            nanoseconds: nanoseconds.rem_euclid(second) as u32,
        }
    }
}

impl From<FileTime> for SystemTime {
    fn from(FileTime { seconds, nanoseconds }: FileTime) -> Self {
        let (epoch, whole) = (Self::UNIX_EPOCH, Duration::from_secs(seconds.unsigned_abs()));
        let time = if seconds < 0 { epoch.checked_sub(whole) } else { epoch.checked_add(whole) };
        time.and_then(|time| time.checked_add(Duration::from_nanos(nanoseconds.into())))
            .unwrap_or(epoch)
    }
}

/// Tells a file from all others, also from those that had its number before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub number: u64,
    /// Zero if it is not known.
    pub generation: u64,
}

impl Identity {
    pub fn matches(self, other: Self) -> bool {
        let generations = [self.generation, other.generation];
        self.number == other.number
            && (generations[0] == generations[1] || generations.contains(&0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub device: u64,
    pub inode: u64,
    /// As in [`Identity`].
    pub generation: u64,
    pub mode: u32,
    /// Absent if ranks are to take the file for their own.
    pub owner: Option<u32>,
    /// Absent if ranks are to take the file's group for their own.
    pub group: Option<u32>,
    pub links: u32,
    pub size: u64,
    pub blocks: u64,
    pub accessed: FileTime,
    pub modified: FileTime,
    /// The time of the inode's last change, since 1970. No program can set it.
    pub changed: Duration,
}

impl From<&Metadata> for Stat {
    fn from(file: &Metadata) -> Self {
        Self {
            device: file.dev(),
            inode: file.ino(),
            generation: 0,
            mode: file.mode(),
            owner: shown_owner(file.uid()),
            group: shown_group(file.gid()),
            links: file.nlink() as u32,
            size: file.size(),
            blocks: file.blocks(),
            accessed: FileTime { seconds: file.atime(), nanoseconds: file.atime_nsec() as u32 },
            modified: FileTime { seconds: file.mtime(), nanoseconds: file.mtime_nsec() as u32 },
            changed: Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32),
        }
    }
}

/// Root's tools stop where they cannot give a copy its owner, so root is shown none.
fn shown_owner(owner: u32) -> Option<u32> {
    static USER: LazyLock<Uid> = LazyLock::new(geteuid);
    (!USER.is_root() && owner != USER.as_raw()).then_some(owner)
}

/// A rank's own group stands for the user's primary one. Root's tools stop where they cannot give a copy its
/// group, as on a node's own disk, so root is shown only those that it is in.
fn shown_group(group: u32) -> Option<u32> {
    static IDS: LazyLock<(Gid, Option<Vec<Gid>>)> =
        LazyLock::new(|| (getegid(), geteuid().is_root().then(|| getgroups().unwrap_or_default())));
    let (primary, roots) = &*IDS;
    let is_shown = roots.as_ref().is_none_or(|all| all.iter().any(|it| it.as_raw() == group));
    (is_shown && group != primary.as_raw()).then_some(group)
}

/// Whether a change may be unknown to an answer that is still believed, even if home's clocks disagree by seconds.
pub fn is_fresh(changed: Duration, now: Duration) -> bool {
    now.saturating_sub(changed) < Duration::from_secs(10)
}

pub fn now_since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A file's inode number on every node. Fortran's and HDF5's libraries keep the numbers of open files,
/// to see whether one is opened again, so another file must not have such a number after a move.
///
/// The lower half is home's. The upper half tells home's devices apart.
pub fn inode_number(device: u64, inode: u64) -> u64 {
    inode ^ (device.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33 << 32)
}

impl Stat {
    pub fn is_regular(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFREG
    }

    /// Whether it names something that lives in one host's kernel: a pipe, a socket or a device.
    pub fn is_special(&self) -> bool {
        !matches!(self.mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR | libc::S_IFLNK)
    }

    /// Whether its last change is so old that another could not leave its times as they are. Ask at home.
    pub fn has_settled(&self) -> bool {
        self.had_settled(now_since_1970())
    }

    /// As [`Self::has_settled`], at a time by home's clock.
    pub fn had_settled(&self, then: Duration) -> bool {
        let whole_seconds = self.changed.subsec_nanos() == 0;
        let clock_step = Duration::from_millis(if whole_seconds { 2000 } else { 20 });
        then.saturating_sub(self.changed) > clock_step
    }

    /// What tells this file from every other that exists now.
    pub fn number(&self) -> u64 {
        inode_number(self.device, self.inode)
    }

    pub fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }

    pub fn identity(&self) -> Identity {
        Identity { number: self.number(), generation: self.generation }
    }

    /// What tells this version of its contents from every other. Reading it changes nothing here.
    pub fn version(&self) -> (u64, u64, u64, FileTime, Duration) {
        (self.device, self.inode, self.size, self.modified, self.changed)
    }
}
