//! Archiving finished output stops no rollback, and loses nothing.

use causeway_undo::Journal;
use causeway_watch::OpenFor;
use causeway_wire::SnapshotId;

use crate::job::Job;

#[test]
fn an_archived_file_that_spans_the_snapshot_comes_back_as_a_copy() {
    // How it is archived and read, and whether the console has to have looked at the journal first.
    let cases = [
        ("mv out archive", "cat archive/out", false),
        ("gzip out", "zcat out.gz", true),
        ("gzip out", "zcat out.gz", false),
        ("tar --remove-files -cf archive/all out", "tar -xOf archive/all", true),
    ];
    for (archiving, reading, is_audited) in cases {
        let mut job = Job::new("mkdir archive");
        job.run("seq 3 >> out; chmod 640 out");
        job.mark(2);
        for _ in 0..2 {
            let before = job.tree()[&job.at("out")];
            job.run("cat out > /dev/null; echo 4 >> out; printf 0 1<> out");
            assert!(job.journal.has_caught_up().unwrap());
            job.journal.end_replay(job.timeline).unwrap();
            if is_audited {
                assert_eq!(job.journal.obstacles(SnapshotId(2)), [].into());
            }
            job.outside(&format!("rm -f out.gz; {archiving}"));
            job.roll_back(2).expect(archiving);
            assert_eq!(job.tree()[&job.at("out")], before, "{archiving}");
            job.outside(&format!("test \"$({reading} | xargs)\" = '0 2 3 4'"));
        }
        job.roll_back(1).expect(archiving);
        job.outside(&format!("test ! -e out && {reading} | grep -q 4"));
    }
}

#[test]
fn a_file_that_was_open_in_the_snapshot_can_be_compressed_before_any_audit() {
    let mut job = Job::new("echo 1 > out");
    let (before, open) =
        (job.tree()[&job.at("out")], [(job.at("out").into(), None, OpenFor::Appending)].into());
    Journal::new(&job.scope).note_open(job.timeline, SnapshotId(1), open, [].into()).unwrap();
    job.run("echo 2 >> out");
    job.outside("gzip out");
    job.roll_back(1).unwrap();
    assert_eq!(job.tree()[&job.at("out")], before);
}

#[test]
fn an_archive_of_another_file_is_not_unpacked_in_its_place() {
    for (setup, change) in
        [("gzip -k out; touch -d yesterday out.gz", "rm out"), ("true", "seq 7 8 > out; gzip out")]
    {
        let mut job = Job::new(&format!("echo 1 > out; {setup}"));
        job.run("echo 2 >> out; touch out");
        job.outside(change);
        assert!(job.roll_back(1).unwrap_err().contains("/out has been moved"), "{change}");
    }
}

#[test]
fn a_later_file_with_a_removed_ones_number_is_not_taken_for_it() {
    let mut job = Job::new("echo 1 > january");
    job.run("echo 2 >> january");
    job.outside("rm january");
    // On ext4 one of so many gets the number.
    job.run("for n in {1..20}; do echo other > february-$n; done");
    assert!(job.roll_back(1).unwrap_err().contains("/january has been moved"));
}

#[test]
fn others_files_in_a_new_directory_wait_until_the_replay_has_made_it() {
    // The replay, whether a snapshot follows it, and how many files stay in the store.
    let cases = [
        ("mkdir year year/month", true, 0),
        ("true", false, 0),
        ("mkdir year new; echo new > new/out.gz; mv new year/month", true, 1),
    ];
    for (replay, has_snapshot, staying) in cases {
        let mut job = Job::new("true");
        job.run("mkdir -p year/month; echo 1 > year/month/out");
        job.outside("gzip year/month/out; mkdir year/plots; touch year/plots/empty");
        job.roll_back(1).unwrap();
        job.journal.drop_replayed().unwrap();
        assert_eq!(job.tree(), [].into());
        job.run(replay);
        if has_snapshot {
            job.journal.drop_replayed().unwrap();
            job.outside("test -e year/plots/empty");
        }
        let left = job.journal.close().unwrap();
        assert_eq!(left.len(), staying, "{replay}");
        let place = left.first().cloned().unwrap_or(job.at("year/month"));
        job.outside(&format!("test -e year/plots/empty && zgrep -q 1 {}/out.gz", place.display()));
    }
}

#[test]
fn a_file_that_the_job_has_found_in_its_new_directory_stops_the_rollback() {
    for look in ["cat inbox/forcing", "ls inbox"] {
        let mut job = Job::new("true");
        job.run("mkdir inbox");
        job.outside("echo 1 > inbox/forcing");
        job.run(look);
        job.journal = job.journal.with_feeds([job.at("inbox")]);
        assert!(job.roll_back(1).unwrap_err().contains("/inbox/forcing has been put"), "{look}");
    }
}
