//! Tells which of the rank's processes run without Causeway's library: static programs, and those whose environment has
//! lost its `LD_PRELOAD`.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs;
use std::ops::Range;

use causeway_checkpoint::is_static;
use causeway_watch::Call;

const LIBRARY: &str = "libmpi.so.12";
const THREADS_KNOWN_MAX: usize = 1024;
const PROGRAMS_KNOWN_MAX: usize = 4096;

/// A run of a program is known by its auxiliary vector, which its forks and threads share.
type Vector = Vec<u8>;

#[derive(Default)]
pub struct BareCommands {
    /// Whether each thread that has made a call since the last `exec` is static, and whether it lacks the preload.
    threads: HashMap<u32, (bool, bool)>,
    /// The threads whose last call was an `exec`, with the vector that they keep if it fails.
    starting: HashMap<u32, Vector>,
    /// The latest runs without the preload. A restored process is never among them, whatever its mappings are called.
    unloaded: VecDeque<Vector>,
    /// Of those, the threads that have been found to link the library by themselves.
    linked: HashSet<u32>,
}

fn vector(thread: u32) -> Vector {
    fs::read(format!("/proc/{thread}/auxv")).unwrap_or_default()
}

impl BareCommands {
    /// For each call that is shown. A program's first is its loader's, so its environment is still as it was given.
    pub fn enter(&mut self, thread: u32) {
        let Some(old) = self.starting.remove(&thread) else { return };
        let (new, variables) = (vector(thread), fs::read(format!("/proc/{thread}/environ")));
        self.forget_threads();
        if new != old && variables.is_ok_and(|it| !preloads_library(&it)) {
            self.unloaded.push_back(new);
            self.unloaded.drain(..self.unloaded.len().saturating_sub(PROGRAMS_KNOWN_MAX));
        }
    }

    pub fn note(&mut self, thread: u32, call: &Call) {
        if matches!(call, Call::Execute { .. }) {
            self.starting.insert(thread, vector(thread));
            self.forget_threads();
        }
    }

    fn forget_threads(&mut self) {
        self.threads.clear();
        self.linked.clear();
    }

    pub fn include(&mut self, thread: u32) -> bool {
        if self.threads.len() > THREADS_KNOWN_MAX {
            self.forget_threads();
        }
        let (is_static, is_unloaded) = *self.threads.entry(thread).or_insert_with(|| {
            let is_unloaded = !self.unloaded.is_empty() && self.unloaded.contains(&vector(thread));
            (is_static(thread) == Some(true), is_unloaded)
        });
        if is_static || !is_unloaded || self.linked.contains(&thread) {
            return is_static;
        }
        let is_linked = MappedFiles::of(thread).has_library();
        self.linked.extend(is_linked.then_some(thread));
        !is_linked
    }
}

fn preloads_library(variables: &[u8]) -> bool {
    let lists = variables.split(|&byte| byte == 0).filter_map(|it| it.strip_prefix(b"LD_PRELOAD="));
    lists
        .flat_map(|it| it.split(|byte| b": ".contains(byte)))
        .any(|it| it.ends_with(LIBRARY.as_bytes()))
}

/// A process's mappings of files, with the last part of each file's path.
pub struct MappedFiles(Vec<(Range<u64>, String)>);

impl MappedFiles {
    pub fn of(thread: u32) -> Self {
        let parse = |line: &str| {
            let (start, end) = line.split_once(' ')?.0.split_once('-')?;
            let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).ok());
            Some((start?..end?, line.rsplit_once('/')?.1.trim_end_matches(" (deleted)").into()))
        };
        let maps = fs::read(format!("/proc/{thread}/maps")).unwrap_or_default();
        Self(String::from_utf8_lossy(&maps).lines().filter_map(parse).collect())
    }

    fn has_library(&self) -> bool {
        self.0.iter().any(|(_, name)| name == LIBRARY)
    }

    fn name_at(&self, address: u64) -> Option<&str> {
        self.0.iter().find(|(span, _)| span.contains(&address)).map(|(_, name)| name.as_str())
    }

    /// Whether the address is surely not the library's. A copy may have that in plain memory.
    pub fn is_programs(&self, address: u64) -> bool {
        self.name_at(address).is_some_and(|name| name != LIBRARY)
    }

    /// The same for the C library.
    pub fn is_outside_libc(&self, address: u64) -> bool {
        let libraries = ["libc.so", "libc-", "libpthread"];
        self.name_at(address).is_some_and(|name| !libraries.iter().any(|it| name.starts_with(it)))
    }
}
