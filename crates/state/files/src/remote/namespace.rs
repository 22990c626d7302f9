//! Private user and mount namespaces, in which an ordinary user can mount at any path.

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags, UnmountFlags,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::UnshareFlags;

use super::{MountPlan, own_disk};
use crate::sight::{is_under, temporary_folder};

pub struct Namespace {
    /// Directories of this node, held from before anything covered them.
    own: Vec<(PathBuf, OwnedFd)>,
    /// The job's directories, which are not attached yet.
    served: Vec<(PathBuf, OwnedFd)>,
    /// It will be the root directory.
    view: Option<OwnedFd>,
    /// The FUSE devices, which their servers own.
    devices: Vec<RawFd>,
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
    pub fn enter(plan: &MountPlan) -> io::Result<Self> {
        let (MountPlan { roots, local, writable, .. }, has_view) = (plan, plan.view.is_some());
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
        // A copy that is taken before the seal stays writable.
        let (mut in_place, mut stand_ins) = (local.clone(), Vec::new());
        for (index, path) in writable.iter().enumerate() {
            // A link in the view's directory, named by its position, leads to one that the node has at another path.
            match plan.view.as_ref().and_then(|view| view.join(index.to_string()).read_link().ok())
            {
                Some(place) => stand_ins.push((path.clone(), copy_tree(&place)?)),
                None => in_place.push(path.clone()),
            }
        }
        let open = own_disk::seal(&in_place).map_err(explain(
            "cannot make the node's own disk read-only, which needs Linux 5.12",
        ))?;
        // A served directory covers all that is in it, but for the agent's own.
        let is_covered = |place: &PathBuf| is_under(place, roots);
        let is_beside_view = |place: &PathBuf| has_view && !is_covered(place);
        let local = local.iter().filter(|place| has_view || is_covered(place)).cloned();
        let own = open.into_iter().filter(is_beside_view).chain(local);
        let mut own: Vec<_> =
            own.map(|path| Ok((path.clone(), copy_tree(&path)?))).collect::<io::Result<_>>()?;
        // Daemons come and go.
        let services = own_disk::services().filter(is_beside_view);
        own.extend(services.filter_map(|path| Some((path.clone(), copy_tree(&path).ok()?))));
        own.extend(stand_ins);
        for root in &plan.covered {
            let (place, tree) = (plan.uncovered(root), copy_tree(root)?);
            fs::create_dir_all(&place)?;
            own_disk::make_read_only(tree.as_raw_fd(), c"")?;
            own.push((place, tree));
        }
        Ok(Self { own, served: Vec::new(), view: None, devices: Vec::new() })
    }

    /// Makes a FUSE file system for a root, and returns its device.
    pub fn add_root(&mut self, root: &Path) -> io::Result<OwnedFd> {
        if root.parent().is_none() {
            return Err(io::Error::other(
                "the whole of / cannot be served; start the job in a directory of its own",
            ));
        }
        let (device, tree) =
            make_fuse().map_err(explain(format!("cannot mount {}", root.display())))?;
        self.devices.push(device.as_raw_fd());
        self.served.push((root.to_owned(), tree));
        Ok(device)
    }

    /// Makes the FUSE file system for the view. Returns its device, and where others will be mounted in it.
    pub fn add_view(&mut self) -> io::Result<(OwnedFd, Vec<PathBuf>)> {
        let (device, tree) = make_fuse().map_err(explain("cannot mount a view of home"))?;
        self.devices.push(device.as_raw_fd());
        self.view = Some(tree);
        Ok((device, self.own.iter().chain(&self.served).map(|(path, _)| path.clone()).collect()))
    }

    /// Another descriptor of a device, for a server's thread.
    pub fn copy_device(&mut self, device: &OwnedFd) -> io::Result<fs::File> {
        let copy = device.try_clone()?;
        self.devices.push(copy.as_raw_fd());
        Ok(copy.into())
    }

    /// Gives the calling thread, which must be the first, the namespace that ranks will enter. The other
    /// threads keep the node's own paths, and so never wait for a file system that they serve.
    ///
    /// It also lets go of the devices. If it were killed in a lookup while it held one, it could never end.
    #[allow(unsafe_code)]
    pub fn part_from_servers(&self) -> io::Result<()> {
        // SAFETY: from here on this thread uses only the descriptors in `self`, and no other thread uses
        // those. It closes only its own copies of the devices, which it has no objects for.
        unsafe {
            rustix::thread::unshare_unsafe(UnshareFlags::NEWNS | UnshareFlags::FILES)?;
            self.devices.iter().for_each(|&device| rustix::io::close(device));
        }
        Ok(())
    }

