//! The first node's part of a delivery. It follows no link, and replaces only what the host's ranks would have.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;

use causeway_checkpoint::temporary::{Deed, JournalRecord, UNKNOWN, Unsealed};
use rustix::fs::{CWD, FileType, Mode, OFlags, RenameFlags, renameat_with};

use super::departures::{Departure, Departures};
use super::description::{Kind, SET_GROUP};
use super::{AFTER_ALL, Description, Piece, Receipt, Receipts, Refusal, Sender, Step};
use crate::aside::Undone;
use crate::delivery::FileDelivery;
use crate::journal::{identity, is_users, link_name};
use crate::report::{digest, holds};
use crate::{Journal, real_path};

/// Follows the name of a file whose successor could not come.
const OUTDATED_SUFFIX: &str = ".outdated";

impl FileDelivery<'_> {
    pub fn receive(&self, sender: &Sender, pieces: Vec<Piece>) -> Result<Receipts, Refusal> {
        // A name's record and its file must be one host's.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap();
        let receiver = Receiver {
            journal: self.journal,
            sender,
            departures: OnceCell::new(),
            displaced: RefCell::default(),
        };
        let mut parents = BTreeSet::new();
        let mut take = |Piece { path, step }| {
            let name = receiver.look(path.as_ref())?;
            let receipt = receiver.take(&name, &step)?;
            if matches!(step, Step::Place(..) | Step::LinkTo(_)) {
                parents.insert(name.parent().to_owned());
            }
            Ok(receipt)
        };
        let receipts = pieces.into_iter().map(|it| take(it).unwrap_or_else(Receipt::Refused));
        let receipts = receipts.collect();
        // The sender may remove its copies once it has the receipts.
        parents.iter().flat_map(File::open).try_for_each(|directory| directory.sync_all())?;
        Ok((receipts, self.journal.undone_files().settle(receiver.displaced.take())))
    }
}

struct Receiver<'a> {
    journal: &'a Journal,
    sender: &'a Sender,
    departures: OnceCell<Result<Departures, Refusal>>,
    displaced: RefCell<Vec<Undone>>,
}

/// What the first node has under a name.
struct Name {
    path: PathBuf,
    /// Where this process finds it.
    place: PathBuf,
    /// Whether only directories lead to it.
    has_way: bool,
    found: Option<(Description, Metadata)>,
}

impl Name {
    fn status(&self) -> Option<&Metadata> {
        self.found.as_ref().map(|(_, status)| status)
    }

    fn is_directory(&self) -> bool {
        self.status().is_some_and(Metadata::is_dir)
    }

    fn parent(&self) -> &Path {
        self.place.parent().expect("it lies in a temporary directory")
    }

    fn open_parent(&self) -> Option<Unsealed> {
        Unsealed::new(self.parent().as_os_str().as_bytes())
    }

    fn is_like(&self, description: &Description) -> bool {
        self.found.as_ref().is_some_and(|it| it.0.fingerprint() == description.fingerprint())
    }
}

