//! A rollback runs only if every answer that the job has had since the snapshot is still the answer.

use causeway_undo::{Question, Recorder, Seen};
use causeway_wire::{SnapshotId, Timeline};

use crate::job::Job;

const INPUTS: &str = "echo monday > day; seq 400000 > large; mkdir 1 2 inbox; echo 1 > 1/f; echo 2 > 2/f; \
    ln -s 1 current; touch flag; cp /bin/true tool; touch -d yesterday day large";

/// Its steps are the job's scripts, and after a `!` those of another process.
fn play(job: &mut Job, file_trail: &str, has_snapshots_between: bool) -> u32 {
    let mut snapshot = 1;
    for step in file_trail.split(" | ") {
        match step.strip_prefix('!') {
            Some(script) => job.outside(script),
            None => assert_eq!(job.run(&format!("({step}) > /dev/null")), [], "{step}"),
        }
        if has_snapshots_between {
            snapshot += 1;
            job.mark(snapshot);
        }
    }
    snapshot
}

/// Plays a story in one interval, in one for each step, and in those once they are merged.
fn in_each_layout(file_trail: &str, check: impl Fn(Job)) {
    for (has_snapshots_between, is_merged) in [(false, false), (true, false), (true, true)] {
        let mut job = Job::new(INPUTS);
        let last = play(&mut job, file_trail, has_snapshots_between);
        if is_merged {
            job.journal.keep_only(&[SnapshotId(1), SnapshotId(last)].into()).unwrap();
        }
        check(job);
    }
}

fn assert_stops(job: &mut Job, name: &str, file_trail: &str) {
    let (cause, before) =
        (format!("{} has been made, changed", job.at(name).display()), job.tree());
    let obstacles = job.journal.obstacles(SnapshotId(1));
    assert!(
        obstacles.iter().any(|it| it.is_input && it.cause.contains(&cause)),
        "{file_trail}: {obstacles:?}"
    );
    assert!(job.roll_back(1).is_err_and(|error| error.contains("--feed")), "{file_trail}");
    assert_eq!(job.tree(), before, "{file_trail}");
}

#[test]
fn a_changed_answer_stops_a_rollback_unless_it_is_a_feeds() {
    // Each has a name that is given as a cause, and the path that covers all.
    let cases = [
        ("cat day | !echo tuesday > new; mv new day", "day", "day"),
        ("exec 3<>day | !echo friday > day", "day", "day"),
        ("cat day | !gzip day", "day", "day"),
        ("cat day | !cp -p day old; echo friday > day; touch -r old day", "day", "day"),
        ("head -1 large | !echo 1 >> large", "large", "large"),
        (
            "head -1 large | !cp -p large old; echo 9 1<> large; touch -r old large",
            "large",
            "large",
        ),
        ("test day -nt flag | !touch day", "day", "day"),
        ("test -e STOP | !touch STOP", "STOP", "STOP"),
        ("test -e 3/STOP | !mkdir 3; touch 3/STOP", "3", "3"),
        ("test -e flag | !rm flag", "flag", "flag"),
        ("rm -f STOP | !touch STOP", "STOP", "STOP"),
        ("mkdir inbox | !rmdir inbox", "inbox", "inbox"),
        ("rmdir 1 | !rm 1/f", "1/f", "1"),
        ("mv day d; cat d; mv d day | !echo tuesday > day", "day", "day"),
        ("./tool | !cp /bin/false tool", "tool", "tool"),
        // `cat` calls `fstat`, and so learns the file's times.
        ("cat day | !cp day new; mv new day", "day", "day"),
        ("cat day | !cp -l day 2", "day", "day"),
        ("cat day | !echo tuesday > day; echo monday > day", "day", "day"),
        ("stat - 0>>day | !echo friday >> day", "day", "day"),
        ("stat 1 | !chmod 700 1", "1", "1"),
        ("stat day | !chmod 600 day | echo 1 >> day", "day", "day"),
        // A large file whose size and time stay, and whose inode has other reasons to change.
        (
            "!ln large 2 | head -1 large | !cp -p large old; echo 9 1<> large; touch -r old large",
            "large",
            "large",
        ),
        (
            "head -1 large | !cp -p large old; echo 9 1<> large; touch -r old large | rm large",
            "large",
            "large",
        ),
        ("mv large l | head -1 l | !cp -p l old; echo 9 1<> l; touch -r old l", "large", "large"),
        // A file that the job has only moved.
        ("mv 1 3 | cat 3/f | !echo 5 > 3/f", "1/f", "1"),
        // Links, by whatever call they were followed.
        ("cat current/f | !ln -sfT 2 current", "current", "current"),
        ("cat current/../current/f | !rm 1/f", "1/f", "current"),
        ("cd current; cat f | !ln -sfT 2 current", "current", "current"),
        ("cat $(realpath current/f) | !ln -sfT 2 current", "current", "current"),
        ("test -e 1/g | !mv 1 3; ln -s 3 1; touch 3/g", "1", "."),
        // Listings.
        ("ls 1 | !touch 1/g", "1/g", "1"),
        ("ls 1 | !mv 1/f archived", "1/f", "1/f"),
        // An answer that has come back.
        ("test -e STOP | !touch STOP | test -e STOP | !rm STOP", "STOP", "STOP"),
        ("cat day | !echo friday > day | cat day | !echo monday > day", "day", "day"),
        ("echo 1/* | !touch 1/g | echo 1/* | !rm 1/g", "1/g", "1"),
        // One that the job's own change has covered since.
        ("test -e STOP | !touch STOP | rm STOP", "STOP", "STOP"),
        ("echo inbox/* | !touch inbox/g | mv inbox/g 2/g", "inbox/g", "inbox"),
        ("echo 1/* | !mv 1/f archived | echo 3 > 1/f", "1/f", "1"),
        ("cat day | !echo tuesday > day | : > day", "day", "day"),
    ];
    assert_each_stops_unless_fed(&cases);
}

