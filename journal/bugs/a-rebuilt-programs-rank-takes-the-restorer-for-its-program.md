# Once the program has been rebuilt, a move or rollback makes `/proc/self/exe` the agent's restorer

- Status: fixed
- Test: `tests/bugs/migration/processes/a-rebuilt-programs-rank-takes-the-restorer-for-its-program`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. The program may be rebuilt, and open inputs up to 1 MiB replaced; images leave 256 MiB of disk free.
- Shows: the link gives `STATE/restorer`, not `DIR/model (deleted)`. A program that finds data or plug-ins beside itself looks in the agent's directory, and one that starts itself again would run the restorer.
- The tester's cause: crates/library/checkpoint/restorer/memory.rs:97 keeps an executable only for a mapping with a file; a replaced program is anonymous memory.
- The tester's remedy: restore nameless mappings from unnamed files in their old directories, and name that as the executable.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The new copy makes a file at the old path in a tmpfs that is mounted nowhere, removes it, and names it as its program (`checkpoint/src/executable.rs`). The link then reads `DIR/model (deleted)`, as it did.
The file is empty, so running the link itself fails, where it would have started the old program. An unnamed file in the old directory was rejected, since a cloud may not write there.
So was the rebuilt program: running the link would silently start other code.
