//! Another process's changes stay, or stop the rollback.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use causeway_wire::SnapshotId;

use crate::job::{Job, SETUP};

#[test]
fn other_writers_files_stay() {
    let mut job = Job::new(SETUP);
    job.outside("echo before >> a");
    job.run("rm -f STOP; echo ours >> a; touch -c STOP");
    job.outside("touch STOP; echo theirs >> d/a");
    job.journal = job.journal.with_feeds([job.at("STOP")]);
    job.roll_back(1).unwrap();
    let read = |name| fs::read_to_string(job.at(name)).unwrap();
    assert_eq!(["STOP", "a", "d/a"].map(read), ["", "one\nbefore\n", "two\ntheirs\n"]);
}

#[test]
fn a_clash_stops_the_rollback_before_it_changes_anything() {
    let clashes = [
        ("echo ours >> b", "echo theirs >> b", "/b holds more"),
        ("echo ours > new", "echo theirs >> new", "/new holds more"),
        ("echo ours >> b", "mv b archived; echo new > b", "/b has been moved"),
        ("echo ours >> b", "mv b archived; : > archived", "/b has been cut short"),
        ("echo ours >> b", "rm b", "/b has been moved"),
        ("rm b", "echo theirs > b", "/b holds more"),
        ("mkdir out; ls out", "touch out/theirs", "/out/theirs has been put"),
        ("echo ours >> b", "touch -d '1 minute' b", "/b was changed"),
        ("cp a copy", "echo theirs >> copy", "/copy holds more"),
        ("echo ours >> b", "truncate -s 9 b", "/b has been cut short"),
        (
            "echo x 1<> b",
            "touch -r b time; printf y | dd of=b bs=1 seek=5 conv=notrunc; touch -r time b",
            "/b was changed where",
        ),
        ("mkdir n; rmdir n", "mkdir n", "/n has stood for"),
        ("echo ours >> b", "find . -xtype l -delete", "deleted some of its records"),
        ("echo x 1<> b", "find . -name 'block-*' -delete", "deleted some of its records"),
    ];
    for (ours, theirs, cause) in clashes {
        let mut job = Job::new(SETUP);
        job.run(&format!("echo more >> a; {ours}"));
        job.outside(theirs);
        let before = job.tree();
        let refusal = job.roll_back(1).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(job.tree(), before);
    }
}

#[test]
fn on_a_network_disk_a_lost_hosts_writes_may_be_missing_but_no_others_may_be_there() {
    const LOST: u8 = 0;
    const SEALED: u8 = 1;
    let over_our_bytes = "printf y | dd of=b bs=1 seek=1 conv=notrunc; touch -d '1 minute' b";
    for (writer_of_a, theirs, stops) in [
        (SEALED, over_our_bytes, true),
        (LOST, over_our_bytes, true),
        (LOST, "echo theirs >> b", true),
        (LOST, "echo theirs >> a", true),
        (LOST, "printf y | dd of=a bs=1 seek=5 conv=notrunc", true),
        (LOST, "truncate -s 6 a", false),
    ] {
        let mut job = Job::new(SETUP);
        let interval = job.at(&job.scope.store).join("0-1");
        job.run("echo more >> a");
        let intent_log = format!("$(echo {}/ledger-*)", interval.display());
        job.outside(&format!("printf '\\{writer_of_a}' 1<> {intent_log}"));
        job.run("echo ours 1<> b");
        job.outside(theirs);
        assert_eq!(job.roll_back(1).is_err(), stops, "{writer_of_a} {theirs}");
    }
}

#[test]
fn an_empty_file_is_not_blamed_for_the_one_whose_number_it_got() {
    let mut job = Job::new("true");
    let before = job.tree();
    // On ext4 one of so many gets a number again. The pause outlasts the stamps that a write may cause.
    job.run("for n in {1..20}; do echo $n > old-$n; done; sleep 2.2; rm old-*; for n in {1..20}; do : > flag-$n; done");
    job.roll_back(1).unwrap();
    assert_eq!(job.tree(), before);
}

#[test]
fn a_name_that_another_process_refills_stops_the_rollback_even_after_a_merge() {
    for is_merged in [false, true] {
        let mut job = Job::new("echo 1 > order");
        job.run("rm order");
        job.mark(2);
        job.outside("echo 2 > order");
        job.run("rm order");
        if is_merged {
            job.mark(3);
            job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
        }
        assert!(job.roll_back(1).unwrap_err().contains("/order has stood for"));
    }
}

