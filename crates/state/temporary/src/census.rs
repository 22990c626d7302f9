//! The agent's part: listing what a node's temporary directories hold, for the ranks that may leave them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, Entry, LEDGER_NAME, Site};

use crate::counted::{Counted, Kind, PathHash, version};
use crate::{Directories, Journal};

/// Each name costs a look, and 70 bytes in every image. No directory is opened once so many are counted in one
/// that the job names, or in a common one, where most are other jobs'.
const NAMES_IN_NAMED_MAX: usize = 8192;
const NAMES_IN_COMMON_MAX: usize = 512;

/// A directory with more is not counted at all.
const NAMES_IN_ONE_MAX: usize = 16_384;

/// What no rank has used yet follows each rank up to this much. Every snapshot holds it again for each.
const OFFERED_BYTES_MAX: u64 = 8 << 20;
const OFFERED_NAMES_MAX: usize = 256;

/// A running rank's list of its temporary files.
pub struct Ledger(File);

impl Ledger {
    pub fn of(pid: u32) -> Option<Self> {
        let name = format!("/memfd:{LEDGER_NAME} (deleted)");
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
        let is_ledger = |it: &fs::DirEntry| fs::read_link(it.path()).is_ok_and(|to| *to == *name);
        let path = descriptors.find(is_ledger)?.path();
        File::options().read(true).write(true).open(path).ok().map(Self)
    }

    /// The lock lasts until this is dropped.
    pub(crate) fn lock_and_read(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.0.lock()?;
        self.0.rewind()?;
        self.0.read_to_end(&mut bytes).map(|_| bytes)
    }
}

pub fn records(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split(|&byte| byte == 0).filter(|record| !record.is_empty())
}