#[test]
fn the_jobs_own_changes_hide_none_of_another_process() {
    let cases = [
        // The job's own call has spoilt the time of change.
        ("cat day; ln day 2 | !cp -p day old; echo friday > day; touch -r old day", "day", "."),
        ("cat day | !cp -p day old; echo friday > day; touch -r old day | : > day", "day", "day"),
        (
            "head -1 large | ln large 2 | !cp -p large old; echo 9 1<> large; touch -r old large",
            "large",
            ".",
        ),
        (
            "head -1 large | mv large l | !cp -p l old; echo 9 1<> l; touch -r old l",
            "large",
            "large",
        ),
        // The job's own names.
        (": > RUNNING | !rm RUNNING | test -e RUNNING", "RUNNING", "RUNNING"),
        (
            "rm -f RUNNING; mkdir RUNNING; rmdir RUNNING | : > RUNNING | !rm RUNNING | cat RUNNING",
            "RUNNING",
            "RUNNING",
        ),
        (": > box | !echo 1 >> box | cat box; rm box; seq 99 > next", "box", "box"),
        (": > box | !echo 1 >> box | cat box; mv flag box", "box", "box"),
        (": > box | !echo 1 >> box | cat box; : > box", "box", "box"),
        ("umask 22; echo 1 > out | !chmod o= out", "out", "out"),
        ("umask 77; echo 1 > new; chmod 644 new | mv new out | !chmod 600 out", "out", "out"),
        ("mkdir -m 755 out | !chmod 700 out", "out", "out"),
        ("chmod 755 day | !chmod 700 day", "day", "day"),
    ];
    assert_each_stops_unless_fed(&cases);
}

fn assert_each_stops_unless_fed(cases: &[(&str, &str, &str)]) {
    for &(file_trail, name, feed) in cases {
        in_each_layout(file_trail, |mut job| {
            assert_stops(&mut job, name, file_trail);
            job.journal = job.journal.with_feeds([job.at("elsewhere")]);
            assert_stops(&mut job, name, file_trail);
            job.journal = job.journal.with_feeds([job.at(feed)]);
            assert_eq!(job.roll_back(1), Ok(()), "{file_trail}");
        });
    }
}

