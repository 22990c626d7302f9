//! What a job has sent to processes outside it, or taken from them. A replay would send the one again and miss the
//! other, so no rollback passes over either unless `--may-repeat` names the address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use anyhow::Context;
use causeway_keeper::{
    RAW_SIGNALS_ADDRESS, SIGNAL_ADDRESS, SIGNALFD_ADDRESS, STATIC_SIGNALS_ADDRESS, UNLESS_FROM,
    is_own_disk_address, overflow_address,
};
use causeway_wire::{ALL_ADDRESSES as ALL, MemberId, SnapshotId, covers};
use serde::{Deserialize, Serialize};

/// Further addresses count as one with no name, which only [`ALL`] covers.
const ADDRESSES_MAX: usize = 4096;

/// Every address is kept, allowed or not, so that `set --may-repeat` also covers what was sent before it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Contacts(BTreeMap<String, Contact>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contact {
    /// The latest snapshot after which the job sent there.
    after: SnapshotId,
    /// The first that did.
    sender: MemberId,
}

impl Contacts {
    pub fn note(&mut self, after: SnapshotId, sender: MemberId, address: &str) {
        let has_room = self.0.len() < ADDRESSES_MAX || self.0.contains_key(address);
        let address = if has_room { address } else { overflow_address(address) };
        let contact = self.0.entry(address.into()).or_insert(Contact { after, sender });
        contact.after = contact.after.max(after);
    }

    /// Forgets what came before all of these snapshots.
    pub fn keep_for(&mut self, needed: &[SnapshotId]) {
        self.0.retain(|_, contact| needed.iter().any(|&snapshot| snapshot <= contact.after));
    }

    /// For each address that rules out a rollback to `snapshot`: the cause, and the option that lifts it.
    /// `run_has_had` says whether the job has a signal from a position on, so that a replay gets it.
    pub fn obstacles(
        &self,
        snapshot: SnapshotId,
        allowed: &BTreeSet<String>,
        run_has_had: impl Fn(i32, usize) -> bool,
    ) -> impl Iterator<Item = String> {
        let mut senders = BTreeMap::new();
        for (address, contact) in self.0.iter().filter(|(_, contact)| contact.after >= snapshot) {
            let address = match doubtful_signal(address) {
                Some((_, number, from)) if run_has_had(number, from) => continue,
                Some((address, ..)) => address,
                None => address,
            };
            // A replay would read what the lost course wrote there, so the user must name the place.
            let counts = |it: &&String| *it != ALL || !is_own_disk_address(address);
            if !allowed.iter().filter(counts).any(|it| covers(it, address)) {
                senders.entry(address).or_insert(contact.sender);
            }
        }
        senders.into_iter().map(|(address, sender)| describe(address, sender))
    }
}

/// The plain address, the number and the position of a signal that Slurm may have sent to `run` too.
fn doubtful_signal(address: &str) -> Option<(&str, i32, usize)> {
    let (address, from) = address.split_once(UNLESS_FROM)?;
    Some((address, address.strip_prefix(SIGNAL_ADDRESS)?.parse().ok()?, from.parse().ok()?))
}

fn describe(address: &str, sender: MemberId) -> String {
    let unseen = "could take a signal from outside the job unseen; if a replay may miss that";
    let cause = match (address, address.strip_prefix(SIGNAL_ADDRESS)) {
        (_, Some(number)) => format!(
            "had signal {number} from outside the job; send it to `run` instead, or if a replay may miss it"
        ),
        (SIGNALFD_ADDRESS, _) => format!("has a signalfd, which {unseen}"),
        (STATIC_SIGNALS_ADDRESS, _) => {
            format!("ran a static program, or one without LD_PRELOAD, that {unseen}")
        }
        (RAW_SIGNALS_ADDRESS, _) => {
            format!("has set a handler or waited by a raw system call, which {unseen}")
        }
        _ if is_own_disk_address(address) => format!(
            "wrote in {address} on its node's own disk, which no rollback undoes; \
             if a replay may find that and write it again"
        ),
        _ => {
            let place =
                if address.is_empty() { "more addresses than can be listed" } else { address };
            format!("read from or sent to {place}; if a replay may do so again")
        }
    };
    let value = if address.is_empty() { ALL } else { address };
    format!("rank {} or its command {cause}, use --may-repeat {value}", sender.0)
}

