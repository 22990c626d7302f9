//! Each kind of change goes back.

use std::collections::{BTreeMap, BTreeSet};

use causeway_undo::Refusal;
use causeway_wire::{SnapshotId, Timeline};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::job::{Job, SETUP};

fn random_script(random: &mut StdRng) -> String {
    let names = ["a", "b", "c", "d", "l", "n", "d/a", "d/e", "d/e/a", "n/a", "n/e"];
    let step = |random: &mut StdRng| {
        let [one, other] = [(); 2].map(|()| *names.choose(random).unwrap());
        let (size, salt) = (random.random_range(0..3_000_000), random.random::<u16>());
        let steps = [
            format!("echo {salt} >> {one}"),
            format!("echo {salt} > {one}"),
            format!("(set -C; echo {salt} > {one})"),
            format!("seq {salt} | dd of={one} seek={size} oflag=seek_bytes bs=64K conv=notrunc"),
            format!("truncate -s {size} {one}"),
            format!("fallocate -p -o {size} -l {salt} {one}"),
            format!("sed -i --follow-symlinks s/1/{salt}/ {one}"),
            format!("cp -T {one} {other}"),
            format!("mv -T {one} {other}"),
            format!("ln -T {one} {other}"),
            format!("ln -sT {} {other}", ["a", "b", "n"].choose(random).unwrap()),
            format!("rm -r {one}"),
            format!("mkdir {one}"),
            format!("chmod 7{}0 {one}", salt % 8),
            format!(
                "(test -f {one} && exec 3<>{one} && mv -T {one} {other} && rm {other} && echo {salt} >&3)"
            ),
        ];
        steps.choose(random).unwrap().clone()
    };
    (0..6).map(|_| step(random)).collect::<Vec<_>>().join("; ")
}

#[test]
fn any_changes_go_back_to_any_needed_snapshot() {
    for seed in 0..8 {
        let (mut random, mut job) = (StdRng::seed_from_u64(seed), Job::new(SETUP));
        let (mut trees, mut file_trail) = (BTreeMap::from([(1, job.tree())]), String::new());
        for snapshot in 2..12 {
            let scripts = [(); 2].map(|()| random_script(&mut random));
            file_trail += &format!("{scripts:#?}\n");
            scripts.iter().for_each(|script| assert_eq!(job.run(script), []));
            if random.random_bool(0.4) || snapshot == 11 {
                let earlier: Vec<_> = trees.keys().copied().collect();
                let target = *earlier.choose(&mut random).unwrap();
                file_trail += &format!("back to {target}\n");
                assert_eq!(job.roll_back(target), Ok(()), "seed {seed}: {file_trail}");
                trees.retain(|&snapshot, _| snapshot <= target);
                assert_eq!(job.tree(), trees[&target], "seed {seed}: {file_trail}");
            } else {
                job.mark(snapshot);
                trees.retain(|_, _| random.random_bool(0.7));
                trees.insert(snapshot, job.tree());
                let needed: BTreeSet<_> = trees.keys().copied().map(SnapshotId).collect();
                file_trail += &format!("mark {snapshot}, keep {needed:?}\n");
                job.journal.keep_only(&needed).unwrap();
            }
        }
    }
}

#[test]
fn writers_that_race_each_other_and_spoilt_snapshots_leave_the_old_bytes_in_the_journal() {
    let mut job = Job::new("seq 3000000 > shared; seq 100 > log");
    let before = job.tree();
    let script = "for at in $(seq 0 19); do echo $$ | dd of=shared bs=1M seek=$at conv=notrunc; \
        echo $$ >> log; echo $$ > new.$$; mv new.$$ latest; done; : > shared";
    std::thread::scope(|scope| {
        let writers = [(); 4].map(|()| scope.spawn(|| assert_eq!(job.run(script), [])));
        for snapshot in (2..200).take_while(|_| !writers[0].is_finished()) {
            job.mark(snapshot);
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    });
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn a_shared_mapping_and_a_very_long_path_are_undone() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    job.run("python3 -c \"import mmap; f = open('b', 'r+b'); mmap.mmap(f.fileno(), 0)[2000000:2000003] = b'new'\"");
    assert_ne!(job.tree(), before);
    job.run(&format!("mkdir -p {}", format!("{}/", "x".repeat(200)).repeat(8)));
    let obstacle = job.journal.obstacles(SnapshotId(1)).pop_first().unwrap().cause;
    assert!(obstacle.contains("/b was changed") && obstacle.ends_with("--feed"), "{obstacle}");
    assert_eq!(job.roll_back(1), Err(obstacle));
    job.journal = job.journal.with_feeds([job.at("b")]);
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn a_rollback_that_stops_half_way_is_finished_by_the_next() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    job.run("echo more >> b; mv a moved; rm d/a; echo new > n");
    job.outside("mv d away");
    job.journal = job.journal.with_feeds([job.at("d")]);
    assert!(job.roll_back(1).unwrap_err().contains("removed its directory"));
    job.outside("mv away d");
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));

    job.run("echo later >> a");
    let later = job.tree();
    job.journal.roll_back(job.timeline, SnapshotId(1)).unwrap();
    assert_eq!(job.tree(), later, "a rollback that is done must not run again");
}

