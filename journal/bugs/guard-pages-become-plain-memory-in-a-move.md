# Guard pages made by `MADV_GUARD_INSTALL` become plain memory in a move or rollback

- Status: fixed
- Test: `tests/bugs/migration/processes/guard-pages-become-plain-memory-in-a-move`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: a store to the guard raises no `SIGSEGV`. glibc 2.42 guards threads' stacks in this way, so an overflow would silently overwrite the next mapping.
- The tester's cause: crates/library/checkpoint/src/dump.rs:201 reads the pagemap's guard bit only to skip the page; nothing installs it again.
- The tester's remedy: carry guard ranges in the image, and use `PROT_NONE` on a target that lacks them.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read. `PAGEMAP_SCAN` finds them, and the new copy installs them, or takes all access from those pages where it cannot. See [the design](../states-of-a-process.md).
