//! Programs are played through real profilers, in virtual time, and then planned.

mod conditions;
mod long_steps;

use std::hash::BuildHasher;

use causeway_wire::Change;

use super::*;
use crate::testing::{layout, pool, start, words};
use crate::{LinkEstimate, Observation, Profile, Profiler};

/// One rank of an imagined program. Its compute takes `crowding` times as long as it would alone.
struct Actor {
    profiler: Profiler,
    now: Duration,
    processor: Duration,
    idle: Duration,
    crowding: u32,
}

impl Actor {
    fn new(crowding: u32) -> Self {
        let (now, processor, idle) = Default::default();
        Self { profiler: Profiler::default(), now, processor, idle, crowding }
    }

    fn profile(&self) -> Profile {
        self.profiler.profile(self.now, self.processor, self.now - self.processor - self.idle)
    }

    /// Sleeps inside an MPI call.
    fn wait(&mut self, time: Duration) {
        self.profiler.wait_began(self.now);
        (self.now, self.idle) = (self.now + time, self.idle + time);
        self.profiler.wait_ended(self.now);
    }

    fn compute(&mut self, ms: u64) {
        self.processor += Duration::from_millis(ms);
        self.now += Duration::from_millis(ms) * self.crowding;
    }

    fn send(&mut self, to: usize) {
        self.profiler.sent(MemberId(to as u32), 8000, || self.now);
    }

    fn finish(&mut self, to: usize, from: usize) {
        self.profiler.send_collected(MemberId(to as u32), || self.now);
        self.profiler.received(MemberId(from as u32), || self.now);
    }

    fn reduce(&mut self, group: usize, times: usize) {
        (0..times).for_each(|_| self.profiler.collective(group as u64, 8, || self.now));
    }
}

/// Watches eight steps, after two that are not watched.
fn watch(case: &Case, crowding: u32, step: impl Fn(usize, &mut Actor)) -> Workload {
    let observe = |rank| {
        let mut actor = Actor::new(crowding);
        let [before, after] = [2, 8].map(|steps| {
            (0..steps).for_each(|_| step(rank, &mut actor));
            actor.profile()
        });
        Observation { before, after }
    };
    Workload::new(
        &case.pool,
        &case.map,
        &(0..case.map.seats().len()).map(observe).collect::<Vec<_>>(),
        true,
    )
}

/// Two components, even and odd ranks, that reduce often and are coupled with or without a step's lag.
fn coupled(lagged: bool) -> impl Fn(usize, &mut Actor) {
    move |rank, actor| {
        actor.send(rank ^ 1);
        if !lagged {
            actor.finish(rank ^ 1, rank ^ 1);
        }
        actor.compute(100);
        actor.reduce(rank % 2, 40);
        if lagged {
            actor.finish(rank ^ 1, rank ^ 1);
        }
    }
}

struct Case {
    pool: Pool,
    map: RankMap,
    needs: Vec<RankNeeds>,
    burst: Duration,
}

impl Case {
    fn new(nodes: &[u32], on: &str, size: u32) -> Self {
        let pool = pool(nodes, 1);
        let needs =
            RankNeeds { bytes: 20_000_000, coded_bytes: 20_000_000, movable: true, tie: None };
        let needs = vec![needs; size as usize];
        Self { map: start(&pool, on, size), pool, needs, burst: BURST_USUAL }
    }

    fn consider<T>(&self, question: impl FnOnce(&ResizePlanner) -> T) -> T {
        let Self { pool, map, needs, burst } = self;
        let links = LinkModel::new(LinkEstimate {
            round_trip: Duration::from_millis(60),
            bytes_per_second: 1e9,
        });
        question(&ResizePlanner {
            pool,
            map,
            links: &links,
            needs,
            burst: *burst,
            runs_on: &|_, _| true,
            free_bytes: &|_| u64::MAX,
        })
    }