#[test]
fn calls_that_failed_claim_no_name_and_a_flag_stays_under_a_name_that_the_job_has_used() {
    let mut job = Job::new(&format!("{SETUP}; mkdir archive"));
    job.run("touch STOP; rm STOP; mv d archive; mv -n a b; rmdir archive; echo ours >> a");
    job.outside("touch STOP; echo theirs > archive/a; echo new > n; mv n b; chmod 600 a");
    job.journal = job.journal.with_feeds(["STOP", "a", "b"].map(|name| job.at(name)));
    job.roll_back(1).unwrap();
    let read = |name| fs::read_to_string(job.at(name)).unwrap();
    assert_eq!(["STOP", "archive/a", "b", "d/a"].map(read), ["", "theirs\n", "new\n", "two\n"]);
    assert_eq!(job.at("a").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn writers_that_contend_for_names_are_not_taken_for_strangers() {
    let mut job = Job::new("echo old > latest");
    let before = job.tree();
    let script = "for turn in {1..60}; do mkdir lock && rmdir lock; (set -C; : > flag); rm -f flag; \
        : >> kept; rm -f kept; echo $$ > new.$$; mv new.$$ latest; mv latest mine.$$; mv mine.$$ latest; done";
    for snapshot in 2..5 {
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(job.run(script), []));
            }
        });
        job.mark(snapshot);
        job.journal.keep_only(&[SnapshotId(1), SnapshotId(snapshot)].into()).unwrap();
    }
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn what_would_stop_a_rollback_shows_beforehand() {
    let job = Job::new(SETUP);
    job.run("echo last >> b");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    job.outside("gzip b");
    let found = job.journal.obstacles(SnapshotId(1));
    assert!(found.first().unwrap().cause.contains("/b has been moved"));
    assert_eq!(job.journal.obstacles(SnapshotId(1)), found);
    job.mark(2);
    assert_eq!(job.journal.obstacles(SnapshotId(2)), [].into());
}

#[test]
fn an_archived_series_calls_for_a_snapshot_and_stops_a_rollback_once_it_has_gone_on() {
    let cases = [
        ("echo 1 > out", "true", false, false),
        ("echo 1 >> out", "true", true, false),
        ("echo 1 > out", "echo 2 > out", true, false),
        ("echo 1 >> out", "echo 2 >> out", true, true),
    ];
    for (first, second, is_told, stops) in cases {
        let mut job = Job::new(SETUP);
        job.run(first);
        job.outside("gzip out");
        job.run(second);
        let (found, before) = (job.journal.obstacles(SnapshotId(1)), job.tree());
        assert_eq!(
            found.iter().any(|it| it.cause.contains("/out, whose")),
            is_told,
            "{first}; {second}"
        );
        assert_eq!(job.roll_back(1).is_err(), stops, "{first}; {second}");
        assert_eq!(job.tree() == before, stops || second == "true");
    }
}

#[test]
fn a_series_that_a_rollback_gave_to_a_copy_was_not_taken_by_another_process() {
    let mut job = Job::new(SETUP);
    job.run("echo 1 >> out");
    job.mark(2);
    job.run("echo 2 >> out");
    job.outside("ln out archived");
    job.roll_back(2).unwrap();
    job.run("echo 2 >> out");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    assert_eq!(job.roll_back(1), Ok(()));
}

#[test]
fn a_log_that_threads_append_to_is_no_lasting_obstacle_and_no_clash() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    let script = "python3 -c \"import os, threading; log = os.open('a', os.O_WRONLY | os.O_APPEND); \
        work = lambda: [(os.write(log, b'line'), os.access('b', 0)) for _ in range(2000)]; \
        [threading.Thread(target=work).start() for _ in range(3)]\"";
    std::thread::scope(|scope| {
        let (writer, mut earlier) =
            (scope.spawn(|| assert_eq!(job.run(script), [])), BTreeSet::new());
        while !writer.is_finished() {
            let found = job.journal.obstacles(SnapshotId(1));
            assert_eq!(found.intersection(&earlier).next(), None);
            earlier = found;
        }
    });
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn an_edit_between_two_writers_stops_the_rollback_and_their_own_do_not() {
    // Each write comes in a later tick of the clock.
    let write = |byte: char| format!("sleep 0.02; printf {byte} 1<> b; test -e b");
    for (snapshots, is_merged) in [(1, false), (2, false), (3, true)] {
        for is_edited in [false, true] {
            let mut job = Job::new(SETUP);
            job.outside(&write('u'));
            job.run(&write('1'));
            if snapshots > 1 {
                job.mark(2);
            }
            if is_edited {
                job.outside(&write('v'));
            }
            job.run(&write('2'));
            job.run(&write('3'));
            if is_merged {
                job.mark(3);
                job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
            }
            let refusal = job.roll_back(1).err();
            let is_named = refusal.as_ref().map(|it| it.contains("/b was changed when"));
            assert_eq!(is_named, is_edited.then_some(true), "{snapshots}: {refusal:?}");
        }
    }
}

