//! Answers a node's queries about paths outside the job's directories.

mod code;
mod copies;
mod foresight;
mod prefixes;
mod refusals;
mod system;

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use rustix::fs::Access;
use rustix::io::Errno;
use rustix::process::{getegid, geteuid, getgroups};

use super::links::Walk;
use super::open_file::error_number;
use super::tree::is_public;
use super::{Home, Server, calls};
use crate::descriptors::{is_program, link_contents, open_plain, path_of};
use crate::protocol::{Answer, Entry, Stat};
use crate::sight::{
    Finding, KERNEL, NameSet, Query, RUN, Sight, describes_machine, is_fixed, is_system, is_under,
};
use code::Code;
use copies::Fingerprints;
use prefixes::Prefixes;
use refusals::Told;
pub use refusals::{Refusal, is_exhaustion};
use system::SystemFiles;

/// The most names in a [`NameSet`], which then takes 48 KiB.
const NAME_SET_MAX: usize = 16 << 10;

type Trail = HashMap<OsString, Sight>;

const LOCALES: &str = "/usr/lib/locale";

/// It holds each user's `$XDG_RUNTIME_DIR`.
const SESSIONS: &str = "/run/user";

/// A directory that changed more recently may change again and keep its times.
const CLOCK_STEP_MAX: Duration = Duration::from_secs(2);

pub struct Outside {
    pub began: (Instant, SystemTime),
    pub code: Code,
    /// What the job's programs look at as they start, by any name.
    pub start: Mutex<Vec<PathBuf>>,
    pub system: Arc<SystemFiles>,
    fingerprints: Fingerprints,
    name_sets: Mutex<HashMap<PathBuf, (Stat, Option<NameSet>)>>,
    prefixes: Prefixes,
    told: Told,
}

impl Outside {
    pub fn new() -> Self {
        Self {
            began: (Instant::now(), SystemTime::now()),
            code: Code::default(),
            system: SystemFiles::new(),
            fingerprints: Fingerprints::default(),
            start: Mutex::default(),
            name_sets: Mutex::default(),
            prefixes: Prefixes::default(),
            told: Told::default(),
        }
    }
}

impl Server {
    /// Offers the MPI library, which lies in a directory of this name, even where that is private.
    pub fn ship_library(&self, directory_name: &'static str) {
        let _ = self.home.outside.code.library_directory.set(directory_name);
    }

    /// Names absolute paths that ranks will look at as they start. Each node asks about them all at once.
    pub fn expect(&self, paths: impl Iterator<Item = PathBuf>) {
        self.home.outside.start.lock().unwrap().extend(paths);
    }
}

impl Home {
    pub fn answer_query(&self, query: Query) -> io::Result<Answer> {
        let finding = match query {
            Query::Find(paths) => self.find(&paths)?,
            Query::FindStart => self.find_start(),
            Query::List { path, own, position } => self.names(path.as_ref(), &own, position)?,
            Query::Want { path, own } => self.compare(path.as_ref(), &own)?,
            Query::WantLink { path, own } => {
                return self.compare_link(path.as_ref(), &own).map(|()| Answer::Done);
            }
            Query::Miss(path) => {
                self.tell_of_miss(path.as_ref());
                return Ok(Answer::Done);
            }
            Query::Lack(path) => return Err(self.refuse(path.as_ref(), Refusal::Unserved)),
            Query::Change(path, change) => return Err(self.refuse_change(path.as_ref(), change)),
            Query::MayGive(group) if may_give(group) => {
                return Ok(Answer::Bytes(Default::default()));
            }
            Query::MayGive(_) => return Err(Errno::PERM.into()),
            Query::MayWrite(path) => {
                // Where home has nothing, the rank has the node's own file, which is read-only.
                let found = self.open_or(path.as_ref(), Errno::ROFS)?;
                rustix::fs::access(path_of(&found), Access::WRITE_OK)?;
                // A write there fails no job, so a program must be able to tell beforehand.
                if Path::new(&path).starts_with(RUN) && found.metadata()?.is_dir() {
                    return Err(Errno::ROFS.into());
                }
                return Ok(Answer::Done);
            }
        };
        Ok(Answer::Found(finding))
    }

    /// Opens a file that a link has pinned or that a served prefix holds, for its attributes only.
    pub fn open_target(&self, path: &Path) -> io::Result<File> {
        if self.is_target(path) {
            return open_plain(path);
        }
        let is_served = |found: &File| {
            found.metadata().is_ok_and(|it| it.is_file() && self.is_installed(path, &it))
        };
        Ok(open_outside(path).ok().filter(is_served).ok_or(Errno::ACCESS)?)
    }

    fn open_or(&self, path: &Path, otherwise: Errno) -> io::Result<File> {
        open_outside(path).map_err(|error| match is_exhaustion(&error) {
            true => self.refuse(path, Refusal::Exhausted),
            false => otherwise.into(),
        })
    }

    fn is_target(&self, path: &Path) -> bool {
        self.targets.hold(path) && !self.tree.hides(path) && !is_under(path, &KERNEL)
    }

