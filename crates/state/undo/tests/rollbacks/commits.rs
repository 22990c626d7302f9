//! A mark or a rollback that fails or dies at any call has changed nothing, or is finished by the next.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use causeway_undo::{Caller, Question, Recorder, Seen};
use causeway_watch::{Call, Edit, Found};
use causeway_wire::{SnapshotId, Timeline};

use crate::faults::{Fault, inject};
use crate::job::Job;

const SETUP: &str = "mkdir -p archive out/sub old; for name in log read restart january out/sub/a old/a; do echo 1 > $name; done";

/// A writer with no shell and no filter, since there is one for each call that is tried.
struct Rank<'a>(&'a Job, Recorder);

impl<'a> Rank<'a> {
    fn of(job: &'a Job) -> Self {
        Self(job, Recorder::new(job.scope.clone(), job.timeline))
    }

    fn call(&self, call: Call, make: impl FnOnce() -> io::Result<()>) {
        self.1.before(Caller::Own(0), &call).unwrap();
        make().unwrap();
        self.1.after(Caller::Own(0));
    }

    fn write(&self, name: &str, offset: u64) {
        let (path, edit) = (self.0.at(name), Edit::Write { offset, length: 2 });
        let write = || File::options().write(true).open(&path)?.write_all_at(b"2\n", offset);
        self.call(Call::Edit(Found::at(path.clone()).unwrap(), edit), write);
    }

    /// Makes one change for each way in which a rollback puts something back.
    fn work(self) {
        let at = |name| self.0.at(name);
        self.1.note_seen(&at("STOP"), Question::Kind, Seen::Unknown).unwrap();
        for (name, offset) in [("log", 0), ("log", 2), ("read", 2), ("january", 2)] {
            self.write(name, offset);
        }
        for (from, to) in [("restart", "previous"), ("out", "day")] {
            self.call(Call::Rename { from: at(from), to: at(to) }, || fs::rename(at(from), at(to)));
        }
        self.call(Call::Remove(at("old/a")), || fs::remove_file(at("old/a")));
        self.call(Call::Remove(at("old")), || fs::remove_dir(at("old")));
        for name in ["out", "new"] {
            self.call(Call::Create(at(name)), || fs::create_dir(at(name)));
        }
        self.call(Call::Create(at("new/a")), || fs::write(at("new/a"), ""));
        self.write("new/a", 0);
    }
}

/// Tries each call in turn, until a `case` says that there is none left.
fn sweep(calls_min: usize, case: impl Fn(Fault, usize) -> Option<()> + Sync) {
    const STRIDE: usize = 2;
    let share = |fault, first| {
        let end = (first..).step_by(STRIDE).find(|&calls| case(fault, calls).is_none());
        assert!(end >= Some(calls_min), "only {end:?} calls were seen");
    };
    std::thread::scope(|scope| {
        for fault in [Fault::Failure, Fault::PowerCut] {
            (0..STRIDE).for_each(|first| _ = scope.spawn(move || share(fault, first)));
        }
    });
}

#[test]
fn a_rollback_with_a_fault_at_any_call_changes_nothing_or_is_finished_by_the_next() {
    sweep(80, |fault, calls| {
        let (mut job, case) = (Job::in_memory(SETUP), format!("{fault:?} after {calls} calls"));
        job.mark(2);
        let mut wanted = job.tree();
        Rank::of(&job).work();
        job.outside("mv previous january archive; echo mine | tee new/notes > day/notes");
        let (left, reader) = (job.tree(), File::open(job.at("read")).unwrap());
        wanted.extend(
            left.clone().into_iter().filter(|(name, _)| name.starts_with(job.at("archive"))),
        );

        match inject(fault, calls, || job.roll_back(2))? {
            Err(cause) if cause.contains("half-way") => {}
            Err(cause) => assert!([&left, &wanted].contains(&&job.tree()), "{case}: {cause}"),
            Ok(()) => assert_eq!(job.tree(), wanted, "{case}"),
        }
        // A standby goes on with the same timeline, and `resume` begins another.
        job.timeline.0 -= u32::from(calls % 4 < 2);
        assert_eq!((job.roll_back(2), job.tree()), (Ok(()), wanted), "{case}");
        assert_eq!(std::io::read_to_string(reader).unwrap(), "1\n2\n", "{case}");
        assert!(job.journal.is_replaying() && !job.journal.has_caught_up().unwrap(), "{case}");
        assert_eq!(job.journal.obstacles(SnapshotId(2)), [].into(), "{case}");

        fs::write(job.at("STOP"), "").unwrap();
        Rank::of(&job).work();
        assert_eq!(job.journal.departure().unwrap(), Some(job.at("STOP")), "{case}");
        assert!(job.journal.has_caught_up().unwrap(), "{case}");
        for name in ["STOP", "previous", "january"] {
            fs::remove_file(job.at(name)).unwrap();
        }
        assert_eq!(job.tree(), left, "{case}");
        Some(())
    });
}

