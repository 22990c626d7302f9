//! Notes in the read set each answer that one writer's calls get from the file system.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

use causeway_access::{Answer, Question, Records, Version};
use causeway_watch::Found;

use crate::base::identity::{Birth, Volumes, nanoseconds, own_kernel};
use crate::base::looks::{self, Seen};
use crate::base::notes::Notes;
use crate::base::record::{Key, NameId};
use crate::base::store::interval::Interval;
use crate::base::store::overtaken;
use crate::base::{listing_order, replay_marks};
use crate::recording::replay_gate::ReplayGate;

/// Past this many answers a writer forgets what it has noted, and asks the store again.
pub const REMEMBERED_MAX: usize = 1 << 16;

/// Tells a name's answers apart with no further call: its inode, size and time of change.
pub type Glance = Option<(u64, u64, i128)>;

pub fn glance(found: &Found) -> (u64, u64, i128) {
    (found.stat.stx_ino, found.stat.stx_size, nanoseconds(found.stat.stx_ctime))
}

/// What a directory holds is no part of the answer.
pub fn glance_at_name(found: Option<&Found>) -> Glance {
    found.map(|it| if it.kind().is_dir() { Default::default() } else { glance(it) })
}

/// One writer's part in an interval's read set. It needs no intent log, so the loss of a writer that only reads
/// takes nothing from the trust in those.
pub struct AnswerRecorder {
    notes: Notes,
    volumes: Volumes,
    is_local: bool,
    /// The last answer to each question. A listing has none.
    noted: HashMap<(NameId, Option<Question>), Glance>,
    gate: ReplayGate,
    on_disk: HashSet<NameId>,
    needs_open_interval: bool,
}

impl AnswerRecorder {
    /// `device` is the store's.
    pub fn new(interval: Interval, device: u64, is_local: bool) -> Self {
        let gate = ReplayGate::new(interval.clone());
        let (notes, volumes) = (Notes::new(interval), Volumes::new(device));
        Self {
            notes,
            volumes,
            is_local,
            noted: HashMap::new(),
            gate,
            on_disk: HashSet::new(),
            needs_open_interval: false,
        }
    }

    /// For a writer. An answer from after the interval's end may show a change of the job's that only the next records.
    pub fn while_open(self) -> Self {
        Self { needs_open_interval: true, ..self }
    }

    /// Comes before the notes about a name that only this host can reach.
    pub fn note_own_disk(&mut self, name: &Path) -> io::Result<()> {
        let id = NameId::of(name);
        if !self.on_disk.contains(&id) {
            self.notes.interval.offer(Key::OnDisk(id, own_kernel()), (), name)?;
            self.on_disk.insert(id);
        }
        Ok(())
    }

    fn once(
        &mut self,
        (name, question, glance): (NameId, Option<Question>, Glance),
        note: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.noted.get(&(name, question)) == Some(&glance) {
            return Ok(());
        }
        note(self)?;
        if self.noted.len() >= REMEMBERED_MAX {
            self.noted.clear();
        }
        self.noted.insert((name, question), glance);
        Ok(())
    }

    /// For a name that the job is about to fill. To find it free again would be news.
    pub fn forget(&mut self, name: &Path) {
        let name = NameId::of(name);
        Question::ALL.into_iter().for_each(|it| _ = self.noted.remove(&(name, Some(it))));
    }

    /// Comes between a look and its note. A host may remember that a record was absent, until it sees that the
    /// interval has changed.
    fn refresh(&self) -> io::Result<()> {
        if self.needs_open_interval && self.notes.interval.is_over() {
            Err(overtaken())
        } else if self.is_local {
            Ok(())
        } else {
            Found::named(self.notes.interval.directory.clone()).map(drop)
        }
    }

    /// For a call that is about to ask about a name, at which this host's cache has `cached`.
    pub fn before(
        &mut self,
        name: &Path,
        question: Question,
        cached: Option<&Found>,
    ) -> io::Result<()> {
        self.once((NameId::of(name), Some(question), glance_at_name(cached)), |this| {
            ReplayGate::wait_while(|| this.holds_back(name, question));
            this.note(name, question, Seen::Unknown)
        })
    }

    /// Whether a call that asks this should be [held](ReplayGate).
    pub fn holds_back(&mut self, name: &Path, question: Question) -> bool {
        let Some(then) = self.gate.lost_answer(name, question) else { return false };
        let Ok(found) = looks::look(name) else { return false };
        let now = found.map_or(Answer::Absent, |found| self.answer(&found, name));
        !question.is_same(&then, &now) && !self.gate.is_own(name, &now) && self.gate.lasts()
    }

    /// For a write to a file that has lost this name. Only the intent logs tell who has taken it, and from which name
    /// another process may have moved it there.
    pub fn note_nameless_write(
        &mut self,
        file: &Found,
        name: &Path,
        may_be_moved: bool,
    ) -> io::Result<()> {
        let Some(replay) = self.gate.replay() else { return Ok(()) };
        let is_known = self.gate.lost_answer(name, Question::Status).is_some();
        // The job's own scratch files would each leave a mark.
        if !is_known && (!may_be_moved || self.notes.interval.has(Key::Name(NameId::of(name)))?) {
            return Ok(());
        }
        let file = Birth::of(file).unwrap_or(Birth { inode: file.stat.stx_ino, handle: None });
        replay_marks::mark_nameless_write(&replay, file, name, is_known)
    }

