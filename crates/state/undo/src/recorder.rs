//! A writer's side: saving the old state before each change.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use causeway_watch::{Call, Edit, Found, Stores};
use causeway_wire::Timeline;
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::disk::{self, Draft, Entry};
use crate::interval::Interval;
use crate::ledger::{Ledger, Tally};
use crate::record::{BLOCK_BYTES, FileId, Key, Shape, Volumes, Was};
use crate::store::{NOTICE_AGE_MAX, Notice, Store, is_store};

/// Past this many names and files a writer forgets what it has saved, and asks the store again.
const REMEMBERED_MAX: usize = 1 << 16;

/// Which of a host's files a rollback is to undo. All paths are canonical.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Places {
    /// The name of the job's store in each of its directories.
    pub store: String,
    /// The job's directories that this host reaches directly.
    pub roots: Vec<OsString>,
    /// Directories that others see to: those that home serves, and the node's temporary ones.
    pub exempt: Vec<OsString>,
    /// The console's kernel. Of other files on a local disk, the console can reach only that one's.
    pub boot_id: String,
}

impl Places {
    pub fn stores(&self) -> Stores {
        Stores(self.roots.iter().map(|root| Path::new(root).join(&self.store)).collect())
    }

    /// How long the innermost of these places around `name` is.
    fn depth(places: &[OsString], name: &Path) -> Option<usize> {
        places.iter().filter(|place| name.starts_with(place)).map(|place| place.len()).max()
    }

    fn exempts(&self, name: &Path) -> bool {
        Self::depth(&self.exempt, name) > Self::depth(&self.roots, name)
    }

    pub fn own_boot_id() -> String {
        std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
    }
}

/// Why a call must not simply go ahead.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The job has been rolled back, and this writer belongs to the past.
    Fenced,
    /// The call may run, but no rollback can pass over it, for this reason.
    Irreversible(String),
}

pub struct Recorder {
    places: Places,
    /// The file server has none: it refuses old timelines itself.
    timeline: Option<Timeline>,
    shelves: Vec<Shelf>,
}

/// One store, and what this writer has done in its open interval.
struct Shelf {
    store: Store,
    device: u64,
    is_local: bool,
    notice_file: Option<File>,
    notice: Option<Notice>,
    read_at: Option<Instant>,
    page: Option<Page>,
}

struct Page {
    interval: Interval,
    is_local: bool,
    ledger: Ledger,
    volumes: Volumes,
    names: HashMap<PathBuf, Was>,
    files: HashMap<Birth, Touched>,
}

/// A file's device, inode and time of birth. The last tells it from a deleted file that had its number.
type Birth = (u64, u64, i64, u32);

struct Touched {
    id: FileId,
    /// Its size when the interval began. Only bytes below that need saving.
    old_size: u64,
    saved_blocks: BTreeSet<u64>,
    slot: u64,
    tally: Tally,
}

fn birth(file: &Found) -> Birth {
    (file.device(), file.stat.stx_ino, file.stat.stx_btime.tv_sec, file.stat.stx_btime.tv_nsec)
}

fn irreversible(name: &Path) -> impl FnOnce(io::Error) -> Refusal {
    move |error| {
        Refusal::Irreversible(format!(
            "the old state of {} could not be saved: {error}",
            name.display()
        ))
    }
}

impl Recorder {
    pub fn new(places: Places, timeline: Option<Timeline>) -> Self {
        let shelf = |root: &OsString| Shelf {
            store: Store { directory: Path::new(root).join(&places.store) },
            device: Found::at(root.into()).map_or(0, |root| root.device()),
            is_local: disk::is_local(root.as_ref()),
            notice_file: None,
            notice: None,
            read_at: None,
            page: None,
        };
        Self { shelves: places.roots.iter().map(shelf).collect(), places, timeline }
    }

    /// Ends this writer's part in the open interval. A snapshot may begin another before its next call.
    pub fn pause(&mut self) {
        self.shelves
            .iter_mut()
            .for_each(|shelf| (shelf.page, shelf.read_at, shelf.notice_file) = (None, None, None));
    }

