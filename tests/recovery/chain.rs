//! A job of `programs/chain.c`, judged against an undisturbed run of as many steps.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, thread};

use causeway_harness::{Finished, Lab, Process, compile, eventually};
use serde_json::Value;

pub struct Chain<'a> {
    lab: &'a Lab,
    ranks: usize,
    megabytes: u32,
    pub job: Process,
    /// What the commands before a `resume` have printed.
    earlier_output: String,
    /// The furthest step in rank 0's file, where held lines cannot show it.
    furthest_step: Option<Arc<AtomicUsize>>,
}

fn follow_steps(lab: &Lab) -> Arc<AtomicUsize> {
    let furthest = Arc::new(AtomicUsize::new(0));
    let (wanted, path) = (Arc::downgrade(&furthest), lab.path("out/0"));
    thread::spawn(move || {
        while let Some(furthest) = wanted.upgrade() {
            let steps = fs::read_to_string(&path).unwrap_or_default().lines().count();
            furthest.fetch_max(steps, Relaxed);
            thread::sleep(Duration::from_millis(10));
        }
    });
    furthest
}

impl<'a> Chain<'a> {
    /// Starts the job named `job`, and waits for its first step.
    pub fn start(lab: &'a Lab, options: &str, ranks: usize) -> Self {
        Self::with_memory(lab, options, ranks, 2)
    }

    pub fn with_memory(lab: &'a Lab, options: &str, ranks: usize, megabytes: u32) -> Self {
        let program = compile("tests/recovery/programs/chain.c");
        fs::create_dir(lab.path("out")).unwrap();
        let job = lab.run(&format!("--name job {options} -n {ranks} {program} out {megabytes}"));
        let furthest_step = lab.has_defaults().then(|| follow_steps(lab));
        match &furthest_step {
            Some(step) => job.wait_until("a step", || step.load(Relaxed) > 0),
            None => _ = job.wait_for("step "),
        }
        Self { lab, ranks, megabytes, job, earlier_output: String::new(), furthest_step }
    }

    #[track_caller]
    pub fn progresses(&self) {
        let Some(step) = &self.furthest_step else {
            self.job.wait_for_more("step ", 3);
            return;
        };
        let goal = step.load(Relaxed) + 3;
        self.job.wait_until("new steps", || step.load(Relaxed) >= goal);
    }

    /// Waits until the job is kept, and returns its directory.
    #[track_caller]
    pub fn is_kept(&mut self) -> String {
        let ending = self.job.wait().exited(75);
        self.earlier_output += &ending.stdout;
        let advice = ending.stderr.split_once("causeway resume ").expect("it names a directory").1;
        advice.split_whitespace().next().unwrap().into()
    }

    #[track_caller]
    pub fn resume(&mut self, arguments: &str) {
        self.job = self.lab.spawn_causeway(&format!("resume {arguments}"));
        self.job.wait_for("the job runs again");
    }

    pub fn status(&self) -> Value {
        self.lab.causeway("--json status job").succeeded().json()["jobs"][0].take()
    }

    /// Waits until there is a safe snapshot, at home too, and the job has gone past it.
    #[track_caller]
    pub fn is_protected(&self) {
        eventually("home has a snapshot", || !self.status()["snapshots"]["at_home"].is_null());
        self.progresses();
    }

    pub fn rollbacks(&self) -> usize {
        let epochs = self.lab.causeway("--json epochs job").succeeded().json();
        epochs.as_array().unwrap().iter().filter(|epoch| epoch["change"] == "rollback").count()
    }

    /// Waits until the job has made new steps with no rank on these nodes.
    #[track_caller]
    pub fn goes_on_without(&self, nodes: &[&str]) {
        self.job.wait_until("a rollback", || {
            self.lab.seats("job").iter().all(|seat| !nodes.contains(&seat.node.as_str()))
        });
        self.progresses();
    }

    /// Ends the job, and requires the output and files of an undisturbed run.
    #[track_caller]
    pub fn finish(self) -> Finished {
        self.lab.write("out/stop", "");
        let ending = self.job.wait().succeeded();
        let (program, ranks) = (compile("tests/recovery/programs/chain.c"), self.ranks);
        let megabytes = self.megabytes;
        let output = self.earlier_output + &ending.stdout;
        let steps = output.lines().count();
        fs::create_dir(self.lab.path("calm")).unwrap();
        let calm =
            self.lab.run(&format!("--snapshots off -n {ranks} {program} calm {megabytes} {steps}"));
        assert!(calm.wait().succeeded().stdout == output, "the output differs: {ending}");
        for rank in 0..ranks {
            let [ours, calm] = ["out", "calm"].map(|run| self.lab.read(&format!("{run}/{rank}")));
            assert!(ours == calm, "the file of rank {rank} differs");
        }
        self.lab.assert_daemons_survived();
        ending
    }
}