    /// For a large file whose time of change is about to stop showing another process's writes.
    pub fn before_handling(&mut self, name: &Path) -> io::Result<()> {
        for notes in self.notes.interval.store().intervals()?.0.into_iter().map(Notes::new) {
            for question in [Question::Contents, Question::Open] {
                if matches!(notes.first_answer(name, question)?, Some(Answer::File(it)) if it.hash.is_none())
                {
                    return self.note(name, Question::Bytes, Seen::Unknown);
                }
            }
        }
        Ok(())
    }

    fn answer(&mut self, found: &Found, name: &Path) -> Answer {
        let (interval, file) = (&self.notes.interval, self.volumes.identify(found, name));
        match looks::answer(found, file, &interval.store(), interval.timeline.0) {
            Answer::File(version) if self.on_disk.contains(&NameId::of(name)) => {
                Answer::File(Version { host: Some(own_kernel()), ..version })
            }
            answer => answer,
        }
    }

    fn first_version(&self, name: &Path, question: Question) -> io::Result<Option<Version>> {
        Ok(match self.notes.first_answer(name, question)? {
            Some(Answer::File(first)) => Some(first),
            _ => None,
        })
    }

    /// Asks the disk itself, and holds that against what the job has `seen`.
    pub fn note(&mut self, name: &Path, question: Question, seen: Seen) -> io::Result<()> {
        let found = looks::look(name)?;
        let answer = found.as_ref().map_or(Answer::Absent, |found| self.answer(found, name));
        self.refresh()?;
        if !seen.describes(found.as_ref()) {
            return self.notes.note_outdated(name, &answer);
        }
        if let (Seen::Listed, Some(directory)) = (seen, &found) {
            return self.note_listing(directory, name);
        }
        let (Answer::File(version), Some(found)) = (answer, found) else {
            return self.notes.note_answer(name, question, answer);
        };
        let Some(source) = self.notes.source(name, &answer)? else { return Ok(()) };
        // Of 2,000 ranks that open one file, only the first reads it for its hash.
        let is_known = |first: Version| first.host == version.host && first.has_stamp_of(&version);
        let first = self.first_version(&source, question)?;
        if first.is_some_and(is_known) {
            return Ok(());
        }
        let hash = looks::needs_hash(&version, question)
            .then(|| looks::hash(&found.path, version.size))
            .flatten();
        let answer = Answer::File(Version { hash, ..version });
        // A writer looks again only if its own host's file has changed, so the hosts do not merely disagree.
        let differs =
            |first| answer.has_other_host_than(&first) && !question.is_same(&first, &answer);
        if self.noted.contains_key(&(NameId::of(name), Some(question)))
            && first.map(Answer::File).is_some_and(differs)
        {
            self.notes.mark_unsteady(name)?;
        }
        self.notes.note_answer(name, question, answer)
    }

    /// For a file that a rank had open at the snapshot, and has been able to read since.
    pub fn note_open(&mut self, file: &Found, is_beside_store: bool) -> io::Result<()> {
        // The ranks have run since the snapshot. Only one disk's times can be compared, and a file from a host
        // with a wrong clock may be dated after every snapshot.
        let began = i128::from(self.notes.interval.stamp()?);
        let times = [file.stat.stx_mtime, file.stat.stx_ctime].map(nanoseconds);
        if is_beside_store && times.iter().all(|&time| time > began) {
            let answer = self.answer(file, &file.path);
            self.notes.note_outdated(&file.path, &answer)?;
        }
        self.note(&file.path, Question::Open, Seen::Unknown)
    }

    /// For a call that is about to list a directory, which has this `name`.
    pub fn before_listing(&mut self, directory: &Found, name: &Path) -> io::Result<()> {
        self.once((NameId::of(name), None, Some(glance(&directory.afresh()?))), |this| {
            ReplayGate::wait_while(|| {
                this.gate.has_other_names(directory, name) && this.gate.lasts()
            });
            this.note_listing(directory, name)
        })
    }

    fn note_listing(&mut self, directory: &Found, name: &Path) -> io::Result<()> {
        let Some(names) = looks::listing(&directory.path)? else { return Ok(()) };
        self.refresh()?;
        listing_order::note(&self.notes.interval, &directory.path, name)?;
        self.notes.note_listing(name, names)
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{SnapshotId, Timeline};

    use super::*;
    use crate::base::store::Store;

    #[test]
    fn a_look_that_outlasts_its_interval_is_not_noted_there() {
        let root = tempfile::tempdir().unwrap();
        let store = Store { directory: root.path().join("store") };
        store.make().unwrap();
        store.begin(Timeline(0), SnapshotId(1)).unwrap();
        let interval = store.interval(Timeline(0), SnapshotId(1));
        let mut answer_recorder = AnswerRecorder::new(interval.clone(), 0, true).while_open();
        store.begin(Timeline(0), SnapshotId(2)).unwrap();

        assert!(answer_recorder.note(root.path(), Question::Kind, Seen::Unknown).is_err());
        assert_eq!(interval.keys().unwrap(), []);
    }
}
