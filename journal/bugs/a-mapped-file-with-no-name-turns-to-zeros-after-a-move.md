# After a move or rollback, a mapped file that was unlinked reads as zeros once its pages are given back

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-mapped-file-with-no-name-turns-to-zeros-after-a-move`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a read-only table sums to 0, not 131072, after `MADV_DONTNEED`, which is harmless on a file mapping. Status 0.
- The tester's cause: crates/library/checkpoint/src/dump.rs:60 restores `Kind::Copied` as private anonymous memory, with no file behind it. An input that the user replaces goes the same way (read).
- The tester's remedy: restore such a mapping from an unnamed file, with its sharing, offset and private pages.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the mapping arrived as anonymous memory. The new copy puts a file behind it again. See [settling together](../settling-together.md).
