//! The mounts and user ids that a rank has of its own, in a form from which another node can make them again.
//!
//! Agents, keepers and the library know a file by its path. So whatever a rank can change has one path inside and
//! outside, and only what is read-only may lie elsewhere. See `journal/containers.md`.

mod building;
mod monitor;
mod unseen;
mod watched;

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use libc::MOUNT_ATTR_RDONLY as READ_ONLY;
use serde::{Deserialize, Serialize};

pub use self::monitor::{is_monitors_name, monitored};
pub(crate) use self::unseen::unseen_change;
pub use self::watched::name_outside;
pub(crate) use self::watched::{for_watcher, is_private, note_watched, private_name};
use crate::mounts::{Mount, MountTable, join};

/// What a container has in memory travels with each description of its rank.
const OWN_BYTES_MAX: u64 = 1 << 20;
const PARTS_MAX: usize = 4096;

/// Every node has these for itself, and they hold no file of the job's.
const KERNELS: [&str; 3] = ["/proc", "/sys", "/dev"];

/// Bubblewrap makes these read-only, and a restorer's `mount_proc` does so again in its own `/proc`.
const GUARDED: [&str; 3] = ["/proc/bus", "/proc/irq", "/proc/sysrq-trigger"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Container {
    /// The user and group that it takes itself to be, if it has a user namespace.
    ids: Option<(u32, u32)>,
    /// By their paths inside. Each comes before any below it.
    parts: Vec<(OsString, Part)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Part {
    /// What is at this path outside, with all mounts below it. Each gets the `limits` besides its own.
    Bind {
        source: OsString,
        limits: u64,
    },
    /// A new tmpfs. The kinds below are its content.
    Memory {
        mode: u32,
        modified: SystemTime,
        limits: u64,
        size_bytes: u64,
    },
    Directory {
        mode: u32,
        modified: SystemTime,
    },
    Link(OsString),
    /// With `limits`, this is a mounted file that has lost its name, as a runtime's `/etc/passwd` is.
    File {
        mode: u32,
        modified: SystemTime,
        content: Vec<u8>,
        limits: Option<u64>,
    },
}

impl Container {
    /// That of the process `inside`, for one that sees what `outside` does. The container must show each of the `shared`
    /// directories at its own path. An error is a clause about the rank.
    pub fn of(inside: u32, outside: u32, shared: &[&Path]) -> Result<Self, String> {
        let unreadable = |error| format!("its container cannot be examined: {error}");
        let (inner, outer) = (
            MountTable::of(inside).map_err(unreadable)?,
            MountTable::of(outside).map_err(unreadable)?,
        );
        if inner.holder(Path::new("/")).is_none() {
            return Err(
                "it has a root directory of its own that is no mount, as after `chroot`".into()
            );
        }
        let is_missing = |path: &&&Path| {
            !KERNELS.iter().any(|it| **path == Path::new(it))
                && !inner.shows_same(path, &outer, path)
        };
        let missing =
            Vec::from_iter(shared.iter().filter(is_missing).map(|it| it.display().to_string()));
        if !missing.is_empty() {
            let missing = missing.join(", ");
            return Err(format!(
                "its container does not show the node's {missing}; bind each at its own path"
            ));
        }
        let mut this = Self { ids: inner_ids(inside, outside)?, parts: Vec::new() };
        let root = PathBuf::from(format!("/proc/{inside}/root"));
        for mount in inner.visible() {
            let is_nodes = mount.point.starts_with("/proc") && check_proc(mount, &inner, &outer)?;
            if !is_nodes && !this.implies(mount, &inner, &outer) {
                this.add(mount, (&root, &inner), &outer)?;
            }
        }
        Ok(this)
    }

    /// For one that was made from `first`. Its binds stay as there, since a node may have put limits of its own on
    /// them, or mounted more in those at their own paths.
    pub fn made_from(mut self, first: &Self) -> Self {
        let is_common = |(point, part): &(OsString, Part)| matches!(part, Part::Bind { source, .. } if source == point);
        self.parts.retain(|part| !is_common(part));
        for (point, part) in &mut self.parts {
            if let Part::Bind { source, limits } = part
                && let Some((firsts, added)) = first.bound(point.as_ref())
                && firsts == *source
            {
                *limits |= added;
            }
        }
        self.parts.splice(..0, first.parts.iter().filter(|part| is_common(part)).cloned());
        self.parts.sort_by(|one, other| Path::new(&one.0).cmp(other.0.as_ref()));
        Self { ids: first.ids, ..self }
    }

    /// Only its mounts, which say what a path means.
    pub fn outline(mut self) -> Self {
        for (_, part) in &mut self.parts {
            if let Part::File { content, .. } = part {
                *content = Vec::new();
            }
        }
        self
    }

    /// Whether the parts so far bring this mount along.
    fn implies(&self, mount: &Mount, inner: &MountTable, outer: &MountTable) -> bool {
        let point = &mount.point;
        // A runtime that binds the directory above its image gets a second copy of all that it has mounted.
        let image = self.outside(Path::new("/")).filter(|image| image.parent().is_some());
        image.is_some_and(|image| point.starts_with(image))
            || self.bound(point).is_some_and(|(source, limits)| {
                inner.shows_same(point, outer, &source)
                    && mount.limits == limits | outer.limits(&source)
            })
    }

    fn add(
        &mut self,
        mount: &Mount,
        inside: (&Path, &MountTable),
        outer: &MountTable,
    ) -> Result<(), String> {
        let Mount { ref point, limits, ref kind, .. } = *mount;
        let shown = point.display();
        let cannot_copy = |error| format!("its container's own {shown} cannot be copied: {error}");
        let is_kernels = ["proc", "sysfs", "devpts", "mqueue"].contains(&kind.as_str());
        // A runtime binds `/etc/localtime` at its own path, though outside that is a link.
        let is_linked = |source: &PathBuf| {
            point.starts_with("/etc")
                && point.canonicalize().is_ok_and(|it| it == *source && it.is_file())
        };
        let source = is_kernels.then(|| point.clone()).or_else(|| outer.source_of(mount));
        match source.map(|it| if is_linked(&it) { point.clone() } else { it }) {
            Some(source) if source != *point && limits & READ_ONLY == 0 => Err(format!(
                "its container can write to {} as {shown}; bind that read-only, or at its own path",
                source.display()
            )),
            Some(source) => {
                // What only this node forbids need not hold for a target's mounts below.
                let limits = limits & (READ_ONLY | !outer.limits(&source));
                self.parts.push((point.into(), Part::Bind { source: source.into(), limits }));
                Ok(())
            }
            None => {
                let found = reach(inside.0, point).metadata().map_err(cannot_copy)?;
                if found.is_dir() && kind == "tmpfs" {
                    let room = rustix::fs::statvfs(reach(inside.0, point));
                    let room = room.map_err(io::Error::from).map_err(cannot_copy)?;
                    let memory = Part::Memory {
                        mode: found.mode(),
                        modified: found.modified().map_err(cannot_copy)?,
                        limits,
                        size_bytes: room.f_blocks * room.f_frsize,
                    };
                    self.parts.push((point.into(), memory));
                    self.copy_entries(point, inside).map_err(cannot_copy)
                } else if found.is_file() {
                    self.copy(point, inside, Some(limits)).map_err(cannot_copy)
                } else {
                    Err(format!(
                        "its container has a file system of its own ({kind}) at {shown}; use an unpacked, read-only image, and with Apptainer --underlay"
                    ))
                }
            }
        }
    }

    fn copy_entries(
        &mut self,
        directory: &Path,
        (root, inner): (&Path, &MountTable),
    ) -> io::Result<()> {
        for entry in reach(root, directory).read_dir()? {
            let path = directory.join(entry?.file_name());
            if inner.holder(&path).is_some_and(|mount| mount.point != path) {
                self.copy(&path, (root, inner), None)?;
            }
        }
        Ok(())
    }

    fn copy(
        &mut self,
        path: &Path,
        inside: (&Path, &MountTable),
        limits: Option<u64>,
    ) -> io::Result<()> {
        let place = reach(inside.0, path);
        let found = place.symlink_metadata()?;
        let size = |(_, part): &(_, Part)| {
            if let Part::File { content, .. } = part { content.len() as u64 } else { 0 }
        };
        if self.parts.len() >= PARTS_MAX
            || self.parts.iter().map(size).sum::<u64>() + found.len() > OWN_BYTES_MAX
        {
            let limit = OWN_BYTES_MAX >> 20;
            return Err(io::Error::other(format!(
                "it holds over {limit} MiB or {PARTS_MAX} names"
            )));
        }
        let part = match found.file_type() {
            kind if kind.is_dir() => {
                Part::Directory { mode: found.mode(), modified: found.modified()? }
            }
            kind if kind.is_symlink() => Part::Link(place.read_link()?.into()),
            kind if kind.is_file() && found.nlink() <= 1 => Part::File {
                mode: found.mode(),
                modified: found.modified()?,
                content: fs::read(place)?,
                limits,
            },
            _ => return Err(io::Error::other(format!("{} is no plain file", path.display()))),
        };
        self.parts.push((path.into(), part));
        if found.is_dir() { self.copy_entries(path, inside) } else { Ok(()) }
    }

    /// The path outside for one with no links inside. What the container has for itself has none.
    pub fn outside(&self, path: &Path) -> Option<PathBuf> {
        self.bound(path).map(|(source, _)| source)
    }

    /// The same, and the limits of its bind.
    fn bound(&self, path: &Path) -> Option<(PathBuf, u64)> {
        match self.holder(path)? {
            (Part::Bind { source, limits }, rest) => Some((join(source.as_ref(), rest), *limits)),
            _ => None,
        }
    }

    /// The last part on the way to a path, and the rest of that way.
    fn holder<'a>(&self, path: &'a Path) -> Option<(&Part, &'a Path)> {
        self.parts
            .iter()
            .rev()
            .find_map(|(point, part)| Some((part, path.strip_prefix(point).ok()?)))
    }

    /// What it shows at other paths than their own, such as its image. A target must have the same.
    pub fn sources(&self) -> impl Iterator<Item = &OsString> {
        self.parts.iter().filter_map(|(point, part)| match part {
            Part::Bind { source, .. } if source != point => Some(source),
            _ => None,
        })
    }
}

/// A copy gets a new `/proc`. Fails if that would lack this mount, and else says whether it is just the node's.
fn check_proc(mount: &Mount, inner: &MountTable, outer: &MountTable) -> Result<bool, String> {
    let point = &mount.point;
    let is_in_place = mount.kind == "proc" && reach("/proc".as_ref(), &mount.root) == *point;
    let is_guarded = mount.limits & !outer.limits(point) & READ_ONLY != 0;
    if is_in_place && (!is_guarded || GUARDED.iter().any(|it| point == Path::new(it))) {
        Ok(false)
    } else if !is_guarded && inner.shows_same(point, outer, point) {
        Ok(true)
    } else {
        Err(format!(
            "its container covers {} or makes it read-only, which a copy would lose; give it a plain /proc",
            point.display()
        ))
    }
}

fn reach(root: &Path, path: &Path) -> PathBuf {
    join(root, path.strip_prefix("/").unwrap_or(path))
}

/// Whether two processes are known to have different namespaces of a kind.
pub fn have_different(kind: &str, pids: [u32; 2]) -> bool {
    let link = |pid| fs::read_link(format!("/proc/{pid}/ns/{kind}"));
    matches!(pids.map(link), [Ok(one), Ok(other)] if one != other)
}

fn inner_ids(inside: u32, outside: u32) -> Result<Option<(u32, u32)>, String> {
    let only_id = |map: &str| {
        let text = fs::read_to_string(format!("/proc/{inside}/{map}")).ok()?;
        let [id, _, "1"] = Vec::from_iter(text.split_whitespace())[..] else { return None };
        id.parse().ok()
    };
    let ids = || {
        only_id("uid_map")
            .zip(only_id("gid_map"))
            .ok_or("its container maps several user ids, or none".into())
    };
    have_different("user", [inside, outside]).then(ids).transpose()
}
