//! Saves the datagrams of packets that quinn discards for being late.
//!
//! quinn takes any packet that is over 128 behind the newest for a replay, which at 6 Gbit/s is a
//! lateness of 0.3 ms. It decrypts a packet before it judges that, with keys that come from here. So
//! these keys see each authentic packet, and apply a wider window of their own (RFC 4303, 3.4.3).

use std::any::Any;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes, BytesMut};
use quinn_proto::coding::Codec;
use quinn_proto::crypto::{
    ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
    ServerConfig, Session, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, VarInt};

/// The furthest behind that quinn takes a packet itself. A test fails if a release changes that.
const QUINN_BEHIND_MAX: u64 = 128;
/// Over 100 ms at 6 Gbit/s, in words of 64 packets.
const WINDOW_WORDS: usize = 1024;
/// The first packets of a burst carry one byte of their number, which is misread once they are 128 behind. The
/// missing numbers that end in that byte are then tried, as far back as 8 ms at 6 Gbit/s.
const WRAPS_MAX: u64 = 16;
/// Bits of a packet's first byte (RFC 9000, 17.3.1).
const LONG_HEADER: u8 = 0x80;
const NUMBER_LENGTH: u8 = 0x03;

/// One connection's saved datagrams.
#[derive(Clone, Default)]
pub struct Stragglers(Arc<Mutex<Saved>>);

#[derive(Default)]
struct Saved {
    window: ReplayWindow,
    datagrams: VecDeque<Bytes>,
}

impl Saved {
    fn keep(&mut self, mut frames: &[u8]) {
        let datagrams = std::iter::from_fn(|| next_datagram(&mut frames));
        self.datagrams.extend(datagrams.map(Bytes::copy_from_slice));
    }
}

impl Stragglers {
    /// Wraps the configuration of a connection's TLS.
    pub fn watch<T>(&self, inner: T) -> Arc<Watched<Arc<T>>> {
        Arc::new(self.wrap(Arc::new(inner)))
    }

    /// Moves those that have come to the end of `datagrams`.
    pub fn collect(&self, datagrams: &mut VecDeque<Bytes>) {
        datagrams.append(&mut self.0.lock().unwrap().datagrams);
    }

    fn wrap<T>(&self, inner: T) -> Watched<T> {
        Watched { inner, stragglers: self.clone() }
    }

    fn wrap_remote(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        KeyPair { local: keys.local, remote: Box::new(self.wrap(keys.remote)) }
    }
}

/// The numbers of recent packets, in a ring of words as in RFC 6479.
struct ReplayWindow {
    highest: u64,
    words: Box<[u64; WINDOW_WORDS]>,
}

impl Default for ReplayWindow {
    fn default() -> Self {
        ReplayWindow { highest: 0, words: Box::new([0; WINDOW_WORDS]) }
    }
}

impl ReplayWindow {
    /// Whether it has certainly not come.
    fn lacks(&self, number: u64) -> bool {
        let is_remembered = number / 64 + WINDOW_WORDS as u64 > self.highest / 64;
        let word = self.words[(number / 64) as usize % WINDOW_WORDS];
        number > self.highest || is_remembered && word & (1 << (number % 64)) == 0
    }

    /// How far behind the highest it is, if the window lacked it.
    fn insert(&mut self, number: u64) -> Option<u64> {
        if !self.lacks(number) {
            return None;
        }
        let (word, newest_word) = (number / 64, self.highest / 64);
        for fresh in (newest_word + 1..=word).take(WINDOW_WORDS) {
            self.words[fresh as usize % WINDOW_WORDS] = 0;
        }
        self.highest = self.highest.max(number);
        self.words[word as usize % WINDOW_WORDS] |= 1 << (number % 64);
        Some(self.highest - number)
    }
}

/// The next datagram among a packet's frames (RFC 9000, 19; RFC 9221, 4). Any frame that is rare beside
/// one ends the search, and the link repairs what followed it.
fn next_datagram<'a>(frames: &mut &'a [u8]) -> Option<&'a [u8]> {
    const PADDING: u64 = 0x00;
    const PING: u64 = 0x01;
    const ACK: u64 = 0x02;
    const ACK_WITH_ECN: u64 = 0x03;
    const IMMEDIATE_ACK: u64 = 0x1f;
    const LAST_DATAGRAM: u64 = 0x30;
    const DATAGRAM: u64 = 0x31;
    let number = |frames: &mut &[u8]| VarInt::decode(frames).ok().map(VarInt::into_inner);
    loop {
        match number(frames)? {
            PADDING | PING | IMMEDIATE_ACK => {}
            kind @ (ACK | ACK_WITH_ECN) => {
                let (_largest, _delay, ranges) =
                    (number(frames)?, number(frames)?, number(frames)?);
                for _ in 0..1 + 2 * ranges + if kind == ACK { 0 } else { 3 } {
                    number(frames)?;
                }
            }
            LAST_DATAGRAM => return frames.split_off(..frames.remaining()),
            DATAGRAM => return number(frames).and_then(|bytes| frames.split_off(..bytes as usize)),
            _ => return None,
        }
    }
}

