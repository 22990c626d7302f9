//! Carries temporary files in the process's own memory.

mod restoring;

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsFd;

use rustix::fs::{self, FileType, Mode, OFlags, RawDir, Stat};

use super::journal::{self, Deed};
use super::ledger::{self, Entry, Records};
use super::own_disk::OwnDisk;
use super::roots::{self, Site};
use super::version::{Identity, Stamp, is_older_than_process};
use super::{attributes, placing, sparse};
use crate::descriptors::{self, Descriptor};
use crate::list::List;
use crate::procfs::{self, DELETED};
use crate::shared::sys::{Attempt, PAGE};
use crate::shared::text::{Failure, PathText, failure};

/// Files that a rank has only read, such as those that a job script staged, follow it up to this much. Every
/// snapshot holds them again, and most are not read twice.
pub const INPUT_BYTES_MAX: u64 = 64 << 20;

struct Name {
    is_carried: bool,
    /// It follows, but in the image of a rank that it is shared with.
    is_anothers: bool,
    is_unplaced: Cell<bool>,
    /// These are parts of the byte store.
    path: Range<usize>,
    content: Range<usize>,
    attributes: Range<usize>,
    identity: Range<usize>,
    /// The path of an earlier name of the same file.
    same_as: Option<Range<usize>>,
    entry: Entry,
    status: Stat,
    /// See [`placing::own_from`].
    own_from: usize,
    /// Where an input was found. An offered one keeps that through all moves.
    site: Option<Site>,
    /// Where this image has read it.
    source: Option<Site>,
}

impl Name {
    fn is_written(&self) -> bool {
        self.entry <= Entry::Written
    }

    /// Fortran opens its inputs for writing, and that alone does not count.
    fn is_output(&self) -> bool {
        self.is_written() && !(kind(&self.status).is_file() && is_older_than_process(&self.status))
    }

    /// Only the keeper can show a group that the process's user namespace lacks.
    fn take_group(&mut self, watched: rustix::io::Result<Stat>) {
        if let Ok(watched) = watched {
            self.status.st_gid = watched.st_gid;
        }
    }
}

/// A regular file with one name, which is sure to follow.
pub struct LoneFile<'a> {
    pub path: &'a [u8],
    pub inode: (u64, u64),
    pub is_written: bool,
    pub stored_bytes: u64,
}

/// The temporary files that exist, in the order of their paths. Nothing here uses the heap.
pub struct TemporaryFiles {
    names: List<Name>,
    bytes: List<u8>,
    records: Records,
    pub own_disk: OwnDisk,
    is_restored: Cell<bool>,
    is_rolled_back: Cell<bool>,
}

impl TemporaryFiles {
    pub fn none() -> TemporaryFiles {
        TemporaryFiles {
            names: List::new(),
            bytes: List::new(),
            records: Records::NONE,
            own_disk: OwnDisk::NONE,
            is_restored: Cell::new(false),
            is_rolled_back: Cell::new(false),
        }
    }

    pub fn list() -> Result<TemporaryFiles, Failure> {
        let mut this = TemporaryFiles { records: Records::read()?, ..TemporaryFiles::none() };
        if !roots::are_known() {
            return Ok(this);
        }
        this.own_disk = OwnDisk::list(&this.records)?;
        // A thread may have been stopped between opening a file and reporting it.
        for descriptor in descriptors::list(&[])?.iter().filter(|each| each.writes()) {
            let path = Descriptor::path(descriptor).unwrap_or(PathText::EMPTY);
            if !path.bytes().ends_with(DELETED) && path.bytes().starts_with(b"/") {
                this.add(Entry::Written, path.bytes())?;
            }
        }
        let working = procfs::directory()?;
        this.add(Entry::Read, working.bytes())?;
        this.add_journal()?;
        this.records = Records::read()?;
        this.add_listed(&Records::read()?)?;
        this.choose_inputs(working.bytes())?;
        this.find_hard_links()?;
        Ok(this)
    }

    /// Adds what the keeper has seen, which covers programs that report nothing themselves.
    fn add_journal(&mut self) -> Result<(), Failure> {
        let mut outcome = Ok(());
        journal::each_here(|record, is_own| {
            if is_own && matches!(record.deed, Deed::Made | Deed::Changed) {
                outcome = outcome.and_then(|()| self.add_deed(record.deed, record.path));
            }
        })
        .or_cannot("list its temporary directories")?;
        outcome
    }