#[test]
fn a_writer_of_an_old_timeline_is_fenced() {
    let mut job = Job::new(SETUP);
    job.roll_back(1).unwrap();
    job.timeline = Timeline(0);
    assert_eq!(job.run("echo late >> a"), [Refusal::Fenced]);
}

#[test]
fn a_link_in_the_place_of_a_directory_is_not_followed() {
    let (mut job, elsewhere) = (Job::new(SETUP), Job::new("echo key > new"));
    let before = [job.tree(), elsewhere.tree()];
    job.run(&format!("echo new > d/new; rm -r d; ln -s {} d", elsewhere.at("").display()));
    job.roll_back(1).unwrap();
    assert_eq!([job.tree(), elsewhere.tree()], before);
}

#[test]
fn owners_and_extended_attributes_go_back() {
    let python = |code: &str| format!("python3 -c \"from os import *; {code}\"");
    let marks = "[setxattr(name, 'user.old', b'x' * 900) for name in ['a', 'b', 'd', 'd/e']]";
    let mut job = Job::new(&format!("{SETUP}; {}", python(marks)));
    let describe = |job: &Job| {
        let code = "[print(stat(name)[4:6], [(key, getxattr(name, key)) for key in listxattr(name)]) \
            for name in ['a', 'b', 'd', 'd/a', 'd/e']]";
        String::from_utf8(job.shell(&python(code)).output().unwrap().stdout).unwrap()
    };
    let before = (describe(&job), job.tree());
    job.run(&python("setxattr('a', 'user.old', b'y'); removexattr('b', 'user.old'); setxattr('d', 'user.new', b'z')"));
    assert_ne!(describe(&job), before.0);
    job.mark(2);
    // Only root can give a file away.
    job.run("chown 12:34 a d d/a; rm -r d/e");
    job.run(&python("setxattr(open('a', O_RDONLY), 'user.new', b'z')"));
    job.mark(3);
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
    job.roll_back(1).unwrap();
    assert_eq!((describe(&job), job.tree()), before);
}

#[test]
fn the_owner_of_a_link_and_the_mode_of_a_pipe_go_back() {
    let mut job = Job::new(&format!("{SETUP}; mkfifo -m 644 pipe"));
    let describe = |job: &Job| job.shell("stat -c '%u %g %a' b l pipe").output().unwrap().stdout;
    let before = describe(&job);
    job.run("chown -h 12:34 l; chmod 600 pipe");
    assert_ne!(describe(&job), before);
    job.roll_back(1).unwrap();
    assert_eq!(describe(&job), before);
}

#[test]
fn a_directorys_time_goes_back_unless_another_process_has_changed_its_names() {
    let cases = [
        ("echo 1 > d/new", "true", true),
        ("rm -r d/e; mv d/a d/b", "true", true),
        ("rm -r d", "true", true),
        ("touch d", "true", true),
        ("echo 1 > d/new", "touch d/other", false),
        ("echo 1 > d/new", "rm d/a", false),
        ("echo 1 > d/new", "mv b d/a", false),
    ];
    for (script, change, goes_back) in cases {
        let mut job = Job::new(&format!("{SETUP}; touch -d yesterday d"));
        let time = |job: &Job| job.at("d").metadata().unwrap().modified().unwrap();
        let before = time(&job);
        assert_eq!(job.run(script), []);
        job.outside(change);
        job.roll_back(1).unwrap();
        assert_eq!(time(&job) == before, goes_back, "{script}; {change}");
    }
}

#[test]
fn a_call_on_a_descriptors_dot_is_undone() {
    let mut job = Job::new("mkdir -m 700 from; mkdir -m 755 to; echo 1 > from/a");
    let before = job.tree();
    assert_eq!(job.run("cp -a from/. to; tar -cC from . | tar -xC to"), []);
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn the_longest_name_is_set_aside_in_every_way() {
    let named = |script: &str| format!("n={}; {script}", "n".repeat(255));
    for (script, is_replayed) in [
        ("echo 1 >> $n", true),
        ("echo 1 >> $n; mv other $n; echo 2 >> $n", false),
        ("echo 1 > $n; rm $n; echo 2 > $n", false),
        ("echo 1 > $n; rm $n; mkdir $n; echo 2 > $n/a", false),
    ] {
        let mut job = Job::new(&named("seq 1000000 > $n; echo 0 > other"));
        let before = job.tree();
        assert_eq!(job.run(&named(script)), []);
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{script}");
        assert_eq!(job.run(&named(script)), []);
        assert_eq!(job.journal.close().unwrap().is_empty(), is_replayed, "{script}");
    }
}
