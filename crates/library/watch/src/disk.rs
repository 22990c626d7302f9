//! Which machine a file system belongs to.
//!
//! Device numbers mean something only on one kernel, and machines that were cloned from one image agree
//! in every inode number and time. So whatever compares files between machines also compares their [`Disk`].

use std::io::{self, Write};

use rustix::fs::{Access, Mode, OFlags};
use rustix::path::Arg;
use serde::{Deserialize, Serialize};

use crate::call::is_local;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Holds a file, named by its device number, for each disk that this machine has in common with others although
/// its type is a local one. Only containers that have boot ids of their own, as the lab's hosts do, have such disks.
pub const SHARED_DISKS: &str = "/dev/causeway/shared-disks";

/// In hexadecimal digits.
pub type BootId = [u8; 32];

/// A file system that only one machine has, for as long as it is mounted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Disk {
    pub boot: BootId,
    pub device: u64,
}

impl Disk {
    /// The one that holds `path`, which is on `device`, unless other machines may have it too. This uses no heap.
    pub fn of(path: impl Arg, device: u64) -> io::Result<Option<Disk>> {
        if !is_local(path) || is_shared_disk(device) {
            return Ok(None);
        }
        let mut text = [0; 36];
        let file = rustix::fs::open(BOOT_ID, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
        rustix::io::read(file, &mut text)?;
        let mut digits = text.into_iter().filter(u8::is_ascii_hexdigit);
        Ok(Some(Disk { boot: std::array::from_fn(|_| digits.next().unwrap_or(0)), device }))
    }
}

/// Whether it is listed in [`SHARED_DISKS`].
pub fn is_shared_disk(device: u64) -> bool {
    let mut path = io::Cursor::new([0; 64]);
    write!(path, "{SHARED_DISKS}/{device}").expect("a device number has at most 20 digits");
    rustix::fs::access(&path.get_ref()[..path.position() as usize], Access::EXISTS).is_ok()
}
