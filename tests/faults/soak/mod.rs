//! Random faults and random resizes at once, for job after job on one lab.
//!
//! `SOAK_SEED` fixes what is drawn, though not the instant at which it lands. `SOAK_SECONDS` says for
//! how long.

mod chaos;

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use causeway_harness::{Finished, Lab, Process, Witness, compile, example};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::chaos::{Chaos, Tally};
use crate::cluster::{self, SPREAD};

/// Short enough for a job's history to be checked in memory.
const JOB_TIME: Duration = Duration::from_secs(40);

fn setting(name: &str, default: u64) -> u64 {
    env::var(name)
        .map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is no number")))
}

#[test]
#[ignore = "runs for SOAK_SECONDS"]
fn random_faults_and_resizes_leave_clean_histories() {
    let (seed, seconds) = (setting("SOAK_SEED", 1), setting("SOAK_SECONDS", 120));
    let network = ["", "--private-files .", "--block-udp", "--uptime-skew 3600"][seed as usize % 4];
    let lab = cluster::lab_with(network);
    let tally = Tally::default();
    let mut soak = Soak {
        lab: &lab,
        tally: &tally,
        random: StdRng::seed_from_u64(seed),
        jobs: 0,
        messages: 0,
        deaths: 0,
    };
    eprintln!("seed {seed}, lab options {network:?}");
    let start = Instant::now();
    while start.elapsed().as_secs() < seconds {
        match soak.random.random_range(0..10) {
            0 | 1 => soak.traffic(false),
            2..5 => soak.traffic(true),
            5 => soak.short_jobs(),
            6 => soak.model(),
            7 => soak.grid(),
            _ => soak.medley(),
        }
        lab.wait_until_nodes_are_empty();
        lab.assert_daemons_survived();
        let Soak { jobs, messages, deaths, .. } = soak;
        let seconds = start.elapsed().as_secs();
        eprintln!(
            "clean so far: {seconds} s, {jobs} jobs, {messages} messages, {deaths} ranks killed, {tally}"
        );
    }
    assert!(tally.resizes_done() > 0, "no resize was ever done");
}

struct Soak<'a> {
    lab: &'a Lab,
    tally: &'a Tally,
    random: StdRng,
    jobs: u32,
    messages: u64,
    deaths: usize,
}

impl<'a> Soak<'a> {
    fn next_job(&mut self, what: &str) -> String {
        self.lab.wait_until_ready();
        self.jobs += 1;
        eprintln!("job{}: {what}", self.jobs);
        format!("job{}", self.jobs)
    }

    fn chaos<'b>(&self, name: &'b str, job: &'b Process) -> Chaos<'b>
    where
        'a: 'b,
    {
        Chaos {
            lab: self.lab,
            tally: self.tally,
            name,
            job,
            elastic_ranks: None,
            deadly: false,
            loses_nodes: false,
            start: Instant::now(),
        }
    }

    fn forget_history(&self, name: &str) {
        fs::remove_dir_all(self.lab.path(format!("{name}-history"))).unwrap();
    }

    /// Unless faults are `deadly`, no call may fail. If they are, the job may end, but must name a death.
    fn traffic(&mut self, deadly: bool) {
        let elastic = self.random.random_bool(0.75);
        let sends = ["confirmed", "confirmed", "buffered"].choose(&mut self.random).unwrap();
        let (places, ranks) = *[(SPREAD, 5), ("--on home:4,east:4,west:4 -n 12", 12)]
            .choose(&mut self.random)
            .unwrap();
        let kind = if elastic {
            "--elastic=1"
        } else if deadly {
            "--snapshots off"
        } else {
            ""
        };
        let options = format!("{kind} --sends {sends} {places}");
        let name = self.next_job(&format!("{options}, deadly: {deadly}"));
        let witness = Witness::launch(self.lab, &name, &options, self.random.random_range(1..10));
        witness.progresses();
        let chaos = Chaos {
            elastic_ranks: elastic.then_some(ranks),
            deadly,
            ..self.chaos(&name, &witness.job)
        };
        chaos.run(&mut self.random, JOB_TIME);

        cluster::settle(self.lab, &name);
        let steps = witness.job.lines_with("step ").len();
        let moved_on = || witness.job.lines_with("step ").len() > steps + 3;
        witness.job.wait_until("more steps or the end", || moved_on() || !witness.job.is_running());
        let testimony = if deadly {
            let (ending, testimony) = witness.end();
            let names_a_death =
                ["was lost", "was killed", "is gone"].iter().any(|how| ending.stderr.contains(how));
            assert!(ending.code == 0 || names_a_death, "{ending}");
            assert!(
                ending.code == 0 || !elastic || self.lab.seats(&name).len() < ranks as usize,
                "{ending}"
            );
            testimony
        } else {
            witness.finish()
        };
        self.messages += testimony.received;
        self.deaths += if elastic { testimony.died } else { 0 };
        self.forget_history(&name);
    }

