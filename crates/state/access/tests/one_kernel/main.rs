//! The one property of file calls: whatever moves, losses and outside edits come between them, they get the
//! answers that one kernel gave or would give, or the job stops.
//!
//! Each kind of directory is a [`World`], which holds this crate's decisions against a file system of its own.

mod inputs;
mod temporary;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SEEDS: u64 = 4000;
const EVENTS: usize = 60;

pub const RANKS: usize = 3;
pub const NODES: usize = 3;
pub const NAMES: [&str; 4] = ["a", "b", "c", "d"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Status,
    Read,
    /// Lists the name's directory.
    List,
    /// Makes the file if it is absent, and adds to it.
    Write,
    /// Fails if the name is taken.
    Create,
    Remove,
    RenameTo(&'static str),
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Call {
        rank: usize,
        call: Call,
        name: &'static str,
    },
    Move {
        rank: usize,
        node: usize,
    },
    Snapshot,
    Loss {
        node: usize,
    },
    /// A process that is no part of the job makes this call.
    Outside {
        call: Call,
        name: &'static str,
    },
}

/// The job ends, and says why.
pub struct Stop;

pub trait World: Default {
    /// Panics if a call gets a wrong answer, or if the job stops for no reason.
    fn step(&mut self, random: &mut StdRng, event: Event) -> Result<(), Stop>;
}

fn draw(random: &mut StdRng) -> Event {
    let [name, other] = [(); 2].map(|()| NAMES[random.random_range(0..NAMES.len())]);
    let changes = [Call::Write, Call::Create, Call::Remove, Call::RenameTo(other)];
    let change = changes[random.random_range(0..changes.len())];
    let look = [Call::Status, Call::Read, Call::List][random.random_range(0..3)];
    let (rank, node) = (random.random_range(0..RANKS), random.random_range(0..NODES));
    match random.random_range(0..20) {
        0..8 => Event::Call { rank, call: look, name },
        8..12 => Event::Call { rank, call: change, name },
        12..14 => Event::Outside { call: change, name },
        14..16 => Event::Move { rank, node },
        16..18 => Event::Snapshot,
        _ => Event::Loss { node },
    }
}

/// Runs events until the job stops, and says how many it has outlived.
fn run<W: World>(seed: u64) -> usize {
    let (mut random, mut world) = (StdRng::seed_from_u64(seed), W::default());
    let mut events = Vec::new();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        (0..EVENTS).try_for_each(|_| {
            events.push(draw(&mut random));
            world.step(&mut random, *events.last().unwrap())
        })
    }));
    assert!(outcome.is_ok(), "seed {seed} fails at the last of {events:#?}");
    events.len()
}

#[test]
fn calls_get_one_kernels_answers_or_the_job_stops() {
    let lives = [
        ("inputs", run::<inputs::JobDirectory> as fn(u64) -> usize),
        ("temporary", run::<temporary::TemporaryDirectory<false>>),
        ("ordinary", run::<temporary::TemporaryDirectory<true>>),
    ];
    for (world, life) in lives {
        let mean = (0..SEEDS).map(life).sum::<usize>() / SEEDS as usize;
        assert!(mean >= EVENTS / 4, "{world}: jobs that stop after {mean} events prove little");
    }
}
