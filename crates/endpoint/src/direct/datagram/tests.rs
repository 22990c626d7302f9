use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::direct::cipher::Cipher;

const KEY: Key = Key { cipher: Cipher::Wide, secret: [7; 16] };

fn sealed(key: Key, count: u64, length: usize) -> Vec<u8> {
    let mut sealer = Sealer::default();
    sealer.add(length, |frame| frame.fill(b'x'));
    sealer.seal(MemberId(0), &key, count).to_vec()
}

/// The frames that come out if the kernel joins so many datagrams into each read.
fn frames_of(opener: &mut Opener, mut pieces: Vec<u8>, joined: usize) -> Vec<Vec<u8>> {
    let mut found = Vec::new();
    for stretch in
        pieces.chunks_mut(joined * PIECE_BYTES).flat_map(|read| Stretch::all(read, PIECE_BYTES))
    {
        opener.open(stretch, &mut Vec::new(), |frame| found.push(frame.to_vec()));
    }
    found
}

fn opened(opener: &mut Opener, pieces: Vec<u8>) -> Option<Vec<u8>> {
    frames_of(opener, pieces, 1).pop()
}

#[test]
fn a_bundle_of_any_length_survives_however_the_kernel_joins_its_pieces() {
    let (mut sealer, mut opener) = (Sealer::default(), Opener::new(KEY));
    let longest = BUNDLE_BYTES_MAX - LENGTH_BYTES;
    for length in (0..2 * PIECE_BYTES + 100).chain(longest - 2 * HEADER_BYTES..=longest) {
        let frame: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
        sealer.clear();
        sealer.add(length, |room| room.copy_from_slice(&frame));
        let pieces = sealer.seal(MemberId(0), &KEY, 1);
        assert!(pieces.len() <= CUT_BYTES_MAX);
        for joined in [1, 2, 5, PIECES_MAX] {
            assert_eq!(frames_of(&mut opener, pieces.to_vec(), joined), [&frame[..]]);
        }
    }
}

#[test]
fn one_read_may_hold_the_end_of_a_bundle_and_the_start_of_the_next() {
    let length = 3 * (PIECE_BYTES - HEADER_BYTES) - TAG_BYTES - LENGTH_BYTES;
    let pieces = [sealed(KEY, 1, length), sealed(KEY, 2, length)].concat();
    for joined in 1..=6 {
        let found = frames_of(&mut Opener::new(KEY), pieces.clone(), joined);
        assert_eq!(found, [vec![b'x'; length], vec![b'x'; length]]);
    }
}

#[test]
fn a_frame_is_unreadable_on_its_way_and_is_dropped_if_changed() {
    for cipher in [Cipher::Narrow, Cipher::Wide] {
        for joined in [1, 2, PIECES_MAX] {
            tamper(Key { cipher, ..KEY }, joined);
        }
    }
}

fn tamper(key: Key, joined: usize) {
    let (mut random, mut opener) = (StdRng::seed_from_u64(0), Opener::new(key));
    for length in [0, 40, 1322, 1323, 5000, FRAME_BYTES_MAX] {
        let pieces = sealed(key, 1, length);
        assert!(!pieces.windows(8).any(|window| window == b"xxxxxxxx"));
        for _ in 0..2000 {
            let (mut changed, at) = (pieces.clone(), random.random_range(0..pieces.len()));
            if random.random_bool(0.8) {
                changed[at] ^= random.random_range(1..=255);
            } else {
                changed.truncate(at);
            }
            // Only the header's fields that find the session and join the pieces are not sealed.
            match frames_of(&mut opener, changed, joined).pop() {
                Some(frame) => {
                    assert!(at % PIECE_BYTES < HEADER_BYTES && frame == vec![b'x'; length])
                }
                None => assert!(opener.partial.len() <= CUT_BYTES_MAX),
            }
        }
        assert_eq!(frames_of(&mut opener, pieces, joined), [vec![b'x'; length]]);
    }
}

#[test]
fn the_frames_of_a_bundle_come_apart_in_order() {
    let mut sealer = Sealer::default();
    let frames = [vec![1; 35], vec![2; FRAME_BYTES_MAX], vec![3; 300]];
    for frame in &frames {
        assert!(sealer.has_room(frame.len()));
        sealer.add(frame.len(), |room| room.copy_from_slice(frame));
    }
    assert!(!sealer.has_room(FRAME_BYTES_MAX));
    let pieces = sealer.seal(MemberId(0), &KEY, 1).to_vec();
    assert_eq!(frames_of(&mut Opener::new(KEY), pieces, 1), frames);
}

#[test]
fn random_datagrams_give_no_frame_and_take_bounded_room() {
    let (mut random, mut opener) = (StdRng::seed_from_u64(1), Opener::new(KEY));
    for turn in 0..200_000u32 {
        let mut datagram =
            vec![0; random.random_range(0..=[20, 2 * PIECE_BYTES][turn as usize % 2])];
        random.fill(&mut datagram[..]);
        for mut stretch in Stretch::all(&mut datagram, 2 * PIECE_BYTES) {
            // Most of them continue the bundle before, as no random header would.
            if random.random_bool(0.99) {
                (stretch.first.count, stretch.first.index) = opener.expected;
                stretch.through = stretch.first.index;
            }
            opener.open(stretch, &mut Vec::new(), |_| panic!("a forged frame was taken"));
        }
        assert!(opener.partial.len() <= CUT_BYTES_MAX);
    }
}

#[test]
fn an_old_frame_is_dropped() {
    let mut opener = Opener::new(KEY);
    let found = [2000, 1500, 900].map(|count| opened(&mut opener, sealed(KEY, count, 1)).is_some());
    assert_eq!(found, [true, true, false]);
}
