//! The cluster file's `[nodes.DOMAIN]` tables: how to start and stop a domain's nodes, and their price.
//! A domain with several pools has a `[[nodes.DOMAIN]]` for each, in the order in which they are tried.
//!
//! They are read only from the file on this host. The copy that relays pass on does not have them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use causeway_membership::{Money, Tariffs};
use causeway_mesh::Cluster;
use causeway_wire::host_name::short_name;
use causeway_wire::{DomainId, NodeId};
use serde::Deserialize;
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use toml::Spanned;

use super::hostlist;

/// Clouds usually boot or delete a machine in a minute or two.
const WAIT: Duration = Duration::from_secs(300);

/// All such tables, by domain and then in the file's order.
#[derive(Debug, Default)]
pub struct Fleets(Vec<Fleet>);

/// One pool of a domain's machines.
#[derive(Debug, Default)]
pub struct Fleet {
    pub domain: DomainId,
    /// Its place among the domain's pools, from 0.
    pub tier: usize,
    pub domain_name: String,
    /// The nodes that its commands act on.
    pub names: BTreeMap<NodeId, String>,
    /// Of each node that `start` starts.
    pub cores: u32,
    pub memory_bytes: u64,
    /// Whether it stands only in a forecast, where its nodes count as ones that could be started.
    pub is_imagined: bool,
    pub start: Option<Program>,
    pub stop: Option<Program>,
    /// How long a node may take to come, or to go.
    pub wait: Duration,
    pub price_per_node_hour: Option<f64>,
    pub price_per_gb_sent: Option<f64>,
}

/// A command, to which the nodes' names are added.
#[derive(Debug)]
pub struct Program {
    pub path: PathBuf,
    pub arguments: Vec<String>,
}

#[derive(Deserialize)]
struct Contents {
    #[serde(default)]
    nodes: BTreeMap<Spanned<String>, Tables>,
}

/// One table, or an array of them. An untagged enum would hide the cause and line of a mistake.
struct Tables(Vec<Table>);

impl<'de> Deserialize<'de> for Tables {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Tables {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a table, or a table for each pool")
    }

    fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<Self, A::Error> {
        Ok(Self(vec![Table::deserialize(MapAccessDeserializer::new(table))?]))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, tables: A) -> Result<Self, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(tables)).map(Self)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    names: Option<Names>,
    cores: Option<std::num::NonZeroU32>,
    memory_gb: Option<Amount>,
    start: Option<Words>,
    stop: Option<Words>,
    wait_seconds: Option<Amount>,
    price_per_node_hour: Option<Amount>,
    price_per_gb_sent: Option<Amount>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Names(Vec<String>);

impl TryFrom<String> for Names {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        hostlist::expand(&text).map(Self)
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "f64")]
struct Amount(f64);

impl TryFrom<f64> for Amount {
    type Error = &'static str;

    fn try_from(number: f64) -> Result<Self, Self::Error> {
        (0.0..=1e9)
            .contains(&number)
            .then_some(Self(number))
            .ok_or("expected a number from 0 to 1e9")
    }
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
struct Words(String, Vec<String>);

impl TryFrom<toml::Value> for Words {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        let words: Vec<String> = value.try_into().unwrap_or_default();
        match words.split_first() {
            Some((path, arguments)) if !path.is_empty() => {
                Ok(Self(path.clone(), arguments.to_vec()))
            }
            _ => Err(
                r#"expected a program's path and its arguments, as in ["/usr/local/bin/nodes", "up"]"#,
            ),
        }
    }
}

impl Fleets {
    pub fn load(cluster: &Cluster) -> anyhow::Result<Self> {
        let file = cluster.file.display();
        let text = std::fs::read_to_string(&cluster.file)
            .with_context(|| format!("cannot read the cluster file {file}"))?;
        Self::parse(&text, cluster).with_context(|| format!("the cluster file {file} is wrong"))
    }

    fn parse(text: &str, cluster: &Cluster) -> anyhow::Result<Self> {
        let Contents { nodes } = toml::from_str(text)?;
        let mut fleets = Vec::new();
        for (name, tables) in nodes {
            let line = text[..name.span().start].matches('\n').count() + 1;
            let pools = pools(name.get_ref(), tables, cluster);
            fleets.extend(pools.map_err(|error| anyhow!("line {line}: {error}"))?);
        }
        fleets.sort_by_key(|fleet| fleet.domain);
        Ok(Self(fleets))
    }

