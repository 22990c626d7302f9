//! Ranks run on once they are copied, ahead of their snapshot's mark, and the job can go back to that snapshot.

use std::fs;

use causeway_harness::{Finished, Lab, Process, Signal, compile, eventually};

/// As in `programs/ahead.c`.
const STEPS_A_RECORD: usize = 200;

/// A pair of ranks at home and one in a cloud, which is far enough to keep the mark waiting.
struct Pairs {
    job: Process,
    lab: Lab,
}

impl Pairs {
    fn lab() -> Lab {
        let lab = Lab::up_for_faults(
            "--domain home:3 --domain east:3 --relays 1 --registrars 1 --rtt-ms 300 --private-files .",
        );
        fs::create_dir(lab.path("out")).unwrap();
        lab.write("input", "A");
        lab.write("wrapper", r#""$@"; exit"#);
        lab
    }

    fn start(wrapper: &str, habits: &str) -> Self {
        Self::start_in(Self::lab(), wrapper, &format!("{habits} input"))
    }

    fn start_in(lab: Lab, wrapper: &str, arguments: &str) -> Self {
        let program = compile("tests/recovery/programs/ahead.c");
        let options = "--name job --snapshots 1000 --on home:2,east:2 -n 4";
        let job = lab.run(&format!("{options} {wrapper} {program} out {arguments}"));
        let pairs = Self { job, lab };
        pairs.progress();
        eventually("a snapshot is safe", || pairs.snapshot().code == 0);
        pairs
    }

    fn progress(&self) {
        self.job.wait_for_more("pair 0 ", 3);
        self.job.wait_for_more("pair 1 ", 3);
    }

    fn snapshot(&self) -> Finished {
        self.lab.causeway("snapshot job")
    }

    fn node_of(&self, rank: usize) -> String {
        self.lab.seats("job")[rank].node.clone()
    }

    /// Takes snapshots until this rank has run ahead of one. Its node runs `command` in that moment.
    fn runs_ahead(&self, rank: usize, command: &str) -> Finished {
        let wait = "until grep -qsx ahead-of-mark /proc/[0-9]*/comm; do sleep 0.02; done";
        let watcher = self.lab.spawn(&self.node_of(rank), &format!("sh -c '{wait}; {command}'"));
        let mut last = None;
        eventually(&format!("rank {rank} has run ahead"), || {
            last = Some(self.snapshot());
            !watcher.is_running()
        });
        watcher.wait().succeeded();
        last.unwrap()
    }

    /// Says whether the job runs on without the node of this rank.
    fn outlives(&self, rank: usize) -> bool {
        let rollbacks = || self.job.stderr().matches("runs again").count();
        let before = rollbacks();
        self.lab.kill(&self.node_of(rank));
        eventually("the job runs again or ends", || rollbacks() > before || !self.job.is_running());
        rollbacks() > before
    }

    /// Requires that each line follows from the one before. Returns each pair's states.
    fn states(output: &str) -> [Vec<u64>; 2] {
        let mut states = [vec![], vec![]];
        for line in output.lines() {
            let numbers = Vec::from_iter(line.split(' ').skip(1).map(|it| it.parse().unwrap()));
            let [pair, step, sum, state]: [u64; 4] = numbers.try_into().unwrap();
            let states = &mut states[pair as usize];
            let value = sum.wrapping_add(states.last().copied().unwrap_or(0));
            let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            states.push(value ^ value >> 29);
            assert_eq!((states.len() as u64, states.last()), (step, Some(&state)), "{line}");
        }
        states
    }

    /// A stop that comes before a replay has caught up would count as a changed input.
    fn finish(&self) -> [Vec<u64>; 2] {
        self.progress();
        eventually("a snapshot is safe", || self.snapshot().code == 0);
        self.lab.write("out/stop", "");
        let ending = self.job.wait().succeeded();
        self.lab.assert_daemons_survived();
        Self::states(&ending.stdout)
    }

    /// After a change to this input, `run` names it. The job stops, unless a later snapshot has come first.
    fn never_goes_back_past(&self, input: &str) {
        let cause = format!("{input} has been made, changed");
        if self.outlives(1) {
            self.job.wait_for(&cause);
            self.finish();
        } else {
            Self::states(&self.job.wait().failed().said(&cause).stdout);
        }
    }
}

#[test]
fn wrapped_ranks_with_open_inputs_and_locked_output_run_ahead_and_go_back() {
    let pairs = Pairs::start("sh wrapper", "uo");
    for rank in [0, 2] {
        pairs.runs_ahead(rank, "true").succeeded();
        assert!(pairs.outlives(rank + 1), "{}", pairs.job.stderr());
        pairs.progress();
    }
    let states = pairs.finish();
    for rank in 0..4 {
        let records = states[rank / 2].iter().skip(STEPS_A_RECORD - 1).step_by(STEPS_A_RECORD);
        let file = fs::read(pairs.lab.path(format!("out/{rank}"))).unwrap();
        assert_eq!(file[8..], Vec::from_iter(records.flat_map(|state| state.to_ne_bytes())));
    }
}

fn changes_an_input_before_the_mark(habits: &str) {
    let pairs = Pairs::start("", habits);
    pairs.runs_ahead(0, "printf B 1<>input");
    pairs.never_goes_back_past("input");
}

#[test]
fn a_change_before_the_mark_counts_for_an_input_that_is_open() {
    changes_an_input_before_the_mark("-");
}

#[test]
fn a_change_before_the_mark_counts_for_an_input_that_is_open_for_writing() {
    changes_an_input_before_the_mark("u");
}

#[test]
fn a_change_before_the_mark_counts_for_an_input_that_is_mapped() {
    changes_an_input_before_the_mark("m");
}

#[test]
fn a_change_before_the_mark_counts_for_a_nodes_system_file() {
    let (lab, input) = (Pairs::lab(), "/usr/src/input");
    for node in ["home-0", "home-1", "home-2"] {
        lab.exec(node, &format!("sh -c 'mount -t tmpfs own /usr/src && echo A >{input}'"))
            .succeeded();
    }
    let pairs = Pairs::start_in(lab, "", &format!("- {input}"));
    pairs.runs_ahead(0, &format!("printf B 1<>{input}"));
    pairs.never_goes_back_past(input);
}

#[test]
fn a_rank_that_runs_ahead_keeps_its_lock_until_the_mark() {
    let pairs = Pairs::start("", "oc");
    pairs.job.signal(Signal::USR1);
    pairs.runs_ahead(0, "true").succeeded();
    assert!(pairs.outlives(1), "{}", pairs.job.stderr());
    pairs.finish();
}

#[test]
fn a_lock_that_ends_by_a_raw_call_before_the_mark_costs_that_snapshot() {
    let pairs = Pairs::start("", "or");
    pairs.job.signal(Signal::USR1);
    pairs.runs_ahead(0, "true").failed().said("has closed a locked file before the mark");
    pairs.finish();
}