    /// Saves whatever is needed to undo a call.
    pub fn before(&mut self, call: &Call) -> Result<(), Refusal> {
        loop {
            let Err(refusal) = self.record(call) else { return Ok(()) };
            let notices =
                |this: &Self| this.shelves.iter().map(|shelf| shelf.notice).collect::<Vec<_>>();
            let earlier = notices(self);
            self.shelves.iter_mut().for_each(|shelf| shelf.read_at = None);
            self.read_notices()?;
            if notices(self) == earlier {
                return Err(refusal);
            }
        }
    }

    fn record(&mut self, call: &Call) -> Result<(), Refusal> {
        match call {
            Call::Name(_) | Call::Look(_) | Call::Execute(_) => Ok(()),
            Call::Hidden(cause) => Err(Refusal::Irreversible(cause.clone())),
            Call::Create(name) => self.save_name(name, |was| was.is_none()),
            Call::Remove(name) => self.save_name(name, |was| was.is_some()),
            Call::Rename { from, to } => self.before_rename(from, to),
            Call::Link { file, to } => {
                // The record of its shape says where the file was before it had this name.
                self.before_edit(file, Edit::Resize(file.stat.stx_size))?;
                self.save_name(to, |was| was.is_none())?;
                self.adopt(file, to)
            }
            Call::Edit(file, edit) => self.before_edit(file, *edit),
        }
    }

    /// The open interval for a change at `name`, unless the change need not be recorded.
    fn page(&mut self, name: &Path, has_other_names: bool) -> Result<Option<&mut Page>, Refusal> {
        let root = Places::depth(&self.places.roots, name);
        if name.iter().any(is_store) || !name.is_absolute() {
            return Ok(None);
        }
        let nearest = || name.ancestors().skip(1).find_map(|path| Found::at(path.into()).ok());
        let is_exempt = self.places.exempts(name);
        // A file that was moved to a temporary directory may have to come back as it was.
        let Some(directory) = (!is_exempt || has_other_names).then(nearest).flatten() else {
            return Ok(None);
        };
        self.read_notices()?;
        let with_store = || (0..self.shelves.len()).filter(|&at| self.shelves[at].notice.is_some());
        let beside = with_store().find(|&at| self.shelves[at].device == directory.device());
        if is_exempt && beside.is_none() {
            return Ok(None);
        }
        let is_out_of_reach = root.is_none()
            && beside.is_none()
            && disk::is_local(&directory.path)
            && Places::own_boot_id() != self.places.boot_id;
        match beside.or_else(|| with_store().next()) {
            Some(at) if !is_out_of_reach => self.shelves[at].page().map_err(irreversible(name)),
            // No snapshot has been taken.
            None if root.is_some() => Ok(None),
            _ => Err(Refusal::Irreversible(format!(
                "it changed {}, which is outside the job's directories; name its directory with --files",
                name.display()
            ))),
        }
    }

    fn read_notices(&mut self) -> Result<(), Refusal> {
        for shelf in &mut self.shelves {
            shelf.read_notice().map_err(irreversible(shelf.store.root()))?;
            if self.timeline.zip(shelf.notice).is_some_and(|(own, notice)| own < notice.timeline) {
                return Err(Refusal::Fenced);
            }
        }
        Ok(())
    }

    /// Saves what a name stands for, if `may_change` says that the call can succeed. A record of a call that
    /// fails, such as one that removes `STOP` in case it is there, would claim another's file for the job.
    fn save_name(
        &mut self,
        name: &Path,
        may_change: fn(&Option<Found>) -> bool,
    ) -> Result<(), Refusal> {
        // A call fails on a name that cannot be looked up.
        let Ok((entry, found)) = Entry::taken(name).map(Option::unzip) else { return Ok(()) };
        if !may_change(&found) {
            return Ok(());
        }
        self.page(name, false)?
            .map_or(Ok(()), |page| page.save_name(name, entry, found).map_err(irreversible(name)))
    }

    /// Records go by path, so a directory takes all that it holds from one path to another.
    fn before_rename(&mut self, from: &Path, to: &Path) -> Result<(), Refusal> {
        let Ok(Some(moved)) = disk::look(from) else { return Ok(()) };
        self.save_name(from, |_| true)?;
        self.save_name(to, |_| true)?;
        if moved.kind() != FileType::Directory {
            return self.adopt(&moved, to);
        }
        let is_recorded = self.page(from, false)?.is_some() || self.page(to, false)?.is_some();
        if is_recorded && !to.starts_with(from) {
            for entry in from.read_dir().map_err(irreversible(from))? {
                let last = entry.map_err(irreversible(from))?.file_name();
                self.before_rename(&from.join(&last), &to.join(&last))?;
            }
        }
        Ok(())
    }

