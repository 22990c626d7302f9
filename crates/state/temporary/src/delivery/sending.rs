//! Offers each leftover to the first node, and sends those that it wants.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::Unsealed;
use causeway_wire::codec;
use rustix::fs::{SeekFrom, seek};

use super::description::Kind;
use super::opened::Opened;
use super::{Description, Leftovers, Piece, Receipt, Receipts, Refusal, Step};
use crate::delivery::FileDelivery;
use crate::report::{digest, way};
use crate::{Journal, SetAside};

/// A file travels in pieces of this size, and smaller pieces in batches of it.
const PIECE_BYTES_MAX: u64 = 1 << 20;

/// The first node syncs each file, and its answer must not take long.
const BATCH_PIECES_MAX: usize = 512;

/// A device and an inode number.
type Inode = (u64, u64);

impl FileDelivery<'_> {
    /// `exchange` gives the first node's receipt for each piece. Returns the names that have not got there.
    pub fn deliver(
        &self,
        leftovers: &Leftovers,
        exchange: impl FnMut(Vec<Piece>) -> Result<Receipts, Refusal>,
    ) -> (BTreeMap<PathBuf, Refusal>, SetAside) {
        let mut batcher = Batcher {
            journal: self.journal,
            exchange,
            batch: Vec::new(),
            batch_bytes: 0,
            receipts: BTreeMap::new(),
            set_aside: SetAside::default(),
            breakdown: None,
        };
        let mut present = BTreeMap::new();
        let (mut opened, mut ways) = (Opened::default(), BTreeMap::new());
        let to = |path| {
            Some(way(self.layout.root_of(path)?, path).into_iter().filter(move |it| *it != path))
        };
        for path in
            BTreeSet::from_iter(leftovers.keys().map(PathBuf::as_path).filter_map(to).flatten())
        {
            // Its own mode travels.
            if let Ok(Some(found)) = Description::at(&self.layout.reach(path))
                && self.layout.has_way(path)
            {
                ways.insert(path, found);
                opened.open(&self.layout.reach(path));
            }
        }
        // What is in a directory goes before it.
        for (path, &is_changed) in leftovers.iter().rev() {
            let known = ways.get(path.as_path()).map(|it| Ok(Some(it.clone())));
            match known.unwrap_or_else(|| Description::at(&self.layout.reach(path))) {
                _ if !self.layout.has_way(path) => batcher.add(path, Step::Remove),
                Ok(Some((description, status))) => {
                    let description = Description { is_changed, ..description };
                    present.insert(path.as_path(), (description, (status.dev(), status.ino())));
                }
                Ok(None) => batcher.add(path, Step::Remove),
                Err(error) => batcher.fail(path, error),
            }
        }
        batcher.offer(&present);
        batcher.send_wanted(&present, &ways);
        let refusal = |(path, receipt)| match receipt {
            Receipt::Done | Receipt::Equal => None,
            Receipt::Refused(refusal) => Some((path, refusal)),
            Receipt::Alike | Receipt::Wanted => {
                Some((path, Refusal::Failed("that node has not confirmed it".into())))
            }
        };
        let refused: BTreeMap<PathBuf, _> =
            std::mem::take(&mut batcher.receipts).into_iter().filter_map(refusal).collect();
        for (path, (description, _)) in present.into_iter().filter(|it| refused.contains_key(it.0))
        {
            batcher.add(path, Step::Outdate(description));
        }
        batcher.flush();
        (refused, batcher.set_aside)
    }
}

/// Reads a file of the user's, whatever its mode.
fn as_owner<T>(path: &Path, read: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    read(path).or_else(|error| {
        Unsealed::new(path.as_os_str().as_bytes()).map_or(Err(error), |_open| read(path))
    })
}

struct Batcher<'a, E> {
    journal: &'a Journal,
    exchange: E,
    batch: Vec<Piece>,
    batch_bytes: usize,
    /// The latest for each name, but of several refusals in a row the first.
    receipts: BTreeMap<PathBuf, Receipt>,
    set_aside: SetAside,
    /// Why nothing more is sent.
    breakdown: Option<Refusal>,
}

