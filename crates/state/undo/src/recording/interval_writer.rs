//! One writer's part in one interval: the records that it offers, and its calls whose outcome is open.

mod settling;

use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use causeway_access::{FileId, Records};
use causeway_watch::{Edit, Found, Stores};
use causeway_wire::MemberId;
use rustix::fs::FileType;

use crate::base::attributes::Attributes;
use crate::base::directory_times;
use crate::base::disk::{self, Entry};
use crate::base::identity::{Birth, Volumes};
use crate::base::intent_log::{
    Extent, IntentLog, LeftMode, Life, Line, NameEvent, Slot, Tally, WriterId,
};
use crate::base::notes::Notes;
use crate::base::parking::Parking;
use crate::base::record::{Key, NameId, Shape, Was, stamp_of};
use crate::base::store::interval::Interval;
use crate::base::store::keeping;
use crate::base::trail::Trail;
use crate::recording::calls::Caller;
use crate::recording::touched::{FileKey, Touched};

/// Past this many names and files a writer forgets what it has saved, and asks the store again.
const REMEMBERED_MAX: usize = 1 << 16;

pub struct IntervalWriter {
    interval: Interval,
    stores: Stores,
    writer: WriterId,
    is_local: bool,
    intent_log: IntentLog,
    trail: Trail,
    notes: Notes,
    volumes: Volumes,
    names: HashMap<PathBuf, Was>,
    /// The directories whose time is saved.
    directories: HashSet<PathBuf>,
    /// The inode of the file that this writer has last made under each name.
    made: HashMap<PathBuf, u64>,
    makers: HashSet<(NameId, MemberId)>,
    files: HashMap<FileKey, Touched>,
    /// Files that were written, and whose server has yet to be asked for their stamp.
    unstamped: HashSet<FileKey>,
    calls: HashMap<Caller, OpenCall>,
}

/// What a call is to put under a name.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    New,
    Link,
    Moved(&'a Found),
    /// What gets a name that is free, if anything does before the call runs.
    Awaited,
}

#[derive(Default)]
struct OpenCall {
    effects: Vec<Effect>,
    ticks: u32,
}

enum Effect {
    Arrival(Arrival),
    Removal { name: PathBuf, slot: Slot, file: Birth },
    Deletion { name: PathBuf, slot: Slot, life: Life },
    Edit(FileKey, PathBuf),
    Alteration { name: PathBuf, slot: Slot, life: Life },
}

impl Effect {
    fn is_edit_of(&self, file: &Found) -> bool {
        matches!(self, Self::Edit(key, _) if *key == FileKey::of(file))
    }
}

struct Arrival {
    name: PathBuf,
    /// What had the name before the call.
    holder: Option<Birth>,
    /// A call that is all but sure to find the name taken has none.
    slot: Option<Slot>,
    /// If the name has not changed, the call has failed. Otherwise another may have taken what it put there.
    is_failure_plain: bool,
    is_new: bool,
}

impl IntervalWriter {
    pub fn open(
        interval: Interval,
        stores: Stores,
        writer: WriterId,
        device: u64,
        is_local: bool,
    ) -> io::Result<Self> {
        Ok(Self {
            intent_log: IntentLog::create(&interval, is_local)?,
            trail: Trail::create(&interval, writer, is_local)?,
            notes: Notes::new(interval.clone()),
            interval,
            stores,
            writer,
            is_local,
            volumes: Volumes::new(device),
            names: HashMap::new(),
            directories: HashSet::new(),
            made: HashMap::new(),
            makers: HashSet::new(),
            files: HashMap::new(),
            unstamped: HashSet::new(),
            calls: HashMap::new(),
        })
    }

    pub fn is_crowded(&self) -> bool {
        self.names.len() + self.files.len() > REMEMBERED_MAX
    }

    pub fn is_unsettled(&self) -> bool {
        !self.calls.is_empty() || !self.unstamped.is_empty()
    }

    pub fn knows(&self, file: &Found) -> bool {
        self.files.contains_key(&FileKey::of(file))
    }

    /// The last name of the file that this writer knows.
    pub fn name_of(&self, file: &Found) -> Option<PathBuf> {
        self.files.get(&FileKey::of(file)).map(|touched| touched.name.clone())
    }

    /// There is none before the first rollback.
    pub fn parking(&self) -> Option<Parking> {
        (self.interval.timeline.0 > 0).then(|| Parking::of(&self.interval.store()))
    }

