//! Finds the store and the interval in which each of a writer's calls is recorded.

mod answers;

use std::collections::HashMap;
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use causeway_access::Question;
use causeway_watch::{Call, Edit, Found, is_dead_end, is_unwritable};
use causeway_wire::{MemberId, Timeline};
use rustix::fs::FileType;

use crate::base::checksums;
use crate::base::disk::{self, Entry, is_store};
use crate::base::intent_log::WriterId;
use crate::base::looks::Seen;
use crate::base::parking::Parking;
use crate::base::record::NameId;
use crate::base::scope::{self, UndoScope};
use crate::recording::calls::{Caller, Refusal};
use crate::recording::disk_space::{self, Need, SpaceGauge};
use crate::recording::interval_writer::{IntervalWriter, Source};
use crate::recording::store_writer::StoreWriter;

pub struct Writer {
    id: WriterId,
    scope: UndoScope,
    timeline: Timeline,
    store_writers: Vec<StoreWriter>,
    /// By device.
    gauges: HashMap<u64, SpaceGauge>,
    quota: Quota,
}

/// The name whose record has just met the user's quota, which a file server shows in no other way.
#[derive(Default)]
struct Quota(Option<PathBuf>);

impl Quota {
    fn refusal(&mut self, name: &Path, error: io::Error) -> Refusal {
        self.0 = (error.kind() == io::ErrorKind::QuotaExceeded).then(|| name.into());
        irreversible(name)(error)
    }
}

fn irreversible(name: &Path) -> impl FnOnce(io::Error) -> Refusal {
    move |error| {
        Refusal::Irreversible(format!(
            "the old state of {} could not be saved: {error}",
            name.display()
        ))
    }
}

/// What a name stands for.
enum Holding {
    Nothing,
    Something(Entry, Box<Found>),
    /// A call that would change the name is sure to fail.
    Barred,
}

impl Holding {
    fn of(name: &Path) -> Result<Self, Refusal> {
        let look = || {
            let Some(entry) = Entry::at(name)? else { return Ok(Self::Barred) };
            let directory = disk::parent(&entry.path);
            io::Result::Ok(match Found::named(entry.path.clone()) {
                Ok(found) if found.is_fixed_in(directory) => Self::Barred,
                Ok(found) => Self::Something(entry, found.into()),
                Err(error)
                    if error.kind() == io::ErrorKind::NotFound && !is_unwritable(directory) =>
                {
                    Self::Nothing
                }
                Err(error) if is_dead_end(&error) => Self::Barred,
                Err(error) => return Err(error),
            })
        };
        match look() {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Self::Barred),
            holding => holding.map_err(irreversible(name)),
        }
    }
}

impl Writer {
    pub fn new(scope: UndoScope, timeline: Timeline) -> Self {
        let store_writer = |directory| StoreWriter::new(directory, scope.stores(), timeline);
        let store_writers = scope.stores().0.into_iter().map(store_writer).collect();
        Self {
            id: WriterId(rand::random()),
            store_writers,
            gauges: HashMap::new(),
            quota: Quota::default(),
            scope,
            timeline,
        }
    }

    pub fn interval_writers(&mut self) -> impl Iterator<Item = &mut IntervalWriter> {
        self.store_writers
            .iter_mut()
            .filter_map(|store_writer| store_writer.interval_writer.as_mut())
    }

    pub fn is_unsettled(&self) -> bool {
        self.store_writers
            .iter()
            .filter_map(|store_writer| store_writer.interval_writer.as_ref())
            .any(IntervalWriter::is_unsettled)
    }

    pub fn pause(&mut self) {
        self.store_writers.iter_mut().for_each(StoreWriter::pause);
    }

    /// Whatever fails here, a rollback only takes more care.
    pub fn finish(&mut self) {
        for store_writer in
            self.store_writers.iter_mut().filter(|store_writer| store_writer.has_mappings)
        {
            let is_current = store_writer.read_head().is_ok()
                && store_writer.head.is_some_and(|head| head.timeline == self.timeline);
            if is_current && let Ok(Some(interval_writer)) = store_writer.interval_writer(self.id) {
                let _ = interval_writer.end_mappings();
            }
        }
        self.pause();
    }

