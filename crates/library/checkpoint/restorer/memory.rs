//! Rebuilds an image's address space.

use crate::linux;
use crate::shared::address::RESTORER;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::image::{
    ADDRESS_END, Fingerprint, Index, Mapping, READ, Record, SPARE, STREAM_DESCRIPTOR, Span, WRITE,
};
use crate::shared::provisional::may_be_one_file;
use crate::shared::sys::{self, Attempt, Errno, File, PAGE, syscall};
use crate::shared::text::{Failure, Lossy, PathText, failure};

/// Below this, faulting pages in one at a time costs less than another system call.
const PREFAULT_BYTES_MIN: usize = 4 * PAGE;

/// One core faults pages in more slowly than a link brings them, above all in a fresh virtual
/// machine. So a long run is faulted in by a thread for each stripe of this size.
const STRIPE_BYTES: usize = 2 << 20;

/// An image's start comes at once, and the rest in its node's turn. Faulting ahead before that would
/// take the processors from the ranks whose turn it is.
const FLOWING_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Stream {
    position: usize,
}

impl Stream {
    pub fn read(&mut self, buffer: &mut [u8]) -> Result<(), Failure> {
        let count = sys::fill(STREAM_DESCRIPTOR, buffer).or_cannot("read the image")?;
        self.position += count;
        if count == buffer.len() { Ok(()) } else { Err(failure!("the image ended early")) }
    }

    fn skip_padding(&mut self) -> Result<(), Failure> {
        self.read(&mut [0; PAGE][..self.position.next_multiple_of(PAGE) - self.position])
    }
}

pub fn unmap_all_but_the_restorer() -> Result<(), Failure> {
    for range in [0..RESTORER.start, RESTORER.end..ADDRESS_END] {
        // SAFETY: the restorer's code, stack, arguments and vdso are all inside its own range.
        unsafe { syscall!(linux::MUNMAP, range.start, range.len()) }.or_cannot("clear memory")?;
    }
    Ok(())
}

/// What is mapped where the image names `path`.
struct Source {
    path: PathText,
    file: File,
    fingerprint: Fingerprint,
    kind: Kind,
}

impl Source {
    /// Each has been read as far as its fingerprint goes.
    fn is_equal(&self, other: &Source) -> Result<bool, Errno> {
        let (mut own, mut theirs) = ([0; PAGE], [0; PAGE]);
        if self.fingerprint != other.fingerprint {
            return Ok(false);
        }
        loop {
            let lengths = (self.file.fill(&mut own)?, other.file.fill(&mut theirs)?);
            if lengths.0 == 0 || own[..lengths.0] != theirs[..lengths.1] {
                return Ok(lengths == (0, 0));
            }
        }
    }
}

#[derive(PartialEq)]
enum Kind {
    /// It has the name, and must be the very file.
    Named,
    /// Their whole contents have been compared.
    Equal,
    /// The snapshot's copy of a file that has lost its name since.
    Spare,
}

/// Makes each mapping of the image's table, and returns a descriptor of the file at the address
/// `executable`, or -1. `replacement` knows the files whose content the agents have compared.
pub fn map<'a>(
    stream: &mut Stream,
    executable: usize,
    replacement: impl Fn(&[u8]) -> Option<&'a [u8]>,
    is_replaced: impl Fn(u64) -> bool,
) -> Result<i32, Failure> {
    let is_it = |file: &File, inode| is_replaced(inode) || has_inode(file, inode);
    let mut kept = -1;
    // A library's mappings follow each other, so one open serves them all.
    let mut last: Option<Source> = None;
    loop {
        let mut mapping = Mapping::zeroed();
        stream.read(mapping.bytes_mut())?;
        if mapping.kind == Mapping::END {
            return stream.skip_padding().map(|()| kept);
        }
        mapping.check()?;
        let mut descriptor = -1;
        let writable;
        if mapping.has_file() {
            let path = &mut [0; PAGE][..mapping.path_length];
            stream.read(path)?;
            let open = |local: &[u8], kind| {
                let (file, fingerprint) = Fingerprint::open(PathText::from_bytes(local).as_c_str())?;
                Ok(Source { path: PathText::from_bytes(path), file, fingerprint, kind })
            };
            let will_do = |source: &Source| {
                let is_named = source.kind == Kind::Named;
                // A shared mapping of the very same file is meant to show what has been written to it.
                let may_differ = is_named && mapping.kind == Mapping::SHARED_FILE;
                (may_differ || source.fingerprint == mapping.fingerprint)
                    && (!is_named || is_it(&source.file, mapping.inode))
            };
            let find = || {
                let Some(other) = replacement(path) else { return open(path, Kind::Named) };
                let Some(spare) = other.strip_prefix(SPARE.as_bytes()) else {
                    return open(other, Kind::Equal);
                };
                match open(path, Kind::Named) {
                    Ok(named) if will_do(&named) => Ok(named),
                    Ok(named) => {
                        let spare = open(spare, Kind::Spare)?;
                        let is_equal = named.is_equal(&spare)?;
                        Ok(if is_equal { Source { kind: Kind::Equal, ..named } } else { spare })
                    }
                    Err(Errno(linux::ENOENT | linux::ENOTDIR)) => open(spare, Kind::Spare),
                    Err(error) => Err(error),
                }
            };
            let source = last.take().filter(|it| it.path.bytes() == path).map_or_else(find, Ok);
            let source =
                last.insert(source.or_cannot(format_args!("open {} on the target", Lossy(path)))?);
            if !will_do(source) {
                return Err(failure!("its mapped file {} has just been replaced", Lossy(path)));
            }
            descriptor = source.file.0;
            // A spare takes no writes, as that of a descriptor takes none.
            if mapping.advice & Mapping::MAY_WRITE_FILE != 0 && source.kind != Kind::Spare {
                // No copy will do.
                let own = File::open(PathText::from_bytes(path).as_c_str(), File::READ_WRITE).ok();
                writable = own.filter(|own| is_it(own, mapping.inode)).ok_or_else(|| {
                    failure!("it may write its mapped file {}, which the target does not share", Lossy(path))
                })?;
                descriptor = writable.0;
            }
            if mapping.span.range().contains(&executable) {
                // SAFETY: the call takes no pointer.
                kept = unsafe { syscall!(linux::DUP, descriptor) }.map_or(-1, |copy| copy as i32);
            }
        }
        let sharing = match mapping.kind {
            Mapping::ANONYMOUS => linux::MAP_PRIVATE | linux::MAP_ANONYMOUS,
            Mapping::STACK => linux::MAP_PRIVATE | linux::MAP_ANONYMOUS | linux::MAP_GROWSDOWN,
            Mapping::PRIVATE_FILE => linux::MAP_PRIVATE,
            _ => linux::MAP_SHARED,
        };
        // Address space that was reserved and never touched must not count against the target.
        let flags = sharing | linux::MAP_FIXED_NOREPLACE | linux::MAP_NORESERVE;
        let Mapping { span, protection, offset, .. } = mapping;
        // SAFETY: the flags forbid replacing anything.
        unsafe {
            syscall!(linux::MMAP, span.start, span.length(), protection, flags, descriptor, offset)
        }
        .or_cannot(format_args!("map {} bytes at {:#x}", span.length(), span.start))?;
        // This comes before the pages, so that they are huge from the start.
        Mapping::advise(span, mapping.advice);
    }
}

