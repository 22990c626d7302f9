//! What a job has sent to processes outside it. A replay would send that again, so no rollback passes over it
//! unless `--may-repeat` names the address.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use anyhow::Context;

const ALL: &str = "all";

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
