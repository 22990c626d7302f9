//! The cluster file: which domains exist, and where their relays and the registrars listen.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use causeway_wire::{DomainId, HostId, Role};
use serde::{Deserialize, Serialize};
use toml::de::DeTable;

use crate::rules::{Mistake, check};

/// A cluster file's contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cluster {
    /// Where it was read from. Credentials are in `credentials/` beside it.
    pub file: PathBuf,
    /// Home comes first.
    pub domains: Vec<Domain>,
    /// The generations that this host has seen before, also of domains that the file has lost.
    pub generations_seen: BTreeMap<DomainId, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Domain {
    pub name: String,
    /// Written into the domain's credentials, so it never changes.
    pub id: DomainId,
    /// Credentials of an earlier generation are revoked.
    pub generation: u32,
    /// The same for the reader's credentials, which are the only ones of home's that can be revoked.
    #[serde(default)]
    pub reader_generation: u32,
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
    /// Only commands read it, so that it never travels between hosts.
    #[serde(default, rename = "nodes")]
    _nodes: serde::de::IgnoredAny,
    /// These two are [`EventSettings`], which do not travel either.
    on_event: Option<Vec<String>>,
    stall_seconds: Option<NonZeroU32>,
}

/// What the leading registrar does at events. Each reads it from its own copy of the cluster file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventSettings {
    /// A program's absolute path, and its arguments.
    pub on_event: Option<(PathBuf, Vec<String>)>,
    /// A job that makes no MPI call for this long has stalled.
    pub stall: Duration,
}

impl EventSettings {
    const STALL_SECONDS: u32 = 120;

    pub fn load(file: &Path) -> anyhow::Result<Self> {
        parse(file, |contents, _| Self::of(contents))
    }

    fn of(contents: &Contents) -> anyhow::Result<Self> {
        let on_event = match contents.on_event.as_deref() {
            None => None,
            Some([path, arguments @ ..]) if path.starts_with('/') => {
                Some((path.into(), arguments.to_vec()))
            }
            Some(_) => anyhow::bail!(
                r#"`on_event` needs a program's absolute path and its arguments, as in ["/usr/local/bin/page", "ops"]"#
            ),
        };
        let stall = contents.stall_seconds.map_or(Self::STALL_SECONDS, NonZeroU32::get);
        Ok(Self { on_event, stall: Duration::from_secs(stall.into()) })
    }
}

/// Reads a cluster file, and gives its contents and its text to `take`.
fn parse<T>(
    file: &Path,
    take: impl FnOnce(&Contents, &str) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let text = std::fs::read_to_string(file)
        .with_context(|| format!("cannot read the cluster file {}", file.display()))?;
    // Appended to the file, a key belongs to its last table.
    let explain = |error: toml::de::Error| match ["`on_event`", "`stall_seconds`"]
        .into_iter()
        .find(|key| error.message().starts_with(&format!("unknown field {key}")))
    {
        Some(key) => anyhow::anyhow!("write {key} at the top, before the first [[domain]]"),
        None => error.into(),
    };
    let taken = toml::from_str(&text).map_err(explain).and_then(|contents| take(&contents, &text));
    taken.with_context(|| format!("the cluster file {} is wrong", file.display()))
}

impl Cluster {
    pub fn new(file: PathBuf, domains: Vec<Domain>) -> Cluster {
        Cluster { file, domains, generations_seen: BTreeMap::new() }
    }

    /// The same cluster with these domains, none of them below a generation that has been seen.
    pub fn with_domains(&self, mut domains: Vec<Domain>) -> Cluster {
        for domain in &mut domains {
            let seen = self.generations_seen.get(&domain.id).copied().unwrap_or_default();
            domain.revoke_below(seen);
        }
        Cluster {
            file: self.file.clone(),
            domains,
            generations_seen: self.generations_seen.clone(),
        }
    }

    pub fn load(file: &Path) -> anyhow::Result<Cluster> {
        parse(file, |contents, text| {
            if let Err(mistake) = check(&contents.domain) {
                let line = line_of(&mistake, text).unwrap_or(1);
                anyhow::bail!("line {line}: {mistake}");
            }
            EventSettings::of(contents)?;
            Ok(Cluster::new(std::path::absolute(file)?, contents.domain.clone()))
        })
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

    pub fn credentials_directory(&self) -> PathBuf {
        self.file.with_file_name("credentials")
    }
}

impl Domain {
    /// The generation that `revoke` raises: at home the reader's, and elsewhere that of all credentials.
    pub fn revocable_generation(&self) -> u32 {
        let reader = if self.id == DomainId::HOME { self.reader_generation } else { 0 };
        self.generation.max(reader)
    }

    pub fn revoke_below(&mut self, generation: u32) {
        if generation > self.revocable_generation() {
            let is_home = self.id == DomainId::HOME;
            *(if is_home { &mut self.reader_generation } else { &mut self.generation }) =
                generation;
        }
    }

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

/// The line of the value that a mistake is about, or of the nearest table around it.
fn line_of(mistake: &Mistake, text: &str) -> Option<usize> {
    let document = DeTable::parse(text).ok()?;
    let mut value = document.get_ref().get("domain")?.get_ref().get(mistake.domain)?;
    if let Some((list, place)) = mistake.host {
        value = value.get_ref().get(list)?.get_ref().get(place)?;
    }
    let start = value.get_ref().get(mistake.key).unwrap_or(value).span().start;
    Some(text.get(..start)?.matches('\n').count() + 1)
}