    fn resize(&self, workload: &Workload, offer: &str, release: &str) -> Option<(RankMap, f64)> {
        let Self { pool, map, .. } = self;
        let offered = pool.offered(map, &words(offer)).unwrap();
        let released = pool.released(map, &words(release)).unwrap();
        let usable = pool.usable(map, &offered, &released);
        let moves = self.consider(|planner| planner.plan(workload, &usable))?;
        let gain = self.consider(|planner| planner.forecast(workload, &moves).gain);
        Some((map.apply(&Change::Move(moves)).unwrap(), (gain * 10.0).round() / 10.0))
    }
}

fn domains(map: &RankMap) -> String {
    map.seats().iter().map(|seat| ['h', 'e', 'w'][seat.node.domain().index()]).collect()
}

#[test]
fn interleaved_components_each_get_a_domain() {
    let case = Case::new(&[2, 4, 4], "home", 8);
    let (map, gain) = case.resize(&watch(&case, 4, coupled(true)), "east west", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("ewewewew", 4.0));
}

#[test]
fn strangers_on_the_cores_do_not_hide_the_gain() {
    let case = Case::new(&[2, 4, 4], "home", 8);
    let (map, gain) = case.resize(&watch(&case, 12, coupled(true)), "east west", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("ewewewew", 4.0));
}

#[test]
fn coupling_without_lag_costs_a_round_trip_a_step() {
    let case = Case::new(&[2, 4, 4], "home", 8);
    let (map, gain) = case.resize(&watch(&case, 4, coupled(false)), "east west", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("ewewewew", 400.0 / 160.0));
}

/// Six ranks on each of three cores take 600 ms, and four on each of five take 400 and wait 180 for the link.
#[test]
fn of_plans_that_are_as_fast_the_one_that_waits_less_for_a_link_is_taken() {
    let case = Case::new(&[2, 3], "home", 18);
    let stencil = |_, actor: &mut Actor| {
        actor.compute(100);
        actor.reduce(0, 6);
    };
    let (map, gain) = case.resize(&watch(&case, 9, stencil), "east", "").unwrap();
    assert_eq!((domains(&map), gain), ("e".repeat(18), 1.5));
}

#[test]
fn one_tight_group_stays_put_unless_a_larger_domain_takes_it_whole() {
    let stencil = |_, actor: &mut Actor| {
        actor.compute(100);
        actor.reduce(0, 40);
    };
    let case = Case::new(&[2, 2, 4], "home", 8);
    let workload = watch(&case, 4, stencil);
    let (map, gain) = case.resize(&workload, "east", "").unwrap();
    assert_eq!((map.seats(), gain), (case.map.seats(), 1.0));
    let (map, gain) = case.resize(&workload, "east west", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("wwwwwwww", 2.0));
}

#[test]
fn the_cheaper_of_clouds_that_gain_alike_is_taken_but_never_a_slower_one() {
    let stencil = |_, actor: &mut Actor| {
        actor.compute(100);
        actor.reduce(0, 40);
    };
    let choice = |nodes: &[u32], east: (f64, f64), west: (f64, f64)| {
        let (mut case, mut prices) = (Case::new(nodes, "home", 4), crate::Prices::default());
        prices.insert(DomainId(1), east.0, east.1, []);
        prices.insert(DomainId(2), west.0, west.1, []);
        case.pool = case.pool.with_prices(prices);
        domains(&case.resize(&watch(&case, 4, stencil), "east west", "").unwrap().0)
    };
    assert_eq!(choice(&[1, 4, 4], (10.0, 0.0), (1.0, 0.0)), "wwww");
    assert_eq!(choice(&[1, 4, 4], (1.0, 0.0), (10.0, 0.0)), "eeee");
    assert_eq!(choice(&[1, 4, 2], (10.0, 0.0), (1.0, 0.0)), "eeee");
}

#[test]
fn a_group_that_fits_at_home_stays_and_spare_nodes_go_unused() {
    let case = Case::new(&[2, 9, 9], "home", 6);
    let ensemble = |rank: usize, actor: &mut Actor| {
        actor.compute(100);
        actor.reduce(rank / 2, 20);
    };
    let (map, gain) = case.resize(&watch(&case, 3, ensemble), "east west", "").unwrap();
    let expected = "home-0 0, home-1 1, east-0 2, east-1 3, east-2 4, east-3 5";
    assert_eq!((layout(&case.pool, &map).as_str(), gain), (expected, 3.0));
}

