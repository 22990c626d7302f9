//! Counts the round trips to home that a process's file calls would cost in a cloud, for a planner.
//!
//! The charges follow "Round trips" in `docs/internals/files-and-undo.md`, and
//! `journal/file-round-trips.md` holds them against counts.
//! A *spell* ends with a message or after a second, when a node stops trusting what it knows of home's files.
//! Counting makes no call that a mount would see, keeps `errno`, and is safe in a signal handler.

use std::ffi::c_int;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

/// How long a node trusts an answer, and home holds a file that was opened.
const TRUST_MS: u64 = 1000;

/// A program that looks this seldom for a file that is not there, as for a stop file, is taken to go by its clock.
const POLL_GAP_MIN_MS: u64 = 250;

/// Nothing under these is served from home call by call.
const NODES_OWN: [&[u8]; 8] =
    [b"/proc/", b"/sys/", b"/dev/", b"/etc/", b"/usr/", b"/run/", b"/lib/", b"/lib64/"];

/// A call that has been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// An `open` with these flags, which succeeded.
    Open(c_int),
    /// A `stat` or `access` that found the file.
    Look,
    /// Any call that found no file.
    Miss,
    List,
    MakeDirectory,
    /// A removal, or a rename of this name.
    Remove,
    /// A `flock` that takes a lock. It pays for the release too.
    Lock,
    Sync,
}

impl Call {
    /// Whether a node's ranks take turns at it in one directory.
    pub(crate) fn takes_turns(self) -> bool {
        self == Self::Remove || matches!(self, Self::Open(flags) if flags & libc::O_EXCL != 0)
    }
}

/// What a process's calls have lately cost, in round trips a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rates {
    /// Those that come more often if it runs faster, and those that do not.
    pub by_work: f64,
    pub by_clock: f64,
    /// The part of the first for which it [takes turns](Call::takes_turns), and a hash of the last such call's directory.
    pub in_turn: f64,
    pub directory: u64,
}

/// Sums by the process's age, in periods that each last a quarter of a doubling.
struct Sums([AtomicU64; 160]);

impl Sums {
    const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; _])
    }

    fn period(&self, age_ms: u64) -> usize {
        (((age_ms as f64 + 1.0).log2() * 4.0) as usize).min(self.0.len() - 1)
    }

    fn add(&self, age_ms: u64, trips: u64) {
        self.0[self.period(age_ms)].fetch_add(trips, Relaxed);
    }

    /// From the beginning of the period that holds `since_ms`, but over no less than `span_ms`.
    fn rate(&self, since_ms: u64, age_ms: u64, span_ms: u64) -> f64 {
        let first = self.period(since_ms);
        let span_ms =
            (age_ms as f64 + 1.0 - (first as f64 / 4.0).exp2()).max(span_ms.max(1) as f64);
        self.0[first..].iter().map(|sum| sum.load(Relaxed)).sum::<u64>() as f64 * 1e3 / span_ms
    }
}

/// A number for each of the latest keys. One that shares its slot with a later one is forgotten.
struct Memory([(AtomicU64, AtomicU64); 1024]);

impl Memory {
    const fn new() -> Self {
        Self([const { (AtomicU64::new(0), AtomicU64::new(0)) }; _])
    }

    /// Zero stands for none.
    fn get(&self, key: u64) -> u64 {
        let (kept_key, kept) = &self.0[key as usize % self.0.len()];
        if kept_key.load(Relaxed) == key { kept.load(Relaxed) } else { 0 }
    }

    /// Gives the number that the key had.
    fn replace(&self, key: u64, number: u64) -> u64 {
        let (kept_key, kept) = &self.0[key as usize % self.0.len()];
        let old = self.get(key);
        kept_key.store(key, Relaxed);
        kept.store(number, Relaxed);
        old
    }
}

/// Times are in milliseconds, and never zero.
struct Counter {
    began_ms: AtomicU64,
    spell_began_ms: AtomicU64,
    /// Whether a message has come since the spell began, and whether a look has.
    has_heard: AtomicBool,
    has_looked: AtomicBool,
    /// If the last open was for changing a file in place, one more than its size at the last `fstat`, or [`UNSEEN`].
    updated_size: AtomicU64,
    /// When each name was last opened, doubled, and plus one if that was for writing.
    opened: Memory,
    by_work: Sums,
    by_clock: Sums,
    in_turn: Sums,
    directory: AtomicU64,
}

const UNSEEN: u64 = u64::MAX;

static COUNTER: Counter = Counter::new();