#[test]
fn an_input_that_changes_during_the_replay_shows() {
    // The lost course, what follows the rollback, and the name that has changed too soon.
    let cases = [
        ("cat day", "!echo friday > new; mv new day | cat day", Some("day")),
        ("cat day", "true | !echo friday > day", Some("day")),
        ("test -e flag", "!rm flag | test -e flag", Some("flag")),
        ("echo 1/*; touch 1/h", "!touch 1/g | echo 1/*", Some("1/g")),
        ("cat day", "cat day | !gzip day", None),
        ("cat day", "cat day | !mv day 2; chmod a-w 2/day", None),
        ("cat day", "cat day | !mv day 2; echo friday > 2/day", Some("day")),
        (": > RUNNING; touch done", ": > RUNNING | !rm RUNNING | test -e RUNNING", Some("RUNNING")),
        ("echo 1 1<> day", "echo 1 1<> day | !gzip day", None),
        ("cat day; echo 1 > day", "cat day; echo 1 > day | cat day | echo 2 > day | cat day", None),
        ("echo 1/*; touch 1/h; echo 1/*", "echo 1/*; touch 1/h | rm 1/f | echo 1/*", None),
        ("cat day; test -e STOP", "!touch STOP | test -e STOP", Some("STOP")),
        ("test -e STOP", "test -e STOP | !touch STOP | rm STOP", Some("STOP")),
        ("head -1 large", "!cp -p large old; echo 9 1<> large; touch -r old large", Some("large")),
        ("test -e out; echo 1 > out", "test -e out; echo 1 > out | cat out", None),
        ("cat day", "cat 1/f | !echo 3 > 1/f | cat 1/f", None),
    ];
    for (lost, replay, name) in cases {
        for is_lost_again in [false, true] {
            let mut job = Job::new(INPUTS);
            play(&mut job, lost, false);
            (0..=u8::from(is_lost_again)).for_each(|_| job.roll_back(1).unwrap());
            let last = play(&mut job, replay, true);
            job.journal.keep_only(&[SnapshotId(last)].into()).unwrap();
            assert_eq!(job.journal.departure().unwrap(), name.map(|it| job.at(it)), "{replay}");
            assert_eq!(job.journal.with_feeds([job.at(".")]).departure().unwrap(), None);
            if name.is_some() {
                assert!(job.roll_back(last).is_err_and(|it| it.contains("--feed")), "{replay}");
            }
            job.journal.end_replay(job.timeline).unwrap();
            assert!(!job.journal.is_replaying());
        }
    }
}

#[test]
fn a_replay_has_caught_up_with_its_last_step_and_no_sooner() {
    let courses = [
        "echo 1 >> day | echo 2 >> day",
        "echo 1 > status | echo 2 > status | echo 3 > status",
        "echo 1 1<> large | echo 2 1<> large",
        "echo 1 > $$; mv $$ restart | echo 2 > $$; mv $$ restart | echo 3 > $$; mv $$ restart",
        "seq 999 > $$; rm $$; echo 1 > out | touch done",
        "touch flag | touch flag",
        ": > BUSY | rm BUSY",
        "rm $(mktemp -p .) | rm $(mktemp -p .)",
        "mkdir 3 | mv 1 3 | rm flag",
    ];
    for course in courses {
        let steps = Vec::from_iter(course.split(" | "));
        // The first replay is lost too, after so many steps, and goes back to the start or to its last snapshot.
        for (count, goes_to_start) in (0..steps.len()).flat_map(|it| [(it, false), (it, true)]) {
            let mut job = Job::new(INPUTS);
            let last = play(&mut job, course, true);
            job.journal.keep_only(&[SnapshotId(1), SnapshotId(last)].into()).unwrap();
            job.roll_back(1).unwrap();
            steps[..count].iter().for_each(|step| _ = play(&mut job, step, false));
            job.mark(10);
            job.roll_back(if goes_to_start { 1 } else { 10 }).unwrap();
            for (snapshot, step) in (11..).zip(&steps[if goes_to_start { 0 } else { count }..]) {
                assert!(!job.journal.has_caught_up().unwrap(), "{course}: {count}, before {step}");
                play(&mut job, step, false);
                job.mark(snapshot);
                job.journal.keep_only(&[SnapshotId(snapshot)].into()).unwrap();
            }
            assert!(job.journal.has_caught_up().unwrap(), "{course}: {count}, {goes_to_start}");
        }
    }
}

#[test]
fn a_replay_that_has_done_more_has_caught_up_with_a_shorter_file_but_not_with_an_unfinished_one() {
    for (lost, replay, catches_up) in [
        ("echo 10.5 > log1", "echo 9.5 > log1", true),
        ("echo 1 > result", "echo 1 > log1", false),
        ("echo 1 > log1; echo 2 >> log1", "echo 1 > log1", false),
    ] {
        let mut job = Job::new(INPUTS);
        play(&mut job, lost, false);
        job.roll_back(1).unwrap();
        play(&mut job, replay, false);
        assert!(!job.journal.has_caught_up().unwrap(), "{lost}");
        play(&mut job, "echo 9.5 > log2", false);
        assert_eq!(job.journal.has_caught_up().unwrap(), catches_up, "{lost}");
    }
}

