//! What makes a list of domains a cluster that can work.

use std::collections::BTreeSet;

use causeway_wire::DomainId;

use crate::file::Domain;

const NAME_BYTES_MAX: usize = 63;
const HOST_BYTES_MAX: usize = 253;
const REGISTRARS_MAX: usize = 15;
const RELAYS_MAX: usize = 16;

/// What is wrong, and where.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct Mistake {
    pub domain: usize,
    /// A list of hosts in the domain, and a place in it.
    pub host: Option<(&'static str, usize)>,
    pub key: &'static str,
    cause: String,
}

fn require(holds: bool, cause: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(cause()) }
}

pub fn check(domains: &[Domain]) -> Result<(), Mistake> {
    if domains.is_empty() {
        return Err(Mistake {
            domain: 0,
            host: None,
            key: "",
            cause: "there is no domain".to_owned(),
        });
    }
    (0..domains.len()).try_for_each(|place| {
        check_domain(domains, place)?;
        check_hosts(&domains[place], place)
    })
}

fn check_domain(domains: &[Domain], place: usize) -> Result<(), Mistake> {
    let (home, earlier, domain) = (&domains[0], &domains[..place], &domains[place]);
    let Domain { name, id, relays, registrars, .. } = domain;
    let is_home = place == 0;
    let is_open = |domain: &Domain| domain.relays.iter().any(|relay| relay.public.is_some());
    let rules = [
        ("name", check_name(name)),
        (
            "name",
            require(name.starts_with(char::is_alphabetic), || {
                format!(
                    "the domain {name:?} must start with a letter, so that it cannot be read as a rank"
                )
            }),
        ),
        (
            "name",
            require(earlier.iter().all(|other| other.name != *name), || {
                format!("two domains are named {name}")
            }),
        ),
        (
            "id",
            require(earlier.iter().all(|other| other.id != *id), || {
                format!("two domains have id {}", id.0)
            }),
        ),
        (
            "id",
            require(!is_home || *id == DomainId::HOME, || {
                "the first domain is home, and must have id 0".to_owned()
            }),
        ),
        (
            "generation",
            require(!is_home || domain.generation <= 1, || {
                format!("{name} is home, which cannot be revoked; its generation must stay 1")
            }),
        ),
        (
            "relay",
            require((1..=RELAYS_MAX).contains(&relays.len()), || {
                format!("{name} has {} relays; give it 1 to {RELAYS_MAX}", relays.len())
            }),
        ),
        (
            "relay",
            require(is_home || is_open(domain) || is_open(home), || {
                format!(
                    "{} and {name} cannot reach each other; give the relays of one a public address",
                    home.name
                )
            }),
        ),
        (
            "registrar",
            require(registrars.is_empty() != is_home, || {
                format!("{} must have registrars, and no other domain may", home.name)
            }),
        ),
        (
            "registrar",
            require(registrars.len() <= REGISTRARS_MAX, || {
                format!("give at most {REGISTRARS_MAX} registrars")
            }),
        ),
    ];
    rules.into_iter().try_for_each(|(key, rule)| {
        rule.map_err(|cause| Mistake { domain: place, host: None, key, cause })
    })
}

fn check_hosts(domain: &Domain, place: usize) -> Result<(), Mistake> {
    let relays = domain.relays.iter().enumerate();
    let relays = relays
        .map(|(at, relay)| (("relay", at), &relay.name, &relay.address, relay.public.as_deref()));
    let registrars = domain.registrars.iter().enumerate();
    let registrars =
        registrars.map(|(at, each)| (("registrar", at), &each.name, &each.address, None));
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for (host, name, address, public) in relays.chain(registrars) {
        let rules = [
            ("name", check_name(name)),
            ("name", require(names.insert(name), || format!("two hosts are named {name}"))),
            ("address", check_address(address)),
            (
                "address",
                require(addresses.insert(address), || format!("two hosts listen at {address}")),
            ),
            ("public", public.map_or(Ok(()), check_address)),
        ];
        for (key, rule) in rules {
            rule.map_err(|cause| Mistake { domain: place, host: Some(host), key, cause })?;
        }
    }
    Ok(())
}

fn is_plain(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// Names go into paths, logs and metrics, so they are held to what is plain in all three.
pub fn check_name(name: &str) -> Result<(), String> {
    require(
        name.len() <= NAME_BYTES_MAX && name.starts_with(char::is_alphanumeric) && is_plain(name),
        || {
            format!(
                "the name {name:?} must be 1 to {NAME_BYTES_MAX} letters, digits, '-', '_' or '.', \
             and start with a letter or digit"
            )
        },
    )
}

fn check_address(address: &str) -> Result<(), String> {
    let named = |(host, port): (&str, &str)| {
        is_plain(host)
            && host.len() <= HOST_BYTES_MAX
            && host.contains(char::is_alphabetic)
            && port.parse().is_ok_and(|port: u16| port != 0)
    };
    let valid = match address.parse::<std::net::SocketAddr>() {
        Ok(address) => address.port() != 0 && !address.ip().is_unspecified(),
        Err(_) => address.split_once(':').is_some_and(named),
    };
    require(valid, || {
        format!("the address {address:?} must be one host and port, such as 10.0.0.2:7400")
    })
}
