//! The format of an image, and the few bytes that travel beside it.
//!
//! An image is a whole number of pages, so that a carrier can compress and compare them without
//! knowing the format:
//!
//! 1. a [`Header`], an [`Opening`] for the working directory and [`OPENINGS_MAX`] for files, each
//!    [`Mapping`], [`Mapping::END`] and padding. A path follows its opening or mapping;
//! 2. batches, each an [`Index`] followed by the pages of its runs;
//! 3. an empty index.
//!
//! The images of a rank's living relatives follow its own, in the order of its header's [`Process`]es.
//!
//! Ahead of it a process writes two lists, each after its mark and its length in eight bytes: [`HOLDINGS`], for which it
//! reads its roles, and [`INVENTORY`]. One that cannot be copied writes [`REFUSAL`] and its reason in place of either.

use core::ffi::CStr;
use core::ops::Range;

use super::address::RESTORER;
use super::sys::{Errno, File, PAGE, syscall};
use super::text::{Failure, Text, failure};

pub const MAGIC: [u8; 8] = *b"cwimage4";
pub const HOLDINGS: [u8; 8] = *b"cwshares";
pub const INVENTORY: [u8; 8] = *b"cwlisted";
pub const REFUSAL: [u8; 8] = *b"cwrefuse";

/// From an agent, after a whole image. The source then waits for a verdict, where the end of the
/// stream would have resumed it. The restorer then runs the image's code.
pub const ACCEPTED: u8 = b'+';
/// From the new copy, once it is whole. Anything else that it writes is the reason why it is not.
pub const READY: u8 = 0;
/// Where the restorer finds its stream.
pub const STREAM_DESCRIPTOR: i32 = 3;

/// The first process of a new copy's pid namespace holds a memfd under this number and name, in which the copy
/// tells its commands how to number files.
pub const NUMBERS_DESCRIPTOR: i32 = 100;
pub const NUMBERS_NAME: &CStr = c"causeway-numbers";

/// Modes of a restorer that has been started in an IPC namespace, with the capabilities to choose ids there. With the
/// second, all of its host's ranks come to that namespace.
pub const OWN_SYSTEM_V: &str = "own-system-v";
pub const HOSTS_SYSTEM_V: &str = "hosts-system-v";

/// The name of a keeper's process.
pub const KEEPER_NAME: &CStr = c"causeway-keeper";

/// Set in a restorer's environment if the process ran on after its image was made. Its temporary
/// files then replace whatever has their names. For its value, see [`Copied`].
pub const ROLLBACK_VARIABLE: &str = "CAUSEWAY_ROLLBACK";
/// The exit status of a restorer or new copy that has given up, and has written its reason.
pub const ABANDONED: i32 = 125;

pub const ADDRESS_END: usize = 0x7fff_ffff_f000;

pub const READ: usize = 1;
pub const WRITE: usize = 2;
pub const EXECUTE: usize = 4;

/// A record whose memory is its encoding.
///
/// # Safety
/// The type must have no padding, and every bit pattern must be a value of it.
pub unsafe trait Record: Copy {
    fn zeroed() -> Self {
        // SAFETY: every bit pattern is a value.
        unsafe { core::mem::zeroed() }
    }

    /// There must be just so many.
    fn from_bytes(bytes: &[u8]) -> Self {
        let mut record = Self::zeroed();
        record.bytes_mut().copy_from_slice(bytes);
        record
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: there is no padding.
        unsafe { core::slice::from_raw_parts((&raw const *self).cast(), size_of::<Self>()) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: there is no padding, and every bit pattern is a value.
        unsafe { core::slice::from_raw_parts_mut((&raw mut *self).cast(), size_of::<Self>()) }
    }
}

// SAFETY: an integer.
unsafe impl Record for u64 {}
// SAFETY: the same.
unsafe impl Record for [u64; 2] {}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Span {
    pub start: usize,
    pub end: usize,
}

impl Span {
    pub fn length(self) -> usize {
        self.end - self.start
    }

