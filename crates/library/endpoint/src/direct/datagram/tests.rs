use causeway_wire::direct::{Cipher, Secret};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const BODY_BYTES: usize = PIECE_BYTES - PREFIX_BYTES;

fn key(cipher: Cipher) -> Key {
    Key { cipher, secret: Secret(Box::new([7; 16])) }
}

fn opener() -> Opener {
    Opener::new(key(Cipher::Wide))
}

fn sealed_by(key: &Key, mut number: u64, length: usize) -> Vec<u8> {
    let mut sealer = Sealer::default();
    sealer.add(length, |frame| frame.fill(b'x'));
    sealer.seal(MemberId(0), key, &mut number, PIECE_BYTES).to_vec()
}

fn sealed(number: u64, length: usize) -> Vec<u8> {
    sealed_by(&key(Cipher::Wide), number, length)
}

/// The frames that come out if the kernel joins so many datagrams into each read.
fn frames_of(opener: &mut Opener, mut pieces: Vec<u8>, joined: usize) -> Vec<Vec<u8>> {
    let mut found = Vec::new();
    for stretch in
        pieces.chunks_mut(joined * PIECE_BYTES).flat_map(|read| Stretch::all(PIECE_BYTES, read))
    {
        opener.open(stretch, &mut Vec::new(), |frame| found.push(frame.to_vec()));
    }
    found
}

#[test]
fn a_bundle_of_any_length_survives_however_the_kernel_joins_its_pieces() {
    let (mut sealer, longest) = (Sealer::default(), BUNDLE_BYTES_MAX - LENGTH_BYTES);
    for length in (0..4 * PIECE_BYTES).chain(longest - 3 * PIECE_BYTES..=longest) {
        let frame: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
        sealer.clear();
        sealer.add(length, |room| room.copy_from_slice(&frame));
        let pieces = sealer.seal(MemberId(0), &key(Cipher::Wide), &mut 0, PIECE_BYTES);
        assert!(pieces.len() <= PIECES_MAX * PIECE_BYTES);
        for joined in [1, 2, 5, PIECES_MAX] {
            assert!(frames_of(&mut opener(), pieces.to_vec(), joined) == [&frame[..]], "{length}");
        }
    }
}

#[test]
fn one_read_may_hold_the_end_of_a_bundle_and_the_start_of_the_next() {
    let length = 3 * BODY_BYTES - LENGTH_BYTES;
    let pieces = [sealed(0, length), sealed(3, length)].concat();
    for joined in 1..=6 {
        let found = frames_of(&mut opener(), pieces.clone(), joined);
        assert_eq!(found, [vec![b'x'; length], vec![b'x'; length]]);
    }
}

#[test]
fn a_frame_is_unreadable_on_its_way_and_is_dropped_if_any_byte_is_changed() {
    for cipher in [Cipher::Narrow, Cipher::Wide] {
        for length in [0, 40, BODY_BYTES - LENGTH_BYTES, BODY_BYTES, 3000] {
            let pieces = sealed_by(&key(cipher), 1, length);
            assert!(!pieces.windows(8).any(|window| window == b"xxxxxxxx"));
            for (at, joined) in (0..pieces.len()).zip([1, 2, PIECES_MAX].into_iter().cycle()) {
                let mut changed = pieces.clone();
                changed[at] ^= 1 << (at % 8);
                for damaged in [changed, pieces[..at].to_vec()] {
                    assert!(frames_of(&mut Opener::new(key(cipher)), damaged, joined).is_empty());
                }
            }
            assert_eq!(frames_of(&mut Opener::new(key(cipher)), pieces, 1), [vec![b'x'; length]]);
        }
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
    let pieces = sealer.seal(MemberId(0), &key(Cipher::Wide), &mut 0, PIECE_BYTES).to_vec();
    assert_eq!(frames_of(&mut opener(), pieces, 1), frames);
}

#[test]
fn random_datagrams_give_no_frame_and_take_no_room() {
    let (mut random, mut opener) = (StdRng::seed_from_u64(1), opener());
    for turn in 0..100_000usize {
        let mut datagram = vec![0; random.random_range(0..=[40, 2 * PIECE_BYTES][turn % 2])];
        random.fill(&mut datagram[..]);
        for stretch in Stretch::all(2 * PIECE_BYTES, &mut datagram) {
            opener.open(stretch, &mut Vec::new(), |_| panic!("a forged frame was taken"));
        }
        assert!(opener.partial.is_empty());
    }
}

#[test]
fn pieces_under_another_key_are_not_joined_and_do_not_spoil_a_bundle() {
    let (length, other) = (4 * BODY_BYTES, Key { cipher: Cipher::Wide, secret: Secret::default() });
    let (mut opener, mut found) = (opener(), Vec::new());
    let (real, forged) = (sealed(0, length), sealed_by(&other, 0, length));
    for (index, piece) in real.chunks(PIECE_BYTES).enumerate() {
        assert!(frames_of(&mut opener, forged.clone(), 1).is_empty());
        assert_eq!(opener.partial.len(), index * PIECE_BYTES);
        found.extend(frames_of(&mut opener, piece.to_vec(), 1));
    }
    assert_eq!(found, [vec![b'x'; length]]);
}

#[test]
fn a_bundle_is_taken_once_and_not_if_it_is_very_old() {
    let mut opener = opener();
    let is_taken = |number| !frames_of(&mut opener, sealed(number, 2000), 1).is_empty();
    assert_eq!([9000, 8000, 9000, 8000, 900].map(is_taken), [true, true, false, false, false]);
}

#[test]
fn two_chunks_and_a_confirmation_share_a_system_call() {
    // Delivery's own headers take under 64 bytes a frame.
    let (chunk, mut sealer) =
        (causeway_delivery::Limits::default().chunk_bytes + 64, Sealer::default());
    for length in [64, chunk, chunk] {
        assert!(sealer.has_room(length));
        sealer.add(length, |_| {});
    }
}

#[test]
fn a_bundle_survives_in_pieces_of_any_cards_size() {
    for piece_bytes in [DATAGRAM_BYTES_MIN, 1024, 2048, 4096].map(piece_within) {
        for length in (0..3 * piece_bytes).step_by(7).chain([BUNDLE_BYTES_MAX - LENGTH_BYTES]) {
            let frame: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let (mut sealer, mut opener, mut found) = (Sealer::default(), opener(), Vec::new());
            sealer.add(length, |room| room.copy_from_slice(&frame));
            let mut pieces =
                sealer.seal(MemberId(0), &key(Cipher::Wide), &mut 0, piece_bytes).to_vec();
            for stretch in pieces.chunks_mut(piece_bytes).flat_map(|it| Stretch::all(it.len(), it))
            {
                opener.open(stretch, &mut Vec::new(), |frame| found.push(frame.to_vec()));
            }
            assert!(found == [frame], "{length} bytes in pieces of {piece_bytes}");
        }
    }
}
