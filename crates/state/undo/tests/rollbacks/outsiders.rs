//! Whatever another process does to the job's files, a rollback and its replay end as an undisturbed run does, or the
//! rollback is refused and changes nothing.

use std::fs::{self, File};
use std::io::Read;

use causeway_wire::SnapshotId;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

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

#[test]
fn a_replay_ends_as_an_undisturbed_run_does_whatever_an_outsider_has_done() {
    for seed in 0..40 {
        let (mut random, mut job, mut steps) =
            (StdRng::seed_from_u64(seed), Job::new(SETUP), STEPS);
        steps.shuffle(&mut random);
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

        let (mut story, mut readers) = (format!("seed {seed}: {writers:?}"), Vec::new());
        for (_, name) in &steps[1..6] {
            if random.random_bool(0.5) {
                readers.push((File::open(job.at(name)).unwrap(), fs::read(job.at(name)).unwrap()));
            }
            if random.random_bool(0.7) {
                let deed = format!("set {name}; {}", ARCHIVING.choose(&mut random).unwrap());
                job.outside(&deed);
                story += &format!("\n{deed}");
            }
        }
        let meddling = MEDDLING.choose(&mut random).filter(|_| seed % 4 == 0);
        meddling.inspect(|deed| job.outside(&format!("set {}; {deed}", steps[0].1)));
        let undisturbed = job.tree();

        if let Err(cause) = job.roll_back(1) {
            assert!(meddling.is_some(), "{story}\n{cause}");
            assert_eq!(job.tree(), undisturbed, "{story}");
            continue;
        }
        for script in &writers {
            assert!(!job.journal.has_caught_up().unwrap(), "{story}");
            assert_eq!(job.run(script), [], "{story}");
        }
        assert!(job.journal.has_caught_up().unwrap(), "{story}");
        let mut replayed = job.tree();
        // The replay makes again what was archived.
        replayed.retain(|path, _| {
            undisturbed.contains_key(path) || steps.iter().all(|it| job.at(it.1) != *path)
        });
        assert_eq!(replayed, undisturbed, "{story}\n{meddling:?}");
        for (mut file, wanted) in readers {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).unwrap();
            assert_eq!(bytes, wanted, "{story}");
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
