# When a rank that has moved exits, its commands are killed at once, and what it wrote through them is lost

- Status: fixed
- Test: `tests/bugs/migration/processes/moved-ranks-filter-is-killed-before-it-writes`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (`popen("gzip > file", "w")`, or Python's `Popen`, left for `exit` to close; one move at any earlier time)
- Promise: V1, V2
- Shows: results.gz should hold 100000 lines, as it does without the move. It has 0 bytes; status 0, no warning.
- Repeats: 5 of 5 runs, and 3 of 4 with gzip alone, which is quicker; the control 0 of 8
- The tester's cause: the keeper lets an ended rank's children finish for up to 2 s (crates/daemons/keeper/src/process.rs:270). A moved rank's warden ends the pid namespace as soon as the rank has exited (crates/library/checkpoint/restorer/namespaces.rs:198), and the kernel kills all that is in it (read).
- The tester's idea for a fix: let the namespace's init wait for its remaining children, and leave it to the keeper to kill them. A rank that was rolled back has the same fault, as does a last `cp ... &`.
- Found by: the moves tester (a model)

The namespace's first process ended with the rank, and the kernel then kills all that is in the namespace. It now waits for its orphans, and the warden exits without waiting for it. The keeper adopts it, and kills it when it would have killed the commands of a rank that never moved.
