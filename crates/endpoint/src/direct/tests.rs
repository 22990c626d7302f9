use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::Duration;

use causeway_wire::DomainId;

use super::*;
use crate::waiting::sleep_on;

const SENDER: MemberId = MemberId(0);
const RECEIVER: MemberId = MemberId(1);
const LIGHT: Route = Route {
    to: RECEIVER,
    domain: DomainId::HOME,
    lane: Lane::Small,
    urgent: false,
    light: true,
    after_loss: false,
};

fn direct(member: MemberId) -> Direct {
    Direct::new(member, Some(Ipv4Addr::LOCALHOST.into()))
}

fn pass(from: &mut Direct, to: &mut Direct) {
    from.handshakes.drain(..).for_each(|(_, handshake)| to.on_handshake(from.member, handshake));
}

fn await_datagram(direct: &Direct) {
    let socket = direct.listening().map(|socket| socket.as_fd());
    assert_eq!(sleep_on([socket], Some(Duration::from_secs(60))), [true]);
}

/// Sends and waits in turn, and says whether a session took anything.
fn converses(sender: &mut Direct) -> bool {
    (0..100).any(|_| {
        sender.turn();
        sender.takes(LIGHT)
    })
}

fn opened() -> (Direct, Direct) {
    open(direct(SENDER), direct(RECEIVER))
}

fn open(mut sender: Direct, mut receiver: Direct) -> (Direct, Direct) {
    assert!(!converses(&mut sender));
    pass(&mut sender, &mut receiver);
    pass(&mut receiver, &mut sender);
    assert!(!sender.takes(LIGHT), "the trial has not been answered");
    while receiver.handshakes.is_empty() {
        await_datagram(&receiver);
        assert_eq!(receiver.receive(|_, _| {}), 0);
    }
    pass(&mut receiver, &mut sender);
    (sender, receiver)
}

fn assert_carries(sender: &mut Direct, receiver: &mut Direct) {
    assert!(sender.takes(LIGHT));
    sender.send(RECEIVER, 5, |frame| frame.copy_from_slice(b"hello"));
    sender.flush();
    await_datagram(receiver);
    assert_eq!(
        receiver.receive(|from, frame| assert_eq!((from, frame), (SENDER, &b"hello"[..]))),
        1
    );
}

#[test]
fn two_ranks_settle_on_the_cipher_that_both_may_use() {
    use Cipher::{Narrow, Wide};
    let using = |member, cipher| Direct { cipher: Some(cipher), ..direct(member) };
    for (offered, allowed, settled) in
        [(Wide, Wide, Wide), (Wide, Narrow, Narrow), (Narrow, Wide, Narrow)]
    {
        let (mut sender, mut receiver) = open(using(SENDER, offered), using(RECEIVER, allowed));
        assert_eq!(sender.outbound[&RECEIVER].session.as_ref().unwrap().key.cipher, settled);
        assert_carries(&mut sender, &mut receiver);
    }
}

#[test]
fn a_session_carries_frames_until_a_loss_and_is_tried_again_later() {
    let (mut sender, mut receiver) = opened();
    assert_carries(&mut sender, &mut receiver);
    assert!(!sender.takes(Route { light: false, after_loss: true, ..LIGHT }));
    sender.tick();
    assert!(!converses(&mut sender) && sender.handshakes.is_empty());
    (0..RETRY_TICKS_MIN).for_each(|_| sender.tick());
    assert!(!converses(&mut sender) && sender.handshakes.len() == 1);
}

#[test]
fn a_burst_goes_through_the_agents() {
    let (mut sender, _receiver) = opened();
    sender.turn();
    assert_eq!((0..1000).filter(|_| sender.takes(LIGHT)).count(), BURST_FRAMES as usize);
    sender.turn();
    assert!(sender.takes(LIGHT));
}

#[test]
fn a_pair_that_seldom_waits_opens_no_socket() {
    let mut direct = direct(SENDER);
    for _ in 0..1000 {
        assert!(!(0..100).any(|_| direct.takes(LIGHT)));
        direct.turn();
        direct.tick();
    }
    assert!(direct.socket().is_none());
}

#[test]
fn only_so_many_pairs_that_talk_slowly_are_offered_a_session() {
    let mut sender = direct(SENDER);
    for _ in 0..100 {
        (0..3).for_each(|_| sender.tick());
        sender.turn();
        (1..1000).for_each(|peer| _ = sender.takes(Route { to: MemberId(peer), ..LIGHT }));
    }
    let offered: std::collections::BTreeSet<_> =
        sender.handshakes.iter().map(|(to, _)| to).collect();
    assert_eq!(offered.len(), SLOW_SESSIONS_MAX);
}