/// Whether this obstacle would follow a new snapshot too.
pub fn is_lasting(cause: &str) -> bool {
    cause.ends_with(SIGNALFD_ADDRESS) || cause.ends_with(RAW_SIGNALS_ADDRESS)
}

/// Turns a value of `--may-repeat` into the forms in which keepers report addresses.
pub fn parse_destination(text: &str) -> anyhow::Result<Vec<String>> {
    if text == ALL || text.starts_with('@') {
        return Ok(vec![text.into()]);
    }
    if text.contains('/') {
        // It may exist only on the nodes.
        let path = std::fs::canonicalize(text).or_else(|_| std::path::absolute(text))?;
        return Ok(vec![path.display().to_string()]);
    }
    let has_port = text.contains(':') && text.parse::<IpAddr>().is_err();
    let found = if has_port { text.to_socket_addrs() } else { (text, 0).to_socket_addrs() };
    let found = found.with_context(|| {
        format!("cannot use --may-repeat {text:?}; give HOST, HOST:PORT, a path with a slash, @NAME or `{ALL}`")
    })?;
    let show = |address: SocketAddr| match address.ip().to_canonical() {
        host if has_port => SocketAddr::new(host, address.port()).to_string(),
        host => host.to_string(),
    };
    Ok(found.map(show).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn obstacles(contacts: &Contacts, snapshot: u32, allowed: &[&str]) -> Vec<String> {
        let allowed = allowed.iter().flat_map(|text| parse_destination(text).unwrap()).collect();
        contacts
            .obstacles(SnapshotId(snapshot), &allowed, |number, from| number == 10 && from <= 2)
            .collect()
    }

    #[test]
    fn slurms_signal_bars_a_rollback_unless_run_has_had_it_since() {
        for (address, count) in [("@signal-10?2", 0), ("@signal-10?3", 1), ("@signal-12?2", 1)] {
            let mut contacts = Contacts::default();
            contacts.note(SnapshotId(1), MemberId(0), address);
            assert_eq!(obstacles(&contacts, 1, &[]).len(), count, "{address}");
            assert!(obstacles(&contacts, 1, &["@signal-10", "@signal-12"]).is_empty());
        }
    }

    #[test]
    fn an_allowance_covers_just_what_it_names() {
        let cases = [
            ("127.0.0.1:8125", "127.0.0.1:8125", true),
            ("127.0.0.1:8125", "127.0.0.1:8126", false),
            ("localhost:8125", "127.0.0.1:8125", true),
            ("127.0.0.1", "127.0.0.1:8125", true),
            ("127.0.0.1", "127.0.0.10:8125", false),
            ("::ffff:127.0.0.1", "127.0.0.1:1", true),
            ("0:0::1", "[::1]:8125", true),
            ("[::1]:8125", "[::1]:8125", true),
            ("/absent/queue", "/absent/queue/socket", true),
            ("/absent/queue", "/absent/queue2", false),
            ("@bus", "@bus", true),
            ("@bus", "@bus2", false),
            ("/absent/logs", "/absent/logs/", true),
            ("all", "/absent/logs/", false),
            ("/", "", false),
            ("all", "", true),
        ];
        for (allowed, address, is_covered) in cases {
            let mut contacts = Contacts::default();
            contacts.note(SnapshotId(1), MemberId(0), address);
            assert_eq!(
                obstacles(&contacts, 1, &[allowed]).is_empty(),
                is_covered,
                "{allowed} {address}"
            );
        }
        for bad in ["127.0.0.1:port", "127.0.0.1:65536", "[::1]:"] {
            assert!(parse_destination(bad).unwrap_err().to_string().contains("HOST:PORT"));
        }
    }

    #[test]
    fn a_send_bars_only_earlier_snapshots_and_none_is_lost_among_many() {
        let mut contacts = Contacts::default();
        contacts.note(SnapshotId(2), MemberId(3), "@bus");
        contacts.keep_for(&[SnapshotId(1), SnapshotId(3)]);
        assert_eq!([1, 2, 3].map(|id| obstacles(&contacts, id, &[]).len()), [1, 1, 0]);
        for port in 0..=ADDRESSES_MAX {
            contacts.note(SnapshotId(3), MemberId(0), &format!("127.0.0.1:{port}"));
        }
        assert!(obstacles(&contacts, 3, &["127.0.0.1"])[0].ends_with("--may-repeat all"));
        contacts.keep_for(&[SnapshotId(4)]);
        assert!(obstacles(&contacts, 1, &[]).is_empty());
    }
}
