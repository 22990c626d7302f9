//! One behaviour a test. Frames take 30 ms.

use std::time::Duration;

use causeway_delivery::{Failure, Limits, Mode, Overrun, Pattern, Token, Wait};
use causeway_wire::{Change, DomainId, NodeId, RankSettings, SendMode};
use rand::Rng;

use crate::group::{Group, label, member};

const NEAR: &[u8] = &[0, 0];
const FAR: &[u8] = &[0, 1];

/// The length of the message, or the failure, once an operation has completed.
fn outcome(group: &Group, token: Token) -> Option<Result<usize, Failure>> {
    group.completion(token).map(|completion| completion.outcome.map(|envelope| envelope.length))
}

fn far_with(settings: RankSettings) -> Group {
    Group::new(FAR, &settings, &Limits::default(), 0)
}

fn set_cut(group: &mut Group, cut: bool) {
    let now = group.now();
    group.wire.weather.loss = f64::from(u8::from(cut));
    group.ranks[0].delivery.set_cut(now, Vec::from_iter(cut.then_some(DomainId(1))));
}

#[test]
fn a_send_across_domains_completes_on_confirmation_and_needs_no_receive() {
    let mut group = Group::plain(FAR);
    let send = group.send(0, 1, 0, vec![1; 8192], Mode::Standard);
    group.run(59);
    assert_eq!(outcome(&group, send), None);
    group.run(1);
    assert_eq!(outcome(&group, send), Some(Ok(8192)));
}

#[test]
fn small_sends_inside_a_domain_complete_at_once_even_past_their_credit() {
    let mut group = Group::plain(NEAR);
    for _ in 0..1200 {
        let send = group.send(0, 1, 0, vec![1; 8192], Mode::Standard);
        assert_eq!(outcome(&group, send), Some(Ok(8192)));
    }
}

#[test]
fn a_large_payload_crosses_in_one_trip_if_it_has_credit() {
    let mut group = Group::plain(FAR);
    let receive = group.receive(1, Some(0), Some(0), 1 << 20);
    let send = group.send(0, 1, 0, vec![9; 1 << 20], Mode::Collective);
    assert_eq!(outcome(&group, send), Some(Ok(1 << 20)));
    group.run(30);
    assert_eq!(group.completion(receive).unwrap().buffer, vec![9; 1 << 20]);
}

#[test]
fn a_synchronous_send_waits_for_its_match() {
    let mut group = Group::plain(NEAR);
    let send = group.send(0, 1, 0, vec![], Mode::Synchronous);
    group.run(1000);
    assert_eq!(outcome(&group, send), None);
    let receive = group.receive(1, None, None, 0);
    group.run(31);
    assert_eq!((outcome(&group, send), outcome(&group, receive)), (Some(Ok(0)), Some(Ok(0))));
}

#[test]
fn a_short_buffer_gets_the_start_of_a_message_and_its_true_length() {
    for length in [100, 200_000] {
        let mut group = Group::plain(NEAR);
        group.send(0, 1, 0, (0..length).map(|at| at as u8).collect(), Mode::Standard);
        let receive = group.receive(1, None, None, 3);
        group.run(200);
        assert_eq!(outcome(&group, receive), Some(Ok(length)));
        assert_eq!(group.completion(receive).unwrap().buffer, [0, 1, 2]);
    }
}

#[test]
fn the_oldest_receive_wins_whether_or_not_it_names_the_source() {
    let mut group = Group::plain(NEAR);
    let receives = [Some(0), None, Some(0)].map(|source| group.receive(1, source, None, 9));
    (1..=3).for_each(|length| _ = group.send(0, 1, 0, vec![0; length], Mode::Standard));
    group.run(30);
    assert_eq!(
        receives.map(|token| outcome(&group, token)),
        [1, 2, 3].map(|length| Some(Ok(length)))
    );
}

