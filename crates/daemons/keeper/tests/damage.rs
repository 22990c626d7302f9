//! The messages on a node's own sockets, damaged at random.

use std::fmt::Debug;

use causeway_keeper::{Channel, Chunk, FromKeeper, Launch, ToKeeper};
use causeway_wire::local::{Question, RankState, Ticket, ToAgent, ToRank};
use causeway_wire::{MemberId, codec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Whatever is still accepted is a message that encodes, and no larger than the bytes that it came from.
fn damage<T: Serialize + DeserializeOwned + PartialEq + Debug>(message: T) {
    let (mut random, whole) = (StdRng::seed_from_u64(7), codec::frame(&message));
    assert_eq!(codec::take(&mut whole.clone()).unwrap(), Some(message));
    let mut refused = 0;
    for _ in 0..20_000 {
        let mut bytes = whole.clone();
        for _ in 0..random.random_range(1..6) {
            bytes[random.random_range(0..whole.len())] = random.random();
        }
        bytes.truncate(random.random_range(0..4 * whole.len()));
        match codec::take::<T>(&mut bytes) {
            Ok(Some(found)) => {
                let mut again = codec::frame(&found);
                assert!(again.len() <= whole.len());
                assert_eq!(codec::take(&mut again).unwrap(), Some(found));
            }
            Ok(None) => {}
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 0);
}

#[test]
fn a_damaged_message_is_refused_or_is_another_message() {
    let environment = vec![("NAME".into(), "value".into())];
    damage(ToKeeper::Launch(
        Launch { program: "model".into(), environment, ..Launch::default() }.into(),
    ));
    damage(FromKeeper::Output(Chunk { number: 300, channel: Channel::Error, bytes: vec![1; 40] }));
    let ticket = Ticket::from_text("1:2:345678:home-0:/state/ranks").unwrap();
    damage(ToAgent::Hello { ticket, state: RankState::default() });
    damage(ToAgent::Answer { question: Question::Waits, answer: vec![2; 40] });
    damage(ToRank::Neighbours((0..20).map(|slot| (MemberId(slot * 99), slot)).collect()));
}
