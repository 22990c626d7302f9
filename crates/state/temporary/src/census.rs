//! The agent's part: listing what a node's temporary directories hold, for the ranks that may leave them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use causeway_checkpoint::temporary::{
    Entry, Gate, INPUT_BYTES_MAX, LEDGER_NAME, Site, own_disk_path,
};

use crate::counted::{Counted, Kind, PathHash, links, seal, version};
use crate::inventory::Inventory;
use crate::journal::{is_users, may_leave_node};
use crate::{DiskList, Journal, Origin};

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

    /// Has the rank wait at its next stop, before it reads its temporary files.
    pub fn close_gate(self) -> io::Result<Gate> {
        Gate::close(self.0.into())
    }

    /// Whether the rank and its commands have made the named pipe at this path, and have opened both its ends.
    pub fn has_own_pipe(mut self, path: &Path) -> io::Result<bool> {
        let bytes = self.lock_and_read()?;
        let lists =
            |entry: Entry| records(&bytes).any(|it| entry.of(it).map(path_of) == Some(path));
        Ok([Entry::PipeMade, Entry::PipeRead, Entry::PipeWritten].into_iter().all(lists))
    }

    /// When its rank began, by the clock that gives files their times.
    pub fn birth(&self) -> Option<SystemTime> {
        self.0.metadata().ok()?.created().ok()
    }

    /// Known once the rank has been copied, or is about to be.
    pub fn origin(mut self) -> io::Result<Option<Origin>> {
        Ok(records(&self.lock_and_read()?).find_map(Origin::parse))
    }

    /// What may follow the rank, though it has not written it.
    pub(crate) fn inputs(mut self) -> io::Result<BTreeSet<PathBuf>> {
        let bytes = self.lock_and_read()?;
        let input = |record| Entry::Read.of(record).or(offered_path(record));
        Ok(records(&bytes).filter_map(input).map(|path| path_of(path).into()).collect())
    }

    /// Keeps these inputs from following the rank.
    pub fn withhold(mut self, paths: &BTreeSet<PathBuf>) -> io::Result<()> {
        let bytes = self.lock_and_read()?;
        let stays =
            |record: &&[u8]| offered_path(record).is_none_or(|it| !paths.contains(path_of(it)));
        let withheld = paths.iter().map(|path| record(Entry::Withheld, b"", path));
        self.replace(records(&bytes).filter(stays).map(Vec::from).chain(withheld))
    }

    pub(crate) fn add(mut self, record: &[u8]) -> io::Result<()> {
        debug_assert!(!record.contains(&0), "a zero would split the record");
        let length = self.lock_and_read()?.len();
        self.0.write_all_at(&[record, b"\0"].concat(), length as u64)
    }

    fn replace(&self, records: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
        let bytes: Vec<u8> = records.into_iter().flat_map(|it| it.into_iter().chain([0])).collect();
        self.0.write_all_at(&bytes, 0)?;
        self.0.set_len(bytes.len() as u64)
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

fn record(entry: Entry, prefix: &[u8], path: &Path) -> Vec<u8> {
    [&[entry as u8], prefix, path.as_os_str().as_bytes()].concat()
}

fn offered_path(record: &[u8]) -> Option<&[u8]> {
    Some(Site::split(Entry::Offered.of(record)?)?.1)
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
    /// The inputs that ranks have read, and that may not leave this node.
    withheld: HashSet<PathBuf>,
    /// Whether any rank has written here, also what has gone since.
    pub has_been_written: bool,
    /// The ledgers' records of what ranks have written on the node's own disk. Any of them may look for that.
    pub own_disk: BTreeMap<Vec<u8>, PathBuf>,
    /// The record of an [`Inventory`]. It goes to the ranks that began on this node.
    pub inventory: Option<Vec<u8>>,
}

/// Who has written what, as far as ledgers and the journal tell.
#[derive(Default)]
struct Writers {
    of_names: HashMap<PathBuf, Vec<u32>>,
    of_trees: HashMap<PathBuf, Vec<u32>>,
    /// What the members here have read.
    inputs: HashSet<PathBuf>,
    /// See [`Census::own_disk`].
    own_disk: HashSet<Vec<u8>>,
}

impl Writers {
    fn gather(
        journal: &Journal,
        ledgers: Vec<(u32, Ledger)>,
        began: Option<SystemTime>,
    ) -> io::Result<Self> {
        let mut this = Self::default();
        let mut texts = journal.departure_log().kept_ledgers();
        for (member, mut ledger) in ledgers {
            let text = ledger.lock_and_read()?;
            this.own_disk
                .extend(records(&text).filter(|it| Entry::OwnDisk.of(it).is_some()).map(Vec::from));
            texts.push((member, text));
        }
        for (member, text) in texts {
            for record in records(&text) {
                this.inputs.extend(Entry::Read.of(record).map(|path| path_of(path).into()));
                let written = Entry::Written.of(record).map(|path| (&mut this.of_names, path));
                let tree = Entry::Tree.of(record).map(|path| (&mut this.of_trees, path));
                if let Some((writers, path)) = written.or(tree) {
                    writers.entry(path_of(path).into()).or_default().push(member);
                }
            }
        }
        this.of_names.retain(|path, _| !journal.layout.is_untouched(path, began));
        journal.each(|record| {
            if journal.is_ranks(&record, path_of(record.path)) {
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
    /// `ledgers` are those of the job's members on this node. A file that `is_secret` follows no rank, unless that
    /// has written it. It is asked with the file's path, and with where this process finds that.
    pub fn take(
        journal: &Journal,
        disks: &DiskList,
        ledgers: impl Fn() -> Vec<(u32, Ledger)>,
        began: Option<SystemTime>,
        is_secret: impl Fn(&Path, &Path) -> bool,
    ) -> io::Result<Self> {
        let (mut this, writers) = (Self::default(), Writers::gather(journal, ledgers(), began)?);
        for (root, site) in journal.layout.sites() {
            this.sites.push(site);
            this.walk(journal, (root.as_ref(), site), &writers);
        }
        // The ranks run on, and what they have made meanwhile must not pass for staged.
        let later = Writers::gather(journal, ledgers(), began)?;
        let with_path = |it: &Vec<u8>| Some((it.clone(), path_of(own_disk_path(it)?).into()));
        let listed = disks.all(Entry::OwnDisk)?;
        this.own_disk.extend(later.own_disk.iter().chain(&listed).filter_map(with_path));
        for name in this.names.iter_mut().filter(|name| name.writers.is_empty()) {
            name.writers = later.of(&name.path);
            name.counted.is_written = !name.writers.is_empty();
            name.offered_bytes.take_if(|_| name.counted.is_written);
        }
        this.names.retain(|name| journal.layout.reach(&name.path).symlink_metadata().is_ok());
        let is_secret = |path: &Path| is_secret(path, &journal.layout.reach(path));
        // A rank is offered the first that fit, so no others need be searched.
        let (mut bytes_left, mut names_left) = (OFFERED_BYTES_MAX, OFFERED_NAMES_MAX);
        for name in &mut this.names {
            let left = name.offered_bytes.and_then(|bytes| bytes_left.checked_sub(bytes));
            match left.filter(|_| names_left > 0 && !is_secret(&name.path)) {
                Some(left) => (bytes_left, names_left) = (left, names_left - 1),
                None => name.offered_bytes = None,
            }
        }
        let may_follow = |path: &Path| {
            journal
                .layout
                .reach(path)
                .symlink_metadata()
                .is_ok_and(|it| it.len() <= INPUT_BYTES_MAX)
        };
        this.has_been_written = !writers.of_names.is_empty() || !writers.of_trees.is_empty();
        this.withheld = writers.inputs;
        this.withheld.retain(|path| may_follow(path) && is_secret(path));
        Ok(this)
    }

    fn walk(&mut self, journal: &Journal, (root, site): (&Path, Site), writers: &Writers) {
        let (directories, reach) =
            (&journal.layout.directories, |path: &Path| journal.layout.reach(path));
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
    /// `origin` is this node, if the member began here and has never been restored.
    pub fn enter(
        &self,
        (member, mut ledger): (u32, Ledger),
        origin: Option<&Origin>,
        disks: &DiskList,
        comes_along: impl Fn(u32) -> bool,
    ) -> io::Result<()> {
        let old = ledger.lock_and_read()?;
        let is_first_node = origin.is_some() || records(&old).any(Inventory::describes_this_node);
        let inventory = self.inventory.as_ref().filter(|_| is_first_node);
        let origin = origin.cloned().or_else(|| records(&old).find_map(Origin::parse));
        let is_outdated = |record: &[u8]| {
            let tagged = Entry::Counted.of(record).or(Entry::Offered.of(record));
            Entry::Origin.of(record).or(Entry::Withheld.of(record)).is_some()
                || inventory.is_some() && Entry::Inventory.of(record).is_some()
                || tagged.and_then(Site::split).is_some_and(|(site, _)| self.sites.contains(&site))
        };
        let mut new: HashSet<_> =
            records(&old).filter(|record| !is_outdated(record)).map(Vec::from).collect();
        for name in &self.names {
            let is_carried = name.writers.iter().any(|&it| it == member || comes_along(it));
            // What another node had by itself is nothing that the rank would have found at its first.
            let is_origin = origin.as_ref().is_some_and(|it| it.has_site(name.counted.site));
            // The table knows of the files that ranks have written.
            let is_claimed = name.counted.is_written && !name.counted.kind.is_directory();
            if is_carried || is_claimed || !is_origin {
                continue;
            }
            new.insert(name.counted.record());
            if name.offered_bytes.is_some() {
                new.insert(record(Entry::Offered, name.counted.site.bytes(), &name.path));
            }
        }
        new.extend(self.withheld.iter().map(|path| record(Entry::Withheld, b"", path)));
        new.extend(self.own_disk.keys().cloned());
        new.extend(disks.all(Entry::OtherDisk)?);
        new.extend(inventory.cloned());
        new.extend(origin.map(|origin| origin.record()));
        ledger.replace(new)
    }
}

/// Nothing, if the directory cannot be read or is too large.
pub fn list(directory: &Path) -> Option<Vec<fs::DirEntry>> {
    let entries = directory.read_dir().ok()?.take(NAMES_IN_ONE_MAX + 1);
    entries.collect::<io::Result<Vec<_>>>().ok().filter(|all| all.len() <= NAMES_IN_ONE_MAX)
}

impl Name {
    fn new(site: Site, path: PathBuf, status: &Metadata, writers: Vec<u32>, is_jobs: bool) -> Self {
        let (kind, version) = match status.is_dir() {
            true => (Kind::UncountedDirectory, status.mode().into()),
            false => (Kind::File, version(status)),
        };
        let is_offered = is_jobs
            && !status.file_type().is_socket()
            && writers.is_empty()
            && may_leave_node(status);
        let (name, parent) = (PathHash::of(&path), PathHash::of(path.parent().unwrap_or(&path)));
        Self {
            path,
            counted: Counted {
                site,
                kind,
                is_users: is_users(status),
                is_written: !writers.is_empty(),
                name,
                parent,
                version,
                links: links(status),
                seal: seal(status),
            },
            writers,
            offered_bytes: is_offered.then(|| status.size()),
        }
    }
}
