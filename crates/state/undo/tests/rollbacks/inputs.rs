//! A replay reads what the job read.

use std::time::Duration;

use causeway_wire::{SnapshotId, Timeline};

use crate::job::Job;

const INPUTS: &str = "echo monday > day; seq 400000 > large; mkdir 1 2; echo 1 > 1/f; echo 2 > 2/f; \
    ln -s 1 current; touch STOP; cp /bin/true tool";

#[test]
fn an_input_that_another_process_has_changed_stops_a_rollback_across_the_change() {
    let cases = [
        ("cat day", "echo tuesday > new; mv new day", "day"),
        ("exec 3<>day", "echo friday > day", "day"),
        ("cat day", "gzip day", "day"),
        ("head -1 large", "echo 1 >> large", "large"),
        ("cat current/f", "ln -sfT 2 current", "current"),
        ("cat current/../current/f", "rm 1/f", "1/f"),
        ("cd current; cat f", "ln -sfT 2 current", "current"),
        ("cat $(realpath current/f)", "ln -sfT 2 current", "current"),
        ("exec 3<current", "ln -sfT 2 current", "current"),
        ("./tool", "cp /bin/false tool", "tool"),
    ];
    for (reading, change, name) in cases {
        let mut job = Job::new(INPUTS);
        assert_eq!(job.run(&format!("({reading}) > result")), []);
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
        job.outside(change);
        let (cause, before) = (format!("{} has been changed", job.at(name).display()), job.tree());
        assert!(job.journal.obstacles(SnapshotId(1)).first().unwrap().cause.contains(&cause));
        job.mark(2);
        assert_eq!(job.roll_back(2), Ok(()));
        assert!(job.roll_back(1).unwrap_err().contains(&cause), "{change}");
        assert_eq!(job.tree(), before);
    }
}

#[test]
fn an_input_that_is_as_the_job_read_it_or_was_not_read_stops_nothing() {
    let cases = [
        ("cat day", "cp day new; mv new day"),
        ("cat day", "echo tuesday > day; echo monday > day"),
        ("cat STOP; test -e day; test -r large", "rm STOP day large"),
        ("exec 3>>day", "gzip day"),
        ("echo 1 > out; cat out", "gzip out"),
        ("cat day; echo 1 >> day; cat day large; rm large", "true"),
        ("cat current/f; ln -sfT 2 current; cat current/f; mv 2 3", "true"),
    ];
    for (script, change) in cases {
        let mut job = Job::new(INPUTS);
        assert_eq!(job.run(&format!("({script}) > /dev/null")), []);
        job.outside(change);
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into(), "{script}");
        assert_eq!(job.roll_back(1), Ok(()), "{script}");
    }
}

#[test]
fn a_version_that_was_read_and_has_gone_again_outlasts_a_merge_in_two_records() {
    let mut job = Job::new(INPUTS);
    for (snapshot, day) in (2..).zip(["tuesday", "friday", "saturday", "monday"]) {
        job.run("for i in {1..20}; do read line < day; done");
        job.outside(&format!("echo {day} > day"));
        job.mark(snapshot);
    }
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(5)].into()).unwrap();
    let records = job.shell("readlink .causeway-job-*/*/* | grep -c /day$").output().unwrap();
    assert_eq!(records.stdout, b"2\n");
    assert!(job.roll_back(1).unwrap_err().contains("/day has been changed"));
}

#[test]
fn a_file_that_was_in_use_at_the_snapshot_counts_only_in_later_versions() {
    let mut job = Job::new(INPUTS);
    let in_use = [job.at("day").into()].into();
    job.journal.note_open(job.timeline, SnapshotId(1), [].into(), in_use, [].into()).unwrap();
    job.run("read line < day");
    job.outside("echo tuesday > day");
    job.run("read line < day");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    job.outside("echo friday > day");
    assert!(job.roll_back(1).unwrap_err().contains("/day has been changed"));
}

#[test]
fn a_file_that_was_readable_at_the_snapshot_counts_if_another_process_changes_it_in_place() {
    let cases = [
        ("true", "echo wednesday > day", true),
        ("true", "sed -i s/mon/wednes/ day", false),
        ("true", "cp day copy; ln day link; chmod 600 day; gzip -f day", false),
        ("true", "touch -d tomorrow day", false),
        ("cat day", "echo tuesday >> day", false),
        ("true", "echo friday > day", true),
        ("true", "truncate -s 3 day", true),
        ("echo wednesday > day", "true", false),
        ("ln day link; echo wednesday > link", "true", false),
    ];
    for (script, change, stops) in cases {
        let mut job = Job::new(INPUTS);
        let day = || [job.at("day").into()].into();
        job.journal.note_open(job.timeline, SnapshotId(1), [].into(), day(), day()).unwrap();
        job.run(script);
        job.outside(change);
        let found =
            Vec::from_iter(job.journal.obstacles(SnapshotId(1)).iter().map(|it| it.is_certain));
        let expected = Vec::from_iter((stops || change.contains(">>")).then_some(stops));
        assert_eq!(found, expected, "{script}; {change}");
        assert_eq!(job.roll_back(1).is_err_and(|it| it.contains("/day has been changed")), stops);
    }
}

