//! The link on modelled paths. Time is virtual, so these figures are the same on every machine.
//! `--no-capture` prints them.

mod disorder;
mod hostile;
mod idle;
mod model;

use model::{Outcome, QUIET, Setting, Spell, run};

/// Runs them all before it judges any, so that a failure shows the whole table.
fn check(settings: impl IntoIterator<Item = Setting>, holds: impl Fn(&Setting, &Outcome) -> bool) {
    let outcomes: Vec<_> = settings.into_iter().map(|setting| (setting, run(setting))).collect();
    for (setting, outcome) in outcomes {
        assert!(holds(&setting, &outcome), "{setting:?} gave {outcome:?}");
    }
}

#[test]
fn loss_leaves_no_tail_on_small_messages() {
    let mut settings = Vec::new();
    for (round_trip_ms, loss) in [(60, 0.0), (60, 0.001), (60, 0.01), (30, 0.01), (160, 0.01)] {
        for messages_a_second in [1000.0, 20_000.0, 500_000.0] {
            settings.push(Setting {
                mbit: 10_000.0,
                round_trip_ms,
                loss,
                messages_a_second,
                ..QUIET
            });
        }
    }
    check(settings, |setting, outcome| {
        outcome.p99 < 5.0 && outcome.p999 < setting.round_trip_ms as f64
    });
}

#[test]
fn bulk_data_finds_the_rate_of_a_deep_queue_and_keeps_it_short() {
    let mut settings = Vec::new();
    for (mbit, links, round_trip_ms) in
        [(20.0, 1, 60), (500.0, 1, 30), (500.0, 3, 160), (1000.0, 3, 60), (3000.0, 1, 60)]
    {
        for (queue_ms, loss) in [(20.0, 0.001), (20.0, 0.01), (200.0, 0.0)] {
            let rest =
                Setting { bulk: true, messages_a_second: 1000.0, seconds: 10, warm_up: 4, ..QUIET };
            settings.push(Setting { mbit, links, round_trip_ms, queue_ms, loss, ..rest });
        }
    }
    check(settings, |_, outcome| outcome.p99 < 10.0 && outcome.goodput > 0.8);
}

#[test]
fn bulk_data_finds_the_rate_of_a_shallow_queue() {
    let mut settings = Vec::new();
    for (queue_ms, links) in [(2.0, 1), (2.0, 3), (0.5, 3)] {
        for loss in [0.0, 0.001, 0.01] {
            settings.push(Setting { bulk: true, queue_ms, links, loss, seconds: 15, ..QUIET });
        }
    }
    check(settings, |setting, outcome| {
        // Three links' own bursts overflow the shortest queue, so there they must leave more unused.
        let goodput_min = if setting.queue_ms < 1.0 { 0.7 } else { 0.8 };
        outcome.goodput > goodput_min && outcome.cost < 1.25 && outcome.p99 < 10.0
    });
}

#[test]
fn drift_between_the_clocks_is_not_taken_for_a_queue() {
    let rest =
        Setting { mbit: 200.0, loss: 0.001, bulk: true, seconds: 180, warm_up: 120, ..QUIET };
    let paths =
        [(0.5, 30.0), (0.5, 45.0), (0.5, 100.0), (20.0, 45.0), (20.0, 100.0), (20.0, 200.0)];
    let settings = paths.map(|(queue_ms, drift_ppm)| Setting { queue_ms, drift_ppm, ..rest });
    check(settings, |_, outcome| outcome.goodput > 0.7 && outcome.p99 < 10.0);
}

#[test]
fn a_tcp_flow_keeps_half_its_share_and_the_link_is_not_starved() {
    let mut settings = Vec::new();
    for queue_ms in [2.0, 20.0, 100.0] {
        for (links, tcp_from) in [(1, 0), (3, 5), (3, 0)] {
            let rest = Setting {
                mbit: 300.0,
                bulk: true,
                messages_a_second: 500.0,
                seconds: 90,
                warm_up: 30,
                ..QUIET
            };
            settings.push(Setting { queue_ms, links, tcp_from: Some(tcp_from), ..rest });
        }
    }
    check(settings, |_, outcome| outcome.tcp >= 0.25 && outcome.goodput > 0.05);
}

#[test]
fn a_link_that_stands_by_keeps_its_rate_whatever_others_queue() {
    let rest =
        Setting { mbit: 100.0, messages_a_second: 20.0, tcp_from: Some(0), seconds: 120, ..QUIET };
    check([5.0, 20.0, 100.0].map(|queue_ms| Setting { queue_ms, ..rest }), |_, outcome| {
        (399.0..401.0).contains(&outcome.allowed_mbit)
    });
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    let rest = Setting { bulk: true, round_trip_ms: 20, seconds: 12, warm_up: 7, ..QUIET };
    check([5, 40, 200].map(|detour_ms| Setting { detour_ms, ..rest }), |_, outcome| {
        outcome.goodput > 0.7
    });
}