    fn expect(&mut self, caller: Caller, effect: Effect) {
        self.calls.entry(caller).or_default().effects.push(effect);
    }

    fn note(&mut self, name: &Path, event: NameEvent) -> io::Result<Slot> {
        self.intent_log.add(&Line::Name(NameId::of(name), event))
    }

    pub fn note_maker(&mut self, name: NameId, member: MemberId) -> io::Result<()> {
        if self.makers.insert((name, member)) {
            self.intent_log.add(&Line::Maker(name, member))?;
        }
        Ok(())
    }

    /// The time is not worth a rollback, as of a directory that the user may not list.
    fn save_time(&mut self, directory: &Path) {
        if self.directories.insert(directory.into()) {
            let _ = directory_times::note(&self.interval, directory);
        }
    }

    /// Saves what a name stands for, unless somebody has. Returns what it first stood for.
    fn save_name(&mut self, name: &Path, was: Was) -> io::Result<Was> {
        if let Some(&known) = self.names.get(name) {
            return Ok(known);
        }
        self.save_time(disk::parent(name));
        let key = Key::Name(NameId::of(name));
        self.interval.confirm_open()?;
        self.notes.note_change(name, was.into())?;
        let first = self.interval.offer(key, was, name)?;
        self.intent_log.add(&Line::Saved(key))?;
        self.names.insert(name.into(), first);
        Ok(first)
    }

    /// As [`Self::save_name`], for a name that is taken. If the file `stays_in_sight`, under another
    /// name that is recorded, a rollback can fetch it from there.
    fn save_holder(
        &mut self,
        name: &Path,
        entry: &Entry,
        found: &Found,
        stays_in_sight: bool,
    ) -> io::Result<()> {
        let (id, key) = (self.volumes.identify(found, name), Key::Name(NameId::of(name)));
        let known = self.names.get(name).copied();
        let is_first = known.is_none() && !self.interval.has(key)?;
        if found.kind() == FileType::Directory {
            self.save_time(name);
            let attributes = Key::DirectoryAttributes(NameId::of(name));
            // Another writer may have saved the name and removed the directory meanwhile.
            if is_first
                && let Err(error) = self.interval.save_attributes(attributes, &entry.path)
                && !self.interval.has(key)?
            {
                return Err(error);
            }
            let birth = self.volumes.birth(&entry.path)?.filter(|it| it.inode == id.inode);
            return self
                .save_name(name, Was::Directory { mode: Shape::of(found).mode, id, birth })
                .map(drop);
        }
        let links = is_first.then(|| self.stores.own_links(found).unwrap_or(found.stat.stx_nlink));
        // What has come since the first record is the job's own, or was kept as it left another name. But
        // another user's file may have done that with no link.
        if is_first || !found.is_own() {
            match keeping::keep(&self.interval, &entry.path, name, id) {
                Ok(true) => {}
                Ok(false) if stays_in_sight && found.stat.stx_nlink == 1 => {}
                Ok(false) => return Err(io::Error::other("the user may not make a link to it")),
                Err(error)
                    if error.kind() == io::ErrorKind::NotFound && self.interval.has(key)? => {}
                Err(error) => return Err(error),
            }
        }
        self.save_name(name, Was::File { id, links }).map(drop)
    }

    pub fn before_removal(
        &mut self,
        caller: Caller,
        name: &Path,
        entry: &Entry,
        found: &Found,
        stays_in_sight: bool,
    ) -> io::Result<()> {
        // While the file is between two names, a write that has ended could not be looked at.
        self.settle_ended(caller, |effect| effect.is_edit_of(found));
        self.save_holder(name, entry, found, stays_in_sight)?;
        let Some(file) = self.volumes.birth(&entry.path)? else { return Ok(()) };
        let slot = self.note(name, NameEvent::Leaving(file))?;
        self.expect(caller, Effect::Removal { name: name.into(), slot, file });
        Ok(())
    }

    /// For a call that takes a name from a file, and gives it no other.
    pub fn before_deletion(
        &mut self,
        caller: Caller,
        name: &Path,
        entry: &Entry,
        found: &Found,
    ) -> io::Result<()> {
        let stamp = if self.is_local && found.stat.stx_nlink == 1 { stamp_of(found) } else { 0 };
        if let Some((slot, life)) = self.note_ending(name, found, stamp)?.filter(|_| stamp > 0) {
            self.expect(caller, Effect::Deletion { name: name.into(), slot, life });
        }
        self.before_removal(caller, name, entry, found, false)
    }