#[test]
fn a_file_that_came_after_a_listing_counts_if_the_job_has_read_it() {
    let cases = [
        ("ls 1", "mv day 1/g", "cat 1/g", true),
        ("ls 1", "mv day 1/g", "cat 1/g; mv 1/g 2", true),
        ("ls", "mkdir 3; echo 3 > 3/f", "ls . 3; cat 3/f", true),
        ("ls . 1", "cp day 1/g; cp -al 1 3; touch GO", "ls . 1; cat 1/f GO", false),
        ("ls 2", "mv day 1/g", "ls 1; cat 1/g", false),
        ("ls . 1", "true", "cp day 1/g; mv 2 3; cp day h; cat 1/g 3/f h; rm h", false),
    ];
    for (listing, change, reading, counts) in cases {
        let job = Job::new(INPUTS);
        assert_eq!(job.run(&format!("({listing}) > /dev/null")), []);
        job.outside(change);
        job.mark(2);
        assert_eq!(job.run(&format!("({reading}) > /dev/null")), []);
        job.mark(3);
        assert_eq!(job.journal.obstacles(SnapshotId(2)), [].into(), "{reading}");
        job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
        assert_eq!(job.journal.obstacles(SnapshotId(1)).len(), usize::from(counts), "{reading}");
        let warnings = job.journal.roll_back(Timeline(1), SnapshotId(1)).unwrap().warnings;
        assert_eq!(warnings.iter().any(|it| it.contains("had listed")), counts);
    }
}

#[test]
fn a_large_open_file_may_only_grow() {
    let cases = [
        ("seq 9 >> large", false),
        ("echo x | dd of=large bs=1 seek=9000 conv=notrunc; seq 9 >> large", true),
        ("seq 2 500000 > large", true),
        ("echo x | dd of=large bs=1 seek=9000 conv=notrunc", true),
    ];
    for (change, stops) in cases {
        let mut job = Job::new(&format!("{INPUTS}; touch -d yesterday large"));
        let large = || [job.at("large").into()].into();
        job.journal.note_open(job.timeline, SnapshotId(1), [].into(), large(), large()).unwrap();
        job.outside(change);
        assert_eq!(job.roll_back(1).is_err(), stops, "{change}");
    }
}

#[test]
fn a_huge_open_file_may_grow_once_a_snapshot_has_found_it_growing() {
    let cases = [
        (true, "echo 2 >> huge", false),
        (true, "echo x 1<> huge; echo 2 >> huge", true),
        (false, "echo 2 >> huge", true),
    ];
    for (is_fed, change, stops) in cases {
        let mut job = Job::new("truncate -s 65M huge");
        let note_open = |snapshot| {
            let huge = || [job.at("huge").into()].into();
            job.journal
                .note_open(job.timeline, SnapshotId(snapshot), [].into(), huge(), huge())
                .unwrap();
        };
        note_open(1);
        match is_fed {
            true => job.outside("echo 1 >> huge"),
            false => assert_eq!(job.run("echo 1 >> huge"), []),
        }
        job.mark(2);
        (0..2).for_each(|_node| note_open(2));
        job.outside(change);
        assert_eq!(job.roll_back(2).is_err(), stops, "{change}");
    }
}

#[test]
fn a_replay_departs_if_it_takes_a_newcomer_and_passes_over_an_earlier_file() {
    let cases = [
        ("cat 1/f", "cat 1/g 1/h", false),
        ("cat 1/h 1/g", "cat 1/f", false),
        ("cat 1/f", "true", false),
        ("cat 1/h", "true", true),
        ("cat 1/f", "cat 1/h", true),
    ];
    for (first, second, departs) in cases {
        let mut job = Job::new(INPUTS);
        job.run("(ls 1; cat day 1/f) > /dev/null");
        job.outside("cp day 1/g; cp day 1/h");
        job.run("cat 1/g 1/h > /dev/null");
        job.roll_back(1).unwrap();
        job.journal.rest(job.timeline).unwrap();
        job.run(&format!("{first} > /dev/null"));
        job.mark(2);
        job.journal.keep_only(&[SnapshotId(2)].into()).unwrap();
        job.run(&format!("{second} > /dev/null"));
        assert_eq!(job.journal.departure(Duration::MAX).unwrap(), None);
        let departure = job.journal.departure(Duration::ZERO).unwrap();
        assert_eq!(departure.is_some(), departs, "{first}; {second}");
        job.journal.close().unwrap();
        assert!(!job.at(&job.places.store).exists());
    }
}

