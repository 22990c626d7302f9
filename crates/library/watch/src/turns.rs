//! Lets the writes at one open file's position through in turn.
//!
//! The kernel would order two that run at once, and nothing would then say where the bytes of either have gone.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::call::Edit;
use crate::thread::{Progress, Thread};

/// Past this many unfinished writes, those of threads that have ended are looked for.
const WRITES_MAX: usize = 64;

/// A thread that has been on a processor for this long has begun the call in which it was let go.
const RUN_TIME_MAX: Duration = Duration::from_millis(5);

/// The same by the clock, for a kernel that does not count that time.
const WAIT_MAX: Duration = Duration::from_millis(200);

const PAUSE: Duration = Duration::from_micros(50);

/// The threads whose last call was a write at a descriptor's position. It may not have moved that yet.
#[derive(Default)]
pub struct Turns(HashMap<u32, Write>);

struct Write {
    inode: u64,
    descriptor: u64,
    /// Where that stood. Nothing, once another write has waited for this one.
    position: Option<u64>,
    length: u64,
}

impl Turns {
    /// The thread's last call has returned.
    pub fn end(&mut self, thread: u32) {
        self.0.remove(&thread);
    }

    /// Waits until no earlier write can move the position of this descriptor.
    pub fn wait(&mut self, thread: Thread, descriptor: u64, inode: u64) {
        let is_crowded = self.0.len() > WRITES_MAX;
        self.0.retain(|&other, write| {
            !(is_crowded || write.inode == inode) || Progress::of(other) != Progress::Returned
        });
        for (&other, write) in self.0.iter_mut().filter(|(_, it)| it.inode == inode) {
            let theirs = (Thread(other), write.descriptor);
            let is_rival = |_: &mut u64| may_share_position((thread, descriptor), theirs);
            if let Some(position) = write.position.take_if(is_rival) {
                await_landing(theirs, position);
            }
        }
    }

    /// Notes a write that is about to run. Its range allows for all that are not known to have returned.
    pub fn take(
        &mut self,
        thread: Thread,
        (descriptor, inode): (u64, u64),
        offset: u64,
        length: u64,
    ) -> Edit {
        let position = (length > 0).then_some(offset);
        self.0.insert(thread.0, Write { inode, descriptor, position, length });
        let together = self.0.values().filter(|write| write.inode == inode);
        Edit::Write { offset, length: together.map(|write| write.length).sum() }
    }
}

/// The position may never seem to move: the write can fail, and the program can go back.
fn await_landing((thread, descriptor): (Thread, u64), position: u64) {
    let (began, run_time_then) = (Instant::now(), run_time(thread));
    let has_run = || match run_time(thread).zip(run_time_then) {
        Some((now, then)) => now > then + RUN_TIME_MAX,
        None => began.elapsed() > WAIT_MAX,
    };
    while thread.opening(descriptor).is_ok_and(|it| it.position == position) {
        if Progress::of(thread.0) != Progress::Unknown || has_run() {
            // The write is over, or has the position's lock, for which this waits. If it fails, the thread has gone.
            let _ = thread.duplicate(descriptor).map(rustix::fs::tell);
            return;
        }
        std::thread::sleep(PAUSE);
    }
}

fn run_time(thread: Thread) -> Option<Duration> {
    let text = std::fs::read_to_string(format!("/proc/{}/schedstat", thread.0)).ok()?;
    text.split(' ').next()?.parse().ok().filter(|&it| it > 0).map(Duration::from_nanos)
}

/// True if the kernel will not say.
#[allow(unsafe_code)]
fn may_share_position((one, ours): (Thread, u64), (other, theirs): (Thread, u64)) -> bool {
    const KCMP_FILE: libc::c_int = 0;
    // SAFETY: the call takes only numbers.
    unsafe { libc::syscall(libc::SYS_kcmp, one.0, other.0, KCMP_FILE, ours, theirs) <= 0 }
}
