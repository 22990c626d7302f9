//! Moves real processes on one machine, with the real restorer and no cluster.
//!
//! Each program in `programs/` prints "ready", exercises one kind of state until a file named `stop`
//! appears, checks itself throughout, and prints "ok".
#![allow(unsafe_code)]

mod damage;
mod handlers;
mod locks;
mod states;
mod subject;
mod verdicts;

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use causeway_mover::{Source, Survey};
use subject::Subject;

const MOVES: usize = 10;

fn choose_ids(subject: &mut Subject, command: &mut Command, new: bool) {
    if new {
        subject.forbid_namespaces();
        command.env("CAUSEWAY_NEW_IDS", "allow");
    }
    assert_eq!(subject.mover.platform().keeps_ids, !new, "these tests need user namespaces");
}

/// Moves a program with and without namespaces and root, through kernels with the same vdso and others.
async fn survives_moves(source: &str) {
    for (plain, unprivileged) in [(false, false), (false, true), (true, true)] {
        let mut subject = Subject::new(unprivileged);
        let mut command = Command::new(subject.compile(source));
        choose_ids(&mut subject, &mut command, plain);
        subject.launch(command);
        for round in 0..MOVES {
            subject.conditions.other_kernel = round % 4 == 2;
            subject.relocate().await;
        }
        subject.finish();
    }
}

#[tokio::test]
async fn memory_of_every_kind_moves() {
    survives_moves("memory.c").await;
}

#[tokio::test]
async fn a_sample_foretells_the_coded_size() {
    let mut subject = Subject::running("mixed.c", &[]);
    let survey: Survey = causeway_wire::codec::decode(&subject.survey().await.unwrap()).unwrap();
    let estimate = subject.mover.coded_bytes(subject.pid(), survey.bytes).await;
    // The noise counts in full, the zeros not at all, and the field for a part.
    assert!((survey.bytes * 3 / 10..survey.bytes * 6 / 10).contains(&estimate), "{estimate}");
    subject.finish();
}

#[tokio::test]
async fn huge_pages_and_other_advice_move() {
    survives_moves("advice.c").await;
}

#[tokio::test]
async fn threads_keep_their_registers_and_locks() {
    survives_moves("threads.c").await;
}

#[tokio::test]
async fn threads_that_start_others_move() {
    survives_moves("starts.c").await;
}

#[tokio::test]
async fn a_thread_that_gets_a_new_id_is_not_stopped_in_the_loader() {
    survives_moves("loading.c").await;
}

#[tokio::test]
async fn a_node_without_namespaces_takes_no_rank_and_lets_none_leave_home() {
    let mut subject = Subject::running("threads.c", &[]);
    subject.forbid_namespaces();
    for (leaves_home, cause) in
        [(false, "the target lacks or forbids"), (true, "it could not return")]
    {
        subject.conditions.leaves_home = leaves_home;
        let refusal = subject.stage().await.unwrap_err().0;
        assert!(refusal.contains(cause), "{refusal}");
    }
    subject.finish();
}

#[tokio::test]
async fn files_pipes_and_buffered_output_move() {
    survives_moves("files.c").await;
}

#[tokio::test]
async fn unnamed_files_keep_their_seals_times_locks_and_mappings() {
    survives_moves("unnamed.c").await;
}

#[tokio::test]
async fn every_view_of_a_file_shows_the_same_moved_or_not() {
    Subject::running("views.c", &[]).finish();
    survives_moves("views.c").await;
}

#[tokio::test]
async fn semaphores_without_names_move_and_are_shared_with_later_children() {
    survives_moves("semaphores.c").await;
}

#[tokio::test]
async fn segments_keep_their_views_their_ends_and_their_holes() {
    survives_moves("segments.c").await;
}

#[tokio::test]
async fn handlers_timers_and_pending_signals_move() {
    survives_moves("signals.c").await;
}

#[tokio::test]
async fn a_timers_pending_signal_is_the_same_stopped_moved_or_not() {
    Subject::running("expiries.c", &[]).finish();
    let mut stayer = Subject::running("expiries.c", &[]);
    stayer.stage().await.unwrap();
    stayer.prepare().await.unwrap();
    stayer.abort();
    stayer.finish();
    survives_moves("expiries.c").await;
}

#[tokio::test]
async fn threads_that_compute_at_the_end_of_their_stacks_move() {
    survives_moves("deep.c").await;
}

#[tokio::test]
async fn threads_that_share_a_signal_stack_keep_their_own_registers() {
    survives_moves("one_signal_stack.c").await;
}

#[tokio::test]
async fn processor_time_goes_on() {
    survives_moves("spending.c").await;
}

#[tokio::test]
async fn deadlines_and_the_hard_limit_count_the_processor_time_from_before_a_move() {
    let mut subject = Subject::running("deadlines.c", &[]);
    subject.relocate().await;
    std::fs::write(subject.directory.path().join("stop"), "").unwrap();
    assert_eq!(subject.line(), "ok");
    assert_eq!(subject.wait().signal(), Some(libc::SIGKILL));
}

#[tokio::test]
async fn no_sleep_is_cut_short() {
    survives_moves("sleeps.c").await;
}

#[tokio::test]
async fn no_transfer_is_cut_short() {
    survives_moves("transfers.c").await;
}

