//! What the journal keeps, and which file comes back under a name.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_undo::Journal;
use causeway_wire::SnapshotId;

use crate::job::{Job, SETUP};

#[test]
fn files_keep_their_identity_and_what_is_undone_stays_though_the_job_succeeds() {
    let mut job = Job::new(SETUP);
    let inodes =
        |job: &Job| ["d/a", "d/e", "d/e/a"].map(|name| job.at(name).metadata().unwrap().ino());
    let before = inodes(&job);
    job.run("echo newer > new; mv new d/a; echo more >> a; echo tail >> b; mv d/e f");
    job.roll_back(1).unwrap();
    assert_eq!(inodes(&job), before);
    let aside = job.journal.close().unwrap().remove(0);
    let read = |name: &str| fs::read_to_string(aside.join(name)).unwrap();
    let tail = format!("b.from-byte-{}", job.at("b").metadata().unwrap().len());
    assert_eq!([read("d/a"), read("a"), read(&tail)], ["newer\n", "one\nmore\n", "tail\n"]);
}

#[test]
fn nothing_stays_of_a_rollback_whose_replay_was_the_same() {
    let mut job = Job::new(SETUP);
    let script = "echo newer > new; mv new d/a; echo tail >> b; mkdir n; ln -s b n/link; : > flag";
    job.run(script);
    job.roll_back(1).unwrap();
    job.run(&format!("{script}; rm flag"));
    assert_eq!(job.journal.close().unwrap(), Vec::<PathBuf>::new());
    assert!(!job.at(&job.scope.store).exists());
}

#[test]
fn the_late_writes_of_a_host_that_was_lost_on_a_network_disk_lead_nowhere() {
    let mut job = Job::new(SETUP);
    let (before, inode) = (job.tree(), job.at("b").metadata().unwrap().ino());
    let unsent = fs::File::options().write(true).open(job.at("a")).unwrap();
    job.run("echo lost >> a");
    // Such a host has not sealed its intent log.
    let interval = job.at(&job.scope.store).join("0-1");
    job.outside(&format!("printf '\\0' 1<> $(echo {}/ledger-*)", interval.display()));
    job.run("echo survivor >> b");
    job.roll_back(1).unwrap();
    unsent.write_all_at(b"late", 0).unwrap();
    assert_eq!(job.tree(), before);
    assert_eq!(job.at("b").metadata().unwrap().ino(), inode, "no other file is copied");
}

#[test]
fn the_times_of_a_link_and_a_pipe_go_back() {
    let mut job = Job::new(&format!("{SETUP}; mkfifo pipe; touch -h -d yesterday l pipe"));
    let times = |job: &Job| job.shell("stat -c %y l pipe").output().unwrap().stdout;
    let before = times(&job);
    job.run("touch -h l pipe");
    assert_ne!(times(&job), before);
    job.roll_back(1).unwrap();
    assert_eq!(times(&job), before);
}

#[test]
fn link_counts_leave_the_journal_out() {
    let script = "mv b moved; mv a again; mv l link; exec 3< d/a; rm d/a; \
        stat -c %h moved again link - <&3 > counts; python3 -c \"import os; \
        print(os.stat('moved').st_nlink, os.lstat('link').st_nlink, os.fstat(3).st_nlink)\" >> counts; \
        ln d/e/a second; mv moved last";
    let mut job = Job::new(SETUP);
    for _ in 0..2 {
        job.run(script);
        assert_eq!(fs::read_to_string(job.at("counts")).unwrap(), "1\n2\n1\n0\n1 1 0\n");
        job.mark(2);
        job.run("mv last final; stat -c %h final > counts");
        assert_eq!(fs::read_to_string(job.at("counts")).unwrap(), "1\n");
        job.roll_back(1).unwrap();
    }
    job.journal.keep_only(&[SnapshotId(1)].into()).unwrap();
    assert_eq!(["a", "b", "d/e/a"].map(|name| job.at(name).metadata().unwrap().nlink()), [2, 1, 1]);
}