#[test]
fn a_replay_may_not_leave_out_an_earlier_file_whatever_the_names_and_listings() {
    for (listing, newcomer) in [("true", "day"), ("ls 1", "day"), ("true", "f10")] {
        let mut job = Job::new("mkdir 1; echo 9 > 1/f9; touch -d yesterday 1");
        job.run("(ls 1; cat 1/f9; ls 1) > /dev/null");
        job.outside(&format!("echo 10 > 1/{newcomer}"));
        job.mark(2);
        job.run(&format!("({listing}; cat 1/{newcomer}) > /dev/null"));
        job.mark(3);
        job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
        job.roll_back(1).unwrap();
        job.run(&format!("(ls 1; cat 1/{newcomer}) > /dev/null"));
        let departure = job.journal.departure(Duration::ZERO).unwrap();
        assert!(departure.is_some(), "{listing}; cat {newcomer}");
    }
}

#[test]
fn a_replay_departs_if_it_goes_back_to_archived_numbers_before_it_has_caught_up() {
    let cases = [
        ("day1.0", true),
        ("day8.1 day9.1", true),
        ("day9.1 day1.0", false),
        ("day9.0 day9.1", false),
        ("day10.1 log1.0", false),
    ];
    for (replayed, departs) in cases {
        let mut job = Job::new("touch day{7,8}.{0,1} notes");
        job.run("ls > /dev/null; echo 9 > day9.1");
        job.outside("rm notes");
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
        job.outside("gzip day*");
        assert!(!job.journal.obstacles(SnapshotId(1)).first().unwrap().is_certain);
        job.roll_back(1).unwrap();
        // The disk's clock must tick between two names.
        job.run(&format!("for name in {replayed}; do echo 9 > $name; sleep 0.05; done"));
        job.mark(2);
        job.journal.keep_only(&[SnapshotId(2)].into()).unwrap();
        assert_eq!(job.journal.departure(Duration::MAX).unwrap().is_some(), departs, "{replayed}");
    }
}

#[test]
fn a_slower_member_may_count_on_while_a_faster_one_catches_up() {
    let cases = [
        ("m1.day[5-7]", "m0.day3 m0.day4 m1.day9", false, false),
        ("m?.day[25-8]", "m0.day3 m0.day4 m1.day9", false, false),
        ("m1.day[5-7]", "m0.day3 m0.day4", false, true),
        ("m1.day[5-8]", "m0.day3 m0.day4 m1.day1 m1.day9", true, true),
        ("m?.day[25-8]", "m0.day2", true, true),
    ];
    for made in ["m1.day9", "m0.day3 m1.day9"] {
        for (archived, replayed, at_once, at_the_end) in cases {
            let mut job = Job::new("touch m0.day2 m1.day{5..8}");
            job.run(&format!("ls > /dev/null; touch {made}"));
            job.outside(&format!("gzip {archived}"));
            job.roll_back(1).unwrap();
            // The disk's clock must tick between two names.
            job.run(&format!("for name in {replayed}; do touch $name; sleep 0.05; done"));
            let departs = [Duration::MAX, Duration::ZERO]
                .map(|patience| job.journal.departure(patience).unwrap().is_some());
            assert_eq!(departs, [at_once, at_the_end], "{made}, {archived}, {replayed}");
        }
    }
}

#[test]
fn after_a_revised_input_what_the_replay_does_not_write_again_is_kept() {
    for (is_mapped, result, stays) in [(true, 1, false), (true, 2, true), (false, 2, true)] {
        let mut job = Job::new(INPUTS);
        let shared = is_mapped.then(|| job.at("day").into()).into_iter().collect();
        job.journal.note_shared(job.timeline, SnapshotId(1), shared).unwrap();
        job.run("echo 1 > result");
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
        job.outside("echo friday > day; touch -d tomorrow day");
        job.run(if is_mapped { "true" } else { "read line < day" });
        assert!(!job.journal.obstacles(SnapshotId(1)).first().unwrap().is_certain);
        job.roll_back(1).unwrap();
        job.run(&format!("echo {result} > result"));
        let staying = job.journal.close().unwrap();
        assert_eq!(staying.iter().any(|aside| aside.join("result").exists()), stays);
        assert_eq!(job.at(&job.places.store).exists(), stays);
    }
}
