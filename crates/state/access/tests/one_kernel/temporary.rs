//! One host's temporary directory, of which each node has a copy. A call that the table grants must get the answer
//! that it gets from the one directory of an undisturbed host. A call that clashes never runs, and the search goes on.
//!
//! An ordinary job makes one common directory, has files of its own in that, and reads a staged input. It is never stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use causeway_access::{
    Access, ClaimMode, Claimant, Claims, DirectoryId, Request, Table, TemporaryName,
};
use rand::Rng;
use rand::rngs::StdRng;

use crate::{Call, Event, NODES, RANKS, Stop, World};

const ROOT: &str = "/tmp";
const STAGED: &str = "/tmp/a";
const COMMON: &str = "/tmp/d";

/// Where the host began.
const FIRST: usize = 0;

#[derive(Clone, Debug, PartialEq)]
enum File {
    Directory,
    /// The times of the calls that wrote it.
    Bytes(Vec<u32>),
}

#[derive(Debug, PartialEq)]
enum Reply {
    Done(bool),
    Found(Option<File>),
    Names(Vec<PathBuf>),
}

#[derive(Clone, Default)]
struct Kernel(BTreeMap<PathBuf, File>);

impl Kernel {
    fn names_in(&self, directory: &Path) -> Vec<PathBuf> {
        self.0.keys().filter(|it| it.parent() == Some(directory)).cloned().collect()
    }

    fn can_make(&self, path: &Path) -> bool {
        let parent = path.parent().unwrap();
        !self.0.contains_key(path) && (parent == ROOT || self.0.contains_key(parent))
    }

    /// What a call would do here, as a keeper works it out.
    fn access(&self, call: Call, path: &Path) -> Access {
        match (call, self.0.get(path)) {
            (Call::List, _) => Access::List,
            (Call::Read, Some(File::Bytes(_))) => Access::Read,
            (Call::Create, None) if path == COMMON => Access::MakeDirectory { permissions: 0o700 },
            (Call::Create | Call::Write, None) if self.can_make(path) => Access::Write,
            (Call::Write | Call::RenameTo(_), Some(File::Bytes(_))) | (Call::Remove, Some(_)) => {
                Access::Write
            }
            _ => Access::Look,
        }
    }

    fn perform(&mut self, call: Call, (path, other): (&Path, &Path), now: u32) -> Reply {
        let (is_free, is_empty) = (self.can_make(path), self.names_in(path).is_empty());
        let may_replace = self.can_make(other) || matches!(self.0.get(other), Some(File::Bytes(_)));
        match (call, self.0.get_mut(path)) {
            (Call::Status | Call::Read, found) => return Reply::Found(found.cloned()),
            (Call::List, _) => return Reply::Names(self.names_in(path)),
            (Call::Write, Some(File::Bytes(bytes))) => bytes.push(now),
            (Call::Create, None) if path == COMMON => {
                _ = self.0.insert(path.into(), File::Directory)
            }
            (Call::Create | Call::Write, None) if is_free => {
                _ = self.0.insert(path.into(), File::Bytes(vec![now]))
            }
            (Call::Remove, Some(_)) if is_empty => _ = self.0.remove(path),
            (Call::RenameTo(_), Some(File::Bytes(_))) if may_replace => {
                let file = self.0.remove(path).unwrap();
                self.0.insert(other.into(), file);
            }
            _ => return Reply::Done(false),
        }
        Reply::Done(true)
    }
}

#[derive(Clone, Default)]
struct Rank {
    node: usize,
    made_by: u32,
    /// Its agent's log, and what its keeper has been granted.
    logged: Claims,
    granted: Claims,
    /// Its ledger: the names that it has written, and each version that an image of it has held.
    written: BTreeSet<PathBuf>,
    versions: Vec<(PathBuf, File)>,
    /// It reads this with no call.
    open: Option<PathBuf>,
    /// The names that it has made since it was last copied.
    made: BTreeSet<PathBuf>,
}

#[derive(Clone)]
struct Image {
    rank: Rank,
    files: Kernel,
    /// What its node had under each name.
    found: Kernel,
}

#[derive(Default)]
pub struct TemporaryDirectory<const IS_ORDINARY: bool> {
    undisturbed: Kernel,
    copies: [Kernel; NODES],
    /// A rollback gives each node but the first a new instance.
    timeline: u64,
    ranks: [Rank; RANKS],
    table: Table,
    /// What a job script has left on the first node.
    staged: Kernel,
    snapshot: Option<([Kernel; 2], Vec<Image>)>,
    now: u32,
}

