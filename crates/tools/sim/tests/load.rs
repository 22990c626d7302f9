//! The forwarder under load, on hosts with a packet and a byte limit. `--no-capture` prints each tally.

use causeway_sim::load::{Capacity, Load, Period, Trouble};
use rand::prelude::*;

const NODES: usize = 54;
/// The first relay of home, and the first of the cloud.
const RELAYS: [usize; 2] = [NODES, NODES + 3];

/// A small cluster that is about half used.
fn small(troubles: Vec<(std::ops::Range<u64>, Trouble)>, seconds: u64) -> Load {
    Load {
        nodes: vec![36, 18],
        relays: 3,
        rate: 4000.0,
        busiest: 2.0,
        node: Capacity { packets: 31_000.0, bytes: 20e6 },
        relay: Capacity { packets: 180_000.0, bytes: 40e6 },
        link_bytes: 20e6,
        troubles,
        seconds,
        ..Load::default()
    }
}

fn run(load: &Load) -> Vec<Period> {
    let periods = load.run();
    println!("{:?}", load.troubles);
    periods.iter().for_each(|period| println!("{period:?}"));
    periods
}

/// The last period is left out, since the run ends with its datagrams under way.
fn is_calm_from(periods: &[Period], second: usize) -> bool {
    periods[2 * second..periods.len() - 1].iter().all(|period| period.p99 <= 15)
}

#[test]
fn a_node_and_a_relay_keep_to_their_packet_budgets_however_many_they_send_to() {
    let periods = run(&small(Vec::new(), 2));
    assert!(is_calm_from(&periods, 1));
    assert!(periods[2].node_writes * 2 <= 1600 * NODES as u64);
    assert!(periods[2].relay_writes * 2 <= 5100 * 6);
    assert_eq!(periods[2].disruptions + periods[2].resent, 0);
}

/// Kills, pauses and slows a host in turn.
fn assert_is_outlived(host: usize) {
    let slowdowns = [0.0, 0.02, 0.05, 0.1].map(|share| Trouble::Slow(host, share));
    for trouble in slowdowns.into_iter().chain([Trouble::Kill(host)]) {
        let periods = run(&small(vec![(500..2000, trouble)], 4));
        assert!(periods.iter().all(|period| period.worst <= 500), "{trouble:?}");
        assert!(is_calm_from(&periods, 3), "{trouble:?}");
    }
}

#[test]
fn a_dead_or_slow_node_delays_the_others_datagrams_by_half_a_second_at_most() {
    assert_is_outlived(1);
}

#[test]
fn a_dead_or_slow_relay_of_home_delays_datagrams_by_half_a_second_at_most() {
    assert_is_outlived(RELAYS[0]);
}

#[test]
fn a_dead_or_slow_relay_of_the_cloud_delays_datagrams_by_half_a_second_at_most() {
    assert_is_outlived(RELAYS[1]);
}

/// Offers five and then ten times the load for two seconds.
fn assert_only_senders_slow_down(load: Load) {
    let [full, overfull] = [5.0, 10.0].map(|factor| {
        let troubles = vec![(1000..3000, Trouble::Surge(factor))];
        let periods = run(&Load { troubles, ..load.clone() });
        assert!(periods[2..].iter().all(|period| period.disruptions + period.resent == 0));
        assert!(is_calm_from(&periods, 5));
        periods[5].delivered
    });
    assert!(overfull * 10 >= full * 9, "{overfull} against {full}");
}

fn all_crossing() -> Load {
    Load { crossing: 1.0, rate: 2000.0, link_bytes: 30e6, ..small(Vec::new(), 6) }
}

#[test]
fn overloaded_links_slow_senders_and_nothing_else() {
    assert_only_senders_slow_down(all_crossing());
}

#[test]
fn overloaded_relays_slow_senders_and_nothing_else() {
    assert_only_senders_slow_down(Load { link_bytes: 1e9, ..all_crossing() });
}

#[test]
fn overloaded_nodes_slow_senders_and_nothing_else() {
    let load = Load { crossing: 0.0, rate: 6000.0, busiest: 1.0, ..all_crossing() };
    assert_only_senders_slow_down(load);
}

#[test]
fn a_surge_of_mixed_and_uneven_traffic_slows_senders_and_nothing_else() {
    assert_only_senders_slow_down(small(Vec::new(), 6));
}

/// `CAUSEWAY_SEEDS` asks for more.
#[test]
fn any_troubles_leave_the_job_as_fast_as_before() {
    let seeds = std::env::var("CAUSEWAY_SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut random = StdRng::seed_from_u64(seed);
        let mut trouble = |_| {
            let host = [random.random_range(0..NODES), random.random_range(NODES..NODES + 6)];
            let host = *host.choose(&mut random).unwrap();
            let all = [
                Trouble::Surge(random.random_range(2.0..10.0)),
                Trouble::Slow(host, 0.0),
                Trouble::Slow(host, random.random_range(0.0..0.3)),
                Trouble::Kill(host),
                Trouble::Narrow(random.random_range(0.0..0.3)),
            ];
            let from = random.random_range(500..2000);
            (from..random.random_range(from..3000), *all.choose(&mut random).unwrap())
        };
        let load = Load { seed, ..small((0..5).map(&mut trouble).collect(), 7) };
        assert!(is_calm_from(&run(&load), 6), "seed {seed}");
    }
}