pub fn path_of(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

struct Name {
    path: PathBuf,
    counted: Counted,
    /// The members that have written it.
    writers: Vec<u32>,
    /// Its size, if it may follow a rank that has not used it.
    offered_bytes: Option<u64>,
}

/// The names in a node's temporary directories at one moment, outer ones first.
#[derive(Default)]
pub struct Census {
    sites: Vec<Site>,
    names: Vec<Name>,
}

/// Who has written what, as far as ledgers and the journal tell.
#[derive(Default)]
struct Writers {
    of_names: HashMap<PathBuf, Vec<u32>>,
    of_trees: HashMap<PathBuf, Vec<u32>>,
}

impl Writers {
    fn gather(directories: &Directories, ledgers: Vec<(u32, Ledger)>) -> io::Result<Self> {
        let (mut this, journal) = (Self::default(), Journal::new(directories.clone()));
        let mut texts = journal.kept_ledgers();
        for (member, mut ledger) in ledgers {
            texts.push((member, ledger.lock_and_read()?));
        }
        for (member, text) in texts {
            for record in records(&text) {
                let written = Entry::Written.of(record).map(|path| (&mut this.of_names, path));
                let tree = Entry::Tree.of(record).map(|path| (&mut this.of_trees, path));
                if let Some((writers, path)) = written.or(tree) {
                    writers.entry(path_of(path).into()).or_default().push(member);
                }
            }
        }
        journal.each(|record| {
            if record.deed != Deed::Placed {
                this.of_names.entry(path_of(record.path).into()).or_default().push(record.member);
            }
        });
        Ok(this)
    }

    fn of(&self, path: &Path) -> Vec<u32> {
        let trees = path.ancestors().filter_map(|tree| self.of_trees.get(tree));
        self.of_names.get(path).into_iter().chain(trees).flatten().copied().collect()
    }
}

impl Census {
    /// `ledgers` are those of the job's members on this node. A directory that was made for the job is found
    /// under `ranks_root`.
    pub fn take(
        directories: &Directories,
        ledgers: Vec<(u32, Ledger)>,
        ranks_root: &Path,
    ) -> io::Result<Self> {
        let (mut this, writers) = (Self::default(), Writers::gather(directories, ledgers)?);
        // With `--scratch /` the user has said that each node's own files will do.
        for root in directories.roots().filter(|root| root.parent().is_some()) {
            let base = if root.is_dir() { Path::new("/") } else { ranks_root };
            let reach = |path: &Path| base.join(path.strip_prefix("/").unwrap_or(path));
            if let Some(site) = Site::of(reach(root).as_os_str().as_bytes()) {
                this.sites.push(site);
                this.walk(directories, (root, site), &writers, reach);
            }
        }
        Ok(this)
    }

    fn walk(
        &mut self,
        directories: &Directories,
        (root, site): (&Path, Site),
        writers: &Writers,
        reach: impl Fn(&Path) -> PathBuf,
    ) {
        let Ok(status) = reach(root).metadata() else { return };
        let is_named = directories.named.iter().any(|named| named == root);
        let first = self.names.len();
        let end = first + if is_named { NAMES_IN_NAMED_MAX } else { NAMES_IN_COMMON_MAX };
        self.names.push(Name::new(site, root.into(), &status, Vec::new(), false));
        // With each directory goes whether it is the job's own, so that what it holds is meant for the job.
        let mut unopened = VecDeque::from([(first, is_named)]);
        while let Some((at, is_jobs)) = unopened.pop_front() {
            let directory = self.names[at].path.clone();
            let has_room = self.names.len() < end || !self.names[at].writers.is_empty();
            let Some(entries) = has_room.then(|| list(&reach(&directory))).flatten() else {
                continue;
            };
            self.names[at].counted.kind = Kind::Directory;
            for entry in entries {
                let path = directory.join(entry.file_name());
                let Ok(status) = entry.metadata() else { continue };
                if directories.root_of(&path) == Some(root) {
                    let name = Name::new(site, path.clone(), &status, writers.of(&path), is_jobs);
                    if status.is_dir() && name.counted.is_users {
                        unopened.push_back((self.names.len(), is_jobs || !name.writers.is_empty()));
                    }
                    self.names.push(name);
                }
            }
        }
    }

    /// Puts into a member's ledger what it would leave behind, and what is to follow it unasked, in the place of
    /// what an earlier census here said. The files of members for which `comes_along` holds are neither.
    pub fn enter(
        &self,
        (member, mut ledger): (u32, Ledger),
        has_moved: bool,
        comes_along: impl Fn(u32) -> bool,
    ) -> io::Result<()> {
        let old = ledger.lock_and_read()?;
        let earlier = records(&old).filter_map(Counted::parse).filter(|it| it.kind == Kind::Origin);
        let origins: Vec<_> =
            if has_moved { earlier.map(|it| it.site).collect() } else { self.sites.clone() };
        let is_outdated = |record: &[u8]| {
            let tagged = Entry::Counted.of(record).or(Entry::Offered.of(record));
            tagged.and_then(Site::split).is_some_and(|(site, _)| self.sites.contains(&site))
        };
        let mut new: HashSet<_> =
            records(&old).filter(|record| !is_outdated(record)).map(Vec::from).collect();
        let (mut bytes_left, mut names_left) = (OFFERED_BYTES_MAX, OFFERED_NAMES_MAX);
        for name in &self.names {
            let is_carried = name.writers.iter().any(|&it| it == member || comes_along(it));
            // What another node had by itself is nothing that the rank would have found at its first.
            let is_origin = origins.contains(&name.counted.site);
            if is_carried || !is_origin && name.writers.is_empty() {
                continue;
            }
            new.insert(name.counted.record());
            let left = name.offered_bytes.and_then(|bytes| bytes_left.checked_sub(bytes));
            if let Some(left) = left.filter(|_| names_left > 0) {
                (bytes_left, names_left) = (left, names_left - 1);
                let path = name.path.as_os_str().as_bytes();
                new.insert([&[Entry::Offered as u8], name.counted.site.bytes(), path].concat());
            }
        }
        let origins = origins.into_iter().filter(|site| self.sites.contains(site));
        new.extend(origins.map(|site| {
            let (name, parent) = (PathHash(0), PathHash(0));
            Counted { site, kind: Kind::Origin, is_users: false, name, parent, version: 0 }.record()
        }));
        let bytes: Vec<u8> = new.into_iter().flat_map(|it| it.into_iter().chain([0])).collect();
        ledger.0.write_all_at(&bytes, 0)?;
        ledger.0.set_len(bytes.len() as u64)
    }
}

/// Nothing, if the directory cannot be read or is too large.
fn list(directory: &Path) -> Option<Vec<fs::DirEntry>> {
    let entries = directory.read_dir().ok()?.take(NAMES_IN_ONE_MAX + 1);
    entries.collect::<io::Result<Vec<_>>>().ok().filter(|all| all.len() <= NAMES_IN_ONE_MAX)
}

impl Name {
    fn new(site: Site, path: PathBuf, status: &Metadata, writers: Vec<u32>, is_jobs: bool) -> Self {
        let is_users = status.uid() == rustix::process::geteuid().as_raw();
        let (kind, version) = match status.is_dir() {
            true => (Kind::UncountedDirectory, status.mode().into()),
            false if writers.is_empty() => (Kind::File, version(status)),
            false => (Kind::NeighboursFile, 0),
        };
        // A private file may be a key, such as a Kerberos ticket.
        let is_private = status.is_file() && status.mode() & 0o044 == 0;
        let is_offered = is_jobs
            && !status.file_type().is_socket()
            && is_users
            && writers.is_empty()
            && !is_private;
        let (name, parent) = (PathHash::of(&path), PathHash::of(path.parent().unwrap_or(&path)));
        Self {
            path,
            counted: Counted { site, kind, is_users, name, parent, version },
            writers,
            offered_bytes: is_offered.then(|| status.size()),
        }
    }
}
