use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::waiting::sleep_on;

const SENDER: MemberId = MemberId(0);
const RECEIVER: MemberId = MemberId(1);

fn pass(from: &mut Direct, to: &mut Direct) {
    from.handshakes.drain(..).for_each(|(_, handshake)| to.on_handshake(from.member, handshake));
}

fn await_datagram(direct: &Direct) {
    let socket = direct.listening().map(|socket| socket.as_fd());
    assert_eq!(sleep_on([socket], Some(Duration::from_secs(60))), [true]);
}

fn offered() -> (Direct, Direct) {
    let [mut sender, mut receiver] =
        [SENDER, RECEIVER].map(|member| Direct::new(member, Some(Ipv4Addr::LOCALHOST.into())));
    assert!(!(0..BUSY_FRAMES).any(|_| sender.takes(RECEIVER, 1)));
    pass(&mut sender, &mut receiver);
    pass(&mut receiver, &mut sender);
    await_datagram(&receiver);
    (sender, receiver)
}

fn opened() -> (Direct, Direct) {
    let (mut sender, mut receiver) = offered();
    assert_eq!(receiver.receive(|_, _| {}), 0);
    pass(&mut receiver, &mut sender);
    (sender, receiver)
}

#[test]
fn a_session_is_used_only_after_its_trial_and_until_a_loss() {
    assert!(!offered().0.takes(RECEIVER, 5));
    let (mut sender, mut receiver) = opened();
    assert!(sender.takes(RECEIVER, 5));
    sender.send(RECEIVER, 5, |frame| frame.copy_from_slice(b"hello"));
    await_datagram(&receiver);
    assert_eq!(
        receiver.receive(|from, frame| assert_eq!((from, frame), (SENDER, &b"hello"[..]))),
        1
    );
    sender.close(RECEIVER);
    assert!(!(0..100).any(|_| sender.takes(RECEIVER, 5)) && sender.handshakes.is_empty());
    (0..RETRY_TICKS_MIN).for_each(|_| sender.tick());
    assert!(!(0..100).any(|_| sender.takes(RECEIVER, 5)) && sender.handshakes.len() == 1);
}

#[test]
fn a_quiet_pair_opens_no_socket() {
    let mut direct = Direct::new(SENDER, Some(Ipv4Addr::LOCALHOST.into()));
    for _ in 0..1000 {
        direct.takes(RECEIVER, 1);
        direct.tick();
    }
    assert!(direct.socket().is_none());
}

#[test]
fn a_datagram_is_unreadable_and_is_dropped_if_changed_or_old() {
    let (mut sender, mut receiver) = opened();
    sender.send(RECEIVER, 40, |frame| frame.fill(b'x'));
    let datagram = sender.datagram[..HEADER_BYTES + 40 + TAG_BYTES].to_vec();
    assert!(!datagram.windows(8).any(|window| window == b"xxxxxxxx"));
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..5000 {
        let (mut changed, at) = (datagram.clone(), random.random_range(0..datagram.len()));
        if random.random() {
            changed[at] ^= random.random_range(1..=255);
        } else {
            changed.truncate(at);
        }
        assert!(unseal(&mut changed, &mut receiver.inbound).is_none());
    }
    assert!(unseal(&mut datagram.clone(), &mut receiver.inbound).is_some());
    receiver.inbound.get_mut(&SENDER).unwrap().count += REORDERING_MAX;
    assert!(unseal(&mut datagram.clone(), &mut receiver.inbound).is_none());
}