#[test]
fn a_claimed_message_is_hidden_and_a_cancelled_receive_takes_nothing() {
    let mut group = Group::plain(NEAR);
    let cancelled = group.receive(1, None, None, 9);
    let outcome = group.ranks[1].delivery.cancel(cancelled).unwrap().outcome;
    assert_eq!(outcome, Err(Failure::Cancelled));
    (1..=2).for_each(|length| _ = group.send(0, 1, 0, vec![5; length], Mode::Standard));
    group.run(30);
    let (delivery, pattern) = (&mut group.ranks[1].delivery, Pattern::exact(member(0), label(0)));
    let claim = delivery.claim(pattern, Wait::Yes).unwrap().unwrap();
    assert_eq!(delivery.probe(pattern, Wait::Yes).unwrap().unwrap().length, 2);
    assert_eq!(delivery.receive_claimed(claim, vec![0; 2], 0).unwrap().buffer, [5, 0]);
}

#[test]
fn a_slow_network_causes_probes_but_no_resends() {
    let mut group = Group::plain(FAR);
    group.wire.weather.delay = 5000;
    let sends = [100, 1 << 20].map(|length| group.send(0, 1, 0, vec![0; length], Mode::Standard));
    group.run(20_000);
    assert!(sends.iter().all(|&send| outcome(&group, send).is_some()));
    let counters = group.ranks[0].delivery.counters();
    assert!(counters.resent == 0 && (1..100).contains(&counters.probes), "{counters:?}");
}

/// Rank 0 has sent one message to each of 500 others.
fn fanned_out(delay: u64, loss: f64) -> Group {
    let mut group = Group::plain(&[0; 501]);
    (group.wire.weather.delay, group.wire.weather.loss) = (delay, loss);
    (1..=500).for_each(|to| _ = group.send(0, to, 0, vec![0], Mode::Standard));
    group.wire.weather.loss = 0.0;
    group
}

#[test]
fn many_slow_pairs_together_send_few_probes() {
    let mut group = fanned_out(500, 0.0);
    group.run(1100);
    let (delivery, probes) = (&group.ranks[0].delivery, group.ranks[0].delivery.counters().probes);
    assert!(delivery.is_flushed() && probes < 500, "{probes} probes for 500 messages");
}

#[test]
fn many_pairs_recover_together_from_a_loss_that_nobody_reports() {
    let mut group = fanned_out(1, 1.0);
    group.run(350);
    assert!(group.ranks[0].delivery.is_flushed());
}

#[test]
fn only_what_was_lost_is_sent_again() {
    let mut group = Group::plain(FAR);
    for number in 0..100 {
        group.wire.weather.loss = f64::from(u8::from(number % 10 == 9));
        group.send(0, 1, number, vec![0; 100], Mode::Standard);
    }
    group.wire.weather.loss = 0.0;
    group.run(1000);
    assert_eq!(
        (group.ranks[0].completions.len(), group.ranks[0].delivery.counters().resent),
        (100, 10)
    );
}

#[test]
fn a_new_path_repairs_a_loss_in_a_round_trip_and_a_half() {
    let mut group = Group::plain(FAR);
    let receive = group.receive(1, None, None, 1);
    group.send(0, 1, 0, vec![1], Mode::Standard);
    group.wire.flying.clear();
    group.ranks[0].delivery.on_new_path(Duration::ZERO, None);
    group.run(91);
    assert_eq!(outcome(&group, receive), Some(Ok(1)));
}

#[test]
fn after_a_move_what_the_frozen_rank_missed_is_sent_again_at_once() {
    let mut group = Group::plain(FAR);
    let receive = group.receive(1, None, None, 1);
    group.send(0, 1, 0, vec![1], Mode::Standard);
    group.wire.flying.clear();
    group.change(&Change::Move(vec![(member(1), NodeId::new(DomainId(2), "other"))]));
    group.run(31);
    assert_eq!(outcome(&group, receive), Some(Ok(1)));
}

