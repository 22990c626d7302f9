//! Facts about the process from when the library was loaded.

use std::os::fd::BorrowedFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{AtFlags, FileType, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::cpu::{BASELINE_VARIABLE, Cpu};

/// Set to `allow` in a job's environment, lets its ranks move to nodes that forbid namespaces.
pub const NEW_IDS_VARIABLE: &str = "CAUSEWAY_NEW_IDS";

/// What a process asks of any node that it moves to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The features that it may rely on.
    pub cpu: Cpu,
    /// Its pid, its thread ids and its monotonic clock must go on.
    pub same_ids: bool,
}

/// A device and an inode.
pub type Inode = (u64, u64);

/// Neither of these ever changes, so a network file system is told not to ask its server.
pub fn identify(file: BorrowedFd) -> Option<(Inode, FileType)> {
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(file, c"", how, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    let device = rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor);
    Some(((device, status.stx_ino), FileType::from_raw_mode(status.stx_mode.into())))
}

/// The launcher's standard streams. A program may later redirect them, or keep them under other numbers.
static STREAMS: Mutex<[Option<Inode>; 3]> = Mutex::new([None; 3]);
static BASELINE: Mutex<Option<Cpu>> = Mutex::new(None);
static CPU: Mutex<Option<Cpu>> = Mutex::new(None);
static ALLOWS_NEW_IDS: AtomicBool = AtomicBool::new(false);

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    note_streams();
    *BASELINE.lock().unwrap() =
        std::env::var(BASELINE_VARIABLE).ok().and_then(|text| text.parse().ok());
    let allows = std::env::var_os(NEW_IDS_VARIABLE).is_some_and(|value| value == "allow");
    ALLOWS_NEW_IDS.store(allows, Ordering::Relaxed);
}

/// Takes descriptors 0 to 2 to be the launcher's.
pub fn note_streams() {
    let streams = [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()];
    *STREAMS.lock().unwrap() = streams.map(|stream| identify(stream).map(|(inode, _)| inode));
}

/// Which of the launcher's streams a descriptor refers to. Two streams may be one pipe or socket.
pub fn stream(descriptor: i32, inode: Inode) -> Option<usize> {
    let streams = STREAMS.lock().unwrap();
    let own = descriptor as usize;
    [own, 1, 2, 0].into_iter().find(|&stream| streams.get(stream) == Some(&Some(inode)))
}

pub fn needs() -> Needs {
    Needs { cpu: cpu(), same_ids: !ALLOWS_NEW_IDS.load(Ordering::Relaxed) }
}

/// The features that the process may rely on. They are fixed before its first move, since a
/// process that took on each host's features could never return to a lesser one.
pub fn cpu() -> Cpu {
    *CPU.lock().unwrap().get_or_insert_with(|| {
        let first = Cpu::detect();
        let baseline = *BASELINE.lock().unwrap();
        baseline.map_or(first, |baseline| Cpu(baseline.0 | Cpu::cryptography().0).common(first))
    })
}
