//! Making a cluster's file and credentials, and changing them later.

use std::fmt::Write;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use causeway_wire::{DomainId, Role};

use crate::credentials::{Authority, Credentials, Grant};
use crate::file::{Cluster, Domain, Registrar, Relay};
use crate::ids::Ids;
use crate::replace::replace_file;
use crate::rules;

/// The name that [`init`] gives the cluster file.
pub const CLUSTER_FILE: &str = "cluster.toml";

const PREAMBLE: &str = "\
# A Causeway cluster. The first domain is home.
# A relay's `address` is where it listens; `public` is where other domains reach it.
";

/// A domain to be made.
#[derive(Clone, Debug)]
pub struct DomainPlan {
    pub name: String,
    pub relays: Vec<Relay>,
}

impl DomainPlan {
    fn into_domain(self, id: DomainId) -> Domain {
        Domain {
            name: self.name,
            id,
            generation: 1,
            reader_generation: 0,
            relays: self.relays,
            registrars: Vec::new(),
        }
    }
}

/// Writes `directory/cluster.toml` and `directory/credentials/`. The first domain is home. An
/// existing cluster is never overwritten.
pub fn init(
    directory: &Path,
    domains: Vec<DomainPlan>,
    registrars: Vec<Registrar>,
) -> anyhow::Result<Cluster> {
    ensure!(domains.len() <= 256, "a cluster has at most 256 domains");
    let mut domains: Vec<_> = domains
        .into_iter()
        .zip(0..=u8::MAX)
        .map(|(plan, id)| plan.into_domain(DomainId(id)))
        .collect();
    domains.first_mut().context("a cluster needs a domain")?.registrars = registrars;
    rules::check(&domains)?;
    let cluster = Cluster::new(std::path::absolute(directory.join(CLUSTER_FILE))?, domains);
    ensure!(
        !cluster.file.exists() && !Authority::exists(&cluster),
        "{} already holds a cluster; choose another directory, or use `causeway add-domain`",
        directory.display()
    );
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot make {}", directory.display()))?;
    let authority = Authority::create(&cluster)?;
    let mut text = PREAMBLE.to_owned();
    for domain in &cluster.domains {
        authority.issue(&cluster, domain)?;
        text += &describe(domain);
    }
    Ids::of(&cluster)?.save()?;
    replace_file(&cluster.file, &text, 0o644)?;
    Ok(cluster)
}

/// Keeps other commands from changing a cluster file between its reading and its replacement.
struct Editing<'a> {
    file: &'a Path,
    _lock: File,
}

impl<'a> Editing<'a> {
    /// The lock is on the directory, since the file itself is replaced.
    fn begin(file: &'a Path) -> anyhow::Result<Self> {
        let lock = || {
            let directory = File::open(file.canonicalize()?.with_file_name("."))?;
            directory.lock().map(|()| directory)
        };
        let explain = || format!("cannot lock the cluster file {}", file.display());
        Ok(Self { file, _lock: lock().with_context(explain)? })
    }

    fn finish(self, text: &str) -> anyhow::Result<Cluster> {
        replace_file(self.file, text, self.file.metadata()?.mode() & 0o777)?;
        Cluster::load(self.file)
    }
}

/// Appends a domain to a cluster file, and writes its credentials.
pub fn add_domain(file: &Path, plan: DomainPlan) -> anyhow::Result<Cluster> {
    let generation = fresh_generation()?;
    let editing = Editing::begin(file)?;
    let mut cluster = Cluster::load(file)?;
    let authority = Authority::load(&cluster)?;
    let id = Ids::of(&cluster)?.choose(&plan.name)?;
    // The id may have been a deleted domain's, whose credentials must not become this one's.
    let domain = Domain { generation, ..plan.into_domain(id) };
    cluster.domains.push(domain.clone());
    rules::check(&cluster.domains)?;
    let text = std::fs::read_to_string(file)? + &describe(&domain);
    toml::de::DeTable::parse(&text).ok().with_context(|| {
        format!("cannot add to {}; write each of its domains as [[domain]]", file.display())
    })?;
    Ids::of(&cluster)?.save()?;
    authority.issue(&cluster, &domain)?;
    editing.finish(&text)
}

/// Writes the credentials that can only read, and gives their path.
pub fn add_reader(cluster: &Cluster) -> anyhow::Result<PathBuf> {
    Authority::load(cluster)?.issue_reader(cluster)
}

