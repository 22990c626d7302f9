//! How much of a disk the user may fill.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{Mode, OFlags};
use rustix::thread::{CapabilitySet, capabilities};

/// The unit of a quota's limits on bytes.
const QUOTA_BLOCK_BYTES: u64 = 1024;

// These are the kernel's, and `libc` lacks them.
const Q_XGETQSTATV: libc::c_int = 0x5808;
const FS_QUOTA_UDQ_ENFD: u16 = 1 << 1;
const FS_QUOTA_GDQ_ENFD: u16 = 1 << 3;
const USER_NS_INIT_INO: u64 = 0xefff_fffd;

/// A `struct fs_quota_statv`.
#[derive(Default)]
#[repr(C)]
struct QuotaState {
    version: i8,
    flags: u16,
    rest: [u64; 19],
}

/// Of bytes or of inodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub all: u64,
    pub free: u64,
}

impl Share {
    /// Some file systems in user space say nothing, and a quota of zero is none.
    fn new(all: u64, free: u64) -> Self {
        if all == 0 { Self { all: u64::MAX, free: u64::MAX } } else { Self { all, free } }
    }

    fn limit(&mut self, limit: u64, used: u64) {
        let quota = Self::new(limit, limit.saturating_sub(used));
        *self = Self { all: self.all.min(quota.all), free: self.free.min(quota.free) };
    }
}

pub struct Room {
    pub bytes: Share,
    pub inodes: Share,
}

impl Room {
    /// On the disk of this file, within the quotas of the user and of the file's group. A project's shows by itself.
    pub fn at(path: &Path) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(path)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize.max(1));
        let mut room = Self {
            bytes: Share::new(bytes(disk.f_blocks), bytes(disk.f_bavail)),
            inodes: Share::new(disk.f_files, disk.f_favail),
        };
        let Ok(file) = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            return Ok(room);
        };
        let user = (libc::USRQUOTA, rustix::process::geteuid().as_raw());
        let group = crate::Found::at(path.into()).map(|it| (libc::GRPQUOTA, it.stat.stx_gid));
        for quota in [user].into_iter().chain(group).filter_map(|owner| quota(&file, owner)) {
            let blocks =
                limit_in_force(quota.dqb_bhardlimit, quota.dqb_bsoftlimit, quota.dqb_btime);
            room.bytes.limit(blocks.saturating_mul(QUOTA_BLOCK_BYTES), quota.dqb_curspace);
            let inodes =
                limit_in_force(quota.dqb_ihardlimit, quota.dqb_isoftlimit, quota.dqb_itime);
            room.inodes.limit(inodes, quota.dqb_curinodes);
        }
        Ok(room)
    }
}

/// A soft limit holds once its grace has ended, which is given in seconds since 1970.
fn limit_in_force(hard: u64, soft: u64, grace_end: u64) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    if soft > 0 && (1..=now).contains(&grace_end) { soft } else { hard }
}

/// Nothing, if none binds this process or it cannot be asked for: on a network's disk, and before Linux 5.14.
#[allow(unsafe_code)]
fn quota(file: &OwnedFd, (kind, id): (libc::c_int, u32)) -> Option<libc::dqblk> {
    let mut state = QuotaState { version: 1, ..QuotaState::default() };
    let enforced = if kind == libc::USRQUOTA { FS_QUOTA_UDQ_ENFD } else { FS_QUOTA_GDQ_ENFD };
    // SAFETY: each answer is plain data, of the type that its command fills.
    let limits = unsafe {
        let ask = |command, answer: *mut libc::c_void| {
            let command = libc::QCMD(command, kind);
            libc::syscall(libc::SYS_quotactl_fd, file.as_raw_fd(), command, id, answer) == 0
        };
        let mut limits: libc::dqblk = std::mem::zeroed();
        let is_known = ask(Q_XGETQSTATV, (&raw mut state).cast())
            && ask(libc::Q_GETQUOTA, (&raw mut limits).cast());
        is_known.then_some(limits)
    };
    limits.filter(|_| state.flags & enforced != 0 && !is_exempt(file, id))
}

/// On XFS, root's limits are only the defaults for others. Other disks go by a capability in the host's own namespace.
fn is_exempt(file: &OwnedFd, id: u32) -> bool {
    if rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == libc::XFS_SUPER_MAGIC) {
        return id == 0;
    }
    capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_RESOURCE))
        && rustix::fs::stat("/proc/self/ns/user").is_ok_and(|it| it.st_ino == USER_NS_INIT_INO)
}