    /// Notes that the job itself puts this file at `name`, as it is.
    fn adopt(&mut self, file: &Found, name: &Path) -> Result<(), Refusal> {
        let Some(page) = self.page(name, false)? else { return Ok(()) };
        if page.files.contains_key(&birth(file)) {
            return Ok(());
        }
        let (slot, mut tally) = (page.ledger.new_slot(), Tally::default());
        tally.count(Edit::Resize(file.stat.stx_size), Shape::of(file).modified);
        page.ledger
            .write(slot, page.volumes.identify(file, name), tally)
            .map_err(irreversible(name))
    }

    fn before_edit(&mut self, file: &Found, edit: Edit) -> Result<(), Refusal> {
        if file.kind() == FileType::Directory && edit == Edit::Attributes {
            return self.save_name(&name_of(file), |was| was.is_some());
        }
        // A file without a name is in its rank's image.
        if file.kind() != FileType::RegularFile || file.stat.stx_nlink == 0 {
            return Ok(());
        }
        self.read_notices()?;
        let mut pages = self.shelves.iter_mut().filter_map(|shelf| shelf.page.as_mut());
        if let Some(page) = pages.find(|page| page.files.contains_key(&birth(file))) {
            return page.edit(file, edit).map_err(|error| irreversible(&name_of(file))(error));
        }
        let name = name_of(file);
        let is_exempt = self.places.exempts(&name);
        let Some(page) = self.page(&name, file.stat.stx_nlink > 1)? else { return Ok(()) };
        page.touch(file, &name, is_exempt)
            .and_then(|()| page.edit(file, edit))
            .map_err(irreversible(&name))
    }
}

fn name_of(file: &Found) -> PathBuf {
    let flags = rustix::fs::OFlags::PATH | rustix::fs::OFlags::CLOEXEC;
    let opened = rustix::fs::open(&file.path, flags, rustix::fs::Mode::empty());
    let link = |opened| {
        std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&opened)))
    };
    opened.ok().and_then(|opened| link(opened).ok()).unwrap_or_default()
}

impl Shelf {
    fn read_notice(&mut self) -> io::Result<()> {
        if !self.is_local {
            if self.read_at.is_some_and(|at| at.elapsed() < NOTICE_AGE_MAX) {
                return Ok(());
            }
            (self.read_at, self.notice_file) = (Some(Instant::now()), None);
            if self.notice.is_none() {
                // This makes the host forget that it did not find the store before.
                let _ = [self.store.root(), &self.store.directory]
                    .map(|path| Found::named(path.into()));
            }
        }
        if self.notice_file.is_none() {
            self.notice_file = match File::open(self.store.notice_path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.notice.is_none() => {
                    return Ok(());
                }
                opened => Some(opened?),
            };
        }
        let notice = self.notice_file.as_ref().map_or(Ok(None), Notice::read)?;
        let is_crowded = |page: &mut Page| page.names.len() + page.files.len() > REMEMBERED_MAX;
        self.page.take_if(|page| notice != self.notice || is_crowded(page));
        self.notice = notice;
        Ok(())
    }

    fn page(&mut self) -> io::Result<Option<&mut Page>> {
        if let (None, Some(Notice { timeline, snapshot: Some(snapshot) })) =
            (&self.page, self.notice)
        {
            let (interval, is_local) = (self.store.interval(timeline, snapshot), self.is_local);
            let ledger = Ledger::create(&interval, is_local)?;
            self.page = Some(Page {
                interval,
                is_local,
                ledger,
                volumes: Volumes::new(self.device),
                names: HashMap::new(),
                files: HashMap::new(),
            });
        }
        Ok(self.page.as_mut())
    }
}

