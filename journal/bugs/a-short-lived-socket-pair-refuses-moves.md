# Moves are refused for a socket pair that the rank closes while it is surveyed

- Status: fixed
- Test: `tests/bugs/migration/processes/a-short-lived-socket-pair-refuses-moves`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive.
- Shows: "descriptor N is a socket", though both ends are always the rank's. In one load 97 of 123 moves were refused, and snapshots failed.
- The tester's cause: crates/library/checkpoint/src/descriptors/objects/pair.rs:194, `other_end`, judges a list that the running process has since changed, and takes a vanished socket for a foreign one.
- The tester's remedy: count an obstacle in a survey only if the descriptor is still the same afterwards, and leave the rest to the stop.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause and fix: As the tester read, but one more look is not enough: a list may also have one end of a pair that is still there. A descriptor counts only if it is an obstacle in five lists over 0.16 s. See [the design](../states-of-a-process.md).