    /// Makes it its domain's only pool.
    pub fn replace(&mut self, fleet: Fleet) {
        self.0.retain(|other| other.domain != fleet.domain);
        self.0.insert(self.0.partition_point(|other| other.domain < fleet.domain), fleet);
    }

    /// A domain's pools.
    pub fn of(&self, domain: DomainId) -> impl Iterator<Item = &Fleet> {
        self.iter().filter(move |fleet| fleet.domain == domain)
    }

    /// Of each domain that has a price.
    pub fn tariffs(&self) -> Tariffs {
        let mut tariffs = Tariffs::new();
        for fleet in
            self.iter().filter(|it| it.price_per_node_hour.or(it.price_per_gb_sent).is_some())
        {
            let [node, gb] = [fleet.price_per_node_hour, fleet.price_per_gb_sent]
                .map(|price| Money::new(price.unwrap_or(0.0)));
            let tariff = tariffs.entry(fleet.domain).or_default();
            tariff.listed.extend(fleet.names.keys().map(|&id| (id, node)));
            tariff.per_node_hour = tariff.per_node_hour.max(node);
            tariff.per_gb_sent = tariff.per_gb_sent.max(gb);
        }
        tariffs
    }

    pub fn iter(&self) -> impl Iterator<Item = &Fleet> {
        self.0.iter()
    }

    pub fn can_start(&self) -> bool {
        self.iter().any(|fleet| fleet.start.is_some())
    }

    /// The files that the commands name, which no cloud may change.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        self.iter().flat_map(|fleet| fleet.start.iter().chain(&fleet.stop)).flat_map(Program::files)
    }
}

/// Each machine is in one pool, and a domain's bytes have one price.
fn pools(name: &str, Tables(tables): Tables, cluster: &Cluster) -> anyhow::Result<Vec<Fleet>> {
    let (mut pools, mut owners) = (Vec::<Fleet>::new(), BTreeMap::new());
    let is_alone = tables.len() == 1;
    for (tier, table) in tables.into_iter().enumerate() {
        let place = if is_alone { String::new() } else { format!("pool {}: ", tier + 1) };
        let pool =
            Fleet::new(name, tier, table, cluster).map_err(|error| anyhow!("{place}{error}"))?;
        anyhow::ensure!(is_alone || !pool.names.is_empty(), "{place}nodes.{name} needs `names`");
        for machine in pool.names.values() {
            let owner = *owners.entry(short_name(machine)).or_insert(tier);
            anyhow::ensure!(
                owner == tier,
                "{place}{machine} is in pool {} of nodes.{name} too",
                owner + 1
            );
        }
        let earlier = pools.iter().find_map(|pool| pool.price_per_gb_sent);
        anyhow::ensure!(
            earlier.zip(pool.price_per_gb_sent).is_none_or(|(earlier, own)| earlier == own),
            "{place}nodes.{name} has another `price_per_gb_sent` in an earlier pool, but its relays send for all"
        );
        pools.push(pool);
    }
    Ok(pools)
}

impl Fleet {
    fn new(name: &str, tier: usize, table: Table, cluster: &Cluster) -> anyhow::Result<Self> {
        let domain = cluster.domain_named(name)?.id;
        let has_command = table.start.is_some() || table.stop.is_some();
        let has_size =
            table.cores.is_some() && table.memory_gb.is_some_and(|memory| memory.0 > 0.0);
        anyhow::ensure!(
            !has_command || table.names.is_some(),
            "nodes.{name} needs `names` for its commands"
        );
        anyhow::ensure!(
            table.start.is_none() || has_size,
            "nodes.{name} needs `cores` and `memory_gb`, from which `grow` plans how many to start"
        );
        let program = |Words(path, arguments)| Program {
            path: cluster.file.with_file_name("").join(path),
            arguments,
        };
        let names = table.names.into_iter().flat_map(|names| names.0);
        Ok(Self {
            domain,
            tier,
            domain_name: name.into(),
            names: names.map(|name| (NodeId::new(domain, &name), name)).collect(),
            cores: table.cores.map_or(0, u32::from),
            memory_bytes: table.memory_gb.map_or(0, |memory| (memory.0 * 1e9) as u64),
            is_imagined: false,
            start: table.start.map(program),
            stop: table.stop.map(program),
            wait: table.wait_seconds.map_or(WAIT, |wait| Duration::from_secs_f64(wait.0)),
            price_per_node_hour: table.price_per_node_hour.map(|price| price.0),
            price_per_gb_sent: table.price_per_gb_sent.map(|price| price.0),
        })
    }
}