#[test]
fn a_rank_that_cannot_move_keeps_its_group_with_it() {
    let mut case = Case::new(&[4, 4], "home", 8);
    case.needs[7].movable = false;
    let (map, gain) = case.resize(&watch(&case, 2, coupled(true)), "east", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("eheheheh", 2.0));
    assert_eq!(map.seats()[7], case.map.seats()[7]);
}

#[test]
fn tied_ranks_go_to_one_node_and_stay_if_one_of_them_must() {
    let mut case = Case::new(&[1, 4], "home", 8);
    (0..8).for_each(|rank| case.needs[rank].tie = Some(rank / 2 * 2));
    case.needs[7].movable = false;
    let busy = |_, actor: &mut Actor| actor.compute(100);
    let (map, gain) = case.resize(&watch(&case, 2, busy), "east", "").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("eeeeeehh", 4.0));
    assert!(map.seats().chunks(2).all(|pair| pair[0].node == pair[1].node));
}

#[test]
fn a_release_brings_a_whole_group_back_if_memory_allows() {
    let mut case = Case::new(&[2, 4, 4], "east:4 west:4", 8);
    let blocks = |rank: usize, actor: &mut Actor| {
        actor.compute(100);
        actor.reduce(rank / 4, 20);
    };
    let workload = watch(&case, 1, blocks);
    let (map, gain) = case.resize(&workload, "", "west").unwrap();
    assert_eq!((domains(&map).as_str(), gain), ("eeeehhhh", 0.5));
    case.needs.iter_mut().for_each(|needs| needs.bytes = 1 << 33);
    assert_eq!(case.resize(&workload, "", "east west"), None);
}

#[test]
fn blocking_sends_in_one_direction_tie_a_pair() {
    let case = Case::new(&[1, 1], "home", 2);
    let stream = |blocking: bool| {
        move |rank: usize, actor: &mut Actor| {
            for _ in 0..10 {
                if rank == 0 {
                    actor.send(1);
                }
                if rank == 0 && blocking {
                    actor.profiler.send_collected(MemberId(1), || actor.now);
                }
                if rank == 1 {
                    actor.profiler.received(MemberId(0), || actor.now);
                }
                actor.compute(10);
            }
        }
    };
    let grown = |blocking| case.resize(&watch(&case, 2, stream(blocking)), "east", "").unwrap();
    assert_eq!((grown(true).1, grown(false).1), (1.0, 2.0));
}

#[test]
fn a_rank_that_polls_is_waiting_unless_it_works_between_polls() {
    let case = Case::new(&[4, 4], "home", 4);
    let work = |between_ns: u64| {
        let step = |_, actor: &mut Actor| {
            actor.compute(10);
            for _ in 0..30_000_000 / between_ns {
                actor.now += Duration::from_nanos(between_ns);
                actor.processor += Duration::from_nanos(between_ns);
                actor.profiler.poll_missed(|| actor.now);
            }
        };
        (watch(&case, 1, step).work[0].core_seconds * 100.0).round()
    };
    assert_eq!((work(500), work(10_000)), (25.0, 100.0));
}

#[test]
fn a_watch_that_falls_between_two_solves_is_not_trusted() {
    let case = Case::new(&[2, 4], "home", 8);
    let misses = |reductions: usize| {
        let step = |_, actor: &mut Actor| {
            if actor.now.is_zero() {
                actor.reduce(0, reductions);
            }
            actor.compute(1000);
        };
        watch(&case, 4, step).misses_a_phase()
    };
    assert_eq!((misses(400), misses(3)), (true, false));
}