#[test]
fn a_settled_pair_needs_no_ticks_and_sends_nothing() {
    let mut group = Group::plain(NEAR);
    group.send(0, 1, 0, vec![1], Mode::Standard);
    group.run(500);
    let frames = group.wire.frames;
    assert!(
        group.ranks.iter().all(|rank| !rank.delivery.needs_tick() && rank.delivery.is_flushed())
    );
    group.run(5000);
    assert_eq!(group.wire.frames, frames);
}

#[test]
fn a_flood_is_bounded_by_credit_and_the_last_message_can_be_received_first() {
    let mut group = Group::plain(&[0; 51]);
    for sender in 1..=50 {
        (0..500)
            .for_each(|tag| _ = group.send(sender, 0, tag, vec![tag as u8; 8192], Mode::Standard));
    }
    group.run(2000);
    let limits = Limits::default();
    let bound = limits.pool_bytes + limits.bases_bytes + (4 << 20);
    assert!(group.wire.bytes < bound, "{} of 204,800,000 bytes were sent", group.wire.bytes);
    let last = group.receive(0, Some(50), Some(499), 8192);
    group.run(100);
    assert_eq!(group.completion(last).unwrap().buffer, vec![499_u32 as u8; 8192]);
}

#[test]
fn one_envelope_past_the_limit_is_an_error() {
    let limits = Limits { envelopes: 3, ..Limits::default() };
    let mut group = Group::new(NEAR, &RankSettings::default(), &limits, 0);
    (0..4).for_each(|tag| _ = group.send(0, 1, tag, vec![], Mode::Standard));
    let frames = std::mem::take(&mut group.wire.flying).into_values();
    let take = |(from, _, frame): (_, _, Vec<u8>)| group.ranks[1].delivery.on_frame(from, &frame);
    let overrun = Err(Overrun::Envelopes { limit: 3, from: member(0) });
    assert_eq!(frames.map(take).collect::<Vec<_>>(), [Ok(()), Ok(()), Ok(()), overrun]);
}

#[test]
fn buffered_sends_complete_at_once_until_the_cut_is_known() {
    let mut group = far_with(RankSettings { sends: SendMode::Buffered, ..RankSettings::default() });
    let before = group.send(0, 1, 0, vec![1], Mode::Standard);
    set_cut(&mut group, true);
    let after = [Mode::Standard, Mode::Collective].map(|mode| group.send(0, 1, 0, vec![2], mode));
    group.run(10_000);
    assert_eq!(outcome(&group, before), Some(Ok(1)));
    assert_eq!(after.map(|send| outcome(&group, send)), [None; 2]);
    set_cut(&mut group, false);
    group.run(200);
    assert_eq!(after.map(|send| outcome(&group, send)), [Some(Ok(1)); 2]);
}

#[test]
fn a_send_that_times_out_leaves_no_gap() {
    let send_timeout = Some(Duration::from_secs(1));
    let mut group = far_with(RankSettings { send_timeout, ..RankSettings::default() });
    set_cut(&mut group, true);
    let sends = [1, 100_000].map(|length| group.send(0, 1, 0, vec![0; length], Mode::Standard));
    group.run(1100);
    assert_eq!(
        sends.map(|send| outcome(&group, send)),
        [Some(Err(Failure::TimedOut(member(1)))); 2]
    );
    set_cut(&mut group, false);
    group.send(0, 1, 0, vec![0; 3], Mode::Standard);
    let receive = group.receive(1, None, None, 3);
    group.run(100);
    assert_eq!(outcome(&group, receive), Some(Ok(3)));
}

#[test]
fn a_send_that_only_waits_for_its_receive_does_not_time_out() {
    let send_timeout = Some(Duration::from_secs(1));
    let mut group = far_with(RankSettings { send_timeout, ..RankSettings::default() });
    let send = group.send(0, 1, 0, vec![0], Mode::Synchronous);
    group.run(5000);
    group.receive(1, None, None, 1);
    group.run(100);
    assert_eq!(outcome(&group, send), Some(Ok(1)));
}

