//! File locks pass from the old copy to the new.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crate::subject::Subject;

fn open(subject: &Subject, name: &str) -> File {
    File::options().read(true).write(true).open(subject.directory.path().join(name)).unwrap()
}

fn assert_held(subject: &Subject) {
    assert!(open(subject, "output.h5").try_lock_shared().is_err());
    assert!(open(subject, "input").try_lock().is_err());
    assert!(open(subject, "input").try_lock_shared().is_ok());
}

#[tokio::test]
async fn locks_stay_held_through_moves_and_aborts() {
    let mut subject = Subject::running("locks.c", &[]);
    for commit in [true, false, true, true, false] {
        subject.stage().await.unwrap();
        subject.prepare().await.unwrap();
        assert_held(&subject);
        if commit {
            subject.commit()
        } else {
            subject.abort()
        }
        assert_held(&subject);
    }
    subject.finish();
}

#[tokio::test]
async fn a_new_copy_waits_until_the_old_one_has_let_go_of_a_shared_lock() {
    let mut subject = Subject::running("locks.c", &["shared"]);
    subject.stage().await.unwrap();
    subject.prepare().await.unwrap();
    std::fs::write(subject.directory.path().join("stop"), "").unwrap();
    subject.release_arrival();
    std::thread::sleep(Duration::from_millis(200));
    assert!(!subject.has_printed());
    subject.commit_silently();
    subject.finish();
}

#[tokio::test]
async fn a_rank_that_stays_waits_until_its_copy_has_let_go() {
    let mut subject = Subject::running("locks.c", &[]);
    subject.stage().await.unwrap();
    subject.prepare().await.unwrap();
    std::fs::write(subject.directory.path().join("stop"), "").unwrap();
    subject.release();
    std::thread::sleep(Duration::from_millis(200));
    assert!(!subject.has_printed());
    subject.end_arrival();
    subject.finish();
}

#[tokio::test]
async fn a_rank_whose_locked_file_was_changed_does_not_go_on() {
    let mut subject = Subject::running("locks.c", &[]);
    subject.stage().await.unwrap();
    subject.prepare().await.unwrap();
    open(&subject, "output.h5").write_all_at(b"foreign", 4096).unwrap();
    subject.commit_silently();
    assert_eq!(subject.wait().code(), Some(125));
}