/// Changes one byte of `out`, and leaves its size and time as they were.
fn edit_unstamped(job: &Job, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(job.at("out")).unwrap();
    let (modified, mut byte) = (file.metadata().unwrap().modified().unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
    file.set_modified(modified).unwrap();
}

fn python(lines: &str) -> String {
    format!(
        "python3 -c \"import os, random\nout = os.open('out', os.O_RDWR | os.O_CREAT)\n{lines}\nos.access('out', 0)\""
    )
}

#[test]
fn an_edit_of_the_jobs_new_bytes_stops_the_rollback_though_no_stamp_shows_it() {
    let scattered = "random.seed(1); os.write(out, bytes(3 << 20))\nfor _ in range(300): \
        os.pwrite(out, random.randbytes(1 << random.randrange(22)), random.randrange(3 << 20))";
    let rows = |rank| {
        python(&format!(
            "for row in range(50): os.pwrite(out, b'{rank}' * 8, 16 * row + 8 * {rank})"
        ))
    };
    // The scripts of one writer after another, and the byte that is edited.
    let cases = [
        (vec!["echo 1 >> out; echo 2 >> out".into()], 5),
        (vec!["echo 1 >> out".into(), "echo 2 >> out".into()], 4),
        (vec!["rm out; seq 400000 > out".into()], 2_000_000),
        (vec!["seq 9 > out; seq 5 > out".into()], 2),
        (vec!["seq 9 > new; mv new out".into()], 2),
        (vec![python("os.writev(out, [b'ab', b'', b'cd' * 200000])")], 300_000),
        (
            vec![python(
                "for n in range(9): os.pwrite(out, b'%d' % n, 1); os.pwrite(out, b'row', 4 + 3 * n)",
            )],
            1,
        ),
        (vec![python("for n in range(9): os.pwrite(out, b'%d' % n, 1)")], 1),
        (vec![python(scattered)], 1 << 20),
        (vec![rows(0), rows(1)], 400),
        (vec!["seq 9000 > new; cp new out".into()], 5000),
        (
            vec!["seq 9000 > new".into(), python("os.sendfile(out, os.open('new', 0), 7, 9000)")],
            5000,
        ),
        (vec![python("r, w = os.pipe(); os.write(w, b'x' * 3000); os.splice(r, out, 9000)")], 2000),
        (vec!["seq 9000 > out".into(), "echo header 1<> out".into()], 2),
        (vec!["seq 9000 > out".into(), "echo header 1<> out".into()], 500),
        (vec!["seq 9000 > out".into(), "truncate -s 1500 out".into()], 1400),
        (
            vec![
                python(scattered),
                python(&scattered.replace("1); os.write(out, bytes(3 << 20)", "2")),
            ],
            1 << 20,
        ),
    ];
    for ((scripts, offset), is_merged) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut job = Job::new("echo old > out");
        let before = job.tree();
        scripts.iter().for_each(|script| assert_eq!(job.run(script), []));
        if is_merged {
            job.mark(2);
            job.mark(3);
            job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
        }
        edit_unstamped(&job, *offset);
        let refusal = job.roll_back(1).expect_err(&scripts[0]);
        assert!(refusal.contains("/out was changed where the job wrote"), "{scripts:?}: {refusal}");
        edit_unstamped(&job, *offset);
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{scripts:?}");
    }
}

#[test]
fn the_bytes_of_writers_that_race_are_told_from_an_edit() {
    let scripts = [
        "for n in {1..500}; do echo rank $$ step $n; done >> out",
        "for n in {1..40}; do seq $$ $(($$ + 40 * n)); done >> out",
        "for _ in 1 2; do for n in {1..200}; do echo $BASHPID $n; done & done > out; wait",
        "for n in {1..40}; do seq 9000 > out; done",
    ];
    for script in scripts {
        let mut job = Job::new("echo old > out");
        let before = job.tree();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(job.run(script), []));
            }
        });
        edit_unstamped(&job, 900);
        assert!(job.roll_back(1).expect_err(script).contains("/out was changed where"), "{script}");
        edit_unstamped(&job, 900);
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{script}");
    }
}

#[test]
fn writes_that_overlap_fail_or_pass_no_buffer_are_not_taken_for_anothers() {
    let fill = "seq 1000 > out";
    let limited = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (9, 9)); os.write(out, b'x' * 99)";
    let racing = "import threading\nwork = lambda n: [os.pwrite(out, b'%d' % n * 99, at) for at in range(300)]\n\
        for n in range(3): threading.Thread(target=work, args=[n]).start()";
    let seconds = [
        "echo x 1<> out".into(),
        "truncate -s 9 out; truncate -s 9000 out".into(),
        "cp a out".into(),
        "fallocate -p -l 100 out".into(),
        "rm out; echo x > out".into(),
        python("os.sendfile(out, os.open('a', 0), 0, 4)"),
        python(&format!("os.ftruncate(out, 0); {limited}")),
        python(racing),
    ];
    for second in seconds {
        for scripts in [vec![fill, &second], vec![&format!("{fill}; {second}")]] {
            let mut job = Job::new("echo one > a");
            let before = job.tree();
            scripts.iter().for_each(|script| assert_eq!(job.run(script), []));
            assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{scripts:?}");
        }
    }
}

#[test]
fn threads_that_go_back_to_a_position_do_not_wait_for_each_other_for_good() {
    for descriptor in ["out", "os.open('out', os.O_WRONLY)"] {
        let mut job = Job::new("echo old > out");
        let before = job.tree();
        let script = python(&format!(
            "import threading, time\n\
             work = lambda it: [(os.lseek(it, 0, 0), os.write(it, b'step'), time.sleep(0.001)) for _ in range(500)]\n\
             for _ in range(4): threading.Thread(target=work, args=[{descriptor}]).start()"
        ));
        assert_eq!(job.run(&script), []);
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before), "{descriptor}");
    }
}