#[test]
fn an_edit_between_two_tries_at_a_rollback_is_never_undone() {
    sweep(30, |fault, calls| {
        let mut job = Job::in_memory("echo 1 | tee log > read");
        ["log", "read"].iter().for_each(|name| Rank::of(&job).write(name, 2));
        let (_reader, name) = (
            File::open(job.at("read")).unwrap(),
            if fault == Fault::Failure { "log" } else { "read" },
        );
        let _ = inject(Fault::PowerCut, calls, || job.roll_back(1))?;
        job.outside(&format!("echo mine >> {name}"));
        let outcome = job.roll_back(1);
        assert!(
            fs::read_to_string(job.at(name)).unwrap().ends_with("mine\n"),
            "{name} after {calls} calls: {outcome:?}"
        );
        Some(())
    });
}

#[test]
fn a_mark_with_a_fault_at_any_call_leaves_the_earlier_snapshot() {
    sweep(4, |fault, calls| {
        let mut job = Job::in_memory("echo 1 > log");
        let before = job.tree();
        job.run("echo 2 >> log");
        let _ = inject(fault, calls, || job.journal.mark(Timeline(0), SnapshotId(2)))?;
        job.mark(3);
        job.journal.keep_only(&[1, 3].map(SnapshotId).into()).unwrap();
        assert_eq!(
            (job.roll_back(1), job.tree()),
            (Ok(()), before),
            "{fault:?} after {calls} calls"
        );
        Some(())
    });
}

#[test]
fn a_snapshot_is_not_safe_if_any_of_the_jobs_files_cannot_be_synced() {
    // Nothing is recorded before the first snapshot.
    for snapshot in [1, 2] {
        let script = "for n in {1..20}; do echo $n > $n; done";
        let job = Job::in_memory(script);
        if snapshot == 2 {
            job.journal.sync(Timeline(0), SnapshotId(1)).unwrap();
            job.run(script);
            job.mark(2);
        }
        let sync = || job.journal.sync(Timeline(0), SnapshotId(snapshot));
        assert!(inject(Fault::Failure, 19, sync).unwrap().is_err());
        sync().unwrap();
        assert!(inject(Fault::Failure, 0, sync).is_none(), "the next node's report does it again");
    }
}

#[test]
fn the_journal_gives_way_when_a_record_meets_the_users_quota() {
    let mut job = Job::in_memory("echo 1 > restart");
    job.run("rm restart");
    job.outside("ls .causeway-job-*/0-1/kept-* > /dev/null");
    let create = || Rank::of(&job).1.before(Caller::Own(0), &Call::Create(job.at("new")));
    assert!(inject(Fault::Quota, 0, create).unwrap().is_err());
    job.outside("! ls .causeway-job-*/0-1/kept-*");
    assert!(job.roll_back(1).is_err());
}

#[test]
fn a_call_that_runs_only_after_a_spoilt_snapshots_mark_is_the_jobs_own() {
    for is_merged in [false, true] {
        let mut job = Job::in_memory("true");
        let (maker, looker, name) = (Rank::of(&job), Rank::of(&job), job.at("new"));
        let look = || looker.1.note_seen(&name, Question::Kind, Seen::Unknown).unwrap();
        maker.call(Call::Create(name.clone()), || {
            job.mark(2);
            look();
            fs::write(&name, "")
        });
        look();
        drop((maker, looker));
        job.mark(3);
        if is_merged {
            job.journal.keep_only(&[1, 3].map(SnapshotId).into()).unwrap();
        }
        assert_eq!(job.roll_back(1), Ok(()));
    }
}

/// Each snapshot in memory that is replaced is merged into the interval of the safe one.
#[test]
fn a_merge_with_a_fault_at_any_call_leaves_the_earlier_snapshot_and_counts_no_work_twice() {
    sweep(40, |fault, calls| {
        let (mut job, case) = (Job::in_memory(SETUP), format!("{fault:?} after {calls} calls"));
        let keep = |job: &Job, last| job.journal.keep_only(&[1, last].map(SnapshotId).into());
        let before = job.tree();
        Rank::of(&job).write("log", 2);
        job.mark(2);
        Rank::of(&job).work();
        job.mark(3);
        let _ = inject(fault, calls, || keep(&job, 3))?;
        if calls % 4 < 2 {
            job.mark(4);
            keep(&job, 4).unwrap();
        }
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{case}");
        Rank::of(&job).write("log", 2);
        assert!(!job.journal.has_caught_up().unwrap(), "{case}");
        Rank::of(&job).work();
        assert!(job.journal.has_caught_up().unwrap(), "{case}");
        Some(())
    });
}
