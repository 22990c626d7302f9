# sendfile and copy_file_range from an open file copy old and too few bytes in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/sendfile-and-copy-file-range-copy-stale-or-short-data`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a descriptor that stays open across a barrier, and a copy by the kernel, as in Python's os.sendfile or Rust's io::copy)
- Promise: F1, F3
- Shows: expected 16 bytes of version 2. Got 8 bytes of version 1 and then the end of the file, with no error, in every later step too.
- Repeats: 3 of 3 runs; the control (pread) 0 of 3
- The tester's cause: crates/state/files/src/remote/mappings.rs:51 (read) assumes that only mappings use the page cache. splice, sendfile and the fall-back of copy_file_range use it too, in spite of FOPEN_DIRECT_IO, and are cut at the size that the kernel last saw. Those pages are in no refresh, since examine_mapping finds no shared mapping.
- The tester's idea for a fix: treat a page read that is not for a private mapping as exposed (and drop the size with the pages), ask for FUSE_AUTO_INVAL_DATA, and implement copy_file_range.
- Found by: the files tester (a model)

## The fix

Before such a call the keeper makes an `fstat` of the source, which renews the kernel's size, and drops its pages. See [calls that the kernel settles](../calls-the-kernel-settles.md).
