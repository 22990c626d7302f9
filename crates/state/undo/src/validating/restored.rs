//! What the noted names would give after a rollback.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::system::is_software;
use causeway_access::{Answer, FileId, Listing, Question, Replay, Version};
use causeway_watch::Found;

use crate::base::attributes::Attributes;
use crate::base::disk::{self, Entry, in_parallel, names_of, path_of};
use crate::base::identity::{self, Volumes, own_kernel};
use crate::base::looks;
use crate::base::old_file::OldFile;
use crate::base::record::{BLOCK_BYTES, Key, NameId, Was};
use crate::base::store::Store;
use crate::validating::past::Past;
use crate::validating::retrieval::Pins;

type Asked<'a> = (&'a Path, Question);

/// For one store.
pub struct Restored<'a> {
    past: &'a Past,
    store: &'a Store,
    /// The store's device.
    device: u64,
    answers: HashMap<Asked<'a>, Answer>,
    /// For the files that the job has read, and that have left their names.
    strayed: HashMap<Asked<'a>, Option<Answer>>,
    listings: HashMap<&'a Path, Listing>,
}

impl<'a> Restored<'a> {
    /// `roots` are the job's directories.
    pub fn survey(
        past: &'a Past,
        store: &'a Store,
        pins: &Pins,
        roots: &[PathBuf],
    ) -> io::Result<Self> {
        let listings = in_parallel(&Vec::from_iter(past.reads.listings.keys()), |&name| {
            let listing = looks::listing(name).map_err(disk::explain("list", name))?;
            Ok((name.as_path(), listing.unwrap_or_default()))
        })?;
        let (device, listings) =
            (Found::at(store.root().into())?.device(), HashMap::from_iter(listings));
        let mut this = Self {
            past,
            store,
            device,
            listings,
            answers: HashMap::new(),
            strayed: HashMap::new(),
        };
        let asked = past.reads.answers.keys().map(|(name, question)| (name.as_path(), *question));
        let answers = in_parallel(&Vec::from_iter(asked), |&asked| {
            Ok((asked, this.at_name(asked).map_err(disk::explain("look at", asked.0))?))
        })?;
        this.answers.extend(answers);
        this.find_strayed(pins, roots);
        Ok(this)
    }

