# A move forgets a process's membarrier registration, so programs that use liburcu abort

- Status: fixed
- Test: `tests/bugs/migration/processes/membarrier-fails-after-move`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (a library that registers for `membarrier` as it loads, as liburcu and so LTTng do; one move)
- Promise: V2
- Shows: MEMBARRIER_CMD_PRIVATE_EXPEDITED should succeed, as it did before. After a move that said done it gives EPERM, and the job ends with SIGABRT.
- Repeats: 3 of 3 runs, and 1 of 1 with the liburcu 0.13 of Debian ("Unrecoverable error: Operation not permitted"); the control 0 of 3
- The tester's cause: the registration belongs to the address space, and crates/library/checkpoint/src/attributes.rs neither saves it nor refuses the move (read).
- The tester's idea for a fix: read MEMBARRIER_CMD_GET_REGISTRATIONS, or try each private command, and register again in the new copy. The GS base and `mlockall(MCL_FUTURE)` are not carried either (read).
- Found by: the moves tester (a model)

The registrations are read, or on kernels before 6.3 found by trying each barrier, and made again in the new copy. Each thread's GS base is carried too. `MCL_FUTURE` is not: on a target with a lower limit it would make later allocations fail.
