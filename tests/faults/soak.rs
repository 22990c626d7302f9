//! Random faults and random resizes at once, for job after job on one lab.
//!
//! `SOAK_SEED` fixes what is done, though not the instant at which it lands. `SOAK_SECONDS` says for
//! how long.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use causeway_harness::{Lab, Signal, Witness};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{self, DOMAINS, REGISTRARS, SPREAD};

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
    let mut random = StdRng::seed_from_u64(seed);
    let network = ["", "--private-files .", "--block-udp", "--uptime-skew 3600"][seed as usize % 4];
    let lab = cluster::lab_with(network);
    let start = Instant::now();
    let (mut jobs, mut faults, mut outcomes, mut messages) = (0, 0, [0; 5], 0);
    while start.elapsed().as_secs() < seconds {
        let name = format!("job{jobs}");
        let elastic = random.random_bool(0.7);
        let deadly = elastic && random.random_bool(0.3);
        let sends = ["confirmed", "confirmed", "buffered"].choose(&mut random).unwrap();
        let options =
            format!("{} --sends {sends} {SPREAD}", if elastic { "--elastic" } else { "" });
        eprintln!("seed {seed}, lab {network:?}, {name}: {options}, deadly: {deadly}");
        let witness = Witness::start_with_memory(&lab, &name, &options, random.random_range(1..20));
        let (mut striking, mut resizing) =
            (StdRng::from_rng(&mut random), StdRng::from_rng(&mut random));
        let round = Round { lab: &lab, witness: &witness, name: &name, start: Instant::now() };
        thread::scope(|scope| {
            scope.spawn(|| {
                while round.goes_on() {
                    round.strike(&mut striking, deadly);
                    faults += 1;
                }
            });
            while round.goes_on() {
                outcomes[round.resize(&mut resizing, elastic)] += 1;
            }
        });

        cluster::settle(&lab, &name);
        witness.progresses();
        let testimony = if deadly {
            let (ending, testimony) = witness.end();
            ending.succeeded();
            testimony
        } else {
            witness.finish()
        };
        lab.assert_daemons_survived();
        fs::remove_dir_all(lab.path(format!("{name}-history"))).unwrap();
        (jobs, messages) = (jobs + 1, messages + testimony.received);
        let [done, errors, _, refused, pending] = outcomes;
        eprintln!(
            "clean so far: {} s, {jobs} jobs, {faults} faults, {messages} messages, resizes {done} done, \
             {refused} refused, {pending} pending, {errors} impossible",
            start.elapsed().as_secs()
        );
    }
    assert!(outcomes[0] > 0, "no resize was ever done");
}

struct Round<'a> {
    lab: &'a Lab,
    witness: &'a Witness<'a>,
    name: &'a str,
    start: Instant,
}

impl Round<'_> {
    fn goes_on(&self) -> bool {
        self.start.elapsed() < JOB_TIME && self.witness.job.is_running()
    }

    fn tell(&self, what: &str) {
        eprintln!("{:7.2} {what}", self.start.elapsed().as_secs_f64());
    }

    /// Gives the command's exit status.
    fn resize(&self, random: &mut StdRng, elastic: bool) -> usize {
        thread::sleep(Duration::from_millis(random.random_range(0..1000)));
        let (job, domain) = (self.name, DOMAINS.choose(random).unwrap());
        let step = self.witness.job.lines_with("step ").pop().unwrap();
        let ranks: u32 = step.rsplit(' ').next().unwrap().parse().unwrap();
        let (rank, count) = (random.random_range(0..1000) % ranks, random.random_range(1..3));
        let line = match random.random_range(0..if elastic { 8 } else { 4 }) {
            0 | 1 => format!("move {job} {rank}:{domain}"),
            2 => format!("grow {job} east west --spread"),
            3 => format!("shrink {job} {}", DOMAINS[count]),
            choice if ranks < 5 || (choice < 6 && ranks < 7) => {
                format!("join {job} {domain}:{count}")
            }
            _ => format!("leave {job} {rank}"),
        };
        self.tell(&line);
        let outcome = self.lab.resize(&line).0;
        self.tell(&format!("  {line}: {} {}", outcome.stdout.trim(), outcome.stderr.trim()));
        assert!(outcome.code <= 4 && outcome.code != 2, "{outcome}");
        outcome.code as usize
    }

    /// One fault and its repair. Unless `deadly`, it may cost time and nothing else.
    fn strike(&self, random: &mut StdRng, deadly: bool) {
        let lab = self.lab;
        thread::sleep(Duration::from_millis(random.random_range(0..2500)));
        let time = Duration::from_millis(random.random_range(0..3000));
        let (domain, registrar) =
            (*DOMAINS.choose(random).unwrap(), *REGISTRARS.choose(random).unwrap());
        let other = DOMAINS
            .iter()
            .filter(|&&other| other != domain)
            .nth(random.random_range(0..2))
            .unwrap();
        let relays = cluster::relays(domain);
        let relay = relays.choose(random).unwrap();
        let node = format!("{domain}-{}", random.random_range(0..2));
        let outage = |hosts: &[&str]| {
            self.tell(&format!("kill the daemons of {hosts:?} for {time:?}"));
            hosts.iter().for_each(|host| lab.kill_daemon(host));
            thread::sleep(time);
            hosts.iter().for_each(|host| lab.start(host));
        };
        let pause = |host: &str| {
            self.tell(&format!("pause {host} for {time:?}"));
            cluster::pause_for(lab, host, time);
        };
        let network = |fault: String, repair: &str| {
            self.tell(&format!("{fault} for {:?}", 2 * time));
            lab.control(&fault);
            thread::sleep(2 * time);
            lab.control(repair);
        };
        match random.random_range(0..if deadly { 17 } else { 15 }) {
            0 => outage(&[relay]),
            1 => outage(&relays.each_ref().map(String::as_str)),
            2 => outage(&[registrar]),
            3 => outage(&REGISTRARS),
            4 | 5 => outage(&[&node]),
            6 => pause(relay),
            7 => pause(registrar),
            8 => pause(&node),
            9 => network(format!("cut {domain}"), "heal"),
            10 => network(format!("cut {domain} --one-way"), "heal"),
            11 => network(format!("cut {domain} {other}"), "heal"),
            12 => {
                network(format!("set --from {domain} --loss-percent 10"), "set --loss-percent 0.1")
            }
            13 => {
                self.tell(&format!("reset the connections of {node} for {time:?}"));
                cluster::filter_for(lab, &node, "reject", time);
            }
            14 => {
                self.tell(&format!("pause run for {time:?}"));
                self.witness.job.signal(Signal::TSTP);
                thread::sleep(time);
                self.witness.job.signal(Signal::CONT);
            }
            _ => self.kill_a_node(&node),
        }
    }

    /// Somebody must survive, whatever resize is under way, so three ranks must be in other domains.
    /// Home is spared, since a `shrink` may bring them all there.
    fn kill_a_node(&self, node: &str) {
        let answer = self.lab.causeway(&format!("--json epochs {}", self.name));
        let Some(epoch) =
            (answer.code == 0).then(|| answer.json().as_array_mut().unwrap().pop().unwrap())
        else {
            return;
        };
        let ranks = epoch["ranks"].as_array().unwrap();
        if ranks.iter().filter(|rank| rank["domain"] != node[..4]).count() >= 3
            && !node.starts_with("home")
        {
            self.tell(&format!("kill all of {node}"));
            self.lab.kill(node);
            self.lab.start(node);
        }
    }
}
