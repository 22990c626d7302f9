//! The locks of a writer that has not ended.

use std::fs::File;
use std::process::Command;
use std::time::{Duration, Instant};

use causeway_undo::{Caller, LockProblem, LockRecorder};
use causeway_watch::{Call, Found};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::job::{Job, SETUP};

fn ask(
    job: &Job,
    lock_recorder: &LockRecorder,
    name: &str,
    is_exclusive: bool,
    waits: bool,
) -> Result<(), LockProblem> {
    let file = Found::at(job.at(name)).unwrap();
    lock_recorder.before(Caller::Own(0), &Call::Lock { file, records: None, is_exclusive, waits })
}

fn lock(job: &Job, lock_recorder: &LockRecorder, name: &str, is_exclusive: bool) -> File {
    let file = File::open(job.at(name)).unwrap();
    ask(job, lock_recorder, name, is_exclusive, true).unwrap();
    if is_exclusive { file.lock() } else { file.lock_shared() }.unwrap();
    lock_recorder.after(Caller::Own(0));
    file
}

fn in_the_way(job: &Job) -> Vec<String> {
    job.journal.locks_in_the_way(job.timeline).unwrap()
}

#[test]
fn an_exclusive_lock_is_in_the_way_under_its_old_name_until_it_goes_and_a_new_files_never() {
    let mut job = Job::new(SETUP);
    job.run("mv b renamed; echo 1 > new");
    let lock_recorder = LockRecorder::new(job.scope.clone(), job.timeline);
    let [renamed, _new] = ["renamed", "new"].map(|name| lock(&job, &lock_recorder, name, true));
    job.roll_back(1).unwrap();
    let locks = in_the_way(&job);
    assert!(!locks.is_empty() && locks.iter().all(|it| it.contains("/b, which")), "{locks:?}");
    drop(renamed);
    assert_eq!(in_the_way(&job), [""; 0]);
}

#[test]
fn a_lock_that_was_released_leaves_no_claim() {
    let job = Job::new(SETUP);
    let lock_recorder = LockRecorder::new(job.scope.clone(), job.timeline);
    let entries = || job.at(&job.scope.store).join("locks-0").read_dir().unwrap().flatten();
    let count = || entries().filter(|entry| entry.path().is_symlink()).count();
    let _kept = lock(&job, &lock_recorder, "a", true);
    (0..100).for_each(|_| drop(lock(&job, &lock_recorder, "b", true)));
    let began = Instant::now();
    while count() > 1 {
        assert!(began.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(count(), 1);
    job.journal.close().unwrap();
    assert!(!job.at(&job.scope.store).exists());
}

#[test]
#[allow(unsafe_code)]
fn a_lock_that_only_a_mapping_keeps_is_in_the_way() {
    let mut job = Job::new(SETUP);
    let lock_recorder = LockRecorder::new(job.scope.clone(), job.timeline);
    let file = lock(&job, &lock_recorder, "b", true);
    // SAFETY: nothing reads the new mapping, which lasts until the process ends.
    unsafe { mmap(std::ptr::null_mut(), 1, ProtFlags::READ, MapFlags::SHARED, &file, 0) }.unwrap();
    drop(file);
    // The review that withdraws this claim has judged the first too.
    drop(lock(&job, &lock_recorder, "a", true));
    let entries = || job.at(&job.scope.store).join("locks-0").read_dir().unwrap().flatten();
    let began = Instant::now();
    while entries().filter(|entry| entry.path().is_symlink()).count() > 1 {
        assert!(began.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(10));
    }
    job.roll_back(1).unwrap();
    assert!(in_the_way(&job).iter().any(|it| it.contains("/b, which")));
}

#[test]
fn a_shared_lock_hinders_only_a_writer() {
    let mut job = Job::new(SETUP);
    let lost = LockRecorder::new(job.scope.clone(), job.timeline);
    let file = lock(&job, &lost, "b", false);
    job.roll_back(1).unwrap();
    assert_eq!(in_the_way(&job), [""; 0]);
    let replay = LockRecorder::new(job.scope.clone(), job.timeline);
    assert_eq!(ask(&job, &replay, "b", false, false), Ok(()));
    assert!(matches!(ask(&job, &replay, "b", true, false), Err(LockProblem::Fails(_))));
    assert!(matches!(ask(&job, &replay, "b", true, true), Err(LockProblem::Waits(_))));
    drop(file);
    assert_eq!(ask(&job, &replay, "b", true, false), Ok(()));
}

#[test]
fn another_readers_lock_is_not_taken_for_that_of_a_writer_that_has_died() {
    let mut job = Job::new(SETUP);
    let lost = LockRecorder::new(job.scope.clone(), job.timeline);
    let _reader = lock(&job, &lost, "b", false);
    // A death leaves the files, and no lock on them.
    let records = job.at(&job.scope.store).join("locks-0").display().to_string();
    job.roll_back(1).unwrap();
    let shell =
        |line: String| assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
    shell(format!("cp -a {records} {records}.left"));
    drop(lost);
    shell(format!("mv -T {records}.left {records}"));
    let replay = LockRecorder::new(job.scope.clone(), job.timeline);
    assert_eq!(ask(&job, &replay, "b", true, false), Ok(()));
}

#[test]
fn a_shared_lock_on_a_lock_file_is_bridged_and_its_lapse_is_harmless_or_refused() {
    let job = Job::new("touch lock; echo monday > rain");
    let guard = (job.at("lock").into(), None, causeway_watch::OpenFor::Guarding);
    let snapshot = causeway_wire::SnapshotId(1);
    job.journal.note_open(job.timeline, snapshot, [guard].into(), [].into()).unwrap();
    job.run("echo 1 > out");
    let bridge = job.journal.bridge_locks(snapshot).unwrap();
    job.outside("! flock -n lock true");
    drop(bridge);
    // A child that another test has forked meanwhile shares the lock until its `exec`.
    job.outside("flock lock true");
    job.outside("until [ rain -nt out ]; do echo friday > rain; done");
    let refusal = job.journal.bridge_locks(snapshot).err().unwrap().to_string();
    assert!(refusal.contains("/rain;"), "{refusal}");
    assert!(job.journal.with_feeds([job.at("lock")]).bridge_locks(snapshot).is_ok());
}