#[test]
fn delay_that_comes_and_goes_by_itself_does_not_starve_the_link() {
    let mut settings = Vec::new();
    for (swing_ms, jump_ms) in [(30, 0), (100, 0), (300, 0), (0, 30), (0, 100), (0, 400)] {
        for (messages_a_second, bulk) in [(5000.0, false), (50_000.0, false), (5000.0, true)] {
            let rest = Setting { mbit: 1000.0, seconds: 30, ..QUIET };
            settings.push(Setting { swing_ms, jump_ms, messages_a_second, bulk, ..rest });
        }
    }
    check(settings, |setting, outcome| {
        outcome.p99 < 1000.0 && (!setting.bulk || outcome.goodput > 0.1)
    });
}

#[test]
fn a_path_that_stalls_is_not_taken_for_a_full_one() {
    let rest = Setting { bulk: true, mbit: 1000.0, links: 3, loss: 0.001, ..QUIET };
    check([2, 10, 30].map(|stall_ms| Setting { stall_ms, ..rest }), |_, outcome| {
        outcome.goodput > 0.7
    });
}

#[test]
fn another_flows_bursts_delay_messages_by_no_more_than_their_length() {
    let rest = Setting { mbit: 1000.0, queue_ms: 100.0, messages_a_second: 560_000.0, ..QUIET };
    check([8, 12, 20].map(|burst_ms| Setting { burst_ms, ..rest }), |setting, outcome| {
        outcome.p999 < setting.burst_ms as f64 + 2.0
    });
}

#[test]
fn hosts_that_wait_for_a_processor_keep_the_links_rate() {
    let mut settings = Vec::new();
    for (starved_ms, stall_ms) in [(20, 0), (80, 0), (20, 40), (80, 40)] {
        for (round_trip_ms, bulk) in [(4, false), (4, true), (60, false), (60, true)] {
            let rest = Setting { mbit: 1000.0, messages_a_second: 2000.0, seconds: 12, ..QUIET };
            settings.push(Setting { starved_ms, stall_ms, round_trip_ms, bulk, ..rest });
        }
    }
    check(settings, |setting, outcome| {
        outcome.allowed_mbit > 300.0 && (!setting.bulk || outcome.goodput > 0.25)
    });
}

#[test]
fn a_receiver_that_keeps_stalling_is_no_excuse_for_overflowing_a_noisy_path() {
    let host = Setting { starved_ms: 10, is_sender_spared: true, jump_ms: 10, ..QUIET };
    let rest = Setting { mbit: 2000.0, bulk: true, loss: 0.001, seconds: 15, warm_up: 5, ..host };
    let paths = [(1, 5.0), (2, 12.0), (6, 12.0)];
    check(paths.map(|(links, queue_ms)| Setting { links, queue_ms, ..rest }), |_, outcome| {
        outcome.overflowed < 0.03 && outcome.goodput > 0.85
    });
}

#[test]
fn the_loss_that_is_reported_is_what_was_measured() {
    let light = Setting { messages_a_second: 100.0, seconds: 30, ..QUIET };
    check([0.0, 0.02].map(|loss| Setting { loss, ..light }), |setting, outcome| {
        (setting.loss * 0.7..=setting.loss * 1.3).contains(&outcome.reported_loss)
    });
}

#[test]
fn twice_the_load_that_fits_keeps_the_link_full_of_data() {
    let overload = Setting { messages_a_second: 780_000.0, ..QUIET };
    check([0.0, 0.001].map(|loss| Setting { loss, ..overload }), |_, outcome| {
        outcome.goodput > 0.9
    });
}

/// Each is a queue in milliseconds, the longest stall, and the number of links.
const PATHS: [(f64, u64, usize); 4] = [(20.0, 0, 1), (20.0, 2, 1), (20.0, 2, 3), (2.0, 0, 1)];

#[test]
fn a_clean_link_that_starts_to_lose_packets_keeps_its_rate() {
    let mut settings = Vec::new();
    for (queue_ms, stall_ms, links) in PATHS {
        for loss in [0.003, 0.03, 0.08] {
            let spell = Some(Spell { from: 4, until: u64::MAX, mbit: QUIET.mbit, loss });
            let rest = Setting { bulk: true, seconds: 12, warm_up: 7, ..QUIET };
            settings.push(Setting { queue_ms, stall_ms, links, spell, ..rest });
        }
    }
    check(settings, |_, outcome| outcome.goodput > 0.55);
}

#[test]
fn a_link_returns_to_its_former_rate_after_any_bad_spell() {
    let mut settings = Vec::new();
    for (queue_ms, stall_ms, links) in PATHS {
        for (mbit, loss) in [(500.0, 0.05), (500.0, 0.3), (500.0, 1.0), (10.0, 0.0), (10.0, 0.05)] {
            let spell = Some(Spell { from: 3, until: 9, mbit, loss });
            let rest = Setting { bulk: true, loss: 0.001, seconds: 17, warm_up: 14, ..QUIET };
            settings.push(Setting { queue_ms, stall_ms, links, spell, ..rest });
        }
    }
    check(settings, |_, outcome| outcome.goodput > 0.65);
}

#[test]
fn a_long_transfer_spends_no_parity_where_a_repair_is_cheaper() {
    let rest = Setting { bulk: true, loss: 0.001, messages_a_second: 20.0, ..QUIET };
    let paths = [(500.0, 1), (1000.0, 3), (2000.0, 9)];
    check(paths.map(|(mbit, links)| Setting { mbit, links, ..rest }), |_, outcome| {
        outcome.cost <= 1.06 && outcome.goodput > 0.85
    });
}
