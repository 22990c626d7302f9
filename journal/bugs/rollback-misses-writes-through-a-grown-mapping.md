# A rollback does not undo writes through a shared mapping that `mremap` has widened

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-misses-writes-through-a-grown-mapping`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R12 ("by any call or a shared mapping"), R1
- Shows: after a snapshot a home rank maps a file's first page, widens the mapping with `mremap`, adds one to a counter 3 MiB in, and unmaps it. A node is lost. Expected: the counter ends as 1. Got: the first addition stays, the counter ends as 2, and the job exits with 0 and no warning.
- Repeats: 3 of 3 runs; the control (a second `mmap` in place of `mremap`) is right in 3 of 3.
- The tester's cause: crates/library/watch/src/filter.rs:144 shows `mmap` and marked `mprotect` but never `mremap`, and crates/library/interpose/src/mapping.rs does not stand in for it. recorder.rs `Page::edit` saves only the blocks of the first mapping (read; the control agrees).
- The tester's idea for a fix: record a writable shared mapping as reaching from its offset to the file's end, or show `mremap` as `mprotect` is shown. `remap_file_pages` has the same gap.
- Found by: the rollback tester (a model)

## The fix

The cause was as read. A writable shared mapping now counts as reaching to the file's end, and `remap_file_pages` as mapping the whole file. It costs one copy of those bytes in each interval. Showing `mremap` would have been exact, but `realloc` calls it, and would then wait behind any file call that the keeper holds.