#[test]
fn a_leaver_returns_what_it_never_matched_and_its_own_messages_outlive_it() {
    let mut group = Group::plain(NEAR);
    group.send(0, 1, 1, vec![1], Mode::Standard);
    let open = group.send(0, 1, 2, vec![2; 1 << 20], Mode::Standard);
    group.send(1, 0, 3, vec![3; 1 << 20], Mode::Standard);
    group.run(100);
    group.change(&Change::Leave(vec![member(1)]));
    group.ranks[1].delivery.leave();
    group.send(0, 1, 4, vec![4], Mode::Standard);
    group.run(300);
    assert!(group.ranks[1].delivery.is_drained());
    group.ranks[0].delivery.on_drained(group.map.epoch());
    let returned = group.ranks[0].returned.iter().map(|message| message.payload.clone());
    assert_eq!(returned.collect::<Vec<_>>(), [[1], [4]]);
    assert_eq!(outcome(&group, open), Some(Err(Failure::Returned(member(1)))));
    let receives = [0; 2].map(|_| group.receive(0, Some(1), None, 1 << 20));
    let expected = [Ok(1 << 20), Err(Failure::Departed(member(1)))];
    assert_eq!(receives.map(|receive| outcome(&group, receive).unwrap()), expected);
}

#[test]
fn a_dead_member_is_fenced_and_what_touched_it_is_unknown() {
    let mut group = Group::plain(FAR);
    let touched =
        [group.send(0, 1, 0, vec![0], Mode::Standard), group.receive(0, Some(1), None, 1)];
    let wildcard = group.receive(0, None, None, 1);
    group.send(1, 0, 0, vec![0], Mode::Standard);
    group.change(&Change::Failure(vec![member(1)]));
    group.run(1000);
    assert_eq!(
        touched.map(|token| outcome(&group, token)),
        [Some(Err(Failure::Unknown(member(1)))); 2]
    );
    assert_eq!(outcome(&group, wildcard), None);
}

/// Damaged frames cannot come through the authenticated network. Even so, none may crash a rank.
#[test]
fn damaged_frames_cause_no_panic() {
    let (mut malformed, mut overruns) = (0, 0);
    for seed in 0..400 {
        let mut group = Group::new(FAR, &RankSettings::default(), &Limits::default(), seed);
        group.wire.weather.loss = 0.1;
        for step in 0..40 {
            let length = [0, 50, 20_000, 70_000][step % 4];
            let mode = if step % 3 == 0 { Mode::Synchronous } else { Mode::Standard };
            group.send(step % 2, 1 - step % 2, 0, vec![0; length], mode);
            group.receive(step / 2 % 2, None, None, 30_000);
            if step == 25 {
                group.change(&Change::Leave(vec![member(1)]));
                group.ranks[1].delivery.leave();
            }
            let random = &mut group.wire.random;
            for (_, _, frame) in
                group.wire.flying.values_mut().filter(|flying| !flying.2.is_empty())
            {
                let at = random.random_range(0..frame.len().min(48));
                match random.random_range(0..16) {
                    0 => frame.truncate(at),
                    1 => frame[at] = random.random(),
                    2 => frame[at] = random.random_range(0..12),
                    _ => {}
                }
            }
            group.run(20);
        }
        malformed += group.ranks[0].delivery.counters().malformed;
        overruns += group.overruns.len();
    }
    assert!(malformed > 100 && overruns > 0, "some lengths must be too large to allocate");
}

#[test]
fn a_send_that_waits_for_its_receive_can_be_cancelled_and_frees_its_credit() {
    for (domains, length, mode) in [
        (NEAR, 8, Mode::Synchronous),
        (NEAR, 1 << 20, Mode::Standard),
        (FAR, 1 << 20, Mode::Synchronous),
    ] {
        let mut group = Group::plain(domains);
        for _ in 0..100 {
            let send = group.send(0, 1, 0, vec![1; length], mode);
            group.ranks[0].delivery.cancel_send(member(1), send);
            group.run(61);
            assert_eq!(outcome(&group, send), Some(Err(Failure::Cancelled)));
        }
        let receive = group.receive(1, None, None, 1 << 20);
        group.send(0, 1, 0, vec![2; 60_000], Mode::Standard);
        group.run(30);
        assert_eq!(outcome(&group, receive), Some(Ok(60_000)), "one trip, so it had credit");
    }
}