fn name(path: &Path) -> TemporaryName {
    TemporaryName { origin: DirectoryId(0), path: path.into() }
}

impl<const IS_ORDINARY: bool> TemporaryDirectory<IS_ORDINARY> {
    fn path(rank: usize, name: &str) -> PathBuf {
        match (name, IS_ORDINARY) {
            ("c", false) => Path::new(COMMON).join(name),
            ("b" | "c", true) => Path::new(COMMON).join(format!("{name}.{rank}")),
            _ => Path::new(ROOT).join(name),
        }
    }

    fn directory(&self, node: usize) -> DirectoryId {
        DirectoryId(if node == FIRST { 0 } else { self.timeline * NODES as u64 + node as u64 })
    }

    fn claimant(&self, rank: usize) -> Claimant {
        Claimant { member: rank as u32, made_by: self.ranks[rank].made_by }
    }

    fn claim(&mut self, rank: usize, path: &Path, access: Access) -> Result<(), Stop> {
        let (node, claimant, name) = (self.ranks[rank].node, self.claimant(rank), name(path));
        let is_own = self.ranks[rank].granted.mode(&name) == Some(ClaimMode::Write);
        let mut written = Vec::from_iter(is_own.then(|| name.path.clone()));
        let has_way =
            path.parent().is_some_and(|it| it != COMMON || self.copies[node].0.contains_key(it));
        if !(has_way && self.ranks[rank].granted.cover(&name, access)) {
            let (depth, directory) = (path.iter().count() - 2, self.directory(node));
            let mut table = self.table.clone();
            let request = Request { name, depth, directory, access };
            let grant = table.decide(claimant, &request).unwrap().map_err(|_| Stop)?;
            self.check_staged(node, (path, access), &grant.written)?;
            self.table = table;
            for (path, _) in grant.directories {
                self.copies[node].0.entry(path.into()).or_insert(File::Directory);
            }
            let own = &mut self.ranks[rank];
            [&mut own.logged, &mut own.granted]
                .into_iter()
                .for_each(|it| it.extend(grant.claims.clone()));
            written = grant.written;
        }
        self.check_staged(node, (path, access), &written)
    }

    /// What no rank has written must be as the first node has it.
    fn check_staged(
        &self,
        node: usize,
        (path, access): (&Path, Access),
        written: &[std::ffi::OsString],
    ) -> Result<(), Stop> {
        let matters = path == STAGED || access == Access::List && path == ROOT;
        let is_unlike =
            self.copies[node].0.get(Path::new(STAGED)) != self.staged.0.get(Path::new(STAGED));
        match matters && access != Access::Bring && !written.contains(&STAGED.into()) && is_unlike {
            true => Err(Stop),
            false => Ok(()),
        }
    }

    fn call(&mut self, rank: usize, call: Call, path: &Path, keeps_open: bool) -> Result<(), Stop> {
        let node = self.ranks[rank].node;
        let path = if call == Call::List { path.parent().unwrap() } else { path };
        let other =
            if let Call::RenameTo(name) = call { Self::path(rank, name) } else { path.into() };
        // The common name is only ever a directory's, and an open file keeps its name.
        let is_open = |path: &Path| self.ranks.iter().any(|it| it.open.as_deref() == Some(path));
        let changes_names = matches!(call, Call::Remove | Call::RenameTo(_));
        if other == *COMMON && matches!(call, Call::Write | Call::RenameTo(_))
            || changes_names && (is_open(path) || is_open(&other))
        {
            return Ok(());
        }
        let mut claimed = None;
        while claimed != Some(self.copies[node].access(call, path)) {
            let access = *claimed.insert(self.copies[node].access(call, path));
            let was_free = !self.copies[node].0.contains_key(path)
                && self
                    .table
                    .claims_of(rank as u32)
                    .is_none_or(|it| it.1.mode(&name(path)).is_none());
            self.claim(rank, path, access)?;
            if was_free && matches!(access, Access::Write | Access::MakeDirectory { .. }) {
                self.ranks[rank].made.insert(path.into());
            }
            if access == Access::Write && other != path {
                self.claim(rank, &other, access)?;
            }
        }
        let reply = self.copies[node].perform(call, (path, &other), self.now);
        assert_eq!(reply, self.undisturbed.perform(call, (path, &other), self.now));
        if reply == Reply::Done(true) {
            self.ranks[rank].written.extend([path.into(), other]);
        } else if claimed == Some(Access::Read) {
            self.ranks[rank].open = keeps_open.then(|| path.into());
        }
        Ok(())
    }

