//! Makes a container again, around the calling process.
#![allow(unsafe_code)]

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::CWD;
use rustix::mount::{
    self, FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags,
};
use rustix::process::{self, getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::{Container, Part, reach};

/// Where the new root is put together. Every node has this directory, and all that is needed of it is held by then.
const STAGE: &str = "/sys";

impl Container {
    /// What it needs and this process does not see.
    pub fn missing(&self) -> Option<&Path> {
        self.parts.iter().find_map(|(_, part)| match part {
            Part::Bind { source, .. } => Some(Path::new(source)).filter(|source| !source.exists()),
            _ => None,
        })
    }

    /// Whether it gives this process's user or group another number.
    pub fn changes_ids(&self) -> bool {
        self.ids.is_some_and(|ids| ids != (geteuid().as_raw(), getegid().as_raw()))
    }

    /// The process must have one thread.
    pub fn enter(&self) -> io::Result<()> {
        self.unshare()?;
        mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        let copy_source = |(_, part): &(_, Part)| match part {
            Part::Bind { source, .. } => copy_tree(source.as_ref()).map(Some),
            _ => Ok(None),
        };
        let sources = self.parts.iter().map(copy_source).collect::<io::Result<Vec<_>>>()?;
        attach(&new_memory(None)?, STAGE.as_ref())?;
        let root = Path::new(STAGE).join("root");
        let mut memories = Vec::new();
        for ((point, part), source) in self.parts.iter().zip(sources) {
            let place = reach(&root, point.as_ref());
            match (part, source) {
                (&Part::Bind { limits, .. }, tree) => {
                    let tree = tree.expect("each bind has one");
                    limit(&tree, limits, libc::AT_RECURSIVE)?;
                    attach(&tree, &place)?;
                }
                (&Part::Memory { mode, limits, size_bytes, .. }, _) => {
                    let memory = new_memory(Some(size_bytes))?;
                    attach(&memory, &place)?;
                    fs::set_permissions(&place, Permissions::from_mode(mode))?;
                    memories.push((memory, limits));
                }
                (&Part::Directory { mode, .. }, _) => {
                    fs::create_dir(&place)?;
                    fs::set_permissions(&place, Permissions::from_mode(mode))?;
                }
                (Part::Link(target), _) => symlink(target, place)?,
                (Part::File { mode, modified, content, limits: Some(limits) }, _) => {
                    let draft = Path::new(STAGE).join("file");
                    write(&draft, *mode, *modified, content)?;
                    let file = copy_tree(&draft)?;
                    limit(&file, *limits, 0)?;
                    attach(&file, &place)?;
                    fs::remove_file(draft)?;
                }
                (Part::File { mode, modified, content, limits: None }, _) => {
                    write(&place, *mode, *modified, content)?
                }
            }
        }
        for (point, part) in &self.parts {
            if let Part::Memory { modified, .. } | Part::Directory { modified, .. } = part {
                File::open(reach(&root, point.as_ref()))?.set_modified(*modified)?;
            }
        }
        memories.iter().try_for_each(|(memory, limits)| limit(memory, *limits, 0))?;
        process::chdir(root)?;
        // The node's mounts stay below, out of reach. The kernel may want one of those before it gives a restorer a `/proc`.
        mount::mount_move(".", "/")?;
        process::chroot(".")?;
        Ok(process::chdir("/")?)
    }

    fn unshare(&self) -> io::Result<()> {
        // SAFETY: the descriptor table is not unshared, and no other thread exists.
        let unshare = |spaces| unsafe { unshare_unsafe(spaces) };
        // A keeper's own user namespace will do for the same ids, and has the rights over its System V objects.
        let will_do = self.ids.is_none() || !self.changes_ids() && !geteuid().is_root();
        if will_do && unshare(UnshareFlags::NEWNS).is_ok() {
            return Ok(());
        }
        let outer = (geteuid().as_raw(), getegid().as_raw());
        let inner = self.ids.unwrap_or(outer);
        unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{} {} 1", inner.0, outer.0))?;
        fs::write("/proc/self/gid_map", format!("{} {} 1", inner.1, outer.1))
    }
}

fn write(path: &Path, mode: u32, modified: SystemTime, content: &[u8]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(content)?;
    file.set_modified(modified)?;
    file.set_permissions(Permissions::from_mode(mode))
}

fn copy_tree(source: &Path) -> io::Result<OwnedFd> {
    let how = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_RECURSIVE;
    Ok(mount::open_tree(CWD, source, how)?)
}

fn new_memory(size_bytes: Option<u64>) -> io::Result<OwnedFd> {
    let context = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    if let Some(size) = size_bytes {
        mount::fsconfig_set_string(&context, "size", size.to_string())?;
    }
    mount::fsconfig_create(&context)?;
    Ok(mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// Only in a new tmpfs is there nothing yet at the place.
fn attach(tree: &OwnedFd, place: &Path) -> io::Result<()> {
    match rustix::fs::fstat(tree)?.st_mode & libc::S_IFMT {
        _ if place.exists() => {}
        libc::S_IFDIR => fs::create_dir(place)?,
        _ => drop(File::create_new(place)?),
    }
    Ok(mount::move_mount(tree, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

fn limit(tree: &OwnedFd, limits: u64, flags: i32) -> io::Result<()> {
    let change = libc::mount_attr { attr_set: limits, attr_clr: 0, propagation: 0, userns_fd: 0 };
    let (number, flags) = (tree.as_raw_fd(), flags | libc::AT_EMPTY_PATH);
    // SAFETY: the kernel only reads the name and the change.
    match unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            number,
            c"".as_ptr(),
            flags,
            &change,
            size_of_val(&change),
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
