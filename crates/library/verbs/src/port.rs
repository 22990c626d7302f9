//! Finds the active ports of a node's cards, and each one's addresses.

use std::ffi::{CStr, c_void};
use std::io;
use std::net::{IpAddr, Ipv6Addr};

use crate::sys::{self, Calls, Context, Owned, PortState};

pub struct Port {
    pub name: String,
    pub number: u8,
    pub local: Option<u16>,
    pub global: [u8; 16],
    pub global_index: u8,
    pub datagram_bytes_max: u16,
    pub context: Owned<Context>,
}

impl Port {
    /// Gives `take` the first active port of each card, or of the `wanted` one, until that succeeds.
    pub fn find<T>(
        calls: &Calls,
        wanted: Option<&str>,
        node: IpAddr,
        mut take: impl FnMut(Self) -> io::Result<T>,
    ) -> io::Result<T> {
        let absent = format!("there is no RDMA device {}", wanted.unwrap_or("with a driver"));
        let (mut outcome, mut count) = (Err(io::Error::other(absent)), 0);
        // SAFETY: The list has `count` devices, each with a name, until it is freed. An open one outlives that.
        unsafe {
            let list = (calls.get_device_list)(&mut count);
            if list.is_null() {
                return outcome;
            }
            for &device in std::slice::from_raw_parts(list, count as usize) {
                let name = CStr::from_ptr((calls.get_device_name)(device)).to_string_lossy();
                if outcome.is_err() && wanted.is_none_or(|wanted| wanted == name) {
                    outcome = Self::open(calls, device, &name, node)
                        .and_then(&mut take)
                        .map_err(|error| io::Error::other(format!("{name}: {error}")));
                }
            }
            (calls.free_device_list)(list);
        }
        outcome
    }

    /// # Safety
    /// `device` is from a list that has not been freed.
    unsafe fn open(
        calls: &Calls,
        device: *mut c_void,
        name: &str,
        node: IpAddr,
    ) -> io::Result<Self> {
        // SAFETY: As the caller says.
        let context =
            unsafe { Owned::new("open it", (calls.open_device)(device), calls.close_device)? };
        let mut states = (1..=u8::MAX).map_while(|number| {
            let mut state = PortState::default();
            // SAFETY: The context is open, and the state has room for the answer.
            (unsafe { (calls.query_port)(context.raw(), number, &mut state) } == 0)
                .then_some((number, state))
        });
        let (number, state) = states
            .find(|(_, state)| state.state == sys::PORT_ACTIVE)
            .ok_or_else(|| io::Error::other("no port is active"))?;
        let addresses = (0..=u8::MAX).take(state.global_addresses as usize).filter_map(|index| {
            let mut found = 0;
            // SAFETY: As above.
            unsafe { (calls.query_gid)(context.raw(), number, index.into(), &mut found) };
            (found != 0).then(|| (index, Ipv6Addr::from(found.to_ne_bytes())))
        });
        let (global_index, global) =
            choose(addresses, node).ok_or_else(|| io::Error::other("its port has no address"))?;
        Ok(Self {
            name: name.into(),
            number,
            local: (state.link_layer == sys::LINK_INFINIBAND).then_some(state.local_address),
            global: global.octets(),
            global_index,
            datagram_bytes_max: 128 << state.mtu.min(5),
            context,
        })
    }
}

/// RoCE lists each address of its interface twice, and the later is for version 2, which can be routed.
fn choose(addresses: impl Iterator<Item = (u8, Ipv6Addr)>, node: IpAddr) -> Option<(u8, Ipv6Addr)> {
    addresses.max_by_key(|(_, address)| {
        (address.to_canonical() == node, !address.is_unicast_link_local())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nodes_own_address_is_preferred_and_then_any_that_can_be_routed() {
        let table = ["fe80::1", "::ffff:10.0.0.5", "::ffff:10.0.0.5", "::ffff:10.1.0.5", "fe80::2"];
        let chosen = |node: &str| {
            let addresses = (0..).zip(table.map(|text| text.parse().unwrap()));
            choose(addresses, node.parse().unwrap()).unwrap().0
        };
        assert_eq!(["10.0.0.5", "192.0.2.1"].map(chosen), [2, 3]);
    }
}
