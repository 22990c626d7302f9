//! System calls that touch no thread-local state and take no lock.

use core::arch::asm;
use core::ffi::CStr;
use core::fmt;

use super::text::{Failure, Text, failure};

/// The watch crate's mark, which the restorer cannot import. A signal with it does not wait for the keeper.
pub const PASS: u32 = 0x6357_a71c;

pub const PAGE: usize = 4096;

const READ: i64 = 0;
const OPEN: i64 = 2;
const CLOSE: i64 = 3;
const RT_SIGPROCMASK: i64 = 14;
const SENDTO: i64 = 44;
const CAPSET: i64 = 126;
const RT_SIGTIMEDWAIT: i64 = 128;
const CLOCK_GETTIME: i64 = 228;
const EXIT_GROUP: i64 = 231;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(pub i32);

impl Errno {
    pub const INTERRUPTED: Errno = Errno(4);
}

impl fmt::Display for Errno {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0 {
            1 => "not permitted",
            2 => "no such file or directory",
            11 => "too many processes or threads",
            12 => "out of memory",
            13 => "permission denied",
            17 => "already in use",
            22 => "invalid argument",
            23 => "too many open files at home; raise `ulimit -Hn` for `causeway run`",
            24 => "too many open files",
            28 => "no space left",
            32 | 104 => "the other end closed",
            number => return write!(f, "system error {number}"),
        })
    }
}

/// Says what was being tried when a system call failed.
pub trait Attempt<T> {
    fn or_cannot(self, what: impl fmt::Display) -> Result<T, Failure>;
}

impl<T, E: Into<Errno>> Attempt<T> for Result<T, E> {
    fn or_cannot(self, what: impl fmt::Display) -> Result<T, Failure> {
        self.map_err(|error| failure!("cannot {what}: {}", error.into()))
    }
}

