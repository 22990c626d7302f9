//! What a rank's profiler costs for each message that it sends, collects and receives.

use std::hint::black_box;
use std::time::{Duration, Instant};

use causeway_placement::Profiler;
use causeway_wire::MemberId;

const MESSAGES: u32 = 10_000_000;
const PEERS: u32 = 64;

fn main() {
    for watched in [false, true] {
        let (mut profiler, began) = (Profiler::default(), Instant::now());
        if watched {
            profiler.profile(Duration::ZERO, Duration::ZERO, Duration::ZERO);
        }
        for message in 0..MESSAGES {
            let peer = black_box(MemberId(message * 7 % PEERS));
            profiler.sent(peer, 380, || began.elapsed());
            profiler.send_collected(peer, || began.elapsed());
            profiler.received(peer, || began.elapsed());
        }
        let took = began.elapsed();
        let peers = profiler.profile(took, took, Duration::ZERO).peers;
        assert_eq!(peers.iter().map(|(_, peer)| peer.received.count).sum::<u64>(), MESSAGES.into());
        let state = if watched { "while watched" } else { "otherwise" };
        println!("{state}: {:.1} ns a message", took.as_nanos() as f64 / f64::from(MESSAGES));
    }
}
