//! Draws faults and resizes, and applies them to a running job, several at once.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use causeway_harness::{Lab, Process, Signal};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{self, DOMAINS, REGISTRARS};

/// A keeper is the one kind of process on a node that has `keeper` as its first argument.
const KILL_A_KEEPER: &str =
    r"sh -c 'kill -KILL $(grep -lszx keepe. /proc/[0-9]*/cmdline | head -n 1 | cut -d/ -f3)'";

#[derive(Default)]
pub struct Tally {
    faults: AtomicU64,
    /// By exit status. An error is a resize that the job's state makes impossible.
    resizes: [AtomicU64; 5],
}

impl Tally {
    pub fn resizes_done(&self) -> u64 {
        self.resizes[0].load(Ordering::Relaxed)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [done, impossible, _, refused, pending] = &self.resizes;
        write!(
            f,
            "{:?} faults, resizes {done:?} done, {refused:?} refused, {pending:?} pending, {impossible:?} impossible",
            self.faults
        )
    }
}

pub struct Chaos<'a> {
    pub lab: &'a Lab,
    pub tally: &'a Tally,
    pub name: &'a str,
    pub job: &'a Process,
    /// For an elastic job, the size to stay near.
    pub elastic_ranks: Option<u32>,
    /// Whether a fault may cost more than time.
    pub deadly: bool,
    /// Whether nodes die under a job that has a snapshot to go back to.
    pub loses_nodes: bool,
    pub start: Instant,
}

