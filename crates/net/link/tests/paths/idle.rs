//! A link that carries only its hop's pings and their answers: four lone messages a second each way.

use std::collections::VecDeque;
use std::time::Duration;

use causeway_link::Link;
use causeway_wire::Lane;
use rand::prelude::*;

use crate::model::take;

const DELAY: Duration = Duration::from_millis(30);
const CLEAN_MS: u64 = 10_000;

/// The path is clean at first, and then loses this share of what the first end sends. Gives that end's
/// datagrams in a clean second, and the milliseconds until it has called the path lossy.
fn run(loss: f64, seed: u64) -> (u64, Option<u64>) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut ends = [0; 2].map(|_| Link::new(2 * DELAY, Duration::ZERO));
    let (mut flying, mut clean_datagrams) = (VecDeque::new(), 0);
    let lossy_from = CLEAN_MS + random.random_range(0..CLEAN_MS);
    for ms in 0..4 * CLEAN_MS {
        let now = Duration::from_millis(ms);
        while let Some((_, to, datagram)) = flying.pop_front_if(|(at, _, _)| *at <= now) {
            take(&mut ends[to as usize], datagram, Duration::ZERO, now, |_, _| {}).unwrap();
        }
        for (from, end) in ends.iter_mut().enumerate() {
            let mut message = [[100, 330], [130, 300]][from].contains(&(ms % 500));
            let mut source =
                |lane| (lane == Lane::Control && std::mem::take(&mut message)).then(|| vec![0; 40]);
            while let Some(datagram) = end.poll_transmit(&mut source, 1452, now) {
                clean_datagrams += u64::from(from == 0 && ms < CLEAN_MS);
                if from == 1 || ms < lossy_from || !random.random_bool(loss) {
                    flying.push_back((now + DELAY, 1 - from as u32, datagram));
                }
            }
        }
        if ends[0].is_lossy() {
            return (clean_datagrams * 1000 / CLEAN_MS, Some(ms - lossy_from));
        }
    }
    (clean_datagrams * 1000 / CLEAN_MS, None)
}

#[test]
fn a_lone_message_costs_five_datagrams() {
    assert_eq!(run(0.0, 0), (20, None));
}

/// The limit is what a link takes that never holds a report back.
#[test]
fn heavy_loss_is_noticed_no_later_for_the_spared_reports() {
    let mean_ms = (0..100).map(|seed| run(0.3, seed).1.unwrap()).sum::<u64>() / 100;
    assert!(mean_ms < 3450, "{mean_ms} ms");
}