    /// This is the last sight of any bytes that another process has put there.
    fn note_ending(
        &mut self,
        name: &Path,
        file: &Found,
        stamp: u64,
    ) -> io::Result<Option<(Slot, Life)>> {
        let (life, size) = (Life::of(self.volumes.identify(file, name), file), file.stat.stx_size);
        let line = Line::Ending(NameId::of(name), life, Extent { size, stamp });
        (file.kind().is_file() && size > 0)
            .then(|| Ok((self.intent_log.add(&line)?, life)))
            .transpose()
    }

    fn note_name_of(&mut self, file: &Found, name: &Path) -> io::Result<()> {
        let life = Life::of(self.volumes.identify(file, name), file);
        self.intent_log.add(&Line::Named(NameId::of(name), life)).map(drop)
    }

    fn expect_mode(&mut self, caller: Caller, file: &Found, name: &Path) -> io::Result<()> {
        let life = Life::of(self.volumes.identify(file, name), file);
        let slot = self.intent_log.add(&Line::Mode(life, LeftMode::UNKNOWN))?;
        self.expect(caller, Effect::Alteration { name: name.into(), slot, life });
        Ok(())
    }

    pub fn before_replacement(
        &mut self,
        caller: Caller,
        name: &Path,
        source: Source,
    ) -> io::Result<()> {
        if let Some((entry, found)) = Entry::taken(name)? {
            self.before_deletion(caller, name, &entry, &found)?;
        }
        self.before_arrival(caller, name, source)
    }

    /// The name is free, or its holder is saved.
    pub fn before_arrival(
        &mut self,
        caller: Caller,
        name: &Path,
        source: Source,
    ) -> io::Result<()> {
        self.save_name(name, Was::Absent)?;
        self.notes.set_missed(name, false)?;
        let slot = self.note(name, NameEvent::Arriving)?;
        // If this host is lost, a rollback must still tell its flags from the user's.
        if !self.is_local {
            self.intent_log.sync()?;
        }
        if let Source::Moved(file) = source {
            self.note_name_of(file, name)?;
            self.files.entry(FileKey::of(file)).and_modify(|touched| touched.name = name.into());
        }
        let is_new = matches!(source, Source::New);
        let holder = if is_new { None } else { self.volumes.birth(name)? };
        let is_failure_plain = holder.is_some() || matches!(source, Source::Awaited);
        let arrival =
            Arrival { name: name.into(), holder, slot: Some(slot), is_failure_plain, is_new };
        self.expect(caller, Effect::Arrival(arrival));
        Ok(())
    }

    /// For a call that would make something under a name that is taken.
    pub fn before_contest(&mut self, caller: Caller, name: &Path) -> io::Result<()> {
        let holder = self.volumes.birth(name)?;
        let arrival = Arrival {
            name: name.into(),
            holder,
            slot: None,
            is_failure_plain: true,
            is_new: false,
        };
        self.expect(caller, Effect::Arrival(arrival));
        Ok(())
    }

    /// For a change of the attributes of anything but a regular file.
    pub fn before_alteration(&mut self, caller: Caller, name: &Path) -> io::Result<()> {
        let Some((entry, found)) = Entry::taken(name)? else { return Ok(()) };
        self.save_holder(name, &entry, &found, false)?;
        let key = Key::Attributes(self.volumes.identify(&found, name));
        match found.kind() {
            FileType::Directory => self.expect_mode(caller, &found, name)?,
            FileType::Symlink => _ = self.interval.offer(key, Attributes::of_link(&found), name)?,
            _ => self.interval.save_attributes(key, &entry.path)?,
        }
        self.note(name, NameEvent::Changed).map(drop)
    }

    /// Notes that the job itself brings this file, as it is, from where no record knows it.
    pub fn adopt(&mut self, file: &Found, name: &Path) -> io::Result<()> {
        if file.kind() != FileType::RegularFile {
            return Ok(());
        }
        let (id, tally) = (self.volumes.identify(file, name), Tally::as_found(file));
        if self.knows(file) {
            return Ok(());
        }
        self.trail.adopt(id, file)?;
        // Writes that this host has yet to send would move its stamp.
        let tally = if self.is_local { tally } else { Tally { stamp_max: u64::MAX, ..tally } };
        self.intent_log.add(&Line::File(id, tally)).map(drop)
    }