    /// The roots of the file systems, in the order in which they were added.
    pub fn file_systems(&self) -> impl Iterator<Item = &OwnedFd> {
        self.served.iter().map(|(_, tree)| tree).chain(&self.view)
    }

    /// Attaches everything. That looks names up in the new file systems, so they must be running.
    pub fn arrange(self) -> io::Result<()> {
        let roots: Vec<_> = self.served.iter().map(|(root, _)| root.clone()).collect();
        let own: Vec<_> = self.own.iter().map(|(place, _)| place.clone()).collect();
        let mut trees = Vec::new();
        if let Some(view) = &self.view {
            let windows = windows(&roots, &own);
            // The view cannot give these a place, since they lie on the node's own disk.
            let points = windows.iter().chain(&roots).chain(&own);
            for point in
                points.filter(|point| !is_viewed(point.parent().unwrap_or(point), &windows, &own))
            {
                let _ = fs::create_dir_all(point);
            }
            attach(view, CWD, Path::new("/"))?;
            pivot(view)?;
            for window in windows {
                trees.push((window.clone(), copy_tree(&window)?));
            }
        }
        trees.extend(self.own.into_iter().chain(self.served));
        // Outer ones go first, and among equals the order stays.
        trees.sort_by_key(|(path, _)| path.components().count());
        trees.iter().try_for_each(|(path, tree)| {
            if !path.is_dir() {
                make_mount_point(path)
                    .map_err(explain(format!("cannot make a place for {}", path.display())))?;
            }
            attach(tree, CWD, path).map_err(explain(format!("cannot mount {}", path.display())))
        })
    }
}

/// The folders in the node's own `/tmp` that show the view, because they hold a root.
fn windows(roots: &[PathBuf], own: &[PathBuf]) -> Vec<PathBuf> {
    let folders = roots.iter().filter_map(|root| temporary_folder(root));
    let folders: BTreeSet<_> =
        folders.filter(|folder| !roots.contains(folder) && !own.contains(folder)).collect();
    folders.into_iter().collect()
}

/// Whether the innermost of these mounts around a path is the view.
fn is_viewed(path: &Path, windows: &[PathBuf], own: &[PathBuf]) -> bool {
    let around = |places: &[PathBuf]| {
        places
            .iter()
            .filter(|place| path.starts_with(place))
            .map(|place| place.components().count())
            .max()
    };
    around(own) <= around(windows)
}

/// Whether a rank reaches this path through the view, on a node that has one.
/// The node's `own` places are a `MountPlan`'s local and writable ones.
pub fn lies_in_view(path: &Path, roots: &[PathBuf], own: &[PathBuf]) -> bool {
    let fixed = own_disk::TEMPORARY.map(PathBuf::from).into_iter().chain(own_disk::services());
    let own: Vec<_> = fixed.chain(own.iter().cloned()).collect();
    !is_under(path, roots) && is_viewed(path, &windows(roots, &own), &own)
}

/// Returns the device, and the file system, which is attached nowhere.
fn make_fuse() -> io::Result<(OwnedFd, OwnedFd)> {
    let device = File::options()
        .read(true)
        .write(true)
        .open("/dev/fuse")
        .map_err(explain("cannot open /dev/fuse"))?;
    let context = rustix::mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (name, value) in [
        ("source", "causeway".to_owned()),
        ("subtype", "causeway".to_owned()),
        ("fd", device.as_raw_fd().to_string()),
        ("rootmode", "40000".to_owned()),
        ("user_id", rustix::process::getuid().as_raw().to_string()),
        ("group_id", rustix::process::getgid().as_raw().to_string()),
    ] {
        rustix::mount::fsconfig_set_string(&context, name, value)?;
    }
    rustix::mount::fsconfig_create(&context)?;
    let limits = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
    Ok((device.into(), rustix::mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, limits)?))
}

/// A mount on top of the root directory is not seen until it is made the root.
fn pivot(tree: &OwnedFd) -> io::Result<()> {
    rustix::process::fchdir(tree)?;
    rustix::process::pivot_root(".", ".")?;
    rustix::mount::unmount(".", UnmountFlags::DETACH)?;
    std::env::set_current_dir("/")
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
        pivot(&cover)?;
    }
    Ok(rustix::mount::mount_remount(base, MountFlags::BIND | MountFlags::RDONLY, "")?)
}