impl Program {
    /// Itself, and each argument that is an absolute path or ends in one, as `--config=/etc/x` does.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        let values = self
            .arguments
            .iter()
            .map(|word| word.split_once("=/").map_or(&word[..], |(key, _)| &word[key.len() + 1..]));
        std::iter::once(self.path.as_path())
            .chain(values.map(Path::new).filter(|path| path.is_absolute()))
    }
}

#[cfg(test)]
mod tests {
    use causeway_mesh::Domain;

    use super::*;

    fn parse(text: &str) -> anyhow::Result<Fleets> {
        let (relays, registrars) = Default::default();
        let east = Domain {
            name: "east".into(),
            id: DomainId(1),
            generation: 1,
            reader_generation: 0,
            relays,
            registrars,
        };
        Fleets::parse(text, &Cluster::new("/etc/site/cluster.toml".into(), vec![east]))
    }

    #[test]
    fn a_table_saved_on_windows_gives_commands_beside_the_file() {
        let text = "\u{feff}[nodes.east]\r\nnames = 'e[1-3]'\r\ncores = 8\r\nmemory_gb = 32\r\n\
                    start = ['bin/nodes', 'up', '--config=/etc/x']\r\nprice_per_node_hour = 2\r\n";
        let fleets = parse(text).unwrap();
        let fleet = fleets.of(DomainId(1)).next().unwrap();
        assert_eq!((fleet.names.len(), fleet.memory_bytes), (3, 32_000_000_000));
        assert_eq!(fleet.price_per_node_hour, Some(2.0));
        assert_eq!(
            Vec::from_iter(fleets.files()),
            ["/etc/site/bin/nodes", "/etc/x"].map(Path::new)
        );
    }

    #[test]
    fn pools_keep_their_order_and_their_prices() {
        let text = "[[nodes.east]]\nnames = 'spot[1-2]'\nprice_per_node_hour = 1\n\
                    [[nodes.east]]\nnames = 'firm1'\nprice_per_node_hour = 3\n";
        let fleets = parse(text).unwrap();
        assert_eq!(
            Vec::from_iter(fleets.iter().map(|it| (it.tier, it.names.len()))),
            [(0, 2), (1, 1)]
        );
        let price =
            |name| fleets.tariffs()[&DomainId(1)].of(NodeId::new(DomainId(1), name)).amount();
        assert_eq!(["spot2", "firm1", "unlisted"].map(price), [1.0, 3.0, 3.0]);
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (text, line, cause) in [
            ("\n[nodes.north]", 2, "no domain is named"),
            ("\n[nodes.east]\nstop = ['x']", 2, "needs `names`"),
            ("[nodes.east]\nnames = 'e1'\nstart = ['x']", 1, "needs `cores`"),
            ("[nodes.east]\nstart = 'aws ec2 start'", 2, "a program's path and its arguments"),
            ("[nodes.east]\n\nnames = 'e[9-1]'", 3, "rising range"),
            ("[nodes.east]\nprice_per_node_hour = -1", 2, "from 0"),
            ("[nodes.east]\nwait_seconds = nan", 2, "from 0"),
            ("[nodes.east]\nprice = 1", 2, "unknown field"),
            ("[[nodes.east]]\nnames = 'a'\n[[nodes.east]]\nprice = 1", 4, "unknown field"),
            (
                "[[nodes.east]]\nnames = 'a'\n[[nodes.east]]\ncores = 1",
                1,
                "pool 2: nodes.east needs `names`",
            ),
            (
                "[[nodes.east]]\nnames = 'e[1-3]'\n[[nodes.east]]\nnames = 'E3.x'",
                1,
                "E3.x is in pool 1",
            ),
        ] {
            let error = parse(text).unwrap_err().to_string();
            assert!(error.contains(&format!("line {line}")) && error.contains(cause), "{error}");
        }
    }
}