fn has_inode(file: &File, inode: u64) -> bool {
    const INODE_WORD: usize = 4;
    let (mut status, how) = ([0u64; 32], linux::AT_EMPTY_PATH_DONT_SYNC);
    // SAFETY: `status` has the size of a statx.
    let found = unsafe {
        syscall!(linux::STATX, file.0, c"".as_ptr(), how, linux::STATX_INO, status.as_mut_ptr())
    };
    found.is_ok() && may_be_one_file(inode, status[INODE_WORD])
}

/// Reads the image's pages straight into place.
pub fn fill(stream: &mut Stream) -> Result<(), Failure> {
    let mut index = Index::zeroed();
    loop {
        stream.read(index.bytes_mut())?;
        if index.count == 0 {
            return Ok(());
        }
        for run in index.checked_runs()? {
            let sealed = run.protection & WRITE == 0;
            if sealed {
                protect(run.span, READ | WRITE)?;
            }
            read_into(run.span, stream)?;
            if sealed {
                protect(run.span, run.protection)?;
            }
        }
    }
}

/// `span` must be writable, and that of a checked run.
fn read_into(mut span: Span, stream: &mut Stream) -> Result<(), Failure> {
    let early = FLOWING_BYTES.saturating_sub(stream.position).min(span.length());
    // SAFETY: the span is clear of the restorer, and only the kernel touches it.
    stream.read(unsafe { core::slice::from_raw_parts_mut(span.start as *mut u8, early) })?;
    span.start += early;

    let syscalls: [AsyncSyscall; Index::BYTES_MAX / STRIPE_BYTES] = Default::default();
    let starts = span.range().step_by(STRIPE_BYTES);
    let stripes = starts.map(|start| (start, STRIPE_BYTES.min(span.end - start))).zip(&syscalls);
    let populate = |(start, length)| [start, length, linux::MADV_POPULATE_WRITE];
    // SAFETY: the calls only fault pages in, and where they fail the reads do the same. Signals are
    // blocked, and each call is finished below.
    unsafe {
        for (stripe, syscall) in stripes.clone().skip(1) {
            syscall.start(linux::MADVISE, populate(stripe));
        }
        if span.length() >= PREFAULT_BYTES_MIN {
            let _ =
                sys::call(linux::MADVISE, &populate((span.start, STRIPE_BYTES.min(span.length()))));
        }
    }
    let mut read = Ok(());
    for ((start, length), syscall) in stripes {
        let _ = syscall.finish();
        // SAFETY: the stripe is clear of the restorer, and only the kernel touches it.
        let stripe = unsafe { core::slice::from_raw_parts_mut(start as *mut u8, length) };
        read = read.and_then(|()| stream.read(stripe));
    }
    read
}

/// `span` must be the image's.
pub fn protect(span: Span, protection: usize) -> Result<(), Failure> {
    // SAFETY: the restorer itself uses none of the image's memory.
    let result = unsafe { syscall!(linux::MPROTECT, span.start, span.length(), protection) };
    result.or_cannot("protect memory").map(drop)
}
