//! Host names, and the addresses that they last had.
//!
//! A silent name server makes a look-up take longer than a job waits for a node. So only a name's first
//! use waits for one. Each later use takes the last answer, and starts a look-up for the next.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;

use anyhow::anyhow;
use tokio::sync::watch;

#[derive(Default)]
struct Entry {
    /// A look-up that fails leaves these as they were.
    addresses: Vec<SocketAddr>,
    failure: String,
    is_asking: bool,
}

/// The process's own, as the resolver is. Its names are those of the cluster file.
static ENTRIES: Mutex<BTreeMap<String, watch::Sender<Entry>>> = Mutex::new(BTreeMap::new());

/// At least one address of `HOST:PORT`. IPv4 comes first, since a host listens there if its name has one.
pub async fn addresses(name: &str) -> anyhow::Result<Vec<SocketAddr>> {
    if let Ok(address) = name.parse() {
        return Ok(vec![address]);
    }
    let entry = ENTRIES.lock().unwrap().entry(name.to_owned()).or_default().clone();
    if entry.send_if_modified(|entry| !std::mem::replace(&mut entry.is_asking, true)) {
        // A runtime would wait for a blocking task of its own before it ended.
        let (asked, answered) = (name.to_owned(), entry.clone());
        let ask = move || note(&answered, asked.to_socket_addrs().map(Iterator::collect));
        if let Err(error) = std::thread::Builder::new().name("look-up".into()).spawn(ask) {
            note(&entry, Err(error));
        }
    }
    let mut entry = entry.subscribe();
    let entry = entry.wait_for(|entry| !entry.is_asking || !entry.addresses.is_empty()).await?;
    if entry.addresses.is_empty() {
        return Err(anyhow!("cannot look up {name}: {}", entry.failure));
    }
    Ok(entry.addresses.clone())
}

/// The first of [`addresses`].
pub async fn resolve(name: &str) -> anyhow::Result<SocketAddr> {
    Ok(addresses(name).await?[0])
}

fn note(entry: &watch::Sender<Entry>, answer: std::io::Result<Vec<SocketAddr>>) {
    entry.send_modify(|entry| {
        entry.is_asking = false;
        match answer {
            Ok(found) if found.is_empty() => entry.failure = "it has no address".into(),
            Ok(found) => entry.addresses = found,
            Err(error) => entry.failure = error.to_string(),
        }
        entry.addresses.sort_by_key(SocketAddr::is_ipv6);
    });
}
