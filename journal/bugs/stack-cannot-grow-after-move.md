# After a move, a main stack of which a part was locked or advised cannot grow, and the rank dies of SIGSEGV

- Status: fixed
- Test: `tests/bugs/migration/processes/stack-cannot-grow-after-move`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (`mlock`, `madvise` or `mprotect` on an automatic array of the main thread; one move)
- Promise: V5, V2 (the old manual's `moving.md`: stacks move, and `madvise` settings and `mlock` stay)
- Shows: a call with 2 MB of automatic arrays fits the limit of 8 MB, and should return. After a move that said done, the rank is killed by signal 11.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: such a call splits the stack's mapping, and the kernel names only the top part `[stack]`. crates/library/checkpoint/src/mappings.rs:107 goes by that name, so restorer/memory.rs maps the lowest part without MAP_GROWSDOWN (read; the split was seen in /proc/PID/maps).
- The tester's idea for a fix: take `gd` from the VmFlags that are read already. stacks.rs (`check`) goes by the name too, and refuses with "less than 5 KiB of stack left" when the stack pointer is just above a split.
- Found by: the moves tester (a model)

A part of the stack is now known by the `gd` flag, and not by its name. The check for room below a stack pointer looks past a split too.