impl Page {
    fn save_name(
        &mut self,
        name: &Path,
        entry: Option<Entry>,
        found: Option<Found>,
    ) -> io::Result<()> {
        if self.names.contains_key(name) {
            return Ok(());
        }
        let was = match &found {
            None => Was::Absent,
            Some(found) if found.kind() == FileType::Directory => Was::Directory {
                mode: Shape::of(found).mode,
                id: self.volumes.identify(found, name),
            },
            Some(found) => Was::File(self.volumes.identify(found, name)),
        };
        let key = Key::of_name(name);
        if let (Was::Directory { .. }, Some(entry)) = (was, &entry)
            && let Err(error) =
                self.interval.save_attributes(Key::of_directory_attributes(name), &entry.path)
            && !self.interval.has(key)?
        {
            return Err(error);
        }
        if let (Was::File(id), Some(entry)) = (was, entry)
            && !self.interval.has(key)?
            && let Err(error) = disk::link_or_copy(&entry.path, &self.interval.path(Key::Kept(id)))
            // Another writer may have saved the name and removed the file meanwhile.
            && !self.interval.has(key)?
        {
            return Err(error);
        }
        self.interval.confirm_open()?;
        self.names.insert(name.into(), self.interval.offer(key, was, name)?);
        Ok(())
    }

    fn touch(&mut self, file: &Found, name: &Path, has_exempt_name: bool) -> io::Result<()> {
        let id = self.volumes.identify(file, name);
        // An older file that took a new name would have a second one in the store.
        let is_new = file.stat.stx_nlink == 1 && self.names.get(name) == Some(&Was::Absent);
        let old_size = if is_new {
            0
        } else {
            let shape = Shape { has_exempt_name, ..Shape::of(&file.afresh()?) };
            self.interval.confirm_open()?;
            self.interval.offer(Key::Shape(id), shape, name)?.size
        };
        let (slot, tally) = (self.ledger.new_slot(), Tally::default());
        self.files.insert(
            birth(file),
            Touched { id, old_size, saved_blocks: BTreeSet::new(), slot, tally },
        );
        Ok(())
    }

    fn edit(&mut self, file: &Found, edit: Edit) -> io::Result<()> {
        let Self { interval, is_local, ledger, files, .. } = self;
        let touched = files.get_mut(&birth(file)).expect("a file is touched before it is edited");
        let lost = match edit {
            Edit::Write { offset, length } | Edit::Map { offset, length } => {
                offset..offset.saturating_add(length)
            }
            Edit::Resize(size) => size..u64::MAX,
            // It lands below the old size only after a cut, which has saved those bytes.
            Edit::Append { .. } | Edit::Attributes => 0..0,
        };
        if edit == Edit::Attributes {
            interval.save_attributes(Key::Attributes(touched.id), &file.path)?;
        }
        touched.save(interval, &file.path, lost, *is_local)?;
        touched.tally.count(edit, Shape::of(file).modified);
        ledger.write(touched.slot, touched.id, touched.tally)
    }
}

impl Touched {
    /// Saves the old bytes in a range, as far as nobody has.
    fn save(
        &mut self,
        interval: &Interval,
        file: &Path,
        lost: Range<u64>,
        is_local: bool,
    ) -> io::Result<()> {
        let (id, old_size) = (self.id, self.old_size);
        let lost = lost.start..lost.end.min(old_size);
        // A node that dies may take its copy with it, although its write has reached the server.
        let copy = |bytes| {
            let draft = Draft::of(file, bytes, &interval.directory)?;
            if !is_local {
                draft.file().sync_data()?;
            }
            interval.confirm_open().map(|()| draft)
        };
        if lost.is_empty() {
            return Ok(());
        }
        if lost == (0..old_size) && self.saved_blocks.is_empty() {
            if !interval.has(Key::Whole(id))? {
                copy(lost)?.publish(&interval.path(Key::Whole(id)))?;
            }
            self.old_size = 0;
            return Ok(());
        }
        for index in lost.start / BLOCK_BYTES..lost.end.div_ceil(BLOCK_BYTES) {
            let key = Key::Block(id, index);
            if !self.saved_blocks.contains(&index) && !interval.has(key)? {
                let draft = copy(index * BLOCK_BYTES..old_size.min((index + 1) * BLOCK_BYTES))?;
                // Whoever saved the whole file may have changed it before that copy was made.
                if is_wholly_saved(interval, id, is_local)? {
                    self.old_size = 0;
                    return Ok(());
                }
                draft.publish(&interval.path(key))?;
            }
            self.saved_blocks.insert(index);
        }
        Ok(())
    }
}

/// A host may remember that a name was absent, until it sees that the directory has changed.
fn is_wholly_saved(interval: &Interval, id: FileId, is_local: bool) -> io::Result<bool> {
    if !is_local {
        Found::named(interval.directory.clone())?;
    }
    interval.has(Key::Whole(id))
}