    pub fn touch(&mut self, file: &Found, name: &Path, has_exempt_name: bool) -> io::Result<()> {
        let id = self.volumes.identify(file, name);
        let is_new = file.stat.stx_nlink == 1 && self.made.get(name) == Some(&id.inode);
        let old_size =
            if is_new { None } else { self.save_shape(id, file, name, has_exempt_name)? };
        let touched = Touched::new(id, name, old_size, self.writer, self.intent_log.reserve());
        self.files.insert(FileKey::of(file), touched);
        self.note_name_of(file, name)
    }

    /// Returns the file's size when the interval began, unless it is newer. A new one must leave no record, which
    /// would outlive it and be taken for that of the next file with its number.
    fn save_shape(
        &mut self,
        id: FileId,
        file: &Found,
        name: &Path,
        has_exempt_name: bool,
    ) -> io::Result<Option<u64>> {
        // An older file is kept before any name of its is recorded, unless it is another user's.
        let is_recorded = self.interval.has_afresh(Key::Name(NameId::of(name)), self.is_local)?;
        let now = file.afresh()?;
        let own_links = self.stores.own_links(&now);
        let goes_with_name = is_recorded && own_links.is_none();
        if !(goes_with_name && now.stat.stx_nlink <= 1 && now.is_own()) {
            let (links, birth) = (own_links.unwrap_or(now.stat.stx_nlink), Birth::of(&now).ok());
            let shape = Shape { has_exempt_name, links, birth, ..Shape::of(&now) };
            self.interval.confirm_open()?;
            let first = self.interval.offer(Key::Shape(id), shape, name)?;
            if !first.is_of_other_file(&shape) {
                self.intent_log.add(&Line::Saved(Key::Shape(id)))?;
                // If this host is lost, a rollback must know which files its late writes could reach.
                if !self.is_local {
                    self.intent_log.sync()?;
                }
                return Ok(Some(first.size));
            } else if !goes_with_name {
                return Err(io::Error::other(
                    "it has the inode number of a removed file that the job had changed",
                ));
            }
        }
        self.note(name, NameEvent::Changed).map(|_| None)
    }

    /// An error comes with the file's name.
    pub fn before_edit(
        &mut self,
        caller: Caller,
        file: &Found,
        edit: Edit,
    ) -> Result<(), (PathBuf, io::Error)> {
        let key = FileKey::of(file);
        self.settle_ended(caller, |effect| effect.is_edit_of(file));
        match edit {
            Edit::Attributes => self.expect_mode(caller, file, &self.files[&key].name.clone()),
            Edit::Resize(size) if size < file.stat.stx_size => {
                self.note_ending(&self.files[&key].name.clone(), file, 0).map(drop)
            }
            _ => Ok(()),
        }
        .map_err(|error| (self.files[&key].name.clone(), error))?;
        let touched = self.files.get_mut(&key).expect("a file is touched before it is edited");
        touched
            .before(&self.interval, &mut self.intent_log, file, edit, self.is_local)
            .and_then(|()| touched.checksummer.before(&mut self.trail, caller, file, edit))
            .map_err(|error| (touched.name.clone(), error))?;
        self.unstamped.remove(&key);
        self.expect(caller, Effect::Edit(key, file.path.clone()));
        Ok(())
    }

    /// Takes the bytes of the caller's write, if that is recorded here.
    pub fn carry(&mut self, caller: Caller, bytes: &mut dyn Read, runs: &[Range<u64>]) {
        let effect = self.calls.get(&caller).and_then(|call| call.effects.last());
        if let Some(Effect::Edit(key, _)) = effect {
            let touched =
                self.files.get_mut(key).expect("a writer forgets no file within an interval");
            // If this fails, they are read back after the call.
            let _ = touched.checksummer.carry(&mut self.trail, caller, bytes, runs);
        }
    }

    /// None of this writer's mappings is left.
    pub fn end_mappings(&mut self) -> io::Result<()> {
        self.intent_log.add(&Line::Ended(self.writer)).map(drop)
    }
}

impl Drop for IntervalWriter {
    fn drop(&mut self) {
        self.tick();
        self.stamp_files(|_| true);
    }
}
