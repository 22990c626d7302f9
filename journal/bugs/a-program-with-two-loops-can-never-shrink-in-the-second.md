# No rank can leave in a program's second loop, even with CAUSEWAY_ONE_BARRIER=1

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-program-with-two-loops-can-never-shrink-in-the-second`
- Rank: 2 (model-labelled)
- Kind: a refusal of what worked
- Takes: plain use (a spin-up loop and then a main loop, each step of which is a barrier and `MPI_Comm_size`)
- Regression: yes
- Promise: B1, E9. The old manual's `elastic.md` says that `CAUSEWAY_ONE_BARRIER=1` lifts the refusals if the only barrier is the one that begins each step.
- Shows: after 5 steps of spin-up and 150 of the main loop, `leave` waits through all further barriers and is never done. The job's standard error gives no reason, and the variable does not help. The release does it at once.
- Repeats: 3 of 3; the control (no steps of spin-up) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/library/mpi/src/elastic/sites.rs, `releases` (read). The first heeded barrier is the head for good once it has recurred, and every other gives `Objection::Elsewhere`, which `is_vouched` does not lift and `explain` does not name. The unit test of "a set-up loop" was changed so that it does not see this.
- The tester's idea for a fix: with the user's word, release at any recurring barrier that is heeded. Without it, say why the leave waits.
- Found by: the tester of the first fixes (a model)

## The fix

On the user's word, any recurring barrier after which the program asks for its size releases. Without it the trace is that of [a long inner loop](leaver-exits-in-mid-step-during-a-long-inner-loop.md), so the leave is refused.

The first version released in mid-step in a vouched program whose step has an inner loop of barriers, which tests/mpi/sites.rs caught. Requiring the same barrier twice in a row did not help. What does is that the program has never gone back from it to an earlier one.
