//! Facts about the process from when the library was loaded.

pub(crate) mod filters;
pub(crate) mod loader;
pub(crate) mod loader_locks;

use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use rustix::fs::{AtFlags, FileType, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::cpu::{BASELINE_VARIABLE, Cpu};
use crate::libraries::{self, Libraries};
use crate::procfs;
use crate::shared::image::HOST_NAME_BYTES;
use crate::system_v::{self, SystemVUse};
use crate::thread::Rseq;

/// Set to `allow` in a job's environment, lets its ranks move to nodes that forbid namespaces.
pub const NEW_IDS_VARIABLE: &str = "CAUSEWAY_NEW_IDS";

/// The devices and inodes of the launcher's three streams. A wrapper may have put others in their places.
const STREAMS_VARIABLE: &str = "CAUSEWAY_STREAMS";

/// What a process asks of any node that it moves to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The features that it may rely on.
    pub cpu: Cpu,
    /// Its pid, its thread ids and its monotonic clock must go on.
    pub same_ids: bool,
    pub system_v: SystemVUse,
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
static RSEQ: OnceLock<Option<Rseq>> = OnceLock::new();
static LOADED_AT: OnceLock<SystemTime> = OnceLock::new();
static BASELINE: Mutex<Option<Cpu>> = Mutex::new(None);
static RELIANCE: Mutex<Option<Reliance>> = Mutex::new(None);
/// How many the launcher had installed.
static SECCOMP_FILTERS: AtomicU64 = AtomicU64::new(0);
static HAS_LAUNCHER: AtomicBool = AtomicBool::new(false);
static ALLOWS_NEW_IDS: AtomicBool = AtomicBool::new(false);

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    note_launcher();
    filters::at_load();
    if let Ok(text) = std::env::var(STREAMS_VARIABLE) {
        HAS_LAUNCHER.store(true, Ordering::Relaxed);
        let mut numbers = text.split(' ').map(|number| number.parse().ok());
        *STREAMS.lock().unwrap() = std::array::from_fn(|_| numbers.next()?.zip(numbers.next()?));
    }
    LOADED_AT.get_or_init(SystemTime::now);
    loader::widen_save_area();
    rseq();
    *BASELINE.lock().unwrap() =
        std::env::var(BASELINE_VARIABLE).ok().and_then(|text| text.parse().ok());
    let allows = std::env::var_os(NEW_IDS_VARIABLE).is_some_and(|value| value == "allow");
    ALLOWS_NEW_IDS.store(allows, Ordering::Relaxed);
    allows.then(loader_locks::watch);
}

/// What a launcher that gives a process these streams must put in its environment.
pub fn streams_variable(streams: [BorrowedFd; 3]) -> (&'static str, String) {
    let numbers =
        streams.map(|stream| identify(stream).map(|(inode, _)| inode).unwrap_or_default());
    (STREAMS_VARIABLE, numbers.map(|(device, inode)| format!("{device} {inode}")).join(" "))
}

pub fn allows_new_ids() -> bool {
    ALLOWS_NEW_IDS.load(Ordering::Relaxed)
}

pub fn has_launcher() -> bool {
    HAS_LAUNCHER.load(Ordering::Relaxed)
}

/// Whether the process began after this time of a file's.
pub fn is_after(seconds: i64, nanoseconds: i64) -> bool {
    let time = Duration::new(seconds.max(0) as u64, nanoseconds as u32);
    LOADED_AT.get().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok()) > Some(time)
}

/// This is first called at load. Later the dynamic linker's lock may be held by a constructor that waits for ours.
pub fn rseq() -> Option<Rseq> {
    *RSEQ.get_or_init(Rseq::find)
}

/// The host name that the process is to keep, padded with zeros.
pub fn host_name() -> [u8; HOST_NAME_BYTES] {
    let (mut padded, system) = ([0; HOST_NAME_BYTES], rustix::system::uname());
    let name = system.nodename().to_bytes();
    padded[..name.len()].copy_from_slice(name);
    padded
}

pub fn seccomp_filters() -> u64 {
    procfs::status("Seccomp_filters:", 10).unwrap_or(0)
}