#[test]
fn neither_archiving_nor_a_drawn_name_moves_the_end_of_a_replay() {
    // The lost course, all of the replay but its last step, and that.
    for (lost, replay, last) in [
        ("echo 1 > out | !mv out 2", ": > out", "echo 1 >> out"),
        ("echo 1 > out | !rm out | echo 1 > next", ": > out; echo 1 > next", "echo 1 >> out"),
        ("echo 1 > out; touch done", "echo 1 > out | !gzip out", "touch done"),
        (": > BUSY; rm BUSY", "rm $(mktemp -p .) $(mktemp -p .)", ": > BUSY; rm BUSY"),
        ("echo 1 > $(mktemp -p .)", "echo 1 > $(mktemp -p .)", "mv tmp.* restart"),
        (
            "echo 1 > result.1",
            "echo 1 > result.2; rm result.2 $(mktemp XXXXXXXX)",
            "echo 1 > result.1",
        ),
    ] {
        in_each_layout(lost, |mut job| {
            job.roll_back(1).unwrap();
            play(&mut job, replay, false);
            assert!(!job.journal.has_caught_up().unwrap(), "{lost}");
            play(&mut job, last, false);
            assert!(job.journal.has_caught_up().unwrap(), "{lost}");
        });
    }
}

#[test]
fn a_name_with_another_number_stands_in_only_for_the_same_ranks() {
    for script in ["echo 1 > restart.$n", "mkdir new; echo 1 > new/state; mv new restart.$n"] {
        let mut job = Job::new("true");
        let write =
            |job: &Job, rank, number| job.run_as(rank, &format!("n={number}; {script}")).end();
        assert_eq!([write(&job, 0, 7), write(&job, 0, 14)], [[], []]);
        job.roll_back(1).unwrap();
        for (snapshot, (rank, number)) in (2..).zip([(1, 8), (1, 16), (0, 9), (0, 18)]) {
            assert!(!job.journal.has_caught_up().unwrap(), "{script}, before {number}");
            assert_eq!(write(&job, rank, number), []);
            job.mark(snapshot);
            job.roll_back(snapshot).unwrap();
        }
        assert!(job.journal.has_caught_up().unwrap(), "{script}");
    }
}

#[test]
fn a_new_log_that_another_process_has_emptied_is_named() {
    for (file_trail, warnings) in [("echo 1 >> log | !: > log", 1), ("echo 1 >> log | : > log", 0)]
    {
        in_each_layout(file_trail, |job| {
            let undone = job.journal.roll_back(Timeline(1), SnapshotId(1)).unwrap();
            assert_eq!(undone.warnings.len(), warnings, "{file_trail}");
        });
    }
}

#[test]
fn the_ordinary_day_of_a_model_stops_nothing() {
    let file_trails = [
        "cat day large; test -e STOP | !echo note > notes; cp day large 2",
        "read it < day | !ln day 2; cp day new; mv new day",
        "mv day d | echo 1 >> d | mv d day | cat day",
        "stat 1 day | chmod 700 1 day | stat 1 day",
        "read it < day | !echo tuesday > day; echo monday > day",
        "!echo friday > day; touch -d yesterday 3 | cat day 3 | ls",
        "exec 3>>day | !gzip day",
        "umask 22; echo 1 > out; mkdir 3 | !chmod a-w out | chmod go= out 3",
        "rm -f out; echo 1 > out | rm out; test -e out | echo 2 > out | !mv out 2",
        "echo 1 > out | echo 2 >> out | cat out | : > out | seq 9 > out | rm out",
        "test -e out; echo 1 > out; cat out | !gzip out",
        "mkdir -p 1; echo 1 > 1/out | !mv 1/out 1/f 2",
        "cat day; echo 1 >> day | cat day large | rm large | test -e large",
        "ls -l . 1 | echo 1 > new; mv new day; cat day | rm -r 1; mkdir 1 | ls -lR",
        "cat large | mv large old; cat old | ln old large; ls -l",
        "cat current/f; ln -sfT 2 current | cat current/f; mv 2 3 | ls 3",
        "test -e 1/g | mv 1 3; cp day 2/g; ln -s 2 1 | cat 1/g",
    ];
    for file_trail in file_trails {
        in_each_layout(file_trail, |mut job| {
            assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into(), "{file_trail}");
            assert_eq!(job.roll_back(1), Ok(()), "{file_trail}");
        });
    }
}

#[test]
fn a_snapshot_after_the_change_can_be_rolled_back_to() {
    let mut job = Job::new(INPUTS);
    let last = play(&mut job, "cat day; test -e STOP | !touch STOP; echo friday > day", true);
    job.run("cat day STOP > result");
    assert_eq!(job.roll_back(last), Ok(()));
    assert_stops(&mut job, "STOP", "the older snapshot");
}

