# With a set-up barrier before the loop, a leaver exits at a barrier in mid-step and its share is lost

- Status: fixed
- Test: `tests/bugs/mpi/elastic/leaver-exits-in-mid-step-if-the-program-has-a-set-up-barrier`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a second barrier for timing, after which the program asks for its size)
- Promise: E9, B1 (X9 excuses it)
- Shows: expected every step to sum 600 cells, or the leave refused. Got "summed 500 of 600", with status 0 from `leave` and the job. Without the set-up barrier the same loop is right.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/sites.rs, `releases`: with no head, any barrier after which the size is asked will do (read; the control agrees).
- The tester's idea for a fix: refuse, with the reason, when more than one recurring barrier is followed by a question for the size.
- Found by: the known tester (a model)

## The fix

Cause: `releases` guessed, and fell back on other barriers when its guess failed: with no head, any barrier that the size followed would do.
It has one rule instead: ranks leave at the first barrier after which the program asked for its size
([the decision](../the-elastic-barrier.md#where-ranks-leave)). Cost: a program that asks between a set-up barrier and its loop
needs `CAUSEWAY_ONE_BARRIER=1` to shrink. The unit tests in `sites.rs` hold this trace and its siblings.
