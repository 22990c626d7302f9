//! Moves that meet the program's own signal handlers.

use rustix::process::Signal;

use crate::subject::Subject;

fn leave(subject: &Subject) {
    std::fs::write(subject.directory.path().join("leave"), "").unwrap();
    assert_eq!(subject.line(), "outside");
}

#[tokio::test]
async fn a_signal_that_comes_during_a_stop_ends_a_wait() {
    let mut subject = Subject::running("handler.c", &[]);
    subject.wait_until_in(libc::SYS_pause);
    subject.stage().await.unwrap();
    subject.prepare().await.unwrap();
    subject.signal(Signal::USR1);
    subject.abort();
    assert_eq!(subject.line(), "inside");
    leave(&subject);
    subject.finish();
}

#[tokio::test]
async fn a_thread_inside_a_handler_moves_only_between_like_nodes() {
    let mut subject = Subject::running("handler.c", &[]);
    subject.wait_until_in(libc::SYS_pause);
    subject.signal(Signal::USR1);
    assert_eq!(subject.line(), "inside");
    subject.relocate().await;

    subject.conditions.other_kernel = true;
    subject.stage().await.unwrap();
    let refusal = subject.prepare().await.unwrap_err().0;
    assert!(refusal.contains("stays in a signal handler"), "{refusal}");
    subject.abort();
    leave(&subject);
    subject.relocate().await;
    subject.finish();
}