    /// The journal stays on its node, so the ledger takes note.
    fn add_deed(&mut self, deed: Deed, path: &[u8]) -> Result<(), Failure> {
        let known = self.names.len();
        self.add(Entry::Written, path)?;
        if self.names.len() > known {
            ledger::note(Entry::Written, path);
        } else if deed == Deed::Changed {
            ledger::note(Entry::Removed, path);
        }
        Ok(())
    }

    /// Adds the names in `records`, and puts all in order.
    fn add_listed(&mut self, records: &Records) -> Result<(), Failure> {
        let records = records.distinct()?;
        for record in records.iter() {
            let kinds = [Entry::Tree, Entry::Written, Entry::Read];
            if let Some(entry) = kinds.into_iter().find(|&entry| entry as u8 == record[0]) {
                self.add(entry, &record[1..])?;
            } else if let Some((site, path)) = Entry::Offered.of(record).and_then(Site::split) {
                self.add_offered(site, path, &records)?;
            }
        }
        let mut next = 0;
        while let Some(name) = self.names.get(next) {
            if name.entry == Entry::Tree && kind(&name.status).is_dir() {
                self.add_children(&PathText::from_bytes(&self.bytes[name.path.clone()]))?;
            }
            next += 1;
        }
        let TemporaryFiles { names, bytes, .. } = self;
        names.sort_unstable_by_key(|name| (&bytes[name.path.clone()], name.entry));
        names.dedup_by(|one, other| bytes[one.path.clone()] == bytes[other.path.clone()]);
        Ok(())
    }