/// The example model, with a quarter of the nodes at home. Home's nodes differ in speed, as a cloud's
/// do, though every rank has the same work.
#[test]
fn two_thousand_ranks_spread_evenly_though_their_nodes_differ_in_speed() {
    for (nodes, most_wanted) in [([25, 37, 38], 22), ([60, 90, 90], 9), ([250, 375, 375], 3)] {
        let case = Case::new(&nodes, "home", 2000);
        let crowding = 2000_u32.div_ceil(nodes[0]);
        let model = |rank: usize, actor: &mut Actor| {
            let beside = |distance: usize| rank / 1000 * 1000 + (rank + distance) % 1000;
            actor.send((rank + 1000) % 2000);
            for _ in 0..if rank < 1000 { 11 } else { 8 } {
                [1, 999, 25, 975].into_iter().for_each(|to| actor.send(beside(to)));
                [1, 999, 25, 975].into_iter().for_each(|to| actor.finish(beside(to), beside(to)));
            }
            actor.reduce(rank / 1000, if rank < 1000 { 24 } else { 1 });
            let ms = 320 + rank as u64 / u64::from(crowding) * 37 % 160;
            actor.compute(ms);
            // All wait for the slowest node.
            actor.wait(Duration::from_millis(480 - ms) * crowding);
            actor.finish((rank + 1000) % 2000, (rank + 1000) % 2000);
        };
        let (map, gain) = case.resize(&watch(&case, crowding, model), "east west", "").unwrap();
        let most = crate::pool::loads(map.seats().iter().map(|seat| seat.node)).into_values().max();
        assert!(most <= Some(most_wanted) && gain > 2.6, "{nodes:?}: {most:?} a node, gain {gain}");
        // With few ranks a node, a step is too short to hide the solver's round trips.
        let ocean = &domains(&map)[..1000];
        assert!(most_wanted > 3 || ocean == "e".repeat(1000), "{ocean}");
    }
}

/// Two components of 1,000 equal ranks fit 88 nodes each with 12 on a node. The watch shows them unequal, by
/// rank and by node, and one of them lighter.
#[test]
fn noise_in_the_watch_neither_crowds_nodes_nor_leaves_any_nearly_empty() {
    let pool = pool(&[56, 88, 88], 2);
    let case = Case { map: start(&pool, "home", 2000), pool, ..Case::new(&[1], "home", 2000) };
    for (seed, lighter_ms) in [(1, 0), (2, 0), (3, 10), (4, 20)] {
        let chance = |of: usize| {
            let mixed = rustc_hash::FxBuildHasher.hash_one((seed, of, of * of));
            (mixed % 1000) as f64 / 1000.0
        };
        let model = |rank: usize, actor: &mut Actor| {
            let beside = |distance: usize| rank / 1000 * 1000 + (rank + distance) % 1000;
            actor.send((rank + 1000) % 2000);
            for _ in 0..10 {
                [1, 999, 25, 975].into_iter().for_each(|to| actor.send(beside(to)));
                [1, 999, 25, 975].into_iter().for_each(|to| actor.finish(beside(to), beside(to)));
            }
            actor.reduce(rank / 1000, 6);
            let node = 1.0 + 0.27 * chance(5000 + rank / 36).powi(3);
            let own = 0.92 + 0.16 * chance(rank);
            let ms = (190.0 * node * own) as u64 - lighter_ms * (rank as u64 / 1000);
            actor.compute(ms);
            actor.wait(Duration::from_millis(270 - ms) * 18);
            actor.finish((rank + 1000) % 2000, (rank + 1000) % 2000);
        };
        let (map, _) = case.resize(&watch(&case, 18, model), "east west", "").unwrap();
        let loads = crate::pool::loads(map.seats().iter().map(|seat| seat.node));
        let loads = BTreeSet::from_iter(loads.into_values());
        assert!(loads.iter().all(|load| (9..=12).contains(load)), "seed {seed}: {loads:?}");
    }
}

