//! What a replay may send again with no word from the user: questions to a name service, and lines of the system's log.
//! Any program can use their ports, so a port alone proves nothing.

use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use super::payload::Payload;
use crate::thread::Thread;

pub const DNS: u16 = 53;
const PORT_MAPPER: u16 = 111;
const LDAP: u16 = 389;
/// Only for datagrams. A connection to this port is `rsh`.
const SYSLOG: u16 = 514;
const LDAP_OVER_TLS: u16 = 636;
const MULTICAST_DNS: u16 = 5353;
const LLMNR: u16 = 5355;

/// Where the C library asks for the names of users and hosts, as `ls -l` does, and writes the system's log.
const LOOKUP_PLACES: [&str; 9] = [
    "/dev/log",
    "/run/avahi-daemon",
    "/run/nscd",
    "/run/nslcd",
    "/run/samba",
    "/run/systemd/journal",
    "/run/systemd/resolve",
    "/run/systemd/userdb",
    "/var/lib/sss",
];

/// It holds several queries for the longest names.
const READ_BYTES_MAX: u64 = 2048;

pub fn is_lookup_place(socket: &Path) -> bool {
    LOOKUP_PLACES.iter().any(|place| socket.starts_with(place))
}

pub fn is_lookup_message(to: SocketAddr, payload: impl FnOnce() -> Option<Payload>) -> bool {
    let has_form: fn(&[u8]) -> bool = match to.port() {
        DNS => |bytes| is_query(bytes) || are_framed_queries(bytes),
        MULTICAST_DNS | LLMNR => is_query,
        SYSLOG => is_log_line,
        _ => return false,
    };
    let mut bytes = Vec::new();
    payload().is_some_and(|it| it.take(READ_BYTES_MAX + 1).read_to_end(&mut bytes).is_ok())
        && has_form(&bytes)
}

/// On a stream each follows its length. The C library sends two at once.
fn are_framed_queries(mut bytes: &[u8]) -> bool {
    let is_whole = bytes.len() as u64 <= READ_BYTES_MAX;
    while let Some((length, rest)) = bytes.split_first_chunk()
        && let Some((query, rest)) = rest.split_at_checked(u16::from_be_bytes(*length).into())
        && is_query(query)
    {
        bytes = rest;
    }
    is_whole && bytes.is_empty()
}

/// A standard query, with one question and no answer. An update has another operation code.
fn is_query(header: &[u8]) -> bool {
    matches!(header, [_, _, 0..8, _, 0, 1, 0, 0, 0, 0, 0, _, ..])
}

/// It begins with a priority, such as `<13>`.
fn is_log_line(header: &[u8]) -> bool {
    let Some(rest) = header.strip_prefix(b"<") else { return false };
    let digits = rest.iter().take_while(|it| it.is_ascii_digit()).count();
    (1..=3).contains(&digits) && rest.get(digits) == Some(&b'>')
}

/// A connection is judged before it carries anything, so this goes by how the caller's C library is set up.
pub fn is_lookup_connection(thread: Thread, to: SocketAddr) -> bool {
    let read = |name: &str| {
        let bytes = std::fs::read(format!("/proc/{}/{name}", thread.0)).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    };
    match to.port() {
        DNS => name_servers(&read("root/etc/resolv.conf")).contains(&to.ip()),
        PORT_MAPPER => read("maps").contains("/libnss_nis"),
        LDAP | LDAP_OVER_TLS => ldap_module(&read("maps"))
            .is_some_and(|module| read(&format!("root{module}")).contains("libldap")),
        _ => false,
    }
}

/// Only one that is linked with `libldap` connects to a server. Today's asks `nslcd`, through a local socket.
fn ldap_module(maps: &str) -> Option<&str> {
    let line = maps.lines().find(|line| line.contains("/libnss_ldap"))?;
    Some(&line[line.find('/')?..])
}

fn name_servers(settings: &str) -> Vec<IpAddr> {
    let address = |line: &str| {
        let word = line.strip_prefix("nameserver")?.split_whitespace().next()?;
        Some(word.split(['%', '#', ';']).next()?.parse::<IpAddr>().ok()?.to_canonical())
    };
    let named = Vec::from_iter(settings.lines().filter_map(address));
    if named.is_empty() { vec![Ipv4Addr::LOCALHOST.into()] } else { named }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_is_no_query_and_markup_no_log_line() {
        assert!(is_query(b"id\x01\x20\0\x01\0\0\0\0\0\x01"));
        assert!(!is_query(b"id\x28\0\0\x01\0\0\0\x01\0\0"));
        assert!(is_log_line(b"<134>1 2027-"));
        assert!(!is_log_line(b"<sum>1</sum>") && !is_log_line(b"<>"));
    }

    #[test]
    fn the_name_servers_are_those_of_the_c_library() {
        let servers = name_servers("# nameserver 127.0.0.9\nnameserver\t::1%lo\nsearch home\n");
        assert_eq!(servers, [std::net::Ipv6Addr::LOCALHOST]);
        assert_eq!(name_servers(""), [Ipv4Addr::LOCALHOST]);
    }
}