#[test]
fn a_listing_leaves_the_store_out_so_a_job_that_empties_its_directory_can_roll_back() {
    let mut job = Job::new(&format!("{SETUP}; touch $(seq -f a-rather-long-name-%g 1200)"));
    let before = job.tree();
    job.run("names=$(ls -A | wc -l); find . -mindepth 1 -delete; echo $names $(ls -A) > seen");
    assert_eq!(fs::read_to_string(job.at("seen")).unwrap(), "1205\n");
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn an_archived_file_stays_whole_through_two_rollbacks() {
    for archiving in ["mv year archived", "ln year archived"] {
        let mut job = Job::new("echo 1 > draft");
        job.run("echo 2 >> draft");
        job.mark(2);
        let inode = job.at("draft").metadata().unwrap().ino();
        job.run("echo 3 >> draft; mv draft year");
        job.outside(archiving);
        for (snapshot, text) in [(2, "1\n2\n"), (1, "1\n")] {
            job.roll_back(snapshot).unwrap();
            let read = |name| fs::read_to_string(job.at(name)).unwrap();
            assert_eq!(["draft", "archived"].map(read), [text, "1\n2\n3\n"]);
            job.run("echo replayed >> draft");
        }
        assert_eq!(job.journal.replaced().unwrap().files, [inode]);
    }
}

#[test]
fn a_file_that_a_writer_may_still_have_mapped_gives_all_its_names_to_a_copy() {
    let script =
        "python3 -c \"import mmap; f = open('a', 'r+b'); mmap.mmap(f.fileno(), 0)[:3] = b'new'\"";
    for has_ended in [true, false] {
        let mut job = Job::new(SETUP);
        let (before, old) = (job.tree(), job.at("a").metadata().unwrap().ino());
        job.journal = job.journal.with_feeds([job.at("a")]);
        let writer = job.run_unended(script);
        if has_ended {
            writer.end();
        }
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
        let [first, second] = ["a", "c"].map(|name| job.at(name).metadata().unwrap().ino());
        assert_eq!((first, first == old), (second, has_ended));
    }
}

#[test]
fn a_file_on_another_disk_comes_back_as_itself_and_its_annex_goes_with_the_job() {
    let (mut job, other) = (Job::new("true"), tempfile::tempdir_in("/dev/shm").unwrap());
    job.scope.store += &std::process::id().to_string();
    job.scope.exempt = vec!["/dev/null".into()];
    job.journal = Journal::new(&job.scope);
    job.outside(&format!("ln -s {} out; echo old > out/restart", other.path().display()));
    job.mark(1);
    let inode = |job: &Job| job.at("out/restart").metadata().unwrap().ino();
    let before = inode(&job);
    assert_eq!(
        job.run("mv out/restart out/last; stat -c %h out/last > links; cp links out/restart"),
        []
    );
    assert_eq!(fs::read_to_string(job.at("links")).unwrap(), "1\n");
    job.mark(2);
    job.run("rm out/last");
    job.mark(3);
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
    job.roll_back(1).unwrap();
    assert_eq!(inode(&job), before);
    job.journal.close().unwrap();
    assert_eq!(job.at("out/restart").metadata().unwrap().nlink(), 1);
    assert!(!Path::new(&format!("/dev/shm/{}-annex", job.scope.store)).exists());
}

#[test]
fn what_the_replay_has_written_again_is_not_kept_twice() {
    let mut job = Job::new(SETUP);
    let script = "echo same > new; echo tail >> b; echo $$ > differs; echo 1 > late";
    job.run(&format!("{script}; echo 2 >> late"));
    job.roll_back(1).unwrap();
    job.run(script);
    job.journal.drop_replayed().unwrap();
    let aside = job.journal.close().unwrap().remove(0);
    let names = BTreeSet::from_iter(aside.read_dir().unwrap().map(|it| it.unwrap().file_name()));
    assert_eq!(Vec::from_iter(names), ["differs", "late"]);
}