impl Counter {
    const fn new() -> Self {
        Self {
            began_ms: AtomicU64::new(0),
            spell_began_ms: AtomicU64::new(0),
            has_heard: AtomicBool::new(true),
            has_looked: AtomicBool::new(false),
            updated_size: AtomicU64::new(0),
            opened: Memory::new(),
            by_work: Sums::new(),
            by_clock: Sums::new(),
            in_turn: Sums::new(),
            directory: AtomicU64::new(0),
        }
    }

    fn age_ms(&self, now_ms: u64) -> u64 {
        let first = self.began_ms.compare_exchange(0, now_ms, Relaxed, Relaxed);
        now_ms.saturating_sub(first.err().unwrap_or(now_ms))
    }

    fn charge(&self, trips: u64, now_ms: u64) {
        self.by_work.add(self.age_ms(now_ms), trips);
    }

    /// `name` is the path as the program spells it, and `path` is absolute if the call takes turns.
    fn note(&self, call: Call, name: &[u8], path: &[u8], now_ms: u64) {
        let is_first = !matches!(call, Call::Lock | Call::Sync) && self.enter_spell(call, now_ms);
        let trips = match call {
            Call::Open(flags) => self.open_trips(flags, hash(name), is_first, now_ms),
            Call::Look if self.has_looked.swap(true, Relaxed) => 0,
            // The node first sends what it has written there.
            Call::Look => 1 + self.opened.get(hash(name)) % 2,
            Call::Miss => 0,
            Call::Remove => {
                self.opened.replace(hash(name), 0);
                1
            }
            Call::MakeDirectory | Call::Sync => 1,
            Call::List | Call::Lock => 2,
        };
        self.charge(trips, now_ms);
        if call.takes_turns() {
            self.in_turn.add(self.age_ms(now_ms), 1);
            let directory = path.rsplitn(2, |&byte| byte == b'/').nth(1);
            self.directory.store(hash(directory), Relaxed);
        }
    }

    /// Whether the call begins a spell. It then costs a round trip, which checks all that the node knows.
    fn enter_spell(&self, call: Call, now_ms: u64) -> bool {
        let passed_ms = now_ms.saturating_sub(self.spell_began_ms.load(Relaxed));
        let has_heard = self.has_heard.swap(false, Relaxed);
        if !has_heard && passed_ms < TRUST_MS {
            return false;
        }
        self.spell_began_ms.store(now_ms, Relaxed);
        self.has_looked.store(false, Relaxed);
        let is_timed = !has_heard || call == Call::Miss && passed_ms >= POLL_GAP_MIN_MS;
        (if is_timed { &self.by_clock } else { &self.by_work }).add(self.age_ms(now_ms), 1);
        true
    }

    /// With `O_CREAT`, a name that the process has not opened before is taken to be new.
    fn open_trips(&self, flags: c_int, name: u64, is_first: bool, now_ms: u64) -> u64 {
        let has = |flag| flags & flag != 0;
        let writes = has(libc::O_ACCMODE);
        let last = self.opened.replace(name, 2 * now_ms + u64::from(writes));
        let updates = writes && last != 0 && !has(libc::O_TRUNC | libc::O_APPEND);
        self.updated_size.store(if updates { UNSEEN } else { 0 }, Relaxed);
        match last {
            _ if has(libc::O_EXCL) => 1,
            0 if has(libc::O_CREAT) => 0,
            // Its look-up, its opening and its first block.
            0 => 3,
            _ if has(libc::O_TRUNC) || now_ms >= last / 2 + TRUST_MS => 1,
            // Home must just have confirmed the name.
            _ if writes => u64::from(!is_first),
            _ => last % 2,
        }
    }

    /// The first `fstat` after a write waits for home. It shows by the size, as after a record of netCDF's.
    fn note_size(&self, bytes: u64, now_ms: u64) {
        if ![UNSEEN, bytes + 1].contains(&self.updated_size.swap(bytes + 1, Relaxed)) {
            self.updated_size.store(0, Relaxed);
            self.charge(1, now_ms);
        }
    }

