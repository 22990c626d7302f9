//! Runs the commands of docs/how-to/pay.md, in their order and on their hosts.
//!
//! The lab's agents stand in for those that Slurm would start, a script for the cloud's command line,
//! and a server on loopback for its metadata service.

use std::collections::BTreeSet;

use causeway_harness::{Finished, Lab, Process, example, repository};

use crate::fleet::cloud_script;
use crate::spot::{MOCK, give_notice, start_mock};
use crate::{add_to_cluster_file, live, nodes, outside, stop_east, write_script};

struct Page<'a> {
    lab: &'a Lab,
    /// Each line of the form `HOST$ COMMAND`.
    commands: std::vec::IntoIter<(String, String)>,
}

impl<'a> Page<'a> {
    /// Also adds the page's table to the cluster file.
    fn open(lab: &'a Lab) -> Self {
        let text = std::fs::read_to_string(repository().join("docs/how-to/pay.md")).unwrap();
        let text = text.replace("/usr/local/bin/", outside(lab, "").to_str().unwrap());
        let text =
            text.replace("/usr/share/causeway", repository().join("packaging").to_str().unwrap());
        let (_, table) = text.split_once("```toml\n").unwrap();
        add_to_cluster_file(lab, table.split_once("```").unwrap().0);
        let prompted = text.lines().filter_map(|line| line.split_once("$ "));
        let commands =
            prompted.map(|(host, line)| (host.replace("login", "home-login"), line.into()));
        Self { lab, commands: Vec::from_iter(commands).into_iter() }
    }

    /// Starts the next command, which must be the one that the test expects.
    #[track_caller]
    fn start(&mut self, expected: &str) -> Process {
        let (host, mut line) = self.commands.next().expect("the page has another command");
        assert!(line.contains(expected), "the page goes on with {line:?}");
        if line.contains("watch-spot") {
            line = format!("{line} {MOCK}");
        }
        let stand_ins = outside(self.lab, "");
        self.lab.spawn(&host, &format!("sh -c 'PATH={}:$PATH; exec {line}'", stand_ins.display()))
    }

    #[track_caller]
    fn run(&mut self, expected: &str) -> Finished {
        self.start(expected).wait().succeeded()
    }
}

#[test]
fn the_operators_day_goes_as_its_page_says() {
    // With more nodes than the machine has cores, each offers one.
    let east = causeway_harness::processors().max(6);
    let lab =
        Lab::up(&format!("--domain home:3 --domain east:{east} --rtt-ms 20 --private-files ."));
    stop_east(&lab);
    let model = format!("{} --groups 8 --work 20", example("patterns"));
    write_script(&lab.path("model"), &format!("exec {model} --stop-file stop"));
    // The offer stops a drained node at once, and would cut its watcher short. So the cloud waits for that.
    let watching = outside(&lab, "watching");
    let wait =
        format!("while [ \"$1\" = down ] && [ -e {} ]; do sleep 0.05; done", watching.display());
    write_script(&outside(&lab, "east-nodes"), &format!("{wait}\n{}", cloud_script(&lab)));
    write_script(&outside(&lab, "sbatch"), r#"shift 2; SLURM_JOB_ID=1 exec bash "$@""#);
    write_script(&outside(&lab, "srun"), "exec sleep 900");
    write_script(&outside(&lab, "scontrol"), "echo home-0; echo home-1");
    write_script(&outside(&lab, "squeue"), "true");
    let mut page = Page::open(&lab);

    page.run("doctor").said("east has commands for 6 nodes");
    let job = page.start("sbatch");
    job.wait_for("step 2");
    page.run("--dry-run").said("starts ");
    assert_eq!(live(&lab, "east"), [""; 0]);
    page.run("grow").said("done: epoch 1");
    let used = BTreeSet::from_iter(
        nodes(&lab, "model").into_iter().filter(|node| node.starts_with("east")),
    );
    assert_eq!(BTreeSet::from_iter(live(&lab, "east")), used);

    let _mock = start_mock(&lab, "east-1");
    let watcher = page.start("watch-spot");
    std::fs::write(&watching, "").unwrap();
    give_notice(&lab, "east-1");
    watcher.wait_for("free to switch off: east-1");
    std::fs::remove_file(watching).unwrap();
    let is_replaced = |node| {
        job.stderr().contains(&format!("starting 1 node ({node})")) && live(&lab, "east").len() == 6
    };
    job.wait_until("east-1 is stopped and started afresh", || is_replaced("east-1"));
    job.wait_for_more("step", 2);

    lab.kill("east-0");
    job.wait_until("east-0 is replaced", || is_replaced("east-0"));
    job.wait_for_more("step", 2);
    page.run("epochs").said("rollback");

    page.run("shrink").said("stopped: east-0 east-1 east-2");
    page.run("causeway stop");
    assert_eq!(live(&lab, "east"), [""; 0]);
    assert!(nodes(&lab, "model").iter().all(|node| node == "home-0" || node == "home-1"));
    job.wait_for_more("step", 2);
    lab.write("stop", "");
    let ending = job.wait_for(": ok steps");
    job.wait().succeeded();
    let steps = ending.split(' ').nth(3).expect("the last line counts the steps");
    lab.run(&format!("-n 8 {model} --steps {steps}")).wait().succeeded().said(&ending);

    let report =
        page.run("report").said(": east-0 stopped answering; ").said("ended with status 0");
    println!("{}", report.stdout);
    let total = page.run("report model --json").json()["total"].clone();
    assert_eq!(total["recoveries"], 1);
    for key in ["cost", "undone_seconds", "stall_seconds", "snapshots", "wide_area_bytes"] {
        assert!(total[key].as_f64() > Some(0.0), "{key} in {total}");
    }
    assert_eq!(page.commands.next(), None);
}
