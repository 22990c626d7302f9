//! Paths and peers that do their worst.

use std::time::Duration;

use bytes::Bytes;
use causeway_link::{Channel, DATAGRAM_BYTES_MIN, Link};
use causeway_wire::Lane;
use rand::prelude::*;

use crate::model::take;

/// Both clocks pass the point at which their 32-bit stamps wrap.
const STARTS: [Duration; 2] =
    [Duration::from_micros((1 << 32) - 100_000), Duration::from_micros((5 << 32) - 700_000)];

#[test]
fn bytes_cross_once_and_in_order_through_loss_repeats_reordering_and_cuts() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let loss = *[0.0, 0.02, 0.3].choose(&mut random).unwrap();
        let cut_at = Duration::from_millis(random.random_range(0..300));
        let cut = cut_at..cut_at + Duration::from_millis(random.random_range(0..2000));
        let mut text = vec![0; random.random_range(1..500_000)];
        random.fill(&mut text[..]);
        let mut ends = STARTS.map(|start| Link::new(Duration::from_millis(100), start));
        let (mut sent, mut read) = ([[0; 2]; 2], <[[Vec<u8>; 2]; 2]>::default());
        let mut flying: Vec<(Duration, usize, Bytes)> = Vec::new();
        let mut now = Duration::ZERO;
        // Time moves only to an arrival or a deadline, so a missing deadline is a failure.
        loop {
            for (side, end) in ends.iter_mut().enumerate() {
                let mut sizes = StdRng::from_rng(&mut random);
                let mut source = |lane| {
                    let sent = &mut sent[side][usize::from(lane == Lane::Bulk)];
                    let chunk = &text[*sent..text.len().min(*sent + sizes.random_range(1..5000))];
                    *sent += chunk.len();
                    (!chunk.is_empty()).then(|| chunk.to_vec())
                };
                let size = random.random_range(DATAGRAM_BYTES_MIN..1500);
                while let Some(datagram) = end.poll_transmit(&mut source, size, STARTS[side] + now)
                {
                    for _ in 0..if random.random_bool(0.05) { 2 } else { 1 } {
                        let due = now + Duration::from_millis(random.random_range(20..26));
                        let lost = random.random_bool(loss)
                            || cut.contains(&now) && side as u64 <= seed % 2;
                        flying.extend((!lost).then(|| (due, 1 - side, datagram.clone())));
                    }
                }
            }
            let deadlines = (0..2).filter_map(|side| Some(ends[side].deadline()? - STARTS[side]));
            let Some(next) = deadlines.chain(flying.iter().map(|(due, ..)| *due)).min() else {
                break;
            };
            assert!(
                next > now && next < Duration::from_secs(120),
                "seed {seed} is stuck at {now:?}"
            );
            now = next;
            for (_, side, datagram) in flying.extract_if(.., |(due, ..)| *due <= now) {
                let sink =
                    |channel: Channel, bytes: &[u8]| read[side][channel as usize].extend(bytes);
                take(&mut ends[side], datagram, Duration::ZERO, STARTS[side] + now, sink).unwrap();
            }
        }
        assert!(read.iter().flatten().all(|read| *read == text), "seed {seed}");
    }
}

#[test]
fn damaged_datagrams_are_refused_or_harmless() {
    let mut random = StdRng::seed_from_u64(1);
    let mut refused = 0;
    for _ in 0..300 {
        let mut ends = [0, 1].map(|_| Link::new(Duration::from_millis(1), Duration::ZERO));
        'link: for step in 1..200 {
            let (now, side) = (Duration::from_millis(step), step as usize % 2);
            let mut chunk = Some(vec![7; random.random_range(1..9000)]);
            while let Some(datagram) = ends[side].poll_transmit(&mut |_| chunk.take(), 1200, now) {
                let mut datagram = datagram.to_vec();
                match random.random_range(0..40) {
                    0 => datagram.truncate(random.random_range(0..datagram.len())),
                    1..4 => {
                        *datagram.iter_mut().take(50).choose(&mut random).unwrap() = random.random()
                    }
                    4..8 => continue,
                    _ => {}
                }
                if take(&mut ends[1 - side], datagram.into(), Duration::ZERO, now, |_, _| ())
                    .is_err()
                {
                    refused += 1;
                    break 'link;
                }
            }
        }
    }
    assert!(refused > 100);
}