    fn find(&self, paths: &[OsString]) -> io::Result<Finding> {
        let (mut trail, mut needed) = (Trail::new(), Vec::new());
        let ends = paths.iter().map(|path| self.add_trail(Walk::to(path.as_ref()), &mut trail));
        // The last is the one that a rank waits for.
        if let Some(wanted) = ends.collect::<Vec<_>>().pop() {
            self.add_small_files(&wanted, &mut trail);
            if let Some(Sight::Code(..)) = trail.get(wanted.as_os_str()) {
                needed = self.add_needed(&wanted, &mut trail);
            }
        }
        if let Some(wanted) = paths.last().filter(|wanted| !trail.contains_key(*wanted)) {
            return Err(self.refuse(wanted.as_ref(), Refusal::Exhausted));
        }
        Ok(finding(trail, needed))
    }

    fn find_start(&self) -> Finding {
        let (mut trail, mut needed) = (Trail::new(), Vec::new());
        for path in self.outside.start.lock().unwrap().clone() {
            let real = self.add_trail(Walk::from_root(&path), &mut trail);
            if real.starts_with(LOCALES) {
                self.add_small_files(&real, &mut trail);
            }
            needed.push(real);
        }
        finding(trail, needed)
    }

    /// Adds each place on a walk, and gives the one where it ends.
    fn add_trail(&self, mut walk: Walk, trail: &mut Trail) -> PathBuf {
        let asked = Instant::now();
        while let Some(place) = walk.step() {
            if !trail.contains_key(place.as_os_str()) {
                let Some(sight) = self.sight(&place, asked) else { break };
                trail.insert(place.clone().into(), sight);
            }
            let goes_on = match &trail[place.as_os_str()] {
                Sight::Link(contents) => walk.turn(contents).is_some(),
                Sight::Directory { .. } => !self.tree.holds(&place),
                _ => false,
            };
            if !goes_on {
                break;
            }
        }
        walk.at
    }

    /// Gives nothing if the console lacks the means to look, which says nothing about the path.
    fn sight(&self, path: &Path, asked: Instant) -> Option<Sight> {
        let mut examined = self.examine(path);
        if let Ok(Sight::Withheld) = examined {
            // A moved rank opens its inputs by their real paths, and follows no link to them.
            self.search_for_links(asked);
            examined = self.examine(path);
        }
        match examined {
            Ok(sight) => Some(sight),
            Err(error) => (!is_exhaustion(&error)).then(|| Sight::Error(error_number(error))),
        }
    }

    /// An automounter's directory, or a Lustre or ZFS one, may lead to more than it lists. Only a
    /// directory on its parent's file system is taken to be plain.
    fn name_set(&self, path: &Path, found: &File, metadata: &Metadata) -> Option<NameSet> {
        if path.parent()?.metadata().ok()?.dev() != metadata.dev() || self.tree.is_secret(path) {
            return None;
        }
        let stat = Stat::from(metadata);
        let mut known = self.outside.name_sets.lock().unwrap();
        if let Some((_, names)) =
            known.get(path).filter(|(then, _)| then.version() == stat.version())
        {
            return names.clone();
        }
        let entries = path_of(found).read_dir().ok()?.take(NAME_SET_MAX + 1);
        let names: Vec<_> =
            entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>().ok()?;
        let names = (names.len() <= NAME_SET_MAX).then(|| NameSet::of(names.into_iter()));
        if (SystemTime::UNIX_EPOCH + stat.changed).elapsed().is_ok_and(|age| age > CLOCK_STEP_MAX) {
            known.insert(path.to_owned(), (stat, names.clone()));
        }
        names
    }

    fn examine(&self, path: &Path) -> io::Result<Sight> {
        self.outside.system.note(path);
        let found = match (open_outside(path), path.parent().zip(path.file_name())) {
            // The node has a directory of its own on the way, where home has a link.
            (Err(error), Some((parent, name))) if error.raw_os_error() == Some(libc::ELOOP) => {
                return self.examine_alias(parent, name);
            }
            (found, _) => found?,
        };
        let metadata = found.metadata()?;
        if metadata.is_dir() {
            // A bind mount or an automounter can give a served directory a second name.
            let root = self.tree.root_like(&metadata).filter(|root| *root != path);
            let mut stat = Stat::from(&metadata);
            // Perl and Qt go by the mode, and not by `access`.
            if path.parent().is_some_and(|parent| parent == SESSIONS) {
                stat.mode &= !0o222;
            }
            let directory = Sight::Directory {
                stat,
                is_target: self.is_target(path),
                names: self.name_set(path, &found, &metadata),
                listing: None,
            };
            return Ok(root.map_or(directory, |root| Sight::Link(root.into())));
        }
        if metadata.is_symlink() {
            return self.examine_link(path, &found);
        }
        // It belongs to one session on this host, and libraries try it in case there is one.
        if metadata.file_type().is_socket() && path.starts_with(RUN) {
            return Err(Errno::NOENT.into());
        }
        if !metadata.is_file() || self.tree.is_secret(path) {
            return Ok(Sight::Withheld);
        }
        if let Some(code) = self.offer_code(path, &found, &metadata)? {
            return Ok(code);
        }
        Ok(match self.is_target(path) || self.is_installed(path, &metadata) {
            true => Sight::Target { output: metadata.modified()? > self.outside.began.1 },
            false => Sight::Withheld,
        })
    }