#[tokio::test]
async fn waits_that_outlast_many_stops_end_on_time() {
    for arguments in [&[][..], &["continued"]] {
        let mut subject = Subject::running("long_waits.c", arguments);
        if !arguments.is_empty() {
            subject.wait_until_in(libc::SYS_poll);
            subject.suspend_and_continue();
        }
        let woken = subject.directory.path().join("woken");
        for round in (0..).take_while(|_| !woken.exists()) {
            assert!(round < 1000, "the waits do not end");
            subject.relocate().await;
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        subject.finish();
    }
}

#[tokio::test]
async fn a_sleep_ends_on_time_on_a_node_with_a_shorter_uptime() {
    for plain in [false, true] {
        let mut subject = Subject::new(false);
        let mut command = Command::new("unshare");
        choose_ids(&mut subject, &mut command, plain);
        // Only the program itself may start the library's thread.
        command.args([
            "--map-current-user",
            "--time",
            "--monotonic=86400",
            "env",
            "LD_PRELOAD=./libmovable.so",
        ]);
        command.arg(subject.compile("deadline.c")).env_remove("LD_PRELOAD");
        subject.launch(command);
        subject.wait_until_in(libc::SYS_clock_nanosleep);
        subject.relocate().await;
        subject.finish();
    }
}

#[tokio::test]
async fn fortran_units_and_openmp_move() {
    survives_moves("units.f90").await;
}

#[tokio::test]
async fn epolls_timers_signal_descriptors_and_pairs_of_sockets_move() {
    survives_moves("events.c").await;
}

#[tokio::test]
async fn python_with_numpy_and_an_event_loop_moves() {
    let mut subject = Subject::new(false);
    let mut command = Command::new("/usr/bin/python3");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/programs/arrays.py"));
    subject.launch(command);
    for _ in 0..MOVES {
        subject.relocate().await;
    }
    subject.finish();
}

#[tokio::test]
async fn untouched_and_zero_pages_do_not_travel() {
    let mut subject = Subject::running("memory.c", &[]);
    // It has reserved 1 GB and filled 64 MB with zeros. Its stack and heap are under 16 MB.
    assert!(subject.relocate().await.plain_bytes < 24 << 20);
    subject.finish();
}

#[tokio::test]
async fn pages_that_lasted_a_whole_stay_go_ahead_and_no_others() {
    let mut subject = Subject::running("fields.c", &[]);
    assert!(subject.relocate().await.packed_bytes > 15 << 20);
    std::thread::sleep(std::time::Duration::from_secs(5));
    let ahead = subject.stage().await.unwrap().sent.packed_bytes;
    let stopped = subject.prepare().await.unwrap().packed_bytes;
    for bytes in [ahead, stopped] {
        assert!((7 << 20..9 << 20).contains(&bytes), "{ahead} went ahead, {stopped} in the stop");
    }
    subject.commit();
    subject.finish();
}

#[tokio::test]
async fn what_cannot_move_is_named_and_runs_on() {
    for (obstacle, cause) in [
        ("socket", "is a socket"),
        ("child", "without Causeway's LD_PRELOAD"),
        ("pipe", "is a pipe to another process"),
        ("feed", "is a pipe to another process"),
        ("async", "is set to send signals"),
        ("inotify", "anon_inode:inotify"),
        ("epoll", "watches a closed descriptor"),
        ("shot", "has fired its one shot"),
        ("half", "is a socket"),
        ("datagram", "a message or an error that waits"),
        ("lock", "which is not an HDF5 file"),
        ("record", "it holds a record lock"),
        ("seccomp", "a seccomp filter"),
        ("shared", "which would stay behind"),
        ("memfd", "which would stay behind"),
        ("file", "it has shared memory"),
        ("semaphore", "which would stay behind"),
        ("named", "a semaphore with a name"),
        ("linked", "still has another name"),
        ("proc", "/proc/uptime"),
        ("key", "a memory protection key"),
    ] {
        if obstacle == "key" && !std::fs::read_to_string("/proc/cpuinfo").unwrap().contains("ospke")
        {
            continue;
        }
        let mut subject = Subject::running("obstacles.c", &[obstacle]);
        let refusal = subject.stage().await.unwrap_err().0;
        assert!(refusal.contains(cause), "{obstacle}: {refusal}");
        subject.finish();
    }
}

#[tokio::test]
async fn what_only_a_stop_can_find_is_named_and_runs_on() {
    for (obstacle, cause) in
        [("listing", "in the middle of listing"), ("scratch", "which another process has open")]
    {
        let mut subject = Subject::running("obstacles.c", &[obstacle]);
        let _other = std::fs::File::open(format!("/proc/{}/fd/100", subject.pid())).unwrap();
        subject.stage().await.unwrap();
        let refusal = subject.prepare().await.unwrap_err().0;
        assert!(refusal.contains(cause), "{obstacle}: {refusal}");
        subject.finish();
    }
}

#[tokio::test]
async fn a_thread_with_too_little_stack_for_a_stop_is_not_signalled() {
    let mut subject = Subject::running("obstacles.c", &["stack"]);
    subject.wait_until_in(libc::SYS_pause);
    let refusal = subject.stage().await.unwrap_err().0;
    assert!(refusal.contains("of stack left"), "{refusal}");
    subject.finish();
}

#[tokio::test]
async fn a_file_that_is_replaced_during_the_stop_is_not_taken_for_the_old_one() {
    let mut subject = Subject::running("files.c", &[]);
    subject.conditions.rotates = Some("log");
    subject.stage().await.unwrap();
    let refusal = subject.prepare().await.unwrap_err().0;
    assert!(refusal.contains("renamed or replaced"), "{refusal}");
}

#[tokio::test]
async fn a_stack_limit_that_the_target_cannot_give_is_refused() {
    let mut subject = Subject::running("counter.c", &[]);
    subject.conditions.small_stacks = true;
    subject.stage().await.unwrap();
    let refusal = subject.prepare().await.unwrap_err().0;
    assert!(refusal.contains("limits stacks to 1024 KiB"), "{refusal}");
    subject.abort();
    subject.finish();
}