/// A part of quinn's cryptography, which does all that `inner` does.
pub struct Watched<T> {
    inner: T,
    stragglers: Stragglers,
}

impl PacketKey for Watched<Box<dyn PacketKey>> {
    fn decrypt(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        // A long header is the handshake's, whose packets are numbered apart.
        let Some(flags) = header.first().filter(|flags| *flags & LONG_HEADER == 0) else {
            return self.inner.decrypt(number, header, payload);
        };
        let mut saved = self.stragglers.0.lock().unwrap();
        // A failure spoils the payload.
        let sealed = (flags & NUMBER_LENGTH == 0).then(|| payload.clone());
        if self.inner.decrypt(number, header, payload).is_ok() {
            if saved.window.insert(number).is_some_and(|behind| behind > QUINN_BEHIND_MAX) {
                saved.keep(payload);
            }
            return Ok(());
        }
        let sealed = sealed.ok_or(CryptoError)?;
        for earlier in (1..=WRAPS_MAX).filter_map(|wraps| number.checked_sub(256 * wraps)) {
            if saved.window.lacks(earlier) {
                let mut opened = sealed.clone();
                if self.inner.decrypt(earlier, header, &mut opened).is_ok() {
                    saved.window.insert(earlier);
                    saved.keep(&opened);
                    break;
                }
            }
        }
        Err(CryptoError)
    }

    fn encrypt(&self, number: u64, buffer: &mut [u8], header_bytes: usize) {
        self.inner.encrypt(number, buffer, header_bytes);
    }

    fn tag_len(&self) -> usize {
        self.inner.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.inner.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        // quinn counts one try for each forged packet.
        self.inner.integrity_limit() / (1 + WRAPS_MAX)
    }
}

impl Session for Watched<Box<dyn Session>> {
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let Keys { header, packet } = self.inner.write_handshake(buffer)?;
        Some(Keys { header, packet: self.stragglers.wrap_remote(packet) })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(self.stragglers.wrap_remote(self.inner.next_1rtt_keys()?))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.inner.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.inner.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.inner.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.inner.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.inner.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.inner.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.inner.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.inner.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.inner.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.inner.export_keying_material(output, label, context)
    }
}

impl<T: ClientConfig> ClientConfig for Watched<Arc<T>> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let session = self.inner.clone().start_session(version, server_name, parameters)?;
        Ok(Box::new(self.stragglers.wrap(session)))
    }
}

impl<T: ServerConfig> ServerConfig for Watched<Arc<T>> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        Box::new(self.stragglers.wrap(self.inner.clone().start_session(version, parameters)))
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.inner.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.inner.retry_tag(version, id, packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_takes_each_number_once_and_none_that_it_has_forgotten() {
        let (mut window, size) = (ReplayWindow::default(), 64 * WINDOW_WORDS as u64);
        let numbers = [0, 0, 5000, 7, 7, size + 7, 7, 8, 64, 5000, 9 * size, 8 * size + 5000];
        let behind = numbers.map(|number| window.insert(number));
        assert_eq!(behind[..5], [Some(0), None, Some(0), Some(4993), None]);
        assert_eq!(
            behind[5..],
            [Some(0), None, None, Some(size - 57), None, Some(0), Some(size - 5000)]
        );
    }

    #[test]
    fn datagrams_are_found_behind_the_usual_frames_and_a_short_packet_gives_none() {
        let datagrams =
            |mut frames| Vec::from_iter(std::iter::from_fn(|| next_datagram(&mut frames)));
        let frames = [1, 2, 9, 0, 1, 2, 0, 3, 0x31, 2, b'a', b'b', 0, 0x30, b'c'];
        assert_eq!(datagrams(&frames[..]), [&b"ab"[..], b"c"]);
        assert!((0..12).all(|length| datagrams(&frames[..length]).is_empty()));
        assert!(datagrams(&[0x06, 0x30, b'c']).is_empty());
    }
}
