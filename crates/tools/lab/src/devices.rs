//! A host's own `/dev`, and its boot id.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown, symlink};
use std::path::Path;

use anyhow::Context;
use causeway_watch::SHARED_DISKS;
use rustix::fs::{CWD, FileType, Mode, chmod, mknodat};
use rustix::io::Errno;
use rustix::mount::{MountFlags, mount, mount_bind};

use crate::files::{Tree, mount_temporary};

/// Those that a host has if the machine does, beside the loop devices.
const DEVICES: [&str; 8] = ["full", "fuse", "net/tun", "null", "random", "tty", "urandom", "zero"];

const LINKS: [(&str, &str); 5] = [
    ("fd", "/proc/self/fd"),
    ("ptmx", "pts/ptmx"),
    ("stderr", "/proc/self/fd/2"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
];

/// The lab's own files on each host.
pub const LAB_FILES: &str = "/dev/causeway";

/// Replaces `/dev`. `shared_disks` are the devices of the machine's file systems.
pub fn make_own(shared_disks: impl Iterator<Item = u64>) -> anyhow::Result<()> {
    let dev = Path::new("/dev");
    let names = fs::read_dir(dev)?.flatten().map(|entry| entry.file_name());
    let loops = names.filter(|name| name.as_encoded_bytes().starts_with(b"loop"));
    let present = DEVICES.map(Into::into).into_iter().chain(loops).filter_map(|name| {
        let path = dev.join(name);
        path.metadata().ok().map(|status| Ok((Tree::hold(&path)?, status, path)))
    });
    let present: Vec<_> = present.collect::<anyhow::Result<_>>()?;
    mount("tmpfs", dev, "tmpfs", MountFlags::NOSUID, c"mode=755")?;
    for folder in ["net", "pts", "shm"] {
        fs::create_dir(dev.join(folder))?;
    }
    for (machines, status, path) in present {
        let mode = Mode::from_raw_mode(status.mode());
        match mknodat(CWD, &path, FileType::from_raw_mode(status.mode()), mode, status.rdev()) {
            Ok(()) => {
                chown(&path, Some(status.uid()), Some(status.gid()))?;
                chmod(&path, mode)?;
            }
            // Only root may make a device.
            Err(Errno::PERM) => machines.attach()?,
            Err(error) => Err(error).with_context(|| format!("cannot make {}", path.display()))?,
        }
    }
    for (name, target) in LINKS {
        symlink(target, dev.join(name))?;
    }
    let limits = MountFlags::NOSUID | MountFlags::NOEXEC;
    mount("devpts", "/dev/pts", "devpts", limits, c"newinstance,ptmxmode=666,mode=620")?;
    mount_temporary(Path::new("/dev/shm"))?;
    fs::create_dir_all(SHARED_DISKS)?;
    for device in shared_disks {
        File::create(format!("{SHARED_DISKS}/{device}"))?;
    }
    replace_boot_id().context("cannot replace the boot id")
}

fn replace_boot_id() -> anyhow::Result<()> {
    // A move mounts a new `/proc` in a user namespace. The kernel allows that only while it finds one
    // that has no part covered.
    let whole = format!("{LAB_FILES}/whole/proc");
    DirBuilder::new().mode(0o700).recursive(true).create(&whole)?;
    mount_bind("/proc", &whole)?;
    let own = format!("{LAB_FILES}/boot_id");
    fs::write(&own, fs::read("/proc/sys/kernel/random/uuid")?)?;
    chmod(&own, Mode::from_raw_mode(0o444))?;
    Ok(mount_bind(own, "/proc/sys/kernel/random/boot_id")?)
}
