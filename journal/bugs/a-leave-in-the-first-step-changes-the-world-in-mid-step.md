# A leave during a program's first step is made at its mid-step barrier, and the step's result is silently wrong

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-in-the-first-step-changes-the-world-in-mid-step`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`leave`, or a drain, while the first step of a program with two barriers a step is running)
- Promise: E9 (the old manual's `elastic.md`: a leaver exits in the barrier that would admit joiners, or else in one "after which it asks for its size")
- Shows: each step asks for the size after its first barrier only, counts its share of 600 cells, passes a second barrier and sums. Rank 2 is told to leave during step 0. Expected: it leaves at the head of step 1. Got: it leaves at the second barrier, the sum is 400, and the status 0. In step 2 the same leave is right.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/sites.rs:153 to :155, `releases` (read). The head does not count until it has been visited again, and nor does a barrier that was heeded once, so "no barrier is heeded" holds and any will do. X9 covers only a barrier after which the size is asked.
- The tester's idea for a fix: if the program has asked for its size after any barrier, release only at such a one, and wait for it up to the deadline.
- Found by: the leads tester (a model)

## The fix

Cause: `releases` guessed, and fell back on other barriers when its guess failed: before any barrier had recurred, every one would do.
It has one rule instead: ranks leave at the first barrier after which the program asked for its size
([the decision](../the-elastic-barrier.md#where-ranks-leave)). Cost: a program that asks between a set-up barrier and its loop
needs `CAUSEWAY_ONE_BARRIER=1` to shrink. The unit tests in `sites.rs` hold this trace and its siblings.
