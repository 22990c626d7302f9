//! The cluster file: which domains exist, and where their relays and the registrars listen.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use causeway_wire::{DomainId, HostId, Role};
use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 63;
const RELAYS_MAX: usize = 16;

/// A cluster file's contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cluster {
    /// Where it was read from. Credentials are in `credentials/` beside it.
    pub file: PathBuf,
    /// Home comes first.
    pub domains: Vec<Domain>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Domain {
    pub name: String,
    /// Written into the domain's credentials, so it never changes.
    pub id: DomainId,
    /// Credentials of an earlier generation are revoked.
    pub generation: u32,
    #[serde(default, rename = "relay")]
    pub relays: Vec<Relay>,
    /// Only home has registrars.
    #[serde(default, rename = "registrar")]
    pub registrars: Vec<Registrar>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    pub name: String,
    /// `HOST:PORT` at which it listens, and at which its own domain reaches it.
    pub address: String,
    /// `HOST:PORT` at which other domains reach it. A relay with none only dials out.
    pub public: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registrar {
    pub name: String,
    /// `HOST:PORT` at which it listens.
    pub address: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    domain: Vec<Domain>,
}

impl Cluster {
    pub fn load(file: &Path) -> anyhow::Result<Cluster> {
        let text = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read the cluster file {}", file.display()))?;
        let parse = || {
            let contents: Contents = toml::from_str(&text)?;
            check(&contents.domain)?;
            anyhow::Ok(Cluster { file: std::path::absolute(file)?, domains: contents.domain })
        };
        parse().with_context(|| format!("the cluster file {} is wrong", file.display()))
    }

    pub fn home(&self) -> &Domain {
        &self.domains[0]
    }

    pub fn domain(&self, id: DomainId) -> Option<&Domain> {
        self.domains.iter().find(|domain| domain.id == id)
    }

    /// The domain that a user named, or an error that lists the right names.
    pub fn domain_named(&self, name: &str) -> anyhow::Result<&Domain> {
        self.domains.iter().find(|domain| domain.name == name).with_context(|| {
            let names: Vec<_> = self.domains.iter().map(|domain| domain.name.as_str()).collect();
            format!("no domain is named {name:?}; the cluster has {}", names.join(", "))
        })
    }

    /// A domain's name for a message: its number if this file does not have it.
    pub fn domain_name(&self, id: DomainId) -> String {
        self.domain(id).map_or_else(|| id.to_string(), |domain| domain.name.clone())
    }

    /// The registrars' addresses on the mesh, in the file's order.
    pub fn registrar_ids(&self) -> Vec<HostId> {
        self.home().registrars.iter().map(Registrar::id).collect()
    }

    /// The name of a relay or registrar.
    pub fn host_name(&self, host: HostId) -> Option<&str> {
        let domain = self.domain(host.domain())?;
        let relay = domain.relay(host).map(|relay| relay.name.as_str());
        relay.or_else(|| Some(&domain.registrars.iter().find(|each| each.id() == host)?.name))
    }

    pub(crate) fn credentials_directory(&self) -> PathBuf {
        self.file.with_file_name("credentials")
    }
}

impl Domain {
    /// Its relays' addresses on the mesh, in the file's order.
    pub fn relay_ids(&self) -> Vec<HostId> {
        self.relays.iter().map(|relay| HostId::new(self.id, Role::Relay, &relay.name)).collect()
    }

    pub fn relay(&self, host: HostId) -> Option<&Relay> {
        self.relays.iter().find(|relay| HostId::new(self.id, Role::Relay, &relay.name) == host)
    }
}

impl Registrar {
    pub fn id(&self) -> HostId {
        HostId::new(DomainId::HOME, Role::Registrar, &self.name)
    }
}

pub(crate) fn check(domains: &[Domain]) -> anyhow::Result<()> {
    let Some(home) = domains.first() else { bail!("it has no [[domain]]") };
    ensure!(
        home.id == DomainId::HOME,
        "the first domain is home and must have id 0, but {:?} has id {}",
        home.name,
        home.id.0
    );
    ensure!(!home.registrars.is_empty(), "the home domain {:?} has no registrar", home.name);
    let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for domain in domains {
        ensure!(names.insert(&domain.name), "two domains are named {:?}", domain.name);
        ensure!(ids.insert(domain.id), "two domains have id {}", domain.id.0);
        check_domain(domain).with_context(|| format!("in domain {:?}", domain.name))?;
        let is_open = |domain: &Domain| domain.relays.iter().any(|relay| relay.public.is_some());
        ensure!(
            domain.id == DomainId::HOME || is_open(domain) || is_open(home),
            "{} and {} cannot reach each other; give the relays of one a public address",
            home.name,
            domain.name
        );
    }
    Ok(())
}

fn check_domain(domain: &Domain) -> anyhow::Result<()> {
    check_name(&domain.name)?;
    ensure!(
        domain.name.starts_with(|first: char| first.is_ascii_alphabetic()),
        "a domain's name must start with a letter, so that it cannot be read as a rank"
    );
    let relays = domain.relays.len();
    ensure!((1..=RELAYS_MAX).contains(&relays), "it has {relays} relays; give 1 to {RELAYS_MAX}");
    ensure!(
        domain.id == DomainId::HOME || domain.registrars.is_empty(),
        "only the home domain may have registrars"
    );
    let relays = domain.relays.iter().map(|relay| (&relay.name, &relay.address));
    let registrars = domain.registrars.iter().map(|each| (&each.name, &each.address));
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for (name, address) in relays.chain(registrars) {
        check_name(name)?;
        check_address(address)?;
        ensure!(names.insert(name), "two hosts are named {name:?}");
        ensure!(addresses.insert(address), "two hosts listen at {address}");
    }
    domain.relays.iter().flat_map(|relay| &relay.public).try_for_each(|each| check_address(each))
}

/// Names go into paths, logs and metrics, so they are held to what is plain in all three.
pub(crate) fn check_name(name: &str) -> anyhow::Result<()> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        name.len() <= NAME_BYTES_MAX
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.bytes().all(plain),
        "the name {name:?} must be 1 to {NAME_BYTES_MAX} letters, digits, '-', '_' or '.', \
         and start with a letter or digit"
    );
    Ok(())
}

fn check_address(address: &str) -> anyhow::Result<()> {
    let named = |(host, port): (&str, &str)| {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        host.bytes().all(plain)
            && host.bytes().any(|byte| byte.is_ascii_alphabetic())
            && port.parse().is_ok_and(|port: u16| port != 0)
    };
    let valid = match address.parse::<std::net::SocketAddr>() {
        Ok(address) => address.port() != 0 && !address.ip().is_unspecified(),
        Err(_) => address.split_once(':').is_some_and(named),
    };
    ensure!(valid, "the address {address:?} must be one host and port, such as 10.0.0.2:7400");
    Ok(())
}
