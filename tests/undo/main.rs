//! Files and standard streams through rollbacks, and consoles that are replaced.

mod detached;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use causeway_harness::{Finished, Lab, Process, compile, compile_with, repository};

const LAB: &str = "--domain home:4 --domain east:4 --rtt-ms 10 --private-files .";
const STEPS: usize = 12;

fn scribe(directory: &str, options: &str) -> String {
    let program = compile("tests/undo/programs/scribe.c");
    format!("--name {directory} --wdir {directory} {options} -n 4 {program} {STEPS}")
}

fn input(steps: std::ops::Range<usize>) -> String {
    steps.map(|step| format!("{}\n", step * step + 1)).collect()
}

/// A job whose ranks 0 and 1 are on home-0 and home-1, and 2 and 3 on east-0 and east-1.
struct Job<'a> {
    lab: &'a Lab,
    run: Process,
    step: usize,
}

impl<'a> Job<'a> {
    fn start(lab: &'a Lab) -> Self {
        std::fs::create_dir(lab.path("job")).unwrap();
        let run = lab.run(&scribe("job", "--on home:2,east:2 --snapshots 3600"));
        let mut job = Self { lab, run, step: 0 };
        job.advance(3);
        job.snapshot();
        job
    }

    fn advance(&mut self, steps: usize) {
        self.feed(&input(self.step..self.step + steps), steps);
    }

    fn feed(&mut self, lines: &str, steps: usize) {
        self.run.write_input(lines);
        self.step += steps;
        self.run.wait_for_lines(&format!("step {} ", self.step - 1), 4);
    }

    /// Takes a step in which rank 3 runs a command.
    fn command(&mut self, command: &str) {
        let line = input(self.step..self.step + 1);
        self.feed(&format!("{} !{command}\n", line.trim()), 1);
    }

    fn snapshot(&self) {
        self.lab.causeway("snapshot job").succeeded();
    }

    fn finish(mut self) -> Finished {
        self.advance(STEPS - self.step);
        let finished = self.run.wait().succeeded();
        assert_undisturbed(self.lab, &finished);
        finished
    }
}

fn tree(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in root.read_dir().unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            found.extend(
                tree(&entry.path()).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)),
            );
        }
        found.insert(name, std::fs::read(entry.path()).unwrap_or_default());
    }
    found
}

/// Requires the output and the files of the same program with no fault and no snapshot.
fn assert_undisturbed(lab: &Lab, finished: &Finished) {
    std::fs::create_dir(lab.path("reference")).unwrap();
    let reference = lab.run(&scribe("reference", "--hosts home-2"));
    reference.write_input(&input(0..STEPS));
    let by_rank = |text: &str| {
        let lines = |rank| text.lines().filter(move |line| line.contains(&format!("rank {rank}:")));
        (text.lines().count(), (0..4).flat_map(lines).map(String::from).collect::<Vec<_>>())
    };
    assert_eq!(by_rank(&finished.stdout), by_rank(&reference.wait().succeeded().stdout));
    assert_same_files(lab);
}

fn assert_same_files(lab: &Lab) {
    let [mut ours, theirs] = ["job", "reference"].map(|directory| tree(&lab.path(directory)));
    // Of the hidden directory, only what a rollback undid may stay.
    let is_kept = |name: &Path| {
        let mut parts = name.iter().map(|part| part.to_string_lossy());
        parts.next().is_some_and(|part| part.starts_with(".causeway-job-"))
            && parts.next().is_none_or(|part| part.starts_with("undone-"))
    };
    ours.retain(|name, _| !name.starts_with("outsider") && !is_kept(name));
    assert_eq!(ours.keys().collect::<Vec<_>>(), theirs.keys().collect::<Vec<_>>());
    ours.iter()
        .for_each(|(name, bytes)| assert!(*bytes == theirs[name], "{} differs", name.display()));
}

#[test]
fn files_output_and_input_go_back_with_a_lost_cloud_node_and_a_lost_home_node() {
    let lab = Lab::up(LAB);
    let mut job = Job::start(&lab);
    job.advance(3);
    lab.write("job/outsider", "stays");
    lab.kill("east-1");
    job.run.wait_for("east-1 stopped answering, so the job rolls back");
    job.advance(1);
    job.snapshot();
    job.advance(3);
    lab.kill("home-0");
    job.finish().said("home-0 stopped answering");
    assert_eq!(lab.read("job/outsider"), "stays");
}

