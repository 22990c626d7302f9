use causeway_wire::codec;
use rand::prelude::*;

use super::*;
use crate::stream::segment;

const STEP: Duration = Duration::from_millis(5);

fn pair() -> [End; 2] {
    let end = |token, service| End::new(1, token, service, Lane::Small, Duration::ZERO);
    [end(1, Some("service".to_owned())), end(2, None)]
}

fn segments(end: &mut End, now: Duration) -> Vec<Vec<u8>> {
    let mut segments = Vec::new();
    end.handle_timeout(true, now);
    end.transmit(now, |_, head, data| {
        segments.push([&codec::encode(head)[..], data].concat());
        true
    });
    segments
}

fn deliver(end: &mut End, segment: &[u8], now: Duration) {
    if let Some((head, data)) = segment::decode(segment) {
        end.receive(&head, data, false, now);
    }
}

#[test]
fn bytes_cross_whole_through_loss_repeats_and_reordering() {
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut text = vec![0; random.random_range(0..3_000_000)];
        random.fill(&mut text[..]);
        let (mut ends, mut written, mut read) = (pair(), [0; 2], [Vec::<u8>::new(), Vec::new()]);
        let mut flying: Vec<(Duration, usize, Vec<u8>)> = Vec::new();
        let done = |end: &End| {
            end.incoming.has_ended() && !end.incoming.has_data() && end.outgoing.is_settled()
        };
        let mut now = Duration::ZERO;
        while !ends.iter().all(done) {
            now += STEP;
            assert!(now < Duration::from_secs(300), "seed {seed} is stuck");
            for (side, end) in ends.iter_mut().enumerate() {
                let rest = &text[written[side]..];
                written[side] +=
                    end.outgoing.write(&rest[..rest.len().min(random.random_range(0..90_000))]);
                if written[side] == text.len() {
                    end.outgoing.end();
                }
                end.incoming
                    .read(random.random_range(0..70_000), now, |bytes| read[side].extend(bytes));
                for segment in segments(end, now) {
                    for _ in 0..*[0, 1, 1, 1, 1, 2].choose(&mut random).unwrap() {
                        flying.push((
                            now + STEP * random.random_range(1..20),
                            1 - side,
                            segment.clone(),
                        ));
                    }
                }
            }
            for (_, side, segment) in flying.extract_if(.., |(due, ..)| *due <= now) {
                deliver(&mut ends[side], &segment, now);
            }
        }
        assert!(read[0] == text && read[1] == text, "seed {seed}");
    }
}

#[test]
fn a_paused_peer_is_not_sent_the_window_again() {
    let [mut end, _] = pair();
    let mut sent = 0;
    for step in 0..2000 {
        end.outgoing.write(&[7; 100_000]);
        sent += segments(&mut end, STEP * step).concat().len();
    }
    assert!((1 << 20..3 << 19).contains(&sent), "{sent} bytes in ten seconds");
}

#[test]
fn an_answer_from_a_restarted_peer_fails_the_stream() {
    let [mut opener, mut first] = pair();
    let mut second = End::new(1, 3, None, Lane::Small, Duration::ZERO);
    let opening = segments(&mut opener, STEP).remove(0);
    for acceptor in [&mut first, &mut second] {
        assert_eq!(opener.failure(), None);
        deliver(acceptor, &opening, STEP);
        deliver(&mut opener, &segments(acceptor, STEP)[0], STEP);
    }
    assert_eq!(opener.failure(), Some(Failure::Reset));
}

#[test]
fn patience_runs_only_while_the_peer_could_answer() {
    let [mut end, _] = pair();
    end.patience = Duration::from_secs(10);
    (0..100).for_each(|second| end.handle_timeout(false, Duration::from_secs(second)));
    end.handle_timeout(true, Duration::from_secs(3600));
    assert_eq!(end.failure(), None);
    (3601..3615).for_each(|second| end.handle_timeout(true, Duration::from_secs(second)));
    assert_eq!(end.failure(), Some(Failure::TimedOut));
}

#[test]
fn wild_segments_stay_within_the_window() {
    let mut random = StdRng::seed_from_u64(2);
    let [mut end, _] = pair();
    for step in 0..20_000 {
        let mut number =
            || *[0, 1, 2, 50, u64::MAX, random.random_range(0..500)].choose(&mut random).unwrap();
        let head = Head {
            body: Body::Piece(number()),
            stamp: number(),
            echo: number(),
            received: number(),
            beyond: vec![number()..number(), number()..number()],
            limit: number(),
            ..Head::default()
        };
        end.outgoing.write(b"bytes");
        end.receive(&head, &[1; 10_000], true, STEP * step);
        segments(&mut end, STEP * step);
        let noise: Vec<u8> = (0..random.random_range(0..60)).map(|_| random.random()).collect();
        let _ = segment::decode(&noise);
    }
    assert!(end.incoming.read(usize::MAX, STEP, |_| ()) <= 1 << 20);
}