impl Chaos<'_> {
    /// Returns when the job has ended or `time` has passed, with every fault repaired.
    pub fn run(&self, random: &mut StdRng, time: Duration) {
        // Each has hosts of its own, so that one never repairs what another broke.
        let actors: [fn(&Self, &mut StdRng); 4] =
            [Self::strike_links, Self::strike_control, Self::strike_nodes, Self::resize];
        thread::scope(|scope| {
            for (actor, rest_ms_max) in actors.into_iter().zip([5000, 9000, 6000, 1000]) {
                let mut random = StdRng::from_rng(random);
                scope.spawn(move || {
                    let goes_on = || self.start.elapsed() < time && self.job.is_running();
                    while goes_on() {
                        let until = Instant::now()
                            + Duration::from_millis(random.random_range(0..rest_ms_max));
                        while goes_on() && Instant::now() < until {
                            thread::sleep(Duration::from_millis(5));
                        }
                        if goes_on() {
                            actor(self, &mut random);
                        }
                    }
                });
            }
        });
    }

    /// One fault, within the time that a job takes to start.
    pub fn strike_at_once(&self, random: &mut StdRng) {
        thread::sleep(Duration::from_millis(random.random_range(0..150)));
        [Self::strike_links, Self::strike_control, Self::strike_nodes].choose(random).unwrap()(
            self, random,
        );
    }

    fn tell(&self, what: &str) {
        eprintln!("{:7.2} {what}", self.start.elapsed().as_secs_f64());
    }

    fn fault(&self, what: &str, time: Duration, strike: impl FnOnce(), repair: impl FnOnce()) {
        self.tally.faults.fetch_add(1, Ordering::Relaxed);
        self.tell(&format!("{what} for {time:?}"));
        strike();
        thread::sleep(time);
        repair();
    }

    fn outage(&self, hosts: &[&str], time: Duration) {
        let kill = || hosts.iter().for_each(|host| self.lab.kill_daemon(host));
        let start = || hosts.iter().for_each(|host| self.lab.start(host));
        self.fault(&format!("kill the daemons of {hosts:?}"), time, kill, start);
    }

    fn pause(&self, host: &str, time: Duration) {
        self.fault(
            &format!("pause {host}"),
            time,
            || self.lab.pause(host),
            || self.lab.resume(host),
        );
    }

    fn network(&self, line: &str, repair: &str, time: Duration) {
        self.fault(line, time, || drop(self.lab.control(line)), || drop(self.lab.control(repair)));
    }

    fn filter(&self, hosts: &[&str], verdict: &str, time: Duration) {
        let strike = || hosts.iter().for_each(|host| cluster::filter(self.lab, host, verdict));
        let repair = || hosts.iter().for_each(|host| cluster::unfilter(self.lab, host));
        self.fault(&format!("{verdict} the packets of {hosts:?}"), time, strike, repair);
    }

    fn strike_links(&self, random: &mut StdRng) {
        // No fault here may cost a node its place, even one that outlasts the node time-out.
        let range_ms = if random.random_bool(0.15) { 10_000..16_000 } else { 0..5000 };
        let time = Duration::from_millis(random.random_range(range_ms));
        let at = random.random_range(0..3);
        let (domain, other) = (DOMAINS[at], DOMAINS[(at + random.random_range(1..3)) % 3]);
        let relays = cluster::relays(domain);
        let relay = relays.choose(random).unwrap();
        match random.random_range(0..10) {
            0 | 1 => self.outage(&[relay], time),
            2 => self.outage(&relays.each_ref().map(String::as_str), time),
            3 => self.pause(relay, time),
            4 => self.filter(&[relay], "drop", time),
            8 => self.filter(&relays.each_ref().map(String::as_str), "drop", time),
            5 => self.network(&format!("cut {domain}"), "heal", time),
            6 => self.network(&format!("cut {domain} --one-way"), "heal", time),
            7 => self.network(&format!("cut {domain} {other}"), "heal", time),
            _ => self.network(
                &format!("set --from {domain} --loss-percent 10"),
                "set --loss-percent 0.1",
                time,
            ),
        }
    }

    fn strike_control(&self, random: &mut StdRng) {
        let time = Duration::from_millis(random.random_range(0..3000));
        let registrar = *REGISTRARS.choose(random).unwrap();
        match random.random_range(0..6) {
            0 | 1 => self.outage(&[registrar], time),
            2 => self.outage(&REGISTRARS, time),
            3 => self.pause(registrar, time),
            4 => self.filter(&[registrar], "drop", time),
            _ => self.fault(
                "pause run",
                time,
                || self.job.signal(Signal::TSTP),
                || self.job.signal(Signal::CONT),
            ),
        }
    }

    fn strike_nodes(&self, random: &mut StdRng) {
        let node = format!("{}-{}", DOMAINS.choose(random).unwrap(), random.random_range(0..2));
        let lethal = (self.deadly || self.loses_nodes)
            && random.random_bool(0.6)
            && (self.deadly || self.is_protected());
        // A lethal silence ends close to the node time-out, on one side or the other.
        let time =
            Duration::from_millis(random.random_range(if lethal { 9000..14_000 } else { 0..3000 }));
        let (lab, node) = (self.lab, &*node);
        let ranks = |signal| move || _ = lab.signal_named(node, "witness", signal);
        let kinds = match (lethal, self.deadly) {
            (false, _) => 6,
            // A rank that is killed alone ends even a job with a snapshot.
            (true, false) => 8,
            (true, true) => 11,
        };
        match random.random_range(0..kinds) {
            0 | 1 => self.outage(&[node], time),
            2 => self.pause(node, time),
            3 => self.filter(&[node], "reject", time),
            4 => self.filter(&[node], "drop", time),
            5 => self.fault(
                &format!("pause the ranks of {node}"),
                time,
                ranks("STOP"),
                ranks("CONT"),
            ),
            6 => self.fault(
                &format!("kill all of {node}"),
                time / 10,
                || lab.kill(node),
                || lab.start(node),
            ),
            7 => {
                let replace = || drop(lab.control(&format!("start {node} --wipe")));
                self.fault(
                    &format!("kill {node} and lose its disk"),
                    time / 10,
                    || lab.kill(node),
                    replace,
                );
            }
            8 => {
                let kill = || drop(lab.exec(node, KILL_A_KEEPER));
                self.fault(&format!("kill a keeper on {node}"), Duration::ZERO, kill, || {});
            }
            _ => self.fault(
                &format!("kill the ranks of {node}"),
                Duration::ZERO,
                ranks("KILL"),
                || {},
            ),
        }
    }

    /// Whether the job has made up for its last loss, and so must outlive another.
    fn is_protected(&self) -> bool {
        let ask = |command| self.lab.causeway(&format!("--json {command} {}", self.name));
        let has_copy_at_home = |status: causeway_harness::Finished| {
            status.code == 0 && !status.json()["jobs"][0]["snapshots"]["at_home"].is_null()
        };
        ask("snapshot").code == 0 && has_copy_at_home(ask("status"))
    }

    fn resize(&self, random: &mut StdRng) {
        let (job, domain) = (self.name, DOMAINS.choose(random).unwrap());
        let (choice, draw, count) =
            (random.random_range(0..8), random.random::<u32>(), random.random_range(1..3));
        let answer = self.lab.causeway(&format!("--json epochs {job}"));
        if answer.code != 0 {
            return;
        }
        let ranks = answer.json().as_array().unwrap().last().unwrap()["ranks"]
            .as_array()
            .unwrap()
            .len()
            .max(1) as u32;
        let first = draw % ranks;
        let some = format!("{first}-{}", (first + ranks / 4).min(ranks - 1));
        let line = match (choice, self.elastic_ranks) {
            (4.., Some(usual)) if ranks < usual || (choice < 6 && ranks < usual + 2) => {
                format!("join {job} {domain}:{}", count + usual as usize / 8)
            }
            (4.., Some(_)) => format!("leave {job} {some}"),
            (0 | 4, _) => format!("grow {job} east west --spread"),
            (1 | 5, _) => format!("shrink {job} {}", DOMAINS[count]),
            _ => format!("move {job} {some}:{domain}"),
        };
        self.tell(&line);
        let outcome = self.lab.resize(&line).0;
        self.tell(&format!("  {line}: {} {}", outcome.stdout.trim(), outcome.stderr.trim()));
        assert!([0, 1, 3, 4].contains(&outcome.code), "{outcome}");
        self.tally.resizes[outcome.code as usize].fetch_add(1, Ordering::Relaxed);
    }
}
