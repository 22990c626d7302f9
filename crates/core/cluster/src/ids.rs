//! The ids that a cluster's domains have had.
//!
//! The registrars' log knows a domain only by its id. One that took a deleted domain's would inherit
//! its drained nodes, and be charged with its jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::PathBuf;

use anyhow::Context;
use causeway_wire::DomainId;

use crate::credentials::AUTHORITY_FILE;
use crate::file::Cluster;
use crate::replace::{inherit_readers, replace_file};

/// It lies beside the authority's key. No domain can have its name.
const FILE: &str = ".domain-ids.toml";

/// The last id of each name.
pub struct Ids {
    file: PathBuf,
    by_name: BTreeMap<String, u8>,
    in_use: BTreeSet<u8>,
}

impl Ids {
    /// Those on record, and those of the cluster as it is.
    pub fn of(cluster: &Cluster) -> anyhow::Result<Self> {
        let file = cluster.credentials_directory().join(FILE);
        let read = || match std::fs::read_to_string(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(BTreeMap::new()),
            text => Ok(toml::from_str(&text?)?),
        };
        let mut by_name: BTreeMap<String, u8> =
            read().with_context(|| format!("cannot use {}; mend or delete it", file.display()))?;
        let in_use = BTreeSet::from_iter(cluster.domains.iter().map(|domain| domain.id.0));
        by_name.retain(|_, id| !in_use.contains(id));
        by_name.extend(cluster.domains.iter().map(|domain| (domain.name.clone(), domain.id.0)));
        Ok(Self { file, by_name, in_use })
    }

    /// A name gets its own id back, or else a new one. A deleted domain's is the last resort.
    pub fn choose(&self, name: &str) -> anyhow::Result<DomainId> {
        let new = || self.by_name.values().max()?.checked_add(1);
        let free = || (0..=u8::MAX).find(|id| !self.in_use.contains(id));
        let id = self.by_name.get(name).copied().or_else(new).or_else(free);
        id.map(DomainId).context("a cluster has at most 256 domains")
    }

    /// It belongs to whoever has the authority's key, though root may be the first to write it.
    pub fn save(&self) -> anyhow::Result<()> {
        replace_file(&self.file, &toml::to_string(&self.by_name)?, 0o600)?;
        inherit_readers(&File::open(&self.file)?, &self.file.with_file_name(AUTHORITY_FILE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_domains_id_goes_to_another_name_only_when_none_is_left() {
        let ids = |west| Ids {
            file: PathBuf::new(),
            by_name: [("home".into(), 0), ("east".into(), 1), ("west".into(), west)].into(),
            in_use: [0].into(),
        };
        assert_eq!(ids(2).choose("east").unwrap(), DomainId(1));
        assert_eq!(ids(2).choose("south").unwrap(), DomainId(3));
        assert_eq!(ids(255).choose("south").unwrap(), DomainId(1));
    }
}
