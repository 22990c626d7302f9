//! Puts an image's temporary files on its target.

use std::cell::RefCell;
use std::ops::Range;

use rustix::fs;

use super::{Name, TemporaryFiles, is_listed, kind};
use crate::list::List;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, Lossy, PathText, Text, number};
use crate::temporary::journal::{self, Deed, UNKNOWN};
use crate::temporary::keeper;
use crate::temporary::ledger::{self, Entry};
use crate::temporary::placing::{self, Original};
use crate::temporary::roots::{self, Site};
use crate::temporary::version::{self, Identity, Stamp};

/// What the target's journal says of a name that the image holds.
struct Trace {
    path: Range<usize>,
    identity: (u64, u64),
    deed: Deed,
    is_own: bool,
    /// Whether the rank that the record is about has ever run here.
    has_run: bool,
}

/// Tells the files that the process has put on this node from all others.
struct RestoredFiles<'a> {
    records: List<&'a [u8]>,
    /// In the order of their places in the byte store.
    traces: List<Trace>,
    /// The places there of the names that the job has changed or removed on this node, in order.
    used: List<usize>,
    /// The files with several names that may go. Each name that goes breaks their seal.
    cleared: RefCell<List<(u64, u64)>>,
    is_rollback: bool,
}

impl RestoredFiles<'_> {
    fn lists(&self, entry: Entry, prefix: &[u8], path: &[u8]) -> bool {
        is_listed(&self.records, entry, prefix, path)
    }

    fn has_had(&self, stamp: &Stamp, path: &[u8]) -> bool {
        [Entry::Version, Entry::Input].into_iter().any(|it| self.lists(it, stamp.bytes(), path))
    }

    /// Whether this is the very file that the process left, and no other process has changed it since.
    fn has_left(&self, path: &[u8]) -> bool {
        Identity::at(path).zip(Stamp::at(path)).is_some_and(|(identity, stamp)| {
            self.lists(Entry::Abandoned, identity.bytes(), path)
                || self.lists(Entry::Identity, identity.bytes(), path) && self.has_had(&stamp, path)
        })
    }

    /// Those of the sorted `paths` that a broken-off move of this process has put here, and that nobody has changed since.
    /// The copy that ran on has never seen these files, so only the journal knows them.
    fn leftovers_among<'a>(&self, paths: &[&'a [u8]]) -> Result<List<&'a [u8]>, Failure> {
        let (mut leftovers, mut outcome) = (List::new(), Ok(()));
        if paths.is_empty() {
            return Ok(leftovers);
        }
        journal::each_here(|record, is_own| {
            if is_own
                && record.deed == Deed::Placed
                && !record.has_run
                && let Ok(at) = paths.binary_search(&record.path)
                && Identity::at(record.path).is_some_and(|it| it.numbers == record.identity)
                && Stamp::at(record.path).is_some_and(|it| self.has_had(&it, record.path))
            {
                outcome = outcome.and_then(|()| leftovers.push(paths[at]));
            }
        })
        .or_cannot("list its temporary directories")?;
        leftovers.sort_unstable();
        outcome.map(|()| leftovers)
    }

    /// For a file that is about to go. Unless it is a version that the process has had, anybody may have written it.
    fn save(&self, path: &[u8], image: Option<&Name>) -> Result<(), Errno> {
        let found = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str());
        let Some(found) = found.ok().filter(|it| kind(it).is_file()) else { return Ok(()) };
        // A program can set a file's time back.
        let seal = version::seal(found.st_ino, (found.st_ctime, found.st_ctime_nsec as i64));
        let is_kept = |head: &[u8]| {
            head.split(|&it| it == b' ').next().and_then(|it| number(it, 10)) == Some(seal)
        };
        let seals = || Site::around(path).into_iter().flat_map(|site| self.seals(site, path));
        let is_leftover = image.and_then(|name| self.trace(name)).is_some_and(|it| !it.has_run);
        let stamp = Stamp::of(&found);
        let passes_for_images =
            image.is_some_and(|it| Stamp::of(&it.status).bytes() == stamp.bytes());
        let mut cleared = self.cleared.borrow_mut();
        let is_intact = is_leftover
            || seals().any(is_kept)
            || seals().next().is_none() && !passes_for_images
            || cleared.contains(&(found.st_dev, found.st_ino));
        if !(self.has_had(&stamp, path) && is_intact) {
            return keeper::set_aside(path);
        }
        if found.st_nlink > 1 {
            let _ = cleared.push((found.st_dev, found.st_ino));
        }
        Ok(())
    }

    fn trace(&self, name: &Name) -> Option<&Trace> {
        let at = self.traces.binary_search_by_key(&name.path.start, |trace| trace.path.start);
        at.ok().map(|at| &self.traces[at])
    }

    /// Whether the job may have changed it since the image was taken.
    fn is_undone(&self, name: &Name) -> bool {
        let is_changed = self.trace(name).is_some_and(|trace| trace.deed != Deed::Placed);
        self.is_rollback && (name.is_written() || is_changed)
    }

    /// Whether a rollback must undo its removal.
    fn is_wanted_again(&self, name: &Name) -> bool {
        self.is_rollback && self.used.binary_search(&name.path.start).is_ok()
    }

    /// Whether an earlier image has taken the file from this very directory.
    fn has_taken(&self, site: Site, path: &[u8]) -> bool {
        self.seals(site, path).next().is_some()
    }

    /// What each such image has noted, from the file's seal on.
    fn seals(&self, site: Site, path: &[u8]) -> impl Iterator<Item = &[u8]> {
        let seals = self.records.iter().filter_map(|it| Site::split(Entry::Seal.of(it)?));
        let here = seals.filter(move |it| it.0 == site).filter_map(|it| version::split(it.1));
        here.filter(move |it| it.1 == path).map(|it| it.0)
    }

    fn may_replace(&self, name: &Name, path: &[u8]) -> bool {
        let Some((identity, stamp)) = Identity::at(path).zip(Stamp::at(path)) else { return false };
        // It differs from an input of the same size and time, so another process has rewritten it.
        let is_same_stamp = stamp.bytes() == Stamp::of(&name.status).bytes();
        let is_input = !name.is_written() && kind(&name.status).is_file();
        if is_input && is_same_stamp && self.trace(name).is_none() {
            return false;
        }
        // A move that was broken off has left it, perhaps half made. A companion's has a version of this rank's.
        let is_leftover = |trace: &Trace| {
            // Its keeper may have ended with the call that made it, when it held nothing yet.
            let is_same = trace.identity == identity.numbers
                || trace.identity == UNKNOWN && placing::is_bare(path, &name.status);
            let is_older = stamp.bytes() != Stamp::of(&name.status).bytes();
            let is_ours = trace.is_own || is_older && self.has_had(&stamp, path);
            trace.deed == Deed::Placed && !trace.has_run && is_same && is_ours
        };
        // The journal knows a file that is older than the rank also after the node has restarted.
        let is_recorded = |trace: &Trace| trace.is_own && trace.identity == identity.numbers;
        self.has_left(path)
            || self.trace(name).is_some_and(is_recorded)
                && (self.is_undone(name) || self.has_had(&stamp, path))
            || self.is_undone(name) && self.lists(Entry::Identity, identity.bytes(), path)
            || self.trace(name).is_some_and(is_leftover)
    }
}

