//! What a rank has claimed in its host's temporary directories.
//!
//! Once a host's ranks have parted, each node has its own copy of those directories. Among the copies a name has
//! readers, or one writer, and never both. So no two copies of a file are ever in use while they differ. A rank's
//! [`Claims`] travel with it, and the console's [`Table`] holds those of all ranks. See `journal/one-table-of-claims.md`.

mod table;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use self::table::{Access, Clash, Grant, Request, Table};

/// Tells one node's temporary directory from another's at the same path. Nodes that share a disk have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DirectoryId(pub u64);

impl DirectoryId {
    /// For a name of which no node is known to have the right file.
    const NONE: Self = Self(u64::MAX);
}

/// A path as the ranks that began with one directory mean it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemporaryName {
    pub origin: DirectoryId,
    pub path: OsString,
}

impl TemporaryName {
    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }

    fn with_path(&self, path: &Path) -> Self {
        Self { origin: self.origin, path: path.into() }
    }
}

/// By components, so that all that lies in a directory comes straight after it.
impl Ord for TemporaryName {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.origin, self.path()).cmp(&(other.origin, other.path()))
    }
}

impl PartialOrd for TemporaryName {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One process of a member. A move or a rollback makes the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claimant {
    pub member: u32,
    pub made_by: u32,
}

/// From the weakest to the strongest. A claim is never weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClaimMode {
    Read,
    /// It has made this directory. That counts as a read, since every other node can make the same.
    Directory {
        permissions: u32,
    },
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub mode: ClaimMode,
    /// The copy that it holds for.
    pub directory: DirectoryId,
}

/// The claims of one rank.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(BTreeMap<TemporaryName, Claim>);

impl Claims {
    pub fn add(&mut self, name: TemporaryName, claim: Claim) {
        let held = self.0.entry(name).or_insert(claim);
        if claim.mode >= held.mode {
            *held = claim;
        }
    }

    pub fn remove(&mut self, name: &TemporaryName) {
        self.0.remove(name);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TemporaryName, &Claim)> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn mode(&self, name: &TemporaryName) -> Option<ClaimMode> {
        self.0.get(name).map(|claim| claim.mode)
    }

    /// Whether the table need not be asked again. Only claims that this very process was granted may be relied on:
    /// a move can have parted it from a rank that holds the name too.
    pub fn cover(&self, name: &TemporaryName, access: Access) -> bool {
        match (access, self.mode(name)) {
            (Access::List | Access::Bring, _) | (_, None) => false,
            (Access::Look | Access::Read, Some(_)) => true,
            (Access::Write | Access::MakeDirectory { .. }, Some(mode)) => mode == ClaimMode::Write,
        }
    }

    /// For a rank that has been restored, and now has the `directory` for each name. What it has written
    /// `has_arrived` if that holds just what the rank's old one did. No node is known to have any other
    /// right, since an image may take a stale file anywhere, so nobody may use that name again.
    pub fn relocate(
        &mut self,
        directory: impl Fn(&TemporaryName) -> DirectoryId,
        has_arrived: impl Fn(&TemporaryName, &Claim) -> bool,
    ) {
        for (name, claim) in &mut self.0 {
            let is_right = claim.mode == ClaimMode::Read || has_arrived(name, claim);
            claim.directory = if is_right { directory(name) } else { DirectoryId::NONE };
        }
    }
}

impl Extend<(TemporaryName, Claim)> for Claims {
    fn extend<T: IntoIterator<Item = (TemporaryName, Claim)>>(&mut self, claims: T) {
        claims.into_iter().for_each(|(name, claim)| self.add(name, claim));
    }
}

impl IntoIterator for Claims {
    type Item = (TemporaryName, Claim);
    type IntoIter = std::collections::btree_map::IntoIter<TemporaryName, Claim>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
