# A move starts a rank's limit on processor time afresh, so SIGXCPU comes late

- Status: fixed
- Test: `tests/bugs/migration/processes/move-starts-a-ranks-processor-time-limit-afresh`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a program that acts on SIGXCPU)
- Promise: V7, V2 (X19 excuses it)
- Shows: with RLIMIT_CPU at 4 s and a move after 3 s, expected the signal at 4 s by `clock`. Got it at 6.8 to 7.0 s.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/attributes.rs:95 sets the old limit on a new process, whose count is zero (read).
- The tester's idea for a fix: set the limit less the time already used, and show the old one through `getrlimit`.
- Found by: the known tester (a model)

A new copy's kernel counts from zero. A timer on the process's CPU clock now sends `SIGXCPU` when the soft limit is reached, and each second after, and follows `setrlimit` and `prlimit`. Lowering the limit, as the tester proposed, would have lowered it for the rank's commands too. The hard limit still counts from the last move, so a rank is killed late.