/// Where the cluster file has a domain's generations. Only those are replaced, so that the operator's comments and
/// layout stay.
#[derive(serde::Deserialize)]
struct DomainGenerations {
    name: String,
    generation: toml::Spanned<u32>,
    reader_generation: Option<toml::Spanned<u32>>,
}

impl DomainGenerations {
    fn find(text: &str, name: &str) -> anyhow::Result<Self> {
        #[derive(serde::Deserialize)]
        struct AllGenerations {
            domain: Vec<DomainGenerations>,
        }
        let places: AllGenerations = toml::from_str(text)?;
        let place = places.domain.into_iter().find(|place| place.name == name);
        place.context("the cluster file changed meanwhile")
    }
}

/// Ends the reader's credentials, and writes new ones.
pub fn revoke_reader(file: &Path) -> anyhow::Result<Cluster> {
    let fresh = fresh_generation()?;
    let editing = Editing::begin(file)?;
    let mut cluster = Cluster::load(file)?;
    let authority = Authority::load(&cluster)?;
    let next = cluster.home().revocable_generation().checked_add(1);
    let generation = next.context("no generation is left")?.max(fresh);
    let mut text = std::fs::read_to_string(file)?;
    let place = DomainGenerations::find(&text, &cluster.home().name)?;
    match place.reader_generation {
        Some(old) => text.replace_range(old.span(), &generation.to_string()),
        None => text.insert_str(
            place.generation.span().end,
            &format!("\nreader_generation = {generation}"),
        ),
    }
    DomainGenerations::find(&text, &place.name).ok().with_context(|| {
        format!("cannot add to {}; write each of its domains as [[domain]]", file.display())
    })?;
    cluster.domains[0].revoke_below(generation);
    authority.issue_reader(&cluster)?;
    editing.finish(&text)
}

/// Ends a domain's credentials, and writes new ones for its next use.
pub fn revoke(file: &Path, name: &str) -> anyhow::Result<Cluster> {
    let fresh = fresh_generation()?;
    let editing = Editing::begin(file)?;
    let cluster = Cluster::load(file)?;
    let mut domain = cluster.domain_named(name)?.clone();
    ensure!(
        domain.id != DomainId::HOME,
        "home vouches for every other domain and cannot be revoked; make a new cluster instead"
    );
    // This file may be an old copy. The clock shows that, and so may the credentials beside it.
    let issued = Credentials::load(&cluster, &domain, Role::Relay).ok();
    let issued = issued.map(|it| Grant::of(&it.certificate)).transpose()?;
    let last = domain.generation.max(issued.map_or(0, |grant| grant.generation));
    let next = last.checked_add(1).context("no generation is left")?;
    domain.generation = next.max(fresh);
    Authority::load(&cluster)?.issue(&cluster, &domain)?;
    let mut text = std::fs::read_to_string(file)?;
    let span = DomainGenerations::find(&text, name)?.generation.span();
    text.replace_range(span, &domain.generation.to_string());
    // A cluster from an older release has no record yet. A bad one must not hold a revocation up.
    Ids::of(&cluster).and_then(|ids| ids.save()).ok();
    editing.finish(&text)
}

/// Waits for the next second of Unix time, which no earlier command has put into any copy of the file.
fn fresh_generation() -> anyhow::Result<u32> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let next = now.as_secs() + 1;
    std::thread::sleep(Duration::from_secs(next) - now);
    Ok(next.try_into()?)
}

/// Names and addresses have been checked, and hold nothing that needs an escape.
fn describe(domain: &Domain) -> String {
    let Domain { name, id: DomainId(id), generation, relays, registrars, .. } = domain;
    let mut text = format!("\n[[domain]]\nname = {name:?}\nid = {id}\ngeneration = {generation}\n");
    text += "relay = [\n";
    for Relay { name, address, public } in relays {
        let public = public.as_ref().map(|at| format!(", public = {at:?}")).unwrap_or_default();
        let _ = writeln!(text, "  {{ name = {name:?}, address = {address:?}{public} }},");
    }
    text += "]\n";
    if !registrars.is_empty() {
        text += "registrar = [\n";
        for Registrar { name, address } in registrars {
            let _ = writeln!(text, "  {{ name = {name:?}, address = {address:?} }},");
        }
        text += "]\n";
    }
    text
}
