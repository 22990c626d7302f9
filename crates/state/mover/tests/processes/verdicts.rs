//! Which copy runs, and when.

use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use causeway_mover::Source;
use causeway_wire::AttemptId;
use rustix::process::Signal;
use tokio::io::AsyncReadExt;

use crate::subject::Subject;

#[tokio::test]
async fn neither_copy_runs_before_its_own_verdict() {
    let mut subject = Subject::running("counter.c", &[]);
    let counted = subject.directory.path().join("count");
    for commit in [false, true, false, true] {
        subject.stage().await.unwrap();
        subject.prepare().await.unwrap();
        let before = std::fs::read(&counted).unwrap();
        causeway_mover::release(subject.pid(), AttemptId(0)).unwrap();
        subject.signal(Signal::URG);
        subject.signal(Signal::CONT);
        std::thread::sleep(Duration::from_millis(100));
        assert!(std::fs::read(&counted).unwrap() == before && !subject.has_printed());
        if commit { subject.commit() } else { subject.abort() }
    }
    subject.finish();
}

#[tokio::test]
async fn a_broken_stream_resumes_the_source_without_a_verdict() {
    let mut subject = Subject::running("memory.c", &[]);
    subject.stage().await.unwrap();
    let (near, far) = tokio::io::duplex(4096);
    let (reader, writer) = tokio::io::split(far);
    assert!(
        subject.prepare_over(near, tokio::io::join(reader.take(20_000), writer)).await.is_err()
    );
    subject.agent();
    subject.abort();
    subject.relocate().await;
    subject.finish();
}

#[tokio::test]
async fn a_stream_that_breaks_among_lent_pages_sends_the_program_no_signal() {
    let mut subject = Subject::running("fields.c", &[]);
    subject.stage().await.unwrap();
    let (near, far) = tokio::io::duplex(4096);
    let (reader, writer) = tokio::io::split(far);
    let broken = tokio::io::join(reader.take(2 << 20), writer);
    assert!(subject.prepare_over(near, broken).await.is_err());
    subject.agent();
    for task in std::fs::read_dir(format!("/proc/{}/task", subject.pid())).unwrap() {
        let status = std::fs::read_to_string(task.unwrap().path().join("status")).unwrap();
        assert!(status.contains("SigPnd:\t0000000000000000"), "{status}");
    }
    subject.abort();
    subject.relocate().await;
    subject.finish();
}

#[tokio::test]
async fn signals_and_exit_status_pass_through_a_restorer() {
    for (sent, code, fatal) in [(Signal::USR1, Some(7), None), (Signal::TERM, None, Some(15))] {
        let mut subject = Subject::running("counter.c", &[]);
        subject.relocate().await;
        subject.signal(sent);
        let status = subject.wait();
        assert_eq!((status.code(), status.signal()), (code, fatal));
    }
}

#[tokio::test]
async fn a_moved_process_dies_with_its_restorer() {
    let mut subject = Subject::running("counter.c", &[]);
    subject.relocate().await;
    subject.signal(Signal::KILL);
    assert_eq!(std::io::Read::read(&mut subject.agent(), &mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_slow_keepers_cause_comes_before_any_guess_at_why_a_copy_ended() {
    let mut subject = Subject::running("counter.c", &[]);
    subject.conditions.start_failure = Some("cannot enter its namespaces");
    subject.stage().await.unwrap();
    let refusal = subject.prepare().await.unwrap_err().0;
    assert_eq!(refusal, "its new copy could not start: cannot enter its namespaces");
    subject.release();
    subject.finish();
}
