//! The places of connections that have yet to prove who they are.

use std::collections::VecDeque;
use std::net::IpAddr;

use rustc_hash::FxHashSet;
use tokio::sync::oneshot;

const HANDSHAKES_MAX: usize = 2048;
/// Of those, from one address.
pub const HANDSHAKES_A_SOURCE_MAX: usize = 128;
const PROVEN_MAX: usize = 1 << 16;

/// A connection has its place until it drops this, or this resolves.
pub type Eviction = oneshot::Receiver<()>;

#[derive(Default)]
pub struct Lobby {
    /// Oldest first.
    places: VecDeque<(IpAddr, oneshot::Sender<()>)>,
    /// The addresses from which a host with credentials has come.
    proven: FxHashSet<IpAddr>,
}

impl Lobby {
    /// When all places are taken, the stranger that has waited longest gives way.
    pub fn enter(&mut self, source: IpAddr) -> Option<Eviction> {
        self.places.retain(|(_, place)| !place.is_closed());
        if self.places.iter().filter(|it| it.0 == source).count() >= HANDSHAKES_A_SOURCE_MAX {
            return None;
        } else if self.places.len() >= HANDSHAKES_MAX {
            self.places.remove(self.places.iter().position(|it| !self.proven.contains(&it.0))?);
        }
        let (place, eviction) = oneshot::channel();
        self.places.push_back((source, place));
        Some(eviction)
    }

    pub fn prove(&mut self, source: IpAddr) {
        if self.proven.len() >= PROVEN_MAX {
            self.proven.clear();
        }
        self.proven.insert(source);
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError::Empty;

    use super::*;

    #[test]
    fn strangers_with_many_addresses_lock_nobody_out_and_push_out_no_known_host() {
        let address = |number: usize| IpAddr::from((number as u32).to_be_bytes());
        let mut lobby = Lobby::default();
        lobby.prove(address(0));
        let all = (0..3 * HANDSHAKES_MAX).map(|number| lobby.enter(address(number)).unwrap());
        let all = Vec::from_iter(all).into_iter().enumerate();
        let waiting =
            all.filter_map(|(number, mut it)| (it.try_recv() == Err(Empty)).then_some(number));
        assert!(waiting.eq([0].into_iter().chain(2 * HANDSHAKES_MAX + 1..3 * HANDSHAKES_MAX)));
    }
}
