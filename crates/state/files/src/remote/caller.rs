//! What `/proc` says about the processes behind a request.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_temporary::Ledger;
use causeway_watch::ProcessStatus;
use nix::unistd::{Pid, getsid};
use procfs::process::Process;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::watchlist::Touch;

/// Some of `/proc` waits for a process that is inside `exec`, which waits for our answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// Each keeper has a session of its own, which its rank shares unless that has moved.
pub fn session_of(thread: u32) -> Option<u32> {
    // Zero, as a thread or as a session, stands for one outside this process's namespace.
    let thread = Some(thread).filter(|&thread| thread != 0)?;
    Some(getsid(Some(Pid::from_raw(thread as i32))).ok()?.as_raw() as u32)
}

/// Whether this thread is a restorer's. It takes its rank's name before the program runs again.
pub fn is_restorer(thread: u32) -> bool {
    name_of(thread) == "restorer\n"
}

/// Whether this thread is a keeper's or the library's own. What it learns is not shown to the program.
pub fn is_causeways(thread: u32) -> bool {
    name_of(thread).starts_with("causeway")
}

fn name_of(thread: u32) -> String {
    fs::read_to_string(format!("/proc/{thread}/comm")).unwrap_or_default()
}

pub fn is_thread_of(thread: u32, process: i32) -> bool {
    Path::new(&format!("/proc/{process}/task/{thread}")).exists()
}

/// Whether no process of this thread's rank holds the file with this inode number in a descriptor or
/// a mapping. In doubt, one does.
pub async fn has_let_go(thread: u32, inode: u64) -> bool {
    let holds = move |process| Ok(uses(process)?.contains(&Touch(inode)));
    let look = move || any_below(keeper_of(thread)?, &holds);
    let looked = tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(look));
    matches!(looked.await, Ok(Ok(Ok(false))))
}

/// Whether this thread's rank has used a named pipe as its own, on whichever node. In doubt, it has not.
pub async fn owns_pipe(thread: u32, path: PathBuf) -> bool {
    let lists = move |process| Ledger::of(process).map_or(Ok(false), |it| it.has_own_pipe(&path));
    // A keeper looks up a pipe that its rank is about to open.
    let look = move || -> io::Result<_> {
        Ok(is_ours(thread)? && any_below(thread, &lists)? || any_below(keeper_of(thread)?, &lists)?)
    };
    matches!(tokio::task::spawn_blocking(look).await, Ok(Ok(true)))
}

/// Whether this thread is in a system call that opens a file or reaches a socket. Nothing, in doubt.
pub async fn is_opening(thread: u32) -> Option<bool> {
    use libc::{
        SYS_connect, SYS_creat, SYS_open, SYS_openat, SYS_openat2, SYS_sendmsg, SYS_sendto,
    };
    let openings =
        [SYS_open, SYS_openat, SYS_openat2, SYS_creat, SYS_connect, SYS_sendto, SYS_sendmsg];
    Some(openings.contains(&system_call(thread).await?))
}

/// Whether this thread only wants a link's text. In doubt, it may be following the link.
pub async fn is_reading_link(thread: u32) -> bool {
    matches!(system_call(thread).await, Some(libc::SYS_readlink | libc::SYS_readlinkat))
}

/// Whether this thread reads at its descriptor's position, and not at one that it has named.
pub async fn is_reading_on(thread: u32) -> bool {
    matches!(system_call(thread).await, Some(libc::SYS_read | libc::SYS_readv))
}

/// Whether this thread, which waits in a `stat`, may have begun after that moment. `exec` makes no such call while it
/// bars this file, and first waits for the other threads to end.
pub fn is_younger_than(thread: u32, moment: Instant) -> bool {
    let least_age = || {
        let ticks = Process::new(thread as i32).ok()?.stat().ok()?.starttime;
        let start = Duration::from_secs(ticks + 1) / rustix::param::clock_ticks_per_second() as u32;
        Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?.checked_sub(start)
    };
    least_age().is_none_or(|age| age <= moment.elapsed())
}

async fn system_call(thread: u32) -> Option<libc::c_long> {
    registers(thread).await?.split(' ').next()?.parse().ok()
}