    pub fn range(self) -> Range<usize> {
        self.start..self.end
    }

    /// Whether this is some whole pages of a process, clear of the restorer.
    fn is_usable(self) -> bool {
        (self.start | self.end).is_multiple_of(PAGE)
            && 0 < self.start
            && self.start < self.end
            && self.end <= ADDRESS_END
            && (self.end <= RESTORER.start || RESTORER.end <= self.start)
    }
}

/// The kernel's mappings for reading clocks. Their code finds their data by distance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Vdso {
    pub code: Span,
    /// Unused places are empty.
    pub data: [Span; 3],
}

impl Vdso {
    /// Takes note of a line of /proc/self/maps, and says whether it is one of ours.
    pub fn note(&mut self, name: &[u8], span: Span) -> bool {
        let place = match name {
            b"[vdso]" => Some(&mut self.code),
            _ if name.starts_with(b"[vvar") => self.data.iter_mut().find(|part| part.end == 0),
            _ => None,
        };
        place.map(|place| *place = span).is_some()
    }

    pub fn parts(&self) -> impl Iterator<Item = Span> {
        self.data.into_iter().chain([self.code]).filter(|part| part.end != 0)
    }
}

#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Header {
    pub magic: [u8; 8],
    /// A function in the image that takes a [`Handoff`] and does not return.
    pub entry: usize,
    pub pid: usize,
    pub monotonic_nanoseconds: i64,
    pub boottime_nanoseconds: i64,
    /// The XSAVE components in which some thread holds data.
    pub vector_state: u64,
    pub vdso: Vdso,
    /// An address in the code of the main program.
    pub executable: usize,
    /// [`frame_layout`] if a thread is inside a signal handler of its own, and otherwise zero.
    pub handler_layout: u64,
    /// Padded with zeros. If it is empty, the process takes its target's.
    pub host_name: [u8; HOST_NAME_BYTES],
    /// A rank's tree, with each process after its parent. Zeros follow.
    pub processes: [Process; PROCESSES_MAX],
}

pub const PROCESSES_MAX: usize = 64;

/// A rank, or one of its relatives.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Process {
    pub pid: u32,
    /// For the first, its first keeper, or zero in an image of an earlier release.
    pub parent: u32,
    /// [`Process::GROUP`], [`Process::SESSION`], or zero if it has its parent's.
    pub leads: u32,
    /// What `wait` will give its parent, or [`Process::ALIVE`].
    pub status: i32,
}

impl Process {
    pub const GROUP: u32 = 1;
    pub const SESSION: u32 = 2;
    pub const ALIVE: i32 = -1;
}

/// The kernel's limit.
pub const HOST_NAME_BYTES: usize = 64;

/// Equal on processors that can return from each other's signal frames.
pub fn frame_layout() -> u64 {
    use core::arch::x86_64::{__cpuid_count, _xgetbv};
    // SAFETY: every supported processor has XSAVE.
    u64::from(__cpuid_count(0xd, 0).ebx) << 32 ^ unsafe { _xgetbv(0) }
}

// SAFETY: integers, which fill multiples of eight bytes.
unsafe impl Record for Header {}

impl Header {
    pub fn tree(&self) -> &[Process] {
        &self.processes[..self.processes.iter().take_while(|process| process.pid != 0).count()]
    }

    pub fn check(&self) -> Result<(), Failure> {
        let clocks = [self.monotonic_nanoseconds, self.boottime_nanoseconds];
        let valid = self.magic == MAGIC
            && (1..1 << 31).contains(&self.pid)
            && clocks.iter().all(|clock| (0..1 << 62).contains(clock))
            && self.vdso.parts().all(Span::is_usable);
        if valid { Ok(()) } else { Err(failure!("the image is damaged or of another version")) }
    }
}

/// How many files are opened at once.
pub const OPENINGS_MAX: usize = 32;