    fn rates(&self, life_ms: u64, now_ms: u64) -> Rates {
        let age_ms = self.age_ms(now_ms);
        let rate = |sums: &Sums| sums.rate(age_ms.saturating_sub(life_ms / 2), age_ms, life_ms / 2);
        Rates {
            by_work: rate(&self.by_work),
            by_clock: rate(&self.by_clock),
            in_turn: rate(&self.in_turn),
            directory: self.directory.load(Relaxed),
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn now_ms() -> u64 {
    crate::now().as_millis() as u64 + 1
}

/// A call on a path that is not temporary. A relative one is taken to be in one of the job's directories.
pub(crate) fn note_path(call: Call, name: &[u8], path: &[u8]) {
    if !NODES_OWN.iter().any(|prefix| path.starts_with(prefix)) {
        COUNTER.note(call, name, path, now_ms());
    }
}

/// What an `fstat` has found.
#[inline]
pub fn note_status(status: &libc::stat) {
    if COUNTER.updated_size.load(Relaxed) != 0 {
        COUNTER.note_size(status.st_size.unsigned_abs(), now_ms());
    }
}

/// The process has heard from another rank.
#[inline]
pub fn note_message() {
    COUNTER.has_heard.store(true, Relaxed);
}

/// An MPI-IO transfer. Other ranks wait for the end of one that is made `together`, so it shares no spell.
pub fn note_transfer(together: bool) {
    match together {
        true => COUNTER.charge(2, now_ms()),
        false => COUNTER.note(Call::Look, b"", b"", now_ms()),
    }
}

/// Over the later half of a life of this length, which leaves the program's start out.
pub fn rates(life: Duration) -> Rates {
    COUNTER.rates(life.as_millis() as u64, now_ms())
}

#[cfg(test)]
mod tests {
    use libc::{O_APPEND, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

    use super::Call::*;
    use super::*;

    /// The round trips of a step of 100 ms that ends in a message. A name with `#` is another in each step,
    /// and "3.nc" has an `fstat` before and after it grows.
    fn trips(calls: &[(Call, &str)]) -> (f64, f64) {
        let counter = Counter::new();
        for step in 0..1000 {
            let now_ms = 1 + 100 * step;
            for &(call, name) in calls {
                let name = name.replace('#', &step.to_string());
                counter.note(call, name.as_bytes(), name.as_bytes(), now_ms);
                if name == "3.nc" && call == Open(O_RDWR) {
                    [step, step + 1].into_iter().for_each(|size| counter.note_size(size, now_ms));
                }
            }
            counter.has_heard.store(true, Relaxed);
        }
        let Rates { by_work, in_turn, .. } = counter.rates(100_000, 100_001);
        (by_work.round() / 10.0, in_turn.round() / 10.0)
    }

    /// The numbers were counted on a lab.
    #[test]
    fn a_steps_calls_are_charged_what_they_cost_in_a_cloud() {
        let (write, append) =
            (Open(O_WRONLY | O_CREAT | O_TRUNC), Open(O_WRONLY | O_CREAT | O_APPEND));
        let (read, update) = (Open(O_RDONLY), Open(O_RDWR));
        let cases: [(&[_], f64); 17] = [
            (&[(Look, "a"), (Look, "b"), (Look, "c")], 2.0),
            (&[(Miss, "STOP")], 1.0),
            (&[(read, "a"), (read, "b"), (read, "c")], 1.0),
            (&[(read, "#")], 4.0),
            (&[(write, "a#"), (write, "b#"), (write, "c#")], 1.0),
            (&[(write, "a"), (write, "b"), (write, "c")], 4.0),
            (&[(append, "log")], 1.0),
            (&[(MakeDirectory, "#")], 2.0),
            (&[(update, "a")], 1.0),
            (&[(update, "a"), (update, "a")], 2.0),
            (&[(read, "a"), (update, "a")], 3.0),
            (&[(update, "a"), (Look, "a")], 3.0),
            (&[(Sync, "a")], 1.0),
            (&[(Lock, "a")], 2.0),
            (&[(List, "a")], 3.0),
            (&[(read, "3.nc"), (update, "3.nc")], 4.0),
            (&[(read, "4.nc"), (update, "4.nc"), (Lock, "4.nc"), (Look, "4.nc")], 7.0),
        ];
        for (calls, counted) in cases {
            assert_eq!(trips(calls), (counted, 0.0), "{calls:?}");
        }
        assert_eq!(trips(&[(write, "new"), (Remove, "new")]), (2.0, 1.0));
        assert_eq!(trips(&[(Open(O_WRONLY | O_CREAT | O_EXCL), "/job/#")]), (2.0, 1.0));
    }

    #[test]
    fn rare_polls_and_calls_between_no_messages_go_by_the_clock() {
        for (gap_ms, hears, rate) in [(500, true, 2.0), (10, false, 1.0)] {
            let counter = Counter::new();
            for now_ms in (1..100_000).step_by(gap_ms) {
                counter.note(Miss, b"STOP", b"STOP", now_ms);
                counter.has_heard.store(hears, Relaxed);
            }
            let Rates { by_work, by_clock, .. } = counter.rates(100_000, 100_000);
            assert_eq!((by_work, by_clock.round()), (0.0, rate));
        }
    }

    #[test]
    fn the_start_is_left_out_and_a_late_flurry_counts_at_its_share_of_the_time() {
        let counter = Counter::new();
        counter.charge(5000, 1);
        counter.charge(500, 99_999);
        assert!((8.0..=10.0).contains(&counter.rates(100_000, 100_000).by_work));
    }
}