impl TemporaryFiles {
    /// Makes the target's temporary directories show the files as they were. Only what the process itself left
    /// there is replaced or removed. If this `is_rollback`, it may have gone on from this image and changed that.
    pub fn restore(&self, is_rollback: bool) -> Result<(), Failure> {
        if !roots::are_known() {
            return Ok(());
        }
        keeper::require_watch()?;
        self.own_disk.require()?;
        self.is_restored.set(true);
        self.is_rolled_back.set(is_rollback);
        let (records, traces, used) = (self.records.distinct()?, self.traces()?, self.used()?);
        let claims = RestoredFiles {
            records,
            traces,
            used,
            cleared: RefCell::new(List::new()),
            is_rollback,
        };
        self.remove_deleted(&claims)?;
        for name in self.carried().filter(|name| !name.is_anothers) {
            self.put_back(name, &claims)?;
        }
        // Until now these had to be writable, and each new name in them changed their times.
        for name in self.carried().rev().filter(|it| it.is_written() && kind(&it.status).is_dir()) {
            placing::finish_directory(&self.bytes[name.path.clone()], &name.status);
        }
        Ok(())
    }

    fn remove_deleted(&self, claims: &RestoredFiles) -> Result<(), Failure> {
        let mut deleted = List::new();
        for record in claims.records.iter() {
            let path = |entry: Entry| Some(version::split(entry.of(record)?)?.1);
            let input = path(Entry::Input).filter(|path| claims.lists(Entry::Removed, b"", path));
            if let Some(path) = path(Entry::Version).or(input).filter(|path| !self.carries(path)) {
                deleted.push(path)?;
            }
        }
        deleted.sort_unstable();
        deleted.dedup_by(|one, other| one == other);
        let leftovers = claims.leftovers_among(&deleted)?;
        let is_own = |path: &&&[u8]| claims.has_left(path) || leftovers.binary_search(path).is_ok();
        // Backwards, what is in a directory comes before it.
        deleted.iter().rev().filter(is_own).try_for_each(|path| {
            let what = format_args!("remove its old temporary file {} on the target", Lossy(path));
            claims.save(path, None).and_then(|()| placing::remove(path)).or_cannot(what)
        })
    }