    /// Away from its site, a file under this name may be a stranger's.
    fn add_offered(&mut self, site: Site, path: &[u8], records: &[&[u8]]) -> Result<(), Failure> {
        let status = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str());
        let is_copy = |status| is_listed(records, Entry::Input, Stamp::of(&status).bytes(), path);
        let known = self.names.len();
        let is_unlike = |found: Identity| is_listed(records, Entry::Unlike, found.bytes(), path);
        if status.is_ok_and(is_copy) && !Identity::at(path).is_some_and(is_unlike)
            || Site::around(path) == Some(site)
        {
            self.add(Entry::Offered, path)?;
        }
        self.names[known..].iter_mut().for_each(|name| name.site = Some(site));
        Ok(())
    }

    /// A private file may be a key, such as a Kerberos ticket, and stays where it is.
    fn choose_inputs(&mut self, working_directory: &[u8]) -> Result<(), Failure> {
        let (mut room, records) = (INPUT_BYTES_MAX, self.records.distinct()?);
        for name in self.names.iter_mut().filter(|name| !name.is_carried) {
            let is_private = !Mode::from_raw_mode(name.status.st_mode)
                .intersects(Mode::RGRP | Mode::ROTH)
                || is_listed(&records, Entry::Withheld, b"", &self.bytes[name.path.clone()]);
            let left = room.checked_sub(name.status.st_size as u64);
            let is_wanted =
                name.entry == Entry::Offered || self.bytes[name.path.clone()] == *working_directory;
            // It has another name, and has not been used. A copy would be parted from that without a word.
            let is_linked = name.entry == Entry::Offered
                && kind(&name.status).is_file()
                && name.status.st_nlink > 1;
            let is_input = kind(&name.status).is_file() || kind(&name.status).is_symlink();
            let may_follow = !is_linked && (is_wanted || is_input && !is_private);
            if let Some(left) = left.filter(|_| may_follow) {
                (name.is_carried, room) = (true, left);
                name.site = name.site.or_else(|| Site::around(&self.bytes[name.path.clone()]));
            }
        }
        Ok(())
    }

    fn add(&mut self, entry: Entry, path: &[u8]) -> Result<(), Failure> {
        if !roots::contain(path) || placing::lies_behind_link(path) {
            return Ok(());
        }
        let Ok(status) = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str())
        else {
            return Ok(());
        };
        use FileType::{Directory, Fifo, RegularFile, Symlink};
        if matches!(kind(&status), RegularFile | Directory | Symlink | Fifo) {
            let path = self.bytes.extend(path)?;
            self.names.push(Name {
                is_carried: entry <= Entry::Written,
                is_anothers: false,
                is_unplaced: Cell::new(false),
                site: None,
                source: None,
                path,
                content: 0..0,
                attributes: 0..0,
                identity: 0..0,
                own_from: 0,
                same_as: None,
                entry,
                status,
            })?;
        }
        Ok(())
    }

    fn add_children(&mut self, path: &PathText) -> Result<(), Failure> {
        let how = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let Ok(directory) = fs::open(path.as_c_str(), how, Mode::empty()) else { return Ok(()) };
        let mut buffer = [MaybeUninit::uninit(); PAGE];
        let mut children = RawDir::new(&directory, &mut buffer);
        while let Some(child) = children.next() {
            let child = child.or_cannot(format_args!("list {path}"))?;
            let (name, mut whole) = (child.file_name().to_bytes(), *path);
            if !matches!(name, b"." | b"..") {
                whole.push(b"/");
                whole.push(name);
                self.add(Entry::Tree, whole.bytes())?;
            }
        }
        Ok(())
    }

    fn carried(&self) -> impl DoubleEndedIterator<Item = &Name> {
        self.names.iter().filter(|name| name.is_carried)
    }

    /// Whether an image holds the file or directory at this path, and is sure to put it in place.
    pub fn carries(&self, path: &[u8]) -> bool {
        self.find(path).is_some_and(|name| name.is_carried && name.entry != Entry::Offered)
    }

    /// Whether a path is temporary, and not in this list. A running process may just have renamed or removed it.
    pub fn misses(&self, path: &[u8]) -> bool {
        roots::contain(path) && self.find(path).is_none()
    }

    fn find(&self, path: &[u8]) -> Option<&Name> {
        self.place_of(path).map(|at| &self.names[at])
    }

    fn place_of(&self, path: &[u8]) -> Option<usize> {
        self.names.binary_search_by_key(&path, |name| &self.bytes[name.path.clone()]).ok()
    }

    pub fn lone_files(&self) -> impl Iterator<Item = LoneFile<'_>> {
        let is_lone = |name: &&Name| kind(&name.status).is_file() && name.status.st_nlink == 1;
        self.carried().filter(|name| name.entry != Entry::Offered).filter(is_lone).map(|name| {
            LoneFile {
                path: &self.bytes[name.path.clone()],
                inode: (name.status.st_dev, name.status.st_ino),
                is_written: name.is_written(),
                stored_bytes: sparse::stored_bytes(&name.status),
            }
        })
    }

    /// Leaves it to another rank to read this file and to put it in place.
    pub fn leave_to_carrier(&mut self, inode: (u64, u64)) {
        let is_it = |name: &&mut Name| (name.status.st_dev, name.status.st_ino) == inode;
        self.names.iter_mut().filter(is_it).for_each(|name| name.is_anothers = true);
    }

    pub fn carried_bytes(&self) -> u64 {
        self.carried().map(|name| sparse::stored_bytes(&name.status)).sum()
    }

    /// Each file, link and named pipe that the process has used, and whether the process has written it.
    pub fn files(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let files = self.names.iter().filter(|name| !kind(&name.status).is_dir());
        let used = files.filter(|name| name.entry != Entry::Offered);
        used.map(|name| (&self.bytes[name.path.clone()], name.is_output()))
    }

    /// The device and inode numbers of the files and directories that the process has made or changed.
    pub fn outputs(&self) -> impl Iterator<Item = (u64, u64)> {
        let outputs = self.names.iter().filter(|name| name.is_output());
        outputs.map(|name| (name.status.st_dev, name.status.st_ino))
    }

    pub fn has_written(&self, path: &[u8]) -> bool {
        self.find(path).is_some_and(Name::is_written)
    }

    /// Visits each named pipe elsewhere that the process has used, and says whether that has made it. What such a pipe
    /// carries stays on one node.
    pub fn each_pipe(&self, mut visit: impl FnMut(&[u8], bool)) -> Result<(), Failure> {
        let is_pipe = |path| {
            // In a cloud, a look at a path that is not served would count as the program's, and fail the job.
            if crate::has_moved() && !crate::identity::is_in_job(path) {
                return true;
            }
            let status = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str());
            status.is_ok_and(|status| kind(&status) == FileType::Fifo)
        };
        let records = self.records.distinct()?;
        for record in records.iter() {
            if let Some(path) = Entry::PipeRead.of(record).or(Entry::PipeWritten.of(record)) {
                visit(path, is_listed(&records, Entry::PipeMade, b"", path) && is_pipe(path));
            }
        }
        Ok(())
    }

    /// Notes in the ledger how the files stand. Call this before the ledger's descriptor is saved.
    pub fn note_versions(&mut self) -> Result<(), Failure> {
        for name in self.names.iter_mut().filter(|name| name.is_carried) {
            let path = PathText::from_bytes(&self.bytes[name.path.clone()]);
            name.source = Site::around(path.bytes());
            let entry = if name.is_written() { Entry::Version } else { Entry::Input };
            ledger::append(entry, &[Stamp::of(&name.status).bytes(), path.bytes()])?;
            if let Some(identity) = Identity::at(path.bytes()) {
                ledger::append(Entry::Identity, &[identity.bytes(), path.bytes()])?;
                name.identity = self.bytes.extend(identity.bytes())?;
            }
        }
        // A restore must know these very files, and comes before the ledger has a descriptor again.
        Records::read().map(|records| self.records = records)
    }

    /// The device and inode numbers of the files that are sure to follow, by their paths.
    pub fn identities(&self) -> impl Iterator<Item = (&[u8], (u64, u64), FileType)> {
        self.carried().filter(|name| name.entry != Entry::Offered).map(|name| {
            let status = &name.status;
            (&self.bytes[name.path.clone()], (status.st_dev, status.st_ino), kind(status))
        })
    }

    fn find_hard_links(&mut self) -> Result<(), Failure> {
        let mut linked = List::new();
        for (at, Name { status, is_carried, entry, .. }) in self.names.iter().enumerate() {
            if *is_carried
                && *entry != Entry::Offered
                && !kind(status).is_dir()
                && status.st_nlink > 1
            {
                linked.push(((status.st_dev, status.st_ino), at))?;
            }
        }
        linked.sort_unstable();
        for names in linked.chunk_by(|one, other| one.0 == other.0) {
            for pair in names.windows(2) {
                self.names[pair[1].1].same_as = Some(self.names[pair[0].1].path.clone());
            }
            self.require_links(&self.names[names[0].1], names.len())?;
        }
        Ok(())
    }

    /// A copy would part a file from any name that does not travel with it.
    fn require_links(&self, name: &Name, carried: usize) -> Result<(), Failure> {
        let path = PathText::from_bytes(&self.bytes[name.path.clone()]);
        // The keeper answers this call, and leaves out the links that the undo journal keeps.
        let links = fs::lstat(path.as_c_str()).map_or(0, |status| status.st_nlink as usize);
        if links > carried {
            return Err(failure!(
                "its temporary file {path} has a hard link that cannot follow it"
            ));
        }
        Ok(())
    }

    /// Reads what the files hold. No other thread may run.
    pub fn read_contents(&mut self) -> Result<(), Failure> {
        for name in self.names.iter_mut().filter(|name| name.is_carried && !name.is_anothers) {
            let path = PathText::from_bytes(&self.bytes[name.path.clone()]);
            name.own_from = placing::own_from(path.bytes());
            let mut marked = PathText::from_bytes(super::FOR_IMAGE);
            marked.push(path.bytes());
            match attributes::save(marked.as_c_str(), &mut self.bytes) {
                Err(_) if name.entry == Entry::Offered => name.is_carried = false,
                attributes => name.attributes = attributes?,
            }
            if kind(&name.status).is_dir() && name.is_written() {
                name.take_group(fs::lstat(marked.as_c_str()));
            } else if kind(&name.status).is_file() || kind(&name.status).is_symlink() {
                name.content = self.bytes.grow(name.status.st_size as usize)?;
                let content = &mut self.bytes[name.content.clone()];
                let read = if kind(&name.status).is_symlink() {
                    causeway_watch::read_link_unwatched(path.as_c_str(), content)
                        .map_err(Into::into)
                } else {
                    let how = OFlags::RDONLY | OFlags::CLOEXEC;
                    let file = fs::open(marked.as_c_str(), how, Mode::empty()).map_err(Into::into);
                    file.and_then(|file| {
                        name.take_group(fs::fstat(&file));
                        sparse::read(file.as_fd(), content)
                    })
                };
                // An offered file may be another process's, and may just have gone.
                if name.entry == Entry::Offered && read != Ok(name.content.len()) {
                    name.is_carried = false;
                    continue;
                }
                read.or_cannot(format_args!("read its temporary file {path}"))?;
            }
        }
        Ok(())
    }
}

/// `records` must be sorted.
fn is_listed(records: &[&[u8]], entry: Entry, stamp: &[u8], path: &[u8]) -> bool {
    let mut record = PathText::from_bytes(&[entry as u8]);
    record.push(stamp);
    record.push(path);
    records.binary_search(&record.bytes()).is_ok()
}

pub fn kind(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}
