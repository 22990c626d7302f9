//! Lets a watched process answer most `stat` calls without its watcher, whose wake-up costs ten times the call.
//!
//! The watcher needs such a call only if the file has a lease on it or a name in a store. The process can tell the
//! second from the answer. For the first it asks for a permit, which lists the leased files and lasts a moment.
//! A watcher that notes the job's inputs must also have seen each answer once since the last snapshot.

use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// A lease is granted no sooner than this after watchers were told of it. One question in this time costs 0.1%.
pub const PERMIT_LIFETIME: Duration = Duration::from_millis(20);

/// A process asks by a `stat` in this directory, which cannot exist.
pub const QUESTION: i32 = -0x6357;

/// With a bit for each leased file, 2,000 leases send one `stat` in 16 to the watcher for nothing.
const WORDS: usize = 512;

// The bits of the watcher's answer.
pub const COVERS_PATHS: i64 = 1;
pub const HIDES_LINKS: i64 = 2;
pub const SHOWS_GROUPS: i64 = 4;
pub const DOUBTS_CACHES: i64 = 8;
const ANSWER_BITS: u32 = 4;

/// The watcher fills this.
static LEASED: [AtomicU64; WORDS] = [const { AtomicU64::new(0) }; WORDS];

/// The end of the permit in nanoseconds, above the answer. While a thread asks, it is that with [`ASKING`] set.
static STATE: AtomicU64 = AtomicU64::new(0);
const ASKING: u64 = 1 << 63;

/// Hashes of the calls, with their answers, that have been left to the watcher. One that is pushed out is shown again.
static SHOWN: [AtomicU64; 4096] = [const { AtomicU64::new(0) }; 4096];

/// Counts the snapshots and moves. It is part of each hash, so that a new one needs no pass over the table.
static PAUSES: AtomicU64 = AtomicU64::new(0);

/// By the hash of a path's last part: how often such a name may have been filled. To find it free after that is news.
static FILLINGS: [AtomicU64; 256] = [const { AtomicU64::new(0) }; 256];

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn fillings(path: &[u8]) -> &'static AtomicU64 {
    let last = path.rsplit(|&byte| byte == b'/').find(|part| !part.is_empty());
    &FILLINGS[hash(last) as usize % FILLINGS.len()]
}

fn place(inode: u64) -> (usize, u64) {
    // Fibonacci hashing spreads the numbers of one directory's files, which are close together.
    let hash = (inode.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    (hash / 64 % WORDS, 1 << (hash % 64))
}

/// What a watcher writes to the process.
pub fn encode(leased: &[u64]) -> Vec<u8> {
    let mut words = [0u64; WORDS];
    leased.iter().map(|&inode| place(inode)).for_each(|(at, bit)| words[at] |= bit);
    words.map(u64::to_ne_bytes).as_flattened().to_vec()
}

#[allow(unsafe_code)]
pub fn now() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Take it before a call, and ask it about the answer. All of this is safe in a signal handler.
#[derive(Clone, Copy)]
pub struct Permit(u64);

impl Permit {
    /// Whether a watcher sees this thread's calls. `stat` must make `newfstatat` with these arguments, past the C
    /// library, and say whether that has succeeded.
    pub fn has_watcher(stat: impl FnOnce(i32, &CStr, &mut [u64; WORDS]) -> bool) -> bool {
        stat(QUESTION, c"?", &mut [0; WORDS])
    }

    /// Nothing, if the watcher gives none or another thread is asking.
    #[allow(unsafe_code)]
    pub fn current() -> Option<Self> {
        let (state, now) = (STATE.load(SeqCst), now());
        if state & ASKING != 0 || state >> ANSWER_BITS > now {
            return (state & ASKING == 0).then_some(Self(state));
        }
        let end = (now + PERMIT_LIFETIME.as_nanos() as u64) << ANSWER_BITS;
        STATE.compare_exchange(state, end | ASKING, SeqCst, SeqCst).ok()?;
        // SAFETY: the kernel rejects the descriptor, or the watcher fills the table. `errno` is put back.
        let answer = unsafe {
            let errno = *libc::__errno_location();
            let answer =
                libc::syscall(libc::SYS_newfstatat, QUESTION, c"?".as_ptr(), LEASED.as_ptr(), 0);
            *libc::__errno_location() = errno;
            answer
        };
        let granted = end | answer.max(0) as u64;
        STATE.compare_exchange(end | ASKING, granted, SeqCst, SeqCst).ok().map(|_| Self(granted))
    }

    /// For a process that has stood still, and may have been copied to another node.
    pub fn revoke() {
        PAUSES.fetch_add(1, SeqCst);
        STATE.store(0, SeqCst);
        crate::nfs::expect_mappings();
    }

    /// Whether the watcher needs every call: to have an [NFS client](crate::nfs) ask its server first, or to hold it.
    pub fn doubts_caches(self) -> bool {
        self.0 & DOUBTS_CACHES as u64 != 0
    }

    /// Whether a call with a path may be tried without the watcher.
    pub fn covers_paths(self) -> bool {
        self.0 & COVERS_PATHS as u64 != 0
    }

    /// Whether the watcher keeps the undo journal. It then notes answers, and may show a file with fewer links
    /// than the kernel does.
    pub fn hides_links(self) -> bool {
        self.0 & HIDES_LINKS as u64 != 0
    }

    /// Whether the watcher shows the groups that [mounts](crate::mounted) cannot.
    pub fn shows_groups(self) -> bool {
        self.0 & SHOWS_GROUPS as u64 != 0
    }

    /// Whether the watcher has seen this call get this answer. If not, the caller must now show it.
    pub fn has_shown(self, call_and_answer: impl Hash) -> bool {
        let hash = hash((PAUSES.load(SeqCst), call_and_answer));
        SHOWN[hash as usize % SHOWN.len()].swap(hash, SeqCst) == hash
    }

    /// For a path that has a file, or is about to get one.
    pub fn note_filled(path: &[u8]) {
        fillings(path).fetch_add(1, SeqCst);
    }

    /// Tells one absence of a path from the next.
    pub fn absence(path: &[u8]) -> u64 {
        fillings(path).load(SeqCst)
    }

    /// Whether what a call has just found by a path, be it nothing, is what the watcher would have let it find.
    pub fn vouches_for(self, inode: Option<u64>) -> bool {
        let is_leased =
            inode.map(place).is_some_and(|(at, bit)| LEASED[at].load(SeqCst) & bit != 0);
        !is_leased && STATE.load(SeqCst) == self.0 && now() < self.0 >> ANSWER_BITS
    }
}
