# A rank under Valgrind crashes when it opens a file, or is a few seconds old

- Status: fixed
- Test: `a_job_under_valgrind_may_open_a_file_and_outlives_being_watched_and_surveyed` in `tests/stock/main.rs`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model), from a run of CI on a starved machine
- Promise: A program and its wrappers run as they do under stock MPICH.
- Shows: The job fails with signal 11 at a rank's first `open` outside the temporary and system directories, or after 4 s on two nodes, when the console first reads the ranks' clocks. A survey ends the rank with status 1, and on a cluster with a second domain the console asks for one after 2 s. The older test's job opens nothing and is usually over before that. On a quarter of a core it failed.
- Cause: The library read processor time through rustix, which looks for the vDSO by the kernel's pointer, and Valgrind has unmapped that. The page size had been [the same mistake](../a-ranks-cost.md). And a survey's checks start a child in a way for which Valgrind ends the program.
- Fix: Both clocks are read by a plain system call, as the vDSO would do for them. `nm` finds none of rustix's code for the vDSO or the auxiliary vector in the library now. A survey first asks whether Valgrind is there, and then gives that as its one obstacle.
- Not chosen: rustix's feature `use-libc-auxv`. It calls `dlsym` on first use, which may be in a signal handler.