/// A file that the restorer opens for the image, unless its path is empty.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Opening {
    pub flags: usize,
    pub path_length: usize,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Opening {}

impl Opening {
    pub fn check(&self) -> Result<(), Failure> {
        const CREATE_TRUNCATE_OR_TMPFILE: usize = 0o100 | 0o1000 | 0o20_000_000;
        let valid = self.flags & CREATE_TRUNCATE_OR_TMPFILE == 0 && self.path_length < PAGE;
        if valid { Ok(()) } else { Err(failure!("the image holds a damaged file name")) }
    }
}

/// A hash of a file's first page, which in an ELF file holds the build id. It is the last guard: the
/// agents have compared whole contents, or else the restorer compares inodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Fingerprint(u64);

/// Marks a replacement that is mapped only if the name no longer leads to the very file.
pub const SPARE: &str = "?";

impl Fingerprint {
    pub fn of(page: &[u8; PAGE]) -> Fingerprint {
        let fnv = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        Fingerprint(page.iter().fold(0xcbf2_9ce4_8422_2325, fnv))
    }

    pub fn open(path: &CStr) -> Result<(File, Fingerprint), Errno> {
        let file = File::open(path, File::READ_ONLY)?;
        let mut page = [0; PAGE];
        file.fill(&mut page)?;
        Ok((file, Fingerprint::of(&page)))
    }
}

#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Mapping {
    pub span: Span,
    pub protection: usize,
    pub kind: usize,
    /// A bit for each `madvise` advice that holds for it, by number, and the three above those.
    pub advice: u64,
    pub offset: usize,
    pub fingerprint: Fingerprint,
    pub inode: u64,
    pub path_length: usize,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Mapping {}

impl Mapping {
    pub const END: usize = 0;
    pub const ANONYMOUS: usize = 1;
    pub const STACK: usize = 2;
    pub const PRIVATE_FILE: usize = 3;
    pub const SHARED_FILE: usize = 4;

    /// The advice that lasts, by its name among the `VmFlags` of /proc/self/smaps: random and sequential
    /// reading, left out of a fork, mergeable, with and without huge pages, left out of a core, wiped in a fork.
    pub const ADVICE: [(&[u8], usize); 8] = [
        (b"rr", 1),
        (b"sr", 2),
        (b"dc", 10),
        (b"mg", 12),
        (b"hg", 14),
        (b"nh", 15),
        (b"dd", 16),
        (b"wf", 18),
    ];
    pub const LOCKED: u64 = 1 << 63;
    /// It is shared, and was made from a descriptor that could write, so `mprotect` can make it writable.
    pub const MAY_WRITE_FILE: u64 = 1 << 62;
    pub const GROWS_DOWN: u64 = 1 << 61;

    /// Gives the new mapping at `span` its advice. A target may lack huge pages, or allow less locked memory, and the
    /// mapping then does without.
    pub fn advise(span: Span, advice: u64) {
        const MADVISE: i64 = 28;
        const MLOCK2: i64 = 325;
        const MLOCK_ONFAULT: usize = 1;
        // SAFETY: none of these calls changes what the mapping holds.
        unsafe {
            for (_, number) in Self::ADVICE.iter().filter(|(_, bit)| advice >> bit & 1 == 1) {
                let _ = syscall!(MADVISE, span.start, span.length(), *number);
            }
            if advice & Self::LOCKED != 0 {
                let _ = syscall!(MLOCK2, span.start, span.length(), MLOCK_ONFAULT);
            }
        }
    }

    pub fn has_file(&self) -> bool {
        self.kind >= Self::PRIVATE_FILE
    }

    pub fn check(&self) -> Result<(), Failure> {
        let valid = self.span.is_usable()
            && self.protection <= READ | WRITE | EXECUTE
            && self.kind <= Self::SHARED_FILE
            && (self.kind != Self::SHARED_FILE || self.protection & WRITE == 0)
            && self.has_file() == (self.path_length > 0)
            && self.path_length < PAGE;
        if valid { Ok(()) } else { Err(failure!("the image holds a damaged mapping")) }
    }
}