    pub fn before(&mut self, caller: Caller, call: &Call) -> Result<(), Refusal> {
        if !matches!(call, Call::Name(_) | Call::Look(_) | Call::List(_) | Call::Carry(_)) {
            self.interval_writers()
                .for_each(|interval_writer| interval_writer.settle_ended_namings(caller));
        }
        if let Call::Create(name) | Call::Rename { to: name, .. } | Call::Link { to: name, .. } =
            call
        {
            self.store_writers
                .iter_mut()
                .flat_map(|store_writer| &mut store_writer.answer_recorder)
                .for_each(|it| it.forget(name));
        }
        self.quota = Quota::default();
        match (self.in_open_interval(|this| this.record(caller, call)), &self.quota.0) {
            // No rollback can pass this call, which may need the room at once.
            (Err(Refusal::Irreversible(_)), Some(name)) => self.give_way(name, Need::Inodes),
            (verdict, _) => verdict,
        }
    }

    /// A record fails if the console has closed its interval meanwhile, and is then made again.
    fn in_open_interval(
        &mut self,
        record: impl Fn(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        loop {
            let Err(refusal) = record(self) else { return Ok(()) };
            let heads = |this: &Self| {
                this.store_writers.iter().map(|store_writer| store_writer.head).collect::<Vec<_>>()
            };
            let earlier = heads(self);
            self.store_writers.iter_mut().for_each(|store_writer| store_writer.read_at = None);
            self.read_heads()?;
            if heads(self) == earlier {
                return Err(refusal);
            }
        }
    }

    fn record(&mut self, caller: Caller, call: &Call) -> Result<(), Refusal> {
        match call {
            Call::Look(_) | Call::Execute { .. } | Call::Contact(_) | Call::Disarm(_) => Ok(()),
            // An abandoned timeline takes no more locks.
            Call::Lock { .. } => self.read_heads(),
            Call::Name(naming) => self.before_naming(naming),
            Call::List(directory) => self.before_listing(directory),
            Call::Hidden(cause) => Err(Refusal::Irreversible(cause.clone())),
            Call::Create(name) | Call::Reopen(name) => self.before_making(caller, name, None),
            Call::Remove(name) => match Holding::of(name)? {
                Holding::Something(entry, found) => {
                    // The call fails for as long as the directory holds this one.
                    let inner = (found.kind() == FileType::Directory)
                        .then(|| name.read_dir().ok()?.next()?.ok());
                    if let Some(inner) = inner.flatten() {
                        self.note_seen(&inner.path(), Question::Kind, Seen::Unknown)?;
                    }
                    self.in_interval(name, |interval_writer| {
                        interval_writer.before_deletion(caller, name, &entry, &found)
                    })
                }
                Holding::Nothing | Holding::Barred => Ok(()),
            },
            Call::Rename { from, to } => self.before_rename(caller, from, to),
            Call::Link { file, to } => self.before_making(caller, to, Some(file)),
            Call::Edit(file, edit) => self.before_edit(caller, file, *edit),
            Call::Carry(payload) => {
                let all = 0..payload.length();
                self.carry(caller, &mut checksums::buffered(payload.clone(), all.end), &[all]);
                Ok(())
            }
        }
    }

    pub fn carry(&mut self, caller: Caller, bytes: &mut dyn Read, runs: &[Range<u64>]) {
        self.interval_writers()
            .for_each(|interval_writer| interval_writer.carry(caller, bytes, runs));
    }

    fn with_store(&self) -> impl Iterator<Item = usize> {
        (0..self.store_writers.len()).filter(|&at| self.store_writers[at].head.is_some())
    }

    /// Whether the console cannot reach a name, which is on the same disk as `near`.
    fn is_on_own_disk(&self, name: &Path, near: &Found) -> bool {
        scope::is_on_a_hosts_disk(&self.scope, name, near) && !self.scope.shares_consoles_kernel()
    }

    /// The index of the store for a change at `name`, unless the change need not be recorded.
    fn store_for(&mut self, name: &Path, has_other_names: bool) -> Result<Option<usize>, Refusal> {
        // Pipes, sockets and the like have names such as `pipe:[7]`.
        if name.iter().any(is_store) || !name.is_absolute() {
            return Ok(None);
        }
        let is_exempt = self.scope.exempts(name);
        // A file that was moved to a temporary directory may have to come back as it was.
        let Some(directory) =
            (!is_exempt || has_other_names).then(|| nearest_directory(name)).flatten()
        else {
            return Ok(None);
        };
        self.read_heads()?;
        let beside =
            self.with_store().find(|&at| self.store_writers[at].device == directory.device());
        if is_exempt && beside.is_none() {
            return Ok(None);
        }
        let is_in_root = self.scope.is_in_root(name);
        let is_private = self.scope.is_private(name);
        if !is_private && beside.is_none() && self.is_on_own_disk(name, &directory) {
            return Err(Refusal::OwnDisk(name.parent().unwrap_or(name).into()));
        }
        let cause = match beside.or_else(|| self.with_store().next()) {
            Some(at) if !is_private => return Ok(Some(at)),
            // No snapshot has been taken.
            None if is_in_root && !self.store_writers.is_empty() => return Ok(None),
            None if is_in_root => {
                "and the user may not write in the job's directory, where its old state would go; \
                 name a directory that the user may write with --files"
            }
            _ => "which is outside the job's directories; name its directory with --files",
        };
        Err(Refusal::Irreversible(format!("it changed {}, {cause}", name.display())))
    }

    fn interval_writer(
        &mut self,
        name: &Path,
        has_other_names: bool,
    ) -> Result<Option<&mut IntervalWriter>, Refusal> {
        let Some(at) = self.store_for(name, has_other_names)? else { return Ok(None) };
        self.store_writers[at]
            .interval_writer(self.id)
            .map_err(|error| self.quota.refusal(name, error))
    }

    /// Where a directory of this name may wait.
    pub fn parking(&mut self, name: &Path) -> Option<Parking> {
        self.interval_writer(name, false).ok()??.parking()
    }

    /// Without this note a replay only counts as behind for longer.
    pub fn note_maker(&mut self, name: &Path, member: MemberId) {
        if let Ok(Some(interval_writer)) = self.interval_writer(name, false) {
            let _ = interval_writer.note_maker(NameId::of(name), member);
        }
    }

    fn in_interval(
        &mut self,
        name: &Path,
        work: impl FnOnce(&mut IntervalWriter) -> io::Result<()>,
    ) -> Result<(), Refusal> {
        self.interval_writer(name, false)?
            .map_or(Ok(()), work)
            .map_err(|error| self.quota.refusal(name, error))
    }

    pub fn read_heads(&mut self) -> Result<(), Refusal> {
        for store_writer in &mut self.store_writers {
            store_writer.read_head().map_err(|error| {
                let store = store_writer.store.directory.display();
                Refusal::Irreversible(format!("its undo journal {store} cannot be read: {error}"))
            })?;
            if store_writer.head.is_some_and(|head| self.timeline < head.timeline) {
                return Err(Refusal::Fenced);
            }
        }
        Ok(())
    }

    /// For a call that makes something under a name, or gives that name to `linked`.
    fn before_making(
        &mut self,
        caller: Caller,
        name: &Path,
        linked: Option<&Found>,
    ) -> Result<(), Refusal> {
        let holding = Holding::of(name)?;
        if matches!(holding, Holding::Nothing) {
            self.make_room_for_name(name)?;
        }
        match (holding, linked) {
            (Holding::Barred, _) => Ok(()),
            // It fails, or opens what is there, unless another of the job's calls frees the name first.
            (Holding::Something(..), _) => {
                let _ = self.in_interval(name, |interval_writer| {
                    interval_writer.before_contest(caller, name)
                });
                Ok(())
            }
            (Holding::Nothing, None) => self.in_interval(name, |interval_writer| {
                interval_writer.before_arrival(caller, name, Source::New)
            }),
            (Holding::Nothing, Some(file)) => {
                // The record of its shape says where the file was before it had this name.
                if file.kind() == FileType::RegularFile {
                    self.before_edit(caller, file, Edit::Times)?;
                }
                self.in_interval(name, |interval_writer| {
                    interval_writer.adopt(file, name)?;
                    interval_writer.before_arrival(caller, name, Source::Link)
                })
            }
        }
    }

    fn before_rename(&mut self, caller: Caller, from: &Path, to: &Path) -> Result<(), Refusal> {
        let is_barred = |name| Holding::of(name).map(|it| matches!(it, Holding::Barred));
        if is_barred(from)? || is_barred(to)? || self.before_move(caller, from, to)? {
            return Ok(());
        }
        // It fails, unless another of the job's calls makes the source first.
        let _ = self.in_interval(to, |interval_writer| {
            interval_writer.before_replacement(caller, to, Source::Awaited)
        });
        Ok(())
    }

    /// Records go by path, so a directory takes all that it holds from one path to another. Says whether
    /// there is anything to move.
    fn before_move(&mut self, caller: Caller, from: &Path, to: &Path) -> Result<bool, Refusal> {
        let Some((entry, moved)) = Entry::taken(from).map_err(irreversible(from))? else {
            return Ok(false);
        };
        self.before_handling(&moved, from)?;
        let (source, target) = (self.store_for(from, false)?, self.store_for(to, false)?);
        self.in_interval(from, |interval_writer| {
            interval_writer.before_removal(caller, from, &entry, &moved, source == target)
        })?;
        self.in_interval(to, |interval_writer| {
            if source != target {
                interval_writer.adopt(&moved, to)?;
            }
            interval_writer.before_replacement(caller, to, Source::Moved(&moved))
        })?;
        let is_recorded =
            source.or(target).is_some_and(|at| self.store_writers[at].interval_writer.is_some());
        if moved.kind() == FileType::Directory && is_recorded && !to.starts_with(from) {
            drop(entry);
            for inner in from.read_dir().map_err(irreversible(from))? {
                let last = inner.map_err(irreversible(from))?.file_name();
                self.before_move(caller, &from.join(&last), &to.join(&last))?;
            }
            // Other ranks may look into it before this call is settled, which makes up for a failure here.
            if let Some(parking) = self.parking(to).filter(|_| to.symlink_metadata().is_err()) {
                let _ = parking.return_into(to, from);
            }
        }
        Ok(true)
    }

    fn before_edit(&mut self, caller: Caller, file: &Found, edit: Edit) -> Result<(), Refusal> {
        let is_about_attributes = matches!(edit, Edit::Attributes | Edit::Times);
        // A file without a name is in its rank's image.
        if file.stat.stx_nlink == 0 && !is_about_attributes {
            return self.before_nameless_write(file);
        } else if file.stat.stx_nlink == 0 || is_about_attributes && !may_alter(file) {
            return Ok(());
        }
        let name = || file.name().map_err(irreversible(&file.path));
        let goes_by_name = match file.kind() {
            FileType::Directory | FileType::Symlink | FileType::Fifo | FileType::Socket => {
                is_about_attributes
            }
            _ => false,
        };
        if goes_by_name {
            let name = name()?;
            return self.in_interval(&name, |interval_writer| {
                interval_writer.before_alteration(caller, &name)
            });
        } else if file.kind() != FileType::RegularFile {
            return Ok(());
        } else if is_about_attributes {
            self.before_handling(file, &name()?)?;
        }
        self.read_heads()?;
        let knows = |store_writer: &StoreWriter| {
            store_writer
                .interval_writer
                .as_ref()
                .is_some_and(|interval_writer| interval_writer.knows(file))
        };
        let at = match self.store_writers.iter().position(knows) {
            Some(at) => at,
            None => {
                let name = name()?;
                let Some(at) = self.store_for(&name, file.stat.stx_nlink > 1)? else {
                    return Ok(());
                };
                let is_exempt = self.scope.exempts(&name);
                let touch = |interval_writer: &mut IntervalWriter| {
                    interval_writer.touch(file, &name, is_exempt)
                };
                let interval_writer = self.store_writers[at].interval_writer(self.id);
                interval_writer
                    .and_then(|interval_writer| interval_writer.map_or(Ok(()), touch))
                    .map_err(|error| self.quota.refusal(&name, error))?;
                at
            }
        };
        self.make_room(file, edit)?;
        let store_writer = &mut self.store_writers[at];
        let Some(interval_writer) = &mut store_writer.interval_writer else { return Ok(()) };
        store_writer.has_mappings |= matches!(edit, Edit::Map { .. });
        interval_writer
            .before_edit(caller, file, edit)
            .map_err(|(name, error)| self.quota.refusal(&name, error))
    }

    /// The job's writes come before its snapshots: without a journal this one would have fitted.
    fn make_room(&mut self, file: &Found, edit: Edit) -> Result<(), Refusal> {
        let gauge = self.gauges.entry(file.device()).or_default();
        if !gauge.is_short(file, edit, || self.scope.stores()) {
            return Ok(());
        }
        self.give_way(&file.name().unwrap_or_default(), Need::Bytes)
    }

    fn make_room_for_name(&mut self, name: &Path) -> Result<(), Refusal> {
        let Some(directory) = self.store_for(name, false)?.and_then(|_| nearest_directory(name))
        else {
            return Ok(());
        };
        let gauge = self.gauges.entry(directory.device()).or_default();
        match gauge.lacks_inodes(&directory, || self.scope.stores()) {
            true => self.give_way(name, Need::Inodes),
            false => Ok(()),
        }
    }

    fn give_way(&self, name: &Path, need: Need) -> Result<(), Refusal> {
        self.store_writers
            .iter()
            .try_for_each(|store_writer| disk_space::give_up(&store_writer.store, need))
            .map_err(irreversible(name))?;
        Err(Refusal::Irreversible(format!(
            "it needed room for {}, which the old states of its files had to make",
            name.display()
        )))
    }
}

fn nearest_directory(name: &Path) -> Option<Found> {
    name.ancestors().skip(1).find_map(|path| Found::at(path.into()).ok())
}

/// Whether the user may be allowed to change any of a file's attributes or times.
fn may_alter(file: &Found) -> bool {
    file.is_own() || rustix::process::geteuid().is_root() || !is_unwritable(&file.path)
}
