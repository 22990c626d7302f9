//! The calls on a mount of home's files that the node's kernel would settle by itself, and wrongly.
//!
//! | Call | The kernel alone | The watcher |
//! |---|---|---|
//! | `rename` | Succeeds if another node has just made the same one | Makes it, and again if the mount was not asked |
//! | Making, renaming or removing a file | Locks the directory for a round trip | Has the mount do it, as an [`Order`] |
//! | `rename`, `link` between two mounts | `EXDEV` | Has home make it |
//! | `lseek` after an append | Counts from the end that it last saw | Asks where the append ended |
//! | `lseek` to the end | May drop the size that it asks for | Asks first, and seeks if need be |
//! | `sendfile`, `splice`, `copy_file_range` | Copies old pages, up to an old size | Renews both first |
//! | `mmap` | Sends `SIGBUS` for what others add to the file later | Tells the mount how far it reaches |
//! | `writev` of many pieces, to append | Splits it | Joins the pieces |
//! | `pwritev2` with `RWF_APPEND` or `RWF_NOAPPEND` | Hides the flag | Writes through a descriptor that has it |
//! | Access lists | `EOPNOTSUPP`, in a user namespace | Asks under another name |
//! | `stat`, `chown` | Knows only the rank's own user and group | Reads home's, and sets the group |
//! | `flock` on a directory | Locks it on this node alone | Has home lock it |
//! | `sync`, `syncfs` | Asks no mount | Has home sync |
//! | `getcwd`, reading `/proc/self/cwd` | Gives the path that it last saw | Has the mount look first |
//!
//! The watcher speaks to the mount by the extended attributes and the requests of `ioctl` that are named here.

mod appends;
mod attributes;
mod groups;
pub mod link_text;
mod local_groups;
mod locks;
mod names;
mod sandboxes;
mod sizes;
mod unlocked;
mod working_directory;

use std::ffi::{CStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags};

pub(crate) use self::attributes::ATTRIBUTE_CALLS;
use self::local_groups::LocalGroups;
pub(crate) use self::locks::DirectoryLock;
use self::sandboxes::Sandboxes;
pub use self::unlocked::Order;
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::groups::ChownCall;
use crate::listener::Observer;
use crate::status::StatCall;
use crate::thread::{HERE, Thread};

/// Setting this on a directory, to a name, says where the thread's next [`RENAME`] or [`LINK`] leads.
pub const DESTINATION: &str = "system.causeway.destination";
/// Set on a directory, to four bytes of flags and a name.
pub const RENAME: &str = "system.causeway.rename";
/// Set on a file.
pub const LINK: &str = "system.causeway.link";
/// It exists if the mount has been asked for a rename by this thread, since the thread last read it.
pub const HAS_RENAMED: &str = "system.causeway.has-renamed";
/// A file's group at home in four bytes, or none for the rank's own. Reading it gives the inode number,
/// the owner and the group.
pub const GROUP: &str = "system.causeway.group";
/// There, it stands for the rank's own.
pub const OWN_ID: u32 = u32::MAX;
/// With a group's number after it. It exists if the user could give a file that group at home.
pub const MAY_GIVE: &str = "system.causeway.may-give.";
/// A file's path at home. It exists only on a mount out of which something was renamed into another, since the
/// kernel cannot follow that.
pub const PATH: &str = "system.causeway.path";

/// With an open or mapped file's number after it, this gives the file's path at home. That is empty while home is still
/// looking for it, so the thread asks again. It does not exist if the file has no name that is served.
pub const PATH_OF: &str = "system.causeway.path-of.";
/// With an offset after it. Reading it says that a mapping of the file is about to reach that far. The
/// error is `ENODEV` if the kernel shares no mapping of the mount's files.
pub const MAPPED_TO: &str = "system.causeway.mapped-to.";
/// Lines like those of /proc/PID/fdinfo, for the locks that the reader's process has on a file through any opening.
pub const OWN_LOCKS: &CStr = c"system.causeway.own-locks";
/// Reading it puts all of the node's changes on home's disks.
pub const SYNC: &str = "system.causeway.sync";
/// Reading it does what a rank's own `stat` does, so that the file's times hold still. It has no value.
pub const TIMES: &str = "system.causeway.times";
/// Before the name of an access list's attribute.
pub const ALIAS_PREFIX: &str = "system.causeway.alias.";
/// `_IOWR('C', 3, uint64_t)`. It turns the position of a descriptor into the true one, and forgets the last append.
pub const TRUE_POSITION: u32 = 0xc008_4303;
/// `_IOW('C', 4, int)`, with the operation of `flock`. One that would wait fails, but keeps a place in the queue.
/// Zero gives that place up.
pub const LOCK_DIRECTORY: u32 = 0x4004_4304;

/// A file's `st_blksize`. Programs size their buffers by this, and each request costs a trip through the mount.
pub const BLOCK_BYTES: u32 = 128 << 10;
/// What the mount gives instead for a file whose owner or [`GROUP`] is not the rank's.
pub const REGROUPED_BLOCK_BYTES: u32 = 2 * BLOCK_BYTES;

/// A `writev` of no more pieces than this is split only if it is nearly too long for one request anyway.
pub(crate) const PIECES_SAFE: u32 = 8;

/// The mounts of home's files that a rank sees.
#[derive(Clone, Default)]
pub struct Mounts {
    /// The first is one of the job's directories, if any is mounted.
    points: Vec<PathBuf>,
    devices: Vec<Device>,
    /// The one among them that shows the rest of home, if any does.
    view: Option<Device>,
    local_groups: Arc<Mutex<LocalGroups>>,
    /// When the last open with `O_CREAT` and no `O_EXCL` began.
    last_creation: Arc<Mutex<Option<Instant>>>,
    sandboxes: Arc<Sandboxes>,
}