pub fn has_confined_itself(thread: i32) -> bool {
    procfs::field(format_args!("/proc/self/task/{thread}/status"), "Seccomp_filters:", 10)
        > Some(SECCOMP_FILTERS.load(Ordering::Relaxed))
}

/// Counts a seccomp filter that is not the program's, and that a new copy therefore need not have.
pub fn note_own_filter() {
    SECCOMP_FILTERS.fetch_add(1, Ordering::Relaxed);
}

/// Takes descriptors 0 to 2, and the seccomp filters, to be the launcher's.
pub fn note_launcher() {
    SECCOMP_FILTERS.store(seccomp_filters(), Ordering::Relaxed);
    let streams = [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()];
    *STREAMS.lock().unwrap() = streams.map(|stream| identify(stream).map(|(inode, _)| inode));
}

/// Which of the launcher's streams a descriptor refers to. Two streams may be one pipe or socket.
pub fn stream(descriptor: i32, inode: Inode) -> Option<usize> {
    let streams = STREAMS.lock().unwrap();
    let own = descriptor as usize;
    [own, 1, 2, 0].into_iter().find(|&stream| streams.get(stream) == Some(&Some(inode)))
}

/// What the process and the relatives with these pids ask together. Each may rely on the node where it was first found.
pub fn needs(relatives: &[u32]) -> Needs {
    static KNOWN: Mutex<BTreeMap<u32, Cpu>> = Mutex::new(BTreeMap::new());
    let (mut known, baseline) = (KNOWN.lock().unwrap(), *BASELINE.lock().unwrap());
    let here = || baseline.map_or(Cpu::detect(), |baseline| Cpu::detect().held_to(baseline));
    known.retain(|pid, _| relatives.contains(pid));
    let theirs = relatives.iter().map(|&pid| known.entry(pid).or_insert_with(here).0);
    let cpu = Cpu(theirs.fold(cpu().0, |all, one| all | one));
    let same_ids = !relatives.is_empty() || !allows_new_ids();
    let system_v = system_v::declare_use(same_ids);
    Needs { cpu, same_ids: same_ids || system_v != SystemVUse::None, system_v }
}

/// The features that the process may rely on. Call this before each move.
pub fn cpu() -> Cpu {
    let here = Cpu::detect();
    if let Some(baseline) = *BASELINE.lock().unwrap() {
        let allowed = here.held_to(baseline);
        return RELIANCE.lock().unwrap().get_or_insert_with(|| Reliance::on(allowed)).cpu;
    }
    RELIANCE.lock().unwrap().get_or_insert_with(|| Reliance::on(here)).review(here)
}

struct Reliance {
    cpu: Cpu,
    libraries: Libraries,
}

impl Reliance {
    fn on(cpu: Cpu) -> Self {
        Self { cpu, libraries: Libraries::default() }
    }

    /// A process that took on each host's features could never return to a lesser one. So it takes
    /// them on only with a library that may have chosen them.
    fn review(&mut self, here: Cpu) -> Cpu {
        self.libraries.each_new(|code| {
            if self.cpu.lacks(here).is_some() && libraries::may_ask_the_processor(code) {
                self.cpu.0 |= here.0;
            }
        });
        self.cpu
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::CString;
    use std::process::Command;

    use super::*;

    fn load(name: &str, body: &str) {
        let directory = tempfile::tempdir().unwrap();
        let [source, library] =
            ["c", "so"].map(|end| directory.path().join(name).with_extension(end));
        std::fs::write(&source, format!("int {name}(void) {{ return {body}; }}")).unwrap();
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source);
        assert!(compile.status().unwrap().success());
        let path = CString::new(library.into_os_string().into_encoded_bytes()).unwrap();
        // SAFETY: the library is the one function above.
        assert!(!unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_NOW) }.is_null());
    }

    #[test]
    fn only_a_library_that_asks_a_better_processor_ties_the_process_to_it() {
        let (first, better) = (Cpu::level(3), Cpu::level(4));
        let mut reliance = Reliance::on(first);
        assert_eq!(reliance.review(first), first);
        load("plain", "1");
        assert_eq!(reliance.review(better), first);
        load("choosing", r#"__builtin_cpu_supports("avx512f")"#);
        assert_eq!(reliance.review(better), better);
    }
}
