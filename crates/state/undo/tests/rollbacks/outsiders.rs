//! Whatever another process does to the job's files, a rollback and its replay end as an undisturbed run does, or the
//! rollback is refused and changes nothing.

use std::fs::{self, File};
use std::io::Read;
use std::process::Command;

use causeway_wire::SnapshotId;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::fs::Mode;

use crate::job::Job;

const SETUP: &str = "mkdir -p archive current/sub work; for name in log state restart draft current/sub/a work/a; do seq 9 > $name; done";

/// What a model does in a day, and the file that each step finishes.
const STEPS: [(&str, &str); 9] = [
    ("echo day >> log", "log"),
    ("echo new 1<> state", "state"),
    ("mv restart previous; echo new > restart", "previous"),
    ("echo end >> draft; mv draft year", "year"),
    ("echo field > field", "field"),
    ("mkdir -p month/day; echo field > month/day/a; chmod 750 month", "month/day/a"),
    ("mv current last; mkdir current", "last/sub/a"),
    ("mkdir next; echo field > next/a; mv next done", "done/a"),
    ("rm work/a; rmdir work; mkdir -m 700 work; echo field > work/b", "work/b"),
];

/// Each gets a finished file as `$1`.
const ARCHIVING: [&str; 6] = [
    "mv $1 archive/${1//\\//-}",
    "ln $1 archive/${1//\\//-}",
    "cp $1 archive/${1//\\//-}; rm $1",
    "gzip -fn $1",
    "echo mine > $1.notes",
    "mkdir $1.plots; echo mine > $1.plots/a; chown -R 12:34 $1.plots; true",
];
const MEDDLING: [&str; 3] = ["echo mine >> $1", "echo mine > new; mv new $1", "chmod 600 $1"];

/// Set where the job and its console have no privilege over files, and share a group with a colleague.
const AS_USER: &str = "CAUSEWAY_TEST_AS_USER";

/// Who may lack the right.
fn by_colleague(deed: &str) -> String {
    format!("setpriv --reuid 61009 bash -c '{deed}; true'")
}

#[test]
fn so_it_does_for_a_user_whose_outsider_is_a_colleague() {
    // Otherwise the test below has no privilege already, and there can be no colleague.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let switching = "+setuid,+setgid";
    let run = Command::new("setpriv")
        .args(["--reuid=61001", "--regid=61010", "--clear-groups"])
        .args(["--inh-caps", switching, "--ambient-caps", switching])
        // The user may not reach this program by its path.
        .args(["/proc/self/fd/0", "a_replay_ends_as_an_undisturbed_run_does"])
        .stdin(File::open("/proc/self/exe").unwrap())
        .envs([(AS_USER, "1"), ("TMPDIR", "/tmp")])
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned();
    assert!(text.contains("ok. 1 passed"), "{text}");
}

#[test]
fn a_replay_ends_as_an_undisturbed_run_does_whatever_an_outsider_has_done() {
    let has_colleague = std::env::var_os(AS_USER).is_some();
    if has_colleague {
        rustix::process::umask(Mode::WOTH);
    }
    for seed in if has_colleague { 40..60 } else { 0..40 } {
        let (mut random, mut job, mut steps) =
            (StdRng::seed_from_u64(seed), Job::new(SETUP), STEPS);
        steps.shuffle(&mut random);
        job.outside("chmod 775 .");
        let writers = Vec::from_iter(
            steps[..6].chunks(3).map(|it| Vec::from_iter(it.iter().map(|it| it.0)).join("; ")),
        );
        assert_eq!(job.run(&writers[0]), []);
        if seed % 3 > 0 {
            job.mark(2);
        }
        assert_eq!(job.run(&writers[1]), []);
        if seed % 3 > 1 {
            job.mark(3);
            job.journal.keep_only(&[1, 3].map(SnapshotId).into()).unwrap();
        }
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into(), "seed {seed}");

        let (mut file_trail, mut readers) = (format!("seed {seed}: {writers:?}"), Vec::new());
        for (_, name) in &steps[1..6] {
            if random.random_bool(0.5) {
                readers.push((File::open(job.at(name)).unwrap(), fs::read(job.at(name)).unwrap()));
            }
            if random.random_bool(0.7) {
                let deed = format!("set {name}; {}", ARCHIVING.choose(&mut random).unwrap());
                let deed =
                    if has_colleague && random.random() { by_colleague(&deed) } else { deed };
                job.outside(&deed);
                file_trail += &format!("\n{deed}");
            }
        }
        let meddling = MEDDLING.choose(&mut random).filter(|_| seed % 4 == 0);
        if let Some(deed) = meddling.map(|deed| format!("set {}; {deed}", steps[0].1)) {
            job.outside(&if has_colleague { by_colleague(&deed) } else { deed });
        }
        let undisturbed = job.tree();

        if let Err(cause) = job.roll_back(1) {
            assert!(meddling.is_some(), "{file_trail}\n{cause}");
            assert_eq!(job.tree(), undisturbed, "{file_trail}");
            continue;
        }
        for script in &writers {
            assert!(!job.journal.has_caught_up().unwrap(), "{file_trail}");
            assert_eq!(job.run(script), [], "{file_trail}");
        }
        assert!(job.journal.has_caught_up().unwrap(), "{file_trail}");
        let mut replayed = job.tree();
        // The replay makes again what was archived.
        replayed.retain(|path, _| {
            undisturbed.contains_key(path) || steps.iter().all(|it| job.at(it.1) != *path)
        });
        assert_eq!(replayed, undisturbed, "{file_trail}\n{meddling:?}");
        for (mut file, wanted) in readers {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).unwrap();
            assert_eq!(bytes, wanted, "{file_trail}");
        }
    }
}

#[test]
fn a_process_that_has_a_new_file_open_for_writing_stops_the_rollback_until_it_closes_that() {
    let mut job = Job::new("echo 1 > older");
    job.run("echo 2 >> older; echo 2 > new");
    let [older, new] =
        ["older", "new"].map(|name| File::options().append(true).open(job.at(name)).unwrap());
    assert!(job.roll_back(1).unwrap_err().contains("/new open for writing"));
    drop(new);
    job.roll_back(1).unwrap();
    std::io::Write::write_all(&mut &older, b"mine\n").unwrap();
    assert_eq!(fs::read_to_string(job.at("older")).unwrap(), "1\nmine\n");
}

#[test]
fn a_file_in_one_of_several_directories_of_one_name_stops_the_rollback() {
    let mut job = Job::new("true");
    job.run("mkdir day; rm -r day; mkdir day");
    job.outside("echo mine > day/notes");
    assert!(job.roll_back(1).unwrap_err().contains("/day/notes has been put"));
}

#[test]
fn another_processs_chmod_comes_back_once_the_replay_has_caught_up() {
    let (mut job, script) = (Job::new("true"), "umask 77; mkdir day; echo 1 | tee a > day/b");
    job.run(script);
    job.outside("chmod a-w a; chmod -R g+rX day");
    let undisturbed = job.tree();
    (0..2).for_each(|_| job.roll_back(1).unwrap());
    job.run(script);
    job.journal.end_replay(job.timeline).unwrap();
    assert_eq!(job.tree(), undisturbed);
}