    fn noted(&self, (name, question): Asked) -> Option<&'a Version> {
        match self.past.reads.answers.get(&(name.into(), question))? {
            Answer::File(then) => Some(then),
            _ => None,
        }
    }

    fn saved_attributes(&self, key: Key) -> Option<u64> {
        self.past.attributes.get(&key).map(Attributes::hash)
    }

    fn at_name(&self, asked @ (name, question): Asked) -> io::Result<Answer> {
        let past = self.past;
        let entry;
        let (path, id) = match past.names.get(name) {
            Some(Was::Absent) => return Ok(Answer::Absent),
            Some(Was::Directory { .. }) => {
                return Ok(Answer::Directory(
                    self.saved_attributes(Key::DirectoryAttributes(NameId::of(name))),
                ));
            }
            Some(Was::File { id, .. }) => match past.kept.get(id) {
                Some(kept) => (kept, Some(*id)),
                // The journal has given way, so only a replay is being watched, which has gone past that file.
                None => return Ok(past.reads.answers[&(name.into(), question)]),
            },
            // This follows no link, since one that the job has put in a directory's place will be gone.
            None => match Entry::at(name) {
                Ok(Some(found)) => {
                    entry = found;
                    (&entry.path, None)
                }
                Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
                _ => return Ok(Answer::Absent),
            },
        };
        let Some(found) = looks::look(path)? else { return Ok(Answer::Absent) };
        let id = id.unwrap_or_else(|| Volumes::new(self.device).identify(&found, name));
        Ok(self.of_file(asked, &found, id))
    }

    fn of_file(&self, asked: Asked, found: &Found, id: FileId) -> Answer {
        let (past, then) = (self.past, self.noted(asked));
        let answer = looks::answer(found, id, self.store, then.map_or(0, |it| it.timeline));
        let Answer::File(now) = answer else { return answer };
        let mut now = Version { host: then.and_then(|it| it.host).map(|_| own_kernel()), ..now };
        let (old, mut bytes) = (past.files.get(&id), Some(found.path.as_path()));
        if let Some(old) = old {
            (now.size, now.modified) = (old.shape.size, old.shape.modified.as_nanos() as i128);
            now.attributes = self.saved_attributes(Key::Attributes(id)).or(now.attributes);
            bytes = old_bytes(old, &found.path).filter(|_| !past.has_given_way());
        }
        // The journal's links change a file's inode, and so has any earlier rollback that restored it.
        let is_handled = old.is_some()
            || past.kept.contains_key(&id)
            || past.account.files.contains_key(&id)
            || past.account.names.contains_key(&NameId::of(asked.0));
        let is_hashed = then.is_some_and(|it| it.hash.is_some() && it.size == now.size);
        let hash = bytes.filter(|_| is_hashed).and_then(|path| looks::hash(path, now.size));
        Answer::File(Version { changed: now.changed.filter(|_| !is_handled), hash, ..now })
    }

    /// A descriptor still leads to such a file. It is sought by the console's own, and then by its number.
    fn find_strayed(&mut self, pins: &Pins, roots: &[PathBuf]) {
        let mut sought = HashMap::<_, Vec<_>>::new();
        for (&asked, now) in
            self.answers.iter().filter(|it| matches!(it.0.1, Question::Contents | Question::Open))
        {
            // One that the job has changed is the rollback's to find.
            let has_strayed = |then: &&Version| {
                !matches!(now, Answer::File(now) if now.file == then.file || asked.1 == Question::Contents && now.has_stamp_of(then))
                    && !self.past.files.contains_key(&then.file)
                    && !self.past.is_out_of_reach(asked.0)
            };
            let Some(then) = self.noted(asked).filter(has_strayed) else { continue };
            let pinned =
                pins.get(asked.0).and_then(|file| self.of_strayed(asked, then, &path_of(&*file)));
            self.strayed.insert(asked, pinned);
            if pinned.is_none() {
                sought.entry(then.file.inode).or_default().push((asked, then));
            }
        }
        for name in names_of(
            |inode| sought.contains_key(&inode),
            if sought.is_empty() { &[] } else { roots },
        ) {
            let inode = Found::named(name.clone()).map_or(0, |it| it.stat.stx_ino);
            for &(asked, then) in sought.get(&inode).into_iter().flatten() {
                self.strayed
                    .extend(self.of_strayed(asked, then, &name).map(|it| (asked, Some(it))));
            }
        }
    }

    /// Nothing, if this is another file. An archiver moves its time of change, and may change its mode.
    fn of_strayed(&self, asked: Asked, then: &Version, path: &Path) -> Option<Answer> {
        let found = Found::at(path.into()).and_then(|it| it.afresh()).ok()?;
        let is_younger =
            then.changed.is_some_and(|it| identity::nanoseconds(found.stat.stx_btime) > it);
        let is_it = Volumes::new(self.device).identify(&found, asked.0) == then.file && !is_younger;
        let Answer::File(now) = is_it.then(|| self.of_file(asked, &found, then.file))? else {
            return None;
        };
        Some(Answer::File(Version { changed: None, attributes: None, ..now }))
    }
}

/// What begins with all that a changed file held at the snapshot, unless that lies in several pieces.
fn old_bytes<'a>(old: &'a OldFile, now: &'a Path) -> Option<&'a Path> {
    match old.blocks.is_empty() {
        true => Some(old.whole.as_deref().unwrap_or(now)),
        false => old.blocks.get(&0).filter(|_| old.shape.size <= BLOCK_BYTES).map(PathBuf::as_path),
    }
}

impl Replay for Restored<'_> {
    fn answer(&self, name: &Path, question: Question) -> Answer {
        self.answers[&(name, question)]
    }

    fn follow(&self, name: &Path, question: Question) -> Option<Answer> {
        // Each host has its own system files, so a console on another can judge them only by name.
        let strayed = self.strayed.get(&(name, question)).filter(|_| !is_software(name));
        strayed.copied().unwrap_or(Some(self.answer(name, question)))
    }

    fn listing(&self, directory: &Path) -> Listing {
        self.listings[directory].clone()
    }

    fn restores(&self, name: &Path) -> bool {
        self.past.names.contains_key(name)
    }
}