#[test]
fn a_cloud_that_shares_the_job_s_directory_and_has_other_mounts_knows_its_files_as_home_does() {
    let lab = Lab::up(&LAB.replace("--private-files .", "--private-files /mnt"));
    let mut job = Job::start(&lab);
    job.advance(3);
    lab.kill("east-1");
    job.finish();
}

#[test]
fn a_paused_home_node_that_returns_changes_no_file() {
    let lab = Lab::up(LAB);
    let mut job = Job::start(&lab);
    job.advance(1);
    // Rank 0 has this line, and stands still before or in the middle of the step.
    job.run.write_input(&input(4..5));
    lab.pause("home-0");
    job.step += 1;
    job.advance(3);
    lab.resume("home-0");
    causeway_harness::eventually("the old rank's end", || lab.processes("home-0") == 0);
    job.finish();
}

#[test]
fn a_rollback_names_the_commands_that_it_passes_and_undoes_their_files() {
    let lab = Lab::up(LAB);
    let mut job = Job::start(&lab);
    job.command("echo once >> outsider");
    lab.kill("east-1");
    job.finish().said("rank 3 ran `sh -c echo once >> outsider");
    assert_eq!(lab.read("job/outsider"), "once\n");
}

#[test]
fn another_writer_stops_a_rollback_and_loses_nothing() {
    let lab = Lab::up(LAB);
    let mut job = Job::start(&lab);
    job.advance(2);
    lab.exec("home-login", "sh -c 'echo remark >> job/log.1.0'").succeeded();
    let log = lab.read("job/log.1.0");
    lab.kill("east-1");
    job.run.wait_for("cannot roll back");
    job.run.wait().failed().said("log.1.0 holds more than the job wrote");
    assert_eq!(lab.read("job/log.1.0"), log);
}

#[test]
fn what_fsync_confirmed_is_kept_if_the_job_fails_before_it_has_caught_up() {
    let lab = Lab::up(LAB);
    let mut job = Job::start(&lab);
    job.command(&format!("test ! -e {}", lab.path("job/outsider").display()));
    job.advance(3);
    let confirmed =
        ["checkpoint.0.0", "state.3.0"].map(|name| (name, lab.read(&format!("job/{name}"))));
    lab.write("job/outsider", "");
    lab.causeway("set job --feed job/outsider").succeeded();
    lab.kill("east-1");
    job.run.wait_for("the job runs again");
    let finished = job.run.wait().exited(2).said("rank 3, line");
    let aside = finished.stderr.lines().find_map(|line| line.split_once("files is in ")).unwrap().1;
    for (name, text) in confirmed {
        assert_eq!(std::fs::read_to_string(Path::new(aside).join(name)).unwrap(), text);
    }
}

#[test]
fn a_signal_fails_no_write_of_a_rank_that_is_watched_from_the_middle_of_its_run() {
    let lab = Lab::up("--domain home:3");
    let run = lab.run(&format!("--name job -n 1 {}", compile("tests/undo/programs/ticking.c")));
    run.wait_for("ready");
    let filters =
        || lab.exec("home-0", "sh -c 'grep -l \"^Seccomp:.2\" /proc/[0-9]*/status | wc -l'").stdout;
    let before = filters();
    lab.causeway("snapshot job").succeeded();
    assert_ne!(filters(), before, "a job is not watched until it has a snapshot");
    run.wait().succeeded().said("0 failures, interrupted 1, hidden 1");
}

#[test]
fn fortran_units_and_netcdf_4_files_go_back_while_they_are_open() {
    let lab = Lab::up(LAB);
    let part = repository().join("tests/undo/programs/history.c");
    let program =
        compile_with("tests/undo/programs/history.f90", &[part.to_str().unwrap(), "-lnetcdf"]);
    let start = |name: &str, options: &str| {
        std::fs::create_dir(lab.path(name)).unwrap();
        lab.run(&format!("--name {name} --wdir {name} {options} -n 4 {program}"))
    };
    let mut job =
        Job { lab: &lab, run: start("job", "--on home:2,east:2 --snapshots 3600"), step: 0 };
    job.advance(3);
    job.snapshot();
    job.advance(3);
    lab.kill("east-1");
    job.advance(2);
    lab.kill("home-1");
    job.advance(2);
    assert_eq!(job.run.wait().succeeded().stdout.lines().count(), 40);

    let reference = start("reference", "--hosts home-2");
    reference.write_input(&input(0..10));
    reference.wait().succeeded();
    assert_same_files(&lab);
}

