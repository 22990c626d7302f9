//! Writes the records of what a job makes in temporary directories, and undoes them in a rollback.
//!
//! A record lies in the same temporary directory as its file, so whoever finds the file finds the record:
//! the node after a restart, or another node that shares the directory.

use std::collections::BTreeSet;
use std::ffi::{CString, OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use causeway_checkpoint::temporary::{
    Deed, Entry, JournalRecord, RECORDS, UNKNOWN, Unsealed, each_record,
};

use crate::answers::AnswerLog;
use crate::aside::UndoneFiles;
use crate::census::{Ledger, path_of, records};
use crate::counted::PathHash;
use crate::delivery::{AFTER_ALL, DepartureLog, FileDelivery};
use crate::instance::VisitorNotes;
use crate::layout::TemporaryLayout;
use crate::marks::NameMarks;
use crate::report::Reporter;
use crate::suspension::Suspension;
use crate::{Directories, Instances, scratch};

/// A node may die between a call and its keeper's look at what it made. The name was free when the record was
/// written, and a keeper lets a call run within this time of that.
const CALL_TIME_MAX: Duration = Duration::from_secs(2);

/// The time of birth tells a file from a removed one that had its number. It is zero where none is kept.
pub fn identity(status: &Metadata) -> (u64, u64) {
    let birth = status.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    (status.ino(), birth.unwrap_or_default().as_nanos() as u64)
}

/// The records of a job on one node. It also leads to the other contents of the job's stores, each of which has a type.
pub struct Journal {
    pub layout: TemporaryLayout,
}

impl Journal {
    pub fn new(directories: Directories) -> Self {
        Self {
            layout: TemporaryLayout {
                directories,
                places: Vec::new(),
                instances: Instances::default(),
            },
        }
    }

    /// For an agent, which stands outside the namespaces of the ranks that have these instances.
    pub fn beside(self, instances: Instances) -> Self {
        let directories = self.layout.directories;
        let place = |root: &OsString| {
            Some((root.into(), scratch::place_of(root.as_ref(), &directories.store)?))
        };
        let places = directories.named.iter().filter_map(place).collect();
        Self { layout: TemporaryLayout { directories, places, instances } }
    }

    pub(crate) fn marks(&self) -> NameMarks<'_> {
        NameMarks { layout: &self.layout }
    }

    pub fn undone_files(&self) -> UndoneFiles<'_> {
        UndoneFiles { layout: &self.layout }
    }

    pub fn visitor_notes(&self) -> VisitorNotes<'_> {
        VisitorNotes { layout: &self.layout }
    }

    pub fn answer_log(&self) -> AnswerLog<'_> {
        AnswerLog { journal: self, layout: &self.layout }
    }

    pub fn suspension(&self) -> Suspension<'_> {
        Suspension { journal: self, layout: &self.layout }
    }

    pub fn departure_log(&self) -> DepartureLog<'_> {
        DepartureLog { journal: self, layout: &self.layout }
    }

    pub fn reporter(&self) -> Reporter<'_> {
        Reporter { journal: self, layout: &self.layout }
    }

    pub fn delivery(&self) -> FileDelivery<'_> {
        FileDelivery { journal: self, layout: &self.layout }
    }

    /// Where the record of a path is, once there is a store for it.
    pub(crate) fn place(&self, path: &Path) -> Option<PathBuf> {
        Some(record_in(&self.layout.store_of(path)?, path))
    }

    pub(crate) fn read(&self, path: &Path) -> Option<Vec<u8>> {
        Some(self.place(path)?.read_link().ok()?.into_os_string().into_vec())
    }

    /// The record of this very file, without its path.
    pub(crate) fn author(&self, path: &Path, status: &Metadata) -> Option<JournalRecord<'static>> {
        let mut text = self.read(path)?;
        loop {
            let record = JournalRecord::parse(&text)?;
            if self.covers(&record, status) {
                return Some(JournalRecord { path: b"", ..record });
            }
            // An unfinished record goes by its age, and its keeper may just have replaced it with a younger one.
            text = self.read(path).filter(|newer| *newer != text)?;
        }
    }

    pub(crate) fn write(&self, record: JournalRecord) -> io::Result<()> {
        self.write_unless(record, |_| false).map(drop)
    }

    /// Says whether it has written, which it does not over a record that `must_stay`.
    pub(crate) fn write_unless(
        &self,
        record: JournalRecord,
        must_stay: impl Fn(JournalRecord) -> bool,
    ) -> io::Result<bool> {
        let store = self.layout.make_store(path_of(record.path))?;
        let place = record_in(&store, path_of(record.path));
        let text = record.text();
        symlink(OsStr::from_bytes(&text), &place).map(|()| true).or_else(|_| {
            let earlier = self.read(path_of(record.path));
            if earlier.as_deref().and_then(JournalRecord::parse).is_some_and(must_stay) {
                return Ok(false);
            }
            let draft = store.join(format!(
                "draft-{}-{}",
                record.member,
                rustix::thread::gettid().as_raw_pid()
            ));
            let _ = fs::remove_file(&draft);
            symlink(OsStr::from_bytes(&text), &draft)?;
            fs::rename(draft, &place).map(|()| true)
        })
    }

    /// Records the files and directories that a member which began here has written before it was watched.
    pub fn adopt(
        &self,
        member: u32,
        mut ledger: Ledger,
        began: Option<SystemTime>,
    ) -> io::Result<()> {
        let bytes = ledger.lock_and_read()?;
        drop(ledger);
        let written = |record| Some((Entry::Written.of(record)?, false));
        let listed = |record| written(record).or(Entry::Tree.of(record).map(|path| (path, true)));
        let listed: BTreeSet<_> = records(&bytes).filter_map(listed).collect();
        let mut unseen = Vec::from_iter(listed.iter().map(|it| (path_of(it.0).to_owned(), it.1)));
        while let Some((name, is_tree)) = unseen.pop() {
            let (Some(root), Ok(status)) =
                (self.layout.root_of(&name), self.layout.reach(&name).symlink_metadata())
            else {
                continue;
            };
            if status.is_dir() {
                let entries = is_tree
                    .then(|| self.layout.reach(&name).read_dir().ok())
                    .flatten()
                    .into_iter()
                    .flatten();
                unseen.extend(entries.flatten().map(|entry| (name.join(entry.file_name()), true)));
            }
            let is_written = is_tree || !self.layout.is_untouched(&name, began);
            if name != root && is_written && self.author(&name, &status).is_none() {
                let identity = identity(&status);
                let (deed, path) = (Deed::Changed, name.as_os_str().as_bytes());
                let (timeline, since) = (0, 0);
                let record = JournalRecord {
                    deed,
                    member,
                    has_run: true,
                    timeline,
                    since,
                    identity,
                    displaced: UNKNOWN,
                    path,
                };
                // The member's keeper may just have written one too.
                let is_current = |other: JournalRecord| {
                    self.layout
                        .reach(&name)
                        .symlink_metadata()
                        .is_ok_and(|status| other.member == member || self.covers(&other, &status))
                };
                self.write_unless(record, is_current)?;
            }
        }
        Ok(())
    }

    pub(crate) fn erase(&self, path: &Path) {
        let _ = self.place(path).map(fs::remove_file);
    }

    pub(crate) fn each(&self, mut visit: impl FnMut(JournalRecord)) {
        for store in self.layout.stores() {
            let records = store.join(RECORDS).into_os_string().into_vec();
            CString::new(records).iter().for_each(|records| each_record(records, &mut visit));
        }
    }

    /// Whether this is the very file that the record is about.
    pub(crate) fn describes(&self, record: &JournalRecord, status: &Metadata) -> bool {
        if record.identity != UNKNOWN {
            return record.identity == identity(status);
        }
        let birth = |status: &Metadata| status.created().or_else(|_| status.modified()).ok();
        let place = self.place(path_of(record.path));
        let written = place.and_then(|place| birth(&place.symlink_metadata().ok()?));
        let age = written.zip(birth(status)).and_then(|(it, born)| born.duration_since(it).ok());
        is_users(status) && age.is_some_and(|age| age <= CALL_TIME_MAX)
    }

    /// Whether it is that, or the file which the record's call is about to replace.
    pub(crate) fn covers(&self, record: &JournalRecord, status: &Metadata) -> bool {
        self.describes(record, status) || record.displaced == identity(status)
    }

    /// Removes what the job has made, if `is_undone` holds for the timeline and attempt of its record.
    /// Images bring back whatever of that was there at the snapshot. `attempt` is the latest that is over.
    pub fn undo(&self, attempt: u32, is_undone: impl Fn(u32, u32) -> bool) -> io::Result<()> {
        // Nodes that share a directory take turns.
        let stores = Vec::from_iter(self.layout.stores());
        let locks: Vec<_> = stores.iter().flat_map(File::open).collect();
        locks.iter().for_each(|lock| _ = lock.lock());
        stores.iter().for_each(|store| Instances::discard(store, |it| is_undone(it, u32::MAX)));
        self.undone_files().check_room_for_undone(crate::aside::free_bytes)?;
        let mut undone = Vec::new();
        self.each(|record| {
            if record.deed != Deed::Changed && is_undone(record.timeline, record.since) {
                undone.push((path_of(record.path).to_owned(), record.text()));
            }
        });
        undone.sort();
        // Backwards, what is in a directory comes before it.
        for (path, text) in undone.iter().rev() {
            let record = JournalRecord::parse(text).expect("it was a record");
            let place = self.layout.reach(path);
            if let Some(status) =
                place.symlink_metadata().ok().filter(|it| self.covers(&record, it))
            {
                let saved = self.undone_files().set_aside(path);
                saved.and_then(|_| self.take_back(path, &status, record.deed, attempt)).map_err(
                    |error| {
                        io::Error::other(format!("cannot take back {}: {error}", path.display()))
                    },
                )?;
            }
            self.erase(path);
        }
        Ok(())
    }

    /// A replay on another node may have replaced what has the name already, and hold it to its seal.
    fn take_back(
        &self,
        path: &Path,
        status: &Metadata,
        deed: Deed,
        attempt: u32,
    ) -> io::Result<()> {
        let place = self.layout.reach(path);
        let open = |directory: &Path| Unsealed::new(directory.as_os_str().as_bytes());
        let _parent = place.parent().map(open);
        if !status.is_dir() {
            if deed == Deed::Made {
                let _ = self.marks().unseal_through(path, attempt);
            }
            return fs::remove_file(place);
        }
        let _own = open(&place);
        // No call that a keeper sees makes a socket.
        let entries = place.read_dir()?.flatten();
        let sockets = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_socket()));
        sockets.for_each(|socket| _ = fs::remove_file(socket.path()));
        match self.remove_directory(path, attempt) {
            // It was there at the snapshot, or its rank will arrive again, so that it is in nobody's way.
            Err(error)
                if error.kind() == io::ErrorKind::DirectoryNotEmpty && deed == Deed::Placed =>
            {
                Ok(())
            }
            removed => removed,
        }
    }

    /// Removes an empty directory as the job's own doing, since a moved rank may hold the name to its seal.
    pub(crate) fn remove_directory(&self, path: &Path, attempt: u32) -> io::Result<()> {
        let place = self.layout.reach(path);
        // One that stays gets no mark, which would hide its removal by another process.
        if place.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(rustix::io::Errno::NOTEMPTY.into());
        }
        // The disk may be full, and a removal needs no room.
        let _ = self.marks().unseal_through(path, attempt);
        fs::remove_dir(place)
    }

    /// Whether what has this record was not staged. An image brings back what was, but until its copy runs, the rank's
    /// own files have the same record. They stay so if the move is broken off. A delivered directory has it too.
    pub(crate) fn is_ranks(&self, record: &JournalRecord, path: &Path) -> bool {
        let record = JournalRecord { path: path.as_os_str().as_bytes(), ..*record };
        let is_its_file = |status: Metadata| !status.is_dir() && self.covers(&record, &status);
        record.deed != Deed::Placed
            || record.since == AFTER_ALL
            || !record.has_run
                && self.layout.instances.is_empty()
                && self.layout.reach(path).symlink_metadata().is_ok_and(is_its_file)
    }

    /// Whether a file that it has a record of is still there.
    pub fn has_files(&self) -> bool {
        let is_file = |path: &[u8]| {
            self.layout.reach(path_of(path)).symlink_metadata().is_ok_and(|it| !it.is_dir())
        };
        let mut has_any = false;
        self.each(|record| has_any = has_any || is_file(record.path));
        has_any
    }
}