#[test]
fn a_send_that_a_cut_holds_back_is_cancelled_at_once() {
    let mut group = Group::plain(FAR);
    set_cut(&mut group, true);
    for length in [8, 1 << 20] {
        let send = group.send(0, 1, 0, vec![1; length], Mode::Standard);
        group.ranks[0].delivery.cancel_send(member(1), send);
        group.run(1);
        assert_eq!(outcome(&group, send), Some(Err(Failure::Cancelled)));
    }
}

#[test]
fn a_chunk_that_was_pushed_back_still_goes_after_a_short_cut_narrows_the_window() {
    const CHUNKS: usize = 20;
    let length = CHUNKS * Limits::default().chunk_bytes;
    for carried in 0..=CHUNKS as u64 + 1 {
        let mut group = Group::plain(NEAR);
        let send = group.send(0, 1, 0, vec![5; length], Mode::Standard);
        group.run(1000);
        let receive = group.receive(1, Some(0), Some(0), length);
        group.run(1);
        group.wire.frames_max = group.wire.frames + carried;
        group.run(40);
        (group.wire.frames_max, group.wire.short_cuts) = (u64::MAX, true);
        group.run(5000);
        assert_eq!(outcome(&group, receive), Some(Ok(length)), "pushed back after {carried}");
        assert_eq!(outcome(&group, send), Some(Ok(length)));
        assert!(group.completion(receive).unwrap().buffer.iter().all(|&byte| byte == 5));
    }
}

#[test]
fn copied_payloads_that_cross_inside_a_domain_confirm_each_other_with_no_frame_between() {
    let mut group = Group::plain(NEAR);
    (group.wire.weather.delay, group.wire.short_cuts) = (1, true);
    for _ in 0..20 {
        let receives = [0, 1].map(|at| group.receive(at, Some(1 - at), None, 64 << 10));
        (0..2)
            .for_each(|from| _ = group.send(from, 1 - from, 0, vec![3; 64 << 10], Mode::Standard));
        let frames = group.wire.frames;
        group.run(1);
        assert_eq!(receives.map(|token| outcome(&group, token)), [Some(Ok(64 << 10)); 2]);
        assert_eq!(group.wire.frames, frames);
    }
}

#[test]
fn copied_payloads_one_way_never_wait_for_a_tick_and_need_no_probe() {
    let mut group = Group::plain(NEAR);
    (group.wire.weather.delay, group.wire.short_cuts) = (1, true);
    for turn in 0..600 {
        // The last ones are followed by records alone, whose heads confirm no chunks.
        let length = if turn < 100 { 17_000 + 480 * turn } else { 8 };
        let receive = group.receive(1, Some(0), None, length);
        group.send(0, 1, 0, vec![3; length], Mode::Standard);
        group.send(1, 0, 0, vec![], Mode::Standard);
        group.run(1);
        assert_eq!(outcome(&group, receive), Some(Ok(length)), "turn {turn}");
    }
    assert_eq!(group.ranks[0].delivery.counters().probes, 0);
}

/// A scattering rank defers every frame that is not marked so.
#[test]
fn the_chunks_of_a_long_payload_are_marked_as_long_and_no_others() {
    let most = Limits::default().unasked_near_bytes;
    for domains in [NEAR, FAR] {
        for bytes in [200, most, most + 1, 1 << 20] {
            let mut group = Group::plain(domains);
            let token = group.receive(1, Some(0), Some(0), bytes);
            group.send(0, 1, 0, vec![7; bytes], Mode::Standard);
            group.run(5000);
            assert!(group.completion(token).is_some());
            let long = group.wire.long_bytes;
            assert!(if bytes > most { long >= bytes } else { long == 0 }, "{long} of {bytes}");
        }
    }
}
