//! The example model as it ran at 2,000 ranks, watched for as long as a console would.

use super::*;
use crate::Watch;

const TICK: Duration = Duration::from_millis(100);
const TICKS_A_STEP: u64 = 56;
const TICKS_A_READING: u64 = 10;

/// A step at home takes 5.6 s. Its halos and reductions come first, and 0.2 s of physics then take 3.7 to 5.1 s
/// among 36 ranks on two cores. The ocean has ranks 0 to 999.
fn play_tick(rank: usize, actor: &mut Actor, tick: u64) {
    let (partner, ocean) = ((rank + 1000) % 2000, rank < 1000);
    let beside = |distance: usize| rank / 1000 * 1000 + (rank + distance) % 1000;
    let physics = 3..3 + [37, 39, 40, 38, 41, 39, 51][rank / 36 % 7];
    match tick % TICKS_A_STEP {
        0 => {
            actor.send(partner);
            for _ in 0..if ocean { 3 } else { 8 } {
                [1, 999, 25, 975].into_iter().for_each(|to| actor.send(beside(to)));
                [1, 999, 25, 975].into_iter().for_each(|to| actor.finish(beside(to), beside(to)));
            }
            actor.reduce(rank / 1000, if ocean { 5 } else { 1 });
        }
        55 => {
            actor.finish(partner, partner);
            actor.reduce(0, if ocean { 3 } else { 0 });
        }
        _ => {}
    }
    if physics.contains(&(tick % TICKS_A_STEP)) {
        let speed = [1.0, 1.0, 0.96, 1.04, 1.0, 1.12][rank / 36 % 6];
        actor.processor += Duration::from_secs_f64(0.2 * speed / physics.count() as f64);
        actor.now += TICK;
    } else {
        actor.wait(TICK);
    }
}

/// The watch begins `offset` ticks into the tenth step. Also gives its length.
fn watch_from(case: &Case, offset: u64, play: impl Fn(usize, &mut Actor, u64)) -> (Workload, u64) {
    let mut actors = Vec::from_iter(case.map.seats().iter().map(|_| Actor::new(1)));
    let mut tick = 0;
    let mut read_after = |ticks: u64| {
        tick += ticks;
        let read = |(rank, actor): (usize, &mut Actor)| {
            (tick - ticks..tick).for_each(|tick| play(rank, actor, tick));
            actor.profile()
        };
        Vec::from_iter(actors.iter_mut().enumerate().map(read))
    };
    let mut watch = Watch::new(read_after(9 * TICKS_A_STEP + offset));
    let go_on = |seconds| {
        watch.add(read_after(TICKS_A_READING));
        let workload = watch.workload(&case.pool, &case.map, true);
        (watch.length_wanted(&workload).as_secs() <= seconds).then_some((workload, seconds))
    };
    (1..).find_map(go_on).unwrap()
}

fn two_thousand_ranks(nodes: &[u32]) -> Case {
    let pool = pool(nodes, 2);
    Case { map: start(&pool, "home", 2000), pool, ..Case::new(&[1], "home", 2000) }
}

#[test]
fn a_model_with_long_steps_is_not_split_wherever_in_a_step_the_watch_begins() {
    let case = two_thousand_ranks(&[56, 88, 88]);
    for offset in (1..TICKS_A_STEP).step_by(9) {
        let (mut workload, seconds) = watch_from(&case, offset, play_tick);
        // Rank 0 appends to the history and looks for a stop file in each step.
        workload.work[0].file_trips = 2.0 / 5.6;
        let (map, gain) = case.resize(&workload, "east west", "").unwrap();
        let at_home = domains(&map).matches('h').count();
        let is_whole = domains(&map) == "e".repeat(1000) + &"w".repeat(1000);
        assert!(is_whole, "from tick {offset}, for {seconds} s: {at_home} ranks stay at home");
        assert!(gain > 2.0 && seconds < 30, "{offset}: {gain} in {seconds} s");
    }
}

#[test]
fn long_lulls_prolong_no_watch_of_ranks_that_seldom_meet() {
    let case = Case::new(&[4, 4], "home", 4);
    let seconds = |reductions: usize| {
        let play = |_, actor: &mut Actor, tick: u64| {
            actor.reduce(0, if tick % 50 == 25 { reductions } else { 0 });
            actor.compute(100);
        };
        watch_from(&case, 0, play).1
    };
    assert_eq!((seconds(1), seconds(20)), (8, 20));
}

#[test]
fn each_cloud_keeps_its_spares_unless_that_slows_the_job() {
    let idle_nodes = |nodes: &[u32], size: u32| {
        let case = Case::new(nodes, "home", size);
        let workload = watch(&case, size / nodes[0], |_, actor| actor.compute(100));
        let offered = case.pool.offered(&case.map, &words("east west")).unwrap();
        let usable = case.pool.usable(&case.map, &offered, &[]);
        let moves = case.consider(|it| it.plan_with_spares(&workload, &usable, |_| 3)).unwrap();
        let map = case.map.apply(&Change::Move(moves)).unwrap();
        let used = crate::pool::loads(map.seats().iter().map(|seat| seat.node));
        let idle = |cloud| {
            let nodes = usable.iter().filter(|node| node.id.domain() == DomainId(cloud));
            nodes.filter(|node| !used.contains_key(&node.id)).count()
        };
        [idle(1), idle(2)]
    };
    assert_eq!(idle_nodes(&[56, 88, 88], 2000), [3, 6]);
    assert_eq!(idle_nodes(&[4, 8, 8], 40), [0, 0], "three ranks would share a core, not two");
    assert_eq!(idle_nodes(&[4, 8, 8], 12), [0, 8], "a spare is no reason to use another cloud");
}