    fn release_freed(&mut self, rank: usize) {
        let (claimant, own) = (self.claimant(rank), &mut self.ranks[rank]);
        for path in own.made.extract_if(.., |path| !self.copies[own.node].0.contains_key(path)) {
            own.granted.remove(&name(&path));
            if self.table.release(claimant, &name(&path)) {
                own.logged.remove(&name(&path));
            }
        }
    }

    fn image(&mut self, rank: usize) -> Image {
        let found = self.copies[self.ranks[rank].node].clone();
        let (directory, mut files) = (self.directory(self.ranks[rank].node), found.clone());
        let own = &mut self.ranks[rank];
        files.0.retain(|path, _| {
            let is_input = path == STAGED || own.open.as_ref() == Some(path);
            own.written.contains(path)
                || is_input && !self.table.is_written_elsewhere(&name(path), directory)
        });
        own.made.clear();
        own.versions.extend(files.0.clone().into_iter().filter(|it| own.written.contains(&it.0)));
        Image { rank: own.clone(), files, found }
    }

    /// Nothing, if a name is taken by what the rank has not left there itself. Otherwise the names that it has placed.
    fn restore(image: &Image, target: &mut Kernel) -> Option<Vec<PathBuf>> {
        let is_own = |path: &PathBuf, file: &File| {
            image.rank.versions.contains(&(path.clone(), file.clone()))
        };
        for (path, file) in target.0.clone().iter().rev() {
            // A real directory is known by its inode, so one that another rank has made anew stays.
            if is_own(path, file)
                && (*file != File::Directory
                    || image.rank.logged.mode(&name(path)) == Some(ClaimMode::Write))
                && !image.files.0.contains_key(path)
                && target.names_in(path).is_empty()
            {
                target.0.remove(path);
            }
        }
        let mut placed = Vec::new();
        for (path, file) in &image.files.0 {
            let is_spare =
                !image.rank.written.contains(path) && image.rank.open.as_ref() != Some(path);
            match target.0.get(path) {
                Some(found) if found == file || is_spare && !is_own(path, found) => continue,
                Some(found) if !is_own(path, found) => return None,
                _ => placed.push(path.clone()),
            }
            target.0.extend(
                (path.parent().unwrap() == COMMON).then(|| (COMMON.into(), File::Directory)),
            );
            target.0.insert(path.clone(), file.clone());
        }
        Some(placed)
    }

    /// `source` is the directory that the image was taken in.
    fn relocate(&mut self, rank: usize, (image, source): (&Image, DirectoryId), node: usize) {
        let mut own = Rank { node, made_by: self.now, ..image.rank.clone() };
        own.logged.relocate(
            |_| self.directory(node),
            |name, claim| {
                claim.directory == source
                    && image.found.0.get(name.path()) == self.copies[node].0.get(name.path())
            },
        );
        own.granted = Claims::default();
        self.ranks[rank] = own;
        self.table.restate(self.claimant(rank), self.ranks[rank].logged.clone());
    }

    fn arrive(&mut self, rank: usize, placed: &[PathBuf]) -> Result<(), Stop> {
        placed.iter().try_for_each(|path| self.claim(rank, path, Access::Bring))?;
        self.ranks[rank]
            .open
            .clone()
            .map_or(Ok(()), |path| self.claim(rank, &path, Access::Read))?;
        let mut brought = Vec::from_iter(self.table.uncontested(self.claimant(rank)));
        let node = self.ranks[rank].node;
        brought.retain(|(name, claim)| {
            claim.directory == self.directory(node) && self.copies[node].0.contains_key(name.path())
        });
        self.ranks[rank].granted.extend(brought);
        Ok(())
    }

    fn move_rank(&mut self, rank: usize, node: usize) -> Result<(), Stop> {
        let (image, source) = (self.image(rank), self.directory(self.ranks[rank].node));
        let mut target = self.copies[node].clone();
        let Some(placed) = Self::restore(&image, &mut target).filter(|_| node != image.rank.node)
        else {
            assert!(!IS_ORDINARY || node == image.rank.node, "an ordinary rank's move is refused");
            return Ok(());
        };
        // An input's original stays as others have left it.
        let is_original = |path: &&PathBuf| {
            node == FIRST
                && !image.rank.written.contains(*path)
                && image.rank.open.as_ref() != Some(path)
        };
        placed.iter().filter(is_original).for_each(|path| _ = target.0.remove(path));
        let placed = Vec::from_iter(placed.iter().filter(|path| !is_original(path)).cloned());
        self.copies[node] = target;
        self.relocate(rank, (&image, source), node);
        self.arrive(rank, &placed)
    }