fn record_in(store: &Path, path: &Path) -> PathBuf {
    store.join(RECORDS).join(link_name(path))
}

pub(crate) fn link_name(path: &Path) -> String {
    format!("{:016x}", PathHash::of(path).0)
}

pub fn is_users(status: &Metadata) -> bool {
    status.uid() == rustix::process::geteuid().as_raw()
}

/// A private file may be a key, such as a Kerberos ticket.
pub fn may_leave_node(status: &Metadata) -> bool {
    is_users(status) && !(status.is_file() && status.mode() & 0o044 == 0)
}

#[cfg(test)]
mod tests {
    use causeway_watch::{Intent, Naming};

    use super::*;
    use crate::{Guard, Plan};

    /// A command makes a file with its last call. The rank then asks to rename another onto it, which does not happen.
    fn leaves_a_file_after_a_rollback(rename_returns: bool) -> bool {
        let root = tempfile::tempdir().unwrap();
        let named = vec![root.path().canonicalize().unwrap().into()];
        let directories = Directories { named, store: "store".into(), ..Default::default() };
        let mut guard = Guard::new(Plan { directories: directories.clone(), ..Default::default() });
        let (draft, result) = (root.path().join("draft"), root.path().join("result"));
        let mut announce = |thread, path: &Path, intent| {
            guard
                .before(&Naming {
                    thread,
                    path: path.into(),
                    intent,
                    follows: false,
                    is_for_directory: false,
                    kind: Default::default(),
                    access: None,
                })
                .unwrap()
        };
        for (thread, path) in [(1, &draft), (2, &result)] {
            announce(thread, path, Intent::Overwrite);
            fs::write(path, "").unwrap();
        }
        // File systems keep time in ticks.
        std::thread::sleep(Duration::from_millis(20));
        announce(1, &draft, Intent::RenameTo(result.clone()));
        if rename_returns {
            announce(1, &draft, Intent::Look);
        }

        Journal::new(directories).undo(0, |_, _| true).unwrap();

        draft.exists() || result.exists()
    }

    #[test]
    fn a_file_is_taken_back_if_its_node_dies_before_a_rename_onto_it_runs() {
        assert!(!leaves_a_file_after_a_rollback(false));
    }

    #[test]
    fn a_commands_last_file_is_taken_back_after_a_rename_onto_it_has_failed() {
        assert!(!leaves_a_file_after_a_rollback(true));
    }
}
