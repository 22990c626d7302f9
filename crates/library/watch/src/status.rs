//! The `stat` calls, as a watcher makes them in the kernel's place.

use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, FileType, Stat, Statx, StatxFlags, major, makedev, minor};

use crate::conceal::Answer;
use crate::thread::{HERE, Thread};

pub struct StatCall {
    pub path: PathBuf,
    pub flags: AtFlags,
    address: u64,
    /// Present for `statx`.
    wanted: Option<StatxFlags>,
}

/// The parts of an answer that a watcher may have to change.
pub struct Shown {
    pub inode: u64,
    pub links: u32,
    pub size: u64,
    pub user: u32,
    pub group: u32,
    pub block_bytes: u32,
}

/// Whether this is `fstat`, in any of its forms.
pub fn is_fstat(data: &libc::seccomp_data) -> bool {
    let is_empty = |flags: u64| flags as i32 & libc::AT_EMPTY_PATH != 0;
    match data.nr.into() {
        libc::SYS_newfstatat => is_empty(data.args[3]),
        libc::SYS_statx => is_empty(data.args[2]),
        number => number == libc::SYS_fstat,
    }
}

impl StatCall {
    pub fn of(thread: Thread, data: &libc::seccomp_data) -> Option<Self> {
        let [first, second, third, fourth, fifth, _] = data.args;
        let named = |directory, address, flags| {
            let (path, flags) = thread.file(directory, address, flags)?;
            let text = thread.text(address).ok().filter(|_| address != 0).unwrap_or_default();
            // A last slash asks for a directory, through a link too, and a `Path` may have lost it.
            Some(match text.as_encoded_bytes().ends_with(b"/") {
                true => (path.join(""), flags - AtFlags::SYMLINK_NOFOLLOW),
                false => (path, flags),
            })
        };
        let unfollowed = libc::AT_SYMLINK_NOFOLLOW as u64;
        let ((path, flags), address, wanted) = match data.nr.into() {
            libc::SYS_stat => (named(HERE, first, 0)?, second, None),
            libc::SYS_lstat => (named(HERE, first, unfollowed)?, second, None),
            libc::SYS_fstat => (thread.open_file(first)?, second, None),
            libc::SYS_newfstatat => (named(first, second, fourth)?, third, None),
            libc::SYS_statx => {
                let wanted = StatxFlags::from_bits_retain(fourth as u32);
                (named(first, second, third)?, fifth, Some(wanted))
            }
            _ => return None,
        };
        Some(Self { path, flags, address, wanted })
    }

    pub fn follows(&self) -> bool {
        !self.flags.contains(AtFlags::SYMLINK_NOFOLLOW)
    }

    /// What the kernel already knows of the file.
    pub fn peek(&self) -> Option<Statx> {
        let flags = (self.flags & AtFlags::SYMLINK_NOFOLLOW) | AtFlags::STATX_DONT_SYNC;
        rustix::fs::statx(CWD, &self.path, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME).ok()
    }

    /// Makes the call. Nothing, if it or `correct` fails.
    pub fn answer(&self, correct: impl FnOnce(Shown) -> Option<Shown>) -> Option<Answer> {
        let bytes = if let Some(wanted) = self.wanted {
            let mut it = rustix::fs::statx(CWD, &self.path, self.flags, wanted).ok()?;
            Shown {
                links: it.stx_nlink,
                size: it.stx_size,
                user: it.stx_uid,
                group: it.stx_gid,
                block_bytes: it.stx_blksize,
                ..
            } = correct(Shown {
                inode: it.stx_ino,
                links: it.stx_nlink,
                size: it.stx_size,
                user: it.stx_uid,
                group: it.stx_gid,
                block_bytes: it.stx_blksize,
            })?;
            bytes_of(&it)
        } else {
            let mut it = rustix::fs::statat(CWD, &self.path, self.flags).ok()?;
            let shown = correct(Shown {
                inode: it.st_ino,
                links: it.st_nlink as u32,
                size: it.st_size as u64,
                user: it.st_uid,
                group: it.st_gid,
                block_bytes: it.st_blksize as u32,
            })?;
            (it.st_nlink, it.st_blksize) = (shown.links.into(), shown.block_bytes.into());
            (it.st_uid, it.st_gid, it.st_size) = (shown.user, shown.group, shown.size as i64);
            bytes_of(&it)
        };
        Some(Answer { bytes, address: self.address, result: 0 })
    }

    /// Puts another device and inode into an answer to this call. `show` also learns whether the file is a regular one.
    #[allow(unsafe_code)]
    pub fn renumber(&self, answer: &mut Answer, show: impl FnOnce((u64, u64), bool) -> (u64, u64)) {
        let is_regular = |mode| FileType::from_raw_mode(mode) == FileType::RegularFile;
        let start = answer.bytes.as_ptr();
        // SAFETY: the bytes are enough for the structure, which is plain numbers.
        answer.bytes = unsafe {
            match (self.wanted, answer.bytes.len()) {
                (Some(_), length) if length == size_of::<Statx>() => {
                    let mut it = start.cast::<Statx>().read_unaligned();
                    let mut device = makedev(it.stx_dev_major, it.stx_dev_minor);
                    (device, it.stx_ino) =
                        show((device, it.stx_ino), is_regular(it.stx_mode.into()));
                    (it.stx_dev_major, it.stx_dev_minor) = (major(device), minor(device));
                    bytes_of(&it)
                }
                (None, length) if length == size_of::<Stat>() => {
                    let mut it = start.cast::<Stat>().read_unaligned();
                    (it.st_dev, it.st_ino) = show((it.st_dev, it.st_ino), is_regular(it.st_mode));
                    bytes_of(&it)
                }
                _ => return,
            }
        };
    }
}

/// Only for the kernel's structures, whose padding is in named fields.
#[allow(unsafe_code)]
fn bytes_of<T: Copy>(value: &T) -> Vec<u8> {
    // SAFETY: the kernel has filled every byte of the value.
    unsafe { std::slice::from_raw_parts((&raw const *value).cast(), size_of::<T>()) }.to_vec()
}
