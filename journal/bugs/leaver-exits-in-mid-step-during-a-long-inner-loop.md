# A leaver exits inside a solver's loop if one step takes 100 times as many barriers as those before

- Status: fixed
- Test: `tests/bugs/mpi/elastic/leaver-exits-in-mid-step-during-a-long-inner-loop`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (the program follows the manual, but one step's solver needs many passes)
- Promise: E9, B1 (X9 excuses it)
- Shows: expected the leave to wait for the head of the loop, as it does at 100 passes. At 3,000 got "step 5 summed 400 of 600 cells", with status 0 from `leave` and the job.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/elastic/sites.rs:21 and `releases` take the main loop for a set-up loop once it has been absent for long (read; the control agrees).
- The tester's idea for a fix: never give up a head after which the program has asked for its size; let the leave wait, and be refused at its deadline.
- Found by: the known tester (a model)

## The fix

Cause: `releases` guessed, and fell back on other barriers when its guess failed: a head that stayed away for long was given up.
It has one rule instead: ranks leave at the first barrier after which the program asked for its size
([the decision](../the-elastic-barrier.md#where-ranks-leave)). Cost: a program that asks between a set-up barrier and its loop
needs `CAUSEWAY_ONE_BARRIER=1` to shrink. The unit tests in `sites.rs` hold this trace and its siblings.

A review (by a model) found that this fix left a program with two loops in turn no way to shrink in the second. Its trace is that of a long inner loop, so the user's word, `CAUSEWAY_ONE_BARRIER=1`, now releases there (`a_second_loop_releases_on_the_users_word`).