#[test]
fn ranks_see_nothing_of_the_journal_and_get_their_removed_working_directories_back() {
    let lab = Lab::up(LAB);
    std::fs::create_dir(lab.path("job")).unwrap();
    let program = compile("tests/undo/programs/tidy.c");
    let options = "--name job --wdir job --on home:2,east:2 --snapshots 3600 -n 4";
    let run = lab.run(&format!("{options} {program}"));
    run.wait_for_lines("step 0 ", 4);
    // While these are open, no new directory can have their inode numbers.
    let _held = ["work.0", "work.0/inner", "work.3/inner"]
        .map(|name| std::fs::File::open(lab.path(format!("job/{name}"))).unwrap());
    lab.causeway("snapshot job").succeeded();
    run.write_input("\n");
    run.wait_for_lines("step 1 ", 4);
    lab.kill("home-1");
    run.wait_for("the job runs again");
    run.write_input("\n");
    assert_eq!(run.wait().succeeded().stdout.lines().count(), 8);
}

/// Has `drafts.c` publish its files after a snapshot.
fn publish_drafts(lab: &Lab) -> Process {
    std::fs::create_dir(lab.path("job")).unwrap();
    (0..4).for_each(|rank| lab.write(&format!("job/count.{rank}"), "0"));
    let program = compile("tests/undo/programs/drafts.c");
    let options = "--name job --wdir job --on home:2,east:2 --snapshots 3600 -n 4";
    // Home's ranks store to these through mappings.
    let feeds = "--feed job/count.0 --feed job/count.1";
    let run = lab.run(&format!("{options} {feeds} {program}"));
    run.wait_for_lines("step 0 ", 4);
    lab.causeway("snapshot job").succeeded();
    run.write_input("\n");
    run.wait_for_lines("step 1 ", 4);
    run
}

#[test]
fn ranks_go_on_with_the_copies_of_their_archived_and_mapped_files() {
    let lab = Lab::up(LAB);
    let run = publish_drafts(&lab);
    lab.exec("home-login", "sh -c 'mkdir archive; mv job/year.* archive'").succeeded();
    lab.kill("home-1");
    run.wait_for("the job runs again");
    run.write_input("\n");
    run.wait().succeeded();
    for rank in 0..4 {
        let read = |name: &str| lab.read(&format!("{name}.{rank}"));
        let year = "winter\nsummer\n";
        assert_eq!(["job/count", "job/year", "archive/year"].map(read), ["1", year, year]);
    }
}

#[test]
fn a_job_whose_finished_file_was_compressed_takes_a_snapshot_and_outlives_a_node() {
    let lab = Lab::up(LAB);
    let run = publish_drafts(&lab);
    lab.exec("home-login", "gzip job/count.0").succeeded();
    let warning = run.wait_for("count.0 has been moved, removed or replaced");
    let spoilt = warning.split("snapshot than ").nth(1).unwrap().split(' ').next().unwrap();
    run.wait_until("a newer snapshot is safe", || {
        let status = lab.causeway("status job").succeeded().stdout;
        status.contains(" is safe") && !status.contains(&format!("snapshot {spoilt} is safe"))
    });
    lab.kill("home-1");
    run.wait_for("the job runs again");
    run.write_input("\n");
    run.wait().succeeded();
    assert_eq!(lab.exec("home-login", "zcat job/count.0.gz").succeeded().stdout, "1");
}

/// Each of an arrival's directories in /tmp is a mount, so its removed files are kept in an annex.
#[test]
fn a_cloud_that_shares_a_store_but_not_its_annex_does_not_fail_the_job() {
    let lab = Lab::up("--domain home:2 --domain east:1 --relays 1 --rtt-ms 4 --private-files .");
    std::fs::create_dir(lab.path("../logs")).unwrap();
    lab.write("old", "text");
    let shell = compile("tests/bugs/programs/shell.c");
    let job = lab.run(&format!(
        "--name j --snapshots 3600 --wdir ../logs --files . --hosts home-0,east-0 -n 2 {shell}"
    ));
    let step = |number: usize, line: &str| {
        job.write_input(&format!("{line}\n"));
        job.wait_for(&format!("step {number} done"));
    };
    step(1, "echo text > ../logs/$RANK");
    lab.resize("move j 0:home-1").done();
    lab.causeway("snapshot j").succeeded();
    step(
        2,
        "rm -f ../work/old; ln ../logs/$RANK ../logs/again.$RANK; stat -c 'links %h' ../logs/$RANK",
    );
    let names = lab.path("").read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert!(Vec::from_iter(names).iter().any(|name| name.to_string_lossy().ends_with("-annex")));
    job.close_input();
    assert_eq!(job.wait().succeeded().stdout.matches("links 2").count(), 2);
}
