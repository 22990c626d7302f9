//! The highest generation of each domain that this relay has heard of, kept on its disk so that a restart
//! with an old cluster file admits no revoked credentials.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use causeway_cluster::{Cluster, Credentials, replace_file};
use causeway_wire::{DomainId, Role};

pub struct Generations {
    file: PathBuf,
    highest: BTreeMap<u8, u32>,
}

impl Generations {
    /// Each cluster has its own file, since a state directory may be used again for a new one.
    pub fn load(state: &Path, cluster: &Cluster, domain: DomainId) -> anyhow::Result<Self> {
        let domain = cluster.domain(domain).context("the relay's domain is not in the file")?;
        let authority = Credentials::load(cluster, domain, Role::Relay)?.authority;
        let file = state.join(format!("generations-{:.16}.json", blake3::hash(&authority)));
        let highest = match std::fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let highest = highest.with_context(|| {
            format!("cannot read {}; remove it once the cluster file is current", file.display())
        })?;
        Ok(Self { file, highest })
    }

    pub fn raise(&self, cluster: &mut Cluster) {
        cluster.generations_seen =
            self.highest.iter().map(|(id, at)| (DomainId(*id), *at)).collect();
        *cluster = cluster.with_domains(cluster.domains.clone());
    }

    pub fn store(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        for domain in &cluster.domains {
            let highest = self.highest.entry(domain.id.0).or_default();
            *highest = domain.revocable_generation().max(*highest);
        }
        replace_file(&self.file, &serde_json::to_string(&self.highest)?, 0o600)
    }
}