/// The number and the arguments of the call in which this thread waits.
pub async fn registers(thread: u32) -> Option<String> {
    let look = move || loop {
        let call = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        // It has made its request, and is about to sleep.
        if !call.starts_with("running") {
            return Some(call);
        }
        std::thread::yield_now();
    };
    tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(look)).await.ok()?.ok()?
}

/// Whether this thread waits in a call with these [`registers`].
pub async fn still_waits(thread: u32, registers: &str) -> bool {
    let look = move || fs::read_to_string(format!("/proc/{thread}/syscall"));
    matches!(tokio::task::spawn_blocking(look).await, Ok(Ok(now)) if now == registers)
}

/// The files that a rank and all its processes could use with no further call that names them.
pub fn held_files(rank: u32) -> io::Result<Vec<Touch>> {
    let found = RefCell::new(Vec::new());
    let note = |process| uses(process).map(|uses| found.borrow_mut().extend(uses)).map(|()| false);
    any_below(keeper_of(rank)?, &note)?;
    Ok(found.into_inner())
}

/// The nearest ancestor that runs our own program. It adopts the rank's orphans, so all that could
/// have inherited a descriptor are below it.
fn keeper_of(mut process: u32) -> io::Result<u32> {
    loop {
        process = ProcessStatus::read(process)?.number("PPid").ok_or(io::ErrorKind::InvalidData)?;
        if is_ours(process)? {
            return Ok(process);
        }
    }
}

fn is_ours(process: u32) -> io::Result<bool> {
    let identity = |link: &str| fs::metadata(link).map(|file| (file.dev(), file.ino()));
    Ok(identity(&format!("/proc/{process}/exe"))? == identity("/proc/self/exe")?)
}

/// Asks about each descendant, until a pass meets no new one. A process may fork or be adopted during a pass.
fn any_below(top: u32, test: &impl Fn(u32) -> io::Result<bool>) -> io::Result<bool> {
    let mut cleared = HashSet::new();
    loop {
        let (before, mut pending) = (cleared.len(), children(top)?);
        while let Some(process) = pending.pop() {
            if cleared.insert(process) && unless_ended(process, test(process))? {
                return Ok(true);
            }
            pending.extend(unless_ended(process, children(process))?);
        }
        if cleared.len() == before {
            return Ok(false);
        }
    }
}

/// A process that has ended holds nothing, and `/proc` refuses to say so.
fn unless_ended<T: Default>(process: u32, answer: io::Result<T>) -> io::Result<T> {
    let has_ended = |status: ProcessStatus| {
        status.is_in_state(&['Z', 'X']) && status.number::<u32>("Threads").is_none_or(|n| n == 1)
    };
    answer.or_else(|error| match ProcessStatus::read(process).map(has_ended) {
        Ok(false) => Err(error),
        _ => Ok(T::default()),
    })
}

/// A thread that has ended, even the first, shows no descriptors and no mappings. So this takes the
/// word of one that has mappings after its descriptors were read.
fn uses(process: u32) -> io::Result<Vec<Touch>> {
    for task in fs::read_dir(format!("/proc/{process}/task"))? {
        let task = task?.path();
        let open = open_files(&task);
        let mapped = mappings(&task)?;
        if !mapped.is_empty() {
            return Ok(open?.into_iter().chain(mapped).map(Touch).collect());
        }
    }
    Ok(Vec::new())
}

/// The inode number of each mapping.
fn mappings(task: &Path) -> io::Result<Vec<u64>> {
    let parse = |line: &str| line.split(' ').nth(4)?.parse().ok();
    Ok(String::from_utf8_lossy(&fs::read(task.join("maps"))?).lines().filter_map(parse).collect())
}

fn open_files(task: &Path) -> io::Result<Vec<u64>> {
    let mut inodes = Vec::new();
    for descriptor in fs::read_dir(task.join("fd"))? {
        // Asking home about each file would cost a round trip.
        let flags = AtFlags::STATX_DONT_SYNC;
        match rustix::fs::statx(CWD, descriptor?.path(), flags, StatxFlags::INO) {
            Ok(status) => inodes.push(status.stx_ino),
            Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(inodes)
}

fn children(process: u32) -> io::Result<Vec<u32>> {
    let mut children = Vec::new();
    for task in fs::read_dir(format!("/proc/{process}/task"))? {
        let list = fs::read_to_string(task?.path().join("children"))?;
        children.extend(list.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
    }
    Ok(children)
}