    fn examine_alias(&self, parent: &Path, name: &OsStr) -> io::Result<Sight> {
        // A link in the job's directories, or in `/proc`, may be a node's own or lead to a secret.
        let mut walk = Walk::from_root(parent);
        while let Some(place) = walk.step() {
            if self.tree.holds(&place) {
                return Err(Errno::NOENT.into());
            }
            let found = open_outside(&place)?;
            if found.metadata()?.is_symlink() {
                walk.turn(&link_contents(&found)?).ok_or(Errno::LOOP)?;
            }
        }
        let real = walk.at.join(name);
        open_outside(&real)?;
        Ok(Sight::Link(real.into()))
    }

    fn examine_link(&self, path: &Path, link: &File) -> io::Result<Sight> {
        if self.is_target(path) {
            self.follow(path);
        }
        let is_needed = |target: PathBuf| target.is_dir() || self.outside.code.is_shipped(&target);
        if self.tree.is_private(path) && !path.canonicalize().is_ok_and(is_needed) {
            return Ok(Sight::Withheld);
        }
        link_contents(link).map(Sight::Link)
    }

    /// A directory's names, if the node knows them all or may read them all. To leave some out would
    /// make them look absent.
    fn names(&self, path: &Path, own: &[OsString], position: u64) -> io::Result<Finding> {
        let found = self.open_or(path, Errno::NOENT)?;
        let metadata = found.metadata()?;
        let is_open = self.is_target(path)
            || self.is_installed(path, &metadata)
            || is_fixed(path) && is_public(path, &metadata);
        let own: HashSet<_> = own.iter().collect();
        let Answer::Entries { entries, more } = calls::list(&found, position)? else {
            return Err(Errno::IO.into());
        };
        let (mut names, next) = (Vec::new(), entries.last().map(|last| last.next).filter(|_| more));
        for Entry { name, kind, .. } in
            entries.into_iter().filter(|it| it.name != "." && it.name != "..")
        {
            if describes_machine(&path.join(&name)) {
                continue;
            }
            if !is_open && !own.contains(&name) && !self.is_named_anyway(&path.join(&name)) {
                return Err(self.refuse(path, Refusal::Unlisted));
            }
            let kind = kind & libc::S_IFMT;
            names.push((
                name,
                if matches!(kind, libc::S_IFDIR | libc::S_IFLNK) { kind } else { libc::S_IFREG },
            ));
        }
        Ok(Finding::Names(names, next))
    }

    /// The names in one of the system's directories, if anybody may list it.
    fn open_listing(&self, path: &Path) -> Option<Vec<(OsString, u32)>> {
        let is_open = is_system(path) && is_public(path, &path.metadata().ok()?);
        match is_open.then(|| self.names(path, &[], 0))? {
            Ok(Finding::Names(names, None)) => Some(names),
            _ => None,
        }
    }

    /// Whether it is served, is on the way to something that is, or is code that anybody can read.
    fn is_named_anyway(&self, path: &Path) -> bool {
        let is_public_program = || {
            let metadata = path.metadata().ok().filter(Metadata::is_file)?;
            Some(is_public(path, &metadata) && is_program(&File::open(path).ok()?))
        };
        self.tree.roots().any(|root| root.starts_with(path))
            || self.targets.lie_in(path)
            || self.outside.code.is_shipped(path)
            || !self.tree.is_private(path) && is_public_program() == Some(true)
    }
}

fn finding(trail: Trail, needed: Vec<PathBuf>) -> Finding {
    let sights = trail.into_iter().map(|(path, sight)| {
        let is_alterable = is_alterable(path.as_ref());
        (path, sight, is_alterable)
    });
    Finding::Trail {
        sights: sights.collect(),
        needed: needed.into_iter().map(Into::into).collect(),
    }
}

/// Whether this user could change what is at a path, or on the way to it.
fn is_alterable(path: &Path) -> bool {
    let is_open =
        |place: &Path| is_own(place) || rustix::fs::access(place, Access::WRITE_OK).is_ok();
    !is_system(path) && path.ancestors().any(is_open)
}

fn is_own(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| found.uid() == geteuid().as_raw())
}

fn may_give(group: u32) -> bool {
    let mut groups = getgroups().into_iter().flatten().chain([getegid()]);
    geteuid().is_root() || groups.any(|own| own.as_raw() == group)
}

fn open_outside(path: &Path) -> io::Result<File> {
    if is_under(path, &KERNEL) { Err(Errno::NOENT.into()) } else { open_plain(path) }
}

/// Python does as well without its compiled modules.
fn is_cache(path: &Path) -> bool {
    path.iter().any(|part| part == "__pycache__")
}
