//! The files that a host has for itself, as a real machine does.
//!
//! The machine's disks stand for a file server, and the login host for the machine on which the user works.
//! So that host keeps the machine's system files and temporary directories.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, ffi, io};

use anyhow::Context;
use rustix::fs::{CWD, Mode};
use rustix::mount::{
    MountFlags, MoveMountFlags, OpenTreeFlags, mount, mount_bind, move_mount, open_tree,
};
use rustix::process::umask;

use crate::{Directory, Host, HostKind, Options, Plan, devices};

const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
const SYSTEM: [&str; 6] = ["/bin", "/etc", "/lib", "/lib64", "/sbin", "/usr"];

/// A part of the machine's files, held from before anything covered it.
pub struct Tree {
    path: PathBuf,
    mounts: OwnedFd,
    is_folder: bool,
}

impl Tree {
    pub fn hold(path: &Path) -> anyhow::Result<Self> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_RECURSIVE;
        let mounts = open_tree(CWD, path, flags);
        let mounts = mounts.with_context(|| format!("cannot share {}", path.display()))?;
        Ok(Self { path: path.to_owned(), mounts, is_folder: path.is_dir() })
    }

    /// Puts it back in its place.
    pub fn attach(self) -> anyhow::Result<()> {
        let Self { path, mounts, is_folder } = self;
        let attach = || -> io::Result<()> {
            fs::create_dir_all(if is_folder { &path } else { path.parent().unwrap_or(&path) })?;
            if !path.exists() {
                File::create(&path)?;
            }
            Ok(move_mount(mounts, "", CWD, &path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
        };
        attach().with_context(|| format!("cannot share {}", path.display()))
    }
}

/// Adds to the shared files what a lab in `directory` cannot do without, and the caller's own directory.
pub fn share_needed(options: &mut Options, directory: &Path, program: &Path) -> anyhow::Result<()> {
    let current = env::current_dir().context("the current directory is gone")?;
    let private = options.private_files.iter().map(PathBuf::as_path);
    let folders = private.chain([&*current, directory]);
    let in_system =
        |path: &&Path| SYSTEM.iter().any(|top| path.starts_with(top) && *path != Path::new(top));
    let in_temporary = folders.clone().chain([program]).filter_map(|path| {
        let top = TEMPORARY.iter().find(|top| path.starts_with(top))?;
        let first = path.strip_prefix(top).ok()?.iter().next();
        first.map(|first| Path::new(top).join(first)).or((path == directory).then(|| path.into()))
    });
    let needed: BTreeSet<_> =
        in_temporary.chain(folders.filter(in_system).map(Path::to_owned)).collect();
    options.shared_files.extend(needed);
    Ok(())
}

/// Arranges the mounts of the calling process, which is the first on `host`.
pub fn make_own(directory: &Directory, plan: &Plan, host: &Host) -> anyhow::Result<()> {
    let callers_mask = umask(Mode::from_raw_mode(0o022));
    let is_login = host.kind == HostKind::Login;
    let mut shared = BTreeSet::from_iter(plan.options.shared_files.iter().cloned());
    if host.domain == 0 && plan.options.shared_tmp {
        shared.insert("/tmp".into());
    }
    if is_login {
        shared.extend(["/tmp", "/var/tmp"].into_iter().chain(SYSTEM).map(PathBuf::from));
    }
    let is_covered = |path: &Path| path.ancestors().skip(1).any(|above| shared.contains(above));
    // A link, as `/lib` often is, leads to another of these places.
    let own = |places: &[&'static str]| {
        let is_folder = |place: &&Path| place.symlink_metadata().is_ok_and(|it| it.is_dir());
        let places = places.iter().copied().map(Path::new).filter(is_folder);
        Vec::from_iter(places.filter(|place| !shared.contains(*place)))
    };
    let (system, temporary) = (own(&SYSTEM), own(&["/tmp", "/var/tmp"]));
    let is_hidden = |path: &&PathBuf| {
        let mut replaced = system.iter().chain(&temporary);
        (path.starts_with("/dev") || replaced.any(|top| path.starts_with(top))) && !is_covered(path)
    };
    let held = shared.iter().filter(is_hidden).map(|path| Tree::hold(path));
    let held: Vec<_> = held.collect::<anyhow::Result<_>>()?;

    let mounts = causeway_watch::mounts::MountTable::own()?;
    let points = Vec::from_iter(mounts.all().iter().map(|mount| mount.point.clone()));
    let layers = directory.system_files(&host.name);
    if !is_login {
        write_system_files(&layers, host).context("cannot write its system files")?;
    }
    // An overlay would hide what is mounted below, and without root it is refused there.
    let is_whole = |top: &&&Path| !points.iter().any(|it| it.starts_with(top) && it != **top);
    let local = points.iter().filter(|point| causeway_watch::is_local(*point));
    let local = local.filter(|point| **point != directory.state(&host.name));
    let disks = local.filter_map(|point| Some(point.metadata().ok()?.dev()));
    let disks = BTreeSet::from_iter(disks);
    for top in system.iter().filter(is_whole) {
        overlay(&layers, top).with_context(|| {
            format!("cannot mount an overlay; `--shared-files {}` needs none", top.display())
        })?;
    }
    devices::make_own(disks.into_iter()).context("cannot make its /dev")?;
    temporary.iter().try_for_each(|place| mount_temporary(place))?;
    held.into_iter().try_for_each(Tree::attach)?;
    // The daemons inherit the variable that names it.
    if temporary.iter().any(|place| env::temp_dir().starts_with(place)) {
        fs::create_dir_all(env::temp_dir())?;
    }
    umask(callers_mask);

    let names = directory.names(plan.domain_name(host.domain));
    mount_bind(names, "/etc/hosts").context("cannot replace /etc/hosts")?;
    for name in ["etc/hostname", "etc/machine-id"].iter().filter(|_| !is_login) {
        let (own, place) = (layers.join(name), Path::new("/").join(name));
        // It has no overlay there.
        if fs::read(&place).is_ok_and(|text| Some(text) != fs::read(&own).ok()) {
            mount_bind(own, &place).with_context(|| format!("cannot replace /{name}"))?;
        }
    }
    if host.domain != 0 {
        for (number, path) in plan.options.private_files.iter().enumerate() {
            let own = directory.private_files(&host.name, number);
            fs::create_dir(&own)?;
            mount_bind(&own, path).with_context(|| format!("cannot hide {}", path.display()))?;
        }
    }
    Ok(())
}

pub fn mount_temporary(place: &Path) -> anyhow::Result<()> {
    mount("tmpfs", place, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=1777")
        .with_context(|| format!("cannot make its {}", place.display()))
}

/// An overlay keeps the inode numbers of the files below it. So the libraries that every program loads, which
/// are this process's too, are copied. They have 3 MB, so a host that runs no ranks gets only the loader.
fn write_system_files(layers: &Path, host: &Host) -> io::Result<()> {
    fs::create_dir_all(layers.join("etc"))?;
    fs::write(layers.join("etc/hostname"), format!("{}\n", host.name))?;
    fs::write(layers.join("etc/machine-id"), format!("{:032x}\n", rand::random::<u128>()))?;
    let maps = fs::read_to_string("/proc/self/maps")?;
    let mapped = maps.lines().filter_map(|line| line.split_once(" /")).map(|(_, path)| path);
    let mark = if host.kind == HostKind::Node { ".so" } else { "/ld-linux" };
    for library in BTreeSet::from_iter(mapped.filter(|path| path.contains(mark))) {
        let (original, copy) = (Path::new("/").join(library), layers.join(library));
        fs::create_dir_all(copy.parent().unwrap_or(layers))?;
        fs::copy(&original, &copy)?;
        File::open(copy)?.set_modified(original.metadata()?.modified()?)?;
    }
    Ok(())
}

/// Shows `top` read-only and as another device, with the host's own files over the machine's.
fn overlay(layers: &Path, top: &Path) -> anyhow::Result<()> {
    let own = layers.join(top.strip_prefix("/")?);
    fs::create_dir_all(&own)?;
    // The option cannot hold every path.
    let own = File::open(own)?;
    let options = format!("lowerdir=/proc/self/fd/{}:{},xino=off", own.as_raw_fd(), top.display());
    Ok(mount("overlay", top, "overlay", MountFlags::RDONLY, &*ffi::CString::new(options)?)?)
}
