//! `init`, `add-domain` and `revoke`: the commands that write the cluster file and credentials.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use causeway_mesh::{Cluster, DomainPlan, Registrar, Relay};

use crate::Globals;

const RELAY_PORT: u16 = 7400;
const REGISTRAR_PORT: u16 = 7401;

#[derive(clap::Args)]
pub struct Init {
    /// Where to write cluster.toml and credentials/
    directory: PathBuf,
    #[command(flatten)]
    relays: Relays,
    /// Where a registrar listens, at home (port 7401 unless given). Give three or five
    #[arg(long = "registrar", value_name = "ADDRESS", required = true)]
    registrars: Vec<String>,
}

#[derive(clap::Args)]
pub struct Relays {
    /// A relay: its domain, where it listens, and where other domains reach it (port 7400 unless
    /// given). With no PUBLIC it only dials out. The first domain that `init` is given is home
    #[arg(long = "relay", value_name = "DOMAIN=ADDRESS[,PUBLIC]", required = true, value_parser = parse_relay)]
    relays: Vec<RelayArgument>,
}

#[derive(Clone)]
struct RelayArgument {
    domain: String,
    address: String,
    public: Option<String>,
}

fn parse_relay(text: &str) -> anyhow::Result<RelayArgument> {
    let (domain, addresses) =
        text.split_once('=').context("write it as in east=10.0.0.2,203.0.113.7")?;
    let mut addresses = addresses.splitn(2, ',').map(|address| with_port(address, RELAY_PORT));
    let address = addresses.next().unwrap_or_default();
    Ok(RelayArgument { domain: domain.trim().to_owned(), address, public: addresses.next() })
}

fn with_port(address: &str, port: u16) -> String {
    let address = address.trim();
    match address.trim_matches(['[', ']']).parse() {
        Ok(ip) => std::net::SocketAddr::new(ip, port).to_string(),
        Err(_) if address.contains(':') => address.to_owned(),
        Err(_) => format!("{address}:{port}"),
    }
}

impl Relays {
    fn into_plans(self) -> Vec<DomainPlan> {
        let mut plans: Vec<DomainPlan> = Vec::new();
        for RelayArgument { domain, address, public } in self.relays {
            let place = plans.iter().position(|plan| plan.name == domain).unwrap_or(plans.len());
            if place == plans.len() {
                plans.push(DomainPlan { name: domain.clone(), relays: Vec::new() });
            }
            let name = format!("{domain}-relay-{}", plans[place].relays.len());
            plans[place].relays.push(Relay { name, address, public });
        }
        plans
    }
}

pub fn init(arguments: Init, globals: &Globals) -> anyhow::Result<()> {
    let plans = arguments.relays.into_plans();
    let registrars = arguments.registrars.iter().enumerate().map(|(index, address)| Registrar {
        name: format!("{}-registrar-{index}", plans[0].name),
        address: with_port(address, REGISTRAR_PORT),
    });
    let registrars = registrars.collect();
    let cluster = causeway_mesh::init(&arguments.directory, plans, registrars)?;
    report(
        &cluster,
        globals,
        "Give each host that file and, beside it, its own credentials/DOMAIN/ROLE.pem.\n\
         Keep credentials/authority.key here: only add-domain, add-reader and revoke use it.",
    );
    Ok(())
}

pub fn add_domain(relays: Relays, globals: &Globals) -> anyhow::Result<()> {
    let mut plans = relays.into_plans();
    ensure!(plans.len() == 1, "add one domain at a time");
    let cluster = causeway_mesh::add_domain(globals.cluster_file()?, plans.remove(0))?;
    report(
        &cluster,
        globals,
        "Copy it to home's relays, which tell every running host, and to the new domain.",
    );
    Ok(())
}

pub fn add_reader(globals: &Globals) -> anyhow::Result<()> {
    let path = causeway_mesh::add_reader(&Cluster::load(globals.cluster_file()?)?)?;
    if globals.json {
        println!("{}", serde_json::json!({ "credentials": path.to_string_lossy() }));
    } else {
        println!("Wrote {}. Give it out in place of operator.pem.", path.display());
    }
    Ok(())
}

pub fn revoke(domain: &str, globals: &Globals) -> anyhow::Result<()> {
    let cluster = causeway_mesh::revoke(globals.cluster_file()?, domain)?;
    let advice = format!(
        "Copy it to home's relays: {domain} is shut out once they have it.\n\
         credentials/{domain}/ now holds new credentials, for its next use."
    );
    report(&cluster, globals, &advice);
    Ok(())
}

pub fn revoke_reader(globals: &Globals) -> anyhow::Result<()> {
    let cluster = causeway_mesh::revoke_reader(globals.cluster_file()?)?;
    let advice = "Copy it to home's relays: each reader.pem is shut out once they have it.\n\
                  A new one lies beside operator.pem.";
    report(&cluster, globals, advice);
    Ok(())
}

fn report(cluster: &Cluster, globals: &Globals, advice: &str) {
    if globals.json {
        let file = cluster.file.to_string_lossy();
        println!("{}", serde_json::json!({ "cluster": file, "domains": cluster.domains }));
    } else {
        println!("Wrote {}.\n{advice}", cluster.file.display());
    }
}
