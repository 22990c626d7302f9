//! When the path's MTU shrinks, the link still holds pieces of the old size. They go in two halves.

use bytes::Bytes;

/// First bytes that the link does not use.
const FRONT: u8 = 0xfe;
const BACK: u8 = 0xff;
const HEADER_BYTES: usize = 9;

pub fn split(datagram: &[u8]) -> [Bytes; 2] {
    let (id, (front, back)) = (rand::random::<u64>(), datagram.split_at(datagram.len() / 2));
    [(FRONT, front), (BACK, back)]
        .map(|(kind, half)| [&[kind][..], &id.to_le_bytes(), half].concat().into())
}

#[derive(Default)]
pub struct Halves {
    front: Option<Bytes>,
}

impl Halves {
    /// The whole datagram that this arrival is or completes. A half on its own counts as a loss.
    pub fn join(&mut self, arrival: Bytes) -> Option<Bytes> {
        match arrival.first() {
            Some(&FRONT) => {
                self.front = Some(arrival);
                None
            }
            Some(&BACK) => {
                let front = self.front.take()?;
                let matches = front.get(1..HEADER_BYTES)? == arrival.get(1..HEADER_BYTES)?;
                matches.then(|| [&front[HEADER_BYTES..], &arrival[HEADER_BYTES..]].concat().into())
            }
            _ => Some(arrival),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_halves_of_one_datagram_join() {
        let mut halves = Halves::default();
        let ([front, back], [_, other]) = (split(b"datagram!"), split(b"different"));
        for stray in [other, Bytes::from_static(&[BACK])] {
            assert_eq!((halves.join(front.clone()), halves.join(stray)), (None, None));
        }
        assert_eq!(halves.join(front), None);
        assert_eq!(halves.join(back).unwrap(), &b"datagram!"[..]);
    }
}