#[test]
fn ten_thousand_ranks_with_halos_are_planned() {
    let case = Case::new(&[512, 1500, 1500], "home", 10_000);
    let model = |rank: usize, actor: &mut Actor| {
        for distance in [2, 9998, 200, 9800] {
            actor.send((rank + distance) % 10_000);
            actor.finish((rank + distance) % 10_000, (rank + 10_000 - distance) % 10_000);
        }
        coupled(true)(rank, actor);
        actor.compute(rank as u64 * 7 % 5);
    };
    let began = std::time::Instant::now();
    let workload = watch(&case, 20, model);
    let (map, gain) = case.resize(&workload, "east west", "").unwrap();
    println!("played and planned in {:?}", began.elapsed());
    let domain = |rank: usize| map.seats()[rank].node.domain();
    assert!(
        (0..10_000).all(|rank| domain(rank) == domain(rank % 2) && domain(rank) != DomainId::HOME)
    );
    assert!(gain > 4.5, "{gain}");
}

#[test]
fn a_coupler_waits_for_its_blocking_sends_in_turn_and_a_halo_for_all_at_once() {
    let case = Case::new(&[9, 8], "home", 9);
    let sender = |is_blocking: bool| {
        watch(&case, 1, |rank, actor| {
            actor.compute(60);
            for peer in (1..9).filter(|_| rank == 0) {
                actor.send(peer);
                if is_blocking {
                    actor.profiler.send_collected(MemberId(peer as u32), || actor.now);
                }
            }
            for peer in (1..9).filter(|_| rank == 0 && !is_blocking) {
                actor.profiler.send_collected(MemberId(peer), || actor.now);
            }
        })
    };
    let links = LinkModel::new(LinkEstimate {
        round_trip: Duration::from_millis(60),
        bytes_per_second: 1e9,
    });
    let east = case.pool.nodes().iter().filter(|node| node.id.domain() != DomainId::HOME);
    let apart: Vec<_> =
        [case.map.seats()[0].node].into_iter().chain(east.map(|at| at.id)).collect();
    let slowdown = |workload: Workload| workload.pace(&case.pool, &links, &apart).seconds.round();

    assert_eq!(slowdown(sender(true)), 9.0);
    assert_eq!(slowdown(sender(false)), 2.0);
    assert_eq!(slowdown(sender(true).buffered()), 1.0);
}

#[test]
fn teams_that_share_cores_gain_from_nodes_with_cores_for_every_thread() {
    let pool = pool(&[1, 2], 4);
    let case = Case { map: start(&pool, "home", 2), pool, ..Case::new(&[1, 2], "home", 2) };
    // Each of two ranks is always at work, and gets two of the node's four cores.
    let team_of = |cores| {
        let second = Duration::from_secs(1);
        let after = Profile {
            now: second,
            worked: second,
            processor: 2 * second,
            cores,
            ..Default::default()
        };
        let seen = Observation { before: Default::default(), after };
        Workload::new(&case.pool, &case.map, &[seen.clone(), seen], true)
    };
    assert_eq!(case.resize(&team_of(4), "east", "").unwrap().1, 2.0);
    assert_eq!(case.resize(&team_of(2), "east", "").unwrap().1, 1.0);
}

#[test]
fn a_stall_counts_twice_against_a_short_burst() {
    let forecast = Forecast { gain: 2.0, wide_area_bytes_per_hour: 0.0 };
    let net = |burst| forecast.net_gain(Duration::from_secs(100), Duration::from_secs(burst));
    assert_eq!([net(100), net(400), net(2000)], [0.0, 1.0, 1.8]);
}

#[test]
fn a_pair_that_was_quiet_during_the_watch_is_still_tied() {
    let case = Case::new(&[1, 1], "home", 2);
    let gain = |exchanges: usize| {
        let step = |rank: usize, actor: &mut Actor| {
            for _ in 0..if actor.now.is_zero() { exchanges } else { 0 } {
                actor.send(rank ^ 1);
                actor.finish(rank ^ 1, rank ^ 1);
            }
            actor.compute(10);
            actor.reduce(rank, 40);
        };
        case.resize(&watch(&case, 2, step), "east", "").unwrap().1
    };
    assert_eq!((gain(40), gain(3)), (1.0, 2.0));
}
