//! A file is not taken for another that has had its inode number.

use std::fs;
use std::os::unix::fs::MetadataExt;

use causeway_watch::OpenFor;
use causeway_wire::SnapshotId;

use crate::job::Job;

#[test]
fn files_with_the_numbers_of_removed_scratch_files_go_back() {
    // After each of which steps there is a snapshot, and whether their intervals are merged.
    for (marks, is_merged) in [(0b000, false), (0b101, false), (0b101, true), (0b111, true)] {
        let mut job = Job::new("true");
        for (step, script) in
            ["echo 1 > scratch-$n", "echo 2 >> scratch-$n", "rm scratch-$n"].iter().enumerate()
        {
            job.run(&format!("for n in {{1..20}}; do {script}; done"));
            if marks >> step & 1 == 1 {
                job.mark(2 + step as u32);
                job.journal.keep_only(&[1, 2 + step as u32].map(SnapshotId).into()).unwrap();
            }
        }
        // On ext4 some of so many get those numbers.
        job.outside("for n in {1..200}; do echo header > out-$n; done");
        let before = job.tree();
        assert_eq!(job.run("for n in {1..200}; do echo day >> out-$n; done"), []);
        if is_merged {
            job.mark(9);
            job.journal.keep_only(&[1, 9].map(SnapshotId).into()).unwrap();
        }
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{marks:b} {is_merged}");
    }
}

#[test]
fn a_kept_job_is_not_resumed_into_what_another_process_has_written() {
    let cases = [
        (OpenFor::WritingAtOffset, "cat out; chmod g+w out", true),
        (OpenFor::WritingAtOffset, "touch -d tomorrow out", false),
        (OpenFor::WritingAtOffset, "cp -p out old; echo 2 > out; touch -r old out", false),
        (OpenFor::Appending, "touch -d tomorrow out", true),
        (OpenFor::WritingAtOffset, "echo 2 >> out", false),
        (OpenFor::WritingAtOffset, "echo 2 > out", false),
        (OpenFor::Appending, "echo 2 >> out", true),
        (OpenFor::Appending, "rm out; echo 1 > out", false),
    ];
    for ((usage, change, resumes), has_rolled_back) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut job = Job::new("echo 1 > out");
        let open = (job.at("out").into(), Some(fs::metadata(job.at("out")).unwrap().ino()), usage);
        job.journal.note_open(job.timeline, SnapshotId(1), [open].into(), [].into()).unwrap();
        if has_rolled_back {
            job.roll_back(1).unwrap();
        }
        job.outside(change);
        let causes = job.journal.obstacles_to_resuming(SnapshotId(1)).unwrap();
        assert_eq!(
            causes.iter().any(|it| it.contains("a rank")),
            !resumes,
            "{usage:?} {change}: {causes:?}"
        );
        if usage == OpenFor::WritingAtOffset {
            let fed = job.journal.with_feeds([job.at("out")]);
            assert_eq!(fed.obstacles_to_resuming(SnapshotId(1)).unwrap(), [].into(), "{change}");
        }
    }
}