impl<E: FnMut(Vec<Piece>) -> Result<Receipts, Refusal>> Batcher<'_, E> {
    fn offer(&mut self, present: &BTreeMap<&Path, (Description, Inode)>) {
        present.iter().for_each(|(path, (it, _))| self.add(path, Step::Offer(it.clone(), None)));
        self.flush();
        for (&path, (description, _)) in present {
            if self.has(path, Receipt::Alike) {
                match as_owner(&self.journal.layout.reach(path), digest) {
                    Ok(digest) => self.add(path, Step::Offer(description.clone(), Some(digest))),
                    Err(error) => self.fail(path, error),
                }
            }
        }
        self.flush();
    }

    fn send_wanted(
        &mut self,
        present: &BTreeMap<&Path, (Description, Inode)>,
        above: &BTreeMap<&Path, (Description, Metadata)>,
    ) {
        let journal = self.journal;
        let with = |receipt: Receipt| {
            Vec::from_iter(present.iter().filter(|it| self.has(it.0, receipt.clone())))
        };
        let (wanted, equal) = (with(Receipt::Wanted), with(Receipt::Equal));
        let mut there: HashMap<Inode, &Path> =
            equal.iter().map(|(path, it)| (it.1, **path)).collect();
        let ways =
            wanted.iter().filter_map(|(path, _)| Some(way(journal.layout.root_of(path)?, path)));
        let mut directories = BTreeMap::new();
        for path in BTreeSet::from_iter(ways.flatten()) {
            let look = || above.get(path).map(|it| it.0.clone());
            let description = present.get(path).map(|it| it.0.clone()).or_else(look);
            directories
                .extend(description.filter(|it| it.kind == Kind::Directory).map(|it| (path, it)));
        }
        directories.keys().for_each(|path| self.add(path, Step::MakeDirectory));
        for (&path, (description, inode)) in wanted {
            match (&description.kind, *there.entry(*inode).or_insert(path)) {
                (Kind::Directory, _) => {}
                (_, first) if first != path => self.link(path, first),
                (&Kind::File { size }, _) => match self.send_bytes(path, size) {
                    Ok(length) => self.add(path, Step::Place(description.clone(), length)),
                    Err(error) => self.fail(path, error),
                },
                _ => self.add(path, Step::Place(description.clone(), 0)),
            }
        }
        directories.into_iter().rev().for_each(|(path, it)| self.add(path, Step::Place(it, 0)));
        self.flush();
    }

    /// The first name may still be that of an older version.
    fn link(&mut self, path: &Path, first: &Path) {
        if self.batch.iter().any(|piece| piece.path == first) {
            self.flush();
        }
        match self.receipts.get(first) {
            Some(refused @ Receipt::Refused(_)) => {
                _ = self.receipts.insert(path.into(), refused.clone())
            }
            _ => self.add(path, Step::LinkTo(first.into())),
        }
    }

    /// Leaves holes out. Gives the length of the draft.
    fn send_bytes(&mut self, path: &Path, size: u64) -> io::Result<u64> {
        let (file, mut sent) =
            (as_owner(&self.journal.layout.reach(path), |it| File::open(it))?, 0);
        self.add(path, Step::Bytes { after: None, offset: 0, bytes: Vec::new() });
        while sent < size && !matches!(self.receipts.get(path), Some(Receipt::Refused(_))) {
            let offset = match seek(&file, SeekFrom::Data(sent)) {
                Err(rustix::io::Errno::NXIO) => break,
                offset => offset?,
            };
            let end = seek(&file, SeekFrom::Hole(offset))?.min(offset + PIECE_BYTES_MAX);
            let mut bytes = vec![0; (end - offset) as usize];
            file.read_exact_at(&mut bytes, offset)?;
            self.add(path, Step::Bytes { after: Some(sent), offset, bytes });
            sent = end;
        }
        match self.receipts.get(path) {
            Some(Receipt::Refused(refusal)) => Err(io::Error::other(refusal.to_string())),
            _ => Ok(sent),
        }
    }

    fn has(&self, path: &Path, receipt: Receipt) -> bool {
        self.receipts.get(path) == Some(&receipt)
    }

    /// No receipt for an earlier piece may come after this.
    fn fail(&mut self, path: &Path, error: io::Error) {
        self.flush();
        self.note(path.into(), Receipt::Refused(error.into()));
    }

    fn note(&mut self, path: PathBuf, receipt: Receipt) {
        let both = (self.receipts.get(&path), &receipt);
        if !matches!(both, (Some(Receipt::Refused(_)), Receipt::Refused(_))) {
            self.receipts.insert(path, receipt);
        }
    }

    fn add(&mut self, path: &Path, step: Step) {
        self.batch_bytes += path.as_os_str().len();
        self.batch_bytes += match &step {
            Step::Bytes { bytes, .. } => bytes.len(),
            other => codec::encode(other).len(),
        };
        self.batch.push(Piece { path: path.into(), step });
        if self.batch_bytes as u64 >= PIECE_BYTES_MAX || self.batch.len() >= BATCH_PIECES_MAX {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let pieces = std::mem::take(&mut self.batch);
        let paths = Vec::from_iter(pieces.iter().map(|piece| PathBuf::from(&piece.path)));
        self.batch_bytes = 0;
        let answer = match self.breakdown.clone() {
            _ if pieces.is_empty() => return,
            Some(refusal) => Err(refusal),
            None => (self.exchange)(pieces),
        };
        self.breakdown = answer.as_ref().err().cloned();
        let (receipts, set_aside) = answer
            .unwrap_or_else(|it| (vec![Receipt::Refused(it); paths.len()], SetAside::default()));
        self.set_aside.add(set_aside);
        paths.into_iter().zip(receipts).for_each(|(path, receipt)| self.note(path, receipt));
    }
}