    fn put_back(&self, name: &Name, claims: &RestoredFiles) -> Result<(), Failure> {
        let (path, content) = (&self.bytes[name.path.clone()], &self.bytes[name.content.clone()]);
        // The original of an input stays as others have left it. One that has gone comes back only if the job has removed it.
        let is_original = || {
            let is_there = || fs::lstat(PathText::from_bytes(path).as_c_str()).is_ok();
            let (here, is_wanted) = (Site::around(path), claims.is_wanted_again(name));
            let is_spare = name.entry == Entry::Offered && !is_wanted;
            let has_gone = kind(&name.status).is_file() && !is_wanted && !is_there();
            (is_spare || has_gone || claims.is_rollback && is_there()) && name.site == here
                || has_gone && here.is_some_and(|site| claims.has_taken(site, path))
        };
        if !claims.is_undone(name)
            && !name.is_written()
            && (is_original() || placing::holds_just(path, &name.status, content))
        {
            return Ok(());
        }
        let original = Original {
            status: &name.status,
            content,
            attributes: &self.bytes[name.attributes.clone()],
            same_as: name.same_as.clone().map(|first| &self.bytes[first]),
            own_from: name.own_from,
        };
        let save = || claims.save(path, Some(name));
        match placing::place(path, &original, || claims.may_replace(name, path), save) {
            // The keeper stops a rank that comes to want an offered file that could not be put here.
            Err(_) if name.entry == Entry::Offered => {
                name.is_unplaced.set(true);
                Ok(())
            }
            placed => placed.map_err(|obstacle| obstacle.explain(path)),
        }
    }

    fn traces(&self) -> Result<List<Trace>, Failure> {
        let (mut traces, mut outcome) = (List::new(), Ok(()));
        journal::each_here(|record, is_own| {
            if let Some(name) = self.find(record.path) {
                let (path, has_run) = (name.path.clone(), record.has_run);
                let (identity, deed) = (record.identity, record.deed);
                let trace = Trace { path, identity, deed, is_own, has_run };
                outcome = outcome.and_then(|()| traces.push(trace));
            }
        })
        .or_cannot("list its temporary directories")?;
        traces.sort_unstable_by_key(|trace| trace.path.start);
        outcome.map(|()| traces)
    }

    fn used(&self) -> Result<List<usize>, Failure> {
        let (mut used, mut outcome) = (List::new(), Ok(()));
        journal::each_used(|path| {
            if let Some(name) = self.find(path) {
                outcome = outcome.and_then(|()| used.push(name.path.start));
            }
        })
        .or_cannot("list its temporary directories")?;
        used.sort_unstable();
        outcome.map(|()| used)
    }

    /// Tells the keeper which files the image holds. Call this last before the process runs on.
    pub fn announce(&self, token: u32) -> Result<(), Failure> {
        if !roots::are_known() {
            return Ok(());
        }
        self.own_disk.note_again()?;
        self.carried().try_for_each(|name| self.note_outcome(name, token))?;
        let is_in_place = |name: &&Name| {
            let is_same = |found: Stamp| found.bytes() == Stamp::of(&name.status).bytes();
            name.entry != Entry::Offered
                || !name.is_unplaced.get()
                    && Stamp::at(&self.bytes[name.path.clone()]).is_some_and(is_same)
        };
        let held = self.carried().filter(is_in_place).map(|name| {
            let entry = if name.is_written() { Entry::HeldOutput } else { Entry::HeldInput };
            (entry, &self.bytes[name.path.clone()])
        });
        let unplaced = self.carried().filter(|name| name.is_unplaced.get());
        let unplaced = unplaced.map(|name| (Entry::Unplaced, &self.bytes[name.path.clone()]));
        // The keeper needs the seals that were noted just now.
        let newer = self.is_restored.get().then(ledger::Records::read).transpose()?;
        newer.as_ref().unwrap_or(&self.records).announce(token, held.chain(unplaced))
    }

    /// Notes what a restore has found. The ledger had no descriptor then.
    fn note_outcome(&self, name: &Name, token: u32) -> Result<(), Failure> {
        let (path, identity) = (&self.bytes[name.path.clone()], &self.bytes[name.identity.clone()]);
        let is_elsewhere = || Identity::at(path).is_none_or(|here| here.bytes() != identity);
        if let Some(site) = name.source.filter(|_| self.is_restored.get() && is_elsewhere()) {
            let how = match (name.is_written(), self.is_rolled_back.get()) {
                (false, _) => "read",
                (true, false) => "moved",
                (true, true) => "undone",
            };
            let changed = (name.status.st_ctime, name.status.st_ctime_nsec as i64);
            let seal = version::seal(name.status.st_ino, changed);
            let head = Text::<64>::format(format_args!("{seal} {token} {how}"));
            ledger::append(Entry::Seal, &[site.bytes(), head.bytes(), path])?;
        }
        if self.is_rolled_back.get() && name.is_written() && is_elsewhere() {
            ledger::append(Entry::Abandoned, &[identity, path])
        } else if name.is_unplaced.get()
            && let Some(found) = Identity::at(path)
        {
            ledger::append(Entry::Unlike, &[found.bytes(), path])
        } else {
            Ok(())
        }
    }
}