    fn roll_back(&mut self, random: &mut StdRng, lost: usize) -> Result<(), Stop> {
        let Some(([undisturbed, first], images)) = self.snapshot.clone() else { return Ok(()) };
        let sources = Vec::from_iter(images.iter().map(|it| self.directory(it.rank.node)));
        (self.undisturbed, self.copies, self.timeline) =
            (undisturbed, Default::default(), self.timeline + 1);
        (self.copies[FIRST], self.snapshot) = (first, None);
        let mut place = |it: &Image| {
            if it.rank.node == lost { random.random_range(0..NODES) } else { it.rank.node }
        };
        let nodes = Vec::from_iter(images.iter().map(&mut place));
        let restore =
            |(image, &node): (_, &usize)| Self::restore(image, &mut self.copies[node]).ok_or(Stop);
        let placed = images.iter().zip(&nodes).map(restore).collect::<Result<Vec<_>, _>>()?;
        (0..RANKS)
            .for_each(|rank| self.relocate(rank, (&images[rank], sources[rank]), nodes[rank]));
        (0..RANKS).try_for_each(|rank| self.arrive(rank, &placed[rank]))
    }

    /// A new console has only what the nodes tell it.
    fn replace_console(&mut self) {
        self.table = Table::default();
        (0..RANKS).for_each(|rank| {
            self.table.restate(self.claimant(rank), self.ranks[rank].logged.clone())
        });
    }

    /// A job script changes the staged input, unless the job has written it or has it open.
    fn edit(&mut self, call: Call) {
        let staged = Path::new(STAGED);
        let is_jobs = |it: &Rank| {
            it.open.as_deref() == Some(staged)
                || it.logged.mode(&name(staged)) == Some(ClaimMode::Write)
        };
        if !self.ranks.iter().any(is_jobs) && !matches!(call, Call::RenameTo(_)) {
            for kernel in [&mut self.undisturbed, &mut self.copies[FIRST], &mut self.staged] {
                kernel.perform(call, (staged, staged), self.now);
            }
            self.snapshot = None;
        }
    }

    fn take(&mut self, random: &mut StdRng, event: Event) -> Result<(), Stop> {
        match event {
            Event::Call { rank, call, name } if IS_ORDINARY => {
                self.call(rank, Call::Create, COMMON.as_ref(), false)?;
                let call = match (call, name) {
                    (
                        Call::RenameTo("b" | "c") | Call::Write | Call::Create | Call::Remove,
                        "b" | "c",
                    ) => call,
                    (Call::Status, _) => call,
                    _ => Call::Read,
                };
                self.call(rank, call, &Self::path(rank, name), random.random())?;
                self.release_freed(rank);
            }
            Event::Call { rank, call, name } => {
                let _stopped =
                    self.call(rank, call, &Self::path(rank, name), random.random_ratio(1, 4));
                self.release_freed(rank);
            }
            Event::Move { rank, node } => self.move_rank(rank, node)?,
            Event::Snapshot => {
                let images = (0..RANKS).map(|rank| self.image(rank)).collect();
                self.snapshot =
                    Some(([self.undisturbed.clone(), self.copies[FIRST].clone()], images));
            }
            Event::Loss { node } => self.roll_back(random, node)?,
            Event::Outside { call, .. } if !IS_ORDINARY && random.random() => self.edit(call),
            Event::Outside { .. } => self.replace_console(),
        }
        Ok(())
    }
}

impl<const IS_ORDINARY: bool> World for TemporaryDirectory<IS_ORDINARY> {
    fn step(&mut self, random: &mut StdRng, event: Event) -> Result<(), Stop> {
        if self.now == 0 {
            self.edit(Call::Create);
        }
        self.now += 1;
        let outcome = self.take(random, event);
        assert!(outcome.is_ok() || !IS_ORDINARY, "an ordinary job is stopped");
        outcome?;
        for (node, path) in self.ranks.iter().filter_map(|it| Some((it.node, it.open.as_ref()?))) {
            assert_eq!(
                self.copies[node].0.get(path),
                self.undisturbed.0.get(path),
                "{path:?} is open"
            );
        }
        Ok(())
    }
}
