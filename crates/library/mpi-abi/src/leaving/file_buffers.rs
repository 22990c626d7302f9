//! Flushes a leaver's C++ file streams, whose destructors `exit` does not run unless they are static.
//!
//! libstdc++ keeps no list of them, and unwinding the stack would run the program's `catch (...)` blocks and
//! stop at any `noexcept`. But each `std::filebuf` starts with its class's virtual table, and holds a
//! `FILE` that the C library does list. So the process's memory is searched for that pair.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_void};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const WORD_BYTES: usize = size_of::<usize>();
const PAGE_BYTES: usize = 4096;
const BLOCK_BYTES: usize = 1 << 20;

/// The virtual table and `sync` of `std::filebuf` and of `std::wfilebuf`.
const CLASSES: [(&CStr, &CStr); 2] = [
    (
        c"_ZTVSt13basic_filebufIcSt11char_traitsIcEE",
        c"_ZNSt13basic_filebufIcSt11char_traitsIcEE4syncEv",
    ),
    (
        c"_ZTVSt13basic_filebufIwSt11char_traitsIwEE",
        c"_ZNSt13basic_filebufIwSt11char_traitsIwEE4syncEv",
    ),
];

/// The C++ ABI fixes where objects point into a virtual table, and libstdc++'s where a `filebuf` has its `FILE`.
const TABLE_ENTRY_OFFSET: usize = 2 * WORD_BYTES;
const FILE_OFFSET: u64 = 104;

type Flush = unsafe extern "C" fn(usize) -> i32;

unsafe extern "C" {
    fn __fwritable(file: *mut libc::FILE) -> i32;
    fn __fbufsize(file: *mut libc::FILE) -> usize;
}

/// Says whether all that was buffered has been written.
pub fn flush_all() -> bool {
    let classes: Vec<_> = CLASSES.into_iter().filter_map(find_class).collect();
    let files = unbuffered_outputs();
    classes.is_empty() || files.is_empty() || search(&classes, files).unwrap_or(false)
}

/// What its objects start with, and how to flush one.
fn find_class((table, sync): (&CStr, &CStr)) -> Option<(usize, Flush)> {
    // SAFETY: the names are C strings, nothing is loaded, and `sync` takes only its object.
    unsafe {
        // A plug-in may have brought the library in for itself alone.
        let library = libc::dlopen(c"libstdc++.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let find = |name: &CStr| {
            let found =
                [libc::RTLD_DEFAULT, library].map(|place| libc::dlsym(place, name.as_ptr()));
            found.into_iter().find(|address| !address.is_null())
        };
        let sync = std::mem::transmute::<*mut c_void, Flush>(find(sync)?);
        Some((find(table)? as usize + TABLE_ENTRY_OFFSET, sync))
    }
}

/// A `filebuf` writes past its `FILE`, which therefore never gets a buffer.
fn unbuffered_outputs() -> BTreeSet<usize> {
    let mut files = BTreeSet::new();
    // SAFETY: the stream is open.
    super::streams::for_each(|file| unsafe {
        if __fwritable(file) != 0 && __fbufsize(file) == 0 && libc::fileno(file) > 2 {
            files.insert(file as usize);
        }
    });
    files
}

/// Memory is read through the kernel, since another thread may unmap it meanwhile.
fn search(classes: &[(usize, Flush)], mut files: BTreeSet<usize>) -> io::Result<bool> {
    let (memory, pages) = (File::open("/proc/self/mem")?, File::open("/proc/self/pagemap")?);
    let (mut block, mut is_written) = (vec![0; BLOCK_BYTES], true);
    // It holds copies of the objects, which are none themselves.
    let copies = block.as_ptr() as usize..block.as_ptr() as usize + BLOCK_BYTES;
    for range in private_blocks()?.filter(|range| is_touched(&pages, range)) {
        let read = memory.read_at(&mut block[..range.len()], range.start as u64).unwrap_or(0);
        for (object, word) in range.step_by(WORD_BYTES).zip(block[..read].as_chunks().0) {
            let mut file = [0; WORD_BYTES];
            if let Some((_, flush)) = classes.iter().find(|it| it.0 == usize::from_ne_bytes(*word))
                && !copies.contains(&object)
                && memory.read_exact_at(&mut file, object as u64 + FILE_OFFSET).is_ok()
                && files.remove(&usize::from_ne_bytes(file))
            {
                // SAFETY: a `filebuf` that is closed, destroyed or moved from holds no `FILE`.
                is_written &= unsafe { flush(object) } == 0;
            }
        }
        if files.is_empty() {
            break;
        }
    }
    Ok(is_written)
}

/// The writable memory that is this process's own, from the top, where the stack is.
fn private_blocks() -> io::Result<impl Iterator<Item = Range<usize>>> {
    let maps = std::fs::read("/proc/self/maps")?;
    let parse = |line: &str| {
        let (start, end) = line.split_once(" rw")?.0.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        line.split(' ').nth(1)?.ends_with('p').then_some(range)
    };
    let mappings: Vec<_> = String::from_utf8_lossy(&maps).lines().rev().filter_map(parse).collect();
    let blocks = |all: Range<usize>| {
        all.clone().step_by(BLOCK_BYTES).map(move |start| start..all.end.min(start + BLOCK_BYTES))
    };
    Ok(mappings.into_iter().flat_map(blocks))
}

/// Whether any of these pages is in memory or in swap. Run-times reserve far more than they use.
fn is_touched(pages: &File, range: &Range<usize>) -> bool {
    let mut entries = vec![0; range.len() / PAGE_BYTES * 8];
    pages.read_exact_at(&mut entries, (range.start / PAGE_BYTES * 8) as u64).is_err()
        || entries.as_chunks().0.iter().any(|entry| u64::from_ne_bytes(*entry) >> 62 != 0)
}
