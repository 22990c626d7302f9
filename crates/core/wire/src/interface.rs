//! Choosing a network, such as IP over InfiniBand, by the name of its interface.

use std::io;
use std::net::IpAddr;

/// Gives ranks the value of `run --interface`.
pub const INTERFACE_VARIABLE: &str = "CAUSEWAY_INTERFACE";

/// The interface's first address, IPv4 before IPv6.
pub fn address_of(name: &str) -> io::Result<IpAddr> {
    let all = Vec::from_iter(nix::ifaddrs::getifaddrs()?.filter_map(|interface| {
        let address = interface.address?;
        let old = address.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
        let new = address.as_sockaddr_in6().map(|it| it.ip());
        let address = old.or(new.filter(|it| !it.is_unicast_link_local()).map(IpAddr::from))?;
        Some((interface.interface_name, address))
    }));
    let own = all.iter().filter(|(each, _)| each == name).map(|&(_, address)| address);
    own.min_by_key(IpAddr::is_ipv6).ok_or_else(|| {
        let mut names = Vec::from_iter(all.iter().map(|(name, _)| name.as_str()));
        names.sort_unstable();
        names.dedup();
        let names = names.join(", ");
        io::Error::other(format!(
            "this host has no address on an interface {name:?}, only on {names}"
        ))
    })
}
