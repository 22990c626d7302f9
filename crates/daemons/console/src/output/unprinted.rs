//! The undo journal's copy of what a pipe has yet to get, so that `resume` prints it if this console dies.
//!
//! It is a byte that says whether the pipe has been written since, and then each [`Item`] in a frame.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use causeway_wire::{SnapshotId, codec};

use super::hold::Item;
use super::lines::Source;

const NAME: &str = "unprinted";
const CURRENT: u8 = 0;
const OUTDATED: u8 = 1;

pub struct Unprinted {
    journal: PathBuf,
    /// The file, while it says that it is current.
    current: Option<File>,
}

impl Unprinted {
    /// Takes over any earlier console's.
    pub fn open(journal: &Path) -> io::Result<Self> {
        let current = unless_absent(File::options().write(true).open(journal.join(NAME)))?;
        Ok(Self { journal: journal.into(), current })
    }

    pub(super) fn is_current(&self) -> bool {
        self.current.is_some()
    }

    pub(super) fn save(&mut self, items: impl Iterator<Item = io::Result<Item>>) -> io::Result<()> {
        let mut draft = BufWriter::new(tempfile::NamedTempFile::new_in(&self.journal)?);
        draft.write_all(&[CURRENT])?;
        for item in items {
            draft.write_all(&codec::frame(&item?))?;
        }
        let draft = draft.into_inner()?;
        draft.as_file().sync_all()?;
        self.current = Some(draft.persist(self.journal.join(NAME))?);
        File::open(&self.journal)?.sync_all()
    }

    /// Comes before each write to the pipe.
    pub(super) fn outdate(&mut self) {
        if let Some(file) = self.current.take() {
            let mark = || file.write_all_at(&[OUTDATED], 0).and_then(|()| file.sync_data());
            crate::outage::outwait(&self.journal.join(NAME), mark);
        }
    }

    pub(super) fn remove(&mut self) -> io::Result<()> {
        self.current = None;
        unless_absent(std::fs::remove_file(self.journal.join(NAME))).map(drop)
    }

    /// Whether the pipe is known to have got all before [`Self::read`]'s bytes, and nothing else.
    pub fn is_exact(&self, snapshot: SnapshotId) -> io::Result<bool> {
        let Some((state, items)) = self.items()? else { return Ok(true) };
        Ok(state == CURRENT && count_before(items, snapshot)?.is_some())
    }

    /// Gives what the ranks wrote before the snapshot, and the pipe may lack. Says whether it knows that.
    pub fn read(
        &self,
        snapshot: SnapshotId,
        mut visit: impl FnMut(Source, Vec<u8>),
    ) -> io::Result<bool> {
        let Some(((_, first), (_, second))) = self.items()?.zip(self.items()?) else {
            return Ok(false);
        };
        let count = count_before(first, snapshot)?;
        for item in second.take(count.unwrap_or(0)) {
            if let Item::Bytes(source, bytes) = item? {
                visit(source, bytes);
            }
        }
        Ok(count.is_some())
    }

    fn items(&self) -> io::Result<Option<(u8, impl Iterator<Item = io::Result<Item>>)>> {
        let Some(file) = unless_absent(File::open(self.journal.join(NAME)))? else {
            return Ok(None);
        };
        let (mut file, mut state) = (BufReader::new(file), [0]);
        file.read_exact(&mut state)?;
        let mut next =
            move || (!file.fill_buf()?.is_empty()).then(|| codec::read(&mut file)).transpose();
        Ok(Some((state[0], std::iter::from_fn(move || next().transpose()))))
    }
}

fn count_before(
    items: impl Iterator<Item = io::Result<Item>>,
    snapshot: SnapshotId,
) -> io::Result<Option<usize>> {
    for (count, item) in items.enumerate() {
        if matches!(item?, Item::Mark(id) if id == snapshot) {
            return Ok(Some(count));
        }
    }
    Ok(None)
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