/// Consecutive pages of one mapping.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Run {
    pub span: Span,
    pub protection: usize,
}

/// One page that says where the pages after it go.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Index {
    pub count: usize,
    pub runs: [Run; Index::RUNS_MAX],
    padding: usize,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Index {}
const _: () = assert!(size_of::<Index>() == PAGE);

impl Index {
    pub const RUNS_MAX: usize = 170;
    /// An index is sent before its pages, so this much is examined before any of it leaves.
    pub const BYTES_MAX: usize = 16 << 20;

    pub fn checked_runs(&self) -> Result<&[Run], Failure> {
        let valid = |run: &Run| {
            run.span.is_usable()
                && run.span.length() <= Self::BYTES_MAX
                && run.protection <= READ | WRITE | EXECUTE
        };
        let runs = self.runs.get(..self.count).filter(|runs| runs.iter().all(valid));
        runs.ok_or_else(|| failure!("the image holds a damaged index"))
    }
}

/// What the restorer tells the code in the image.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Handoff {
    /// The process has a pid namespace of its own, and may choose its threads' ids.
    pub keeps_ids: bool,
    /// It has a user namespace of its own too, and must drop the capabilities that came with that.
    pub borrowed_capabilities: bool,
    /// See [`HOSTS_SYSTEM_V`].
    pub is_with_host: bool,
    /// It is empty in a move. For an older release's image it has what [`Copied::abridged`] gives.
    pub rollback: Text<512>,
    /// What to add to the monotonic clock here, to continue from the source's.
    pub clock_step_nanoseconds: i64,
    /// How long the image has been stored. The clocks have gone on by that.
    pub age_nanoseconds: i64,
    /// An open descriptor of the main program, or -1.
    pub executable: i32,
    /// The same for each [`Opening`] of a file.
    pub opened: [i32; OPENINGS_MAX],
    /// For a rank, the socket to each relative, by that one's place in the tree.
    pub channels: [i32; PROCESSES_MAX],
    pub greeting: Text<512>,
    /// Where the restorer has the value of [`ROLLBACK_VARIABLE`]. An older release's image reads only the fields above.
    pub copied: Span,
}

/// Splits a line of /proc/self/maps into its range, its flags, its offset and its name.
pub fn parse_maps_line(line: &[u8]) -> Option<(Span, &[u8], usize, &[u8])> {
    let hexadecimal = |digits| super::text::number(digits, 16).map(|number| number as usize);
    let mut fields = line.splitn(6, |&byte| byte == b' ');
    let mut bounds = fields.next()?.split(|&byte| byte == b'-');
    let span = Span { start: hexadecimal(bounds.next()?)?, end: hexadecimal(bounds.next()?)? };
    let flags = fields.next().filter(|flags| flags.len() == 4)?;
    let offset = hexadecimal(fields.next()?)?;
    Some((span, flags, offset, fields.nth(2).unwrap_or_default().trim_ascii_start()))
}

/// The files whose names rollbacks have given to copies: the low half of each one's inode number, between commas, or a star
/// if they are too many.
#[derive(Clone, Copy)]
pub struct Copied<'a>(pub &'a [u8]);

/// Half of what Linux takes for one variable.
pub const COPIED_BYTES_MAX: usize = 64 << 10;

impl Copied<'_> {
    pub fn may_have(self, inode: u64) -> bool {
        self.0 == b"*" || self.lists(inode)
    }

    pub fn lists(self, inode: u64) -> bool {
        let low_half = Text::<16>::format(format_args!("{:x}", inode as u32));
        self.0.split(|&byte| byte == b',').any(|word| word == low_half.bytes())
    }

    pub fn abridged<const N: usize>(self) -> Text<N> {
        Text::from_bytes(if self.0.len() < N { self.0 } else { b"*" })
    }
}