    /// Some of these must start, or the faults at their ends have not been tried.
    fn short_jobs(&mut self) {
        let started = (0..5).filter(|_| self.short_job()).count();
        assert!(started > 0, "none of five jobs started");
    }

    /// Faults fall on the start and the end. A job that never took a step may fail, with a reason.
    /// Says whether it took one.
    fn short_job(&mut self) -> bool {
        let name = self.next_job("short");
        let witness = Witness::launch(self.lab, &name, &format!("--elastic=1 {SPREAD}"), 1);
        let (lab, time) = (self.lab, Duration::from_millis(self.random.random_range(0..5000)));
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(time);
                lab.write(&format!("{name}/stop"), "");
            });
            let chaos = Chaos { elastic_ranks: Some(5), ..self.chaos(&name, &witness.job) };
            chaos.strike_at_once(&mut self.random);
            chaos.run(&mut self.random, JOB_TIME);
        });
        let ending = witness.job.wait();
        if ending.stdout.is_empty() {
            eprintln!("it did not start: {}", ending.failed().said("causeway: "));
            return false;
        }
        self.messages += witness.finish().received;
        self.forget_history(&name);
        true
    }

    /// Runs a program that checks itself, prints `step ` and ends on `NAME.stop`, through faults that it must outlive.
    fn outlast(&mut self, name: &str, line: &str, elastic_ranks: Option<u32>) -> Finished {
        let job = self
            .lab
            .run(&format!("--name {name} --history {name}-history --feed {name}.stop {line}"));
        job.wait_for("step ");
        Chaos { elastic_ranks, loses_nodes: elastic_ranks.is_none(), ..self.chaos(name, &job) }
            .run(&mut self.random, JOB_TIME);
        self.lab.write(&format!("{name}.stop"), "");
        let ending = job.wait().succeeded();
        eprintln!("{}", self.lab.check(&format!("{name}-history")).stdout);
        self.forget_history(name);
        ending
    }

    fn medley(&mut self) {
        let (program, name) =
            (compile("tests/faults/programs/medley.c"), self.next_job("the medley"));
        self.outlast(&name, &format!("--on home:3,east:2,west:2 -n 7 {program} {name}"), None);
    }

    /// This program hands its state over at each join and leave.
    fn grid(&mut self) {
        let (program, name) = (example("grid"), self.next_job("the grid"));
        let line = format!("--elastic=1 {SPREAD} {program} --stop-file {name}.stop");
        self.outlast(&name, &line, Some(5)).said("grid: ok");
    }

    /// The main job: whatever happens to it, the model must end with the bits of a calm run.
    fn model(&mut self) {
        let (lab, model, name) = (self.lab, example("coupled"), self.next_job("the model"));
        let line = format!("-n 6 {model} --history {name}.out --stop-file {name}.stop");
        let output = self.outlast(&name, &line, None).stdout;
        let verdict = output.lines().find(|line| line.starts_with("coupled: ok")).unwrap();

        let steps = verdict.split_whitespace().nth(3).unwrap();
        lab.run(&format!("-n 6 {model} --history calm.out --steps {steps}"))
            .wait()
            .succeeded()
            .said(verdict);
        let [disturbed, calm] =
            [&*name, "calm"].map(|run| fs::read(lab.path(format!("{run}.out"))).unwrap());
        assert!(disturbed == calm, "the model wrote another file than in a calm run");
    }
}
