//! A rollback takes back the worlds that were spawned since its snapshot, and brings finished ones back.

use std::fs;

use causeway_harness::{Lab, Process, compile};

use crate::lab;

const PROGRAM: &str = "tests/recovery/programs/brood.c";
const PLACES: &str = "--on home:1,east:1 -n 2";

/// A job of `programs/brood.c`, whose only snapshot has its first spawned world, which is in east.
struct Brood<'a> {
    lab: &'a Lab,
    job: Process,
    worlds: usize,
}

impl<'a> Brood<'a> {
    fn start(lab: &'a Lab) -> Self {
        fs::create_dir(lab.path("out")).unwrap();
        let options = "--name job --history history --snapshots 1000";
        let feeds = "--feed out/turn-1 --feed out/turn-2 --feed out/hold";
        let job = lab.run(&format!("{options} {feeds} {PLACES} {} out", compile(PROGRAM)));
        job.wait_for("step ");
        lab.causeway("snapshot job").succeeded();
        Self { lab, job, worlds: 1 }
    }

    /// Lets the spawned world finish, and the next be spawned.
    fn turn(&mut self) {
        self.lab.write(&format!("out/turn-{}", self.worlds), "");
        self.worlds += 1;
    }

    fn wait_for_children(&self) {
        self.job.wait_for_lines(&format!("of world {} begins", self.worlds), 2);
        self.job.wait_for_more("step ", 3);
    }

    fn count_epochs(&self, change: &str) -> usize {
        let epochs = self.lab.causeway("--json epochs job").succeeded().json();
        epochs.as_array().unwrap().iter().filter(|epoch| epoch["change"] == change).count()
    }

    /// The nodes of east that have a rank. The first is a parent's.
    fn nodes_in_east(&self) -> Vec<String> {
        let seats = self.lab.seats("job").into_iter();
        seats.filter(|seat| seat.domain == "east").map(|seat| seat.node).collect()
    }

    /// The node that gets the next child at home, unless it is silent by then.
    fn idle_node_at_home(&self) -> String {
        let used = self.lab.seats("job");
        let mut nodes = (0..3).map(|number| format!("home-{number}"));
        nodes.find(|node| used.iter().all(|seat| seat.node != *node)).unwrap()
    }

    /// Ends the job, and requires the output and files of an undisturbed run.
    #[track_caller]
    fn finish(self) {
        let lab = self.lab;
        self.wait_for_children();
        lab.write("out/stop", "");
        let ending = self.job.wait().succeeded();
        lab.check("history");

        fs::create_dir(lab.path("calm")).unwrap();
        lab.write("calm/turns", &lab.read("out/turns"));
        let steps = ending.stdout.matches("step ").count();
        let calm = lab.run(&format!("--snapshots off -n 2 {} calm {steps}", compile(PROGRAM)));
        let calm = calm.wait().succeeded();
        let sorted = |output: &str| {
            let mut lines = Vec::from_iter(output.lines().map(str::to_owned));
            lines.sort();
            lines
        };
        assert!(sorted(&calm.stdout) == sorted(&ending.stdout), "the output differs: {ending}");
        for file in fs::read_dir(lab.path("calm")).unwrap() {
            let name = file.unwrap().file_name().into_string().unwrap();
            let [ours, calm] = ["out", "calm"].map(|run| lab.read(&format!("{run}/{name}")));
            assert!(ours == calm, "{name} differs");
        }
        lab.assert_daemons_survived();
    }
}

#[test]
fn a_rollback_goes_back_over_spawns_and_ends_of_worlds() {
    let lab = lab();
    let mut brood = Brood::start(&lab);
    // It has a child of the first world, which must return elsewhere.
    let first_childs = brood.nodes_in_east().pop().unwrap();
    let parents = brood.nodes_in_east().remove(0);
    for _ in 0..2 {
        brood.turn();
        brood.wait_for_children();
    }
    brood.job.wait_until("two worlds have left", || brood.count_epochs("leave") == 2);
    [first_childs, parents].iter().for_each(|node| lab.kill(node));
    brood.job.wait_until("two spawns are repeated", || brood.count_epochs("spawn") >= 5);
    brood.job.wait_for("the job runs again");
    brood.finish();
}

/// A prompt spawn counts on the node, and is rolled back. A slow one finds it silent, and goes elsewhere.
#[test]
fn a_spawn_outlives_the_node_that_was_to_start_its_children() {
    let lab = lab();
    let mut brood = Brood::start(&lab);
    lab.pause(&brood.idle_node_at_home());
    brood.turn();
    brood.finish();
}

#[test]
fn a_spawn_is_rolled_back_if_a_node_is_lost_while_its_child_starts() {
    let lab = lab();
    let mut brood = Brood::start(&lab);
    let node = brood.idle_node_at_home();
    lab.write("out/hold", "");
    brood.turn();
    brood.job.wait_until("a child is on the node", || lab.signal_named(&node, "brood", "0"));
    lab.pause(&node);
    fs::remove_file(lab.path("out/hold")).unwrap();
    brood.job.wait_for("the job runs again");
    brood.finish();
}
