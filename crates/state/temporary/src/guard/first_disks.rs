//! Stops a rank that has left its first node at a name which it would have found on a disk of that node's own.

use std::collections::HashSet;
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_checkpoint::temporary::Entry;
use causeway_watch::{AccessMode, CallKind, Disk, Intent, Naming};

use super::{Manifest, Objection, is_librarys, takes_name};
use crate::counted::PathHash;
use crate::inventory::{Inventory, Item};
use crate::left_behind::make_directory;
use crate::{DiskReport, DiskTopic};

#[derive(Default)]
pub struct FirstDisks {
    /// Empty on that node itself.
    inventory: Inventory,
    /// The names that the rank has found or replaced here. If one is absent later, it has been removed.
    settled: HashSet<PathHash>,
    /// The names that the host's ranks are known to have written.
    written: HashSet<PathHash>,
    /// The names whose bytes are the same on both nodes, each with its version here and there.
    pub equal: HashSet<(PathHash, u64, u64)>,
    /// What that node has said for the current call.
    pub reports: Vec<(DiskTopic, DiskReport)>,
}

impl FirstDisks {
    pub fn release(&mut self, manifest: &Manifest) {
        let mut foreign = manifest.records().filter(|it| !Inventory::describes_this_node(it));
        self.inventory = foreign.find_map(Inventory::parse).unwrap_or_default();
        self.written.extend(manifest.hashes(Entry::OwnDisk));
        self.settled.extend(&self.written);
    }

    pub fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    pub fn is_settled(&self, path: &Path) -> bool {
        self.settled.contains(&PathHash::of(path))
    }

    pub fn note_found(&mut self, path: &Path) {
        self.settled.insert(PathHash::of(path));
    }

    /// Whether the file here is as it was when the inventory was taken.
    pub fn is_untouched(&self, path: &Path, status: &Metadata) -> bool {
        self.inventory.is_newer_than(status) && !self.written.contains(&PathHash::of(path))
    }

    pub fn has(&self, path: &Path) -> bool {
        self.inventory.get(PathHash::of(path)).is_some()
    }

    /// For a name that a rank of the host has written or removed on this node.
    pub fn settle(&mut self, path: &Path) {
        self.settled.insert(PathHash::of(path));
        self.written.insert(PathHash::of(path));
    }

    /// `replaces` says that the call takes the name whatever has it.
    pub fn check(&mut self, call: &Naming, path: &Path, replaces: bool) -> Result<(), Objection> {
        let missed = if self.inventory.is_empty() { None } else { self.miss(call, path, replaces) };
        match missed.filter(|_| !is_librarys(call)) {
            None => Ok(()),
            Some(clause) => Err(Objection::Stop(format!(
                "it {clause} stayed on the own disk of a node that it has left; \
                 name the directory with --scratch, or put it there on every node"
            ))),
        }
    }

    /// Stops a call that would read another file than the first node's. Times tell nothing, since `cp` gives each node's
    /// copy its own. A file that has changed since the inventory may have changed on that node too.
    pub fn check_namesake(&self, call: &Naming, path: &Path) -> Result<(), Objection> {
        let reads = call.kind == CallKind::Open && call.access != Some(AccessMode::WriteOnly);
        if !reads || self.inventory.is_empty() {
            return Ok(());
        }
        let Some(Item::File { bytes }) = self.inventory.get(PathHash::of(path)) else {
            return Ok(());
        };
        let differs = path
            .symlink_metadata()
            .is_ok_and(|it| it.len() != bytes && self.is_untouched(path, &it));
        if !differs || is_librarys(call) {
            return Ok(());
        }
        Err(Objection::Stop(format!(
            "it opened {path:?}, which has another size on the own disk of a node that it has left; \
             name the directory with --scratch, or put the same file there on every node"
        )))
    }

    fn miss(&mut self, call: &Naming, path: &Path, replaces: bool) -> Option<String> {
        // What is not in a directory there is absent here too, so such a look needs none made.
        let needs_nothing = matches!(call.intent, Intent::Look | Intent::List) && !self.has(path);
        for step in Vec::from_iter(path.ancestors()).into_iter().rev() {
            let name = PathHash::of(step);
            let Some(item) = self.inventory.get(name) else { continue };
            let is_last = step == path;
            if !is_absent(step) || is_last && replaces {
                self.settled.insert(name);
            } else if self.settled.contains(&name) {
                return None;
            } else {
                let is_harmless = match item {
                    Item::Opaque | Item::File { .. } => false,
                    _ if needs_nothing => true,
                    Item::Directory { permissions } => place(step, permissions).is_ok(),
                };
                if !is_harmless {
                    return Some(format!("used {step:?}, which"));
                }
                self.settled.extend(step.is_dir().then_some(name));
            }
        }
        // A directory goes only if it is empty, and a new name takes all that is in it.
        let lists = call.intent == Intent::List || takes_name(call);
        (lists && self.lacks_any(path, self.inventory.names_in(PathHash::of(path))))
            .then(|| format!("listed {path:?}, part of which"))
    }

    /// Whether the directory lacks one of these names here, and no rank has removed it.
    pub fn lacks_any(&self, directory: &Path, names: impl IntoIterator<Item = PathHash>) -> bool {
        let mut wanted = HashSet::<_>::from_iter(names);
        wanted.retain(|name| !self.settled.contains(name));
        if !wanted.is_empty() {
            let here = directory.read_dir().into_iter().flatten().flatten();
            here.for_each(|entry| _ = wanted.remove(&PathHash::of(&entry.path())));
        }
        !wanted.is_empty()
    }
}

pub fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Gives this node's own disk a directory that the rank must find.
pub fn place(path: &Path, permissions: u32) -> io::Result<()> {
    let parent = path.parent().unwrap_or(path);
    Disk::of(parent, parent.metadata()?.dev())?.ok_or(ErrorKind::ReadOnlyFilesystem)?;
    // A neighbour's keeper may just have done so.
    make_directory(path, permissions).or_else(|error| path.is_dir().then_some(()).ok_or(error))
}