#[test]
fn what_the_journal_and_a_rollback_do_to_an_inode_is_no_change() {
    let mut job = Job::new(INPUTS);
    job.run("mv large moved");
    job.mark(2);
    job.run("ls -l moved > /dev/null; wc moved > /dev/null");
    job.journal.keep_only(&[SnapshotId(2)].into()).unwrap();
    job.run("ls -l moved > /dev/null; wc moved > /dev/null");
    job.mark(3);
    job.run("mv moved large");
    assert_eq!(job.roll_back(3), Ok(()));
    job.run("ls -l moved > /dev/null; wc moved > /dev/null");
    assert_eq!(job.roll_back(2), Ok(()));
}

#[test]
fn an_input_outside_the_jobs_directories_counts_too() {
    // The tests' temporary directory is each machine's own.
    let outside = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let table = outside.path().join("table");
    std::fs::write(&table, "calm").unwrap();
    let mut job = Job::new(INPUTS);
    job.run(&format!("cat {} > result", table.display()));
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    std::fs::write(&table, "storm").unwrap();
    assert_stops(&mut job, table.to_str().unwrap(), "a table");
}

#[test]
fn a_file_that_was_open_at_the_snapshot_counts_if_another_process_changes_it_in_place() {
    let cases = [
        ("!echo wednesday > day", "day", true),
        ("!echo tuesday >> day", "day", true),
        ("!echo tuesday >> day; mv day done", "day", true),
        ("!echo tuesday >> day; rm day | touch out", "day", true),
        ("!mv day done | touch out", "day", false),
        ("!truncate -s 3 day", "day", true),
        ("!seq 9 >> large", "large", true),
        ("!echo x 1<> large", "large", true),
        ("!sed -i s/mon/wednes/ day", "day", false),
        ("!cp day copy; ln day link; chmod 600 day; gzip -f day", "day", false),
        ("!touch -d tomorrow day", "day", false),
        ("echo wednesday > day", "day", false),
        ("ln day link; echo wednesday > link", "day", false),
    ];
    for ((file_trail, name, stops), has_rolled_back) in
        cases.iter().flat_map(|it| [(*it, false), (*it, true)])
    {
        let mut job = Job::new(INPUTS);
        job.journal
            .note_open(job.timeline, SnapshotId(1), [].into(), [job.at(name).into()].into())
            .unwrap();
        if has_rolled_back {
            job.roll_back(1).unwrap();
        }
        play(&mut job, file_trail, false);
        match stops {
            true => assert_stops(&mut job, name, file_trail),
            false => assert_eq!(job.roll_back(1), Ok(()), "{file_trail}"),
        }
    }
}

#[test]
fn a_change_between_a_snapshot_and_the_report_of_its_open_files_counts() {
    let mut job = Job::new(INPUTS);
    job.outside("until [ day -nt .causeway-job-*/0-1/canary ]; do echo friday > day; done");
    job.journal
        .note_open(job.timeline, SnapshotId(1), [].into(), [job.at("day").into()].into())
        .unwrap();
    assert_stops(&mut job, "day", "a late report");
}

#[test]
fn an_answer_from_a_mounts_cache_counts_as_it_was_given() {
    let old_day = Seen::File { size: 3, modified: 0 };
    let cases = [
        ("true", "flag", Seen::Absent, true),
        ("true", "STOP", Seen::Present, true),
        ("true", "day", old_day, true),
        ("true", "STOP", Seen::Absent, false),
        ("touch STOP", "STOP", Seen::Absent, false),
        ("echo 1 >> day", "day", old_day, false),
    ];
    for (script, name, seen, stops) in cases {
        let mut job = Job::new(INPUTS);
        job.run(script);
        let recorder = Recorder::new(job.scope.clone(), job.timeline);
        recorder.note_seen(&job.at(name), Question::Status, seen).unwrap();
        match stops {
            true => assert_stops(&mut job, name, script),
            false => assert_eq!(job.roll_back(1), Ok(()), "{script}"),
        }
    }
}

#[test]
fn a_replays_own_writes_are_no_departure_while_it_is_being_judged() {
    const EACH: &str = "for name in {1..30}; do";
    let mut job = Job::in_memory(&format!("{EACH} echo monday > $name; done"));
    let work = format!(
        "cat * > /dev/null; {EACH} echo 1 >> $name; sleep 0.00$((name % 10)); echo 2 1<> $name; done"
    );
    assert_eq!(job.run(&work), []);
    job.roll_back(1).unwrap();
    std::thread::scope(|scope| {
        let replay = scope.spawn(|| assert_eq!(job.run(&work), []));
        while !replay.is_finished() {
            assert_eq!(job.journal.departure().unwrap(), None);
        }
    });
}