/// # Safety
/// The arguments must suit the call.
pub unsafe fn call(number: i64, given: &[usize]) -> Result<usize, Errno> {
    let argument = |at: usize| given.get(at).copied().unwrap_or(0);
    let result: isize;
    // SAFETY: the caller vouches for the call, and the kernel changes only rax, rcx and r11.
    // r9 is cleared, since the next call might otherwise still have a mark there.
    unsafe {
        asm!("syscall", "xor r9d, r9d", inlateout("rax") number => result,
            in("rdi") argument(0), in("rsi") argument(1), in("rdx") argument(2),
            in("r10") argument(3), in("r8") argument(4), inout("r9") argument(5) => _,
            lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    outcome(result)
}

/// Splits the kernel's return value into a result and an error.
pub fn outcome(result: isize) -> Result<usize, Errno> {
    if (-4095..0).contains(&result) { Err(Errno(-result as i32)) } else { Ok(result as usize) }
}

/// A system call whose arguments are integers or raw pointers.
macro_rules! syscall {
    ($number:expr $(, $argument:expr)* $(,)?) => {
        $crate::shared::sys::call($number, &[$($argument as usize),*])
    };
}
pub(crate) use syscall;

/// An open file that is closed when dropped.
pub struct File(pub i32);

impl File {
    pub const READ_ONLY: u32 = 0;
    pub const WRITE_ONLY: u32 = 1;
    pub const READ_WRITE: u32 = 2;

    pub fn open(path: &CStr, access: u32) -> Result<File, Errno> {
        const CLOSE_ON_EXEC: u32 = 0o2_000_000;
        // SAFETY: the path ends in a zero.
        unsafe { syscall!(OPEN, path.as_ptr(), access | CLOSE_ON_EXEC) }.map(|fd| File(fd as i32))
    }

    /// Reads until `buffer` is full or the file ends.
    pub fn fill(&self, buffer: &mut [u8]) -> Result<usize, Errno> {
        fill(self.0, buffer)
    }
}

impl Drop for File {
    fn drop(&mut self) {
        // SAFETY: this value owns the descriptor.
        let _ = unsafe { syscall!(CLOSE, self.0) };
    }
}

/// Calls `visit` with each line of a file under /proc.
pub fn each_line(
    path: fmt::Arguments,
    visit: impl FnMut(&[u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    each_line_in(&mut [0; 2 * PAGE], path, visit)
}

/// The same, with lines cut to the length of `buffer`.
pub fn each_line_in(
    buffer: &mut [u8],
    path: fmt::Arguments,
    mut visit: impl FnMut(&[u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let name = Text::<64>::format(path);
    let file =
        File::open(name.as_c_str(), File::READ_ONLY).or_cannot(format_args!("open {name}"))?;
    let (mut held, mut is_cut) = (0, false);
    loop {
        held += file.fill(&mut buffer[held..]).or_cannot("read from /proc")?;
        if held == 0 {
            return Ok(());
        }
        let mut start = 0;
        while start < held {
            let length = buffer[start..held].iter().position(|&byte| byte == b'\n');
            if length.is_none() && start > 0 {
                break;
            }
            let end = length.map_or(held, |length| start + length);
            if !core::mem::replace(&mut is_cut, length.is_none()) {
                visit(&buffer[start..end])?;
            }
            start = held.min(end + 1);
        }
        buffer.copy_within(start..held, 0);
        held -= start;
    }
}

/// Reads until `buffer` is full or the stream ends.
pub fn fill(descriptor: i32, buffer: &mut [u8]) -> Result<usize, Errno> {
    let mut done = 0;
    while done < buffer.len() {
        let rest = &mut buffer[done..];
        // SAFETY: the kernel writes only inside `rest`.
        match unsafe { syscall!(READ, descriptor, rest.as_mut_ptr(), rest.len()) } {
            Ok(0) => break,
            Ok(count) => done += count,
            Err(Errno::INTERRUPTED) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(done)
}

/// Writes to a socket without raising SIGPIPE. The kernel checks the addresses.
pub fn send_range(socket: i32, mut address: usize, length: usize) -> Result<(), Errno> {
    const NO_SIGNAL: usize = 0x4000;
    let end = address + length;
    while address < end {
        // SAFETY: the call only reads, and fails on memory that it cannot read.
        match unsafe { syscall!(SENDTO, socket, address, end - address, NO_SIGNAL) } {
            Ok(count) => address += count,
            Err(Errno::INTERRUPTED) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub fn send(socket: i32, bytes: &[u8]) -> Result<(), Errno> {
    send_range(socket, bytes.as_ptr() as usize, bytes.len())
}

pub const MONOTONIC: usize = 1;
pub const BOOTTIME: usize = 7;

/// Reads a clock without the vdso.
pub fn clock_nanoseconds(clock: usize) -> i64 {
    let mut time = [0i64; 2];
    // SAFETY: `time` has the layout of a timespec.
    let _ = unsafe { syscall!(CLOCK_GETTIME, clock, time.as_mut_ptr()) };
    time[0] * 1_000_000_000 + time[1]
}

/// Sets the calling thread's mask, the C library's reserved signals included, and returns the old one.
pub fn set_signal_mask(mask: u64) -> u64 {
    const SET: usize = 2;
    let mut old = 0u64;
    // SAFETY: both masks are the eight bytes that the kernel expects.
    let _ = unsafe { syscall!(RT_SIGPROCMASK, SET, &raw const mask, &raw mut old, 8) };
    old
}

pub const fn signal_bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// The kernel's `siginfo_t`, as `sigqueue` fills it.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct SignalInfo {
    pub signal: i32,
    /// In the place of `si_errno`, which no namespace translates. It tells our signals from others.
    mark: i32,
    pub code: i32,
    sender: [i32; 3],
    value: u64,
    rest: [u64; 12],
}

impl SignalInfo {
    pub const QUEUED: i32 = -1;
    const MARK: i32 = 0x6361_7573;

    /// The process that sent it with `kill`.
    pub fn killer(&self) -> Option<usize> {
        (self.code == 0).then_some(self.sender[1] as usize)
    }

    /// The id of the POSIX timer that sent it.
    pub fn timer(&self) -> Option<i32> {
        const TIMER: i32 = -2;
        (self.code == TIMER).then_some(self.sender[1])
    }

    /// How often its timer has expired besides.
    pub fn overruns(&self) -> i32 {
        self.sender[2]
    }

    /// Counts a later signal of the same timer among this one's overruns.
    pub fn add_expiries(&mut self, later: &Self) {
        self.sender[2] = self.overruns().saturating_add(later.overruns()).saturating_add(1);
    }

    /// Marks a signal from `kill` or `sigqueue` as one that an image holds, in a word that the kernel keeps and neither uses.
    pub fn mark_as_copied(&mut self) {
        if matches!(self.code, 0 | Self::QUEUED) {
            self.rest[1] = Self::MARK as u64;
        }
    }

    /// Whether it is the program's, has come by one of those calls, and is in no image.
    pub fn is_late(&self) -> bool {
        matches!(self.code, 0 | Self::QUEUED)
            && self.rest[1] != Self::MARK as u64
            && self.our_value().is_none()
    }

    /// The value, if `sigqueue` sent it.
    pub fn queued_value(&self) -> Option<u64> {
        (self.code == Self::QUEUED).then_some(self.value)
    }

    pub fn ours(signal: i32, value: u64) -> Self {
        Self { signal, mark: Self::MARK, code: Self::QUEUED, value, ..Self::default() }
    }

    /// The value, if [`SignalInfo::ours`] made this.
    pub fn our_value(&self) -> Option<u64> {
        self.queued_value().filter(|_| self.mark == Self::MARK)
    }
}

/// Takes one of the blocked signals in `mask`, waiting for at most these seconds and nanoseconds.
pub fn take_signal(mask: u64, patience: Option<[i64; 2]>) -> Option<SignalInfo> {
    let mut info = SignalInfo::default();
    let patience = patience.as_ref().map_or(core::ptr::null(), |time| time.as_ptr());
    // SAFETY: `info` has the size of a siginfo_t, and `patience` the layout of a timespec.
    let taken =
        unsafe { syscall!(RT_SIGTIMEDWAIT, &raw const mask, &raw mut info, patience, 8, 0, PASS) };
    taken.ok().map(|_| info)
}

pub fn wait_for_signal(mask: u64) -> SignalInfo {
    loop {
        if let Some(info) = take_signal(mask, None) {
            return info;
        }
    }
}

/// Gives up all of the calling thread's.
pub fn drop_capabilities() -> Result<(), Errno> {
    const VERSION_3: u32 = 0x2008_0522;
    let (header, none) = ([VERSION_3, 0], [0u32; 6]);
    // SAFETY: both have the layout that this version asks for.
    unsafe { syscall!(CAPSET, header.as_ptr(), none.as_ptr()) }.map(drop)
}

pub fn exit(status: i32) -> ! {
    loop {
        // SAFETY: the call takes no pointer.
        let _ = unsafe { syscall!(EXIT_GROUP, status) };
    }
}
