//! Where a rank began. Had it never moved, it would use that host's temporary directories.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use causeway_access::{DirectoryId, TemporaryName};
use causeway_checkpoint::temporary::{Entry, Site};
use causeway_wire::{NodeId, codec, stored};
use serde::{Deserialize, Serialize};

use crate::Directories;
use crate::counted::hash;

/// Lets its bearer ask a node about these directories, also once the job has left that node. To hand it files,
/// the bearer needs the word of the job's console too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    directories: Directories,
    seal: [u8; 32],
}

impl Ticket {
    /// A key that a node finds again from its name and its private key, if it loses its state.
    pub fn key_of(node: &str, private_key: &[u8]) -> [u8; 32] {
        blake3::derive_key("causeway temporary ticket", &codec::encode(&(node, private_key)))
    }

    pub fn issue(directories: Directories, key: &[u8; 32]) -> Self {
        Self { seal: seal_of(&directories, key).into(), directories }
    }

    /// Nothing, unless it was issued with this key.
    pub fn redeem(self, key: &[u8; 32]) -> Option<Directories> {
        (seal_of(&self.directories, key) == self.seal).then_some(self.directories)
    }
}

/// Kept jobs hold tickets from before there were stand-ins, so those add to the sealed bytes only if there are any.
fn seal_of(directories: &Directories, key: &[u8; 32]) -> blake3::Hash {
    let Directories { common, named, lasting, stand_ins, store } = directories;
    let mut sealed = codec::encode(&(common, named, lasting, store));
    sealed.extend(stand_ins.iter().flat_map(codec::encode));
    blake3::keyed_hash(key, &sealed)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub node: NodeId,
    pub ticket: Ticket,
    /// The member of the host that has each pid.
    pub pids: BTreeMap<u32, u32>,
    pub sites: Vec<(OsString, Site)>,
    /// By that node's clock, when the host's first rank began. No rank has changed a file whose status is older.
    pub began: Option<SystemTime>,
}

impl Origin {
    pub fn load(path: &Path) -> Option<Self> {
        Self::decode(&fs::read(path).ok()?)
    }

    /// An image holds its rank's, with no word of the format. One of format 7 fails as today's: the name of
    /// its store begins with a dot, and no list of stand-ins does.
    fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).or_else(|_| codec::decode(&stored::upgrade::<Self>(7, bytes)?)).ok()
    }

    pub fn store(&self, path: &Path) -> io::Result<()> {
        crate::claim_log::replace(path, &codec::encode(self))
    }

    /// As a record of a rank's ledger.
    pub(crate) fn record(&self) -> Vec<u8> {
        [&[Entry::Origin as u8], hex::encode(codec::encode(self)).as_bytes()].concat()
    }

    pub(crate) fn parse(record: &[u8]) -> Option<Self> {
        Self::decode(&hex::decode(Entry::Origin.of(record)?).ok()?)
    }

    pub(crate) fn site(&self, root: &Path) -> Option<Site> {
        self.sites.iter().find(|(path, _)| path == root).map(|&(_, site)| site)
    }

    /// For a path in `root`. A directory that the first node lacked is still the host's, and no other host's.
    pub fn name(&self, root: &Path, path: &Path) -> TemporaryName {
        let site = self.site(root).or(self.sites.first().map(|it| it.1));
        TemporaryName { origin: directory_id(site), path: path.into() }
    }

    /// Whether the first node has this path for its agent or the job's directories, and not as a temporary one.
    pub fn leads_to_lasting(&self, path: &Path) -> bool {
        let directories = &self.ticket.directories;
        let is_inside =
            |place: &Path| path.starts_with(place) && directories.root_of(path).is_none();
        directories.lasting.iter().map(Path::new).any(|it| it.starts_with(path) || is_inside(it))
    }

    /// What a root may be called on the first node, whose links may lead elsewhere than those `here`.
    pub(crate) fn other_spellings(&self, root: &Path, here: &Directories) -> Vec<&Path> {
        let there = &self.ticket.directories;
        let is_unknown = |it: &&Path| here.roots().all(|known| known != *it);
        match there.roots().any(|it| it == root) {
            true => Vec::new(),
            false => there.roots().filter(is_unknown).collect(),
        }
    }

    pub(crate) fn has_site(&self, site: Site) -> bool {
        self.sites.iter().any(|it| it.1 == site)
    }
}

pub fn directory_id(site: Option<Site>) -> DirectoryId {
    DirectoryId(site.map_or(0, |site| hash(site.bytes())))
}

pub fn site_of(directory: &Path) -> Option<Site> {
    Site::of(directory.as_os_str().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_opens_only_the_directories_that_it_was_issued_for() {
        let directories = Directories { named: vec!["/scratch".into()], ..Default::default() };
        let ticket = Ticket::issue(directories.clone(), &[1; 32]);
        let mut altered = ticket.clone();
        altered.directories.named.push("/home".into());

        assert_eq!(altered.redeem(&[1; 32]), None);
        assert_eq!(ticket.clone().redeem(&[2; 32]), None);
        assert_eq!(ticket.redeem(&[1; 32]), Some(directories));
    }

    #[test]
    fn a_ticket_of_format_7_redeems_but_not_with_a_stand_in_added() {
        let (none, named) = (Vec::<OsString>::new(), vec![OsString::from("/scratch")]);
        let old = (&none, &named, &none, "store");
        let seal: [u8; 32] = blake3::keyed_hash(&[1; 32], &codec::encode(&old)).into();
        let node = NodeId::new(causeway_wire::DomainId(0), "home-0");
        let origin = codec::encode(&(node, (old, seal), &none, &none, None::<SystemTime>));
        let ticket = Origin::decode(&origin).unwrap().ticket;
        let mut altered = ticket.clone();
        altered.directories.stand_ins.push(("/home".into(), "/scratch".into()));

        assert_eq!(altered.redeem(&[1; 32]), None);
        assert_eq!(ticket.redeem(&[1; 32]).unwrap().named, named);
    }
}
