//! Private user and mount namespaces, in which an ordinary user can mount at any path.

use std::ffi::{CStr, CString, OsStr};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags, UnmountFlags,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::UnshareFlags;

use super::own_disk;

pub struct Namespace {
    /// Directories of this node, held from before anything covered them.
    local: Vec<(PathBuf, OwnedFd)>,
}

fn explain<E: Into<io::Error>>(what: impl std::fmt::Display) -> impl FnOnce(E) -> io::Error {
    move |error| io::Error::other(format!("{what}: {}", error.into()))
}

/// The files to write in a new user namespace, and their text, for the caller to have these ids
/// there. Call it before entering, while the caller's own ids can still be read.
pub fn id_maps(user: u32, group: u32) -> [(&'static CStr, String); 3] {
    [
        (c"/proc/self/setgroups", "deny".to_owned()),
        (c"/proc/self/uid_map", format!("{user} {} 1", geteuid().as_raw())),
        (c"/proc/self/gid_map", format!("{group} {} 1", getegid().as_raw())),
    ]
}

impl Namespace {
    #[allow(unsafe_code)]
    pub fn enter(local: &[PathBuf], writable: &[PathBuf]) -> io::Result<Self> {
        let maps = id_maps(geteuid().as_raw(), getegid().as_raw());
        // SAFETY: the descriptor table is not unshared, and no other thread exists.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }
            .map_err(explain("this user may not create user namespaces"))?;
        for (path, text) in maps {
            fs::write(OsStr::from_bytes(path.to_bytes()), text)?;
        }
        rustix::mount::mount_change(
            "/",
            MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC,
        )?;
        own_disk::seal(&[local, writable].concat()).map_err(explain(
            "cannot make the node's own disk read-only, which needs Linux 5.12",
        ))?;
        let local = local
            .iter()
            .map(|path| Ok((path.clone(), copy_tree(path)?)))
            .collect::<io::Result<_>>()?;
        Ok(Self { local })
    }

    /// Mounts a FUSE file system at each root, and returns their devices. Until those are served,
    /// any use of the roots blocks.
    pub fn mount(&self, roots: &[PathBuf]) -> io::Result<Vec<OwnedFd>> {
        for root in roots.iter().filter(|root| !root.is_dir()) {
            make_mount_point(root)
                .map_err(explain(format!("cannot make a place for {}", root.display())))?;
        }
        roots.iter().map(|root| mount_fuse(root)).collect()
    }

    /// Puts the node's own directories back on top of the roots that covered them.
    pub fn uncover_local(self, roots: &[PathBuf]) -> io::Result<()> {
        let mut covered =
            self.local.iter().filter(|(path, _)| roots.iter().any(|root| path.starts_with(root)));
        covered.try_for_each(|(path, tree)| attach(tree, CWD, path))
    }
}

fn mount_fuse(root: &Path) -> io::Result<OwnedFd> {
    if root.parent().is_none() {
        return Err(io::Error::other(
            "the whole of / cannot be served; start the job in a directory of its own",
        ));
    }
    let device = File::options()
        .read(true)
        .write(true)
        .open("/dev/fuse")
        .map_err(explain("cannot open /dev/fuse"))?;
    let (user, group) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    let options = CString::new(format!(
        "fd={},rootmode=40000,user_id={user},group_id={group}",
        device.as_raw_fd()
    ))?;
    rustix::mount::mount(
        "causeway",
        root,
        "fuse.causeway",
        MountFlags::NOSUID | MountFlags::NODEV,
        options.as_c_str(),
    )
    .map_err(explain(format!("cannot mount {}", root.display())))?;
    Ok(device.into())
}

pub fn copy_tree(path: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_RECURSIVE;
    Ok(rustix::mount::open_tree(CWD, path, flags)?)
}

pub fn attach(tree: &OwnedFd, directory: impl std::os::fd::AsFd, path: &Path) -> io::Result<()> {
    Ok(rustix::mount::move_mount(
        tree,
        "",
        directory,
        path,
        MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH,
    )?)
}

/// Makes a directory that exists only in this namespace, and leaves nothing on the node's disk.
///
/// The nearest directory that does exist is covered with a copy in memory: the same entries, and the
/// missing path. The copy is read-only, so that no file can be written there and then be lost.
fn make_mount_point(path: &Path) -> io::Result<()> {
    let base =
        path.ancestors().find(|ancestor| ancestor.is_dir()).expect("the root directory exists");
    let context = rustix::mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    rustix::mount::fsconfig_create(&context)?;
    let cover =
        rustix::mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    let inside = PathBuf::from(format!("/proc/self/fd/{}", cover.as_raw_fd()));
    let mut trees = Vec::new();
    for entry in fs::read_dir(base)? {
        let entry = entry?;
        let (kind, copy) = (entry.file_type()?, inside.join(entry.file_name()));
        if path.starts_with(entry.path()) {
            continue;
        } else if kind.is_symlink() {
            std::os::unix::fs::symlink(fs::read_link(entry.path())?, copy)?;
        } else if let Ok(tree) = copy_tree(&entry.path()) {
            if kind.is_dir() { fs::create_dir(copy) } else { fs::write(copy, "") }?;
            trees.push((PathBuf::from(entry.file_name()), tree));
        }
    }
    fs::create_dir_all(inside.join(path.strip_prefix(base).expect("an ancestor")))?;
    attach(&cover, CWD, base)?;
    trees.iter().try_for_each(|(name, tree)| attach(tree, &cover, name))?;
    if base.parent().is_none() {
        // A mount on top of the root directory is not seen until it is made the root.
        rustix::process::fchdir(&cover)?;
        rustix::process::pivot_root(".", ".")?;
        rustix::mount::unmount(".", UnmountFlags::DETACH)?;
        std::env::set_current_dir("/")?;
    }
    Ok(rustix::mount::mount_remount(base, MountFlags::BIND | MountFlags::RDONLY, "")?)
}