type Device = (u32, u32);

/// This asks nobody, since the kernel knows.
fn look(path: &Path, flags: AtFlags) -> Option<(Device, FileType)> {
    let flags = flags | AtFlags::STATX_DONT_SYNC;
    let found = rustix::fs::statx(CWD, path, flags, StatxFlags::TYPE).ok()?;
    Some((
        (found.stx_dev_major, found.stx_dev_minor),
        FileType::from_raw_mode(found.stx_mode.into()),
    ))
}

impl Mounts {
    pub fn new(points: &[OsString]) -> Self {
        let points = Vec::from_iter(points.iter().map(PathBuf::from));
        let devices = points.iter().filter_map(|it| Some(look(it, AtFlags::empty())?.0)).collect();
        let view = points.iter().find(|it| it.parent().is_none());
        let view = view.and_then(|it| Some(look(it, AtFlags::empty())?.0));
        Self { points, devices, view, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    fn is_served(&self, device: Device) -> bool {
        self.devices.contains(&device) && self.view != Some(device)
    }

    fn device(&self, path: &Path, flags: AtFlags) -> Option<Device> {
        look(path, flags).map(|it| it.0).filter(|device| self.devices.contains(device))
    }

    fn hold(&self, path: &Path) -> bool {
        self.device(path, AtFlags::empty()).is_some()
    }

    /// A named pipe there is the kernel's own business.
    fn has_regular_file(&self, thread: Thread, descriptor: u64) -> bool {
        self.has_open(thread, descriptor, FileType::RegularFile)
    }

    fn has_open(&self, thread: Thread, descriptor: u64, wanted: FileType) -> bool {
        let found = thread.open_file(descriptor).and_then(|(path, flags)| look(&path, flags));
        found.is_some_and(|(device, kind)| kind == wanted && self.devices.contains(&device))
    }

    /// Does what must come before a call that the kernel then makes.
    pub(crate) fn prepare(
        &self,
        thread: Thread,
        data: &libc::seccomp_data,
        observer: &mut impl Observer,
    ) -> io::Result<()> {
        let [first, second, third, fourth, fifth, sixth] = data.args;
        match data.nr.into() {
            _ if self.is_empty() || data.arch != ARCHITECTURE => Ok(()),
            libc::SYS_syncfs if !self.hold(&thread.descriptor(first)) => Ok(()),
            libc::SYS_sync | libc::SYS_syncfs => self.sync(),
            libc::SYS_sendfile => self.renew_source(thread, second),
            libc::SYS_splice | libc::SYS_copy_file_range => self.renew_source(thread, first),
            libc::SYS_lseek => self.before_seek(thread, first, third as i32),
            libc::SYS_mmap => {
                let file = thread.descriptor(fifth);
                let may_share = self.announce_mapping(&file, sixth.saturating_add(second));
                if !may_share && fourth as i32 & libc::MAP_SHARED != 0 {
                    observer.cannot_share(&file.read_link().unwrap_or(file));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        if let Some(served) = self.points.iter().find(|point| point.parent().is_some()) {
            rustix::fs::getxattr(served, SYNC, &mut [0; 0][..])?;
        }
        Ok(())
    }

    /// Says whether the mapping could be a shared one.
    fn announce_mapping(&self, file: &Path, end: u64) -> bool {
        // It never has a value.
        let announce = || rustix::fs::getxattr(file, format!("{MAPPED_TO}{end}"), &mut [0; 0][..]);
        !self.hold(file) || announce() != Err(rustix::io::Errno::NODEV)
    }

    /// Makes a call in the kernel's place, if it is one of these.
    pub(crate) fn perform(&self, caller: &Caller, data: &libc::seccomp_data) -> Option<Answer> {
        let thread = caller.thread;
        if data.arch != ARCHITECTURE {
            return None;
        } else if let Some(call) = StatCall::of(thread, data) {
            return self.show_group(caller, call);
        } else if let Some(call) = ChownCall::of(thread, data) {
            return self.change_group(caller, call);
        }
        let [first, second, third, fourth, fifth, sixth] = data.args;
        let path = |directory, address| thread.path(directory, address).ok();
        let result = match data.nr.into() {
            libc::SYS_rename => self.rename(caller, &path(HERE, first)?, &path(HERE, second)?, 0),
            libc::SYS_renameat => {
                self.rename(caller, &path(first, second)?, &path(third, fourth)?, 0)
            }
            libc::SYS_renameat2 => {
                self.rename(caller, &path(first, second)?, &path(third, fourth)?, fifth as u32)
            }
            libc::SYS_link => self.link(caller, &path(HERE, first)?, &path(HERE, second)?, 0),
            libc::SYS_linkat => {
                self.link(caller, &path(first, second)?, &path(third, fourth)?, fifth as i32)
            }
            libc::SYS_lseek => self.seek_by_size(caller, first, second as i64, third as i32),
            libc::SYS_writev => self.write_pieces(caller, first, (second, third), None, 0),
            libc::SYS_pwritev | libc::SYS_pwritev2 => {
                let offset = Some(fourth).filter(|&offset| offset != u64::MAX);
                let flags = if data.nr == libc::SYS_pwritev2 as i32 { sixth as i32 } else { 0 };
                self.write_pieces(caller, first, (second, third), offset, flags)
            }
            libc::SYS_readlink => {
                return self.read_own_link(thread, &path(HERE, first)?, second, third);
            }
            libc::SYS_readlinkat => {
                return self.read_own_link(thread, &path(first, second)?, third, fourth);
            }
            libc::SYS_getcwd => return self.working_directory(thread, first, second),
            number => return self.access_list(caller, number, data.args),
        };
        result.map(Answer::of)
    }
}