impl Receiver<'_> {
    fn look(&self, path: &Path) -> Result<Name, Refusal> {
        let (journal, path) = (self.journal, self.respell(path));
        let is_plain = path.components().all(|part| part != Component::ParentDir);
        let root =
            journal.layout.directories.checked_root_of(&path).filter(|it| is_plain && *it != path);
        let root =
            root.ok_or_else(|| Refusal::Failed("that path is not temporary there".into()))?;
        if !journal.layout.reach(root).is_dir() {
            return Err(Refusal::Homeless);
        }
        let has_way = journal.layout.has_way(&path);
        let place = journal.layout.reach(&path);
        let found = if has_way { Description::at(&place)? } else { None };
        Ok(Name { path, place, has_way, found })
    }

    /// A scratch directory may lie behind other links here.
    fn respell(&self, path: &Path) -> PathBuf {
        let around = self.sender.scratch.iter();
        let around = around.filter_map(|it| Some((it, path.strip_prefix(&it.root).ok()?)));
        match around.max_by_key(|(it, _)| it.root.len()) {
            Some((it, rest))
                if self.journal.layout.directories.roots().all(|root| root != it.root) =>
            {
                real_path(it.given.as_ref()).join(rest)
            }
            _ => path.into(),
        }
    }

    fn take(&self, name: &Name, step: &Step) -> Result<Receipt, Refusal> {
        match step {
            Step::Offer(description, digest) => return self.judge(name, description, *digest),
            Step::Remove if name.found.is_none() => {}
            // A small host has never had the file that is there.
            Step::Remove if !self.may_replace(name)? && self.sender.is_small => {}
            Step::Remove if !self.may_replace(name)? => return Err(Refusal::Unremoved),
            // It stays if others have files in it.
            Step::Remove if name.is_directory() => drop(self.clear(name)),
            Step::Remove => self.clear(name)?,
            _ if !name.has_way => return Err(Refusal::Taken),
            Step::MakeDirectory if name.is_directory() => {}
            Step::MakeDirectory => self.make_directory(name)?,
            Step::Bytes { after, offset, bytes } => {
                let draft = self.draft(name)?;
                let written =
                    open_draft(&draft, *after).and_then(|it| it.write_all_at(bytes, *offset));
                written.inspect_err(|_| _ = fs::remove_file(&draft))?
            }
            Step::Place(description, _) if description.kind == Kind::Directory => {
                self.describe_directory(name, description)?
            }
            Step::Place(description, length) => self.place(name, description, *length)?,
            Step::LinkTo(first) => {
                let (first, draft) = (self.look(first.as_ref())?, self.draft(name)?);
                if first.found.is_none() || !self.may_replace(&first)? {
                    return Err(Refusal::Taken);
                }
                let _ = fs::remove_file(&draft);
                fs::hard_link(&first.place, &draft)?;
                self.publish(&draft, name)?
            }
            Step::Outdate(newer) => self.outdate(name, newer)?,
        }
        Ok(Receipt::Done)
    }

    fn departure(&self, name: &Name) -> Result<Option<&Departure>, Refusal> {
        let all = self.departures.get_or_init(|| Ok(Departures::load(self.journal)?));
        let left = all.as_ref().map_err(Clone::clone)?.of(self.journal, &name.path, name.status());
        Ok(left.filter(|_| !self.sender.is_small))
    }

    fn judge(
        &self,
        name: &Name,
        offered: &Description,
        theirs: Option<[u8; 32]>,
    ) -> Result<Receipt, Refusal> {
        let left = self.departure(name)?;
        let is_as_left = left.is_some_and(|left| left.fingerprint == offered.fingerprint());
        if offered.kind == Kind::Directory && name.is_directory() {
            let is_wanted = offered.is_changed && !is_as_left && !name.is_like(offered);
            return Ok(if is_wanted { Receipt::Wanted } else { Receipt::Done });
        }
        let may_replace = self.may_replace(name)?;
        let is_the_ranks = left.zip(name.found.as_ref()).is_some_and(|(left, (found, status))| {
            left.is_intact(found, status) || self.journal.marks().is_overwritten(&name.path, status)
        });
        // Only another process has changed or removed it.
        if is_as_left && !(is_the_ranks && may_replace) {
            return Ok(Receipt::Done);
        }
        let has_group = offered.group.is_none_or(|it| name.status().map(Metadata::gid) == Some(it));
        if name.is_like(offered) && (has_group || !may_replace) {
            let is_equal = match (&offered.kind, theirs) {
                (Kind::File { .. }, None) => return Ok(Receipt::Alike),
                (Kind::File { .. }, Some(theirs)) if may_replace => {
                    digest(&name.place).is_ok_and(|it| it == theirs)
                }
                (Kind::File { .. }, Some(theirs)) => holds(&name.place, theirs),
                _ => true,
            };
            if is_equal {
                return Ok(Receipt::Equal);
            }
        }
        if may_replace { Ok(Receipt::Wanted) } else { Err(Refusal::Taken) }
    }

    /// A directory gives way only if it is empty too.
    fn may_replace(&self, name: &Name) -> Result<bool, Refusal> {
        let (journal, path) = (self.journal, &name.path);
        let Some((description, status)) = &name.found else { return Ok(true) };
        let (author, is_cleared) =
            (journal.author(path, status), journal.marks().is_only_unlinked(path, status));
        Ok(if self.sender.is_small {
            author.is_some_and(|it| it.member == self.sender.host)
                && (is_cleared || !journal.suspension().was_changed_while_kept(path))
        } else if is_cleared {
            author.is_some() || is_users(status)
        } else if status.is_dir() || journal.marks().is_overwritten(path, status) {
            is_users(status)
        } else if let Some(left) = self.departure(name)? {
            left.looks_intact(description, status) && (author.is_some() || is_users(status))
        } else if author.is_some() {
            !journal.suspension().was_changed_while_kept(path)
        } else {
            is_users(status) && journal.layout.predates(path, self.sender.began)
        })
    }

    fn is_delivered(&self, name: &Name) -> bool {
        let author = name.status().and_then(|status| self.journal.author(&name.path, status));
        author.is_some_and(|it| (it.member, it.since) == (self.sender.host, AFTER_ALL))
    }

    /// For a file that may be replaced. It is set aside unless a departure's seal says who has written it last.
    fn give_up(&self, name: &Name) -> Result<(), Refusal> {
        let (journal, path) = (self.journal, &name.path);
        let is_known = |it| {
            journal.marks().is_overwritten(path, it)
                || self.is_delivered(name) && journal.suspension().is_as_when_kept(path, it)
        };
        let left = self.departure(name)?;
        let is_in_doubt = name.found.as_ref().is_some_and(|(description, status)| match left {
            _ if is_known(status) => false,
            Some(left) => !left.is_intact(description, status),
            None => journal.author(path, status).is_some(),
        });
        if is_in_doubt {
            self.displaced.borrow_mut().extend(journal.undone_files().set_aside(path)?);
        }
        Ok(journal.marks().unseal(path, AFTER_ALL)?)
    }

    fn clear(&self, name: &Name) -> Result<(), Refusal> {
        let _open = name.open_parent();
        if name.is_directory() {
            return self
                .journal
                .remove_directory(&name.path, AFTER_ALL)
                .map_err(|_| Refusal::Taken);
        }
        self.give_up(name)?;
        Ok(self.unlink(name, || fs::remove_file(&name.place))?)
    }

    /// Runs a call that takes the name from its file. That breaks the seal of the file's other names, which may come later.
    fn unlink(&self, name: &Name, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let is_linked = name.status().is_some_and(|it| !it.is_dir() && it.nlink() > 1);
        let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = is_linked.then(|| rustix::fs::open(&name.place, how, Mode::empty()).ok());
        call()?;
        if let Some(status) = file.flatten().and_then(|it| File::from(it).metadata().ok()) {
            // Without the mark, the other names are refused.
            let _ = self.journal.marks().note_unlinked(&name.path, &status);
        }
        Ok(())
    }

    fn make_directory(&self, name: &Name) -> Result<(), Refusal> {
        if !self.may_replace(name)? {
            return Err(Refusal::Taken);
        } else if name.found.is_some() {
            self.clear(name)?;
        }
        let _open = name.open_parent();
        match DirBuilder::new().mode(0o700).create(&name.place) {
            // A node that shares the directory may be receiving the same.
            Err(_) if name.place.symlink_metadata().is_ok_and(|it| it.is_dir()) => Ok(()),
            made => Ok(made.and_then(|()| self.record(name, &name.place.metadata()?))?),
        }
    }

    fn describe_directory(&self, name: &Name, description: &Description) -> Result<(), Refusal> {
        let status = name.status().filter(|it| it.is_dir()).ok_or(Refusal::Taken)?;
        let left = self.departure(name)?;
        let is_changed = description.is_changed
            && !self.sender.is_small
            && is_users(status)
            && left.is_none_or(|left| left.fingerprint != description.fingerprint());
        if self.is_delivered(name) || is_changed && left.is_some() {
            description.apply(&name.place, None)?;
        } else if is_changed {
            // The sender has had only the mode of a directory that no image has carried.
            let mode = status.mode() & 0o7000 | description.mode & 0o777;
            fs::set_permissions(&name.place, Permissions::from_mode(mode))?;
        }
        Ok(())
    }

    fn draft(&self, name: &Name) -> io::Result<PathBuf> {
        let last = format!("delivery-{}-{}", self.sender.host, link_name(&name.path));
        Ok(self.journal.layout.make_store(&name.path)?.join(last))
    }

    fn place(&self, name: &Name, description: &Description, length: u64) -> Result<(), Refusal> {
        let draft = self.draft(name)?;
        match &description.kind {
            // The receipt of an earlier try was lost.
            Kind::File { .. }
                if !draft.exists() && self.is_delivered(name) && name.is_like(description) =>
            {
                return Ok(());
            }
            Kind::File { size } => {
                let file = open_draft(&draft, Some(length))?;
                file.set_len(*size).and_then(|()| file.sync_all())?
            }
            other => {
                let _ = fs::remove_file(&draft);
                match other {
                    Kind::Link(target) => symlink(target, &draft)?,
                    _ => rustix::fs::mknodat(CWD, &draft, FileType::Fifo, Mode::RUSR, 0)
                        .map_err(io::Error::from)?,
                }
            }
        }
        let parent = Some(name.parent().metadata()?).filter(|it| it.mode() & SET_GROUP != 0);
        description.apply(&draft, name.status().or(parent.as_ref()).map(Metadata::gid))?;
        self.publish(&draft, name)
    }

    fn publish(&self, draft: &Path, name: &Name) -> Result<(), Refusal> {
        // A sync may have taken long.
        let name = &self.look(&name.path)?;
        if !name.has_way || !self.may_replace(name)? {
            return Err(Refusal::Taken);
        } else if name.is_directory() {
            self.clear(name)?;
        } else if name.found.is_some() {
            self.give_up(name)?;
        }
        self.record(name, &draft.symlink_metadata()?)?;
        let _open = name.open_parent();
        // Another host may just have taken a free name.
        let how = if name.found.is_some() { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        // NFS lacks that flag, and a link does the same.
        self.unlink(name, || {
            renameat_with(CWD, draft, CWD, &name.place, how)
                .or_else(|_| fs::hard_link(draft, &name.place))
        })?;
        let _ = fs::remove_file(draft);
        Ok(())
    }

    fn outdate(&self, name: &Name, newer: &Description) -> Result<(), Refusal> {
        if name.status().is_some_and(Metadata::is_file)
            && !name.is_like(newer)
            && self.may_replace(name)?
        {
            let mut aside = name.place.clone();
            while aside.symlink_metadata().is_ok() {
                aside.as_mut_os_string().push(OUTDATED_SUFFIX);
            }
            // The disk may be full, and a rename needs no room.
            let _ = self.journal.marks().unseal(&name.path, AFTER_ALL);
            self.unlink(name, || fs::rename(&name.place, aside))?;
        }
        Ok(())
    }

    fn record(&self, name: &Name, new: &Metadata) -> io::Result<()> {
        self.journal.write(JournalRecord {
            deed: if new.is_dir() { Deed::Placed } else { Deed::Made },
            member: self.sender.host,
            has_run: true,
            timeline: self.sender.timeline,
            since: AFTER_ALL,
            identity: identity(new),
            displaced: name.status().map_or(UNKNOWN, identity),
            path: name.path.as_os_str().as_bytes(),
        })
    }
}

/// Begins one, unless it should have this `length` by now.
fn open_draft(draft: &Path, length: Option<u64>) -> io::Result<File> {
    match length {
        None => drop(fs::remove_file(draft)),
        Some(length)
            if draft.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() >= length) => {}
        Some(_) => return Err(io::Error::other("a part of it has been lost")),
    }
    File::options().write(true).create_new(length.is_none()).open(draft)
}
